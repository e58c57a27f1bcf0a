//! Operator mistakes that give a node another bucket, or the bucket another cluster.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use object_store::ObjectStore;
use object_store::memory::InMemory;
use tailwater_storage::Disk;
use tailwater_tiering::{OwnerHeartbeat, Ownership};
use tailwater_types::Operation;
use tokio::time::{Instant, sleep};

use super::{draw_victim, hold_fault, pause_process};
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

/// Runs a drill on snapshots that the bucket shows to be outdated, which must leave the cluster as it is.
pub(super) async fn start_cluster_copy(cluster: Rc<Cluster>) {
    let snapshots = cluster.copy_machines();
    // A snapshot that claims a clean stop is a move, after which its original counts as lost.
    snapshots.iter().for_each(|machine| drop(machine.get_drive().files.remove_file("clean-stop")));
    // The first new heartbeat in the bucket may have been committed before the snapshots.
    for _ in 0..2 {
        let last_heartbeat @ Some(_) = find_last_heartbeat(&cluster).await else { return };
        while find_last_heartbeat(&cluster).await <= last_heartbeat {
            if !cluster.are_faults_active() {
                return;
            }
            sleep(POLL_INTERVAL).await;
        }
    }
    run_drill(&cluster, snapshots).await;
}

async fn find_last_heartbeat(cluster: &Cluster) -> Option<OwnerHeartbeat> {
    let process = cluster.list_serving_processes().pop()?;
    let cluster_id = process.get_node().get_descriptor()?.cluster_id;
    tailwater_tiering::find_last_heartbeat(cluster.bucket.connect(process.node_id), cluster_id).await.ok()?
}

/// Runs a drill that passes for the cluster, which is stopped or paused meanwhile, and then follows the status.
pub(crate) async fn start_undetected_cluster_copy(cluster: Rc<Cluster>) {
    let stops_cluster = draw_chance(0.5);
    let suspend_machine = |machine: &Rc<Machine>| match machine.get_live_process() {
        Some(process) if !stops_cluster => pause_process(&cluster, process),
        _ => {
            machine.kill_process();
            machine.hold_down()
        }
    };
    let suspensions: Vec<_> = cluster.list_machines().iter().map(suspend_machine).collect();
    run_drill(&cluster, cluster.copy_machines()).await;
    drop(suspensions);
    resolve_conflicts(&cluster).await;
}

/// Starts `snapshots` of all disks in isolation, as in a backup drill, and deletes streams there.
async fn run_drill(cluster: &Cluster, snapshots: Vec<Rc<Machine>>) {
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
    for machine in copy.list_machines() {
        machine.is_retired.set(true);
        machine.kill_process();
    }
}

/// A removed node, which leads nothing, keeps its last announcement.
fn has_ownership(process: &Process, ownership: Ownership) -> bool {
    process.get_node().get_bucket_ownership() == Some(ownership)
        && process.get_sample().is_some_and(|sample| sample.groups.iter().any(|group| group.is_available))
}

/// The copy has served no client, so the recovery may close streams but must lose nothing.
async fn recover_cluster(cluster: &Cluster, process: &Rc<Process>) {
    let node = process.get_node().clone();
    let Some(Ok(plan)) = process.run(async move { node.plan_recovery().await }).await else { return };
    count_path("operator recovers the original of a copy");
    cluster.may_have_sole_voters.set(true);
    cluster.streams.borrow().iter().for_each(|stream| stream.model.borrow_mut().may_be_closed = true);
    let node = process.get_node().clone();
    let result = process.run(async move { node.force_recovery(&plan.plan_id).await }).await;
    tracing::info!(?result, "cluster recover");
    if let Some(Ok(epoch)) = result {
        cluster.accepted_epoch.set(epoch);
        cluster.list_machines().iter().for_each(|machine| machine.kill_process());
    }
}

async fn resolve_conflicts(cluster: &Cluster) {
    let mut conflict_time = Instant::now();
    while conflict_time.elapsed() < CONFLICT_FREE_DURATION {
        sleep(POLL_INTERVAL).await;
        for process in cluster.list_serving_processes() {
            if has_ownership(&process, Ownership::Contested) {
                count_path("operator claims the bucket");
                let node = process.get_node().clone();
                process.run(async move { node.claim_bucket(true).await.is_ok() }).await;
                conflict_time = Instant::now();
            } else if has_ownership(&process, Ownership::Superseded) {
                recover_cluster(cluster, &process).await;
                conflict_time = Instant::now();
            }
        }
    }
}
