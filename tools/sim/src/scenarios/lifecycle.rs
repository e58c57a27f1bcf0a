//! Retention that empties the bucket, and the restore of a cluster, both under random faults.

use std::rc::Rc;
use std::time::Duration;

use tailwater_tiering::{Ownership, RestoreOptions, parse_object_path};
use tailwater_types::limits::MAX_READ_PAGE_BYTES;
use tailwater_types::{Expiry, OffsetToken, ReadRequest, ReadStart, StreamId, StreamOffset};
use tokio::time::sleep;

use crate::client::Client;
use crate::cluster::{Cluster, RECOVERY_TIMEOUT};
use crate::faults::inject_random_faults;
use crate::model::{DURABILITY, Stream};
use crate::random::draw_duration;
use crate::run_state::{count_path, verify};
use crate::settings::Settings;
use crate::signal::{FaultGuard, wait_until};
use crate::workloads::{
    append_record, retry_until_answered, run_appender, run_reader, start_random_workloads,
};

/// Streams expire and are created again. None may expire early, and in the end nothing is stored.
pub(super) async fn run_retention() {
    let mut settings = Settings { stream_count: 24, ..Settings::draw_swarm() };
    let lifecycle = &mut settings.node.lifecycle;
    (lifecycle.retention, lifecycle.erasure_deadline) =
        (draw_duration(500, 6000), draw_duration(30_000, 60_000));
    (lifecycle.compaction_interval, lifecycle.gc_interval) =
        (draw_duration(100, 2000), draw_duration(100, 2000));
    let cluster = Cluster::bootstrap(settings).await;
    (0..cluster.settings.stream_count).for_each(|_| drop(cluster.add_stream(Expiry::Retention, true)));
    cluster.spawn_client(run_appender(Client::new(&cluster)));
    cluster.spawn_client(run_reader(Client::new(&cluster)));
    cluster.spawn_fault(inject_random_faults(cluster.clone()));
    sleep(cluster.settings.fault_duration).await;
    cluster.verify_recovery().await;
    wait_for_empty_bucket(&cluster).await;
}

/// Many streams reach their retention together, without faults, and one pass's `Expire` entries exceed the log budget.
pub(super) async fn run_expiry_overload() {
    let mut settings = Settings {
        group_count: 1,
        max_record_bytes: 16,
        max_disk_delay: Duration::from_millis(30),
        max_network_delay: Duration::from_millis(80),
        ..Settings::create_production_like()
    };
    let node = &mut settings.node;
    node.tuning.budgets = Some(tailwater_node::Budgets { log_bytes: 1000, ..node.get_budgets() });
    let lifecycle = &mut node.lifecycle;
    (lifecycle.retention, lifecycle.erasure_deadline) = (Duration::from_secs(5), Duration::from_secs(30));
    (lifecycle.compaction_interval, lifecycle.gc_interval) =
        (Duration::from_secs(1), Duration::from_millis(100));
    let cluster = Cluster::bootstrap(settings).await;
    (0..64).for_each(|_| drop(cluster.add_stream(Expiry::Retention, true)));
    cluster.spawn_client(run_appender(Client::new(&cluster)));
    sleep(Duration::from_secs(10)).await;
    cluster.verify_recovery().await;
    wait_for_empty_bucket(&cluster).await;
}

async fn wait_for_empty_bucket(cluster: &Cluster) {
    wait_until("empty bucket", RECOVERY_TIMEOUT, || {
        let state = cluster.bucket.lock_state();
        let path = state.objects.keys().find(|path| parse_object_path(path).is_some());
        path.map_or(Ok(()), |path| Err(format!("{path} remains")))
    })
    .await;
}

/// A second cluster restores the first, which shares its bucket, and must serve the same streams.
pub(super) async fn run_restore() {
    let source = Cluster::bootstrap(Settings::draw_swarm()).await;
    start_random_workloads(&source);
    source.spawn_fault(inject_random_faults(source.clone()));
    sleep(source.settings.fault_duration).await;
    source.verify_recovery().await;
    wait_for_uploads(&source).await;
    let mut streams = source.streams.borrow().clone();
    streams.retain(|stream| stream.expiry == Expiry::Retention && !source.settings.has_short_retention());
    let mut expected_contents = Vec::new();
    for stream in &streams {
        expected_contents.push(read_content(&source, stream).await);
    }
    let (restored, _outages) = restore_under_faults(&source).await;
    for (stream, expected_content) in streams.iter().zip(expected_contents) {
        let content = read_content(&restored, stream).await;
        verify!(DURABILITY, content == expected_content, "{} differs after the restore", stream.name);
        count_path("restored stream compared");
    }
}

