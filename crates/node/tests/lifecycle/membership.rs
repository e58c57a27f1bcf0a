//! Joining, leaving, and service without the metadata group.

use std::collections::BTreeMap;
use std::task::Poll;
use std::time::Duration;

use futures::StreamExt;
use object_store::{ObjectStore, ObjectStoreExt};
use tailwater_node::{InitError, MemberChange, MemberChangeError, NodeError};
use tailwater_tiering::Ownership;
use tailwater_types::NodeId;
use tokio::time::sleep;

use crate::cluster::{Launcher, Machine, Process, run_test, wait_until};
use crate::ownership::wait_for_ownership;
use crate::{build_name, check_streams, create_streams};

const GROUP_COUNT: u32 = 8;

/// Bootstraps three nodes, adds more, and waits until their replicas have arrived.
pub async fn grow_cluster(
    launcher: &mut Launcher,
    node_count: u32,
) -> (Vec<Machine>, BTreeMap<u32, Process>) {
    let (machines, processes) = launcher.create_cluster().await;
    let (mut machines, mut processes) = (machines.to_vec(), (1..).zip(processes).collect::<BTreeMap<_, _>>());
    create_streams(&processes[&1], 0..40).await;
    for id in 4..=node_count {
        machines.push(Machine::default());
        processes.insert(id, launcher.start_node(id, machines.last().unwrap()).unwrap());
    }
    wait_until(async || {
        let status = processes[&1].node.get_cluster_status().await;
        let holder_count = status.nodes.iter().filter(|node| node.replica_count > 0).count();
        status.groups_to_move == Some(0) && holder_count == node_count as usize
    })
    .await;
    sleep(Duration::from_secs(5)).await;
    (machines, processes)
}

#[test]
fn serve_and_fail_over_without_metadata_group() {
    run_test(async |mut launcher| {
        let (_machines, mut processes) = grow_cluster(&mut launcher, 5).await;
        let map = processes[&1].node.get_cluster_map().unwrap();
        let get_voters = |index: usize| &map.get_group(build_name(index).get_group(GROUP_COUNT)).voters;
        let list_surviving_streams = |failed_nodes: [u32; 2]| {
            let has_quorum =
                move |&index: &usize| !failed_nodes.iter().all(|&id| get_voters(index).contains(&NodeId(id)));
            (40..140).filter(has_quorum).collect::<Vec<_>>()
        };
        // The metadata group stays on the initial voters. Two of them fail, and one of those leads a surviving group.
        let causes_failover = |failed_nodes: &[u32; 2]| {
            list_surviving_streams(*failed_nodes)
                .into_iter()
                .any(|index| failed_nodes.contains(&get_voters(index)[0].0))
        };
        let failed_nodes = [[1, 2], [1, 3], [2, 3]].into_iter().find(causes_failover).unwrap();
        let indexes = list_surviving_streams(failed_nodes);
        processes.retain(|id, _| !failed_nodes.contains(id));

        sleep(Duration::from_secs(5)).await;
        assert_eq!(processes[&4].node.get_cluster_status().await.coordinator, None);
        let result = processes[&4].node.change_members(MemberChange::Drain(vec![NodeId(5)])).await;
        assert_eq!(result, Err(MemberChangeError::Unavailable));
        for index in indexes {
            create_streams(&processes[&(4 + index as u32 % 2)], index..index + 1).await;
        }
    });
}

#[test]
fn discard_replicas_of_node_that_returns_after_removal() {
    run_test(async |mut launcher| {
        let (machines, mut processes) = grow_cluster(&mut launcher, 5).await;
        processes.remove(&2);
        processes[&5].node.change_members(MemberChange::Remove(vec![NodeId(2)])).await.unwrap();
        wait_until(async || processes[&5].node.get_cluster_status().await.nodes.len() == 4).await;
        sleep(Duration::from_secs(10)).await;
        let list_terms = async || {
            let statuses = processes[&1].node.list_group_statuses().await;
            statuses.into_iter().map(|status| (status.group, status.term)).collect::<Vec<_>>()
        };
        let terms = list_terms().await;

        let removed_process = launcher.start_node(2, &machines[1]).unwrap();
        removed_process.wait_for_router().await;
        assert!(!removed_process.node.list_group_statuses().await.is_empty());
        wait_until(async || removed_process.node.list_group_statuses().await.is_empty()).await;
        assert!(removed_process.node.find_unready_cause().await.unwrap().contains("not a member"));
        assert_eq!(list_terms().await, terms);
        check_streams(&removed_process, 40).await;
    });
}

