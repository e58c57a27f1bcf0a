//! `POST /v1/read?live=sse`: many tails in one response.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use base64::Engine as _;
use base64::engine::general_purpose::STANDARD as BASE64;
use serde_json::{Value, json};
use tailwater_access::{Action, KeySet, Scope, Selector, SharedKeys, rotate_keys};
use tailwater_gateway::GatewayConfig;
use tailwater_types::limits::MAX_APPEND_BYTES;
use tailwater_types::{OffsetToken, ReadStart, Request, StreamError};
use tokio::io::AsyncWriteExt;

use crate::backpressure::{connect_with_window, generate_text, read_text};
use crate::client::{CLOSED, Client, JSON, Reply, TEXT};
use crate::server::{run_test, run_test_with_config, wait_until};

const PATH: &str = "/v1/read?live=sse";

fn build_body(items: &[(&str, &str)]) -> String {
    items
        .iter()
        .map(|(stream, offset)| format!("{}\n", json!({"stream": stream, "offset": offset})))
        .collect()
}

pub async fn open_tails(client: &Client, query: &str, items: &[(&str, &str)]) -> Reply {
    let reply = client.send("POST", &format!("{PATH}{query}"), &[], build_body(items)).await;
    assert_eq!((reply.get_status(), reply.get_header("content-type")), (200, Some("text/event-stream")));
    reply
}

fn parse_event(event: &str) -> Option<Value> {
    Some(serde_json::from_str(event.strip_prefix("data:")?).unwrap())
}

/// Returns the next event that is no heartbeat, or `None` after a clean end.
pub async fn read_next_event(reply: &mut Reply) -> Option<Value> {
    loop {
        if let Some(event) = parse_event(&reply.read_event().await?) {
            return Some(event);
        }
    }
}

/// What one item has received.
#[derive(Default, Clone)]
struct ItemRecord {
    bytes: Vec<u8>,
    messages: Vec<Value>,
    last_event: Value,
}

impl ItemRecord {
    fn add_event(&mut self, event: Value) {
        let has_ended = ["problem", "close_reason"].iter().any(|key| self.last_event.get(key).is_some());
        assert!(!has_ended, "{event} follows {}", self.last_event);
        match &event["data"] {
            Value::String(text) if event["encoding"] == "base64" => {
                self.bytes.extend(BASE64.decode(text).unwrap())
            }
            Value::String(text) => self.bytes.extend(text.as_bytes()),
            Value::Array(messages) => self.messages.extend(messages.iter().cloned()),
            _ => assert!(event.get("problem").is_some(), "{event} has no data"),
        }
        self.last_event = event;
    }

    fn get_next_offset(&self) -> usize {
        OffsetToken::parse(self.last_event["next_offset"].as_str().unwrap()).unwrap().offset.0 as usize
    }

    fn get_problem_code(&self) -> &str {
        self.last_event["problem"]["code"].as_str().unwrap_or_else(|| panic!("{}", self.last_event))
    }
}

fn record_event(records: &mut [ItemRecord], event: Value) {
    records[event["index"].as_u64().unwrap() as usize].add_event(event);
}

async fn read_until(
    reply: &mut Reply,
    records: &mut [ItemRecord],
    condition: impl Fn(&[ItemRecord]) -> bool,
) {
    while !condition(records) {
        record_event(records, read_next_event(reply).await.expect("the response ended"));
    }
}

async fn read_to_end(mut reply: Reply, records: &mut [ItemRecord]) {
    while let Some(event) = read_next_event(&mut reply).await {
        record_event(records, event);
    }
}

fn have_all_started(records: &[ItemRecord]) -> bool {
    records.iter().all(|record| !record.last_event.is_null())
}

