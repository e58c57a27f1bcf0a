//! Switches off one rule of the restart protocol by rewriting messages, so the core needs no test hooks.

use tailwater_types::{LogIndex, RaftBody, RaftMessage};

use super::{Cluster, Envelope};

/// A rule of the restart protocol that is switched off.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Weakness {
    /// Votes and acknowledgements are sent before the state that they promise is durable.
    SendBeforeSync,
    /// A rebooted node stays verified.
    TrustDiskAfterReboot,
    /// The vote of an unverified replica counts toward a quorum.
    CountUnverifiedVotes,
    /// The acknowledgement of an unverified replica counts toward a quorum.
    CountUnverifiedAcknowledgements,
    /// A replica is verified once it holds an entry of the leader's term, committed or not.
    VerifyWithoutCommit,
    /// A verification addressed to an earlier run is accepted.
    IgnoreRunId,
    /// Replicas that are known to have lost state do not say so.
    HideLostState,
    /// The vote of a verified replica counts in any generation.
    CountSupersededVotes,
    /// The acknowledgement of a verified replica counts in any generation.
    CountSupersededAcknowledgements,
    /// An unverified replica votes as intact although a later generation is confirmed.
    IgnoreConfirmedGeneration,
    /// Every claim of a clean stop succeeds.
    ClaimStopTwice,
    /// The freshness marker verifies a disk that records a clean stop.
    TrustMarkerAfterCleanStop,
    /// The operator runs `cluster trust-disk` on a disk that has lost state.
    TrustOutdatedDisk,
    /// Replicas treat a later epoch like any later term.
    IgnoreEpoch,
    /// The survivor of a forced recovery always keeps its uncommitted entries.
    KeepUncommittedEntries,
    /// It keeps only what a reachable replica knows to be committed.
    KeepOnlyKnownCommits,
    /// It takes every copy for an outdated one, and so keeps only what a majority of the logs holds.
    KeepOnlyEntriesOfMajority,
    /// It takes every copy for a current one.
    IgnoreSuccessorOfCopy,
    /// It counts entries that a replica has taken while its acknowledgements did not count.
    CountEntriesOfLostReplica,
    /// A read uses a read index request that was sent before the read began.
    ShareSentRequest,
    /// A follower accepts a read index that an earlier run has requested.
    IgnoreReadRunId,
    /// The read index request of an unverified or superseded follower confirms the leadership.
    CountEveryReadRequest,
    /// A follower's read index is the leader's commit index, even before the first entry of its term is committed.
    ReadAtCommitIndex,
    /// A commit notice commits whichever entry the follower has at its index.
    CommitNoticeUnchecked,
    /// So does the commit position in a read index response.
    CommitResponseUnchecked,
}

impl Weakness {
    /// Rewrites a message that is being sent.
    pub(super) fn rewrite_message(self, envelope: &mut Envelope, cluster: &mut Cluster) {
        let Envelope { source, destination, message: RaftMessage { term, body } } = envelope;
        match (self, body) {
            (Self::CountUnverifiedVotes, RaftBody::VoteResponse { rejoin, .. })
            | (Self::CountUnverifiedAcknowledgements, RaftBody::AppendResponse { rejoin, .. }) => {
                *rejoin = None
            }
            (Self::HideLostState, RaftBody::VoteResponse { rejoin: Some(rejoin), .. }) => {
                rejoin.is_lost = false
            }
            (
                Self::VerifyWithoutCommit,
                RaftBody::AppendResponse { index, rejected_index: None, rejoin: Some(rejoin), .. },
            ) => {
                let body = RaftBody::Verify { run_id: rejoin.run_id, index: *index };
                let message = RaftMessage { term: *term, body };
                cluster.network.push_back(Envelope { source: *destination, destination: *source, message });
                cluster.get_node_mut(*destination).replica.request_heartbeat();
            }
            (Self::ReadAtCommitIndex, RaftBody::ReadIndexResponse { index, committed, .. }) => {
                *index = committed.index.min(*index);
            }
            _ => {}
        }
    }

    /// Rewrites a message that is being delivered.
    pub(super) fn rewrite_delivery(self, envelope: &mut Envelope, cluster: &Cluster) {
        let log = cluster.get_replica(envelope.destination).get_log();
        let generations = log.get_generations();
        match (self, &mut envelope.message.body) {
            (Self::IgnoreRunId, RaftBody::Verify { run_id, .. })
            | (Self::IgnoreReadRunId, RaftBody::ReadIndexResponse { run_id, .. }) => {
                *run_id = cluster.get_node(envelope.destination).get_run_id();
            }
            (Self::CountEveryReadRequest, RaftBody::ReadIndexRequest { generation, .. }) => {
                *generation = generations.find_member(envelope.source).map(|member| member.current);
            }
            (Self::CommitNoticeUnchecked, RaftBody::CommitNotice { committed })
            | (Self::CommitResponseUnchecked, RaftBody::ReadIndexResponse { committed, .. }) => {
                committed.term = log.get_term(committed.index).unwrap_or(committed.term);
            }
            (
                Self::CountSupersededVotes | Self::CountUnverifiedVotes,
                RaftBody::VoteResponse { generation, rejoin: None, .. },
            )
            | (Self::IgnoreConfirmedGeneration, RaftBody::VoteResponse { generation, rejoin: Some(_), .. })
            | (Self::CountSupersededAcknowledgements, RaftBody::AppendResponse { generation, .. }) => {
                *generation =
                    generations.find_member(envelope.source).map_or(LogIndex::ZERO, |member| member.current);
            }
            _ => {}
        }
    }
}
