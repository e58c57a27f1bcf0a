//! `cluster restore` from a bucket that lacks its heartbeats, or that several copies of the cluster have used.

use std::collections::BTreeMap;
use std::time::Duration;

use object_store::ObjectStoreExt;
use object_store::path::Path;
use tailwater_node::BucketClaimError;
use tailwater_tiering::{BranchId, Ownership, RestoreOptions};
use tailwater_types::*;
use tokio::time::sleep;

use crate::cluster::{Launcher, Machine, Process, run_test, wait_until};
use crate::failover::build_append;
use crate::forced_recovery::try_recovery;
use crate::ownership::{
    STREAM_COUNT, create_tiered_cluster, snapshot_machines, start_copy_during_pause, wait_for_ownership,
};
use crate::restore::{UPLOAD_DELAY, copy_objects, delete_objects};
use crate::store_binding::connect_faulty_store;
use crate::{build_name, create_streams};

pub async fn append_and_upload(process: &Process, indexes: std::ops::Range<usize>, text: &'static str) {
    let router = process.wait_for_router().await;
    for name in indexes.map(build_name) {
        let result = router.submit_write(name, build_append(text)).await;
        assert!(matches!(result, Ok(Outcome::Appended(_))), "{result:?}");
    }
    sleep(UPLOAD_DELAY).await;
}

pub async fn check_suffixes(process: &Process, indexes: std::ops::Range<usize>, expected_suffix: &str) {
    let router = process.wait_for_router().await;
    for name in indexes.map(build_name) {
        let (start, expected) = (ReadStart::Beginning, format!("{name}{expected_suffix}"));
        let request = ReadRequest { name, start, max_bytes: 100, renews_ttl: false, subscribes: false };
        assert_eq!(router.submit_read(request).await.unwrap().unwrap().data, expected);
    }
}

pub async fn put_objects(launcher: &Launcher, objects: BTreeMap<Path, Bytes>) {
    for (path, bytes) in objects {
        launcher.object_store.put(&path, bytes.into()).await.unwrap();
    }
}

fn build_options(process: &Process, branch_id: Option<BranchId>) -> RestoreOptions {
    RestoreOptions {
        cluster_id: Some(process.node.get_descriptor().unwrap().cluster_id),
        branch_id,
        accepts_loss: false,
    }
}

pub async fn run_restore(launcher: &mut Launcher, options: RestoreOptions) -> Result<Vec<Process>, String> {
    let processes = start_restore(launcher, options).await?;
    sleep(Duration::from_secs(10)).await;
    Ok(processes)
}

async fn start_restore(launcher: &mut Launcher, options: RestoreOptions) -> Result<Vec<Process>, String> {
    launcher.switch_to_new_network();
    let processes = launcher.start_nodes(&Default::default());
    processes[0].node.restore_cluster(options, None).await.map_err(|error| error.to_string())?;
    Ok(processes)
}

#[test]
fn fail_without_heartbeat_unless_loss_is_accepted() {
    for is_upgraded in [false, true] {
        run_test(async |mut launcher| {
            let options = build_options(&create_tiered_cluster(&mut launcher).await.1[0], None);
            delete_objects(&launcher, &format!("/0/{}/", build_name(0).get_group(8))).await;
            delete_objects(&launcher, "/owners/").await;
            if is_upgraded {
                let path = Path::from(format!("{}/cluster.json", options.cluster_id.unwrap()));
                let catalog = r#"{"version":1,"group_count":8,"inherited_epoch_count":0}"#;
                put_objects(&launcher, [(path, catalog.into())].into()).await;
            } else {
                delete_objects(&launcher, "/runs/").await;
            }
            let message = run_restore(&mut launcher, options).await.err().unwrap();
            assert!(message.contains("/owners/ is missing"), "{message}");
            let processes =
                run_restore(&mut launcher, RestoreOptions { accepts_loss: true, ..options }).await.unwrap();
            let index =
                (1..).find(|&index| build_name(index).get_group(8) != build_name(0).get_group(8)).unwrap();
            check_suffixes(&processes[0], index..index + 1, "").await;
        });
    }
}

#[test]
fn wait_for_missing_run_records() {
    run_test(async |mut launcher| {
        let options = build_options(&create_tiered_cluster(&mut launcher).await.1[0], None);
        delete_objects(&launcher, "/runs/").await;
        let processes = run_restore(&mut launcher, options).await.unwrap();
        let errors = processes[0].node.get_cluster_status().await.restore_errors;
        assert!(errors.contains_key(&build_name(0).get_group(8).0), "{errors:?}");
        let paths = errors.values().map(|cause| cause.split_once("create the empty object ").unwrap().1);
        put_objects(&launcher, paths.map(|path| (path.into(), Bytes::new())).collect()).await;
        sleep(UPLOAD_DELAY).await;
        check_suffixes(&processes[0], 0..STREAM_COUNT, "").await;
    });
}

