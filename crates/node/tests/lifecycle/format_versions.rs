//! Metadata files and objects of a later format version.

use std::time::Duration;

use object_store::ObjectStoreExt;
use object_store::path::Path;
use tailwater_storage::{Disk, FileFormat};
use tailwater_types::*;
use tokio::time::sleep;

use crate::cluster::{Launcher, run_test};
use crate::forced_recovery::restore_cluster;
use crate::{build_name, check_streams, create_streams};

fn encode_version_3(magic: &[u8; 4]) -> Vec<u8> {
    FileFormat { magic: *magic, version: 3, corruption_message: "" }.encode(&"fields of version 3")
}

/// Uploads one stream, stops the cluster, and stores `content` at `suffix` below the cluster's prefix.
async fn prepare_bucket(launcher: &mut Launcher, suffix: &str, content: Vec<u8>) -> Path {
    let (_machines, processes) = launcher.create_cluster().await;
    create_streams(&processes[0], 0..1).await;
    sleep(Duration::from_secs(6)).await;
    let path = Path::from(format!("{}/{suffix}", processes[0].node.get_descriptor().unwrap().cluster_id));
    drop(processes);
    launcher.object_store.put(&path, content.into()).await.unwrap();
    path
}

async fn assert_restore_fails(mut launcher: Launcher, suffix: &str, content: Vec<u8>, expected_cause: &str) {
    let path = prepare_bucket(&mut launcher, suffix, content).await;
    let processes = launcher.start_nodes(&Default::default());
    let message = processes[0].node.restore_cluster(Default::default(), None).await.unwrap_err().to_string();
    assert!(message.ends_with(&format!("cannot use {path}: {expected_cause}")), "{message}");
    assert!(processes.iter().all(|process| process.node.get_descriptor().is_none()));
}

#[test]
fn refuse_unknown_version_of_identity() {
    run_test(async |mut launcher| {
        let (machines, processes) = launcher.create_cluster().await;
        drop(processes);
        let format = FileFormat { magic: *b"TWID", version: 6, corruption_message: "" };
        let (disk, content) = (&machines[0].disk, format.encode(&"fields of version 6"));
        ["identity", "identity.backup"].iter().for_each(|path| disk.replace_file(path, &content).unwrap());
        let message = launcher.start_node(1, &machines[0]).err().unwrap().to_string();
        let expected_cause = "it has format version 6; this release supports version 5";
        assert!(message.contains("`identity`") && message.ends_with(expected_cause), "{message}");
        assert_eq!(disk.read_file("identity").unwrap(), Some(content));
    });
}

#[test]
fn ignore_unknown_version_of_cached_cluster_map() {
    run_test(async |mut launcher| {
        let (machines, processes) = launcher.create_cluster().await;
        create_streams(&processes[0], 0..10).await;
        drop(processes);
        machines[0].disk.replace_file("cluster-map", &encode_version_3(b"TWCM")).unwrap();
        check_streams(&launcher.start_nodes(&machines)[0], 10).await;
    });
}

#[test]
fn refuse_unknown_version_of_catalog() {
    let content = br#"{"version": 5}"#.to_vec();
    run_test(async |launcher| {
        assert_restore_fails(launcher, "cluster.json", content, "version is 5; expected 4").await
    });
}

#[test]
fn refuse_unknown_version_of_recovery_record() {
    let content = FileFormat { magic: *b"TWRC", version: 4, corruption_message: "" }.encode(&());
    let expected_cause = "it has format version 4; this release supports version 3";
    run_test(async |launcher| {
        assert_restore_fails(launcher, "recoveries/0000000001", content, expected_cause).await
    });
}

#[test]
fn suspend_restore_at_unknown_version_of_reference_list() {
    run_test(async |mut launcher| {
        let suffix =
            format!("references/{}/ffffffff-0000000000000000-0000000000000000", build_name(0).get_group(8));
        let path = prepare_bucket(
            &mut launcher,
            &suffix,
            FileFormat { magic: *b"TWRL", version: 3, corruption_message: "" }.encode(&()),
        )
        .await;
        let processes = restore_cluster(&mut launcher).await;
        let router = processes[0].wait_for_router().await;
        assert!(router.submit_write(build_name(0), Operation::Delete).await.is_err());

        launcher.object_store.delete(&path).await.unwrap();
        sleep(Duration::from_secs(60)).await;
        check_streams(&processes[0], 1).await;
    });
}
