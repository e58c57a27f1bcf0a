//! The bytes that wait for clients: unsent output and incomplete input, or the pages of responses.
//!
//! Their total is bounded. When it is exceeded, the bytes that have waited longest without progress are
//! dropped and their owner is woken. Blocked clients therefore cannot take the
//! memory that a client which keeps reading needs for a moment.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::task::Waker;

use bytes::{Buf, Bytes};
use rustc_hash::FxHashMap;
use tailwater_budget::{Budget, Reservation};

use crate::GatewayMetrics;

/// Charged for each entry in addition to its buffer.
const ENTRY_OVERHEAD_BYTES: usize = 128;

/// One worker's backlog.
#[derive(Clone)]
pub struct Backlog(Rc<RefCell<BacklogState>>);

struct BacklogState {
    /// By the time of the last progress.
    entries: BTreeMap<u64, Entry>,
    /// By end address. A buffer that many readers share, such as an SSE frame, is charged once.
    buffers: FxHashMap<usize, Buffer>,
    /// No entry has the sequence 0.
    last_sequence: u64,
    memory: Reservation,
    capacity_bytes: usize,
    count_eviction: Box<dyn Fn()>,
}

struct Entry {
    bytes: Bytes,
    /// Charged in addition to the buffer.
    overhead_bytes: usize,
    owner: Waker,
}

struct Buffer {
    entry_count: usize,
    byte_count: usize,
}

/// The bytes were dropped to free memory for newer ones.
#[derive(Debug, PartialEq, Eq)]
pub struct Evicted;

impl Backlog {
    pub fn new(budget: &Budget, count_eviction: impl Fn() + 'static) -> Self {
        let (entries, buffers) = Default::default();
        Self(Rc::new(RefCell::new(BacklogState {
            entries,
            buffers,
            last_sequence: 0,
            memory: budget.create_reservation(),
            capacity_bytes: budget.get_capacity_bytes(),
            count_eviction: Box::new(count_eviction),
        })))
    }

    /// Creates a backlog whose evictions abort clients, and count in `metrics`.
    pub fn create_counted(budget: &Budget, metrics: &Arc<GatewayMetrics>) -> Self {
        let metrics = metrics.clone();
        Self::new(budget, move || metrics.evicted_clients.add(1))
    }

    pub fn get_used_percent(&self) -> usize {
        let state = self.0.borrow();
        100 * state.memory.get_byte_count() / state.capacity_bytes
    }

    /// Holds `bytes[consumed_length..]`, which must not be empty. `owner` is woken on eviction.
    pub fn hold_bytes(&self, bytes: Bytes, consumed_length: usize, owner: &Waker) -> HeldBytes {
        self.hold_with_state(bytes, consumed_length, 0, owner)
    }

    /// Charges for a few KiB at most, which `owner` holds itself and must free on eviction.
    pub fn charge_state(&self, byte_count: usize, owner: &Waker) -> HeldBytes {
        self.hold_with_state(Bytes::from_static(&[0]), 0, byte_count, owner)
    }

    /// Like [`Self::hold_bytes`], and also charges for `state_bytes` that `owner` must free on eviction.
    pub fn hold_with_state(
        &self,
        mut bytes: Bytes,
        consumed_length: usize,
        state_bytes: usize,
        owner: &Waker,
    ) -> HeldBytes {
        let overhead_bytes = ENTRY_OVERHEAD_BYTES + state_bytes;
        let state = &mut *self.0.borrow_mut();
        let new_buffer = Buffer { entry_count: 0, byte_count: bytes.len().min(state.capacity_bytes / 2) };
        let buffer = state.buffers.entry(get_end_address(&bytes)).or_insert(new_buffer);
        let added_bytes = if buffer.entry_count == 0 { buffer.byte_count } else { 0 };
        buffer.entry_count += 1;
        while !state.memory.try_resize(state.memory.get_byte_count() + added_bytes + overhead_bytes) {
            (state.count_eviction)();
            let Some((_, entry)) = state.entries.pop_first() else {
                // The budget's siblings hold its parent's memory, so the new entry is the one to be evicted.
                state.buffers.clear();
                state.memory.shrink_to(0);
                owner.wake_by_ref();
                return HeldBytes { backlog: self.clone(), sequence: 0 };
            };
            state.release_buffer(&entry);
            entry.owner.wake();
        }
        bytes.advance(consumed_length);
        let sequence = state.insert_entry(Entry { bytes, overhead_bytes, owner: owner.clone() });
        HeldBytes { backlog: self.clone(), sequence }
    }
}

