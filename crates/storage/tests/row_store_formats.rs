//! The table format of `LsmRowStore`, and the conversion of the tables of releases 0.1 and 0.2.

mod earlier_store;

use std::collections::BTreeMap;
use std::fs;

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tailwater_storage::{LsmConfig, LsmRowStore, MemoryRowStore, RowChange, RowStore, is_corruption};

/// Keys are often prefixes of each other, and have the lowest and the highest byte.
fn draw_key(random: &mut StdRng) -> Bytes {
    (0..random.random_range(1..12)).map(|_| [0, 1, 0xff][random.random_range(0..3)]).collect()
}

/// Returns tombstones, and values from empty to several blocks, which fill several partitions. Those of an even
/// `seed` are compressible.
fn build_changes(seed: u64) -> Vec<RowChange> {
    let mut random = StdRng::seed_from_u64(seed);
    let mut changes = BTreeMap::new();
    for _ in 0..8000 {
        let max_length = if random.random_bool(0.01) { 20_000 } else { 200 };
        let mut value = vec![7; random.random_range(0..max_length)];
        if !seed.is_multiple_of(2) {
            random.fill(&mut value[..]);
        }
        changes.insert(draw_key(&mut random), random.random_bool(0.8).then(|| value.into()));
    }
    changes.into_iter().collect()
}

fn compare_stores(store: &LsmRowStore, model: &MemoryRowStore) {
    let (actual, expected, mut random) = (store.snapshot(), model.snapshot(), StdRng::seed_from_u64(9));
    for _ in 0..3000 {
        let (start, end, limit) = (draw_key(&mut random), draw_key(&mut random), random.random_range(0..40));
        let expected_value = expected.get(&start).unwrap();
        assert!(actual.try_get(&start).is_none_or(|value| value == expected_value), "key {start:?}");
        assert_eq!(actual.get(&start).unwrap(), expected_value, "key {start:?}");
        let [rows, expected_rows] = [&actual, &expected].map(|rows| rows.scan(&start..&end, limit).unwrap());
        assert!(rows == expected_rows, "range {start:?}..{end:?}");
        assert!(actual.try_scan(&start..&end, limit).is_none_or(|cached_rows| cached_rows == rows));
    }
    let [rows, expected_rows] =
        [actual, expected].map(|rows| rows.scan(b""..&[0xff; 20], usize::MAX).unwrap());
    assert!(rows == expected_rows, "full scans differ");
}

#[test]
fn match_model_with_any_cache_size_before_and_after_compression() {
    for cache_bytes in [0, 20 << 10, 1 << 20] {
        let (directory, model) = (tempfile::tempdir().unwrap(), MemoryRowStore::new());
        let config = LsmConfig { cache_bytes, table_bytes: 400 << 10 };
        let store = LsmRowStore::open(directory.path(), config).unwrap();
        for seed in [1, 2, 4] {
            store.commit(build_changes(seed)).unwrap();
            model.commit(build_changes(seed)).unwrap();
        }
        compare_stores(&store, &model);
        store.request_erasure().unwrap();
        while store.compact().unwrap() {}
        compare_stores(&store, &model);
        assert!(
            store.get_usage().live_bytes < model.get_usage().live_bytes / 4 * 3,
            "no block is compressed"
        );
    }
}

#[test]
fn open_no_file_in_nonblocking_lookup() {
    let directory = tempfile::tempdir().unwrap();
    let store = LsmRowStore::open(directory.path(), LsmConfig::default()).unwrap();
    store.commit(vec![("key".into(), Some("value".into()))]).unwrap();
    assert_eq!(store.snapshot().try_get(b"key"), None);
    assert_eq!(store.snapshot().try_scan(b"a"..b"z", 1), None);
    assert_eq!(store.snapshot().get(b"key").unwrap(), Some("value".into()));
    assert_eq!(store.snapshot().try_get(b"absent key"), Some(None), "the filter is cached");
}

#[test]
fn convert_earlier_tables_without_growth() {
    // Rows like those of streams, whose values start with `zero_count` zeros.
    let build_rows = |zero_count: usize| {
        let mut random = StdRng::seed_from_u64(1);
        let build_row = |index: u32| {
            let mut value = vec![0; 150];
            random.fill(&mut value[zero_count..]);
            (format!("stream/{index:08}").into(), Some(value.into()))
        };
        (0..20_000).map(build_row).collect()
    };
    let directory = tempfile::tempdir().unwrap();
    earlier_store::write_earlier_store(directory.path(), [35, 100].map(build_rows));
    let get_sizes =
        || ["tables/0", "tables/1"].map(|name| fs::metadata(directory.path().join(name)).unwrap().len());
    let earlier_sizes = get_sizes();
    LsmRowStore::open(directory.path(), LsmConfig::default()).unwrap();
    let sizes = get_sizes();
    assert!(
        sizes[0] <= earlier_sizes[0] && sizes[1] <= earlier_sizes[1],
        "{earlier_sizes:?} became {sizes:?}"
    );
}

#[test]
fn convert_earlier_tables_and_resume_after_corrupt_one() {
    let directory = tempfile::tempdir().unwrap();
    let (model, commits) = (MemoryRowStore::new(), [0, 1].map(build_changes));
    commits.iter().for_each(|changes| model.commit(changes.clone()).unwrap());
    earlier_store::write_earlier_store(directory.path(), commits);
    let [first_path, last_path] = ["tables/1", "tables/0"].map(|name| directory.path().join(name));
    let [first_content, last_content] = [&first_path, &last_path].map(|path| fs::read(path).unwrap());
    let mut flipped_content = last_content.clone();
    flipped_content[last_content.len() / 2] ^= 1;
    for corrupt_content in [&flipped_content[..], &first_content, &last_content[..100]] {
        fs::write(&last_path, corrupt_content).unwrap();
        let error = LsmRowStore::open(directory.path(), LsmConfig::default()).err().unwrap();
        assert!(is_corruption(&error), "{error}");
        assert!(fs::read(&last_path).unwrap() == corrupt_content, "a partial conversion replaced the table");
    }
    assert!(fs::read(&first_path).unwrap() != first_content, "the intact table is not converted");
    assert_eq!(
        fs::read(directory.path().join("manifest")).unwrap()[0],
        3,
        "release 0.2 must refuse the store"
    );

    fs::write(&last_path, last_content).unwrap();
    fs::write(last_path.with_extension("new"), "an interrupted conversion").unwrap();
    for _ in 0..2 {
        compare_stores(&LsmRowStore::open(directory.path(), LsmConfig::default()).unwrap(), &model);
        assert_eq!(fs::read_dir(directory.path().join("tables")).unwrap().count(), 2);
    }
}