#[test]
fn deliver_text_json_and_binary_streams_from_their_offsets() {
    run_test(async |server| {
        let binary = ("content-type", "application/octet-stream");
        for (prefix, client) in
            [("a", server.create_http1_client()), ("b", server.create_http2_client().await)]
        {
            let [text_name, json_name, binary_name] =
                ["text é", "json", "binary"].map(|name| format!("{prefix}/{name}"));
            let text_path = text_name.replace(" é", "%20%C3%A9");
            client.create_stream(&text_path, &[TEXT], b"skip a\r\n\n\xe2\x82").await;
            client.create_stream(&json_name, &[JSON], "[{\n\"a\": 1}]").await;
            client.create_stream(&binary_name, &[binary], "old").await;
            let items = [(&*text_name, "5"), (&json_name, "-1"), (&binary_name, "now")];
            let (mut reply, mut records) =
                (open_tails(&client, "", &items).await, vec![ItemRecord::default(); 3]);
            read_until(&mut reply, &mut records, |records| {
                records.iter().all(|record| record.last_event["up_to_date"] == true)
            })
            .await;
            assert_eq!(records.iter().map(ItemRecord::get_next_offset).collect::<Vec<_>>(), [9, 10, 3]);
            assert_eq!(records[2].last_event["content_type"], binary.1);

            client.append_bytes(&text_path, &[TEXT, CLOSED], b"\xac\xff").await;
            client
                .append_bytes(&json_name, &[JSON, CLOSED, ("stream-close-reason", "failed")], "[2,3]")
                .await;
            client.append_bytes(&binary_name, &[binary, CLOSED], [0, 255]).await;
            read_to_end(reply, &mut records).await;
            assert_eq!(records[0].bytes, b"a\r\n\n\xe2\x82\xac\xff");
            assert_eq!(records[1].messages, [json!({"a": 1}), json!(2), json!(3)]);
            assert_eq!(records[1].last_event["close_reason"], "failed");
            assert_eq!(records[2].bytes, [0, 255]);

            let mut records = [ItemRecord::default()];
            read_to_end(open_tails(&client, "&encoding=base64", &items[1..2]).await, &mut records).await;
            assert_eq!(records[0].bytes, b"[][{\n\"a\": 1},2,3]");
        }
    });
}

#[test]
fn end_only_the_item_that_fails() {
    run_test(async |server| {
        let client = server.create_http1_client();
        for name in ["good", "deleted", "trimmed"] {
            client.create_stream(name, &[TEXT], "abc").await;
        }
        client.create_stream("json", &[JSON], "[123]").await;
        assert_eq!(client.send("POST", "/v1/trim/trimmed?offset=2", &[], "").await.get_status(), 204);
        let cases = [
            ("missing", "-1", "stream_not_found"),
            ("", "-1", "invalid_name"),
            ("good", "x", "invalid_offset"),
            ("good", "4", "offset_beyond_tail"),
            ("good", "0000000000000099_0000000000000000", "stream_recreated"),
            ("trimmed", "1", "offset_trimmed"),
            ("json", "2", "offset_inside_message"),
            ("deleted", "now", "stream_not_found"),
        ];
        let items: Vec<_> =
            cases.iter().map(|&(name, offset, _)| (name, offset)).chain([("good", "1")]).collect();
        let (mut reply, mut records) =
            (open_tails(&client, "", &items).await, vec![ItemRecord::default(); items.len()]);
        read_until(&mut reply, &mut records, have_all_started).await;
        assert_eq!(client.send("DELETE", "deleted", &[], "").await.get_status(), 204);
        client.append_bytes("good", &[TEXT, CLOSED], "d").await;
        read_to_end(reply, &mut records).await;
        for (record, (_, _, expected_code)) in records.iter().zip(cases) {
            assert_eq!((record.get_problem_code(), record.bytes.len()), (expected_code, 0));
        }
        assert_eq!(records[cases.len()].bytes, b"bcd");
        wait_until(|| server.gateway.get_metrics().budgets.get_tail_count() == 0).await;
    });
}

