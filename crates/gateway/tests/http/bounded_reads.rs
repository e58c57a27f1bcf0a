//! Reads with `tail_bytes`, `tail_messages`, `before` and `max_bytes`.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;

use rand::{Rng, SeedableRng};
use tailwater_types::{OffsetToken, StreamError};

use crate::client::{CLOSED, Client, JSON, Reply, TEXT};
use crate::server::{ReadLimits, run_test};

const BINARY: (&str, &str) = ("content-type", "application/octet-stream");

fn get_range(reply: &Reply) -> Range<usize> {
    let first = OffsetToken::parse(reply.get_header("stream-first-offset").unwrap()).unwrap();
    first.offset.0 as usize..reply.get_next_offset() as usize
}

async fn read_range(client: &Client, target: &str) -> (Range<usize>, String) {
    let reply = client.send_get(target).await;
    assert_eq!(reply.get_status(), 200, "{target}");
    (get_range(&reply), String::from_utf8_lossy(&reply.read_body().await).into_owned())
}

/// Compares random reads of a trimmed fork of `units` with a model that knows their boundaries.
async fn compare_random_reads(client: &Client, content_type: (&str, &str), units: &[String], seed: u64) {
    let (is_json, mut random) = (content_type == JSON, rand::rngs::StdRng::seed_from_u64(seed));
    let join_units =
        |units: &[String]| if is_json { format!("[{}]", units.join(",")) } else { units.concat() };
    let mut offsets = vec![0];
    units
        .iter()
        .for_each(|unit| offsets.push(offsets[offsets.len() - 1] + unit.len() + usize::from(is_json)));
    let (source, name, trimmed_count) = (format!("source-{seed}"), format!("fork-{seed}"), units.len() / 8);
    let (inherited, own) = units.split_at(units.len() / 2);
    client.create_stream(&source, &[content_type], join_units(inherited)).await;
    client.create_stream(&name, &[("stream-forked-from", &format!("/v1/stream/{source}"))], "").await;
    client.append_bytes(&name, &[content_type], join_units(own)).await;
    let trim =
        client.send("POST", &format!("/v1/trim/{name}?offset={}", offsets[trimmed_count]), &[], "").await;
    assert_eq!(trim.get_status(), 204);

    for _ in 0..150 {
        let has_before = random.random();
        let mut end = if has_before { random.random_range(trimmed_count..=units.len()) } else { units.len() };
        let mut query = if has_before { format!("before={}&", offsets[end]) } else { String::new() };
        let mut draw_count = || {
            let limit = 1 << random.random_range(0..=offsets[units.len()].ilog2() + 1);
            random.random_range(1..=limit)
        };
        let (count, max_bytes) = (draw_count(), draw_count());
        let start = match random.random_range(0..2 + u8::from(is_json)) {
            0 => {
                let start = random.random_range(trimmed_count..=end);
                query += &format!("offset={}", offsets[start]);
                start
            }
            1 => {
                query += &format!("tail_bytes={count}");
                offsets
                    .partition_point(|offset| offset + count < offsets[end])
                    .min(end - 1)
                    .max(trimmed_count)
            }
            _ => {
                query += &format!("tail_messages={}", count % 500);
                end.saturating_sub(count % 500).max(trimmed_count)
            }
        };
        if random.random() || query.starts_with("offset") {
            query += &format!("&max_bytes={max_bytes}");
            let limited_end = offsets.partition_point(|offset| *offset <= offsets[start] + max_bytes) - 1;
            end = end.min(limited_end.max(start + 1));
        }
        let reply = client.send_get(&format!("{name}?{query}")).await;
        assert_eq!(get_range(&reply), offsets[start]..offsets[end], "{name}?{query}");
        assert_eq!(reply.get_header("stream-up-to-date").is_some(), end == units.len(), "{name}?{query}");
        assert_eq!(reply.get_header("stream-start-offset"), trim.get_header("stream-start-offset"));
        assert!(reply.read_body().await == join_units(&units[start..end]), "{name}?{query}");
    }
}

#[test]
fn select_the_same_ranges_as_a_model() {
    run_test(async |server| {
        let (client, mut random) = (server.create_http2_client().await, rand::rngs::StdRng::seed_from_u64(1));
        let mut draw_units = |count, build_unit: fn(usize) -> String| -> Vec<String> {
            (0..count).map(|_| build_unit(random.random_range(0..1 << 20))).collect()
        };
        let streams = [
            (BINARY, draw_units(3000, |number| (number % 10).to_string())),
            (TEXT, draw_units(40, |number| ["a", "é", "€", "😀"][number % 4].to_owned())),
            (TEXT, draw_units(30_000, |number| ["a", "é", "€", "😀"][number % 4].to_owned())),
            (JSON, draw_units(40, |number| (number >> (number % 20)).to_string())),
            (JSON, draw_units(400, |number| format!("\"{}\"", "é".repeat(number >> (5 + number % 16))))),
        ];
        let mut seed = 0;
        for max_page_bytes in [None, Some(7001)] {
            server.read_limits.set(ReadLimits { max_page_bytes, max_concurrent_count: None });
            for (content_type, units) in &streams {
                seed += 1;
                compare_random_reads(&client, *content_type, units, seed).await;
            }
        }
    });
}

