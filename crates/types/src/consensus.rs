//! Raft log entries, memberships and messages.

use std::collections::vec_deque;

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

use crate::codec::compute_checksum;
use crate::{GroupId, GroupTime, LogIndex, NodeId, RunId, StreamId, Term};

/// The index of the entry that last verified a replica; zero for a group's initial voters.
pub type Generation = LogIndex;
/// The nodes of one group.
pub type NodeList = SmallVec<[NodeId; 6]>;

/// Identifies a log entry. The ordering is Raft's "more up to date".
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LogPosition {
    /// The term of the leader that created the entry.
    pub term: Term,
    /// The entry's index.
    pub index: LogIndex,
}

/// The members of a group. A membership takes effect when its entry is appended.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Membership {
    /// The voters.
    pub voters: NodeList,
    /// During joint consensus, the previous voters, which must also form a quorum. Otherwise empty.
    pub outgoing_voters: NodeList,
    /// Replicas that receive the log and do not vote.
    pub learners: NodeList,
}

/// The generation of one member.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct MemberGeneration {
    /// The member.
    pub node: NodeId,
    /// The only generation that counts toward a quorum.
    pub current: Generation,
    /// The last generation that a disk is known to have saved. A disk of an earlier one is outdated.
    pub confirmed: Generation,
    /// The run for which `current` was started, until it is confirmed.
    pub rejoining_run_id: Option<RunId>,
}

/// The generations of a group's members. They take effect when their entry is appended.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Generations {
    /// Empty until the first rejoin, while every member has generation zero.
    pub members: Vec<MemberGeneration>,
}

impl Generations {
    /// Returns `None` if `node` has no generation, and so must rejoin.
    pub fn find_member(&self, node: NodeId) -> Option<MemberGeneration> {
        let initial = self.members.is_empty().then_some(MemberGeneration {
            node,
            current: Generation::ZERO,
            confirmed: Generation::ZERO,
            rejoining_run_id: None,
        });
        self.members.iter().copied().find(|member| member.node == node).or(initial)
    }
}

/// The content of a log entry.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Payload {
    /// An encoded state machine command, and its CRC32C. The CRC exists only in memory: decoding computes it.
    #[serde(serialize_with = "serialize_command", deserialize_with = "deserialize_command")]
    Command(Bytes, u32),
    /// Starts a term.
    Empty,
    /// Changes the membership.
    Membership(Box<Membership>),
    /// Starts or confirms generations.
    Generations(Box<Generations>),
}

impl Payload {
    /// Returns a [`Payload::Command`] with the checksum of `command`.
    #[inline]
    pub fn from_command(command: Bytes) -> Self {
        let checksum = compute_checksum(&command);
        Self::Command(command, checksum)
    }

    /// Returns whether this is a command that differs from its checksum.
    #[inline]
    pub fn is_corrupt(&self) -> bool {
        matches!(self, Self::Command(command, checksum) if compute_checksum(command) != *checksum)
    }
}

fn serialize_command<S: Serializer>(
    command: &Bytes,
    _checksum: &u32,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    command.serialize(serializer)
}

fn deserialize_command<'de, D: Deserializer<'de>>(deserializer: D) -> Result<(Bytes, u32), D::Error> {
    let command = Bytes::deserialize(deserializer)?;
    let checksum = compute_checksum(&command);
    Ok((command, checksum))
}

/// A log entry. Its index follows from its position in a log or message.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Entry {
    /// The term of the leader that created the entry.
    pub term: Term,
    /// The content.
    pub payload: Payload,
}

/// The last batch of a group commit. Run IDs are random, so it also identifies the WAL.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct WalPosition {
    /// The batch's sequence number. Zero precedes all batches.
    pub sequence: u64,
    /// The process run that wrote the batch.
    pub run_id: RunId,
}

/// Whether a replica's disk is known to hold everything that the replica ever promised.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Trust {
    /// The disk is current. Only such a replica counts toward a quorum.
    Verified,
    /// The disk may have been rolled back, as after any reboot.
    Unverified,
    /// The disk is known to be empty, corrupt or rolled back.
    Lost,
}

/// Identifies the process run of a replica that is not verified.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Rejoin {
    /// The replica's current run.
    pub run_id: RunId,
    /// Whether its trust is [`Trust::Lost`].
    pub is_lost: bool,
    /// Whether an operator has stated that its disk is current, so that it counts toward a quorum.
    pub is_trusted: bool,
}

