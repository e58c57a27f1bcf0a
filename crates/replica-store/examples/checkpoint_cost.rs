//! Measures checkpoints, hot reads and recovery on a real disk, with chat-like traffic in all groups.
//!
//! Usage: `checkpoint_cost PARENT_DIRECTORY APPENDS_PER_CHECKPOINT CHECKPOINT_COUNT CHECKPOINTS_PER_SEGMENT`.
//! A segment's object is committed in the checkpoint that seals it. Compaction runs between checkpoints.
//! The environment variable `COMPRESSION_LEVEL` overrides the zstd level.

use std::error::Error;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tailwater_replica_store::{Checkpoint, GroupAction, GroupCheckpoint, ReplicaStore, StoreConfig};
use tailwater_storage::{LocalDisk, LsmConfig, LsmRowStore, RowStore};
use tailwater_streams::{GroupChanges, GroupHeader};
use tailwater_types::{
    Bytes, Fragment, GroupId, LogIndex, ReceiptRun, SegmentId, StreamId, StreamName, StreamOffset, StreamRun,
    UnixMillis,
};

type Result<T> = std::result::Result<T, Box<dyn Error>>;

const GROUP_COUNT: u64 = 3072;
const APPEND_BYTES: u64 = 300;
const APPENDS_PER_RUN: u64 = 10;
const RUN_BYTES: u64 = APPEND_BYTES * APPENDS_PER_RUN;
/// A stream is written in this many consecutive checkpoints.
const RUNS_PER_STREAM: u64 = 10;
const READ_COUNT: usize = 5000;

struct Workload {
    /// Random words with a skewed distribution.
    text: Bytes,
    runs_per_group: u64,
    checkpoints_per_segment: u64,
}

impl Workload {
    fn new(append_count: u64, checkpoints_per_segment: u64) -> Self {
        let mut random = StdRng::seed_from_u64(1);
        let mut build_word =
            |_| (0..random.random_range(2..9)).map(|_| random.random_range(b'a'..=b'z')).collect();
        let words: Vec<Vec<u8>> = (0..4096).map(&mut build_word).collect();
        let mut text = Vec::new();
        while text.len() < 16 << 20 {
            text.extend(&words[4096f64.powf(random.random()) as usize - 1]);
            text.push(b' ');
        }
        let runs_per_group = (append_count / APPENDS_PER_RUN / GROUP_COUNT).max(1);
        Self { text: text.into(), runs_per_group, checkpoints_per_segment }
    }

    /// Groups seal at evenly spread times.
    fn get_segment(&self, group: u64, step: u64) -> SegmentId {
        SegmentId((step + group % self.checkpoints_per_segment) / self.checkpoints_per_segment)
    }

    fn build_run(&self, group: u64, step: u64, index: u64) -> Result<StreamRun> {
        let stream = 1 + step / RUNS_PER_STREAM * self.runs_per_group + index;
        let start_offset = step % RUNS_PER_STREAM * RUN_BYTES;
        let text_offset =
            (((step * GROUP_COUNT + group) * self.runs_per_group + index) * RUN_BYTES) as usize % (15 << 20);
        let end_offsets =
            (1..=APPENDS_PER_RUN).map(|count| StreamOffset(start_offset + count * APPEND_BYTES)).collect();
        let first_sequence = start_offset / APPEND_BYTES;
        Ok(StreamRun {
            stream_id: StreamId(stream),
            name: StreamName::parse(&format!("conversation/{group:04}/{stream:016}"))?,
            start_offset: StreamOffset(start_offset),
            data: self.text.slice(text_offset..text_offset + RUN_BYTES as usize),
            receipts: vec![ReceiptRun {
                producer_id: "producer".into(),
                epoch: 0,
                first_sequence,
                end_offsets,
            }],
            descriptor: self.text.slice(..16),
        })
    }

    fn build_group_checkpoint(&self, group: u64, step: u64) -> Result<GroupCheckpoint> {
        let runs: Vec<_> = (0..self.runs_per_group)
            .map(|index| self.build_run(group, step, index))
            .collect::<Result<_>>()?;
        let rows =
            runs.iter().map(|run| (Bytes::from(run.name.to_string()), Some(run.data.slice(..120)))).collect();
        let segment_id = self.get_segment(group, step);
        let header = GroupHeader {
            open_segment: segment_id,
            first_uncommitted_segment: segment_id,
            ..Default::default()
        };
        let changes = GroupChanges { header, rows, fragments: vec![Fragment { segment_id, runs }] };
        let (group, raft_state) = (GroupId(group as u32), changes.fragments[0].runs[0].data.slice(..48));
        Ok(GroupCheckpoint {
            group,
            raft_state,
            applied_index: LogIndex::ZERO,
            action: GroupAction::Update(Some(changes)),
        })
    }
}

