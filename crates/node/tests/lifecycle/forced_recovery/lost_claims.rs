//! What `cluster recover` keeps beside a directory that has lost the claim of its clean stop.

use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use object_store::{ObjectStore, ObjectStoreExt};
use tailwater_node::RecoveryError;
use tailwater_testkit::FaultyStore;
use tailwater_tiering::Ownership;
use tailwater_types::ClusterVersion;
use tokio::time::{sleep, timeout};

use super::{get_stream_info, try_recovery};
use crate::build_name;
use crate::cluster::{Launcher, Machine, Process, run_test, wait_until};
use crate::identity::snapshot_to_new_machine;
use crate::ownership::undetected::{append_text, find_leader_index};
use crate::ownership::{
    create_tiered_cluster, snapshot_machines, start_copy_during_pause, wait_for_ownership,
};
use crate::store_binding::connect_faulty_store;

struct Voter {
    id: u32,
    machine: Machine,
    process: Option<Process>,
}

impl Voter {
    fn get_process(&self) -> &Process {
        self.process.as_ref().unwrap()
    }

    fn start(&mut self, launcher: &mut Launcher) {
        self.process = Some(launcher.start_node(self.id, &self.machine).unwrap());
    }

    /// Returns the process that has claimed this voter's clean stop on a snapshot of its disk.
    async fn start_claimant(&self, launcher: &mut Launcher) -> Process {
        let claimant = launcher.start_node(self.id, &snapshot_to_new_machine(&self.machine)).unwrap();
        claimant.wait_for_router().await;
        claimant
    }
}

/// Returns the leader of the first stream's group, a follower, and a follower that has stopped cleanly.
async fn stop_follower(launcher: &mut Launcher) -> ([Voter; 3], Arc<FaultyStore>) {
    let store = connect_faulty_store(launcher);
    let (machines, processes) = create_tiered_cluster(launcher).await;
    let leader_index = find_leader_index(&processes).await;
    let mut nodes = (1..).zip(processes);
    let mut voters = machines.map(|machine| {
        let (id, process) = nodes.next().unwrap();
        Voter { id, machine, process: Some(process) }
    });
    voters.rotate_left(leader_index);
    voters[2].process.take().unwrap().node.record_clean_stop(launcher.store_url, None).await;
    (voters, store)
}

/// Starts `voters`, recovers the first stream's group, and returns the length of that stream.
async fn recover_first_stream(launcher: &mut Launcher, voters: &mut [&mut Voter]) -> u64 {
    voters.iter_mut().for_each(|voter| voter.start(launcher));
    sleep(Duration::from_secs(10)).await;
    let process = voters[0].get_process();
    let plan = process.node.plan_recovery().await.unwrap();
    assert!(plan.groups.iter().any(|planned| planned.group == build_name(0).get_group(8)), "{plan:?}");
    try_recovery(process).await.unwrap();
    get_stream_info(process, 0).await.tail_offset.0
}

#[test]
fn keep_acknowledged_append_beside_dead_voter_if_claimant_was_isolated() {
    for has_restarted in [false, true] {
        run_test(async |mut launcher| {
            let ([mut leader, follower, mut stopped], _) = stop_follower(&mut launcher).await;
            let network = launcher.switch_to_new_network();
            stopped.start_claimant(&mut launcher).await;
            launcher.network = network;
            let end = append_text(leader.get_process(), "last").await.unwrap();
            drop((leader.process.take(), follower));
            if has_restarted {
                stopped.start(&mut launcher);
                stopped.process.take().unwrap().wait_for_router().await;
            }
            let length = recover_first_stream(&mut launcher, &mut [&mut leader, &mut stopped]).await;
            assert_eq!(length, end.offset.0, "an acknowledged append is cut");
        });
    }
}

