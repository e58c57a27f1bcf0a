//! What readiness and the cluster's status tell an operator who is about to stop the next node.

use std::time::Duration;

use tailwater_node::MemberChange;
use tailwater_storage::Disk;
use tailwater_types::{GroupId, NodeId, Trust};
use tokio::time::sleep;

use crate::cluster::{Machine, run_test, wait_until};
use crate::create_streams;
use crate::identity::snapshot_to_new_machine;

#[test]
fn stay_unready_until_each_replica_has_caught_up() {
    run_test(async |mut launcher| {
        let machines = Default::default();
        let mut processes = launcher.start_nodes(&machines);
        processes[0].node.initialize_cluster(128, None).await.unwrap();
        sleep(Duration::from_secs(3)).await;
        processes[2].node.hand_over_leadership().await;
        sleep(Duration::from_secs(6)).await;
        processes.pop();
        // After their restart, the other voters can send this one stream's group only as a snapshot.
        create_streams(&processes[0], 0..1).await;
        sleep(Duration::from_secs(10)).await;
        processes.clear();
        processes.extend([1, 2].map(|id| launcher.start_node(id, &machines[id as usize - 1]).unwrap()));
        sleep(Duration::from_secs(5)).await;
        let process = launcher.start_node(3, &machines[2]).unwrap();
        process.wait_for_router().await;
        launcher.add_faults(|faults| faults.hung_checkpoint_nodes.extend([3]));
        sleep(Duration::from_secs(5)).await;
        assert!((1..=2).contains(&crate::disk_faults::count_snapshots(&process).await));
        assert!(process.node.find_unready_cause().await.is_some());
        launcher.clear_faults();
        wait_until(async || process.node.find_unready_cause().await.is_none()).await;
    });
}

#[test]
fn report_single_node_as_ready_once_its_groups_are_available() {
    run_test(async |mut launcher| {
        launcher.seed_count = 1;
        let process = launcher.start_node(1, &Machine::default()).unwrap();
        process.node.initialize_cluster(8, None).await.unwrap();
        for _ in 0..2000 {
            let status = process.node.get_cluster_status().await;
            assert!(status.groups_available < 8 || status.nodes[0].is_ready, "{status:?}");
            sleep(Duration::from_millis(1)).await;
        }
        assert_eq!(process.node.get_cluster_status().await.groups_available, 8);
    });
}

/// The backup and its map lack a replica that the node has received since.
#[test]
fn stay_unready_after_crash_between_rejoins_of_two_groups() {
    run_test(async |mut launcher| {
        let machines: [Machine; 6] = Default::default();
        let mut processes: Vec<_> =
            (1..).zip(&machines).map(|(id, machine)| launcher.start_node(id, machine).unwrap()).collect();
        let first_node = processes[0].node.clone();
        first_node.initialize_cluster(2, None).await.unwrap();
        sleep(Duration::from_secs(30)).await;
        let backups = machines.each_ref().map(snapshot_to_new_machine);
        first_node.change_members(MemberChange::Remove(vec![NodeId(3)])).await.unwrap();
        sleep(Duration::from_secs(30)).await;
        let map = first_node.get_cluster_map().unwrap();
        let is_in_both_groups =
            |id: &u32| (0..2).all(|group| map.get_group(GroupId(group)).voters.contains(&NodeId(*id)));
        let id = (4..=6).find(is_in_both_groups).unwrap();
        let backup = &backups[id as usize - 1];
        let old_map = backup.disk.read_file("cluster-map").unwrap().unwrap();

        processes.remove(id as usize - 1);
        processes.drain(..3);
        let process = launcher.start_node(id, backup).unwrap();
        sleep(Duration::from_secs(5)).await;
        let statuses = process.node.list_group_statuses().await;
        assert!(matches!(&statuses[..], [status] if status.trust == Trust::Verified), "{statuses:?}");
        drop((process, processes));
        backup.disk.replace_file("cluster-map", &old_map).unwrap();
        assert!(!launcher.start_node(id, backup).unwrap().is_ready().await);
    });
}

