//! Membership changes by learner, catch-up and joint consensus, and the tombstones of removed replicas.

use tailwater_types::{LogIndex, Membership, NodeId, NodeList, Payload, RaftBody, Trust};

use crate::replica::Role;
use crate::{Environment, Log, Replica, get_members, is_member};

/// A follower within this many entries of the commit index is current, however long they take.
const MAX_PROMOTION_LAG: u64 = 256;

impl Replica {
    /// Takes the next step toward the voters `target`, if this replica leads and the previous step
    /// is committed. Call it repeatedly; `target` may change at any time.
    ///
    /// A learner is promoted once it is close to the commit index, or holds `recent_commit_index`. No commit waits for
    /// it, so in a busy group even a short delay keeps it many entries behind.
    pub fn advance_membership(&mut self, target: &[NodeId], recent_commit_index: Option<LogIndex>) {
        let is_settled = self.log.get_membership_index() <= self.commit_index;
        if target.is_empty() || !is_settled || !self.is_established_leader() || !self.accepts_proposals() {
            return;
        }
        if let Some(membership) = self.plan_membership(target, recent_commit_index) {
            self.append_membership(membership);
        }
    }

    fn plan_membership(
        &self,
        target: &[NodeId],
        recent_commit_index: Option<LogIndex>,
    ) -> Option<Membership> {
        let current = self.log.get_membership();
        if !current.outgoing_voters.is_empty() {
            return Some(Membership { outgoing_voters: NodeList::new(), ..current.clone() });
        }
        let additions: NodeList =
            target.iter().copied().filter(|node| !current.voters.contains(node)).collect();
        if additions.len() != current.learners.len()
            || additions.iter().any(|node| !current.learners.contains(node))
        {
            return Some(Membership { learners: additions, ..current.clone() });
        }
        if additions.is_empty() && target.len() == current.voters.len() {
            return None;
        }
        let is_ready = |node| {
            node == self.node
                || self.iter_followers().any(|follower| {
                    follower.node == node
                        && follower.is_replicating
                        && follower.match_index >= self.log.get_membership_index()
                        && (follower.match_index + MAX_PROMOTION_LAG >= self.commit_index
                            || recent_commit_index.is_some_and(|index| follower.match_index >= index))
                })
        };
        let joint = Membership {
            voters: target.into(),
            outgoing_voters: current.voters.clone(),
            learners: NodeList::new(),
        };
        (additions.iter().all(|&node| is_ready(node)) && crate::has_quorum(&joint, is_ready)).then_some(joint)
    }

    fn append_membership(&mut self, membership: Membership) {
        self.append_payload(Payload::Membership(Box::new(membership)));
        self.update_followers();
    }

    /// Prefers the first voter, whose missing entries are in transit. It campaigns at once after the
    /// resignation anyway, so any other successor could split the vote with it.
    fn choose_successor(&self, membership: &Membership) -> Option<NodeId> {
        let successor = self.iter_followers().max_by_key(|follower| {
            let is_current =
                follower.is_replicating && follower.match_index + MAX_PROMOTION_LAG >= self.commit_index;
            (is_current && membership.voters.first() == Some(&follower.node), follower.match_index)
        });
        successor.map(|follower| follower.node)
    }

    /// Runs on the leader whenever the commit index may have advanced.
    pub(crate) fn complete_membership_change(
        &mut self,
        previous_commit_index: LogIndex,
        environment: &mut impl Environment,
    ) {
        let index = self.log.get_membership_index();
        if index <= previous_commit_index || index > self.commit_index {
            return;
        }
        let membership = self.log.get_membership().clone();
        if !membership.outgoing_voters.is_empty() {
            return self.append_membership(Membership { outgoing_voters: NodeList::new(), ..membership });
        }
        for node in get_members(&self.log.get_membership_at(previous_commit_index).1) {
            if node != self.node {
                self.notify_if_removed(node, environment);
            }
        }
        if !is_member(&membership, self.node) {
            if let Some(successor) = self.choose_successor(&membership) {
                self.send(successor, RaftBody::Campaign, environment);
            }
            // The replica stays until a member confirms the removal, so the owner can still apply its log.
            self.resign_leadership(environment);
        }
    }

    pub(crate) fn notify_if_removed(&self, node: NodeId, environment: &mut impl Environment) {
        let index = self.log.get_membership_index();
        if index > LogIndex::ZERO
            && index <= self.commit_index
            && !is_member(self.log.get_membership(), node)
            && !self.awaits_other_voters(environment)
        {
            self.send(node, RaftBody::Removed { index: self.commit_index }, environment);
        }
    }

    /// Turns the replica into a tombstone, unless its log has a membership after `index`.
    ///
    /// The owner must then durably discard its state machine together with [`Replica::build_saved_state`].
    pub(crate) fn handle_removed(&mut self, index: LogIndex) {
        if self.log.get_membership_index() > index || self.is_leader() {
            return;
        }
        self.hard_state.vote_floor = self.hard_state.vote_floor.max(self.log.get_last());
        (self.hard_state.removed_at, self.hard_state.trust) = (Some(index), Trust::Lost);
        self.log = Log::new(Default::default(), Default::default(), Default::default());
        (self.commit_index, self.replicated_index) = (LogIndex::ZERO, LogIndex::ZERO);
        self.role = Role::Follower { leader: None };
        (self.first_unsaved_index, self.is_hard_state_unsaved) = (None, false);
    }

    /// Returns whether the replica handles `body`. A tombstone stays silent, which vetoes any
    /// unanimous election in an outdated membership, until a later membership adds it again.
    pub(crate) fn accept_after_removal(&mut self, body: &RaftBody) -> bool {
        let Some(removed_at) = self.hard_state.removed_at else { return true };
        let is_added_again = match body {
            RaftBody::Append { commit_index, .. } => *commit_index >= removed_at,
            // Without a leader, the replica may be needed for a unanimous election. `vote_floor` keeps that safe.
            RaftBody::VoteRequest { last, .. } => last.index > removed_at,
            _ => false,
        };
        if is_added_again {
            self.update_hard_state(|hard_state| hard_state.removed_at = None);
        }
        is_added_again
    }
}
