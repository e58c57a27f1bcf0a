//! Errors, classified by the client's next action.

/// Why a request was not executed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum UnavailableCause {
    /// The node has not joined a cluster.
    #[error("the cluster is not initialized")]
    NotInitialized,
    /// No leader answered before the request's deadline.
    #[error("the stream's group has no reachable leader; if that lasts, see `tailwater cluster status`")]
    NoLeader,
    /// The hot-storage budget is exhausted, or the stream's share of it.
    #[error("the hot-storage budget is exhausted, or this stream's share of it")]
    HotBudgetExhausted,
    /// A memory or queue limit is reached, on this node or on the leader.
    #[error("a memory or queue limit is reached")]
    Overloaded,
    /// The bytes or the receipt are in storage that cannot be read now, or the group waits for a restore, a repair or a permit.
    #[error(
        "the object store is unreachable, or the stream's group is being restored or repaired; see `tailwater cluster status`"
    )]
    StorageUnavailable,
    /// The read would wait too long for its turn at the object store.
    #[error("too many reads wait for the object store")]
    ColdReadsOverloaded,
    /// Another copy of the cluster has superseded this one in the bucket.
    #[error("another copy of this cluster uses its bucket; see `tailwater cluster status`")]
    ClusterSuperseded,
}

/// Why a request has no result.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum RouteError {
    /// The request has had no effect and never will (HTTP 503).
    #[error("not executed: {0}")]
    Unavailable(UnavailableCause),
    /// The write may have been executed, or may be executed later (HTTP 504). Never for reads.
    #[error("the outcome of the write is unknown")]
    Unknown,
    /// The stored bytes failed verification.
    #[error("the stored bytes failed verification")]
    Corrupt,
}
