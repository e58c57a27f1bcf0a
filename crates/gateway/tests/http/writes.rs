//! Create, append, close and delete.

use tailwater_types::{ForkStep, Incarnation, Operation, StreamId, StreamName, Unavailability};

use crate::client::{CLOSED, Client, Headers, JSON, Reply, TEXT};
use crate::server::{TestServer, run_test};

async fn send_as_producer(client: &Client, epoch: &str, sequence: &str, body: &str) -> Reply {
    let headers = [TEXT, ("producer-id", "p"), ("producer-epoch", epoch), ("producer-seq", sequence)];
    client.send("POST", "s", &headers, body).await
}

/// A forced recovery of a fork's group can leave its pin behind.
#[test]
fn create_name_that_only_lost_forks_hold() {
    run_test(async |server| {
        let client = server.create_http1_client();
        client.create_stream("other", &[TEXT], "").await;
        for headers in [TEXT, ("stream-forked-from", "/v1/stream/other")] {
            client.create_stream("s", &[TEXT], "a").await;
            client.create_stream("child", &[("stream-forked-from", "/v1/stream/s")], "").await;
            client.create_stream("live", &[("stream-forked-from", "/v1/stream/child")], "").await;
            // One lost fork's name is free, and the other's has another stream.
            for (source, fork) in [("s", "lost"), ("child", "other")] {
                let [source, name] = [source, fork].map(|name| StreamName::parse(name).unwrap());
                let source_id = server.router.inspect_stream(&source).await.unwrap().info.stream_id;
                let fork = Incarnation { name, stream_id: StreamId(source_id.0 + 1000) };
                let pin = Operation::Fork(Box::new(ForkStep::Pin { source_id, fork, fence: 0 }));
                server.router.submit_write(source, pin).await.unwrap();
            }
            for name in ["s", "child", "live"] {
                let reply = client.send("PUT", "s", &[headers], "").await;
                if name != "s" {
                    reply.assert_problem(409, "held_by_forks").await;
                }
                assert_eq!(client.send("DELETE", name, &[], "").await.get_status(), 204);
            }
            assert_eq!(client.send("PUT", "s", &[headers], "").await.get_status(), 201);
            client.send_get("child").await.assert_problem(404, "stream_not_found").await;
            assert_eq!(client.send_get("other").await.get_status(), 200);
            assert_eq!(client.send("DELETE", "s", &[], "").await.get_status(), 204);
        }
    });
}

#[test]
fn run_stream_lifecycle_on_both_http_versions() {
    run_test(async |server| {
        for client in [server.create_http1_client(), server.create_http2_client().await] {
            let created = client.send("PUT", "a/b%20c", &[TEXT, ("stream-ttl", "60")], "ab").await;
            assert_eq!((created.get_status(), created.get_next_offset()), (201, 2));
            assert_eq!(created.get_header("location"), Some("http://test/v1/stream/a/b%20c"));
            client
                .send("PUT", "a/b%20c", &[JSON], "")
                .await
                .assert_problem(409, "configuration_mismatch")
                .await;
            client.append_bytes("a%2Fb%20c/", &[TEXT, ("stream-closed", "yes")], "cd").await;
            client
                .append_bytes(
                    "a/b%20c",
                    &[CLOSED, ("stream-close-reason", "cancelled"), ("content-type", "?")],
                    "",
                )
                .await;

            let head = client.send("HEAD", "a/b%20c", &[], "").await;
            assert_eq!((head.get_next_offset(), head.get_header("stream-ttl")), (4, Some("60")));
            assert_eq!(head.get_header("stream-close-reason"), Some("cancelled"));
            assert_eq!(client.send_get("a/b%20c").await.read_body().await, "abcd");

            assert_eq!(client.send("DELETE", "a/b%20c", &[], "").await.get_status(), 204);
            client.send_get("a/b%20c").await.assert_problem(404, "stream_not_found").await;
        }
    });
}

#[test]
fn answer_producers_by_sequence_and_epoch() {
    run_test(async |server| {
        let client = server.create_http1_client();
        client.create_stream("s", &[TEXT], "").await;
        assert_eq!(send_as_producer(&client, "1", "0", "ab").await.get_status(), 200);
        assert_eq!(send_as_producer(&client, "1", "1", "cde").await.get_next_offset(), 5);

        let duplicate = send_as_producer(&client, "1", "0", "ab").await;
        assert_eq!((duplicate.get_status(), duplicate.get_next_offset()), (204, 2));
        assert_eq!(duplicate.get_header("producer-seq"), Some("1"));

        let gap = send_as_producer(&client, "1", "5", "x").await;
        assert_eq!(gap.get_header("producer-expected-seq"), Some("2"));
        assert_eq!(gap.get_header("producer-received-seq"), Some("5"));
        let fenced = send_as_producer(&client, "0", "0", "x").await;
        assert_eq!((fenced.get_status(), fenced.get_header("producer-epoch")), (403, Some("1")));

        client.append_bytes("s", &[CLOSED], "").await;
        let closed = send_as_producer(&client, "1", "7", "x").await;
        assert_eq!((closed.get_header("stream-closed"), closed.get_next_offset()), (Some("true"), 5));
        assert_eq!(closed.get_header("producer-expected-seq"), Some("7"));
        closed.assert_problem(409, "stream_closed").await;
    });
}