#[test]
fn restore_replicas_of_wiped_node_that_joined_later() {
    run_test(async |mut launcher| {
        let (_machines, mut processes) = grow_cluster(&mut launcher, 4).await;
        let replica_count = processes
            .remove(&4)
            .unwrap()
            .node
            .get_cluster_map()
            .unwrap()
            .groups
            .iter()
            .filter(|placement| placement.voters.contains(&NodeId(4)))
            .count();
        let process = launcher.start_node(4, &Machine::default()).unwrap();
        assert!(!process.is_ready().await);
        wait_until(async || process.is_ready().await).await;
        assert_eq!(process.node.list_group_statuses().await.len(), replica_count);
        processes.remove(&1);
        check_streams(&process, 40).await;
    });
}

#[test]
fn refuse_new_node_with_address_of_running_member() {
    run_test(async |mut launcher| {
        let (_machines, mut processes) = launcher.create_cluster().await;
        let mut process = launcher.start_node_at(4, "a3", &Machine::default()).unwrap();
        processes[2].claim_address();
        let node = processes[0].node.clone();
        let is_admitted = || node.get_cluster_map().unwrap().members.contains_key(&NodeId(4));
        wait_until(async || is_admitted() || process.task.is_finished()).await;
        assert!(!is_admitted());
        let error = (&mut process.task).await.unwrap().unwrap_err();
        let expected = MemberChangeError::AddressInUse { node: NodeId(3), address: "a3".into() };
        assert!(matches!(&error, NodeError::NotAdmitted { cause, .. } if *cause == expected), "{error}");

        drop((process, processes.pop()));
        let _successor = launcher.start_node_at(4, "a3", &Machine::default()).unwrap();
        wait_until(async || is_admitted()).await;
    });
}

#[test]
fn refuse_new_node_with_address_of_briefly_unreachable_member() {
    run_test(async |mut launcher| {
        let (_machines, processes) = launcher.create_cluster().await;
        launcher.network.aliases.lock().insert("a3".into(), vec!["unreachable".into()]);
        let process = launcher.start_node_at(4, "a3", &Machine::default()).unwrap();
        processes[2].claim_address();
        sleep(Duration::from_secs(4)).await;
        launcher.network.aliases.lock().clear();
        sleep(Duration::from_secs(4)).await;
        let map = processes[0].node.get_cluster_map().unwrap();
        assert!(!map.members.contains_key(&NodeId(4)), "two running nodes have one address");
        assert!(process.task.is_finished(), "the new node has not exited");
    });
}

/// Above 32 nodes, the status comes from the coordinator's address.
#[test]
fn ignore_status_of_another_cluster_at_address_of_coordinator() {
    run_test(async |mut launcher| {
        launcher.address_prefix = "b";
        let (_machines, others) = launcher.create_cluster().await;
        (launcher.address_prefix, launcher.seed_count) = ("a", 33);
        let processes: Vec<_> =
            (1..=33).map(|id| launcher.start_node(id, &Machine::default()).unwrap()).collect();
        let descriptor = processes[0].node.initialize_cluster(1, None).await.unwrap();
        sleep(Duration::from_secs(10)).await;
        let find_coordinator_index = async |processes: &[Process]| {
            processes[0].node.get_cluster_status().await.coordinator.unwrap() as usize - 1
        };
        let (index, other_index) =
            (find_coordinator_index(&processes).await, find_coordinator_index(&others).await);
        let [address, other_address] = [&processes[index], &others[other_index]]
            .map(|process| process.node.get_config().address.clone());
        launcher.network.aliases.lock().insert(address, vec![other_address]);

        let status = processes[(index + 1) % 33].node.get_cluster_status().await;
        assert_eq!((status.cluster_id, status.nodes.len()), (Some(descriptor.cluster_id.to_string()), 33));
    });
}

