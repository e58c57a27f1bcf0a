//! The segments whose objects this node has found in its own bucket. No other segment is trimmed, or omitted
//! from a snapshot.
//!
//! A commit only shows that the leader's bucket has the object. Confirmations are not saved, because the
//! next run may use another bucket.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use parking_lot::Mutex;
use tailwater_types::{GroupId, SegmentId};

use crate::layout::{KeyspaceId, MachineRecord};
use crate::{GroupView, ReplicaStore};

/// The end of each group's confirmed segments. A forced recovery reuses segment IDs, in another keyspace.
#[derive(Clone, Default)]
pub(crate) struct Confirmations(Arc<Mutex<BTreeMap<GroupId, (KeyspaceId, SegmentId)>>>);

impl Confirmations {
    /// Returns the first local segment of `machine` that is not confirmed.
    pub fn get_end_segment(&self, group: GroupId, machine: &MachineRecord) -> SegmentId {
        let entry = self.0.lock().get(&group).copied();
        let entry = entry.filter(|&(keyspace, _)| keyspace == machine.keyspace);
        machine.first_local_segment.max(entry.unwrap_or_default().1)
    }
}

impl ReplicaStore {
    /// Returns whether the local segments, committed or not, fill half of the hot budget. Does not block.
    pub fn is_half_full(&self) -> bool {
        self.get_stats().live_bytes >= self.config.hot_budget_bytes / 2
    }

    /// Returns the groups that have committed segments which are local and not confirmed. Does not block.
    pub fn list_unconfirmed_groups(&self) -> Vec<GroupId> {
        let state = self.get_committed_state();
        let groups = state.groups.iter().filter(|(group, record)| {
            record.machine.as_ref().is_some_and(|machine| {
                self.confirmations.get_end_segment(*group, machine) < machine.header.first_uncommitted_segment
            })
        });
        groups.map(|&(group, _)| group).collect()
    }

    /// Returns the committed segments of `view` that are local and not confirmed. Does not block.
    pub fn get_unconfirmed_segments(&self, view: &GroupView) -> Range<SegmentId> {
        view.get_machine().map_or_else(Range::default, |machine| {
            self.confirmations.get_end_segment(view.group, machine)..machine.header.first_uncommitted_segment
        })
    }

    /// Returns the first segment of a snapshot of `view`. The receiver may replace this replica, so it gets the
    /// unconfirmed segments too, except those up to a damaged one. Does not block.
    pub(crate) fn get_first_snapshot_segment(&self, view: &GroupView) -> SegmentId {
        let Range { start, end } = self.get_unconfirmed_segments(view);
        // Unless repairs are pending, only an unrepairable loss keeps this much. Snapshots would grow with all
        // later bytes of its group.
        let stats = self.get_stats();
        if stats.live_bytes.saturating_sub(stats.untiered_bytes) / 2 > self.config.hot_budget_bytes
            && !self.are_repairs_pending.load(Ordering::Relaxed)
        {
            return end;
        }
        let damaged_segment = view.get_machine().and_then(|machine| self.find_last_damaged_segment(machine));
        damaged_segment.map_or(start, |segment| start.max(SegmentId(segment.0 + 1))).min(end)
    }

    /// While repairs of missing objects are pending, a snapshot has the unconfirmed segments whatever their size.
    pub fn set_repairs_pending(&self, are_pending: bool) {
        self.are_repairs_pending.store(are_pending, Ordering::Relaxed);
    }

    /// Keeps all local segments until they are confirmed again. Does not block.
    pub fn clear_confirmations(&self) {
        self.confirmations.0.lock().clear();
    }

    /// Allows `segments` of `view` to be trimmed, if all earlier ones are confirmed. Does not block.
    pub fn confirm_segments(&self, view: &GroupView, segments: Range<SegmentId>) {
        if let Some(machine) = view.get_machine()
            && segments.contains(&self.confirmations.get_end_segment(view.group, machine))
        {
            self.confirmations.0.lock().insert(view.group, (machine.keyspace, segments.end));
        }
    }
}
