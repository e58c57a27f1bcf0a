//! Why a node should not get requests.

use tailwater_types::Slowness;

/// Why a node cannot serve at normal speed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Impairment {
    /// It reaches few peers, and no quorum in most of its groups.
    #[error("the node is cut off from its peers")]
    CutOff,
    /// Its replicas lack committed entries.
    #[error("the node is catching up")]
    CatchingUp,
    /// Most of its leaders find it several times slower than their other followers.
    #[error("the node is several times slower than its peers")]
    Slow(Slowness),
    /// Its whole cluster is outdated, and refuses all requests.
    #[error("another copy of this cluster uses its bucket")]
    Superseded,
    /// Its whole cluster may be outdated, and answers no request.
    #[error("neither a peer nor the bucket has shown yet that the cluster is not an outdated copy")]
    AwaitingPermit,
}