#[test]
fn refuse_empty_node_with_used_id_at_another_address() {
    run_test(async |mut launcher| {
        let (_machines, _processes) = launcher.create_cluster().await;
        let mut process = launcher.start_node_at(2, "elsewhere", &Machine::default()).unwrap();
        let error = (&mut process.task).await.unwrap().unwrap_err();
        assert!(matches!(
            error,
            NodeError::NotAdmitted { cause: MemberChangeError::AddressConflict { .. }, .. }
        ));
    });
}

#[test]
fn keep_node_with_another_bucket_out_of_cluster() {
    run_test(async |mut launcher| {
        let (_machines, processes) = launcher.create_cluster().await;
        launcher.object_store = Default::default();
        let process = launcher.start_node(4, &Machine::default()).unwrap();
        sleep(Duration::from_secs(20)).await;
        assert!(process.node.get_descriptor().is_none());
        assert_eq!(processes[0].node.get_cluster_status().await.nodes.len(), 3);
    });
}

#[test]
fn stay_unready_after_restart_during_rejoin_with_outdated_map() {
    run_test(async |mut launcher| {
        let (machines, processes) = launcher.create_cluster().await;
        let machine = Machine::default();
        let process = launcher.start_node(4, &machine).unwrap();
        process.wait_for_router().await;
        // The cached map of this copy gives the node no replica.
        let old_machine = machine.snapshot_disk();
        wait_until(async || {
            let status = processes[0].node.get_cluster_status().await;
            status.groups_to_move == Some(0)
                && status.nodes.iter().filter(|node| node.replica_count > 0).count() == 4
        })
        .await;
        drop((process, processes));

        // The first start detects the rollback. The second finds a WAL that matches the marker.
        for start_index in 0..2 {
            let process = launcher.start_node(4, &old_machine).unwrap();
            sleep(Duration::from_secs(3)).await;
            let map = process.node.get_cluster_map().unwrap();
            assert!(map.iter_groups().all(|(_, placement)| !placement.is_lasting_voter(NodeId(4))));
            assert!(!process.is_ready().await, "the node is ready in start {start_index}");
        }
        let _processes = launcher.start_nodes(&machines);
        let process = launcher.start_node(4, &old_machine).unwrap();
        wait_until(async || process.is_ready().await).await;
        assert!(!process.node.list_group_statuses().await.is_empty());
    });
}

#[test]
fn keep_serving_when_another_cluster_reuses_the_seed_addresses() {
    run_test(async |mut launcher| {
        let (machines, mut processes) = launcher.create_cluster().await;
        for (index, machine) in machines.iter().enumerate() {
            drop(processes.remove(0));
            processes
                .push(launcher.start_node_at(index as u32 + 1, &format!("moved{index}"), machine).unwrap());
            sleep(Duration::from_secs(5)).await;
        }
        let _other_cluster = launcher.create_cluster().await;
        drop(processes.remove(0));
        processes.push(launcher.start_node_at(1, "moved0", &machines[0]).unwrap());
        sleep(Duration::from_secs(10)).await;
        assert!(processes.iter().all(|process| !process.task.is_finished()));
        create_streams(&processes[2], 0..20).await;
    });
}

#[test]
fn relay_through_member_after_many_removals() {
    run_test(async |mut launcher| {
        let (_machines, mut processes) = launcher.create_cluster().await;
        processes.extend((4..=11).map(|id| launcher.start_node(id, &Machine::default()).unwrap()));
        wait_until(async || processes[0].node.get_cluster_status().await.nodes.len() == 11).await;
        processes[0].node.change_members(MemberChange::Remove((4..=11).map(NodeId).collect())).await.unwrap();
        wait_until(async || processes[2].node.get_cluster_status().await.nodes.len() == 3).await;
        processes.truncate(3);
        sleep(Duration::from_secs(5)).await;
        launcher.add_faults(|faults| faults.cut_links.extend([(1, 3), (3, 1)]));
        create_streams(&processes[2], 0..40).await;
    });
}

#[test]
fn join_through_seed_name_whose_first_address_is_the_own_one() {
    run_test(async |mut launcher| {
        let (_machines, processes) = launcher.create_cluster().await;
        (launcher.address_prefix, launcher.seed_count) = ("b", 1);
        launcher.network.aliases.lock().insert("b1".into(), vec!["b4".into(), "a1".into()]);
        let _process = launcher.start_node(4, &Machine::default()).unwrap();
        wait_until(async || processes[0].node.get_cluster_status().await.nodes.len() == 4).await;
    });
}

