//! Trimming and rewriting of hot files.

use std::sync::Arc;
use std::time::Duration;

use tailwater_replica_store::{Checkpoint, GroupCheckpoint, ReplicaStore, StoreConfig, StoreStats};
use tailwater_types::{Bytes, GroupId, SegmentId, UnixMillis};

use crate::harness::*;
use crate::model::GroupModel;

/// Saves a segment of 8,000 bytes at time zero, and its object commit at time 1,000.
fn upload_segment(storage: &Storage, config: StoreConfig) -> (Arc<ReplicaStore>, GroupModel) {
    let store = storage.open(config);
    let mut model = GroupModel::default();
    model.append(1, 8000);
    model.seal_segment();
    write_groups(&store, vec![model.take_checkpoint(GROUP)], 0);
    assert!((8000..8200).contains(&store.get_stats().untiered_bytes));
    assert!(!store.is_maintenance_due(UnixMillis::MAX), "a segment that is in no object must stay");
    model.commit_sealed_segments();
    write_groups(&store, vec![model.take_checkpoint(GROUP)], 1000);
    assert_eq!(store.get_stats().untiered_bytes, 0);
    (store, model)
}

fn build_retaining_config() -> StoreConfig {
    StoreConfig { hot_retention: Duration::from_secs(60), ..build_config() }
}

#[test]
fn trim_with_the_object_commit_at_zero_retention() {
    let storage = Storage::default();
    let (store, model) = upload_segment(&storage, build_config());
    assert_eq!((store.get_stats(), storage.list_hot_files()), (StoreStats::default(), vec![]));
    model.assert_matches(&store.open_view(GROUP));
}

#[test]
fn trim_idle_group_after_retention_and_restart() {
    let storage = Storage::default();
    let (_, model) = upload_segment(&storage, build_retaining_config());
    let store = storage.open(build_retaining_config());
    assert!(!store.is_maintenance_due(UnixMillis(60_999)));
    write_groups(&store, Vec::new(), 60_999);
    assert!(store.open_view(GROUP).is_segment_local(SegmentId(0)));
    model.assert_matches(&store.open_view(GROUP));
    finish_maintenance(&store, 61_000);
    assert!(!store.open_view(GROUP).is_segment_local(SegmentId(0)));
    assert!(storage.list_hot_files().is_empty());
}

#[test]
fn keep_unconfirmed_segment_through_restart() {
    let storage = Storage::default();
    let (_, model) = upload_segment(&storage, build_retaining_config());
    storage.open(build_config()).write_checkpoint(Checkpoint::default(), UnixMillis(2000)).unwrap();
    let store = storage.open(build_config());
    assert!(
        store.open_view(GROUP).is_segment_local(SegmentId(0)) && !store.is_maintenance_due(UnixMillis(2000))
    );
    assert_eq!(store.list_unchecked_groups(), [GROUP]);
    finish_maintenance(&store, 2000);
    assert!(storage.list_hot_files().is_empty());
    model.assert_matches(&store.open_view(GROUP));
}

#[test]
fn trim_early_under_disk_pressure() {
    let over_budget = StoreConfig { hot_budget_bytes: 1000, ..build_retaining_config() };
    let disk_low = StoreConfig { min_available_bytes: 1 << 20, ..build_retaining_config() };
    for config in [over_budget, disk_low] {
        let storage = Storage::default();
        storage.disk.set_capacity(1 << 20);
        upload_segment(&storage, config);
        assert!(storage.list_hot_files().is_empty());
    }
}

#[test]
fn copy_fragments_on_low_disk_only_if_they_fit() {
    let storage = Storage::default();
    let store = storage.open(StoreConfig {
        min_available_bytes: 64 << 10,
        hot_file_bytes: 1 << 20,
        ..build_config()
    });
    let (mut kept, mut removed) = (GroupModel::default(), GroupModel::default());
    kept.append(1, 40_000);
    removed.append(1, 50_000);
    write_groups(&store, vec![kept.take_checkpoint(GROUP), removed.take_checkpoint(GroupId(1))], 0);
    let (paths, used_bytes) = (storage.list_hot_files(), storage.disk.get_used_bytes());
    storage.disk.set_capacity(used_bytes + 30_000);
    write_groups(&store, vec![build_removal(GroupId(1))], 0);
    finish_maintenance(&store, 0);
    assert_eq!((storage.list_hot_files(), storage.disk.get_used_bytes()), (paths, used_bytes));

    storage.disk.set_capacity(used_bytes + 50_000);
    write_groups(&store, Vec::new(), 0);
    finish_maintenance(&store, 0);
    assert!(storage.disk.get_used_bytes() < used_bytes / 2);
    kept.assert_matches(&store.open_view(GROUP));
}

