//! `LsmRowStore` against its in-memory model, under process crashes and file corruption.

use std::collections::{BTreeMap, HashSet};
use std::fs;
use std::io::{self, BufRead, BufReader};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tailwater_storage::{
    LsmConfig, LsmRowStore, MemoryRowStore, RowChange, RowSnapshot, RowStore, is_corruption,
};

const KEY_COUNT: u32 = 20_000;
const SMALL_TABLE_BYTES: u64 = 24 << 10;
const COMMIT_COUNT_KEY: &[u8] = b"~commit_count";
const CHILD_DIRECTORY_VARIABLE: &str = "TAILWATER_TEST_ROW_DIRECTORY";

fn open_store(directory: &Path) -> io::Result<LsmRowStore> {
    LsmRowStore::open(directory, LsmConfig { cache_bytes: 1 << 20, ..LsmConfig::default() })
}

/// Merges in this store take many steps.
fn open_store_with_small_tables(directory: &Path) -> LsmRowStore {
    LsmRowStore::open(directory, LsmConfig { cache_bytes: 1 << 20, table_bytes: SMALL_TABLE_BYTES }).unwrap()
}

fn build_key(index: u32) -> Bytes {
    format!("row/{index:06}").into()
}

/// Returns the changes of commit `commit_index`: writes, empty values, deletions and a counter.
fn build_changes(commit_index: u64) -> Vec<RowChange> {
    let mut random = StdRng::seed_from_u64(commit_index);
    let mut changes = BTreeMap::new();
    for _ in 0..random.random_range(1..1500) {
        let value = (0..random.random_range(0..60)).map(|_| random.random::<u8>()).collect();
        changes
            .insert(build_key(random.random_range(0..KEY_COUNT)), random.random_bool(0.7).then_some(value));
    }
    changes.insert(COMMIT_COUNT_KEY.into(), Some((commit_index + 1).to_string().into()));
    changes.into_iter().collect()
}

fn read_commit_count(store: &dyn RowStore) -> u64 {
    let value = store.snapshot().get(COMMIT_COUNT_KEY).unwrap();
    value.map_or(0, |value| str::from_utf8(&value).unwrap().parse().unwrap())
}

/// Panics on a wrong answer; returns any error from `actual`.
fn compare_snapshots(actual: &dyn RowSnapshot, expected: &dyn RowSnapshot, seed: u64) -> io::Result<()> {
    let mut random = StdRng::seed_from_u64(seed);
    for _ in 0..200 {
        let [start, end] = [(); 2].map(|()| build_key(random.random_range(0..KEY_COUNT)));
        let limit = random.random_range(0..20);
        assert_eq!(actual.get(&start)?, expected.get(&start)?, "seed {seed}");
        assert_eq!(actual.scan(&start..&end, limit)?, expected.scan(&start..&end, limit)?, "seed {seed}");
    }
    let [actual_rows, expected_rows] = [actual, expected].map(|rows| rows.scan(b""..b"\xff", usize::MAX));
    assert!(actual_rows? == expected_rows?, "seed {seed}: full scans differ");
    Ok(())
}

#[test]
fn match_model_across_compactions_snapshots_and_restarts() {
    let directory = tempfile::tempdir().unwrap();
    let model = MemoryRowStore::new();
    for first_index in [0, 20, 40] {
        let store = open_store(directory.path()).unwrap();
        let mut snapshots = vec![(store.snapshot(), model.snapshot())];
        let mut compaction_count = 0;
        for commit_index in first_index..first_index + 20 {
            store.commit(build_changes(commit_index)).unwrap();
            model.commit(build_changes(commit_index)).unwrap();
            compaction_count += u32::from(store.compact().unwrap());
            if commit_index % 3 == 0 {
                snapshots.push((store.snapshot(), model.snapshot()));
            }
        }
        assert!(compaction_count >= 2);
        for (seed, (actual, expected)) in (0..).zip(snapshots) {
            compare_snapshots(&*actual, &*expected, seed).unwrap();
        }
        assert!(list_files(directory.path()).len() < 20, "obsolete files were not removed");
    }
}

#[test]
fn bound_table_count_without_background_compaction() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(directory.path()).unwrap();
    for commit_count in 1..=70 {
        store.commit(vec![(COMMIT_COUNT_KEY.into(), Some(commit_count.to_string().into()))]).unwrap();
    }
    assert_eq!(read_commit_count(&store), 70);
    assert!(list_files(directory.path()).len() < 64);
}