#[test]
fn reject_malformed_requests_without_storing() {
    run_test(async |server| {
        let client = server.create_http2_client().await;
        client.create_stream("s", &[JSON], "").await;
        let long_value = "x".repeat(1025);
        let cases: &[(&str, &str, Headers, &str, u16, &str)] = &[
            ("POST", "s", &[JSON], "", 400, "empty_append"),
            ("POST", "s", &[JSON], "[]", 400, "empty_append"),
            ("POST", "s", &[JSON], "[1,", 400, "invalid_json"),
            ("POST", "s", &[JSON, ("content-encoding", "gzip")], "1", 415, "unsupported_encoding"),
            ("PUT", "t", &[("content-encoding", "identity, BR")], "1", 415, "unsupported_encoding"),
            ("POST", "/v1/batch", &[("content-encoding", "gzip")], "1", 415, "unsupported_encoding"),
            ("PUT", "t", &[("content-range", "bytes 5-5/6")], "1", 400, "invalid_header"),
            ("POST", "s", &[], "1", 400, "invalid_header"),
            ("POST", "s", &[TEXT], "1", 409, "content_type_mismatch"),
            ("POST", "s", &[JSON, TEXT], "1", 400, "invalid_header"),
            ("POST", "s", &[JSON, ("producer-id", "p")], "1", 400, "invalid_header"),
            ("POST", "s", &[JSON, ("stream-seq", &long_value)], "1", 400, "invalid_header"),
            ("POST", "s", &[CLOSED, ("stream-close-reason", "x")], "", 400, "invalid_header"),
            ("PUT", "t", &[("stream-ttl", "060")], "", 400, "invalid_header"),
            ("PUT", "t", &[("stream-ttl", "18446744073709551615")], "", 400, "invalid_header"),
            ("PUT", "t", &[("stream-expires-at", "2030-01-01")], "", 400, "invalid_header"),
            ("PUT", "t", &[("content-type", "text")], "", 400, "invalid_header"),
            ("PUT", "t", &[("stream-forked-from", "s")], "", 400, "invalid_header"),
            ("PUT", &long_value, &[], "", 400, "invalid_name"),
            ("PUT", "a%0Ab", &[], "", 400, "invalid_name"),
            ("PUT", "%FF", &[], "", 400, "invalid_name"),
            ("PUT", "", &[], "", 400, "invalid_name"),
            ("PROPFIND", "s", &[], "", 405, "method_not_allowed"),
            ("GET", "s?offset=", &[], "", 400, "invalid_offset"),
            ("GET", "s?offset=0&offset=1", &[], "", 400, "invalid_query"),
            ("GET", "s?live=sse", &[], "", 400, "invalid_query"),
            ("GET", "s?offset=1", &[], "", 400, "offset_beyond_tail"),
            ("GET", "/unknown", &[], "", 404, "path_not_found"),
        ];
        for &(method, target, headers, body, status, code) in cases {
            client.send(method, target, headers, body).await.assert_problem(status, code).await;
        }
        assert_eq!(client.send_get("s").await.read_body().await, "[]");
        assert_eq!(client.send_get("t").await.get_status(), 404);
        assert_eq!(client.send("POST", "/echo", &[], "body").await.read_body().await, "body");
    });
}

#[test]
fn report_refusal_as_retryable() {
    run_test(async |server| {
        let client = server.create_http1_client();
        client.create_stream("s", &[TEXT], "").await;
        server.refusal.set(Some(Unavailability::HotBudgetExhausted));
        let reply = client.send("POST", "s", &[TEXT], "x").await;
        assert_eq!(reply.get_header("retry-after"), Some("1"));
        reply.assert_problem(503, "hot_budget_exhausted").await;
    });
}

#[test]
fn serve_the_same_stream_under_the_plural_path() {
    run_test(async |server| {
        let client = server.create_http1_client();
        client.create_stream("/v1/streams/s", &[TEXT], "a").await;
        client.append_bytes("s", &[TEXT, ("content-encoding", "Identity")], "b").await;
        assert_eq!(client.send_get("/v1/streams/s").await.read_body().await, "ab");
    });
}

