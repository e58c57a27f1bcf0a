//! Clients that check every response, and conditions on a cluster.

mod command;
mod event_reader;
mod keys;
mod recorded_stream;

use std::fs;
use std::path::Path;

use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};
use serde_json::Value;
use tailwater_testkit::{ClusterOptions, HttpResponse, TestCluster, send_request, wait_until};
use tailwater_types::{OffsetToken, StreamName};

pub use self::command::{CommandOutput, RunningCommand, run_tailwater};
pub use self::event_reader::EventReader;
pub use self::keys::KeyDirectory;
pub use self::recorded_stream::RecordedStream;

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_tailwater");
pub const BINARY_TYPE: (&str, &str) = ("content-type", "application/octet-stream");
pub const MIB: usize = 1 << 20;

/// Settings with which appended bytes are not uploaded during a test. A group is sealed at a fixed wall-clock
/// phase of the flush interval, however recent its bytes are, and the erasure deadline limits that interval.
pub const NO_UPLOAD_SETTINGS: [(&str, &str); 2] =
    [("tiering.flush_interval", "3650d"), ("streams.erasure_deadline", "3650d")];

pub fn start_cluster(options: ClusterOptions) -> TestCluster {
    TestCluster::start(PROGRAM, options)
}

/// Returns options with which bytes are uploaded after a second, and then read from the object store.
pub fn build_tiering_options() -> ClusterOptions {
    ClusterOptions::default()
        .with_setting("tiering.flush_interval", "1s")
        .with_setting("tiering.hot_retention", "0s")
}

/// Returns incompressible bytes that depend only on `seed`.
pub fn generate_bytes(seed: u64, byte_count: usize) -> Vec<u8> {
    let mut bytes = vec![0; byte_count];
    SmallRng::seed_from_u64(seed).fill_bytes(&mut bytes);
    bytes
}

/// Creates one stream in each group, so that every leader serves at least one of them.
pub fn create_stream_per_group(cluster: &TestCluster) -> Vec<RecordedStream> {
    let group_count = cluster.get_cluster_status(0)["groups_total"].as_u64().unwrap() as u32;
    let create_stream = |group| {
        let is_in_group = |name: &String| StreamName::parse(name).unwrap().get_group(group_count).0 == group;
        let name = (0..).map(|number| format!("chat/{number}")).find(is_in_group).unwrap();
        RecordedStream::create(cluster, 0, &name)
    };
    (0..group_count).map(create_stream).collect()
}

pub fn append_to_streams(streams: &mut [RecordedStream], node_index: usize, byte_count: usize) {
    streams.iter_mut().for_each(|stream| stream.append_generated_bytes(node_index, byte_count));
}

#[track_caller]
pub fn assert_streams_read_back(streams: &[RecordedStream], node_indexes: &[usize]) {
    for &node_index in node_indexes {
        for stream in streams {
            stream.assert_reads_back(node_index);
        }
    }
}

/// Sends one request, without a retry.
#[track_caller]
pub fn send_once(method: &str, url: &str, headers: &[(&str, &str)], body: &[u8]) -> HttpResponse {
    send_request(method, url, headers, body).unwrap_or_else(|error| panic!("{method} {url}: {error}"))
}

/// Repeats an idempotent request while the node answers 503 or 504.
#[track_caller]
pub fn send_with_retries(method: &str, url: &str, headers: &[(&str, &str)], body: &[u8]) -> HttpResponse {
    let mut result = None;
    wait_until(&format!("{method} {url} has a final response"), || {
        let response = send_once(method, url, headers, body);
        let is_retryable = matches!(response.status, 503 | 504);
        if is_retryable {
            eprintln!("retrying {method} {url}: {}", response.get_text());
        }
        result = Some(response);
        !is_retryable
    });
    result.unwrap()
}

#[track_caller]
pub fn fetch_json(cluster: &TestCluster, node_index: usize, path: &str) -> serde_json::Value {
    let response = send_with_retries("GET", &format!("{}{path}", cluster.get_node_url(node_index)), &[], &[]);
    assert_eq!(response.status, 200, "GET {path}: {}", response.get_text());
    serde_json::from_str(&response.get_text()).unwrap()
}

pub fn get_next_offset(response: &HttpResponse) -> OffsetToken {
    let token = response.get_header("stream-next-offset").and_then(OffsetToken::parse);
    token.unwrap_or_else(|| panic!("no Stream-Next-Offset: {} {}", response.status, response.get_text()))
}