#[test]
fn match_model_during_interleaved_merge_steps() {
    let directory = tempfile::tempdir().unwrap();
    let model = MemoryRowStore::new();
    let mut store = open_store_with_small_tables(directory.path());
    let mut random = StdRng::seed_from_u64(1);
    for seed in 0..250 {
        let previous_snapshots = (store.snapshot(), model.snapshot());
        match random.random_range(0..20) {
            0 => store.request_erasure().unwrap(),
            1 => {
                drop((previous_snapshots, store));
                store = open_store_with_small_tables(directory.path());
                continue;
            }
            2..7 => {
                store.commit(build_changes(seed)).unwrap();
                model.commit(build_changes(seed)).unwrap();
            }
            _ => drop(store.compact().unwrap()),
        }
        compare_snapshots(&*store.snapshot(), &*model.snapshot(), seed).unwrap();
        if seed % 10 == 0 {
            compare_snapshots(&*previous_snapshots.0, &*previous_snapshots.1, seed).unwrap();
        }
    }
}

fn count_file_bytes(directory: &Path) -> u64 {
    list_files(directory).iter().map(|path| path.metadata().unwrap().len()).sum()
}

/// Returns how many of `names` occur in a file. Each name must have 32 bytes.
fn count_stored_names(directory: &Path, names: &[Bytes]) -> usize {
    let contents: Vec<_> = list_files(directory).iter().map(|path| fs::read(path).unwrap()).collect();
    // Compression can replace the first and last bytes of a key.
    let substrings: HashSet<&[u8]> = contents.iter().flat_map(|content| content.windows(12)).collect();
    names.iter().filter(|name| substrings.contains(&name[8..20])).count()
}

#[test]
fn erase_deleted_keys_in_bounded_steps_across_restarts() {
    let directory = tempfile::tempdir().unwrap();
    let mut random = StdRng::seed_from_u64(1);
    let mut names: Vec<_> = (0..10_000).map(|_| Bytes::from(random.random::<[u8; 32]>().to_vec())).collect();
    names.sort();
    let deleted_names: Vec<_> = names.iter().step_by(100).cloned().collect();
    let mut store = open_store_with_small_tables(directory.path());
    store.commit(names.iter().map(|name| (name.clone(), Some("value".into()))).collect()).unwrap();
    store.commit(deleted_names.iter().map(|name| (name.clone(), None)).collect()).unwrap();
    assert!(!store.compact().unwrap(), "ordinary compaction must not be due");
    assert_eq!(count_stored_names(directory.path(), &deleted_names), deleted_names.len());

    store.request_erasure().unwrap();
    let initial_bytes = count_file_bytes(directory.path());
    let mut step_count = 0;
    loop {
        if step_count % 4 == 0 {
            drop(store);
            store = open_store_with_small_tables(directory.path());
        }
        if !store.compact().unwrap() {
            break;
        }
        step_count += 1;
        assert!(count_file_bytes(directory.path()) < initial_bytes + 2 * SMALL_TABLE_BYTES);
        assert!(deleted_names.iter().all(|name| store.snapshot().get(name).unwrap().is_none()));
    }
    // The rows have 370,000 bytes, and no step may be repeated after a restart.
    assert!((15..=16).contains(&step_count), "step_count is {step_count}");
    assert_eq!(count_stored_names(directory.path(), &deleted_names), 0);
    assert_eq!(count_stored_names(directory.path(), &names), names.len() - deleted_names.len());
}

#[test]
fn match_model_while_ranges_are_dropped_beside_compaction() {
    for seed in 0..4 {
        let directory = tempfile::tempdir().unwrap();
        let (model, mut random, mut ranges) =
            (MemoryRowStore::new(), StdRng::seed_from_u64(seed), Vec::new());
        for _ in 0..10 {
            let store = open_store_with_small_tables(directory.path());
            for _ in 0..4 {
                let previous_snapshots = (store.snapshot(), model.snapshot());
                let start = random.random_range(0..KEY_COUNT);
                ranges.push(build_key(start)..build_key(start + random.random_range(1..1500)));
                let mut changes = build_changes(random.random::<u32>().into());
                changes.retain(|(key, _)| !ranges.iter().any(|range| range.contains(key)));
                let step_count = random.random_range(0..5);
                std::thread::scope(|scope| {
                    scope.spawn(|| (0..step_count).for_each(|_| _ = store.compact().unwrap()));
                    for rows in [&store as &dyn RowStore, &model] {
                        rows.drop_ranges(&ranges[ranges.len() - 1..]).unwrap();
                        rows.commit(changes.clone()).unwrap();
                    }
                });
                compare_snapshots(&*store.snapshot(), &*model.snapshot(), seed).unwrap();
                compare_snapshots(&*previous_snapshots.0, &*previous_snapshots.1, seed).unwrap();
            }
        }
    }
}

