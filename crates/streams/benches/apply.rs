//! Measures the shard's cost of an append to a cached stream, of capturing and encoding it, and of the state checksum.
//!
//! Run with `cargo bench -p tailwater-streams --bench apply [-- STREAM_COUNT...]`.

use std::hint::black_box;
use std::time::{Duration, Instant};

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tailwater_streams::*;
use tailwater_types::*;
use tailwater_types::{LogIndex, Term, UnixMillis};

/// The allocator of the `tailwater` binary.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const GROUP_COUNT: u32 = 3072;
const APPEND_BYTES: usize = 300;
const APPENDS_PER_BATCH: usize = 100;
const APPENDS_PER_CHECKPOINT: usize = 800_000;
const CHECKPOINT_COUNT: usize = 3;
const POSITION: LogPosition = LogPosition { term: Term(1), index: LogIndex(1) };

fn build_record(stream_index: usize, operation: Operation) -> (GroupId, LogRecord) {
    let name = StreamName::parse(&format!("chat/{stream_index:035}")).unwrap();
    let group = name.get_group(GROUP_COUNT);
    let command = Command::Stream(StreamCommand { name, session: None, condition: None, operation });
    (
        group,
        LogRecord {
            time: QuorumTime { earliest: UnixMillis(1_800_000_000_000), spread_ms: 2 }.into(),
            command,
        },
    )
}

fn build_append(stream_index: usize, sequence: u64) -> (GroupId, LogRecord) {
    let append = Append {
        media_type: Some(MediaType::PlainText),
        data: vec![b'x'; APPEND_BYTES].into(),
        producer: Some(ProducerTuple { id: format!("{stream_index:036}").into(), epoch: 0, sequence }),
        stream_sequence: None,
        close: None,
    };
    build_record(stream_index, Operation::Append(append))
}

fn create_streams(stream_count: usize) -> StateMachines {
    let mut machines = StateMachines::new(MachineConfig { cache_budget_bytes: 1 << 30 });
    let header = GroupHeader { cluster_version: ClusterVersion::RELEASE_0_4, ..GroupHeader::default() };
    (0..GROUP_COUNT).for_each(|group| machines.open_group(GroupId(group), Some(header.clone())));
    for stream_index in 0..stream_count {
        let create = Create {
            writer_timeout_seconds: None,
            content_type: "text/plain".into(),
            expiry: Expiry::Retention,
            data: Bytes::new(),
            close: None,
        };
        let (group, record) = build_record(stream_index, Operation::Create(create));
        while machines.apply_record(group, POSITION, &record).is_err() {
            machines.take_row_loads().into_iter().for_each(|load| machines.complete_row_load(load, None));
        }
    }
    machines
}

fn measure_duration<T>(total: &mut Duration, work: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = work();
    *total += start.elapsed();
    result
}

/// Prints nanoseconds per append. The first checkpoint interval warms the allocator and is not counted.
fn measure_appends(stream_count: usize) {
    let mut machines = create_streams(stream_count);
    let mut random = StdRng::seed_from_u64(1);
    let mut sequences = vec![0; stream_count];
    let [mut apply, mut capture, mut finish, mut compare, mut encode] = [Duration::ZERO; 5];
    for checkpoint_index in 0..=CHECKPOINT_COUNT {
        if checkpoint_index == 1 {
            [apply, capture, finish, compare, encode] = [Duration::ZERO; 5];
        }
        for _ in 0..APPENDS_PER_CHECKPOINT / APPENDS_PER_BATCH {
            let batch = [(); APPENDS_PER_BATCH].map(|()| {
                let stream_index = random.random_range(0..stream_count);
                sequences[stream_index] += 1;
                build_append(stream_index, sequences[stream_index] - 1)
            });
            measure_duration(&mut apply, || {
                for (group, record) in &batch {
                    let applied = black_box(machines.apply_record(*group, POSITION, record).unwrap());
                    assert!(matches!(applied.event, Some((_, TailEvent::Appended { .. }))));
                }
            });
        }
        let groups = (0..GROUP_COUNT).map(GroupId);
        // The worst case: a node computes it at most in every second interval, and has half the dirty rows on average.
        measure_duration(&mut compare, || {
            groups.clone().for_each(|group| _ = black_box(machines.compute_state_checksum(group)))
        });
        let changes: Vec<_> = measure_duration(&mut capture, || {
            groups.clone().filter_map(|group| machines.capture_changes(group)).collect()
        });
        let fragments = changes.into_iter().flat_map(|changes| changes.encode().unwrap().fragments);
        let runs = fragments.flat_map(|fragment| fragment.runs);
        let byte_count: usize = measure_duration(&mut encode, || runs.map(|run| run.data.len()).sum());
        assert_eq!(byte_count, APPENDS_PER_CHECKPOINT * APPEND_BYTES);
        measure_duration(&mut finish, || groups.for_each(|group| machines.finish_checkpoint(group)));
    }
    let [apply, capture, finish, compare, encode] = [apply, capture, finish, compare, encode]
        .map(|total| total.as_nanos() / (CHECKPOINT_COUNT * APPENDS_PER_CHECKPOINT) as u128);
    let row_bytes = machines.get_cache_bytes() / stream_count;
    println!(
        "{stream_count:>7} streams: apply {apply} ns, capture {capture} ns, encode {encode} ns, finish {finish} ns, \
         checksum {compare} ns per append; {row_bytes} B per cached stream"
    );
}

fn main() {
    let mut stream_counts: Vec<usize> =
        std::env::args().filter_map(|argument| argument.parse().ok()).collect();
    if stream_counts.is_empty() {
        stream_counts = vec![100, 4_000, 40_000, 400_000];
    }
    stream_counts.into_iter().for_each(measure_appends);
}
