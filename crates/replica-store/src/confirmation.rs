//! The segments whose objects this node has found in its own bucket. No other segment is trimmed, or omitted
//! from a snapshot. The segments of a missing object are *retained* while later ones are trimmed.
//!
//! A commit only shows that the leader's bucket has the object. Confirmations are not saved, because the
//! next run may use another bucket.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tailwater_types::{GroupId, SegmentId};

use crate::layout::{KeyspaceId, MachineRecord, SegmentSet};
use crate::{GroupView, ReplicaStore};

/// The results of the lookups of one group's objects.
#[derive(Clone, Default)]
pub(crate) struct Lookups {
    /// Each local segment before this one is confirmed, or its object is missing.
    pub end_segment: SegmentId,
    pub confirmed_segments: SegmentSet,
}

impl Lookups {
    /// Returns the local segments of `machine` before `end_segment` that are not confirmed.
    pub fn get_unconfirmed_segments(&self, machine: &MachineRecord, end_segment: SegmentId) -> SegmentSet {
        let mut segments = machine.retained_segments.clone();
        segments.extend(Some(machine.first_local_segment..end_segment).filter(|range| !range.is_empty()));
        self.confirmed_segments.iter().for_each(|range| segments.remove(range.clone()));
        segments
    }

    /// Returns the retained segments of `machine` whose objects are back, or were replaced.
    pub fn list_releasable_segments(&self, machine: &MachineRecord) -> Vec<Range<SegmentId>> {
        machine.retained_segments.intersection(&self.confirmed_segments).collect()
    }
}

/// A forced recovery reuses segment IDs, in another keyspace.
#[derive(Clone, Default)]
pub(crate) struct Confirmations(Arc<Mutex<BTreeMap<GroupId, (KeyspaceId, Lookups)>>>);

impl Confirmations {
    /// Returns the lookups of `machine`, which end within its local committed segments.
    pub fn get_lookups(&self, group: GroupId, machine: &MachineRecord) -> Lookups {
        self.read_lookups(group, machine, |end_segment, confirmed_segments| Lookups {
            end_segment,
            confirmed_segments: confirmed_segments.clone(),
        })
    }

    /// Calls `read` with the fields of [`Self::get_lookups`]. It allocates nothing, because each poll visits all groups.
    fn read_lookups<R>(
        &self,
        group: GroupId,
        machine: &MachineRecord,
        read: impl FnOnce(SegmentId, &SegmentSet) -> R,
    ) -> R {
        let (groups, empty_lookups) = (self.0.lock(), Lookups::default());
        let entry = groups.get(&group).filter(|(keyspace, _)| *keyspace == machine.keyspace);
        let lookups = entry.map_or(&empty_lookups, |(_, lookups)| lookups);
        let (start, end) = (machine.first_local_segment, machine.header.first_uncommitted_segment);
        read(lookups.end_segment.min(end).max(start), &lookups.confirmed_segments)
    }

    /// Returns whether [`Self::get_missing_segments`] is not empty.
    fn has_missing_segments(&self, group: GroupId, machine: &MachineRecord) -> bool {
        self.read_lookups(group, machine, |end_segment, confirmed_segments| {
            let checked_range =
                Some(machine.first_local_segment..end_segment).filter(|range| !range.is_empty());
            let mut ranges = machine.retained_segments.iter().chain(&checked_range);
            ranges.any(|range| confirmed_segments.gaps(range).next().is_some())
        })
    }

    fn get_missing_segments(&self, group: GroupId, machine: &MachineRecord) -> SegmentSet {
        let lookups = self.get_lookups(group, machine);
        lookups.get_unconfirmed_segments(machine, lookups.end_segment)
    }
}

/// The segments whose fragments a snapshot has.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct SnapshotSegments {
    /// This segment and all later ones.
    pub first_segment: SegmentId,
    /// Earlier segments.
    pub retained_segments: SegmentSet,
}

impl SnapshotSegments {
    /// Returns the segments of a delta whose receiver keeps its own ones before `kept_end`.
    pub fn omit_before(&self, kept_end: Option<SegmentId>) -> Self {
        kept_end.map_or_else(|| self.clone(), |first_segment| Self { first_segment, ..Self::default() })
    }

    pub fn iter_ranges(&self) -> impl Iterator<Item = Range<SegmentId>> {
        self.retained_segments.iter().cloned().chain([self.first_segment..SegmentId(u64::MAX)])
    }
}

