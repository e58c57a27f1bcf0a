//! Decides which entries a forced recovery keeps although no reachable replica knows of their commit.
//!
//! Dropping such an entry can lose an acknowledged write. Keeping it can give an index a second value, if the
//! missing voters have committed another entry there. `journal/kept-entries.md` has the cases.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tailwater_types::{LogIndex, LogPosition, Membership, NodeId, Term, Trust};

use crate::quorum::{has_any_majority, has_quorum};
use crate::replica::Role;
use crate::{Replica, get_members};

/// What [`find_kept_index_beside_suspects`] needs to know about one replica.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogEvidence {
    /// The replica's current term.
    pub term: Term,
    /// The last index that it knows to be committed.
    pub commit_index: LogIndex,
    /// The last entry of each term in the log, from `commit_index` on.
    pub term_ends: SmallVec<[LogPosition; 2]>,
    /// The last entry whose copy in this log may have counted toward a commit. Absent if the replica has lost state.
    pub last_counted: Option<LogPosition>,
    /// The replica's trust, which its owner may lower.
    pub trust: Trust,
    /// Whether the owner has evidence that the node has voted on a later disk.
    pub is_outdated: bool,
}

impl LogEvidence {
    /// Returns whether the replica is [`Trust::Lost`] although its own disk shows no loss. Only then does
    /// [`Self::is_outdated`] matter.
    pub fn is_only_suspected(&self) -> bool {
        self.trust == Trust::Lost && self.last_counted.is_some()
    }

    fn has_entry(&self, entry: LogPosition) -> bool {
        self.term_ends.iter().any(|end| end.term == entry.term && end.index >= entry.index)
    }

    fn has_counted_entry(&self, entry: LogPosition) -> bool {
        self.has_entry(entry) && Some(entry) <= self.last_counted
    }

    /// A leader has every entry that an earlier term has committed.
    fn disproves_commit(&self, entry: LogPosition) -> bool {
        !self.has_entry(entry) && self.term_ends.iter().any(|end| end.term > entry.term)
    }

    /// Returns whether nothing but a changed fingerprint or a lost claim suggests that the replica has forgotten anything.
    fn is_presumed_current(&self) -> bool {
        self.trust != Trust::Lost || (self.is_only_suspected() && !self.is_outdated)
    }
}

/// Returns the last index that the most complete reachable log, which has `membership`, keeps in a forced recovery.
/// `None` keeps the whole log. `logs` has the reachable replicas in the epoch of that log.
///
/// Each suspected replica for which `is_original` holds, such as the loser of a claim, may be current, or may have
/// forgotten acknowledgements. The survivor keeps what any combination requires.
pub fn find_kept_index_beside_suspects(
    membership: &Membership,
    logs: &[(NodeId, LogEvidence)],
    is_original: impl Fn(NodeId) -> bool,
) -> Option<LogIndex> {
    // Only the members' states matter, which bounds the count.
    let members = get_members(membership);
    let kept_indexes = (0..1_u32 << members.len()).map(|outdated_mask| {
        let mut logs = logs.to_vec();
        for (node, log) in &mut logs {
            let member_index = members.iter().position(|member| member == node);
            log.is_outdated |=
                member_index.is_some_and(|index| outdated_mask & (1 << index) != 0) && is_original(*node);
        }
        find_kept_index(membership, &logs)
    });
    kept_indexes.flatten().max()
}

/// Like [`find_kept_index_beside_suspects`], for one combination.
fn find_kept_index(membership: &Membership, logs: &[(NodeId, LogEvidence)]) -> Option<LogIndex> {
    let find_log = |node| logs.iter().find(|(id, _)| *id == node).map(|(_, log)| log);
    let is_lost = |node| find_log(node).is_none_or(|log| log.trust == Trust::Lost);
    let is_sole_voter = matches!(get_members(membership)[..], [node] if find_log(node).is_some());
    // An intact voter of each quorum would have any entry that has replaced one of the most complete log.
    if is_sole_voter || !has_any_majority(membership, is_lost) {
        return None;
    }
    let find_current_log = |node| find_log(node).filter(|log| log.is_presumed_current());
    let is_each_quorum_present = !has_any_majority(membership, |node| find_current_log(node).is_none());
    // The voters without a current log may have acknowledged anything. During a change of voters, a leader may have
    // counted only the outgoing or only the incoming ones.
    let may_be_committed = |entry| {
        has_any_majority(membership, |node| {
            find_current_log(node).is_none_or(|log| log.has_counted_entry(entry))
        })
    };
    // No leader can be elected without the entry, whatever the disks have done since. With a term between the
    // entry's and the replica's, that term's leader may have another entry at its index (figure 8 of the Raft paper).
    let is_irreplaceable = |entry: LogPosition| {
        has_quorum(membership, |node| {
            find_log(node).is_some_and(|log| log.has_counted_entry(entry) && log.term <= entry.term + 1)
        })
    };
    let logs = || logs.iter().map(|(_, log)| log);
    let commit_index = logs().map(|log| log.commit_index).max().unwrap_or_default();
    let kept_entries = logs()
        .flat_map(|log| log.term_ends.iter().copied().chain(log.last_counted))
        .filter(|&entry| entry.index > commit_index && logs().any(|log| log.has_counted_entry(entry)))
        .filter(|&entry| !logs().any(|log| log.disproves_commit(entry)))
        .filter(|&entry| is_irreplaceable(entry) || (is_each_quorum_present && may_be_committed(entry)));
    Some(kept_entries.map(|entry| entry.index).max().unwrap_or(commit_index))
}