#[test]
fn refuse_malformed_requests_and_accept_usual_variants() {
    run_test(async |server| {
        let (client, line) = (server.create_http1_client(), build_body(&[("s", "0")]));
        client.create_stream("s", &[TEXT, CLOSED], "ab").await;
        for target in [
            "/v1/read",
            "/v1/read?live=long-poll",
            "/v1/read?live=sse&encoding=x",
            "/v1/read?live=sse&heartbeat=0",
            "/v1/read?live=sse&offset=-1",
            "/v1/read?live=sse&tail_messages=1",
            "/v1/read?live=sse&tail_bytes=1",
            "/v1/read?live=sse&before=1",
            "/v1/read?live=sse&max_bytes=1",
        ] {
            client.send("POST", target, &[], &line).await.assert_problem(400, "invalid_query").await;
        }
        let long_line = build_body(&[(&"s".repeat(9000), "0")]);
        for body in [
            "",
            " \n",
            "{",
            r#"["s","0"]"#,
            r#"{"stream":"s"}"#,
            r#"{"stream":"s","offset":0,"x":1}"#,
            r#"{"stream":"s","offset":0,"partial_bytes":-1}"#,
            &long_line,
        ] {
            client.send("POST", PATH, &[], body).await.assert_problem(400, "invalid_batch").await;
        }
        client.send("POST", PATH, &[], line.repeat(1001)).await.assert_problem(413, "body_too_large").await;

        let body = "\u{feff}{\"stream\":\"s\",\"offset\":-1}\r\n\r\n{\"offset\":1,\"stream\":\"\\u0073\"}";
        let mut records = vec![ItemRecord::default(); 2];
        read_to_end(client.send("POST", "/v1/read/?live=sse", &[], body).await, &mut records).await;
        assert_eq!([&records[0].bytes[..], &records[1].bytes], [&b"ab"[..], b"b"]);
    });
}

#[test]
fn apply_origin_scopes_and_expiry_of_the_token() {
    let key_file = rotate_keys(None, 0).unwrap();
    let parse_keys = || KeySet::parse(key_file.as_bytes()).unwrap();
    let keys = parse_keys();
    let sign_token = |prefix: &str, actions, expiry_seconds| {
        keys.sign_token(vec![Scope { selector: Selector::Prefix(prefix.into()), actions }], expiry_seconds)
            .unwrap()
    };
    let writer_token = sign_token("", vec![Action::Write], u32::MAX.into());
    let mut config = GatewayConfig { sse_rotation_interval: None, ..GatewayConfig::default() };
    config.access.keys = Some(SharedKeys::new(parse_keys()));
    config.access.allowed_origins = "http://page".parse().unwrap();
    run_test_with_config(config, async |server| {
        let client = server.create_http1_client();
        for name in ["mine/s", "other/s"] {
            client.create_stream(&format!("{name}?token={writer_token}"), &[TEXT], name).await;
        }
        let body = build_body(&[("mine/s", "-1"), ("other/s", "-1"), ("other/missing", "-1")]);
        client.send("POST", PATH, &[], &body).await.assert_problem(401, "token_missing").await;
        let expiry_time = SystemTime::now() + Duration::from_secs(5);
        let token = sign_token(
            "mine/",
            vec![Action::Read],
            expiry_time.duration_since(UNIX_EPOCH).unwrap().as_secs(),
        );
        let headers = [("authorization", &*format!("Bearer {token}")), ("origin", "http://page")];
        let reply = client.send("POST", PATH, &headers, &body).await;
        assert_eq!(reply.get_header("access-control-allow-origin"), Some("http://page"));
        let mut records = vec![ItemRecord::default(); 3];
        read_to_end(reply, &mut records).await;
        assert_eq!(records[0].bytes, b"mine/s");
        assert_eq!([records[1].get_problem_code(), records[2].get_problem_code()], ["token_insufficient"; 2]);
        assert!(
            SystemTime::now() + Duration::from_secs(2) > expiry_time,
            "the response ended before its token"
        );
    });
}

