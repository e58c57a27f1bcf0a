//! `cluster recover` after the loss of a quorum.

mod corrupt_rows;
mod disputed_positions;
mod drill_directories;
mod evidence;
mod feeds;
mod lost_claims;
mod redundancy;
mod repeated_epochs;
mod verdicts;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use tailwater_node::{RECOVERY_OWNERSHIP_PROBE_DURATION, RecoveryError};
use tailwater_types::StreamOffset;
use tailwater_types::*;
use tokio::time::sleep;

use crate::cluster::{Launcher, Machine, Process, run_test, wait_until};
use crate::failover::build_append;
use crate::ownership::create_tiered_cluster;
use crate::ownership::undetected::{append_text, find_leader_index};
use crate::{build_name, check_streams, create_streams};

/// The stream groups and the metadata group.
const GROUP_COUNT: usize = 9;
pub const STREAM_COUNT: usize = 24;
/// A checkpoint has saved every entry after this time.
const CHECKPOINT_DELAY: Duration = Duration::from_secs(6);

/// Only the nodes 1 and 2 hold an append to each stream, and as many more streams. Only node 3 runs.
pub async fn lose_majority(launcher: &mut Launcher) -> ([Machine; 3], Process) {
    lose_majority_after_uploads(launcher, 0, CHECKPOINT_DELAY).await
}

/// Like [`lose_majority`], with `upload_count` more lost appends to each stream, each in its own object.
/// Node 3 stops `stop_delay` after its last entries.
async fn lose_majority_after_uploads(
    launcher: &mut Launcher,
    upload_count: usize,
    stop_delay: Duration,
) -> ([Machine; 3], Process) {
    let (machines, mut processes) = launcher.create_cluster().await;
    create_streams(&processes[0], 0..STREAM_COUNT).await;
    sleep(stop_delay).await;
    processes.pop();
    let router = processes[0].wait_for_router().await;
    for index in 0..=upload_count {
        if index > 0 {
            sleep(Duration::from_secs(6)).await;
        }
        for name in (0..STREAM_COUNT).map(build_name) {
            assert!(matches!(
                router.submit_write(name, build_append("lost")).await,
                Ok(Outcome::Appended(_))
            ));
        }
    }
    create_streams(&processes[0], STREAM_COUNT..2 * STREAM_COUNT).await;
    sleep(Duration::from_secs(6)).await;
    processes.clear();
    let survivor = launcher.start_node(3, &machines[2]).unwrap();
    sleep(Duration::from_secs(2)).await;
    (machines, survivor)
}

/// Confirms whatever the plan is.
pub async fn try_recovery(process: &Process) -> Result<u32, RecoveryError> {
    process.node.force_recovery(&process.node.plan_recovery().await?.plan_id).await
}

/// Recovers all groups.
pub async fn recover_groups(process: &Process) -> u32 {
    let plan = process.node.plan_recovery().await.unwrap();
    assert_eq!(plan.groups.len(), GROUP_COUNT);
    process.node.force_recovery(&plan.plan_id).await.unwrap()
}

/// Checks that the streams at `indexes` hold only their names, and take no more bytes.
pub async fn check_streams_closed(process: &Process, indexes: Range<usize>) {
    let router = process.wait_for_router().await;
    for name in indexes.map(build_name) {
        let result = router.submit_write(name.clone(), build_append("other")).await;
        let Ok(Outcome::Rejected(StreamError::Closed { end, reason })) = result else { panic!("{result:?}") };
        assert_eq!((end.offset.0, reason), (name.as_str().len() as u64, CloseReason::Failed));
    }
}

pub async fn get_stream_info(process: &Process, index: usize) -> StreamInfo {
    let (name, start) = (build_name(index), ReadStart::Tail);
    let request = ReadRequest { name, start, max_bytes: 0, renews_ttl: false, subscribes: false };
    process.wait_for_router().await.submit_read(request).await.unwrap().unwrap().info
}

async fn wait_until_replicated(processes: &[&Process]) {
    wait_until(async || {
        let mut is_replicated = true;
        for process in processes {
            let statuses = process.node.list_group_statuses().await;
            is_replicated &= statuses.len() == GROUP_COUNT
                && statuses.iter().all(|status| {
                    let voters = (status.membership.voters.len(), status.membership.outgoing_voters.len());
                    status.term.0 >> 32 > 0 && status.trust == Trust::Verified && voters == (3, 0)
                });
        }
        is_replicated
    })
    .await;
}

