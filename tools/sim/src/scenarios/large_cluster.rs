//! A large cluster under traffic grows, loses its coordinator and other nodes permanently, and heals.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use tailwater_node::MemberChange;
use tailwater_placement::MemberState;
use tailwater_types::NodeId;
use tokio::time::sleep;

use crate::cluster::{Cluster, RECOVERY_TIMEOUT};
use crate::faults::{find_member_state, request_change};
use crate::random::draw_option;
use crate::run_state::{add_path_count, verify};
use crate::settings::Settings;
use crate::signal::wait_until;
use crate::workloads::start_steady_workloads;

const CLIENTS_PER_WORKLOAD: usize = 20;
const ADDED_MACHINE_COUNT: u32 = 3;
const STATUS_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// Covers a transfer to the replica that replaces the lost coordinator's.
const STATUS_WATCH_EXTENSION: Duration = Duration::from_secs(5);
/// The coordinator talks to every node. Any other node talks to its replication peers, the coordinator,
/// and the nodes that this small workload routes it to.
const MAX_MEDIAN_IDLE_LINK_COUNT: usize = 12;

/// Ends with `node_count` machines having run.
pub(super) async fn run_large_cluster(node_count: u32) {
    let mut settings = Settings {
        node_count: node_count - ADDED_MACHINE_COUNT,
        group_count: 3 * node_count + 72,
        max_worker_count: 1,
        stream_count: 400,
        sample_interval: Duration::from_secs(2),
        ..Settings::create_production_like()
    };
    settings.node.wal_file_bytes = 16 << 10;
    settings.node.tuning.planner.repair_timeout = Duration::from_secs(5);
    let cluster = Cluster::bootstrap(settings).await;
    sleep(Duration::from_secs(10)).await;
    verify_idle_links(&cluster);

    start_steady_workloads(&cluster, CLIENTS_PER_WORKLOAD);
    (0..ADDED_MACHINE_COUNT).for_each(|_| drop(cluster.add_machine()));
    cluster.wait_for_processes("join", |process| process.is_serving()).await;
    lose_nodes(&cluster).await;
    cluster.verify_recovery().await;
}

fn verify_idle_links(cluster: &Cluster) {
    let mut link_counts = vec![0; cluster.list_machines().len()];
    cluster.network.reset_links(|(source, _)| {
        link_counts[source.0 as usize - 1] += 1;
        false
    });
    link_counts.sort_unstable();
    let median = link_counts[link_counts.len() / 2];
    add_path_count("median links of an idle node", median as u64);
    verify!("idle cost", median <= MAX_MEDIAN_IDLE_LINK_COUNT, "the median idle node has {median} links");
}

/// Destroys the coordinator and another node of its zone. They are removed only after the repair has begun.
async fn lose_nodes(cluster: &Rc<Cluster>) {
    let map = cluster.list_serving_processes()[0].get_node().get_cluster_map().expect("the node is serving");
    let coordinator = map.get_group(map.get_metadata_group()).voters[0];
    let zone_nodes = map
        .iter_members()
        .filter(|(node, member)| *node != coordinator && member.zone == map.members[&coordinator].zone);
    let nodes = vec![coordinator, draw_option(&zone_nodes.map(|(node, _)| node).collect::<Vec<NodeId>>())];
    for machine in nodes.iter().filter_map(|&node| cluster.find_machine(node)) {
        machine.is_retired.set(true);
        machine.cut_power();
    }
    let affected_groups =
        map.groups.iter().filter(|group| nodes.iter().any(|node| group.voters.contains(node)));
    tokio::select! {
        biased;
        () = remove_dead_nodes(cluster, &nodes) => {}
        () = watch_status(cluster, coordinator, affected_groups.count()) => {}
    }
}

async fn remove_dead_nodes(cluster: &Rc<Cluster>, nodes: &[NodeId]) {
    wait_for_states(cluster, nodes, MemberState::Dead).await;
    let is_committed = request_change(cluster, MemberChange::Remove(nodes.to_vec())).await;
    verify!("recovery", is_committed, "the removal of nodes {nodes:?} failed");
    wait_for_states(cluster, nodes, MemberState::Removed).await;
    sleep(STATUS_WATCH_EXTENSION).await;
}

/// Verifies that one coordinator succeeds the lost one, and that the gaps in its reports do not
/// count as unavailable groups. Never returns.
async fn watch_status(cluster: &Cluster, lost_coordinator: NodeId, affected_group_count: usize) {
    let process = cluster.list_serving_processes().swap_remove(0);
    let mut coordinators = BTreeSet::from([lost_coordinator.0]);
    loop {
        let node = process.get_node().clone();
        let status = process.run(async move { node.get_cluster_status().await }).await;
        let status = status.expect("no further node fails");
        coordinators.extend(status.coordinator);
        verify!("status", coordinators.len() <= 2, "one failure led to the coordinators {coordinators:?}");
        let count = status.groups_unavailable;
        verify!("status", count <= affected_group_count, "{count} groups are reported as unavailable");
        sleep(STATUS_POLL_INTERVAL).await;
    }
}

async fn wait_for_states(cluster: &Cluster, nodes: &[NodeId], state: MemberState) {
    let check_node = |&node: &NodeId| match find_member_state(cluster, node) {
        Some(current_state) if current_state == state => Ok(()),
        current_state => Err(format!("node {node} is {current_state:?}, not {state:?}")),
    };
    wait_until("recovery", RECOVERY_TIMEOUT, || nodes.iter().try_for_each(check_node)).await;
}
