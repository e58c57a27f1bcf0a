//! What a checkpoint saves, and how it is read back.

use std::sync::Arc;

use rand::SeedableRng;
use rand::rngs::StdRng;
use tailwater_replica_store::{
    Checkpoint, GroupAction, GroupCheckpoint, HotReceipt, ReplicaStore, StoreConfig, StoreError,
};
use tailwater_storage::{DiskOperation, LocalDisk, LsmConfig, LsmRowStore, RowStore};
use tailwater_streams::{ImmediateRowReader, RowLoad};
use tailwater_types::{
    Bytes, GroupId, LogIndex, ProducerTuple, SegmentId, StreamId, StreamOffset, UnixMillis,
};

use crate::harness::*;
use crate::model::{GroupModel, build_payload};

#[test]
fn keep_rows_of_groups_separate() {
    let store = Storage::default().open(build_config());
    let groups = (0..2).map(|index| {
        let mut model = GroupModel::default();
        model.change_row("key", Some(index.to_string().into()));
        model.take_checkpoint(GroupId(index))
    });
    write_groups(&store, groups.collect(), 0);
    let raft_only = GroupCheckpoint {
        group: GROUP,
        raft_state: "vote".into(),
        applied_index: LogIndex::ZERO,
        action: GroupAction::Update(None),
    };
    write_groups(&store, vec![raft_only], 0);
    let loads = [0, 1, 2].map(|index| RowLoad { group: GroupId(index), key: "key".into(), ticket: 0 });
    assert_eq!(store.load_rows(&loads).unwrap(), [Some(Bytes::from("0")), Some(Bytes::from("1")), None]);
    let values = [0, 1, 2, 9999].map(|index| store.try_load_row(GroupId(index), b"key").unwrap());
    assert_eq!(values, [Some(Bytes::from("0")), Some(Bytes::from("1")), None, None]);
}

#[test]
fn split_large_runs_and_large_fragments() {
    let store = Storage::default().open(build_config());
    let mut model = GroupModel::default();
    model.append(7, 1_000_000);
    (1..600).for_each(|stream| model.append(stream, stream % 3));
    model.seal_segment();
    write_groups(&store, vec![model.take_checkpoint(GROUP)], 0);
    let view = store.open_view(GROUP);
    model.assert_matches(&view);
    for range in [1..2, 131_071..131_073, 262_144..900_001] {
        let data = view
            .read_hot_range(SegmentId(0), StreamId(7), StreamOffset(range.start)..StreamOffset(range.end))
            .unwrap();
        assert_eq!(data, Some(build_payload(7, range)));
    }
}

#[test]
fn skip_compression_only_at_high_rate_without_backlog() {
    const BYTE_COUNT: u64 = 1_500_000;
    let store = Storage::default().open(StoreConfig {
        max_compression_bytes_per_second: BYTE_COUNT,
        hot_budget_bytes: 4 * 2 * BYTE_COUNT,
        hot_file_bytes: 2 << 20,
        ..build_config()
    });
    let text = Bytes::from("some text ".repeat(BYTE_COUNT as usize / 10));
    let mut model = GroupModel::default();
    // The first checkpoint counts as one second. Two uncompressed ones fill a quarter of the hot budget.
    for (stream, (wall_time, is_compressed)) in
        (1..).zip([(0, true), (1000, true), (1999, false), (2000, false), (2001, true)])
    {
        model.append(stream, BYTE_COUNT);
        let mut checkpoint = model.take_checkpoint(GROUP);
        let GroupAction::Update(Some(changes)) = &mut checkpoint.action else { panic!("no changes") };
        changes.fragments[0].runs[0].data = text.clone();
        let previous_bytes = store.get_stats().untiered_bytes;
        write_groups(&store, vec![checkpoint], wall_time);
        let stored_bytes = store.get_stats().untiered_bytes - previous_bytes;
        assert_eq!(stored_bytes < BYTE_COUNT, is_compressed, "{stored_bytes} bytes at {wall_time} ms");
        let data = store.open_view(GROUP).read_hot_range(
            SegmentId(0),
            StreamId(stream),
            StreamOffset::ZERO..StreamOffset(BYTE_COUNT),
        );
        assert!(data.unwrap() == Some(text.clone()), "wrong bytes at {wall_time} ms");
    }
}

#[test]
fn skip_compression_at_lower_rate_under_cpu_pressure() {
    const MAX_RATE: u64 = 800_000;
    for (byte_count, has_cpu_pressure, is_compressed) in
        [(MAX_RATE / 4, false, true), (MAX_RATE / 4, true, false), (MAX_RATE / 8, true, true)]
    {
        let config = StoreConfig { max_compression_bytes_per_second: MAX_RATE, ..build_config() };
        let (store, mut model) = (Storage::default().open(config), GroupModel::default());
        model.append(1, byte_count);
        let mut group = model.take_checkpoint(GROUP);
        let GroupAction::Update(Some(changes)) = &mut group.action else { panic!("no changes") };
        changes.fragments[0].runs[0].data = vec![b'x'; byte_count as usize].into();
        let checkpoint = Checkpoint { groups: vec![group], has_cpu_pressure, ..Checkpoint::default() };
        store.write_checkpoint(checkpoint, UnixMillis::ZERO).unwrap();
        let stored_bytes = store.get_stats().untiered_bytes;
        assert_eq!(stored_bytes < byte_count, is_compressed, "{stored_bytes} of {byte_count} bytes");
    }
}