#[test]
fn resolve_each_member_once_before_it_is_needed() {
    run_test(async |mut launcher| {
        let _cluster = grow_cluster(&mut launcher, 4).await;
        assert_eq!(launcher.network.resolved_names.lock().iter().filter(|name| *name == "a4").count(), 3);
    });
}

#[test]
fn delete_leftover_position_of_drained_node() {
    run_test(async |mut launcher| {
        let (_machines, processes) = grow_cluster(&mut launcher, 4).await;
        processes[&1].node.change_members(MemberChange::Drain(vec![NodeId(4)])).await.unwrap();
        wait_until(async || processes[&4].node.list_group_statuses().await.is_empty()).await;
        // The key of an earlier run, whose DELETE has failed.
        let prefix = format!("{}/positions/4", processes[&1].node.get_descriptor().unwrap().cluster_id);
        let path = format!("{prefix}/{:016x}-{:016x}-0-0", 99, 0);
        launcher.object_store.put(&path.into(), "".into()).await.unwrap();
        let count_keys = async || launcher.object_store.list(Some(&prefix.as_str().into())).count().await;
        assert_eq!(count_keys().await, 2);
        wait_until(async || count_keys().await == 1).await;
    });
}

#[test]
fn replace_leftover_positions_of_active_node_without_replicas() {
    run_test(async |mut launcher| {
        let processes = launcher.start_nodes(&Default::default());
        processes[0].node.initialize_cluster(1, Some(1)).await.unwrap();
        sleep(Duration::from_secs(5)).await;
        let used_nodes = processes[0].node.get_cluster_map().unwrap().list_used_nodes();
        let node = (1..=3).map(NodeId).find(|node| !used_nodes.contains(node)).unwrap();
        let prefix = format!("{}/positions/{node}", processes[0].node.get_descriptor().unwrap().cluster_id);
        for run_id in [98, 99] {
            let path = format!("{prefix}/{run_id:016x}-{:016x}-0-0", 0);
            launcher.object_store.put(&path.into(), "".into()).await.unwrap();
        }
        wait_until(async || launcher.object_store.list(Some(&prefix.as_str().into())).count().await == 1)
            .await;
    });
}

/// Removes node 4 of four. Its process keeps running.
async fn remove_node_4(launcher: &mut Launcher) -> (Machine, BTreeMap<u32, Process>) {
    let (machines, processes) = grow_cluster(launcher, 4).await;
    processes[&1].node.change_members(MemberChange::Remove(vec![NodeId(4)])).await.unwrap();
    wait_until(async || processes[&1].node.get_cluster_status().await.nodes.len() == 3).await;
    (machines[3].clone(), processes)
}

/// The only seed, node 5, has missed the removal, and gets no message while the empty node starts.
#[test]
fn admit_removed_id_through_seed_with_outdated_map() {
    for address in ["a4", "elsewhere"] {
        run_test(async |mut launcher| {
            let (machines, mut processes) = grow_cluster(&mut launcher, 5).await;
            let node = processes[&1].node.clone();
            let is_member = || node.get_cluster_map().unwrap().iter_members().any(|(id, _)| id == NodeId(4));
            node.change_members(MemberChange::Drain(vec![NodeId(4)])).await.unwrap();
            wait_until(async || processes[&4].node.list_group_statuses().await.is_empty()).await;
            processes.remove(&5);
            node.change_members(MemberChange::Remove(vec![NodeId(4)])).await.unwrap();
            wait_until(async || !is_member()).await;
            processes.remove(&4);

            let network = launcher.switch_to_new_network();
            let seed = launcher.start_node(5, &machines[4]).unwrap();
            let seed_network = std::mem::replace(&mut launcher.network, network);
            launcher.add_faults(|faults| faults.cut_links.extend((1..=4).map(|id| (id, 5))));
            launcher.network.route_address(&seed);
            (launcher.address_prefix, launcher.seed_count) = ("b", 1);
            launcher.network.aliases.lock().insert("b1".into(), vec!["a5".into()]);
            let process = launcher.start_node_at(4, address, &Machine::default()).unwrap();
            sleep(Duration::from_secs(1)).await;

            launcher.clear_faults();
            processes.values().chain([&process]).for_each(|process| seed_network.route_address(process));
            sleep(Duration::from_secs(10)).await;
            assert!(is_member() && !process.task.is_finished(), "{address}");
            check_streams(&process, 40).await;
        });
    }
}

