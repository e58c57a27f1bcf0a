//! Many readers that resume at once, each with a token and a connection of its own if requested.

mod readers;
mod tickets;

use std::fmt;
use std::num::{NonZeroU32, NonZeroU64};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use bytesize::ByteSize;
use serde::Serialize;
use tailwater_tls::rustls::client::Resumption;
use tailwater_types::limits::MAX_APPEND_BYTES;

use self::readers::ReaderLoop;
use self::tickets::TicketQueue;
use crate::content::{ContentFormat, Corpus};
use crate::http::ClientConfig;
use crate::operations::operation::{Operation, StreamSet};
use crate::operations::runner::Runner;
use crate::options::{HttpVersion, require_condition};
use crate::reader_tokens::ReaderTokens;
use crate::{BenchError, ClientOptions, LatencyHistogram};

/// The readers that resume.
#[derive(clap::Args, Clone, Debug)]
pub struct ResumeOptions {
    /// Readers; each resumes once, verifies the rest of its stream and disconnects
    #[arg(long, default_value = "8000")]
    reader_count: NonZeroU64,
    /// Streams to create, among which the readers are divided
    #[arg(long, default_value = "1000")]
    streams: NonZeroU64,
    /// Length of each stream; a reader resumes in its first half
    #[arg(long, default_value = "600")]
    initial_bytes: ByteSize,
    /// Resumes per second [default: all at once, up to --concurrency per thread]
    #[arg(long)]
    rate: Option<NonZeroU32>,
    /// Give each reader an ES256 token of its own, signed with this key from `bench signing-key`
    #[arg(long, value_name = "FILE")]
    signing_key: Option<PathBuf>,
    /// Give each reader an HTTP/1.1 connection of its own
    #[arg(long)]
    connection_per_reader: bool,
    /// Connect every reader once beforehand, and offer its TLS session ticket when it resumes
    #[arg(long, requires = "connection_per_reader")]
    resume_sessions: bool,
    /// Send catch-up reads instead of SSE reads
    #[arg(long, conflicts_with = "connection_per_reader")]
    catch_up: bool,
    /// Accept gzip, as browsers do
    #[arg(long, requires = "catch_up")]
    gzip: bool,
    /// Unix time in seconds at which the readers start, unless the setup takes longer
    #[arg(long, value_name = "SECONDS")]
    start_at: Option<u32>,
}

/// The result of [`run_resumes`].
#[derive(Default, Serialize)]
pub struct ResumeReport {
    duration_seconds: f64,
    /// From a reader's scheduled start until it has verified its bytes.
    latency: LatencyHistogram,
    resumed_session_count: u64,
    compressed_count: u64,
    /// Responses with the status 503, each of which was retried.
    refusal_count: u64,
}

impl ResumeReport {
    /// Writes the report as JSON.
    pub fn save(&self, path: &Path) -> Result<(), BenchError> {
        crate::report::save_json(self, path)
    }
}

impl fmt::Display for ResumeReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { duration_seconds, latency, resumed_session_count, compressed_count, refusal_count } = self;
        let [median, p99] = [50.0, 99.0].map(|percentile| latency.get_percentile_ms(percentile));
        let (count, rate) = (latency.get_count(), latency.get_count() as f64 / duration_seconds);
        writeln!(
            formatter,
            "{count} resumes in {duration_seconds:.2} s ({rate:.0}/s); p50 {median:.1} ms, p99 {p99:.1} ms"
        )?;
        writeln!(
            formatter,
            "{resumed_session_count} resumed TLS sessions, {compressed_count} compressed responses, {refusal_count} refusals"
        )
    }
}

/// What all threads share.
struct ResumePlan<'a> {
    options: &'a ResumeOptions,
    client: &'a ClientOptions,
    streams: StreamSet,
    config: ClientConfig,
}

/// Creates the streams and resumes every reader. The first wrong response ends the run.
pub fn run_resumes(client: &ClientOptions, options: &ResumeOptions) -> Result<ResumeReport, BenchError> {
    let is_valid_length = (2..=MAX_APPEND_BYTES as u64).contains(&options.initial_bytes.0);
    require_condition(is_valid_length, "--initial-bytes must be 2 B to 8 MiB")?;
    let streams = StreamSet {
        corpus: Corpus::generate(ContentFormat::Text),
        path_prefix: client.path_prefix.trim_end_matches('/').to_owned(),
        run_id: rand::random(),
        stream_count: options.streams.get(),
        stream_bytes: options.initial_bytes.0 as usize,
    };
    let (tickets, mut reader_client) = (Arc::<TicketQueue>::default(), client.clone());
    reader_client.token = None;
    if options.connection_per_reader {
        reader_client.http = HttpVersion::Http1;
    }
    let mut config = reader_client.build_client_config()?;
    Arc::make_mut(&mut config.tls).resumption = Resumption::store(tickets.clone());
    let plan = ResumePlan { options, client, streams, config };
    let tokens = plan.build_tokens(options.signing_key.as_deref())?;
    Runner::new(client)?.run_requests(&plan.streams, Operation::Create, 0..options.streams.get())?;
    if options.resume_sessions {
        plan.run_readers(&plan.build_tokens(None)?)?;
        tickets.offers_tickets.store(true, Ordering::Relaxed);
    }
    let start_time = UNIX_EPOCH + Duration::from_secs(options.start_at.unwrap_or(0).into());
    std::thread::sleep(start_time.duration_since(SystemTime::now()).unwrap_or_default());
    plan.run_readers(&tokens)
}

impl ResumePlan<'_> {
    /// Returns the token of each reader.
    fn build_tokens(&self, key_path: Option<&Path>) -> Result<Vec<Option<String>>, BenchError> {
        let indexes = 0..self.options.reader_count.get();
        let Some(path) = key_path else { return Ok(indexes.map(|_| self.client.token.clone()).collect()) };
        let tokens = ReaderTokens::load(path)?;
        let sign_token = |index| {
            let name = self.streams.format_name(index % self.streams.stream_count + 1);
            Some(tokens.sign_token(&format!("reader-{index}"), name))
        };
        Ok(indexes.map(sign_token).collect())
    }

    fn run_readers(&self, tokens: &[Option<String>]) -> Result<ResumeReport, BenchError> {
        let (thread_count, start_time) =
            (self.client.threads.map_or(1, |count| count.get().into()), Instant::now());
        let mut total = ResumeReport::default();
        std::thread::scope(|scope| {
            let spawn_thread = |first_index| {
                let indexes = (first_index..tokens.len()).step_by(thread_count);
                scope.spawn(move || ReaderLoop::new(self, tokens, start_time)?.run_readers(indexes))
            };
            for thread in (0..thread_count).map(spawn_thread).collect::<Vec<_>>() {
                let report = thread.join().expect("reader thread panicked")?;
                total.latency.merge(&report.latency);
                total.resumed_session_count += report.resumed_session_count;
                total.compressed_count += report.compressed_count;
                total.refusal_count += report.refusal_count;
            }
            Ok(ResumeReport { duration_seconds: start_time.elapsed().as_secs_f64(), ..total })
        })
    }
}
