//! The Rust client's attempts, delivered after the client has abandoned them.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::unix::process::ExitStatusExt;
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, mpsc};
use std::task::Poll;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use tailwater_client::*;
use tailwater_testkit::{ClusterOptions, HttpResponse, TestCluster};

use crate::support::{send_with_retries, start_cluster};

type Action = Box<dyn FnOnce() + Send>;
type ConnectionHandler = Box<dyn FnOnce(TcpStream, RecordedRequest) + Send>;

#[derive(Clone)]
struct RecordedRequest {
    method: String,
    url: String,
    headers: Vec<(String, String)>,
    body: Vec<u8>,
}

impl RecordedRequest {
    fn receive(connection: &TcpStream, node_url: &str) -> io::Result<Self> {
        let mut input = BufReader::new(connection);
        let lines: Vec<_> =
            (&mut input).lines().map_while(Result::ok).take_while(|line| !line.is_empty()).collect();
        let request_line: Vec<_> = lines.first().ok_or(io::ErrorKind::UnexpectedEof)?.split(' ').collect();
        let fields = lines.iter().filter_map(|line| line.split_once(": "));
        let length = fields.clone().find(|(name, _)| *name == "content-length");
        let mut body = vec![0; length.map_or(0, |(_, value)| value.parse().unwrap())];
        input.read_exact(&mut body)?;
        Ok(Self {
            method: request_line[0].to_owned(),
            url: format!("{node_url}{}", request_line[1]),
            headers: fields.map(|(name, value)| (name.to_owned(), value.to_owned())).collect(),
            body,
        })
    }

    fn send_to_node(&self) -> HttpResponse {
        let headers: Vec<_> = self.headers.iter().map(|(name, value)| (&name[..], &value[..])).collect();
        send_with_retries(&self.method, &self.url, &headers, &self.body)
    }
}

/// A proxy for one node that records all requests.
struct RecordingProxy {
    cluster: TestCluster,
    url: String,
    requests: Arc<Mutex<Vec<RecordedRequest>>>,
    /// Closes the connection instead of forwarding a request.
    is_dropping: Arc<AtomicBool>,
    /// The answer to every barrier.
    barrier_refusal: Arc<Mutex<Option<&'static str>>>,
    /// Runs after the next write has been forwarded. The proxy then sends that write again.
    before_resend: Arc<Mutex<Option<Action>>>,
    /// Receives the connection of the next request with a body, which is not forwarded.
    on_append: Arc<Mutex<Option<ConnectionHandler>>>,
}

impl RecordingProxy {
    fn start() -> Self {
        let cluster = start_cluster(ClusterOptions { node_count: 1, ..ClusterOptions::default() });
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let (url, node_url) =
            (format!("http://{}", listener.local_addr().unwrap()), cluster.get_node_url(0).to_owned());
        let proxy = Self {
            cluster,
            url,
            requests: Arc::default(),
            is_dropping: Arc::default(),
            barrier_refusal: Arc::default(),
            before_resend: Arc::default(),
            on_append: Arc::default(),
        };
        let (before_resend, on_append) = (proxy.before_resend.clone(), proxy.on_append.clone());
        let (requests, is_dropping) = (proxy.requests.clone(), proxy.is_dropping.clone());
        let barrier_refusal = proxy.barrier_refusal.clone();
        let forward_request = move |mut connection: TcpStream| {
            let request = RecordedRequest::receive(&connection, &node_url)?;
            requests.lock().unwrap().push(request.clone());
            if is_dropping.load(Ordering::SeqCst) {
                return Ok(());
            }
            if let Some(refusal) = *barrier_refusal.lock().unwrap()
                && request.headers.iter().any(|(name, _)| name == "stream-barrier")
            {
                return connection.write_all(refusal.as_bytes());
            }
            if let Some(handle_connection) = on_append.lock().unwrap().take_if(|_| !request.body.is_empty()) {
                handle_connection(connection, request);
                return Ok(());
            }
            if let Some(action) = before_resend.lock().unwrap().take_if(|_| request.method != "HEAD") {
                request.send_to_node();
                action();
            }
            let HttpResponse { status, headers, body } = request.send_to_node();
            write!(connection, "HTTP/1.1 {status} Status\r\nconnection: close\r\n")?;
            for (name, value) in headers.iter().filter(|(name, _)| *name != "transfer-encoding") {
                write!(connection, "{name}: {}\r\n", value.to_str().unwrap())?;
            }
            connection.write_all(&[b"\r\n", &body[..]].concat())
        };
        std::thread::spawn(move || {
            listener.incoming().for_each(|socket| _ = socket.and_then(&forward_request))
        });
        proxy
    }

    /// Delays the next append, and sends `response` in its place. Its connection stays open with the result.
    fn intercept_append(&self, response: &'static str) -> mpsc::Receiver<(TcpStream, RecordedRequest)> {
        let (sender, receiver) = mpsc::channel();
        *self.on_append.lock().unwrap() = Some(Box::new(move |mut connection, request| {
            // The test may drop the receiver as soon as its client has the response.
            sender.send((connection.try_clone().unwrap(), request)).unwrap();
            connection.write_all(response.as_bytes()).unwrap();
        }));
        receiver
    }

    fn set_barrier_refusal(&self, refusal: Option<&'static str>) {
        *self.barrier_refusal.lock().unwrap() = refusal;
    }

    fn take_requests(&self) -> Vec<RecordedRequest> {
        std::mem::take(&mut self.requests.lock().unwrap())
    }

    /// Returns the content and the state of the stream `name`.
    fn read_stream(&self, name: &str) -> (u16, String, Option<String>) {
        let response = send_with_retries("GET", &self.cluster.get_stream_url(0, name), &[], b"");
        (response.status, response.get_text(), response.get_header("stream-closed").map(str::to_owned))
    }
}