/// Commits random names in `run_count` overlapping runs, and returns them in ascending order.
fn commit_random_names(store: &LsmRowStore, run_count: usize) -> Vec<Bytes> {
    let mut random = StdRng::seed_from_u64(1);
    let mut names: Vec<_> = (0..40_000).map(|_| Bytes::from(random.random::<[u8; 32]>().to_vec())).collect();
    names.sort();
    for run_index in 0..run_count {
        let run_names = names.iter().skip(run_index).step_by(run_count);
        store.commit(run_names.map(|name| (name.clone(), Some("value".into()))).collect()).unwrap();
    }
    names
}

#[test]
fn free_and_erase_dropped_ranges() {
    let directory = tempfile::tempdir().unwrap();
    let mut store = open_store_with_small_tables(directory.path());
    let names = commit_random_names(&store, 1);
    let initial_bytes = count_file_bytes(directory.path());
    let build_range = |start: usize, count: usize| names[start].clone()..names[start + count].clone();

    // Tables that a range covers need no free space.
    store.set_space_meter(|_| Ok(0));
    store.drop_ranges(&[build_range(0, 20_000)]).unwrap();
    while store.compact().unwrap() {}
    assert!(count_file_bytes(directory.path()) < initial_bytes * 55 / 100);

    // A tenth of each table is worth a rewrite only while space is short.
    let ranges: Vec<_> = (20_000..40_000).step_by(100).map(|start| build_range(start, 10)).collect();
    store.drop_ranges(&ranges).unwrap();
    store = open_store_with_small_tables(directory.path());
    store.set_space_meter(|_| Ok(1 << 30));
    while store.compact().unwrap() {}
    assert!(store.get_usage().reclaimable_bytes > initial_bytes / 25);
    store.set_space_meter(|_| Ok(3 * SMALL_TABLE_BYTES));
    while store.compact().unwrap() {}
    assert!(count_file_bytes(directory.path()) < initial_bytes * 47 / 100);

    store.drop_ranges(&[build_range(30_050, 5)]).unwrap();
    store.request_erasure().unwrap();
    while store.compact().unwrap() {}
    assert_eq!(count_stored_names(directory.path(), &names), 18_000 - 5);
}

#[test]
fn merge_within_reserve_and_wait_for_space() {
    let directory = tempfile::tempdir().unwrap();
    let mut store = open_store_with_small_tables(directory.path());
    commit_random_names(&store, 8);
    let earlier_snapshot = store.snapshot();
    store.commit(vec![("key".into(), Some("value".into()))]).unwrap();
    // A node retains its latest snapshot for as long as it writes no checkpoint.
    let latest_snapshot = store.snapshot();
    let capacity_bytes = Arc::new(AtomicU64::new(count_file_bytes(directory.path())));
    let measured_capacity = capacity_bytes.clone();
    store.set_space_meter(move |path| {
        Ok(measured_capacity
            .load(Ordering::Relaxed)
            .checked_sub(count_file_bytes(path))
            .expect("the disk overflowed"))
    });
    assert!(!store.compact().unwrap());

    capacity_bytes.fetch_add(store.get_usage().merge_reserve_bytes, Ordering::Relaxed);
    while store.compact().unwrap() {}
    assert!(store.get_lookup_depth() > 1, "the earlier snapshot must make the merge wait");
    drop(earlier_snapshot);
    while store.compact().unwrap() {}
    assert_eq!(store.get_lookup_depth(), 1);
    assert_eq!(latest_snapshot.scan(b""..&[0xff; 33], usize::MAX).unwrap().len(), 40_001);
}

/// The child process of `retain_acknowledged_commits_when_killed`.
#[test]
#[ignore = "runs only as a child process"]
fn commit_until_killed() {
    let Some(directory) = std::env::var_os(CHILD_DIRECTORY_VARIABLE) else {
        return;
    };
    let store = Arc::new(open_store_with_small_tables(directory.as_ref()));
    let compacted_store = Arc::clone(&store);
    std::thread::spawn(move || {
        loop {
            compacted_store.compact().unwrap();
            std::thread::sleep(Duration::from_millis(1));
        }
    });
    for commit_index in read_commit_count(&*store).. {
        store.commit(build_changes(commit_index)).unwrap();
        println!("\ncommit_count={}", commit_index + 1);
    }
}

