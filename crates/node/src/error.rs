//! Errors that stop a node.

use std::io;

use tailwater_placement::{DescriptorError, MemberChangeError};
use tailwater_replica_store::StoreError;
use tailwater_replication::FormatError;
use tailwater_types::{ClusterId, ClusterVersion, GroupId, NodeId, VersionRange};

/// Why a node cannot start or continue.
#[derive(Debug, thiserror::Error)]
pub enum NodeError {
    /// The data directory was created by another node.
    #[error("the data directory belongs to node {saved_node_id}, but node.id is {node_id}")]
    WrongNode {
        /// The ID in the data directory.
        saved_node_id: NodeId,
        /// The configured ID.
        node_id: NodeId,
    },
    /// The data directory was created in another cluster.
    #[error(
        "the data directory belongs to cluster {own_cluster_id}, but cluster.seeds belong to another cluster, {seed_cluster_id}"
    )]
    WrongCluster {
        /// The ID in the data directory.
        own_cluster_id: ClusterId,
        /// The ID that most seeds reported.
        seed_cluster_id: ClusterId,
    },
    /// Another process uses this node's ID.
    #[error(
        "the peers received heartbeats from another process with node.id {0}; \
         to use this data directory instead, stop that process and remove the file `DUPLICATE` here"
    )]
    DuplicateId(NodeId),
    /// The directory and the running peers have continued in different copies of the cluster.
    #[error(
        "this data directory and its peers have run in different copies of the cluster, as in a drill ({0}); only if \
         those peers are the original, start this node on an empty directory. If this directory is the original, stop \
         those peers and remove the file `FORKED` here"
    )]
    ForkedLog(String),
    /// The cluster has continued from a backup that precedes a recovery of this directory.
    #[error(
        "this data directory and {holder} are from two different runs of `cluster recover` with epoch {epoch}, as after \
         the bucket was restored from a backup; check object_store.*, or start this node on an empty directory"
    )]
    DiscardedRecovery {
        /// The epoch of both recoveries.
        epoch: u32,
        /// Who has the other recovery.
        holder: &'static str,
    },
    /// This directory has a recovery that the cluster has not had.
    #[error(
        "this data directory is from a run of `cluster recover` with epoch {epoch} that neither the bucket nor the running \
         nodes know; check object_store.*. If the bucket was rolled back, keep this directory: stop the other nodes, start \
         this one, and run `tailwater cluster resume`. If it is from the test of a backup, start this node on an empty directory"
    )]
    ForeignRecovery {
        /// The epoch of that recovery.
        epoch: u32,
    },
    /// The seeds' cluster does not accept this empty node.
    #[error("cannot join cluster {cluster_id}: {cause}")]
    NotAdmitted {
        /// The seeds' cluster.
        cluster_id: ClusterId,
        /// The conflict.
        cause: MemberChangeError,
    },
    /// The identity file is missing, corrupt or of an unknown version.
    #[error("cannot use the file `identity` in the data directory: {0}")]
    Identity(String),
    /// This binary cannot run at the cluster's version.
    #[error(transparent)]
    Version(#[from] VersionError),
    /// A received descriptor is invalid.
    #[error("invalid cluster descriptor: {0}")]
    Descriptor(#[from] DescriptorError),
    /// Saved Raft state cannot be decoded.
    #[error("cannot recover the replicas: {0}")]
    Recovery(#[from] FormatError),
    /// Saved data failed verification.
    #[error("cannot {operation}: {cause}")]
    Corrupt {
        /// What the node was doing.
        operation: &'static str,
        /// The corruption.
        cause: io::Error,
    },
    /// A checkpoint has found changed bytes in memory. The disk is intact.
    #[error(transparent)]
    Memory(StoreError),
    /// A log entry differs from its checksum. The disk is intact.
    #[error("a log entry of group {0} has changed in memory; check this machine's RAM")]
    CorruptEntry(GroupId),
    /// A disk operation failed. After a failed write or fsync the content of the disk is unknown.
    #[error("cannot {operation}: {cause}")]
    Disk {
        /// What the node was doing.
        operation: &'static str,
        /// The failure.
        cause: io::Error,
    },
}

impl NodeError {
    /// Returns a function that converts an error of `operation`.
    pub(crate) fn wrap_io_error<E: Into<io::Error>>(operation: &'static str) -> impl Fn(E) -> Self {
        move |cause| match cause.into() {
            cause if cause.kind() == io::ErrorKind::InvalidData => Self::Corrupt { operation, cause },
            cause => Self::Disk { operation, cause },
        }
    }
}

/// Why a binary cannot run as a node of its cluster.
#[derive(Debug, thiserror::Error)]
pub enum VersionError {
    /// The cluster's version is outside the binary's range.
    #[error("{holder} has cluster version {version}, but this binary runs only at {supported}; {}", describe_remedy(*.version, *.supported))]
    Unsupported {
        /// What shows the version.
        holder: String,
        /// The cluster's version.
        version: ClusterVersion,
        /// The binary's range.
        supported: VersionRange,
    },
    /// A release without the version gate runs at this address.
    #[error(
        "the node at {0} runs release 0.2 or earlier, which cannot serve beside this one; stop all nodes before \
         you start this binary. The data directory is unchanged, so the previous binary can still use it"
    )]
    UngatedPeer(String),
}

fn describe_remedy(version: ClusterVersion, supported: VersionRange) -> &'static str {
    match version > supported.newest {
        true => "a finalized upgrade cannot be rolled back, so start the newer release",
        false => "upgrade one release at a time, and run `tailwater cluster finalize-upgrade` after each",
    }
}
