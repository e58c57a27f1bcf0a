//! Liveness: a fair schedule without faults, and what it must achieve.

use tailwater_raft::{get_members, is_voter};
use tailwater_types::NodeId;

use super::Cluster;

/// Each round lets one node campaign, so this allows several attempts for each of seven nodes.
const MAX_RECOVERY_ROUND_COUNT: u32 = 60;

impl Cluster {
    /// Runs timers, syncs and deliveries without faults. Returns whether the group reaches the
    /// voters `target`, all verified and with a newly committed entry.
    pub fn run_recovery(&mut self, target: &[NodeId]) -> bool {
        self.syncs_immediately = true;
        self.list_nodes().for_each(|id| self.sync_node(id));
        self.deliver_all();
        let node_count = self.list_nodes().count() as u32;
        (0..MAX_RECOVERY_ROUND_COUNT).any(|round| {
            self.run_leader_timers(target);
            match self.find_leader() {
                Some(leader) => self.is_recovered(leader, target),
                None => {
                    self.start_campaign(NodeId(round % node_count));
                    self.deliver_all();
                    false
                }
            }
        })
    }

    fn run_leader_timers(&mut self, target: &[NodeId]) {
        for id in self.list_nodes() {
            if !self.get_replica(id).is_leader() {
                continue;
            }
            self.call_replica(id, |replica, _| {
                replica.set_transfer_target(None);
                replica.advance_membership(target, None);
                replica.request_heartbeat();
            });
            self.deliver_all();
            self.call_replica(id, |replica, environment| replica.check_quorum(environment));
            self.deliver_all();
        }
    }

    fn is_recovered(&mut self, leader: NodeId, target: &[NodeId]) -> bool {
        let membership = self.get_replica(leader).get_log().get_membership();
        let is_target_reached = get_members(membership).len() == target.len()
            && target.iter().all(|&id| is_voter(membership, id) && self.get_replica(id).is_verified());
        let Some(index) = is_target_reached.then(|| self.propose_command(leader, "recovery")).flatten()
        else {
            return false;
        };
        self.deliver_all();
        self.send_heartbeat(leader);
        self.deliver_all();
        target.iter().all(|&id| self.get_replica(id).get_commit_index() >= index)
    }
}
