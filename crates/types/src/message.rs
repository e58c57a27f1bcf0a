//! Messages between workers, on the same node or on different nodes.
//!
//! Messages from one worker to one worker arrive in order, with two exceptions. [Urgent](Message::is_urgent) messages overtake
//! all others, and so do relayed or forwarded pings and pongs. And a large Raft message, write, push, reply or snapshot message can be
//! overtaken, except by a Raft message of its group, a write to its stream, a push or [`Message::SubscriptionsLost`] of
//! its group, a reply to its attempt, or a snapshot message, respectively.
//!
//! Whenever some may have been lost, the transport reports a link reset for the sending node to every worker of the
//! receiving node. A relay or forwarder can lose the messages of the first exception without one.

use std::num::NonZeroU64;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Answer, BorrowedAppend, GroupId, LogIndex, NodeId, NodeList, Outcome, Query, RaftMessage, ReadRequest,
    ReadResult, RequestContext, RunId, StreamCommand, StreamId, TailEvent, Term, UnixMillis, WorkerIndex,
    WorkerSet,
};

/// A router's request to a group's leader, or to one of its replicas.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// Changes a stream.
    Write(StreamCommand),
    /// Reads a stream.
    Read(ReadRequest),
    /// Reads the group's metadata.
    Query(Box<Query>),
    /// Like [`Self::Read`], but any replica may serve it, so [`Reply::Read`] does not show that its sender leads. From
    /// [`crate::ClusterVersion::REPLICA_READS`] on.
    ReplicaRead(ReadRequest),
}

/// Why a leader did not execute an attempt. The attempt has had no effect and never will.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Unavailability {
    /// The hot-storage budget is exhausted.
    HotBudgetExhausted,
    /// A memory or queue limit of the node is reached.
    Overloaded,
    /// The bytes or the receipt are in storage that cannot be read now.
    StorageUnavailable,
    /// The stored bytes failed verification.
    StorageCorrupt,
    /// Like `Overloaded`, for a limit that does not affect the other groups' writes.
    GroupOverloaded,
    /// Another copy of the cluster has superseded this one in the bucket.
    ClusterSuperseded,
    /// The read would wait too long for its turn at the object store.
    ColdReadsOverloaded,
}

/// What a leader tells a router with each applied write.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaderFeedback {
    /// How many small writes the router may have unanswered at this node.
    pub credit: u16,
    /// From the write's proposal to its application.
    pub commit_microseconds: u32,
}

impl LeaderFeedback {
    /// The credit of a congested leader.
    pub const MIN_CREDIT: u16 = 16;
    /// The credit of a leader without a queue.
    pub const MAX_CREDIT: u16 = 4096;
}

impl Default for LeaderFeedback {
    fn default() -> Self {
        Self { credit: Self::MAX_CREDIT, commit_microseconds: 0 }
    }
}

/// The answer to one attempt of a [`Request`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    /// The write was committed and applied.
    Applied {
        /// What it did.
        outcome: Outcome,
        /// Its log index.
        index: LogIndex,
        /// The leader's flow control and timing.
        feedback: LeaderFeedback,
    },
    /// The read's result.
    Read(ReadResult),
    /// The attempt has had no effect and never will, because this node does not lead the group.
    NotLeader {
        /// The leader that this node follows.
        leader: Option<NodeId>,
        /// This node's term in the group; zero without a replica.
        term: Term,
        /// The group's voters as this node knows them; empty without a replica.
        voters: NodeList,
    },
    /// The leader lost leadership after it had proposed the write, which may still commit.
    Unknown,
    /// See [`Unavailability`].
    Refused(Unavailability),
    /// The query's result.
    Answer(Box<Answer>),
    /// The append waits for its producer's previous one. Another reply follows.
    Parked,
    /// The request still waits for storage, so its attempt should not be repeated yet. Another reply follows.
    Loading,
    /// The read's page is in the object store. Another reply follows.
    ColdPage {
        /// The greatest size that the page can have.
        page_bytes: u32,
    },
    /// The answer to a [`Message::OfferWrite`] for this group: the router sends the write under the same request ID, or
    /// else a [`Message::Cancel`].
    Granted(GroupId),
    /// The follower has not served a [`Request::ReplicaRead`], and has not subscribed its router, which repeats it at the leader.
    UseLeader(UseLeaderCause),
}

