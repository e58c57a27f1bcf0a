//! Refuses the streams with the most bytes that wait for upload, before a node's hot budget is exhausted.
//!
//! A leader counts what it has stored under each name, so a deletion resets nothing: deleted bytes also wait for their
//! upload. In each term, a count is raised to what the stream's row shows. The counts are not replicated, and only decide
//! what is proposed. See `journal/hot-budget-shares.md`.

use std::hash::BuildHasher;
use std::time::Duration;

use rustc_hash::{FxBuildHasher, FxHashMap};
use tailwater_raft::has_quorum;
use tailwater_types::{Fitness, GroupId, Operation, Outcome, SegmentId, SmallBacklogs, StreamCommand, Term};

use crate::Shard;
use crate::group::{Context, Group};

/// A tick that finds more streams forgets the smaller ones, and keeps half as many.
const MAX_STREAM_COUNT: usize = 1 << 14;
/// How often [`SmallBacklogs`] is computed while a node limits the backlogs.
const SURVEY_INTERVAL: Duration = Duration::from_millis(200);
/// See [`SmallBacklogs::low_quantile_bytes`].
const LOW_QUANTILE_DIVISOR: usize = 8;

/// The bytes of one name in the segments `first_segment..=last_segment`.
#[derive(Default)]
struct Backlog {
    byte_count: u64,
    first_segment: u64,
    last_segment: u64,
    group: GroupId,
    /// The term in which this shard has last counted.
    term: Term,
    /// Whether the count may lack bytes of other terms. The stream is then no evidence of small streams.
    is_lower_bound: bool,
}

impl Backlog {
    /// Subtracts the segments before `first_uncommitted_segment`, each of which is taken to have an equal part.
    fn remove_uploaded_segments(&mut self, SegmentId(first_uncommitted_segment): SegmentId) {
        if first_uncommitted_segment > self.last_segment {
            (self.byte_count, self.is_lower_bound) = (0, false);
        } else if first_uncommitted_segment > self.first_segment {
            let segment_bytes = self.byte_count / (self.last_segment - self.first_segment + 1);
            self.byte_count -= segment_bytes * (first_uncommitted_segment - self.first_segment);
            self.first_segment = first_uncommitted_segment;
        }
    }
}

/// The backlogs of the streams in the groups that a shard leads or has led.
#[derive(Default)]
pub(crate) struct StreamBacklogs {
    /// By the hash of the name.
    backlogs: FxHashMap<u64, Backlog>,
    small_backlogs: SmallBacklogs,
    /// Present while this node or a peer limits the backlogs.
    next_survey_at: Option<Duration>,
}

impl StreamBacklogs {
    /// `find_group` returns an open group's first uncommitted segment, and the term in which the shard leads it.
    fn survey_backlogs(&mut self, find_group: impl Fn(GroupId) -> Option<(SegmentId, Option<Term>)>) {
        self.backlogs.retain(|_, backlog| {
            let Some((segment, led_term)) = find_group(backlog.group) else { return false };
            backlog.remove_uploaded_segments(segment);
            let is_current = led_term == Some(backlog.term);
            backlog.is_lower_bound |= !is_current;
            is_current || backlog.byte_count > 0
        });
        let complete_backlogs = self.backlogs.values().filter(|backlog| !backlog.is_lower_bound);
        let mut sizes: Vec<_> = complete_backlogs.map(|backlog| backlog.byte_count).collect();
        let min_bytes = sizes.iter().copied().min().unwrap_or(u64::MAX);
        sizes.retain(|&byte_count| byte_count > 0);
        let index = sizes.len() / LOW_QUANTILE_DIVISOR;
        let low_quantile_bytes =
            if sizes.is_empty() { u64::MAX } else { *sizes.select_nth_unstable(index).1 };
        self.small_backlogs = SmallBacklogs { min_bytes, low_quantile_bytes };
        if self.backlogs.len() > MAX_STREAM_COUNT {
            sizes.clear();
            sizes.extend(self.backlogs.values().map(|backlog| backlog.byte_count));
            let index = sizes.len() - MAX_STREAM_COUNT / 2 - 1;
            let max_removed_bytes = *sizes.select_nth_unstable(index).1;
            self.backlogs.retain(|_, backlog| backlog.byte_count > max_removed_bytes);
        }
    }
}

/// Returns the key and the size of a client's write with stream bytes.
#[inline]
fn find_charge(command: &StreamCommand) -> Option<(u64, u64)> {
    let byte_count = command.operation.get_byte_count() as u64;
    (byte_count > 0 && !matches!(command.operation, Operation::Feed(_)))
        .then(|| (FxBuildHasher.hash_one(command.name.as_str()), byte_count))
}

