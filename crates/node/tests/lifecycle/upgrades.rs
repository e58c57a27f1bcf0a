//! Nodes of several releases: upgrade, rollback and finalization.

use std::time::Duration;

use tailwater_node::{InitError, MemberChange, NodeError, UpgradeError, VersionProbe};
use tailwater_storage::Disk;
use tailwater_types::{ClusterVersion, NodeId, VersionRange};
use tokio::time::{Instant, sleep};

use crate::cluster::{Launcher, Machine, Process, run_test, wait_until};
use crate::forced_recovery::{recover_groups, restore_cluster};
use crate::{check_streams, create_streams};

const OLD_VERSION: ClusterVersion = VersionRange::SUPPORTED.newest;
const NEW_VERSION: ClusterVersion = ClusterVersion(OLD_VERSION.0 + 1);
const OLD_RELEASE: VersionRange = VersionRange::SUPPORTED;
const NEW_RELEASE: VersionRange = VersionRange { oldest: OLD_VERSION, newest: NEW_VERSION };
const LATER_RELEASE: VersionRange =
    VersionRange { oldest: NEW_VERSION, newest: ClusterVersion(NEW_VERSION.0 + 1) };

/// Starts a node as the server does: after a version probe.
async fn start_release(
    launcher: &mut Launcher,
    id: u32,
    machine: &Machine,
    release: VersionRange,
) -> Result<Process, NodeError> {
    launcher.tuning.supported_versions = release;
    let seeds = [format!("{}1", launcher.address_prefix)];
    VersionProbe::read_directory(&*machine.disk, NodeId(id), &seeds, release)?
        .check_members(&launcher.network)
        .await?;
    launcher.start_node(id, machine)
}

/// Kills the node at `index`, and starts it with `release`.
async fn replace_release(
    launcher: &mut Launcher,
    machines: &[Machine],
    processes: &mut Vec<Process>,
    index: usize,
    release: VersionRange,
) {
    processes.remove(index);
    processes
        .insert(index, start_release(launcher, index as u32 + 1, &machines[index], release).await.unwrap());
    wait_until(async || processes[index].is_ready().await).await;
}

/// Returns a cluster of the old version with ten streams, whose nodes all run the new release.
async fn create_upgraded_cluster(launcher: &mut Launcher) -> ([Machine; 3], Vec<Process>) {
    let (machines, mut processes) = launcher.create_cluster().await;
    create_streams(&processes[0], 0..10).await;
    for index in 0..3 {
        replace_release(launcher, &machines, &mut processes, index, NEW_RELEASE).await;
    }
    (machines, processes)
}

async fn wait_for_activation(processes: &[Process], version: ClusterVersion) {
    for process in processes {
        wait_until(async || {
            let statuses = process.node.list_group_statuses().await;
            statuses.len() == 9
                && statuses.iter().all(|status| status.cluster_version == version)
                && process.node.get_version_gate().get_cluster_version() == version
        })
        .await;
    }
}

#[track_caller]
fn assert_refusal<T>(result: Result<T, NodeError>, expected_texts: [&str; 2]) {
    let Err(NodeError::Version(error)) = result else { panic!("the binary was not refused") };
    assert!(expected_texts.iter().all(|text| error.to_string().contains(text)), "{error}");
}

#[test]
fn upgrade_roll_back_and_finalize() {
    run_test(async |mut launcher| {
        let (machines, mut processes) = create_upgraded_cluster(&mut launcher).await;
        create_streams(&processes[0], 10..20).await;
        sleep(Duration::from_secs(6)).await;
        replace_release(&mut launcher, &machines, &mut processes, 1, OLD_RELEASE).await;
        let status = processes[1].node.get_cluster_status().await;
        assert_eq!(status.cluster_version, Some(OLD_VERSION.0));
        let versions: Vec<_> = status.nodes.iter().filter_map(|node| node.version).collect();
        assert_eq!(versions, [NEW_VERSION.0, OLD_VERSION.0, NEW_VERSION.0]);
        for process in &processes {
            let result = process.node.finalize_upgrade().await;
            assert!(
                matches!(&result, Err(UpgradeError::OutdatedMembers { node_ids, .. }) if *node_ids == [2]),
                "{result:?}"
            );
        }
        wait_for_activation(&processes, OLD_VERSION).await;

        replace_release(&mut launcher, &machines, &mut processes, 1, NEW_RELEASE).await;
        for previous_version in [OLD_VERSION, NEW_VERSION] {
            let result = processes[2].node.finalize_upgrade().await.unwrap();
            assert_eq!((result.previous_version, result.cluster_version), (previous_version, NEW_VERSION));
        }
        drop(processes);
        for (id, machine) in (1..).zip(&machines) {
            machine.reboot(id.into());
            let result = start_release(&mut launcher, id, machine, OLD_RELEASE).await;
            assert_refusal(result, ["the data directory", "cannot be rolled back"]);
        }
        launcher.tuning.supported_versions = LATER_RELEASE;
        let processes = launcher.start_nodes(&machines);
        wait_for_activation(&processes, NEW_VERSION).await;
        check_streams(&processes[0], 20).await;
    });
}

