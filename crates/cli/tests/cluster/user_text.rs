//! Users' text that a library or a terminal could take for something else.

use tailwater_testkit::{ClusterOptions, TestCluster};

use crate::support::*;

fn start_single_node() -> TestCluster {
    start_cluster(ClusterOptions { node_count: 1, ..ClusterOptions::default() })
}

fn run_command(cluster: &TestCluster, arguments: &[&str], input: &str) -> CommandOutput {
    run_tailwater(&[arguments, &["--endpoint", cluster.get_node_url(0)]].concat(), input.as_bytes())
}

#[track_caller]
fn fetch_output(cluster: &TestCluster, arguments: &[&str], input: &str) -> String {
    String::from_utf8(run_command(cluster, arguments, input).expect_success()).unwrap()
}

#[test]
fn keep_attributes_and_messages_with_key_that_serde_json_reserves() {
    const MEMBER: &str = r#""$serde_json::private::RawValue":"x""#;
    let cluster = start_single_node();
    fetch_output(&cluster, &["create", "u/~/a", "--content-type", "application/json"], "");
    let update = |patch: &str| fetch_output(&cluster, &["update", "u/~/a", "--attributes", patch], "");
    update(&format!(r#"{{"title":"Oslo",{MEMBER}}}"#));
    update(&format!(r#"{{"nested":[{{{MEMBER}}}]}}"#));
    let expected_text = format!(r#""attributes":{{{MEMBER},"nested":[{{{MEMBER}}}],"title":"Oslo"}}"#);
    for command in ["metadata u/~/a", "list --json", "list --json u/~/ --order=-updated"] {
        let output = fetch_output(&cluster, &Vec::from_iter(command.split(' ')), "");
        assert!(output.contains(&expected_text), "{command} prints {output}");
    }

    let messages = format!("{{{MEMBER}}}\n17\n[{{{MEMBER}}}]\n");
    fetch_output(&cluster, &["append", "u/~/a"], &messages);
    let (url, body) = (cluster.get_stream_url(0, "u/~/a"), format!("{{{MEMBER}}}\n"));
    let response = send_once("POST", &url, &[("content-type", "application/json")], body.as_bytes());
    assert_eq!(response.status, 204, "{}", response.get_text());
    assert_eq!(fetch_output(&cluster, &["read", "u/~/a"], ""), messages + &body);
    assert_eq!(fetch_output(&cluster, &["purge", "--prefix", "u/"], ""), "u/~/a\n");
}

#[test]
fn escape_control_characters_of_names_in_output_of_commands() {
    const NAME: &str = "u/a\u{9b}2J\u{85}";
    let cluster = start_single_node();
    fetch_output(&cluster, &["create", NAME, "--content-type", "text/plain"], "");
    fetch_output(&cluster, &["close", NAME], "");
    for arguments in [
        &["list"][..],
        &["list", "--json"],
        &["metadata", NAME],
        &["inspect", NAME],
        &["inspect", NAME, "--json"],
        &["tail-many", NAME],
        &["purge", "--prefix", "u/"],
    ] {
        let output = fetch_output(&cluster, arguments, "");
        assert!(output.contains(r"u/a\u009b2J\u0085"), "{arguments:?} prints {output:?}");
    }
    run_command(&cluster, &["read", NAME], "").assert_failure(&[r"u/a\u009b2J\u0085"]);
}

#[test]
fn refuse_duration_that_overflows_in_its_last_term() {
    const DURATION: &str = "18446744073709551615s 1000ms";
    let cluster = start_single_node();
    run_command(&cluster, &["feed", "create", "f", "--destination", "f", "--retention", DURATION], "")
        .assert_failure(&["retention"]);
    run_command(&cluster, &["cluster", "set", &format!("tiering.flush_interval={DURATION}")], "")
        .assert_failure(&["tiering.flush_interval"]);
    fetch_output(&cluster, &["create", "a", "--retry-timeout", DURATION], "");
}
