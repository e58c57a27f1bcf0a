//! The header counts the streams that only the runs have, and erasure reaches the tables and their caches.

use std::collections::BTreeMap;

use object_store::path::Path;
use tailwater_archive::{Block, IndexPage};
use tailwater_replica_store::GroupView;
use tailwater_storage::Disk;
use tailwater_streams::RowSource;
use tailwater_streams::archive::{
    ArchivedStream, TableDescriptor, find_index_page, has_deletion_marker, list_dead_runs, list_live_tables,
};
use tailwater_tiering::format_object_path;
use tailwater_types::{Bytes, GroupId, StreamName};

use super::{ClusterState, Invariant, require};
use crate::cluster::{Cluster, RECOVERY_TIMEOUT};
use crate::run_state::{add_path_count, count_path, verify};

const CHECK: &str = "row archive";

pub(super) struct Archive;

/// Returns every record of every run, oldest first.
fn read_records(
    objects: &BTreeMap<Path, Bytes>,
    format_path: impl Fn(TableDescriptor) -> Path,
    view: &GroupView,
) -> Result<Vec<ArchivedStream>, String> {
    let mut streams = Vec::new();
    for run in view.get_header().map_or(&[][..], |header| header.get_archive_runs()) {
        let (mut start, first_index) = (Vec::new(), streams.len());
        while let Some(row) = find_index_page(view, run.run_id, &start).expect("rows decode") {
            let (page, path) = (IndexPage::decode(&row.page).expect("pages decode"), format_path(row.table));
            let table = objects.get(&path).ok_or_else(|| format!("table {path} is missing"))?;
            for entry in page.list_blocks(b"", b"") {
                let range = entry.get_byte_range();
                let block = Block::decode(entry, &table[range.start as usize..range.end as usize])
                    .expect("blocks decode");
                streams.extend(block.get_records().iter().map(|record| {
                    let name = StreamName::parse(&String::from_utf8_lossy(&record.name))
                        .expect("records have names");
                    ArchivedStream::decode(name, &record.value).expect("records decode")
                }));
            }
            start = [page.get_last_name(), &[0][..]].concat();
        }
        let record_count = (streams.len() - first_index) as u64;
        verify!(CHECK, record_count == run.record_count, "{run:?} has {record_count} records");
    }
    Ok(streams)
}

/// Returns the streams whose names resolve to a record.
fn resolve_records(view: &GroupView, records: Vec<ArchivedStream>) -> BTreeMap<StreamName, ArchivedStream> {
    let mut streams: BTreeMap<_, _> =
        records.into_iter().map(|stream| (stream.get_name().clone(), stream)).collect();
    streams.retain(|_, stream| stream.is_current(view).expect("rows decode"));
    streams
}

impl ClusterState {
    fn read_group_records(&self, cluster: &Cluster, group: GroupId) -> Result<Vec<ArchivedStream>, String> {
        let cluster_id =
            self.nodes[0].0.get_node().get_descriptor().expect("the node has a cluster").cluster_id;
        let format_path = |table: TableDescriptor| format_object_path(cluster_id, group, table.key);
        read_records(&cluster.bucket.lock_state().objects, format_path, &self.groups[&group][0].view)
    }

    /// Returns the streams of `group` that have no local rows.
    pub(super) fn read_archived_streams(
        &self,
        cluster: &Cluster,
        group: GroupId,
    ) -> Result<BTreeMap<StreamName, ArchivedStream>, String> {
        Ok(resolve_records(&self.groups[&group][0].view, self.read_group_records(cluster, group)?))
    }
}

impl Invariant for Archive {
    fn check_settled(&mut self, cluster: &Cluster, state: &ClusterState) -> Result<(), String> {
        let is_erased = cluster.settings.node.lifecycle.erasure_deadline <= RECOVERY_TIMEOUT;
        for (&group, replicas) in &state.groups {
            let view = &replicas[0].view;
            let Some((header, archive)) =
                view.get_header().and_then(|header| Some((header, header.archive.as_ref()?)))
            else {
                continue;
            };
            let records = state.read_group_records(cluster, group)?;
            let is_deleted = |stream: &ArchivedStream| {
                has_deletion_marker(view, stream.get_stream_id()).expect("rows decode")
            };
            let has_garbage = archive.unmerged_since.is_some()
                || records.iter().any(is_deleted)
                || !list_dead_runs(view).expect("rows decode").is_empty()
                || !view.scan(b"K"..b"L", 1).expect("rows decode").is_empty();
            require!(!(is_erased && has_garbage), "group {group} has garbage in its archive: {archive:?}");

            let (streams, local_rows) =
                (resolve_records(view, records), view.scan(b"s"..b"t", usize::MAX).expect("rows decode"));
            let counts = (streams.len() as u64, (streams.len() + local_rows.len()) as u64);
            verify!(
                CHECK,
                counts == (archive.archived_count, header.stream_count),
                "{counts:?} streams in {header:?}"
            );
            let is_bounded =
                |stream: &ArchivedStream| !stream.get_due_times().is_any_before(archive.due_times);
            verify!(
                CHECK,
                streams.values().all(is_bounded),
                "group {group} has a stream that is due before {archive:?}"
            );
            add_path_count("archived stream checked", streams.len() as u64);
        }
        for (process, _) in &state.nodes {
            let replicas = state.groups.values().flatten().filter(|replica| replica.node == process.node_id);
            let table_count: usize = replicas
                .map(|replica| {
                    list_live_tables(&replica.view, replica.view.get_header()).expect("rows decode").len()
                })
                .sum();
            let file_count = process.drive.files.list_files("archive").map_or(0, |names| names.len());
            let is_expected = match cluster.settings.node.lifecycle.archive_cache_bytes {
                None => file_count == table_count,
                Some(cache_bytes) => file_count <= table_count.min(cache_bytes as usize),
            };
            require!(is_expected, "node {} caches {file_count} of {table_count} tables", process.node_id);
            (file_count > 0).then(|| count_path("table cached"));
        }
        Ok(())
    }
}
