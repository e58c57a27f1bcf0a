//! `POST /v1/batch`.

use std::time::{Duration, Instant};

use serde_json::{Value, json};
use tailwater_gateway::GatewayConfig;
use tailwater_types::limits::{MAX_APPEND_BYTES, MAX_BATCH_ITEM_COUNT};
use tailwater_types::{Append, Bytes, Operation, Request, StreamName, Unavailability};

use crate::backpressure::start_http2;
use crate::client::{Client, JSON, TEXT, connect_in_memory};
use crate::server::{run_test, run_test_with_config, wait_until};

fn encode_item(stream: &str, sequence: u64, data: &str, extra_fields: Value) -> String {
    let mut line = json!({
        "stream": stream, "length": data.len(), "content-type": "text/plain",
        "producer-id": "p", "producer-epoch": 0, "producer-seq": sequence,
    });
    line.as_object_mut().unwrap().extend(extra_fields.as_object().cloned().unwrap_or_default());
    format!("{line}\n{data}")
}

/// Returns the results by index.
async fn send_batch(client: &Client, items: &[String]) -> Vec<Value> {
    let reply = client.send("POST", "/v1/batch", &[], items.join("\r\n")).await;
    assert_eq!((reply.get_status(), reply.get_header("content-type")), (200, Some("application/x-ndjson")));
    let body = reply.read_body().await;
    let mut results: Vec<Value> =
        str::from_utf8(&body).unwrap().lines().map(|line| line.parse().unwrap()).collect();
    results.sort_by_key(|result| result["index"].as_u64());
    assert!(results.iter().map(|result| result["index"].as_u64().unwrap()).eq(0..items.len() as u64));
    results
}

fn summarize_result(result: &Value) -> String {
    let offset = result["stream-next-offset"].as_str().map(|token| token[17..].trim_start_matches('0'));
    format!("{} {}", result["status"], result["problem"]["code"].as_str().or(offset).unwrap())
}

#[test]
fn return_one_result_for_each_item() {
    run_test(async |server| {
        let client = server.create_http2_client().await;
        client.create_stream("a%20%25", &[TEXT], "").await;
        client.create_stream("json", &[JSON], "").await;
        let items = [
            encode_item("a %", 0, " x\n", Value::Null),
            encode_item("missing", 0, "x", Value::Null),
            encode_item("a %", 1, "yz", json!({"producer-seq": "1", "stream-closed": true})),
            encode_item("json", 0, "[1,2]", json!({"content-type": "application/json"})),
            encode_item("json", 1, "x", json!({"producer-id": "a\nb"})),
            encode_item("json", 1, "x", json!({"producer-seq": -1})),
            encode_item("", 0, "x", Value::Null),
            encode_item("a %", 2, "late", Value::Null),
        ];
        let errors = ["404 stream_not_found", "400 invalid_header", "400 invalid_name", "409 stream_closed"];
        // The second round is a retry, over HTTP/1.1.
        for (client, status) in [(&client, 200), (&server.create_http1_client(), 204)] {
            let results = send_batch(client, &items).await;
            let [first, second, third] = [3, 5, 4].map(|offset| format!("{status} {offset}"));
            let expected = [&first, errors[0], &second, &third, errors[1], errors[1], errors[2], errors[3]];
            assert_eq!(results.iter().map(summarize_result).collect::<Vec<_>>(), expected);
            assert_eq!(results[2]["stream-closed"], "true");
        }
        assert_eq!(client.send_get("a%20%25").await.read_body().await, " x\nyz");
        assert_eq!(client.send_get("json").await.read_body().await, "[1,2]");

        server.refusal.set(Some(Unavailability::HotBudgetExhausted));
        let results = send_batch(&client, &items[..1]).await;
        assert_eq!((&results[0]["status"], &results[0]["retry-after"]), (&json!(503), &json!("1")));
    });
}

#[test]
fn store_nothing_from_malformed_batch() {
    run_test(async |server| {
        let client = server.create_http1_client();
        client.create_stream("s", &[TEXT], "").await;
        let valid = encode_item("s", 0, "x", Value::Null);
        for suffix in [
            "surplus".to_owned(),
            format!("[\"s\",1,\"text/plain\"{}]\nx", ",null".repeat(9)),
            encode_item("s", 1, "x", json!({"length": 2})),
            encode_item("s", 1, "x", json!({"producer_id": "q"})),
        ] {
            let reply = client.send("POST", "/v1/batch", &[], format!("{valid}{suffix}")).await;
            reply.assert_problem(400, "invalid_batch").await;
        }
        client.send("POST", "/v1/batch", &[], "").await.assert_problem(400, "invalid_batch").await;
        let too_many = valid.repeat(MAX_BATCH_ITEM_COUNT + 1);
        client.send("POST", "/v1/batch", &[], too_many).await.assert_problem(413, "body_too_large").await;
        assert_eq!(client.send_get("s").await.get_next_offset(), 0);

        let items: Vec<_> =
            (0..MAX_BATCH_ITEM_COUNT as u64).map(|index| encode_item("s", index, "x", Value::Null)).collect();
        assert_eq!(summarize_result(send_batch(&client, &items).await.last().unwrap()), "200 1000");
    });
}

