//! One shard's cache of decoded rows, and the loads that fill it.
//!
//! A row is pinned while it is loading, dirty or part of an unfinished checkpoint. So a row that is
//! not cached is current in the row store, and cannot change while it loads. Unpinned rows are evicted
//! in FIFO order with a second chance, and only by [`RowCache::evict_rows`]: a [`Slot`] stays valid
//! between calls to it.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::{io, mem};

use bytes::Bytes;
use hashbrown::HashTable;
use smallvec::SmallVec;
use tailwater_types::{GroupId, Incarnation, SessionTag, StreamName};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::changes::RowWrites;
use crate::checksum::{hash_value, is_summed_by_value};
use crate::keys::{self, RowKey};
use crate::rows::{Producer, StreamRow, decode_value};
use crate::sessions::{SessionBucket, get_bucket_index};
use tailwater_types::cpu_cache::prefetch_value;

/// Memory of an entry without its heap allocations, including the hash table and the eviction queue.
pub(crate) const ENTRY_BYTES: usize = size_of::<Entry>() + 24;
/// Limits the address space that a cache reserves at its start.
const MAX_RESERVED_ENTRY_COUNT: usize = 1 << 21;
/// In a loop over slots, an entry is prefetched this many iterations before its own.
const PREFETCH_DISTANCE: usize = 8;
/// How many evicted rows leave the hash table together.
const EVICTION_BATCH_LENGTH: usize = 8;

/// A row is not cached. Nothing changed and a [`RowLoad`] is queued: call again after it completes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct RowMiss;

/// A request to read one row from the last finished checkpoint, or a later one.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct RowLoad {
    /// The row's group.
    pub group: GroupId,
    /// The key, local to the group.
    pub key: Bytes,
    /// Identifies the request.
    pub ticket: u64,
}

/// Reads a row like a [`RowLoad`], but on the shard's thread, which saves the cost of parking the operation.
pub trait ImmediateRowReader: Send + Sync {
    /// Returns the value of the group-local `key`, or `None` if that would block. The row then gets a [`RowLoad`].
    fn try_load_row(&self, group: GroupId, key: &[u8]) -> Option<Option<Bytes>>;
}

/// Index of a cache entry.
pub(crate) type Slot = u32;

/// One opening of a group. The rows of earlier openings are unreachable and age out.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Owner {
    pub group: GroupId,
    pub generation: u32,
}

/// Stream rows are not boxed: that would add a CPU cache miss to each append.
pub(crate) enum Row {
    Free,
    Loading {
        ticket: u64,
    },
    Stream(Option<StreamRow>),
    Producer(Option<Producer>),
    Sessions(SessionBucket),
    /// The fork that pins a source.
    Pin(Option<Incarnation>),
    /// The archive's deletion marker of a stream, with its sequence number.
    Marker(Option<u64>),
}

impl Row {
    fn decode(key: &[u8], value: Option<&[u8]>) -> io::Result<Self> {
        Ok(match key[0] {
            keys::STREAM_TAG => Self::Stream(value.map(decode_value).transpose()?),
            keys::PRODUCER_TAG => Self::Producer(value.map(decode_value).transpose()?),
            keys::SESSION_TAG => Self::Sessions(value.map(decode_value).transpose()?.unwrap_or_default()),
            keys::PIN_TAG => Self::Pin(value.map(decode_value).transpose()?),
            keys::MARKER_TAG => Self::Marker(value.map(decode_value).transpose()?),
            tag => unreachable!("rows with tag {tag} are never loaded"),
        })
    }

    fn get_heap_bytes(&self) -> usize {
        match self {
            Self::Stream(Some(stream)) => stream.get_heap_bytes(),
            Self::Producer(Some(producer)) => producer.get_heap_bytes(),
            Self::Sessions(bucket) => bucket.get_heap_bytes(),
            Self::Pin(Some(fork)) => fork.name.as_str().len(),
            _ => 0,
        }
    }
}

