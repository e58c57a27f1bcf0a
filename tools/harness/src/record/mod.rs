//! Concurrent black-box clients that write a history.

mod batch;
mod client;
mod feed;
mod http;
mod lifecycles;
mod multi_tail;
mod readers;
mod sse;
mod writers;

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, SystemTime};

use anyhow::ensure;
use futures::StreamExt;
use parking_lot::Mutex;
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use self::feed::Consumers;
pub use self::feed::Feed;
use self::lifecycles::{FinishedStream, StreamKind, list_stream_kinds};
use crate::history::{Entry, HISTORY_VERSION, HistoryWriter, Request, Response};

/// Bounds memory and sockets while nodes do not answer.
const MAX_OPEN_ATTEMPT_COUNT: u32 = 4_096;
const READ_BACK_CONCURRENCY: usize = 32;
const HEALTH_INTERVAL: Duration = Duration::from_millis(200);
const HEALTH_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Debug, Clone, clap::Args)]
pub struct WorkloadOptions {
    /// Seed of the clients' choices and, for `run`, of the faults
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Busy streams at one time; 8 or more include every kind of stream
    #[arg(long, default_value_t = 24)]
    pub streams: usize,
    /// Further streams at one time with appends of up to 8 MiB, and readers that stall
    #[arg(long, default_value_t = 0)]
    pub large_streams: usize,
    /// Mean time between the appends of one writer
    #[arg(long, default_value = "40ms", value_parser = humantime::parse_duration)]
    pub append_interval: Duration,
    /// Time that the clients have to finish after the load ends, and again for each stream's read-back
    #[arg(long, default_value = "3m", value_parser = humantime::parse_duration)]
    pub finish_timeout: Duration,
}

/// The state that all clients share.
pub struct Recorder {
    pub history: HistoryWriter,
    pub acknowledged_count: AtomicU64,
    pub hot_budget_refusal_count: AtomicU64,
    options: WorkloadOptions,
    endpoints: Vec<String>,
    run_id: u64,
    /// HTTP/1.1 and HTTP/2.
    clients: [http::HttpClient; 2],
    /// One for each endpoint.
    batchers: Vec<Arc<batch::Batcher>>,
    tail_batchers: Vec<Arc<multi_tail::TailBatcher>>,
    attempt_permits: Arc<Semaphore>,
    is_stopping: AtomicBool,
    next_stream: AtomicU64,
    active_streams: Mutex<BTreeSet<u64>>,
    finished_streams: Mutex<Vec<FinishedStream>>,
    feed: Mutex<Option<(Arc<Feed>, Consumers)>>,
}

impl Recorder {
    pub fn create(endpoints: &[String], options: WorkloadOptions, path: &Path) -> anyhow::Result<Arc<Self>> {
        let endpoints: Vec<_> = endpoints.iter().map(|url| url.trim_end_matches('/').to_owned()).collect();
        for url in &endpoints {
            let is_valid = url.parse::<::http::Uri>().is_ok_and(|uri| uri.scheme_str() == Some("http"));
            ensure!(is_valid, "endpoint {url:?} is not an http:// URL");
        }
        // Unrelated to the seed, so that runs on one cluster use different streams.
        let (history, run_id) = (HistoryWriter::create(path)?, u64::from(rand::random::<u32>()));
        let unix_time_ms = SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64;
        let version = HISTORY_VERSION;
        history.write_entry(&Entry::Start { version, run_id, unix_time_ms, endpoints: endpoints.clone() });
        Ok(Arc::new(Self {
            batchers: endpoints.iter().map(|_| Arc::default()).collect(),
            tail_batchers: endpoints.iter().map(|_| Arc::default()).collect(),
            history,
            options,
            endpoints,
            run_id,
            clients: [false, true].map(http::build_client),
            attempt_permits: Arc::new(Semaphore::new(MAX_OPEN_ATTEMPT_COUNT as usize)),
            acknowledged_count: AtomicU64::new(0),
            hot_budget_refusal_count: AtomicU64::new(0),
            is_stopping: AtomicBool::new(false),
            next_stream: AtomicU64::new(0),
            active_streams: Mutex::default(),
            finished_streams: Mutex::default(),
            feed: Mutex::default(),
        }))
    }

