//! The state of a worker that requests and job results act on.

use std::collections::BTreeMap;

use futures::channel::oneshot;
use tailwater_placement::{ClusterMap, MemberState};
use tailwater_replica_store::StagedSnapshot;
use tailwater_replication as replication;
use tailwater_replication::Shard;
use tailwater_router::RouterHandle;
use tailwater_tiering::ProposalResult;
use tailwater_types::{GroupId, NodeId, WorkerIndex};

/// The state that requests and job results act on.
pub(super) struct ShardContext {
    node_id: NodeId,
    worker: WorkerIndex,
    shard_count: usize,
    pub shard: Shard,
    pub router: RouterHandle,
    /// Accepted snapshots that wait for the next checkpoint.
    pub staged_snapshots: BTreeMap<GroupId, StagedSnapshot>,
    pub proposals: Proposals,
    /// From the arrival of each turn's oldest input to the end of the turn.
    pub queue_delays: tailwater_types::LatencyHistogram,
}

impl ShardContext {
    pub fn new(
        node_id: NodeId,
        worker: WorkerIndex,
        shard_count: usize,
        shard: Shard,
        router: RouterHandle,
    ) -> Self {
        let (staged_snapshots, proposals, queue_delays) = Default::default();
        Self { node_id, worker, shard_count, shard, router, staged_snapshots, proposals, queue_delays }
    }

    /// Gives the router, and the shard if it owns `group`, the group's placement.
    pub fn set_placement(&mut self, group: GroupId, map: &ClusterMap) {
        let placement = map.get_group(group);
        let is_moving =
            placement.is_moving() && !placement.precedes_survivor(self.node_id, map.replica_count);
        self.router.set_replicas(group, &placement.list_nodes());
        match (group.get_worker(self.shard_count) == self.worker, is_moving) {
            (true, true) => self.shard.set_target(group, &placement.voters, &placement.previous_nodes),
            (true, false) => self.shard.set_preferred_leader(group, &placement.voters),
            (false, _) => {}
        }
    }

    pub fn set_member_states(&mut self, map: &ClusterMap) {
        let inactive_members = map.iter_members().filter(|(_, member)| member.state != MemberState::Active);
        self.shard.set_inactive_members(inactive_members.map(|(node, _)| node));
    }
}

/// One shard's maintenance proposals that have no result yet.
#[derive(Default)]
pub(super) struct Proposals {
    next_id: u64,
    senders: BTreeMap<u64, oneshot::Sender<ProposalResult>>,
}

impl Proposals {
    pub fn register_sender(&mut self, sender: oneshot::Sender<ProposalResult>) -> u64 {
        self.next_id += 1;
        self.senders.insert(self.next_id, sender);
        self.next_id
    }

    pub fn report_result(&mut self, proposal_id: u64, result: replication::ProposalResult) {
        let result = match result {
            replication::ProposalResult::Accepted => ProposalResult::Accepted,
            replication::ProposalResult::Rejected => ProposalResult::Rejected,
            replication::ProposalResult::Unknown => ProposalResult::Unknown,
        };
        if let Some(sender) = self.senders.remove(&proposal_id) {
            sender.send(result).ok();
        }
    }
}
