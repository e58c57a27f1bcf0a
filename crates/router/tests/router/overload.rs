//! Credit, fair queues and refusals.

use std::collections::VecDeque;
use std::pin::Pin;
use std::time::Duration;

use tailwater_router::{ClientClass, RouteError, UnavailableCause, Writer};
use tailwater_types::*;
use tailwater_types::{LogIndex, StreamOffset};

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
    grant_credit(harness, request, WINDOW_SIZE as u16);
}

fn grant_credit(harness: &Harness, request: &SentRequest, credit: u16) {
    send_outcome(harness, request, Outcome::Appended, credit);
}

fn send_outcome(
    harness: &Harness,
    request: &SentRequest,
    build_outcome: fn(Acknowledgement) -> Outcome,
    credit: u16,
) {
    let outcome = build_outcome(build_acknowledgement(StreamOffset(1)));
    let feedback = LeaderFeedback { credit, commit_microseconds: 0 };
    harness.send_reply(request, Reply::Applied { outcome, index: LogIndex(1), feedback });
}

fn is_shed(harness: &Harness, name: &str, class: ClientClass) -> bool {
    harness.router.check_shedding(&build_name(name), class).is_some()
}

/// A leader that acknowledges 100 writes in each tick.
struct Overload {
    harness: Harness,
    /// The unfinished writes, with their names and start times.
    writes: Vec<(String, Duration, Task<Write>)>,
    finished_writes: Vec<FinishedWrite>,
    requests: VecDeque<SentRequest>,
    /// How many of each tick's answers are duplicates.
    duplicate_count: usize,
}

#[derive(Debug)]
struct FinishedWrite {
    name: String,
    is_stored: bool,
    delay_ms: u128,
}

impl Overload {
    fn new() -> Self {
        Self::with_budget(1 << 30)
    }

    fn with_budget(memory_budget_bytes: usize) -> Self {
        let harness = Harness::with_config(GROUP_COUNT, memory_budget_bytes, 1);
        Self {
            harness,
            writes: Vec::new(),
            finished_writes: Vec::new(),
            requests: VecDeque::new(),
            duplicate_count: 0,
        }
    }

    /// Offers one write to each of `names`, and returns which were admitted.
    fn run_tick(&mut self, names: impl Iterator<Item = String>) -> Vec<bool> {
        let harness = &mut self.harness;
        harness.advance_time(20);
        harness.router.set_wall_time(UnixMillis::from_duration(harness.now));
        let offer_write = |name: String| {
            let is_admitted = !is_shed(harness, &name, ClientClass::Busy);
            let write = is_admitted.then(|| Task::new(start_write(harness, &name, 1)));
            self.writes.extend(write.map(|write| (name, harness.now, write)));
            is_admitted
        };
        let admissions = names.map(offer_write).collect();
        self.requests.extend(harness.take_requests());
        for (index, request) in self.requests.drain(..self.requests.len().min(100)).enumerate() {
            let build_outcome =
                if index < self.duplicate_count { Outcome::Duplicate } else { Outcome::Appended };
            send_outcome(harness, &request, build_outcome, WINDOW_SIZE as u16);
        }
        self.writes.retain_mut(|(name, start_time, write)| {
            let Some(result) = write.poll_output() else { return true };
            assert!(matches!(result, Ok(_) | Err(RouteError::Unavailable(UnavailableCause::Overloaded))));
            let (name, delay_ms) = (name.clone(), (harness.now - *start_time).as_millis());
            self.finished_writes.push(FinishedWrite { name, is_stored: result.is_ok(), delay_ms });
            false
        });
        admissions
    }
}