impl Replica {
    /// Returns the replica's input to [`find_kept_index_beside_suspects`].
    pub fn collect_log_evidence(&self) -> LogEvidence {
        let mut term_ends: SmallVec<[LogPosition; 2]> = SmallVec::from_elem(self.get_commit_position(), 1);
        for entry in self.log.iter_from(self.commit_index + 1) {
            let previous = term_ends[term_ends.len() - 1];
            term_ends.truncate(term_ends.len() - usize::from(previous.term == entry.term));
            term_ends.push(LogPosition { term: entry.term, index: previous.index + 1 });
        }
        LogEvidence {
            term: self.get_term(),
            commit_index: self.commit_index,
            term_ends,
            last_counted: self.hard_state.find_last_counted(self.log.get_last()),
            trust: self.hard_state.trust,
            is_outdated: false,
        }
    }

    /// Returns whether [`LogEvidence::last_counted`] is present, so that a forced recovery may rely on the log.
    pub fn has_counted_log(&self) -> bool {
        self.hard_state.find_last_counted(self.log.get_last()).is_some()
    }

    /// If the replica leads, records before it steps down that it has not committed its remaining proposals.
    pub(crate) fn exclude_uncommitted_proposals(&mut self) {
        let Role::Leader(leader) = &self.role else { return };
        let index = self.commit_index.max(leader.first_index - 1);
        if index < self.log.get_last().index && self.counts_toward_quorum() {
            let term = self.log.get_term(index).expect("index is from commit_index through the last entry");
            self.update_hard_state(|hard_state| hard_state.vote_floor = LogPosition { term, index });
        }
    }

    /// Lowers the trust to `trust`, without evidence that the log lacks anything.
    pub(crate) fn suspect_disk(&mut self, trust: Trust) {
        let last = self.log.get_last();
        self.update_hard_state(|hard_state| hard_state.suspect_disk(trust, last));
    }

    /// Resets `vote_floor` if the replica's acknowledgements count.
    #[inline]
    pub(crate) fn count_whole_log(&mut self) {
        if self.hard_state.vote_floor.index != LogIndex::ZERO && self.counts_toward_quorum() {
            self.update_hard_state(|hard_state| hard_state.vote_floor = LogPosition::default());
        }
    }

    /// Returns whether `vote_floor` is an entry of the log at or after `index`.
    pub(crate) fn has_vote_floor_from(&self, index: LogIndex) -> bool {
        let floor = self.hard_state.vote_floor;
        floor.index >= index && self.log.get_term(floor.index) == Some(floor.term)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns a copy in `term` that knows only index 1 to be committed. `term_ends` has terms and indexes.
    fn build_copy(term: u64, term_ends: &[(u64, u64)]) -> LogEvidence {
        let term_ends = [(1, 1)].iter().chain(term_ends);
        let term_ends: SmallVec<_> = term_ends
            .map(|&(term, index)| LogPosition { term: Term(term), index: LogIndex(index) })
            .collect();
        LogEvidence {
            term: Term(term),
            commit_index: LogIndex(1),
            last_counted: term_ends.last().copied(),
            term_ends,
            trust: Trust::Lost,
            is_outdated: false,
        }
    }

    fn find_index_of_three_voters(logs: &[LogEvidence], is_outdated: bool) -> u64 {
        let membership = Membership { voters: [0, 1, 2].map(NodeId)[..].into(), ..Membership::default() };
        let logs = logs.iter().map(|log| LogEvidence { is_outdated, ..log.clone() });
        find_kept_index(&membership, &(0..).map(NodeId).zip(logs).collect::<Vec<_>>()).unwrap().0
    }

    #[test]
    fn keep_what_majority_of_outdated_logs_holds_unless_term_lies_between() {
        for (term, expected_index) in [(2, 4), (3, 4), (4, 1)] {
            let logs = [build_copy(term, &[(2, 5)]), build_copy(term, &[(2, 4)])];
            assert_eq!(find_index_of_three_voters(&logs, true), expected_index);
            assert_eq!(find_index_of_three_voters(&logs, false), 5);
        }
    }

    /// Figure 8 of the Raft paper: the leader of term 3 can still replace the entry that a majority holds.
    #[test]
    fn cut_entry_of_majority_that_later_leader_lacks() {
        let logs = [build_copy(4, &[(2, 2), (4, 3)]), build_copy(4, &[(2, 2)]), build_copy(3, &[(3, 2)])];
        assert_eq!(find_index_of_three_voters(&logs, false), 1);
    }
}