#[test]
fn admit_removed_id_at_another_address_and_stop_its_old_directory() {
    for is_old_process_running in [false, true] {
        run_test(async |mut launcher| {
            let (old_machine, mut processes) = remove_node_4(&mut launcher).await;
            let old_process = processes.remove(&4).filter(|_| is_old_process_running);
            let machine = Machine::default();
            let process = launcher.start_node_at(4, "elsewhere", &machine).unwrap();
            let get_member = || processes[&1].node.get_cluster_map().unwrap().members[&NodeId(4)].clone();
            wait_until(async || process.task.is_finished() || get_member().address == "elsewhere").await;
            assert!(!process.task.is_finished(), "the empty node was refused");
            let expected_member = get_member();

            // The old directory also starts while its successor is down.
            let _process = Some(process).filter(|_| is_old_process_running);
            let mut old_process =
                old_process.unwrap_or_else(|| launcher.start_node(4, &old_machine).unwrap());
            let message = (&mut old_process.task).await.unwrap().unwrap_err().to_string();
            assert!(message.contains("was removed"), "{message}");
            assert_eq!(get_member(), expected_member);

            drop(_process);
            let process = launcher.start_node_at(4, "elsewhere", &machine).unwrap();
            wait_until(async || {
                !process.node.list_group_statuses().await.is_empty() && process.is_ready().await
            })
            .await;
            check_streams(&process, 40).await;
        });
    }
}

/// The other founders restart before they have saved the descriptor.
#[test]
fn finish_init_after_restart_of_all_nodes() {
    run_test(async |mut launcher| {
        let machines: [Machine; 3] = Default::default();
        let processes = launcher.start_nodes(&machines);
        processes.iter().for_each(|process| process.task.abort());
        tokio::select! {
            biased;
            _ = processes[0].node.initialize_cluster(8, None) => panic!("the command was not interrupted"),
            () = std::future::poll_fn(|_| match processes[0].node.get_descriptor() {
                Some(_) => Poll::Ready(()),
                None => Poll::Pending,
            }) => {}
        }
        assert!(processes[1..].iter().all(|process| process.node.get_descriptor().is_none()));
        drop(processes);

        let processes = launcher.start_nodes(&machines);
        sleep(Duration::from_secs(10)).await;
        assert_eq!(processes[0].node.get_cluster_status().await.groups_available, 8);
        create_streams(&processes[1], 0..20).await;
        wait_for_ownership(&processes, Ownership::Waiting).await;
    });
}

#[test]
fn initialize_all_nodes_behind_one_seed_name() {
    run_test(async |mut launcher| {
        (launcher.address_prefix, launcher.seed_count) = ("b", 1);
        launcher.network.aliases.lock().insert("b1".into(), ["a1", "a2", "a3"].map(String::from).into());
        let mut start_node = |id| launcher.start_node_at(id, &format!("a{id}"), &Machine::default()).unwrap();
        let process = start_node(1);
        let result = process.node.initialize_cluster(8, None).await;
        assert!(matches!(result, Err(InitError::SeedUnavailable { .. })), "{result:?}");
        let _processes = [2, 3].map(start_node);
        let descriptor = process.node.initialize_cluster(8, None).await.unwrap();
        assert_eq!((descriptor.nodes.len(), descriptor.replica_count), (3, 3));
    });
}

#[test]
fn require_replica_count_if_seed_name_leads_only_to_own_node() {
    run_test(async |mut launcher| {
        (launcher.address_prefix, launcher.seed_count) = ("b", 1);
        launcher.network.aliases.lock().insert("b1".into(), vec!["a1".into()]);
        let process = launcher.start_node_at(1, "a1", &Machine::default()).unwrap();
        let message = process.node.initialize_cluster(8, None).await.unwrap_err().to_string();
        assert!(message.contains("--replicas"), "{message}");
        assert_eq!(process.node.initialize_cluster(8, Some(1)).await.unwrap().replica_count, 1);
    });
}
