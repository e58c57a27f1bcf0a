//! Nodes with different values of `streams.retention`.

use std::time::Duration;

use tailwater_storage::Disk;
use tokio::time::sleep;

use crate::cluster::{Machine, run_test};
use crate::restore::check_streams_absent;
use crate::{check_streams, create_streams};

const STREAM_COUNT: usize = 24;
const SHORT_RETENTION: Duration = Duration::from_secs(5);

#[test]
fn ignore_short_retention_of_one_node_with_one_replica() {
    run_test(async |mut launcher| {
        let machines: [Machine; 3] = Default::default();
        let processes = [1, 3].map(|id| launcher.start_node(id, &machines[id as usize - 1]).unwrap());
        launcher.lifecycle.retention = SHORT_RETENTION;
        let _mistyped = launcher.start_node(2, &machines[1]).unwrap();
        processes[0].node.initialize_cluster(8, Some(1)).await.unwrap();
        create_streams(&processes[0], 0..STREAM_COUNT).await;
        sleep(4 * SHORT_RETENTION).await;
        check_streams(&processes[0], STREAM_COUNT).await;
    });
}

#[test]
fn shorten_retention_only_once_stopped_member_has_the_value() {
    run_test(async |mut launcher| {
        let (machines, processes) = launcher.create_cluster().await;
        create_streams(&processes[0], 0..STREAM_COUNT).await;
        sleep(Duration::from_secs(2)).await;
        drop(processes);
        launcher.lifecycle.retention = SHORT_RETENTION;
        let processes = [1, 2].map(|id| launcher.start_node(id, &machines[id as usize - 1]).unwrap());
        sleep(4 * SHORT_RETENTION).await;
        check_streams(&processes[0], STREAM_COUNT).await;

        let _last_process = launcher.start_node(3, &machines[2]).unwrap();
        sleep(2 * SHORT_RETENTION).await;
        check_streams_absent(&processes[0], STREAM_COUNT).await;
    });
}

#[test]
fn ignore_short_retention_of_majority_after_upgrade() {
    run_test(async |mut launcher| {
        let (machines, processes) = launcher.create_cluster().await;
        create_streams(&processes[0], 0..STREAM_COUNT).await;
        sleep(Duration::from_secs(2)).await;
        drop(processes);
        machines.iter().for_each(|machine| machine.disk.remove_file("retention").unwrap());
        let retention = std::mem::replace(&mut launcher.lifecycle.retention, SHORT_RETENTION);
        let processes = [1, 2].map(|id| launcher.start_node(id, &machines[id as usize - 1]).unwrap());
        sleep(4 * SHORT_RETENTION).await;
        launcher.lifecycle.retention = retention;
        let _last_process = launcher.start_node(3, &machines[2]).unwrap();
        sleep(2 * SHORT_RETENTION).await;
        check_streams(&processes[0], STREAM_COUNT).await;
    });
}

#[test]
fn expire_streams_after_upgrade_beside_dead_member() {
    run_test(async |mut launcher| {
        launcher.tuning.planner.repair_timeout = SHORT_RETENTION;
        launcher.lifecycle.retention = SHORT_RETENTION;
        let (machines, processes) = launcher.create_cluster().await;
        sleep(Duration::from_secs(2)).await;
        drop(processes);
        machines.iter().for_each(|machine| machine.disk.remove_file("retention").unwrap());
        let processes = [1, 2].map(|id| launcher.start_node(id, &machines[id as usize - 1]).unwrap());
        create_streams(&processes[0], 0..STREAM_COUNT).await;
        sleep(4 * SHORT_RETENTION).await;
        check_streams_absent(&processes[0], STREAM_COUNT).await;
    });
}
