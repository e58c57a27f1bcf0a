//! Tokens that need a public key, and the shares of token subjects.

use std::cell::Cell;
use std::time::Duration;

use futures::future::join_all;
use tailwater_access::{Action, KeySet, Scope, Selector, SharedKeys, TokenIssuer};
use tailwater_gateway::GatewayConfig;
use tokio::io::AsyncWriteExt;

use crate::client::{TEXT, connect_in_memory};
use crate::server::{run_test_with_config, wait_until};

pub fn create_issuer() -> TokenIssuer {
    TokenIssuer::parse(&TokenIssuer::generate_key()).unwrap()
}

fn build_config(issuer: &TokenIssuer) -> GatewayConfig {
    let keys = serde_json::json!({ "keys": [issuer.build_public_key()] }).to_string();
    let mut config = GatewayConfig::default();
    config.access.keys = Some(SharedKeys::new(KeySet::parse(keys.as_bytes()).unwrap()));
    config
}

/// Returns the stream `s` with a token that no node has seen.
pub fn build_target(issuer: &TokenIssuer, subject: &str) -> String {
    let scope = Scope { selector: Selector::Stream("s".into()), actions: vec![Action::Read, Action::Write] };
    format!("s?token={}", issuer.sign_token(subject, &scope, u32::MAX.into()))
}

#[test]
fn keep_bodies_that_arrive_before_their_token_is_verified() {
    let (issuer, other_issuer) = (create_issuer(), create_issuer());
    run_test_with_config(build_config(&issuer), async |server| {
        let clients = [server.create_http1_client(), server.create_http2_client().await];
        clients[0].create_stream(&build_target(&issuer, "a"), &[TEXT], "").await;
        let mut expected_content = Vec::new();
        for (client, length) in
            clients.iter().flat_map(|client| [1, 5000, 70_000, 3 << 20].map(|length| (client, length)))
        {
            let body: Vec<u8> = (0..length).map(|index| b'a' + (index % 23) as u8).collect();
            client.append_bytes(&build_target(&issuer, "a"), &[TEXT], &body).await;
            expected_content.extend(body);
            let reply = client.send("POST", &build_target(&other_issuer, "a"), &[TEXT], "refused").await;
            reply.assert_problem(401, "token_invalid").await;
            let reply = client.send("DELETE", &build_target(&issuer, "a"), &[], "").await;
            reply.assert_problem(401, "token_insufficient").await;
        }
        let reply = clients[1].send_get(&format!("{}&offset=-1", build_target(&issuer, "a"))).await;
        assert!(reply.read_body().await == expected_content);
        wait_until(|| server.gateway.get_metrics().budgets.get_request_bytes() == 0).await;
    });
}

#[test]
fn answer_a_write_and_another_connection_before_a_backlog_of_new_tokens() {
    const READER_COUNT: usize = 1500;
    let issuer = create_issuer();
    let config = GatewayConfig { token_queue_timeout: Duration::from_secs(5), ..build_config(&issuer) };
    run_test_with_config(config, async |server| {
        let (proxy, other_client) = (server.create_http2_client().await, server.create_http2_client().await);
        proxy.create_stream(&build_target(&issuer, "a"), &[TEXT], "").await;
        let targets: Vec<_> = (0..READER_COUNT + 2).map(|_| build_target(&issuer, "a")).collect();
        let (metrics, answered_count) = (server.gateway.get_metrics(), Cell::new(0));
        let reads = join_all(targets[2..].iter().map(async |target| {
            assert_eq!(proxy.send_get(target).await.get_status(), 200);
            answered_count.update(|count| count + 1);
        }));
        let other_requests = async {
            while metrics.requests.get_value() <= READER_COUNT as u64 {
                tokio::task::yield_now().await;
            }
            proxy.append_bytes(&targets[0], &[TEXT], "a").await;
            assert_eq!(other_client.send_get(&targets[1]).await.get_status(), 200);
            metrics.reads.get_value()
        };
        let (_, earlier_read_count) = tokio::join!(reads, other_requests);
        assert!(earlier_read_count < READER_COUNT as u64 / 2, "{earlier_read_count} reads came first");
        assert_eq!(answered_count.get(), READER_COUNT);
    });
}

#[test]
fn keep_tails_and_their_connections_for_other_subjects() {
    let issuer = create_issuer();
    let config = GatewayConfig { client_timeout: Duration::from_secs(600), ..build_config(&issuer) };
    // The second one allows 16 connections with live reads.
    for config in [
        GatewayConfig { max_tail_count: 16, ..config.clone() },
        GatewayConfig { max_connection_count: 18, ..config },
    ] {
        run_test_with_config(config, async |server| {
            let client = server.create_http1_client();
            client.create_stream(&build_target(&issuer, "a"), &[TEXT], "").await;
            let open_tail = async |subject| {
                client.send_get(&format!("{}&offset=now&live=sse", build_target(&issuer, subject))).await
            };
            let mut tails = Vec::new();
            for _ in 0..14 {
                tails.push(open_tail("greedy").await);
            }
            open_tail("greedy").await.assert_problem(503, "overloaded").await;
            tails.push(open_tail("other").await);
            assert!(tails.iter().all(|tail| tail.get_status() == 200));
        });
    }
}

/// Fills the budget of appends with bodies that lack their last byte, on many connections of `subject`. Returns
/// whether a small append and one of 60 KB by the subject `other` are then stored.
fn append_beside_incomplete_bodies(subject: Option<&str>) -> bool {
    let (issuer, is_stored) = (create_issuer(), Cell::new(true));
    let config = if subject.is_some() { build_config(&issuer) } else { GatewayConfig::default() };
    run_test_with_config(GatewayConfig { max_buffered_body_bytes: 16 << 20, ..config }, async |server| {
        let build_target = |name| if subject.is_some() { build_target(&issuer, name) } else { "s".into() };
        let (client, other_target) = (server.create_memory_client(), build_target("other"));
        let target = build_target(subject.unwrap_or_default());
        client.create_stream(&target, &[TEXT], "").await;
        client.append_bytes(&other_target, &[TEXT], "x").await;
        tokio::time::pause();
        let mut sockets = Vec::new();
        for (connection_count, body_bytes) in [(400, 60_000), (300, 2)] {
            let headers = format!("host: test\r\ncontent-type: text/plain\r\ncontent-length: {body_bytes}");
            let input = format!(
                "POST /v1/stream/{target} HTTP/1.1\r\n{headers}\r\n\r\n{}",
                "x".repeat(body_bytes - 1)
            );
            for _ in 0..connection_count {
                let mut socket = connect_in_memory(&server.gateway);
                socket.write_all(input.as_bytes()).await.unwrap();
                sockets.push(socket);
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
        }
        let request_bytes = server.gateway.get_metrics().budgets.get_request_bytes();
        assert!((15 << 20..19 << 20).contains(&request_bytes), "request_bytes is {request_bytes}");
        for body_bytes in [1, 60_000] {
            let reply = client.send("POST", &other_target, &[TEXT], "x".repeat(body_bytes)).await;
            is_stored.set(is_stored.get() && reply.get_status() == 204);
        }
    });
    is_stored.get()
}

#[test]
fn store_appends_of_other_subjects_beside_incomplete_bodies_on_many_connections() {
    assert!(append_beside_incomplete_bodies(Some("greedy")));
}

/// Expected to fail. See `journal/bugs/incomplete-bodies-refuse-appends.md`.
#[test]
#[should_panic(expected = "an append was refused")]
fn store_appends_beside_incomplete_bodies_without_a_subject() {
    assert!(append_beside_incomplete_bodies(None), "an append was refused");
}