struct Entry {
    key: RowKey,
    row: Row,
    /// The row's term in its group's [`crate::ContentSum`]: the hash of the value that was last loaded or encoded.
    content_hash: u64,
    generation: u32,
    pin_count: u32,
    /// The size when the row was last loaded or captured.
    byte_count: u32,
    is_dirty: bool,
    is_referenced: bool,
    is_queued: bool,
}

impl Entry {
    /// Returns the wrapping difference between the hash of the encoded `value` and the previous one.
    fn replace_content_hash(&mut self, value: &[u8]) -> u64 {
        if !is_summed_by_value(&self.key) {
            return 0;
        }
        let content_hash = hash_value(&self.key, value);
        content_hash.wrapping_sub(mem::replace(&mut self.content_hash, content_hash))
    }
}

#[derive(Default)]
pub(crate) struct RowCache {
    budget_bytes: usize,
    byte_count: usize,
    /// Holds each entry's hash too, so that growing the table does not touch the entries.
    table: HashTable<(u32, Slot)>,
    entries: Vec<Entry>,
    free_slots: Vec<Slot>,
    /// Contains every unpinned entry, and possibly pinned ones.
    eviction_queue: VecDeque<Slot>,
    pub immediate_reader: Option<Arc<dyn ImmediateRowReader>>,
    next_ticket: u64,
    /// For each `(generation, ticket)`: the loading entry, then the other entries that its operation needs.
    pending_loads: BTreeMap<(u32, u64), SmallVec<[Slot; 3]>>,
    queued_loads: Vec<RowLoad>,
    /// The pins of completed loads, held until their operations have retried.
    retry_pins: Vec<Slot>,
    /// Holds a row while it is hashed; kept for its capacity.
    hash_buffer: RowWrites,
}

fn compute_hash(generation: u32, tag: u8, suffix: &[u8]) -> u32 {
    xxh3_64_with_seed(suffix, u64::from(generation) << 8 | u64::from(tag)) as u32
}

pub(crate) fn compute_stream_hash(owner: Owner, name: &StreamName) -> u32 {
    compute_hash(owner.generation, keys::STREAM_TAG, name.as_str().as_bytes())
}

pub(crate) fn compute_session_hash(owner: Owner, session: &SessionTag) -> u32 {
    compute_hash(owner.generation, keys::SESSION_TAG, &[get_bucket_index(session.session_id)])
}

/// The table takes its bucket from the low bits of a hash and its control byte from the high bits.
fn widen_hash(hash: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(hash)
}

impl RowCache {
    pub fn new(budget_bytes: usize) -> Self {
        // Growing would copy all entries and leave the old pages resident. Unused capacity is not resident.
        // Pinned rows can exceed the budget, hence the factor.
        let entries = Vec::with_capacity((budget_bytes / ENTRY_BYTES * 2).min(MAX_RESERVED_ENTRY_COUNT));
        Self { budget_bytes, entries, ..Self::default() }
    }

    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    pub fn get_pending_load_count(&self) -> usize {
        self.pending_loads.len()
    }

    /// Returns the entry with the key `tag + suffix`. If there is none, adds one, and loads it or queues its load.
    #[inline]
    pub fn find_or_load(&mut self, owner: Owner, tag: u8, suffix: &[u8]) -> Slot {
        let hash = compute_hash(owner.generation, tag, suffix);
        match self.find_slot(owner, tag, suffix, hash) {
            Some(slot) => {
                self.entries[slot as usize].is_referenced = true;
                slot
            }
            None => self.start_load(owner, RowKey::new(tag).add_bytes(suffix), hash),
        }
    }

    /// Returns the row of `name` if it is cached or loading.
    pub fn peek_stream_row(&self, owner: Owner, name: &StreamName) -> Option<&Row> {
        self.peek_row(owner, keys::STREAM_TAG, name.as_str().as_bytes())
    }

    /// Returns the row with the key `tag + suffix` if it is cached or loading.
    pub fn peek_row(&self, owner: Owner, tag: u8, suffix: &[u8]) -> Option<&Row> {
        let slot = self.find_slot(owner, tag, suffix, compute_hash(owner.generation, tag, suffix));
        slot.map(|slot| self.get_row(slot))
    }

