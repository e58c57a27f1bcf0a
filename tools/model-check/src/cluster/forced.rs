//! `cluster recover`, and a shard's handling of epochs.

use tailwater_raft::{EpochCheck, get_epoch, may_be_overwritten};
use tailwater_types::{LogIndex, NodeId, RaftBody, RaftMessage, Trust};

use super::{Cluster, Weakness};

impl Cluster {
    /// Forces the most complete log of `reachable_nodes` into `epoch`, whether or not they have a quorum.
    /// Returns `None` if that replica refuses.
    pub fn force_recovery(&mut self, reachable_nodes: &[NodeId], epoch: u32) -> Option<()> {
        let survivor =
            *reachable_nodes.iter().max_by_key(|&&id| self.get_replica(id).get_log().get_last())?;
        let best = self.get_replica(survivor);
        let (term, membership) = (best.get_term(), best.get_log().get_membership());
        if best.is_established_leader() || self.get_node(survivor).is_frozen() {
            return None;
        }
        let get_replica = |id| reachable_nodes.contains(&id).then(|| self.get_replica(id));
        let get_trust = |id| {
            let is_current = get_epoch(get_replica(id)?.get_term()) >= get_epoch(term);
            Some(if is_current { get_replica(id)?.get_hard_state().trust } else { Trust::Lost })
        };
        let drops_entries =
            best.get_log().get_last().index > LogIndex::ZERO && may_be_overwritten(membership, get_trust);
        let replicas = reachable_nodes.iter().map(|&id| self.get_replica(id));
        let commit_indexes = replicas
            .filter(|replica| get_epoch(replica.get_term()) == get_epoch(term))
            .map(|replica| replica.get_commit_index());
        let committed_index = commit_indexes
            .max()
            .filter(|_| drops_entries && self.weakness != Some(Weakness::KeepUncommittedEntries));
        let intact_nodes = reachable_nodes.iter().filter(|&&id| !self.get_node(id).has_lost_state());
        let must_keep_all = epoch == 1 && 2 * intact_nodes.count() > self.nodes.len();

        let replica = &mut self.get_node_mut(survivor).replica;
        replica.force_recovery(epoch, committed_index, "start of an epoch".into());
        let replica = replica.clone();
        self.history.start_epoch(&replica, term, must_keep_all);
        self.call_replica(survivor, |_, _| ())
    }

    /// Returns whether `destination` may handle `message`. A message of a later epoch fences or erases it.
    pub(super) fn admit_epoch(&mut self, source: NodeId, destination: NodeId, message: &RaftMessage) -> bool {
        if self.get_node(destination).is_frozen() || self.weakness == Some(Weakness::IgnoreEpoch) {
            return true;
        }
        match self.get_replica(destination).check_epoch(message) {
            EpochCheck::Accept => return true,
            EpochCheck::Ignore => {}
            EpochCheck::Fence => drop(self.call_replica(destination, |replica, _| replica.fence())),
            EpochCheck::Erase => {
                let node = self.get_node_mut(destination);
                node.replica.erase(message.term);
                if matches!(message.body, RaftBody::Removed { .. }) {
                    node.replica.receive_message(
                        source,
                        message.clone(),
                        &mut super::CallEnvironment::default(),
                    );
                }
                node.queue_replacement();
                if self.syncs_immediately {
                    self.sync_node(destination);
                }
            }
        }
        false
    }
}