#[test]
fn name_groups_that_keep_entries_only_beside_loser_of_claim() {
    run_test(async |mut launcher| {
        let ([mut leader, follower, mut stopped], _) = stop_follower(&mut launcher).await;
        let network = launcher.switch_to_new_network();
        stopped.start_claimant(&mut launcher).await;
        launcher.network = network;
        append_text(leader.get_process(), "last").await.unwrap();
        drop((leader.process.take(), follower));
        leader.start(&mut launcher);
        for is_loser_running in [false, true] {
            is_loser_running.then(|| stopped.start(&mut launcher));
            sleep(Duration::from_secs(10)).await;
            let plan = leader.get_process().node.plan_recovery().await.unwrap();
            assert_eq!(
                plan.presumed_groups.contains(&build_name(0).get_group(8)),
                is_loser_running,
                "{plan:?}"
            );
        }
    });
}

/// The claimant's disk is the only lost one. The other two voters move to current copies.
#[test]
fn keep_append_that_claimant_has_acknowledged() {
    run_test(async |mut launcher| {
        let ([mut leader, mut follower, mut stopped], store) = stop_follower(&mut launcher).await;
        let claimant = stopped.start_claimant(&mut launcher).await;
        store.state.lock().is_down = true;
        wait_until(async || claimant.is_ready().await).await;
        follower.process = None;
        let end = append_text(leader.get_process(), "last").await.unwrap();
        drop((leader.process.take(), claimant));
        store.state.lock().is_down = false;
        (leader.machine, follower.machine) = (leader.machine.copy_files(), follower.machine.copy_files());
        let length =
            recover_first_stream(&mut launcher, &mut [&mut leader, &mut follower, &mut stopped]).await;
        assert_eq!(length, end.offset.0, "an acknowledged append is cut");
    });
}

/// Both followers lose their claims, but only one's claimant has acknowledged anything.
#[test]
fn keep_append_beside_one_current_and_one_outdated_loser_of_a_claim() {
    run_test(async |mut launcher| {
        let ([mut leader, mut follower, mut stopped], store) = stop_follower(&mut launcher).await;
        let claimant = stopped.start_claimant(&mut launcher).await;
        store.state.lock().is_down = true;
        wait_until(async || claimant.is_ready().await).await;
        store.state.lock().is_down = false;
        follower.process.take().unwrap().node.record_clean_stop(launcher.store_url, None).await;
        let network = launcher.switch_to_new_network();
        follower.start_claimant(&mut launcher).await;
        launcher.network = network;
        store.state.lock().is_down = true;
        let end = append_text(leader.get_process(), "last").await.unwrap();
        drop((leader.process.take(), claimant));
        store.state.lock().is_down = false;
        let length =
            recover_first_stream(&mut launcher, &mut [&mut leader, &mut follower, &mut stopped]).await;
        assert_eq!(length, end.offset.0, "an acknowledged append is cut");
    });
}

/// The claimant and the follower replace the crashed leader's last append, and then both their disks are lost.
fn assert_overwritten_append_is_cut(is_store_down: bool, is_copy: bool) {
    run_test(async |mut launcher| {
        let ([mut leader, follower, mut stopped], store) = stop_follower(&mut launcher).await;
        launcher.add_faults(|faults| faults.cut_links.extend((1..=3).map(|id| (leader.id, id))));
        timeout(Duration::from_millis(50), append_text(leader.get_process(), "old")).await.ok();
        leader.process = None;
        let claimant = stopped.start_claimant(&mut launcher).await;
        sleep(Duration::from_millis(100)).await;
        store.state.lock().is_down = is_store_down;
        wait_until(async || append_text(follower.get_process(), "new").await.is_some()).await;
        sleep(Duration::from_secs(30)).await;

        drop((follower, claimant));
        launcher.clear_faults();
        store.state.lock().is_down = false;
        if is_copy {
            stopped.machine = stopped.machine.copy_files();
        }
        let length = recover_first_stream(&mut launcher, &mut [&mut leader, &mut stopped]).await;
        assert_eq!(length, build_name(0).as_str().len() as u64, "an offset has two values");
    });
}

