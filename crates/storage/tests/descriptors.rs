//! Storage while the process has no free file descriptor. The limit is process-wide, so this binary has one test.

use std::fs::File;
use std::time::Duration;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tailwater_storage::{Disk, LocalDisk, LsmConfig, LsmRowStore, RowStore};

/// Runs `operation` without a free descriptor, and frees one at a time until it has finished.
fn run_without_descriptors<T: Send>(operation: impl FnOnce() -> std::io::Result<T> + Send) -> T {
    let mut files: Vec<_> = std::iter::from_fn(|| File::open("/dev/null").ok()).collect();
    std::thread::scope(|scope| {
        let thread = scope.spawn(operation);
        while !thread.is_finished() {
            std::thread::sleep(Duration::from_millis(30));
            files.pop();
        }
        thread.join().unwrap().unwrap()
    })
}

#[test]
fn wait_for_free_descriptor() {
    setrlimit(Resource::Nofile, Rlimit { current: Some(128), ..getrlimit(Resource::Nofile) }).unwrap();
    let directory = tempfile::tempdir().unwrap();
    let disk = LocalDisk::open(directory.path()).unwrap();
    run_without_descriptors(|| disk.create_file("file").map(drop));
    run_without_descriptors(|| disk.sync_directory(""));

    let open_store = || LsmRowStore::open(directory.path().join("rows"), LsmConfig::default()).unwrap();
    let store = open_store();
    for key in ["a", "b", "c", "d", "e", "f"] {
        run_without_descriptors(|| store.commit(vec![(key.into(), Some(key.into()))]));
    }
    run_without_descriptors(|| store.request_erasure());
    assert!(run_without_descriptors(|| store.compact()));
    drop(store);
    let snapshot = open_store().snapshot();
    assert_eq!(run_without_descriptors(|| snapshot.scan(&b"a"[..]..&b"z"[..], 10)).len(), 6);
    drop(snapshot);
    let snapshot = open_store().snapshot();
    assert_eq!(run_without_descriptors(|| snapshot.get(b"c")), Some("c".into()));
}
