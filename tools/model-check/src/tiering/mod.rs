//! The tiering protocol of one group, from seal to sweep, as an abstract model.
//!
//! Raft is one sequence of applied commands. The model allows more than the system does:
//!
//! - A proposal may be applied at any later time, in any order, any number of times or never. This
//!   covers ambiguous commits, retries and deposed leaders.
//! - Each of two nodes works from its own checkpoint, however old, even after it was deposed.
//! - A PUT may land again, and a DELETE any number of times, at any later time. A LIST may return any
//!   key that was ever stored. The grace period is zero, and the fence may pass live uploads.

mod machine;
mod state;

use stateright::{Model, Property};

pub use state::{TieringAction, TieringState};

/// A rule of the tiering protocol that is switched off.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Weakness {
    /// An upload reuses the previous key of its term.
    ReuseKey,
    /// An object is proposed before its PUT has succeeded.
    CommitBeforePut,
    /// `CommitObject` ignores the fence.
    CommitBelowFence,
    /// `CommitObject` does not require the next uncommitted segments.
    CommitAnySegments,
    /// `CommitObject` and `ReplaceObjects` accept keys of earlier terms. This alone is safe.
    SkipTermCheck,
    /// Segments are trimmed once their PUT has succeeded.
    TrimBeforeCommit,
    /// Segments are trimmed by the applied state, ahead of the checkpoint.
    TrimBeforeCheckpoint,
    /// `ReplaceObjects` ignores the fence.
    ReplaceBelowFence,
    /// `ReplaceObjects` identifies its inputs by segment range, not by key.
    ReplaceBySegmentRange,
    /// The inputs of a compaction are deleted once it is proposed.
    DeleteBeforeUnlink,
    /// An object is deleted when its commit times out.
    DeleteOnTimeout,
    /// An object is deleted when its commit is rejected.
    DeleteOnRejection,
    /// A late fence command lowers the fence.
    LowerFence,
    /// The sweep collects unreferenced keys by age, without a fence.
    SweepWithoutFence,
    /// The sweep combines the applied fence with the checkpointed manifest.
    SweepWithNewerFence,
    /// The sweep never examines a key again after its deletion has completed.
    SweepOnce,
    /// A read does not pin its hot range.
    ReadWithoutPin,
    /// A read fails when its object is missing.
    ReadWithoutReplan,
    /// A read plans again without waiting for a newer checkpoint, and fails if the plan is the same.
    ReplanWithoutCheckpoint,
}

/// The bounds of the tiering model.
#[derive(Debug, Clone, Copy)]
pub struct TieringModel {
    /// Segments sealed in one execution, at most three.
    pub segment_count: u8,
    /// Uploads in one execution, by flushes and compactions together, at most seven.
    pub upload_count: u8,
    /// Terms in one execution, at most three. The two nodes lead alternately.
    pub term_count: u8,
    /// PUTs in one execution that land a second time.
    pub late_put_count: u8,
    /// Whether a client reads.
    pub has_reader: bool,
    /// A rule that is switched off.
    pub weakness: Option<Weakness>,
}

impl TieringModel {
    fn has_weakness(&self, weakness: Weakness) -> bool {
        self.weakness == Some(weakness)
    }
}

impl Model for TieringModel {
    type State = TieringState;
    type Action = TieringAction;

    fn init_states(&self) -> Vec<TieringState> {
        vec![TieringState::default()]
    }

    fn actions(&self, state: &TieringState, actions: &mut Vec<TieringAction>) {
        state.list_actions(self, actions);
    }

    fn next_state(&self, state: &TieringState, action: TieringAction) -> Option<TieringState> {
        let mut next_state = state.clone();
        next_state.perform_action(self, action);
        (next_state != *state).then_some(next_state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("no data is lost", |_, state: &TieringState| state.holds_all_segments()),
            Property::always("checkpoints are complete", |_, state: &TieringState| {
                state.are_checkpoints_complete()
            }),
            Property::always("reads succeed", |_, state: &TieringState| !state.has_failed_read()),
            Property::always("orphans are collected", |model, state: &TieringState| {
                state.can_collect_orphans(model)
            }),
        ]
    }
}