#[test]
fn cut_overwritten_append_if_claimant_has_published_a_position() {
    assert_overwritten_append_is_cut(false, false);
}

#[test]
fn cut_overwritten_append_if_loser_of_claim_is_a_copy() {
    assert_overwritten_append_is_cut(true, true);
}

/// Expected to fail: the disks and the bucket equal those after an isolated claimant.
/// See journal/bugs/recovery-after-copy-and-wipe-cuts-appends.md.
#[test]
#[should_panic(expected = "an offset has two values")]
fn cut_overwritten_append_if_claimant_has_published_no_position() {
    assert_overwritten_append_is_cut(true, false);
}

/// What happens besides the steps of [`assert_append_is_kept_after_drill`].
#[derive(Default)]
struct DrillCase {
    /// The bucket still has a position of a disk that the follower has replaced before the drill.
    has_old_position: bool,
    /// The follower restarts once more, and so has only the saved verdicts.
    restarts_twice: bool,
    /// The operator first tries a recovery without the claim.
    is_claim_omitted: bool,
    /// The recovery follows the claim at once.
    recovers_at_once: bool,
    /// The operator first tries a recovery without the leader's node, and so without a coordinator.
    is_leader_dead: bool,
    /// The newest cluster version of the nodes, if it is not that of this release.
    newest_version: Option<ClusterVersion>,
}

/// A follower restarts after a drill has published positions, the leader loses its disk, and a claim discards the drill.
fn assert_append_is_kept_after_drill(case: DrillCase) {
    run_test(async |mut launcher| {
        if let Some(version) = case.newest_version {
            launcher.tuning.supported_versions.newest = version;
        }
        let (mut machines, mut processes) = create_tiered_cluster(&mut launcher).await;
        let follower_index = (find_leader_index(&processes).await + 1) % 3;
        let (follower_id, store) = (follower_index as u32 + 1, launcher.object_store.clone());
        let cluster_id = processes[0].node.get_descriptor().unwrap().cluster_id;
        let prefix = format!("{cluster_id}/positions/{follower_id}").into();
        let old_path = store.list(Some(&prefix)).try_next().await.unwrap().unwrap().location;
        let old_content = store.get(&old_path).await.unwrap().bytes().await.unwrap();
        processes.remove(follower_index);
        machines[follower_index] = Machine::default();
        processes
            .insert(follower_index, launcher.start_node(follower_id, &machines[follower_index]).unwrap());
        sleep(Duration::from_secs(10)).await;

        // A running follower would adopt the drill's position.
        processes.remove(follower_index);
        let drill = start_copy_during_pause(&mut launcher, &machines).await;
        sleep(Duration::from_secs(5)).await;
        wait_for_ownership(&processes, Ownership::Contested).await;
        drop(drill);
        let leader = processes.remove(find_leader_index(&processes).await);
        let leader_id = leader.node.get_config().node_id.0;
        if case.has_old_position {
            store.put(&old_path, old_content.into()).await.unwrap();
        }
        let end = append_text(&leader, "last").await.unwrap();
        drop(leader);

        // The follower checks the bucket before it hears of a coordinator's heartbeat.
        launcher.add_faults(|faults| faults.paused_nodes.extend([processes[0].node.get_config().node_id.0]));
        for boot_id in 1..=1 + u64::from(case.restarts_twice) {
            processes.truncate(1);
            machines[follower_index].reboot(boot_id);
            processes.push(launcher.start_node(follower_id, &machines[follower_index]).unwrap());
            sleep(Duration::from_secs(3)).await;
        }
        launcher.clear_faults();
        if case.is_leader_dead {
            sleep(Duration::from_secs(5)).await;
            let result = try_recovery(&processes[0]).await;
            assert!(matches!(result, Err(RecoveryError::DisputedPosition(_))), "{result:?}");
        }
        processes.push(launcher.start_node(leader_id, &Machine::default()).unwrap());
        sleep(Duration::from_secs(5)).await;
        if case.is_claim_omitted {
            let result = try_recovery(&processes[0]).await;
            assert!(matches!(result, Err(RecoveryError::BucketInUse)), "{result:?}");
            let remedies = processes[0].node.get_cluster_status().await.remedies.concat();
            assert!(remedies.contains("claim-bucket") && !remedies.contains("cluster recover"), "{remedies}");
        }
        processes[0].node.claim_bucket(true).await.unwrap();
        if !case.recovers_at_once {
            sleep(Duration::from_secs(5)).await;
        }
        wait_until(async || try_recovery(&processes[0]).await.is_ok()).await;
        let tail_offset = get_stream_info(&processes[0], 0).await.tail_offset;
        assert_eq!(tail_offset, end.offset, "an acknowledged append is cut");
    });
}

