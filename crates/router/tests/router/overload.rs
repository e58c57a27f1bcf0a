//! Windows and shedding.

use std::collections::VecDeque;
use std::pin::Pin;

use tailwater_router::{ClientClass, RouteError};
use tailwater_types::*;

use crate::harness::*;

const GROUP_COUNT: u32 = 64;
const WINDOW_SIZE: usize = 512;

type Write = Pin<Box<dyn Future<Output = Result<Outcome, RouteError>>>>;

fn start_write(harness: &Harness, name: &str, byte_count: usize) -> Write {
    Box::pin(harness.router.submit_write(build_name(name), build_append(vec![0; byte_count], Some(1))))
}

fn start_writes(harness: &Harness, count: usize) -> Vec<Write> {
    (0..count).map(|index| start_write(harness, &format!("s{index}"), 1)).collect()
}

fn acknowledge_request(harness: &Harness, request: &SentRequest) {
    let outcome = Outcome::Appended(build_acknowledgement(1));
    harness.send_reply(request, Reply::Applied { outcome, index: 1 });
}

/// A leader that acknowledges 100 writes in each tick, and clients that offer twice as many.
struct Overload {
    harness: Harness,
    /// Finished writes are dropped, as the gateway does.
    writes: VecDeque<Write>,
    requests: VecDeque<SentRequest>,
}

impl Overload {
    fn new() -> Self {
        let harness = Harness::with_config(GROUP_COUNT, 1 << 30, 1);
        Self { harness, writes: VecDeque::new(), requests: VecDeque::new() }
    }

    /// Offers one write to each of `names`, and returns which were admitted.
    fn run_tick(&mut self, names: impl Iterator<Item = String>) -> Vec<bool> {
        let harness = &mut self.harness;
        harness.advance_time(20);
        harness.router.set_wall_time(harness.now.as_millis() as u64);
        let offer_write = |name: String| {
            let is_admitted = !harness.router.sheds_write(&build_name(&name), ClientClass::Busy);
            self.writes.extend(is_admitted.then(|| start_write(harness, &name, 1)));
            is_admitted
        };
        let admissions = names.map(offer_write).collect();
        self.requests.extend(harness.take_requests());
        for request in self.requests.drain(..self.requests.len().min(100)) {
            acknowledge_request(harness, &request);
            self.writes.pop_front();
        }
        admissions
    }
}

fn list_names(count: usize) -> impl Iterator<Item = String> {
    (0..count).map(|index| format!("s{index}"))
}

#[test]
fn send_one_window_and_continue_in_order() {
    let mut harness = Harness::new();
    let mut writes = start_writes(&harness, WINDOW_SIZE + 4);
    let requests = harness.take_requests();
    assert_eq!(requests.len(), WINDOW_SIZE);
    let mut take_name = |reply: Reply, index: usize| {
        harness.send_reply(&requests[index], reply);
        let Request::Write(command) = harness.take_request().request else { panic!("expected a write") };
        command.name
    };
    drop(writes.remove(WINDOW_SIZE));
    assert_eq!(take_name(Reply::Refused(Unavailability::StorageUnavailable), 0), build_name("s513"));
    assert_eq!(take_name(Reply::Parked, 1), build_name("s514"));

    acknowledge_request(&harness, &requests[1]);
    assert!(matches!(Task::new(writes.remove(1)).poll_output(), Some(Ok(_))));
    assert!(harness.take_requests().is_empty(), "a parked write has left the window twice");
    harness.advance_time(600);
    assert_eq!(harness.take_requests().len(), 1, "unanswered writes stay in the window");
}

#[test]
fn restart_slowly_after_leader_exhausts_its_budget() {
    let mut harness = Harness::new();
    harness.advance_time(20);
    let _writes = start_writes(&harness, 2 * WINDOW_SIZE);
    for request in harness.take_requests() {
        harness.send_reply(&request, Reply::Refused(Unavailability::Overloaded));
    }
    assert!(harness.take_requests().is_empty());
    harness.advance_time(100);
    for expected_count in [16, 32, 64] {
        let requests = harness.take_requests();
        assert_eq!(requests.len(), expected_count);
        requests.iter().for_each(|request| acknowledge_request(&harness, request));
    }
}

#[test]
fn limit_bytes_in_flight() {
    let mut harness = Harness::new();
    let _writes: Vec<_> = (0..20).map(|_| start_write(&harness, "s", 1 << 20)).collect();
    assert_eq!(harness.take_requests().len(), 2);
}