    #[inline]
    fn find_slot(&self, owner: Owner, tag: u8, suffix: &[u8], hash: u32) -> Option<Slot> {
        let found = self.table.find(widen_hash(hash), |&(entry_hash, slot)| {
            let entry = &self.entries[slot as usize];
            prefetch_value(entry);
            entry_hash == hash
                && entry.generation == owner.generation
                && entry.key.split_first() == Some((&tag, suffix))
        });
        found.map(|&(_, slot)| slot)
    }

    /// Starts loading an entry with `hash` into the CPU cache, and returns its slot. Its key may be any.
    #[inline]
    pub fn prefetch_entry(&self, hash: u32) -> Option<Slot> {
        let &(_, slot) = self.table.find(widen_hash(hash), |&(entry_hash, _)| entry_hash == hash)?;
        prefetch_value(&self.entries[slot as usize]);
        Some(slot)
    }

    /// Marks the row with `key` as absent, if it is a cached producer row.
    pub fn clear_producer_row(&mut self, owner: Owner, key: &[u8]) {
        let hash = compute_hash(owner.generation, key[0], &key[1..]);
        if let Some(slot) = self.find_slot(owner, key[0], &key[1..], hash)
            && let Row::Producer(producer) = &mut self.entries[slot as usize].row
        {
            *producer = None;
        }
    }

    /// Sets the row with `key` without waiting for a load. The caller marks it dirty, unless the row store has it.
    pub fn replace_row(&mut self, owner: Owner, key: &[u8], row: Row) -> Slot {
        let slot = self.find_or_load(owner, key[0], &key[1..]);
        if let Row::Loading { ticket } = mem::replace(&mut self.entries[slot as usize].row, row) {
            self.queued_loads.pop_if(|load| load.ticket == ticket);
            self.retry_pins
                .extend(self.pending_loads.remove(&(owner.generation, ticket)).into_iter().flatten());
        }
        self.update_byte_count(slot);
        slot
    }

    #[cold]
    fn start_load(&mut self, owner: Owner, key: RowKey, hash: u32) -> Slot {
        let value = self.immediate_reader.as_ref().and_then(|reader| reader.try_load_row(owner.group, &key));
        // The queued load reports a value that cannot be decoded.
        if let Some(value) = value
            && let Ok(row) = Row::decode(&key, value.as_deref())
        {
            let content_hash = hash_value(&key, value.as_deref().unwrap_or_default());
            let slot = self.add_pinned_entry(owner, key, hash, row);
            self.entries[slot as usize].content_hash = content_hash;
            self.unpin_row(slot);
            return slot;
        }
        let ticket = self.next_ticket;
        self.next_ticket += 1;
        self.queued_loads.push(RowLoad { group: owner.group, key: Bytes::copy_from_slice(&key), ticket });
        let slot = self.add_pinned_entry(owner, key, hash, Row::Loading { ticket });
        self.pending_loads.insert((owner.generation, ticket), SmallVec::from_slice(&[slot]));
        slot
    }

    #[inline]
    fn add_pinned_entry(&mut self, owner: Owner, key: RowKey, hash: u32, row: Row) -> Slot {
        let entry = Entry {
            key,
            row,
            content_hash: 0,
            generation: owner.generation,
            pin_count: 1,
            byte_count: 0,
            is_dirty: false,
            is_referenced: false,
            is_queued: false,
        };
        let slot = if let Some(slot) = self.free_slots.pop() {
            self.entries[slot as usize] = entry;
            slot
        } else {
            self.entries.push(entry);
            Slot::try_from(self.entries.len() - 1).expect("the cache has fewer than 2^32 entries")
        };
        self.table.insert_unique(widen_hash(hash), (hash, slot), |&(hash, _)| widen_hash(hash));
        self.update_byte_count(slot);
        slot
    }