/// Why a follower does not serve a read.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum UseLeaderCause {
    /// This read needs the leader, as for a proposal. Other reads of the group may not.
    Request,
    /// The replica serves no reads now, as when it lags or hears no leader.
    Replica,
}

/// How well a node can lead. Leadership moves only to a fitter node, or to a fit preferred leader.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Fitness {
    /// It cannot do all of a leader's work, as during shutdown or with a stalled disk.
    Unfit,
    /// It is slow or catching up.
    Degraded,
    /// It works at normal speed.
    #[default]
    Fit,
}

/// How late a node acknowledges entries, relative to comparable nodes.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Slowness {
    /// Not much later.
    #[default]
    None,
    /// So late that the others would serve its clients better.
    Moderate,
    /// Many times later.
    Severe,
}

/// Retransmissions for each write to a connection, in thousandths.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LossRate(pub u8);

impl LossRate {
    /// Clamps `ratio` to the range from 0 to 0.255.
    pub fn from_ratio(ratio: f64) -> Self {
        Self((ratio * 1000.0) as u8)
    }

    /// Returns the retransmissions for each write.
    pub fn get_ratio(self) -> f64 {
        f64::from(self.0) / 1000.0
    }
}

/// A lower bound of the receiver's [`Heartbeat::uptime_ms`] when a heartbeat was sent, which limits that heartbeat's delay.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct UptimeEcho {
    /// The receiver's process run.
    pub run_id: RunId,
    /// The uptime in the receiver's last heartbeat, plus the time since its arrival.
    pub uptime_ms: NonZeroU64,
}

/// A shard's periodic report to each node that it shares a group with.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heartbeat {
    /// The sender's process run.
    pub run_id: RunId,
    /// The sending worker.
    pub worker: WorkerIndex,
    /// The sender's number of workers.
    pub worker_count: u8,
    /// The sender's wall clock.
    pub wall_time: UnixMillis,
    /// The sender's monotonic clock, which all its workers share.
    pub uptime_ms: u64,
    /// Absent unless the sender gets the receiver's heartbeats.
    pub echo: Option<UptimeEcho>,
    /// Whether a WAL sync is overdue.
    pub is_disk_stalled: bool,
    /// Whether the hot-storage budget is exhausted.
    pub is_full: bool,
    /// For each voter of the sender that is not verified, or lacks committed entries beside a full voter, the bit at its
    /// group's ID modulo 61. Reported only while one of its peers is full.
    pub unverified_group_mask: u64,
    /// The sender's fitness.
    pub fitness: Fitness,
    /// Which groups the sender accepts while it is fit.
    pub leader_capacity: crate::LeaderCapacity,
    /// The sender's recent wait for its disk.
    pub disk_delay_ms: u32,
    /// The sender's longest read of a hot file in the last minutes, unless a fast one has followed.
    pub hot_read_delay_ms: u16,
    /// How the receiver compares with the sender's other followers, if known.
    pub receiver_slowness: Option<Slowness>,
    /// The loss on the sender's connection to the receiver.
    pub loss_rate: LossRate,
    /// Whether the sender gets the receiver's messages. It does not during a one-way partition.
    pub is_receiving: bool,
    /// Whether the sender knows no other clock, so that a receiver that shares no group with it must reply.
    pub needs_clock: bool,
    /// The sender's `streams.retention`.
    pub retention_ms: u64,
    /// Identifies the sender's executable.
    pub binary_id: u32,
    /// When release 0.1 last wrote to the sender's directory.
    pub legacy_stop_time: Option<UnixMillis>,
    /// How long input has waited for the sender's workers without groups, which no acknowledgement shows.
    pub client_delay_ms: u16,
    /// Whether the disk has no space for deletions and evictions.
    pub is_disk_exhausted: bool,
    /// How full the hot-storage budget is. A leader refuses its largest streams for that.
    pub hot_usage: crate::HotUsage,
}

