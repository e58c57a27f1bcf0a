//! The server as seen by the S3 client that nodes use.

use std::net::SocketAddr;
use std::path::Path as FilePath;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use object_store::{Error, GetOptions, GetRange, ObjectStore, ObjectStoreExt, PutMode, UpdateVersion};
use serde_json::{Value, json};
use tailwater_object_server::ObjectServer;
use tailwater_tiering::{ObjectStoreConfig, build_object_store};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

struct TestServer {
    address: SocketAddr,
    client: Arc<dyn ObjectStore>,
}

impl TestServer {
    async fn start_server(directory: &FilePath) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        tokio::spawn(ObjectServer::open(directory).unwrap().serve_listener(listener));
        let config = ObjectStoreConfig {
            url: "s3://bucket".into(),
            endpoint: Some(format!("http://{address}")),
            access_key_id: Some("test".into()),
            secret_access_key: Some("test".into()),
            ..Default::default()
        };
        Self { address, client: build_object_store(&config).unwrap() }
    }

    async fn start_request(&self, method_and_path: &str, content_length: usize, body: &str) -> TcpStream {
        let mut socket = TcpStream::connect(self.address).await.unwrap();
        let headers = format!("Host: localhost\r\nConnection: close\r\nContent-Length: {content_length}");
        socket
            .write_all(format!("{method_and_path} HTTP/1.1\r\n{headers}\r\n\r\n{body}").as_bytes())
            .await
            .unwrap();
        socket
    }

    async fn send_request(&self, method_and_path: &str, body: &str) -> (u16, String) {
        read_response(self.start_request(method_and_path, body.len(), body).await).await
    }

    async fn set_faults(&self, faults: Value) {
        assert_eq!(self.send_request("PUT /_faults", &faults.to_string()).await.0, 200);
    }

    async fn get_stats(&self) -> Value {
        serde_json::from_str(&self.send_request("GET /_stats", "").await.1).unwrap()
    }

    async fn wait_until_stat(&self, name: &str, expected: u64) {
        let poll_stats = async {
            while self.get_stats().await[name] != expected {
                tokio::time::sleep(Duration::from_millis(5)).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(60), poll_stats).await.unwrap();
    }

    async fn read_object(&self, key: &str) -> object_store::Result<Vec<u8>> {
        Ok(self.client.get(&key.into()).await?.bytes().await?.into())
    }
}

async fn read_response(mut socket: TcpStream) -> (u16, String) {
    let mut response = String::new();
    socket.read_to_string(&mut response).await.unwrap();
    (response[9..12].parse().unwrap(), response.split_once("\r\n\r\n").unwrap().1.to_owned())
}

#[test]
fn read_objects_and_ranges_after_restart() {
    let directory = tempfile::tempdir().unwrap();
    let key = Path::from("a/<é> & b+c");
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = TestServer::start_server(directory.path()).await.client;
        client.put(&key, "replaced".into()).await.unwrap();
        client.put(&key, "0123456789".into()).await.unwrap();
        client.put(&"empty".into(), "".into()).await.unwrap();
    });
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let server = TestServer::start_server(directory.path()).await;
        let client = &server.client;
        assert_eq!(client.head(&key).await.unwrap().size, 10);
        assert_eq!(client.get_range(&key, 2..5).await.unwrap(), "234");
        assert_eq!(client.get_range(&key, 8..50).await.unwrap(), "89");
        client.get_range(&key, 10..11).await.unwrap_err();
        let suffix = GetOptions { range: Some(GetRange::Suffix(3)), ..Default::default() };
        assert_eq!(client.get_opts(&key, suffix).await.unwrap().bytes().await.unwrap(), "789");
        assert_eq!(server.read_object("empty").await.unwrap(), b"");
        assert!(matches!(server.read_object("missing").await, Err(Error::NotFound { .. })));
        assert_eq!(client.list(None).next().await.unwrap().unwrap().location, key);
        let expected = json!({
            "object_count": 2, "stored_bytes": 10, "put_count": 0, "get_count": 6, "head_count": 1, "list_count": 1, "delete_count": 0,
        });
        assert_eq!(server.get_stats().await, expected);
    });
}

#[tokio::test]
async fn apply_conditional_puts_atomically() {
    let directory = tempfile::tempdir().unwrap();
    let client = TestServer::start_server(directory.path()).await.client;
    let key = Path::from("key");
    let attempts = (0..20).map(|index| client.put_opts(&key, vec![index].into(), PutMode::Create.into()));
    let (mut created, rejected): (Vec<_>, Vec<_>) =
        futures::future::join_all(attempts).await.into_iter().partition(Result::is_ok);
    assert_eq!(created.len(), 1);
    assert!(rejected.iter().all(|result| matches!(result, Err(Error::AlreadyExists { .. }))));

    let update = PutMode::Update(UpdateVersion::from(created.remove(0).unwrap()));
    client.put_opts(&key, "second".into(), update.clone().into()).await.unwrap();
    assert!(matches!(
        client.put_opts(&key, "third".into(), update.into()).await,
        Err(Error::Precondition { .. })
    ));
}

