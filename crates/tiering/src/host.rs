//! What tiering needs from the node that runs it.

use std::time::Duration;

use tailwater_streams::{Command, GroupTime, TieringStatus};
use tailwater_types::{ClusterId, GroupId, ObjectDescriptor, ObjectKey, QuorumTime, SegmentId, Term};

use crate::{BranchId, GroupEpochs, RequestError};

const PROPOSAL_TIMEOUT: Duration = Duration::from_secs(10);

/// A group that this node leads.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct LedGroup {
    /// The group.
    pub group: GroupId,
    /// The term of the leadership.
    pub term: Term,
    /// The applied state.
    pub status: TieringStatus,
    /// A majority of the replicas has the same checksum for each earlier segment. No other segment may be uploaded.
    pub first_unverified_segment: SegmentId,
}

/// The result of a proposal.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ProposalResult {
    /// The command was committed and took effect.
    Accepted,
    /// This proposal has no effect and never will.
    Rejected,
    /// The command may have taken effect, or may take effect later.
    Unknown,
}

/// What a node may change in its bucket. Each level includes the ones before it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum WriteAccess {
    /// The bucket is not known to be the cluster's, or another copy of the cluster has superseded this one.
    None,
    /// The node may add objects with segments.
    Upload,
    /// The node may also replace and delete objects, and write reference lists.
    Delete,
}

/// The node's shards. Implement the methods that return futures with `async fn`.
pub trait TieringHost {
    /// Returns the groups that this node leads, in a deterministic order.
    fn list_led_groups(&self) -> impl Future<Output = Vec<LedGroup>>;

    /// Proposes `command` if this node still leads `group` in `term`. The future may be dropped early.
    fn propose(&self, group: GroupId, term: Term, command: Command) -> impl Future<Output = ProposalResult>;

    /// Returns what the node may change in its bucket now.
    fn get_write_access(&self) -> WriteAccess;

    /// Returns whether the bucket's heartbeats still allow `access`, according to a request that starts now.
    fn verify_access(&self, _access: WriteAccess) -> impl Future<Output = Result<bool, RequestError>> {
        async { Ok(true) }
    }

    /// Returns the branch that the coordinator has announced last.
    fn get_branch_id(&self) -> Option<BranchId> {
        None
    }

    /// Returns the last announced heartbeat, unless the coordinator is silent, so that no other may follow.
    fn get_live_heartbeat(&self) -> Option<crate::OwnerHeartbeat> {
        None
    }

    /// Returns whether the quorum of `group` needs a follower whose disk has no space for evictions.
    fn needs_exhausted_follower(&self, _group: GroupId) -> impl Future<Output = bool> {
        async { false }
    }

    /// Returns whether the bucket may be rolled back, so that its objects can vanish with the return of its latest state.
    fn is_bucket_suspected(&self) -> bool {
        false
    }

    /// Returns whether heartbeats have shown that all nodes use this node's bucket. The default suits a single node.
    fn has_shared_bucket(&self) -> bool {
        true
    }

    /// Returns whether another copy of the cluster is known or likely to have written to the bucket.
    fn suspects_other_copy(&self) -> bool {
        false
    }

    /// Returns whether this node's requests fail while those of its peers succeed.
    fn is_cut_off_from_store(&self) -> bool {
        false
    }

    /// Calls [`crate::TieringContext::queue_delegated_repairs`] on each other reachable voter of `group`.
    fn request_repairs_on_peers(
        &self,
        _group: GroupId,
        _objects: &[ObjectDescriptor],
    ) -> impl Future<Output = ()> {
        async {}
    }

    /// Returns the result of [`crate::TieringContext::find_object`] on each other voter of `group`.
    fn find_object_on_peers(
        &self,
        _group: GroupId,
        _object: ObjectDescriptor,
    ) -> impl Future<Output = Vec<Option<bool>>> {
        async { Vec::new() }
    }

    /// Returns the result of [`crate::TieringContext::has_cached_table`] on each other voter of `group` that answers.
    fn find_cached_table_on_peers(
        &self,
        _group: GroupId,
        _key: ObjectKey,
    ) -> impl Future<Output = Vec<Option<bool>>> {
        async { Vec::new() }
    }

    /// Returns the wall-clock time.
    fn get_time(&self) -> QuorumTime;

    /// Returns the longest `streams.retention` that another node has, or may still have.
    fn get_peer_retention_ms(&self) -> u64;

    /// Returns the time by which the streams of `group` expire, if the node leads it.
    fn read_group_time(&self, group: GroupId) -> impl Future<Output = Option<GroupTime>>;

    /// Asks for a checkpoint soon, because sealed segments or a maintenance pass wait for one.
    fn request_checkpoint(&self);

    /// Returns the forced recoveries of `group` in the lost cluster `cluster_id`, or why they are unavailable.
    fn load_group_epochs(
        &self,
        cluster_id: ClusterId,
        group: GroupId,
    ) -> impl Future<Output = Result<GroupEpochs, String>>;
}

/// Proposes `command` with a deadline.
pub(crate) async fn propose_command(
    host: &impl TieringHost,
    led_group: LedGroup,
    command: Command,
) -> ProposalResult {
    let proposal = host.propose(led_group.group, led_group.term, command);
    tokio::time::timeout(PROPOSAL_TIMEOUT, proposal).await.unwrap_or(ProposalResult::Unknown)
}
