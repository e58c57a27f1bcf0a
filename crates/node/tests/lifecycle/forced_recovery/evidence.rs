//! `cluster recover` and returning voters, when the bucket or the node's cluster map is unreliable.

use std::time::Duration;

use tailwater_node::{MemberChange, NodeStatus, RecoveryError, RecoveryPlan};
use tailwater_raft::get_epoch;
use tailwater_types::{CloseReason, NodeId, Trust};
use tokio::time::sleep;

use super::{STREAM_COUNT, lose_majority, recover_groups};
use crate::cluster::{Launcher, Machine, Process, run_test, wait_until};
use crate::ownership::{assert_no_answer, disconnect_store};
use crate::restore::delete_objects;
use crate::store_binding::connect_faulty_store;
use crate::{build_name, create_streams};

/// Starts the nodes 4 and 5, and waits until `process` has seen their replicas arrive.
async fn add_two_nodes(launcher: &mut Launcher, process: &Process) -> [Process; 2] {
    let processes = [4, 5].map(|id| launcher.start_node(id, &Machine::default()).unwrap());
    wait_until(async || process.node.get_cluster_status().await.nodes.len() == 5).await;
    sleep(Duration::from_secs(30)).await;
    processes
}

#[test]
fn plan_with_nodes_that_joined_while_survivor_was_down() {
    for are_new_nodes_running in [true, false] {
        run_test(async |mut launcher| {
            let (machines, mut processes) = launcher.create_cluster().await;
            processes.pop();
            let new_nodes = add_two_nodes(&mut launcher, &processes[0]).await;
            // Node 3 leaves the metadata group, and so receives no reports.
            processes[0].node.change_members(MemberChange::Drain(vec![NodeId(3)])).await.unwrap();
            sleep(Duration::from_secs(30)).await;
            let _new_nodes = are_new_nodes_running.then_some(new_nodes);
            drop(processes);
            let survivor = launcher.start_node(3, &machines[2]).unwrap();
            sleep(Duration::from_secs(5)).await;
            let plan = survivor.node.plan_recovery().await.unwrap();
            let expected_count = if are_new_nodes_running { 2 } else { 4 };
            assert_eq!(plan.unreachable_nodes, [1, 2, 4, 5].map(NodeId)[..expected_count]);
            let member_count = survivor.node.get_cluster_map().unwrap().iter_members().count();
            assert_eq!(member_count == 5, are_new_nodes_running);
        });
    }
}

#[test]
fn refuse_plan_id_of_another_cluster() {
    run_test(async |mut launcher| {
        let (_, other_survivor) = lose_majority(&mut launcher).await;
        let plan_id = other_survivor.node.plan_recovery().await.unwrap().plan_id;
        drop(other_survivor);
        launcher.switch_to_new_network();
        delete_objects(&launcher, "").await;
        let (_, survivor) = lose_majority(&mut launcher).await;
        let result = survivor.node.force_recovery(&plan_id).await;
        assert!(matches!(result, Err(RecoveryError::PlanChanged(_))), "{result:?}");
    });
}

#[test]
fn refuse_recovery_if_conditional_puts_are_dropped_or_overwrite() {
    run_test(async |mut launcher| {
        let (machines, processes) = launcher.create_cluster().await;
        create_streams(&processes[0], 0..STREAM_COUNT).await;
        drop(processes);
        let store = connect_faulty_store(&mut launcher);
        let survivor = launcher.start_node(1, &machines[0]).unwrap();
        sleep(Duration::from_secs(2)).await;
        let plan_id = survivor.node.plan_recovery().await.unwrap().plan_id;

        store.state.lock().dropped_put_path = Some("/unconfirmed/");
        survivor.node.force_recovery(&plan_id).await.unwrap_err();
        store.state.lock().dropped_put_path = None;

        store.state.lock().ignores_put_mode = true;
        let error = survivor.node.force_recovery(&plan_id).await.unwrap_err();
        assert!(error.to_string().contains("If-None-Match"), "{error}");
        store.state.lock().ignores_put_mode = false;
        survivor.node.force_recovery(&plan_id).await.unwrap();
        assert!(!survivor.node.list_unconfirmed_objects().await.unwrap().is_empty());
    });
}

