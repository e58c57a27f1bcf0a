//! Startup after power loss and after corruption.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tailwater_replica_store::{Checkpoint, ReplicaStore, StoreConfig, StoreError, StoreStats};
use tailwater_storage::{Disk, DiskOperation, RowStore};
use tailwater_types::{GroupId, SegmentId, StreamId, StreamOffset, UnixMillis};

use crate::harness::*;
use crate::model::{GroupModel, build_payload};

const GROUP_COUNT: u32 = 3;
const CHECKPOINT_COUNT: u64 = 16;

type Models = BTreeMap<GroupId, GroupModel>;

/// The expected state after each attempted checkpoint; the index is its `wal_replay_from`.
struct History {
    states: Vec<Models>,
    acknowledged_index: usize,
}

/// Updates, removes and reinstalls groups until an error occurs.
async fn run_workload(store: &Arc<ReplicaStore>, seed: u64, history: &mut History) -> Option<()> {
    let network = Network::connect([store, store], build_snapshot_config(), |_, payload| Some(payload));
    let mut random = StdRng::seed_from_u64(seed);
    for _ in 0..CHECKPOINT_COUNT {
        let mut models = history.states[history.acknowledged_index].clone();
        let mut groups = Vec::new();
        for group in (0..GROUP_COUNT).map(GroupId) {
            match (random.random_range(0..16), models.contains_key(&group)) {
                (0, true) => {
                    models.remove(&group);
                    groups.push(build_removal(group));
                }
                (1..3, true) => {
                    groups.push(build_install(network.receiver.fetch_snapshot(SOURCE, group).await.ok()?))
                }
                (3, true) => drop(network.receiver.fetch_snapshot(SOURCE, group).await.ok()?),
                _ => {
                    let model = models.entry(group).or_default();
                    model.change_randomly(&mut random);
                    groups.push(model.take_checkpoint(group));
                }
            }
        }
        let index = history.states.len() as u64;
        history.states.push(models);
        let checkpoint = Checkpoint {
            wal_replay_from: index,
            minimum_next_sequence: index,
            groups,
            has_cpu_pressure: false,
        };
        store.write_checkpoint(checkpoint, UnixMillis(index * 1000)).ok()?;
        history.acknowledged_index += 1;
    }
    Some(())
}

/// Asserts that the store has the acknowledged or the attempted checkpoint, and continues the history from it.
fn recover_store(storage: &Storage, config: &StoreConfig, history: &mut History) -> Arc<ReplicaStore> {
    let (store, recovered) = storage.try_open(config.clone()).unwrap();
    let index = recovered.wal_replay_from as usize;
    assert!((history.acknowledged_index..history.states.len()).contains(&index));
    history.states.truncate(index + 1);
    history.acknowledged_index = index;
    assert_eq!(recovered.groups.len(), if index == 0 { 0 } else { GROUP_COUNT as usize });
    for saved in recovered.groups {
        let model = history.states[index].get(&saved.group);
        assert_eq!(saved.raft_state, model.map_or("removed".into(), GroupModel::get_raft_state));
        assert_eq!(saved.header.as_ref(), model.map(|model| &model.header));
        model.cloned().unwrap_or_default().assert_matches(&store.open_view(saved.group));
    }
    assert_eq!(storage.list_hot_files().len(), store.get_stats().hot_file_count);
    store
}

#[tokio::test(start_paused = true)]
async fn recover_from_power_loss_at_every_disk_operation() {
    for seed in 0..6 {
        let config = StoreConfig {
            hot_retention: Duration::from_secs(seed % 2 * 2),
            max_compression_bytes_per_second: if seed < 4 { u64::MAX } else { 0 },
            ..build_config()
        };
        for success_count in 0.. {
            let storage = Storage::default();
            storage.disk.inject_error(DiskOperation::Any, success_count);
            let mut history = History { states: vec![Models::new()], acknowledged_index: 0 };
            if let Ok((store, _)) = storage.try_open(config.clone()) {
                run_workload(&store, seed, &mut history).await;
            }
            if storage.disk.get_injected_error_count() == 0 {
                assert_eq!(history.acknowledged_index as u64, CHECKPOINT_COUNT);
                assert!(success_count > 4 * CHECKPOINT_COUNT);
                break;
            }
            storage.disk.lose_power(success_count);
            let store = recover_store(&storage, &config, &mut history);

            // The recovered store must keep working, and must not have leaked anything.
            run_workload(&store, seed + success_count, &mut history).await.unwrap();
            storage.disk.lose_power(seed);
            let store = recover_store(&storage, &config, &mut history);
            write_groups(&store, (0..GROUP_COUNT).map(GroupId).map(build_removal).collect(), 0);
            finish_maintenance(&store, 1_000_000);
            assert_eq!((store.get_stats(), storage.list_hot_files()), (StoreStats::default(), vec![]));
            assert_eq!(storage.count_rows(), 1 + GROUP_COUNT as usize);
        }
    }
}

/// Returns storage with one fragment, its store and the path of its hot file.
fn save_fragment() -> (Storage, Arc<ReplicaStore>, String) {
    let storage = Storage::default();
    let store = storage.open(build_config());
    let mut model = GroupModel::default();
    model.append(1, 100);
    model.seal_segment();
    write_groups(&store, vec![model.take_checkpoint(GROUP)], 0);
    let path = storage.list_hot_files().remove(0);
    (storage, store, path)
}

