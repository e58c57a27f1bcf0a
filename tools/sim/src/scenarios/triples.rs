//! A cluster migrates to triples under all faults of the swarm, beside changes of its nodes or an upgrade from release 0.4.
//! Its nodes then shed leaderships only if they are slow.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use tailwater_node::{ClusterLayout, MemberChange};
use tailwater_placement::{ClusterMap, MemberState};
use tailwater_types::{ClusterVersion, Expiry, LeaderCapacity, NodeId};
use tokio::time::{Instant, sleep};

use super::upgrade::upgrade_under_faults;
use crate::client::Client;
use crate::cluster::{Cluster, RECOVERY_TIMEOUT};
use crate::faults::{change_membership_randomly, inject_random_faults, request_change};
use crate::random::{draw_duration, draw_option, draw_range};
use crate::run_state::{count_path, verify};
use crate::settings::Settings;
use crate::signal::wait_until;
use crate::workloads::{run_appender, start_random_workloads};

const CHECK: &str = "triples";
/// Each node then commits enough writes to measure their delay.
const APPENDER_COUNT: usize = 24;
/// Of a node's eight groups. With fewer than two it has too few commits to know its delay, and raises its weight.
const MAX_PROBING_GROUP_COUNT: usize = 3;
const PHASE_DURATION: Duration = Duration::from_secs(10);
/// It makes a node moderately slow, and not severely.
const SLOW_LINK_DELAY: Duration = Duration::from_millis(10);

fn draw_settings() -> Settings {
    let replica_count = draw_option(&[3, 3, 3, 5]);
    let mut settings = Settings {
        node_count: 2 * u32::from(replica_count) + draw_range(0..=3),
        replica_count,
        group_count: draw_option(&[4, 7, 12]),
        fault_duration: draw_duration(15_000, 40_000),
        // A move takes several seconds of a working metadata group.
        max_fault_gap: draw_duration(2000, 10_000),
        ..Settings::draw_swarm()
    };
    settings.node.tuning.planner.repair_timeout = draw_duration(500, 5000);
    settings.node.tuning.planner.move_concurrency = draw_option(&[1, 2, 32]);
    settings
}

pub(super) async fn run_migration() {
    let cluster = Cluster::bootstrap(draw_settings()).await;
    start_random_workloads(&cluster);
    cluster.spawn_fault(inject_random_faults(cluster.clone()));
    cluster.spawn_fault(change_membership_randomly(cluster.clone()));
    cluster.spawn_fault(request_triples_repeatedly(cluster.clone()));
    sleep(cluster.settings.fault_duration).await;
    cluster.end_faults().await;
    migrate_to_triples(&cluster).await;
    cluster.verify_recovery().await;
}

/// No map may have triples before the finalization, because release 0.4 would plan cells for it after a rollback.
pub(super) async fn run_upgrade() {
    let mut settings = draw_settings();
    settings.node.tuning.supported_versions.newest = ClusterVersion::RELEASE_0_4_REPAIRS;
    let cluster = Cluster::bootstrap(settings).await;
    cluster.spawn_fault(request_triples_repeatedly(cluster.clone()));
    upgrade_under_faults(&cluster).await;
    migrate_to_triples(&cluster).await;
    cluster.verify_recovery().await;
}

/// A zone's outage lowers no weight. A node with slow links sheds its groups, and its peers take them.
pub(super) async fn run_leader_weights() {
    let settings = Settings {
        node_count: 6,
        group_count: 48,
        stream_count: 200,
        max_record_bytes: 16,
        max_think_time: Duration::from_millis(40),
        ..Settings::create_production_like()
    };
    let cluster = Cluster::bootstrap(settings).await;
    migrate_to_triples(&cluster).await;
    (0..cluster.settings.stream_count).for_each(|_| drop(cluster.add_stream(Expiry::Retention, false)));
    (0..APPENDER_COUNT).for_each(|_| cluster.spawn_client(run_appender(Client::new(&cluster))));
    let (slow_node, stopped_node) = (NodeId(draw_range(1..=6)), NodeId(draw_range(1..=6)));
    watch_weights(&cluster, None, PHASE_DURATION).await;

    let mut zone = cluster.list_machines();
    zone.retain(|machine| cluster.settings.get_zone(machine.id) == cluster.settings.get_zone(stopped_node));
    zone.iter().for_each(|machine| machine.kill_process());
    let holds: Vec<_> = zone.iter().map(|machine| machine.hold_down()).collect();
    watch_weights(&cluster, None, PHASE_DURATION).await;
    drop(holds);
    // This covers the warm-up of the restarted nodes.
    watch_weights(&cluster, None, 3 * PHASE_DURATION).await;

    let slowness = cluster.delay_paths(cluster.list_paths(|source, _| source == slow_node), SLOW_LINK_DELAY);
    let states = watch_weights(&cluster, Some(slow_node), PHASE_DURATION).await;
    // An ejection would set the lowest weight at once.
    let is_gradual = states.iter().any(|(weight, _)| (8..LeaderCapacity::MAX_WEIGHT).contains(weight));
    verify!(CHECK, is_gradual, "the slow node {slow_node} had the weights and groups {states:?}");
    let states = watch_weights(&cluster, Some(slow_node), 2 * PHASE_DURATION).await;
    let has_shed = states.iter().all(|&(_, group_count)| group_count <= MAX_PROBING_GROUP_COUNT);
    verify!(CHECK, has_shed, "the slow node {slow_node} kept the weights and groups {states:?}");
    drop(slowness);
    cluster.verify_recovery().await;
}

