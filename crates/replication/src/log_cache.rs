//! Decides how much of each log stays in memory.
//!
//! Normally an entry is freed once every member holds it. Entries that a lagging member lacks stay
//! while the budget allows, so that a short absence needs no snapshot.

use tailwater_types::LogIndex;

use crate::Shard;
use crate::group::{Context, Group};

/// How full the shard's log memory is.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum LogPressure {
    /// Keep what any member lacks.
    None,
    /// Keep only what a leader's live followers lack.
    Moderate,
    /// Keep for live followers only what a snapshot in transit would not cover.
    High,
    /// Keep only unapplied entries, and those of the shard's reservation.
    Exhausted,
    /// Keep only unapplied entries, and those of a sole voter's reservation.
    OverBudget,
}

impl LogPressure {
    pub(crate) fn measure(byte_count: usize, budget_bytes: usize) -> Self {
        match byte_count * 8 / budget_bytes.max(1) {
            0..4 => Self::None,
            4..6 => Self::Moderate,
            6..7 => Self::High,
            _ if byte_count <= budget_bytes => Self::Exhausted,
            _ => Self::OverBudget,
        }
    }
}

/// The bytes of one log that the shard's total includes.
#[derive(Debug, Default)]
pub(crate) struct LogShare(usize);

impl Group {
    pub(crate) fn compact_log(&mut self, pressure: LogPressure, context: &Context) {
        // A repair may have to apply the retained entries again.
        if self.is_corrupt(context.now) && !self.must_keep_diverged_state(context) {
            if pressure < LogPressure::High {
                return;
            }
            self.note_freed_entries();
        }
        let reservation = context.reservation_slot.get_reservation(self.id);
        let membership = self.replica.get_log().get_membership();
        // The index after which a live follower needs the log, and whether those entries are reserved.
        let iter_needs = || {
            let live_followers =
                self.replica.iter_followers().filter(|follower| context.health.is_up(follower.node));
            live_followers.map(|follower| {
                match reservation.filter(|reservation| reservation.covers_follower(follower.node, membership))
                {
                    Some(reservation) => (follower.match_index.max(reservation.index), true),
                    None => (follower.match_index, false),
                }
            })
        };
        let get_live_index = || iter_needs().map(|(index, _)| index).min().unwrap_or(LogIndex::MAX);
        let get_reserved_index = || {
            iter_needs()
                .filter(|(_, is_reserved)| *is_reserved)
                .min()
                .map_or(LogIndex::MAX, |(index, _)| index)
        };
        let index = match pressure {
            LogPressure::None => self.replica.get_replicated_index(),
            LogPressure::Moderate => get_live_index(),
            LogPressure::High => {
                get_live_index().max(self.checkpoint.get_previous_index()).min(get_reserved_index())
            }
            LogPressure::Exhausted => get_reserved_index(),
            // All writes of the shard now wait. Freeing the entries instead could keep a group without redundancy forever.
            LogPressure::OverBudget if membership.voters.len() == 1 => get_reserved_index(),
            LogPressure::OverBudget => LogIndex::MAX,
        };
        self.replica.compact_through(index.min(self.get_applied_index()));
    }

    /// Returns how much the log has grown since the last flush.
    pub(crate) fn get_unaccounted_log_bytes(&self) -> usize {
        self.replica.get_log().get_byte_count().saturating_sub(self.log_share.0)
    }

    /// Updates `total_bytes` by the change in this log's size since the last call.
    pub(crate) fn account_log_bytes(&mut self, total_bytes: &mut usize) {
        let byte_count = self.replica.get_log().get_byte_count();
        *total_bytes = *total_bytes + byte_count - std::mem::replace(&mut self.log_share.0, byte_count);
    }
}

impl Shard {
    pub(crate) fn assert_log_bytes(&self) {
        assert_eq!(
            self.log_bytes,
            self.groups.iter().map(|group| group.log_share.0).sum::<usize>(),
            "log_bytes differs from the sum of the shares"
        );
    }

    pub(crate) fn reduce_log_memory(&mut self) {
        let budget_bytes = self.context.get_log_budget_bytes();
        for pressure in
            [LogPressure::Moderate, LogPressure::High, LogPressure::Exhausted, LogPressure::OverBudget]
        {
            if LogPressure::measure(self.log_bytes, budget_bytes) < pressure {
                return;
            }
            if pressure == LogPressure::High {
                self.context.request_checkpoint();
            }
            // A follower catches up only if the log survives its whole snapshot transfer. Groups
            // therefore drop their logs in a fixed order, and only as many as necessary. Freeing all
            // that a dead node lacks would also stall the worker.
            self.groups.visit_all(|group| {
                if pressure == LogPressure::High
                    || LogPressure::measure(self.log_bytes, budget_bytes) >= pressure.min(LogPressure::High)
                {
                    group.compact_log(pressure, &self.context);
                    group.account_log_bytes(&mut self.log_bytes);
                }
                false
            });
        }
    }
}