    /// Fails if any of `slots` is loading. All of them then stay cached until the operation has retried.
    #[inline]
    pub fn require_loaded(&mut self, slots: &[Option<Slot>]) -> Result<(), RowMiss> {
        let mut result = Ok(());
        for &slot in slots.iter().flatten() {
            let entry = &self.entries[slot as usize];
            if let Row::Loading { ticket } = entry.row {
                self.pin_during_load((entry.generation, ticket), slots);
                result = Err(RowMiss);
            }
        }
        result
    }

    /// Like [`Self::require_loaded`] for a batch. Only one load pins the rows, and the retry passes that on.
    pub fn require_batch_loaded(&mut self, slots: &[Option<Slot>]) -> Result<(), RowMiss> {
        let load_id = slots.iter().flatten().rev().find_map(|&slot| match &self.entries[slot as usize] {
            Entry { row: Row::Loading { ticket }, generation, .. } => Some((*generation, *ticket)),
            _ => None,
        });
        load_id.inspect(|&load_id| self.pin_during_load(load_id, slots)).map_or(Ok(()), |_| Err(RowMiss))
    }

    #[cold]
    fn pin_during_load(&mut self, load_id: (u32, u64), slots: &[Option<Slot>]) {
        let pins = self.pending_loads.get_mut(&load_id).expect("a loading entry has a pending load");
        for &slot in slots.iter().flatten() {
            if !pins.contains(&slot) {
                pins.push(slot);
                self.entries[slot as usize].pin_count += 1;
            }
        }
    }

    /// Returns the queued loads, and unpins the rows of the loads completed since the last call.
    pub fn take_loads(&mut self) -> Vec<RowLoad> {
        while let Some(slot) = self.retry_pins.pop() {
            self.unpin_row(slot);
        }
        self.evict_rows();
        mem::take(&mut self.queued_loads)
    }

    pub fn complete_load(&mut self, owner: Owner, load: &RowLoad, value: Option<&[u8]>) -> io::Result<()> {
        if let Some(pins) = self.pending_loads.remove(&(owner.generation, load.ticket)) {
            let entry = &mut self.entries[pins[0] as usize];
            entry.row = Row::decode(&entry.key, value)?;
            entry.content_hash = hash_value(&entry.key, value.unwrap_or_default());
            self.update_byte_count(pins[0]);
            self.retry_pins.extend(pins);
        }
        Ok(())
    }

    pub fn cancel_loads(&mut self, owner: Owner) {
        self.queued_loads.retain(|load| load.group != owner.group);
        let load_ids = (owner.generation, 0)..=(owner.generation, u64::MAX);
        self.retry_pins
            .extend(self.pending_loads.extract_if(load_ids, |_, _| true).flat_map(|(_, pins)| pins));
    }

    #[inline]
    pub fn get_row(&self, slot: Slot) -> &Row {
        &self.entries[slot as usize].row
    }

    #[inline]
    pub fn get_sessions(&mut self, slot: Slot) -> &mut SessionBucket {
        match &mut self.entries[slot as usize].row {
            Row::Sessions(bucket) => bucket,
            _ => unreachable!("slot {slot} is not a loaded session row"),
        }
    }

    pub fn get_pin(&mut self, slot: Slot) -> &mut Option<Incarnation> {
        match &mut self.entries[slot as usize].row {
            Row::Pin(pin) => pin,
            _ => unreachable!("slot {slot} is not a loaded pin row"),
        }
    }

    pub fn get_key(&self, slot: Slot) -> &[u8] {
        &self.entries[slot as usize].key
    }

    /// Returns a stream row and, given `producer_slot`, the row of one of its spilled producers.
    #[inline]
    pub fn get_stream_rows(
        &mut self,
        stream_slot: Slot,
        producer_slot: Option<Slot>,
    ) -> (&mut Option<StreamRow>, Option<&mut Option<Producer>>) {
        let (stream_entry, producer_entry) = match producer_slot {
            None => (&mut self.entries[stream_slot as usize], None),
            Some(producer_slot) => {
                let indexes = [stream_slot as usize, producer_slot as usize];
                let [stream, producer] = self.entries.get_disjoint_mut(indexes).expect("the slots differ");
                (stream, Some(producer))
            }
        };
        match (&mut stream_entry.row, producer_entry.map(|entry| &mut entry.row)) {
            (Row::Stream(stream), None) => (stream, None),
            (Row::Stream(stream), Some(Row::Producer(producer))) => (stream, Some(producer)),
            _ => unreachable!("slots {stream_slot} and {producer_slot:?} are not loaded stream rows"),
        }
    }