#[test]
fn answer_nothing_on_old_voters_before_they_have_read_the_record() {
    for is_store_down in [true, false] {
        run_test(async |mut launcher| {
            let (machines, survivor) = lose_majority(&mut launcher).await;
            recover_groups(&survivor).await;
            drop(survivor);
            // The survivor may stop before its first heartbeat.
            delete_objects(&launcher, "/owners/00000001-").await;
            let store = connect_faulty_store(&mut launcher);
            // The listings are fast, but the GET of the record is not.
            store.state.lock().latency = Duration::from_secs(3);
            store.state.lock().is_down = is_store_down;
            let returned = [1, 2].map(|id| launcher.start_node(id, &machines[id as usize - 1]).unwrap());
            assert_no_answer(&returned[0]).await;
        });
    }
}

async fn assert_groups_fenced(process: &Process, plan: &RecoveryPlan) {
    sleep(Duration::from_secs(10)).await;
    let mut statuses = process.node.list_group_statuses().await;
    statuses.retain(|status| plan.groups.iter().any(|planned| planned.group == status.group));
    assert!(!statuses.is_empty());
    assert!(statuses.iter().all(|status| get_epoch(status.term) > 0 || status.trust == Trust::Lost));
}

#[test]
fn fence_old_voters_through_permit_of_running_node_without_bucket() {
    run_test(async |mut launcher| {
        let (machines, mut processes) = launcher.create_cluster().await;
        let [first, second] = add_two_nodes(&mut launcher, &processes[0]).await;
        processes.drain(..2);
        sleep(Duration::from_secs(5)).await;
        let plan = second.node.plan_recovery().await.unwrap();
        second.node.force_recovery(&plan.plan_id).await.unwrap();
        drop((processes, second));
        disconnect_store(&mut launcher);
        let returned = [1, 2].map(|id| launcher.start_node(id, &machines[id as usize - 1]).unwrap());
        assert_groups_fenced(&returned[0], &plan).await;
        drop(first);
    });
}

/// The survivor has restarted, and so has only its replicas' epochs.
#[test]
fn fence_old_voters_before_resume_beside_survivor() {
    run_test(async |mut launcher| {
        let (machines, survivor) = lose_majority(&mut launcher).await;
        recover_groups(&survivor).await;
        drop(survivor);
        disconnect_store(&mut launcher);
        // Its Raft messages would fence the old voters, unless they come too late.
        launcher.add_faults(|faults| faults.cut_links.extend([(3, 1), (3, 2)]));
        let processes = launcher.start_nodes(&machines);
        sleep(Duration::from_secs(3)).await;
        assert!(processes[0].node.resume_serving().await);
        assert_no_answer(&processes[0]).await;
    });
}

#[test]
fn fence_old_voters_through_permit_of_node_that_missed_recovery() {
    for is_paused in [false, true] {
        run_test(async |mut launcher| {
            let store = connect_faulty_store(&mut launcher);
            launcher.node_stores = [(4, store.clone() as _)].into();
            let (machines, mut processes) = launcher.create_cluster().await;
            let [first, second] = add_two_nodes(&mut launcher, &processes[0]).await;
            processes.drain(..2);
            // Node 4 either runs no code, or reaches neither its peers nor the bucket.
            store.state.lock().is_down = true;
            launcher.add_faults(|faults| {
                faults.paused_nodes.extend(is_paused.then_some(4));
                faults.cut_links.extend((1..=5).flat_map(|id| [(id, 4), (4, id)]));
            });
            launcher.network.aliases.lock().insert("a4".into(), vec!["nowhere".into()]);
            sleep(Duration::from_secs(5)).await;
            let plan = second.node.plan_recovery().await.unwrap();
            second.node.force_recovery(&plan.plan_id).await.unwrap();
            launcher.network.aliases.lock().clear();
            launcher.clear_faults();
            sleep(Duration::from_secs(5)).await;
            store.state.lock().is_down = false;
            sleep(Duration::from_secs(5)).await;

            store.state.lock().is_down = true;
            drop((processes, second));
            disconnect_store(&mut launcher);
            let returned = [1, 2].map(|id| launcher.start_node(id, &machines[id as usize - 1]).unwrap());
            sleep(Duration::from_secs(10)).await;
            // A replica is absent if node 4 has told it of its removal.
            for process in &returned {
                let mut statuses = process.node.list_group_statuses().await;
                statuses.retain(|status| plan.groups.iter().any(|planned| planned.group == status.group));
                statuses.retain(|status| get_epoch(status.term) == 0 && status.trust != Trust::Lost);
                assert_eq!(statuses, [], "is_paused: {is_paused}");
            }
            drop(first);
        });
    }
}