fn open_stream(url: &str, name: &str) -> Stream {
    let config = ClientConfig { retry_timeout: Duration::ZERO, ..ClientConfig::default() };
    Client::new([url], config).unwrap().get_stream(&StreamName::parse(name).unwrap())
}

async fn create_stream(stream: &Stream, content: &'static str) {
    stream.create(&CreateOptions::default()).await.unwrap();
    stream.open_producer().await.unwrap().append_bytes(content).await.unwrap();
}

fn create_producer(stream: &Stream) -> Producer {
    Producer::new(stream.clone(), CreateOptions::default().content_type, "writer".into(), 0)
}

#[track_caller]
fn assert_code<T: std::fmt::Debug>(result: Result<T, ClientError>, expected_code: &str) {
    assert!(
        matches!(&result, Err(ClientError::Rejected { code, .. }) if code == expected_code),
        "{result:?}"
    );
}

fn run_async(test: impl Future<Output = ()>) {
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(test);
}

#[test]
fn keep_every_write_out_of_later_incarnations() {
    let proxy = RecordingProxy::start();
    run_async(async {
        let [stream, fork] = ["reused", "fork"].map(|name| open_stream(&proxy.url, name));
        create_stream(&stream, "old").await;
        create_producer(&open_stream(&proxy.url, "reused")).append_bytes("er").await.unwrap();
        fork.create_fork(&StreamName::parse("reused").unwrap(), &ForkOptions::default()).await.unwrap();
        let mut requests = proxy.take_requests();
        stream.trim(OffsetToken::parse("1").unwrap()).await.unwrap();
        stream.close(CloseReason::Failed).await.unwrap();
        stream.delete().await.unwrap();
        let methods: Vec<_> =
            proxy.requests.lock().unwrap().iter().map(|request| request.method.clone()).collect();
        let lookup_count = methods.iter().filter(|method| *method == "HEAD").count();
        assert_eq!((lookup_count, methods.len()), (3, 6), "each write has one lookup: {methods:?}");
        stream.purge().await.unwrap();
        requests.extend(proxy.take_requests());

        for is_recreated in [false, true] {
            if is_recreated {
                create_stream(&stream, "new").await;
            }
            let expected_states = ["reused", "fork"].map(|name| proxy.read_stream(name));
            for request in &requests {
                request.send_to_node();
                let states = ["reused", "fork"].map(|name| proxy.read_stream(name));
                assert_eq!(states, expected_states, "after {} {}", request.method, request.url);
            }
        }
    });
}

#[test]
fn keep_a_late_patch_from_undoing_a_later_one() {
    let proxy = RecordingProxy::start();
    let build_patch = |title: &str| MetadataPatch {
        attributes: Some(serde_json::json!({ "title": title }).into()),
        expiry: None,
    };
    run_async(async {
        let stream = open_stream(&proxy.url, "titled");
        let get_title = async || {
            let attributes = stream.get_entry().await.unwrap().attributes;
            attributes.as_str().parse::<serde_json::Value>().unwrap()["title"].clone()
        };
        create_stream(&stream, "text").await;
        let intercepted =
            proxy.intercept_append("HTTP/1.1 504 Timeout\r\ncontent-length: 0\r\nconnection: close\r\n\r\n");
        let result = stream.update_metadata(&build_patch("abandoned")).await;
        assert!(
            matches!(result, Err(ClientError::Unavailable { is_outcome_unknown: true, .. })),
            "{result:?}"
        );
        let first_entry = stream.get_entry().await.unwrap();
        stream.update_metadata_if_unchanged(&first_entry, &build_patch("first")).await.unwrap();
        assert_eq!(intercepted.recv().unwrap().1.send_to_node().status, 412);
        assert_code(
            stream.update_metadata_if_unchanged(&first_entry, &build_patch("stale")).await,
            "stale_metadata_version",
        );
        assert_eq!(get_title().await, "first");

        // The proxy's own copy succeeds, so the client's attempt is refused and repeated.
        *proxy.before_resend.lock().unwrap() = Some(Box::new(|| ()));
        stream.update_metadata(&build_patch("second")).await.unwrap();
        let requests = proxy.take_requests();
        stream.update_metadata(&build_patch("third")).await.unwrap();
        requests.iter().for_each(|request| drop(request.send_to_node()));
        assert_eq!(get_title().await, "third");
        stream.delete().await.unwrap();
        create_stream(&stream, "new").await;
        requests.iter().for_each(|request| drop(request.send_to_node()));
        assert!(get_title().await.is_null());
    });
}

#[test]
fn refuse_every_request_whose_name_a_proxy_has_normalized() {
    let proxy = RecordingProxy::start();
    run_async(async {
        for (name, path, normalized_path) in
            [("a//b", "a//b", "a/b"), ("/c", "//c", "/c"), ("d//", "d%2F", "d/"), ("e/./f", "e/./f", "e/f")]
        {
            let stream = open_stream(&proxy.url, name);
            create_stream(&stream, "one ").await;
            let mut producer = stream.open_producer().await.unwrap();
            for value in ["two ", "three"] {
                producer.submit_bytes(value).await.unwrap();
            }
            assert_eq!(producer.flush_appends().await.unwrap().unwrap().offset.0, 13);
            stream.open_reader(ReadStart::Beginning).read_page().await.unwrap();
            stream.inspect().await.unwrap();
            stream.fence_appends().await.unwrap();
            stream.trim(OffsetToken::parse("1").unwrap()).await.unwrap();
            stream.purge().await.unwrap();
            let (batches, requests): (Vec<_>, Vec<_>) =
                proxy.take_requests().into_iter().partition(|request| request.url.ends_with("/v1/batch"));
            assert_eq!((batches.len(), requests.is_empty()), (1, false));
            for mut request in requests {
                request.url = request.url.replace(path, normalized_path);
                let response = request.send_to_node();
                let code = response.get_header("stream-error-code");
                assert_eq!(code, Some("name_changed_by_proxy"), "{} {}", request.method, request.url);
            }
        }
    });
}

