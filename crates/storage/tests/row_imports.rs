//! Exports of key ranges, and their imports into `LsmRowStore`.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::ops::Range;
use std::path::Path;

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tailwater_storage::{
    ExportQuery, LsmConfig, LsmRowStore, MemoryRowStore, RowChange, RowDecoder, RowImport, RowSnapshot,
    RowStore,
};

const ROW_COUNT: u16 = 300;

fn open_store(directory: &Path) -> LsmRowStore {
    LsmRowStore::open(directory, LsmConfig { cache_bytes: 1 << 20, table_bytes: 4 << 10 }).unwrap()
}

fn build_key(prefix: u8, index: u16) -> Bytes {
    [&[prefix][..], &index.to_be_bytes()].concat().into()
}

fn get_range(prefix: u8) -> Range<Bytes> {
    vec![prefix].into()..vec![prefix + 1].into()
}

fn list_rows(store: &dyn RowStore) -> Vec<(Bytes, Bytes)> {
    store.snapshot().scan(b""..b"\xff", usize::MAX).unwrap()
}

fn list_table_names(directory: &Path) -> BTreeSet<String> {
    let entries = fs::read_dir(directory.join("tables")).unwrap();
    entries.map(|entry| entry.unwrap().file_name().into_string().unwrap()).collect()
}

/// Returns a synced import of [`ROW_COUNT`] incompressible rows, which fill several tables.
fn build_import(store: &dyn RowStore, prefix: u8) -> Box<dyn RowImport> {
    let (mut import, mut random) = (store.start_import(), StdRng::seed_from_u64(prefix.into()));
    for index in 0..ROW_COUNT {
        import.add_row(&build_key(prefix, index), &random.random::<[u8; 32]>()).unwrap();
    }
    import.sync_rows().unwrap();
    import
}

/// Returns an import of the rows that `source` has under `source_prefix`.
fn copy_range(
    source: &dyn RowSnapshot,
    source_prefix: u8,
    store: &dyn RowStore,
    prefix: u8,
) -> Box<dyn RowImport> {
    let (mut import, mut decoder) = (store.start_import(), RowDecoder::new(&[prefix]));
    let Range { start, end } = get_range(source_prefix);
    let mut next_key = Some(start);
    while let Some(start_key) = &next_key {
        let query = ExportQuery { start_key, end_key: &end, prefix_length: 1, max_bytes: 500 };
        let export = source.export_rows(query).unwrap();
        assert!(export.rows.len() < 600, "an export has {} bytes", export.rows.len());
        let mut rows = &export.rows[..];
        while !rows.is_empty() {
            let (key, value) = decoder.decode_row(&mut rows).unwrap();
            import.add_row(key, value).unwrap();
        }
        next_key = export.next_key;
    }
    import.sync_rows().unwrap();
    import
}

fn draw_changes(prefixes: &[u8], random: &mut StdRng) -> Vec<RowChange> {
    let draw_change = |_| {
        let key = build_key(*prefixes.choose(random).unwrap(), random.random_range(0..ROW_COUNT));
        (key, random.random_bool(0.5).then(|| vec![random.random(); 20].into()))
    };
    (0..200).map(draw_change).collect::<BTreeMap<_, _>>().into_iter().collect()
}

/// The prefixes are drawn at random, so imports fall inside the tables of merges, and beside running ones.
#[test]
fn match_model_while_ranges_are_copied_changed_and_dropped_beside_compaction() {
    for seed in 0..6 {
        let (directory, model) = (tempfile::tempdir().unwrap(), MemoryRowStore::new());
        let (mut store, mut random) = (open_store(directory.path()), StdRng::seed_from_u64(seed));
        let mut unused_prefixes =
            rand::seq::index::sample(&mut random, 250, 250).into_iter().map(|index| index as u8);
        let mut prefixes = vec![unused_prefixes.next().unwrap()];
        for rows in [&store as &dyn RowStore, &model] {
            rows.commit_with_imports(Vec::new(), vec![build_import(rows, prefixes[0])]).unwrap();
        }
        for _ in 0..60 {
            let dropped_prefix =
                (prefixes.len() > 5).then(|| prefixes.swap_remove(random.random_range(0..6)));
            let source_prefix = *prefixes.choose(&mut random).unwrap();
            let new_prefixes: Vec<_> = unused_prefixes.by_ref().take(random.random_range(0..5) / 3).collect();
            prefixes.extend(&new_prefixes);
            let (changes, step_count) = (draw_changes(&prefixes, &mut random), random.random_range(0..8));
            std::thread::scope(|scope| {
                scope.spawn(|| (0..step_count).for_each(|_| _ = store.compact().unwrap()));
                for rows in [&store as &dyn RowStore, &model] {
                    rows.drop_ranges(dropped_prefix.map(get_range).as_slice()).unwrap();
                    let copy_to = |&prefix| copy_range(&*rows.snapshot(), source_prefix, rows, prefix);
                    rows.commit_with_imports(changes.clone(), new_prefixes.iter().map(copy_to).collect())
                        .unwrap();
                }
            });
            match random.random_range(0..10) {
                0 => store.request_erasure().unwrap(),
                1 => {
                    drop(store);
                    store = open_store(directory.path());
                }
                _ => {}
            }
            assert!(list_rows(&store) == list_rows(&model), "seed {seed}: the rows differ");
            for (key, _) in draw_changes(&prefixes, &mut random) {
                assert_eq!(store.snapshot().get(&key).unwrap(), model.snapshot().get(&key).unwrap());
            }
        }
    }
}