fn assert_open_is_corrupt(storage: &Storage) {
    assert!(storage.try_open(build_config()).is_err_and(|error| error.is_corruption()));
}

fn assert_reads_are_corrupt(store: &ReplicaStore) {
    let view = store.open_view(GROUP);
    assert!(
        view.read_hot_range(SegmentId(0), StreamId(1), StreamOffset::ZERO..StreamOffset(100))
            .unwrap_err()
            .is_corruption()
    );
    assert!(view.read_segment(SegmentId(0)).unwrap_err().is_corruption());
}

fn assert_scrub_finds_corruption(storage: &Storage) {
    let store = storage.open(build_config());
    assert!(store.list_corrupt_groups().is_empty());
    let cursor = store.scrub_fragments(&Default::default(), 1).unwrap().unwrap();
    assert!(store.scrub_fragments(&cursor, 1).unwrap().is_none());
    assert_eq!(store.list_corrupt_groups(), [GROUP]);
    assert_reads_are_corrupt(&store);
}

#[test]
fn report_only_lasting_read_error_as_corruption() {
    for (failure_count, expected_groups) in [(1, &[][..]), (u64::MAX, &[GROUP])] {
        let (storage, store, path) = save_fragment();
        storage.disk.inject_bad_sector(&path, 0, failure_count).unwrap();
        assert_eq!(
            store
                .open_view(GROUP)
                .read_hot_range(SegmentId(0), StreamId(1), StreamOffset::ZERO..StreamOffset(100))
                .is_ok(),
            expected_groups.is_empty()
        );
        assert_eq!(store.list_corrupt_groups(), expected_groups);
    }
}

#[test]
fn withdraw_read_error_once_the_fragment_is_read_intact() {
    let (storage, store, path) = save_fragment();
    let list_after_scrub = || {
        store.scrub_fragments(&Default::default(), usize::MAX).unwrap();
        store.list_corrupt_groups()
    };
    storage.disk.inject_bad_sector(&path, 0, u64::MAX).unwrap();
    assert_eq!([list_after_scrub(), list_after_scrub()], [[GROUP]; 2]);
    storage.disk.clear_errors();
    assert_eq!(list_after_scrub(), []);

    // A disk that has returned wrong bytes is not trusted again.
    for _ in 0..2 {
        storage.disk.flip_bit(&path, 0).unwrap();
        assert_eq!(list_after_scrub(), [GROUP]);
    }
}

#[test]
fn detect_missing_hot_file() {
    let (storage, store, path) = save_fragment();
    storage.disk.remove_file(&path).unwrap();
    assert_reads_are_corrupt(&store);
    assert_scrub_finds_corruption(&storage);
}

#[test]
fn detect_truncated_hot_file() {
    let (storage, store, path) = save_fragment();
    storage.disk.open_file(&path).unwrap().set_length(50).unwrap();
    assert_reads_are_corrupt(&store);
    assert_scrub_finds_corruption(&storage);
}

#[test]
fn detect_flipped_bit_in_every_byte_of_a_fragment() {
    let (storage, store, path) = save_fragment();
    for offset in 0..store.get_stats().live_bytes {
        storage.disk.flip_bit(&path, offset * 8 + offset % 8).unwrap();
        assert_reads_are_corrupt(&store);
        storage.disk.flip_bit(&path, offset * 8 + offset % 8).unwrap();
    }
}

#[test]
fn verify_only_footer_and_requested_blocks_of_cached_fragment() {
    let (storage, mut model) = (Storage::default(), GroupModel::default());
    let store = storage.open(build_config());
    (1..=4).for_each(|stream| model.append(stream, 16_000));
    write_groups(&store, vec![model.take_checkpoint(GROUP)], 0);
    let (path, view) = (storage.list_hot_files().remove(0), store.open_view(GROUP));
    let read_stream =
        || view.read_hot_range(SegmentId(0), StreamId(1), StreamOffset::ZERO..StreamOffset(16_000));
    let expected_data = Some(build_payload(1, 0..16_000));
    assert_eq!(read_stream().unwrap(), expected_data);

    let byte_count = store.get_stats().live_bytes;
    let unused_bytes = 17_000..byte_count - 200;
    for offset in (0..byte_count).filter(|offset| offset % 97 == 0 || *offset >= unused_bytes.end) {
        storage.disk.flip_bit(&path, offset * 8).unwrap();
        match read_stream() {
            Ok(data) => assert!(
                data == expected_data && (16_000..byte_count - 50).contains(&offset),
                "offset {offset}"
            ),
            Err(error) => {
                assert!(error.is_corruption() && !unused_bytes.contains(&offset), "offset {offset}")
            }
        }
        storage.disk.flip_bit(&path, offset * 8).unwrap();
    }
}

#[test]
fn detect_lost_row_store_without_hot_files() {
    let storage = Storage::default();
    storage.open(build_config());
    assert_open_is_corrupt(&Storage { rows: Arc::default(), ..storage });
}

#[test]
fn refuse_unknown_format_version() {
    let storage = Storage::default();
    storage.rows.commit(vec![("m".into(), Some(vec![7].into()))]).unwrap();
    assert!(matches!(storage.try_open(build_config()), Err(StoreError::UnsupportedVersion { found: 7, .. })));
}
