//! The relations among the parts of a replica.

use crate::Replica;
use crate::replica::Role;

impl Replica {
    /// Panics if the replica's state is inconsistent. It may be called between any two other calls, and visits
    /// all retained entries.
    pub fn assert_invariants(&self) {
        self.log.assert_invariants();
        let (base, last, term) = (self.log.get_base(), self.log.get_last(), self.get_term());
        assert!(
            (base.index..=last.index).contains(&self.commit_index),
            "commit_index {} is outside the log from {base:?} through {last:?}",
            self.commit_index
        );
        assert!(last.term <= term, "the last entry {last:?} is from after term {term}");
        assert!(
            self.first_unsaved_index.is_none_or(|index| base.index < index && index <= last.index),
            "first_unsaved_index {:?} is outside the log from {base:?} through {last:?}",
            self.first_unsaved_index
        );
        if let Some(removed_at) = self.hard_state.removed_at {
            assert!(
                last == Default::default() && !self.is_verified(),
                "the tombstone from index {removed_at} has the last entry {last:?} and trust {:?}",
                self.hard_state.trust
            );
        }
        if let Role::Leader(leader) = &self.role {
            assert!(self.hard_state.has_voted, "the leader of term {term} has not spent its vote");
            assert!(
                self.log.get_term(leader.first_index.max(base.index)) == Some(term),
                "first_index {} is no entry of the leader's term {term}",
                leader.first_index
            );
            let mut expected_followers = crate::get_members(self.log.get_membership());
            expected_followers.retain(|node| *node != self.node);
            leader.assert_invariants(&expected_followers, last.index);
        }
    }
}