#[test]
fn merge_no_imported_table_and_unlink_those_of_dropped_range_on_full_disk() {
    let directory = tempfile::tempdir().unwrap();
    let mut store = open_store(directory.path());
    let mut imported_names = BTreeSet::new();
    for prefix in (1..=40u32).map(|index| (index * 7 % 41) as u8) {
        let previous_names = list_table_names(directory.path());
        let import = build_import(&store, prefix);
        imported_names.extend(&list_table_names(directory.path()) - &previous_names);
        store.commit_with_imports(vec![(build_key(0, 0), Some(vec![prefix].into()))], vec![import]).unwrap();
        while store.compact().unwrap() {}
    }
    assert!(imported_names.is_subset(&list_table_names(directory.path())), "an imported table was rewritten");
    assert!(store.get_lookup_depth() <= 6, "the lookup depth is {}", store.get_lookup_depth());

    store.set_space_meter(|_| Ok(0));
    store.drop_ranges(&(1..=20).map(get_range).collect::<Vec<_>>()).unwrap();
    while store.compact().unwrap() {}
    assert_eq!((&imported_names & &list_table_names(directory.path())).len(), imported_names.len() / 2);
    assert_eq!(list_rows(&store).len(), 1 + 20 * usize::from(ROW_COUNT));
}

#[test]
fn erase_deleted_keys_although_imports_arrive_during_the_merge() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(directory.path());
    let deleted_key = Bytes::from_static(b"\x09\xffa deleted name");
    let is_key_stored = || {
        let read_table = |name| fs::read(directory.path().join("tables").join(name)).unwrap();
        let mut contents = list_table_names(directory.path()).into_iter().map(read_table);
        contents.any(|content| content.windows(12).any(|window| *window == deleted_key[2..14]))
    };
    let imports = vec![build_import(&store, 8), build_import(&store, 9)];
    store.commit_with_imports(vec![(deleted_key.clone(), Some("value".into()))], imports).unwrap();
    store.commit(vec![(deleted_key.clone(), None)]).unwrap();
    assert!(is_key_stored());
    store.request_erasure().unwrap();
    for prefix in [1, 20, 2] {
        assert!(store.compact().unwrap());
        store.commit_with_imports(Vec::new(), vec![build_import(&store, prefix)]).unwrap();
    }
    while store.compact().unwrap() {}
    assert!(!is_key_stored());
    assert_eq!(list_rows(&store).len(), 5 * usize::from(ROW_COUNT));
}

#[test]
fn count_uncommitted_import_and_remove_it_at_drop_or_restart() {
    for is_restarted in [false, true] {
        let directory = tempfile::tempdir().unwrap();
        let mut store = open_store(directory.path());
        let mut import = build_import(&store, 1);
        import.add_row(&build_key(2, 0), b"a row of an unfinished table").unwrap();
        assert!(store.get_usage().live_bytes > 32 * u64::from(ROW_COUNT));
        assert_eq!(list_rows(&store), []);
        if is_restarted {
            std::mem::forget(import);
            store = open_store(directory.path());
        } else {
            drop(import);
        }
        assert_eq!(list_table_names(directory.path()), BTreeSet::new());
        assert_eq!(store.get_usage(), Default::default());
    }
}

#[test]
fn refuse_invalid_rows() {
    let long_key_row = [&[0, 0xff, 0xff, 3, 1][..], &[7; 0xffff]].concat();
    let cases: [(&[u8], &str); 6] = [
        (&[0, 1, 3, b'a', 0], "a row is truncated"),
        (&[0, 1, 0, b'a'], "a row has no value"),
        (&[0, 1, 1, b'a', 2, 1, 1, b'b'], "a key's prefix is unknown"),
        (&[0, 1, 1, b'b', 0, 1, 1, b'a'], "row keys do not ascend"),
        (&[0, 1, 1, b'a', 1, 0, 1], "row keys do not ascend"),
        (&long_key_row, "a key is too long"),
    ];
    for (mut rows, expected_message) in cases {
        let mut decoder = RowDecoder::new(b"r");
        let error = std::iter::repeat_with(|| decoder.decode_row(&mut rows).err()).flatten().next().unwrap();
        assert_eq!(error.to_string(), expected_message);
    }
}
