//! The in-memory suffix of a replica's log, and the memberships and generations that it contains.

use std::collections::{VecDeque, vec_deque};

use tailwater_types::{Entry, Generations, LogIndex, LogPosition, Membership, Payload, Term};

use crate::versions::Versions;

/// Memory used by an entry beyond its command: the entry, an allocation header and a reference count.
const ENTRY_OVERHEAD_BYTES: usize = size_of::<Entry>() + 32;
/// An emptied log keeps at most this many entry slots allocated.
const RETAINED_CAPACITY: usize = 64;

/// Returns the memory that `entry` takes in a log.
pub fn get_entry_bytes(entry: &Entry) -> usize {
    match &entry.payload {
        Payload::Command(command, _) => ENTRY_OVERHEAD_BYTES + command.len(),
        Payload::Empty | Payload::Membership(_) | Payload::Generations(_) => ENTRY_OVERHEAD_BYTES,
    }
}

/// The entries after `base`. Entries through `base` are committed and applied.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Log {
    base: LogPosition,
    last: LogPosition,
    entries: VecDeque<Entry>,
    byte_count: usize,
    /// Index zero and empty in an empty log.
    memberships: Versions<Membership>,
    /// Boxed because appends and acknowledgements do not read it.
    generations: Box<Versions<Generations>>,
}

impl Log {
    pub(crate) fn new(
        base: LogPosition,
        membership: (LogIndex, Membership),
        generations: Generations,
    ) -> Self {
        Self {
            base,
            last: base,
            entries: VecDeque::new(),
            byte_count: 0,
            memberships: Versions::new(membership),
            generations: Box::new(Versions::new((LogIndex::ZERO, generations))),
        }
    }

    /// Returns the position before the first retained entry.
    pub fn get_base(&self) -> LogPosition {
        self.base
    }

    /// Returns the position of the last entry.
    pub fn get_last(&self) -> LogPosition {
        self.last
    }

    /// Returns the memory held by the retained entries.
    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    /// Estimates the memory of the entries after `index`, from the mean size of an entry.
    pub(crate) fn estimate_bytes_after(&self, index: LogIndex) -> usize {
        self.byte_count / self.entries.len().max(1) * self.last.index.saturating_distance_from(index) as usize
    }

    /// Returns the entry at `index`, if it is retained.
    pub fn get_entry(&self, index: LogIndex) -> Option<&Entry> {
        self.entries.get(index.checked_distance_from(self.base.index + 1)? as usize)
    }

    /// Returns the term at `index`, from the base through the last entry.
    pub fn get_term(&self, index: LogIndex) -> Option<Term> {
        if index == self.last.index {
            Some(self.last.term)
        } else if index == self.base.index {
            Some(self.base.term)
        } else {
            self.get_entry(index).map(|entry| entry.term)
        }
    }

    /// Iterates over the entries from `index`, which must be from `base + 1` through `last + 1`.
    pub fn iter_from(&self, index: LogIndex) -> vec_deque::Iter<'_, Entry> {
        assert!(index > self.base.index, "index {index} is not after log base {}", self.base.index);
        self.entries.range((index - self.base.index - 1) as usize..)
    }

    /// Iterates over `entry_count` retained entries after `index`.
    pub(crate) fn iter_after(&self, index: LogIndex, entry_count: usize) -> vec_deque::Iter<'_, Entry> {
        let start = (index - self.base.index) as usize;
        self.entries.range(start..start + entry_count)
    }

    /// Returns whether any of `entry_count` retained entries after `index` differs from its checksum.
    #[inline]
    pub fn has_corrupt_entry(&self, index: LogIndex, entry_count: usize) -> bool {
        self.iter_after(index, entry_count).any(|entry| entry.payload.is_corrupt())
    }

    /// Starts loading the memory that the next entry will occupy into the CPU cache.
    #[inline]
    pub fn prefetch_next_slot(&self) {
        tailwater_types::cpu_cache::prefetch_back_slot(&self.entries);
    }

    /// Returns the membership in effect: the last one in the log, committed or not.
    pub fn get_membership(&self) -> &Membership {
        &self.memberships.get_latest().1
    }

    /// Returns the index of the entry that holds the membership in effect.
    pub fn get_membership_index(&self) -> LogIndex {
        self.memberships.get_latest().0
    }

    /// Returns the membership in effect at `index`, which must not be before the base.
    pub(crate) fn get_membership_at(&self, index: LogIndex) -> &(LogIndex, Membership) {
        self.memberships.get_at(index)
    }

    /// Returns the generations in effect: the last ones in the log, committed or not.
    pub fn get_generations(&self) -> &Generations {
        &self.generations.get_latest().1
    }

    /// Returns the generations in effect at `index`, which must not be before the base.
    pub(crate) fn get_generations_at(&self, index: LogIndex) -> &Generations {
        &self.generations.get_at(index).1
    }

    pub(crate) fn push_entry(&mut self, entry: Entry) {
        let index = self.last.index + 1;
        self.last = LogPosition { term: entry.term, index };
        match &entry.payload {
            Payload::Membership(membership) => self.memberships.push_version(index, (**membership).clone()),
            Payload::Generations(generations) => {
                self.generations.push_version(index, (**generations).clone())
            }
            Payload::Command(..) | Payload::Empty => {}
        }
        self.byte_count += get_entry_bytes(&entry);
        self.entries.push_back(entry);
    }

    /// Removes the entries after `index`.
    pub(crate) fn truncate_after(&mut self, index: LogIndex) {
        let term = self.get_term(index).expect("the truncation index is within the log");
        for entry in self.entries.drain((index - self.base.index) as usize..) {
            self.byte_count -= get_entry_bytes(&entry);
        }
        self.last = LogPosition { term, index };
        self.memberships.truncate_after(index);
        self.generations.truncate_after(index);
    }

    /// Removes the entries through `index`.
    pub(crate) fn compact_through(&mut self, index: LogIndex) {
        while self.base.index < index {
            let entry = self.entries.pop_front().expect("the compaction index is within the log");
            self.byte_count -= get_entry_bytes(&entry);
            self.base = LogPosition { term: entry.term, index: self.base.index + 1 };
            match entry.payload {
                Payload::Membership(_) => self.memberships.compact_through(self.base.index),
                Payload::Generations(_) => self.generations.compact_through(self.base.index),
                Payload::Command(..) | Payload::Empty => {}
            }
        }
        if self.entries.capacity() > RETAINED_CAPACITY.max(self.entries.len() * 8) {
            self.entries.shrink_to(self.entries.len() * 2);
        }
    }

    pub(crate) fn assert_invariants(&self) {
        let (base, last) = (self.base, self.last);
        let term = self.entries.back().map_or(base.term, |entry| entry.term);
        let expected_last = LogPosition { term, index: base.index + self.entries.len() as u64 };
        assert_eq!(last, expected_last, "last differs from the position of the last entry after {base:?}");
        assert!(
            std::iter::once(base.term).chain(self.entries.iter().map(|entry| entry.term)).is_sorted(),
            "a term decreases between {base:?} and {last:?}"
        );
        assert_eq!(
            self.byte_count,
            self.entries.iter().map(get_entry_bytes).sum::<usize>(),
            "byte_count differs from the size of the entries"
        );
        self.memberships.assert_invariants(base.index, last.index);
        self.generations.assert_invariants(base.index, last.index);
    }
}
