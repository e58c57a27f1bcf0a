//! Old data directories, clean stops, and two processes with one node ID.

use std::time::Duration;

use futures::StreamExt;
use object_store::{ObjectStore, ObjectStoreExt};
use tailwater_node::{DUPLICATE_PATH, MemberChange, NodeError, TrustDiskError};
use tailwater_storage::Disk;
use tailwater_types::{NodeId, Trust};
use tokio::time::sleep;

use crate::cluster::{Launcher, Machine, Process, run_test, wait_until};
use crate::ownership::disconnect_store;
use crate::store_binding::connect_faulty_store;
use crate::{check_streams, create_streams};

/// Returns another machine with a snapshot of the disk of `machine`.
pub fn snapshot_to_new_machine(machine: &Machine) -> Machine {
    Machine { marker: Default::default(), ..machine.snapshot_disk() }
}

/// Waits for several election timeouts, then asserts that `processes` lead no group.
pub async fn assert_no_quorum(processes: &[&Process]) {
    sleep(Duration::from_secs(15)).await;
    for process in processes {
        let statuses = process.node.list_group_statuses().await;
        assert!(statuses.iter().all(|status| !status.is_available), "{statuses:?}");
    }
}

#[test]
fn keep_old_directory_of_moved_node_out_of_quorum() {
    run_test(async |mut launcher| {
        let (machines, mut processes) = launcher.create_cluster().await;
        drop(processes.remove(1));
        let moved_process = launcher.start_node(2, &snapshot_to_new_machine(&machines[1])).unwrap();
        wait_until(async || moved_process.is_ready().await).await;
        processes.pop();
        create_streams(&processes[0], 0..20).await;
        drop((processes, moved_process));

        let old_process = launcher.start_node(2, &machines[1]).unwrap();
        let third_process = launcher.start_node(3, &machines[2]).unwrap();
        assert_no_quorum(&[&old_process, &third_process]).await;
        let remedies = old_process.node.get_cluster_status().await.remedies.concat();
        assert!(remedies.contains("another directory") && !remedies.contains("trust-disk"), "{remedies}");

        let first_process = launcher.start_node(1, &machines[0]).unwrap();
        wait_until(async || old_process.is_ready().await).await;
        drop(first_process);
        check_streams(&old_process, 20).await;
    });
}

#[test]
fn keep_replaced_process_out_of_quorum() {
    for is_copy in [false, true] {
        run_test(async |mut launcher| {
            let (machines, processes) = launcher.create_cluster().await;
            let machine = if is_copy { snapshot_to_new_machine(&machines[1]) } else { Machine::default() };
            launcher.add_faults(|faults| faults.cut_off_process = Some(processes[1].node.clone()));
            let replacement = launcher.start_node(2, &machine).unwrap();
            wait_until(async || replacement.is_ready().await).await;
            launcher.add_faults(|faults| faults.cut_links.extend([(1, 3), (3, 1), (2, 3), (3, 2)]));
            create_streams(&processes[0], 0..20).await;

            launcher.add_faults(|faults| {
                faults.cut_off_process = Some(replacement.node.clone());
                faults.cut_links = [(1, 3), (3, 1), (1, 2), (2, 1)].into();
            });
            processes[1].claim_address();
            assert_no_quorum(&[&processes[1], &processes[2]]).await;
            launcher.add_faults(|faults| faults.cut_links.clear());
            check_streams(&processes[2], 20).await;
        });
    }
}

#[test]
fn refuse_second_process_until_operator_removes_refusal() {
    run_test(async |mut launcher| {
        let (machines, mut processes) = launcher.create_cluster().await;
        create_streams(&processes[0], 0..20).await;
        let copy = snapshot_to_new_machine(&machines[1]);
        let mut assert_copy_is_refused = async || {
            let mut process = launcher.start_node_at(2, "copy", &copy).unwrap();
            assert!(matches!((&mut process.task).await.unwrap(), Err(NodeError::DuplicateId(_))));
        };
        assert_copy_is_refused().await;
        assert!(processes[1].is_ready().await);
        drop(processes.remove(1));
        assert_copy_is_refused().await;

        copy.disk.remove_file(DUPLICATE_PATH).unwrap();
        let second_process = launcher.start_node_at(2, "copy", &copy).unwrap();
        wait_until(async || second_process.is_ready().await).await;
        check_streams(&second_process, 20).await;
    });
}

