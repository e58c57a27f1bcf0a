//! Requests that wait for the object store leave the gateway's budgets and queues to the others.

use std::time::Duration;

use tailwater_gateway::GatewayConfig;
use tailwater_types::{Query, Request};
use tokio::task::spawn_local;
use tokio::time::{pause, sleep, timeout};

use crate::client::{Headers, TEXT};
use crate::server::run_test_with_config;

/// Well below the timeout of every queue, on the paused clock.
const MAX_DELAY: Duration = Duration::from_secs(1);

fn waits_for_store(request: &Request) -> bool {
    match request {
        Request::Write(command) => command.name.as_str().starts_with("cold"),
        // The source of a fork has local rows.
        Request::Read(read) if read.name.as_str() == "large/cold" => read.max_bytes > 0,
        Request::Read(read) | Request::ReplicaRead(read) => read.name.as_str().starts_with("cold"),
        Request::Query(query) => match &**query {
            Query::ListStreams { prefix, .. } => prefix.starts_with("cold"),
            query => query.get_name().is_some_and(|name| name.as_str().starts_with("cold")),
        },
    }
}

/// Sends `cold_count` requests in which `TIER` is `cold`, and then one in which it is `hot`. Each has its own `INDEX`.
fn verify_hot_request(
    cold_count: usize,
    method: &'static str,
    target: &'static str,
    headers: Headers<'static>,
    body: String,
) {
    let config = GatewayConfig { max_buffered_body_bytes: 16 << 20, ..Default::default() };
    run_test_with_config(config, async |server| {
        let client = server.create_memory_client();
        client.create_stream("hot", &[TEXT], "x").await;
        for name in ["large/cold", "large/hot"] {
            client.create_stream(name, &[TEXT], "x".repeat(100_000)).await;
        }
        server.set_cold_filter(waits_for_store);
        pause();
        let send_request = |tier: &'static str, index: usize| {
            let fill_in = move |text: &str| text.replace("TIER", tier).replace("INDEX", &index.to_string());
            let (client, body) = (server.create_memory_client(), fill_in(&body));
            async move {
                let values: Vec<_> = headers.iter().map(|(_, value)| fill_in(value)).collect();
                let headers: Vec<_> =
                    headers.iter().zip(&values).map(|((name, _), value)| (*name, &**value)).collect();
                client.send(method, &fill_in(target), &headers, body).await.get_status()
            }
        };
        let mut cold_requests = Vec::new();
        for index in 0..cold_count {
            cold_requests.push(spawn_local(send_request("cold", index)));
            sleep(Duration::from_secs(2) / cold_count as u32).await;
        }
        let status = timeout(MAX_DELAY, send_request("hot", cold_count)).await;
        assert!(matches!(status, Ok(200..300)), "{method} {target} gave {status:?}");
        for request in cold_requests.into_iter().filter(|request| request.is_finished()) {
            let expected_status = if target == "/v1/batch" { 200 } else { 503 };
            assert_eq!(request.await.unwrap(), expected_status, "{method} {target}");
        }
    });
}

#[test]
fn serve_hot_reads_and_lookups_beside_cold_ones() {
    verify_hot_request(1500, "GET", "TIER", &[], String::new());
    verify_hot_request(1500, "HEAD", "TIER", &[], String::new());
}

#[test]
fn serve_hot_appends_beside_cold_ones() {
    verify_hot_request(400, "POST", "TIER", &[TEXT], "x".repeat(60_000));
    verify_hot_request(4, "POST", "TIER", &[TEXT], "x".repeat(6 << 20));
}

#[test]
fn serve_hot_batches_beside_cold_ones() {
    let item = format!(
        "{{\"stream\":\"TIER\",\"content-type\":\"text/plain\",\"length\":50000}}\n{}",
        "x".repeat(50_000)
    );
    verify_hot_request(500, "POST", "/v1/batch", &[], item);
}

#[test]
fn serve_hot_listings_and_inspections_beside_cold_ones() {
    verify_hot_request(10, "GET", "/v1/streams?prefix=TIER", &[], String::new());
    verify_hot_request(10, "GET", "/v1/inspect/TIER", &[], String::new());
}

/// Each holds the entries of the groups that have answered.
#[test]
fn refuse_all_but_few_cluster_wide_listings_that_wait_for_the_store() {
    run_test_with_config(GatewayConfig::default(), async |server| {
        server.set_cold_filter(waits_for_store);
        pause();
        let start_listing = |_| {
            let client = server.create_memory_client();
            spawn_local(async move { client.send_get("/v1/streams?prefix=cold").await.get_status() })
        };
        let listings: Vec<_> = (0..20).map(start_listing).collect();
        sleep(MAX_DELAY).await;
        assert_eq!(listings.iter().filter(|listing| !listing.is_finished()).count(), 4);
        for listing in listings.into_iter().filter(|listing| listing.is_finished()) {
            assert_eq!(listing.await.unwrap(), 503);
        }
    });
}

#[test]
fn serve_hot_forks_beside_cold_ones() {
    verify_hot_request(
        20,
        "PUT",
        "fork/INDEX",
        &[("stream-forked-from", "/v1/stream/large/TIER")],
        String::new(),
    );
}
