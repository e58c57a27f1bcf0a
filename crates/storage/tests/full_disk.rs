//! The row store and the WAL on real files, with ENOSPC from each of their writes in turn.

#![cfg(target_os = "linux")]

use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::sync::Arc;

use tailwater_storage::{LocalDisk, LsmConfig, LsmRowStore, MemoryMarker, RowStore, Wal, WalOptions};
use tailwater_types::RunId;

thread_local! {
    /// The number of this thread's writes that succeed before one fails.
    static REMAINING_WRITE_COUNT: Cell<Option<usize>> = const { Cell::new(None) };
}

fn intercept_write(system_call: impl FnOnce() -> libc::c_long) -> isize {
    let remaining_count = REMAINING_WRITE_COUNT.get();
    REMAINING_WRITE_COUNT.set(remaining_count.and_then(|count| count.checked_sub(1)));
    if remaining_count != Some(0) {
        return system_call() as isize;
    }
    // SAFETY: the C library returns a valid pointer to this thread's `errno`.
    unsafe { *libc::__errno_location() = libc::ENOSPC };
    -1
}

#[unsafe(no_mangle)]
extern "C" fn write(descriptor: c_int, data: *const c_void, length: usize) -> isize {
    // SAFETY: the arguments are those of the caller's system call.
    intercept_write(|| unsafe { libc::syscall(libc::SYS_write, descriptor, data, length) })
}

#[unsafe(no_mangle)]
extern "C" fn pwrite64(descriptor: c_int, data: *const c_void, length: usize, offset: i64) -> isize {
    // SAFETY: the arguments are those of the caller's system call.
    intercept_write(|| unsafe { libc::syscall(libc::SYS_pwrite64, descriptor, data, length, offset) })
}

/// Calls `run_case` with each index of a write, until it has no write with that index.
fn fail_each_write(run_case: impl Fn(usize)) -> usize {
    let has_failed_write = |&write_index: &usize| {
        run_case(write_index);
        REMAINING_WRITE_COUNT.take().is_none()
    };
    (0..).take_while(has_failed_write).count()
}

#[test]
fn finish_commits_drops_and_merges_after_disk_was_full() {
    let write_count = fail_each_write(|write_index| {
        let directory = tempfile::tempdir().unwrap();
        let open_store = || LsmRowStore::open(directory.path(), LsmConfig::default()).unwrap();
        let store = open_store();
        REMAINING_WRITE_COUNT.set(Some(write_index));
        for keys in [["a", "b"], ["b", "c"]] {
            store.commit(keys.map(|key| (key.into(), Some("value".into()))).into()).unwrap();
        }
        store.drop_ranges(&["b".into().."c".into()]).unwrap();
        store.request_erasure().unwrap();
        (0..5).for_each(|_| _ = store.compact().unwrap());
        assert_eq!(
            std::fs::read_dir(directory.path().join("tables")).unwrap().count(),
            1,
            "write {write_index}"
        );
        let rows = open_store().snapshot().scan(b"a"..b"z", 10).unwrap();
        assert_eq!(rows.iter().map(|(key, _)| key).collect::<Vec<_>>(), ["a", "c"], "write {write_index}");
    });
    assert!(write_count >= 8, "write_count is {write_count}");
}

#[test]
fn discard_import_that_finds_disk_full_and_finish_its_commit() {
    let write_count = fail_each_write(|write_index| {
        let directory = tempfile::tempdir().unwrap();
        let open_store = || {
            LsmRowStore::open(directory.path(), LsmConfig { table_bytes: 10, ..LsmConfig::default() })
                .unwrap()
        };
        let store = open_store();
        REMAINING_WRITE_COUNT.set(Some(write_index));
        let write_import = || {
            let mut import = store.start_import();
            [b"a", b"b", b"c"].into_iter().try_for_each(|key| import.add_row(key, b"value"))?;
            import.sync_rows().map(|()| import)
        };
        let import = write_import().or_else(|_| write_import()).unwrap();
        store.commit_with_imports(Vec::new(), vec![import]).unwrap();
        assert_eq!(
            std::fs::read_dir(directory.path().join("tables")).unwrap().count(),
            2,
            "write {write_index}"
        );
        assert_eq!(open_store().snapshot().scan(b"a"..b"z", 10).unwrap().len(), 3, "write {write_index}");
    });
    assert!(write_count >= 3, "write_count is {write_count}");
}

#[test]
fn finish_wal_write_after_disk_was_full() {
    let write_count = fail_each_write(|write_index| {
        let directory = tempfile::tempdir().unwrap();
        let (disk, mut batches) = (Arc::new(LocalDisk::open(directory.path()).unwrap()), Vec::new());
        let mut open_wal = |run_id| {
            let options = WalOptions {
                replay_from_sequence: 0,
                minimum_next_sequence: 0,
                run_id,
                file_bytes: 32 << 10,
            };
            let replay_batch = |_, batch: &[u8]| batches.push(batch.to_vec());
            Wal::open(disk.clone(), options, Arc::new(MemoryMarker::new()), replay_batch).unwrap()
        };
        let (queue, mut writer, _) = open_wal(RunId(1));
        REMAINING_WRITE_COUNT.set(Some(write_index));
        queue.submit(b"batch");
        writer.write_pending().unwrap();
        open_wal(RunId(2));
        assert_eq!(batches, [b"batch"]);
    });
    assert!(write_count >= 1);
}
