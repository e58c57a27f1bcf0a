//! Repairs finish while the load and a slow link persist. The sizes of the appends span three orders of magnitude.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use crate::environment::HOT_DIRECTORY;
use tailwater_faulty_store::StoreState;
use tailwater_node::Budgets;
use tailwater_placement::MemberChange;
use tailwater_types::{Expiry, GroupId, LogIndex, NodeId};
use tokio::time::{Instant, sleep};

use super::catch_up::start_appenders;
use crate::client::Client;
use crate::cluster::{Cluster, RECOVERY_TIMEOUT};
use crate::faults::{corrupt_file, request_change, set_store_faults};
use crate::random::{draw_duration, draw_range};
use crate::run_state::verify;
use crate::settings::{BulkRate, Settings};
use crate::signal::{FaultGuard, wait_until};
use crate::workloads::{run_appender, run_lifecycle};

const MAX_RECORD_BYTES: usize = 8000;
/// What the appenders of [`build_settings`] write in a second, with the entries' headers.
const WRITE_BYTES_PER_SECOND: u64 = 60_000;
const BACKLOG_DURATION: Duration = Duration::from_secs(40);
/// A replica is current if it has what any other had committed this long before.
const MAX_LAG: Duration = Duration::from_secs(2);
const VOTER_CLIENT_COUNT: usize = 10;
const PROMOTION_TIMEOUT: Duration = Duration::from_secs(15);

/// The log memory holds a few seconds of appends, and nothing is uploaded before the repair has finished.
fn build_settings(group_count: u32) -> Settings {
    let mut settings = Settings {
        group_count,
        stream_count: 200,
        max_worker_count: 1,
        max_record_bytes: MAX_RECORD_BYTES,
        max_think_time: Duration::from_secs(2),
        ..Settings::create_production_like()
    };
    settings.node.tuning.budgets = Some(Budgets { log_bytes: 256 << 10, ..settings.node.get_budgets() });
    settings.node.tuning.snapshots.page_bytes = 128 << 10;
    settings
}

/// Returns a cluster with untiered bytes, and the outage of the store that keeps them.
async fn start_with_backlog(group_count: u32) -> (Rc<Cluster>, FaultGuard) {
    let cluster = Cluster::bootstrap(build_settings(group_count)).await;
    cluster.wait_for_rejoin().await;
    start_appenders(&cluster);
    sleep(Duration::from_secs(3)).await;
    let outage = set_store_faults(&cluster, StoreState { is_down: true, ..StoreState::default() }, None);
    sleep(BACKLOG_DURATION).await;
    (cluster, outage)
}

/// Leaves `node` a few times the rate of the writes.
fn slow_down_link(cluster: &Rc<Cluster>, node: NodeId) -> FaultGuard {
    let bytes_per_second = draw_range(2 * WRITE_BYTES_PER_SECOND..4 * WRITE_BYTES_PER_SECOND);
    cluster.limit_inbound_rate(node, BulkRate { bytes_per_second, max_ordinary_message_bytes: 100 })
}

/// A wiped node copies many groups, whose pages in transit take longer than a request's timeout.
pub(super) async fn run_rebuild() {
    let (cluster, outage) = start_with_backlog(16).await;
    let machine = cluster.draw_machine();
    let slow_link = slow_down_link(&cluster, machine.id);
    machine.replace_drive(Default::default());
    machine.require_distrust();
    cluster.wait_for_rejoin().await;
    wait_for_current_replicas(&cluster).await;
    drop((slow_link, outage));
    cluster.verify_recovery().await;
}

/// The appends overwrite the log of a corrupt replica during each copy of the group.
pub(super) async fn run_repair() {
    let (cluster, outage) = start_with_backlog(1).await;
    let machine = cluster.draw_machine();
    let slow_link = slow_down_link(&cluster, machine.id);
    let is_corrupt = || {
        let sample = machine.get_live_process().and_then(|process| process.get_sample());
        sample.is_some_and(|sample| sample.stats.corrupt_replica_count > 0)
    };
    machine.is_corrupt.set(true);
    // A changed bit can be in padding.
    while !is_corrupt() {
        corrupt_file(&machine.get_drive(), &[HOT_DIRECTORY], false);
        sleep(Duration::from_secs(1)).await;
    }
    wait_until("repair", RECOVERY_TIMEOUT, || {
        if is_corrupt() { Err(format!("node {} is still corrupt", machine.id)) } else { Ok(()) }
    })
    .await;
    wait_for_current_replicas(&cluster).await;
    drop((slow_link, outage));
    cluster.verify_recovery().await;
}

