//! What a request can do without a valid token.

use std::sync::Arc;
use std::time::Duration;

use tailwater_access::{Action, KeySet, Scope, Selector, SharedKeys, rotate_keys};
use tailwater_gateway::GatewayConfig;
use tokio::io::AsyncWriteExt;

use crate::client::{TEXT, read_until_closed};
use crate::server::{run_test_with_config, wait_until};

fn generate_keys() -> KeySet {
    KeySet::parse(rotate_keys(None, 0).unwrap().as_bytes()).unwrap()
}

/// Returns a configuration that requires tokens, its keys, and a token for all streams.
fn build_token_config() -> (GatewayConfig, Arc<SharedKeys>, String) {
    let (keys, actions) = (generate_keys(), vec![Action::Read, Action::Write]);
    let scope = Scope { selector: Selector::Prefix(String::new()), actions };
    let token = keys.sign_token(vec![scope], u32::MAX.into()).unwrap();
    let mut config = GatewayConfig { sse_rotation_interval: None, ..GatewayConfig::default() };
    let shared_keys = config.access.keys.insert(SharedKeys::new(keys)).clone();
    (config, shared_keys, token)
}

#[test]
fn end_sse_response_whose_key_is_revoked_while_it_opens() {
    let (config, keys, token) = build_token_config();
    run_test_with_config(config, async |server| {
        let client = server.create_http1_client();
        client.create_stream(&format!("s?token={token}"), &[TEXT], "").await;
        server.set_read_filter(move |result| {
            keys.replace_keys(generate_keys());
            result
        });
        let mut tail = client.send_get(&format!("s?offset=now&live=sse&heartbeat=1&token={token}")).await;
        tail.read_control().await;
        assert_eq!(tail.read_event().await, None);
    });
}

#[test]
fn collect_no_body_of_health_check_without_token() {
    let config = GatewayConfig { client_timeout: Duration::from_secs(600), ..build_token_config().0 };
    run_test_with_config(config, async |server| {
        let metrics = server.gateway.get_metrics();
        for (request_count, path) in (1..).zip(["/healthz", "/readyz/"]) {
            let head =
                format!("POST {path} HTTP/1.1\r\nhost: test\r\nconnection: close\r\ncontent-length: 9");
            let mut socket = server.send_raw(format!("{head}\r\n\r\nabc")).await;
            wait_until(|| metrics.requests.get_value() == request_count).await;
            assert_eq!(metrics.budgets.get_request_bytes(), 0);
            socket.write_all(b"defghi").await.unwrap();
            // The tests' handler has no health checks.
            assert!(read_until_closed(socket).await.starts_with("HTTP/1.1 404"));
        }
    });
}
