//! Links that are slow, but lose nothing.

use std::time::Duration;

use tailwater_replication::NodeCondition;
use tailwater_types::{Fitness, Reply};

use crate::catch_up::create_cluster_with_fetching_follower;
use crate::cluster::{TestCluster, build_append, build_read};

/// Node 1 gets its messages every 600 ms, so it stays in contact, and each transfer times out.
#[test]
fn resign_when_acknowledgements_are_too_late_for_a_transfer() {
    let mut cluster = TestCluster::create();
    cluster.advance_time(Duration::from_secs(1));
    for sequence in 0..20 {
        if cluster.find_leader(&[2, 3]).is_some() {
            return;
        }
        cluster.delay_packets(|packet| packet.destination == 1);
        cluster.send_request(1, 1, build_append(sequence, 10));
        cluster[1].shard.set_condition(NodeCondition { fitness: Fitness::Degraded, ..Default::default() });
        cluster.advance_time(Duration::from_millis(600));
        cluster.heal_network();
        // The next transfer starts with an entry whose acknowledgement is late again.
        cluster.delay_packets(|packet| packet.destination == 1);
        cluster.send_request(1, 1, build_append(sequence, 10));
        cluster.advance_time(Duration::from_millis(400));
    }
    panic!("node 1 still leads after 20 s");
}

#[test]
fn shrink_pages_while_their_link_has_a_queue() {
    let mut cluster = TestCluster::create();
    cluster.append_bytes(1, 0, 1 << 20);
    let mut read_page_bytes = |queued_bytes: Option<usize>| {
        queued_bytes.inspect(|&byte_count| cluster[1].shard.update_send_queues(|_| byte_count));
        let request_id = cluster.send_request(2, 1, build_read("stream", false));
        let Some(Reply::Read(Ok(page))) = cluster.find_reply(request_id) else {
            panic!("the read has no page")
        };
        page.data.len()
    };
    let burst_bytes: usize = (0..100).map(|_| read_page_bytes(None)).sum();
    assert!(burst_bytes < 5 << 20, "100 pages have {burst_bytes} bytes");
    assert_eq!([Some(5 << 20), Some(0)].map(read_page_bytes), [8 << 10, 1 << 20]);
}

#[test]
fn report_writes_to_group_whose_follower_needs_a_snapshot() {
    let mut cluster = create_cluster_with_fetching_follower(&[1]);
    assert_eq!(cluster[1].shard.get_health().lagging_write_rate, 0);
    cluster.send_request(1, 1, build_append(16, 10_000));
    assert!((10_000..10_500).contains(&cluster[1].shard.get_health().lagging_write_rate));
}
