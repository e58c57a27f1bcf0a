//! Selects the segments that a replica keeps when a snapshot replaces it, because it may have their last copy.
//!
//! The receiver of a full snapshot may be from another history of its group. So the snapshot's manifest must list
//! the same object, whose entry includes a checksum.

use std::io;
use std::ops::Range;

use tailwater_storage::RowChange;
use tailwater_streams::{RowSource, find_object, list_objects};
use tailwater_types::{Bytes, GroupId, ObjectDescriptor, SegmentId};

use crate::layout::KeyspaceId;
use crate::{ReplicaStore, StoreError};

/// The rows of a page, in ascending order of key.
struct PageRows<'a>(&'a [RowChange]);

impl RowSource for PageRows<'_> {
    fn get(&self, key: &[u8]) -> io::Result<Option<Bytes>> {
        Ok(self.0.iter().find(|row| row.0 == key).and_then(|row| row.1.clone()))
    }

    fn scan(&self, range: Range<&[u8]>, limit: usize) -> io::Result<Vec<(Bytes, Bytes)>> {
        let rows = &self.0[self.0.partition_point(|(key, _)| &key[..] < range.start)..];
        let rows = rows.iter().take_while(|(key, _)| &key[..] < range.end);
        Ok(rows.filter_map(|(key, value)| Some((key.clone(), value.clone()?))).take(limit).collect())
    }
}

/// The objects that the bucket lacks and of which the receiver of a snapshot has segments.
#[derive(Debug, Default)]
pub(crate) struct MissingObjects {
    /// That of the receiver's fragments.
    keyspace: KeyspaceId,
    /// Each with whether it is known to belong to the snapshot's history.
    objects: Vec<(ObjectDescriptor, bool)>,
}

impl MissingObjects {
    /// A delta continues the receiver's history. Blocks on disk.
    pub fn load(store: &ReplicaStore, group: GroupId, is_delta: bool) -> Result<Self, StoreError> {
        let (view, mut objects) = (store.open_view(group), Vec::new());
        for mut segments in store.list_missing_segments(&view) {
            while !segments.is_empty()
                && let Some(object) = list_objects(&view, segments.start, 1)?.pop()
                && object.first_segment < segments.end
            {
                objects.push((object, is_delta));
                segments.start = SegmentId(object.last_segment.0 + 1);
            }
        }
        Ok(Self { keyspace: view.get_machine().map_or(0, |machine| machine.keyspace), objects })
    }

    /// Returns whether [`Self::find_in_rows`] has anything to find.
    pub fn needs_rows(&self) -> bool {
        self.objects.iter().any(|(_, is_shared)| !is_shared)
    }

    pub fn find_in_rows(&mut self, rows: &[RowChange]) -> Result<(), StoreError> {
        for (object, is_shared) in self.objects.iter_mut().filter(|(_, is_shared)| !is_shared) {
            *is_shared = find_object(&PageRows(rows), object.last_segment)? == Some(*object);
        }
        Ok(())
    }

    /// Returns the segments of the objects in the snapshot's history, if the receiver's fragments are still in `keyspace`.
    pub fn iter_shared_segments(&self, keyspace: KeyspaceId) -> impl Iterator<Item = SegmentId> {
        let objects =
            self.objects.iter().filter(move |(_, is_shared)| *is_shared && keyspace == self.keyspace);
        objects.flat_map(|(object, _)| object.first_segment.0..=object.last_segment.0).map(SegmentId)
    }
}
