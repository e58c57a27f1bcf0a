//! Starts a follower's fetch of a snapshot. A checkpoint installs the result.

use tailwater_raft::is_voter;
use tailwater_types::{LogIndex, NodeId};

use crate::Job;
use crate::group::{Context, Group};

#[derive(Debug, Default)]
pub(crate) struct SnapshotFetch {
    /// Present while a fetch is in progress.
    source: Option<NodeId>,
    /// The divergence whose state that fetch puts into quarantine.
    divergence_index: Option<LogIndex>,
}

impl SnapshotFetch {
    pub(crate) fn is_running(&self) -> bool {
        self.source.is_some()
    }
}

impl Group {
    /// Fetches a snapshot that includes `index`, from `leader` unless its files are corrupt.
    pub(crate) fn fetch_snapshot(&mut self, leader: NodeId, index: LogIndex, context: &mut Context) {
        if index <= self.replica.get_commit_index() || self.is_removed() {
            return;
        }
        self.cancel_stalled_fetch(leader, context);
        if self.snapshot_fetch.source.is_none() {
            let source = self.choose_snapshot_source(leader, context);
            self.start_snapshot_fetch(source, context);
        }
    }

    /// Fetches a full snapshot from the `leader` of a later epoch. Installing it frees this replica's space.
    pub(crate) fn fetch_later_epoch(&mut self, leader: NodeId, context: &mut Context) {
        self.cancel_stalled_fetch(leader, context);
        if self.snapshot_fetch.is_running() {
            return;
        }
        let source = self.choose_snapshot_source(leader, context);
        self.snapshot_fetch = SnapshotFetch { source: Some(source), divergence_index: None };
        context.output.start_job(Job::FetchSnapshot {
            group: self.id,
            source,
            accepts_delta: false,
            may_use_reserve: true,
            divergence_index: None,
        });
    }

    /// Cancels a fetch from an unresponsive node other than `leader`. Even if this replica now catches up
    /// by log, the fetch would hold a transfer slot until its timeout.
    pub(crate) fn cancel_stalled_fetch(&self, leader: NodeId, context: &mut Context) {
        if let Some(source) = self.snapshot_fetch.source
            && source != leader
            && !context.health.is_responsive(source)
        {
            context.output.start_job(Job::CancelSnapshotFetches { source });
        }
    }

    pub(crate) fn start_snapshot_fetch(&mut self, source: NodeId, context: &mut Context) {
        if self.must_keep_diverged_state(context) {
            return;
        }
        let divergence_index = self.state_check.get_divergence_index();
        self.snapshot_fetch = SnapshotFetch { source: Some(source), divergence_index };
        let accepts_delta = !self.is_corrupt(context.now);
        let may_use_reserve =
            is_voter(&self.estimate_membership(context.config.node_id), context.config.node_id)
                && !self.has_quorum_of_others(context);
        context.output.start_job(Job::FetchSnapshot {
            group: self.id,
            source,
            accepts_delta,
            may_use_reserve,
            divergence_index,
        });
    }

    /// Returns whether a fetched snapshot of the same epoch may replace the state machine, which may have diverged during the fetch.
    pub(crate) fn end_snapshot_fetch(&mut self, context: &Context) -> bool {
        self.end_repair_pause();
        std::mem::take(&mut self.snapshot_fetch).divergence_index == self.state_check.get_divergence_index()
            && !self.must_keep_diverged_state(context)
    }
}
