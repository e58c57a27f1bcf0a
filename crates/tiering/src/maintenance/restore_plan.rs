//! Chooses the objects to restore from those in a lost group's prefix.
//!
//! Besides the last manifest's objects, the prefix has replaced and uncommitted ones. Any of them holds
//! all live bytes of its segments, because only committed segments are uploaded. So any choice without
//! overlap is correct if it omits no live segment. The exception is an epoch that a forced recovery has ended: its
//! lost voters may have erased bytes that the survivor kept.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use tailwater_types::{EpochStart, GroupId, ObjectDescriptor, ObjectKey, SegmentId};

use super::references::ReferenceList;
use crate::history::{Attribution, Origin};

/// The objects to restore, and what the bucket's records show that they lack.
pub(super) struct RestorePlan {
    /// Disjoint and in ascending order.
    pub objects: Vec<ObjectDescriptor>,
    pub missing_segments: Vec<Range<SegmentId>>,
    /// Objects of unknown origin with segments that `objects` lack.
    pub unattributed_keys: Vec<ObjectKey>,
    /// An object that lost voters may have rewritten from those of an earlier epoch or branch.
    pub ambiguous_key: Option<ObjectKey>,
    /// The descriptors in the bucket of those `objects` that [`Self::add_substitutes`] has added.
    pub substitutes: BTreeMap<ObjectKey, ObjectDescriptor>,
    /// The earlier segments are known to have been in committed objects.
    committed_end: SegmentId,
}

impl RestorePlan {
    /// The segments before `next_segment` are restored.
    pub fn compute(
        group: GroupId,
        mut objects: Vec<ObjectDescriptor>,
        references: &ReferenceList,
        attribution: &Attribution,
        starts: &[EpochStart],
        next_segment: SegmentId,
    ) -> Self {
        let get_origin = |object: &ObjectDescriptor| attribution.get_object_origin(group, object);
        objects.retain(|object| get_origin(object) != Origin::Foreign);
        let progress = attribution.get_progress(group);
        let epochs: BTreeSet<_> =
            objects.iter().map(|object| object.key.epoch).chain([references.epoch, progress.epoch]).collect();
        // A record holds up to where a later epoch continued the log. An epoch without a start began empty.
        let limit_end = |record_epoch: u32, end: SegmentId| {
            let is_emptied = epochs
                .iter()
                .any(|&epoch| epoch > record_epoch && starts.iter().all(|start| start.epoch != epoch));
            let later_starts = starts.iter().filter(|start| start.epoch > record_epoch);
            later_starts
                .map(|start| start.first_segment)
                .fold(if is_emptied { SegmentId(0) } else { end }, Ord::min)
        };
        let listed_end = limit_end(references.epoch, references.first_uncommitted_segment);
        let listed_end = attribution
            .find_inherited_end(group, references.key)
            .map_or(listed_end, |end| end.min(listed_end));
        let committed_end = starts
            .iter()
            .map(|start| limit_end(start.epoch, start.first_segment))
            .fold(listed_end.max(limit_end(progress.epoch, progress.first_uncommitted_segment)), Ord::max);

        remove_discarded_objects(&mut objects, starts);
        let unattributed: Vec<_> =
            objects.extract_if(.., |object| get_origin(object) == Origin::Unknown).collect();
        let is_from_later_branch = |key, other_key| attribution.is_from_later_branch(key, other_key);
        let chosen = choose_across_branches(objects.clone(), is_from_later_branch);
        let gaps: Vec<_> = references.gaps.iter().map(|gap| gap.start..gap.end.min(listed_end)).collect();
        let last_epoch = objects.iter().map(|object| object.key.epoch).fold(progress.epoch, u32::max);
        let (mut objects, ambiguous_key) =
            undo_rewrites(chosen, objects, last_epoch, &gaps, is_from_later_branch);
        let end = objects.last().map_or(committed_end, |last| committed_end.max(get_segments(last).end));
        objects.retain(|object| object.first_segment >= next_segment);
        let uncovered_segments =
            subtract_ranges(next_segment..SegmentId(u64::MAX), objects.iter().map(get_segments).chain(gaps));
        let is_needed = |object: &&ObjectDescriptor| {
            uncovered_segments
                .iter()
                .any(|range| range.start <= object.last_segment && object.first_segment < range.end)
        };
        let unattributed_keys = unattributed.iter().filter(is_needed).map(|object| object.key).collect();
        let missing_segments = (uncovered_segments.into_iter())
            .map(|range| range.start..range.end.min(end))
            .filter(|range| !range.is_empty())
            .collect();
        Self {
            objects,
            missing_segments,
            unattributed_keys,
            ambiguous_key,
            substitutes: BTreeMap::new(),
            committed_end,
        }
    }

