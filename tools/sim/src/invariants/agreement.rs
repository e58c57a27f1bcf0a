//! Replicas that have checkpointed the same log index hold the same rows, header and sealed segments. Their
//! own comparison of state checksums finds no difference either.

use rustc_hash::FxHashMap;
use tailwater_replica_store::GroupView;
use tailwater_replication::{GroupStatus, decode_applied_position};
use tailwater_streams::RowSource;
use tailwater_types::{GroupId, LogIndex, LogPosition, NodeId, RunId, SegmentId, codec};
use xxhash_rust::xxh3::xxh3_64;

use super::{ClusterState, Invariant, require};
use crate::cluster::Cluster;
use crate::process::{Process, Sample};
use crate::run_state::{count_path, verify};

const CHECK: &str = "replicas agree";

#[derive(Default)]
pub(super) struct Agreement {
    /// The first digest of each checkpointed state, and the node that held it. Epochs may conflict.
    states: FxHashMap<(GroupId, u32, LogIndex), (u64, NodeId)>,
    segments: FxHashMap<(GroupId, u32, SegmentId), (u64, NodeId)>,
    /// The index and the open segment that were last compared for each replica.
    progress: FxHashMap<(GroupId, RunId), (LogIndex, SegmentId)>,
}

/// Returns `None` if the row store cannot be read.
fn read_checkpointed_position(view: &GroupView) -> Option<LogPosition> {
    let position = view.get_raft_state().ok()?.map(|state| decode_applied_position(&state));
    Some(position.transpose().expect("Raft state decodes").unwrap_or_default())
}

/// Returns `None` if the row store cannot be read.
fn compute_state_digest(view: &GroupView) -> Option<u64> {
    let rows = view.scan(&[][..]..&[u8::MAX][..], usize::MAX).ok()?;
    Some(xxh3_64(&codec::encode(&(view.get_header().cloned().unwrap_or_default(), rows))))
}

impl Agreement {
    fn compare_view(&mut self, process: &Process, group: GroupId, view: &GroupView) {
        let Some(position) = read_checkpointed_position(view) else { return };
        let (node, index) = (process.node_id, position.index);
        let header = view.get_header().cloned().unwrap_or_default();
        let epoch = tailwater_raft::get_epoch(position.term);
        let previous =
            self.progress.insert((group, process.run_id), (index, header.open_segment)).unwrap_or_default();
        if previous.0 != index
            && let Some(digest) = compute_state_digest(view)
        {
            let (first_digest, first_node) =
                *self.states.entry((group, epoch, index)).or_insert((digest, node));
            if first_node != node {
                count_path("replica states compared");
            }
            verify!(
                CHECK,
                digest == first_digest,
                "nodes {first_node} and {node} differ at index {index} of group {group}"
            );
        }
        let segment = SegmentId(header.open_segment.0.saturating_sub(1));
        if previous.1 != header.open_segment
            && let Ok(Some(runs)) = view.read_segment(segment)
        {
            let digest = xxh3_64(&codec::encode(&runs));
            let (first_digest, first_node) =
                *self.segments.entry((group, epoch, segment)).or_insert((digest, node));
            verify!(
                CHECK,
                digest == first_digest,
                "nodes {first_node} and {node} differ in segment {segment} of group {group}"
            );
        }
    }
}

impl Invariant for Agreement {
    fn check_sample(&mut self, cluster: &Cluster, process: &Process, sample: &Sample) {
        let faulty_group = cluster.settings.get_faulty_group();
        let has_mismatch = sample.stats.shards.iter().any(|shard| shard.checksum_mismatch_count > 0);
        verify!(
            CHECK,
            faulty_group.is_some() || !has_mismatch,
            "node {} has found different state checksums",
            process.node_id
        );
        for &GroupStatus { group, is_diverged, .. } in
            sample.groups.iter().filter(|status| Some(status.group) != faulty_group)
        {
            verify!(CHECK, !is_diverged, "node {} has diverged in group {group}", process.node_id);
            self.compare_view(
                process,
                group,
                &process.get_node().open_view(group).expect("the node has recovered"),
            );
        }
    }

    fn check_settled(&mut self, cluster: &Cluster, state: &ClusterState) -> Result<(), String> {
        for (group, replicas) in &state.groups {
            for replica in replicas {
                let is_checkpointed = read_checkpointed_position(&replica.view)
                    .is_some_and(|position| position.index == replica.status.applied_index);
                require!(is_checkpointed, "node {} has not checkpointed group {group}", replica.node);
                let is_rebuilt = || {
                    !replica.status.is_diverged
                        && compute_state_digest(&replica.view) == compute_state_digest(&replicas[0].view)
                };
                require!(
                    Some(*group) != cluster.settings.get_faulty_group() || is_rebuilt(),
                    "node {} still differs in group {group}",
                    replica.node
                );
            }
        }
        state.nodes.iter().for_each(|(process, sample)| self.check_sample(cluster, process, sample));
        Ok(())
    }
}
