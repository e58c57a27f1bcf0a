//! Old data directories, and two processes with one node ID.

use std::time::Duration;

use tokio::time::sleep;

use crate::cluster::{Machine, Process, run_test, wait_until};
use crate::{check_streams, create_streams};

/// Returns another machine with a copy of the disk of `machine`.
fn copy_to_new_machine(machine: &Machine) -> Machine {
    Machine { marker: Default::default(), ..machine.copy_disk() }
}

/// Waits for several election timeouts, then asserts that `processes` lead no group.
async fn assert_no_quorum(processes: &[&Process]) {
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
        let moved_process = launcher.start_node(2, &copy_to_new_machine(&machines[1])).unwrap();
        wait_until(async || moved_process.is_ready().await).await;
        processes.pop();
        create_streams(&processes[0], 0..20).await;
        drop((processes, moved_process));

        let old_process = launcher.start_node(2, &machines[1]).unwrap();
        let third_process = launcher.start_node(3, &machines[2]).unwrap();
        assert_no_quorum(&[&old_process, &third_process]).await;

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
            let machine = if is_copy { copy_to_new_machine(&machines[1]) } else { Machine::default() };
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
