//! Links that a large message blocks, and one-way cuts.

use std::time::Duration;

use tailwater_node::MessageDispatcher;
use tailwater_types::NodeId;
use tokio::time::sleep;

use crate::cluster::{Launcher, Machine, Process, run_test, wait_until};
use crate::create_streams;

async fn count_campaigns(processes: &[Process]) -> u64 {
    let stats = futures::future::join_all(processes.iter().map(|process| process.node.get_stats())).await;
    stats.iter().flat_map(|stats| &stats.shards).map(|shard| shard.campaign_count).sum()
}

/// For 5 s, the receivers get no message of node 1, and their transport reports the bytes of an incomplete one.
#[test]
fn keep_leaders_and_paths_while_a_large_message_arrives() {
    for receiver_ids in [&[2][..], &[2, 3]] {
        run_test(async |mut launcher| {
            let (_machines, processes) = launcher.create_cluster().await;
            sleep(Duration::from_secs(15)).await;
            let campaign_count = count_campaigns(&processes).await;
            launcher.add_faults(|faults| faults.cut_links.extend(receiver_ids.iter().map(|&id| (1, id))));
            for _ in 0..40 {
                sleep(Duration::from_millis(125)).await;
                for &id in receiver_ids {
                    let mut dispatcher =
                        MessageDispatcher::new(processes[id as usize - 1].node.get_mailboxes().clone(), 0);
                    dispatcher.report_backlog(NodeId(1), true);
                    dispatcher.flush_batches();
                }
            }
            launcher.clear_faults();
            sleep(Duration::from_secs(2)).await;
            assert_eq!(count_campaigns(&processes).await, campaign_count, "{receiver_ids:?}");
        });
    }
}

/// One of two partly cut nodes reaches a quorum through relays, but two relays lie between it and some of the others.
#[test]
fn move_leaderships_to_the_directly_connected_majority() {
    let cases: [(&[(u32, u32)], _); 2] = [
        (&[(1, 3), (2, 3), (3, 4), (4, 3), (1, 5), (3, 5), (4, 5), (5, 2), (5, 4)], [1, 2, 4]),
        (&[(2, 5), (3, 5), (4, 5), (5, 1), (5, 2), (5, 4), (1, 3), (2, 1), (4, 1)], [2, 3, 4]),
    ];
    for (cuts, connected_ids) in cases {
        run_test(async |mut launcher| {
            launcher.seed_count = 5;
            let processes: Vec<_> =
                (1..=5).map(|id| launcher.start_node(id, &Machine::default()).unwrap()).collect();
            processes[0].node.initialize_cluster(16, Some(5)).await.unwrap();
            wait_until(async || processes[0].node.get_cluster_status().await.groups_available == 16).await;
            sleep(Duration::from_secs(15)).await;
            launcher.add_faults(|faults| faults.cut_links.extend(cuts));
            for id in connected_ids {
                create_streams(&processes[id - 1], 40 * id..40 * (id + 1)).await;
            }
        });
    }
}

/// The IDs of each zone are consecutive, so the eight nodes after node 1 all lie in one of the two separated zones.
#[test]
fn relay_through_third_zone_whose_nodes_have_distant_ids() {
    run_test(async |mut launcher| {
        let processes = create_large_cluster(&mut launcher).await;
        let cuts = (1..=2).flat_map(|left| (3..=10).flat_map(move |right| [(left, right), (right, left)]));
        launcher.add_faults(|faults| faults.cut_links.extend(cuts));
        create_streams(&processes[0], 0..200).await;
    });
}

const LARGE_NODE_COUNT: u32 = 24;

async fn create_large_cluster(launcher: &mut Launcher) -> Vec<Process> {
    launcher.seed_count = LARGE_NODE_COUNT;
    let processes: Vec<_> =
        (1..=LARGE_NODE_COUNT).map(|id| launcher.start_node(id, &Machine::default()).unwrap()).collect();
    processes[0].node.initialize_cluster(48, None).await.unwrap();
    wait_until(async || processes[0].node.get_cluster_status().await.groups_available == 48).await;
    sleep(Duration::from_secs(3)).await;
    launcher.network.used_links.lock().clear();
    sleep(Duration::from_secs(2)).await;
    processes
}

fn is_linked_to_all_nodes(launcher: &Launcher, id: u32) -> bool {
    let links = launcher.network.used_links.lock();
    (1..=LARGE_NODE_COUNT)
        .all(|peer| peer == id || links.contains(&(id, peer)) || links.contains(&(peer, id)))
}

/// Expected to fail: see journal/bugs/sockets-grow-with-cluster.md.
#[test]
#[should_panic(expected = "the coordinator has a link to every node")]
fn bound_links_of_idle_coordinator() {
    run_test(async |mut launcher| {
        let processes = create_large_cluster(&mut launcher).await;
        let coordinator = processes[0].node.get_cluster_status().await.coordinator.unwrap();
        assert!(!is_linked_to_all_nodes(&launcher, coordinator), "the coordinator has a link to every node");
    });
}

/// Expected to fail: see journal/bugs/sockets-grow-with-cluster.md.
#[test]
#[should_panic(expected = "unrouted requests open a link to every node")]
fn bound_links_of_node_with_unrouted_clients() {
    run_test(async |mut launcher| {
        let processes = create_large_cluster(&mut launcher).await;
        assert!(!is_linked_to_all_nodes(&launcher, LARGE_NODE_COUNT), "an idle node has too many links");
        create_streams(processes.last().unwrap(), 0..200).await;
        assert!(
            !is_linked_to_all_nodes(&launcher, LARGE_NODE_COUNT),
            "unrouted requests open a link to every node"
        );
    });
}
