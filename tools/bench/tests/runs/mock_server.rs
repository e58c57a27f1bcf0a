//! An in-memory Durable Streams server on hyper, with faults that the generator must survive or detect.

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::Arc;

use base64::prelude::*;
use bytes::Bytes;
use futures::{StreamExt, stream};
use http_body_util::combinators::UnsyncBoxBody;
use http_body_util::{BodyExt, BodyStream, Full, StreamBody};
use hyper::body::{Frame, Incoming};
use hyper::{Method, Request, Response};
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::conn::auto::Builder;
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::net::TcpListener;
use tokio::runtime::Runtime;
use tokio::sync::watch;
use tokio::time::{Duration, Instant, sleep_until};

const MAX_PAGE_BYTES: usize = 100_000;

#[derive(Clone, Copy, Default, PartialEq)]
pub enum Fault {
    #[default]
    None,
    /// Some appends get 503 without effect, and some 504 after taking effect.
    RetryableErrors,
    /// The second endpoint redirects to the first.
    Redirect,
    /// The second endpoint never responds.
    UnresponsiveEndpoint,
    /// The second endpoint fails `/readyz` and is unready in the route map, but serves requests.
    UnreadyEndpoint,
    /// The second endpoint stops responding, and its tails stop, at the 50th append.
    LateUnresponsiveEndpoint,
    /// Like `LateUnresponsiveEndpoint`, and the first endpoint pauses for 500 ms at that time.
    LateOutage,
    /// The second endpoint answers neither `/readyz` nor the first attempt of its first append.
    BusyEndpoint,
    /// `/v1/routes` answers 404.
    NoRouteMap,
    FlipByte,
    WrongAcknowledgedOffset,
    /// Reads end after the first 100 bytes.
    HideBytes,
}

struct StoredStream {
    content: watch::Sender<Vec<u8>>,
    /// The end offset of each sequence number, by producer ID.
    receipts: HashMap<String, Vec<usize>>,
    is_text: bool,
}

#[derive(Default)]
struct State {
    streams: HashMap<String, StoredStream>,
    fault: Fault,
    append_count: u64,
    pause_end_time: Option<Instant>,
    has_ignored_append: bool,
    urls: Vec<String>,
    /// The receiving endpoint and the leader of each append and each tail.
    request_routes: Vec<(usize, usize)>,
}

type MockResponse = Response<UnsyncBoxBody<Bytes, Infallible>>;

/// Two endpoints with the same streams.
pub struct MockServer {
    state: Arc<Mutex<State>>,
    _runtime: Runtime,
}

impl MockServer {
    pub fn start(fault: Fault) -> Self {
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let state = Arc::new(Mutex::new(State { fault, ..State::default() }));
        for endpoint_index in 0..2 {
            let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
            state.lock().urls.push(format!("http://{}", listener.local_addr().unwrap()));
            runtime.spawn(accept_connections(listener, endpoint_index, state.clone()));
        }
        Self { state, _runtime: runtime }
    }

    pub fn get_endpoints(&self) -> String {
        self.state.lock().urls.join(",")
    }

    pub fn set_fault(&self, fault: Fault) {
        self.state.lock().fault = fault;
    }

    pub fn list_request_routes(&self) -> Vec<(usize, usize)> {
        self.state.lock().request_routes.clone()
    }

    pub fn get_stored_bytes(&self) -> u64 {
        self.state.lock().streams.values().map(|stream| stream.content.borrow().len() as u64).sum()
    }
}

async fn accept_connections(listener: TcpListener, endpoint_index: usize, state: Arc<Mutex<State>>) {
    while let Ok((socket, _)) = listener.accept().await {
        socket.set_nodelay(true).unwrap();
        let state = state.clone();
        let service =
            hyper::service::service_fn(move |request| handle_request(request, endpoint_index, state.clone()));
        tokio::spawn(async {
            Builder::new(TokioExecutor::new()).serve_connection(TokioIo::new(socket), service).await
        });
    }
}