/// A node without replicas loses all of its six peers but `neighbor_count`.
fn check_readiness_without_replicas(neighbor_count: usize) {
    run_test(async |mut launcher| {
        let machines: [Machine; 7] = Default::default();
        let mut processes: Vec<_> =
            (1..).zip(&machines).map(|(id, machine)| launcher.start_node(id, machine).unwrap()).collect();
        let first_node = processes[0].node.clone();
        first_node.initialize_cluster(1, None).await.unwrap();
        sleep(Duration::from_secs(20)).await;
        let map = first_node.get_cluster_map().unwrap();
        let has_replica = |id: u32| map.iter_groups().any(|(_, group)| group.voters.contains(&NodeId(id)));
        let id = (4..=7).find(|&id| !has_replica(id)).unwrap();
        let process = processes.remove(id as usize - 1);
        assert_eq!(process.node.find_unready_cause().await, None);

        // Routing needs no coordinator, and no voter of the metadata group.
        let voters = &map.get_group(map.get_metadata_group()).voters;
        processes.retain(|process| !voters.contains(&process.node.get_config().node_id));
        for _ in 0..20 {
            sleep(Duration::from_secs(1)).await;
            assert_eq!(process.node.find_unready_cause().await, None);
        }

        let non_voter = processes[0].node.get_config().node_id;
        processes.truncate(neighbor_count);
        sleep(Duration::from_secs(10)).await;
        // The node also polls itself for the map, which shows no contact.
        for _ in 0..40 {
            sleep(Duration::from_secs(1)).await;
            let cause = process.node.find_unready_cause().await;
            assert!(cause.as_ref().is_some_and(|cause| cause.contains("cut off")), "{cause:?}");
        }
        let mut start_node = |id: NodeId| launcher.start_node(id.0, &machines[id.0 as usize - 1]).unwrap();
        let _voter = start_node(voters[0]);
        // One of six peers is below a third, and may be a neighbor that has restarted.
        if neighbor_count == 0 {
            for _ in 0..50 {
                sleep(Duration::from_millis(200)).await;
                assert!(process.node.find_unready_cause().await.is_some());
            }
            processes.push(start_node(non_voter));
        }
        wait_until(async || process.node.find_unready_cause().await.is_none()).await;
        for _ in 0..10 {
            sleep(Duration::from_secs(1)).await;
            assert_eq!(process.node.find_unready_cause().await, None);
        }
        assert_eq!(process.node.get_cluster_status().await.coordinator, None);
    });
}

#[test]
fn become_unready_without_replicas_only_while_cut_off() {
    check_readiness_without_replicas(0);
}

#[test]
fn become_unready_without_replicas_while_cut_off_with_a_neighbor() {
    check_readiness_without_replicas(1);
}

#[test]
fn name_remedy_for_dead_and_for_empty_majority() {
    run_test(async |mut launcher| {
        let (_machines, mut processes) = launcher.create_cluster().await;
        for (node_count, expected_cause) in
            [(2, None), (1, Some("unreachable nodes [2, 3]")), (3, Some("nodes [2, 3] have empty"))]
        {
            processes.truncate(node_count);
            let empty_ids = processes.len() as u32 + 1..=node_count as u32;
            processes.extend(empty_ids.map(|id| launcher.start_node(id, &Machine::default()).unwrap()));
            sleep(Duration::from_secs(10)).await;
            let remedies = processes[0].node.get_cluster_status().await.remedies.concat();
            match expected_cause {
                Some(cause) => {
                    assert!(remedies.contains(cause) && remedies.contains("cluster recover"), "{remedies}")
                }
                None => assert_eq!(remedies, ""),
            }
        }
    });
}

#[test]
fn become_ready_as_recovered_coordinator_without_stream_replicas() {
    run_test(async |mut launcher| {
        launcher.seed_count = 2;
        let mut processes = Vec::from([1, 2].map(|id| launcher.start_node(id, &Machine::default()).unwrap()));
        processes[0].node.initialize_cluster(1, Some(1)).await.unwrap();
        sleep(Duration::from_secs(10)).await;
        let lost_id = processes[0].node.get_cluster_status().await.coordinator.unwrap();
        processes.remove(lost_id as usize - 1);
        sleep(Duration::from_secs(5)).await;
        let node = &processes[0].node;
        node.force_recovery(&node.plan_recovery().await.unwrap().plan_id).await.unwrap();
        let _replacement = launcher.start_node(lost_id, &Machine::default()).unwrap();
        sleep(Duration::from_secs(40)).await;
        assert_eq!(node.find_unready_cause().await.map(|cause| cause.to_string()), None);
    });
}

