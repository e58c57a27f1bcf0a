//! A copy that votes in some groups must not replace what its peers know about the original.

use std::time::Duration;

use tailwater_types::NodeId;
use tokio::time::sleep;

use crate::cluster::run_test;
use crate::identity::snapshot_to_new_machine;
use crate::membership::grow_cluster;
use crate::{build_name, create_streams};

/// The copy is later than the last publication. One of its groups lacks a leader, so its replica stays unverified.
/// A copy that reaches an observer at its start sends no position at all, so one case starts isolated.
#[test]
fn refuse_to_trust_copy_that_has_rejoined_other_groups() {
    for (is_latest, starts_isolated) in [(false, false), (false, true), (true, false)] {
        run_test(async |mut launcher| {
            let (machines, mut processes) = grow_cluster(&mut launcher, 5).await;
            let map = processes[&1].node.get_cluster_map().unwrap();
            let voters = &map.get_group(build_name(40).get_group(8)).voters;
            let [copied_id, stopped_id, lagging_id] = [0, 1, 2].map(|index| voters[index].0);
            let original = &machines[copied_id as usize - 1];
            let copy = snapshot_to_new_machine(original);
            processes.remove(&lagging_id);
            create_streams(&processes[&copied_id], 40..41).await;
            sleep(Duration::from_millis(200)).await;
            processes.retain(|id, _| ![copied_id, stopped_id].contains(id));

            let lagging = launcher.start_node(lagging_id, &machines[lagging_id as usize - 1]).unwrap();
            let machine = if is_latest { snapshot_to_new_machine(original) } else { copy };
            let peer_network = starts_isolated.then(|| launcher.switch_to_new_network());
            let process = launcher.start_node(copied_id, &machine).unwrap();
            if let Some(peer_network) = peer_network {
                sleep(Duration::from_secs(3)).await;
                peer_network.route_address(&process);
                processes.values().chain([&lagging]).for_each(|peer| launcher.network.route_address(peer));
            }
            sleep(Duration::from_secs(8)).await;
            assert!(process.node.list_group_statuses().await.iter().any(|status| status.has_live_leader));
            match process.node.trust_disk(NodeId(copied_id), false).await {
                Ok(_) => assert!(is_latest),
                Err(error) => {
                    assert!(!is_latest && error.to_string().contains("a peer has heard"), "{error}")
                }
            }
        });
    }
}