/// The destination of a move is hundreds of entries behind, because its messages take longer than those of the voters.
pub(super) async fn run_slow_learner() {
    let settings = Settings {
        group_count: 1,
        stream_count: 200,
        max_worker_count: 1,
        max_think_time: Duration::from_millis(10),
        ..Settings::create_production_like()
    };
    let cluster = Cluster::bootstrap(settings).await;
    cluster.wait_for_rejoin().await;
    start_appenders(&cluster);
    // Requests through the slow node would limit the load.
    for process in cluster.list_serving_processes() {
        let client = Client { process: Some(process), ..Client::new(&cluster) };
        (0..VOTER_CLIENT_COUNT).for_each(|_| cluster.spawn_client(run_appender(client.clone())));
    }
    let (removed_node, learner) = (cluster.draw_machine().id, cluster.add_machine().id);
    cluster.wait_for_processes("join", |process| process.is_serving()).await;
    let delay =
        cluster.delay_paths(cluster.list_paths(|source, _| source == learner), draw_duration(300, 450));
    while !request_change(&cluster, MemberChange::Drain(vec![removed_node])).await {
        sleep(Duration::from_millis(100)).await;
    }
    wait_until("promotion", PROMOTION_TIMEOUT, || {
        let sample =
            cluster.find_machine(learner).and_then(|machine| machine.get_live_process()?.get_sample());
        let is_voter = sample.is_some_and(|sample| {
            sample
                .groups
                .iter()
                .any(|status| status.group == GroupId(0) && status.membership.voters.contains(&learner))
        });
        is_voter.then_some(()).ok_or_else(|| format!("node {learner} is no voter"))
    })
    .await;
    drop(delay);
    cluster.verify_recovery().await;
}

/// For six minutes, a group uploads as fast as its memory and a slow store allow, and each object gets removed bytes.
pub(super) async fn run_erasure_backlog() {
    let mut settings = Settings {
        group_count: 1,
        max_record_bytes: 100,
        max_think_time: Duration::from_millis(30),
        max_store_delay: Duration::from_millis(500),
        ..Settings::create_production_like()
    };
    let node = &mut settings.node;
    // Real nodes have the same ratio.
    node.tuning.budgets = Some(Budgets { upload_bytes: 4500, compaction_bytes: 3000, ..node.get_budgets() });
    node.flush_interval = Duration::from_millis(200);
    (node.lifecycle.compaction_interval, node.lifecycle.gc_interval) =
        (node.flush_interval, node.flush_interval);
    node.lifecycle.gc_grace = Duration::ZERO;
    let cluster = Cluster::bootstrap(settings).await;
    for index in 0..12 {
        cluster.add_stream(Expiry::Retention, index % 2 == 0);
    }
    cluster.spawn_client(run_lifecycle(Client::new(&cluster)));
    (0..3).for_each(|_| cluster.spawn_client(run_appender(Client::new(&cluster))));
    sleep(Duration::from_secs(360)).await;
    cluster.verify_recovery().await;
}

/// Returns the lowest and the highest commit index of each group.
fn list_commit_ranges(cluster: &Cluster) -> BTreeMap<GroupId, (LogIndex, LogIndex)> {
    let mut ranges = BTreeMap::new();
    for sample in cluster.list_serving_processes().iter().filter_map(|process| process.get_sample()) {
        for status in &sample.groups {
            let (min, max) = ranges.entry(status.group).or_insert((LogIndex::MAX, LogIndex::ZERO));
            (*min, *max) = (status.commit_index.min(*min), status.commit_index.max(*max));
        }
    }
    ranges
}

/// Waits until all replicas have been within [`MAX_LAG`] of their leaders five times in a row.
async fn wait_for_current_replicas(cluster: &Cluster) {
    let (deadline, mut current_count) = (Instant::now() + RECOVERY_TIMEOUT, 0);
    while current_count < 5 {
        let earlier_ranges = list_commit_ranges(cluster);
        sleep(MAX_LAG).await;
        let ranges = list_commit_ranges(cluster);
        let lagging_group = earlier_ranges.iter().find(|(group, (_, max))| ranges[group].0 < *max);
        current_count = if lagging_group.is_some() { 0 } else { current_count + 1 };
        verify!(
            "catch-up",
            lagging_group.is_none() || Instant::now() < deadline,
            "a replica still lags after {RECOVERY_TIMEOUT:?}: {lagging_group:?}"
        );
    }
}