/// No checkpoint and no further entry follows the append. A follower learns of the commit from a heartbeat.
#[test]
fn keep_acknowledged_append_of_idle_group_on_restarted_survivor() {
    for (is_leader, idle_ms) in [(true, 250), (false, 900)] {
        run_test(async |mut launcher| {
            let (machines, processes) = create_tiered_cluster(&mut launcher).await;
            let index = (find_leader_index(&processes).await + usize::from(!is_leader)) % 3;
            launcher.add_faults(|faults| faults.hung_checkpoint_nodes.extend([1, 2, 3]));
            let end = append_text(&processes[0], "last").await.unwrap();
            sleep(Duration::from_millis(idle_ms)).await;
            drop(processes);
            launcher.switch_to_new_network();
            let survivor = launcher.start_node(index as u32 + 1, &machines[index]).unwrap();
            sleep(Duration::from_secs(2)).await;
            recover_groups(&survivor).await;
            let tail_offset = get_stream_info(&survivor, 0).await.tail_offset;
            assert_eq!(tail_offset, end.offset, "an acknowledged append is cut; is_leader: {is_leader}");
        });
    }
}

#[test]
fn recover_from_dead_majority_and_erase_returning_voters() {
    run_test(async |mut launcher| {
        let (machines, survivor) = lose_majority(&mut launcher).await;
        let plan = survivor.node.plan_recovery().await.unwrap();
        assert_eq!(plan.unreachable_nodes, [NodeId(1), NodeId(2)]);
        assert!(
            plan.groups.iter().all(|group| group.survivor == NodeId(3) && group.missing_voters.len() == 2)
        );
        assert!(matches!(survivor.node.force_recovery("0").await, Err(RecoveryError::PlanChanged(_))));

        assert_eq!(recover_groups(&survivor).await, 1);
        assert_eq!(get_stream_info(&survivor, 0).await.close_reason, Some(CloseReason::Failed));
        check_streams_closed(&survivor, 0..STREAM_COUNT).await;
        create_streams(&survivor, STREAM_COUNT..2 * STREAM_COUNT).await;
        assert!(get_stream_info(&survivor, STREAM_COUNT).await.stream_id.0 > 10_000_000_000_000);
        let empty_plan = survivor.node.plan_recovery().await.unwrap();
        assert!(empty_plan.groups.is_empty());
        assert_eq!(survivor.node.force_recovery(&empty_plan.plan_id).await.unwrap(), 1);

        let returned = [1, 2].map(|id| launcher.start_node(id, &machines[id as usize - 1]).unwrap());
        wait_until_replicated(&[&returned[0], &returned[1], &survivor]).await;
        drop(survivor);
        check_streams(&returned[0], 2 * STREAM_COUNT).await;
        check_streams_closed(&returned[1], 0..STREAM_COUNT).await;
    });
}

#[test]
fn fence_old_majority_that_cannot_reach_survivor() {
    run_test(async |mut launcher| {
        let (machines, survivor) = lose_majority(&mut launcher).await;
        recover_groups(&survivor).await;
        drop(survivor);
        let returned = [1, 2].map(|id| launcher.start_node(id, &machines[id as usize - 1]).unwrap());
        sleep(Duration::from_secs(10)).await;
        assert_eq!(returned[0].node.get_cluster_status().await.groups_available, 0);

        // The survivor has rebooted, and still is the only voter.
        machines[2].reboot(1);
        let survivor = launcher.start_node(3, &machines[2]).unwrap();
        wait_until_replicated(&[&returned[0], &returned[1], &survivor]).await;
        check_streams_closed(&returned[0], 0..STREAM_COUNT).await;
    });
}

#[test]
fn keep_most_complete_log_when_majority_of_disks_is_lost() {
    run_test(async |mut launcher| {
        let (machines, survivor) = lose_majority(&mut launcher).await;
        drop(survivor);
        let processes = launcher.start_nodes(&[Machine::default(), machines[1].clone(), Machine::default()]);
        sleep(Duration::from_secs(10)).await;
        assert_eq!(processes[0].node.get_cluster_status().await.groups_available, 0);
        recover_groups(&processes[0]).await;
        wait_until_replicated(&processes.iter().collect::<Vec<_>>()).await;
        let expected_length = build_name(0).as_str().len() + "lost".len();
        assert_eq!(get_stream_info(&processes[2], 0).await.tail_offset, StreamOffset(expected_length as u64));
        check_streams_closed(&processes[2], STREAM_COUNT..2 * STREAM_COUNT).await;
    });
}

