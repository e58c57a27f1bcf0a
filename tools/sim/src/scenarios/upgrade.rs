//! A rolling upgrade with rollbacks and finalizations at any moment, under all faults of the swarm.

use std::rc::Rc;

use tailwater_archive::has_table_trailer;
use tailwater_node::UpgradeError;
use tailwater_types::ClusterVersion;
use tokio::time::sleep;

use crate::cluster::{Cluster, RECOVERY_TIMEOUT};
use crate::faults::{change_membership_randomly, inject_random_faults};
use crate::machine::Machine;
use crate::process::Process;
use crate::random::{draw_chance, draw_duration, draw_element};
use crate::releases::get_next_version;
use crate::run_state::{count_path, verify};
use crate::settings::Settings;
use crate::workloads::{FeedWorkload, start_random_workloads, start_readers};

/// Upgrades from this release to one whose new version changes nothing.
pub(super) async fn run_upgrade() {
    upgrade_under_faults(&Cluster::bootstrap(draw_settings()).await).await;
}

/// Upgrades to this release from one without feeds, while a client keeps trying to create one.
pub(super) async fn run_upgrade_to_feeds() {
    let mut settings = draw_settings();
    settings.node.tuning.supported_versions.newest = ClusterVersion::FIRST_GATED;
    let cluster = Cluster::bootstrap(settings).await;
    let workload = FeedWorkload::start(&cluster);
    upgrade_under_faults(&cluster).await;
    workload.verify_events(&cluster).await;
}

/// Upgrades to this release from one whose followers serve no reads, with tails that stay open meanwhile.
pub(super) async fn run_upgrade_to_replica_reads() {
    let mut settings = draw_settings();
    settings.node.tuning.supported_versions.newest = ClusterVersion::RELEASE_0_4_REPAIRS;
    let cluster = Cluster::bootstrap(settings).await;
    start_readers(&cluster);
    upgrade_under_faults(&cluster).await;
}

/// Upgrades to this release from one without the row archive. No table may exist before the finalization.
pub(super) async fn run_upgrade_to_archive() {
    let mut settings = draw_settings();
    settings.node.tuning.supported_versions.newest = ClusterVersion::FEEDS;
    let cluster = Cluster::bootstrap(settings).await;
    let watch_bucket = async {
        loop {
            let has_table =
                cluster.bucket.lock_state().objects.values().any(|bytes| has_table_trailer(bytes));
            verify!(
                "upgrade",
                !has_table || cluster.releases.may_be_finalized.get(),
                "a table precedes the finalization"
            );
            sleep(cluster.settings.sample_interval).await;
        }
    };
    tokio::select! {
        biased;
        () = watch_bucket => {}
        () = upgrade_under_faults(&cluster) => {}
    }
}

fn draw_settings() -> Settings {
    Settings {
        fault_duration: draw_duration(15_000, 30_000),
        // A finalization needs all members at once.
        max_fault_gap: draw_duration(3000, 15_000),
        ..Settings::draw_swarm()
    }
}

fn get_target_version(cluster: &Cluster) -> ClusterVersion {
    get_next_version(cluster.settings.node.tuning.supported_versions)
}

pub(super) async fn upgrade_under_faults(cluster: &Rc<Cluster>) {
    start_random_workloads(cluster);
    cluster.spawn_fault(inject_random_faults(cluster.clone()));
    cluster.spawn_fault(change_releases_randomly(cluster.clone()));
    cluster.spawn_fault(finalize_repeatedly(cluster.clone()));
    if draw_chance(0.3) {
        cluster.spawn_fault(change_membership_randomly(cluster.clone()));
    }
    sleep(cluster.settings.fault_duration).await;
    cluster.end_faults().await;
    complete_upgrade(cluster).await;
    cluster.verify_recovery().await;
}

fn list_outdated_machines(cluster: &Cluster) -> Vec<Rc<Machine>> {
    let mut machines = cluster.list_machines();
    machines.retain(|machine| !cluster.releases.is_upgraded(machine.id));
    machines
}

fn restart_with_release(cluster: &Cluster, machine: &Machine, is_next_release: bool) {
    tracing::info!(node = %machine.id, is_next_release, "installing a release");
    cluster.releases.install_release(machine.id, is_next_release);
    machine.kill_process();
}

/// The operator also rolls back during and after a finalization, which the node must refuse.
async fn change_releases_randomly(cluster: Rc<Cluster>) {
    while cluster.faults_ended.sleep_unless_raised(draw_duration(300, 2500)).await {
        if let Some(machine) = draw_element(list_outdated_machines(&cluster)) {
            restart_with_release(&cluster, &machine, true);
        } else if draw_chance(0.3) {
            count_path("node rolled back");
            restart_with_release(&cluster, &cluster.draw_machine(), false);
        }
    }
}

async fn finalize_repeatedly(cluster: Rc<Cluster>) {
    while cluster.faults_ended.sleep_unless_raised(draw_duration(300, 4000)).await {
        let roll_back_meanwhile = async {
            if list_outdated_machines(&cluster).is_empty() && draw_chance(0.3) {
                sleep(draw_duration(1, 200)).await;
                restart_with_release(&cluster, &cluster.draw_machine(), false);
            }
        };
        if futures::join!(request_finalization(&cluster), roll_back_meanwhile).0 {
            return count_path("upgrade finalized under faults");
        }
    }
}

/// Returns whether the cluster is known to have the next version.
async fn request_finalization(cluster: &Cluster) -> bool {
    let Some(process) = draw_element(cluster.list_serving_processes()) else { return false };
    let (node, may_be_finalized) =
        (process.get_node().clone(), cluster.releases.may_be_finalized.replace(true));
    match process.run(async move { node.finalize_upgrade().await }).await {
        Some(Ok(finalization)) if finalization.cluster_version == get_target_version(cluster) => return true,
        None | Some(Err(UpgradeError::Unavailable)) => {}
        Some(_) => {
            count_path("finalization refused");
            cluster.releases.may_be_finalized.set(may_be_finalized);
        }
    }
    false
}

/// Upgrades the remaining nodes, and checks that every replica then activates the next version.
async fn complete_upgrade(cluster: &Cluster) {
    list_outdated_machines(cluster).iter().for_each(|machine| restart_with_release(cluster, machine, true));
    let deadline = tokio::time::Instant::now() + RECOVERY_TIMEOUT;
    while !request_finalization(cluster).await {
        verify!("upgrade", tokio::time::Instant::now() < deadline, "the finalization keeps failing");
        sleep(draw_duration(100, 1000)).await;
    }
    let has_activated = |process: &Process| {
        process.get_sample().is_some_and(|sample| {
            sample.groups.iter().all(|group| group.cluster_version == get_target_version(cluster))
        })
    };
    cluster.wait_for_processes("activate the next version", has_activated).await;
}
