//! Specific sequences of failures.

use std::io::ErrorKind;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tailwater_storage::{
    Disk, DiskOperation, FreshnessMarker, LocalDisk, MAX_WAL_BATCH_BYTES, MappedMarker, Wal, WalOptions,
};
use tailwater_types::{ClusterId, NodeId, RunId, Trust};

use crate::harness::{FILE_BYTES, Machine};

#[test]
fn report_empty_disk_as_lost() {
    let mut machine = Machine::default();
    let mut run = machine.start_run();
    assert_eq!((run.recovery.trust, run.recovery.is_new), (Trust::Lost, true));
    assert_eq!(run.writer.write_pending().unwrap(), None);
    assert_eq!(run.commit_batch(b"a").0, 1);

    machine.disk = Arc::default();
    let run = machine.start_run();
    assert_eq!((run.recovery.trust, run.recovery.is_new), (Trust::Lost, false));
}

#[test]
fn detect_rollback_until_a_new_batch_is_synced() {
    let mut machine = Machine::default();
    let mut run = machine.start_run();
    let first_batch = run.commit_batch(b"a");
    let backup = machine.disk.create_snapshot();
    run.commit_batch(b"b");
    machine.disk = Arc::new(backup);

    assert_eq!(machine.start_run().recovery.trust, Trust::Lost);
    let mut run = machine.start_run();
    assert_eq!(run.recovery.trust, Trust::Lost);
    let new_batch = run.commit_batch(b"c");
    assert_eq!(new_batch.0, 3);

    let run = machine.start_run();
    assert_eq!(run.recovery.trust, Trust::Verified);
    assert_eq!(run.replayed, [first_batch, new_batch]);
}

#[test]
fn detect_foreign_log_with_equal_sequence_numbers() {
    let mut machine = Machine::default();
    let mut other_machine = Machine { run_count: 100, ..Machine::default() };
    machine.start_run().commit_batch(b"a");
    other_machine.start_run().commit_batch(b"a");
    machine.disk = other_machine.disk;
    assert_eq!(machine.start_run().recovery.trust, Trust::Lost);
}

#[test]
fn detect_rollback_of_a_batch_that_only_recovery_synced() {
    let mut machine = Machine::default();
    let mut run = machine.start_run();
    run.commit_batch(b"a");
    let backup = machine.disk.create_snapshot();
    machine.disk.inject_error(DiskOperation::Sync, 0);
    run.queue.submit(b"b");
    run.writer.write_pending().unwrap_err();
    machine.disk.clear_errors();
    assert_eq!(machine.start_run().replayed.len(), 2);

    machine.disk = Arc::new(backup);
    assert_eq!(machine.start_run().recovery.trust, Trust::Lost);
}

#[test]
fn detect_checkpoint_older_than_the_retained_log() {
    let mut machine = Machine::default();
    let mut run = machine.start_run();
    for _ in 0..40 {
        let (sequence, _) = run.commit_batch(b"a");
        run.queue.release_before(sequence);
    }
    let run = machine.start_run();
    assert_eq!(run.recovery.trust, Trust::Lost);
    assert_eq!(run.replayed, []);
}

#[test]
fn detect_missing_file_in_the_middle() {
    let mut machine = Machine::default();
    let mut run = machine.start_run();
    let batches: Vec<_> = (0..3).map(|_| run.commit_batch(&[7; FILE_BYTES / 2])).collect();
    machine.disk.remove_file(&machine.list_paths()[1]).unwrap();
    machine.marker.clear_position();
    let run = machine.start_run();
    assert_eq!(run.recovery.trust, Trust::Lost);
    assert_eq!(run.replayed, batches[..1]);
    assert_eq!(run.queue.get_next_sequence(), 4);
}

#[test]
fn reject_commits_after_a_failed_sync() {
    let mut machine = Machine::default();
    let mut run = machine.start_run();
    run.commit_batch(b"a");
    machine.disk.inject_error(DiskOperation::Sync, 0);
    run.queue.submit(b"b");
    run.writer.write_pending().unwrap_err();
    machine.disk.clear_errors();
    run.queue.submit(b"c");
    run.writer.write_pending().unwrap_err();
    assert_eq!(machine.disk.get_injected_error_count(), 1);
}