#[track_caller]
pub fn assert_problem(response: &HttpResponse, expected_status: u16, expected_code: &str) {
    assert_eq!(response.status, expected_status, "expected {expected_code}, got {}", response.get_text());
    assert_eq!(response.get_header("content-type"), Some("application/problem+json"));
    let problem: Value = serde_json::from_slice(&response.body).unwrap();
    assert_eq!(problem["code"], expected_code, "{problem}");
    assert!(problem["detail"].as_str().is_some_and(|detail| !detail.is_empty()), "{problem}");
}

/// Like `assert_eq!`, without printing megabytes.
#[track_caller]
pub fn assert_bytes_equal(actual: &[u8], expected: &[u8], description: &str) {
    assert!(
        actual == expected,
        "{description}: got {} bytes, expected {}; the first difference is at index {:?}",
        actual.len(),
        expected.len(),
        actual.iter().zip(expected).position(|(left, right)| left != right),
    );
}

/// Waits until none of the nodes holds stream bytes in memory or in a hot file.
#[track_caller]
pub fn wait_until_tiered(cluster: &TestCluster, node_indexes: &[usize]) {
    // Bytes move from the first metric to the second, so this order cannot miss any. The second pass
    // covers followers that had not applied the last append during the first.
    for &index in node_indexes.iter().chain(node_indexes) {
        wait_until("a node has trimmed all stream bytes", || {
            ["tailwater_unsaved_bytes", "tailwater_hot_bytes"]
                .iter()
                .all(|name| cluster.get_metric(index, name) == 0.0)
        });
    }
}

/// Waits until each node leads the same number of groups, and so serves them from its own replicas.
#[track_caller]
pub fn wait_until_leaders_balanced(cluster: &TestCluster) {
    cluster.wait_until_ready();
    let group_count = cluster.get_cluster_status(0)["groups_total"].as_u64().unwrap();
    let minimum_count = (group_count / cluster.get_node_count() as u64) as f64;
    let mut previous_counts = Vec::new();
    wait_until("every node leads its share of the groups", || {
        let counts: Vec<_> = (0..cluster.get_node_count())
            .map(|index| cluster.get_metric(index, "tailwater_leaders"))
            .collect();
        if counts != previous_counts {
            eprintln!("leader counts: {counts:?}");
            previous_counts = counts;
        }
        previous_counts.iter().all(|&count| count >= minimum_count)
    });
}

/// Replaces every node with an empty one, and restores the cluster `source_id`. Returns the new ID.
pub fn lose_and_restore_cluster(cluster: &mut TestCluster, source_id: Option<&str>) -> String {
    cluster.kill_all_nodes();
    for index in 0..cluster.get_node_count() {
        cluster.erase_node_data(index);
        cluster.restart_node(index);
    }
    let mut arguments = vec!["cluster", "restore", "--endpoint", cluster.get_node_url(0)];
    if let Some(source_id) = source_id {
        run_tailwater(&arguments, &[]).assert_failure(&["name the cluster", source_id]);
        arguments.extend(["--from", source_id]);
    }
    run_tailwater(&arguments, &[]).expect_success();
    cluster.get_cluster_status(0)["cluster_id"].as_str().unwrap().to_owned()
}

pub fn sum_metric(cluster: &TestCluster, node_indexes: &[usize], name: &str) -> f64 {
    node_indexes.iter().map(|&index| cluster.get_metric(index, name)).sum()
}

/// Returns the total length of the files in `directory`, ignoring any that are removed meanwhile.
pub fn measure_directory_bytes(directory: &Path) -> usize {
    let entries = fs::read_dir(directory).unwrap();
    entries.filter_map(|entry| Some(entry.ok()?.metadata().ok()?.len() as usize)).sum()
}

/// Returns the configuration file that `tailwater dev` wrote for a node.
pub fn get_config_path(cluster: &TestCluster, node_index: usize) -> String {
    cluster.get_data_directory(node_index).with_extension("toml").display().to_string()
}

/// Returns the `listen` address in the table `table_name` of a node's configuration.
pub fn get_listen_address(cluster: &TestCluster, node_index: usize, table_name: &str) -> String {
    let config: toml::Table =
        fs::read_to_string(get_config_path(cluster, node_index)).unwrap().parse().unwrap();
    config[table_name]["listen"].as_str().unwrap().to_owned()
}
