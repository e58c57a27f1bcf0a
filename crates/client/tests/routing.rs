//! The client against two mock nodes with a route map. The node with index `i` leads group `i`.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use serde_json::json;
use tailwater_client::*;
use tokio::net::TcpListener;
use tokio::time::{sleep, timeout};

/// Only detects a hang.
const TEST_TIMEOUT: Duration = Duration::from_secs(120);

/// The behavior of the second node.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    None,
    Silent,
    /// Every response takes 300 ms longer.
    Slow,
    /// It answers all requests but `/readyz` and deletions.
    Busy,
    /// It fails `/readyz`, is unready in the route map, and answers no stream request.
    Unready,
    /// It fails `/readyz`, is draining in the route map, and answers all other requests but deletions.
    Draining,
}

struct MockCluster {
    urls: Vec<String>,
    fault: Mutex<Fault>,
    tail_nodes: Mutex<Vec<(usize, u32)>>,
    request_counts: Mutex<[usize; 2]>,
    /// The responses with the status 503.
    failed_probe_count: Mutex<usize>,
    first_paths: Mutex<[Option<String>; 2]>,
}

impl MockCluster {
    async fn start() -> Arc<Self> {
        let bind_listener = async || TcpListener::bind("127.0.0.1:0").await.unwrap();
        let listeners = [bind_listener().await, bind_listener().await];
        let urls =
            listeners.iter().map(|listener| format!("http://{}", listener.local_addr().unwrap())).collect();
        let cluster = Arc::new(Self {
            urls,
            fault: Mutex::new(Fault::None),
            tail_nodes: Mutex::default(),
            request_counts: Mutex::default(),
            failed_probe_count: Mutex::default(),
            first_paths: Mutex::default(),
        });
        for (index, listener) in listeners.into_iter().enumerate() {
            tokio::spawn(cluster.clone().accept_connections(index, listener));
        }
        cluster
    }

    async fn accept_connections(self: Arc<Self>, index: usize, listener: TcpListener) {
        while let Ok((socket, _)) = listener.accept().await {
            let cluster = self.clone();
            let service = hyper::service::service_fn(move |request| {
                cluster.clone().handle_request(
                    index,
                    request.method().clone(),
                    request.uri().path().to_owned(),
                )
            });
            tokio::spawn(
                hyper::server::conn::http1::Builder::new().serve_connection(TokioIo::new(socket), service),
            );
        }
    }

    /// The offset of a stream response is the index of the node.
    async fn handle_request(
        self: Arc<Self>,
        index: usize,
        method: http::Method,
        path: String,
    ) -> Result<http::Response<String>, Infallible> {
        self.request_counts.lock()[index] += 1;
        self.first_paths.lock()[index].get_or_insert_with(|| path.clone());
        let mut faults = [Fault::None, *self.fault.lock()];
        if faults[index] == Fault::Slow {
            sleep(Duration::from_millis(300)).await;
            faults[index] = Fault::None;
        }
        if faults[index] == Fault::Busy && path != "/readyz" && method != http::Method::DELETE {
            faults[index] = Fault::None;
        }
        let nodes = [0, 1].map(|index| {
            let is_draining = faults[index] == Fault::Draining;
            let is_ready = !is_draining && faults[index] != Fault::Unready;
            json!({"id": index + 1, "url": self.urls[index], "zone": "a", "ready": is_ready, "draining": is_draining, "peers": [2 - index]})
        });
        if faults[index] == Fault::Draining && path != "/readyz" && method != http::Method::DELETE {
            faults[index] = Fault::None;
        }
        let (status, body) = match (faults[index], &path[..]) {
            (Fault::None, _) if method == http::Method::DELETE => (204, String::new()),
            (Fault::None, "/v1/routes") => {
                let mut map = json!({"nodes": nodes, "leaders": [1, 2], "partition_delimiter": "/~/"});
                map["tail_nodes"] = json!(*self.tail_nodes.lock());
                (200, map.to_string())
            }
            (Fault::None, "/v1/read") => {
                let event = json!({"index": 0, "data": "YQ==", "content_type": "text/plain", "next_offset": index.to_string()});
                (200, format!("data:{event}\n\n"))
            }
            (Fault::None, _) => (200, "data".to_owned()),
            (Fault::Unready | Fault::Draining, "/readyz") => (503, String::new()),
            _ => std::future::pending().await,
        };
        *self.failed_probe_count.lock() += usize::from(status == 503);
        let response = http::Response::builder()
            .status(status)
            .header("content-type", if path == "/v1/read" { "text/event-stream" } else { "text/plain" })
            .header("stream-up-to-date", "true")
            .header("stream-next-offset", index)
            .header("stream-incarnation", 7)
            .header("stream-barrier-index", 0)
            .header("stream-creation-token", 99)
            .header("producer-expected-seq", 0)
            .header("stream-preferred-endpoint", &self.urls[1]);
        Ok(response.body(body).unwrap())
    }
}

