//! The end of an archived stream's retention, and the local rows of a restore.

use std::time::Duration;

use futures::future::join_all;
use tailwater_tiering::RestoreOptions;
use tailwater_types::{Expiry, GroupId};
use tokio::time::{Instant, sleep};

use super::{CHECK, add_streams, start_archived_cluster};
use crate::cluster::{Cluster, RECOVERY_TIMEOUT};
use crate::process::Process;
use crate::random::{draw_option, draw_range};
use crate::run_state::verify;
use crate::scenarios::lifecycle::{read_content, wait_for_uploads};
use crate::signal::wait_until;
use crate::workloads::{append_record, retry_until_answered};

/// Returns the number of streams in the last checkpoint, and of those with local rows.
fn count_streams(process: &Process) -> (u64, u64) {
    let view = process.get_node().open_view(GroupId(0)).expect("the node has recovered");
    let header = view.get_header().cloned().unwrap_or_default();
    (header.stream_count, header.count_local_streams())
}

/// Archived streams that no request names leave as punctually as local ones, although passes are a minute apart.
pub(in crate::scenarios) async fn run_punctual_expiry() {
    /// The interval of the expiry job, and the time until the creations.
    const MAX_DELAY: Duration = Duration::from_secs(10);
    let ttl_seconds = draw_range(1200..1260);
    // A TTL ends a tenth late, so that not every read needs an entry.
    let lifetime = Duration::from_millis(ttl_seconds * 1100);
    let expiry = draw_option(&[Expiry::Retention, Expiry::IdleSeconds(ttl_seconds)]);
    let start_time = Instant::now();
    let (client, _) = start_archived_cluster(&[expiry; 8], |node| {
        node.lifecycle.archive_delay = Duration::from_secs(240);
        node.lifecycle.archive_cache_bytes = Some(0);
        node.lifecycle.retention = if expiry == Expiry::Retention { lifetime } else { 2 * lifetime };
    })
    .await;
    let check_count = |expected_count| {
        let sample = client.cluster.list_serving_processes()[0].get_sample().expect("the node reports");
        match sample.stats.shards.iter().map(|shard| shard.stream_count).sum::<u64>() {
            stream_count if stream_count == expected_count => Ok(()),
            stream_count => {
                Err(format!("{stream_count} streams after {:?} of {lifetime:?}", start_time.elapsed()))
            }
        }
    };
    sleep(lifetime - start_time.elapsed() - Duration::from_secs(1)).await;
    wait_until(CHECK, Duration::ZERO, || check_count(8)).await;
    wait_until(CHECK, MAX_DELAY, || check_count(0)).await;
}

/// A restore keeps few streams' rows on the disks, also where later objects continue streams that it has archived.
pub(in crate::scenarios) async fn run_bounded_restore() {
    const STREAMS_PER_OBJECT: usize = 10;
    const OBJECT_COUNT: usize = 80;
    let (client, mut streams) = start_archived_cluster(&[Expiry::Retention], |node| {
        node.tuning.tiering.archive.max_restored_row_count = 2 * STREAMS_PER_OBJECT as u64;
    })
    .await;
    let source = &client.cluster;
    for _ in 0..OBJECT_COUNT {
        let stream = draw_option(&streams).0;
        retry_until_answered(CHECK, &stream, RECOVERY_TIMEOUT, async || {
            append_record(&client, &stream).await
        })
        .await;
        streams.extend(add_streams(&client, &[Expiry::Retention; STREAMS_PER_OBJECT]).await);
        sleep(2 * source.settings.node.flush_interval).await;
    }
    wait_for_uploads(source).await;
    let read_contents =
        async |cluster| join_all(streams.iter().map(|(stream, _)| read_content(cluster, stream))).await;
    let expected_contents = read_contents(source).await;
    let _outages: Vec<_> = source.list_machines().iter().map(|machine| machine.hold_down()).collect();
    source.list_machines().iter().for_each(|machine| machine.kill_process());
    sleep(Duration::from_secs(10)).await;

    let mut settings = source.settings.clone();
    // Only the restore archives.
    settings.node.lifecycle.archive_delay = Duration::from_hours(24);
    let restored = Cluster::restore(settings, source.bucket.clone(), RestoreOptions::default()).await;
    let check_progress = || {
        let counts: Vec<_> =
            restored.list_serving_processes().iter().map(|process| count_streams(process)).collect();
        let local_count = counts.iter().map(|&(_, local_count)| local_count).max();
        verify!(CHECK, local_count <= Some(streams.len() as u64 / 4), "the replicas have {counts:?} streams");
        let is_complete = counts.iter().all(|&(stream_count, _)| stream_count == streams.len() as u64);
        is_complete.then_some(()).ok_or_else(|| format!("the replicas have {counts:?} streams"))
    };
    wait_until(CHECK, 4 * RECOVERY_TIMEOUT, check_progress).await;
    restored.verify_recovery().await;
    verify!(CHECK, read_contents(&restored).await == expected_contents, "the restored streams differ");
}
