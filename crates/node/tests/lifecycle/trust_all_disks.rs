//! `cluster trust-disk --all`.

use std::time::Duration;

use tailwater_node::TrustDiskError;
use tailwater_types::{ClusterVersion, NodeId, VersionRange};
use tokio::time::{Instant, sleep};

use crate::check_streams;
use crate::cluster::{run_test, wait_until};
use crate::identity::snapshot_to_new_machine;
use crate::membership::grow_cluster;
use crate::ownership::disconnect_store;

const VERSION_RANGES: [VersionRange; 2] = [
    VersionRange::SUPPORTED,
    VersionRange { newest: ClusterVersion::RELEASE_0_4_REPAIRS, ..VersionRange::SUPPORTED },
];

/// The clock is simulated. A call to node 1 times out after 2 s, and a query of a node's observers after 1 s.
#[test]
fn wait_once_for_dead_machine_after_power_loss() {
    for versions in VERSION_RANGES {
        run_test(async |mut launcher| {
            launcher.tuning.supported_versions = versions;
            let (machines, mut processes) = grow_cluster(&mut launcher, 6).await;
            processes.retain(|&id, _| id == 1);
            launcher.add_faults(|faults| {
                faults.paused_nodes.insert(1);
                faults.hung_control_nodes.insert(1);
            });
            for (id, machine) in (1..).zip(&machines).skip(1) {
                machine.marker.clear_position();
                processes.insert(id, launcher.start_node(id, machine).unwrap());
            }
            sleep(Duration::from_secs(10)).await;

            let start_time = Instant::now();
            let results = processes[&3].node.trust_disks(&[2, 3, 4, 5, 6, 9].map(NodeId), false).await;
            assert!(start_time.elapsed() < Duration::from_secs(4), "took {:?}", start_time.elapsed());
            assert!(
                matches!(
                    results[..],
                    [Ok(_), Ok(_), Ok(_), Ok(_), Ok(_), Err(TrustDiskError::UnknownNode(NodeId(9)))]
                ),
                "{results:?}"
            );
            check_streams(&processes[&3], 40).await;
        });
    }
}

/// The bucket is down, so only the logs of node 3 show that node 2 has run on another disk.
#[test]
fn refuse_only_the_disk_that_a_peer_knows_as_superseded() {
    for versions in VERSION_RANGES {
        run_test(async |mut launcher| {
            launcher.tuning.supported_versions = versions;
            let (machines, mut processes) = launcher.create_cluster().await;
            drop(processes.remove(1));
            processes.push(launcher.start_node(2, &snapshot_to_new_machine(&machines[1])).unwrap());
            wait_until(async || processes[2].is_ready().await).await;
            sleep(Duration::from_secs(2)).await;
            drop(processes);
            disconnect_store(&mut launcher);
            machines[1].marker.clear_position();
            launcher.add_faults(|faults| faults.cut_links.extend([(2, 3), (3, 2)]));
            let processes = [2, 3].map(|id| launcher.start_node(id, &machines[id as usize - 1]).unwrap());
            for process in &processes {
                process.wait_for_router().await;
            }
            let results = processes[0].node.trust_disks(&[2, 3].map(NodeId), true).await;
            assert!(
                matches!(&results[..], [Err(TrustDiskError::Superseded(_, cause)), Ok(_)] if cause.contains("a later generation")),
                "{results:?}"
            );
        });
    }
}
