//! Forced recovery: an operator makes one replica the only voter of a group that has lost its quorum.
//!
//! It may discard committed entries, so other replicas' logs can conflict with the survivor's below
//! their commit index. The upper 32 bits of a term are therefore its *epoch*, which only a forced
//! recovery increases. A replica takes part in a later epoch only after a snapshot of that epoch has replaced it.
//! Until then it is fenced, and keeps its state for another recovery.

use tailwater_types::{
    Bytes, Generation, LogIndex, LogPosition, Membership, NodeId, Payload, RaftBody, RaftMessage, Term, Trust,
};

use crate::replica::Role;
use crate::{Environment, Replica, SavedReplica};

const EPOCH_SHIFT: u32 = 32;

/// Returns the epoch of `term`.
pub fn get_epoch(term: Term) -> u32 {
    (term.0 >> EPOCH_SHIFT) as u32
}

/// What a replica's owner does with a message before [`Replica::receive_message`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum EpochCheck {
    /// Pass it on.
    Accept,
    /// Drop it.
    Ignore,
    /// Drop it and call [`Replica::fence`]. The sender knows of a later epoch but may lack its log.
    Fence,
    /// Call [`Replica::request_replacement`]. The sender leads a later epoch.
    Replace,
    /// Call [`Replica::erase`]. The replica has no state, or several voters hold the log of a later epoch.
    Erase,
}

impl Replica {
    /// Makes this replica the only voter, in the first term of `epoch`, with `commands` as its last entries.
    ///
    /// Given `kept_index`, it first drops the entries after both that and its own commit index.
    pub fn force_recovery(&mut self, epoch: u32, kept_index: Option<LogIndex>, commands: &[Bytes]) {
        assert!(epoch > get_epoch(self.get_term()), "epoch {epoch} is not after term {}", self.get_term());
        self.adopt_term(Term(u64::from(epoch) << EPOCH_SHIFT));
        self.update_hard_state(|hard_state| {
            (hard_state.trust, hard_state.has_voted, hard_state.generation) =
                (Trust::Verified, true, Generation::ZERO);
            (hard_state.removed_at, hard_state.vote_floor) = (None, LogPosition::default());
        });
        let last_kept_index = kept_index.map(|index| index.max(self.commit_index));
        if let Some(index) = last_kept_index.filter(|&index| index < self.log.get_last().index) {
            self.log.truncate_after(index);
        }
        self.is_trusted = false;
        self.append_payload(Payload::Generations(Box::default()));
        let membership = Membership { voters: [self.node][..].into(), ..Membership::default() };
        self.append_payload(Payload::Membership(Box::new(membership)));
        for command in commands {
            self.append_payload(Payload::from_command(command.clone()));
        }
    }

    /// Returns the last entry that is known to be committed.
    pub fn get_commit_position(&self) -> LogPosition {
        let term = self.log.get_term(self.commit_index).expect("commit_index is within the log");
        LogPosition { term, index: self.commit_index }
    }

    /// Takes over the [`Self::get_commit_position`] of an earlier run or of the leader, if the log holds that entry.
    pub fn restore_commit_position(&mut self, position: LogPosition) {
        if self.log.get_term(position.index) == Some(position.term) {
            self.commit_index = self.commit_index.max(position.index);
        }
    }

    /// Compares the epochs of `message` and of this replica.
    #[inline]
    pub fn check_epoch(&self, message: &RaftMessage) -> EpochCheck {
        let (epoch, own_epoch) = (get_epoch(message.term), get_epoch(self.get_term()));
        if epoch == own_epoch {
            return EpochCheck::Accept;
        }
        let is_tombstone = self.hard_state.removed_at.is_some();
        let is_empty = self.log.get_last().index == LogIndex::ZERO && !is_tombstone;
        match &message.body {
            // Terms protect against all other messages of earlier epochs.
            RaftBody::Removed { .. } if epoch < own_epoch => EpochCheck::Ignore,
            _ if epoch < own_epoch || is_empty => EpochCheck::Accept,
            RaftBody::Append { .. } if is_tombstone => EpochCheck::Erase,
            RaftBody::Append { .. } | RaftBody::SnapshotRequired { .. } => EpochCheck::Replace,
            // See `awaits_other_voters`.
            RaftBody::Removed { .. } => EpochCheck::Erase,
            // This node became a voter of that epoch on a later disk, and a unanimous election needs its vote.
            RaftBody::VoteRequest { last, .. } if get_epoch(last.term) == epoch => EpochCheck::Erase,
            _ => EpochCheck::Fence,
        }
    }

    /// Keeps the log, but stops counting toward a quorum, so that the old voters cannot elect a leader.
    pub fn fence(&mut self) {
        self.role = Role::Follower { leader: None };
        if self.hard_state.trust != Trust::Lost {
            self.suspect_disk(Trust::Lost);
        }
    }

    /// Fences the replica, and rejects an append as an empty one would, so that `leader` offers a snapshot.
    /// Returns whether `message` is that offer. The owner then fetches a full snapshot for [`Self::replace_epoch`].
    pub fn request_replacement(
        &mut self,
        leader: NodeId,
        message: &RaftMessage,
        environment: &mut impl Environment,
    ) -> bool {
        self.fence();
        let RaftBody::Append { previous, round, .. } = message.body else { return true };
        let mut empty_replica = Self::open(self.node, self.run_id, SavedReplica::create_empty());
        empty_replica.hard_state.term = message.term;
        empty_replica.reject_append(leader, previous.index, round, environment);
        false
    }

    /// Like [`Self::restore_snapshot`], for a full snapshot of a later epoch. It must have applied an entry of that
    /// epoch, and so everything that the recovery has kept.
    pub fn replace_epoch(&mut self, source: SavedReplica) -> bool {
        let epoch = get_epoch(source.hard_state.term);
        if epoch <= get_epoch(self.get_term()) || get_epoch(source.applied.term) < epoch || self.is_leader() {
            return false;
        }
        self.erase(source.hard_state.term);
        self.restore_snapshot(source)
    }

    /// Returns the first entry of the replica's epoch, if the log still begins in an earlier one.
    pub fn find_epoch_start(&self) -> Option<LogIndex> {
        let (base, epoch) = (self.log.get_base(), get_epoch(self.get_term()));
        let mut entries = (get_epoch(base.term) < epoch).then(|| self.log.iter_from(base.index + 1))?;
        Some(base.index + 1 + entries.position(|entry| get_epoch(entry.term) == epoch)? as u64)
    }

    /// Returns whether the survivor of a recovery is still the only voter, so that no other replica may be removed.
    pub(crate) fn awaits_other_voters(&self, environment: &impl Environment) -> bool {
        get_epoch(self.get_term()) > 0
            && self.log.get_membership().voters.len() == 1
            && environment.expects_several_voters()
    }

    /// Makes this an empty replica in the epoch of `term`.
    ///
    /// The owner must then durably discard its state machine together with [`Replica::build_saved_state`].
    pub fn erase(&mut self, term: Term) {
        let mut saved = SavedReplica::create_empty();
        saved.hard_state.term = Term(term.0 >> EPOCH_SHIFT << EPOCH_SHIFT);
        *self = Self::open(self.node, self.run_id, saved);
    }
}