impl ReplicaStore {
    /// Returns whether the local segments, committed or not, fill half of the hot budget. Does not block.
    pub fn is_half_full(&self) -> bool {
        self.get_stats().live_bytes >= self.config.get_hot_budget_bytes() / 2
    }

    /// Returns whether [`Self::is_half_full`] holds, or the disk was low at the last checkpoint. Does not block.
    pub fn needs_space(&self) -> bool {
        self.is_half_full() || self.maintenance_schedule.lock().is_disk_low
    }

    fn list_groups(&self, is_listed: impl Fn(GroupId, &MachineRecord) -> bool) -> Vec<GroupId> {
        let state = self.get_committed_state();
        let groups = state.groups.iter().map(|(group, record)| (*group, record.machine.as_ref()));
        let groups =
            groups.filter(|&(group, machine)| machine.is_some_and(|machine| is_listed(group, machine)));
        groups.map(|(group, _)| group).collect()
    }

    /// Returns the groups for which [`Self::get_unchecked_segments`] is not empty. Does not block.
    pub fn list_unchecked_groups(&self) -> Vec<GroupId> {
        self.list_groups(|group, machine| {
            self.confirmations.read_lookups(group, machine, |end_segment, _| end_segment)
                < machine.header.first_uncommitted_segment
        })
    }

    /// Returns the groups for which [`Self::list_missing_segments`] is not empty. Does not block.
    pub fn list_groups_with_missing_segments(&self) -> Vec<GroupId> {
        self.list_groups(|group, machine| self.confirmations.has_missing_segments(group, machine))
    }

    /// Returns the local committed segments of `view` whose objects have not been looked up. Does not block.
    pub fn get_unchecked_segments(&self, view: &GroupView) -> Range<SegmentId> {
        view.get_machine().map_or_else(Range::default, |machine| {
            self.confirmations.get_lookups(view.group, machine).end_segment
                ..machine.header.first_uncommitted_segment
        })
    }

    /// Returns the local segments of `view` whose objects were missing at their last lookup, in order. Does not block.
    pub fn list_missing_segments(&self, view: &GroupView) -> Vec<Range<SegmentId>> {
        let machine = view.get_machine();
        machine
            .into_iter()
            .flat_map(|machine| self.confirmations.get_missing_segments(view.group, machine))
            .collect()
    }

    /// The receiver of a snapshot may replace this replica, so it gets each unconfirmed segment that is not damaged.
    /// Does not block.
    pub(crate) fn select_snapshot_segments(&self, view: &GroupView) -> SnapshotSegments {
        let Some(machine) = view.get_machine() else { return SnapshotSegments::default() };
        let end_segment = machine.header.first_uncommitted_segment;
        let mut segments = self
            .confirmations
            .get_lookups(view.group, machine)
            .get_unconfirmed_segments(machine, end_segment);
        for segment in self.list_damaged_segments(machine) {
            segments.remove(segment..SegmentId(segment.0 + 1));
        }
        let last_range = segments.last().filter(|range| range.end == end_segment).cloned();
        last_range.iter().for_each(|range| segments.remove(range.clone()));
        let first_segment = last_range.map_or(end_segment, |range| range.start);
        SnapshotSegments { first_segment, retained_segments: segments }
    }

    /// Keeps all local segments until they are confirmed again. Does not block.
    pub fn clear_confirmations(&self) {
        self.confirmations.0.lock().clear();
    }

    /// Allows `segments` of `view` to be trimmed, unless an earlier one is unchecked. Does not block.
    pub fn confirm_segments(&self, view: &GroupView, segments: Range<SegmentId>) {
        self.record_lookup(view, segments, SegmentSet::insert);
    }

    /// Retains `segments` of `view`, whose object is missing, unless an earlier one is unchecked. Does not block.
    pub fn retain_segments(&self, view: &GroupView, segments: Range<SegmentId>) {
        self.record_lookup(view, segments, SegmentSet::remove);
    }

    fn record_lookup(
        &self,
        view: &GroupView,
        segments: Range<SegmentId>,
        change: fn(&mut SegmentSet, Range<SegmentId>),
    ) {
        let Some(machine) = view.get_machine().filter(|_| !segments.is_empty()) else { return };
        let mut lookups = self.confirmations.get_lookups(view.group, machine);
        if segments.start <= lookups.end_segment {
            lookups.end_segment = lookups.end_segment.max(segments.end);
            change(&mut lookups.confirmed_segments, segments);
            self.confirmations.0.lock().insert(view.group, (machine.keyspace, lookups));
        }
    }
}
