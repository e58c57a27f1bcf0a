//! Initial states and bounds of [`RestartModel`] for reads on followers and for commit notices.

use tailwater_types::{LogIndex, LogPosition, NodeId, RaftBody, RaftMessage};

use crate::cluster::Envelope;
use crate::restart::{Budget, RestartModel};

const LEADER: NodeId = NodeId(0);
const FOLLOWER: NodeId = NodeId(1);

/// Returns a budget of one write, one election and one read on a follower.
pub fn create_read_budget() -> Budget {
    Budget { proposal_count: 1, campaign_count: 1, follower_read_count: 1, ..Budget::default() }
}

impl RestartModel {
    /// Lets a rollback return node 1 to a log that its leader can continue.
    pub fn with_follower_backup(mut self) -> Self {
        self.cluster.back_up_disk(FOLLOWER);
        self
    }

    /// Gives node 1 two processes with the whole log. The active one does not know that it is superseded.
    pub fn with_superseded_follower(self) -> Self {
        let mut model = self.with_moved_follower(FOLLOWER.0);
        let leader = model.cluster.get_replica(LEADER);
        let body = RaftBody::Append {
            previous: LogPosition::default(),
            commit_index: leader.get_commit_index(),
            replicated_index: LogIndex::ZERO,
            round: 0,
            entries: leader.get_log().iter_from(LogIndex(1)).cloned().collect(),
        };
        let message = RaftMessage { term: leader.get_term(), body };
        model.cluster.switch_process(FOLLOWER);
        model.cluster.deliver_message(Envelope { source: LEADER, destination: FOLLOWER, message });
        model.cluster.network.clear();
        model
    }

    /// Lets node 0 commit an entry, whose commit no follower has heard of.
    pub fn with_unannounced_commit(mut self) -> Self {
        self.cluster.propose_command(LEADER, "unannounced");
        self.cluster.deliver_all();
        self
    }

    /// Lets node 1 win an election after node 0 has appended two entries that reach no follower. Node 0 follows node 1,
    /// but still has them.
    pub fn with_conflicting_follower(mut self) -> Self {
        for command in ["replaced", "replaced too"] {
            self.cluster.propose_command(LEADER, command);
        }
        self.cluster.network.clear();
        self.cluster.start_campaign(FOLLOWER);
        self.cluster.deliver_within(&[FOLLOWER, NodeId(2)]);
        // The rejection of this append is lost.
        self.cluster.send_heartbeat(FOLLOWER);
        self.cluster.deliver_matching(|envelope| envelope.source != LEADER);
        self
    }
}