#[test]
fn stop_replaced_process_when_it_reconnects() {
    run_test(async |mut launcher| {
        let (_machines, mut processes) = launcher.create_cluster().await;
        launcher.add_faults(|faults| faults.cut_off_process = Some(processes[1].node.clone()));
        let replacement = launcher.start_node(2, &Machine::default()).unwrap();
        wait_until(async || replacement.is_ready().await).await;
        launcher.clear_faults();
        assert!(matches!((&mut processes[1].task).await.unwrap(), Err(NodeError::DuplicateId(_))));
        sleep(Duration::from_secs(20)).await;
        assert!(!replacement.task.is_finished() && replacement.is_ready().await);
    });
}

/// Starts node 2 without its peers, and returns the trust of its first replica.
pub async fn get_startup_trust(launcher: &mut Launcher, machine: &Machine) -> Trust {
    let process = launcher.start_node(2, machine).unwrap();
    process.wait_for_router().await;
    process.node.list_group_statuses().await[0].trust
}

#[test]
fn verify_only_first_successor_of_clean_stop() {
    for is_copy_first in [false, true] {
        run_test(async |mut launcher| {
            let (machines, processes) = launcher.create_cluster().await;
            processes[1].node.record_clean_stop(launcher.store_url, None).await;
            drop(processes);
            let mut successors = [machines[1].clone(), snapshot_to_new_machine(&machines[1])];
            successors.rotate_left(is_copy_first.into());
            // The second round restarts each after a crash.
            for _ in 0..2 {
                assert_eq!(get_startup_trust(&mut launcher, &successors[0]).await, Trust::Verified);
                assert_eq!(get_startup_trust(&mut launcher, &successors[1]).await, Trust::Lost);
            }
        });
    }
}

#[test]
fn detect_rollback_after_clean_stop() {
    run_test(async |mut launcher| {
        let (machines, processes) = launcher.create_cluster().await;
        sleep(Duration::from_secs(20)).await;
        let backup = machines[1].snapshot_disk();
        processes[1].node.record_clean_stop(launcher.store_url, None).await;
        drop(processes);
        assert_eq!(get_startup_trust(&mut launcher, &backup).await, Trust::Lost);
    });
}

#[test]
fn distrust_backup_of_successor_on_machine_that_stopped_cleanly() {
    run_test(async |mut launcher| {
        let (machines, processes) = launcher.create_cluster().await;
        processes[1].node.record_clean_stop(launcher.store_url, None).await;
        drop(processes);
        let successor = snapshot_to_new_machine(&machines[1]);
        assert_eq!(get_startup_trust(&mut launcher, &successor).await, Trust::Verified);
        let backup = Machine { marker: machines[1].marker.clone(), ..successor.snapshot_disk() };
        assert_eq!(get_startup_trust(&mut launcher, &backup).await, Trust::Unverified);
    });
}

#[test]
fn claim_clean_stop_despite_trailing_slash() {
    run_test(async |mut launcher| {
        let (machines, processes) = launcher.create_cluster().await;
        processes[1].node.record_clean_stop(&format!("{}/", launcher.store_url), None).await;
        drop(processes);
        assert_eq!(get_startup_trust(&mut launcher, &machines[1]).await, Trust::Verified);
    });
}

#[test]
fn refuse_claim_in_another_object_store() {
    run_test(async |mut launcher| {
        let (machines, processes) = launcher.create_cluster().await;
        processes[1].node.record_clean_stop(launcher.store_url, None).await;
        drop(processes);
        launcher.store_url = "s3://copy";
        assert_eq!(get_startup_trust(&mut launcher, &machines[1]).await, Trust::Unverified);
    });
}

#[test]
fn keep_replicas_unverified_through_clean_stop() {
    run_test(async |mut launcher| {
        let (machines, processes) = launcher.create_cluster().await;
        drop(processes);
        machines[1].marker.clear_position();
        let process = launcher.start_node(2, &machines[1]).unwrap();
        process.wait_for_router().await;
        process.node.record_clean_stop(launcher.store_url, None).await;
        drop(process);
        assert_eq!(get_startup_trust(&mut launcher, &machines[1]).await, Trust::Unverified);
    });
}

/// Starts node 2 after a reboot and node 3, and runs `cluster trust-disk 2` at once and after their elections.
async fn assert_disk_is_refused(launcher: &mut Launcher, machines: &[Machine; 3], expected_cause: &str) {
    machines[1].marker.clear_position();
    let processes = [2, 3].map(|id| launcher.start_node(id, &machines[id as usize - 1]).unwrap());
    for process in &processes {
        process.wait_for_router().await;
    }
    for process in &processes {
        let error = process.node.trust_disk(NodeId(2), true).await.unwrap_err();
        assert!(error.to_string().contains(expected_cause), "{error}");
        assert_no_quorum(&[&processes[0], &processes[1]]).await;
    }
}