#[test]
fn find_receipts_of_a_split_run() {
    let store = Storage::default().open(build_config());
    let mut model = GroupModel::default();
    (0..40_000).for_each(|_| model.append(1, 1));
    write_groups(&store, vec![model.take_checkpoint(GROUP)], 0);
    let find_receipt = |sequence| {
        let producer = ProducerTuple { id: "p".into(), epoch: 0, sequence };
        store.open_view(GROUP).find_hot_receipt(SegmentId(0), StreamId(1), &producer).unwrap()
    };
    for sequence in [0, 16_383, 16_384, 39_999] {
        let HotReceipt::Found(run) = find_receipt(sequence) else { panic!("{sequence} was not found") };
        assert_eq!(run.end_offsets[(sequence - run.first_sequence) as usize], StreamOffset(sequence + 1));
    }
    assert_eq!(find_receipt(40_000), HotReceipt::Absent);
}

#[test]
fn read_only_the_fragments_that_hold_the_range() {
    let storage = Storage::default();
    let store = storage.open(build_config());
    let mut model = GroupModel::default();
    for index in 0..600 {
        model.append(1 + index % 3, 10);
        write_groups(&store, vec![model.take_checkpoint(GROUP)], 0);
    }
    let view = store.open_view(GROUP);
    let read_range =
        || view.read_hot_range(SegmentId(0), StreamId(2), StreamOffset(1985)..StreamOffset(2000));
    read_range().unwrap();
    storage.disk.inject_error(DiskOperation::Read, 2);
    assert_eq!(read_range().unwrap(), Some(build_payload(2, 1985..2000)));
    assert!(matches!(read_range(), Err(StoreError::Io(_))));
}

#[test]
fn report_missing_bytes_of_a_local_segment_as_corruption() {
    let store = Storage::default().open(build_config());
    let mut model = GroupModel::default();
    model.append(1, 10);
    write_groups(&store, vec![model.take_checkpoint(GROUP)], 0);
    assert!(
        store
            .open_view(GROUP)
            .read_hot_range(SegmentId(0), StreamId(1), StreamOffset(5)..StreamOffset(11))
            .unwrap_err()
            .is_corruption()
    );
}

#[test]
fn refuse_writes_after_a_failed_sync() {
    let storage = Storage::default();
    let store = storage.open(build_config());
    let mut model = GroupModel::default();
    model.append(1, 10);
    write_groups(&store, vec![model.take_checkpoint(GROUP)], 0);
    let saved_model = model.clone();
    model.append(1, 10);
    storage.disk.inject_error(DiskOperation::Sync, 0);
    let checkpoint = Checkpoint { groups: vec![model.take_checkpoint(GROUP)], ..Checkpoint::default() };
    assert!(matches!(store.write_checkpoint(checkpoint, UnixMillis::ZERO), Err(StoreError::Io(_))));
    storage.disk.clear_errors();
    assert!(store.has_write_failed());
    assert!(matches!(
        store.write_checkpoint(Checkpoint::default(), UnixMillis::ZERO),
        Err(StoreError::Failed(_))
    ));
    saved_model.assert_matches(&store.open_view(GROUP));
}

#[test]
fn reopen_on_real_disk_and_row_store() {
    let directory = tempfile::tempdir().unwrap();
    let open_store = || {
        let disk = Arc::new(LocalDisk::open(directory.path())?);
        let rows = Arc::new(LsmRowStore::open(directory.path().join("rows"), LsmConfig::default())?);
        rows.compact()?;
        ReplicaStore::open(disk, rows, build_config())
    };
    let mut random = StdRng::seed_from_u64(1);
    let mut models = vec![GroupModel::default(); 8];
    for round in 0..4 {
        let (store, recovered) = open_store().unwrap();
        assert_eq!((recovered.wal_replay_from, recovered.minimum_next_sequence), (round * 5, round * 10));
        for step in round * 5 + 1..=round * 5 + 5 {
            let mut groups = Vec::new();
            for (index, model) in (0..).zip(&mut models) {
                model.assert_matches(&store.open_view(GroupId(index)));
                model.change_randomly(&mut random);
                groups.push(model.take_checkpoint(GroupId(index)));
            }
            let checkpoint = Checkpoint {
                wal_replay_from: step,
                minimum_next_sequence: step * 2,
                groups,
                has_cpu_pressure: false,
            };
            store.write_checkpoint(checkpoint, UnixMillis(step * 1000)).unwrap();
        }
    }
    std::fs::remove_dir_all(directory.path().join("rows")).unwrap();
    assert!(open_store().is_err_and(|error| error.is_corruption()));
}

#[test]
#[allow(clippy::disallowed_methods, reason = "a blocked read needs a second thread")]
fn report_unfinished_read_of_rows() {
    let directory = tempfile::tempdir().unwrap();
    let disk = Arc::new(LocalDisk::open(directory.path()).unwrap());
    let rows = Arc::new(LsmRowStore::open(directory.path().join("rows"), LsmConfig::default()).unwrap());
    let (store, _) = ReplicaStore::open(disk, rows.clone(), build_config()).unwrap();
    rows.commit(vec![("key".into(), Some("value".into()))]).unwrap();
    let paths = std::fs::read_dir(directory.path().join("rows/tables")).unwrap();
    let path = paths.map(|entry| entry.unwrap().path()).max().unwrap();
    // Opening a FIFO for reading blocks until it has a writer.
    std::fs::remove_file(&path).unwrap();
    assert!(std::process::Command::new("mkfifo").arg(&path).status().unwrap().success());
    let reader = std::thread::spawn(move || rows.snapshot().get(b"key"));
    let was_reported = (0..3000).any(|_| {
        std::thread::sleep(std::time::Duration::from_millis(10));
        store.get_oldest_hot_read_id().is_some()
    });
    let _writer = std::fs::File::options().read(true).write(true).open(&path).unwrap();
    reader.join().unwrap().unwrap_err();
    assert!(was_reported, "the row read is not timed");
    assert_eq!(store.get_oldest_hot_read_id(), None);
}
