//! Reads from the end, through the Rust client and the commands.

use std::process::Command;

use tailwater_client::*;
use tailwater_testkit::ClusterOptions;

use crate::support::{PROGRAM, run_tailwater, start_cluster};

async fn collect_messages(reader: &mut Reader) -> Vec<String> {
    let mut messages = Vec::new();
    while let Some(page) = reader.read_page().await.unwrap() {
        messages.extend(serde_json::from_slice::<Vec<String>>(&page.data).unwrap());
    }
    messages
}

#[test]
fn page_backward_beyond_one_response_and_follow_the_tail() {
    let cluster = start_cluster(ClusterOptions { node_count: 1, ..ClusterOptions::default() });
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
        let client = Client::new([cluster.get_node_url(0)], ClientConfig::default()).unwrap();
        let stream = client.get_stream(&StreamName::parse("paged").unwrap());
        stream
            .create(&CreateOptions { content_type: "application/json".into(), ..Default::default() })
            .await
            .unwrap();
        let mut producer = stream.open_producer().await.unwrap();
        // Ten of the first messages exceed the 16 MiB of one response.
        let messages: Vec<_> =
            (10..35).map(|index| index.to_string().repeat(if index < 25 { 1 << 20 } else { 9 })).collect();
        for message in &messages {
            producer.append_bytes(format!("{message:?}")).await.unwrap();
        }

        let mut options =
            RangeOptions { start: RangeStart::TailMessages(10), is_compressed: true, ..Default::default() };
        let mut tail = stream.open_range(RangeOptions { is_live: true, ..options });
        for range in [15..25, 5..15, 0..5] {
            let mut reader = stream.open_range(options);
            assert!(collect_messages(&mut reader).await == messages[range.clone()], "{range:?}");
            assert_eq!(reader.has_earlier_data(), range.start > 0);
            options.before = reader.get_first_offset();
        }
        let mut reader = stream.open_range(RangeOptions { max_bytes: Some(19 << 20), ..Default::default() });
        assert!(collect_messages(&mut reader).await == messages[..9]);

        let first_page = tail.read_page().await.unwrap().unwrap();
        assert_eq!(first_page.data, serde_json::to_vec(&messages[15..]).unwrap());
        producer.append_and_close("\"new\"", CloseReason::Completed).await.unwrap();
        assert_eq!(collect_messages(&mut tail).await, ["new"]);
        let result = stream.open_range(RangeOptions { is_live: true, ..options }).read_page().await;
        assert!(matches!(result, Err(ClientError::InvalidArgument(_))), "{result:?}");
    });
}

#[test]
fn print_the_end_of_a_stream() {
    let cluster = start_cluster(ClusterOptions { node_count: 1, ..ClusterOptions::default() });
    let add_endpoint = |command: &str| format!("{command} --endpoint {}", cluster.get_node_url(0));
    let run = |command: &str, input: &str| {
        run_tailwater(&add_endpoint(command).split(' ').collect::<Vec<_>>(), input.as_bytes())
    };
    run("create json --content-type application/json", "").expect_success();
    run("append json --close", "1 22 333 4444").expect_success();
    run("create text --content-type text/plain", "").expect_success();
    run("append text --close", "a€b€").expect_success();
    for (command, expected_output) in [
        ("read json --tail-messages 2", "333\n4444\n"),
        ("read json --tail-messages 2 --before 9 --compressed", "22\n333\n"),
        ("read json --offset 2 --max-bytes 8", "22\n333\n"),
        ("tail json --tail-messages 1", "4444\n"),
        ("read text --tail-bytes 6", "b€"),
        ("tail text --tail-bytes 1", "€"),
    ] {
        assert_eq!(run(command, "").expect_success(), expected_output.as_bytes(), "{command}");
    }
    run("read text --tail-messages 1", "")
        .assert_failure(&["tail_messages requires an application/json stream"]);
    run("read text --max-bytes 0", "").assert_failure(&["max_bytes is 0"]);
    run("read json --before 3", "").assert_failure(&["message"]);
    assert!(!run("read text --tail-bytes 1 --offset 0", "").is_success());

    let command = add_endpoint("read json --tail-messages 2 --print-offsets");
    let offsets =
        String::from_utf8(Command::new(PROGRAM).args(command.split(' ')).output().unwrap().stderr).unwrap();
    let ["first_offset", first, "next_offset", next] = offsets.split_whitespace().collect::<Vec<_>>()[..]
    else {
        panic!("{offsets}")
    };
    assert_eq!(run(&format!("read json --before {first}"), "").expect_success(), b"1\n22\n");
    assert_eq!(run(&format!("read json --offset {next}"), "").expect_success(), b"");
}