fn create_client(urls: &[String]) -> Client {
    Client::new(urls, ClientConfig { attempt_timeout: 2 * TEST_TIMEOUT, ..ClientConfig::default() }).unwrap()
}

fn get_stream_of_second_node(client: &Client) -> Stream {
    client.get_stream(&find_name_of_second_node())
}

fn find_name_of_second_node() -> StreamName {
    let mut names = (0..).map(|number| StreamName::parse(&format!("chat/{number}")).unwrap());
    names.find(|name| name.get_group(2).0 == 1).unwrap()
}

/// Returns the offsets, and so the node indexes, of the responses to an append and a concurrent tail.
async fn append_and_tail(stream: &Stream) -> [OffsetToken; 2] {
    let mut producer = Producer::new(stream.clone(), "text/plain".into(), "writer".into(), 0);
    let mut reader = stream.open_tail(ReadStart::Beginning);
    let requests = async { tokio::join!(producer.append_bytes("a"), reader.read_page()) };
    let (offset, page) = timeout(TEST_TIMEOUT, requests).await.unwrap();
    [offset.unwrap(), page.unwrap().unwrap().end]
}

fn build_offsets(node_index: usize) -> [OffsetToken; 2] {
    [OffsetToken::parse(&node_index.to_string()).unwrap(); 2]
}

