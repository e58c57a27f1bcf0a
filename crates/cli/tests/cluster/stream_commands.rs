//! The stream commands against a real cluster.

use std::io::{BufRead, BufReader, Read, Write};
use std::process::{Child, Command, Output, Stdio};

use tailwater_testkit::{ClusterOptions, TestCluster, wait_until};

use crate::support::{PROGRAM, send_with_retries};

/// Starts a stream command that prefers the first node.
fn spawn_command(cluster: &TestCluster, arguments: &[&str]) -> Child {
    let urls: Vec<_> = (0..cluster.get_node_count()).map(|index| cluster.get_node_url(index)).collect();
    let mut command = Command::new(PROGRAM);
    command.args(arguments).env("TAILWATER_ENDPOINT", urls.join(","));
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
}

fn run_command(cluster: &TestCluster, arguments: &[&str], input: &[u8]) -> Output {
    let mut child = spawn_command(cluster, arguments);
    // A command that fails may exit before it has read its input.
    _ = child.stdin.take().unwrap().write_all(input);
    child.wait_with_output().unwrap()
}

#[track_caller]
fn expect_success(output: Output) -> Vec<u8> {
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    output.stdout
}

#[track_caller]
fn expect_failure(output: Output, expected_text: &str) {
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && message.contains(expected_text), "{message}");
}

#[test]
fn wait_for_the_creation_of_a_stream() {
    let cluster = TestCluster::start(PROGRAM, ClusterOptions { node_count: 1, ..ClusterOptions::default() });
    let mut tail = spawn_command(&cluster, &["tail", "later", "--wait"]);
    for _ in 0..5 {
        expect_failure(run_command(&cluster, &["tail", "later"], b""), "404");
    }
    assert!(tail.try_wait().unwrap().is_none());
    expect_success(run_command(&cluster, &["create", "later"], b""));
    expect_success(run_command(&cluster, &["append", "later", "--close"], b"text"));
    assert_eq!(expect_success(tail.wait_with_output().unwrap()), b"text");
}

#[test]
fn write_and_read_bytes_and_json_messages() {
    let cluster = TestCluster::start(PROGRAM, ClusterOptions::default());
    let run = |arguments: &[&str], input: &[u8]| run_command(&cluster, arguments, input);
    let data: Vec<u8> = (0..20_000_000u32).map(|index| (index % 251) as u8).collect();
    expect_success(run(&["create", "a b/é?", "--ttl", "1h"], b""));
    assert!(expect_success(run(&["append", "a b/é?"], &data)).ends_with(b"_0000000020000000\n"));
    assert!(expect_success(run(&["read", "a b/é?", "--offset", "7"], b"")) == data[7..]);
    expect_success(run(&["close", "a b/é?", "--reason", "cancelled"], b""));
    expect_failure(run(&["append", "a b/é?"], b"x"), "closed");
    expect_success(run(&["delete", "a b/é?"], b""));
    expect_failure(run(&["read", "a b/é?"], b""), "404");

    expect_success(run(
        &["create", "json", "--content-type", "application/json", "--expires-at", "2999-01-01T00:00:00Z"],
        b"",
    ));
    assert_eq!(expect_success(run(&["read", "json"], b"")), b"");
    expect_success(run(&["append", "json"], b"\xef\xbb\xbf{\"b\": 1, \"a\": 1e400}\r\n[1,2] 3"));
    expect_failure(run(&["append", "json", "--close"], b"4 {"), "invalid JSON");
    expect_success(run(&["append", "json", "--close"], b"5"));
    assert_eq!(expect_success(run(&["tail", "json"], b"")), b"{\"b\": 1, \"a\": 1e400}\n[1,2]\n3\n4\n5\n");
}

#[test]
fn continue_append_and_tail_after_their_node_is_killed() {
    let mut cluster = TestCluster::start(PROGRAM, ClusterOptions::default());
    expect_success(run_command(&cluster, &["create", "chat", "--content-type", "text/plain"], b""));
    let mut tail = spawn_command(&cluster, &["tail", "chat"]);
    let mut append = spawn_command(&cluster, &["append", "chat", "--close"]);
    append.stdin.as_mut().unwrap().write_all(b"Hello\r\n").unwrap();
    let mut received = [0; 7];
    tail.stdout.as_mut().unwrap().read_exact(&mut received).unwrap();
    assert_eq!(&received, b"Hello\r\n");

    cluster.kill_node(0);
    append.stdin.take().unwrap().write_all(b" world").unwrap();
    expect_success(append.wait_with_output().unwrap());
    assert_eq!(expect_success(tail.wait_with_output().unwrap()), b" world");
}