#[test]
fn stop_paused_old_voters_that_resume_after_recovery() {
    // With one voter, the old nodes have no coordinator.
    for old_node_count in [1, 2] {
        run_test(async |mut launcher| {
            let (machines, mut processes) = launcher.create_cluster().await;
            create_streams(&processes[0], 0..STREAM_COUNT).await;
            processes.truncate(old_node_count);
            sleep(Duration::from_secs(5)).await;
            launcher.add_faults(|faults| faults.paused_nodes.extend([1, 2]));
            let old_network = launcher.switch_to_new_network();
            let survivor = launcher.start_node(3, &machines[2]).unwrap();
            sleep(Duration::from_secs(2)).await;
            let plan = survivor.node.plan_recovery().await.unwrap();
            survivor.node.force_recovery(&plan.plan_id).await.unwrap();
            sleep(Duration::from_secs(5)).await;
            launcher.network = old_network;
            launcher.clear_faults();
            if old_node_count == 1 {
                return assert_groups_fenced(&processes[0], &plan).await;
            }
            sleep(Duration::from_secs(3)).await;
            assert_no_answer(&processes[0]).await;
        });
    }
}

#[test]
fn list_streams_as_failed_right_after_recovery() {
    run_test(async |mut launcher| {
        let (_machines, survivor) = lose_majority(&mut launcher).await;
        recover_groups(&survivor).await;
        create_streams(&survivor, STREAM_COUNT..STREAM_COUNT + 1).await;
        let router = survivor.wait_for_router().await;
        let listing = router.list_streams("".into(), None, 100, false).await.unwrap();
        assert_eq!(listing.streams.len(), STREAM_COUNT + 1);
        for tailwater_types::ListedStream { name, info, .. } in listing.streams {
            let expected_reason = (name != build_name(STREAM_COUNT)).then_some(CloseReason::Failed);
            let report = router.inspect_stream(&name).await.unwrap();
            assert_eq!([info.close_reason, report.info.close_reason], [expected_reason; 2], "{name}");
        }
    });
}

#[test]
fn recover_and_export_many_groups_despite_store_errors() {
    run_test(async |mut launcher| {
        let flush_interval = std::mem::replace(&mut launcher.flush_interval, Duration::from_secs(600));
        let machines = Default::default();
        let processes = launcher.start_nodes(&machines);
        processes[0].node.initialize_cluster(128, None).await.unwrap();
        wait_until(async || processes[0].node.get_cluster_status().await.groups_available == 128).await;
        // A checkpoint or 100 ms between the creations would confirm the earlier ones. The first has a random phase.
        wait_until(async || processes[0].node.get_stats().await.checkpoint_count > 0).await;
        futures::future::join_all((0..256).map(|index| create_streams(&processes[0], index..index + 1)))
            .await;
        drop(processes);
        launcher.flush_interval = flush_interval;
        let store = connect_faulty_store(&mut launcher);
        let survivor = launcher.start_node(1, &machines[0]).unwrap();
        sleep(Duration::from_secs(2)).await;
        store.state.lock().error_probability = 0.05;
        let plan_id = survivor.node.plan_recovery().await.unwrap().plan_id;
        // A failed PUT of the record ends one attempt.
        let mut error_count = 0;
        while let Err(error) = survivor.node.force_recovery(&plan_id).await {
            error_count += 1;
            assert!(error_count < 3, "{error}");
        }
        let names = survivor.node.list_unconfirmed_objects().await.unwrap();
        assert!(names.len() > 64, "{} objects", names.len());
        for name in names {
            survivor.node.read_unconfirmed_object(&name).await.unwrap().unwrap();
        }
    });
}

