//! HTTP/2 with prior knowledge, on the port that also serves HTTP/1.1.

use std::time::Duration;

use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::client::conn::http2::{self, SendRequest};
use hyper::{Request, Response};
use hyper_util::rt::{TokioExecutor, TokioIo};
use tailwater_testkit::{ClusterOptions, TestCluster};
use tokio::net::TcpStream;

use crate::support::{MIB, assert_bytes_equal, generate_bytes, get_listen_address, start_cluster};

const TEST_TIMEOUT: Duration = Duration::from_secs(120);

/// One HTTP/2 connection.
struct Connection {
    sender: SendRequest<Full<Bytes>>,
    stream_url_prefix: String,
}

impl Connection {
    async fn open(cluster: &TestCluster, node_index: usize) -> Self {
        let socket = TcpStream::connect(get_listen_address(cluster, node_index, "http")).await.unwrap();
        socket.set_nodelay(true).unwrap();
        let (sender, connection) =
            http2::handshake(TokioExecutor::new(), TokioIo::new(socket)).await.unwrap();
        tokio::spawn(connection);
        Self { sender, stream_url_prefix: cluster.get_stream_url(node_index, "") }
    }

    /// `target` is a stream name with its query. A `POST` also closes the stream.
    async fn send_request(&mut self, method: &str, target: &str, body: &[u8]) -> Response<Incoming> {
        let request = Request::builder()
            .method(method)
            .uri(format!("{}{target}", self.stream_url_prefix))
            .header("content-type", "text/plain")
            .header("stream-closed", (method == "POST").to_string());
        let request = request.body(Bytes::copy_from_slice(body).into()).unwrap();
        let response = self.sender.send_request(request).await.unwrap();
        assert!(response.status().is_success(), "{method} {target}: {}", response.status());
        response
    }
}

async fn read_body(response: Response<Incoming>) -> Bytes {
    response.into_body().collect().await.unwrap().to_bytes()
}

/// Runs `test` with connections to two different nodes.
fn run_with_connections(test: impl AsyncFnOnce(Connection, Connection)) {
    let cluster = start_cluster(ClusterOptions::default());
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(async {
        let future = test(Connection::open(&cluster, 0).await, Connection::open(&cluster, 1).await);
        tokio::time::timeout(TEST_TIMEOUT, future).await.unwrap();
    });
}

#[test]
fn transfer_large_bodies() {
    run_with_connections(async |mut writer, mut reader| {
        let content = generate_bytes(1, 5 * MIB);
        writer.send_request("PUT", "large", &content[..MIB]).await;
        writer.send_request("POST", "large", &content[MIB..]).await;
        let response = reader.send_request("GET", "large?offset=7", b"").await;
        assert_eq!(response.headers()["stream-closed"], "true");
        assert_bytes_equal(&read_body(response).await, &content[7..], "large");
    });
}

#[test]
fn serve_two_thousand_tails_on_one_connection() {
    const STREAM_COUNT: usize = 20;
    run_with_connections(async |mut writer, mut reader| {
        for index in 0..STREAM_COUNT {
            writer.send_request("PUT", &format!("chat/{index}"), b"").await;
        }
        let mut tails = Vec::new();
        for index in (0..STREAM_COUNT).cycle().take(2_000) {
            tails.push((
                index,
                reader.send_request("GET", &format!("chat/{index}?offset=-1&live=sse"), b"").await,
            ));
        }
        for index in 0..STREAM_COUNT {
            writer.send_request("POST", &format!("chat/{index}"), format!("answer {index}").as_bytes()).await;
        }
        for (index, response) in tails {
            let events = String::from_utf8(read_body(response).await.into()).unwrap();
            assert_eq!(events.matches("event: data\n").count(), 1, "{events}");
            assert!(events.contains(&format!("data:answer {index}\n")), "{events}");
            assert!(events.contains(r#""streamClosed":true"#), "{events}");
        }
    });
}
