//! Reads on a follower, as a shard serves them.

use tailwater_raft::get_epoch;
use tailwater_types::{FollowerDemand, LogIndex, NodeId};

use super::{Cluster, Node, Violation, Weakness};

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct FollowerRead {
    epoch: u32,
    request_number: u64,
    /// The highest index committed anywhere when the read started.
    required_index: LogIndex,
}

impl Cluster {
    /// Starts a read on a follower instead of its pending one, and asks for commit notices through `notice_index`. It
    /// must observe everything committed so far, if it completes. Returns `None` if the follower knows no leader.
    pub fn start_follower_read(&mut self, id: NodeId, notice_index: LogIndex) -> Option<()> {
        let term = self.get_replica(id).get_term();
        let required_index = LogIndex(self.history.get_committed_log(term).len() as u64);
        let shared_read =
            self.get_node(id).follower_read.filter(|_| self.weakness == Some(Weakness::ShareSentRequest));
        let demand = FollowerDemand { notice_index, ..FollowerDemand::default() };
        let request_number = shared_read.map(|read| read.request_number).or_else(|| {
            self.call_replica(id, |replica, environment| replica.request_read_index(demand, environment))?
        })?;
        self.get_node_mut(id).follower_read =
            Some(FollowerRead { epoch: get_epoch(term), request_number, required_index });
        // An earlier response may answer it at once.
        self.call_replica(id, |_, _| ())
    }
}

impl Node {
    /// Like [`Self::complete_read`]. A follower's read survives a change of the term, but not of the epoch.
    pub(super) fn complete_follower_read(&mut self) -> Option<Violation> {
        self.follower_read.take_if(|read| read.epoch != get_epoch(self.replica.get_term()));
        let read = self.follower_read?;
        let index = self.replica.find_read_index(read.request_number)?;
        self.follower_read.take_if(|_| index <= self.replica.get_commit_index())?;
        (index < read.required_index).then_some(Violation::StaleRead)
    }
}
