//! Sends the SSE reads of several streams in one `POST /v1/read`. Each is recorded like a read of its own.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use http_body_util::BodyExt;
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::sync::oneshot;
use tokio::time::timeout;

use super::Recorder;
use super::http::{self, HttpClient};
use super::sse::IDLE_TIMEOUT;
use crate::history::{Response, TailEvent};
use crate::payload::{decode_messages, summarize_body};

const COLLECTION_DELAY: Duration = Duration::from_millis(200);

/// One read.
pub struct TailRequest {
    pub name: String,
    pub offset: String,
    /// The connection ends once each unfinished item has had this many events.
    pub max_event_count: u32,
    pub is_json: bool,
    pub lists_headers: bool,
}

struct Item {
    request: TailRequest,
    sender: oneshot::Sender<Response>,
    stream_bytes: Vec<u8>,
    partial_bytes: Vec<u8>,
    events: Vec<TailEvent>,
}

impl Item {
    fn add_event(&mut self, event: &Value, time_us: u64) -> anyhow::Result<()> {
        self.partial_bytes.extend(match &event["data"] {
            Value::String(text) if event["encoding"] == "base64" => BASE64_STANDARD.decode(text)?,
            Value::String(text) => text.clone().into_bytes(),
            messages => messages.to_string().into_bytes(),
        });
        if event["partial"] == true {
            return Ok(());
        }
        let data = std::mem::take(&mut self.partial_bytes);
        let data = if self.request.is_json { decode_messages(&data)? } else { data };
        self.events.push(TailEvent {
            time_us,
            length: data.len() as u64,
            next_offset: http::parse_offset(event["next_offset"].as_str().context("no next_offset")?)?,
            is_up_to_date: event["up_to_date"] == true,
            is_closed: event["close_reason"].is_string(),
        });
        self.stream_bytes.extend(data);
        Ok(())
    }

    /// `ending` is the item's problem, or describes the end of the connection. After an event, a read of its own
    /// would have had status 200.
    fn finish(self, ending: Response) {
        // A read of its own checks its first bytes before its first event.
        let is_refused = self.events.is_empty() || (ending.status == 400 && self.stream_bytes.is_empty());
        let response = if is_refused {
            ending
        } else {
            let body = Some(summarize_body(&self.stream_bytes, self.request.lists_headers));
            let Response { code, syntax_error, .. } = ending;
            let code = if ending.status == 0 { code } else { "ended".into() };
            Response { status: 200, code, syntax_error, body, events: self.events, ..Response::default() }
        };
        _ = self.sender.send(Response { is_batch_item: true, ..response });
    }
}

/// The reads that wait for the next request to one node.
#[derive(Default)]
pub struct TailBatcher(Mutex<Vec<Item>>);

impl TailBatcher {
    /// The first read of a request chooses its `client` and `url`.
    pub fn send_read(
        self: &Arc<Self>,
        recorder: &Arc<Recorder>,
        (client, url): (&HttpClient, String),
        request: TailRequest,
    ) -> oneshot::Receiver<Response> {
        let (mut items, (sender, receiver)) = (self.0.lock(), oneshot::channel());
        let (stream_bytes, partial_bytes, events) = Default::default();
        items.push(Item { request, sender, stream_bytes, partial_bytes, events });
        if items.len() == 1 {
            tokio::spawn(self.clone().send_request_later(recorder.clone(), client.clone(), url));
        }
        receiver
    }

    async fn send_request_later(self: Arc<Self>, recorder: Arc<Recorder>, client: HttpClient, url: String) {
        tokio::time::sleep(COLLECTION_DELAY).await;
        let mut items: BTreeMap<_, _> = (0..).zip(std::mem::take(&mut *self.0.lock())).collect();
        let result = receive_events(&recorder, &client, url, &mut items).await;
        let ending = result.unwrap_or_else(|error| http::describe_failure(&error));
        items.into_values().for_each(|item| item.finish(ending.clone()));
    }
}

/// Finishes each item at its last event. Returns the ending of the others.
async fn receive_events(
    recorder: &Recorder,
    client: &HttpClient,
    url: String,
    items: &mut BTreeMap<u64, Item>,
) -> anyhow::Result<Response> {
    let format_line =
        |item: &Item| format!("{}\n", json!({"stream": item.request.name, "offset": item.request.offset}));
    let request =
        ::http::Request::post(url).body(items.values().map(format_line).collect::<String>().into())?;
    let response = timeout(http::REQUEST_TIMEOUT, client.request(request)).await??;
    if response.status() != 200 {
        return timeout(http::REQUEST_TIMEOUT, http::read_response(response, None)).await?;
    }
    let describe_end = |code: &str| Ok(Response { code: code.into(), ..Response::default() });
    let (mut body, mut unparsed_bytes) = (response.into_body(), Vec::new());
    while items.values().any(|item| item.events.len() < item.request.max_event_count as usize) {
        let Ok(frame) = timeout(IDLE_TIMEOUT, body.frame()).await else { return describe_end("timeout") };
        let Some(frame) = frame else { return describe_end("ended") };
        unparsed_bytes.extend(frame?.into_data().unwrap_or_default());
        while let Some(end) = memchr::memmem::find(&unparsed_bytes, b"\n\n") {
            let event = unparsed_bytes.drain(..end + 2);
            if let Err(error) = handle_event(event.as_slice(), items, recorder.history.get_time_us()) {
                return Ok(Response {
                    syntax_error: Some(format!("invalid event: {error}")),
                    ..Response::default()
                });
            }
        }
    }
    describe_end("")
}

fn handle_event(text: &[u8], items: &mut BTreeMap<u64, Item>, time_us: u64) -> anyhow::Result<()> {
    if text == b":\n\n" {
        return Ok(());
    }
    let event: Value = serde_json::from_slice(text.strip_prefix(b"data:").context("no data field")?)?;
    let index = event["index"].as_u64().context("no index")?;
    let item = items.get_mut(&index).context("its item does not exist or has ended")?;
    let ending = if let Some(status) = event["status"].as_u64() {
        http::parse_head(status as u16, |name| event[name].as_str(), &event["problem"])
    } else {
        item.add_event(&event, time_us)?;
        if !event["close_reason"].is_string() {
            return Ok(());
        }
        Response { code: "ended".into(), ..Response::default() }
    };
    items.remove(&index).expect("the item was just found").finish(ending);
    Ok(())
}
