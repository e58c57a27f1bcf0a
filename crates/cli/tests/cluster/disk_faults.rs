//! Corrupt files in the data directories of real processes.

use std::fs;
use std::path::{Path, PathBuf};

use tailwater_testkit::{ClusterOptions, TestCluster, send_request, wait_until};

use crate::support::{
    NO_UPLOAD_SETTINGS, RecordedStream, append_to_streams, assert_bytes_equal, assert_streams_read_back,
    create_stream_per_group, get_config_path, run_tailwater, start_cluster,
};

/// Returns a cluster in which node 0 has checkpointed streams that are in no object.
pub fn start_cluster_with_fragments(node_count: u16) -> (TestCluster, Vec<RecordedStream>) {
    let options = NO_UPLOAD_SETTINGS
        .into_iter()
        .fold(ClusterOptions::default(), |options, (key, value)| options.with_setting(key, value));
    let cluster = start_cluster(ClusterOptions { node_count, group_count: 6, ..options });
    let mut streams = create_stream_per_group(&cluster);
    append_to_streams(&mut streams, 0, 3_000);
    wait_until_checkpointed(&cluster, &streams);
    (cluster, streams)
}

pub fn wait_until_checkpointed(cluster: &TestCluster, streams: &[RecordedStream]) {
    let byte_count: usize = streams.iter().map(|stream| stream.get_content().len()).sum();
    wait_until("the appends are checkpointed", || {
        cluster.get_metric(0, "tailwater_untiered_bytes") >= byte_count as f64
    });
}

/// Returns the files that are not empty, at or below `path`.
pub fn list_files(path: &Path) -> Vec<PathBuf> {
    match fs::read_dir(path) {
        Ok(entries) => entries.flat_map(|entry| list_files(&entry.unwrap().path())).collect(),
        Err(_) => Vec::from_iter((fs::metadata(path).unwrap().len() > 0).then(|| path.to_owned())),
    }
}

fn flip_bits(path: &Path) {
    let mut content = fs::read(path).unwrap();
    content.iter_mut().skip(10).step_by(500).for_each(|byte| *byte ^= 4);
    fs::write(path, content).unwrap();
}

fn truncate_file(path: &Path) {
    fs::File::options().write(true).open(path).unwrap().set_len(5).unwrap();
}

/// Waits until node 0 has executed itself again, which resets its connections. It can answer `/healthz` before that.
fn wait_for_repair_restart(cluster: &TestCluster) {
    const QUARANTINE_MESSAGE: &str = "moved the damaged replicas into quarantine";
    wait_until("the replicas are in quarantine", || cluster.read_node_log(0).contains(QUARANTINE_MESSAGE));
    let log = cluster.read_node_log(0);
    let (earlier_log, _) = log.split_once(QUARANTINE_MESSAGE).unwrap();
    assert_eq!(earlier_log.matches("process: serving").count(), 1, "the node served from corrupt rows");
}

/// Returns whether node 0 answers a read of `stream` with 200, whose body must then be the whole stream. The node may
/// execute itself again meanwhile, which resets its connections.
pub fn is_readable(stream: &RecordedStream) -> bool {
    let url = stream.get_url(0);
    let response = send_request("GET", url, &[], &[]).ok().filter(|response| response.status == 200);
    response.inspect(|response| assert_bytes_equal(&response.body, stream.get_content(), url)).is_some()
}

/// Corrupts all files at `path` on node 0, and expects it to repair itself. Returns its log.
fn check_repair(path: &str, corrupt_file: fn(&Path)) -> String {
    let (mut cluster, mut streams) = start_cluster_with_fragments(3);
    cluster.kill_node(0);
    let data_directory = cluster.get_data_directory(0);
    list_files(&data_directory.join(path)).iter().for_each(|path| corrupt_file(path));
    cluster.restart_node(0);
    if path.starts_with("rows") {
        wait_for_repair_restart(&cluster);
    }
    assert_streams_read_back(&streams, &[0]);
    cluster.wait_until_ready();
    wait_until("the quarantine is deleted", || !data_directory.join("quarantine").exists());
    wait_until("no replica is damaged", || cluster.get_metric(0, "tailwater_damaged_replicas") == 0.0);
    cluster.kill_node(1);
    append_to_streams(&mut streams, 0, 300);
    assert_streams_read_back(&streams, &[0, 2]);
    cluster.read_node_log(0)
}

#[test]
fn repair_flipped_bits_in_hot_files() {
    assert!(check_repair("hot", flip_bits).contains("found a damaged fragment"));
}

#[test]
fn repair_truncated_hot_files() {
    assert!(check_repair("hot", truncate_file).contains("found a damaged fragment"));
}

#[test]
fn repair_flipped_bits_in_row_tables() {
    assert!(check_repair("rows/tables", flip_bits).contains("deleted the quarantine"));
}

#[test]
fn repair_truncated_row_store() {
    assert!(check_repair("rows", truncate_file).contains("deleted the quarantine"));
}

#[test]
fn repair_truncated_wal() {
    assert!(check_repair("wal", truncate_file).contains("trust=Lost"));
}

#[test]
fn repair_identity_file() {
    assert!(check_repair("identity", flip_bits).contains("copy of the identity file"));
}

#[test]
fn stop_and_keep_corrupt_rows_of_only_replica() {
    let (mut cluster, streams) = start_cluster_with_fragments(1);
    cluster.kill_node(0);
    let paths = list_files(&cluster.get_data_directory(0).join("rows/tables"));
    paths.iter().for_each(|path| flip_bits(path));
    let corrupt_contents: Vec<_> = paths.iter().map(|path| fs::read(path).ok()).collect();
    run_tailwater(&["server", "--config", &get_config_path(&cluster, 0)], &[])
        .assert_failure(&["no other node has a copy", "corrupt data"]);
    // The node may have repaired a table of one page from its parity.
    let is_corrupt = |(path, content): &(&PathBuf, _)| fs::read(path).ok() == *content;
    paths.iter().zip(corrupt_contents).filter(is_corrupt).for_each(|(path, _)| flip_bits(path));
    cluster.restart_node(0);
    assert_streams_read_back(&streams, &[0]);
}

#[test]
fn repair_one_inverted_bit_in_each_table_of_only_replica() {
    let (mut cluster, streams) = start_cluster_with_fragments(1);
    cluster.kill_node(0);
    for path in list_files(&cluster.get_data_directory(0).join("rows/tables")) {
        let mut content = fs::read(&path).unwrap();
        content[0] ^= 1;
        fs::write(&path, content).unwrap();
    }
    cluster.restart_node(0);
    wait_until("a table is repaired", || cluster.read_node_log(0).contains("restored a damaged page"));
    wait_until("node 0 returns the stream", || is_readable(&streams[0]));
    assert_streams_read_back(&streams, &[0]);
}
