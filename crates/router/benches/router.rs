//! Measures the router's own time and memory, with a scripted leader and no network.
//!
//! Run with `cargo bench -p tailwater-router`.

use std::pin::Pin;
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

use tailwater_router::{RouterConfig, RouterHandle, TICK_INTERVAL, Tail};
use tailwater_types::*;
use tailwater_types::{LogIndex, StreamOffset};

const GROUP_COUNT: u32 = 3072;
const LEADER: NodeId = NodeId(1);
const PAYLOAD: Bytes = Bytes::from_static(&[b'x'; 300]);
const BATCH_SIZE: usize = 100;
const OPERATION_COUNT: usize = 2_000_000;
const IDLE_TAIL_COUNT: usize = 500_000;
const ACTIVE_STREAM_COUNT: usize = 10_000;

fn poll_future<F: Future + Unpin>(future: &mut F) -> Poll<F::Output> {
    Pin::new(future).poll(&mut Context::from_waker(Waker::noop()))
}

/// The stream named `n` has the ID `n + 1`.
fn build_name(index: usize) -> StreamName {
    StreamName::parse(&format!("{index:036}")).unwrap()
}

fn build_reply(request: Request) -> Reply {
    let Request::Read(read) = request else {
        return Reply::Applied {
            outcome: Outcome::Deleted,
            index: LogIndex(1),
            feedback: Default::default(),
        };
    };
    let info = StreamInfo {
        writer_timeout_seconds: None,
        lineage: tailwater_types::Lineage::EMPTY,
        stream_id: StreamId(read.name.as_str().parse::<u64>().unwrap() + 1),
        content_type: "text/plain".into(),
        start_offset: StreamOffset::ZERO,
        tail_offset: StreamOffset::ZERO,
        close_reason: None,
        expiry: Expiry::Retention,
    };
    Reply::Read(Ok(ReadPage { info, offset: StreamOffset::ZERO, data: Bytes::new() }))
}

fn answer_requests(router: &RouterHandle, outbox: &mut Vec<(NodeId, Message)>) {
    router.flush_output(outbox);
    for (node, message) in outbox.drain(..) {
        if let Message::Request { worker, request_id, request, .. } = message {
            router.receive_message(
                node,
                Message::Reply { worker, request_id, reply: Box::new(build_reply(*request)) },
                Duration::ZERO,
            );
        }
    }
}

fn print_time(label: &str, start_time: Instant, count: usize) {
    println!("{label}: {} ns", start_time.elapsed().as_nanos() / count as u128);
}

fn measure_writes(router: &RouterHandle, label: &str, producer: Option<ProducerTuple>) {
    let names: Vec<_> = (0..ACTIVE_STREAM_COUNT).map(build_name).collect();
    let append = Append { media_type: None, data: PAYLOAD, producer, stream_sequence: None, close: None };
    let (mut outbox, mut writes) = (Vec::new(), Vec::new());
    let start_time = Instant::now();
    for batch in names.chunks(BATCH_SIZE).cycle().take(OPERATION_COUNT / BATCH_SIZE) {
        writes.extend(
            batch.iter().map(|name| router.submit_write(name.clone(), Operation::Append(append.clone()))),
        );
        assert!(writes.iter_mut().all(|write| poll_future(write).is_pending()));
        answer_requests(router, &mut outbox);
        assert!(writes.drain(..).all(|mut write| matches!(poll_future(&mut write), Poll::Ready(Ok(_)))));
    }
    print_time(label, start_time, OPERATION_COUNT);
}

fn open_tail(router: &RouterHandle, index: usize) -> Tail {
    let mut join = router.open_tail(build_name(index), ReadStart::Tail);
    answer_requests(router, &mut Vec::new());
    let Poll::Ready(Ok(Ok(tail))) = poll_future(&mut join) else { panic!("tail {index} did not open") };
    tail
}

fn measure_pushes(router: &RouterHandle, tails: &mut [Tail]) {
    let groups: Vec<_> = (0..tails.len()).map(|index| build_name(index).get_group(GROUP_COUNT)).collect();
    let mut context = Context::from_waker(Waker::noop());
    let start_time = Instant::now();
    for index in (0..OPERATION_COUNT).map(|count| count * 7919 % ACTIVE_STREAM_COUNT) {
        let event =
            TailEvent::Appended { offset: tails[index].get_offset(), data: PAYLOAD, close_reason: None };
        let stream_id = StreamId(index as u64 + 1);
        let push = Message::Push { workers: WorkerSet(1), group: groups[index], stream_id, event };
        router.receive_message(LEADER, push, Duration::ZERO);
        assert!(tails[index].poll_next(&mut context).is_ready());
        assert!(tails[index].poll_next(&mut context).is_pending());
    }
    print_time("push and delivery to one reader", start_time, OPERATION_COUNT);
}

/// Returns zero on systems without `/proc`.
fn read_resident_bytes() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let kibibytes = status.lines().find_map(|line| line.strip_prefix("VmRSS:")?.split_whitespace().next());
    kibibytes.map_or(0, |number| number.parse::<usize>().unwrap() << 10)
}

fn main() {
    let router = RouterHandle::new(RouterConfig {
        node_id: NodeId(2),
        worker: 0,
        partitioning: GROUP_COUNT.into(),
        seed: 1,
        memory_budget_bytes: 256 << 20,
    });
    (0..GROUP_COUNT).for_each(|group| router.set_replicas(GroupId(group), &[LEADER]));
    measure_writes(
        &router,
        "write with a producer",
        Some(ProducerTuple { id: "p".into(), epoch: 0, sequence: 0 }),
    );
    measure_writes(&router, "write with a session", None);

    let initial_bytes = read_resident_bytes();
    let mut tails: Vec<_> = (0..IDLE_TAIL_COUNT).map(|index| open_tail(&router, index)).collect();
    println!(
        "idle tail on its own stream: {} bytes",
        (read_resident_bytes() - initial_bytes) / IDLE_TAIL_COUNT
    );

    let start_time = Instant::now();
    (1..=30).for_each(|count| router.handle_tick(TICK_INTERVAL * count));
    print_time("tick with idle tails", start_time, 30);
    measure_pushes(&router, &mut tails[..ACTIVE_STREAM_COUNT]);

    let start_time = Instant::now();
    router.handle_link_reset(LEADER, Duration::ZERO);
    print_time("link reset with all subscriptions", start_time, 1);

    let (start_time, mut outbox, mut flush_count) = (Instant::now(), Vec::new(), 0);
    while !outbox.iter().any(|(_, message)| matches!(message, Message::Request { .. })) {
        router.flush_output(&mut outbox);
        flush_count += 1;
    }
    print_time(&format!("each of {flush_count} flushes until the first probe"), start_time, flush_count);
}
