//! Links that a large message blocks, and one-way cuts.

use std::time::Duration;

use tailwater_node::Dispatcher;
use tailwater_types::NodeId;
use tokio::time::sleep;

use crate::cluster::{Machine, Process, run_test, wait_until};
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
                        Dispatcher::new(processes[id as usize - 1].node.get_mailboxes().clone(), 0);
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