#[test]
fn become_unready_as_isolated_sole_coordinator_without_stream_replicas() {
    run_test(async |mut launcher| {
        let machines = Default::default();
        let mut processes = launcher.start_nodes(&machines);
        processes[0].node.initialize_cluster(1, Some(1)).await.unwrap();
        sleep(Duration::from_secs(30)).await;
        let status = processes[0].node.get_cluster_status().await;
        let index = status.coordinator.unwrap() as usize - 1;
        assert_eq!(status.nodes[index].replica_count, 0);
        let coordinator = processes.remove(index);
        assert_eq!(coordinator.node.find_unready_cause().await, None);
        drop(processes);
        sleep(Duration::from_secs(30)).await;
        assert!(
            coordinator.node.find_unready_cause().await.is_some(),
            "the isolated coordinator stays ready"
        );
        let other_index = (index + 1) % 3;
        let _other = launcher.start_node(other_index as u32 + 1, &machines[other_index]).unwrap();
        wait_until(async || coordinator.is_ready().await).await;
    });
}

#[test]
fn advise_no_recovery_while_only_control_calls_fail() {
    run_test(async |mut launcher| {
        let (_machines, processes) = launcher.create_cluster().await;
        launcher.add_faults(|faults| faults.hung_control_nodes.extend([1, 2, 3]));
        let status = processes[0].node.get_cluster_status().await;
        let errors: Vec<_> = status.nodes.iter().map(|node| node.connection_error.as_deref()).collect();
        assert_eq!(errors, [None, Some("no answer within 2s"), Some("no answer within 2s")]);
        assert_eq!((status.groups_unavailable, status.remedies), (0, Vec::new()));
    });
}

#[test]
fn name_connection_error_in_cached_status_of_large_cluster() {
    run_test(async |mut launcher| {
        (launcher.seed_count, launcher.worker_count) = (33, 1);
        let mut processes: Vec<_> =
            (1..=33).map(|id| launcher.start_node(id, &Machine::default()).unwrap()).collect();
        processes[0].node.initialize_cluster(8, None).await.unwrap();
        processes.pop();
        sleep(Duration::from_secs(6)).await;
        // A direct poll would find this node unreachable too.
        launcher.add_faults(|faults| faults.hung_control_nodes.extend([32]));
        let nodes = processes[0].node.get_cluster_status().await.nodes;
        let errors: Vec<_> =
            nodes.iter().filter_map(|node| Some((node.id, node.connection_error.as_deref()?))).collect();
        assert_eq!(errors, [(33, "connection refused")]);
    });
}

#[test]
fn advise_no_recovery_while_coordinator_of_large_cluster_lacks_reports() {
    run_test(async |mut launcher| {
        (launcher.seed_count, launcher.worker_count) = (34, 1);
        let processes: Vec<_> =
            (1..=34).map(|id| launcher.start_node(id, &Machine::default()).unwrap()).collect();
        processes[0].node.initialize_cluster(34, None).await.unwrap();
        sleep(Duration::from_secs(10)).await;
        let map = processes[0].node.get_cluster_map().unwrap();
        let metadata_voters = &map.get_group(map.get_metadata_group()).voters;
        let is_unrelated = |voters: &[NodeId]| voters.iter().all(|node| !metadata_voters.contains(node));
        let voters = &map.groups.iter().find(|group| is_unrelated(&group.voters)).unwrap().voters;
        // A new coordinator lacks reports in the same way, but for under a second.
        let links = voters.iter().flat_map(|node| (1..=34).map(|id| (node.0, id)));
        launcher.add_faults(|faults| faults.cut_links.extend(links));
        sleep(Duration::from_secs(6)).await;
        let status = processes[metadata_voters[0].0 as usize - 1].node.get_cluster_status().await;
        assert!(!status.remedies.concat().contains("cluster recover"), "{:?}", status.remedies);
        assert!(status.nodes.iter().all(|node| node.is_reachable));
    });
}