/// Returns the successive weights of `slow_node`, with the number of groups that it leads. All other nodes must keep the full weight.
async fn watch_weights(cluster: &Cluster, slow_node: Option<NodeId>, duration: Duration) -> Vec<(u8, usize)> {
    let (end_time, mut states) = (Instant::now() + duration, Vec::new());
    while Instant::now() < end_time {
        sleep(cluster.settings.sample_interval).await;
        for process in cluster.list_serving_processes() {
            let (node, weight) =
                (process.node_id, process.get_node().get_load_limits().leader_capacity.weight);
            if Some(node) == slow_node {
                let groups = process.get_sample().map(|sample| sample.groups.clone()).unwrap_or_default();
                let led_groups = groups
                    .iter()
                    .filter(|status| status.is_available && status.group.0 < cluster.settings.group_count);
                states.push((weight, led_groups.count()));
            } else {
                verify!(
                    CHECK,
                    weight == LeaderCapacity::MAX_WEIGHT,
                    "node {node} is not slow, but has the weight {weight}"
                );
            }
        }
    }
    states.dedup();
    states
}

async fn request_triples_repeatedly(cluster: Rc<Cluster>) {
    while cluster.faults_ended.sleep_unless_raised(draw_duration(500, 8000)).await {
        if request_change(&cluster, MemberChange::FormTriples).await {
            let is_supported =
                cluster.settings.node.tuning.supported_versions.newest >= ClusterVersion::REPLICA_READS;
            verify!(
                CHECK,
                is_supported || cluster.releases.may_be_finalized.get(),
                "triples precede the finalization"
            );
            return count_path("triples requested under faults");
        }
    }
}

/// Returns once the groups are in triples.
pub(super) async fn migrate_to_triples(cluster: &Cluster) {
    let deadline = Instant::now() + RECOVERY_TIMEOUT;
    while !request_change(cluster, MemberChange::FormTriples).await {
        verify!(CHECK, Instant::now() < deadline, "the request for triples keeps failing");
        sleep(draw_duration(100, 1000)).await;
    }
    wait_until(CHECK, RECOVERY_TIMEOUT, || {
        let processes = cluster.list_serving_processes();
        let map = processes.first().and_then(|process| process.get_node().get_cluster_map());
        check_triples(&*map.ok_or("no node serves")?)
    })
    .await;
}

/// No set of nodes that share groups may be divisible into two cells.
fn check_triples(map: &ClusterMap) -> Result<(), String> {
    if map.get_layout() != ClusterLayout::Triples || map.groups.iter().any(|placement| placement.is_moving())
    {
        return Err("the migration has not ended".into());
    }
    let mut cells = Vec::<BTreeSet<NodeId>>::new();
    for voters in map.groups.iter().map(|placement| &placement.voters) {
        let joined_cells = cells.extract_if(.., |cell| voters.iter().any(|node| cell.contains(node)));
        let cell = joined_cells.flatten().chain(voters.iter().copied()).collect();
        cells.push(cell);
    }
    let active_members = map.iter_members().filter(|(_, member)| member.state == MemberState::Active);
    let zones: BTreeMap<_, _> = active_members.map(|(node, member)| (node, &member.zone)).collect();
    let is_divisible = |cell: &&BTreeSet<NodeId>| {
        let count_nodes = |zone| cell.iter().filter(|node| zones.get(node) == Some(zone)).count();
        zones.values().all(|zone| count_nodes(zone) > 1) && cell.len() >= 2 * usize::from(map.replica_count)
    };
    cells.iter().find(is_divisible).map_or(Ok(()), |cell| Err(format!("the nodes {cell:?} share groups")))
}
