//! Generations, which tell the disks and processes of one node ID apart.
//!
//! A replica is verified by an entry that the other voters commit without it. That entry's index becomes
//! the replica's generation, and the entry records it in the group's [`Generations`]. A verified replica
//! counts only in the generation that the candidate's or leader's log names. Every later quorum has a member
//! that holds the entry, so an earlier disk or process of the node never counts again.
//!
//! A second entry *confirms* a generation once the replica has saved it. Only that proves that a disk of an
//! earlier generation is outdated; until then it may be the same disk after an interrupted rejoin.

use tailwater_types::{
    Generation, Generations, MemberGeneration, NodeId, Payload, RaftBody, Rejoin, RunId, Trust,
};

use crate::replica::Role;
use crate::{Environment, Replica, get_members, is_member};

impl Replica {
    /// Returns whether the replica is unverified because, in this run, another disk of its node has superseded it.
    pub fn is_superseded(&self) -> bool {
        self.is_superseded && !self.is_verified()
    }

    /// Returns whether `member`, from a peer's log, names a generation that another disk of this node may hold.
    ///
    /// An unconfirmed generation may be this disk's interrupted rejoin, if it holds the entry or is a new replica.
    pub fn is_outdated_by(&self, member: MemberGeneration) -> bool {
        let own_member = self.log.get_generations().find_member(self.node);
        let may_be_own_rejoin = self.hard_state.trust == Trust::Lost
            || own_member.is_some_and(|own| own.current >= member.current);
        is_member(self.log.get_membership(), self.node)
            && (member.confirmed > self.hard_state.generation || !may_be_own_rejoin)
    }

    /// Returns whether a response from `node` states its trust correctly. If not, tells the sender.
    pub(crate) fn check_generation(
        &self,
        node: NodeId,
        generation: Generation,
        rejoin: Option<Rejoin>,
        environment: &mut impl Environment,
    ) -> bool {
        let member = self.log.get_generations().find_member(node);
        let is_lost = member.is_some_and(|member| generation < member.confirmed);
        let is_accepted = match rejoin {
            None => member.is_some_and(|member| generation == member.current),
            Some(rejoin) => rejoin.is_lost || !is_lost,
        };
        if !is_accepted {
            let run_id = rejoin.map(|rejoin| rejoin.run_id);
            self.send(node, RaftBody::Superseded { generation, run_id, is_lost }, environment);
        }
        is_accepted
    }

    pub(crate) fn handle_superseded(&mut self, generation: Generation, run_id: Option<RunId>, is_lost: bool) {
        let own_run_id = self.get_rejoin().map(|rejoin| rejoin.run_id);
        if (generation, run_id) != (self.hard_state.generation, own_run_id) {
            return;
        }
        self.is_superseded |= self.is_verified();
        let trust = if is_lost { Trust::Lost } else { Trust::Unverified };
        let last = self.log.get_last();
        self.update_hard_state(|hard_state| hard_state.lower_trust(trust, last));
        self.role = Role::Follower { leader: self.get_leader().filter(|leader| *leader != self.node) };
    }

    /// Returns the generations in effect, without the nodes whose removal is committed.
    fn copy_generations(&self) -> Generations {
        let (generations, membership) = (self.log.get_generations(), self.log.get_membership());
        let mut nodes = get_members(&self.log.get_membership_at(self.commit_index).1);
        nodes.retain(|node| !is_member(membership, *node));
        nodes.extend(get_members(membership));
        let members = nodes.into_iter().filter_map(|node| generations.find_member(node)).collect();
        Generations { members }
    }

    /// Appends the entry that starts a new generation of each node in `runs`.
    pub(crate) fn start_generations(&mut self, runs: impl IntoIterator<Item = (NodeId, RunId)>) {
        let (mut generations, current) = (self.copy_generations(), self.log.get_last().index + 1);
        for (node, run_id) in runs {
            let rejoining_run_id = Some(run_id);
            match generations.members.iter_mut().find(|member| member.node == node) {
                Some(member) => (member.current, member.rejoining_run_id) = (current, rejoining_run_id),
                None => generations.members.push(MemberGeneration {
                    node,
                    current,
                    confirmed: Generation::ZERO,
                    rejoining_run_id,
                }),
            }
        }
        self.append_payload(Payload::Generations(Box::new(generations)));
    }

    /// Appends an entry that confirms the generations that their replicas have saved, if there are new ones.
    pub(crate) fn confirm_generations(&mut self) {
        let Role::Leader(leader) = &self.role else { return };
        // The target of a transfer would lack the entry and lose its election.
        if !leader.has_unconfirmed_generation || !self.accepts_proposals() {
            return;
        }
        let is_saved = self.is_verified() && leader.saved_index > leader.verified_at_index;
        let own_generation = is_saved.then_some(self.hard_state.generation);
        let (mut generations, mut is_changed) = (self.copy_generations(), false);
        for member in &mut generations.members {
            let saved_generation =
                leader.get_follower(member.node).map_or(own_generation, |follower| follower.generation);
            if saved_generation == Some(member.current) && member.confirmed < member.current {
                (member.confirmed, member.rejoining_run_id, is_changed) = (member.current, None, true);
            }
        }
        if let Role::Leader(leader) = &mut self.role {
            leader.has_unconfirmed_generation = !is_saved;
        }
        if is_changed {
            self.append_payload(Payload::Generations(Box::new(generations)));
        }
    }
}