#[test]
fn follow_a_reused_name_with_a_handle_but_not_with_its_producers() {
    let proxy = RecordingProxy::start();
    run_async(async {
        let [stream, other_handle] = [0, 1].map(|_| open_stream(&proxy.url, "followed"));
        let recreate_stream = async || {
            other_handle.delete().await.unwrap();
            create_stream(&other_handle, "new").await;
        };
        create_stream(&stream, "old").await;
        let producers = [create_producer(&stream), stream.open_producer().await.unwrap()];
        recreate_stream().await;
        assert_eq!(stream.close(CloseReason::Completed).await.unwrap().offset.0, 3);
        recreate_stream().await;
        for mut producer in producers {
            let result = producer.append_bytes("old").await;
            assert!(matches!(result, Err(ClientError::Rejected { status: 410, .. })), "{result:?}");
        }
        stream.delete().await.unwrap();
        assert!(matches!(stream.delete().await, Err(ClientError::Rejected { status: 404, .. })));
    });
}

#[test]
fn store_no_append_of_a_failed_producer_after_a_read() {
    let proxy = RecordingProxy::start();
    run_async(async {
        for (name, drops_producer, reader_url) in [
            ("dropped", true, &proxy.url[..]),
            ("kept", false, &proxy.url),
            ("other-endpoint", false, proxy.cluster.get_node_url(0)),
        ] {
            let stream = open_stream(&proxy.url, name);
            create_stream(&stream, "one ").await;
            let mut producer = create_producer(&stream);
            proxy.is_dropping.store(true, Ordering::SeqCst);
            producer.append_bytes("two ").await.unwrap_err();
            let late_append = proxy.take_requests().pop().unwrap();
            proxy.is_dropping.store(false, Ordering::SeqCst);
            let kept_producer = (!drops_producer).then_some(producer);

            let stream = open_stream(reader_url, name);
            let content = stream.open_reader(ReadStart::Beginning).read_page().await.unwrap().unwrap().data;
            late_append.send_to_node();
            let mut successor = stream.open_producer().await.unwrap();
            successor.append_bytes(&"one two three"[content.len()..]).await.unwrap();
            if let Some(mut producer) = kept_producer {
                assert_eq!(producer.retry_append().await, Err(ClientError::ProducerReplaced));
            }
            assert_eq!(proxy.read_stream(name).1, "one two three", "{name}");
        }
    });
}

#[test]
fn refuse_an_append_or_a_closure_in_a_reused_epoch() {
    let proxy = RecordingProxy::start();
    run_async(async {
        let stream = open_stream(&proxy.url, "reused-epoch");
        stream.create(&CreateOptions::default()).await.unwrap();
        let mut producer = create_producer(&stream);
        producer.append_bytes("one").await.unwrap();
        for expected_code in ["epoch_in_use", "stream_closed"] {
            assert_code(
                create_producer(&stream).append_and_close("", CloseReason::Completed).await,
                expected_code,
            );
            assert_code(create_producer(&stream).append_bytes("other").await, expected_code);
            _ = producer.append_and_close("two", CloseReason::Completed).await;
        }
    });
}

#[test]
fn fence_earlier_epochs_with_a_flush() {
    let proxy = RecordingProxy::start();
    run_async(async {
        let stream = open_stream(&proxy.url, "takeover");
        stream.create(&CreateOptions::default()).await.unwrap();
        let content_type = CreateOptions::default().content_type;
        let mut successor = Producer::new(stream.clone(), content_type, "writer".into(), 1);
        assert_eq!(successor.flush_appends().await, Ok(None));
        let result = create_producer(&stream).append_bytes("late").await;
        assert!(matches!(result, Err(ClientError::Rejected { status: 403, .. })), "{result:?}");
        assert_eq!(successor.append_bytes("new").await.unwrap().offset.0, 3);
    });
}

#[test]
fn keep_later_stream_when_a_proxy_resends_a_deletion() {
    let proxy = RecordingProxy::start();
    run_async(async {
        let stream = open_stream(&proxy.url, "resent");
        create_stream(&stream, "old").await;
        let url = proxy.cluster.get_stream_url(0, "resent");
        *proxy.before_resend.lock().unwrap() =
            Some(Box::new(move || _ = send_with_retries("PUT", &url, &[], b"new")));
        stream.delete().await.unwrap();
        assert_eq!(proxy.read_stream("resent").1, "new");
    });
}

const GATEWAY_TIMEOUT: &str = "HTTP/1.1 504 Status\r\nconnection: close\r\ncontent-length: 0\r\n\r\n";
const NO_LEADER: &str =
    "HTTP/1.1 503 Status\r\nconnection: close\r\nstream-error-code: no_leader\r\ncontent-length: 0\r\n\r\n";
const HOST_NOT_ALLOWED: &str = "HTTP/1.1 403 Status\r\nconnection: close\r\nstream-error-code: host_not_allowed\r\ncontent-length: 0\r\n\r\n";
const HOT_BUDGET_EXHAUSTED: &str = "HTTP/1.1 503 Status\r\nconnection: close\r\nstream-error-code: hot_budget_exhausted\r\ncontent-length: 0\r\n\r\n";
const TOKEN_EXPIRED: &str = "HTTP/1.1 401 Status\r\nconnection: close\r\nstream-error-code: token_expired\r\ncontent-length: 0\r\n\r\n";
const TOKEN_INSUFFICIENT: &str = "HTTP/1.1 401 Status\r\nconnection: close\r\nstream-error-code: token_insufficient\r\ncontent-length: 0\r\n\r\n";
/// Only detects a hang.
const APPEND_TIMEOUT: Duration = Duration::from_secs(60);

