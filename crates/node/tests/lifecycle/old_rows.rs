//! A row store that is older than the WAL beside it.

use std::time::Duration;

use tailwater_node::NodeError;
use tailwater_storage::Disk;
use tokio::time::{sleep, timeout};

use crate::cluster::{Launcher, Machine, Process, run_test, wait_until};
use crate::create_streams;

/// Returns the running nodes 1 and 2, whose logs no longer hold the entries that node 3 lacks.
pub async fn require_snapshots_for_node_3(launcher: &mut Launcher) -> ([Machine; 3], Vec<Process>) {
    let (machines, mut processes) = launcher.create_cluster().await;
    sleep(Duration::from_secs(6)).await;
    processes.pop();
    create_streams(&processes[0], 0..40).await;
    sleep(Duration::from_secs(10)).await;
    processes.clear();
    processes.extend([1, 2].map(|id| launcher.start_node(id, &machines[id as usize - 1]).unwrap()));
    sleep(Duration::from_secs(20)).await;
    (machines, processes)
}

async fn assert_rows_are_refused(launcher: &mut Launcher, machine: &Machine) {
    let mut process = launcher.start_node(3, machine).unwrap();
    let result = timeout(Duration::from_secs(5), &mut process.task).await;
    assert!(matches!(result, Ok(Ok(Err(NodeError::Corrupt { .. })))), "{result:?}");
}

#[test]
fn refuse_wal_without_its_first_checkpoint() {
    run_test(async |mut launcher| {
        let (machines, processes) = launcher.create_cluster().await;
        drop(processes);
        let machine = Machine { rows: Default::default(), ..machines[2].clone() };
        for name in machine.disk.list_files("hot").unwrap() {
            machine.disk.remove_file(&format!("hot/{name}")).unwrap();
        }
        assert_rows_are_refused(&mut launcher, &machine).await;
    });
}

/// No entry follows the snapshots, so the logs have no gap.
#[test]
fn refuse_rows_from_before_snapshot() {
    run_test(async |mut launcher| {
        let (machines, processes) = require_snapshots_for_node_3(&mut launcher).await;
        let old_rows = machines[2].snapshot_disk().rows;
        let process = launcher.start_node(3, &machines[2]).unwrap();
        process.wait_for_router().await;
        launcher.add_faults(|faults| faults.hung_checkpoint_nodes.extend([3]));
        wait_until(async || crate::disk_faults::count_snapshots(&process).await > 0).await;
        drop(processes);
        launcher.clear_faults();
        // Deferred reads keep the node from recycling the WAL files that reach back to `old_rows`.
        launcher.add_faults(|faults| faults.defers_reads = true);
        sleep(Duration::from_secs(3)).await;
        drop(process);
        assert_rows_are_refused(&mut launcher, &Machine { rows: old_rows, ..machines[2].clone() }).await;
    });
}
