//! The bytes of deleted streams leave the bucket.

use std::collections::BTreeMap;

use object_store::path::Path;
use rustc_hash::FxHashSet;

use super::{ClusterState, Invariant, require};
use crate::cluster::{Cluster, RECOVERY_TIMEOUT};
use crate::run_state::{add_path_count, count_path};

#[derive(Default)]
pub(super) struct Erasure {
    /// Eight random bytes of each deleted record. Compression leaves most of them as they are.
    fingerprints: Option<FxHashSet<[u8; 8]>>,
    /// Whether each object that was searched holds a fingerprint.
    searched_objects: BTreeMap<Path, bool>,
}

impl Invariant for Erasure {
    fn check_settled(&mut self, cluster: &Cluster, _state: &ClusterState) -> Result<(), String> {
        if cluster.settings.node.lifecycle.erasure_deadline > RECOVERY_TIMEOUT {
            return Ok(());
        }
        let fingerprints = self.fingerprints.get_or_insert_with(|| {
            let streams = cluster.streams.borrow();
            let records = streams.iter().flat_map(|stream| stream.model.borrow().list_deleted_records());
            let fingerprints: FxHashSet<_> =
                records.filter_map(|data| data[8..].last_chunk().copied()).collect();
            add_path_count("deleted record searched in the bucket", fingerprints.len() as u64);
            fingerprints
        });
        for (path, bytes) in cluster.bucket.lock_state().objects.iter().filter(|_| !fingerprints.is_empty()) {
            let has_deleted_bytes = *self.searched_objects.entry(path.clone()).or_insert_with(|| {
                let is_found = bytes.array_windows().any(|window| fingerprints.contains(window));
                is_found.then(|| count_path("object with deleted bytes awaited")).is_some()
            });
            require!(!has_deleted_bytes, "{path} still holds bytes of a deleted stream");
        }
        Ok(())
    }
}
