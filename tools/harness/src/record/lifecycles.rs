//! The life of one stream, from creation to closure, deletion or expiry.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use rand::seq::IndexedRandom;
use tokio::time::sleep;

use super::Recorder;
use super::client::{StreamClient, StreamFormat};
use super::readers::{draw_bounded_read, draw_probe, read_back_stream, run_probes, run_tail};
use super::writers::{
    close_stream, run_plain_writer, run_producer, run_sequenced_writer, run_single_use_producers, run_trimmer,
};
use crate::history::{Cursor, FORK_NUMBER_BASE, ReadMode, Request};

const CREATE_REQUEST: Request = Request::Create { ttl_seconds: None, writer_timeout_seconds: None };
const KEPT_REQUEST_COUNT: usize = 3;

/// What happens to a stream. Every kind but the first five is a log: see [`run_log`].
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum StreamKind {
    Recreated,
    ShortLived,
    Expiring,
    Abandoned,
    Large,
    Plain,
    ManyProducers,
    Long,
    Forked,
    Trimmed,
    Sequenced,
}

/// Returns the kind of each stream that is active at one time: `busy_count` of them and, for every eight, a
/// mostly idle one with a writer timeout and one with short-lived incarnations.
pub fn list_stream_kinds(busy_count: usize) -> impl Iterator<Item = StreamKind> {
    use StreamKind::*;
    let busy_kinds = [Plain, Recreated, Expiring, ManyProducers, Long, Forked, Trimmed, Sequenced];
    let extra_kinds = std::iter::repeat_n([Abandoned, ShortLived], busy_count / busy_kinds.len()).flatten();
    busy_kinds.into_iter().cycle().take(busy_count).chain(extra_kinds)
}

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

pub async fn run_lifecycle(recorder: &Arc<Recorder>, kind: StreamKind, stream: u64) -> Vec<FinishedStream> {
    let format = match kind {
        StreamKind::Recreated | StreamKind::ShortLived | StreamKind::Expiring => StreamFormat::TransientText,
        StreamKind::Large => StreamFormat::LargeText,
        _ if stream.is_multiple_of(3) => StreamFormat::Json,
        _ => StreamFormat::Text,
    };
    let client = StreamClient::new(recorder.clone(), stream, format);
    let (mut acknowledged_requests, mut fork) = (Vec::new(), None);
    let run_new_log = async |producer_count, append_counts| {
        client.send_with_retries(CREATE_REQUEST).await;
        let append_count = client.draw_number(append_counts);
        let run_other_clients = async {
            match kind {
                StreamKind::Trimmed => run_trimmer(&client).await,
                StreamKind::Sequenced => {
                    join_all([(); 2].map(|()| run_sequenced_writer(&client, append_count))).await;
                }
                _ => {}
            }
        };
        let (requests, ()) = tokio::join!(run_log(&client, producer_count, append_count), run_other_clients);
        // Deleted streams give compaction and garbage collection work next to live bytes.
        if client.draw_bool(0.25) {
            read_back_stream(&client).await;
            client.send_with_retries(Request::Delete).await;
        }
        requests
    };
    match kind {
        StreamKind::Recreated => run_recreated_stream(&client).await,
        StreamKind::ShortLived => run_short_lived_incarnations(&client).await,
        StreamKind::Expiring => run_expiring_stream(&client).await,
        StreamKind::Abandoned => acknowledged_requests = run_abandoned_stream(&client).await,
        StreamKind::Large => run_large_stream(&client).await,
        StreamKind::ManyProducers => acknowledged_requests = run_new_log(10, 20..=200).await,
        StreamKind::Long => acknowledged_requests = run_new_log(1, 1_000..=10_000).await,
        StreamKind::Forked => {
            (acknowledged_requests, fork) = tokio::join!(run_new_log(1, 5..=100), run_fork(&client))
        }
        StreamKind::Trimmed => acknowledged_requests = run_new_log(1, 5..=500).await,
        StreamKind::Plain | StreamKind::Sequenced => acknowledged_requests = run_new_log(1, 5..=200).await,
    }
    [FinishedStream::new(client, &acknowledged_requests)].into_iter().chain(fork).collect()
}

/// Forks `source` at any byte or message, while it is written, tiered or deleted, and then uses the fork as a log.
async fn run_fork(source: &Arc<StreamClient>) -> Option<FinishedStream> {
    source.sleep_intervals(50.0).await;
    let offset = source.draw_boundary()?;
    let client = StreamClient::new(source.recorder.clone(), FORK_NUMBER_BASE + source.stream, source.format);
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

/// Concurrent producers add tens of MiB, while tails fall behind and catch up.
async fn run_large_stream(client: &Arc<StreamClient>) {
    client.send_with_retries(CREATE_REQUEST).await;
    let write_and_close = async {
        join_all((0..4).map(|id| run_producer(client, id, 5))).await;
        close_stream(client).await;
    };
    tokio::join!(write_and_close, join_all([(); 4].map(|()| run_tail(client))));
    read_back_stream(client).await;
    client.send_with_retries(Request::Delete).await;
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

/// Replaces a stream several times within a node's retries, and waits for no append.
async fn run_short_lived_incarnations(client: &Arc<StreamClient>) {
    for _ in 0..50 {
        if client.recorder.is_stopping() {
            break;
        }
        client.send_with_retries(CREATE_REQUEST).await;
        run_single_use_producers(client, 6).await;
        client.send_with_retries(Request::Read { cursor: Cursor::Start, mode: ReadMode::CatchUp }).await;
        client.send_with_retries(Request::Delete).await;
    }
    client.send_with_retries(CREATE_REQUEST).await;
    close_stream(client).await;
}

/// Renews a TTL shortly before it ends, and then watches the stream expire with HEAD, which does not renew it.
async fn run_expiring_stream(client: &Arc<StreamClient>) {
    let ttl_seconds = client.draw_number(2..=6);
    client
        .send_with_retries(Request::Create { ttl_seconds: Some(ttl_seconds), writer_timeout_seconds: None })
        .await;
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

/// Appends shortly before the writer timeout ends, and then lets it close the stream under a tail.
async fn run_abandoned_stream(client: &Arc<StreamClient>) -> Vec<Request> {
    let seconds = client.draw_number(2..=4);
    client
        .send_with_retries(Request::Create { ttl_seconds: None, writer_timeout_seconds: Some(seconds) })
        .await;
    let write = async {
        let mut requests = Vec::new();
        for id in 0..client.draw_number(0..=4) as u32 {
            if client.recorder.is_stopping() {
                break;
            }
            sleep(Duration::from_millis(seconds * client.draw_number(100..=1_100))).await;
            requests.extend(run_producer(client, id, 1).await);
        }
        requests
    };
    run_with_probes(client, async { tokio::join!(write, run_tail(client)).0 }).await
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
    let request = old_request.filter(|_| client.draw_bool(0.5)).unwrap_or_else(|| draw_probe(client));
    tokio::join!(client.send_once(request), client.send_once(draw_bounded_read(client)));
}
