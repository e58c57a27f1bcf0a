//! Cold backups and moves of all data directories together with the bucket.

use std::path::PathBuf;
use std::process::Command;

use serde_json::Value;
use tailwater_testkit::{ClusterOptions, TestCluster, wait_until};

use crate::support::{
    RecordedStream, get_next_offset, run_tailwater, send_once, send_with_retries, start_cluster,
};

// Each script runs once for each directory, which is its argument.
const BACK_UP: &str = r#"cp -a "$0" "$0.backup""#;
const REPLACE: &str = r#"rm -r "$0" && cp -a "$0.backup" "$0""#;
/// Like `rsync --inplace --delete`: a file that still exists keeps its inode.
const OVERWRITE_IN_PLACE: &str =
    r#"cd "$0" && find . -type f ! -exec test -e "$0.backup/{}" \; -delete && cp -a "$0.backup/." ."#;

struct Deployment {
    cluster: TestCluster,
    directories: Vec<PathBuf>,
}

impl Deployment {
    /// A single node has the default bucket, which is in its data directory. Several nodes have an S3 server.
    fn start(node_count: u16) -> Self {
        let mut cluster =
            start_cluster(ClusterOptions { node_count, group_count: 2, ..ClusterOptions::default() });
        let mut directories: Vec<_> =
            (0..node_count.into()).map(|index| cluster.get_data_directory(index)).collect();
        if node_count == 1 {
            cluster.kill_node(0);
            cluster.erase_node_data(0);
            cluster.add_node_setting(0, "object_store.url", "");
            cluster.restart_node(0);
            run_tailwater(&["cluster", "init", "--groups", "2", "--endpoint", cluster.get_node_url(0)], &[])
                .expect_success();
            assert!(directories[0].join("objects").exists());
        } else {
            directories.push(cluster.get_directory().join("object-store"));
        }
        Self { cluster, directories }
    }

    /// Stops everything cleanly, runs `script`, and starts the nodes as after a reboot.
    fn restart_after_script(&mut self, script: &str) {
        let (indexes, cluster) = (0..self.cluster.get_node_count(), &mut self.cluster);
        indexes.clone().for_each(|index| cluster.terminate_node(index));
        cluster.kill_store();
        for directory in &self.directories {
            assert!(Command::new("sh").args(["-c", script]).arg(directory).status().unwrap().success());
        }
        cluster.restart_store();
        for index in indexes {
            cluster.remove_freshness_marker(index);
            cluster.restart_node(index);
        }
    }

    fn build_arguments<'a>(&'a self, arguments: &[&'a str]) -> Vec<&'a str> {
        [&["cluster", "--endpoint", self.cluster.get_node_url(0)], arguments].concat()
    }

    fn assert_refusal(&self) {
        let (cluster, command) = (&self.cluster, "`tailwater cluster recover`");
        for index in 0..cluster.get_node_count() {
            let url = format!("{}/readyz", cluster.get_node_url(index));
            wait_until("/readyz names the command", || {
                send_once("GET", &url, &[], &[]).get_text().contains(command)
            });
            wait_until("the log names the command", || cluster.read_node_log(index).contains(command));
        }
        let headers = [("content-type", "application/octet-stream")];
        assert_eq!(send_once("POST", &cluster.get_stream_url(0, "chat"), &headers, b"BBBBBBBB").status, 503);
        assert!(cluster.get_cluster_status(0)["remedies"].to_string().contains(command));
        assert!(!run_tailwater(&self.build_arguments(&["resume"]), &[]).is_success());
    }
}

fn check_restored_backup(node_count: u16, restore_script: &str) {
    let mut deployment = Deployment::start(node_count);
    let mut stream = RecordedStream::create(&deployment.cluster, 0, "chat");
    stream.append_bytes(0, b"saved");
    deployment.restart_after_script(BACK_UP);
    deployment.cluster.wait_until_ready();
    stream.append_bytes(0, b"AAAA");
    let url = deployment.cluster.get_stream_url(0, "later");
    let lost_offset = get_next_offset(&send_with_retries("PUT", &url, &[], b"AAAA"));

    deployment.restart_after_script(restore_script);
    deployment.assert_refusal();
    let plan_url = format!("{}/v1/cluster/recover", deployment.cluster.get_node_url(0));
    let plan: Value = serde_json::from_slice(&send_with_retries("GET", &plan_url, &[], &[]).body).unwrap();
    run_tailwater(
        &deployment.build_arguments(&["recover", "--confirm", plan["plan_id"].as_str().unwrap()]),
        &[],
    )
    .expect_success();
    deployment.cluster.wait_until_ready();

    assert_eq!(send_with_retries("GET", stream.get_url(0), &[], &[]).body, b"saved");
    assert_eq!(stream.try_append_bytes(0, b"BBBBBBBB").unwrap().status, 409);
    assert_eq!(send_with_retries("PUT", &url, &[], b"BBBBBBBB").status, 201);
    let response = send_with_retries("GET", &format!("{url}?offset={lost_offset}"), &[], &[]);
    assert_eq!(response.status, 410, "{}", response.get_text());
}

#[test]
fn refuse_restored_backup_of_default_single_node() {
    check_restored_backup(1, REPLACE);
}

#[test]
fn refuse_backup_that_has_overwritten_single_node_in_place() {
    check_restored_backup(1, OVERWRITE_IN_PLACE);
}

#[test]
fn refuse_restored_backup_of_three_nodes_and_their_bucket() {
    check_restored_backup(3, REPLACE);
}

#[test]
fn continue_on_moved_single_node_after_trust_disk() {
    let mut deployment = Deployment::start(1);
    let mut stream = RecordedStream::create(&deployment.cluster, 0, "chat");
    stream.append_bytes(0, b"saved");
    deployment.restart_after_script(&format!("{BACK_UP} && {REPLACE}"));
    deployment.assert_refusal();
    run_tailwater(&deployment.build_arguments(&["trust-disk", "1"]), &[]).expect_success();
    stream.append_bytes(0, b"more");
    stream.assert_reads_back(0);
}