    /// Fills missing segments from objects of discarded histories, each given with the end of the segments that its
    /// history shares with the restored one. The lost voters may have merged a survivor's objects into them.
    pub fn add_substitutes(&mut self, mut candidates: Vec<(ObjectDescriptor, SegmentId)>) {
        candidates.sort_unstable_by_key(|(object, _)| Reverse(object.key));
        for (candidate, shared_end) in candidates {
            let Range { start, end } = get_segments(&candidate);
            let filled_ranges = (self.missing_segments.iter())
                .map(|missing| missing.start.max(start)..missing.end.min(end).min(shared_end));
            let Some(Range { end, .. }) = filled_ranges.rev().find(|range| !range.is_empty()) else {
                continue;
            };
            if self.objects.iter().any(|object| object.first_segment < start && start <= object.last_segment)
            {
                continue;
            }
            self.objects.retain(|object| !(start..end).contains(&object.first_segment));
            self.objects.push(ObjectDescriptor { last_segment: SegmentId(end.0 - 1), ..candidate });
            self.substitutes.insert(candidate.key, candidate);
            self.missing_segments = (self.missing_segments.drain(..))
                .flat_map(|missing| subtract_ranges(missing, std::iter::once(start..end)))
                .collect();
        }
        self.objects.sort_unstable_by_key(|object| object.first_segment);
    }

    /// Ends the plan at the first missing segment that is not known to have been committed.
    ///
    /// Uploads overlap, so a later one may have landed without an earlier one. Its streams would lose their start.
    pub fn remove_objects_after_missing_upload(&mut self) {
        if let Some(missing) =
            self.missing_segments.iter().find(|missing| missing.start >= self.committed_end)
        {
            self.objects.retain(|object| object.first_segment < missing.start);
        }
    }
}

pub(super) fn get_segments(object: &ObjectDescriptor) -> Range<SegmentId> {
    object.first_segment..SegmentId(object.last_segment.0 + 1)
}

/// Returns the parts of `range` that are in none of `others`, in ascending order.
pub(super) fn subtract_ranges(
    mut range: Range<SegmentId>,
    others: impl Iterator<Item = Range<SegmentId>>,
) -> Vec<Range<SegmentId>> {
    let mut others: Vec<_> = others.filter(|other| !other.is_empty()).collect();
    others.sort_unstable_by_key(|other| other.start);
    let mut parts = Vec::new();
    for other in others {
        parts.extend(Some(range.start..other.start.min(range.end)).filter(|part| !part.is_empty()));
        range.start = range.start.max(other.end);
    }
    parts.extend(Some(range).filter(|part| !part.is_empty()));
    parts
}

pub(super) fn is_discarded(object: &ObjectDescriptor, start: &EpochStart) -> bool {
    object.key.epoch < start.epoch && object.first_segment >= start.first_segment
}

/// Removes the objects of the histories that forced recoveries have discarded.
///
/// The recovered log reuses their segment IDs, so a mix of both has gaps, which a restore takes for trims.
/// A discarded history is kept if nothing was uploaded after it: it is then whole, and has more bytes.
fn remove_discarded_objects(objects: &mut Vec<ObjectDescriptor>, starts: &[EpochStart]) {
    for start in starts {
        if objects.iter().any(|object| object.key.epoch >= start.epoch) {
            objects.retain(|object| !is_discarded(object, start));
        }
    }
}

/// Like [`choose_objects`], but a chosen object overrules each one of an earlier branch that it overlaps. That one's
/// writer may have run on beside the later branch.
fn choose_across_branches(
    mut objects: Vec<ObjectDescriptor>,
    is_from_later_branch: impl Fn(ObjectKey, ObjectKey) -> bool,
) -> Vec<ObjectDescriptor> {
    objects.sort_unstable_by_key(|object| object.first_segment);
    loop {
        // Each is the key of a later branch's object, and that of one which it overlaps.
        let mut conflicts = Vec::new();
        for (index, object) in objects.iter().enumerate() {
            for other in
                objects[index + 1..].iter().take_while(|other| other.first_segment <= object.last_segment)
            {
                let pairs = [(object.key, other.key), (other.key, object.key)];
                conflicts.extend(pairs.into_iter().filter(|&(key, other)| is_from_later_branch(key, other)));
            }
        }
        let overruled_keys: BTreeSet<_> = conflicts.iter().map(|&(_, earlier_key)| earlier_key).collect();
        let chosen = choose_objects(
            objects.iter().filter(|object| !overruled_keys.contains(&object.key)).copied().collect(),
        );
        if conflicts.is_empty() {
            return chosen;
        }
        let chosen_keys: BTreeSet<_> = chosen.iter().map(|object| object.key).collect();
        let removed_keys: BTreeSet<_> = (conflicts.into_iter())
            .filter(|(later_key, _)| !overruled_keys.contains(later_key))
            .map(
                |(later_key, earlier_key)| {
                    if chosen_keys.contains(&later_key) { earlier_key } else { later_key }
                },
            )
            .collect();
        objects.retain(|object| !removed_keys.contains(&object.key));
    }
}

