//! Sends the appends of several streams in one `POST /v1/batch`.

use std::sync::Arc;
use std::time::Duration;

use http_body_util::BodyExt;
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::sync::oneshot;

use super::http::{self, HttpClient, HttpRequest};
use crate::history::Response;

const COLLECTION_DELAY: Duration = Duration::from_millis(20);
/// A larger batch takes no further item, which keeps it below the limits of the server.
const MAX_BODY_BYTES: usize = 30_000;

#[derive(Default)]
struct Batch {
    body: Vec<u8>,
    senders: Vec<Option<oneshot::Sender<Response>>>,
}

/// The open batch of one node.
#[derive(Default)]
pub struct Batcher(Mutex<Batch>);

impl Batcher {
    /// Sends `request`, an append to the stream `name`, as an item. Returns it if the open batch is full.
    pub async fn send_append(
        self: &Arc<Self>,
        (client, endpoint): (&HttpClient, &str),
        name: &str,
        request: HttpRequest,
    ) -> Result<oneshot::Receiver<Response>, HttpRequest> {
        let bytes = request.body().clone().collect().await.expect("the body is in memory").to_bytes();
        let mut line = json!({"stream": name, "length": bytes.len()});
        for (name, value) in request.headers() {
            line[name.as_str()] = value.to_str().expect("the recorder's headers are text").into();
        }
        let (mut batch, (sender, receiver)) = (self.0.lock(), oneshot::channel());
        if batch.body.len() > MAX_BODY_BYTES {
            return Err(request);
        }
        batch.body.extend(format!("{line}\n").bytes().chain(bytes));
        batch.senders.push(Some(sender));
        if batch.senders.len() == 1 {
            tokio::spawn(self.clone().send_batch_later(client.clone(), format!("{endpoint}/v1/batch")));
        }
        Ok(receiver)
    }

    async fn send_batch_later(self: Arc<Self>, client: HttpClient, url: String) {
        tokio::time::sleep(COLLECTION_DELAY).await;
        let Batch { body, mut senders } = std::mem::take(&mut *self.0.lock());
        let request = ::http::Request::post(url).body(body.into()).expect("the endpoint was validated");
        let exchange =
            tokio::time::timeout(http::REQUEST_TIMEOUT, exchange_batch(&client, request, &mut senders));
        let result = exchange.await.unwrap_or_else(|error| Err(error.into()));
        let response = result.unwrap_or_else(|error| http::describe_failure(&error));
        senders.into_iter().flatten().for_each(|sender| drop(sender.send(response.clone())));
    }
}

/// Answers each item when its line arrives. Returns the answer for the items without a line.
async fn exchange_batch(
    client: &HttpClient,
    request: HttpRequest,
    senders: &mut [Option<oneshot::Sender<Response>>],
) -> anyhow::Result<Response> {
    let response = client.request(request).await?;
    if response.status() != 200 {
        return http::read_response(response, None).await;
    }
    let describe_error = |text: &str| Response { syntax_error: Some(text.into()), ..Response::default() };
    let (mut body, mut unparsed_bytes) = (response.into_body(), Vec::new());
    while let Some(frame) = body.frame().await {
        unparsed_bytes.extend(frame?.into_data().unwrap_or_default());
        while let Some(end) = memchr::memchr(b'\n', &unparsed_bytes) {
            let line: Value =
                serde_json::from_slice(unparsed_bytes.drain(..=end).as_slice()).unwrap_or_default();
            let sender = line["index"].as_u64().and_then(|index| senders.get_mut(index as usize)?.take());
            let (Some(sender), Some(status)) = (sender, line["status"].as_u64()) else {
                return Ok(describe_error("a batch result has an invalid or repeated index, or no status"));
            };
            let response = http::parse_head(status as u16, |name| line[name].as_str(), &line["problem"]);
            drop(sender.send(Response { is_batch_item: true, ..response }));
        }
    }
    Ok(describe_error("a complete batch response lacks a result"))
}