#[test]
fn become_unready_on_small_side_of_partition() {
    run_test(async |mut launcher| {
        let machines: [Machine; 5] = Default::default();
        let mut start_node = |index: usize| launcher.start_node(index as u32 + 1, &machines[index]).unwrap();
        let mut processes: Vec<_> = (0..5).map(&mut start_node).collect();
        processes[0].node.initialize_cluster(20, None).await.unwrap();
        sleep(Duration::from_secs(60)).await;
        let small_side = processes.split_off(3);
        assert!(small_side[0].is_ready().await);
        drop(processes);
        sleep(Duration::from_secs(15)).await;
        for process in &small_side {
            let cause = process.node.find_unready_cause().await;
            assert!(cause.as_ref().is_some_and(|cause| cause.contains("cut off")), "{cause:?}");
        }
        let _large_side: Vec<_> = (0..3).map(start_node).collect();
        wait_until(async || small_side[0].is_ready().await && small_side[1].is_ready().await).await;
    });
}

#[test]
fn become_ready_on_empty_disk_without_coordinator_once_most_nodes_confirm_the_map() {
    run_test(async |mut launcher| {
        let machines: [Machine; 7] = Default::default();
        let mut processes: Vec<_> =
            (1..).zip(&machines).map(|(id, machine)| launcher.start_node(id, machine).unwrap()).collect();
        processes[0].node.initialize_cluster(1, None).await.unwrap();
        sleep(Duration::from_secs(20)).await;
        let map = processes[0].node.get_cluster_map().unwrap();
        let id = (4..=7).find(|&id| !map.list_used_nodes().contains(&NodeId(id))).unwrap();
        let voters = &map.get_group(map.get_metadata_group()).voters;
        let bystander = (4..=7).map(NodeId).find(|node| node.0 != id && !voters.contains(node)).unwrap();
        let stopped_nodes = [&voters[..], &[NodeId(id), bystander]].concat();
        processes.retain(|process| !stopped_nodes.contains(&process.node.get_config().node_id));
        sleep(Duration::from_secs(10)).await;
        launcher.seed_count = 7;
        let process = launcher.start_node(id, &Machine::default()).unwrap();
        sleep(Duration::from_secs(30)).await;
        let cause = process.node.find_unready_cause().await;
        assert!(cause.as_ref().is_some_and(|cause| cause.contains("coordinator")), "{cause:?}");
        let _bystander = launcher.start_node(bystander.0, &machines[bystander.0 as usize - 1]).unwrap();
        wait_until(async || process.is_ready().await).await;
        assert_eq!(process.node.get_cluster_status().await.coordinator, None);
    });
}

/// Requires that the nodes which `select_side` returns for the metadata group's voters become unready without the other nodes.
fn check_small_side_is_unready(select_side: fn(&[NodeId]) -> Vec<NodeId>) {
    run_test(async |mut launcher| {
        let mut processes: Vec<_> =
            (1..=7).map(|id| launcher.start_node(id, &Machine::default()).unwrap()).collect();
        processes[0].node.initialize_cluster(21, None).await.unwrap();
        sleep(Duration::from_secs(60)).await;
        let map = processes[0].node.get_cluster_map().unwrap();
        let small_side = select_side(&map.get_group(map.get_metadata_group()).voters);
        processes.retain(|process| small_side.contains(&process.node.get_config().node_id));
        sleep(Duration::from_secs(30)).await;
        for process in &processes {
            assert!(!process.is_ready().await, "a node on the small side stays ready");
        }
    });
}

/// Expected to fail. See `journal/bugs/partitioned-nodes-stay-ready.md`.
#[test]
#[should_panic(expected = "a node on the small side stays ready")]
fn become_unready_on_small_side_that_has_the_coordinator() {
    check_small_side_is_unready(|metadata_voters| metadata_voters[..2].to_vec());
}

/// Expected to fail. See `journal/bugs/partitioned-nodes-stay-ready.md`.
#[test]
#[should_panic(expected = "a node on the small side stays ready")]
fn become_unready_on_small_side_with_over_a_third_of_the_nodes() {
    check_small_side_is_unready(|metadata_voters| {
        (1..=7).map(NodeId).filter(|node| !metadata_voters.contains(node)).take(3).collect()
    });
}