fn open_store(directory: &Path) -> Result<(Arc<ReplicaStore>, Arc<LsmRowStore>)> {
    let disk = Arc::new(LocalDisk::open(directory)?);
    let rows = Arc::new(LsmRowStore::open(
        directory.join("rows"),
        LsmConfig { cache_bytes: 32 << 20, ..LsmConfig::default() },
    )?);
    let mut config = StoreConfig { hot_retention: Duration::ZERO, ..StoreConfig::default() };
    if let Ok(level) = std::env::var("COMPRESSION_LEVEL") {
        config.compression_level = level.parse()?;
    }
    Ok((ReplicaStore::open(disk, rows.clone(), config)?.0, rows))
}

/// Returns the calling thread's CPU time.
fn get_cpu_time() -> Result<Duration> {
    let text = std::fs::read_to_string("/proc/thread-self/schedstat")?;
    Ok(Duration::from_nanos(text.split(' ').next().unwrap_or_default().parse()?))
}

fn print_percentiles(label: &str, mut samples: Vec<Duration>) {
    samples.sort();
    let mean = samples.iter().sum::<Duration>() / samples.len() as u32;
    let (median, p99) = (samples[samples.len() / 2], samples[samples.len() * 99 / 100]);
    println!("{label}: mean {mean:.2?}, median {median:.2?}, p99 {p99:.2?}");
}

fn print_resident_memory(step: u64) -> Result<()> {
    let status = std::fs::read_to_string("/proc/self/status")?;
    println!(
        "after {step} checkpoints: {}",
        status.lines().find(|line| line.starts_with("VmRSS")).unwrap_or_default()
    );
    Ok(())
}

fn measure_checkpoints(directory: &Path, workload: &Workload, checkpoint_count: u64) -> Result<()> {
    let (store, rows) = open_store(directory)?;
    let (mut wall_times, mut cpu_times, mut compaction_times) = (Vec::new(), Vec::new(), Vec::new());
    for step in 0..checkpoint_count {
        let groups = (0..GROUP_COUNT)
            .map(|group| workload.build_group_checkpoint(group, step))
            .collect::<Result<_>>()?;
        let (start, cpu_start) = (Instant::now(), get_cpu_time()?);
        store.write_checkpoint(Checkpoint { groups, ..Checkpoint::default() }, UnixMillis(step * 1000))?;
        let cpu_end = get_cpu_time()?;
        wall_times.push(start.elapsed());
        cpu_times.push(cpu_end - cpu_start);
        while rows.compact()? {}
        compaction_times.push(get_cpu_time()? - cpu_end);
        if (step + 1) % checkpoint_count.div_ceil(4) == 0 {
            print_resident_memory(step + 1)?;
        }
    }
    println!(
        "{} appends per checkpoint; {:?}",
        GROUP_COUNT * workload.runs_per_group * APPENDS_PER_RUN,
        store.get_stats()
    );
    print_percentiles("checkpoint wall time", wall_times);
    print_percentiles("checkpoint CPU time", cpu_times);
    print_percentiles("compaction CPU time", compaction_times);
    Ok(())
}

/// Reads the newest bytes of random streams: their fragment's row is the last one of its segment.
fn measure_reads(store: &ReplicaStore, workload: &Workload, last_step: u64) -> Result<()> {
    let mut random = StdRng::seed_from_u64(2);
    let mut read_times = Vec::new();
    for _ in 0..READ_COUNT {
        let group = random.random_range(0..GROUP_COUNT);
        let run = workload.build_run(group, last_step, random.random_range(0..workload.runs_per_group))?;
        let (segment_id, range) =
            (workload.get_segment(group, last_step), run.start_offset..run.start_offset + RUN_BYTES);
        let start = Instant::now();
        let data = store.open_view(GroupId(group as u32)).read_hot_range(segment_id, run.stream_id, range)?;
        read_times.push(start.elapsed());
        assert_eq!(data, Some(run.data));
    }
    print_percentiles("hot read", read_times);
    Ok(())
}

fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [parent_directory, append_count, checkpoint_count, checkpoints_per_segment] = &arguments[..] else {
        return Err(
            "expected PARENT_DIRECTORY APPENDS_PER_CHECKPOINT CHECKPOINT_COUNT CHECKPOINTS_PER_SEGMENT"
                .into(),
        );
    };
    let directory = tempfile::tempdir_in(parent_directory)?;
    let workload = Workload::new(append_count.parse()?, checkpoints_per_segment.parse()?);
    let checkpoint_count = checkpoint_count.parse()?;
    measure_checkpoints(directory.path(), &workload, checkpoint_count)?;
    let start = Instant::now();
    let (store, _) = open_store(directory.path())?;
    println!("open: {:.2?}", start.elapsed());
    measure_reads(&store, &workload, checkpoint_count - 1)
}
