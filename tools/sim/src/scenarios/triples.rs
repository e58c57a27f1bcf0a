//! A cluster migrates to triples under all faults of the swarm, beside changes of its nodes or an upgrade from release 0.4.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use tailwater_node::{ClusterLayout, MemberChange};
use tailwater_placement::{ClusterMap, MemberState};
use tailwater_types::{ClusterVersion, NodeId};
use tokio::time::{Instant, sleep};

use super::upgrade::upgrade_under_faults;
use crate::cluster::{Cluster, RECOVERY_TIMEOUT};
use crate::faults::{change_membership_randomly, inject_random_faults, request_change};
use crate::random::{draw_duration, draw_option, draw_range};
use crate::run_state::{count_path, verify};
use crate::settings::Settings;
use crate::signal::wait_until;
use crate::workloads::start_random_workloads;

const CHECK: &str = "triples";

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
