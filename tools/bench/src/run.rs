//! Starts the workers of one process and combines their results.

use std::io::IsTerminal;
use std::num::NonZeroUsize;
use std::path::Path;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::content::{ContentFormat, Corpus, mix_seed};
use crate::http::ClientConfig;
use crate::options::require_condition;
use crate::reader_tokens::ReaderTokens;
use crate::record::{Record, RecordEntry};
use crate::stream_key::StreamKind;
use crate::worker::Worker;
use crate::{BenchError, ClientOptions, Report, WorkloadOptions};

const APPENDS_PER_SECOND_PER_THREAD: u64 = 40_000;
const TAILS_PER_THREAD: u64 = 100_000;
const POPULATION_STREAMS_PER_THREAD: u64 = 500_000;

/// What all workers of a process share. Times are microseconds since `origin`.
pub struct Run {
    pub client: ClientOptions,
    pub client_config: ClientConfig,
    pub workload: WorkloadOptions,
    pub corpus: Corpus,
    pub reader_tokens: Option<ReaderTokens>,
    pub run_id: u32,
    pub thread_count: usize,
    /// This shard's `--streams` from `--from-record`, ordered by number.
    pub existing_population: Vec<RecordEntry>,
    /// Set once every worker has finished its setup.
    pub start_time: OnceLock<u64>,
    pub is_aborted: AtomicBool,
    origin: Instant,
    ready_worker_count: AtomicUsize,
}

impl Run {
    fn new(
        client: &ClientOptions,
        workload: WorkloadOptions,
        format: ContentFormat,
        default_thread_count: u64,
    ) -> Result<Self, BenchError> {
        raise_open_file_limit();
        let core_count = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
        let default_thread_count = (default_thread_count as usize).clamp(1, core_count);
        Ok(Self {
            client_config: client.build_client_config()?,
            client: client.clone(),
            corpus: Corpus::generate(format),
            reader_tokens: workload.signing_key.as_deref().map(ReaderTokens::load).transpose()?,
            run_id: workload.start_at.map_or_else(rand::random, |start_at| mix_seed(0, start_at) as u32),
            thread_count: client.threads.map_or(default_thread_count, |count| count.get().into()),
            existing_population: Vec::new(),
            start_time: OnceLock::new(),
            is_aborted: AtomicBool::new(false),
            origin: Instant::now(),
            ready_worker_count: AtomicUsize::new(0),
            workload,
        })
    }

    pub fn get_time(&self) -> u64 {
        self.origin.elapsed().as_micros() as u64
    }

    /// Called by each worker after its setup. The last call sets `start_time`.
    pub fn finish_setup(&self) -> Result<(), BenchError> {
        if self.ready_worker_count.fetch_add(1, Ordering::AcqRel) + 1 < self.thread_count {
            return Ok(());
        }
        let delay = match self.workload.start_at {
            None => Duration::from_millis(20),
            Some(start_at) => {
                let unix_time = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
                Duration::from_secs(start_at).checked_sub(unix_time).ok_or_else(|| {
                    BenchError::Setup(format!(
                        "finished at {}, after --start-at {start_at}",
                        unix_time.as_secs()
                    ))
                })?
            }
        };
        self.start_time.get_or_init(|| self.get_time() + delay.as_micros() as u64);
        Ok(())
    }

    fn describe_progress(&self) -> String {
        let total_seconds = (self.workload.warmup + self.workload.duration).as_secs();
        match self.start_time.get().map(|&start_time| self.get_time().saturating_sub(start_time) / 1_000_000)
        {
            None => format!("preparing or verifying: {} s", self.origin.elapsed().as_secs()),
            Some(seconds) if seconds < total_seconds => format!("running: {seconds} of {total_seconds} s"),
            Some(seconds) => format!("finishing: {} s", seconds - total_seconds),
        }
    }

    /// Runs `execute` on each thread, and merges the reports and the record entries.
    fn run_workers(
        &self,
        execute: impl Fn(&mut Worker, usize) -> Result<Vec<RecordEntry>, BenchError> + Sync,
    ) -> Result<(Report, Vec<RecordEntry>), BenchError> {
        let run_worker = |thread_index| {
            let result = Worker::new(self, thread_index)
                .and_then(|mut worker| Ok((execute(&mut worker, thread_index)?, worker.into_report())));
            self.is_aborted.fetch_or(result.is_err(), Ordering::Relaxed);
            result
        };
        let results: Vec<_> = std::thread::scope(|scope| {
            let threads: Vec<_> =
                (0..self.thread_count).map(|index| scope.spawn(move || run_worker(index))).collect();
            while std::io::stderr().is_terminal() && !threads.iter().all(|thread| thread.is_finished()) {
                // The cursor returns to the start of the line, so that the report overwrites it.
                eprint!("{:<40}\r", self.describe_progress());
                std::thread::sleep(Duration::from_millis(200));
            }
            threads.into_iter().map(|thread| thread.join().expect("worker thread panicked")).collect()
        });
        let (mut report, mut entries) = (Report::new(self.run_id), Vec::new());
        report.shard_count = self.workload.shard.count;
        report.shard_indexes = vec![self.workload.shard.index];
        report.warmup_seconds = self.workload.warmup.as_secs_f64();
        report.duration_seconds = self.workload.duration.as_secs_f64();
        for result in results {
            let (worker_entries, worker_report) = result?;
            report.merge(worker_report);
            entries.extend(worker_entries);
        }
        Ok((report, entries))
    }
}

