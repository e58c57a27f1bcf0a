//! All bytes reach the bucket and leave the local disks, no referenced object is deleted, and no other one stays.

use std::collections::BTreeSet;

use object_store::path::Path;
use tailwater_replica_store::GroupView;
use tailwater_streams::archive::{list_dead_runs, list_live_tables, list_tables};
use tailwater_streams::find_object;
use tailwater_testkit::BucketCensus;
use tailwater_tiering::format_object_path;
use tailwater_types::{ClusterId, GroupId, ObjectDescriptor, SegmentId};

use super::{ClusterState, Invariant, require};
use crate::cluster::{Cluster, RECOVERY_TIMEOUT};
use crate::run_state::verify;

const CHECK: &str = "referenced objects exist";

pub(super) struct Objects;

fn list_manifest(cluster_id: ClusterId, group: GroupId, view: &GroupView) -> Vec<(Path, ObjectDescriptor)> {
    let end_segment = view.get_header().map_or(0, |header| header.first_uncommitted_segment.0);
    let mut objects: Vec<_> = (0..end_segment)
        .filter_map(|segment| find_object(view, SegmentId(segment)).expect("rows decode"))
        .collect();
    objects.dedup();
    objects.into_iter().map(|object| (format_object_path(cluster_id, group, object.key), object)).collect()
}

impl Invariant for Objects {
    fn check_settled(&mut self, cluster: &Cluster, state: &ClusterState) -> Result<(), String> {
        for (process, sample) in &state.nodes {
            let (node, store) = (process.node_id, sample.stats.store);
            let is_trimmed = store.live_bytes == 0 || !cluster.settings.node.hot_retention.is_zero();
            require!(store.untiered_bytes == 0 && is_trimmed, "node {node} has not drained: {store:?}");
        }
        let cluster_id =
            state.nodes[0].0.get_node().get_descriptor().expect("the node has a cluster").cluster_id;
        let bucket = cluster.bucket.lock_state();
        let mut referenced_paths = BTreeSet::new();
        for (&group, replicas) in &state.groups {
            for (path, object) in list_manifest(cluster_id, group, &replicas[0].view) {
                // A checkpoint can be older than the entry that unlinked the object, but not for long.
                require!(!bucket.deleted_paths.contains(&path), "{path} is referenced, but was deleted");
                let byte_count = bucket.objects.get(&path).map(|bytes| bytes.len() as u64);
                verify!(
                    CHECK,
                    byte_count == Some(object.byte_count),
                    "{path} has {byte_count:?} bytes, not as in {object:?}"
                );
                referenced_paths.insert(path);
            }
            // A dead run's tables stay referenced for their grace period.
            let view = &replicas[0].view;
            let dead_runs = list_dead_runs(view).expect("rows decode").into_iter();
            let dead_tables = dead_runs.flat_map(|run| list_tables(view, run.run_id).expect("rows decode"));
            let tables = list_live_tables(view, view.get_header())
                .expect("rows decode")
                .into_iter()
                .chain(dead_tables);
            referenced_paths.extend(tables.map(|table| format_object_path(cluster_id, group, table.key)));
        }
        if cluster.settings.node.lifecycle.gc_interval < RECOVERY_TIMEOUT {
            require!(bucket.pending_puts.is_empty(), "PUTs are in flight: {:?}", bucket.pending_puts);
            let prefix = Path::from(cluster_id.to_string());
            let other_paths: Vec<_> = (bucket.objects.keys())
                .filter(|path| path.prefix_matches(&prefix) && !referenced_paths.contains(*path))
                .map(Path::as_ref)
                .collect();
            let census = BucketCensus::count_keys(other_paths.iter().copied());
            require!(
                census == BucketCensus::default(),
                "the unreferenced objects are {census:?}: {other_paths:?}"
            );
        }
        Ok(())
    }
}