#[test]
fn restore_chosen_copy_before_recovery_and_original_after_it() {
    run_test(async |mut launcher| {
        let (machines, originals) = launcher.create_cluster().await;
        create_streams(&originals[0], 0..STREAM_COUNT).await;
        sleep(2 * UPLOAD_DELAY).await;
        let default_options = build_options(&originals[0], None);
        let original_options = build_options(&originals[0], originals[0].node.get_branch_id());
        drop(originals);
        // Each start raises the copy's terms.
        let snapshots = snapshot_machines(&machines);
        wait_for_ownership(&launcher.start_nodes(&snapshots), Ownership::Waiting).await;
        let copies = launcher.start_nodes(&snapshots);
        wait_for_ownership(&copies, Ownership::Waiting).await;
        for _ in 0..2 {
            append_and_upload(&copies[0], 0..STREAM_COUNT, "-copy").await;
        }
        let copy_options = build_options(&copies[0], copies[0].node.get_branch_id());
        drop(copies);
        let objects = copy_objects(&launcher, 0).await;

        let message = run_restore(&mut launcher, default_options).await.err().unwrap();
        for (options, suffix) in [(original_options, ""), (copy_options, "-copy-copy")] {
            assert!(message.contains(&options.branch_id.unwrap().to_string()), "{message}");
            check_suffixes(&run_restore(&mut launcher, options).await.unwrap()[0], 0..STREAM_COUNT, suffix)
                .await;
        }

        let originals = launcher.start_nodes(&machines);
        wait_for_ownership(&originals, Ownership::Superseded).await;
        try_recovery(&originals[0]).await.unwrap();
        originals[0].node.claim_bucket(false).await.unwrap();
        wait_for_ownership(&originals, Ownership::Owner).await;
        create_streams(&originals[0], STREAM_COUNT..STREAM_COUNT + 4).await;
        append_and_upload(&originals[0], STREAM_COUNT..STREAM_COUNT + 4, "-original").await;
        drop(originals);
        // The sweep was interrupted.
        put_objects(&launcher, objects).await;
        let processes = run_restore(&mut launcher, default_options).await.unwrap();
        check_suffixes(&processes[0], STREAM_COUNT..STREAM_COUNT + 4, "-original").await;
        check_suffixes(&processes[0], 0..STREAM_COUNT, "").await;
    });
}

#[test]
fn discard_objects_of_drill_although_recovered_cluster_restarts_before_first_heartbeat() {
    run_test(async |mut launcher| {
        let store = connect_faulty_store(&mut launcher);
        let (machines, originals) = launcher.create_cluster().await;
        create_streams(&originals[0], 0..STREAM_COUNT).await;
        sleep(2 * UPLOAD_DELAY).await;
        let default_options = build_options(&originals[0], None);
        let snapshots = snapshot_machines(&machines);
        // No heartbeat or WAL position outdates the snapshots, so both copies upload the next segments.
        store.state.lock().failed_list_path = Some("/owners");
        store.state.lock().dropped_put_path = Some("/positions");
        append_and_upload(&originals[0], 0..STREAM_COUNT, "-original").await;
        drop(originals);
        store.state.lock().failed_list_path = None;
        store.state.lock().dropped_put_path = None;
        let copies = launcher.start_nodes(&snapshots);
        wait_for_ownership(&copies, Ownership::Waiting).await;
        append_and_upload(&copies[0], 0..STREAM_COUNT, "-copy").await;
        drop(copies);

        let originals = launcher.start_nodes(&machines);
        wait_for_ownership(&originals, Ownership::Superseded).await;
        let block_heartbeats = async {
            while !store.state.lock().puts.iter().any(|(path, _)| path.as_ref().contains("/recoveries/")) {
                sleep(Duration::from_millis(1)).await;
            }
            store.state.lock().failed_list_path = Some("/owners");
            sleep(Duration::from_secs(5)).await;
        };
        tokio::select! {
            biased;
            () = block_heartbeats => {}
            result = try_recovery(&originals[0]) => panic!("the recovery ended without a heartbeat: {result:?}"),
        }
        drop(originals);
        store.state.lock().failed_list_path = None;

        let originals = launcher.start_nodes(&machines);
        wait_for_ownership(&originals, Ownership::Owner).await;
        drop(originals);
        let processes = run_restore(&mut launcher, default_options).await.unwrap();
        check_suffixes(&processes[0], 0..STREAM_COUNT, "-original").await;
    });
}

