//! Catch-up reads.

use tailwater_types::{OffsetToken, Operation, StreamName, StreamOffset, Unavailability};

use crate::client::{CLOSED, Client, JSON, TEXT};
use crate::server::{ReadLimits, run_test};

/// Follows `Stream-Next-Offset` to the tail, and returns each response's body.
async fn read_all_responses(client: &Client, name: &str) -> Vec<bytes::Bytes> {
    let (mut offset, mut bodies) = (0, Vec::new());
    loop {
        let reply = client.send_get(&format!("{name}?offset={offset}&paged=true")).await;
        let is_up_to_date = reply.get_header("stream-up-to-date").is_some();
        assert_eq!(reply.get_header("stream-closed").is_some(), is_up_to_date);
        offset = reply.get_next_offset();
        bodies.push(reply.read_body().await);
        if is_up_to_date {
            return bodies;
        }
    }
}

#[test]
fn end_large_text_responses_between_characters() {
    run_test(async |server| {
        let client = server.create_http1_client();
        let text: String = (0..6 << 20).map(|index| char::from_u32(0x4e00 + index % 9973).unwrap()).collect();
        client.create_stream("s", &[TEXT], "").await;
        for part in text.as_bytes().chunks(8 << 20) {
            client.append_bytes("s", &[TEXT], part).await;
        }
        client.append_bytes("s", &[CLOSED], "").await;
        let bodies = read_all_responses(&client, "s").await;
        assert_eq!(bodies.len(), 2);
        assert!(bodies.iter().map(|body| str::from_utf8(body).unwrap()).collect::<String>() == text);
    });
}

#[test]
fn end_large_json_responses_between_messages() {
    run_test(async |server| {
        let client = server.create_http2_client().await;
        let messages = ["a", "b", "c", "d", "e"].map(|letter| letter.repeat(5 << 20));
        client.create_stream("s", &[JSON], "").await;
        for message in &messages {
            client.append_bytes("s", &[JSON], format!("\"{message}\"")).await;
        }
        client.append_bytes("s", &[CLOSED], "").await;
        let bodies = read_all_responses(&client, "s").await;
        let arrays: Vec<Vec<String>> =
            bodies.iter().map(|body| serde_json::from_slice(body).unwrap()).collect();
        assert_eq!(arrays.len(), 2);
        assert!(arrays.concat() == messages);

        // The official clients send only one request if `live` is false.
        let reply = client.send_get("s?offset=-1").await;
        assert!(reply.get_header("stream-up-to-date").is_some());
        assert!(serde_json::from_slice::<Vec<String>>(&reply.read_body().await).unwrap() == messages);
    });
}

#[test]
fn refuse_offset_inside_json_message_in_every_mode() {
    run_test(async |server| {
        let client = server.create_http1_client();
        client.create_stream("s", &[JSON], "[123, 456]").await;
        assert_eq!(client.send_get("s?offset=4").await.read_body().await, "[456]");
        for mode in ["", "&live=long-poll", "&live=sse"] {
            client
                .send_get(&format!("s?offset=2{mode}"))
                .await
                .assert_problem(400, "offset_inside_message")
                .await;
        }
    });
}

#[test]
fn change_entity_tag_on_closure_and_recreation() {
    run_test(async |server| {
        let client = server.create_http1_client();
        client.create_stream("s", &[TEXT], "old").await;
        let first = client.send_get("s").await;
        let tags = format!("\"other\", W/{}", first.get_header("etag").unwrap());
        let revalidate = async || client.send("GET", "s", &[("if-none-match", &tags)], "").await.get_status();
        assert_eq!(revalidate().await, 304);
        client.append_bytes("s", &[CLOSED], "").await;
        assert_eq!(revalidate().await, 200);

        client.send("DELETE", "s", &[], "").await;
        client.create_stream("s", &[TEXT], "new").await;
        assert_eq!(revalidate().await, 200);
        let target = format!("s?offset={}", first.get_header("stream-next-offset").unwrap());
        client.send_get(&target).await.assert_problem(410, "stream_recreated").await;
    });
}

#[test]
fn abort_response_when_later_page_fails() {
    run_test(async |server| {
        let client = server.create_http2_client().await;
        client.create_stream("s", &[TEXT], vec![b'x'; 8 << 20]).await;
        let reply = client.send_get("s").await;
        server.refusal.set(Some(Unavailability::StorageCorrupt));
        assert!(reply.try_read_body().await.is_err());
        client.send_get("s").await.assert_problem(500, "storage_corrupt").await;
    });
}

#[test]
fn keep_order_when_pages_ahead_are_short_or_refused() {
    run_test(async |server| {
        let client = server.create_http2_client().await;
        let content: Vec<u8> =
            (0..700_000).flat_map(|number| format!("{number:09}\n").into_bytes()).collect();
        client.create_stream("s", &[TEXT], &content).await;
        for (max_page_bytes, max_concurrent_count) in
            [(Some(300_001), None), (None, Some(1)), (Some(700_001), Some(1))]
        {
            server.read_limits.set(ReadLimits { max_page_bytes, max_concurrent_count });
            let body = client.send_get("s").await.read_body().await;
            assert!(body == content, "page limit {max_page_bytes:?}, concurrency {max_concurrent_count:?}");
        }
    });
}

#[test]
fn match_entity_tag_after_trim_but_send_changed_body() {
    run_test(async |server| {
        let client = server.create_http1_client();
        client.create_stream("s", &[TEXT], "abcd").await;
        let head = client.send("HEAD", "s", &[], "").await;
        let tag = head.get_header("etag").unwrap();
        let tail = OffsetToken::parse(head.get_header("stream-next-offset").unwrap()).unwrap();
        let trim = Operation::Trim(OffsetToken { offset: StreamOffset(2), ..tail });
        server.router.submit_write(StreamName::parse("s").unwrap(), trim).await.unwrap();
        for method in ["HEAD", "GET"] {
            assert_eq!(client.send(method, "s", &[("if-match", tag)], "").await.get_status(), 200);
        }
        assert_eq!(client.send("GET", "s", &[("if-none-match", tag)], "").await.read_body().await, "cd");
    });
}

#[test]
fn report_recreation_for_old_token_beyond_the_new_tail() {
    run_test(async |server| {
        let client = server.create_http1_client();
        let old_stream = client.send("PUT", "s", &[TEXT], "first incarnation").await;
        let token = old_stream.get_header("stream-next-offset").unwrap();
        client.send("DELETE", "s", &[], "").await;
        client.create_stream("s", &[TEXT], "x").await;
        let trim = client.send("POST", &format!("/v1/trim/s?offset={token}"), &[], "").await;
        trim.assert_problem(410, "stream_recreated").await;
        let fork_headers = [("stream-forked-from", "/v1/stream/s"), ("stream-fork-offset", token)];
        client.send("PUT", "fork", &fork_headers, "").await.assert_problem(410, "stream_recreated").await;
    });
}