#[test]
fn refuse_finalization_until_stopped_member_is_removed_and_then_refuse_its_binary() {
    run_test(async |mut launcher| {
        let (_machines, processes) = create_upgraded_cluster(&mut launcher).await;
        let (machine, node) = (Machine::default(), &processes[0].node);
        start_release(&mut launcher, 4, &machine, OLD_RELEASE).await.unwrap().wait_for_router().await;
        let result = node.finalize_upgrade().await;
        assert!(matches!(result, Err(UpgradeError::UnreachableMember(NodeId(4), _))), "{result:?}");
        node.change_members(MemberChange::Remove(vec![NodeId(4)])).await.unwrap();
        wait_until(async || node.finalize_upgrade().await.is_ok()).await;

        for machine in [machine, Machine::default()] {
            assert_refusal(
                start_release(&mut launcher, 4, &machine, OLD_RELEASE).await,
                ["at a", "newer release"],
            );
            // Without an answer to its probe, it starts, and stops once it reaches a member.
            let mut process = launcher.start_node(4, &machine).unwrap();
            assert_refusal((&mut process.task).await.unwrap(), ["at a", "newer release"]);
        }
        assert_eq!(node.get_cluster_status().await.nodes.len(), 3);
        let joiner = start_release(&mut launcher, 5, &Machine::default(), LATER_RELEASE).await.unwrap();
        check_streams(&joiner, 10).await;
    });
}

#[test]
fn refuse_release_that_skips_a_finalization() {
    run_test(async |mut launcher| {
        let (machines, mut processes) = create_upgraded_cluster(&mut launcher).await;
        processes.pop();
        for (machine, holder) in [(&machines[2], "the data directory"), (&Machine::default(), "node 1 at a1")]
        {
            assert_refusal(
                start_release(&mut launcher, 3, machine, LATER_RELEASE).await,
                [holder, "finalize-upgrade"],
            );
        }
    });
}

#[test]
fn start_although_no_probe_is_answered() {
    run_test(async |mut launcher| {
        let (machines, mut processes) = launcher.create_cluster().await;
        processes.pop();
        launcher.add_faults(|faults| faults.hung_control_nodes.extend([1, 2]));
        let start_time = Instant::now();
        start_release(&mut launcher, 3, &machines[2], NEW_RELEASE).await.unwrap();
        assert!(start_time.elapsed() <= Duration::from_secs(1));
    });
}

#[test]
fn raise_version_again_after_recovery_from_disk_that_precedes_finalization() {
    run_test(async |mut launcher| {
        let (machines, processes) = create_upgraded_cluster(&mut launcher).await;
        sleep(Duration::from_secs(6)).await;
        let earlier_machine = machines[2].snapshot_disk();
        processes[0].node.finalize_upgrade().await.unwrap();
        drop(processes);
        let mut processes = vec![launcher.start_node(3, &earlier_machine).unwrap()];
        sleep(Duration::from_secs(5)).await;
        recover_groups(&processes[0]).await;
        wait_for_activation(&processes, OLD_VERSION).await;

        processes.extend((1..=2).map(|id| launcher.start_node(id, &machines[id as usize - 1]).unwrap()));
        wait_for_activation(&processes, NEW_VERSION).await;
        check_streams(&processes[1], 10).await;
    });
}

#[test]
fn create_cluster_at_newest_version_of_all_founders() {
    for (last_release, expected_version) in [(OLD_RELEASE, OLD_VERSION), (LATER_RELEASE, NEW_VERSION)] {
        run_test(async |mut launcher| {
            let mut processes = Vec::new();
            for (id, release) in (1..).zip([NEW_RELEASE, NEW_RELEASE, last_release]) {
                processes.push(start_release(&mut launcher, id, &Machine::default(), release).await.unwrap());
            }
            processes[0].node.initialize_cluster(8, None).await.unwrap();
            wait_for_activation(&processes, expected_version).await;
        });
    }
}

