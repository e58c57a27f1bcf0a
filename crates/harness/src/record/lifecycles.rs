//! The life of one stream, from creation to closure, deletion or expiry.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use rand::seq::IndexedRandom;
use tokio::time::sleep;

use super::Recorder;
use super::client::StreamClient;
use super::readers::{draw_probe, read_back_stream, run_probes, run_tail};
use super::writers::{close_stream, run_plain_writer, run_producer};
use crate::history::{FORK_NUMBER_BASE, Offset, Request};

const CREATE_REQUEST: Request = Request::Create { ttl_seconds: None };
const KEPT_REQUEST_COUNT: usize = 3;

/// What the recorder keeps of a stream for later audits and the final read-back.
#[derive(Clone)]
pub struct FinishedStream {
    pub client: Arc<StreamClient>,
    /// A sample of the acknowledged appends that had producer headers.
    acknowledged_requests: Vec<Request>,
}

impl FinishedStream {
    fn new(client: Arc<StreamClient>, acknowledged_requests: &[Request]) -> Self {
        let sample = acknowledged_requests.choose_multiple(&mut *client.lock_rng(), KEPT_REQUEST_COUNT);
        Self { acknowledged_requests: sample.copied().collect(), client }
    }
}

/// Runs the lifecycle that belongs to `slot_index`, so that every kind is active at all times.
pub async fn run_lifecycle(recorder: &Arc<Recorder>, slot_index: usize, stream: u64) -> Vec<FinishedStream> {
    let kind_index = slot_index % 8;
    let client = StreamClient::new(recorder.clone(), stream, matches!(kind_index, 1 | 2));
    let (mut acknowledged_requests, mut fork) = (Vec::new(), None);
    let run_new_log = async |producer_count, append_counts| {
        client.send_with_retries(CREATE_REQUEST).await;
        let requests = run_log(&client, producer_count, client.draw_number(append_counts)).await;
        // Deleted streams give compaction and garbage collection work next to live bytes.
        if client.draw_bool(0.25) {
            read_back_stream(&client).await;
            client.send_with_retries(Request::Delete).await;
        }
        requests
    };
    match kind_index {
        1 => run_recreated_stream(&client).await,
        2 => run_expiring_stream(&client).await,
        3 => acknowledged_requests = run_new_log(10, 20..=200).await,
        4 => acknowledged_requests = run_new_log(1, 1_000..=10_000).await,
        5 => (acknowledged_requests, fork) = tokio::join!(run_new_log(1, 5..=100), run_fork(&client)),
        _ => acknowledged_requests = run_new_log(1, 5..=200).await,
    }
    [FinishedStream::new(client, &acknowledged_requests)].into_iter().chain(fork).collect()
}

/// Forks `source` at any byte, while it is written, tiered or deleted, and then uses the fork as a log.
async fn run_fork(source: &Arc<StreamClient>) -> Option<FinishedStream> {
    source.sleep_intervals(50.0).await;
    let tail = source.get_greatest_offset()?;
    let offset = Offset { position: source.draw_number(0..=tail.position), ..tail };
    let client = StreamClient::new(source.recorder.clone(), FORK_NUMBER_BASE + source.stream, false);
    let is_created = client.send_with_retries(Request::Fork { offset }).await.is_success();
    let requests =
        if is_created { run_log(&client, 1, client.draw_number(1..=30)).await } else { Vec::new() };
    Some(FinishedStream::new(client, &requests))
}

/// Producers, a plain writer, tails and probes on one stream. The closure may race with the writers.
async fn run_log(client: &Arc<StreamClient>, producer_count: u32, append_count: u64) -> Vec<Request> {
    let write_and_close = async {
        let producers = (1..producer_count).map(|id| run_producer(client, id, append_count));
        let first_producer = async {
            let requests = run_producer(client, 0, append_count).await;
            close_stream(client).await;
            requests
        };
        let plain_count = if client.draw_bool(0.5) { append_count } else { 0 };
        let (requests, other_requests, ()) =
            tokio::join!(first_producer, join_all(producers), run_plain_writer(client, plain_count));
        [requests, other_requests.concat()].concat()
    };
    let write_and_tail = async { tokio::join!(write_and_close, run_tail(client), run_tail(client)).0 };
    run_with_probes(client, write_and_tail).await
}

/// Deletes and re-creates one name under a writer and readers.
async fn run_recreated_stream(client: &Arc<StreamClient>) {
    let delete_later = || async {
        client.sleep_intervals(15.0).await;
        client.send_with_retries(Request::Delete).await;
    };
    let run_incarnations = async {
        for _ in 0..client.draw_number(1..=6) {
            client.send_with_retries(CREATE_REQUEST).await;
            let mut tail = std::pin::pin!(run_tail(client));
            let mut writes =
                std::pin::pin!(async { tokio::join!(run_plain_writer(client, 20), delete_later()) });
            tokio::select! {
                () = &mut tail => drop(writes.await),
                // A delayed PUT can re-create the stream at any time, so the tail may never end.
                _ = &mut writes => drop(tokio::time::timeout(Duration::from_secs(1), tail).await),
            }
        }
        client.send_with_retries(CREATE_REQUEST).await;
        run_plain_writer(client, 5).await;
        close_stream(client).await;
    };
    run_with_probes(client, run_incarnations).await;
}

/// Renews a TTL shortly before it ends, and then watches the stream expire with HEAD, which does not renew it.
async fn run_expiring_stream(client: &Arc<StreamClient>) {
    let ttl_seconds = client.draw_number(2..=6);
    client.send_with_retries(Request::Create { ttl_seconds: Some(ttl_seconds) }).await;
    for _ in 0..client.draw_number(0..=3) {
        sleep(Duration::from_millis(ttl_seconds * client.draw_number(100..=950))).await;
        if client.draw_bool(0.5) {
            run_plain_writer(client, 1).await;
        } else {
            client.send_once(draw_probe(client)).await;
        }
    }
    while client.send_with_retries(Request::Head).await.is_success() && !client.recorder.is_stopping() {
        sleep(Duration::from_millis(100)).await;
    }
}

async fn run_with_probes<T>(client: &Arc<StreamClient>, task: impl Future<Output = T>) -> T {
    tokio::select! {
        output = task => output,
        () = run_probes(client) => unreachable!("run_probes does not return"),
    }
}

/// Reads from a finished stream or repeats one of its appends. By now its bytes may be in any tier.
pub async fn audit_stream(stream: &FinishedStream) {
    let FinishedStream { client, acknowledged_requests } = stream;
    let old_request = acknowledged_requests.choose(&mut *client.lock_rng()).copied();
    client
        .send_once(old_request.filter(|_| client.draw_bool(0.5)).unwrap_or_else(|| draw_probe(client)))
        .await;
}
