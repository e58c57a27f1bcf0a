//! Blocking work that a shard asks its owner to do.

use tailwater_streams::{ReceiptQuery, RowLoad, StoredRead};
use tailwater_types::{GroupId, LogIndex, NodeId, ObjectKey, RequestContext, StreamId};

use crate::StoredJobId;
use crate::output::Requester;
use crate::reads::PendingRead;
use crate::stored_requests::JobKey;

/// Work for the owner of a shard. Every job with a completion method must be completed once. Before one waits for the
/// object store, the owner calls [`crate::Shard::begin_cold_wait`].
#[derive(Debug)]
pub enum Job {
    /// Load rows, then call [`crate::Shard::complete_row_loads`].
    LoadRows(Vec<RowLoad>),
    /// Read checkpointed bytes, then call [`crate::Shard::complete_stored_read`].
    ReadStored {
        /// The stream's group.
        group: GroupId,
        /// What to read.
        read: StoredRead,
        /// Passed back on completion.
        ticket: ReadTicket,
    },
    /// Find a checkpointed receipt, then call [`crate::Shard::complete_receipt_lookup`].
    FindReceipt {
        /// The stream's group.
        group: GroupId,
        /// What to find.
        query: ReceiptQuery,
        /// Passed back on completion.
        ticket: ReceiptTicket,
    },
    /// Execute a query on the checkpointed rows, then call [`crate::Shard::complete_query`].
    RunQuery {
        /// The group.
        group: GroupId,
        /// What to execute.
        query: Box<tailwater_streams::StoredQuery>,
        /// Passed back on completion.
        ticket: crate::QueryTicket,
    },
    /// Look a name up in the row archive, then call [`crate::Shard::complete_archive_lookup`].
    LookUpArchive(crate::LookupTicket),
    /// Fetch the last checkpoint of `group` from `source`, then call [`crate::Shard::complete_snapshot_fetch`].
    FetchSnapshot {
        /// The group.
        group: GroupId,
        /// The group's leader.
        source: NodeId,
        /// Whether the local checkpoint may serve as the base of a delta.
        accepts_delta: bool,
        /// Whether the disk is full, and the other voters cannot commit without this one.
        may_use_reserve: bool,
        /// Present if the replica has diverged. The job must then fail unless the local checkpoint is in quarantine.
        divergence_index: Option<LogIndex>,
    },
    /// Fail all snapshot fetches from `source`, which is down or has a stalled disk.
    CancelSnapshotFetches {
        /// The node.
        source: NodeId,
    },
    /// Start a checkpoint soon.
    RequestCheckpoint,
    /// Start a checkpoint that a move or an empty replica waits for. Many of those may share one.
    RequestMoveCheckpoint,
    /// Pass on the result of [`crate::Shard::propose_command`].
    ReportProposal {
        /// The ID given to `propose`.
        proposal_id: u64,
        /// The result.
        result: ProposalResult,
    },
}

/// The result of a maintenance command.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ProposalResult {
    /// It was applied and took effect.
    Accepted,
    /// It has had no effect and never will.
    Rejected,
    /// It may still take effect.
    Unknown,
}

/// Why a stored read or a receipt lookup failed.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum StoredReadFailure {
    /// The bytes have moved or the stream has changed since the read was planned.
    Replan,
    /// Too many local reads or receipt searches are waiting.
    Overloaded,
    /// Too many reads wait for the object store.
    ColdReadsOverloaded,
    /// The storage cannot be read now.
    Unavailable,
    /// The bucket lacks an object of the last checkpoint, which the applied state may have replaced.
    Missing {
        /// The object.
        key: ObjectKey,
        /// The checkpoint's [`tailwater_streams::GroupHeader::count_replacements`].
        replacement_count: u64,
    },
    /// The stored bytes failed verification.
    Corrupt,
}

/// Identifies a stored read in progress.
#[derive(Debug)]
pub struct ReadTicket {
    pub(crate) group: GroupId,
    pub(crate) stream_id: StreamId,
    pub(crate) read: PendingRead,
    pub(crate) page_bytes: usize,
    /// The part of the page that the plan holds.
    pub(crate) suffix_bytes: usize,
    /// Says when the read should stop.
    pub cancellation: crate::Cancellation,
}

impl ReadTicket {
    /// Returns the read's context at the start of its job.
    pub fn get_request_context(&self) -> RequestContext {
        self.read.request_context
    }

    /// Returns the argument of [`crate::Shard::begin_cold_wait`].
    pub fn get_job_id(&self) -> StoredJobId {
        StoredJobId(JobKey::Request(self.read.requester))
    }
}

/// Identifies a receipt lookup in progress.
#[derive(Debug)]
pub struct ReceiptTicket {
    pub(crate) group: GroupId,
    pub(crate) requester: Requester,
    pub(crate) index: LogIndex,
    /// Says when the search should stop.
    pub cancellation: crate::Cancellation,
}

impl ReceiptTicket {
    /// Returns the argument of [`crate::Shard::begin_cold_wait`].
    pub fn get_job_id(&self) -> StoredJobId {
        StoredJobId(JobKey::Request(self.requester))
    }
}
