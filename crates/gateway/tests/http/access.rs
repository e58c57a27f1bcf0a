//! What a request can do without a valid token.

use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use tailwater_access::{Action, KeySet, Scope, Selector, SharedKeys, rotate_keys};
use tailwater_gateway::GatewayConfig;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::backpressure::{generate_text, open_body, read_text, start_http2};
use crate::client::{JSON, TEXT, connect_in_memory, read_until_closed};
use crate::server::{run_test_with_config, wait_until};

pub fn generate_keys() -> KeySet {
    KeySet::parse(rotate_keys(None, 0).unwrap().as_bytes()).unwrap()
}

/// Returns a token for all streams.
pub fn sign_token(keys: &KeySet, expiry_seconds: u64) -> String {
    let scope =
        Scope { selector: Selector::Prefix(String::new()), actions: vec![Action::Read, Action::Write] };
    keys.sign_token(vec![scope], expiry_seconds).unwrap()
}

pub fn build_config(keys: KeySet) -> (GatewayConfig, Arc<SharedKeys>) {
    let mut config = GatewayConfig { sse_rotation_interval: None, ..GatewayConfig::default() };
    let shared_keys = config.access.keys.insert(SharedKeys::new(keys)).clone();
    (config, shared_keys)
}

/// Returns a configuration that requires tokens, its keys, and a token for all streams.
fn build_token_config() -> (GatewayConfig, Arc<SharedKeys>, String) {
    let keys = generate_keys();
    let token = sign_token(&keys, u32::MAX.into());
    let (config, shared_keys) = build_config(keys);
    (config, shared_keys, token)
}

/// Revokes all tokens, and returns a new one.
fn revoke_tokens(shared_keys: &SharedKeys) -> String {
    let keys = generate_keys();
    let token = sign_token(&keys, u32::MAX.into());
    shared_keys.replace_keys(keys);
    token
}

#[test]
fn refuse_request_whose_token_expires_before_its_body_arrives() {
    let (keys, expiry_seconds) = (generate_keys(), UNIX_EPOCH.elapsed().unwrap().as_secs() + 2);
    let token = sign_token(&keys, expiry_seconds);
    run_test_with_config(build_config(keys).0, async |server| {
        let (body, mut sockets) = (r#"{"stream":"s","offset":"-1"}"#, Vec::new());
        for (target, header) in [
            ("POST /v1/read?live=sse", "accept: */*"),
            ("POST /v1/batch", "accept: */*"),
            ("POST /v1/stream/s", "content-type: text/plain"),
            ("PUT /v1/stream/fork", "stream-forked-from: /v1/stream/s"),
        ] {
            let head =
                format!("{target} HTTP/1.1\r\nhost: test\r\n{header}\r\nauthorization: Bearer {token}");
            sockets.push(server.send_raw(format!("{head}\r\ncontent-length: {}\r\n\r\n", body.len())).await);
        }
        wait_until(|| UNIX_EPOCH.elapsed().unwrap().as_secs() >= expiry_seconds).await;
        for mut socket in sockets {
            socket.write_all(body.as_bytes()).await.unwrap();
            let mut status_line = [0; 12];
            socket.read_exact(&mut status_line).await.unwrap();
            assert_eq!(str::from_utf8(&status_line), Ok("HTTP/1.1 401"));
        }
    });
}

#[test]
fn deliver_no_later_append_to_waiting_reader_whose_key_is_revoked() {
    let (config, keys, token) = build_token_config();
    run_test_with_config(config, async |server| {
        let (client, metrics) = (server.create_http2_client().await, server.gateway.get_metrics());
        client.create_stream(&format!("s?token={token}"), &[TEXT], "").await;
        let mut tail = client.send_get(&format!("s?offset=0&live=sse&token={token}")).await;
        tail.read_control().await;
        let (path, body) = (format!("/v1/read?live=sse&token={token}"), r#"{"stream":"s","offset":"-1"}"#);
        let mut shared_tail = client.send("POST", &path, &[], body).await;
        shared_tail.read_event().await.unwrap();
        let (request_count, poll_target) =
            (metrics.requests.get_value(), format!("s?offset=0&live=long-poll&token={token}"));
        let (poll, ()) = tokio::join!(client.send_get(&poll_target), async {
            wait_until(|| metrics.requests.get_value() > request_count).await;
            client.append_bytes(&format!("s?token={}", revoke_tokens(&keys)), &[TEXT], "late").await;
        });
        poll.assert_problem(401, "token_invalid").await;
        assert_eq!([tail.read_event().await, shared_tail.read_event().await], [None, None]);
    });
}

#[test]
fn refuse_read_whose_key_is_revoked_while_it_waits_for_the_leader() {
    let (config, keys, mut token) = build_token_config();
    run_test_with_config(config, async |server| {
        let client = server.create_http1_client();
        client.create_stream(&format!("s?token={token}"), &[TEXT], "x").await;
        for target in ["s?", "s?tail_bytes=1&", "s?metadata=true&", "/v1/metadata/s?", "/v1/streams?"] {
            let revoked_keys = keys.clone();
            server.set_reply_delay(move |_| {
                revoke_tokens(&revoked_keys);
                Duration::ZERO
            });
            client
                .send_get(&format!("{target}token={token}"))
                .await
                .assert_problem(401, "token_invalid")
                .await;
            token = revoke_tokens(&keys);
        }
    });
}

#[test]
fn complete_only_the_open_event_of_slow_reader_whose_key_is_revoked() {
    for content_type in [JSON, TEXT] {
        let (config, keys, token) = build_token_config();
        run_test_with_config(config, async |server| {
            let (client, text) = (server.create_http1_client(), generate_text(400_000));
            client.create_stream(&format!("s?token={token}"), &[content_type], format!("\"{text}\"")).await;
            let mut sender = start_http2(connect_in_memory(&server.gateway), 100_000).await;
            let body = open_body(&mut sender, &format!("s?offset=-1&live=sse&token={token}")).await;
            let target = format!("s?token={}", revoke_tokens(&keys));
            client.append_bytes(&target, &[content_type], "\"late\"").await;
            let events = read_text(body).await;
            assert!(events.ends_with("\n\n") && events.contains("event: control"), "{content_type:?}");
            assert!(!events.contains("late") && (content_type == TEXT || events.contains(&text)));
        });
    }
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
