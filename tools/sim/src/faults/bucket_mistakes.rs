//! Operator mistakes that give a node another bucket, or the bucket another cluster.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use object_store::ObjectStore;
use object_store::memory::InMemory;
use tailwater_node::RecoveryError;
use tailwater_replication::GroupStatus;
use tailwater_tiering::Ownership;
use tailwater_types::{Expiry, Operation, Trust};
use tokio::time::{Instant, sleep};

use super::{draw_victim, hold_fault};
use crate::cluster::Cluster;
use crate::machine::Machine;
use crate::process::Process;
use crate::random::{draw_chance, draw_duration};
use crate::run_state::{count_path, verify};

const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// Exceeds the delay of a late or slow PUT, and of the check that notices it.
const CONFLICT_FREE_DURATION: Duration = Duration::from_secs(25);

/// Runs a node with a mistyped prefix or without its mount.
pub(super) async fn use_other_bucket(cluster: Rc<Cluster>) {
    let (machine, other_bucket) = (draw_victim(&cluster), Arc::new(InMemory::new()));
    cluster.bucket.lock_state().other_buckets.insert(machine.id, other_bucket.clone());
    machine.kill_process();
    hold_fault(&cluster).await;
    cluster.bucket.lock_state().other_buckets.remove(&machine.id);
    machine.kill_process();
    let object = other_bucket.list(None).next().await;
    verify!("one bucket", object.is_none(), "node {} wrote {object:?} to another bucket", machine.id);
}

/// Starts snapshots of all disks in isolation, as in a backup drill, and deletes streams there.
pub(super) async fn start_cluster_copy(cluster: Rc<Cluster>) {
    let snapshots = cluster.copy_machines();
    let mut holds = Vec::new();
    if draw_chance(0.3) {
        holds.extend(cluster.list_machines().iter().map(|machine| machine.hold_down()));
        cluster.list_machines().iter().for_each(|machine| machine.kill_process());
    } else if draw_chance(0.5) {
        hold_fault(&cluster).await;
    }
    let (copy, end_time) = (cluster.start_copy(snapshots), Instant::now() + draw_duration(5000, 20_000));
    while Instant::now() < end_time {
        sleep(POLL_INTERVAL).await;
        let Some(process) = copy.draw_machine().get_serving_process() else { continue };
        match process.get_node().get_bucket_ownership() {
            Some(Ownership::Superseded) => count_path("copy of the cluster is superseded"),
            Some(_) => count_path("copy of the cluster may upload"),
            None => {}
        }
        if !cluster.streams.borrow().is_empty() {
            let router = process.routers.get().expect("the process is serving")[0].clone();
            let name = cluster.draw_stream().name.clone();
            process.spawn(async move { drop(router.submit_write(name, Operation::Delete).await) });
        }
    }
    copy.retire_machines();
    drop(holds);
    resolve_conflicts(&cluster).await;
}

/// A removed node, which leads nothing, keeps its last announcement.
fn has_ownership(process: &Process, ownership: Ownership) -> bool {
    process.get_node().get_bucket_ownership() == Some(ownership)
        && process.get_sample().is_some_and(|sample| sample.groups.iter().any(|group| group.is_available))
}

/// Returns whether an intact disk counts as lost because of the copy, and the status advises `cluster recover`.
/// While faults are active, only a lost claim shows that starting the nodes on their latest data cannot help.
async fn is_recovery_advised(cluster: &Cluster, process: &Rc<Process>) -> bool {
    let is_refused = |group: &GroupStatus| group.trust == Trust::Lost && !group.has_live_leader;
    let node = process.get_node().clone();
    let advice =
        if cluster.are_faults_active() { "has claimed its clean stop" } else { "tailwater cluster recover" };
    cluster.find_machine(process.node_id).is_some_and(|machine| !machine.may_lack_data())
        && process.get_sample().is_some_and(|sample| sample.groups.iter().any(is_refused))
        && (process.run(async move { node.get_cluster_status().await }).await)
            .is_some_and(|status| status.remedies.concat().contains(advice))
}

/// The copy has served no client, so the recovery may close streams but must lose nothing.
/// Only an earlier recovery's sole voter can have lost data by itself.
pub(crate) async fn recover_cluster(cluster: &Cluster, process: &Rc<Process>) {
    let node = process.get_node().clone();
    let Some(Ok(plan)) = process.run(async move { node.plan_recovery().await }).await else { return };
    // As the command demands, the operator waits for nodes that will return, and for those with a second disk.
    let machines = cluster.list_machines();
    let must_wait = |machine: &Rc<Machine>| {
        plan.unreachable_nodes.contains(&machine.id)
            || (machine.move_count.get() > 0 && cluster.are_faults_active())
    };
    if machines.iter().any(must_wait) {
        return;
    }
    let recoveries = &cluster.recoveries;
    let Some(previous_groups) = recoveries.begin_command(&plan.groups) else {
        return;
    };
    cluster.update_stream_epochs();
    recoveries
        .announce_losses(plan.groups.iter().filter_map(|planned| cluster.find_loss_of_old_disk(planned)));
    let (node, plan_id) = (process.get_node().clone(), plan.plan_id.clone());
    let result = process.run(async move { node.force_recovery(&plan_id).await }).await;
    tracing::info!(?result, ?plan, "cluster recover");
    let is_refused = matches!(
        result,
        Some(Err(RecoveryError::PlanChanged(_)
            | RecoveryError::Unchecked(_)
            | RecoveryError::Unscrubbed(_)
            | RecoveryError::CorruptSurvivor(..)
            | RecoveryError::DisputedPosition(_)
            | RecoveryError::BucketInUse))
    );
    if !is_refused {
        recoveries.is_unfinished.set(!matches!(result, Some(Ok(_))));
    }
    recoveries.finish_command(is_refused.then_some(previous_groups));
    cluster.update_stream_epochs();
    if let Some(Ok(epoch)) = result {
        recoveries.limit_announced_losses(epoch);
    }
    if let Some(Ok(epoch)) = result
        && recoveries.accepted_epoch.replace(epoch) != epoch
    {
        count_path("operator recovers the original of a copy");
        machines.iter().for_each(|machine| machine.kill_process());
        // The clients need open streams again.
        let stream_count = cluster.streams.borrow().len().min(cluster.settings.stream_count);
        (0..stream_count).for_each(|_| drop(cluster.add_stream(Expiry::Retention, false)));
    }
}

/// Runs the commands that the status advises.
pub(crate) async fn resolve_conflicts(cluster: &Cluster) {
    let mut conflict_time = Instant::now();
    while conflict_time.elapsed() < CONFLICT_FREE_DURATION {
        sleep(POLL_INTERVAL).await;
        for process in cluster.list_serving_processes() {
            let is_recovered = cluster.recoveries.accepted_epoch.get() > 0;
            if has_ownership(&process, Ownership::Contested)
                || (is_recovered && has_ownership(&process, Ownership::Waiting))
            {
                count_path("operator claims the bucket");
                let node = process.get_node().clone();
                process.run(async move { node.claim_bucket(true).await.is_ok() }).await;
                conflict_time = Instant::now();
            } else if has_ownership(&process, Ownership::Superseded) || cluster.recoveries.is_unfinished.get()
            {
                recover_cluster(cluster, &process).await;
                conflict_time = Instant::now();
            } else if is_recovery_advised(cluster, &process).await {
                count_path("operator discards the claimant of a clean stop");
                recover_cluster(cluster, &process).await;
            }
        }
        if cluster.are_faults_active() {
            conflict_time = Instant::now();
        }
    }
}