#[test]
fn deliver_live_events_beside_items_that_wait_for_their_pages() {
    run_test(async |server| {
        let (client, large_message) = (server.create_http1_client(), json!(generate_text(600_000)));
        client.create_stream("cold", &[JSON], json!([1, large_message]).to_string()).await;
        for name in ["live", "unreachable"] {
            client.create_stream(name, &[TEXT], "").await;
        }
        server.set_reply_delay(|request| match request {
            Request::Read(read) if read.name.as_str() == "unreachable" => Duration::from_secs(3600),
            Request::Read(read) if read.name.as_str() == "cold" && read.start != ReadStart::Beginning => {
                Duration::from_secs(3600)
            }
            _ => Duration::ZERO,
        });
        let items = [("unreachable", "-1"), ("cold", "-1"), ("live", "-1")];
        let (mut reply, mut records) =
            (open_tails(&client, "", &items).await, vec![ItemRecord::default(); 3]);
        read_until(&mut reply, &mut records, |records| records[1].bytes.len() > 250_000).await;
        client.append_bytes("live", &[TEXT], "new").await;
        read_until(&mut reply, &mut records, |records| records[2].bytes == b"new").await;
        assert!(records[0].last_event.is_null());
        assert_eq!(
            (&records[1].last_event["partial"], &records[1].messages[..]),
            (&json!(true), &[json!(1)][..])
        );
        wait_until(|| server.is_reported_as_delayed("unreachable")).await;
    });
}

#[test]
fn end_item_whose_later_page_fails() {
    run_test(async |server| {
        let (client, text) = (server.create_http1_client(), generate_text(600_000));
        client.create_stream("s", &[TEXT], &text).await;
        server.set_read_filter(|result| match result {
            Ok(page) if page.offset.0 > 0 && !page.data.is_empty() => Err(StreamError::NotFound),
            result => result,
        });
        let mut records = [ItemRecord::default()];
        read_to_end(open_tails(&client, "", &[("s", "-1")]).await, &mut records).await;
        assert_eq!(records[0].get_problem_code(), "stream_not_found");
        assert!(!records[0].bytes.is_empty() && text.as_bytes().starts_with(&records[0].bytes));
    });
}

