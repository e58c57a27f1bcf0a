//! Finds the epochs that lead to a lost group's last state.
//!
//! A forced recovery continues the log of its survivor, which can be from any earlier epoch. A group's epochs
//! therefore form a tree, and a restore uses only the path from epoch 0 to the last one.

use std::collections::{BTreeMap, BTreeSet};

use tailwater_types::{EpochStart, ObjectDescriptor, SegmentId};

use super::restore_plan::get_segments;
use crate::history::GroupProgress;

/// What the record of a cluster's forced recoveries says about one group.
#[derive(Debug, Clone, Default)]
pub struct GroupEpochs {
    /// The last epoch in which a recovery has seen the group with a leader.
    pub last_epoch: u32,
    /// The last epoch of the cluster that has started from copied or outdated directories, or zero.
    pub last_copy_epoch: u32,
    /// Lacks the epochs that started empty, and those of interrupted recoveries.
    pub starts: Vec<EpochStart>,
    /// The epoch that each epoch continues, or `None` if it started empty. Version 1 of the record has no entries.
    pub parent_epochs: BTreeMap<u32, Option<u32>>,
}

impl GroupEpochs {
    /// Returns whether `epoch`, or one that it continues, started without a surviving replica.
    pub(super) fn has_started_empty(&self, epoch: u32) -> bool {
        match self.parent_epochs.get(&epoch) {
            Some(parent) => parent.is_none_or(|parent| self.has_started_empty(parent)),
            None => (1..=self.last_epoch).contains(&epoch) && self.find_start(epoch).is_none(),
        }
    }

    /// Returns the path to the last epoch that has objects or is in a heartbeat.
    ///
    /// An epoch without a parent follows the previous one with objects.
    pub(super) fn list_kept_epochs(
        &self,
        object_epochs: &BTreeSet<u32>,
        progress: GroupProgress,
    ) -> BTreeSet<u32> {
        let last_epoch = object_epochs.iter().copied().fold(progress.epoch, u32::max);
        let find_parent = |&epoch: &u32| {
            let recorded_parent = self.parent_epochs.get(&epoch).copied().flatten();
            recorded_parent.or(object_epochs.range(..epoch).next_back().copied())
        };
        std::iter::successors(Some(last_epoch), find_parent).chain([0]).collect()
    }

    /// Returns the start of each of `kept_epochs` but 0, in ascending order, and an epoch whose start or parent is
    /// only a guess. `objects` are those of `kept_epochs`.
    ///
    /// Any later value of the first uncommitted segment can stand for an unknown start, because the epoch's own
    /// objects overrule earlier ones up to there.
    pub(super) fn resolve_starts(
        &self,
        kept_epochs: &BTreeSet<u32>,
        objects: &[ObjectDescriptor],
        progress: GroupProgress,
    ) -> (Vec<EpochStart>, Option<u32>) {
        let find_end = |epochs: std::ops::Range<u32>| {
            let objects = objects.iter().filter(|object| epochs.contains(&object.key.epoch));
            objects.map(|object| get_segments(object).end).max().unwrap_or_default()
        };
        let (mut starts, mut uncertain_epoch) = (Vec::<EpochStart>::new(), None);
        for &epoch in kept_epochs.range(1..).rev() {
            let (parent, child) = (self.parent_epochs.get(&epoch), starts.last());
            let is_empty = parent.map_or(epoch == self.last_epoch, Option::is_none);
            let first_segment = (self.find_start(epoch).or(is_empty.then_some(SegmentId(0))))
                .or(child.map(|child| child.first_segment))
                .or((progress.epoch == epoch).then_some(progress.first_uncommitted_segment));
            if epoch > self.last_epoch && (parent.is_none() || first_segment.is_none()) {
                uncertain_epoch = Some(epoch);
            }
            let first_segment = first_segment.unwrap_or_else(|| find_end(epoch..epoch + 1));
            // The objects that this epoch has discarded may be those that the child continues.
            if let Some(child) = child.filter(|child| !self.parent_epochs.contains_key(&child.epoch))
                && first_segment < child.first_segment
                && child.first_segment <= find_end(0..epoch)
            {
                uncertain_epoch = Some(child.epoch);
            }
            starts.push(EpochStart { epoch, first_segment });
        }
        starts.reverse();
        (starts, uncertain_epoch)
    }

    /// Returns the end of the segments that `epoch` has in common with the last of `kept_starts`.
    pub(super) fn find_shared_end(&self, epoch: u32, kept_starts: &[EpochStart]) -> Option<SegmentId> {
        if epoch == 0 || kept_starts.iter().any(|start| start.epoch == epoch) {
            let later_starts = kept_starts.iter().filter(|start| start.epoch > epoch);
            return later_starts.map(|start| start.first_segment).min();
        }
        let parent = (*self.parent_epochs.get(&epoch)?)?;
        self.find_start(epoch).min(self.find_shared_end(parent, kept_starts))
    }

    fn find_start(&self, epoch: u32) -> Option<SegmentId> {
        self.starts.iter().find(|start| start.epoch == epoch).map(|start| start.first_segment)
    }
}

#[cfg(test)]
mod tests {
    use tailwater_types::ObjectKey;

    use super::super::restore_plan::tests::build_object;
    use super::*;

    #[test]
    fn report_unknown_parent_only_if_two_epochs_reach_the_start() {
        let starts = [(1, 2), (2, 5)].map(|(epoch, id)| EpochStart { epoch, first_segment: SegmentId(id) });
        let epochs = GroupEpochs { last_epoch: 2, starts: starts.into(), ..GroupEpochs::default() };
        for (last_segment, expected_epoch) in [(3, None), (4, Some(2))] {
            let objects = [(0, 0, last_segment), (1, 2, 4), (2, 5, 5)].map(|(epoch, first, last)| {
                build_object(ObjectKey { epoch, ..ObjectKey::default() }, first, last)
            });
            let result = epochs.resolve_starts(&[0, 1, 2].into(), &objects, GroupProgress::default());
            assert_eq!(result, (starts.into(), expected_epoch));
        }
    }
}
