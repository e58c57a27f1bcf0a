//! Floods of reads, and the retries of refused writes.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use h2::client::{ResponseFuture, SendRequest};
use tailwater_types::{Request, Unavailability};

use crate::backpressure::{generate_text, start_http2};
use crate::client::{TEXT, connect_in_memory};
use crate::server::{TestServer, run_test};

async fn connect(server: &TestServer) -> SendRequest<Bytes> {
    start_http2(connect_in_memory(&server.gateway), 1 << 20).await
}

/// Sends a `POST` with `body`, or else a `GET`.
fn start_request(sender: &mut SendRequest<Bytes>, name: &str, body: Option<&'static str>) -> ResponseFuture {
    let request = http::Request::builder().method(if body.is_some() { "POST" } else { "GET" });
    let request = request.uri(format!("http://test/v1/stream/{name}")).header(TEXT.0, TEXT.1);
    let (response, mut stream) = sender.send_request(request.body(()).unwrap(), body.is_none()).unwrap();
    body.inspect(|body| stream.send_data(Bytes::from_static(body.as_bytes()), true).unwrap());
    response
}

#[test]
fn let_appends_and_other_clients_overtake_a_flood_of_reads() {
    const FLOOD_COUNT: usize = 200;
    run_test(async |server| {
        let client = server.create_memory_client();
        for name in ["flood", "other"] {
            client.create_stream(name, &[TEXT], generate_text(60_000)).await;
        }
        for _ in 0..30 {
            client.send_get("/v1/stream/flood").await.read_body().await;
        }
        let [mut flooder, mut other] = [connect(&server).await, connect(&server).await];
        tokio::time::pause();
        // Whether each request that reaches the leader belongs to the flood.
        let arrivals = Rc::new(RefCell::new(Vec::new()));
        let leader_arrivals = arrivals.clone();
        server.set_reply_delay(move |request| {
            let is_flood = matches!(request, Request::Read(read) if read.name.as_str() == "flood");
            leader_arrivals.borrow_mut().push(is_flood);
            Duration::ZERO
        });
        let flood: Vec<_> = (0..FLOOD_COUNT).map(|_| start_request(&mut flooder, "flood", None)).collect();
        while arrivals.borrow().is_empty() {
            tokio::task::yield_now().await;
        }
        let others = [None, Some("token")].map(|body| start_request(&mut other, "other", body));
        for response in join_all(flood.into_iter().chain(others)).await {
            assert!(response.unwrap().status().is_success());
        }
        let last_index = arrivals.borrow().iter().rposition(|is_flood| !is_flood).unwrap();
        assert!(last_index < FLOOD_COUNT / 2, "{last_index} requests came first");
    });
}

#[test]
fn spread_the_retries_of_a_lasting_overload_and_forget_it_afterwards() {
    run_test(async |server| {
        let mut sender = connect(&server).await;
        server.refusal.set(Some(Unavailability::GroupOverloaded));
        tokio::time::pause();
        let mut get_max_retry_seconds = async |append_count| {
            let appends = (0..append_count).map(|_| start_request(&mut sender, "s", Some("token")));
            let responses = join_all(appends).await.into_iter().map(Result::unwrap);
            responses
                .map(|response| response.headers()["retry-after"].to_str().unwrap().parse::<u32>().unwrap())
                .max()
        };
        let mut delays = Vec::new();
        for _ in 0..40 {
            delays.push(get_max_retry_seconds(900).await.unwrap());
        }
        assert!(delays[0] == 1 && (3..=7).contains(&delays[39]), "{delays:?}");
        tokio::time::sleep(Duration::from_secs(7)).await;
        assert_eq!(get_max_retry_seconds(10).await, Some(1));
    });
}

#[test]
fn spread_the_retries_of_history_readers_in_a_lasting_overload() {
    run_test(async |server| {
        let mut sender = connect(&server).await;
        server.refusal.set(Some(Unavailability::GroupOverloaded));
        tokio::time::pause();
        let mut get_max_retry_seconds = async |target, read_count| {
            let reads = (0..read_count).map(|_| start_request(&mut sender, target, None));
            let responses = join_all(reads).await.into_iter().map(Result::unwrap);
            responses
                .map(|response| response.headers()["retry-after"].to_str().unwrap().parse::<u32>().unwrap())
                .max()
        };
        let mut delays = Vec::new();
        for _ in 0..40 {
            delays.push(get_max_retry_seconds("s", 900).await.unwrap());
        }
        assert!(delays[0] == 1 && delays[39] >= 3, "{delays:?}");
        assert_eq!(get_max_retry_seconds("s?offset=-1&live=long-poll", 1).await, Some(1));
        tokio::time::sleep(Duration::from_secs(31)).await;
        assert_eq!(get_max_retry_seconds("s", 10).await, Some(1));
    });
}
