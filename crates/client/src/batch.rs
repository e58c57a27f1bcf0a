//! Combines concurrent appends to one endpoint into `POST /v1/batch`.
//!
//! A batch is one attempt of each of its appends, so they are retried separately. An append on an idle
//! client is sent at once and alone. Later ones are collected until the previous request has its first
//! result, for at most [`MAX_BATCH_DELAY`], or [`BATCH_INTERVAL`] once they are worth a packet of their own.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use bytes::{BufMut, Bytes, BytesMut};
use http::{HeaderMap, HeaderName, HeaderValue, Method, StatusCode};
use http_body_util::{BodyExt, Limited};
use serde_json::Value;
use tailwater_types::StreamName;
use tailwater_types::limits::MAX_BATCH_ITEM_COUNT;
use tokio::sync::oneshot;
use tokio::time::timeout;

use crate::client::ClientState;
use crate::endpoint::Endpoint;
use crate::message::{Request, Response};
use crate::retry::AttemptFailure;
use crate::stream::NAME_SEGMENTS_HEADER;

/// Larger appends gain nothing from a batch.
const MAX_ITEM_BYTES: usize = 64 << 10;
/// A batch ends with the item that reaches this size. A node delays a batch above 512 KiB as bulk work.
const TARGET_BATCH_BYTES: usize = (512 << 10) - MAX_ITEM_BYTES;
const MAX_RESULT_BYTES: usize = MAX_BATCH_ITEM_COUNT * 4096;
/// Exceeds the commit time of a node under pressure, so that the slower it is, the fewer packets it gets. See
/// `journal/small-machines.md`.
const MAX_BATCH_DELAY: Duration = Duration::from_millis(20);
const BATCH_INTERVAL: Duration = Duration::from_millis(2);
/// A batch of this size waits no longer than [`BATCH_INTERVAL`].
const EFFICIENT_BATCH_BYTES: usize = 8 << 10;

/// The outcome of [`ClientState::send_in_batch`].
#[derive(Debug)]
pub(crate) enum BatchOutcome {
    Attempted(Result<Response, AttemptFailure>),
    /// The caller sends its append alone, and drops the sender when it has the response.
    SendAlone(Option<oneshot::Sender<()>>),
}

#[derive(Debug)]
struct Item {
    line: Vec<u8>,
    data: Bytes,
    result: oneshot::Sender<BatchOutcome>,
}

/// The appends that wait for the next batch to one endpoint.
#[derive(Debug, Default)]
pub(crate) struct BatchQueue {
    /// Present while a task sends batches.
    items: Mutex<Option<VecDeque<Item>>>,
    /// Set once the endpoint has answered that it has no batch path.
    is_unsupported: AtomicBool,
}

impl BatchQueue {
    fn lock_items(&self) -> MutexGuard<'_, Option<VecDeque<Item>>> {
        self.items.lock().expect("no holder of the lock panics")
    }

    /// Returns when the next batch is due, which `response` to the previous request can bring forward.
    async fn wait_until_due(&self, mut response: oneshot::Receiver<()>) {
        let has_efficient_batch = || {
            let mut byte_count = 0;
            self.lock_items().iter().flatten().any(|item| {
                byte_count += item.line.len() + item.data.len();
                byte_count >= EFFICIENT_BATCH_BYTES
            })
        };
        let wait_for_response = async {
            while timeout(BATCH_INTERVAL, &mut response).await.is_err() && !has_efficient_batch() {}
        };
        _ = timeout(MAX_BATCH_DELAY, wait_for_response).await;
    }

    /// Removes the items of the next batch. Returning `None` ends the sending task.
    fn take_batch(&self) -> Option<Vec<Item>> {
        let mut guard = self.lock_items();
        let items = guard.as_mut().expect("the sending task has a queue");
        let (mut batch, mut byte_count) = (Vec::new(), 0);
        while batch.len() < MAX_BATCH_ITEM_COUNT
            && byte_count < TARGET_BATCH_BYTES
            && let Some(item) = items.pop_front()
        {
            byte_count += item.line.len() + item.data.len();
            batch.extend((!item.result.is_closed()).then_some(item));
        }
        if batch.is_empty() && items.is_empty() {
            *guard = None;
            return None;
        }
        Some(batch)
    }
}