/// Fails `producer` with the `refusal` of a copy of its append. Returns the other copy, which is delayed.
async fn refuse_copy(
    proxy: &RecordingProxy,
    producer: &mut Producer,
    refusal: &'static str,
) -> RecordedRequest {
    let late_append = proxy.intercept_append(refusal);
    producer.append_bytes("two ").await.unwrap_err();
    late_append.recv().unwrap().1
}

#[test]
fn fence_a_dropped_producer_whose_copy_was_refused() {
    let proxy = RecordingProxy::start();
    run_async(async {
        for (name, refusal) in [("refused-copy", NO_LEADER), ("expired-copy", TOKEN_EXPIRED)] {
            let stream = open_stream(&proxy.url, name);
            create_stream(&stream, "one ").await;
            let late_append = refuse_copy(&proxy, &mut create_producer(&stream), refusal).await;
            let tail = stream.get_metadata().await.unwrap().tail;
            late_append.send_to_node();
            assert_eq!(stream.get_metadata().await.unwrap().tail, tail, "{name}");
        }
    });
}

#[test]
fn fail_reads_and_successors_until_a_refused_copy_is_fenced() {
    let proxy = RecordingProxy::start();
    run_async(async {
        for case in 0..16 {
            let [has_random_id, is_kept, is_retried, is_copy_early] = [1, 2, 4, 8].map(|bit| case & bit != 0);
            let name = format!("unauthorized-{case}");
            let stream = open_stream(&proxy.url, &name);
            create_stream(&stream, "one ").await;
            let mut producer =
                if has_random_id { stream.open_producer().await.unwrap() } else { create_producer(&stream) };
            let late_append = refuse_copy(&proxy, &mut producer, TOKEN_EXPIRED).await;
            if is_retried {
                let _retry = proxy.intercept_append(NO_LEADER);
                producer.retry_append().await.unwrap_err();
            }
            proxy.set_barrier_refusal(Some(TOKEN_EXPIRED));
            let _kept_producer = is_kept.then_some(producer);
            assert_code(stream.get_metadata().await, "fence_unauthorized");
            assert_code(
                stream.open_producer().await.unwrap().append_bytes("two ").await,
                "fence_unauthorized",
            );
            if is_copy_early {
                late_append.send_to_node();
            }
            proxy.set_barrier_refusal(None);

            let length = stream.get_metadata().await.unwrap().tail.offset.0 as usize;
            late_append.send_to_node();
            stream.open_producer().await.unwrap().append_bytes(&"one two three"[length..]).await.unwrap();
            assert_eq!(proxy.read_stream(&name).1, "one two three", "{name}");
        }
    });
}

#[test]
fn store_no_value_twice_when_a_replaced_producer_is_flushed() {
    let proxy = RecordingProxy::start();
    run_async(async {
        for (refusal_index, refusal) in
            [GATEWAY_TIMEOUT, NO_LEADER, TOKEN_INSUFFICIENT].into_iter().enumerate()
        {
            for case in 0..16 {
                let [has_random_id, is_stored, is_successor_running, is_concurrent] =
                    [1, 2, 4, 8].map(|bit| case & bit != 0);
                // Every copy of a request with an insufficient token is refused.
                let has_copy = refusal != TOKEN_INSUFFICIENT;
                let name = format!("replaced-{refusal_index}-{case}");
                let stream = open_stream(&proxy.url, &name);
                create_stream(&stream, "one").await;
                let mut successor = stream.open_producer().await.unwrap();
                let mut producer = if has_random_id {
                    stream.open_producer().await.unwrap()
                } else {
                    create_producer(&stream)
                };
                if is_successor_running { &mut successor } else { &mut producer }
                    .append_bytes(" ")
                    .await
                    .unwrap();
                let late_copy = Some(refuse_copy(&proxy, &mut producer, refusal).await).filter(|_| has_copy);
                let stored_copy = late_copy.as_ref().filter(|_| is_stored).map(RecordedRequest::send_to_node);

                let length = stream.get_metadata().await.unwrap().tail.offset.0 as usize;
                successor.submit_bytes(&"one two three"[length..]).await.unwrap();
                if !is_concurrent {
                    successor.flush_appends().await.unwrap();
                }
                // The read stores an append with an unknown outcome.
                let is_acknowledged = stored_copy.is_some() || refusal == GATEWAY_TIMEOUT;
                let expected_result = is_acknowledged.then_some(Some(8)).ok_or(ClientError::ProducerReplaced);
                for _ in 0..2 {
                    let result = producer.flush_appends().await;
                    assert_eq!(result.map(|end| end.map(|end| end.offset.0)), expected_result, "{name}");
                }
                successor.flush_appends().await.unwrap();
                late_copy.as_ref().map(RecordedRequest::send_to_node);
                assert_eq!(proxy.read_stream(&name).1, "one two three", "{name}");
            }
        }
    });
}

#[test]
fn store_no_value_twice_when_a_read_precedes_a_resumption_and_a_successor() {
    let proxy = RecordingProxy::start();
    run_async(async {
        for case in 0..8 {
            let [has_random_id, is_pipelined, has_two_producers] = [1, 2, 4].map(|bit| case & bit != 0);
            let name = format!("resumed-{case}");
            let stream = open_stream(&proxy.url, &name);
            create_stream(&stream, "one").await;
            let mut producer =
                if has_random_id { stream.open_producer().await.unwrap() } else { create_producer(&stream) };
            let mut other_producer = stream.open_producer().await.unwrap();
            producer.append_bytes(" ").await.unwrap();
            if has_two_producers {
                // Its pending barrier would exclude the appends of `producer`.
                refuse_copy(&proxy, &mut other_producer, NO_LEADER).await;
            }
            proxy.is_dropping.store(true, Ordering::SeqCst);
            if is_pipelined {
                producer.submit_bytes("tw").await.unwrap();
            }
            producer.append_bytes(if is_pipelined { "o " } else { "two " }).await.unwrap_err();
            proxy.is_dropping.store(false, Ordering::SeqCst);

            let content = stream.open_reader(ReadStart::Beginning).read_page().await.unwrap().unwrap().data;
            assert_eq!(producer.retry_append().await.unwrap().offset.0, 8, "{name}");
            let mut successor = stream.open_producer().await.unwrap();
            successor.append_bytes(&"one two three"[content.len()..]).await.unwrap();
            assert_eq!(proxy.read_stream(&name).1, "one two three", "{name}");
        }
    });
}

