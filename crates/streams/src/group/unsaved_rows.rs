//! Finds the rows of a key range that are in no finished checkpoint.
//!
//! Applying an entry only appends to the lists of dirty rows and of writes. A query sorts the keys of the kind that it
//! needs into an index, from where the previous query has stopped, so each key is sorted once.

use std::collections::BTreeMap;
use std::mem;
use std::ops::{Bound, Range};

use smallvec::SmallVec;

use super::Group;
use crate::cache::{RowCache, Slot};
use crate::changes::RowWrites;
use crate::keys::{self, RowKey};

/// The last position of each key in a list that only grows. It is smaller than the list's charge.
#[derive(Default)]
struct KeyIndex {
    positions: BTreeMap<Box<[u8]>, usize>,
    /// For each tag, the length of the list when its keys were last added.
    indexed_lengths: SmallVec<[(u8, usize); 4]>,
}

impl KeyIndex {
    fn add_new_keys<'k>(&mut self, tag: u8, length: usize, get_key: impl Fn(usize) -> &'k [u8]) {
        let start = match self.indexed_lengths.iter_mut().find(|(indexed_tag, _)| *indexed_tag == tag) {
            Some((_, indexed_length)) => mem::replace(indexed_length, length),
            None => {
                self.indexed_lengths.push((tag, length));
                0
            }
        };
        let new_keys = (start..length).map(|position| (get_key(position), position));
        self.positions
            .extend(new_keys.filter(|(key, _)| key[0] == tag).map(|(key, position)| (key.into(), position)));
    }

    fn iter_range<'i>(&'i self, range: &Range<RowKey>) -> impl Iterator<Item = (&'i [u8], usize)> + use<'i> {
        let (start, end) = (&range.start[..], &range.end[..]);
        let bounds = (Bound::Included(start), Bound::Excluded(end.max(start)));
        self.positions.range::<[u8], _>(bounds).map(|(key, &position)| (&key[..], position))
    }
}

/// The indexes of the changes before or after the last capture.
#[derive(Default)]
struct ChangeIndexes {
    slots: KeyIndex,
    writes: KeyIndex,
}

/// Only a group that has had a query needs these.
#[derive(Default)]
pub(super) struct UnsavedIndexes {
    captured: ChangeIndexes,
    current: ChangeIndexes,
}

impl UnsavedIndexes {
    /// A capture keeps the list of slots, but only some of the writes.
    pub fn handle_capture(&mut self) {
        self.captured = ChangeIndexes { slots: mem::take(&mut self.current).slots, ..Default::default() };
    }

    pub fn release_capture(&mut self) {
        self.captured = ChangeIndexes::default();
    }
}

#[derive(Clone, Copy)]
pub(super) enum UnsavedRow<'g> {
    Cached(Slot),
    /// Empty for a deletion.
    Encoded(&'g [u8]),
}

impl UnsavedRow<'_> {
    /// Returns false if the row is a deletion.
    pub fn copy_into(self, key: &[u8], cache: &RowCache, output: &mut RowWrites) -> bool {
        match self {
            Self::Cached(slot) => cache.encode_row(slot, output),
            Self::Encoded([]) => output.delete_row(key),
            Self::Encoded(value) => output.put_encoded_row(key, value),
        }
        !output.get_last_value().is_empty()
    }
}

impl Group {
    /// Iterates in ascending order over the unsaved rows of `range`, whose keys have one tag.
    pub(super) fn iter_unsaved_rows<'g>(
        &'g mut self,
        cache: &RowCache,
        range: &Range<RowKey>,
    ) -> impl Iterator<Item = (&'g [u8], UnsavedRow<'g>)> + use<'g> {
        let tag = range.start[0];
        let is_cached =
            [keys::STREAM_TAG, keys::PRODUCER_TAG, keys::PIN_TAG, keys::MARKER_TAG].contains(&tag);
        let iter_changes = |indexes: &'g mut ChangeIndexes, slots: &'g [Slot], writes: &'g RowWrites| {
            let index = if is_cached { &mut indexes.slots } else { &mut indexes.writes };
            match is_cached {
                true => index.add_new_keys(tag, slots.len(), |position| cache.get_key(slots[position])),
                false => index.add_new_keys(tag, writes.get_length(), |position| writes.get_row(position).0),
            }
            index.iter_range(range).map(move |(key, position)| match is_cached {
                true => (key, UnsavedRow::Cached(slots[position])),
                false => (key, UnsavedRow::Encoded(writes.get_row(position).1)),
            })
        };
        let UnsavedIndexes { captured, current } = &mut **self.unsaved_indexes.get_or_insert_default();
        let captured_rows =
            self.capture.as_ref().map(|capture| iter_changes(captured, &capture.slots, &capture.task_writes));
        let mut captured_rows = captured_rows.into_iter().flatten().peekable();
        let mut current_rows = iter_changes(current, &self.dirty_slots, &self.writes).peekable();
        std::iter::from_fn(move || {
            let Some(&(next_key, _)) = current_rows.peek() else { return captured_rows.next() };
            captured_rows.next_if(|(key, _)| *key == next_key);
            captured_rows.next_if(|(key, _)| *key < next_key).or_else(|| current_rows.next())
        })
    }
}