fn get_end_address(bytes: &Bytes) -> usize {
    bytes.as_ptr_range().end.addr()
}

impl BacklogState {
    fn insert_entry(&mut self, entry: Entry) -> u64 {
        assert!(!entry.bytes.is_empty(), "an empty buffer has no address");
        self.last_sequence += 1;
        self.entries.insert(self.last_sequence, entry);
        self.last_sequence
    }

    fn release_buffer(&mut self, entry: &Entry) {
        let address = get_end_address(&entry.bytes);
        let buffer = self.buffers.get_mut(&address).expect("each entry's buffer is registered");
        buffer.entry_count -= 1;
        let mut released_bytes = entry.overhead_bytes;
        if buffer.entry_count == 0 {
            released_bytes += buffer.byte_count;
            self.buffers.remove(&address);
        }
        self.memory.shrink_to(self.memory.get_byte_count() - released_bytes);
    }
}

/// An entry of the [`Backlog`], removed on drop.
pub struct HeldBytes {
    backlog: Backlog,
    sequence: u64,
}

impl HeldBytes {
    pub fn get_bytes(&self) -> Result<Bytes, Evicted> {
        self.backlog.0.borrow().entries.get(&self.sequence).map(|entry| entry.bytes.clone()).ok_or(Evicted)
    }

    /// Removes a proper prefix, which counts as progress unless it is empty.
    pub fn consume_prefix(&mut self, length: usize) {
        if length > 0 {
            self.record_progress(length);
        }
    }

    /// Makes this entry the last to be evicted, and removes `consumed_length` of its bytes.
    pub fn record_progress(&mut self, consumed_length: usize) {
        let state = &mut *self.backlog.0.borrow_mut();
        if let Some(mut entry) = state.entries.remove(&self.sequence) {
            entry.bytes.advance(consumed_length);
            self.sequence = state.insert_entry(entry);
        }
    }
}

impl Drop for HeldBytes {
    fn drop(&mut self) {
        let state = &mut *self.backlog.0.borrow_mut();
        if let Some(entry) = state.entries.remove(&self.sequence) {
            state.release_buffer(&entry);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn evict_new_entry_if_a_sibling_holds_the_memory() {
        let root = Budget::new(1000);
        let backlog = Backlog::new(&root.create_child(1000), || ());
        let hold_bytes = || backlog.hold_bytes(vec![0; 100].into(), 0, Waker::noop());
        let sibling_memory = root.try_reserve_bytes(900);
        assert_eq!((hold_bytes().get_bytes(), root.get_used_bytes()), (Err(Evicted), 900));
        drop(sibling_memory);
        assert!(hold_bytes().get_bytes().is_ok());
    }

    #[test]
    fn charge_shared_buffers_once_and_evict_bytes_without_progress() {
        let (budget, (sender, evictions)) = (Budget::new(25_000), std::sync::mpsc::channel());
        let backlog = Backlog::new(&budget, move || sender.send(()).unwrap());
        let hold_bytes = |bytes: &Bytes| backlog.hold_bytes(bytes.clone(), 1, Waker::noop());
        let [shared, blocked, newest] = [1, 2, 3].map(|byte| Bytes::from(vec![byte; 10_000]));
        let mut readers = [hold_bytes(&shared), hold_bytes(&shared)];
        assert_eq!(budget.get_used_bytes(), 10_000 + 2 * ENTRY_OVERHEAD_BYTES);

        let blocked = hold_bytes(&blocked);
        readers.iter_mut().for_each(|reader| reader.consume_prefix(9));
        let newest = hold_bytes(&newest);
        assert_eq!(blocked.get_bytes(), Err(Evicted));
        assert_eq!(readers[0].get_bytes(), Ok(shared.slice(10..)));

        drop((readers, blocked, newest));
        assert_eq!((budget.get_used_bytes(), evictions.try_iter().count()), (0, 1));
    }
}