#[test]
fn store_no_append_with_a_read_after_a_fence_or_a_drop() {
    let proxy = RecordingProxy::start();
    run_async(async {
        for is_dropped in [false, true] {
            let name = format!("excluded-{is_dropped}");
            let stream = open_stream(&proxy.url, &name);
            create_stream(&stream, "one ").await;
            let mut producer = create_producer(&stream);
            refuse_copy(&proxy, &mut producer, GATEWAY_TIMEOUT).await;
            let kept_producer = (!is_dropped).then_some(producer);
            if kept_producer.is_some() {
                stream.fence_appends().await.unwrap();
            }
            assert_eq!(stream.get_metadata().await.unwrap().tail.offset.0, 4, "{name}");
        }
    });
}

#[test]
fn keep_the_stream_of_a_successor_open_when_a_failed_closure_is_flushed() {
    let proxy = RecordingProxy::start();
    run_async(async {
        let stream = open_stream(&proxy.url, "replaced-closure");
        create_stream(&stream, "one ").await;
        let (mut producer, _late_append) = (create_producer(&stream), proxy.intercept_append(NO_LEADER));
        producer.append_and_close("two ", CloseReason::Completed).await.unwrap_err();
        // A new producer replaces it without a read.
        stream.open_producer().await.unwrap().append_bytes("two ").await.unwrap();
        assert_eq!(producer.flush_appends().await, Err(ClientError::ProducerReplaced));
        assert_eq!(proxy.read_stream("replaced-closure"), (200, "one two ".to_owned(), None));
    });
}

#[test]
fn fence_a_failed_producer_that_was_created_before_its_stream() {
    let proxy = RecordingProxy::start();
    run_async(async {
        // The read stores an append with an unknown outcome, and excludes a refused one.
        for (refusal, expected_content) in [(NO_LEADER, ""), (GATEWAY_TIMEOUT, "late")] {
            let name = format!("created-later-{}", expected_content.len());
            let stream = open_stream(&proxy.url, &name);
            let mut producer = create_producer(&stream);
            assert_code(producer.append_bytes("late").await, "stream_not_found");
            stream.create(&CreateOptions::default()).await.unwrap();
            let late_append = proxy.intercept_append(refusal);
            producer.retry_append().await.unwrap_err();
            let tail = stream.get_metadata().await.unwrap().tail;
            late_append.recv().unwrap().1.send_to_node();
            assert_eq!(proxy.read_stream(&name).1, expected_content);
            assert_eq!(tail.offset.0, expected_content.len() as u64);
        }
    });
}

fn retry_after_another_producer(has_random_id: bool) {
    let proxy = RecordingProxy::start();
    run_async(async {
        let stream = open_stream(&proxy.url, "independent");
        stream.create(&CreateOptions::default()).await.unwrap();
        let mut other_producer = stream.open_producer().await.unwrap();
        other_producer.append_bytes("zero ").await.unwrap();
        let mut producer =
            if has_random_id { stream.open_producer().await.unwrap() } else { create_producer(&stream) };
        producer.append_bytes("one ").await.unwrap();
        let late_append = refuse_copy(&proxy, &mut producer, NO_LEADER).await;
        other_producer.append_bytes("other ").await.unwrap();
        stream.get_metadata().await.unwrap();
        assert_eq!(producer.retry_append().await.unwrap().offset.0, 19);
        producer.append_bytes("three").await.unwrap();
        late_append.send_to_node();
        assert_eq!(proxy.read_stream("independent").1, "zero one other two three");
    });
}

#[test]
fn retry_a_refused_append_after_a_running_producers_append_and_a_read() {
    retry_after_another_producer(true);
}

#[test]
fn retry_with_an_explicit_id_after_a_running_producers_append_and_a_read() {
    retry_after_another_producer(false);
}

fn read_beside_a_refused_copy(has_random_id: bool) {
    let proxy = RecordingProxy::start();
    run_async(async {
        let stream = open_stream(&proxy.url, "kept-copy");
        create_stream(&stream, "one ").await;
        let mut producer =
            if has_random_id { stream.open_producer().await.unwrap() } else { create_producer(&stream) };
        let late_append = refuse_copy(&proxy, &mut producer, NO_LEADER).await;
        let tail = stream.get_metadata().await.unwrap().tail;
        late_append.send_to_node();
        assert_eq!(stream.get_metadata().await.unwrap().tail, tail, "an append followed the read");
        producer.retry_append().await.unwrap();
        assert_eq!(proxy.read_stream("kept-copy").1, "one two ");
    });
}

#[test]
fn fence_a_kept_random_id_whose_copy_was_refused() {
    read_beside_a_refused_copy(true);
}

#[test]
fn fence_a_kept_explicit_id_whose_copy_was_refused() {
    read_beside_a_refused_copy(false);
}