    /// Runs the clients until `stop_signal` resolves, lets them finish, and reads every stream back.
    pub async fn record_history(self: Arc<Self>, stop_signal: impl Future) -> anyhow::Result<()> {
        let is_finished = Arc::new(AtomicBool::new(false));
        let monitors: JoinSet<_> = (0..self.endpoints.len())
            .map(|node| self.clone().monitor_node(node, is_finished.clone()))
            .collect();
        let large_kinds = std::iter::repeat_n(StreamKind::Large, self.options.large_streams);
        let kinds = list_stream_kinds(self.options.streams).chain(large_kinds);
        let mut clients: JoinSet<_> = kinds.map(|kind| self.clone().run_slot(kind)).collect();
        clients.spawn(self.clone().run_audits());
        stop_signal.await;

        self.is_stopping.store(true, Ordering::Relaxed);
        self.history.write_note("finishing the active streams");
        timeout(self.options.finish_timeout, clients.join_all()).await.ok();
        for &stream in self.active_streams.lock().iter() {
            self.history.write_entry(&Entry::Unfinished { stream });
        }
        let stream_clients: Vec<_> =
            self.finished_streams.lock().iter().map(|stream| stream.client.clone()).collect();
        self.read_back_streams().await;
        self.wait_for_attempts().await?;
        let feed = self.feed.lock().take();
        let feed_result = match feed {
            Some((feed, consumers)) => feed.finish(&stream_clients, consumers).await,
            None => Ok(()),
        };
        self.wait_for_attempts().await?;
        is_finished.store(true, Ordering::Relaxed);
        monitors.join_all().await;
        self.history.finish().and(feed_result)
    }

    /// An attempt that the history lacks could explain an effect that the checker sees.
    async fn wait_for_attempts(&self) -> anyhow::Result<()> {
        Ok(self.attempt_permits.acquire_many(MAX_OPEN_ATTEMPT_COUNT).await.map(drop)?)
    }

    fn is_stopping(&self) -> bool {
        self.is_stopping.load(Ordering::Relaxed)
    }

    fn count_response(&self, request: Request, response: &Response) {
        if matches!(request, Request::Append { .. }) && response.is_success() {
            self.acknowledged_count.fetch_add(1, Ordering::Relaxed);
        } else if response.code == "hot_budget_exhausted" {
            self.hot_budget_refusal_count.fetch_add(1, Ordering::Relaxed);
        }
    }

    async fn run_slot(self: Arc<Self>, kind: StreamKind) {
        while !self.is_stopping() {
            let stream = self.next_stream.fetch_add(1, Ordering::Relaxed);
            self.active_streams.lock().insert(stream);
            let finished_streams = lifecycles::run_lifecycle(&self, kind, stream).await;
            self.active_streams.lock().remove(&stream);
            self.finished_streams.lock().extend(finished_streams);
        }
    }

    async fn run_audits(self: Arc<Self>) {
        let mut rng = StdRng::seed_from_u64(self.options.seed);
        while !self.is_stopping() {
            let stream = self.finished_streams.lock().choose(&mut rng).cloned();
            if let Some(stream) = stream {
                lifecycles::audit_stream(&stream).await;
            }
            sleep(self.options.append_interval / 4).await;
        }
    }

    async fn read_back_streams(&self) {
        let streams = std::mem::take(&mut *self.finished_streams.lock());
        self.history.write_note(format!("reading back {} streams", streams.len()));
        // After one timeout the others get little time, so that a dead cluster does not take hours to report.
        let has_timed_out = &AtomicBool::new(false);
        let read_back = |FinishedStream { client, .. }| async move {
            let divisor = if has_timed_out.load(Ordering::Relaxed) { 100 } else { 1 };
            if timeout(self.options.finish_timeout / divisor, readers::read_back_stream(&client))
                .await
                .is_err()
            {
                has_timed_out.store(true, Ordering::Relaxed);
                self.history.write_entry(&Entry::Unfinished { stream: client.stream });
            }
        };
        futures::stream::iter(streams).for_each_concurrent(READ_BACK_CONCURRENCY, read_back).await;
    }

    /// Records the intervals in which a node is dead, paused or cut off from the recorder.
    async fn monitor_node(self: Arc<Self>, node: usize, is_finished: Arc<AtomicBool>) {
        let uri: ::http::Uri =
            format!("{}/healthz", self.endpoints[node]).parse().expect("validated by create");
        let (mut last_answered_us, mut is_unreachable) = (0, false);
        loop {
            let (is_last_probe, start_us) = (is_finished.load(Ordering::Relaxed), self.history.get_time_us());
            let is_answered =
                matches!(timeout(HEALTH_TIMEOUT, self.clients[0].get(uri.clone())).await, Ok(Ok(_)));
            is_unreachable |= !is_answered;
            if is_answered || is_last_probe {
                if std::mem::take(&mut is_unreachable) {
                    let end_us = self.history.get_time_us();
                    self.history.write_entry(&Entry::Unreachable {
                        node,
                        start_us: last_answered_us,
                        end_us,
                    });
                }
                last_answered_us = start_us;
            }
            if is_last_probe {
                return;
            }
            sleep(HEALTH_INTERVAL).await;
        }
    }
}
