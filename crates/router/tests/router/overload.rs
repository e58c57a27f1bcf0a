//! Credit, fair queues and refusals.

use std::collections::VecDeque;
use std::pin::Pin;
use std::time::Duration;

use tailwater_router::{ClientClass, RouteError, UnavailableCause};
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
    let outcome = Outcome::Appended(build_acknowledgement(StreamOffset(1)));
    let feedback = LeaderFeedback { credit, commit_microseconds: 0 };
    harness.send_reply(request, Reply::Applied { outcome, index: LogIndex(1), feedback });
}

/// A leader that acknowledges 100 writes in each tick.
struct Overload {
    harness: Harness,
    /// The unfinished writes, with their names and start times.
    writes: Vec<(String, Duration, Task<Write>)>,
    requests: VecDeque<SentRequest>,
}

struct FinishedWrite {
    name: String,
    is_stored: bool,
    delay_ms: u128,
}

impl Overload {
    fn new() -> Self {
        let harness = Harness::with_config(GROUP_COUNT, 1 << 30, 1);
        Self { harness, writes: Vec::new(), requests: VecDeque::new() }
    }

    /// Offers one write to each of `names` in each tick, and returns the writes that finish.
    fn run_ticks(
        &mut self,
        tick_count: usize,
        names: impl Iterator<Item = String> + Clone,
    ) -> Vec<FinishedWrite> {
        let (harness, mut finished_writes) = (&mut self.harness, Vec::new());
        for _ in 0..tick_count {
            harness.advance_time(20);
            for name in names.clone() {
                assert!(!harness.router.sheds_write(&build_name(&name), ClientClass::Busy));
                let write = Task::new(start_write(harness, &name, 1));
                self.writes.push((name, harness.now, write));
            }
            self.requests.extend(harness.take_requests());
            for request in self.requests.drain(..self.requests.len().min(100)) {
                acknowledge_request(harness, &request);
            }
            self.writes.retain_mut(|(name, start_time, write)| {
                let Some(result) = write.poll_output() else { return true };
                assert!(matches!(result, Ok(_) | Err(RouteError::Unavailable(UnavailableCause::Overloaded))));
                let delay_ms = (harness.now - *start_time).as_millis();
                finished_writes.push(FinishedWrite {
                    name: name.clone(),
                    is_stored: result.is_ok(),
                    delay_ms,
                });
                false
            });
        }
        finished_writes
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
fn pass_bulk_writes_only_with_small_writes_to_other_groups() {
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
fn refuse_nothing_for_a_pause_of_the_leader() {
    let mut overload = Overload::new();
    overload.run_ticks(1, list_names(20 * WINDOW_SIZE));
    overload.harness.advance_time(2500);
    let writes = overload.run_ticks(300, list_names(0));
    assert!(writes.iter().all(|write| write.is_stored) && overload.writes.is_empty());
}

#[test]
fn refuse_only_lasting_excess_and_keep_leader_busy() {
    let mut overload = Overload::new();
    assert!(
        overload.run_ticks(100, list_names(200)).iter().all(|write| write.is_stored),
        "a burst of 2 s is refused"
    );
    overload.run_ticks(200, list_names(200));
    let (stored_writes, refused_writes): (Vec<_>, Vec<_>) =
        overload.run_ticks(820, list_names(200)).into_iter().partition(|write| write.is_stored);
    assert_eq!(stored_writes.len(), 820 * 100);
    assert!(refused_writes.len() > 800 * 100, "the queue grows");
    assert!(refused_writes.iter().all(|write| (2000..2300).contains(&write.delay_ms)));
    let mut stored_counts = std::collections::BTreeMap::<_, usize>::new();
    let mut stream_counts = std::collections::BTreeMap::<_, usize>::new();
    for write in stored_writes {
        assert!(write.delay_ms < 2300, "a stored write waited {} ms", write.delay_ms);
        *stream_counts.entry(write.name.clone()).or_default() += 1;
        *stored_counts.entry(build_name(&write.name).get_group(GROUP_COUNT)).or_default() += 1;
    }
    for name in list_names(200) {
        let stored_count = stored_counts[&build_name(&name).get_group(GROUP_COUNT)];
        assert!((810..1640).contains(&stored_count), "the group of {name} stored {stored_count} writes");
        assert!(stream_counts[&name] >= 150, "{name} stored {} writes", stream_counts[&name]);
    }

    overload.run_ticks(120, list_names(0));
    assert!(overload.writes.is_empty());
    assert!(
        overload.run_ticks(20, list_names(1000)).iter().all(|write| write.is_stored),
        "refusals have not ended"
    );
}

#[test]
fn neither_shed_nor_delay_quiet_client() {
    let mut overload = Overload::new();
    assert!(overload.run_ticks(300, list_names(200)).iter().any(|write| !write.is_stored));
    let harness = &mut overload.harness;
    assert!(list_names(200).all(|name| !harness.router.sheds_write(&build_name(&name), ClientClass::Quiet)));
    let _write =
        harness.router.submit_client_write(build_name("quiet"), Operation::Delete, ClientClass::Quiet);
    let is_quiet_write = |sent: &SentRequest| matches!(&sent.request, Request::Write(command) if command.name.as_str() == "quiet");
    assert!(harness.take_requests()[..2].iter().any(is_quiet_write));
}

#[test]
fn delay_and_refuse_only_the_hot_group() {
    let mut overload = Overload::new();
    let busy_group = build_name("busy").get_group(GROUP_COUNT);
    let quiet_names = list_names(20).filter(|name| build_name(name).get_group(GROUP_COUNT) != busy_group);
    let writes = overload.run_ticks(400, quiet_names.chain(std::iter::repeat_n("busy".to_owned(), 200)));
    assert!(writes.iter().all(|write| write.name == "busy" || (write.is_stored && write.delay_ms <= 120)));
    assert!(writes.iter().any(|write| !write.is_stored) && writes.iter().all(|write| write.delay_ms < 2400));
}

#[test]
fn keep_memory_for_quiet_clients() {
    let harness = Harness::with_config(GROUP_COUNT, 1 << 20, 1);
    let is_shed = |name: &String, class| harness.router.sheds_write(&build_name(name), class);
    let admitted_names = list_names(1000).take_while(|name| !is_shed(name, ClientClass::Busy));
    let writes: Vec<_> = admitted_names.map(|name| start_write(&harness, &name, 1)).collect();
    assert!(writes.len() < 700, "busy clients have taken the whole budget");
    assert!(!is_shed(&"quiet".into(), ClientClass::Quiet));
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