/// Releases the queue if the sending task is dropped with its runtime. The client may outlive that.
struct QueueGuard(Option<Arc<Endpoint>>);

impl Drop for QueueGuard {
    fn drop(&mut self) {
        if let Some(endpoint) = &self.0 {
            *endpoint.batch_queue.lock_items() = None;
        }
    }
}

fn encode_line(name: &StreamName, request: &Request) -> Option<Vec<u8>> {
    let mut fields = BTreeMap::from([("stream", name.as_str())]);
    for (key, value) in request.headers.iter().filter(|(key, _)| *key != NAME_SEGMENTS_HEADER) {
        fields.insert(key.as_str(), str::from_utf8(value.as_bytes()).ok()?);
    }
    let mut line = serde_json::to_vec(&fields).ok()?;
    line.pop();
    line.extend_from_slice(format!(",\"length\":{}}}\n", request.body.len()).as_bytes());
    Some(line)
}

/// Returns a result line's index, and the response that it stands for.
pub(crate) fn parse_result(line: &[u8]) -> Option<(usize, Response)> {
    let mut fields: BTreeMap<&str, Value> = serde_json::from_slice(line).ok()?;
    let index = fields.remove("index")?.as_u64()? as usize;
    let status = StatusCode::from_u16(fields.remove("status")?.as_u64()?.try_into().ok()?).ok()?;
    let body = fields.remove("problem").map_or_else(Bytes::new, |problem| problem.to_string().into());
    let parse_header = |(name, value): (&&str, &Value)| {
        Some((HeaderName::from_bytes(name.as_bytes()).ok()?, HeaderValue::from_str(value.as_str()?).ok()?))
    };
    let headers: HeaderMap = fields.iter().filter_map(parse_header).collect();
    Some((index, Response { status, headers, body }))
}

impl ClientState {
    /// Makes one attempt of `request` as part of a batch, unless it should be sent alone.
    pub(crate) async fn send_in_batch(
        self: &Arc<Self>,
        endpoint: &Arc<Endpoint>,
        request: &Request,
    ) -> BatchOutcome {
        let queue = &endpoint.batch_queue;
        let is_eligible =
            request.body.len() <= MAX_ITEM_BYTES && !queue.is_unsupported.load(Ordering::Relaxed);
        let name = request.stream.as_ref().filter(|_| request.is_append && is_eligible);
        let Some(line) = name.and_then(|name| encode_line(name, request)) else {
            return BatchOutcome::SendAlone(None);
        };
        let (sender, receiver) = oneshot::channel();
        let item = Item { line, data: request.body.clone(), result: sender };
        let is_first = {
            let mut items = queue.lock_items();
            let is_first = items.is_none();
            items.get_or_insert_default().push_back(item);
            is_first
        };
        if is_first {
            tokio::spawn(self.clone().send_batches(endpoint.clone(), QueueGuard(Some(endpoint.clone()))));
        }
        receiver
            .await
            .unwrap_or_else(|error| BatchOutcome::Attempted(Err(AttemptFailure::from_error(&error, true))))
    }

    async fn send_batches(self: Arc<Self>, endpoint: Arc<Endpoint>, mut guard: QueueGuard) {
        while let Some(items) = endpoint.batch_queue.take_batch() {
            let (response_sender, response_receiver) = oneshot::channel();
            match <[Item; 1]>::try_from(items) {
                Ok([item]) => _ = item.result.send(BatchOutcome::SendAlone(Some(response_sender))),
                Err(items) if items.is_empty() => continue,
                Err(items) => {
                    _ = tokio::spawn(self.clone().send_batch(endpoint.clone(), items, response_sender))
                }
            }
            endpoint.batch_queue.wait_until_due(response_receiver).await;
        }
        guard.0 = None;
    }

