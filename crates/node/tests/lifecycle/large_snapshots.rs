//! Snapshots of a replica whose checkpoint holds many uncommitted bytes.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::timeout;

use crate::cluster::run_test;
use crate::failover::build_append;
use crate::old_rows::require_snapshots_for_node_3;
use crate::{build_name, create_streams};

#[test]
fn omit_uncommitted_entries_from_snapshot() {
    run_test(async |mut launcher| {
        let (machines, mut processes) = require_snapshots_for_node_3(&mut launcher).await;
        let router = processes[0].wait_for_router().await;
        launcher.add_faults(|faults| faults.hung_wal_nodes.extend([2]));
        let appends = (0..3).map(|_| router.submit_write(build_name(0), build_append(vec![0; 4 << 20])));
        timeout(Duration::from_secs(6), join_all(appends)).await.unwrap_err();
        processes.pop();

        let process = launcher.start_node(3, &machines[2]).unwrap();
        create_streams(&process, 40..80).await;
    });
}