#[test]
fn keep_a_barrier_pending_after_a_refused_host() {
    let proxy = RecordingProxy::start();
    run_async(async {
        for (name, refusal) in [("refused-host", NO_LEADER), ("refused-host-after-timeout", GATEWAY_TIMEOUT)]
        {
            let stream = open_stream(&proxy.url, name);
            create_stream(&stream, "one ").await;
            let (mut producer, late_append) = (create_producer(&stream), proxy.intercept_append(refusal));
            producer.append_bytes("two ").await.unwrap_err();
            // The read repeats an append with an unknown outcome before its barrier.
            let _refused_append =
                (refusal == GATEWAY_TIMEOUT).then(|| proxy.intercept_append(HOST_NOT_ALLOWED));
            proxy.set_barrier_refusal(Some(HOST_NOT_ALLOWED));
            assert_code(stream.get_metadata().await, "host_not_allowed");
            proxy.set_barrier_refusal(None);
            let tail = stream.get_metadata().await.unwrap().tail;
            late_append.recv().unwrap().1.send_to_node();
            assert_eq!(stream.get_metadata().await.unwrap().tail, tail);
        }
    });
}

#[test]
fn store_no_submitted_append_after_an_invalid_one_and_a_read() {
    let proxy = RecordingProxy::start();
    run_async(async {
        let stream = open_stream(&proxy.url, "invalid");
        create_stream(&stream, "one ").await;
        let (mut producer, late_append) = (create_producer(&stream), proxy.intercept_append(GATEWAY_TIMEOUT));
        producer.submit_bytes("two ").await.unwrap();
        assert!(matches!(producer.submit_bytes("").await, Err(ClientError::InvalidArgument(_))));
        let tail = stream.get_metadata().await.unwrap().tail;
        late_append.recv().unwrap().1.send_to_node();
        assert_eq!(stream.get_metadata().await.unwrap().tail, tail);
        producer.flush_appends().await.unwrap();
        assert_eq!(proxy.read_stream("invalid").1, "one two ");
    });
}

fn read_at_the_hot_budget(has_random_id: bool) {
    let proxy = RecordingProxy::start();
    run_async(async {
        for is_stored in [false, true] {
            let name = format!("budget-{is_stored}");
            let stream = open_stream(&proxy.url, &name);
            create_stream(&stream, "one ").await;
            let mut producer =
                if has_random_id { stream.open_producer().await.unwrap() } else { create_producer(&stream) };
            let late_append = proxy.intercept_append(GATEWAY_TIMEOUT);
            producer.submit_bytes("two ").await.unwrap();
            producer.append_bytes("three ").await.unwrap_err();
            let late_append = late_append.recv().unwrap().1;
            if is_stored {
                late_append.send_to_node();
            }
            let refused_append = proxy.intercept_append(HOT_BUDGET_EXHAUSTED);
            let tail = stream.get_metadata().await.expect("the read waits for the hot budget").tail;
            assert!(refused_append.try_recv().is_ok(), "the read has not met the hot budget");
            late_append.send_to_node();
            assert_eq!(tail.offset.0, proxy.read_stream(&name).1.len() as u64);
            assert_eq!(producer.retry_append().await.unwrap().offset.0, 14);
            producer.append_bytes("four").await.unwrap();
            assert_eq!(proxy.read_stream(&name).1, "one two three four", "{name}");
        }
    });
}

#[test]
fn read_beside_a_failed_random_id_at_the_hot_budget() {
    read_at_the_hot_budget(true);
}

#[test]
fn read_beside_a_failed_explicit_id_at_the_hot_budget() {
    read_at_the_hot_budget(false);
}

#[test]
fn fence_a_failed_producer_before_a_listing() {
    let proxy = RecordingProxy::start();
    run_async(async {
        let stream = open_stream(&proxy.url, "listed/1");
        create_stream(&stream, "one ").await;
        let (mut producer, late_append) = (create_producer(&stream), proxy.intercept_append(GATEWAY_TIMEOUT));
        producer.append_bytes("two ").await.unwrap_err();
        let client = Client::new([&proxy.url], ClientConfig::default()).unwrap();
        let listing = client.list_streams("listed/", None).await.unwrap();
        late_append.recv().unwrap().1.send_to_node();
        assert_eq!(client.list_streams("listed/", None).await.unwrap(), listing);
    });
}

/// Runs `tailwater append --close` after `shell_prefix`, and writes to its input, which stays open.
fn start_append_command(proxy: &RecordingProxy, name: &str, shell_prefix: &str) -> Child {
    send_with_retries("PUT", &proxy.cluster.get_stream_url(0, name), &[], b"");
    // The test process may have inherited ignored signals.
    let mut child = Command::new("env")
        .args(["--default-signal", "sh", "-c", &format!("{shell_prefix} exec \"$@\""), "sh"])
        .args([env!("CARGO_BIN_EXE_tailwater"), "append", name, "--close", "--retry-timeout=0s"])
        .args(["--endpoint", &proxy.url])
        .stdin(Stdio::piped())
        .stdout(Stdio::null())
        .spawn()
        .unwrap();
    child.stdin.as_mut().unwrap().write_all(b"late").unwrap();
    child
}

#[test]
fn fence_the_unanswered_append_of_a_command_before_it_exits() {
    let proxy = RecordingProxy::start();
    for signal in [None, Some(Signal::HUP), Some(Signal::INT), Some(Signal::TERM)] {
        let raw_signal = signal.map(Signal::as_raw);
        let name = format!("command-{}", raw_signal.unwrap_or(0));
        let late_append = proxy.intercept_append(if signal.is_some() { "" } else { GATEWAY_TIMEOUT });
        let mut child = start_append_command(&proxy, &name, "");
        let (_connection, request) = late_append.recv_timeout(APPEND_TIMEOUT).unwrap();
        if let Some(signal) = signal {
            kill_process(Pid::from_child(&child), signal).unwrap();
        }
        let status = child.wait().unwrap();
        assert_eq!((status.success(), status.signal()), (false, raw_signal));
        request.send_to_node();
        assert_eq!(proxy.read_stream(&name), (200, String::new(), None), "after {signal:?}");
    }
}