#[test]
fn refuse_to_trust_directory_that_peer_knows_as_superseded() {
    run_test(async |mut launcher| {
        let (machines, mut processes) = launcher.create_cluster().await;
        drop(processes.remove(1));
        processes.push(launcher.start_node(2, &snapshot_to_new_machine(&machines[1])).unwrap());
        wait_until(async || processes[2].is_ready().await).await;
        sleep(Duration::from_secs(2)).await;
        drop(processes);
        disconnect_store(&mut launcher);
        for _ in 0..2 {
            assert_disk_is_refused(&mut launcher, &machines, "a later generation").await;
        }
    });
}

/// Node 3 is down while node 2 moves or is backed up, so only the bucket has evidence.
#[test]
fn refuse_to_trust_directory_that_bucket_knows_as_superseded() {
    for is_moved in [true, false] {
        run_test(async |mut launcher| {
            let (mut machines, mut processes) = launcher.create_cluster().await;
            processes.pop();
            if is_moved {
                processes.remove(1).node.record_clean_stop(launcher.store_url, None).await;
                processes.push(launcher.start_node(2, &snapshot_to_new_machine(&machines[1])).unwrap());
            } else {
                machines[1] = snapshot_to_new_machine(&machines[1]);
            }
            create_streams(&processes[0], 0..20).await;
            sleep(Duration::from_secs(20)).await;
            drop(processes);
            if is_moved {
                assert_disk_is_refused(&mut launcher, &machines, "claimed its clean stop").await;
            }
            assert_disk_is_refused(&mut launcher, &machines, "which the bucket records").await;
        });
    }
}

#[test]
fn trust_current_directory_after_repeated_reboots() {
    for is_store_down in [false, true] {
        run_test(async |mut launcher| {
            let (machines, mut processes) = launcher.create_cluster().await;
            create_streams(&processes[0], 0..20).await;
            sleep(Duration::from_secs(5)).await;
            processes.remove(0);
            let store = disconnect_store(&mut launcher);
            store.state.lock().is_down = is_store_down;
            for _ in 0..3 {
                processes.pop();
                machines[2].marker.clear_position();
                processes.push(launcher.start_node(3, &machines[2]).unwrap());
                sleep(Duration::from_secs(5)).await;
            }
            if is_store_down {
                let result = processes[1].node.trust_disk(NodeId(3), false).await;
                assert!(matches!(result, Err(TrustDiskError::StoreUnavailable(_))), "{result:?}");
            }
            assert_eq!(processes[1].node.trust_disk(NodeId(3), is_store_down).await.unwrap(), 9);
            store.state.lock().is_down = false;
            check_streams(&processes[0], 20).await;
        });
    }
}

#[test]
fn delete_late_positions_of_idle_and_dead_nodes() {
    run_test(async |mut launcher| {
        let (_machines, mut processes) = launcher.create_cluster().await;
        sleep(Duration::from_secs(5)).await;
        processes.pop();
        let prefix = format!("{}/positions", processes[0].node.get_descriptor().unwrap().cluster_id);
        for (node, run_id) in [(2, 9), (3, 3)] {
            let path = format!("{prefix}/{node}/{run_id:016x}-{:016x}-0-0", 0);
            launcher.object_store.put(&path.into(), "".into()).await.unwrap();
        }
        wait_until(async || launcher.object_store.list(Some(&prefix.as_str().into())).count().await == 3)
            .await;
    });
}

#[test]
fn keep_clean_stop_through_start_with_mistyped_endpoint() {
    run_test(async |mut launcher| {
        let (machines, processes) = launcher.create_cluster().await;
        processes[1].node.record_clean_stop(launcher.store_url, None).await;
        drop(processes);
        disconnect_store(&mut launcher);
        launcher.store_endpoint = Some("http://mistyped");
        let process = launcher.start_node(2, &machines[1]).unwrap();
        sleep(Duration::from_secs(30)).await;
        drop(process);
        (launcher.node_stores, launcher.store_endpoint) = Default::default();
        assert_eq!(get_startup_trust(&mut launcher, &machines[1]).await, Trust::Verified);
    });
}

/// Expected to fail. See journal/bugs/changed-store-address-loses-clean-stop.md.
#[test]
#[should_panic(expected = "left: Unverified")]
fn claim_clean_stop_at_another_address_of_the_bucket() {
    run_test(async |mut launcher| {
        let (machines, processes) = launcher.create_cluster().await;
        processes[1].node.record_clean_stop(launcher.store_url, None).await;
        drop(processes);
        launcher.store_endpoint = Some("http://alias");
        assert_eq!(get_startup_trust(&mut launcher, &machines[1]).await, Trust::Verified);
    });
}