/// The phase of an election.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum VotePhase {
    /// Asks whether the vote would be granted, without changing any term.
    PreVote,
    /// Asks for the vote.
    Vote,
}

/// A message between two replicas of one group.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RaftMessage {
    /// The sender's term; in a pre-vote request or grant, the proposed term.
    pub term: Term,
    /// The content.
    pub body: RaftBody,
}

/// A [`RaftBody::Append`] with its term, whose entries are still in the sender's log.
#[derive(Debug, Clone)]
#[expect(missing_docs, reason = "the fields are those of RaftMessage and RaftBody::Append")]
pub struct BorrowedAppend<'a> {
    pub term: Term,
    pub previous: LogPosition,
    pub entries: vec_deque::Iter<'a, Entry>,
    pub commit_index: LogIndex,
    pub replicated_index: LogIndex,
    pub round: u64,
}

impl BorrowedAppend<'_> {
    /// Clones the entries.
    pub fn into_message(self) -> RaftMessage {
        let Self { term, previous, entries, commit_index, replicated_index, round } = self;
        let entries = entries.cloned().collect();
        RaftMessage {
            term,
            body: RaftBody::Append { previous, entries, commit_index, replicated_index, round },
        }
    }

    /// Returns a value that [`crate::codec`] encodes like the [`crate::Message::Raft`] of `group` with this append.
    pub fn into_encodable(self, group: GroupId) -> impl Serialize {
        const RAFT_VARIANT_INDEX: u32 = 0;
        const APPEND_VARIANT_INDEX: u32 = 0;
        let Self { term, previous, entries, commit_index, replicated_index, round } = self;
        let body =
            (APPEND_VARIANT_INDEX, previous, commit_index, replicated_index, round, EntrySequence(entries));
        (RAFT_VARIANT_INDEX, group, term, body)
    }
}

struct EntrySequence<'a>(vec_deque::Iter<'a, Entry>);

impl Serialize for EntrySequence<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.0.clone())
    }
}