#[test]
fn recycle_files_on_a_full_disk() {
    let mut machine = Machine::default();
    machine.disk.set_capacity(2 * FILE_BYTES as u64);
    let mut run = machine.start_run();
    for _ in 0..100 {
        let (sequence, _) = run.commit_batch(b"a");
        machine.write_checkpoint(&run, sequence);
        run.queue.maintain_files().unwrap();
    }
    run.queue.submit(&[0; FILE_BYTES]);
    assert_eq!(run.writer.write_pending().unwrap_err().kind(), ErrorKind::StorageFull);
    assert_eq!(machine.start_run().replayed, [(100, b"a".to_vec())]);
}

#[test]
fn shrink_to_two_files_when_idle() {
    let mut machine = Machine::default();
    let mut run = machine.start_run();
    run.commit_batch(&[1; 5 * FILE_BYTES]);
    for _ in 0..100 {
        run.commit_batch(b"a");
    }
    machine.write_checkpoint(&run, run.queue.get_next_sequence());
    for _ in 0..600 {
        run.queue.maintain_files().unwrap();
    }
    assert_eq!(run.queue.get_live_bytes(), FILE_BYTES as u64);
    assert_eq!(machine.disk.get_used_bytes(), 2 * FILE_BYTES as u64);
    assert_eq!(machine.start_run().recovery.trust, Trust::Verified);
}

#[test]
fn reject_unknown_format_version() {
    let mut machine = Machine::default();
    machine.start_run().commit_batch(b"a");
    let path = &machine.list_paths()[0];
    let mut content = machine.disk.read_file(path).unwrap().unwrap();
    content[24] = 2;
    let checksum = crc_fast::crc32_iscsi(&content[4..512]);
    content[..4].copy_from_slice(&checksum.to_le_bytes());
    machine.disk.replace_file(path, &content).unwrap();
    assert_eq!(machine.try_start_run().err().unwrap().kind(), ErrorKind::Unsupported);
}

#[test]
#[cfg(target_os = "linux")]
fn replay_concurrent_and_maximum_batches_from_local_disk() {
    let directory = tempfile::tempdir().unwrap();
    let disk = Arc::new(LocalDisk::open(directory.path().join("data")).unwrap());
    let open_wal = |run_id, replayed: &mut Vec<_>| {
        let marker = Arc::new(MappedMarker::open(directory.path(), disk.get_root()).unwrap());
        marker.select_owner(ClusterId(1), NodeId(1), RunId(run_id)).unwrap();
        let options = WalOptions {
            replay_from_sequence: 0,
            minimum_next_sequence: 0,
            run_id: RunId(run_id),
            file_bytes: FILE_BYTES,
        };
        Wal::open(disk.clone(), options, marker, |sequence, batch| replayed.push((sequence, batch.to_vec())))
            .unwrap()
    };
    let (queue, mut writer, _) = open_wal(1, &mut Vec::new());
    let writer_thread = std::thread::spawn(move || {
        while writer.wait_for_work() {
            writer.write_pending().unwrap();
        }
    });
    let submit_batch = |content: Vec<u8>| (queue.submit(&content), content);
    let mut expected = std::thread::scope(|scope| {
        let submit_batches =
            |byte| (0..300).map(|length| submit_batch(vec![byte; length])).collect::<Vec<_>>();
        let threads = [1, 2, 3].map(|byte| scope.spawn(move || submit_batches(byte)));
        threads.map(|thread| thread.join().unwrap()).concat()
    });
    expected.push(submit_batch(vec![4; MAX_WAL_BATCH_BYTES]));
    expected.push((queue.submit_deferred(&[5], Some(Instant::now() + Duration::from_secs(3600))), vec![5]));
    expected.sort_unstable();
    queue.close();
    writer_thread.join().unwrap();

    let mut replayed = Vec::new();
    assert_eq!(open_wal(2, &mut replayed).2.trust, Trust::Verified);
    assert!(replayed == expected, "replayed batches differ from submitted batches");
}