/// Identifies one attempt of a request among those of its node.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct AttemptId {
    /// The request's `group`.
    pub group: GroupId,
    /// The request's `worker`.
    pub worker: WorkerIndex,
    /// The request's `request_id`.
    pub request_id: u64,
}

/// Begins an attempt of a large write, without its bytes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteOffer {
    /// The attempt.
    pub attempt: AttemptId,
    /// The write's size.
    pub byte_count: u32,
}

// A message is moved about eight times on its way. A larger one is moved by calls of `memcpy`.
const _: () = assert!(size_of::<Message>() <= 120);

/// A message between workers.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    /// To the shard that owns `group`.
    Raft {
        /// The group.
        group: GroupId,
        /// The content.
        message: RaftMessage,
    },
    /// To the shard that owns `group`.
    Request {
        /// The group.
        group: GroupId,
        /// The sending worker.
        worker: WorkerIndex,
        /// Identifies the attempt. Never reused by the worker, also across restarts.
        request_id: u64,
        /// The deadline, the client and the class.
        context: RequestContext,
        /// The content.
        request: Box<Request>,
    },
    /// To the router of `worker`.
    Reply {
        /// The request's `worker`.
        worker: WorkerIndex,
        /// The request's `request_id`.
        request_id: u64,
        /// The content.
        reply: Box<Reply>,
    },
    /// To the routers of `workers`: one message for each subscribed node.
    Push {
        /// The subscribed workers.
        workers: WorkerSet,
        /// The stream's group.
        group: GroupId,
        /// The stream.
        stream_id: StreamId,
        /// The change.
        event: TailEvent,
    },
    /// To the shard that owns `group`.
    Unsubscribe {
        /// The stream's group.
        group: GroupId,
        /// The sending worker.
        worker: WorkerIndex,
        /// The stream.
        stream_id: StreamId,
        /// The worker's later requests have greater IDs. They can arrive before this message.
        last_request_id: u64,
    },
    /// To every router: the sender has dropped all of the receiving node's subscriptions in `group`.
    SubscriptionsLost {
        /// The group.
        group: GroupId,
    },
    /// To the shard with the same index if both nodes have the same worker count; else to every shard.
    Heartbeat(#[serde(with = "crate::extensible")] Box<Heartbeat>),
    /// A router's liveness probe. Whichever worker receives it answers.
    Ping {
        /// The sending worker.
        worker: WorkerIndex,
    },
    /// To the router of `worker`.
    Pong {
        /// The ping's `worker`.
        worker: WorkerIndex,
        /// The answering node's process run.
        run_id: RunId,
    },
    /// To the node's snapshot service, which defines the encoding.
    Snapshot(Bytes),
    /// To the node's control service, which defines the encoding.
    Control(Bytes),
    /// To the relay of worker `worker` modulo the receiver's worker count, which defines the encoding.
    Relay {
        /// The worker whose path is probed or relayed.
        worker: WorkerIndex,
        /// The content.
        payload: Bytes,
    },
    /// To the shard that owns `group`: requests that would restart timers are unanswered, or were refused.
    DelayedRequests {
        /// The group.
        group: GroupId,
        /// Whether those requests would also restart a writer timeout.
        is_write: bool,
        /// Their streams. Empty if they are unknown, or too many to list.
        names: Vec<crate::StreamName>,
    },
    /// To the forwarding of the worker that it names.
    Forwarded(crate::ForwardedMessage),
    /// To the shard that owns the attempt's group: the router no longer waits for the reply to this read or query,
    /// or will not use its grant.
    Cancel(#[serde(with = "crate::extensible")] AttemptId),
    /// To all shards, each of which answers. From [`crate::ClusterVersion::RELEASE_0_4`] on.
    DelayProbe(#[serde(with = "crate::extensible")] DelayProbe),
    /// To the shard that has sent the probe. It follows the earlier [`Message::DelayedRequests`] of its worker.
    DelayProbeAnswer(#[serde(with = "crate::extensible")] DelayProbeAnswer),
    /// To the shard that owns the attempt's group, which answers it like a request, or with [`Reply::Granted`]. From
    /// [`crate::ClusterVersion::RELEASE_0_4`] on.
    OfferWrite(#[serde(with = "crate::extensible")] WriteOffer),
    /// To every router of a replica's own node, and of the nodes that have lost their subscriptions to it.
    LeaderHint(#[serde(with = "crate::extensible")] LeaderHint),
    /// To all shards with groups: the sender's answers to probes have an [`DelayProbeAnswer::unnamed_wait_ms`]. From
    /// [`crate::ClusterVersion::RELEASE_0_4_REPAIRS`] on.
    UnnamedWait(#[serde(with = "crate::extensible")] ()),
    /// To all shards with groups: this run of the sender serves no more clients, so timers need not wait for its answers.
    /// From [`crate::ClusterVersion::RELEASE_0_4_REPAIRS`] on.
    StopNotice(#[serde(with = "crate::extensible")] StopNotice),
    /// To the shard that owns the group. Unlike repeated [`Message::DelayedRequests`], it outlasts the sender's process. From
    /// [`crate::ClusterVersion::RELEASE_0_4_REPAIRS`] on.
    AwaitedRetries(#[serde(with = "crate::extensible")] AwaitedRetries),
}

/// Names the leader of a group, or the candidate that is about to win. A wrong hint costs only a redirection.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaderHint {
    /// The group.
    pub group: GroupId,
    /// The leader or candidate.
    pub leader: NodeId,
    /// Its term.
    pub term: Term,
}

/// Names streams whose clients were told to retry later.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct AwaitedRetries {
    /// The streams' group.
    pub group: GroupId,
    /// Whether the retries would also restart a writer timeout.
    pub is_write: bool,
    /// For how long the receiver treats them as reported in [`Message::DelayedRequests`].
    pub delay_seconds: u8,
    /// The streams. An empty list stands for all streams.
    pub names: Vec<crate::StreamName>,
}

/// Announces a clean stop.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct StopNotice {
    /// The process run that ends.
    pub run_id: RunId,
}

/// Measures how far the [`Message::DelayedRequests`] of a node have arrived.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct DelayProbe {
    /// The sender's process run.
    pub run_id: RunId,
    /// The sending worker.
    pub worker: WorkerIndex,
    /// That worker's monotonic time.
    pub time_ms: u64,
}

/// One worker's answer to a [`DelayProbe`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct DelayProbeAnswer {
    /// The answered probe.
    pub probe: DelayProbe,
    /// The answering worker.
    pub worker: WorkerIndex,
    /// The number of workers of its node.
    pub worker_count: u8,
    /// The age of the oldest wait of a request that the worker does not report by name, or zero.
    pub unnamed_wait_ms: u32,
    /// The answering process run.
    pub run_id: Option<RunId>,
}

impl Message {
    /// Returns whether the message is repeated anyway, and must not wait behind large ones on its way through a third node.
    pub fn is_repeated_report(&self) -> bool {
        self.is_urgent() || matches!(self, Self::Ping { .. } | Self::Pong { .. })
    }

    /// Returns whether the message overtakes all that are not urgent, because the requests that it concerns may be among them.
    #[inline]
    pub fn is_urgent(&self) -> bool {
        match self {
            Self::DelayedRequests { .. }
            | Self::DelayProbe(_)
            | Self::DelayProbeAnswer(_)
            | Self::UnnamedWait(())
            | Self::AwaitedRetries(_)
            | Self::StopNotice(_) => true,
            Self::Forwarded(message) => matches!(message.content, crate::ForwardedContent::Report(_)),
            _ => false,
        }
    }
}

/// Accepts outgoing messages without blocking. `destination` may be the sender's own node.
pub trait Outbox {
    /// Queues `message` for `destination`.
    fn send(&mut self, destination: NodeId, message: Message);

    /// Queues `append` as a [`Message::Raft`]. An outbox that encodes its messages need not clone the entries.
    fn send_append(&mut self, destination: NodeId, group: GroupId, append: BorrowedAppend<'_>) {
        self.send(destination, Message::Raft { group, message: append.into_message() });
    }
}

impl Outbox for Vec<(NodeId, Message)> {
    fn send(&mut self, destination: NodeId, message: Message) {
        self.push((destination, message));
    }
}
