//! Streams that leave the replicas within a second.

pub(super) mod bursts;
pub(super) mod fairness;
pub(super) mod lifecycle;
pub(super) mod loss;
pub(super) mod stall;
pub(super) mod timers;

use std::rc::Rc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{LocalBoxFuture, join_all};
use tailwater_archive::TableLayout;
use tailwater_faulty_store::StoreState;
use tailwater_node::{Budgets, NodeConfig};
use tailwater_streams::archive::ArchiveState;
use tailwater_types::{Bytes, Expiry, GroupId, Operation, Outcome, ProducerTuple, ReadStart};
use tokio::time::{Instant, sleep};

use crate::client::{Client, build_append, build_create};
use crate::cluster::{Cluster, RECOVERY_TIMEOUT};
use crate::faults::{inject_random_faults, set_store_faults};
use crate::model::Stream;
use crate::process::Process;
use crate::random::{draw_chance, draw_duration, draw_magnitude, draw_option, draw_range};
use crate::run_state::{count_path, verify, with_state};
use crate::settings::Settings;
use crate::signal::wait_until;
use crate::workloads::{append_record, retry_until_answered, start_random_workloads};

const CHECK: &str = "row archive";
/// Every replica downloads its tables within this time.
const CACHE_FILL_TIME: Duration = Duration::from_secs(5);
const OUTAGE_DURATION: Duration = Duration::from_secs(80);

/// Runs `scenario` with [`enable_archive`] on each cluster that it bootstraps.
pub(super) fn run_with_archive(scenario: impl Future<Output = ()> + 'static) -> LocalBoxFuture<'static, ()> {
    with_state(|state| state.has_archive = true);
    scenario.boxed_local()
}

/// Like [`run_with_archive`] in a fifth of the seeds. The others keep streams local for the default delay.
pub(super) fn run_sometimes_with_archive(
    scenario: impl Future<Output = ()> + 'static,
) -> LocalBoxFuture<'static, ()> {
    if draw_chance(0.2) { run_with_archive(scenario) } else { scenario.boxed_local() }
}

/// Half of the runs have no table cache, and tiny limits give a few streams several blocks, pages and tables.
pub(crate) fn enable_archive(settings: &mut Settings) {
    settings.stream_count *= draw_option(&[1, 2, 6]);
    let node = &mut settings.node;
    node.flush_interval = node.flush_interval.min(draw_duration(200, 1000));
    node.lifecycle.archive_delay = Duration::from_millis(draw_option(&[0, 300, 1000]));
    node.lifecycle.archive_cache_bytes = draw_option(&[Some(0), Some(0), Some(16 << 10), None]);
    let archive = &mut node.tuning.tiering.archive;
    archive.layout = TableLayout {
        block_bytes: draw_magnitude(1, 32 << 10) as usize,
        page_name_count: draw_magnitude(1, 64) as usize,
    };
    archive.table_bytes = draw_magnitude(1, 16 << 10) as usize;
    archive.read_ahead_bytes = draw_magnitude(1, 16 << 10);
    archive.max_restored_row_count = draw_magnitude(1, 64);
    archive.revival_margin = draw_duration(1, 1000);
}

/// The swarm for longer, with more streams and clients, so that many requests meet an eviction or a merge.
pub(super) async fn run_churn() {
    let cluster = Cluster::bootstrap(Settings {
        stream_count: 16,
        max_record_bytes: 100,
        max_think_time: draw_duration(50, 400),
        fault_duration: draw_duration(30_000, 60_000),
        max_fault_gap: draw_duration(3000, 12_000),
        ..Settings::draw_swarm()
    })
    .await;
    (0..2).for_each(|_| start_random_workloads(&cluster));
    cluster.spawn_fault(inject_random_faults(cluster.clone()));
    sleep(cluster.settings.fault_duration).await;
    cluster.verify_recovery().await;
}

/// Streams, each with its first append.
type ArchivedStreams = Vec<(Rc<Stream>, Operation)>;

/// Returns the state in the last checkpoint of the only group.
fn find_archive_state(process: &Process) -> ArchiveState {
    let view = process.get_node().open_view(GroupId(0)).expect("the node has recovered");
    view.get_header().and_then(|header| header.archive.as_deref().cloned()).unwrap_or_default()
}

/// Returns whether every replica's checkpoint has `stream_count` archived streams.
fn check_archived_count(cluster: &Cluster, stream_count: usize) -> Result<(), String> {
    cluster.list_serving_processes().iter().try_for_each(|process| match find_archive_state(process) {
        archive if archive.archived_count == stream_count as u64 => Ok(()),
        archive => Err(format!("node {} has {archive:?}", process.node_id)),
    })
}

async fn wait_until_archived(cluster: &Cluster, stream_count: usize) {
    let timeout = RECOVERY_TIMEOUT + 2 * cluster.settings.node.lifecycle.archive_delay;
    wait_until(CHECK, timeout, || check_archived_count(cluster, stream_count)).await;
    sleep(CACHE_FILL_TIME).await;
}