/// Replaces each of the `chosen` objects before `last_epoch` with its inputs, if `candidates` still has all of them.
/// The survivor of the recovery may refer to those, and they hold every byte of their rewrite.
///
/// Also returns an object whose inputs are from an earlier epoch or branch. They may instead be its discarded objects.
fn undo_rewrites(
    mut chosen: Vec<ObjectDescriptor>,
    mut candidates: Vec<ObjectDescriptor>,
    last_epoch: u32,
    gaps: &[Range<SegmentId>],
    is_from_later_branch: impl Fn(ObjectKey, ObjectKey) -> bool,
) -> (Vec<ObjectDescriptor>, Option<ObjectKey>) {
    let chosen_keys: BTreeSet<_> = chosen.iter().map(|object| object.key).collect();
    candidates.retain(|object| !chosen_keys.contains(&object.key));
    candidates.sort_unstable_by_key(|object| Reverse(object.key));
    let (mut index, mut ambiguous_key) = (0, None);
    while let Some(&object) = chosen.get(index) {
        let start = index.checked_sub(1).map_or(SegmentId(0), |previous| get_segments(&chosen[previous]).end);
        let end = chosen.get(index + 1).map_or(SegmentId(u64::MAX), |next| next.first_segment);
        let is_input = |input: &&ObjectDescriptor| {
            input.key < object.key
                && !is_from_later_branch(input.key, object.key)
                && (start..=object.last_segment).contains(&input.first_segment)
                && (object.first_segment..end).contains(&input.last_segment)
        };
        let inputs = choose_newest_objects(&candidates.iter().filter(is_input).copied().collect::<Vec<_>>());
        let covered_ranges = inputs.iter().map(get_segments).chain(gaps.iter().cloned());
        if object.key.epoch == last_epoch
            || inputs.is_empty()
            || !subtract_ranges(get_segments(&object), covered_ranges).is_empty()
        {
            index += 1;
        } else if inputs
            .iter()
            .all(|input| input.key.epoch == object.key.epoch && !is_from_later_branch(object.key, input.key))
        {
            chosen.splice(index..=index, inputs);
        } else {
            (index, ambiguous_key) = (index + 1, Some(object.key));
        }
    }
    (chosen, ambiguous_key)
}

fn count_segments(objects: &[ObjectDescriptor]) -> u64 {
    objects.iter().map(|object| object.last_segment.0 + 1 - object.first_segment.0).sum()
}

/// Returns objects with disjoint segment ranges, in ascending order.
fn choose_objects(mut objects: Vec<ObjectDescriptor>) -> Vec<ObjectDescriptor> {
    objects.sort_unstable_by_key(|object| Reverse(object.key));
    let newest_objects = choose_newest_objects(&objects);
    // A repeated upload can be newer than a merge that it overlaps. A newer epoch, however, overrules.
    let is_single_epoch = objects.iter().all(|object| object.key.epoch == objects[0].key.epoch);
    let exact_cover = find_exact_cover(objects).filter(|_| is_single_epoch);
    exact_cover
        .filter(|cover| count_segments(cover) > count_segments(&newest_objects))
        .unwrap_or(newest_objects)
}

/// Takes each object, newest first, unless it overlaps one that was taken.
fn choose_newest_objects(objects: &[ObjectDescriptor]) -> Vec<ObjectDescriptor> {
    let mut by_last_segment = BTreeMap::<_, ObjectDescriptor>::new();
    for &object in objects {
        let next_object = by_last_segment.range(object.first_segment..).next();
        if next_object.is_none_or(|(_, next)| next.first_segment > object.last_segment) {
            by_last_segment.insert(object.last_segment, object);
        }
    }
    by_last_segment.into_values().collect()
}