#[test]
fn keep_files_until_their_views_are_dropped() {
    let storage = Storage::default();
    let (store, model) = upload_segment(&storage, build_retaining_config());
    let view = store.open_view(GROUP);
    write_groups(&store, Vec::new(), 61_000);
    assert_eq!((store.get_stats().hot_file_count, storage.list_hot_files().len()), (0, 1));
    assert!(view.is_segment_local(SegmentId(0)));
    model.assert_matches(&view);
    assert!(
        !store.is_maintenance_due(UnixMillis(61_000)),
        "a pinned file must not cause continuous checkpoints"
    );
    drop(view);
    finish_maintenance(&store, 61_000);
    assert!(storage.list_hot_files().is_empty());
}

#[test]
fn free_the_raft_states_of_other_groups_while_a_view_is_open() {
    let store = Storage::default().open(build_config());
    let raft_state = Bytes::from(vec![1; 1000]);
    let other_group = GroupCheckpoint { raft_state: raft_state.clone(), ..build_removal(GroupId(1)) };
    write_groups(&store, vec![other_group, build_removal(GROUP)], 0);
    let views = [GROUP, GroupId(1)].map(|group| store.open_view(group));
    assert!(raft_state.is_unique(), "the store or a view keeps a saved Raft state in memory");
    write_groups(&store, vec![build_removal(GroupId(1))], 0);
    assert!(views[0].get_raft_state().unwrap().is_some());
    assert_eq!(views[1].get_raft_state().unwrap(), Some(raft_state));
}

#[test]
fn copy_remaining_fragments_after_the_delay() {
    let storage = Storage::default();
    let store = storage.open(build_config());
    let (mut uploaded, mut unuploaded) = (GroupModel::default(), GroupModel::default());
    for _ in 0..20 {
        unuploaded.append(1, 20);
        uploaded.append(1, 16_500);
        write_groups(
            &store,
            vec![unuploaded.take_checkpoint(GroupId(1)), uploaded.take_checkpoint(GROUP)],
            0,
        );
    }
    uploaded.seal_segment();
    uploaded.commit_sealed_segments();
    write_groups(&store, vec![uploaded.take_checkpoint(GROUP)], 0);
    finish_maintenance(&store, 1999);
    let untiered_bytes = store.get_stats().untiered_bytes;
    assert_eq!(storage.list_hot_files().len(), 20);
    finish_maintenance(&store, 2000);
    assert!(storage.list_hot_files().len() <= 3);
    assert_eq!(
        (store.get_stats().untiered_bytes, store.get_stats().live_bytes),
        (untiered_bytes, untiered_bytes)
    );
    unuploaded.assert_matches(&store.open_view(GroupId(1)));
}

#[test]
fn purge_removed_group_and_keep_its_raft_state() {
    let storage = Storage::default();
    let (store, mut model) = upload_segment(&storage, build_retaining_config());
    (0..100u8).for_each(|key| model.change_row(vec![key], Some("value".into())));
    write_groups(&store, vec![model.take_checkpoint(GROUP)], 1000);
    write_groups(&store, vec![build_removal(GROUP)], 1000);
    write_groups(&store, Vec::new(), 1000);
    GroupModel::default().assert_matches(&store.open_view(GROUP));

    let (store, recovered) = storage.try_open(build_retaining_config()).unwrap();
    assert_eq!((&recovered.groups[0].raft_state[..], &recovered.groups[0].header), (&b"removed"[..], &None));
    let mut new_model = GroupModel::default();
    new_model.change_row("new", Some("value".into()));
    write_groups(&store, vec![new_model.take_checkpoint(GROUP)], 1000);
    finish_maintenance(&store, 61_000);
    new_model.assert_matches(&store.open_view(GROUP));
    // The metadata, the group and its new row.
    assert_eq!((storage.count_rows(), storage.list_hot_files()), (3, vec![]));
}

/// A removal detaches the group's keyspace, as the installation of a snapshot does.
#[test]
fn bound_detached_keyspaces_that_arrive_faster_than_the_purge() {
    let storage = Storage::default();
    let store = storage.open(build_config());
    let count_rows_after_removals = |removal_count| {
        for _ in 0..removal_count {
            let mut model = GroupModel::default();
            (0..100u8).for_each(|key| model.change_row(vec![key], Some("value".into())));
            write_groups(&store, vec![model.take_checkpoint(GROUP)], 0);
            write_groups(&store, vec![build_removal(GROUP)], 0);
        }
        storage.count_rows()
    };
    let row_counts = [20, 60].map(count_rows_after_removals);
    assert!(row_counts[1] < 2 * row_counts[0], "detached rows accumulate: {row_counts:?}");
}
