//! `LsmRowStore` on real files, with a power loss before every sync and after every operation.

#![cfg(target_os = "linux")]

#[path = "../earlier_store/mod.rs"]
mod earlier_store;
mod sync_recorder;

use std::io;
use std::ops::RangeInclusive;
use std::path::Path;

use rand::SeedableRng;
use rand::rngs::StdRng;
use tailwater_storage::{LsmConfig, LsmRowStore, MemoryRowStore, RowChange, RowStore};

use crate::sync_recorder::{
    TreeState, fail_syncs_after, get_current_state, record_syncs, take_states_before_syncs,
};

const COMMIT_COUNT_KEY: &[u8] = b"~commit_count";
const IMAGES_PER_STATE: usize = 6;

/// Commits and merges in this store write several tables.
fn open_store(root: &Path) -> io::Result<LsmRowStore> {
    LsmRowStore::open(root.join("rows"), LsmConfig { cache_bytes: 1 << 20, table_bytes: 400 })
}

/// Returns the changes that take the store to `commit_count` commits.
fn build_changes(commit_count: u8) -> Vec<RowChange> {
    let build_change = |index: u8| {
        let value = (!(index + commit_count).is_multiple_of(4)).then(|| vec![commit_count; 100].into());
        (vec![index + commit_count % 5].into(), value)
    };
    (0..8).map(build_change).chain([(COMMIT_COUNT_KEY.into(), Some(vec![commit_count].into()))]).collect()
}

/// Commits [`build_changes`]. From the third on, it also imports a range of several tables, and deletes a row of the
/// previous import.
fn write_commit(store: &dyn RowStore, commit_count: u8) -> io::Result<()> {
    let (mut changes, mut imports) = (build_changes(commit_count), Vec::new());
    if commit_count > 2 {
        let (prefix, mut import) = (0x80 + commit_count, store.start_import());
        (0..6).try_for_each(|index| import.add_row(&[prefix, index], &[commit_count; 100]))?;
        import.sync_rows()?;
        imports.push(import);
        changes.push((vec![prefix - 1, 1].into(), None));
    }
    store.commit_with_imports(changes, imports)
}

fn read_commit_count(store: &LsmRowStore) -> u8 {
    store.snapshot().get(COMMIT_COUNT_KEY).unwrap().map_or(0, |value| value[0])
}

/// The states that the tree went through, each with the commit counts that it may recover to.
#[derive(Default)]
struct History {
    crash_points: Vec<(TreeState, RangeInclusive<u8>)>,
    /// The commits that the store has acknowledged or shown. Its caller may have dropped their WAL.
    observed_count: u8,
    attempted_count: u8,
}

impl History {
    /// Records an operation, after which the store shows `commit_count` commits unless it has failed.
    fn record_operation(&mut self, commit_count: Option<u8>) {
        let states = take_states_before_syncs().into_iter();
        self.crash_points.extend(states.map(|state| (state, self.observed_count..=self.attempted_count)));
        self.observed_count = commit_count.unwrap_or(self.observed_count);
        self.crash_points.push((get_current_state(), self.observed_count..=self.attempted_count));
    }

    /// Runs one process, until the store has `commit_count` commits and is merged, or until the first error.
    fn run_process(&mut self, root: &Path, commit_count: u8) -> io::Result<()> {
        let store = open_store(root)?;
        self.record_operation(Some(read_commit_count(&store)));
        for next_count in self.observed_count + 1..=commit_count {
            self.attempted_count = next_count;
            write_commit(&store, next_count)?;
            self.record_operation(Some(next_count));
            store.compact()?;
        }
        store.request_erasure()?;
        while store.compact()? {}
        Ok(())
    }

    fn check_crash_points(&self) {
        let mut random = StdRng::seed_from_u64(self.crash_points.len() as u64);
        for (index, (state, expected_counts)) in self.crash_points.iter().enumerate() {
            for _ in 0..IMAGES_PER_STATE {
                let directory = tempfile::tempdir().unwrap();
                let root = directory.path().join("image");
                state.write_crash_image(&root, &mut random);
                let store = open_store(&root).unwrap_or_else(|error| panic!("crash point {index}: {error}"));
                let commit_count = read_commit_count(&store);
                assert!(
                    expected_counts.contains(&commit_count),
                    "crash point {index} has {commit_count} commits; expected {expected_counts:?}"
                );
                let model = MemoryRowStore::new();
                (1..=commit_count).for_each(|count| write_commit(&model, count).unwrap());
                let [actual_rows, expected_rows] = [store.snapshot(), model.snapshot()]
                    .map(|rows| rows.scan(b""..b"\xff", usize::MAX).unwrap());
                assert!(actual_rows == expected_rows, "crash point {index} has wrong rows");
            }
        }
    }
}

#[test]
fn retain_acknowledged_commits_after_power_loss() {
    let (root, mut history) = (tempfile::tempdir().unwrap(), History::default());
    record_syncs(root.path(), || {
        history.run_process(root.path(), 12).unwrap();
        history.record_operation(None);
    });
    assert!(history.crash_points.len() > 60, "the syncs were not intercepted");
    history.check_crash_points();
}

#[test]
fn retain_commits_of_earlier_release_after_power_loss_during_conversion() {
    let root = tempfile::tempdir().unwrap();
    let mut history = History { observed_count: 2, attempted_count: 2, ..History::default() };
    record_syncs(root.path(), || {
        earlier_store::write_earlier_store(&root.path().join("rows"), [1, 2].map(build_changes));
        take_states_before_syncs();
        history.run_process(root.path(), 3).unwrap();
        history.record_operation(None);
    });
    history.check_crash_points();
}

/// The restarted process sees the unsynced changes of its predecessor, and must sync them before it relies on them.
#[test]
fn retain_visible_commits_after_process_crash_and_power_loss() {
    for success_count in 0.. {
        let (root, mut history) = (tempfile::tempdir().unwrap(), History::default());
        let has_crashed = record_syncs(root.path(), || {
            fail_syncs_after(Some(success_count));
            let has_crashed = history.run_process(root.path(), 2).is_err();
            fail_syncs_after(None);
            history.record_operation(None);
            history.crash_points.clear();
            history.run_process(root.path(), 2).unwrap();
            history.record_operation(None);
            has_crashed
        });
        history.check_crash_points();
        if !has_crashed {
            assert!(success_count > 10, "the syncs were not intercepted");
            return;
        }
    }
}