#[test]
fn fence_the_append_of_a_killed_command_before_a_read() {
    let proxy = RecordingProxy::start();
    let request = kill_append_command(&proxy, "killed");
    let arguments = ["read", "killed", "--fence", "--endpoint", &proxy.url];
    let output = Command::new(env!("CARGO_BIN_EXE_tailwater")).args(arguments).output().unwrap();
    assert!(output.status.success() && output.stdout.is_empty(), "{output:?}");
    assert_eq!(request.send_to_node().get_header("stream-error-code"), Some("stale_barrier_index"));
    assert_eq!(proxy.read_stream("killed"), (200, String::new(), None));
}

#[test]
fn continue_an_append_command_after_an_ignored_signal() {
    let proxy = RecordingProxy::start();
    let append = proxy.intercept_append("");
    let mut child = start_append_command(&proxy, "nohup", "trap '' HUP;");
    let (mut connection, request) = append.recv_timeout(APPEND_TIMEOUT).unwrap();
    kill_process(Pid::from_child(&child), Signal::HUP).unwrap();
    let response = request.send_to_node();
    let offset = response.get_header("stream-next-offset").unwrap();
    write!(connection, "HTTP/1.1 204 Status\r\nconnection: close\r\nstream-next-offset: {offset}\r\n\r\n")
        .unwrap();
    assert!(child.wait().unwrap().success());
    assert_eq!(proxy.read_stream("nohup"), (200, "late".to_owned(), Some("true".to_owned())));
}

#[test]
fn lose_no_signal_while_an_append_command_installs_its_handlers() {
    if !Command::new("strace")
        .args(["-qq", "-o/dev/null", "true"])
        .status()
        .is_ok_and(|status| status.success())
    {
        return eprintln!("skipped: strace is absent or may not trace");
    }
    let proxy = RecordingProxy::start();
    let delay_handlers = "set -- strace -Dqq -o/dev/null -einject=rt_sigaction:delay_exit=100000 \"$@\";";
    let mut child = start_append_command(&proxy, "early-signal", delay_handlers);
    let is_signal_caught = || {
        let status = std::fs::read_to_string(format!("/proc/{}/status", child.id())).unwrap();
        let mask = status.lines().find_map(|line| line.strip_prefix("SigCgt:\t")).unwrap();
        u64::from_str_radix(mask, 16).unwrap() >> (Signal::TERM.as_raw() - 1) & 1 == 1
    };
    let deadline = Instant::now() + APPEND_TIMEOUT;
    while !is_signal_caught() {
        assert!(Instant::now() < deadline, "the command has no handler for SIGTERM");
        std::thread::sleep(Duration::from_millis(1));
    }
    kill_process(Pid::from_child(&child), Signal::TERM).unwrap();
    assert_eq!(child.wait().unwrap().signal(), Some(Signal::TERM.as_raw()));
    assert_eq!(proxy.read_stream("early-signal").2, None);
}

/// Creates the stream `name`, and returns the unanswered append of a command that has been killed.
fn kill_append_command(proxy: &RecordingProxy, name: &str) -> RecordedRequest {
    let late_append = proxy.intercept_append("");
    let mut child = start_append_command(proxy, name, "");
    let (_connection, request) = late_append.recv_timeout(APPEND_TIMEOUT).unwrap();
    child.kill().unwrap();
    child.wait().unwrap();
    request
}

async fn read_to_tail(stream: &Stream) {
    let mut reader = stream.open_reader(ReadStart::Beginning);
    while reader.read_page().await.unwrap().is_some() {}
}

#[test]
fn exclude_the_append_of_a_killed_process_when_a_producer_follows_a_read() {
    let proxy = RecordingProxy::start();
    for read_kind in ["bytes", "metadata", "entry"] {
        let request = kill_append_command(&proxy, read_kind);
        run_async(async {
            let client = Client::new([&proxy.url], ClientConfig::default()).unwrap();
            let get_stream = || client.get_stream(&StreamName::parse(read_kind).unwrap());
            match read_kind {
                "bytes" => read_to_tail(&get_stream()).await,
                "metadata" => drop(get_stream().get_metadata().await.unwrap()),
                _ => drop(get_stream().get_entry().await.unwrap()),
            }
            proxy.take_requests();
            for data in ["la", "te"] {
                get_stream().open_producer().await.unwrap().append_bytes(data).await.unwrap();
            }
        });
        let headers = proxy.take_requests().into_iter().flat_map(|request| request.headers);
        assert_eq!(headers.filter(|(name, _)| name == "stream-barrier").count(), 1, "after {read_kind}");
        assert_eq!(request.send_to_node().get_header("stream-error-code"), Some("stale_barrier_index"));
        assert_eq!(proxy.read_stream(read_kind), (200, "late".to_owned(), None));
    }
}

#[test]
fn exclude_the_append_of_a_killed_command_in_an_append_command_with_fence() {
    let proxy = RecordingProxy::start();
    let request = kill_append_command(&proxy, "repeated");
    for (options, data) in [(&[][..], "la"), (&["--fence"], "te")] {
        proxy.take_requests();
        let mut child = Command::new(env!("CARGO_BIN_EXE_tailwater"))
            .args(["append", "repeated", "--endpoint", &proxy.url])
            .args(options)
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .spawn()
            .unwrap();
        child.stdin.take().unwrap().write_all(data.as_bytes()).unwrap();
        assert!(child.wait().unwrap().success());
        let headers = proxy.take_requests().into_iter().flat_map(|request| request.headers);
        assert_eq!(headers.filter(|(name, _)| name == "stream-barrier").count(), options.len());
    }
    assert_eq!(request.send_to_node().get_header("stream-error-code"), Some("stale_barrier_index"));
    assert_eq!(proxy.read_stream("repeated"), (200, "late".to_owned(), None));
}