#[test]
fn defer_batch_until_its_deadline_or_the_next_sync() {
    let options = WalOptions {
        replay_from_sequence: 0,
        minimum_next_sequence: 0,
        run_id: RunId(1),
        file_bytes: FILE_BYTES,
    };
    let machine = Machine::default();
    let (queue, mut writer, _) =
        Wal::open(machine.disk.clone(), options, machine.marker.clone(), |_, _| {}).unwrap();
    let (now, delay) = (Instant::now(), Duration::from_millis(2));

    queue.submit_deferred(&[1], Some(now + delay));
    let sequence = queue.submit_deferred(&[2], Some(now + 2 * delay));
    assert!(queue.start_overdue_sync(now) && !queue.start_overdue_sync(now + delay));
    assert!(writer.wait_for_work());
    assert_eq!(writer.write_pending().unwrap(), Some(sequence));

    queue.submit_deferred(&[3], Some(now + delay));
    queue.submit(&[4]);
    let sequence = queue.submit_deferred(&[5], Some(now + delay));
    assert!(!queue.start_overdue_sync(now) && writer.wait_for_work());
    assert_eq!(writer.write_pending().unwrap(), Some(sequence));
}

#[test]
fn retain_evidence_of_corruption_when_the_first_new_commit_is_torn() {
    for seed in 0..50 {
        let mut machine = Machine::default();
        let mut run = machine.start_run();
        for _ in 0..2 {
            run.commit_batch(&[7; FILE_BYTES / 2]);
        }
        machine.disk.flip_bit(&machine.list_paths()[1], 1000).unwrap();
        machine.lose_power(seed);

        let mut run = machine.start_run();
        assert_eq!(run.recovery.trust, Trust::Lost);
        // Opening the spare file is the first sync; the commit is the second.
        machine.disk.inject_error(DiskOperation::Sync, 1);
        run.queue.submit(b"loss of trust");
        run.writer.write_pending().unwrap_err();
        machine.lose_power(seed);

        let run = machine.start_run();
        assert!(run.recovery.trust == Trust::Lost || run.replayed.len() == 2, "seed {seed}");
    }
}

#[test]
fn shrink_to_two_small_files_on_a_low_disk() {
    let mut machine = Machine::default();
    let mut run = machine.start_run();
    run.queue.set_min_available_bytes(u64::MAX);
    for byte_count in [FILE_BYTES / 2, FILE_BYTES / 2, FILE_BYTES / 2, 4 * FILE_BYTES] {
        run.commit_batch(&vec![1; byte_count]);
    }
    run.queue.maintain_files().unwrap();
    let batch = run.commit_batch(b"replayed");
    machine.write_checkpoint(&run, batch.0);
    run.queue.maintain_files().unwrap();
    assert_eq!(machine.disk.get_used_bytes(), 2 * FILE_BYTES as u64);
    assert_eq!(machine.start_run().replayed, [batch]);
}

#[test]
fn remove_a_corrupt_spare_file_when_the_marker_verifies_the_log() {
    let mut machine = Machine::default();
    let mut run = machine.start_run();
    let batch = run.commit_batch(b"acknowledged");
    run.queue.maintain_files().unwrap();
    machine.disk.flip_bit(machine.list_paths().last().unwrap(), 1000).unwrap();
    assert_eq!(machine.start_run().recovery.trust, Trust::Verified);

    machine.lose_power(0);
    let run = machine.start_run();
    assert_eq!((run.recovery.trust, run.replayed), (Trust::Unverified, vec![batch]));
}

#[test]
fn never_recycle_a_file_with_a_corrupt_checkpointed_frame() {
    let mut machine = Machine::default();
    let mut run = machine.start_run();
    run.commit_batch(b"checkpointed");
    let (sequence, _) = run.commit_batch(b"replayed");
    machine.write_checkpoint(&run, sequence);
    let corrupt_path = machine.list_paths().remove(0);
    machine.disk.flip_bit(&corrupt_path, 1000).unwrap();

    let mut run = machine.start_run();
    assert_eq!(run.recovery.trust, Trust::Verified);
    let (sequence, _) = run.commit_batch(b"in the next file");
    machine.write_checkpoint(&run, sequence);
    run.queue.maintain_files().unwrap();
    assert!(!machine.list_paths().contains(&corrupt_path));

    machine.lose_power(0);
    assert_eq!(machine.start_run().recovery.trust, Trust::Unverified);
}

