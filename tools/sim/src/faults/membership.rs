//! What operators do to the node list, and outages that last past the repair timeout.

use std::rc::Rc;
use std::time::Duration;

use tailwater_node::{MemberChange, MemberChangeError};
use tailwater_placement::MemberState;
use tailwater_types::NodeId;

use super::{draw_victim, hold_fault};
use crate::cluster::Cluster;
use crate::random::{draw_chance, draw_duration, draw_element, draw_range};
use crate::run_state::count_path;

const MAX_EXTRA_MACHINES: usize = 5;
const STATE_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Starts a random change every few seconds, until faults end.
pub(crate) async fn change_membership_randomly(cluster: Rc<Cluster>) {
    while cluster.faults_ended.sleep_unless_raised(draw_duration(300, 6000)).await {
        match draw_range(0..6) {
            0 | 1 => add_nodes(&cluster),
            2 => cluster.spawn_fault(drain_node(cluster.clone())),
            3 => cluster.spawn_fault(remove_node(cluster.clone())),
            _ => cluster.spawn_fault(lose_node(cluster.clone())),
        }
    }
}

/// Sends `change` through any serving node. Returns whether it is known to be committed.
pub(crate) async fn request_change(cluster: &Cluster, change: MemberChange) -> bool {
    let Some(process) = draw_element(cluster.list_serving_processes()) else { return false };
    tracing::info!(?change);
    let node = process.get_node().clone();
    let result = process.run(async move { node.change_members(change).await }).await;
    if let Some(Err(MemberChangeError::TooFewNodes { .. })) = result {
        count_path("membership change refused");
    }
    result == Some(Ok(()))
}

/// Returns the state of `node` in the newest map that a serving node has.
pub(crate) fn find_member_state(cluster: &Cluster, node: NodeId) -> Option<MemberState> {
    let processes = cluster.list_serving_processes();
    let maps = processes.iter().filter_map(|process| process.get_node().get_cluster_map());
    Some(maps.max_by_key(|map| map.version)?.members.get(&node)?.state)
}

/// Returns whether `node` reached `state` before faults ended or `timeout` passed.
async fn wait_for_state(cluster: &Cluster, node: NodeId, state: MemberState, timeout: Duration) -> bool {
    let deadline = tokio::time::Instant::now() + timeout;
    while find_member_state(cluster, node) != Some(state) {
        let is_expired = tokio::time::Instant::now() >= deadline;
        if is_expired || !cluster.faults_ended.sleep_unless_raised(STATE_POLL_INTERVAL).await {
            return false;
        }
    }
    true
}

fn add_nodes(cluster: &Rc<Cluster>) {
    for _ in 0..draw_range(1..=3) {
        if cluster.list_machines().len() < usize::from(cluster.settings.replica_count) + MAX_EXTRA_MACHINES {
            count_path("node added");
            cluster.add_machine();
        }
    }
}

async fn drain_node(cluster: Rc<Cluster>) {
    let node = draw_victim(&cluster).id;
    if request_change(&cluster, MemberChange::Drain(vec![node])).await {
        count_path("node drained");
        hold_fault(&cluster).await;
        if draw_chance(0.7) {
            request_change(&cluster, MemberChange::Undrain(vec![node])).await;
        }
    }
}

/// The removed machine is switched off permanently, or keeps running and must clean up.
async fn remove_node(cluster: Rc<Cluster>) {
    let machine = draw_victim(&cluster);
    let _hold = draw_chance(0.5).then(|| {
        machine.kill_process();
        machine.hold_down()
    });
    machine.may_be_removed.set(true);
    if request_change(&cluster, MemberChange::Remove(vec![machine.id])).await
        && wait_for_state(&cluster, machine.id, MemberState::Removed, Duration::from_secs(20)).await
    {
        count_path("node removed");
        // A wiped machine would join again under its ID, so only an intact one is retired.
        if draw_chance(0.5) && !machine.may_lack_data() {
            machine.is_retired.set(true);
            machine.kill_process();
        }
    }
}

/// The node returns with replicas that may have been rebuilt elsewhere.
async fn lose_node(cluster: Rc<Cluster>) {
    let machine = draw_victim(&cluster);
    let _outage = if draw_chance(0.5) {
        cluster.isolate_node(machine.id)
    } else {
        machine.kill_process();
        machine.hold_down()
    };
    if wait_for_state(&cluster, machine.id, MemberState::Dead, Duration::from_secs(10)).await {
        count_path("node declared dead");
        hold_fault(&cluster).await;
    }
}
