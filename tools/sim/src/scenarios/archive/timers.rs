//! Archived streams expire on time and stop no other timers, although the archiver's passes are minutes apart.

use std::time::Duration;

use tailwater_archive::has_table_trailer;
use tailwater_types::{Bytes, Expiry, Operation, ReadRequest, ReadStart};
use tokio::time::{Instant, sleep, sleep_until};

use super::loss::{list_tables, submit_unchecked_write};
use super::{ArchivedStreams, CHECK, add_streams, start_archived_cluster, wait_until_archived};
use crate::client::{Client, build_create};
use crate::cluster::{Cluster, RECOVERY_TIMEOUT};
use crate::host::get_true_time;
use crate::model::Stream;
use crate::random::{draw_option, draw_range};
use crate::run_state::verify;
use crate::workloads::retry_until_answered;

const PASS_INTERVAL: Duration = Duration::from_secs(150);
/// Such a stream is archived within five passes, and is then still four passes from its end.
const TTL_SECONDS: u64 = 1320;
/// A TTL ends a tenth late.
const LIFETIME: Duration = Duration::from_millis(TTL_SECONDS * 1100);
const MAX_EXPIRY_LATENESS: Duration = Duration::from_secs(60);
const WRITER_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_TIMEOUT_LATENESS: Duration = Duration::from_secs(6);
/// A failover or a restart stops the service clock for less than this.
const MAX_FAILOVER_PAUSE: Duration = Duration::from_secs(10);

async fn start_cluster(expiries: &[Expiry]) -> (Client, ArchivedStreams) {
    start_archived_cluster(expiries, |node| {
        node.lifecycle.archive_delay = 4 * PASS_INTERVAL;
        node.lifecycle.archive_cache_bytes = Some(0);
        // The default, which does not shorten the interval of the expiry job.
        node.lifecycle.gc_interval = Duration::from_mins(10);
    })
    .await
}

fn verify_stream_count(cluster: &Cluster, expected_count: usize) {
    let sample = cluster.list_serving_processes()[0].get_sample().expect("the node reports");
    let stream_count: u64 = sample.stats.shards.iter().map(|shard| shard.stream_count).sum();
    verify!(
        CHECK,
        stream_count == expected_count as u64,
        "{stream_count} streams; expected {expected_count}"
    );
}

/// Returns whether `stream` exists and is closed.
async fn is_stream_closed(client: &Client, stream: &Stream) -> bool {
    let (name, start) = (stream.name.clone(), ReadStart::Tail);
    let request = ReadRequest { name, start, max_bytes: 0, renews_ttl: false, subscribes: false };
    let read = async || client.draw_router().expect("a node serves").1.submit_read(request.clone()).await;
    let result = retry_until_answered(CHECK, stream, RECOVERY_TIMEOUT, read).await;
    result.is_ok_and(|page| page.info.close_reason.is_some())
}

/// Checks writer timeouts until `end_time`, beside requests for an absent name, each of which needs a lookup.
async fn verify_writer_timeouts(client: &Client, end_time: Instant) {
    let [stream, absent_stream] = [(); 2].map(|()| client.cluster.add_stream(Expiry::Retention, false));
    let Operation::Create(mut create) = build_create(Expiry::Retention, Bytes::new()) else { unreachable!() };
    create.writer_timeout_seconds = Some(WRITER_TIMEOUT.as_secs() as u32);
    while Instant::now() < end_time {
        submit_unchecked_write(client, &stream, Operation::Create(create.clone())).await;
        let deadline = Instant::now() + WRITER_TIMEOUT + MAX_TIMEOUT_LATENESS;
        while !is_stream_closed(client, &stream).await {
            verify!(
                CHECK,
                Instant::now() < deadline,
                "a writer timeout is over {MAX_TIMEOUT_LATENESS:?} late"
            );
            is_stream_closed(client, &absent_stream).await;
            sleep(Duration::from_millis(500)).await;
        }
        submit_unchecked_write(client, &stream, Operation::Delete).await;
    }
    sleep(Duration::from_secs(2)).await;
}