#[test]
fn stop_the_duplicate_that_peers_do_not_send_to() {
    run_test(async |mut launcher| {
        let (machines, mut processes) = launcher.create_cluster().await;
        processes.remove(1).node.record_clean_stop(launcher.store_url, None).await;
        let winner = launcher.start_node(2, &snapshot_to_new_machine(&machines[1])).unwrap();
        // The loser of the claim sends the first heartbeat.
        launcher.add_faults(|faults| faults.cut_off_process = Some(winner.node.clone()));
        winner.wait_for_router().await;
        let loser = launcher.start_node(2, &machines[1]).unwrap();
        winner.claim_address();
        sleep(Duration::from_millis(500)).await;
        launcher.clear_faults();
        sleep(Duration::from_secs(20)).await;
        assert_eq!((winner.task.is_finished(), loser.task.is_finished()), (false, true));
        assert!(winner.is_ready().await);
    });
}

/// Node 2 rejoins the groups that do not need node 1, and must not replace the evidence against the others.
#[test]
fn refuse_to_trust_backup_that_votes_in_other_groups() {
    run_test(async |mut launcher| {
        let (machines, mut processes) = launcher.create_cluster().await;
        processes.extend([4, 5].map(|id| launcher.start_node(id, &Machine::default()).unwrap()));
        sleep(Duration::from_secs(30)).await;
        let backup = snapshot_to_new_machine(&machines[1]);
        create_streams(&processes[0], 0..20).await;
        sleep(Duration::from_secs(30)).await;
        processes.drain(..2);
        let process = launcher.start_node(2, &backup).unwrap();
        sleep(Duration::from_secs(10)).await;
        let statuses = process.node.list_group_statuses().await;
        assert!(statuses.iter().any(|status| status.trust == Trust::Verified), "{statuses:?}");
        let error = process.node.trust_disk(NodeId(2), false).await.unwrap_err();
        assert!(error.to_string().contains("which the bucket records"), "{error}");

        // A recovery does not assume either that the backup has every committed entry.
        let plan = process.node.plan_recovery().await.unwrap();
        assert!(!plan.groups.is_empty());
        assert!(plan.groups.iter().all(|group| group.committed_index.is_some()), "{plan:?}");
    });
}

#[test]
fn record_clean_stop_with_slow_object_store() {
    run_test(async |mut launcher| {
        let store = connect_faulty_store(&mut launcher);
        let (machines, processes) = launcher.create_cluster().await;
        sleep(Duration::from_secs(5)).await;
        store.state.lock().latency = Duration::from_secs(2);
        processes[1].node.record_clean_stop(launcher.store_url, None).await;
        drop(processes);
        store.state.lock().latency = Duration::ZERO;
        assert_eq!(
            get_startup_trust(&mut launcher, &snapshot_to_new_machine(&machines[1])).await,
            Trust::Verified
        );
    });
}

#[test]
fn wait_for_late_heartbeats_of_predecessor_on_the_same_machine() {
    run_test(async |mut launcher| {
        let (machines, mut processes) = launcher.create_cluster().await;
        // The first process stands for the messages that its kernel still sends.
        let successor = launcher.start_node_at(2, "successor", &machines[1].snapshot_disk()).unwrap();
        sleep(Duration::from_secs(10)).await;
        assert!(!successor.task.is_finished());
        drop(processes.remove(1));
        wait_until(async || successor.is_ready().await).await;
    });
}

#[test]
fn return_to_the_address_in_the_map_after_a_duplicate_has_exited() {
    run_test(async |mut launcher| {
        let (_machines, processes) = launcher.create_cluster().await;
        sleep(Duration::from_secs(5)).await;
        processes.iter().for_each(|process| process.node.get_addresses().set_address(NodeId(2), "copy"));
        sleep(Duration::from_secs(10)).await;
        for process in [&processes[0], &processes[2]] {
            assert_eq!(process.node.get_addresses().find_address(NodeId(2)).as_deref(), Some("a2"));
        }
    });
}