#[tokio::test(flavor = "multi_thread")]
async fn list_and_delete_more_than_one_page() {
    let directory = tempfile::tempdir().unwrap();
    let server = TestServer::start_server(directory.path()).await;
    let client = &server.client;
    let keys: Vec<_> =
        (0..2100).map(|index| Path::from(format!("data/{:04}/{}", index / 2, index % 2))).collect();
    let uploads = stream::iter(&keys).map(|key| client.put(key, "x".into()));
    uploads.buffer_unordered(64).try_collect::<Vec<_>>().await.unwrap();
    client.put(&"database".into(), "x".into()).await.unwrap();

    let prefix = Path::from("data");
    let listed: Vec<_> =
        client.list(Some(&prefix)).map_ok(|object| object.location).try_collect().await.unwrap();
    assert_eq!(listed, keys);
    assert_eq!(server.get_stats().await["list_count"], 3);
    assert_eq!(client.list_with_offset(Some(&prefix), &keys[2000]).count().await, 99);
    assert_eq!(client.list_with_delimiter(Some(&prefix)).await.unwrap().common_prefixes.len(), 1050);

    let deletions = client.delete_stream(stream::iter(listed).map(Ok).boxed());
    assert_eq!(deletions.try_collect::<Vec<_>>().await.unwrap(), keys);
    assert_eq!(server.send_request("DELETE /bucket/missing", "").await.0, 204);
    assert_eq!(server.get_stats().await["object_count"], 1);
}

#[tokio::test]
async fn inject_errors_and_corruption() {
    let directory = tempfile::tempdir().unwrap();
    let server = TestServer::start_server(directory.path()).await;
    for (faults, status, object_count) in [
        (json!({"outage": true}), 503, 0),
        (json!({"error_rate": 1}), 500, 0),
        (json!({"ambiguous_error_rate": 1, "latency_p50_ms": 1}), 500, 1),
    ] {
        server.set_faults(faults).await;
        assert_eq!(server.send_request("PUT /bucket/key", "content").await.0, status);
        assert_eq!(server.get_stats().await["object_count"], object_count);
    }
    server.set_faults(json!({"corrupt_read_rate": 1})).await;
    assert_eq!(server.send_request("PUT /_faults", r#"{"outage":1}"#).await.0, 400);
    assert_ne!(server.read_object("key").await.unwrap(), b"content");
    server.set_faults(json!({})).await;
    assert_eq!(server.read_object("key").await.unwrap(), b"content");
}

#[tokio::test]
async fn complete_stalled_uploads_even_without_their_client() {
    let directory = tempfile::tempdir().unwrap();
    let server = TestServer::start_server(directory.path()).await;
    server.set_faults(json!({"stall": true})).await;
    let waiting_socket = server.start_request("PUT /bucket/waiting", 1, "a").await;
    let abandoned_socket = server.start_request("PUT /bucket/abandoned", 1, "b").await;
    server.wait_until_stat("put_count", 2).await;
    drop(abandoned_socket);
    assert_eq!(server.get_stats().await["object_count"], 0);

    server.set_faults(json!({})).await;
    assert_eq!(read_response(waiting_socket).await.0, 200);
    server.wait_until_stat("object_count", 2).await;
}

#[tokio::test]
async fn release_budget_of_uploads_whose_body_never_arrives() {
    let directory = tempfile::tempdir().unwrap();
    let server = TestServer::start_server(directory.path()).await;
    // The second upload does not fit in the budget beside the first, and blocks all later ones.
    let first_socket = server.start_request("PUT /bucket/first", 512 << 20, "").await;
    let second_socket = server.start_request("PUT /bucket/second", 512 << 20, "").await;
    server.wait_until_stat("put_count", 2).await;
    assert_eq!(server.send_request("PUT /bucket/live", "a").await.0, 200);
    for socket in [first_socket, second_socket] {
        let (status, body) = read_response(socket).await;
        assert!(status == 400 && body.contains("RequestTimeout"), "{status} {body}");
    }
    assert_eq!(server.get_stats().await["object_count"], 1);
}

#[tokio::test]
async fn store_nothing_for_truncated_or_oversized_uploads() {
    let directory = tempfile::tempdir().unwrap();
    let server = TestServer::start_server(directory.path()).await;
    let mut socket = server.start_request("PUT /bucket/truncated", 10, "abc").await;
    socket.shutdown().await.unwrap();
    socket.read_to_end(&mut Vec::new()).await.unwrap();
    let (status, body) =
        read_response(server.start_request("PUT /bucket/oversized", 1 << 30, "").await).await;
    assert!(status == 400 && body.contains("EntityTooLarge"), "{status} {body}");
    assert_eq!(server.get_stats().await["object_count"], 0);
}