#[test]
fn use_new_epoch_after_each_rollback_of_survivor() {
    run_test(async |mut launcher| {
        let (machines, survivor) = lose_majority(&mut launcher).await;
        drop(survivor);
        let mut stream_ids = Vec::new();
        for epoch in 1..=2 {
            let survivor = launcher.start_node(3, &machines[2].snapshot_disk()).unwrap();
            survivor.wait_for_router().await;
            assert_eq!(recover_groups(&survivor).await, epoch);
            create_streams(&survivor, STREAM_COUNT..STREAM_COUNT + 1).await;
            stream_ids.push(get_stream_info(&survivor, STREAM_COUNT).await.stream_id);
        }
        assert!(stream_ids[0] < stream_ids[1]);
    });
}

#[test]
fn finish_recovery_after_power_loss_at_any_step() {
    check_power_loss_at_any_step(CHECKPOINT_DELAY);
}

#[test]
fn finish_recovery_of_entries_after_checkpoint_despite_power_loss() {
    check_power_loss_at_any_step(Duration::from_secs(1));
}

fn check_power_loss_at_any_step(stop_delay: Duration) {
    for delay_ms in [0, 1, 2, 3, 4, 5, 6, 100, 260, 280, 300, 400] {
        run_test(async |mut launcher| {
            let (machines, survivor) = lose_majority_after_uploads(&mut launcher, 0, stop_delay).await;
            let plan_id = survivor.node.plan_recovery().await.unwrap().plan_id;
            let recovery = survivor.node.force_recovery(&plan_id);
            tokio::time::timeout(
                RECOVERY_OWNERSHIP_PROBE_DURATION + Duration::from_millis(delay_ms),
                recovery,
            )
            .await
            .ok();
            drop(survivor);
            machines[2].reboot(delay_ms);

            let survivor = launcher.start_node(3, &machines[2]).unwrap();
            survivor.wait_for_router().await;
            let plan_id = survivor.node.plan_recovery().await.unwrap().plan_id;
            survivor.node.force_recovery(&plan_id).await.unwrap();
            check_streams(&survivor, STREAM_COUNT).await;
            check_streams_closed(&survivor, 0..STREAM_COUNT).await;
        });
    }
}

#[test]
fn fence_old_majority_after_interrupted_recovery_is_repeated_at_once() {
    run_test(async |mut launcher| {
        let (machines, survivor) = lose_majority(&mut launcher).await;
        // The groups are forced by then, but have not elected the survivor.
        tokio::time::timeout(
            RECOVERY_OWNERSHIP_PROBE_DURATION + Duration::from_millis(100),
            recover_groups(&survivor),
        )
        .await
        .unwrap_err();
        let plan = survivor.node.plan_recovery().await.unwrap();
        assert!(plan.groups.is_empty());
        survivor.node.force_recovery(&plan.plan_id).await.unwrap();
        drop(survivor);
        let returned = [1, 2].map(|id| launcher.start_node(id, &machines[id as usize - 1]).unwrap());
        sleep(Duration::from_secs(10)).await;
        assert_eq!(returned[0].node.get_cluster_status().await.groups_available, 0);
    });
}

#[test]
fn cut_replaced_entries_of_lone_survivor() {
    run_test(async |mut launcher| {
        let (_machines, mut processes) = launcher.create_cluster().await;
        create_streams(&processes[0], 0..STREAM_COUNT).await;
        sleep(Duration::from_secs(1)).await;
        // Node 3 appends to the groups that it leads. The others replace those entries.
        launcher.add_faults(|faults| faults.cut_links.extend([(1, 3), (2, 3), (3, 1), (3, 2)]));
        for (process, data) in [(&processes[2], "stale"), (&processes[0], "acknowledged")] {
            let router = process.wait_for_router().await;
            let appends =
                (0..STREAM_COUNT).map(|index| router.submit_write(build_name(index), build_append(data)));
            futures::future::join_all(appends).await;
        }
        processes.drain(..2);
        let plan_id = processes[0].node.plan_recovery().await.unwrap().plan_id;
        processes[0].node.force_recovery(&plan_id).await.unwrap();
        let mut has_stale_bytes = false;
        for index in 0..STREAM_COUNT {
            let tail_offset = get_stream_info(&processes[0], index).await.tail_offset;
            has_stale_bytes |= tail_offset.0 > build_name(index).as_str().len() as u64;
        }
        assert!(!has_stale_bytes);
    });
}

