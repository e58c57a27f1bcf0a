//! The in-memory suffix of a replica's log, and the memberships that it contains.

use std::collections::VecDeque;

use tailwater_types::{Entry, LogIndex, LogPosition, Membership, Payload, Term};

/// Memory used by an entry beyond its command: the entry, an allocation header and a reference count.
const ENTRY_OVERHEAD_BYTES: usize = size_of::<Entry>() + 32;
/// An emptied log keeps at most this many entry slots allocated.
const RETAINED_CAPACITY: usize = 64;

/// Returns the memory that `entry` takes in a log.
pub fn get_entry_bytes(entry: &Entry) -> usize {
    match &entry.payload {
        Payload::Command(command) => ENTRY_OVERHEAD_BYTES + command.len(),
        Payload::Empty | Payload::Membership(_) => ENTRY_OVERHEAD_BYTES,
    }
}

/// The entries after `base`. Entries through `base` are committed and applied.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Log {
    base: LogPosition,
    last: LogPosition,
    entries: VecDeque<Entry>,
    byte_count: usize,
    /// The membership in effect and the index of its entry; index zero and empty in an empty log.
    membership: (LogIndex, Membership),
    /// Superseded memberships in ascending order, back to the one in effect at `base`.
    earlier_memberships: Vec<(LogIndex, Membership)>,
}

impl Log {
    pub(crate) fn new(base: LogPosition, membership: (LogIndex, Membership)) -> Self {
        let entries = VecDeque::new();
        Self { base, last: base, entries, byte_count: 0, membership, earlier_memberships: Vec::new() }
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

    /// Returns the entry at `index`, if it is retained.
    pub fn get_entry(&self, index: LogIndex) -> Option<&Entry> {
        self.entries.get(index.checked_sub(self.base.index + 1)? as usize)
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
    pub fn iter_from(&self, index: LogIndex) -> impl ExactSizeIterator<Item = &Entry> {
        assert!(index > self.base.index, "index {index} is not after log base {}", self.base.index);
        self.entries.range((index - self.base.index - 1) as usize..)
    }

    /// Starts loading the memory that the next entry will occupy into the CPU cache.
    #[inline]
    pub fn prefetch_next_slot(&self) {
        tailwater_types::cpu_cache::prefetch_back_slot(&self.entries);
    }

    /// Returns the membership in effect: the last one in the log, committed or not.
    pub fn get_membership(&self) -> &Membership {
        &self.membership.1
    }

    /// Returns the index of the entry that holds the membership in effect.
    pub fn get_membership_index(&self) -> LogIndex {
        self.membership.0
    }

    /// Returns the membership in effect at `index`, which must not be before the base.
    pub(crate) fn get_membership_at(&self, index: LogIndex) -> &(LogIndex, Membership) {
        std::iter::once(&self.membership)
            .chain(self.earlier_memberships.iter().rev())
            .find(|(membership_index, _)| *membership_index <= index)
            .expect("the membership at the log base is retained")
    }

    pub(crate) fn push_entry(&mut self, entry: Entry) {
        self.last = LogPosition { term: entry.term, index: self.last.index + 1 };
        if let Payload::Membership(membership) = &entry.payload {
            let earlier = std::mem::replace(&mut self.membership, (self.last.index, (**membership).clone()));
            self.earlier_memberships.push(earlier);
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
        while self.membership.0 > index {
            self.membership =
                self.earlier_memberships.pop().expect("the membership at the log base is retained");
        }
    }

    /// Removes the entries through `index`.
    pub(crate) fn compact_through(&mut self, index: LogIndex) {
        while self.base.index < index {
            let entry = self.entries.pop_front().expect("the compaction index is within the log");
            self.byte_count -= get_entry_bytes(&entry);
            self.base = LogPosition { term: entry.term, index: self.base.index + 1 };
        }
        if !self.earlier_memberships.is_empty() {
            let first_needed_index = self.get_membership_at(self.base.index).0;
            self.earlier_memberships.retain(|(membership_index, _)| *membership_index >= first_needed_index);
        }
        if self.entries.capacity() > RETAINED_CAPACITY.max(self.entries.len() * 8) {
            self.entries.shrink_to(self.entries.len() * 2);
        }
    }
}