/// Creates a stream with one append for each of `expiries`.
async fn add_streams(client: &Client, expiries: &[Expiry]) -> ArchivedStreams {
    let add_stream = async |&expiry: &Expiry| {
        let stream = client.cluster.add_stream(expiry, false);
        let producer = Some(ProducerTuple { id: "producer".into(), epoch: 0, sequence: 0 });
        let append = build_append(client.create_record(&stream, producer.clone()), producer, None);
        for operation in [build_create(expiry, Bytes::new()), append.clone()] {
            retry_until_answered(CHECK, &stream, RECOVERY_TIMEOUT, async || {
                client.submit_write(&stream, operation.clone()).await
            })
            .await;
        }
        (stream, append)
    };
    join_all(expiries.iter().map(add_stream)).await
}

/// Starts a cluster of one group that caches all tables on disk and no block in memory, unless `configure_node` changes
/// that. Waits until it has archived the streams of [`add_streams`].
async fn start_archived_cluster(
    expiries: &[Expiry],
    configure_node: impl FnOnce(&mut NodeConfig),
) -> (Client, ArchivedStreams) {
    let mut settings = Settings { group_count: 1, ..Settings::create_production_like() };
    enable_archive(&mut settings);
    let node = &mut settings.node;
    (node.lifecycle.archive_cache_bytes, node.lifecycle.gc_interval) = (None, Duration::from_secs(2));
    node.lifecycle.gc_grace = Duration::ZERO;
    node.tuning.budgets = Some(Budgets { object_cache_bytes: 1, ..node.get_budgets() });
    configure_node(node);
    let client = Client::new(&Cluster::bootstrap(settings).await);
    let streams = add_streams(&client, expiries).await;
    wait_until_archived(&client.cluster, streams.len()).await;
    (client, streams)
}

/// Checks that the stream is readable, and that its append is a duplicate. The model checks the bytes and offsets.
async fn verify_stream(client: &Client, stream: &Stream, append: &Operation) {
    let read = async || client.submit_read(stream, ReadStart::Beginning, u32::MAX).await;
    let page = retry_until_answered(CHECK, stream, RECOVERY_TIMEOUT, read).await;
    let retry = async || client.submit_write(stream, append.clone()).await;
    let outcome = retry_until_answered(CHECK, stream, RECOVERY_TIMEOUT, retry).await;
    verify!(
        CHECK,
        page.is_ok() && matches!(outcome, Outcome::Duplicate(_)),
        "{}: {page:?}, {outcome:?}",
        stream.name
    );
}

/// The store fails for longer than a TTL. New streams work, and archived ones work if their table is cached. Otherwise
/// they are refused, and never missing, created again or expired.
pub(super) async fn run_outage() {
    let cache_bytes = draw_option(&[Some(0), None]);
    let expiries = [Expiry::Retention, Expiry::Retention, Expiry::IdleSeconds(OUTAGE_DURATION.as_secs() / 2)];
    let (client, streams) =
        start_archived_cluster(&expiries, |node| node.lifecycle.archive_cache_bytes = cache_bytes).await;
    let (cluster, deadline) = (&client.cluster, Instant::now() + OUTAGE_DURATION);
    let outage =
        set_store_faults(cluster, StoreState { error_probability: 1.0, ..StoreState::default() }, None);
    let use_archived_streams = streams.iter().map(async |(stream, _)| {
        while Instant::now() < deadline {
            let result = match draw_range(0..3) {
                0 => client.submit_read(stream, ReadStart::Tail, 0).await.map(|page| page.is_ok()),
                1 => (client.submit_write(stream, build_create(stream.expiry, Bytes::new())).await)
                    .map(|outcome| matches!(outcome, Outcome::Exists(_))),
                _ => append_record(&client, stream)
                    .await
                    .map(|outcome| matches!(outcome, Outcome::Appended(_))),
            };
            let is_expected =
                result.as_ref().map_or(cache_bytes.is_some(), |&is_found| is_found && cache_bytes.is_none());
            verify!(CHECK, is_expected, "{} with cache_bytes {cache_bytes:?} gave {result:?}", stream.name);
            count_path(if result.is_ok() {
                "cached stream used in an outage"
            } else {
                "archived stream refused"
            });
            sleep(draw_duration(100, 1000)).await;
        }
    });
    let create_streams = async {
        while Instant::now() < deadline {
            let stream = cluster.add_stream(Expiry::Retention, false);
            let results = [append_record(&client, &stream).await, append_record(&client, &stream).await];
            verify!(CHECK, results.iter().all(Result::is_ok), "new stream {} gave {results:?}", stream.name);
            sleep(draw_duration(500, 2000)).await;
        }
    };
    futures::join!(join_all(use_archived_streams), create_streams);
    drop(outage);
    join_all(streams.iter().map(|(stream, append)| verify_stream(&client, stream, append))).await;
    cluster.verify_recovery().await;
}
