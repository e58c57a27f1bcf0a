//! Further faults at the moments at which a node's trust changes.
//!
//! The evidence about a replaced directory outlasts a rejoin by a second or two, which independent faults rarely hit.

use std::rc::Rc;
use std::time::Duration;

use tailwater_types::Trust;
use tokio::time::Instant;

use super::{data_loss, hold_fault, object_store, process};
use crate::cluster::Cluster;
use crate::machine::Machine;
use crate::random::{draw_chance, draw_duration, draw_option, draw_range};
use crate::run_state::count_path;

const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// Covers the fault that lowers the trust, and the rejoin.
const WATCH_DURATION: Duration = Duration::from_secs(20);
const MAX_FAULT_COUNT: u32 = 4;

/// Returns whether the node has a verified, an unverified and a lost replica, unless it does not answer in time.
async fn poll_trusts(machine: &Machine) -> Option<[bool; 3]> {
    let process = machine.get_serving_process().filter(|process| !process.is_paused())?;
    let node = process.get_node().clone();
    let request = process.run(async move { node.list_group_statuses().await });
    let statuses = tokio::time::timeout(POLL_INTERVAL, request).await.ok()??;
    let has_trust = |trust| statuses.iter().any(|status| status.trust == trust);
    Some([Trust::Verified, Trust::Unverified, Trust::Lost].map(has_trust))
}

/// Lowers the trust of some node, and then injects a fault at about half of the changes that follow.
pub(super) async fn wipe_or_restart_at_trust_changes(cluster: Rc<Cluster>) {
    match draw_range(0..3) {
        0 => cluster.spawn_fault(data_loss::wipe_disk(cluster.clone())),
        1 => cluster.spawn_fault(data_loss::roll_back_disk(cluster.clone())),
        _ => cluster.spawn_fault(process::cut_power(cluster.clone())),
    }
    let machines = cluster.list_machines();
    let mut last_trusts = vec![None; machines.len()];
    let (end_time, mut fault_count) = (Instant::now() + WATCH_DURATION, 0);
    while Instant::now() < end_time
        && fault_count < MAX_FAULT_COUNT
        && cluster.faults_ended.sleep_unless_raised(POLL_INTERVAL).await
    {
        for (machine, last_trusts) in machines.iter().zip(&mut last_trusts) {
            let Some(trusts) = poll_trusts(machine).await else { continue };
            if last_trusts.replace(trusts).is_some_and(|last| last != trusts) && draw_chance(0.5) {
                count_path("fault at a change of trust");
                fault_count += 1;
                cluster.spawn_fault(inject_following_fault(cluster.clone(), machine.clone()));
            }
        }
    }
}

/// Keeps the change from reaching an observer or the bucket, or makes the group depend on `machine`.
async fn inject_following_fault(cluster: Rc<Cluster>, machine: Rc<Machine>) {
    let isolation = draw_chance(0.4).then(|| cluster.isolate_node(cluster.draw_machine().id));
    if draw_chance(0.3) {
        cluster.spawn_fault(object_store::stall_store(cluster.clone()));
    }
    if !cluster.faults_ended.sleep_unless_raised(draw_duration(1, draw_option(&[50, 3000]))).await {
        return;
    }
    match draw_range(0..4) {
        0 => machine.kill_process(),
        1 => hold_fault(&cluster).await,
        _ => machine.cut_power(),
    }
    drop(isolation);
    match draw_range(0..4) {
        0 => data_loss::wipe_disk(cluster).await,
        1 => data_loss::roll_back_disk(cluster).await,
        2 => process::cut_power(cluster).await,
        _ => {}
    }
}
