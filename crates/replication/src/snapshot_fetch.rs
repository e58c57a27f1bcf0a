//! Starts a follower's fetch of a snapshot. A checkpoint installs the result.

use tailwater_types::NodeId;

use crate::Job;
use crate::group::{Context, Group};

impl Group {
    /// Fetches a snapshot that includes `index`, from `leader` unless its files are damaged.
    pub(crate) fn fetch_snapshot(&mut self, leader: NodeId, index: u64, context: &mut Context) {
        if index <= self.replica.get_commit_index() || self.is_removed() {
            return;
        }
        match self.snapshot_source {
            Some(source) if source != leader && !context.peers.is_responsive(source) => {
                context.jobs.push(Job::CancelSnapshotFetches { source });
            }
            Some(_) => {}
            None => {
                let source = self.choose_snapshot_source(leader, context);
                self.start_snapshot_fetch(source, context);
            }
        }
    }

    pub(crate) fn start_snapshot_fetch(&mut self, source: NodeId, context: &mut Context) {
        self.snapshot_source = Some(source);
        let accepts_delta = !self.is_damaged(context.now);
        context.jobs.push(Job::FetchSnapshot { group: self.id, source, accepts_delta });
    }
}
