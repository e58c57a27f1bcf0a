//! The data directories and bucket that each release wrote must open, whole, in this one.
//!
//! `tests/releases/<version or commit>.tar.gz` holds a stopped cluster, with a transcript of requests and
//! the responses that its release gave. Never change an archive after its release.

mod archive_writer;
mod transcript;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use serde_json::Value;
use tailwater_testkit::{ClusterOptions, TestCluster, wait_until};
use tempfile::TempDir;

use self::transcript::Transcript;
use crate::support::{
    PROGRAM, RecordedStream, assert_problem, build_tiering_options, fetch_json, lose_and_restore_cluster,
    run_tailwater, send_with_retries, wait_until_tiered,
};

const RELEASES_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/releases");
/// Requests about all streams.
const CLUSTER_TRANSCRIPT: &str = "cluster-transcript.json";
/// Requests about the streams that the bucket holds completely.
const BUCKET_TRANSCRIPT: &str = "bucket-transcript.json";

/// The retention outlasts the archives.
fn build_archive_options() -> ClusterOptions {
    ClusterOptions { group_count: 3, ..build_tiering_options() }.with_setting("streams.retention", "36500d")
}

pub fn list_archives() -> Vec<PathBuf> {
    let paths: Vec<_> =
        fs::read_dir(RELEASES_DIRECTORY).unwrap().map(|entry| entry.unwrap().path()).collect();
    assert!(!paths.is_empty(), "{RELEASES_DIRECTORY} has no archive");
    paths
}

/// Returns whether the archive at `path` is from a release without cluster versions and partition keys.
pub fn is_ungated(path: &Path) -> bool {
    ["0.1.0.tar.gz", "de4f570.tar.gz", "0.2.0.tar.gz"].iter().any(|name| path.ends_with(name))
}

/// Returns the cluster version at which the archive at `path` runs until an upgrade is finalized.
fn get_expected_cluster_version(path: &Path) -> u32 {
    match path.file_name().unwrap().to_str().unwrap() {
        _ if is_ungated(path) => 3,
        "0.3.0.tar.gz" => 6,
        "0.4.0.tar.gz" => 9,
        name => panic!("no cluster version is listed for the archive {name}"),
    }
}

#[track_caller]
fn assert_same_delimiter(cluster: &TestCluster, path: &Path) {
    let expected_delimiter = if is_ungated(path) { Value::Null } else { "/~/".into() };
    assert_eq!(fetch_json(cluster, 0, "/v1/routes")["partition_delimiter"], expected_delimiter);
}

pub fn extract_archive(path: &Path) -> TempDir {
    let directory = TempDir::new().unwrap();
    assert!(
        Command::new("tar").arg("-xzf").arg(path).arg("-C").arg(directory.path()).status().unwrap().success()
    );
    directory
}

#[test]
fn open_the_data_of_every_release() {
    for path in list_archives() {
        let cluster =
            TestCluster::start_in_directory(PROGRAM, build_archive_options(), extract_archive(&path));
        let transcript = Transcript::load(&cluster.get_directory().join(CLUSTER_TRANSCRIPT));
        (0..3).for_each(|index| transcript.assert_same_responses(&cluster, index));
        // The archive's WAL entries and hot files must also survive an upload by this release.
        let mut stream = RecordedStream::create(&cluster, 0, "written-after-upgrade");
        stream.append_generated_bytes(1, 300);
        wait_until_tiered(&cluster, &[0, 1, 2]);
        transcript.assert_same_responses(&cluster, 0);
        stream.assert_reads_back(2);
        // Release 0.1 wrote no heartbeats, so only an operator can end the wait for its data.
        let expected_ownership = if path.ends_with("0.1.0.tar.gz") { "unclaimed" } else { "waiting" };
        wait_until("the extracted copy has written a heartbeat, and deletes nothing", || {
            cluster.get_cluster_status(0)["bucket_ownership"] == expected_ownership
        });
    }
}

/// The archives' nodes were killed. The second start replays their log entries over migrated headers.
#[test]
fn open_the_data_of_every_release_again_after_a_crash() {
    for path in list_archives() {
        let mut cluster =
            TestCluster::start_in_directory(PROGRAM, build_archive_options(), extract_archive(&path));
        cluster.kill_all_nodes();
        (0..3).for_each(|index| cluster.restart_node(index));
        cluster.wait_until_ready();
        Transcript::load(&cluster.get_directory().join(CLUSTER_TRANSCRIPT))
            .assert_same_responses(&cluster, 0);
        assert_eq!(cluster.get_cluster_status(0)["cluster_version"], get_expected_cluster_version(&path));
        assert_same_delimiter(&cluster, &path);
    }
}

#[test]
fn answer_alike_after_archiving_the_rows_of_every_release() {
    for path in list_archives() {
        let options = build_archive_options().with_setting("tiering.archive_delay", "0s");
        let cluster = TestCluster::start_in_directory(PROGRAM, options, extract_archive(&path));
        let run_command =
            |name| run_tailwater(&["cluster", name, "--endpoint", cluster.get_node_url(0)], &[]);
        wait_until("the cluster owns its bucket", || run_command("claim-bucket").is_success());
        wait_until_tiered(&cluster, &[0, 1, 2]);
        let count_archived_streams = || cluster.get_metric(0, "tailwater_archived_streams");
        assert_eq!(count_archived_streams() == 0.0, is_ungated(&path));
        wait_until("the upgrade is finalized", || run_command("finalize-upgrade").is_success());
        // Streams with timers or a near expiry stay.
        wait_until("most streams are archived", || {
            2.0 * count_archived_streams() > cluster.get_metric(0, "tailwater_streams")
        });
        Transcript::load(&cluster.get_directory().join(CLUSTER_TRANSCRIPT))
            .assert_same_responses(&cluster, 1);
    }
}

#[test]
fn refuse_feeds_until_the_upgrade_is_finalized() {
    let path = Path::new(RELEASES_DIRECTORY).join("0.2.0.tar.gz");
    let cluster = TestCluster::start_in_directory(PROGRAM, build_archive_options(), extract_archive(&path));
    let create_feed = |node_index| {
        let url = format!("{}/v1/feeds/all", cluster.get_node_url(node_index));
        send_with_retries("PUT", &url, &[], br#"{"prefix":"chat/","destination":"events"}"#)
    };
    for node_index in 0..3 {
        assert_problem(&create_feed(node_index), 409, "upgrade_not_finalized");
    }
    let arguments = ["cluster", "finalize-upgrade", "--endpoint", cluster.get_node_url(0)];
    wait_until("the upgrade is finalized", || run_tailwater(&arguments, &[]).is_success());
    let response = create_feed(0);
    assert!(matches!(response.status, 200 | 201), "{} {}", response.status, response.get_text());
}

#[test]
fn restore_from_the_bucket_of_every_release() {
    for path in list_archives() {
        // Only the bucket remains, so the nodes first found another cluster in it.
        let directory = extract_archive(&path);
        let source_id = fs::read_to_string(directory.path().join("cluster-id")).unwrap();
        (1..=3).for_each(|id| fs::remove_dir_all(directory.path().join(format!("node-{id}"))).unwrap());
        let mut cluster = TestCluster::start_in_directory(PROGRAM, build_archive_options(), directory);
        lose_and_restore_cluster(&mut cluster, Some(&source_id));
        Transcript::load(&cluster.get_directory().join(BUCKET_TRANSCRIPT)).assert_same_responses(&cluster, 0);
        assert_same_delimiter(&cluster, &path);
    }
}