/// A group has more objects than a slow store can copy one at a time within [`RECOVERY_TIMEOUT`].
pub(super) async fn run_small_object_restore(compaction_bytes: Option<usize>) {
    const OBJECT_COUNT: usize = 400;
    let mut settings = Settings {
        group_count: 1,
        max_store_delay: Duration::from_millis(500),
        ..Settings::create_production_like()
    };
    settings.node.flush_interval = Duration::from_millis(500);
    if let Some(compaction_bytes) = compaction_bytes {
        settings.node.tuning.budgets =
            Some(tailwater_node::Budgets { compaction_bytes, ..settings.node.get_budgets() });
    }
    let source = Cluster::bootstrap(settings).await;
    let (client, stream) = (Client::new(&source), source.add_stream(Expiry::Retention, false));
    for _ in 0..OBJECT_COUNT {
        let append = async || append_record(&client, &stream).await;
        retry_until_answered("availability", &stream, RECOVERY_TIMEOUT, append).await;
        sleep(2 * source.settings.node.flush_interval).await;
    }
    wait_for_uploads(&source).await;
    let expected_content = read_content(&source, &stream).await;
    let (restored, _outages) = restore_under_faults(&source).await;
    let content = read_content(&restored, &stream).await;
    verify!(DURABILITY, content == expected_content, "{} differs after the restore", stream.name);
}

pub(super) async fn wait_for_uploads(source: &Rc<Cluster>) {
    // Only uploaded changes can be restored, and the samples of the last check may predate its last appends.
    sleep(source.settings.node.flush_interval + 3 * source.settings.sample_interval).await;
    wait_until("recovery", RECOVERY_TIMEOUT, || source.invariants.check_settled(source)).await;
}

/// Stops `source`, and returns the cluster that has restored it, with the guards that keep `source` stopped.
pub(super) async fn restore_under_faults(source: &Rc<Cluster>) -> (Rc<Cluster>, Vec<FaultGuard>) {
    // Until its takeover delay ends, the source looks like a backup drill, so the operator has to name it.
    let branch_id = (source.list_serving_processes().iter().map(|process| process.get_node()))
        .find(|node| node.get_bucket_ownership() == Some(Ownership::Waiting))
        .and_then(|node| node.get_branch_id());
    // The source must not delete objects during the restore.
    let outages: Vec<_> = source.list_machines().iter().map(|machine| machine.hold_down()).collect();
    source.list_machines().iter().for_each(|machine| machine.kill_process());
    sleep(Duration::from_secs(10)).await;

    let options = RestoreOptions { branch_id, ..Default::default() };
    let restored = Cluster::restore(source.settings.clone(), source.bucket.clone(), options).await;
    restored.spawn_fault(inject_random_faults(restored.clone()));
    sleep(restored.settings.fault_duration).await;
    restored.verify_recovery().await;
    (restored, outages)
}

/// Returns the incarnation, first offset and bytes of a stream, without consulting its model.
pub(super) async fn read_content(
    cluster: &Rc<Cluster>,
    stream: &Stream,
) -> Option<(StreamId, StreamOffset, Vec<u8>)> {
    let (mut start, mut data) = (ReadStart::Beginning, Vec::new());
    loop {
        let (name, max_bytes) = (stream.name.clone(), MAX_READ_PAGE_BYTES as u32);
        let request = ReadRequest { name, start, max_bytes, renews_ttl: false, subscribes: false };
        let (_, router) = Client::new(cluster).draw_router().expect("the cluster has recovered");
        let read_page = async || router.submit_read(request.clone()).await;
        let page = retry_until_answered("read-back", stream, RECOVERY_TIMEOUT, read_page).await.ok()?;
        data.extend_from_slice(&page.data);
        let offset = page.offset + page.data.len() as u64;
        if offset == page.info.tail_offset {
            return Some((page.info.stream_id, page.info.start_offset, data));
        }
        start = ReadStart::At(OffsetToken { stream_id: page.info.stream_id, offset });
    }
}