#[test]
fn accept_keep_alive_only_by_itself_and_on_open_stream() {
    const KEEP_ALIVE: (&str, &str) = ("stream-keep-alive", "true");
    run_test(async |server| {
        let client = server.create_http1_client();
        client.send("POST", "s", &[KEEP_ALIVE], "").await.assert_problem(404, "stream_not_found").await;
        client.create_stream("s", &[TEXT], "a").await;
        assert_eq!(client.send("POST", "s", &[KEEP_ALIVE], "").await.get_status(), 204);
        let item = r#"{"stream":"s","length":0,"stream-keep-alive":true}"#;
        let result_line = client.send("POST", "/v1/batch", &[], item).await.read_body().await;
        assert!(result_line.starts_with(br#"{"index":0,"status":204,"#), "{result_line:?}");
        let close = ("stream-closed", "true");
        for (header, body) in [(TEXT, "b"), (close, ""), (("stream-seq", "1"), "")] {
            client
                .send("POST", "s", &[KEEP_ALIVE, header], body)
                .await
                .assert_problem(400, "invalid_header")
                .await;
        }
        assert_eq!(client.send("POST", "s", &[close], "").await.get_status(), 204);
        client.send("POST", "s", &[KEEP_ALIVE], "").await.assert_problem(409, "stream_closed").await;
        assert_eq!(client.send_get("s").await.read_body().await, "a");
    });
}

#[test]
fn let_new_epoch_retry_appends_that_overtook_its_first_one() {
    run_test(async |server| {
        let client = server.create_http1_client();
        client.create_stream("s", &[TEXT], "").await;
        let send_append = async |epoch, sequence, body: &'static str| {
            let headers = [TEXT, ("producer-id", "p"), ("producer-epoch", epoch), ("producer-seq", sequence)];
            client.send("POST", "s", &headers, body).await
        };
        assert_eq!(send_append("0", "0", "a").await.get_status(), 200);
        for sequence in ["1", "4"] {
            let reply = send_append("1", sequence, "c").await;
            assert_eq!(reply.get_header("producer-expected-seq"), Some("0"));
            reply.assert_problem(409, "producer_seq_gap").await;
        }
        send_append("1", "5", "c").await.assert_problem(400, "epoch_must_start_at_zero").await;
        assert_eq!(send_append("1", "0", "b").await.get_status(), 200);
        assert_eq!(send_append("1", "1", "c").await.get_status(), 200);
        // The retry of a stored append is fenced too.
        send_append("0", "0", "a").await.assert_problem(403, "stale_epoch").await;
        assert_eq!(client.send_get("s").await.read_body().await, "abc");
    });
}

/// Creates `fork` after the second message of `s`, and trims the first message of each of `trimmed_names`.
/// Returns the statuses of the same `PUT` with the sub-offsets 2, 1 and 3.
async fn repeat_json_fork_after_trim(server: &TestServer, trimmed_names: &[&str]) -> Vec<u16> {
    let client = server.create_http1_client();
    let build_headers = |sub_offset| {
        [
            ("stream-forked-from", "/v1/stream/s"),
            ("stream-fork-offset", "0"),
            ("stream-fork-sub-offset", sub_offset),
        ]
    };
    client.create_stream("s", &[JSON], "[1,2,3]").await;
    client.create_stream("fork", &build_headers("2"), "").await;
    client.append_bytes("fork", &[JSON], "3").await;
    for name in trimmed_names {
        assert!(client.send("POST", &format!("/v1/trim/{name}?offset=2"), &[], "").await.get_status() < 300);
    }
    client.send("PUT", "new", &build_headers("2"), "").await.assert_problem(410, "offset_trimmed").await;
    let mut statuses = Vec::new();
    for sub_offset in ["2", "1", "3"] {
        statuses.push(client.send("PUT", "fork", &build_headers(sub_offset), "").await.get_status());
    }
    statuses
}

#[test]
fn confirm_equal_json_fork_whose_source_is_trimmed() {
    run_test(async |server| assert_eq!(repeat_json_fork_after_trim(&server, &["s"]).await, [200, 409, 409]));
}

#[test]
fn confirm_equal_json_fork_that_is_trimmed_like_its_source() {
    run_test(async |server| {
        assert_eq!(repeat_json_fork_after_trim(&server, &["s", "fork"]).await, [200, 410, 410]);
    });
}

#[test]
fn report_an_expiry_after_the_year_9999_as_the_last_rfc_3339_time() {
    run_test(async |server| {
        let client = server.create_http1_client();
        client.create_stream("s", &[TEXT, ("stream-expires-at", "9999-12-31T23:59:59-23:00")], "").await;
        let reply = client.send("HEAD", "s", &[], "").await;
        assert_eq!(reply.get_header("stream-expires-at"), Some("9999-12-31T23:59:59.999Z"));
    });
}
