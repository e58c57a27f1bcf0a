//! Whole tables on local disk, within a budget.
//!
//! The bucket has every table, so the cache syncs nothing and reports no I/O error: a file that cannot be read, or
//! whose block fails its checksum, is removed. The methods that use files block.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tailwater_storage::Disk;
use tailwater_types::{GroupId, ObjectKey, Term};

const DIRECTORY: &str = "archive";
/// A file takes a multiple of this.
const ALLOCATION_BYTES: u64 = 4096;

/// A table's group and object. No ID is reused, so a file is never outdated.
pub type TableId = (GroupId, ObjectKey);

fn format_path((group, ObjectKey { epoch, term, attempt }): TableId) -> String {
    format!("{DIRECTORY}/{:x}-{epoch:x}-{:x}-{attempt:x}", group.0, term.0)
}

fn parse_file_name(file_name: &str) -> Option<TableId> {
    let numbers = file_name.split('-').map(|text| u64::from_str_radix(text, 16).ok());
    let [group, epoch, term, attempt] = numbers.collect::<Option<Vec<_>>>()?[..] else { return None };
    Some((
        GroupId(group.try_into().ok()?),
        ObjectKey { epoch: epoch.try_into().ok()?, term: Term(term), attempt },
    ))
}

#[derive(Debug, Clone, Copy)]
struct CachedTable {
    allocated_bytes: u64,
    /// The value of `use_count` at the last insertion or read.
    last_use: u64,
}

#[derive(Debug, Default)]
struct CacheState {
    budget_bytes: u64,
    /// Invariant: the sum of `allocated_bytes`, and at most `budget_bytes` after each method.
    byte_count: u64,
    use_count: u64,
    tables: BTreeMap<TableId, CachedTable>,
    eviction_order: BTreeSet<(u64, TableId)>,
}

impl CacheState {
    fn insert_entry(&mut self, id: TableId, byte_count: u64) {
        self.remove_entry(id);
        self.use_count += 1;
        let allocated_bytes = byte_count.next_multiple_of(ALLOCATION_BYTES);
        self.tables.insert(id, CachedTable { allocated_bytes, last_use: self.use_count });
        self.eviction_order.insert((self.use_count, id));
        self.byte_count += allocated_bytes;
    }

    fn remove_entry(&mut self, id: TableId) -> Option<CachedTable> {
        let table = self.tables.remove(&id)?;
        self.eviction_order.remove(&(table.last_use, id));
        self.byte_count -= table.allocated_bytes;
        Some(table)
    }

    /// Removes and returns the least recently used entries that exceed the budget.
    fn evict_entries(&mut self) -> Vec<TableId> {
        let mut ids = Vec::new();
        while self.byte_count > self.budget_bytes
            && let Some(&(_, id)) = self.eviction_order.first()
        {
            self.remove_entry(id);
            ids.push(id);
        }
        ids
    }
}

/// A node's cached tables. The least recently used ones leave first.
pub struct TableCache {
    disk: Arc<dyn Disk>,
    state: Mutex<CacheState>,
    /// Held while files are added or removed, so that no file outlives its entry. Reads do not wait for it.
    change_lock: Mutex<()>,
}

impl TableCache {
    /// Adopts the files of an earlier run of the node. They stay until [`Self::set_budget`] is called.
    pub fn open(disk: Arc<dyn Disk>) -> Self {
        let mut state = CacheState::default();
        for file_name in disk.list_files(DIRECTORY).unwrap_or_default() {
            let path = format!("{DIRECTORY}/{file_name}");
            let byte_count = disk.open_file(&path).and_then(|file| file.get_length());
            match parse_file_name(&file_name).zip(byte_count.ok()) {
                Some((id, byte_count)) => state.insert_entry(id, byte_count),
                None => drop(disk.remove_file(&path)),
            }
        }
        state.budget_bytes = state.byte_count;
        Self { disk, state: Mutex::new(state), change_lock: Mutex::new(()) }
    }