#[test]
fn move_queued_writes_to_new_leader_in_order() {
    let mut harness = Harness::new();
    let _writes = start_writes(&harness, 2 * WINDOW_SIZE);
    harness.take_requests();
    harness.router.handle_link_reset(NODES[0], harness.now);
    harness.answer_probes(NODES[1]);
    for index in 0..2 {
        for (offset, request) in harness.take_requests().iter().enumerate() {
            let expected_name = build_name(&format!("s{}", index * WINDOW_SIZE + offset));
            assert!(matches!(&request.request, Request::Write(command) if command.name == expected_name));
            assert_eq!(request.node, NODES[1]);
            acknowledge_request(&harness, request);
        }
    }
    assert!(harness.take_requests().is_empty());
}

#[test]
fn shed_nothing_while_leader_is_stopped() {
    let mut harness = Harness::with_config(GROUP_COUNT, 1 << 30, 1);
    let _writes = start_writes(&harness, 20 * WINDOW_SIZE);
    harness.advance_time(2500);
    assert!(list_names(100).all(|name| !harness.router.sheds_write(&build_name(&name), ClientClass::Busy)));
}

#[test]
fn shed_whole_streams_in_turn_and_keep_leader_busy() {
    let mut overload = Overload::new();
    for _ in 0..50 {
        assert_eq!(overload.run_tick(list_names(200)), [true; 200], "a burst of 1 s is shed");
    }
    (0..200).for_each(|_| drop(overload.run_tick(list_names(200))));
    let ticks: Vec<_> = (0..820).map(|_| overload.run_tick(list_names(200))).collect();
    assert!((WINDOW_SIZE..WINDOW_SIZE + 2000).contains(&overload.writes.len()));
    for tick in &ticks {
        let admitted_count = tick.iter().filter(|is_admitted| **is_admitted).count();
        assert!((50..150).contains(&admitted_count), "shedding oscillates: {admitted_count} of 200 writes");
    }
    let mut change_count = 0;
    for index in 0..200 {
        let admitted_count = ticks.iter().filter(|tick| tick[index]).count();
        assert!((330..490).contains(&admitted_count), "stream {index}: {admitted_count} of 820 writes");
        change_count += ticks.windows(2).filter(|pair| pair[0][index] != pair[1][index]).count();
    }
    // Random refusals would give 410 changes for each stream.
    assert!(change_count < 200 * 30, "{change_count} changes between admission and refusal");

    (0..100).for_each(|_| drop(overload.run_tick(list_names(0))));
    for _ in 0..20 {
        assert_eq!(overload.run_tick(list_names(1000)), [true; 1000], "shedding has not ended");
    }
}

#[test]
fn neither_shed_nor_delay_quiet_client() {
    let mut overload = Overload::new();
    (0..200).for_each(|_| drop(overload.run_tick(list_names(200))));
    assert!(overload.run_tick(list_names(200)).contains(&false));
    let harness = &mut overload.harness;
    assert!(list_names(200).all(|name| !harness.router.sheds_write(&build_name(&name), ClientClass::Quiet)));
    let _write =
        harness.router.submit_client_write(build_name("quiet"), Operation::Delete, ClientClass::Quiet);
    let is_quiet_write = |sent: &SentRequest| matches!(&sent.request, Request::Write(command) if command.name.as_str() == "quiet");
    assert!(harness.take_requests()[..2].iter().any(is_quiet_write));
}

#[test]
fn shed_only_the_busy_group() {
    let mut overload = Overload::new();
    let busy_group = build_name("busy").get_group(GROUP_COUNT);
    let quiet_names = list_names(20).filter(|name| build_name(name).get_group(GROUP_COUNT) != busy_group);
    let quiet_names: Vec<_> = quiet_names.collect();
    for tick_index in 0..400 {
        let names = quiet_names.iter().cloned().chain(std::iter::repeat_n("busy".to_owned(), 200));
        let admissions = overload.run_tick(names);
        assert!(tick_index < 200 || admissions[..quiet_names.len()].iter().all(|is_admitted| *is_admitted));
    }
    assert!(overload.writes.len() < 2 * WINDOW_SIZE);
}

#[test]
fn keep_memory_for_other_groups_when_one_fills_budget() {
    let harness = Harness::with_config(GROUP_COUNT, 1 << 20, 1);
    let mut writes = Vec::new();
    while !harness.router.sheds_write(&build_name("busy"), ClientClass::Busy) {
        writes.push(start_write(&harness, "busy", 1));
        assert!(writes.len() < 700, "the group has taken the whole budget");
    }
    assert!(!harness.router.sheds_write(&build_name("quiet"), ClientClass::Busy));
}