#[test]
fn resume_a_message_after_any_number_of_its_bytes() {
    run_test(async |server| {
        let client = server.create_http1_client();
        client.create_stream("s", &[JSON, CLOSED], r#"[1,"abc",2]"#).await;
        client.create_stream("text", &[TEXT], "abc").await;
        let read_item = async |stream: &str, offset: &str, partial_bytes: usize| {
            let body = json!({"stream": stream, "offset": offset, "partial_bytes": partial_bytes});
            let mut reply = client.send("POST", PATH, &[], body.to_string()).await;
            let mut records = [ItemRecord::default()];
            read_until(&mut reply, &mut records, have_all_started).await;
            let first_event = records[0].last_event.clone();
            read_to_end(reply, &mut records).await;
            (first_event, records[0].clone())
        };
        let array = br#"["abc",2]"#;
        for partial_bytes in 1..array.len() {
            let (first_event, record) = read_item("s", "2", partial_bytes).await;
            assert_eq!((&first_event["partial"], first_event.get("next_offset")), (&json!(true), None));
            assert_eq!(first_event["content_type"], JSON.1);
            assert_eq!((&record.bytes[..], record.get_next_offset()), (&array[partial_bytes..], 10));
        }
        for (stream, offset, partial_bytes, expected_code) in [
            ("s", "2", array.len(), "offset_beyond_tail"),
            ("s", "-1", 1, "invalid_offset"),
            ("s", "now", 1, "invalid_offset"),
            ("text", "0", 1, "invalid_offset"),
        ] {
            assert_eq!(read_item(stream, offset, partial_bytes).await.1.get_problem_code(), expected_code);
        }
    });
}

#[test]
fn send_messages_of_up_to_64_kib_whole() {
    run_test(async |server| {
        let client = server.create_http1_client();
        let messages: Vec<_> = [9, 40_000, (64 << 10) - 2]
            .repeat(9)
            .into_iter()
            .map(|length| json!("a".repeat(length)))
            .collect();
        client.create_stream("s", &[JSON, CLOSED], json!(messages).to_string()).await;
        let mut records = [ItemRecord::default()];
        read_to_end(open_tails(&client, "", &[("s", "-1")]).await, &mut records).await;
        assert!(records[0].messages == messages);
    });
}

/// A response stalls with 100 replays, which together exceed the budgets. A live event then overtakes them.
#[test]
fn bound_memory_of_a_stalled_response_and_send_its_live_item_first() {
    let config = GatewayConfig { max_buffered_body_bytes: 2 * MAX_APPEND_BYTES, ..GatewayConfig::default() };
    run_test_with_config(config, async |server| {
        let (client, metrics, text) =
            (server.create_http1_client(), server.gateway.get_metrics(), generate_text(400_000));
        client.create_stream("long", &[TEXT, CLOSED], &text).await;
        client.create_stream("live", &[TEXT], "").await;
        let offsets: Vec<_> =
            (0..100).map(|index| if index < 50 { index } else { 340_000 + index }.to_string()).collect();
        let items: Vec<_> =
            offsets.iter().map(|offset| ("long", &**offset)).chain([("live", "now")]).collect();
        let request = http::Request::post(format!("http://test{PATH}")).body(()).unwrap();
        let (response, mut upload) =
            connect_with_window(&server, 100_000).await.send_request(request, false).unwrap();
        upload.send_data(build_body(&items).into(), true).unwrap();
        let body = response.await.unwrap().into_body();
        wait_until(|| metrics.delivered_bytes.get_value() > 50_000).await;
        wait_until(|| server.router.get_stats().open_tail_count == items.len()).await;
        client.append_bytes("live", &[TEXT, CLOSED], "new").await;
        assert!(metrics.budgets.get_backlog_bytes() < 200_000, "{}", metrics.budgets.get_backlog_bytes());

        let (output, mut records) = (read_text(body).await, vec![ItemRecord::default(); items.len()]);
        let live_position = output.find("\"new\"").unwrap();
        assert!(live_position < 300_000, "the live event follows {live_position} bytes");
        output
            .split_terminator("\n\n")
            .filter_map(parse_event)
            .for_each(|event| record_event(&mut records, event));
        for (record, offset) in records.iter().zip(&offsets) {
            assert!(
                record.bytes == text.as_bytes()[offset.parse().unwrap()..],
                "the item at {offset} differs"
            );
        }
        assert_eq!(metrics.evicted_clients.get_value(), 0);
    });
}

#[test]
fn count_each_item_as_a_live_read_and_end_at_a_drain() {
    run_test_with_config(
        GatewayConfig { max_tail_count: 1500, ..GatewayConfig::default() },
        async |server| {
            let (client, items) = (server.create_http1_client(), [("s", "-1"); 1000]);
            client.create_stream("s", &[TEXT], "a").await;
            let (mut reply, mut records) =
                (open_tails(&client, "&heartbeat=1", &items).await, vec![ItemRecord::default(); 1000]);
            client.send("POST", PATH, &[], build_body(&items)).await.assert_problem(503, "overloaded").await;
            client.append_bytes("s", &[TEXT], "b").await;
            read_until(&mut reply, &mut records, |records| {
                records.iter().all(|record| record.bytes == b"ab")
            })
            .await;
            assert_eq!(reply.read_event().await.as_deref(), Some(":"));
            server.gateway.begin_drain();
            assert_eq!(read_next_event(&mut reply).await, None);
            wait_until(|| server.gateway.get_metrics().budgets.get_tail_count() == 0).await;
        },
    );
}

#[test]
fn release_tails_as_soon_as_an_http1_client_has_gone() {
    let sse_heartbeat_interval = Duration::from_secs(3600);
    let config =
        GatewayConfig { sse_heartbeat_interval, sse_rotation_interval: None, ..GatewayConfig::default() };
    run_test_with_config(config, async |server| {
        let (metrics, body) = (server.gateway.get_metrics(), build_body(&[("s", "now")]));
        server.create_http1_client().create_stream("s", &[TEXT], "").await;
        let head = format!("POST {PATH} HTTP/1.1\r\nhost: test\r\ncontent-length: {}\r\n\r\n", body.len());
        let mut socket = server.send_raw(head + &body).await;
        wait_until(|| server.router.get_stats().open_tail_count == 1).await;
        // Closing a socket that has no unread bytes looks the same to the server.
        socket.shutdown().await.unwrap();
        wait_until(|| metrics.budgets.get_tail_count() == 0).await;
    });
}