    /// The rows of a closed group stay dirty without a pin.
    pub fn assert_dirty_row(&self, owner: Owner, slot: Slot) {
        let Entry { generation, pin_count, is_dirty, .. } = self.entries[slot as usize];
        assert!(
            generation == owner.generation && pin_count > 0 && is_dirty,
            "dirty slot {slot} of {owner:?} has generation {generation}, pin_count {pin_count} and is_dirty {is_dirty}"
        );
    }

    /// Marks a row dirty. If it was clean, pins it and returns true.
    #[inline]
    pub fn mark_dirty(&mut self, slot: Slot) -> bool {
        let entry = &mut self.entries[slot as usize];
        let was_clean = !mem::replace(&mut entry.is_dirty, true);
        entry.pin_count += u32::from(was_clean);
        was_clean
    }

    /// Adds dirty rows to `writes` and marks them clean. They stay pinned. Returns the wrapping sum of their
    /// results of [`Self::rehash_row`].
    pub fn capture_rows(&mut self, slots: &[Slot], writes: &mut RowWrites) -> u64 {
        let (first_slots, later_slots) = slots.split_at(slots.len().min(PREFETCH_DISTANCE));
        first_slots.iter().for_each(|&slot| prefetch_value(&self.entries[slot as usize]));
        slots.iter().enumerate().fold(0, |sum, (index, &slot)| {
            later_slots.get(index).inspect(|&&later_slot| prefetch_value(&self.entries[later_slot as usize]));
            sum.wrapping_add(self.capture_row(slot, writes))
        })
    }

    fn capture_row(&mut self, slot: Slot, writes: &mut RowWrites) -> u64 {
        self.entries[slot as usize].is_dirty = false;
        self.encode_row(slot, writes);
        self.update_byte_count(slot);
        self.entries[slot as usize].replace_content_hash(writes.get_last_value())
    }

    /// Returns what the changes of a dirty row since it was last hashed add to its group's [`crate::ContentSum`].
    pub fn rehash_row(&mut self, slot: Slot) -> u64 {
        self.encode_hash_buffer(slot);
        self.entries[slot as usize].replace_content_hash(self.hash_buffer.get_last_value())
    }

    /// Returns the hash of a row that was just changed, if [`Self::rehash_row`] does not cover its kind.
    #[inline]
    pub fn hash_blind_write(&mut self, slot: Slot) -> Option<u64> {
        (!is_summed_by_value(self.get_key(slot))).then(|| {
            self.encode_hash_buffer(slot);
            self.hash_buffer.sum_new_hashes()
        })
    }

    fn encode_hash_buffer(&mut self, slot: Slot) {
        let mut buffer = mem::take(&mut self.hash_buffer);
        buffer.clear();
        self.encode_row(slot, &mut buffer);
        self.hash_buffer = buffer;
    }

    /// Adds a loaded row to `writes`.
    pub fn encode_row(&self, slot: Slot, writes: &mut RowWrites) {
        let entry = &self.entries[slot as usize];
        match &entry.row {
            Row::Stream(Some(stream)) => writes.put_row(&entry.key, stream),
            Row::Producer(Some(producer)) => writes.put_row(&entry.key, producer),
            Row::Sessions(bucket) => writes.put_row(&entry.key, bucket),
            Row::Pin(Some(fork)) => writes.put_row(&entry.key, fork),
            Row::Marker(Some(sequence)) => writes.put_row(&entry.key, sequence),
            Row::Stream(None) | Row::Producer(None) | Row::Pin(None) | Row::Marker(None) => {
                writes.delete_row(&entry.key)
            }
            Row::Free | Row::Loading { .. } => unreachable!("dirty slot {slot} holds no row"),
        }
    }

