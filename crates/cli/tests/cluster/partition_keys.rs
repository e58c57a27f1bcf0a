//! Partition keys, which put the streams of one user in one group.

use std::collections::BTreeSet;

use serde_json::json;
use tailwater_testkit::{ClusterOptions, TestCluster};
use tailwater_types::{PartitionDelimiter, Partitioning, StreamName};

use crate::support::*;

fn with_arguments(mut options: ClusterOptions, arguments: &[&str]) -> ClusterOptions {
    options.arguments.extend(arguments.iter().map(ToString::to_string));
    options
}

fn create_streams(cluster: &TestCluster, prefix: &str, count: usize) -> (Vec<String>, Vec<RecordedStream>) {
    let names: Vec<_> = (0..count).map(|index| format!("{prefix}{index:02}")).collect();
    let streams = names.iter().map(|name| RecordedStream::create(cluster, 0, name)).collect();
    (names, streams)
}

/// Returns the names of each page.
fn list_pages(cluster: &TestCluster, node_index: usize, query: &str) -> Vec<Vec<String>> {
    let (mut pages, mut after) = (Vec::new(), String::new());
    loop {
        let page = fetch_json(cluster, node_index, &format!("/v1/streams?{query}{after}"));
        let streams = page["streams"].as_array().unwrap().iter();
        pages.push(streams.map(|stream| stream["name"].as_str().unwrap().to_owned()).collect());
        let Some(name) = page["next_after"].as_str() else { return pages };
        after = format!("&after={name}");
    }
}

#[test]
fn keep_the_delimiter_or_its_absence_through_a_restart_and_a_restore() {
    let option = "--partition-delimiter";
    for (arguments, expected) in [(&[][..], "/~/"), (&[option, "::"], "::"), (&[option, ""], "")] {
        let options = ClusterOptions { node_count: 1, ..build_tiering_options() };
        let mut cluster = start_cluster(with_arguments(options, arguments));
        let (names, mut streams) = create_streams(&cluster, "user::7/~/chat/", 12);
        append_to_streams(&mut streams, 0, 100);
        let delimiter = PartitionDelimiter::parse_optional(expected).unwrap();
        let assert_partitioning = |cluster: &TestCluster| {
            assert_eq!(fetch_json(cluster, 0, "/v1/routes")["partition_delimiter"], json!(delimiter));
            let check_group = |name: &String| {
                let partitioning = Partitioning { group_count: 24, delimiter };
                let group = StreamName::parse(name).unwrap().get_group(partitioning);
                assert_eq!(fetch_json(cluster, 0, &format!("/v1/inspect/{name}"))["group"], group.0);
                group
            };
            let groups: BTreeSet<_> = names.iter().map(check_group).collect();
            assert_eq!(groups.len() == 1, delimiter.is_some(), "{groups:?}");
            assert_eq!(list_pages(cluster, 0, "prefix=user::7/~/").concat(), names);
            assert_streams_read_back(&streams, &[0]);
        };
        assert_partitioning(&cluster);
        wait_until_tiered(&cluster, &[0]);
        cluster.kill_node(0);
        cluster.restart_node(0);
        assert_partitioning(&cluster);
        lose_and_restore_cluster(&mut cluster, None);
        assert_partitioning(&cluster);
    }
}

#[test]
fn list_and_purge_a_partition_key_while_other_groups_are_unavailable() {
    let mut cluster = start_cluster(with_arguments(ClusterOptions::default(), &["--replicas", "1"]));
    let (names, _) = create_streams(&cluster, "user/7/~/", 6);
    create_streams(&cluster, "user/70/~/", 2);
    let report = fetch_json(&cluster, 0, &format!("/v1/inspect/{}", names[0]));
    let leader_index = report["leader"].as_u64().unwrap() as usize - 1;
    cluster.kill_node((leader_index + 1) % 3);

    let node_index = (leader_index + 2) % 3;
    assert_eq!(list_pages(&cluster, node_index, "prefix=user/7/~/&limit=3"), [&names[..3], &names[3..]]);
    let arguments = ["purge", "--prefix", "user/7/~/", "--endpoint", cluster.get_node_url(node_index)];
    let output = String::from_utf8(run_tailwater(&arguments, &[]).expect_success()).unwrap();
    assert_eq!(output.lines().collect::<BTreeSet<_>>(), names.iter().map(String::as_str).collect());
    assert!(list_pages(&cluster, node_index, "prefix=user/7/~/").concat().is_empty());
}
