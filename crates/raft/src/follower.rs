//! Following a leader: appending its entries and restoring a snapshot.

use smallvec::SmallVec;
use tailwater_types::{Entry, LogIndex, LogPosition, NodeId, RaftBody};

use crate::replica::Role;
use crate::{Environment, Log, Replica, SavedReplica};

impl Replica {
    pub(crate) fn handle_append(
        &mut self,
        leader: NodeId,
        previous: LogPosition,
        entries: SmallVec<[Entry; 1]>,
        leader_commit_index: LogIndex,
        round: u64,
        environment: &mut impl Environment,
    ) {
        // Committed entries equal the leader's, so they need no comparison.
        if previous.index > self.commit_index && self.log.get_term(previous.index) != Some(previous.term) {
            return self.reject_append(leader, previous.index, round, environment);
        }
        let mut index = previous.index;
        for entry in entries {
            index += 1;
            if index <= self.log.get_last().index {
                if index <= self.commit_index || self.log.get_term(index) == Some(entry.term) {
                    continue;
                }
                let is_floor_replaced = self.has_vote_floor_from(index);
                self.log.truncate_after(index - 1);
                if is_floor_replaced {
                    let last = self.log.get_last();
                    self.update_hard_state(|hard_state| hard_state.vote_floor = last);
                }
            }
            self.push_entry(entry);
        }
        self.commit_index = self.commit_index.max(leader_commit_index.min(index));
        let index = index.max(self.commit_index);
        self.send(leader, self.build_append_response(index, None, round), environment);
    }

    fn build_append_response(
        &self,
        index: LogIndex,
        rejected_index: Option<LogIndex>,
        round: u64,
    ) -> RaftBody {
        let (generation, rejoin) = (self.hard_state.generation, self.get_rejoin());
        RaftBody::AppendResponse { index, rejected_index, round, generation, rejoin }
    }

    pub(crate) fn reject_append(
        &self,
        leader: NodeId,
        rejected_index: LogIndex,
        round: u64,
        environment: &mut impl Environment,
    ) {
        // After a conflict, resending the short uncommitted suffix is cheaper than searching it.
        let last_index = self.log.get_last().index;
        let index = if rejected_index > last_index { last_index } else { self.commit_index };
        self.send(leader, self.build_append_response(index, Some(rejected_index), round), environment);
    }

    /// Acknowledges the committed entries unasked, so that the leader continues at once after a snapshot.
    pub fn acknowledge_commit_index(&self, environment: &mut impl Environment) {
        if let Role::Follower { leader: Some(leader) } = self.role {
            self.send(leader, self.build_append_response(self.commit_index, None, 0), environment);
        }
    }

    /// Moves to another replica's applied state, unless this replica has committed as much.
    ///
    /// If it returns true, the owner must durably replace its state machine and [`Replica::build_saved_state`]
    /// together before it calls the replica again.
    pub fn restore_snapshot(&mut self, source: SavedReplica) -> bool {
        let position = source.applied;
        if position.index <= self.commit_index || self.is_leader() || self.hard_state.removed_at.is_some() {
            return false;
        }
        // A later term than the entry's may have committed it, and earlier leaders may lack it.
        if source.hard_state.term > self.get_term() {
            self.adopt_term(source.hard_state.term);
        }
        let mut log = Log::new(position, source.membership, source.generations);
        // Acknowledged entries after the snapshot may be committed, so a matching suffix must stay.
        if self.log.get_term(position.index) == Some(position.term) {
            self.log.iter_from(position.index + 1).for_each(|entry| log.push_entry(entry.clone()));
        } else if self.has_vote_floor_from(self.commit_index + 1) {
            self.hard_state.vote_floor = position;
        }
        self.log = log;
        self.commit_index = position.index;
        self.role = Role::Follower { leader: self.get_leader() };
        (self.first_unsaved_index, self.is_hard_state_unsaved) = (None, false);
        true
    }
}