fn list_names(count: usize) -> impl Iterator<Item = String> + Clone {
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
fn follow_the_granted_credit_after_leader_exhausts_its_budget() {
    let mut harness = Harness::new();
    harness.advance_time(20);
    let _writes = start_writes(&harness, 20 * WINDOW_SIZE);
    for request in harness.take_requests() {
        harness.send_reply(&request, Reply::Refused(Unavailability::Overloaded));
    }
    for (expected_count, credit) in [(16, 64), (64, 4096), (4096, 32), (32, 32)] {
        let requests = harness.take_requests();
        assert_eq!(requests.len(), expected_count);
        requests.iter().for_each(|request| grant_credit(&harness, request, credit));
    }
}

#[test]
fn send_low_rate_writes_while_busy_ones_hold_all_credit() {
    let mut harness = Harness::new();
    let _busy_writes = start_writes(&harness, 2 * WINDOW_SIZE);
    assert_eq!(harness.take_requests().len(), WINDOW_SIZE);
    let submit_write =
        |_| harness.router.submit_client_write(build_name("quiet"), Operation::Delete, ClientClass::LowRate);
    let _low_rate_writes: Vec<_> = (0..100).map(submit_write).collect();
    let messages = harness.take_messages();
    assert_eq!(messages.len(), usize::from(LeaderFeedback::MIN_CREDIT));
    assert!(
        messages.iter().all(|(_, message)| matches!(message, Message::Request { context, .. } if context.work_class == RequestClass::LowRateWrite))
    );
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
fn pass_bulk_writes_only_with_small_writes_to_other_streams() {
    let mut harness = Harness::with_config(GROUP_COUNT, 1 << 30, 1);
    let mut writes: Vec<_> = (0..3).map(|_| start_write(&harness, "busy", 1 << 20)).collect();
    writes.extend(["busy", "quiet"].map(|name| start_write(&harness, name, name.len())));
    let list_sizes = |requests: &[SentRequest]| -> Vec<_> {
        let get_size = |sent: &SentRequest| match &sent.request {
            Request::Write(command) => command.operation.get_byte_count(),
            other => panic!("expected a write: {other:?}"),
        };
        requests.iter().map(get_size).collect()
    };
    let requests = harness.take_requests();
    assert_eq!(list_sizes(&requests), [1 << 20, 1 << 20, "quiet".len()]);
    acknowledge_request(&harness, &requests[0]);
    assert_eq!(list_sizes(&harness.take_requests()), [1 << 20, "busy".len()]);
}

#[test]
fn limit_bulk_writes_in_flight_by_the_credit() {
    // Each write has 30 units.
    for (credit, expected_count) in
        [(LeaderFeedback::MIN_CREDIT, 2), (150, 10), (LeaderFeedback::MAX_CREDIT, 35)]
    {
        let mut harness = Harness::with_config(GROUP_COUNT, 1 << 30, 1);
        let _first_write = start_write(&harness, "first", 1);
        let requests = harness.take_requests();
        grant_credit(&harness, &requests[0], credit);
        let _writes: Vec<_> = list_names(50).map(|name| start_write(&harness, &name, 60_000)).collect();
        assert_eq!(harness.take_requests().len(), expected_count, "credit {credit}");
    }
}

#[test]
fn refuse_nothing_for_a_pause_of_the_leader() {
    let mut overload = Overload::new();
    assert!(!overload.run_tick(list_names(20 * WINDOW_SIZE)).contains(&false));
    overload.harness.advance_time(2500);
    assert!(list_names(100).all(|name| !is_shed(&overload.harness, &name, ClientClass::Busy)));
    (0..300).for_each(|_| drop(overload.run_tick(list_names(0))));
    assert!(overload.finished_writes.iter().all(|write| write.is_stored) && overload.writes.is_empty());
}

#[test]
fn refuse_admitted_writes_that_wait_too_long() {
    let mut overload = Overload::new();
    assert!(!overload.run_tick(list_names(15_000)).contains(&false));
    (0..120).for_each(|_| drop(overload.run_tick(list_names(0))));
    assert!(overload.writes.is_empty() && overload.finished_writes.iter().any(|write| !write.is_stored));
    for write in overload.finished_writes {
        assert!(write.delay_ms < 2300 && (write.is_stored || write.delay_ms >= 2000), "{write:?}");
    }
}

#[test]
fn shed_whole_streams_in_turn_and_keep_leader_busy() {
    let mut overload = Overload::new();
    for _ in 0..100 {
        assert_eq!(overload.run_tick(list_names(200)), [true; 200], "a burst of 2 s is shed");
    }
    assert!(overload.finished_writes.iter().all(|write| write.is_stored));
    (0..150).for_each(|_| drop(overload.run_tick(list_names(200))));
    overload.finished_writes.clear();
    let ticks: Vec<_> = (0..820).map(|_| overload.run_tick(list_names(200))).collect();
    assert!((WINDOW_SIZE..WINDOW_SIZE + 2000).contains(&overload.writes.len()));
    assert_eq!(overload.finished_writes.len(), 820 * 100);
    for write in &overload.finished_writes {
        assert!(write.is_stored && write.delay_ms < 2300, "{write:?}");
    }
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
fn keep_queue_short_while_clients_repeat_waiting_writes() {
    let mut overload = Overload { duplicate_count: 25, ..Overload::new() };
    (0..100).for_each(|_| drop(overload.run_tick(list_names(200))));
    overload.finished_writes.clear();
    // The duplicates end once the clients get their results in time.
    overload.duplicate_count = 0;
    (0..410).for_each(|_| drop(overload.run_tick(list_names(200))));
    assert_eq!(overload.finished_writes.len(), 410 * 100);
    for write in &overload.finished_writes {
        assert!(write.is_stored && write.delay_ms <= 200, "{write:?}");
    }
    assert!(overload.harness.router.has_client_timeouts());

    (0..100).for_each(|_| drop(overload.run_tick(list_names(0))));
    assert!(!overload.harness.router.has_client_timeouts());
}

#[test]
fn shed_nothing_for_duplicates_of_failover_or_without_queue() {
    let mut overload = Overload { duplicate_count: 100, ..Overload::new() };
    for _ in 0..100 {
        assert_eq!(overload.run_tick(list_names(100)), [true; 100]);
    }
    for tick in 0..60 {
        overload.duplicate_count = if tick < 20 { 100 } else { 0 };
        assert_eq!(overload.run_tick(list_names(200)), [true; 200]);
    }
}

#[test]
fn neither_shed_nor_delay_low_rate_client() {
    let mut overload = Overload::new();
    (0..200).for_each(|_| drop(overload.run_tick(list_names(200))));
    assert!(overload.run_tick(list_names(200)).contains(&false));
    let harness = &mut overload.harness;
    assert!(list_names(200).all(|name| !is_shed(harness, &name, ClientClass::LowRate)));
    let _write =
        harness.router.submit_client_write(build_name("quiet"), Operation::Delete, ClientClass::LowRate);
    let is_low_rate_write = |sent: &SentRequest| matches!(&sent.request, Request::Write(command) if command.name.as_str() == "quiet");
    assert!(harness.take_requests()[..2].iter().any(is_low_rate_write));
}

#[test]
fn give_a_busy_client_its_share_beside_one_with_many_more_streams() {
    let mut overload = Overload::new();
    (0..200).for_each(|_| drop(overload.run_tick(list_names(200))));
    let (router, writer) =
        (overload.harness.router.clone(), Writer { class: ClientClass::Busy, client_id: ClientId(1) });
    let mut writes = Vec::new();
    for tick in 0..200 {
        // These are 40% of the capacity, on 2% of the streams.
        for name in (0..40).map(|index| build_name(&format!("other{}", index % 4))) {
            assert_eq!(router.check_shedding(&name, writer), None, "tick {tick}");
            let write =
                router.submit_write_with_timeout(name, Operation::Delete, None, writer, Duration::MAX);
            writes.push((tick, Task::new(write)));
        }
        assert!(overload.run_tick(list_names(200)).contains(&false));
        writes.retain_mut(|(_, write)| {
            write.poll_output().inspect(|(result, _)| assert!(result.is_ok())).is_none()
        });
        assert!(writes.iter().all(|(start_tick, _)| tick - start_tick < 8), "tick {tick}");
    }
}

#[test]
fn shed_only_the_busy_group() {
    let mut overload = Overload::new();
    let busy_group = build_name("busy").get_group(GROUP_COUNT);
    let low_rate_names = list_names(20).filter(|name| build_name(name).get_group(GROUP_COUNT) != busy_group);
    let low_rate_names: Vec<_> = low_rate_names.collect();
    for _ in 0..400 {
        let names = low_rate_names.iter().cloned().chain(std::iter::repeat_n("busy".to_owned(), 200));
        let admissions = overload.run_tick(names);
        assert!(admissions[..low_rate_names.len()].iter().all(|is_admitted| *is_admitted));
    }
    assert!(overload.writes.len() < 2 * WINDOW_SIZE);
    for write in overload.finished_writes {
        assert!(
            write.is_stored && write.delay_ms <= if write.name == "busy" { 2380 } else { 120 },
            "{write:?}"
        );
    }
}

#[test]
fn shed_whole_streams_when_memory_fills_before_any_long_wait() {
    let mut overload = Overload::with_budget(4 << 20);
    (0..100).for_each(|_| drop(overload.run_tick(list_names(200))));
    let ticks: Vec<_> = (0..820).map(|_| overload.run_tick(list_names(200))).collect();
    for index in 0..200 {
        let admitted_count = ticks.iter().filter(|tick| tick[index]).count();
        assert!((200..620).contains(&admitted_count), "stream {index}: {admitted_count} of 820 writes");
    }
}

#[test]
fn admit_a_shed_stream_after_the_reported_delay() {
    let mut overload = Overload::new();
    (0..300).for_each(|_| drop(overload.run_tick(list_names(200))));
    let router = overload.harness.router.clone();
    let find_delay =
        |name: String| Some((router.check_shedding(&build_name(&name), ClientClass::Busy)?, name));
    let (delay, name) = list_names(200).filter_map(find_delay).max().unwrap();
    for _ in 0..delay.as_millis() / 20 + 1 {
        overload.run_tick(list_names(200));
    }
    assert!(!is_shed(&overload.harness, &name, ClientClass::Busy));
}

#[test]
fn keep_memory_for_low_rate_clients() {
    let harness = Harness::with_config(GROUP_COUNT, 1 << 20, 1);
    let admitted_names = list_names(1000).take_while(|name| !is_shed(&harness, name, ClientClass::Busy));
    let writes: Vec<_> = admitted_names.map(|name| start_write(&harness, &name, 1)).collect();
    assert!(writes.len() < 700, "busy clients have taken the whole budget");
    assert!(!is_shed(&harness, "quiet", ClientClass::LowRate));
}

#[test]
fn keep_memory_for_other_groups_when_one_fills_budget() {
    let harness = Harness::with_config(GROUP_COUNT, 1 << 20, 1);
    let mut writes = Vec::new();
    while !is_shed(&harness, "busy", ClientClass::Busy) {
        writes.push(start_write(&harness, "busy", 1));
        assert!(writes.len() < 700, "the group has taken the whole budget");
    }
    assert!(!is_shed(&harness, "quiet", ClientClass::Busy));
}

#[test]
fn share_little_page_memory_between_two_scans() {
    let mut harness = Harness::with_config(GROUP_COUNT, 1 << 20, 1);
    let start_read = |harness: &mut Harness| {
        let (name, start) = (build_name("s"), ReadStart::Beginning);
        let request = ReadRequest { name, start, max_bytes: u32::MAX, renews_ttl: false, subscribes: false };
        (Task::new(Box::pin(harness.router.submit_read(request))), harness.take_request())
    };
    let mut reads = VecDeque::from([start_read(&mut harness), start_read(&mut harness)]);
    for _ in 0..8 {
        let (mut read, request) = reads.pop_front().unwrap();
        harness.send_reply(&request, Reply::Read(Err(StreamError::NotFound)));
        assert!(read.poll_output().is_some());
        reads.push_back(start_read(&mut harness));
    }
    let page_sizes: Vec<_> = reads.iter().map(|(_, request)| request.get_read().max_bytes).collect();
    assert!(page_sizes.iter().all(|&byte_count| byte_count >= 128 << 10), "{page_sizes:?}");
}

/// Each replica keeps the outcomes from the lowest unfinished sequence number, which a queued write must not hold.
#[test]
fn number_session_requests_when_they_leave_the_queue() {
    let mut harness = Harness::new();
    let _writes = start_writes(&harness, WINDOW_SIZE);
    // Streams take turns, so the later write to "other" overtakes the second one to "deep".
    let _queued_writes = ["deep", "deep", "other"].map(|name| start_write(&harness, name, 1));
    harness.take_requests().iter().for_each(|request| acknowledge_request(&harness, request));
    let get_sequence = |sent: &SentRequest| match &sent.request {
        Request::Write(command) => command.session.unwrap().sequence,
        other => panic!("expected a write: {other:?}"),
    };
    let sequences: Vec<_> = harness.take_requests().iter().map(get_sequence).collect();
    assert!(sequences.len() == 3 && sequences.is_sorted(), "{sequences:?}");
}
