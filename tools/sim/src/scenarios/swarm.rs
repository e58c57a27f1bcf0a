//! Random settings, workloads and faults.

use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use tailwater_router::{RouteError, UnavailableCause};
use tailwater_types::Expiry;
use tailwater_types::limits::MAX_APPEND_BYTES;
use tokio::time::sleep;

use crate::client::Client;
use crate::cluster::{Cluster, RECOVERY_TIMEOUT};
use crate::faults::{hang_disk, inject_random_faults, pause_process};
use crate::machine::Machine;
use crate::random::{draw_chance, draw_duration, draw_magnitude, draw_option, draw_range};
use crate::run_state::count_path;
use crate::settings::{BulkRate, Settings};
use crate::signal::FaultGuard;
use crate::workloads::{
    FeedWorkload, append_record, retry_until_answered, run_abandoned_producers, run_fork_tree,
    start_random_workloads, start_readers,
};

/// How long an append may take when a minority has just failed.
const FAILOVER_TIMEOUT: Duration = Duration::from_secs(15);

pub(super) async fn run_swarm() {
    run_with_settings(Settings::draw_swarm()).await;
}

/// The swarm, on links where a quarter of the largest record counts as large and takes up to 10 ms.
pub(super) async fn run_overtaking() {
    let settings = Settings::draw_swarm();
    let bulk_rate = Some(draw_bulk_rate(&settings));
    run_with_settings(Settings { bulk_rate, omits_fork_offsets: true, ..settings }).await;
}

fn draw_bulk_rate(settings: &Settings) -> BulkRate {
    let max_ordinary_message_bytes = settings.max_record_bytes / 4 + 100;
    let bytes_per_second = max_ordinary_message_bytes as u64 * draw_magnitude(100, 2000);
    BulkRate { bytes_per_second, max_ordinary_message_bytes }
}

/// The swarm, with so many nodes and so few groups that most requests and reports pass through a forwarder.
pub(super) async fn run_forwarding() {
    let mut settings = Settings::draw_swarm();
    settings.node_count = u32::from(settings.replica_count).max(3) * draw_range(2..=4) + draw_range(0..2);
    settings.node.tuning.max_mesh_node_count = Some(0);
    settings.bulk_rate = draw_chance(0.3).then(|| draw_bulk_rate(&settings));
    run_with_settings(settings).await;
}

/// Records of up to the largest size, with production limits, on links of 100 to 1,000 Mbit/s.
pub(super) async fn run_large_records() {
    let bytes_per_second = draw_magnitude(12_500_000, 125_000_000);
    run_with_settings(Settings {
        group_count: draw_option(&[1, 2, 4]),
        stream_count: draw_range(1..=4),
        max_record_bytes: MAX_APPEND_BYTES,
        max_think_time: draw_duration(1000, 3000),
        bulk_rate: Some(BulkRate { bytes_per_second, max_ordinary_message_bytes: 32 << 10 }),
        omits_fork_offsets: true,
        fault_duration: draw_duration(5000, 15_000),
        ..Settings::create_production_like()
    })
    .await;
}

/// The swarm, with producers that are abandoned and replaced after a barrier.
pub(super) async fn run_barriers() {
    let cluster = Cluster::bootstrap(Settings::draw_swarm()).await;
    cluster.add_stream(Expiry::Retention, false);
    for _ in 0..draw_range(2..=4) {
        cluster.spawn_client(run_abandoned_producers(Client::new(&cluster)));
    }
    run_in_cluster(cluster).await;
}

/// The swarm, with more tails and reads, and with nodes that read at a follower in their zone.
pub(super) async fn run_replica_swarm() {
    let replica_count = draw_option(&[3, 3, 3, 5]);
    let node_count = u32::from(replica_count) + draw_option(&[0, 1, 3, 3]);
    let mut settings = Settings { node_count, replica_count, ..Settings::draw_swarm() };
    settings.bulk_rate = draw_chance(0.3).then(|| draw_bulk_rate(&settings));
    let cluster = Cluster::bootstrap(settings).await;
    start_readers(&cluster);
    run_in_cluster(cluster).await;
}

async fn run_with_settings(settings: Settings) {
    run_in_cluster(Cluster::bootstrap(settings).await).await;
}

async fn run_in_cluster(cluster: Rc<Cluster>) {
    start_random_workloads(&cluster);
    if cluster.settings.omits_fork_offsets {
        cluster.spawn_client(run_fork_tree(Client::new(&cluster)));
    }
    let feed_workload = draw_chance(0.25).then(|| FeedWorkload::start(&cluster));
    cluster.spawn_fault(inject_random_faults(cluster.clone()));
    sleep(cluster.settings.fault_duration).await;
    cluster.end_faults().await;
    if cluster.settings.replica_count > 1 && draw_chance(0.25) {
        verify_availability(&cluster).await;
    }
    cluster.verify_recovery().await;
    if let Some(workload) = feed_workload {
        workload.verify_events(&cluster).await;
    }
}

/// Checks that every stream accepts appends while a minority stays failed. Random faults end or change
/// too soon to show a group that cannot make progress under one of them.
pub(super) async fn verify_availability(cluster: &Rc<Cluster>) {
    // Until then, one node is the majority of a recovered group.
    cluster.wait_for_recovered_voters(RECOVERY_TIMEOUT).await;
    cluster.wait_for_rejoin().await;
    let mut healthy_machines = cluster.list_machines();
    let mut outages = Vec::new();
    for _ in 0..cluster.settings.get_minority_size() {
        // A node with undetected corruption is already part of the faulty minority.
        let corrupt_index = healthy_machines.iter().position(|machine| machine.may_lack_data());
        let index = corrupt_index.unwrap_or_else(|| draw_range(0..healthy_machines.len()));
        outages.push(start_outage(cluster, healthy_machines.swap_remove(index)));
    }
    let streams = cluster.streams.borrow().clone();
    let appends = streams.iter().map(async |stream| {
        let process = draw_option(&healthy_machines).get_serving_process();
        let client = Client { process, ..Client::new(cluster).remove_timeout() };
        let append = async || match append_record(&client, stream).await {
            // Only a leader gives this answer, and tiny hot budgets are exhausted most of the time.
            Err(RouteError::Unavailable(UnavailableCause::HotBudgetExhausted)) => Ok(()),
            result => result.map(drop),
        };
        retry_until_answered("availability", stream, FAILOVER_TIMEOUT, append).await;
    });
    join_all(appends).await;
    count_path("available during a lasting outage");
}

fn start_outage(cluster: &Rc<Cluster>, machine: Rc<Machine>) -> FaultGuard {
    let (node, kind) = (machine.id, draw_range(0..8));
    tracing::info!(%node, kind, "lasting outage");
    match kind {
        0 => machine.kill_process(),
        1 => machine.cut_power(),
        2 => return pause_process(cluster, machine.get_live_process().expect("the node has rejoined")),
        3 => return hang_disk(machine),
        4 => return cluster.isolate_node(node),
        5 => return cluster.block_paths(cluster.list_paths(|source, _| source == node)),
        6 => return cluster.block_paths(cluster.list_paths(|_, destination| destination == node)),
        _ => {
            let is_blocked =
                |source, destination| (source == node || destination == node) && draw_chance(0.5);
            return cluster.block_paths(cluster.list_paths(is_blocked));
        }
    }
    machine.hold_down()
}
