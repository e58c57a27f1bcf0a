//! `cluster recover`, and a shard's handling of epochs.

use tailwater_raft::{EpochCheck, LogEvidence, find_kept_index_beside_suspects, get_epoch, has_quorum};
use tailwater_types::{LogIndex, NodeId, RaftBody, RaftMessage, Term, Trust};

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
        let logs = reachable_nodes.iter().map(|&id| (id, self.collect_log_evidence(id)));
        let logs: Vec<_> = logs.filter(|(_, log)| get_epoch(log.term) == get_epoch(term)).collect();
        let is_original = |id| self.get_replica(id).get_hard_state().trust != Trust::Lost;
        let kept_index = find_kept_index_beside_suspects(membership, &logs, is_original)
            .filter(|_| best.get_log().get_last().index > LogIndex::ZERO);
        let kept_index = match self.weakness {
            Some(Weakness::KeepUncommittedEntries) => None,
            Some(Weakness::KeepOnlyKnownCommits) => {
                kept_index.and(logs.iter().map(|(_, log)| log.commit_index).max())
            }
            _ => kept_index,
        };
        // A removal discards the log, so the new voters must be reachable instead.
        let is_intact = |id| {
            reachable_nodes.contains(&id)
                && !self.get_node(id).has_lost_state()
                && self.get_replica(id).get_log().get_last()
                    >= self.get_replica(id).get_hard_state().vote_floor
        };
        let has_undetected_old_copy =
            reachable_nodes.iter().any(|&id| self.get_node(id).old_copy_has_successor == Some(false));
        let must_keep_all = epoch == 1 && !has_undetected_old_copy && has_quorum(membership, is_intact);

        let replica = &mut self.get_node_mut(survivor).replica;
        replica.force_recovery(epoch, kept_index, &["start of an epoch".into()]);
        let replica = replica.clone();
        self.history.start_epoch(&replica, term, must_keep_all);
        self.call_replica(survivor, |_, _| ())
    }

    fn collect_log_evidence(&self, id: NodeId) -> LogEvidence {
        let mut evidence = self.get_replica(id).collect_log_evidence();
        evidence.is_outdated = self.get_node(id).old_copy_has_successor == Some(true);
        if let Some(suspicion) = self.get_node(id).suspicion {
            evidence.is_outdated = suspicion.is_outdated;
            evidence.trust = if suspicion.is_reported_lost { Trust::Lost } else { evidence.trust };
        }
        match self.weakness {
            Some(Weakness::KeepOnlyEntriesOfMajority) => evidence.is_outdated = true,
            Some(Weakness::IgnoreSuccessorOfCopy) => evidence.is_outdated = false,
            Some(Weakness::CountEntriesOfLostReplica) if evidence.term > Term::ZERO => {
                evidence.last_counted = evidence.term_ends.last().copied()
            }
            _ => {}
        }
        evidence
    }

    /// Returns whether `destination` may handle `message`. A message of a later epoch fences, replaces or erases it.
    pub(super) fn admit_epoch(&mut self, source: NodeId, destination: NodeId, message: &RaftMessage) -> bool {
        if self.get_node(destination).is_frozen() || self.weakness == Some(Weakness::IgnoreEpoch) {
            return true;
        }
        match self.get_replica(destination).check_epoch(message) {
            EpochCheck::Accept => return true,
            EpochCheck::Ignore => {}
            EpochCheck::Fence => drop(self.call_replica(destination, |replica, _| replica.fence())),
            EpochCheck::Replace => {
                let result = self.call_replica(destination, |replica, environment| {
                    replica.request_replacement(source, message, environment)
                });
                if result == Some(true) {
                    // The offer has waited for a checkpoint.
                    let leader = self.get_replica(source);
                    let snapshot = leader.build_saved_state(leader.get_commit_index());
                    self.get_node_mut(destination).fetched_snapshot = Some(snapshot);
                    if self.syncs_immediately {
                        self.install_snapshot(destination);
                    }
                }
            }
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
