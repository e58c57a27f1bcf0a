//! The writing clients of a stream.

use std::sync::Arc;

use super::client::StreamClient;
use super::readers::{draw_probe, read_back_stream};
use crate::history::{Payload, ProducerTuple, Request, Response};

/// Sends new bytes for `tuple` until they are stored or refused permanently. After a 503 it sends other
/// bytes, so that the checker can tell if a refused append was stored.
async fn append_with_producer(client: &Arc<StreamClient>, tuple: ProducerTuple) -> (Request, Response) {
    let build_request =
        || Request::Append { payload: Some(client.create_payload()), producer: Some(tuple), closes: false };
    client.send_with_replacement(build_request(), |request| *request = build_request()).await
}

/// Runs an idempotent producer, and returns its acknowledged requests.
pub async fn run_producer(client: &Arc<StreamClient>, id: u32, append_count: u64) -> Vec<Request> {
    let mut tuple = ProducerTuple { id, epoch: 0, sequence: 0 };
    let mut acknowledged_requests = Vec::new();
    for _ in 0..append_count {
        let (request, response) = if client.draw_bool(0.005) {
            let old_tuple = tuple;
            tuple = ProducerTuple { id, epoch: tuple.epoch + 1, sequence: 0 };
            tokio::join!(append_with_producer(client, tuple), run_until_fenced(client, old_tuple)).0
        } else {
            append_with_producer(client, tuple).await
        };
        if !response.is_success() {
            break;
        }
        acknowledged_requests.push(request);
        tuple.sequence += 1;
        if client.draw_bool(0.2) {
            client.start_attempt(draw_probe(client)).await;
        }
        if client.draw_bool(0.05) {
            let index = client.draw_number(0..=acknowledged_requests.len() as u64 - 1);
            client.start_attempt(acknowledged_requests[index as usize]).await;
        }
        if client.recorder.is_stopping() {
            break;
        }
        client.sleep_intervals(1.0).await;
    }
    acknowledged_requests
}

/// Continues an old epoch while a newer one starts.
async fn run_until_fenced(client: &Arc<StreamClient>, first_tuple: ProducerTuple) {
    for sequence in first_tuple.sequence..first_tuple.sequence + 20 {
        if !append_with_producer(client, ProducerTuple { sequence, ..first_tuple }).await.1.is_success() {
            return;
        }
    }
}

/// Sends each append once, without producer headers, until the stream is closed.
pub async fn run_plain_writer(client: &Arc<StreamClient>, append_count: u64) {
    for _ in 0..append_count {
        let request =
            Request::Append { payload: Some(client.create_payload()), producer: None, closes: false };
        let response = client.send_once(request).await;
        if response.is_some_and(|response| response.status == 409) || client.recorder.is_stopping() {
            return;
        }
        client.sleep_intervals(1.0).await;
    }
}

/// Sends the first append of each of `producer_count` producers once. Such an append is valid in any
/// incarnation, so a node's own late attempt must not store it again.
pub async fn run_single_use_producers(client: &Arc<StreamClient>, producer_count: u64) {
    for _ in 0..producer_count {
        let payload = client.create_payload();
        let producer = Some(ProducerTuple { id: payload.id + 1_000, epoch: 0, sequence: 0 });
        client.start_attempt(Request::Append { payload: Some(payload), producer, closes: false }).await;
        client.sleep_intervals(0.5).await;
    }
}

/// Appends with `Stream-Seq` and without producer headers, so that only the sequence stops a second copy.
/// Its numbers repeat and step back, and those of concurrent writers overtake each other.
pub async fn run_sequenced_writer(client: &Arc<StreamClient>, append_count: u64) {
    for _ in 0..append_count {
        let payload = client.create_payload();
        let stream_sequence = Some(u64::from(payload.id) + client.draw_number(0..=4));
        let payload = Some(Payload { stream_sequence, ..payload });
        let request = Request::Append { payload, producer: None, closes: false };
        if client.send_with_retries(request).await.is_closed || client.recorder.is_stopping() {
            return;
        }
        if client.draw_bool(0.1) {
            client.start_attempt(request).await;
        }
        client.sleep_intervals(1.0).await;
    }
}

/// Trims until the stream is closed. It reads the bytes first, because the checker needs the whole content.
pub async fn run_trimmer(client: &Arc<StreamClient>) {
    loop {
        client.sleep_intervals(25.0).await;
        let Some(offset) = client.draw_boundary() else { return };
        read_back_stream(client).await;
        let response = client.send_with_retries(Request::Trim { offset }).await;
        if response.is_closed || !response.is_success() {
            return;
        }
    }
}

/// Closes the stream, with or without last bytes.
pub async fn close_stream(client: &Arc<StreamClient>) {
    let payload = client.draw_bool(0.5).then(|| client.create_payload());
    let producer = payload.map(|payload| ProducerTuple { id: 1_000 + payload.id, epoch: 0, sequence: 0 });
    client.send_with_retries(Request::Append { payload, producer, closes: true }).await;
}