/// Returns the time of the next pass of group 0, whose phase points are the multiples of the interval.
fn find_next_pass_time() -> Instant {
    Instant::now() + PASS_INTERVAL
        - Duration::from_millis(get_true_time().0 % PASS_INTERVAL.as_millis() as u64)
}

/// All nodes restart at the time of each of the last passes, so that none of them runs.
pub(in crate::scenarios) async fn run_missed_passes() {
    let end_time = Instant::now() + LIFETIME;
    let expiry = draw_option(&[
        Expiry::IdleSeconds(TTL_SECONDS),
        Expiry::At(get_true_time() + LIFETIME.as_millis() as u64),
    ]);
    let (client, streams) = start_cluster(&[expiry; 8]).await;
    let (cluster, mut max_lateness) = (&client.cluster, MAX_EXPIRY_LATENESS);
    sleep_until(end_time - 4 * PASS_INTERVAL).await;
    verify_stream_count(cluster, streams.len());
    loop {
        let pass_time = find_next_pass_time();
        // These writes also save the service time, of which a failover would otherwise lose minutes.
        verify_writer_timeouts(&client, (pass_time - Duration::from_secs(15)).min(end_time + max_lateness))
            .await;
        if Instant::now() >= end_time + max_lateness {
            return verify_stream_count(cluster, 0);
        }
        sleep_until(pass_time - Duration::from_secs(1)).await;
        let machines = cluster.list_machines();
        let outages: Vec<_> = machines.iter().map(|machine| machine.hold_down()).collect();
        machines.iter().for_each(|machine| machine.kill_process());
        sleep(Duration::from_secs(2)).await;
        drop(outages);
        sleep(Duration::from_secs(20)).await;
        if matches!(expiry, Expiry::IdleSeconds(_)) {
            max_lateness += MAX_FAILOVER_PAUSE;
        }
    }
}

/// A rolling restart shortens the retention of streams that are archived, just after a pass.
pub(in crate::scenarios) async fn run_shorter_retention() {
    let (client, streams) = start_cluster(&[Expiry::Retention; 8]).await;
    let cluster = &client.cluster;
    cluster.changed_retention.set(Some(Duration::from_secs(draw_range(20..300))));
    for machine in cluster.list_machines() {
        verify_stream_count(cluster, streams.len());
        machine.kill_process();
        sleep(MAX_FAILOVER_PAUSE).await;
    }
    sleep(MAX_EXPIRY_LATENESS - MAX_FAILOVER_PAUSE).await;
    verify_stream_count(cluster, 0);
}

/// The only archived stream is deleted, and another one is archived after its former deadline.
pub(in crate::scenarios) async fn run_stale_due_time() {
    let end_time = Instant::now() + LIFETIME;
    let (client, streams) = start_cluster(&[Expiry::IdleSeconds(TTL_SECONDS)]).await;
    submit_unchecked_write(&client, &streams[0].0, Operation::Delete).await;
    sleep_until(end_time - 3 * PASS_INTERVAL).await;
    add_streams(&client, &[Expiry::Retention]).await;
    wait_until_archived(&client.cluster, 1).await;
    verify_writer_timeouts(&client, Instant::now() + Duration::from_secs(30)).await;
}

/// The bucket loses one of two runs. The streams of the other still expire, and the lost ones stop no timer.
pub(in crate::scenarios) async fn run_timers_beside_lost_table() {
    let end_time = Instant::now() + 2 * LIFETIME;
    let (client, mut streams) = start_cluster(&[Expiry::IdleSeconds(2 * TTL_SECONDS); 8]).await;
    let (cluster, older_tables) = (&client.cluster, list_tables(&client.cluster));
    let ttl_seconds = (end_time - Instant::now()).as_millis() as u64 / 1100;
    streams.extend(add_streams(&client, &[Expiry::IdleSeconds(ttl_seconds); 2]).await);
    wait_until_archived(cluster, streams.len()).await;
    cluster.bucket.lose_objects(|bytes| has_table_trailer(bytes) && !older_tables.contains(bytes)).await;
    sleep_until(end_time).await;
    verify_writer_timeouts(&client, end_time + MAX_EXPIRY_LATENESS).await;
    verify_stream_count(cluster, 2);
}
