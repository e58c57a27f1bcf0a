//! Many live readers of a mock node that ends all their requests at once.

use std::time::Duration;

use tailwater_client::*;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout};

/// Only detects a hang.
const TEST_TIMEOUT: Duration = Duration::from_secs(120);
const READER_COUNT: usize = 40;
const TICKET_LINE: &str = "stream-resume-ticket: ticket\r\n";

/// A request that waits for its response.
struct HeldRequest {
    head: String,
    socket: TcpStream,
}

struct MockNode {
    listener: TcpListener,
}

impl MockNode {
    async fn accept_request(&self) -> HeldRequest {
        let (socket, _) = timeout(TEST_TIMEOUT, self.listener.accept()).await.unwrap().unwrap();
        let (mut reader, mut head) = (BufReader::new(socket), String::new());
        while !head.ends_with("\r\n\r\n") {
            assert_ne!(reader.read_line(&mut head).await.unwrap(), 0, "the request is incomplete");
        }
        if head.starts_with("POST") {
            reader.read_line(&mut head).await.unwrap();
        }
        HeldRequest { head, socket: reader.into_inner() }
    }

    /// Gives the next reader one byte, and returns its live read.
    async fn connect_reader(&self) -> HeldRequest {
        let mut request = self.accept_request().await;
        let head = format!("HTTP/1.1 200 OK\r\nconnection: close\r\n{TICKET_LINE}");
        if request.head.starts_with("POST") {
            let event = "data:{\"index\":0,\"data\":\"YQ==\",\"content_type\":\"text/plain\",\"next_offset\":\"1\"}\n\n";
            let headers = "content-type: text/event-stream\r\ntransfer-encoding: chunked";
            let response = format!("{head}{headers}\r\n\r\n{:x}\r\n{event}\r\n", event.len());
            request.socket.write_all(response.as_bytes()).await.unwrap();
            return request;
        }
        let headers = "content-type: text/plain\r\nstream-next-offset: 1\r\nstream-up-to-date: true\r\ncontent-length: 1";
        request.socket.write_all(format!("{head}{headers}\r\n\r\na").as_bytes()).await.unwrap();
        self.accept_request().await
    }
}

/// Starts [`READER_COUNT`] readers of `name`, and returns their live reads once each has got one byte.
async fn start_readers(
    node: &MockNode,
    client: &Client,
    name: &str,
    uses_tail_set: bool,
) -> Vec<HeldRequest> {
    let (name, mut requests) = (StreamName::parse(name).unwrap(), Vec::new());
    for _ in 0..READER_COUNT {
        let (mut reader, mut tails) =
            (client.get_stream(&name).open_tail(ReadStart::Beginning), client.open_tails());
        tails.add_stream(&name, ReadStart::Beginning);
        let (sender, mut receiver) = mpsc::unbounded_channel();
        tokio::spawn(async move {
            loop {
                let is_success = if uses_tail_set {
                    tails.read_event().await.is_ok()
                } else {
                    reader.read_page().await.is_ok()
                };
                _ = sender.send(is_success);
            }
        });
        requests.push(node.connect_reader().await);
        assert_eq!(receiver.recv().await, Some(true));
    }
    requests
}

/// Ends the responses of idle readers with `idle_suffix`, and then breaks the connections of as many active ones. Returns
/// for each reconnection whether its reader is idle, and the time until the last one.
async fn list_reconnections(uses_tail_set: bool, idle_suffix: &str) -> (Vec<bool>, Duration) {
    let node = MockNode { listener: TcpListener::bind("127.0.0.1:0").await.unwrap() };
    let config = ClientConfig { attempt_timeout: 2 * TEST_TIMEOUT, ..ClientConfig::default() };
    let client = Client::new([format!("http://{}", node.listener.local_addr().unwrap())], config).unwrap();
    client.set_token("token").unwrap();
    let mut idle_requests = start_readers(&node, &client, "idle", uses_tail_set).await;
    tokio::time::pause();
    tokio::time::advance(Duration::from_secs(10)).await;
    tokio::time::resume();
    let active_requests = start_readers(&node, &client, "active", uses_tail_set).await;
    for request in &mut idle_requests {
        request.socket.write_all(idle_suffix.as_bytes()).await.unwrap();
    }
    drop((idle_requests, active_requests));
    let (start_time, mut requests) = (Instant::now(), Vec::new());
    for _ in 0..2 * READER_COUNT {
        requests.push(node.accept_request().await);
    }
    assert!(requests.iter().all(|request| request.head.contains(TICKET_LINE)));
    (requests.iter().map(|request| request.head.contains("idle")).collect(), start_time.elapsed())
}

#[tokio::test]
async fn spread_idle_readers_after_a_failure_and_resume_active_ones_first() {
    for uses_tail_set in [false, true] {
        let (order, duration) = list_reconnections(uses_tail_set, "").await;
        assert!(
            order.ends_with(&[true; 5]) && duration > Duration::from_secs(1),
            "{order:?} in {duration:?}"
        );
    }
}

/// Delayed readers would nearly all come last.
#[tokio::test]
async fn resume_idle_readers_like_active_ones_after_an_orderly_end() {
    let empty_poll = "HTTP/1.1 204 No Content\r\nconnection: close\r\nstream-next-offset: 1\r\nstream-up-to-date: true\r\n\r\n";
    for (uses_tail_set, suffix) in [(false, empty_poll), (true, "0\r\n\r\n")] {
        let (order, _) = list_reconnections(uses_tail_set, suffix).await;
        assert!(order[READER_COUNT * 5 / 4..].contains(&false), "{order:?}");
    }
}
