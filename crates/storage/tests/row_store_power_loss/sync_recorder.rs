//! Tracks what a real directory tree would keep in a power loss.
//!
//! The row store opens its own files, so no abstraction sees all syncs. This program therefore defines `fsync` and
//! `fdatasync` itself, and the linker prefers them to the C library's.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::{OsString, c_int};
use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::rc::Rc;

use rand::Rng;

#[derive(Clone)]
enum Content {
    File(Rc<[u8]>),
    Directory(BTreeMap<OsString, u64>),
}

/// The tree at one moment, by inode number.
#[derive(Clone, Default)]
pub struct TreeState {
    root_inode: u64,
    /// The content at each inode's last sync.
    synced: BTreeMap<u64, Content>,
    /// The last content that each inode was seen with.
    visible: BTreeMap<u64, Content>,
}

impl TreeState {
    /// Creates at `path` a tree that a power loss could leave. Each unsynced directory entry is kept or lost by
    /// itself, and an unsynced file keeps its synced content or a prefix of its new one.
    pub fn write_crash_image(&self, path: &Path, random: &mut impl Rng) {
        self.write_inode(self.root_inode, path, random);
    }

    fn write_inode(&self, inode: u64, path: &Path, random: &mut impl Rng) {
        match (&self.visible[&inode], self.synced.get(&inode)) {
            (Content::File(visible), Some(Content::File(synced))) if visible == synced || random.random() => {
                fs::write(path, synced).unwrap();
            }
            (Content::File(visible), _) => {
                fs::write(path, &visible[..random.random_range(0..=visible.len())]).unwrap();
            }
            (Content::Directory(visible), synced) => {
                fs::create_dir(path).unwrap();
                let synced =
                    if let Some(Content::Directory(entries)) = synced { entries } else { &BTreeMap::new() };
                for name in visible.keys().chain(synced.keys()).collect::<BTreeSet<_>>() {
                    if let Some(&child) = if random.random() { visible } else { synced }.get(name) {
                        self.write_inode(child, &path.join(name), random);
                    }
                }
            }
        }
    }
}

#[derive(Default)]
struct Recorder {
    root: PathBuf,
    state: TreeState,
    /// Keeps the filesystem from reusing inode numbers.
    open_files: BTreeMap<u64, File>,
    states_before_syncs: Vec<TreeState>,
    /// How many more syncs succeed.
    remaining_sync_count: Option<usize>,
}

thread_local! {
    static RECORDER: RefCell<Option<Recorder>> = const { RefCell::new(None) };
}

impl Recorder {
    fn scan_tree(&mut self) -> TreeState {
        self.state.root_inode = self.scan_path(&self.root.clone());
        self.state.clone()
    }

    fn scan_path(&mut self, path: &Path) -> u64 {
        let metadata = fs::metadata(path).unwrap();
        self.open_files.entry(metadata.ino()).or_insert_with(|| File::open(path).unwrap());
        let content = if metadata.is_dir() {
            let entries = fs::read_dir(path).unwrap().map(Result::unwrap);
            Content::Directory(
                entries.map(|entry| (entry.file_name(), self.scan_path(&entry.path()))).collect(),
            )
        } else {
            Content::File(fs::read(path).unwrap().into())
        };
        self.state.visible.insert(metadata.ino(), content);
        metadata.ino()
    }

    /// Returns whether the sync succeeds.
    fn sync_descriptor(&mut self, descriptor: c_int) -> bool {
        let state = self.scan_tree();
        self.states_before_syncs.push(state);
        match &mut self.remaining_sync_count {
            Some(0) => return false,
            Some(count) => *count -= 1,
            None => {}
        }
        let inode = fs::metadata(format!("/proc/self/fd/{descriptor}")).unwrap().ino();
        self.state.synced.insert(inode, self.state.visible[&inode].clone());
        true
    }
}

fn with_recorder<T>(access: impl FnOnce(&mut Recorder) -> T) -> T {
    RECORDER.with_borrow_mut(|recorder| access(recorder.as_mut().expect("a recording is in progress")))
}

/// Runs `workload`, which syncs only on this thread and only below the empty directory `root`.
pub fn record_syncs<T>(root: &Path, workload: impl FnOnce() -> T) -> T {
    RECORDER.set(Some(Recorder { root: root.into(), ..Recorder::default() }));
    let result = workload();
    RECORDER.set(None);
    result
}

/// Makes every sync after the next `success_count` fail without effect. `None` ends the failures.
pub fn fail_syncs_after(success_count: Option<usize>) {
    with_recorder(|recorder| recorder.remaining_sync_count = success_count);
}

/// Returns the state before each sync since the last call.
pub fn take_states_before_syncs() -> Vec<TreeState> {
    with_recorder(|recorder| std::mem::take(&mut recorder.states_before_syncs))
}

pub fn get_current_state() -> TreeState {
    with_recorder(Recorder::scan_tree)
}

#[unsafe(no_mangle)]
extern "C" fn fsync(descriptor: c_int) -> c_int {
    if RECORDER.with_borrow_mut(|recorder| {
        recorder.as_mut().is_none_or(|recorder| recorder.sync_descriptor(descriptor))
    }) {
        return 0;
    }
    // SAFETY: the C library returns a valid pointer to this thread's `errno`.
    unsafe { *libc::__errno_location() = libc::EIO };
    -1
}

#[unsafe(no_mangle)]
extern "C" fn fdatasync(descriptor: c_int) -> c_int {
    fsync(descriptor)
}