#[test]
fn restore_with_old_release_only_before_finalization() {
    for is_finalized in [false, true] {
        run_test(async |mut launcher| {
            let (_machines, processes) = create_upgraded_cluster(&mut launcher).await;
            if is_finalized {
                processes[0].node.finalize_upgrade().await.unwrap();
            }
            sleep(Duration::from_secs(10)).await;
            drop(processes);
            launcher.tuning.supported_versions = OLD_RELEASE;
            if is_finalized {
                let processes = launcher.start_nodes(&Default::default());
                let result = processes[0].node.restore_cluster(Default::default(), None).await;
                assert!(
                    matches!(result, Err(InitError::OutdatedNode { required_version: NEW_VERSION, .. })),
                    "{result:?}"
                );
                launcher.tuning.supported_versions = NEW_RELEASE;
            }
            check_streams(&restore_cluster(&mut launcher).await[0], 10).await;
        });
    }
}

#[test]
fn apply_nothing_of_new_version_on_node_that_is_rolled_back_during_finalization() {
    for is_wiped in [false, true] {
        run_test(async |mut launcher| {
            let (machines, mut processes) = create_upgraded_cluster(&mut launcher).await;
            // A paused node answers control calls, and learns nothing.
            launcher.add_faults(|faults| faults.paused_nodes.extend([3]));
            let machine = if is_wiped { Machine::default() } else { machines[2].clone() };
            processes.pop();
            let paused_process = launcher.start_node(3, &machine).unwrap();
            wait_until(async || processes[0].node.finalize_upgrade().await.is_ok()).await;
            drop(paused_process);
            launcher.clear_faults();

            // No probe is answered, so only its log entries or snapshots show the version.
            launcher.add_faults(|faults| faults.hung_control_nodes.extend([1, 2]));
            let mut process = start_release(&mut launcher, 3, &machine, OLD_RELEASE).await.unwrap();
            if !is_wiped {
                process.wait_for_router().await;
                wait_until(async || {
                    let statuses = process.node.list_group_statuses().await;
                    assert!(statuses.iter().all(|status| status.cluster_version <= OLD_VERSION));
                    statuses.iter().all(|status| status.commit_index > status.applied_index)
                })
                .await;
                launcher.clear_faults();
            }
            assert_refusal((&mut process.task).await.unwrap(), ["has cluster version", "newer release"]);
            drop(process);
            launcher.clear_faults();
            processes.push(start_release(&mut launcher, 3, &machine, NEW_RELEASE).await.unwrap());
            wait_for_activation(&processes, NEW_VERSION).await;
            check_streams(&processes[2], 10).await;
        });
    }
}

/// Neither release runs at the version of a directory from before the gate.
#[test]
fn rejoin_on_directory_that_has_only_its_identity() {
    for is_finalized in [false, true] {
        run_test(async |mut launcher| {
            let (mut machines, mut processes) = create_upgraded_cluster(&mut launcher).await;
            if is_finalized {
                processes[0].node.finalize_upgrade().await.unwrap();
                wait_for_activation(&processes, NEW_VERSION).await;
            }
            let content = machines[2].disk.read_file("identity").unwrap().unwrap();
            machines[2] = Machine::default();
            machines[2].disk.replace_file("identity", &content).unwrap();
            let release = if is_finalized { LATER_RELEASE } else { NEW_RELEASE };
            replace_release(&mut launcher, &machines, &mut processes, 2, release).await;
            check_streams(&processes[2], 10).await;
        });
    }
}

/// A release that supports only the first gated version must be able to read the file after a rollback.
#[test]
fn keep_format_of_identity_at_first_gated_version() {
    run_test(async |mut launcher| {
        launcher.tuning.supported_versions.newest = ClusterVersion::FIRST_GATED;
        let (machines, mut processes) = launcher.create_cluster().await;
        replace_release(&mut launcher, &machines, &mut processes, 2, OLD_RELEASE).await;
        assert!(machines[2].disk.read_file("identity").unwrap().unwrap().starts_with(b"TWID\x04\0\0\0"));
    });
}