    async fn send_batch(
        self: Arc<Self>,
        endpoint: Arc<Endpoint>,
        items: Vec<Item>,
        on_response: oneshot::Sender<()>,
    ) {
        let mut body = BytesMut::new();
        let mut senders = Vec::with_capacity(items.len());
        for item in items {
            body.put_slice(&item.line);
            body.put_slice(&item.data);
            senders.push(Some(item.result));
        }
        let request = Request { body: body.freeze(), ..Request::new(Method::POST, "/v1/batch") };
        let remaining_result = self.exchange_batch(&endpoint, &request, &mut senders, on_response).await;
        for sender in senders.into_iter().flatten() {
            let result = remaining_result.clone().transpose();
            _ = sender.send(result.map_or(BatchOutcome::SendAlone(None), BatchOutcome::Attempted));
        }
    }

    /// Passes each result line to its sender, and returns the result of all other items: `None` to send
    /// them alone.
    async fn exchange_batch(
        &self,
        endpoint: &Endpoint,
        request: &Request,
        senders: &mut [Option<oneshot::Sender<BatchOutcome>>],
        on_response: oneshot::Sender<()>,
    ) -> Result<Option<Response>, AttemptFailure> {
        let Ok(request) = self.build_http_request(endpoint, request) else { return Ok(None) };
        let response = self.open_response(endpoint, request).await?;
        drop(on_response);
        match response.status() {
            StatusCode::OK => {}
            StatusCode::NOT_FOUND | StatusCode::METHOD_NOT_ALLOWED | StatusCode::PAYLOAD_TOO_LARGE => {
                endpoint.batch_queue.is_unsupported.store(true, Ordering::Relaxed);
                return Ok(None);
            }
            _ => return self.receive_response(endpoint, response).await.map(Some),
        }
        let (mut body, mut lines) = (Limited::new(response.into_body(), MAX_RESULT_BYTES), BytesMut::new());
        let fail_attempt =
            |error: &(dyn std::error::Error + 'static)| AttemptFailure::from_error(error, true);
        while let Some(frame) =
            timeout(self.config.attempt_timeout, body.frame()).await.map_err(|error| fail_attempt(&error))?
        {
            lines.put(frame.map_err(|error| fail_attempt(&*error))?.into_data().unwrap_or_default());
            while let Some(end) = lines.iter().position(|&byte| byte == b'\n') {
                if let Some((index, response)) = parse_result(&lines.split_to(end + 1))
                    && let Some(sender) = senders.get_mut(index).and_then(Option::take)
                {
                    _ = sender.send(BatchOutcome::Attempted(Ok(response)));
                }
            }
        }
        Err(fail_attempt(&std::io::Error::other("the batch response has no result for the append")))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn wait_for_previous_response_only_with_small_batch() {
        for (byte_count, has_response, expected_delay) in [
            (300, false, MAX_BATCH_DELAY),
            (EFFICIENT_BATCH_BYTES, false, BATCH_INTERVAL),
            (300, true, Duration::ZERO),
        ] {
            let item =
                Item { line: Vec::new(), data: vec![0; byte_count].into(), result: oneshot::channel().0 };
            let queue = BatchQueue { items: Mutex::new(Some([item].into())), ..BatchQueue::default() };
            let ((sender, response), start_time) = (oneshot::channel(), tokio::time::Instant::now());
            let _open_request = (!has_response).then_some(sender);
            queue.wait_until_due(response).await;
            assert_eq!(start_time.elapsed(), expected_delay);
        }
    }

    #[test]
    fn split_backlog_below_bulk_size() {
        let (results, _receivers): (Vec<_>, Vec<_>) = (0..20).map(|_| oneshot::channel()).unzip();
        let data = Bytes::from(vec![0; 60 << 10]);
        let items = results.into_iter().map(|result| Item { line: Vec::new(), data: data.clone(), result });
        let queue = BatchQueue { items: Mutex::new(Some(items.collect())), ..BatchQueue::default() };
        assert_eq!(queue.take_batch().map(|batch| batch.len()), Some((512 << 10) / data.len()));
    }
}