/// Returns the exported appends to each stream, in order.
async fn export_appends(process: &Process) -> BTreeMap<String, Vec<Vec<u8>>> {
    let (mut appends, mut entries) = (BTreeMap::<_, Vec<_>>::new(), BTreeSet::new());
    for name in process.node.list_unconfirmed_objects().await.unwrap() {
        for line in process.node.read_unconfirmed_object(&name).await.unwrap().unwrap().lines() {
            let line: serde_json::Value = serde_json::from_str(line).unwrap();
            assert_eq!(line["operation"], "append");
            if entries.insert(line["entry"].to_string()) {
                let data = BASE64_STANDARD.decode(line["data"].as_str().unwrap()).unwrap();
                appends.entry(line["stream"].as_str().unwrap().to_owned()).or_default().push(data);
            }
        }
    }
    appends
}

#[test]
fn keep_or_export_every_append_that_rebooted_survivor_holds() {
    run_test(async |mut launcher| {
        let (machines, mut processes) = launcher.create_cluster().await;
        create_streams(&processes[0], 0..STREAM_COUNT).await;
        // Every quorum now includes node 1.
        processes.pop();
        sleep(Duration::from_secs(6)).await;
        let router = processes[0].wait_for_router().await;
        let appends = ["first", "second", "third"];
        for (data, index) in appends.iter().flat_map(|data| (0..STREAM_COUNT).map(move |index| (data, index)))
        {
            let result = router.submit_write(build_name(index), build_append(*data)).await;
            assert!(matches!(result, Ok(Outcome::Appended(_))));
        }
        processes.clear();
        machines[0].reboot(1);
        let survivor = launcher.start_node(1, &machines[0]).unwrap();
        sleep(Duration::from_secs(2)).await;

        let announced = survivor.node.plan_recovery().await.unwrap().count_unconfirmed();
        recover_groups(&survivor).await;
        let exported = export_appends(&survivor).await;
        assert!(!exported.is_empty());
        assert_eq!(announced.stream_count, exported.len());
        assert_eq!(announced.operation_count, exported.values().flatten().count());
        assert_eq!(announced.byte_count, exported.values().flatten().flatten().count());
        for index in 0..STREAM_COUNT {
            let name = build_name(index);
            let acknowledged = format!("{name}{}", appends.concat());
            let kept_length = get_stream_info(&survivor, index).await.tail_offset.0 as usize;
            let exported_bytes = exported.get(name.as_str()).map_or(Vec::new(), |appends| appends.concat());
            assert_eq!(exported_bytes, acknowledged.as_bytes()[kept_length..]);
        }

        drop(survivor);
        for accepted_epoch in [0, 1] {
            launcher.lifecycle.accepted_epoch = accepted_epoch;
            let survivor = launcher.start_node(1, &machines[0]).unwrap();
            sleep(Duration::from_secs(2)).await;
            assert_eq!(export_appends(&survivor).await.is_empty(), accepted_epoch == 1);
        }
    });
}

#[test]
fn export_large_log_of_remote_survivor_that_grows_during_recovery() {
    run_test(async |mut launcher| {
        let (_machines, mut processes) = launcher.create_cluster().await;
        create_streams(&processes[0], 0..STREAM_COUNT).await;
        sleep(Duration::from_secs(1)).await;
        let statuses = processes[2].node.list_group_statuses().await;
        let is_led = |name: &StreamName| {
            statuses
                .iter()
                .any(|status| status.group == name.get_group(8) && status.leader == Some(NodeId(3)))
        };
        let name = (0..STREAM_COUNT).map(build_name).find(is_led).unwrap();
        launcher.add_faults(|faults| faults.cut_links.extend([(1, 3), (3, 1)]));
        processes.drain(..2);
        let empty_node = launcher.start_node(1, &Machine::default()).unwrap();
        empty_node.wait_for_router().await;
        let router = processes[0].wait_for_router().await;
        let start_append = |data| {
            let (router, name) = (router.clone(), name.clone());
            tokio::task::spawn_local(async move { router.submit_write(name, build_append(data)).await });
        };
        let large_data: &str = "x".repeat(1 << 20).leak();
        start_append(large_data);
        sleep(Duration::from_millis(10)).await;

        let plan = empty_node.node.plan_recovery().await.unwrap();
        assert_eq!(plan.count_unconfirmed().operation_count, 1);
        let append_after_reports = async {
            sleep(Duration::from_millis(5)).await;
            start_append("late");
        };
        futures::join!(empty_node.node.force_recovery(&plan.plan_id), append_after_reports).0.unwrap();
        let exported = export_appends(&empty_node).await;
        assert_eq!(exported[name.as_str()].iter().map(Vec::len).collect::<Vec<_>>(), [large_data.len(), 4]);
    });
}

