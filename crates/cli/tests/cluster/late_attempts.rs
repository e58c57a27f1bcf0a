//! The Rust client's attempts, delivered after the client has abandoned them.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tailwater_client::*;
use tailwater_testkit::{ClusterOptions, HttpResponse, TestCluster};

use crate::support::{send_with_retries, start_cluster};

type Action = Box<dyn FnOnce() + Send>;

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
    /// Runs after the next write has been forwarded. The proxy then sends that write again.
    before_resend: Arc<Mutex<Option<Action>>>,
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
            before_resend: Arc::default(),
        };
        let before_resend = proxy.before_resend.clone();
        let (requests, is_dropping) = (proxy.requests.clone(), proxy.is_dropping.clone());
        let forward_request = move |mut connection: TcpStream| {
            let request = RecordedRequest::receive(&connection, &node_url)?;
            requests.lock().unwrap().push(request.clone());
            if is_dropping.load(Ordering::SeqCst) {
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
                assert_eq!(producer.retry_append().await.unwrap().offset.0, 8);
            }
            assert_eq!(proxy.read_stream(name).1, "one two three", "{name}");
        }
    });
}

#[test]
fn refuse_a_closure_that_duplicates_an_append_of_a_reused_epoch() {
    let proxy = RecordingProxy::start();
    run_async(async {
        let stream = open_stream(&proxy.url, "reused-epoch");
        stream.create(&CreateOptions::default()).await.unwrap();
        let mut producer = create_producer(&stream);
        producer.append_bytes("one").await.unwrap();
        for expected_code in ["epoch_in_use", "stream_closed"] {
            let result = create_producer(&stream).append_and_close("", CloseReason::Completed).await;
            assert!(matches!(&result, Err(ClientError::Rejected { code, .. }) if code == expected_code));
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