async fn handle_request(
    request: Request<Incoming>,
    endpoint_index: usize,
    state: Arc<Mutex<State>>,
) -> Result<MockResponse, hyper::Error> {
    let (head, body) = request.into_parts();
    let body = body.collect().await?.to_bytes();
    let get_header = |name: &str| head.headers[name].to_str().unwrap();
    let (path, fault) = (head.uri.path(), state.lock().fault);
    wait_until_responsive(&state, endpoint_index).await;
    Ok(match (&head.method, fault, endpoint_index) {
        (_, Fault::UnreadyEndpoint, 1) if path == "/readyz" => build_response(503, 0, Vec::new()),
        (_, Fault::BusyEndpoint, 1) if path == "/readyz" => std::future::pending().await,
        (&Method::POST, Fault::BusyEndpoint, 1)
            if !std::mem::replace(&mut state.lock().has_ignored_append, true) =>
        {
            std::future::pending().await
        }
        _ if path == "/readyz" => build_response(200, 0, Vec::new()),
        _ if path == "/v1/routes" && fault != Fault::NoRouteMap => build_route_map(&state.lock()),
        _ if path == "/v1/batch" => append_batch(&mut state.lock(), endpoint_index, &body),
        (_, Fault::Redirect, 1) => {
            let mut response = build_response(307, 0, Vec::new());
            response
                .headers_mut()
                .insert("location", format!("{}{path}", state.lock().urls[0]).parse().unwrap());
            response
        }
        (&Method::PUT, ..) => {
            let (content, is_text) =
                (watch::Sender::new(body.to_vec()), get_header("content-type").starts_with("text/"));
            let stream = StoredStream { content, receipts: HashMap::new(), is_text };
            state.lock().streams.entry(path.to_owned()).or_insert(stream);
            build_response(201, body.len(), Vec::new())
        }
        (&Method::POST, ..) => {
            let sequence = get_header("producer-seq").parse().unwrap();
            append_body(&mut state.lock(), endpoint_index, path, get_header("producer-id"), sequence, &body)
        }
        _ => {
            let stream =
                state.lock().streams.get(path).map(|stream| (stream.content.subscribe(), stream.is_text));
            let Some((content, is_text)) = stream else { return Ok(build_response(404, 0, Vec::new())) };
            let query = head.uri.query().unwrap();
            if query.contains("live=") {
                state.lock().request_routes.push((endpoint_index, get_leader_index(path)));
            }
            read_stream(content, is_text, query, fault).await.map(|body| {
                let frames = BodyStream::new(body).then(move |frame| {
                    let state = state.clone();
                    async move {
                        wait_until_responsive(&state, endpoint_index).await;
                        frame
                    }
                });
                StreamBody::new(frames).boxed_unsync()
            })
        }
    })
}

async fn wait_until_responsive(state: &Mutex<State>, endpoint_index: usize) {
    let State { fault, append_count, .. } = *state.lock();
    let has_stopped =
        matches!(fault, Fault::LateUnresponsiveEndpoint | Fault::LateOutage) && append_count >= 50;
    if has_stopped && fault == Fault::LateOutage {
        let end_time =
            *state.lock().pause_end_time.get_or_insert(Instant::now() + Duration::from_millis(500));
        sleep_until(end_time).await;
    }
    if endpoint_index == 1 && (has_stopped || fault == Fault::UnresponsiveEndpoint) {
        std::future::pending().await
    }
}

/// There are two groups, and each endpoint leads one.
fn get_leader_index(path: &str) -> usize {
    xxhash_rust::xxh3::xxh3_64(path.strip_prefix("/v1/stream/").unwrap().as_bytes()) as usize % 2
}

fn build_route_map(state: &State) -> MockResponse {
    let nodes = [
        json!({"id": 1, "url": state.urls[0], "ready": true}),
        json!({"id": 2, "url": state.urls[1], "ready": state.fault != Fault::UnreadyEndpoint}),
    ];
    build_response(200, 0, json!({"group_count": 2, "nodes": nodes, "leaders": [1, 2]}).to_string().into())
}