/// Returns disjoint objects that hold every segment that any of `objects` holds, if there are such.
fn find_exact_cover(mut objects: Vec<ObjectDescriptor>) -> Option<Vec<ObjectDescriptor>> {
    objects.sort_by_key(|object| object.first_segment);
    // For each end segment, the last object of a cover of everything before it, and the previous end.
    let mut covers = BTreeMap::from([(0, None)]);
    let mut union_end = 0;
    for object in objects {
        let (previous_end, end) = (object.first_segment.0.min(union_end), object.last_segment.0 + 1);
        if covers.contains_key(&previous_end) {
            covers.entry(end).or_insert(Some((object, previous_end)));
        }
        union_end = union_end.max(end);
    }
    let links = std::iter::successors(*covers.get(&union_end)?, |(_, previous_end)| covers[previous_end]);
    let mut cover: Vec<_> = links.map(|(object, _)| object).collect();
    cover.reverse();
    Some(cover)
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;

    pub fn build_object(key: ObjectKey, first_segment: u64, last_segment: u64) -> ObjectDescriptor {
        ObjectDescriptor {
            key,
            first_segment: SegmentId(first_segment),
            last_segment: SegmentId(last_segment),
            byte_count: 0,
            footer_byte_count: 0,
            footer_checksum: 0,
        }
    }

    /// Takes segment ranges in upload order, and returns the indexes of the chosen ones.
    fn choose_indexes(ranges: &[(u64, u64)]) -> Vec<u64> {
        let objects = (0..).zip(ranges).map(|(attempt, &(first, last))| {
            build_object(ObjectKey { attempt, ..ObjectKey::default() }, first, last)
        });
        choose_objects(objects.collect()).iter().map(|object| object.key.attempt).collect()
    }

    #[test]
    fn prefer_replacements_and_skip_erased_segments() {
        assert_eq!(choose_indexes(&[(0, 0), (1, 1), (0, 1), (0, 1), (7, 9), (7, 8), (9, 12)]), [3, 5, 6]);
        assert!(choose_indexes(&[]).is_empty());
    }

    #[test]
    fn undo_rewrites_of_ended_epochs_whose_inputs_are_complete() {
        let build_objects = |ranges: &[(u32, u64, u64)]| -> Vec<_> {
            let build_key = |epoch, attempt| ObjectKey { epoch, attempt, ..ObjectKey::default() };
            let objects = (0..).zip(ranges);
            objects
                .map(|(index, &(epoch, first, last))| build_object(build_key(epoch, index), first, last))
                .collect()
        };
        for (ranges, expected_indexes, expected_ambiguous_index) in [
            (&[(0, 0, 0), (0, 1, 1), (0, 0, 1), (0, 0, 1)][..], &[0, 1][..], None),
            (&[(0, 1, 1), (0, 0, 1)], &[1], None),
            (&[(2, 0, 0), (2, 0, 0)], &[1], None),
            (&[(0, 0, 0), (1, 0, 0)], &[1], Some(1)),
        ] {
            let objects = build_objects(ranges);
            let (chosen, ambiguous_key) =
                undo_rewrites(choose_objects(objects.clone()), objects, 2, &[], |_, _| false);
            assert_eq!(chosen.iter().map(|object| object.key.attempt).collect::<Vec<_>>(), expected_indexes);
            assert_eq!(ambiguous_key.map(|key| key.attempt), expected_ambiguous_index);
        }
    }

    #[test]
    fn overrule_earlier_branch_only_with_chosen_objects() {
        // The attempt's tens digit is the branch.
        for (ranges, expected_attempts) in [
            (&[(10, 0, 2), (20, 0, 5), (30, 3, 8)][..], &[10, 30][..]),
            (&[(10, 0, 2), (20, 0, 5), (21, 3, 8)], &[10, 21]),
            (&[(10, 0, 2), (11, 3, 5), (20, 0, 5)], &[20]),
        ] {
            let objects = ranges.iter().map(|&(attempt, first, last)| {
                build_object(ObjectKey { attempt, ..ObjectKey::default() }, first, last)
            });
            let chosen =
                choose_across_branches(objects.collect(), |key, other| key.attempt / 10 > other.attempt / 10);
            assert_eq!(chosen.iter().map(|object| object.key.attempt).collect::<Vec<_>>(), expected_attempts);
        }
    }

    #[test]
    fn keep_merged_object_that_a_repeated_upload_overlaps() {
        assert_eq!(choose_indexes(&[(2, 5), (4, 5)]), [0]);
    }

    #[test]
    fn ignore_abandoned_merge_that_spans_erased_segments() {
        assert_eq!(choose_indexes(&[(8, 100), (0, 9)]), [1]);
    }
}