#[test]
fn start_after_a_trimmed_character_and_divide_invalid_text() {
    run_test(async |server| {
        let client = server.create_http1_client();
        client.create_stream("s", &[TEXT], "€uro").await;
        client.send("POST", "/v1/trim/s?offset=1", &[], "").await;
        assert_eq!(read_range(&client, "s?tail_bytes=100").await, (3..6, "uro".to_owned()));
        assert_eq!(read_range(&client, "s?tail_bytes=100&before=3").await.0, 3..3);
        client.create_stream("invalid", &[TEXT], [0x80; 20]).await;
        assert_eq!(read_range(&client, "invalid?tail_bytes=2").await.0, 18..20);
        assert_eq!(read_range(&client, "invalid?max_bytes=5").await.0, 0..5);
        for (query, expected_range) in [("tail_bytes=20", 0..20), ("tail_bytes=1&before=3", 0..3)] {
            assert_eq!(read_range(&client, &format!("invalid?{query}")).await.0, expected_range);
        }
        client.create_stream("empty", &[JSON], "").await;
        for query in ["tail_bytes=5", "tail_messages=5", "before=0", "before=now", "max_bytes=1"] {
            assert_eq!(read_range(&client, &format!("empty?{query}")).await, (0..0, "[]".to_owned()));
        }
    });
}

#[test]
fn follow_a_stream_from_its_last_messages() {
    run_test(async |server| {
        let client = server.create_http2_client().await;
        client.create_stream("s", &[JSON], "[1, 22, 333]").await;
        let mut events = client.send_get("s?tail_messages=2&live=sse").await;
        assert!(events.get_header("stream-first-offset").unwrap().ends_with("_0000000000000002"));
        assert_eq!(events.read_frame().await, ("[22,333]".to_owned(), 9));
        client.append_bytes("s", &[JSON], "4").await;
        assert_eq!(events.read_frame().await, ("[4]".to_owned(), 11));
        let mut resumed =
            client.send("GET", "s?tail_messages=3&live=sse", &[("last-event-id", "9")], "").await;
        assert_eq!(resumed.read_frame().await, ("[4]".to_owned(), 11));

        let poll = "s?tail_bytes=10&max_bytes=8&live=long-poll";
        assert_eq!(read_range(&client, poll).await, (2..9, "[22,333]".to_owned()));
        client.append_bytes("s", &[CLOSED], "").await;
        for query in ["tail_messages=0", "offset=11&max_bytes=1"] {
            let reply = client.send_get(&format!("s?{query}&live=long-poll")).await;
            assert_eq!((reply.get_status(), get_range(&reply)), (204, 11..11));
        }
        assert_eq!(client.send_get("s?tail_messages=1").await.get_header("stream-closed"), Some("true"));
        assert_eq!(client.send_get("s?before=9").await.get_header("stream-closed"), None);
    });
}

#[test]
fn revalidate_a_tail_until_its_range_changes() {
    run_test(async |server| {
        let client = server.create_http1_client();
        client.create_stream("s", &[JSON], "[1, 1, 1]").await;
        let mut tags = Vec::new();
        for target in ["s?tail_messages=1", "s?tail_messages=1&before=4"] {
            let reply = client.send_get(target).await;
            assert_eq!(reply.get_header("cache-control"), Some("private, no-cache"));
            tags.push((target, reply.get_header("etag").unwrap().to_owned()));
        }
        for expected_statuses in [[304, 304], [200, 304]] {
            for ((target, tag), expected_status) in tags.iter().zip(expected_statuses) {
                let reply = client.send("GET", target, &[("if-none-match", tag)], "").await;
                assert_eq!(reply.get_status(), expected_status, "{target}");
            }
            client.append_bytes("s", &[JSON], "1").await;
        }
    });
}