#[test]
fn retain_acknowledged_commits_when_killed() {
    let directory = tempfile::tempdir().unwrap();
    let model = MemoryRowStore::new();
    for seed in 0..25 {
        let mut random = StdRng::seed_from_u64(seed);
        let mut child = Command::new(std::env::current_exe().unwrap())
            .args(["--exact", "commit_until_killed", "--ignored", "--nocapture"])
            .env(CHILD_DIRECTORY_VARIABLE, directory.path())
            .stdout(Stdio::piped())
            .spawn()
            .unwrap();
        let lines = BufReader::new(child.stdout.take().unwrap()).lines();
        let mut counts =
            lines.filter_map(|line| line.unwrap().strip_prefix("commit_count=")?.parse::<u64>().ok());
        let observed_count = counts.nth(random.random_range(0..5)).expect("the child exited early");
        std::thread::sleep(Duration::from_micros(random.random_range(0..8000)));
        child.kill().unwrap();
        child.wait().unwrap();
        let acknowledged_count = counts.last().unwrap_or(observed_count);

        let store = open_store(directory.path()).unwrap();
        let commit_count = read_commit_count(&store);
        assert!((acknowledged_count..=acknowledged_count + 1).contains(&commit_count), "seed {seed}");
        for commit_index in read_commit_count(&model)..commit_count {
            model.commit(build_changes(commit_index)).unwrap();
        }
        compare_snapshots(&*store.snapshot(), &*model.snapshot(), seed).unwrap();
    }
}

fn list_files(directory: &Path) -> Vec<PathBuf> {
    let entries = [directory, &directory.join("tables")].map(|path| fs::read_dir(path).unwrap());
    let paths = entries.into_iter().flatten().map(|entry| entry.unwrap().path());
    let mut files: Vec<_> = paths.filter(|path| path.is_file()).collect();
    files.sort();
    files
}

/// Returns the range of a table's parity, which no read uses. It is empty for another file.
fn find_parity_range(content: &[u8]) -> Range<usize> {
    let Some(body) = content.strip_suffix(b"TWROWS\x00\x01") else { return 0..0 };
    let (body, trailer) = body.split_last_chunk::<8>().unwrap();
    let end = body.len() - u32::from_le_bytes(*trailer.first_chunk().unwrap()) as usize;
    end - 4096..end
}

/// Returns `content` with a flipped bit outside its parity or truncated, or `None` for a removed file.
fn corrupt_content(mut content: Vec<u8>, seed: u64) -> Option<Vec<u8>> {
    let (mut random, parity_range) = (StdRng::seed_from_u64(seed), find_parity_range(&content));
    let used_bytes = content.len() - parity_range.len();
    // Half of the faults hit the end of the file, which holds the index, filter and metadata.
    let first_offset = if seed.is_multiple_of(2) { used_bytes.saturating_sub(2000) } else { 0 };
    let offset = random.random_range(first_offset..used_bytes);
    let offset = if offset < parity_range.start { offset } else { offset + parity_range.len() };
    match seed {
        0 => return None,
        1..8 => content.truncate(offset),
        _ => content[offset] ^= 1 << random.random_range(0..8),
    }
    Some(content)
}

#[test]
fn keep_rows_or_report_corruption_when_pending_merge_is_corrupt() {
    let model = MemoryRowStore::new();
    (0..3).for_each(|commit_index| model.commit(build_changes(commit_index)).unwrap());
    let mut error_count = 0;
    for seed in 0..60 {
        let directory = tempfile::tempdir().unwrap();
        let store = open_store_with_small_tables(directory.path());
        (0..3).for_each(|commit_index| store.commit(build_changes(commit_index)).unwrap());
        store.request_erasure().unwrap();
        assert!(store.compact().unwrap() && store.get_lookup_depth() > 1, "no merge is pending");
        let paths = list_files(directory.path());
        // The first file is the manifest, which is not read again.
        let path = &paths[1 + seed as usize % (paths.len() - 1)];
        match corrupt_content(fs::read(path).unwrap(), seed) {
            Some(content) => fs::write(path, content).unwrap(),
            None => fs::remove_file(path).unwrap(),
        }
        let finish_merge = || {
            while store.compact()? {}
            compare_snapshots(&*store.snapshot(), &*model.snapshot(), seed)
        };
        if let Err(error) = finish_merge() {
            assert!(is_corruption(&error), "{}, seed {seed}: {error}", path.display());
            error_count += 1;
        }
    }
    assert!(error_count > 20, "only {error_count} faults were detected");
}

