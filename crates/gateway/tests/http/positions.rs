//! Every byte of a response comes from the offset at which it is sent.

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use tailwater_types::{Bytes, CloseReason, ReadPage, StreamError, StreamId, StreamOffset};

use crate::backpressure::{connect_with_window, generate_text, open_body, read_text};
use crate::client::{CLOSED, JSON, TEXT};
use crate::server::{ReadLimits, run_test, wait_until};

/// The end of an SSE response's first chunk, and of the first page that it reads ahead.
const FIRST_CHUNK_END: usize = 256 << 10;
const FIRST_PAGE_END: usize = FIRST_CHUNK_END + (1 << 20);

fn list_event_data(events: &str) -> impl Iterator<Item = &str> {
    events.split("event: data\ndata:").skip(1).map(|event| event.lines().next().unwrap())
}

#[test]
fn continue_after_chunk_of_another_reader_while_reading_ahead() {
    run_test(async |server| {
        let (client, metrics) = (server.create_http1_client(), server.gateway.get_metrics());
        // Each number occupies eight bytes of offset, also as a JSON message.
        let text: String = (1_000_000..1_500_000).map(|number| format!("{number},")).collect();
        client.create_stream("text", &[TEXT, CLOSED], &text).await;
        client.create_stream("base64", &[CLOSED], &text).await;
        client.create_stream("json", &[JSON, CLOSED], format!("[{}]", text.trim_end_matches(','))).await;
        let mut sender = connect_with_window(&server, 2 * FIRST_CHUNK_END as u32).await;
        for name in ["text", "base64", "json"] {
            let body = open_body(&mut sender, &format!("{name}?offset=-1&live=sse")).await;
            wait_until(|| metrics.budgets.get_response_bytes() > 2 << 20).await;

            // The second of two concurrent joins fetches its first chunk, which the router then shares.
            let stream_name = tailwater_types::StreamName::parse(name).unwrap();
            let token = tailwater_types::OffsetToken::parse(&FIRST_PAGE_END.to_string()).unwrap();
            let open_tail =
                || server.router.open_tail(stream_name.clone(), tailwater_types::ReadStart::At(token));
            let mut other_tail = tokio::join!(open_tail(), open_tail()).1.unwrap().unwrap();
            std::future::poll_fn(|context| other_tail.poll_next(context)).await;

            let decode_data = |data: &str| match name {
                "base64" => String::from_utf8(BASE64_STANDARD.decode(data).unwrap()).unwrap(),
                "json" => format!("{},", data.trim_matches(['[', ']'])),
                _ => data.to_owned(),
            };
            assert!(
                list_event_data(&read_text(body).await).map(decode_data).collect::<String>() == text,
                "{name}"
            );
        }
    });
}

#[test]
fn end_response_at_page_that_differs_from_the_requested_one() {
    let modifications: [fn(&mut ReadPage); 4] = [
        // A recovery has shortened the stream.
        |page| {
            page.data = Bytes::new();
            (page.info.tail_offset, page.info.close_reason) = (page.offset, Some(CloseReason::Failed));
        },
        |page| (page.data, page.offset) = ("wrong".into(), page.offset + 1),
        |page| (page.data, page.info.stream_id) = ("wrong".into(), StreamId(999)),
        |page| page.data = "wrong".repeat(100_000).into(),
    ];
    for modify_page in modifications {
        run_test(async |server| {
            let (client, text) = (server.create_http1_client(), generate_text(200_000));
            client.create_stream("s", &[TEXT], &text).await;
            server.read_limits.set(ReadLimits { max_page_bytes: Some(100_000), max_concurrent_count: None });
            server.set_read_filter(move |mut result| {
                result.iter_mut().filter(|page| page.offset.0 == 100_000).for_each(modify_page);
                result
            });
            for target in ["s", "s?offset=0&live=long-poll"] {
                assert!(client.send_get(target).await.try_read_body().await.is_err(), "{target}");
            }
            let events = client.send_get("s?offset=0&live=sse").await.read_body().await;
            assert!(list_event_data(str::from_utf8(&events).unwrap()).collect::<String>() == text[..100_000]);
        });
    }
}

#[test]
fn start_at_first_retained_byte_if_trim_commits_while_live_read_opens() {
    run_test(async |server| {
        let client = server.create_http1_client();
        for (mode, length) in [("long-poll", 8), ("long-poll", 100_000), ("sse", 8)] {
            let name = format!("{mode}-{length}");
            client.create_stream(&name, &[TEXT, CLOSED], generate_text(length)).await;
            let mut read_count = 0;
            server.set_read_filter(move |result| {
                let page = result?;
                read_count += 1;
                match read_count {
                    // Like a shared join, which returns only metadata.
                    1 => Ok(ReadPage { data: Bytes::new(), ..page }),
                    2 => Err(StreamError::OffsetTrimmed(page.info.build_token(StreamOffset::ZERO))),
                    _ => Ok(page),
                }
            });
            let reply = client.send_get(&format!("{name}?offset=-1&live={mode}")).await;
            assert_eq!(reply.get_status(), 200, "{name}");
        }
    });
}