/// Offers the workload to the servers and verifies their responses.
pub fn run_workload(client: &ClientOptions, workload: &WorkloadOptions) -> Result<Report, BenchError> {
    workload.validate(client)?;
    let (existing_population, other_entries) = load_population(workload)?;
    if let Some(path) = &workload.save_record {
        // An unwritable path must not be discovered only after a long run.
        let file = std::fs::OpenOptions::new().create(true).append(true).open(path);
        file.map_err(|error| BenchError::for_file(path, error))?;
    }
    let mut run =
        Run::new(client, workload.clone(), workload.get_content_format(), estimate_thread_count(workload))?;
    run.existing_population = existing_population;
    let (report, mut entries) = run.run_workers(|worker, _| {
        let entries = worker.run_workload()?;
        if workload.read_back {
            worker.read_back(&entries)?;
        }
        Ok(entries)
    })?;
    if let Some(path) = &workload.save_record {
        entries.extend(other_entries);
        Record { format: run.corpus.format, entries }.save(path)?;
    }
    Ok(report)
}

/// Reads every stream of a saved record and verifies its content and its length.
pub fn verify_record(client: &ClientOptions, path: &Path) -> Result<Report, BenchError> {
    let Record { format, entries } = Record::load(path)?;
    let run = Run::new(
        client,
        WorkloadOptions::create_idle(),
        format,
        (entries.len() as u64).div_ceil(POPULATION_STREAMS_PER_THREAD),
    )?;
    let chunk_length = entries.len().div_ceil(run.thread_count).max(1);
    let verify_chunk = |worker: &mut Worker, thread_index| {
        worker
            .read_back(entries.chunks(chunk_length).nth(thread_index).unwrap_or_default())
            .map(|()| Vec::new())
    };
    Ok(run.run_workers(verify_chunk)?.0)
}

/// Splits the entries of `--from-record` into the population, ordered by number, and the other streams.
fn load_population(workload: &WorkloadOptions) -> Result<(Vec<RecordEntry>, Vec<RecordEntry>), BenchError> {
    let Some(path) = &workload.from_record else { return Ok(Default::default()) };
    let record = Record::load(path)?;
    require_condition(
        record.format == workload.get_content_format(),
        "--no-spaces or a JSON --content-type differs from the run that saved --from-record",
    )?;
    let (mut population, other_entries): (Vec<_>, Vec<_>) =
        record.entries.into_iter().partition(|entry| entry.key.kind == StreamKind::Population);
    population.sort_unstable_by_key(|entry| entry.key.number);
    let expected_numbers =
        (workload.shard.index.into()..workload.streams).step_by(workload.shard.count.into());
    require_condition(
        population.iter().map(|entry| entry.key.number).eq(expected_numbers),
        "--streams or --shard differs from the run that saved --from-record",
    )?;
    require_condition(
        population.iter().all(|entry| entry.acknowledged_length == entry.sent_length),
        "--from-record has streams of unknown length, because its run had failed writes",
    )?;
    Ok((population, other_entries))
}

fn estimate_thread_count(workload: &WorkloadOptions) -> u64 {
    let viral_event_rate = workload.viral_readers.saturating_mul(workload.viral_rate.get().into());
    let append_cost = 1 + workload.append_bytes.0 / 8192;
    let request_rate =
        u64::from(workload.rate) * append_cost + u64::from(workload.history_rate) + viral_event_rate / 4;
    let thread_count = (request_rate.div_ceil(APPENDS_PER_SECOND_PER_THREAD))
        .max(workload.idle_tails.div_ceil(TAILS_PER_THREAD))
        .max(workload.streams.div_ceil(POPULATION_STREAMS_PER_THREAD));
    thread_count.div_ceil(workload.shard.count.into())
}

/// HTTP/1.1 needs a socket per reader. If the limit stays too low, requests fail with `open_file_limit`.
fn raise_open_file_limit() {
    let limit = getrlimit(Resource::Nofile);
    let _ = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit });
}