#[test]
fn refuse_invalid_bounds() {
    run_test(async |server| {
        let client = server.create_http1_client();
        let old_stream = client.send("PUT", "s", &[JSON], "1").await;
        client.send("DELETE", "s", &[], "").await;
        client.create_stream("s", &[JSON], "[1, 22, 333]").await;
        client.send("POST", "/v1/trim/s?offset=2", &[], "").await;
        client.create_stream("text", &[TEXT], "text").await;
        let old_end =
            format!("s?tail_bytes=1&before={}", old_stream.get_header("stream-next-offset").unwrap());
        for (target, status, code) in [
            ("s?tail_bytes=-1", 400, "invalid_query"),
            ("s?tail_bytes=", 400, "invalid_query"),
            ("s?tail_bytes=1&tail_bytes=1", 400, "invalid_query"),
            ("s?tail_messages=1000001", 400, "invalid_query"),
            ("s?max_bytes=0", 400, "invalid_query"),
            ("s?max_bytes=18446744073709551615", 400, "invalid_query"),
            ("s?tail_bytes=1&offset=-1", 400, "invalid_query"),
            ("s?tail_bytes=1&tail_messages=1", 400, "invalid_query"),
            ("s?offset=-1&before=5&live=long-poll", 400, "invalid_query"),
            ("s?offset=-1&max_bytes=5&live=sse", 400, "invalid_query"),
            ("text?tail_messages=1", 400, "invalid_query"),
            ("s?before=end", 400, "invalid_offset"),
            ("s?offset=5&before=2", 400, "invalid_offset"),
            ("s?before=10", 400, "offset_beyond_tail"),
            ("s?before=3", 400, "offset_inside_message"),
            ("s?before=3&tail_messages=1", 400, "offset_inside_message"),
            ("s?offset=3&before=5", 400, "offset_inside_message"),
            ("s?before=0&tail_messages=1", 410, "offset_trimmed"),
            (&old_end, 410, "stream_recreated"),
            ("absent?tail_bytes=1", 404, "stream_not_found"),
        ] {
            client.send_get(target).await.assert_problem(status, code).await;
        }
    });
}

#[test]
fn read_a_bounded_amount_for_the_last_messages_of_a_long_stream() {
    run_test(async |server| {
        let client = server.create_http2_client().await;
        client.create_stream("s", &[JSON], "").await;
        for _ in 0..9 {
            client.append_bytes("s", &[JSON], format!("\"{}\"", "a".repeat((8 << 20) - 3))).await;
        }
        client.send_get("s?tail_messages=9").await.assert_problem(400, "invalid_query").await;
        assert_eq!(get_range(&client.send_get("s?tail_messages=8&max_bytes=1").await), 8 << 20..16 << 20);

        client.append_bytes("s", &[JSON], format!("{:?}", vec!["b".repeat(297); 50]).replace(' ', "")).await;
        let counts = Rc::new(Cell::new((0, 0)));
        let filter_counts = counts.clone();
        server.set_read_filter(move |result| {
            let (read_count, byte_count) = filter_counts.get();
            result.inspect(|page| filter_counts.set((read_count + 1, byte_count + page.data.len())))
        });
        assert_eq!(read_range(&client, "s?tail_messages=50").await.0.len(), 15_000);
        assert_eq!(counts.get(), (2, 50 * 512));
    });
}

#[test]
fn search_again_after_a_concurrent_trim() {
    run_test(async |server| {
        let client = server.create_http1_client();
        client.create_stream("s", &[JSON], "[1, 2]").await;
        let mut read_count = 0;
        server.set_read_filter(move |result| {
            read_count += 1;
            let info = &result.as_ref().unwrap().info;
            if read_count == 2 {
                Err(StreamError::OffsetTrimmed(info.build_token(info.tail_offset)))
            } else {
                result
            }
        });
        assert_eq!(read_range(&client, "s?tail_messages=1").await, (2..4, "[2]".to_owned()));
    });
}

#[test]
fn repeat_read_only_for_a_position_or_incarnation_that_its_client_has_not_named() {
    run_test(async |server| {
        let client = server.create_http1_client();
        client.create_stream("s", &[JSON], format!("\"{}\"", "x".repeat(100))).await;
        let token =
            client.send("HEAD", "s", &[], "").await.get_header("stream-start-offset").unwrap().to_owned();
        for (offset, is_trimmed, expected_status) in [
            ("-1", true, 200),
            ("-1", false, 200),
            ("0", true, 410),
            ("0", false, 200),
            (&token, true, 410),
            (&token, false, 410),
        ] {
            let mut read_count = 0;
            server.set_read_filter(move |result| {
                read_count += 1;
                let info = &result.as_ref().unwrap().info;
                match read_count {
                    2 if is_trimmed => Err(StreamError::OffsetTrimmed(info.build_token(info.tail_offset))),
                    2 => Err(StreamError::IncarnationMismatch),
                    _ => result,
                }
            });
            let reply = client.send_get(&format!("s?offset={offset}&max_bytes=10")).await;
            assert_eq!(reply.get_status(), expected_status, "offset={offset}, is_trimmed={is_trimmed}");
        }
    });
}

#[test]
fn resolve_now_once_for_offset_and_before() {
    run_test(async |server| {
        let client = server.create_http1_client();
        client.create_stream("s", &[TEXT], "ab").await;
        let mut is_first_read = true;
        // The second byte is appended after the first read.
        server.set_read_filter(move |mut result| {
            if let (Ok(page), true) = (&mut result, std::mem::take(&mut is_first_read)) {
                page.offset.0 = 1;
                page.info.tail_offset.0 = 1;
            }
            result
        });
        assert_eq!(read_range(&client, "s?offset=now&before=now").await, (1..1, String::new()));
    });
}