#[test]
fn report_corruption_as_corruption() {
    let directory = tempfile::tempdir().unwrap();
    let model = MemoryRowStore::new();
    for commit_index in 0..3 {
        open_store(directory.path()).unwrap().commit(build_changes(commit_index)).unwrap();
        model.commit(build_changes(commit_index)).unwrap();
    }
    for path in list_files(directory.path()) {
        let original = fs::read(&path).unwrap();
        let mut error_count = 0;
        for seed in 0..150 {
            match corrupt_content(original.clone(), seed) {
                Some(content) => fs::write(&path, content).unwrap(),
                None => fs::remove_file(&path).unwrap(),
            }
            let result = open_store(directory.path())
                .and_then(|store| compare_snapshots(&*store.snapshot(), &*model.snapshot(), seed));
            if let Err(error) = result {
                assert!(is_corruption(&error), "{}, seed {seed}: {error}", path.display());
                error_count += 1;
            }
        }
        assert!(error_count > 100, "{}: only {error_count} faults were detected", path.display());
        fs::write(&path, original).unwrap();
    }
    compare_snapshots(&*open_store(directory.path()).unwrap().snapshot(), &*model.snapshot(), 0).unwrap();
}

#[test]
fn report_unreadable_table_as_corruption() {
    let reads: [fn(&dyn RowSnapshot) -> io::Result<()>; 2] =
        [|rows| rows.get(b"key").map(drop), |rows| rows.scan(&b"a"[..]..&b"z"[..], 1).map(drop)];
    for read in reads {
        let directory = tempfile::tempdir().unwrap();
        open_store(directory.path()).unwrap().commit(vec![("key".into(), Some("value".into()))]).unwrap();
        let store = open_store(directory.path()).unwrap();
        for entry in fs::read_dir(directory.path().join("tables")).unwrap() {
            // Reading an unmapped address fails with EIO, like a bad sector.
            let path = entry.unwrap().path();
            fs::remove_file(&path).unwrap();
            std::os::unix::fs::symlink("/proc/self/mem", &path).unwrap();
        }
        let error = read(&*store.snapshot()).unwrap_err();
        assert!(is_corruption(&error) && error.to_string().contains("os error 5"), "{error}");
        assert!(store.check_corruption().is_err());
    }
}

#[test]
fn bound_resident_indexes_of_long_keys() {
    const KEY_BYTES: usize = 1000;
    const COMMIT_COUNT: usize = 5;
    const ROWS_PER_COMMIT: usize = 2000;
    let directory = tempfile::tempdir().unwrap();
    let mut store = open_store(directory.path()).unwrap();
    let mut random = StdRng::seed_from_u64(1);
    let mut changes = BTreeMap::<Bytes, _>::new();
    for _ in 0..COMMIT_COUNT {
        let build_row = |_| ((0..KEY_BYTES).map(|_| random.random::<u8>()).collect(), Some("value".into()));
        changes = (0..ROWS_PER_COMMIT).map(build_row).collect();
        store.commit(changes.clone().into_iter().collect()).unwrap();
    }
    let max_index_bytes = COMMIT_COUNT * ROWS_PER_COMMIT * KEY_BYTES / 200;
    assert!(store.get_index_bytes() < max_index_bytes, "commits need {} bytes", store.get_index_bytes());

    drop(store);
    store = open_store(directory.path()).unwrap();
    while store.compact().unwrap() {}
    assert_eq!(store.get_lookup_depth(), 1);
    assert!(store.get_index_bytes() < max_index_bytes, "a merge needs {} bytes", store.get_index_bytes());
    for (key, value) in changes {
        assert_eq!(store.snapshot().get(&key).unwrap(), value);
    }
}

/// Returns a store whose third table has the content of its second. Their blocks have equal positions and sizes.
fn open_store_with_substituted_table(directory: &Path) -> LsmRowStore {
    let store = open_store(directory).unwrap();
    for (key, value) in [("a", "1"), ("b", "2"), ("b", "3")] {
        store.commit(vec![(key.into(), Some(value.into()))]).unwrap();
    }
    fs::write(directory.join("tables/2"), fs::read(directory.join("tables/1")).unwrap()).unwrap();
    store
}

#[test]
fn report_table_with_content_of_another_as_corruption() {
    let operations: [fn(&LsmRowStore) -> io::Result<()>; 3] = [
        |store| store.request_erasure().and_then(|()| store.compact()).map(drop),
        |store| store.snapshot().get(b"b").map(drop),
        |store| store.snapshot().scan(&b"a"[..]..&b"z"[..], 10).map(drop),
    ];
    let results = operations.map(|operation| {
        let directory = tempfile::tempdir().unwrap();
        let store = open_store_with_substituted_table(directory.path());
        operation(&store).is_err_and(|error| is_corruption(&error))
    });
    assert_eq!(results, [true; 3], "the merge, lookup and scan must each report corruption");
}