#[test]
fn refuse_only_a_first_value_that_was_stored_after_the_read() {
    let proxy = RecordingProxy::start();
    let cases = [
        ("text/plain", "late", "late rest", true),
        ("text/plain", "late", "la", true),
        ("text/plain", "late", "other", false),
        ("application/json", r#"[{"a": 1}, 2]"#, r#" {"a": 1}"#, true),
        ("application/json", "1", "[1, 2]", true),
        ("application/json", "12", "1", false),
    ];
    for (index, (content_type, late_body, value, is_repetition)) in cases.into_iter().enumerate() {
        run_async(async {
            let [stream, other_stream] = [(); 2].map(|()| open_stream(&proxy.url, &format!("stale-{index}")));
            let options = CreateOptions { content_type: content_type.to_owned(), ..CreateOptions::default() };
            stream.create(&options).await.unwrap();
            read_to_tail(&stream).await;
            other_stream.open_producer().await.unwrap().append_bytes(late_body).await.unwrap();
            if is_repetition {
                let mut producers =
                    [stream.open_producer().await, stream.open_producer().await].map(Result::unwrap);
                for producer in &mut producers {
                    assert_code(producer.append_bytes(value).await, "stale_read");
                }
                read_to_tail(&stream).await;
            }
            stream.open_producer().await.unwrap().append_bytes(value).await.unwrap();
        });
    }
}

#[test]
fn wait_only_for_an_unsent_value_that_a_continuation_may_repeat() {
    let cluster = start_cluster(ClusterOptions { node_count: 1, ..ClusterOptions::default() });
    for (index, (value, is_recreated)) in [("b", false), ("ab", true), ("ab", false)].into_iter().enumerate()
    {
        run_async(async {
            let client = Client::new([cluster.get_node_url(0)], ClientConfig::default()).unwrap();
            let name = StreamName::parse(&format!("unsent-{index}")).unwrap();
            let [stream, other_stream] = [(); 2].map(|()| client.get_stream(&name));
            stream.create(&CreateOptions::default()).await.unwrap();
            read_to_tail(&other_stream).await;
            let mut other_producer = other_stream.open_producer().await.unwrap();
            let mut other_append = Box::pin(other_producer.append_bytes("a"));
            // The append stalls before its barrier, until it is polled again.
            assert!(
                std::future::poll_fn(|context| Poll::Ready(other_append.as_mut().poll(context)))
                    .await
                    .is_pending()
            );
            if is_recreated {
                stream.delete().await.unwrap();
                stream.create(&CreateOptions::default()).await.unwrap();
            }
            read_to_tail(&stream).await;
            let mut producer = stream.open_producer().await.unwrap();
            if value == "b" || is_recreated {
                producer.append_bytes(value).await.unwrap();
                assert_eq!(other_append.await.is_err(), is_recreated);
            } else {
                let delayed_append = async {
                    tokio::time::sleep(Duration::from_millis(300)).await;
                    other_append.await.unwrap()
                };
                assert_code(tokio::join!(producer.append_bytes(value), delayed_append).0, "stale_read");
            }
        });
    }
}

#[test]
fn stop_raising_the_barrier_index_of_a_stream_with_many_continuations() {
    let proxy = RecordingProxy::start();
    run_async(async {
        let [stream, other_stream] = [(); 2].map(|()| open_stream(&proxy.url, "many-continuations"));
        stream.create(&CreateOptions::default()).await.unwrap();
        for _ in 0..34 {
            read_to_tail(&stream).await;
            stream.open_producer().await.unwrap().append_bytes("a").await.unwrap();
        }
        read_to_tail(&stream).await;
        other_stream.open_producer().await.unwrap().append_bytes("b").await.unwrap();
        assert_code(stream.open_producer().await.unwrap().append_bytes("b").await, "stale_read");
    });
    let headers = proxy.take_requests().into_iter().flat_map(|request| request.headers);
    let indexes =
        headers.filter(|(name, _)| name == "stream-barrier").map(|(_, value)| value.parse::<u64>().unwrap());
    assert_eq!(indexes.max(), Some(32));
}

#[test]
fn accept_a_value_that_repeats_the_live_continuation_of_a_read() {
    let proxy = RecordingProxy::start();
    for continues_read in [true, false] {
        run_async(async {
            let name = format!("followed-{continues_read}");
            let [stream, other_stream] = [(); 2].map(|()| open_stream(&proxy.url, &name));
            stream.create(&CreateOptions::default()).await.unwrap();
            let mut reader = stream.open_reader(ReadStart::Beginning);
            assert!(reader.read_page().await.unwrap().is_none());
            other_stream.open_producer().await.unwrap().append_bytes("ok").await.unwrap();
            let start = if continues_read { reader.get_position() } else { ReadStart::Beginning };
            assert_eq!(stream.open_tail(start).read_page().await.unwrap().unwrap().data, "ok");
            match stream.open_producer().await.unwrap().append_bytes("ok, thanks").await {
                result if continues_read => drop(result.unwrap()),
                result => assert_code(result, "stale_read"),
            }
        });
    }
}

#[test]
fn report_appends_of_producer_that_is_dropped_without_flush() {
    const CHILD_VARIABLE: &str = "TAILWATER_TEST_DROPS_PRODUCERS";
    if std::env::var_os(CHILD_VARIABLE).is_some() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        return run_async(async {
            create_producer(&open_stream(&url, "unflushed")).submit_bytes("a").await.unwrap();
            let mut producer = create_producer(&open_stream(&url, "cancelled"));
            tokio::time::timeout(Duration::ZERO, producer.append_bytes("a")).await.unwrap_err();
        });
    }
    let mut command = Command::new(std::env::current_exe().unwrap());
    command.arg("report_appends_of_producer_that_is_dropped_without_flush").env(CHILD_VARIABLE, "true");
    let output = command.output().unwrap();
    let log = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success() && log.lines().count() == 1, "{output:?}");
    assert!(log.starts_with(r#"values_not_stored: stream "unflushed" may lack its last 1 "#), "{log}");
}