#[test]
fn refuse_recovery_of_copied_disk_while_original_runs() {
    run_test(async |mut launcher| {
        let (machines, originals) = launcher.create_cluster().await;
        create_streams(&originals[0], 0..STREAM_COUNT).await;
        sleep(Duration::from_secs(15)).await;
        launcher.switch_to_new_network();
        let copy = launcher
            .start_node(3, &Machine { marker: Default::default(), ..machines[2].snapshot_disk() })
            .unwrap();
        copy.wait_for_router().await;
        let plan_id = copy.node.plan_recovery().await.unwrap().plan_id;
        assert!(matches!(copy.node.force_recovery(&plan_id).await, Err(RecoveryError::BucketInUse)));

        drop((copy, originals));
        check_streams(&launcher.start_nodes(&machines)[0], STREAM_COUNT).await;
    });
}

#[test]
fn lose_nothing_while_majority_of_disks_is_intact() {
    run_test(async |mut launcher| {
        let (machines, processes) = launcher.create_cluster().await;
        create_streams(&processes[0], 0..STREAM_COUNT).await;
        drop(processes);
        machines.iter().for_each(|machine| machine.marker.clear_position());
        let processes = [1, 2].map(|id| launcher.start_node(id, &machines[id as usize - 1]).unwrap());
        sleep(Duration::from_secs(2)).await;
        recover_groups(&processes[0]).await;
        check_streams(&processes[0], STREAM_COUNT).await;
    });
}

#[test]
fn plan_nothing_while_quorum_can_form() {
    run_test(async |mut launcher| {
        let (_machines, mut processes) = launcher.create_cluster().await;
        processes.pop();
        let plan = processes[0].node.plan_recovery().await.unwrap();
        assert_eq!((plan.unreachable_nodes, plan.groups), (vec![NodeId(3)], vec![]));
    });
}

pub async fn restore_cluster(launcher: &mut Launcher) -> Vec<Process> {
    launcher.address_prefix = "b";
    let processes = launcher.start_nodes(&Default::default());
    processes[0].node.restore_cluster(Default::default(), None).await.unwrap();
    sleep(Duration::from_secs(10)).await;
    processes
}

#[test]
fn restore_without_objects_of_discarded_history() {
    run_test(async |mut launcher| {
        let (_machines, survivor) = lose_majority_after_uploads(&mut launcher, 5, CHECKPOINT_DELAY).await;
        recover_groups(&survivor).await;
        create_streams(&survivor, STREAM_COUNT..2 * STREAM_COUNT).await;
        sleep(Duration::from_secs(6)).await;
        drop(survivor);
        let processes = restore_cluster(&mut launcher).await;
        check_streams(&processes[0], 2 * STREAM_COUNT).await;
    });
}

#[test]
fn restore_above_recovered_epoch_without_objects() {
    run_test(async |mut launcher| {
        let (machines, survivor) = lose_majority(&mut launcher).await;
        drop(survivor);
        launcher.flush_interval = Duration::from_secs(1_000_000);
        let survivor = launcher.start_node(3, &machines[2]).unwrap();
        survivor.wait_for_router().await;
        recover_groups(&survivor).await;
        let index = 2 * STREAM_COUNT;
        create_streams(&survivor, index..index + 1).await;
        let lost_stream_id = get_stream_info(&survivor, index).await.stream_id;
        drop(survivor);
        let processes = restore_cluster(&mut launcher).await;
        create_streams(&processes[0], index..index + 1).await;
        assert!(get_stream_info(&processes[0], index).await.stream_id > lost_stream_id);
    });
}
