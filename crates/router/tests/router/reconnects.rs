//! The order and the rate in which a node ends its tails.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use tailwater_router::{TICK_INTERVAL, Tail, TailPolicy};
use tailwater_types::{Message, NodeId, NodeRoute, ReadStart, RouteMap, StreamOffset, TailEvent};

use crate::harness::*;
use crate::tails::open_tails;

const TICKS_PER_SECOND: usize = 1000 / TICK_INTERVAL.as_millis() as usize;

/// Readers that behave as responses do: each asks for a reconnection whenever it has nothing to send.
struct Readers {
    harness: Harness,
    /// By stream ID, which starts at 1.
    tails: BTreeMap<u64, Task<Tail>>,
    /// The number of tails for which each reader asks.
    tail_count: usize,
}

impl Readers {
    fn open(mut harness: Harness, count: u64) -> Self {
        let open_tail = |id| {
            (
                id,
                open_tails(&mut harness, &format!("s{id}"), &build_info(id, StreamOffset::ZERO), 1).remove(0),
            )
        };
        let tails = (1..=count).map(open_tail).collect();
        harness.advance_time(2_000);
        Self { harness, tails, tail_count: 1 }
    }

    fn append_byte(&self, id: u64) {
        let offset = self.tails[&id].inner.get_unread_range().end;
        let event = TailEvent::Appended { offset, data: "a".into(), close_reason: None };
        self.harness.deliver_message(NODES[0], build_push(GROUP, id, event));
    }

    /// Polls the woken readers, and returns the stream IDs of those that have ended.
    fn poll_readers(&mut self) -> Vec<u64> {
        let poll_response = |tail: &mut Tail, context: &mut std::task::Context<'_>| {
            while tail.poll_next(context).is_ready() {}
            if tail.claim_reconnect(self.tail_count) { Poll::Ready(()) } else { Poll::Pending }
        };
        self.tails
            .extract_if(.., |_, tail| tail.poll_with(poll_response).is_some())
            .map(|(id, _)| id)
            .collect()
    }

    fn run_tick(&mut self, policy: TailPolicy) -> Vec<u64> {
        self.harness.router.set_tail_policy(policy);
        self.harness.advance_time(TICK_INTERVAL.as_millis() as u64);
        self.poll_readers()
    }

    /// Returns the number of readers that end in each second until `deadline_seconds`.
    fn count_endings(&mut self, deadline_seconds: usize) -> Vec<usize> {
        let remaining_times =
            (0..deadline_seconds * TICKS_PER_SECOND).rev().map(|tick| TICK_INTERVAL * tick as u32);
        let counts: Vec<_> = remaining_times
            .map(|remaining_time| self.run_tick(TailPolicy::EndAll { remaining_time }).len())
            .collect();
        counts.chunks(TICKS_PER_SECOND).map(|counts| counts.iter().sum()).collect()
    }
}

const DISTANT_DEADLINE: TailPolicy = TailPolicy::EndAll { remaining_time: Duration::from_secs(60) };

#[test]
fn end_tails_at_an_even_rate_until_the_deadline() {
    let mut readers = Readers::open(Harness::new(), 6_000);
    let counts = readers.count_endings(3);
    assert!(counts.iter().all(|count| (1_800..=2_200).contains(count)), "{counts:?}");
    assert!(readers.tails.len() <= 200, "{} tails remain", readers.tails.len());
}

#[test]
fn keep_the_lowest_rate_before_a_distant_deadline() {
    let counts = Readers::open(Harness::new(), 7_000).count_endings(7);
    assert!(counts[..4].iter().all(|count| (1_450..=1_650).contains(count)), "{counts:?}");
}

#[test]
fn resubscribe_more_slowly_while_stopping() {
    for (tail_count, expected_count) in [(1_000, 400), (60_000, 600)] {
        let Readers { mut harness, tails: _tails, .. } = Readers::open(Harness::new(), tail_count);
        harness.router.set_tail_policy(DISTANT_DEADLINE);
        harness.advance_time(20);
        harness.deliver_message(NODES[0], Message::SubscriptionsLost { group: GROUP });
        assert_eq!((0..100).flat_map(|_| harness.take_requests()).count(), expected_count);
    }
}