/// Recovers 128 groups on node 1, and starts the old voters.
async fn start_old_voters_after_recovery(launcher: &mut Launcher) -> ([Machine; 3], Vec<Process>) {
    let machines = Default::default();
    let mut processes = launcher.start_nodes(&machines);
    processes[0].node.initialize_cluster(128, None).await.unwrap();
    create_streams(&processes[0], 0..STREAM_COUNT).await;
    processes.truncate(1);
    sleep(Duration::from_secs(3)).await;
    let node = &processes[0].node;
    node.force_recovery(&node.plan_recovery().await.unwrap().plan_id).await.unwrap();
    processes.extend([2, 3].map(|id| launcher.start_node(id, &machines[id as usize - 1]).unwrap()));
    (machines, processes)
}

/// Waits until both old voters have new replicas, which count as lost until they are verified.
async fn wait_for_lost_replicas(process: &Process) {
    let has_lost_replica = |node: &NodeStatus| node.lost_replica_count > 0;
    while !process.node.get_cluster_status().await.nodes[1..].iter().all(has_lost_replica) {}
}

/// Polls the status for 3 s, in which a group must lack a leader.
async fn assert_no_recovery_advice(process: &Process) {
    let mut has_seen_leaderless_group = false;
    for _ in 0..300 {
        let status = process.node.get_cluster_status().await;
        assert!(!status.remedies.concat().contains("cluster recover"), "{:?}", status.remedies);
        has_seen_leaderless_group |= status.groups_available < status.groups_total;
        sleep(Duration::from_millis(10)).await;
    }
    assert!(has_seen_leaderless_group);
}

#[test]
fn advise_no_second_recovery_while_survivor_restarts() {
    run_test(async |mut launcher| {
        let (machines, mut processes) = start_old_voters_after_recovery(&mut launcher).await;
        wait_for_lost_replicas(&processes[0]).await;
        processes.remove(0);
        let _survivor = launcher.start_node(1, &machines[0]).unwrap();
        assert_no_recovery_advice(&processes[0]).await;
    });
}

/// The groups that have all their voters again lose their leaders, while the old voters still copy others.
#[test]
fn advise_no_second_recovery_for_lost_replicas_of_other_groups() {
    run_test(async |mut launcher| {
        let (_, processes) = start_old_voters_after_recovery(&mut launcher).await;
        wait_until(async || processes[0].node.get_cluster_status().await.groups_under_replicated < 128).await;
        wait_for_lost_replicas(&processes[0]).await;
        launcher
            .add_faults(|faults| faults.cut_links = [(1, 2), (1, 3), (2, 1), (2, 3), (3, 1), (3, 2)].into());
        assert_no_recovery_advice(&processes[0]).await;
    });
}

#[test]
fn name_lost_majority_beside_node_that_waits_for_its_bucket() {
    run_test(async |mut launcher| {
        let (machines, mut processes) = crate::membership::grow_cluster(&mut launcher, 5).await;
        processes.retain(|&id, _| id == 1);
        disconnect_store(&mut launcher);
        launcher.store_url = "s3://mistyped";
        let _waiting = launcher.start_node(3, &machines[2]).unwrap();
        sleep(Duration::from_secs(10)).await;
        let status = processes[&1].node.get_cluster_status().await;
        assert!(status.remedies.concat().contains("lack a majority"), "{status:?}");
    });
}