#[test]
fn refuse_second_process_of_node_without_replication_peers() {
    for replica_count in [1, 3] {
        run_test(async |mut launcher| {
            launcher.seed_count = 4;
            let machines: [Machine; 4] = Default::default();
            let mut processes: Vec<_> =
                (1..).zip(&machines).map(|(id, machine)| launcher.start_node(id, machine).unwrap()).collect();
            processes[0].node.initialize_cluster(8, Some(replica_count)).await.unwrap();
            if replica_count > 1 {
                processes[0].node.change_members(MemberChange::Drain(vec![NodeId(4)])).await.unwrap();
            }
            sleep(Duration::from_secs(20)).await;
            let copy = launcher.start_node_at(4, "copy", &snapshot_to_new_machine(&machines[3])).unwrap();
            sleep(Duration::from_secs(10)).await;
            assert_eq!((processes[3].task.is_finished(), copy.task.is_finished()), (false, true));

            // If a partition lets both start, one of them exits after it.
            launcher.add_faults(|faults| faults.cut_off_process = Some(processes[3].node.clone()));
            let copy = launcher.start_node_at(4, "copy", &snapshot_to_new_machine(&machines[3])).unwrap();
            sleep(Duration::from_secs(5)).await;
            launcher.clear_faults();
            sleep(Duration::from_secs(15)).await;
            let original = processes.pop().unwrap();
            assert_ne!(original.task.is_finished(), copy.task.is_finished());
        });
    }
}

/// The second run has no replica, and so no reason to write to the WAL.
#[test]
fn accept_own_position_of_idle_run() {
    run_test(async |mut launcher| {
        let (machines, mut processes) = crate::membership::grow_cluster(&mut launcher, 4).await;
        processes[&1].node.change_members(MemberChange::Drain(vec![NodeId(4)])).await.unwrap();
        sleep(Duration::from_secs(20)).await;
        for run_seconds in [65, 2] {
            processes.remove(&4);
            processes.insert(4, launcher.start_node(4, &machines[3]).unwrap());
            sleep(Duration::from_secs(run_seconds)).await;
        }
        processes[&1].node.trust_disk(NodeId(4), false).await.unwrap();
    });
}

/// The bucket gets no position of the trusted run, so only the other nodes can know one.
#[test]
fn lead_no_group_on_copy_of_sole_voter_that_was_trusted_without_bucket() {
    run_test(async |mut launcher| {
        let machines = Default::default();
        let mut processes = launcher.start_nodes(&machines);
        processes[0].node.initialize_cluster(8, Some(1)).await.unwrap();
        sleep(Duration::from_secs(3)).await;
        processes.remove(1);
        disconnect_store(&mut launcher);
        let backup = snapshot_to_new_machine(&machines[1]);
        let process = launcher.start_node(2, &machines[1]).unwrap();
        sleep(Duration::from_secs(3)).await;
        processes[0].node.trust_disk(NodeId(2), true).await.unwrap();
        create_streams(&processes[0], 0..20).await;
        sleep(Duration::from_secs(3)).await;
        drop(process);
        launcher.node_stores.clear();
        assert_no_quorum(&[&launcher.start_node(2, &backup).unwrap()]).await;
    });
}

/// The first machine has not rebooted, so its marker still has the position from before the move.
#[test]
fn trust_directory_that_returns_to_its_earlier_machine() {
    for (stops_cleanly, expected_trust) in [(true, Trust::Verified), (false, Trust::Unverified)] {
        run_test(async |mut launcher| {
            let (machines, mut processes) = launcher.create_cluster().await;
            processes.remove(1).node.record_clean_stop(launcher.store_url, None).await;
            let second_machine = snapshot_to_new_machine(&machines[1]);
            let process = launcher.start_node(2, &second_machine).unwrap();
            create_streams(&process, 0..20).await;
            if stops_cleanly {
                process.node.record_clean_stop(launcher.store_url, None).await;
            }
            drop((process, processes));
            let returned = Machine { marker: machines[1].marker.clone(), ..second_machine.snapshot_disk() };
            let process = launcher.start_node(2, &returned).unwrap();
            sleep(Duration::from_secs(1)).await;
            let statuses = process.node.list_group_statuses().await;
            assert!(statuses.iter().all(|status| status.trust == expected_trust), "{statuses:?}");
        });
    }
}

/// The copy's WAL is longer than the marker's position, but it lacks the original's last frames.
#[test]
fn distrust_diverged_copy_that_returns_to_machine_of_original() {
    run_test(async |mut launcher| {
        let (machines, mut processes) = launcher.create_cluster().await;
        let copy = snapshot_to_new_machine(&machines[1]);
        create_streams(&processes[0], 0..1).await;
        processes.remove(1);
        let process = launcher.start_node(2, &copy).unwrap();
        create_streams(&process, 1..40).await;
        drop((process, processes));
        let returned = Machine { marker: machines[1].marker.clone(), ..copy.snapshot_disk() };
        assert_eq!(get_startup_trust(&mut launcher, &returned).await, Trust::Lost);
    });
}