fn append_batch(state: &mut State, endpoint_index: usize, mut body: &[u8]) -> MockResponse {
    let mut lines = Vec::new();
    while let Some(line_end) = body.iter().position(|&byte| byte == b'\n') {
        let item: Value = serde_json::from_slice(&body[..line_end]).unwrap();
        let (data, rest) = body[line_end + 1..].split_at(item["length"].as_u64().unwrap() as usize);
        let [name, producer_id, sequence] =
            ["stream", "producer-id", "producer-seq"].map(|key| item[key].as_str().unwrap());
        let path = format!("/v1/stream/{name}");
        let response =
            append_body(state, endpoint_index, &path, producer_id, sequence.parse().unwrap(), data);
        let mut result = json!({"index": lines.len(), "status": response.status().as_u16()});
        for (name, value) in response.headers() {
            result[name.as_str()] = value.to_str().unwrap().into();
        }
        lines.push(format!("{result}\n"));
        body = rest;
    }
    build_response(200, 0, lines.concat().into())
}

fn append_body(
    state: &mut State,
    endpoint_index: usize,
    path: &str,
    producer_id: &str,
    sequence: usize,
    body: &[u8],
) -> MockResponse {
    state.append_count += 1;
    state.request_routes.push((endpoint_index, get_leader_index(path)));
    let error_selector = if state.fault == Fault::RetryableErrors { state.append_count % 10 } else { 0 };
    let stream = state.streams.get_mut(path).unwrap();
    let receipts = stream.receipts.entry(producer_id.to_owned()).or_default();
    if sequence > receipts.len() {
        let mut response = build_response(409, 0, Vec::new());
        response.headers_mut().insert("producer-expected-seq", receipts.len().into());
        return response;
    }
    if error_selector == 3 {
        let mut response = build_response(503, 0, b"unavailable".to_vec());
        response.headers_mut().insert("retry-after-ms", 2.into());
        // A generator that waits this long fails its run.
        response.headers_mut().insert("retry-after", 600.into());
        return response;
    }
    let is_new = sequence == receipts.len();
    if is_new {
        stream.content.send_modify(|content| content.extend_from_slice(body));
        receipts.push(stream.content.borrow().len());
    }
    let status = if error_selector == 4 {
        504
    } else if is_new {
        200
    } else {
        204
    };
    build_response(
        status,
        receipts[sequence] + usize::from(state.fault == Fault::WrongAcknowledgedOffset),
        Vec::new(),
    )
}

async fn read_stream(
    mut content: watch::Receiver<Vec<u8>>,
    is_text: bool,
    query: &str,
    fault: Fault,
) -> MockResponse {
    let offset = query.split('&').next().unwrap().strip_prefix("offset=").unwrap();
    let position = if offset == "-1" { 0 } else { offset.parse().unwrap() };
    if !query.contains("live=sse") {
        let page = read_page(&mut content, position, query.contains("live="), fault).await;
        return build_response(200, position + page.len(), page);
    }
    let events = stream::unfold((content, position), move |(mut content, position)| async move {
        let page = read_page(&mut content, position, true, fault).await;
        let end = position + page.len();
        let text = if is_text { String::from_utf8(page).unwrap() } else { BASE64_STANDARD.encode(page) };
        let data = text.replace('\n', "\ndata: ");
        let event = format!(
            "event: data\ndata: {data}\n\nevent: control\ndata: {{\"streamNextOffset\":\"{end:020}\"}}\n\n"
        );
        Some((Ok(Frame::data(Bytes::from(event))), (content, end)))
    });
    let response =
        Response::builder().header("stream-sse-data-encoding", if is_text { "none" } else { "base64" });
    // Ending the response makes readers reconnect.
    response.body(StreamBody::new(events.take(8)).boxed_unsync()).unwrap()
}

async fn read_page(
    content: &mut watch::Receiver<Vec<u8>>,
    position: usize,
    is_live: bool,
    fault: Fault,
) -> Vec<u8> {
    let limit = if fault == Fault::HideBytes { 100 } else { position + MAX_PAGE_BYTES };
    let content = content.wait_for(|content| !is_live || content.len().min(limit) > position).await.unwrap();
    let mut page = content[position..content.len().min(limit)].to_vec();
    if let Some(byte) = 50usize.checked_sub(position).and_then(|index| page.get_mut(index)) {
        *byte ^= u8::from(fault == Fault::FlipByte);
    }
    page
}

fn build_response(status: u16, next_offset: usize, body: Vec<u8>) -> MockResponse {
    let response =
        Response::builder().status(status).header("stream-next-offset", format!("{next_offset:020}"));
    response.body(Full::from(body).boxed_unsync()).unwrap()
}