impl Group {
    /// Counts the bytes that this leader's `command` has stored.
    #[inline]
    pub(crate) fn charge_backlog(&self, command: &StreamCommand, outcome: &Outcome, context: &mut Context) {
        if matches!(outcome, Outcome::Appended(_) | Outcome::Created(_) | Outcome::Fork(_))
            && let Some((key, byte_count)) = find_charge(command)
        {
            let (header, term) = (context.machines.get_header(self.id), self.replica.get_term());
            let backlog = context.admission.stream_backlogs.backlogs.entry(key).or_default();
            backlog.remove_uploaded_segments(header.first_uncommitted_segment);
            if backlog.byte_count == 0 {
                backlog.first_segment = header.open_segment.0;
            }
            backlog.byte_count += byte_count;
            if backlog.term != term {
                let (row_bytes, is_complete) =
                    context.machines.count_unuploaded_bytes(self.id, &command.name).unwrap_or_default();
                if row_bytes > backlog.byte_count {
                    (backlog.byte_count, backlog.first_segment) =
                        (row_bytes, header.first_uncommitted_segment.0);
                }
                (backlog.group, backlog.term, backlog.is_lower_bound) = (self.id, term, !is_complete);
            }
            backlog.last_segment = header.open_segment.0;
        }
    }

    /// Returns whether `command` must be refused, to keep a voter's hot budget for smaller streams.
    #[inline]
    pub(crate) fn exceeds_backlog_limit(&self, command: &StreamCommand, context: &mut Context) -> bool {
        context.admission.stream_backlogs.next_survey_at.is_some()
            && self.is_backlog_refused(command, context)
            && !context.machines.is_known_repetition(self.id, command)
    }

    /// A follower counts if it can lead groups, whose appends its exhausted budget would stop, or if the quorum needs it.
    #[cold]
    fn is_backlog_refused(&self, command: &StreamCommand, context: &mut Context) -> bool {
        let Some((key, new_bytes)) = find_charge(command) else { return false };
        let StreamBacklogs { backlogs, small_backlogs, .. } = &mut context.admission.stream_backlogs;
        let counted_bytes = backlogs.get_mut(&key).map_or(0, |backlog| {
            backlog.remove_uploaded_segments(context.machines.get_header(self.id).first_uncommitted_segment);
            backlog.byte_count
        });
        let (row_bytes, _) =
            context.machines.count_unuploaded_bytes(self.id, &command.name).unwrap_or_default();
        let byte_count = counted_bytes.max(row_bytes) + new_bytes;
        let (own_node, health) = (context.config.node_id, &context.health);
        let is_exceeded = |node| {
            let usage =
                if node == own_node { context.condition.hot_usage } else { health.get_hot_usage(node) };
            byte_count > usage.compute_stream_limit(*small_backlogs)
        };
        let can_store =
            |node| !is_exceeded(node) && (node == own_node || health.can_acknowledge(node, self.id));
        let membership = self.replica.get_log().get_membership();
        membership.voters.iter().any(|&node| {
            is_exceeded(node)
                && (node == own_node
                    || health.get_fitness(node) == Fitness::Fit
                    || !has_quorum(membership, can_store))
        })
    }
}

impl Shard {
    /// Runs in each tick, which bounds the number of streams.
    pub(crate) fn maintain_stream_backlogs(&mut self) {
        let Context { admission, condition, health, machines, now, .. } = &mut self.context;
        let backlogs = &mut admission.stream_backlogs;
        let is_limiting = condition.hot_usage.is_limiting() || health.is_any_limiting_backlogs();
        backlogs.next_survey_at = is_limiting.then(|| backlogs.next_survey_at.unwrap_or(*now));
        let is_due = backlogs.next_survey_at.is_some_and(|time| time <= *now);
        if is_due || backlogs.backlogs.len() > MAX_STREAM_COUNT {
            backlogs.next_survey_at = is_limiting.then_some(*now + SURVEY_INTERVAL);
            backlogs.survey_backlogs(|id| {
                Some((machines.find_first_uncommitted_segment(id)?, self.groups.get(id)?.get_led_term()))
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn subtract_the_uploaded_segments() {
        let mut backlog =
            Backlog { byte_count: 1000, first_segment: 10, last_segment: 19, ..Backlog::default() };
        let byte_counts = [9, 10, 11, 15, 19, 20].map(|segment| {
            backlog.remove_uploaded_segments(SegmentId(segment));
            backlog.byte_count
        });
        assert_eq!(byte_counts, [1000, 1000, 900, 500, 100, 0]);
    }

    #[test]
    fn keep_the_largest_streams_of_open_groups_in_a_bounded_table() {
        let mut table = StreamBacklogs::default();
        for (key, byte_count) in (0..80_000).zip(1..) {
            let group = GroupId(u32::from(key % 2 == 0));
            table.backlogs.insert(key, Backlog { byte_count, group, ..Backlog::default() });
        }
        table
            .backlogs
            .insert(u64::MAX, Backlog { byte_count: 1, is_lower_bound: true, ..Backlog::default() });
        table.survey_backlogs(|group| (group == GroupId(0)).then_some((SegmentId(0), Some(Term::ZERO))));
        assert_eq!(table.small_backlogs, SmallBacklogs { min_bytes: 2, low_quantile_bytes: 10_002 });
        assert!(table.backlogs.len() == MAX_STREAM_COUNT / 2 && table.backlogs.contains_key(&79_999));
    }
}