#[test]
fn ignore_later_uploads_of_original_after_rollback_to_snapshots() {
    run_test(async |mut launcher| {
        let (machines, mut originals) = launcher.create_cluster().await;
        create_streams(&originals[0], 0..STREAM_COUNT).await;
        sleep(2 * UPLOAD_DELAY).await;
        let (snapshots, options) = (snapshot_machines(&machines), build_options(&originals[0], None));
        // A rolling restart raises the original's terms within its branch.
        for index in [0, 1, 2, 0, 1, 2] {
            originals.remove(index);
            sleep(Duration::from_secs(3)).await;
            originals.insert(index, launcher.start_node(index as u32 + 1, &machines[index]).unwrap());
            sleep(Duration::from_secs(3)).await;
            append_and_upload(&originals[0], 0..STREAM_COUNT, "-original").await;
        }
        drop(originals);
        let objects = copy_objects(&launcher, 0).await;

        let copies = launcher.start_nodes(&snapshots);
        wait_for_ownership(&copies, Ownership::Superseded).await;
        try_recovery(&copies[0]).await.unwrap();
        create_streams(&copies[0], STREAM_COUNT..STREAM_COUNT + 4).await;
        let upload = append_and_upload(&copies[0], STREAM_COUNT..STREAM_COUNT + 4, "-copy");
        tokio::join!(copies[0].node.claim_bucket(true), upload).0.unwrap();
        wait_for_ownership(&copies, Ownership::Owner).await;
        drop(copies);
        put_objects(&launcher, objects).await;
        let processes = start_restore(&mut launcher, options).await.unwrap();
        let is_restored = async || processes[0].node.get_cluster_status().await.groups_available == 8;
        tokio::time::timeout(Duration::from_secs(10), wait_until(is_restored)).await.unwrap();
        check_suffixes(&processes[0], STREAM_COUNT..STREAM_COUNT + 4, "-copy").await;
        check_suffixes(&processes[0], 0..STREAM_COUNT, "").await;
    });
}

#[test]
fn restore_either_of_two_contested_copies_on_request() {
    run_test(async |mut launcher| {
        let (machines, originals) = create_tiered_cluster(&mut launcher).await;
        let copies = start_copy_during_pause(&mut launcher, &machines).await;
        let mut cases = Vec::new();
        for (processes, indexes, suffix) in
            [(&originals, 0..STREAM_COUNT, "-original"), (&copies, 0..4, "-copy")]
        {
            wait_for_ownership(processes, Ownership::Contested).await;
            append_and_upload(&processes[0], indexes.clone(), suffix).await;
            cases.push((build_options(&processes[0], processes[0].node.get_branch_id()), indexes, suffix));
        }
        let default_options = build_options(&originals[0], None);
        drop((originals, copies));
        let message = run_restore(&mut launcher, default_options).await.err().unwrap();
        for (options, indexes, suffix) in cases {
            assert!(message.contains(&options.branch_id.unwrap().to_string()), "{message}");
            let processes = run_restore(&mut launcher, options).await.unwrap();
            check_suffixes(&processes[0], indexes.end..STREAM_COUNT, "").await;
            check_suffixes(&processes[0], indexes, suffix).await;
            // A started restore accepts a loss only for its own branch.
            let options = RestoreOptions { accepts_loss: true, ..options };
            processes[0].node.restore_cluster(options, None).await.unwrap();
            let options = RestoreOptions { branch_id: Some(BranchId(1)), ..options };
            processes[0].node.restore_cluster(options, None).await.unwrap_err();
        }
    });
}

/// Returns snapshots of a lost cluster. It has since appended to each stream, and merged all of their objects.
pub async fn take_snapshots_before_merge(launcher: &mut Launcher) -> [Machine; 3] {
    let (machines, originals) = create_tiered_cluster(launcher).await;
    let (snapshots, inputs) = (snapshot_machines(&machines), copy_objects(launcher, 0).await);
    append_and_upload(&originals[0], 0..STREAM_COUNT, "-original").await;
    wait_until(async || copy_objects(launcher, 0).await.keys().all(|path| !inputs.contains_key(path))).await;
    snapshots
}

#[test]
fn keep_merged_objects_of_original_after_recovery_on_snapshots() {
    run_test(async |mut launcher| {
        let snapshots = take_snapshots_before_merge(&mut launcher).await;
        let objects = copy_objects(&launcher, 0).await;
        let copies = launcher.start_nodes(&snapshots);
        wait_for_ownership(&copies, Ownership::Superseded).await;
        assert!(!copies[0].node.plan_recovery().await.unwrap().missing_objects.is_empty());
        sleep(UPLOAD_DELAY).await;
        assert_eq!(copies[0].node.get_bucket_ownership(), Some(Ownership::Superseded));

        try_recovery(&copies[0]).await.unwrap();
        let result = copies[0].node.claim_bucket(false).await;
        assert!(matches!(result, Err(BucketClaimError::MissingObjects { .. })), "{result:?}");
        copies[0].node.claim_bucket(true).await.unwrap();
        wait_for_ownership(&copies, Ownership::Owner).await;
        // Until the epoch is accepted, no object is deleted, whatever the groups miss.
        drop(copies);
        launcher.lifecycle.accepted_epoch = 1;
        let copies = launcher.start_nodes(&snapshots);
        wait_for_ownership(&copies, Ownership::Owner).await;
        sleep(2 * UPLOAD_DELAY).await;
        assert!(copy_objects(&launcher, 0).await.keys().eq(objects.keys()));
        assert!(copies[0].node.get_cluster_status().await.missing_objects > 0);
    });
}