#[test]
fn remove_a_corrupt_file_that_is_older_than_the_checkpoint() {
    let mut machine = Machine::default();
    let mut run = machine.start_run();
    run.commit_batch(b"checkpointed");
    let corrupt_path = machine.list_paths().remove(0);
    let mut run = machine.start_run();
    let (sequence, _) = run.commit_batch(b"in the next file");
    machine.write_checkpoint(&run, sequence);
    // The second block follows the first frame that a later run would write to the recycled file.
    machine.disk.flip_bit(&corrupt_path, 8 * 4096 + 1000).unwrap();

    let run = machine.start_run();
    assert_eq!(run.recovery.trust, Trust::Verified);
    run.queue.maintain_files().unwrap();
    assert!(!machine.list_paths().contains(&corrupt_path));
}

#[test]
fn list_recycled_file_once_for_old_checkpoint() {
    let mut machine = Machine::default();
    let mut run = machine.start_run();
    run.commit_batch(&[7; FILE_BYTES / 2]);
    let (old_checkpoint_sequence, _) = run.commit_batch(b"at the end of the first file");
    let (sequence, _) = run.commit_batch(&[7; FILE_BYTES / 2]);
    machine.write_checkpoint(&run, sequence);
    machine.start_run().commit_batch(b"at the start of the first file");
    assert_eq!(machine.list_paths().len(), 2);

    (machine.replay_from_sequence, machine.minimum_next_sequence) = (old_checkpoint_sequence, 0);
    let run = machine.start_run();
    assert_eq!((run.replayed.len(), run.queue.get_live_bytes()), (3, 2 * FILE_BYTES as u64));
}

/// Commits three frames of one block each. Returns the path of their file.
fn commit_three_frames(machine: &mut Machine) -> String {
    let mut run = machine.start_run();
    for content in [b"a", b"b", b"c"] {
        run.commit_batch(content);
    }
    let has_frames =
        |path: &String| machine.disk.read_file(path).unwrap().unwrap().iter().any(|&byte| byte != 0);
    machine.list_paths().into_iter().find(has_frames).unwrap()
}

#[test]
fn keep_frames_before_a_bad_sector() {
    for (block_index, expected) in [(1, (Trust::Lost, 1)), (2, (Trust::Lost, 2)), (5, (Trust::Verified, 3))] {
        let mut machine = Machine::default();
        let path = commit_three_frames(&mut machine);
        machine.disk.inject_bad_sector(&path, block_index * 4096, u64::MAX).unwrap();
        let mut run = machine.start_run();
        assert_eq!((run.recovery.trust, run.replayed.len()), expected, "block {block_index}");

        let (sequence, _) = run.commit_batch(b"d");
        machine.write_checkpoint(&run, sequence);
        let run = machine.start_run();
        assert_eq!((run.recovery.trust, run.replayed.len()), (Trust::Verified, 1), "block {block_index}");
    }
}

#[test]
fn report_loss_unless_unreliable_sector_is_replayed() {
    let mut trusts = Vec::new();
    for failure_count in 1..=6 {
        let mut machine = Machine::default();
        let path = commit_three_frames(&mut machine);
        machine.lose_power(0);
        machine.disk.inject_bad_sector(&path, 2 * 4096, failure_count).unwrap();
        let run = machine.start_run();
        let expected_trust = if run.replayed.len() == 3 { Trust::Unverified } else { Trust::Lost };
        assert_eq!(run.recovery.trust, expected_trust, "failure_count is {failure_count}");
        trusts.push(expected_trust);
    }
    assert_eq!((trusts[0], trusts[5]), (Trust::Unverified, Trust::Lost));
}

#[test]
fn change_nothing_while_the_whole_disk_fails() {
    let mut machine = Machine::default();
    let path = commit_three_frames(&mut machine);
    machine.disk.inject_bad_sector(&path, 4096, u64::MAX).unwrap();
    // The first write creates the directory.
    machine.disk.inject_error(DiskOperation::Write, 1);
    let error = machine.try_start_run().err().unwrap();
    assert_eq!(error.raw_os_error(), Some(libc::EIO), "{error}");

    machine.disk.clear_errors();
    let run = machine.start_run();
    assert_eq!((run.recovery.trust, run.replayed.len()), (Trust::Verified, 3));
}
