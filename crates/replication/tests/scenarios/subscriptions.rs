//! A router must learn of every subscription that a leader holds or ends for it.

use tailwater_replication::{Job, StoredReadFailure};
use tailwater_types::{Message, TailEvent};

use crate::cluster::{GROUP, TestCluster, build_read};

fn list_pushed_events(cluster: &TestCluster, destination: u32) -> Vec<&TailEvent> {
    let packets = cluster.router_inbox.iter().filter(|packet| packet.destination == destination);
    packets
        .filter_map(
            |packet| if let Message::Push { event, .. } = &packet.message { Some(event) } else { None },
        )
        .collect()
}

/// Bug 14: the new process ignores the reply, and unsubscribes only on a push.
#[test]
fn push_to_subscriber_that_restarted_while_its_read_waited() {
    let mut cluster = TestCluster::create();
    cluster.delay_packets(|packet| matches!(packet.message, Message::Raft { .. }));
    let request_id = cluster.send_request(3, 1, build_read("stream", true));
    assert_eq!(cluster.find_reply(request_id), None);
    cluster.restart_node(3);
    cluster.heal_network();
    assert_eq!(cluster[1].shard.get_stats().subscription_count, 1);
    assert_eq!(list_pushed_events(&cluster, 3).len(), 1);
}

/// Bug 20: after a switch to a relay, an `Unsubscribe` can arrive after a newer subscribing read.
#[test]
fn report_unsubscribe_that_takes_effect() {
    let mut cluster = TestCluster::create();
    let stream_id = cluster.read_stream(1, true).info.stream_id;
    for _ in 0..2 {
        cluster.send_message(
            1,
            1,
            Message::Unsubscribe { group: GROUP, worker: 0, stream_id, last_request_id: 0 },
        );
    }
    assert_eq!(list_pushed_events(&cluster, 1), [&TailEvent::Unsubscribed]);
}

/// Bug 9: the refusal does not tell the router that it has subscribed.
#[test]
fn push_to_subscriber_whose_stored_read_fails() {
    let mut cluster = TestCluster::create();
    cluster.append_bytes(1, 0, 10);
    (0..2).for_each(|sequence| {
        cluster.append_bytes(1, sequence + 1, 10);
        cluster[1].run_checkpoint();
    });
    cluster.send_request(3, 1, build_read("stream", true));
    let Some(Job::ReadStored { ticket, .. }) = cluster[1].jobs.pop() else {
        panic!("the read started no job")
    };
    cluster[1].shard.complete_stored_read(ticket, Err(StoredReadFailure::Unavailable));
    cluster.heal_network();
    assert_eq!(list_pushed_events(&cluster, 3).len(), 1);
}