#[test]
fn end_few_tails_long_before_the_deadline() {
    assert_eq!(Readers::open(Harness::new(), 1_000).count_endings(3), [1_000, 0, 0]);
}

#[test]
fn charge_a_response_for_all_its_tails() {
    let mut readers = Readers { tail_count: 500, ..Readers::open(Harness::new(), 100) };
    assert_eq!(readers.count_endings(3), [4, 3, 3]);
}

#[test]
fn end_recently_active_tails_first() {
    let mut readers = Readers::open(Harness::new(), 1_000);
    [1, 500, 1_000].into_iter().for_each(|id| readers.append_byte(id));
    assert!(readers.poll_readers().is_empty());
    readers.harness.advance_time(5_000);
    let ended_ids = readers.run_tick(DISTANT_DEADLINE);
    assert!(
        ended_ids.len() < 200 && [1, 500, 1_000].iter().all(|id| ended_ids.contains(id)),
        "{ended_ids:?}"
    );
}

#[test]
fn end_tail_that_becomes_active_although_idle_ones_have_taken_all_permits() {
    let mut readers = Readers::open(Harness::new(), 1_000);
    readers.run_tick(DISTANT_DEADLINE);
    assert!(!readers.tails[&2].inner.claim_reconnect(1));
    readers.append_byte(1);
    assert_eq!(readers.poll_readers(), [1]);
}

#[test]
fn keep_idle_tails_of_an_ejected_node_and_pace_active_ones() {
    let mut readers = Readers::open(Harness::new(), 1_000);
    assert!((0..TICKS_PER_SECOND).all(|_| readers.run_tick(TailPolicy::EndActive).is_empty()));
    assert!(
        !readers.tails.values().any(|tail| tail.inner.claim_reconnect(1)),
        "a heartbeat has ended a tail"
    );
    (1..=1_000).for_each(|id| readers.append_byte(id));
    assert!((200..=250).contains(&readers.poll_readers().len()));
    assert!(readers.tails.values().all(|tail| tail.inner.get_offset() == StreamOffset(1)));
}

#[test]
fn refuse_new_tail_soon_on_a_cut_off_node() {
    let mut harness = Harness::new();
    harness.responsive_nodes.clear();
    harness.router.set_tail_policy(TailPolicy::EndAll { remaining_time: Duration::ZERO });
    let mut join = Task::new(harness.router.open_tail(build_name("s"), ReadStart::Tail));
    assert!(join.poll_output().is_none());
    harness.advance_time(2_500);
    assert!(matches!(join.poll_output(), Some(Err(_))));
}

fn set_ready_nodes(harness: &Harness, ready_count: u32) {
    let build_node = |index| {
        let is_ready = index < ready_count;
        (
            NodeId(100 + index),
            NodeRoute { url: "".into(), zone: "".into(), is_ready, is_draining: false, peers: [].into() },
        )
    };
    harness.router.set_route_map(Arc::new(RouteMap {
        nodes: (0..48).map(build_node).collect(),
        ..RouteMap::default()
    }));
}

#[test]
fn rotate_tails_slowly_once_a_zone_has_returned() {
    for (ready_count, expected_counts) in [(32, 200..=250), (47, 0..=0)] {
        let harness = Harness::new();
        set_ready_nodes(&harness, ready_count);
        let mut readers = Readers::open(harness, 1_000);
        let send_heartbeats = |readers: &mut Readers| {
            readers.run_tick(TailPolicy::Keep);
            readers.tails.extract_if(.., |_, tail| tail.inner.claim_rotation(1)).count()
        };
        set_ready_nodes(&readers.harness, 48);
        assert_eq!(send_heartbeats(&mut readers), 0, "a young tail has rotated");
        set_ready_nodes(&readers.harness, ready_count);
        readers.harness.advance_time(60_000);
        assert_eq!(send_heartbeats(&mut readers), 0);
        set_ready_nodes(&readers.harness, 48);
        let count: usize = (0..TICKS_PER_SECOND).map(|_| send_heartbeats(&mut readers)).sum();
        assert!(expected_counts.contains(&count), "{count} rotations after {ready_count} ready nodes");
    }
}
