//! Erasure ends with no tombstone, an empty delete queue, and only live bytes in the manifest's objects.

use tailwater_segment::Footer;
use tailwater_streams::{RowSource, list_objects, list_tombstones, locate_range};
use tailwater_tiering::format_object_path;
use tailwater_types::{SegmentId, StreamRun};

use super::{ClusterState, Invariant, require};
use crate::cluster::{Cluster, RECOVERY_TIMEOUT};
use crate::run_state::{count_path, verify};

const CHECK: &str = "removed bytes are erased";

pub(super) struct Garbage;

impl Invariant for Garbage {
    fn check_settled(&mut self, cluster: &Cluster, state: &ClusterState) -> Result<(), String> {
        if cluster.settings.node.lifecycle.erasure_deadline > RECOVERY_TIMEOUT {
            return Ok(());
        }
        for (group, replicas) in &state.groups {
            let view = &replicas[0].view;
            let header = view.get_header().cloned().unwrap_or_default();
            let is_erased =
                header.removed_bytes == header.erasure.erased_bytes && header.erasure.segments.is_empty();
            require!(is_erased && header.delete_queue.is_empty(), "group {group} has garbage: {header:?}");
            let tombstones =
                list_tombstones(view, SegmentId(0)..SegmentId(u64::MAX), None, 1).expect("rows decode");
            verify!(CHECK, tombstones.is_empty(), "group {group} has {tombstones:?} after its last round");
        }
        let cluster_id =
            state.nodes[0].0.get_node().get_descriptor().expect("the node has a cluster").cluster_id;
        for (&group, replicas) in &state.groups {
            let (view, archived_streams) = (&replicas[0].view, state.read_archived_streams(cluster, group)?);
            let bucket = cluster.bucket.lock_state();
            for object in list_objects(view, SegmentId(0), usize::MAX).expect("rows decode") {
                let path = format_object_path(cluster_id, group, object.key);
                let bytes = bucket.objects.get(&path).ok_or_else(|| format!("{path} is missing"))?;
                let runs = Footer::decode(bytes).and_then(|footer| footer.decode_runs(bytes, u64::MAX));
                for run in runs.expect("a referenced object decodes") {
                    let rows =
                        archived_streams.get(&run.name).map_or(view as &dyn RowSource, |stream| stream);
                    require!(is_run_live(rows, &run), "{path} has removed bytes of {}", run.name);
                }
                count_path("object has only live bytes");
            }
        }
        Ok(())
    }
}

fn is_run_live(rows: &dyn RowSource, run: &StreamRun) -> bool {
    let range = run.start_offset..run.start_offset + run.data.len() as u64;
    range.is_empty() || locate_range(rows, &run.name, run.stream_id, range).expect("rows decode").is_some()
}