/// The content of a [`RaftMessage`].
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum RaftBody {
    /// Replicates entries. Without entries, it is the group's heartbeat.
    Append {
        /// The entry before `entries`.
        previous: LogPosition,
        /// The leader's commit index.
        commit_index: LogIndex,
        /// Every member holds the log through this index.
        replicated_index: LogIndex,
        /// Echoed in the response, to confirm leadership for reads.
        round: u64,
        /// Consecutive entries. They are last, so that compression finds the other fields in one piece.
        entries: SmallVec<[Entry; 1]>,
    },
    /// Answers an append.
    AppendResponse {
        /// If accepted, the log is durable and equal to the leader's through this index.
        /// Otherwise the leader should continue after this index.
        index: LogIndex,
        /// The `previous.index` of the append, if it was rejected.
        rejected_index: Option<LogIndex>,
        /// The append's `round`.
        round: u64,
        /// The sender's generation.
        generation: Generation,
        /// Present if the sender is not verified.
        rejoin: Option<Rejoin>,
    },
    /// Asks for a vote.
    VoteRequest {
        /// The phase.
        phase: VotePhase,
        /// The candidate's last entry.
        last: LogPosition,
        /// The candidate's run, echoed so that a grant to an earlier run is never counted.
        run_id: RunId,
    },
    /// Answers a vote request.
    VoteResponse {
        /// The request's phase.
        phase: VotePhase,
        /// Whether the vote is granted.
        is_granted: bool,
        /// The request's `run_id`.
        run_id: RunId,
        /// The sender's generation.
        generation: Generation,
        /// Present if the sender is not verified.
        rejoin: Option<Rejoin>,
        /// Whether the sender is verified, but may run on the old machine of a moved node.
        is_suspected: bool,
    },
    /// The receiver is verified once it holds the sender's entry at `index`.
    Verify {
        /// The receiver's run that asked to rejoin.
        run_id: RunId,
        /// An entry of the sender's term, and the receiver's new generation.
        index: LogIndex,
    },
    /// The leader's log no longer has the entries that the receiver needs.
    SnapshotRequired {
        /// The snapshot must include this index.
        index: LogIndex,
    },
    /// Transfers leadership: the receiver starts an election at once.
    Campaign,
    /// The leader has stepped down, so the receiver need not wait for a timeout.
    Resign,
    /// The membership in effect at `index` does not include the receiver.
    Removed {
        /// A committed index.
        index: LogIndex,
    },
    /// The sender's state machine is corrupt, so it should not lead. Its term is always zero.
    Corrupt {
        /// The sender can use a snapshot that includes this index.
        index: LogIndex,
    },
    /// Withdraws [`RaftBody::Corrupt`] or [`RaftBody::Unreadable`]. Its term is always zero.
    Repaired,
    /// Refuses a response, because the sender's log names another generation of the receiver's node.
    Superseded {
        /// The response's generation.
        generation: Generation,
        /// The run in the response's `rejoin`.
        run_id: Option<RunId>,
        /// Whether a later generation is confirmed.
        is_lost: bool,
    },
    /// Like [`RaftBody::Corrupt`], but the sender's reads have only failed, so its bytes may be intact.
    Unreadable {
        /// The sender can use a snapshot that includes this index.
        index: LogIndex,
    },
    /// Compares the replicas' state machines. Its term is always zero.
    StateCheck(StateCheckMessage),
    /// Asks the leader which index a read must observe. From [`crate::ClusterVersion::REPLICA_READS`] on.
    ReadIndexRequest {
        /// The sender's run.
        run_id: RunId,
        /// Increases within a run and an epoch.
        request_number: u64,
        /// The sender's generation, if it is verified.
        generation: Option<Generation>,
        /// What else the sender needs.
        demand: FollowerDemand,
    },
    /// Answers that request and the earlier ones of its run.
    ReadIndexResponse {
        /// The request's `run_id`.
        run_id: RunId,
        /// The request's `request_number`.
        request_number: u64,
        /// No later entry was committed when the request was sent.
        index: LogIndex,
        /// As in [`RaftBody::CommitNotice`].
        committed: LogPosition,
        /// The leader's time, at which the reads are planned.
        time: GroupTime,
    },
    /// Announces a commit that no append carries. It has no response.
    CommitNotice {
        /// The leader's last committed entry.
        committed: LogPosition,
    },
    /// Asks a follower for the subscribers of a stream. Its term is always zero. From
    /// [`crate::ClusterVersion::REPLICA_READS`] on.
    SubscriberQuery {
        /// Echoed in the response.
        query_id: u64,
        /// The stream.
        stream_id: StreamId,
    },
    /// Answers that query. Its term is always zero.
    SubscriberList {
        /// The query's `query_id`.
        query_id: u64,
        /// Each subscribed node, with its number of subscribed workers.
        subscribers: Vec<(NodeId, u32)>,
    },
}

/// What a follower's readers need from the leader, beside a read index.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FollowerDemand {
    /// Asks for a [`RaftBody::CommitNotice`] after each commit of this term, until this index is committed.
    pub notice_index: LogIndex,
    /// Whether the follower has subscribers, or is about to. TTL holds must then allow for their tails.
    pub has_subscribers: bool,
}

/// A step of the comparison of state checksums.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum StateCheckMessage {
    /// Asks for the receiver's checksum, once it has applied exactly `index`.
    Request {
        /// The term that the sender leads.
        term: Term,
        /// The last index of the sender's log.
        index: LogIndex,
    },
    /// Answers a request.
    Report {
        /// The request's term.
        term: Term,
        /// The request's index.
        index: LogIndex,
        /// The checksum of the sender's state machine at `index`.
        checksum: u64,
    },
    /// The receiver's report differs from the equal reports of a majority.
    Diverged {
        /// The report's index.
        index: LogIndex,
        /// The report's checksum.
        checksum: u64,
    },
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;
    use crate::{Message, codec};

    #[test]
    fn encode_borrowed_append_like_its_message() {
        let payloads =
            [Payload::from_command(vec![7; 300].into()), Payload::Empty, Payload::Membership(Box::default())];
        let log: VecDeque<_> =
            payloads.into_iter().map(|payload| Entry { term: Term(200), payload }).collect();
        for entry_count in 0..=log.len() {
            let append = BorrowedAppend {
                term: Term(201),
                previous: LogPosition { term: Term(199), index: LogIndex(70_000) },
                entries: log.range(..entry_count),
                commit_index: LogIndex(69_999),
                replicated_index: LogIndex(69_000),
                round: 5,
            };
            let encoded = codec::encode(&append.clone().into_encodable(GroupId(3000)));
            let expected_message = Message::Raft { group: GroupId(3000), message: append.into_message() };
            assert_eq!(codec::decode(&encoded), Ok(expected_message));
        }
    }
}
