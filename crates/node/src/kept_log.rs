//! The entries that a forced recovery has kept, and may have served.
//!
//! If its survivor fails before another replica has copied it, the next recovery starts from the fenced replicas,
//! which may have other entries at those indexes.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tailwater_raft::{LogEvidence, get_epoch};
use tailwater_types::{GroupId, LogIndex, LogPosition, NodeId, Term};

/// The log of each group of one recovery.
pub(crate) type KeptLogs = BTreeMap<GroupId, KeptLog>;

/// The part of a survivor's log that its recovery keeps.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct KeptLog {
    /// The last kept entry of each term, from the survivor's commit index on.
    pub term_ends: Vec<LogPosition>,
    /// The highest term of the replicas that the recovery has reached.
    pub last_term: Term,
    /// The term and the last entry of each of those replicas that it has presumed to be current.
    pub current_replicas: BTreeMap<NodeId, (Term, LogPosition)>,
}

fn get_last_entry(log: &LogEvidence) -> LogPosition {
    log.term_ends.last().copied().unwrap_or_default()
}

impl KeptLog {
    /// `kept_index` is the plan's `committed_index`. `logs` has all reachable replicas of the group.
    pub(crate) fn new(
        survivor: &LogEvidence,
        kept_index: Option<LogIndex>,
        logs: &[(NodeId, &LogEvidence)],
    ) -> Self {
        let current_logs = logs.iter().filter(|(_, log)| log.last_counted.is_some() && !log.is_outdated);
        let last_index = kept_index.unwrap_or(LogIndex::MAX).max(survivor.commit_index);
        let term_count = survivor.term_ends.partition_point(|end| end.index < last_index) + 1;
        let term_ends = survivor.term_ends.iter().take(term_count);
        Self {
            term_ends: term_ends
                .map(|end| LogPosition { index: end.index.min(last_index), ..*end })
                .collect(),
            last_term: logs.iter().map(|(_, log)| log.term).fold(survivor.term, Term::max),
            current_replicas: current_logs
                .map(|(node, log)| (*node, (log.term, get_last_entry(log))))
                .collect(),
        }
    }

    /// Returns whether `log` has all that this recovery found on `node`. The recovery ended that directory's part in the
    /// epoch, so its later positions do not show that `log` lacks anything.
    pub(crate) fn shows_current(&self, node: NodeId, log: &LogEvidence) -> bool {
        self.current_replicas.get(&node).is_some_and(|&(term, last_entry)| {
            get_epoch(log.term) == get_epoch(term) && log.term >= term && get_last_entry(log) >= last_entry
        })
    }

    /// Returns the index after which the log of `survivor` may conflict with this one.
    ///
    /// Returns `None` if it continues this log, or if one of `logs` has committed an entry that this log lacks. That
    /// entry either follows this log, or shows that the group has continued without it, as after a drill.
    ///
    /// An entry of a term above `last_term` shows that too. An entry that can be replaced is kept only beside a replica
    /// of each quorum, and the latest directory of one of those has voted in each term that had a leader.
    pub(crate) fn find_shared_index<'a>(
        &self,
        survivor: &LogEvidence,
        mut logs: impl Iterator<Item = &'a LogEvidence>,
    ) -> Option<LogIndex> {
        let (first, last) = (self.term_ends.first()?, self.term_ends.last()?);
        let find_shared_end = |entry: &LogPosition| {
            self.term_ends.iter().find(|end| end.term == entry.term).map(|end| end.index.min(entry.index))
        };
        let has_other_commit = logs.any(|log| {
            let commit = LogPosition { term: log.term_ends[0].term, index: log.commit_index };
            commit.term >= first.term && find_shared_end(&commit) != Some(commit.index)
        });
        let shared_index = survivor.term_ends.iter().filter_map(find_shared_end).max().unwrap_or_default();
        let survivor_term = survivor.term_ends.last()?.term;
        let has_continued = has_other_commit || survivor_term > self.last_term;
        (get_epoch(last.term) == get_epoch(survivor_term) && !has_continued && shared_index < last.index)
            .then_some(shared_index)
    }
}

#[cfg(test)]
mod tests {
    use tailwater_types::Trust;

    use super::*;

    /// `term_ends` has terms and indexes.
    fn build_evidence(commit_index: u64, term_ends: &[(u64, u64)]) -> LogEvidence {
        let build_position = |&(term, index)| LogPosition { term: Term(term), index: LogIndex(index) };
        LogEvidence {
            term: Term(9),
            commit_index: LogIndex(commit_index),
            term_ends: term_ends.iter().map(build_position).collect(),
            last_counted: None,
            trust: Trust::Lost,
            is_outdated: false,
        }
    }

    #[test]
    fn find_shared_index_only_of_log_that_may_conflict() {
        let survivor = LogEvidence { term: Term(6), ..build_evidence(3, &[(2, 5), (4, 9), (6, 10)]) };
        let voter = LogEvidence { term: Term(7), ..build_evidence(3, &[(2, 5)]) };
        let kept_log = KeptLog::new(&survivor, Some(LogIndex(7)), &[(NodeId(2), &voter)]);
        for (commit_index, term_ends, expected_index) in [
            (3, &[(2, 5), (4, 7), (5, 9)][..], None),
            (3, &[(2, 5), (4, 6), (5, 9)], Some(6)),
            (3, &[(2, 8)], Some(5)),
            (1, &[(1, 4)], Some(0)),
            // The group has committed other entries.
            (6, &[(2, 8)], None),
            (6, &[(3, 8)], None),
            // A replica that the recovery has reached has voted in term 7, and none in term 8.
            (3, &[(2, 5), (7, 9)], Some(5)),
            (3, &[(2, 5), (8, 9)], None),
        ] {
            let log = build_evidence(commit_index, term_ends);
            let shared_index = kept_log.find_shared_index(&log, [&log].into_iter());
            assert_eq!(shared_index, expected_index.map(LogIndex), "{log:?}");
        }
    }

    #[test]
    fn show_only_replica_as_current_that_has_lost_nothing_since() {
        let log = LogEvidence { last_counted: Some(LogPosition::default()), ..build_evidence(3, &[(2, 5)]) };
        let outdated_log = LogEvidence { is_outdated: true, ..log.clone() };
        let kept_log = KeptLog::new(&log, None, &[(NodeId(1), &log), (NodeId(2), &outdated_log)]);
        for (node, term, last_index, is_current) in [
            (1, 9, 5, true),
            (1, 10, 6, true),
            (1, 8, 5, false),
            (1, 9, 4, false),
            (1, 1 << 32, 5, false),
            (2, 9, 5, false),
        ] {
            let log = LogEvidence { term: Term(term), ..build_evidence(3, &[(2, last_index)]) };
            assert_eq!(kept_log.shows_current(NodeId(node), &log), is_current, "node {node}: {log:?}");
        }
    }

    #[test]
    fn ignore_log_of_later_epoch() {
        let kept_log = KeptLog::new(&build_evidence(7, &[(1 << 32, 8)]), None, &[]);
        let log = build_evidence(3, &[(2, 5)]);
        assert_eq!(kept_log.find_shared_index(&log, [&log].into_iter()), None);
    }
}
