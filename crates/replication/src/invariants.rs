//! The relations among the parts of a shard.

use crate::Shard;
use crate::group::Group;

impl Group {
    fn assert_invariants(&self) {
        self.replica.assert_invariants();
        let (id, log, applied_index) = (self.id, self.replica.get_log(), self.get_applied_index());
        let indexes =
            [log.get_base().index, applied_index, self.replica.get_commit_index(), log.get_last().index];
        assert!(
            indexes.is_sorted(),
            "group {id}: the base, applied, commit and last indexes are {indexes:?}"
        );
        assert!(
            self.is_frozen() || self.checkpoint.get_index() <= applied_index,
            "group {id}: the checkpoint at {} exceeds applied_index {applied_index}",
            self.checkpoint.get_index()
        );
        assert!(
            self.checkpoint.get_previous_index() <= self.checkpoint.get_index(),
            "group {id}: the previous checkpoint at {} follows the last one at {}",
            self.checkpoint.get_previous_index(),
            self.checkpoint.get_index()
        );
        let led_term = self.get_led_term();
        assert_eq!(
            led_term,
            self.replica.is_leader().then(|| self.replica.get_term()),
            "group {id}: led_term is outdated"
        );
        assert!(
            led_term.is_some() || !self.leader.has_clients(),
            "group {id}: a follower has a leader's requests or TTL holds"
        );
        assert!(led_term.is_none() || !self.is_frozen(), "group {id}: a leader is frozen");
        self.assert_follower_invariants();
        self.subscriptions.assert_invariants();
        self.leader.proposals.assert_invariants();
        for index in self.leader.proposals.iter().map(|proposal| proposal.index) {
            assert!(
                index > applied_index && log.get_term(index) == led_term,
                "group {id}: proposal {index} is not an unapplied entry of term {led_term:?}"
            );
        }
    }
}

impl Shard {
    /// Panics if the shard's state is inconsistent. It may be called between any two other calls, and visits
    /// all groups, requests and subscriptions. With debug assertions, the shard calls it with each heartbeat.
    pub fn assert_invariants(&self) {
        self.groups.assert_invariants();
        self.groups.iter().for_each(Group::assert_invariants);
        self.context.admission.assert_invariants();
        self.context.memory.assert_invariants(self.groups.iter().map(Group::get_unapplied_bytes).sum());
        self.wal.assert_invariants();
        self.assert_log_bytes();
        self.assert_parked_bytes();
        self.assert_subscriber_counts();
    }
}