    /// Changes the budget, and removes the tables that exceed it.
    pub fn set_budget(&self, budget_bytes: u64) {
        let _guard = self.change_lock.lock();
        self.state.lock().budget_bytes = budget_bytes;
        self.evict_tables();
    }

    /// Returns the disk space of all tables.
    pub fn get_byte_count(&self) -> u64 {
        self.state.lock().byte_count
    }

    /// Returns whether the table `id` is cached. It does not block.
    pub fn has_table(&self, id: TableId) -> bool {
        self.state.lock().tables.contains_key(&id)
    }

    /// Returns the disk space that a table of `byte_count` bytes takes.
    pub fn get_allocated_bytes(byte_count: u64) -> u64 {
        byte_count.next_multiple_of(ALLOCATION_BYTES)
    }

    /// Returns whether a table of `byte_count` bytes fits beside the others or, if `may_evict`, without them.
    pub fn has_space_for(&self, byte_count: u64, may_evict: bool) -> bool {
        let state = self.state.lock();
        let kept_bytes = if may_evict { 0 } else { state.byte_count };
        kept_bytes + byte_count.next_multiple_of(ALLOCATION_BYTES) <= state.budget_bytes
    }

    /// Returns all cached tables, in ascending order.
    pub fn list_tables(&self) -> Vec<TableId> {
        self.state.lock().tables.keys().copied().collect()
    }

    /// Adds a table in place of the least recently used ones, unless it exceeds the budget or cannot be written.
    pub fn insert_table(&self, id: TableId, bytes: &[u8]) {
        let _guard = self.change_lock.lock();
        {
            let mut state = self.state.lock();
            let allocated_bytes = (bytes.len() as u64).next_multiple_of(ALLOCATION_BYTES);
            if state.tables.contains_key(&id) || allocated_bytes > state.budget_bytes {
                return;
            }
            // This reserves the space. The entry follows the file, so that no read finds a partial one.
            state.byte_count += allocated_bytes;
            drop(state);
            self.evict_tables();
            self.state.lock().byte_count -= allocated_bytes;
        }
        match self.write_file(id, bytes) {
            Ok(()) => self.state.lock().insert_entry(id, bytes.len() as u64),
            Err(_) => self.remove_file(id),
        }
    }

    /// Returns what `decode` makes of `range` of the table `id`. Removes the table if the read or `decode` fails.
    pub fn read_range<T, E>(
        &self,
        id: TableId,
        range: Range<u64>,
        decode: impl FnOnce(Bytes) -> Result<T, E>,
    ) -> Option<T> {
        {
            let mut state = self.state.lock();
            let allocated_bytes = state.tables.get(&id)?.allocated_bytes;
            state.insert_entry(id, allocated_bytes);
        }
        let mut buffer = vec![0; (range.end - range.start) as usize];
        let result = self
            .disk
            .open_file(&format_path(id))
            .and_then(|file| file.read_exact_at(&mut buffer, range.start));
        let value = result.ok().and_then(|()| decode(buffer.into()).ok());
        if value.is_none() {
            self.remove_table(id);
        }
        value
    }

    /// Removes a table, if it is cached.
    pub fn remove_table(&self, id: TableId) {
        let _guard = self.change_lock.lock();
        if self.state.lock().remove_entry(id).is_some() {
            self.remove_file(id);
        }
    }

    fn evict_tables(&self) {
        let ids = self.state.lock().evict_entries();
        ids.into_iter().for_each(|id| self.remove_file(id));
    }

    fn write_file(&self, id: TableId, bytes: &[u8]) -> io::Result<()> {
        self.disk.create_directory(DIRECTORY)?;
        self.disk.create_file(&format_path(id))?.write_all_at(bytes, 0)
    }

    /// A file that cannot be removed keeps an entry, so that the removal of its deleted names is repeated.
    fn remove_file(&self, id: TableId) {
        if self.disk.remove_file(&format_path(id)).is_err_and(|error| error.kind() != io::ErrorKind::NotFound)
        {
            self.state.lock().insert_entry(id, 0);
        }
    }
}