#[test]
fn tail_many_streams_across_a_killed_node() {
    let mut cluster = TestCluster::start(PROGRAM, ClusterOptions::default());
    let contents: [(&str, &str, &[u8]); 3] = [
        ("a=b", "text/plain", "xé\r\n".as_bytes()),
        ("json", "application/json", b"{\n\"a\":1}"),
        ("binary", "a/b", b"\xff"),
    ];
    for (name, content_type, content) in contents {
        expect_success(run_command(&cluster, &["create", name, "--content-type", content_type], b""));
        expect_success(run_command(&cluster, &["append", name], content));
    }
    let mut tail = spawn_command(&cluster, &["tail-many", "json", "binary", "missing", "--resume", "a=b=1"]);
    let mut lines = BufReader::new(tail.stdout.take().unwrap()).lines().map(Result::unwrap);
    let mut output: Vec<_> = lines.by_ref().take(4).collect();
    cluster.kill_node(0);
    expect_success(run_command(&cluster, &["append", "a=b"], b"z"));
    for (name, ..) in contents {
        expect_success(run_command(&cluster, &["close", name, "--reason", "cancelled"], b""));
    }
    output.extend(lines);
    expect_failure(tail.wait_with_output().unwrap(), "1 of the streams");
    let summarize_line = |line: &String| {
        let event: serde_json::Value = serde_json::from_str(line).unwrap();
        let value = ["data", "close_reason", "error"].iter().find_map(|key| event.get(key)).unwrap();
        (event["stream"].as_str().unwrap().to_owned(), value.to_string())
    };
    let mut events: Vec<_> = output.iter().map(summarize_line).collect();
    events.sort_by_key(|(name, _)| name.clone());
    let values: Vec<_> = events.iter().map(|(_, value)| value.trim_matches('"')).collect();
    let error = "the stream does not exist (HTTP 404)";
    assert_eq!(
        values,
        ["é\\r\\n", "z", "cancelled", "/w==", "cancelled", r#"[{"a":1}]"#, "cancelled", error]
    );
}

#[test]
fn print_a_split_character_as_text_in_tail_many() {
    let cluster = TestCluster::start(PROGRAM, ClusterOptions { node_count: 1, ..ClusterOptions::default() });
    expect_success(run_command(&cluster, &["create", "s", "--content-type", "text/plain"], b""));
    let mut tail = spawn_command(&cluster, &["tail-many", "s"]);
    let mut lines = BufReader::new(tail.stdout.take().unwrap()).lines();
    let mut expect_line = |expected_data: &str, expected_position: u64| {
        let line = lines.next().unwrap().unwrap();
        let has_position = line.ends_with(&format!("_{expected_position:016}\"}}"));
        assert!(
            line.contains(&format!("\"data\":{expected_data},\"next_offset\"")) && has_position,
            "{line}"
        );
    };
    expect_success(run_command(&cluster, &["append", "s"], b"a\xe2\x82"));
    expect_line(r#""a""#, 1);
    expect_success(run_command(&cluster, &["append", "s"], b"\xac\xe2"));
    expect_line(r#""€""#, 4);
    expect_success(run_command(&cluster, &["close", "s"], b""));
    expect_line(r#""4g==","encoding":"base64""#, 5);
    assert!(tail.wait().unwrap().success());
}

#[test]
fn print_names_that_resume_the_same_streams_of_tail_many() {
    let cluster = TestCluster::start(PROGRAM, ClusterOptions { node_count: 1, ..ClusterOptions::default() });
    let run = |arguments: &[&str]| expect_success(run_command(&cluster, arguments, b""));
    run(&["create", "a//"]);
    run(&["close", "a//"]);
    assert_eq!(run(&["tail-many", "a//"]), b"{\"stream\":\"a//\",\"close_reason\":\"completed\"}\n");
}

#[test]
fn fork_stream_of_many_pages() {
    let cluster = TestCluster::start(PROGRAM, ClusterOptions::default());
    let run = |arguments: &[&str], input: &[u8]| expect_success(run_command(&cluster, arguments, input));
    let data: Vec<u8> = (0..3_000_000u32).flat_map(u32::to_le_bytes).collect();
    run(&["create", "source"], b"");
    run(&["append", "source"], &data);
    run(&["fork", "source", "copy", "--offset", "11234567"], b"");
    assert!(run(&["read", "copy"], b"") == data[..11_234_567]);
}

#[test]
fn purge_prefix_with_forks_of_deleted_and_expired_streams() {
    let cluster = TestCluster::start(PROGRAM, ClusterOptions::default());
    let try_run = |line: &str| run_command(&cluster, &line.split(' ').collect::<Vec<_>>(), b"");
    let run = |line: &str| String::from_utf8(expect_success(try_run(line))).unwrap();
    for line in [
        "create user/7/deleted",
        "fork user/7/deleted share/a",
        "fork share/a share/b",
        "delete user/7/deleted",
        "delete share/a",
        "create user/7/live",
        "fork user/7/live user/7/live-fork",
        "create user/70/other",
        "fork user/70/other user/7/expired --ttl 15s",
        "fork user/7/expired share/c --ttl 1h",
    ] {
        run(line);
    }
    wait_until("the stream has expired", || run("list user/7/") == "user/7/live\nuser/7/live-fork\n");
    expect_failure(try_run("purge --prefix="), "--prefix");
    assert_eq!(run("purge --prefix user/7/").lines().count(), 4);
    assert_eq!(run("list"), "user/70/other\n");
    assert_eq!(run("purge --prefix user/7/") + &run("purge --prefix share/"), "");
}

#[test]
fn purge_prefix_of_several_pages() {
    let cluster = TestCluster::start(PROGRAM, ClusterOptions { node_count: 1, ..ClusterOptions::default() });
    for index in 0..1010 {
        assert!(
            send_with_retries("PUT", &cluster.get_stream_url(0, &format!("a/{index}")), &[], &[]).status
                < 300
        );
    }
    expect_success(run_command(&cluster, &["purge", "--prefix", "a/"], b""));
    assert_eq!(expect_success(run_command(&cluster, &["list"], b"")), b"");
}

#[test]
fn close_only_the_stream_that_append_has_opened() {
    let cluster = TestCluster::start(PROGRAM, ClusterOptions { node_count: 1, ..ClusterOptions::default() });
    let try_run = |line: &str| run_command(&cluster, &line.split(' ').collect::<Vec<_>>(), b"");
    let run = |line: &str| expect_success(try_run(line));
    run("create chat");
    let mut append = spawn_command(&cluster, &["append", "chat", "--close"]);
    append.stdin.as_mut().unwrap().write_all(b"first").unwrap();
    wait_until("the input is stored", || run("read chat") == b"first");
    run("delete chat");
    run("create chat");
    expect_failure(append.wait_with_output().unwrap(), "another incarnation");
    run("close chat --reason failed");
    expect_failure(try_run("append chat --close"), "closed");
    run("create completed");
    assert_eq!(run("append completed --close"), run("append completed --close"));
}

#[test]
fn address_listed_names_that_end_with_a_slash() {
    let cluster = TestCluster::start(PROGRAM, ClusterOptions { node_count: 1, ..ClusterOptions::default() });
    let run = |arguments: &[&str]| {
        String::from_utf8(expect_success(run_command(&cluster, arguments, b""))).unwrap()
    };
    let longest_name = format!("user/7/x{:01015}%2F", 0);
    for name in ["user/7", "user/7%2F", "user/7/!", &longest_name] {
        assert_eq!(send_with_retries("PUT", &cluster.get_stream_url(0, name), &[], b"").status, 201);
    }
    let item = b"{\"stream\":\"user/7/\",\"length\":1,\"content-type\":\"application/octet-stream\"}\nx";
    send_with_retries("POST", &format!("{}/v1/batch", cluster.get_node_url(0)), &[], item);
    assert_eq!(run(&["list", "user/7/", "--limit", "1"]), "user/7//\n");
    assert_eq!(run(&["list", "--after", "user/7//", "--limit", "1"]), "user/7/!\n");
    assert_eq!([run(&["read", "user/7//"]), run(&["read", "user/7/"])], ["x", ""]);
    assert_eq!(run(&["purge", "--prefix", "user/7/"]).lines().count(), 3);
    assert_eq!(run(&["list"]), "user/7\n");
}

#[test]
fn refuse_closed_standard_input_and_output() {
    for (arguments, expected_text) in [
        ("read chat >&-", "standard output is closed"),
        ("list >&-", "standard output is closed"),
        ("append chat --close <&-", "standard input is closed"),
        ("cluster recover --export >&-", "standard output is closed"),
        ("read chat 1</dev/null", "standard output is not open for writing"),
        ("append chat --close 0>/dev/null", "standard input is not open for reading"),
    ] {
        let mut command = Command::new("sh");
        command
            .args(["-c", &format!("exec \"$0\" {arguments}"), PROGRAM])
            .env("TAILWATER_ENDPOINT", "invalid");
        expect_failure(command.output().unwrap(), expected_text);
    }
}

#[cfg(target_os = "linux")]
#[test]
fn refuse_path_descriptor_as_standard_input() {
    let input = rustix::fs::open("/dev/null", rustix::fs::OFlags::PATH, rustix::fs::Mode::empty()).unwrap();
    let mut command = Command::new(PROGRAM);
    command.args(["append", "chat", "--close"]).env("TAILWATER_ENDPOINT", "invalid").stdin(input);
    expect_failure(command.output().unwrap(), "standard input is not open for reading");
}
