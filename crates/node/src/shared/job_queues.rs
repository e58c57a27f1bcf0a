//! The jobs that workers queue for the node-wide tasks.

use tailwater_replica_store::GroupView;
use tailwater_replication::{LookupTicket, QueryTicket, ReadTicket, ReceiptTicket};
use tailwater_streams::{ReceiptQuery, StoredQuery, StoredRead};
use tailwater_types::{GroupId, LogIndex, NodeId};

use crate::NodeError;

/// A job that may need the object store.
pub(crate) enum ReadJob {
    Read(GroupId, StoredRead, ReadTicket),
    FindReceipt(GroupId, ReceiptQuery, ReceiptTicket),
    LookUpArchive(LookupTicket),
    QueryArchive(GroupId, GroupView, Box<StoredQuery>, QueryTicket),
}

pub(crate) enum MaintenanceJob {
    FetchSnapshot {
        group: GroupId,
        source: NodeId,
        accepts_delta: bool,
        may_use_reserve: bool,
        divergence_index: Option<LogIndex>,
    },
    /// Stops the node.
    Fail(NodeError),
}