    pub fn unpin_row(&mut self, slot: Slot) {
        let entry = &mut self.entries[slot as usize];
        entry.pin_count -= 1;
        if entry.pin_count == 0 && !mem::replace(&mut entry.is_queued, true) {
            self.eviction_queue.push_back(slot);
        }
    }

    /// Evicts unpinned rows until the cache fits its budget. If pinned rows alone fill the budget, an
    /// eighth of it is still kept for the newest unpinned rows, so that prefetching stays effective.
    pub fn evict_rows(&mut self) {
        let mut evicted_rows = SmallVec::<[_; EVICTION_BATCH_LENGTH]>::new();
        while self.byte_count > self.budget_bytes
            && self.eviction_queue.len() * ENTRY_BYTES > self.budget_bytes / 8
            && let Some(slot) = self.eviction_queue.pop_front()
        {
            if let Some(&later_slot) = self.eviction_queue.get(PREFETCH_DISTANCE) {
                prefetch_value(&self.entries[later_slot as usize]);
            }
            let entry = &mut self.entries[slot as usize];
            if entry.pin_count > 0 {
                entry.is_queued = false;
            } else if mem::take(&mut entry.is_referenced) {
                self.eviction_queue.push_back(slot);
            } else {
                evicted_rows.push((self.free_entry(slot), slot));
                if evicted_rows.len() == EVICTION_BATCH_LENGTH {
                    self.remove_from_table(&evicted_rows);
                    evicted_rows.clear();
                }
            }
        }
        self.remove_from_table(&evicted_rows);
    }

    /// Takes the hash and slot of each row. The loop is short, so that its CPU cache misses overlap.
    fn remove_from_table(&mut self, rows: &[(u32, Slot)]) {
        for &(hash, slot) in rows {
            let table_entry = self.table.find_entry(widen_hash(hash), |&(_, other_slot)| other_slot == slot);
            table_entry.expect("a cached row is in the table").remove();
        }
    }

    /// Returns the hash under which the table still lists `slot`.
    fn free_entry(&mut self, slot: Slot) -> u32 {
        let entry = &mut self.entries[slot as usize];
        let key = mem::take(&mut entry.key);
        let hash = compute_hash(entry.generation, key[0], &key[1..]);
        entry.row = Row::Free;
        self.byte_count -= entry.byte_count as usize;
        self.free_slots.push(slot);
        hash
    }

    fn update_byte_count(&mut self, slot: Slot) {
        let entry = &mut self.entries[slot as usize];
        let byte_count = ENTRY_BYTES + entry.key.get_heap_bytes() + entry.row.get_heap_bytes();
        self.byte_count = self.byte_count - entry.byte_count as usize + byte_count;
        entry.byte_count = u32::try_from(byte_count).expect("row sizes are bounded");
    }

    pub fn assert_invariants(&self) {
        for (&(_, load_ticket), pins) in &self.pending_loads {
            assert!(
                matches!(self.get_row(pins[0]), Row::Loading { ticket } if *ticket == load_ticket)
                    && pins.iter().all(|&slot| self.entries[slot as usize].pin_count > 0),
                "load {load_ticket} has lost its entry or a pin in the slots {pins:?}"
            );
        }
        let (mut entry_count, mut byte_count) = (0, 0);
        for (slot, entry) in
            self.entries.iter().enumerate().filter(|(_, entry)| !matches!(entry.row, Row::Free))
        {
            assert!(entry.pin_count > 0 || entry.is_queued, "slot {slot} is neither pinned nor evictable");
            (entry_count, byte_count) = (entry_count + 1, byte_count + entry.byte_count as usize);
        }
        assert_eq!(self.byte_count, byte_count, "byte_count differs from the size of the entries");
        assert_eq!(self.table.len(), entry_count, "the table's length differs from the number of entries");
        assert_eq!(
            self.free_slots.len(),
            self.entries.len() - entry_count,
            "free_slots differs from the free entries"
        );
    }
}