#[test]
fn keep_acknowledged_append_after_discarded_drill() {
    assert_append_is_kept_after_drill(DrillCase::default());
}

#[test]
fn keep_acknowledged_append_after_discarded_drill_beside_position_of_replaced_disk() {
    for restarts_twice in [false, true] {
        assert_append_is_kept_after_drill(DrillCase {
            has_old_position: true,
            restarts_twice,
            ..DrillCase::default()
        });
    }
}

#[test]
fn advise_claim_instead_of_recovery_beside_drill() {
    assert_append_is_kept_after_drill(DrillCase { is_claim_omitted: true, ..DrillCase::default() });
}

#[test]
fn keep_acknowledged_append_in_recovery_just_after_drill_is_discarded() {
    assert_append_is_kept_after_drill(DrillCase { recovers_at_once: true, ..DrillCase::default() });
}

#[test]
fn keep_acknowledged_append_after_drill_beside_dead_voter() {
    assert_append_is_kept_after_drill(DrillCase { is_leader_dead: true, ..DrillCase::default() });
}

/// Expected to fail. See `journal/bugs/recovery-without-coordinator-cuts-after-drill.md`.
#[test]
#[should_panic(expected = "an acknowledged append is cut; has_drill: true")]
fn keep_acknowledged_append_after_drill_that_has_replaced_heartbeat_of_stopped_original() {
    for has_drill in [false, true] {
        run_test(async |mut launcher| {
            launcher.lifecycle.takeover_delay = Some(Duration::from_secs(10));
            let (machines, mut processes) = create_tiered_cluster(&mut launcher).await;
            let snapshots = snapshot_machines(&machines);
            let leader_index = find_leader_index(&processes).await;
            // Only the leader and one follower get the append.
            processes.remove((leader_index + 1) % 3);
            let end = append_text(&processes[find_leader_index(&processes).await], "last").await.unwrap();
            drop(processes);
            if has_drill {
                let drill = launcher.start_nodes(&snapshots);
                wait_for_ownership(&drill, Ownership::Owner).await;
                sleep(Duration::from_secs(20)).await;
            }

            (1..).zip(&machines).for_each(|(boot_id, machine)| machine.reboot(boot_id));
            let mut processes = launcher.start_nodes(&machines);
            processes.remove(leader_index);
            sleep(Duration::from_secs(10)).await;
            try_recovery(&processes[0]).await.unwrap();
            let tail_offset = get_stream_info(&processes[0], 0).await.tail_offset;
            assert_eq!(tail_offset, end.offset, "an acknowledged append is cut; has_drill: {has_drill}");
        });
    }
}

/// Expected to fail. See `journal/bugs/discarded-drill-outdates-beside-old-position.md`.
#[test]
#[should_panic(expected = "an acknowledged append is cut")]
fn keep_acknowledged_append_after_discarded_drill_at_cluster_version_8() {
    assert_append_is_kept_after_drill(DrillCase {
        has_old_position: true,
        restarts_twice: true,
        newest_version: Some(ClusterVersion::RELEASE_0_4_FINAL),
        ..DrillCase::default()
    });
}
