//! Closed-loop timing of the requests that the workloads do not measure, one operation after another.

pub(crate) mod operation;
pub(crate) mod runner;

use std::fmt;
use std::num::{NonZeroU64, NonZeroUsize};
use std::path::Path;
use std::time::Instant;

use bytesize::ByteSize;
use serde::Serialize;
use tailwater_types::limits::MAX_APPEND_BYTES;

use self::operation::{Operation, StreamSet};
use self::runner::Runner;
use crate::content::{ContentFormat, Corpus};
use crate::options::require_condition;
use crate::{BenchError, ClientOptions, LatencyHistogram};

/// The streams that the operations use.
#[derive(clap::Args, Clone, Debug)]
pub struct OperationOptions {
    /// Streams to create, read, list, trim and delete; a tenth of them are forked
    #[arg(long, default_value = "10000")]
    streams: NonZeroU64,
    /// Length of each stream
    #[arg(long, default_value = "300")]
    initial_bytes: ByteSize,
}

/// The result of each operation, in the order of execution.
#[derive(Serialize)]
pub struct OperationReport(Vec<OperationResult>);

#[derive(Serialize)]
struct OperationResult {
    operation: Operation,
    requests_per_second: f64,
    latency: LatencyHistogram,
}

impl OperationReport {
    /// Writes the report as JSON.
    pub fn save(&self, path: &Path) -> Result<(), BenchError> {
        crate::report::save_json(self, path)
    }
}

impl fmt::Display for OperationReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "{:<10}{:>12}{:>10}{:>10}", "Operation", "Requests/s", "p50 (ms)", "p99 (ms)")?;
        for OperationResult { operation, requests_per_second, latency } in &self.0 {
            let [median, p99] = [50.0, 99.0].map(|percentile| latency.get_percentile_ms(percentile));
            let name = format!("{operation:?}");
            writeln!(formatter, "{name:<10}{requests_per_second:>12.0}{median:>10.2}{p99:>10.2}")?;
        }
        Ok(())
    }
}

/// Times each operation on new streams. Nothing is retried: the first wrong response ends the run.
pub fn run_operations(
    client: &ClientOptions,
    options: &OperationOptions,
) -> Result<OperationReport, BenchError> {
    let is_valid_length = (1..=MAX_APPEND_BYTES as u64).contains(&options.initial_bytes.0);
    require_condition(is_valid_length, "--initial-bytes must be 1 B to 8 MiB")?;
    let streams = StreamSet {
        corpus: Corpus::generate(ContentFormat::Text),
        path_prefix: client.path_prefix.trim_end_matches('/').to_owned(),
        run_id: rand::random(),
        stream_count: options.streams.get(),
        stream_bytes: options.initial_bytes.0 as usize,
    };
    let thread_count = client.threads.map_or(NonZeroUsize::MIN, NonZeroUsize::from);
    let runners = (0..thread_count.get()).map(|_| Runner::new(client));
    let mut runners = runners.collect::<Result<Vec<_>, _>>()?;
    let time_next = |operation| time_operation(&mut runners, &streams, operation);
    Operation::ALL.into_iter().map(time_next).collect::<Result<_, _>>().map(OperationReport)
}

fn time_operation(
    runners: &mut [Runner],
    streams: &StreamSet,
    operation: Operation,
) -> Result<OperationResult, BenchError> {
    let (request_count, thread_count) = (streams.get_request_count(operation), runners.len());
    let start = Instant::now();
    let mut latency = LatencyHistogram::default();
    std::thread::scope(|scope| {
        let threads = runners.iter_mut().zip(0..).map(|(runner, first_index)| {
            let indexes = (first_index..request_count).step_by(thread_count);
            scope.spawn(move || runner.run_requests(streams, operation, indexes))
        });
        threads.collect::<Vec<_>>().into_iter().try_for_each(|thread| {
            thread.join().expect("runner thread panicked").map(|histogram| latency.merge(&histogram))
        })
    })?;
    let requests_per_second = request_count as f64 / start.elapsed().as_secs_f64();
    Ok(OperationResult { operation, requests_per_second, latency })
}