#[test]
fn delay_every_refusal_for_overload() {
    run_test(async |server| {
        let client = server.create_http2_client().await;
        let assert_delayed = async |request: std::pin::Pin<&mut dyn Future<Output = ()>>| {
            let start_time = Instant::now();
            request.await;
            assert!(start_time.elapsed() >= Duration::from_millis(200));
        };
        let append =
            async || client.send("POST", "s", &[TEXT], "x").await.assert_problem(503, "overloaded").await;
        server.refusal.set(Some(Unavailability::GroupOverloaded));
        assert_delayed(std::pin::pin!(append())).await;

        // These writes are never polled, so they keep the router's memory.
        let data = Bytes::from(vec![0; 8 << 20]);
        let operation = Operation::Append(Append {
            media_type: None,
            data,
            producer: None,
            stream_sequence: None,
            close: None,
        });
        let submit_write = |_| server.router.submit_write(StreamName::parse("s").unwrap(), operation.clone());
        let _writes: Vec<_> = (0..22).map(submit_write).collect();
        assert_delayed(std::pin::pin!(append())).await;
        assert_delayed(std::pin::pin!(async {
            let results = send_batch(&client, &[encode_item("s", 0, "x", Value::Null)]).await;
            assert_eq!(summarize_result(&results[0]), "503 overloaded");
        }))
        .await;
        assert_eq!(server.gateway.get_metrics().shed_writes.get_value(), 2);
    });
}

#[test]
fn serve_batches_beside_others_with_unread_results_or_an_unanswered_item() {
    for first_name in ["missing", "unanswered"] {
        let config = GatewayConfig { max_buffered_body_bytes: 2 * MAX_APPEND_BYTES, ..Default::default() };
        run_test_with_config(config, async |server| {
            server.set_reply_delay(|request| match request {
                Request::Write(command) if command.name.as_str() == "unanswered" => Duration::from_secs(60),
                _ => Duration::ZERO,
            });
            let build_item =
                |name| format!("{}\nx", json!({"stream": name, "length": 1, "content-type": "text/plain"}));
            let mut items = vec![build_item("missing"); MAX_BATCH_ITEM_COUNT];
            items[0] = build_item(first_name);
            let (stalled_client, mut unread_replies) = (server.create_http2_client().await, Vec::new());
            for _ in 0..120 {
                unread_replies.push(stalled_client.send("POST", "/v1/batch", &[], items.concat()).await);
            }
            assert_eq!(send_batch(&server.create_http1_client(), &items[1..]).await.len(), items.len() - 1);
        });
    }
}

#[test]
fn repeat_large_items_that_their_leader_defers() {
    // The second batch is submitted in parts.
    for item_count in [1, 12] {
        run_test(async |server| {
            let (client, data) = (server.create_http2_client().await, "x".repeat(100_000));
            let names: Vec<_> = (0..item_count).map(|index| format!("s{index}")).collect();
            for name in &names {
                client.create_stream(name, &[TEXT], "").await;
            }
            let mut items: Vec<_> =
                names.iter().map(|name| encode_item(name, 0, &data, Value::Null)).collect();
            items.push(encode_item("small", 0, "x", Value::Null));
            server.refusal.set(Some(Unavailability::GroupOverloaded));
            let (refusal, mut has_small_item, mut attempt_count) = (server.refusal.clone(), false, 0);
            server.set_reply_delay(move |request| {
                let is_small = matches!(request, Request::Write(command) if command.name.as_str() == "small");
                attempt_count += usize::from(has_small_item);
                has_small_item |= is_small;
                if attempt_count > 3 * item_count {
                    refusal.set(None);
                }
                Duration::ZERO
            });
            let results: Vec<_> = send_batch(&client, &items).await.iter().map(summarize_result).collect();
            assert_eq!(results[..item_count], vec!["200 100000"; item_count]);
            assert_eq!(results[item_count], "503 overloaded");
            for name in &names {
                assert_eq!(client.send_get(name).await.read_body().await, data);
            }
            wait_until(|| server.gateway.get_metrics().budgets.get_request_bytes() == 0).await;
        });
    }
}

#[test]
fn bound_repeated_items_and_end_them_with_their_client() {
    let config = GatewayConfig { max_buffered_body_bytes: 2 * MAX_APPEND_BYTES, ..Default::default() };
    run_test_with_config(config, async |server| {
        server.refusal.set(Some(Unavailability::GroupOverloaded));
        tokio::time::pause();
        let items = encode_item("s", 0, &"x".repeat(100_000), Value::Null).repeat(70);
        // The head waits for the first result, which is that of an item beyond the budget.
        let mut sender = start_http2(connect_in_memory(&server.gateway), 1 << 20).await;
        let request = http::Request::post("http://test/v1/batch").body(()).unwrap();
        let (response, mut body) = sender.send_request(request, false).unwrap();
        body.send_data(items.into(), true).unwrap();
        let _response = response.await.unwrap();
        tokio::time::sleep(Duration::from_secs(1)).await;
        let budgets = &server.gateway.get_metrics().budgets;
        let request_bytes = budgets.get_request_bytes();
        assert!(
            (3 << 20..(4 << 20) + (64 << 10)).contains(&request_bytes),
            "request_bytes is {request_bytes}"
        );
        assert!(server.is_reported_as_delayed("s"));
        body.send_reset(h2::Reason::CANCEL);
        tokio::time::sleep(Duration::from_secs(1)).await;
        assert_eq!(budgets.get_request_bytes(), 0);
    });
}