async fn wait_until_routed_to_second_node(stream: &Stream) {
    let poll_route = async {
        while append_and_tail(stream).await != build_offsets(1) {
            sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(TEST_TIMEOUT, poll_route).await.unwrap();
}

#[tokio::test]
async fn leave_failed_leader_before_attempt_timeout_and_return() {
    for fault in [Fault::Silent, Fault::Unready] {
        let cluster = MockCluster::start().await;
        let stream = get_stream_of_second_node(&create_client(&cluster.urls));
        wait_until_routed_to_second_node(&stream).await;
        *cluster.fault.lock() = fault;
        assert_eq!(append_and_tail(&stream).await, build_offsets(0), "{fault:?}");
        *cluster.fault.lock() = Fault::None;
        wait_until_routed_to_second_node(&stream).await;
    }
}

/// A busy machine can delay the slow leader beyond the timeout, so one success suffices. Its probes must not lengthen
/// that timeout, so each round has a new client.
#[tokio::test]
async fn wait_for_slow_leader_that_no_election_would_replace() {
    let wait_for_success = async {
        loop {
            let cluster = MockCluster::start().await;
            let stream = get_stream_of_second_node(&create_client(&cluster.urls));
            wait_until_routed_to_second_node(&stream).await;
            *cluster.fault.lock() = Fault::Slow;
            if append_and_tail(&stream).await == build_offsets(1) {
                return;
            }
        }
    };
    timeout(TEST_TIMEOUT, wait_for_success).await.expect("the client has always left the slow leader");
}

/// One success suffices for the same reason. The deletion starts a probe, which outlasts its timeout.
#[tokio::test]
async fn stay_with_leader_that_answers_while_its_probe_waits() {
    let has_stayed = async || {
        let cluster = MockCluster::start().await;
        let stream = get_stream_of_second_node(&create_client(&cluster.urls));
        wait_until_routed_to_second_node(&stream).await;
        *cluster.fault.lock() = Fault::Busy;
        let read_repeatedly = async {
            for _ in 0..10 {
                sleep(Duration::from_millis(150)).await;
                if append_and_tail(&stream).await != build_offsets(1) {
                    return false;
                }
            }
            true
        };
        tokio::select! {
            _ = stream.delete() => false,
            has_stayed = read_repeatedly => has_stayed,
        }
    };
    let wait_for_success = async { while !has_stayed().await {} };
    timeout(TEST_TIMEOUT, wait_for_success).await.expect("the client has always left the busy leader");
}

/// Waits until a catch-up read, the long-poll after it, and a tail set go to the nodes with `expected_indexes`.
async fn wait_until_reads_are_routed(client: &Client, expected_indexes: [u64; 3]) {
    let stream = get_stream_of_second_node(client);
    let find_indexes = async || {
        let (mut reader, mut tails) = (stream.open_tail(ReadStart::Tail), client.open_tails());
        tails.add_stream(&find_name_of_second_node(), ReadStart::Beginning);
        let Some((_, TailEvent::Page(page))) = tails.read_event().await.unwrap() else {
            panic!("expected a page")
        };
        let mut read_page = async || reader.read_page().await.unwrap().unwrap();
        [read_page().await, read_page().await, page].map(|page| page.end.offset.0)
    };
    let poll_routes = async {
        while find_indexes().await != expected_indexes {
            sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(TEST_TIMEOUT, poll_routes).await.unwrap_or_else(|_| panic!("expected {expected_indexes:?}"));
}

#[tokio::test]
async fn send_all_but_new_live_reads_to_a_draining_leader() {
    let cluster = MockCluster::start().await;
    let client = create_client(&[cluster.urls[1].clone(), cluster.urls[0].clone()]);
    wait_until_reads_are_routed(&client, [1, 1, 1]).await;
    *cluster.fault.lock() = Fault::Draining;
    wait_until_reads_are_routed(&client, [1, 0, 0]).await;
    // A request that waits causes probes, whose 503 must not suspend the node.
    let stream = get_stream_of_second_node(&client);
    let wait_for_probes = async {
        while *cluster.failed_probe_count.lock() < 3 {
            sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::select! {
        result = stream.delete() => panic!("the mock has answered with {result:?}"),
        result = timeout(TEST_TIMEOUT, wait_for_probes) => result.unwrap(),
    }
    wait_until_routed_to_second_node(&get_stream_of_second_node(&client)).await;
    *cluster.fault.lock() = Fault::None;
    wait_until_reads_are_routed(&client, [1, 1, 1]).await;
}

#[tokio::test]
async fn open_live_reads_at_the_tail_node_while_it_is_listed_and_ready() {
    let cluster = MockCluster::start().await;
    let client = create_client(&[cluster.urls[1].clone(), cluster.urls[0].clone()]);
    for (tail_nodes, expected_indexes) in [(vec![(1, 1)], [1, 0, 0]), (vec![(0, 1), (1, 9)], [1, 1, 1])] {
        *cluster.tail_nodes.lock() = tail_nodes;
        wait_until_reads_are_routed(&client, expected_indexes).await;
    }
    (*cluster.tail_nodes.lock(), *cluster.fault.lock()) = (vec![(1, 2)], Fault::Draining);
    wait_until_reads_are_routed(&client, [1, 0, 0]).await;
}

#[tokio::test]
async fn contact_advertised_node_only_once_it_is_allowed() {
    let cluster = MockCluster::start().await;
    let client = create_client(&cluster.urls[..1]);
    client.allow_host("other.example").unwrap();
    let name = client.choose_stream_name("chat/", |node| node.id == 2).await.unwrap();
    let stream = client.get_stream(&name);
    assert_eq!(append_and_tail(&stream).await, build_offsets(0));
    assert_eq!(cluster.request_counts.lock()[1], 0);
    client.allow_host("127.0.0.1").unwrap();
    wait_until_routed_to_second_node(&stream).await;
}

#[tokio::test]
async fn choose_names_that_preferred_nodes_lead() {
    let client = create_client(&MockCluster::start().await.urls[..1]);
    for node_id in [1, 2].repeat(20) {
        let name = client.choose_stream_name("chat/", |node| node.id == node_id).await.unwrap();
        assert!(name.as_str().starts_with("chat/") && name.get_group(2).0 == node_id - 1, "{name}");
    }
    assert!(client.choose_stream_name("chat/", |_| false).await.is_ok());
    let result = client.choose_stream_name(&"a".repeat(5000), |_| true).await;
    assert!(matches!(result, Err(ClientError::InvalidArgument(_))), "{result:?}");
}

#[tokio::test]
async fn route_names_by_their_partition_key() {
    let client = create_client(&MockCluster::start().await.urls);
    let mut keys = (0..).map(|number| format!("user/{number}/~/"));
    let key = keys.find(|key| StreamName::parse(key).unwrap().get_group(2).0 == 1).unwrap();
    for _ in 0..16 {
        let name = client.choose_stream_name(&key, |node| node.id == 1).await.unwrap();
        wait_until_routed_to_second_node(&client.get_stream(&name)).await;
    }
}

#[tokio::test]
async fn probe_other_endpoints_while_the_first_has_never_answered() {
    let cluster = MockCluster::start().await;
    *cluster.fault.lock() = Fault::Silent;
    let stream =
        get_stream_of_second_node(&create_client(&[cluster.urls[1].clone(), cluster.urls[0].clone()]));
    assert_eq!(timeout(TEST_TIMEOUT, stream.delete()).await, Ok(Ok(())));
    assert_eq!(cluster.first_paths.lock()[0].as_deref(), Some("/readyz"));
}
