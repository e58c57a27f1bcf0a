//! Tables that the bucket lacks: their repair from a cache, and an operator's acceptance of their loss.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use object_store::path::Path;
use tailwater_archive::has_table_trailer;
use tailwater_storage::FileFormat;
use tailwater_streams::archive::{TableDescriptor, list_live_tables};
use tailwater_types::{GroupId, ObjectDescriptor, ObjectKey, Priority};

use super::Chunk;
use crate::{RequestError, TieringContext};

/// The keys of the tables whose loss is accepted.
const ACCEPTANCE_FORMAT: FileFormat =
    FileFormat { magic: *b"TWLT", version: 1, corruption_message: "it is damaged" };

impl TieringContext {
    /// Returns whether this node's table cache has the object `key`.
    pub fn has_cached_table(&self, group: GroupId, key: ObjectKey) -> bool {
        self.local_tables.get().is_some_and(|tables| tables.cache.has_table((group, key)))
    }

    /// Lets the leader of `group` give up the streams in those tables of `manifest` that the bucket lacks now, unless a
    /// voter has them. A table that is lost later needs another call.
    pub async fn accept_lost_tables(
        &self,
        group: GroupId,
        manifest: &[ObjectDescriptor],
    ) -> Result<(), RequestError> {
        let mut tables: Vec<_> = manifest.iter().copied().filter_map(TableDescriptor::from_object).collect();
        tables.sort_by_key(|table| table.key);
        tables.dedup();
        let keys: BTreeSet<_> =
            self.list_missing_tables(group, &tables).await?.iter().map(|table| table.key).collect();
        if keys.is_empty() {
            return Ok(());
        }
        self.bucket.put_metadata(&self.build_acceptance_path(group), ACCEPTANCE_FORMAT.encode(&keys)).await
    }

    pub(crate) fn build_acceptance_path(&self, group: GroupId) -> Path {
        Path::from(format!("{}/lost-tables/{group}", self.bucket.cluster_id))
    }

    /// Returns the keys of the last [`Self::accept_lost_tables`]. A damaged record accepts nothing.
    pub(crate) async fn load_accepted_keys(
        &self,
        group: GroupId,
    ) -> Result<BTreeSet<ObjectKey>, RequestError> {
        match self.bucket.get_object(&self.build_acceptance_path(group)).await {
            Err(error) if error.is_not_found() => Ok(BTreeSet::new()),
            result => Ok(ACCEPTANCE_FORMAT.decode(&result?.1).unwrap_or_default()),
        }
    }

    /// Returns those of `tables` that the bucket lacks.
    pub(crate) async fn list_missing_tables(
        &self,
        group: GroupId,
        tables: &[TableDescriptor],
    ) -> Result<Vec<TableDescriptor>, RequestError> {
        let objects: Vec<_> = tables.iter().map(|table| table.describe_object()).collect();
        let mut missing_tables = Vec::new();
        for object in self.list_unlisted_objects(group, &objects).await? {
            if !self.has_object(group, object).await? {
                missing_tables.extend(TableDescriptor::from_object(object));
            }
        }
        Ok(missing_tables)
    }

    /// Returns the tables of the committed runs in the last checkpoint, or none if its rows cannot be read.
    pub(crate) async fn read_live_tables(&self, group: GroupId) -> Vec<TableDescriptor> {
        let view = self.replicas.open_view(group);
        let result =
            self.executor.run(Priority::Background, move || list_live_tables(&view, view.get_header()));
        result.await.inspect_err(|_| self.metrics.local_read_failures.add(1)).unwrap_or_default()
    }

    /// Returns the cached bytes of a live `table`, if all its blocks have the checksums of the index.
    pub(crate) async fn read_cached_table(
        self: &Arc<Self>,
        group: GroupId,
        table: TableDescriptor,
    ) -> Option<Bytes> {
        self.has_cached_table(group, table.key).then_some(())?;
        let view = self.replicas.open_view(group);
        self.run_on_cache(Priority::Background, move |cache| {
            let chunk = Chunk::find_for_table(&view, table).ok()??;
            cache.read_range((group, table.key), 0..table.byte_count, |bytes| {
                let is_intact = has_table_trailer(&bytes) && chunk.verify_bytes(bytes.clone()).is_ok();
                is_intact.then_some(bytes).ok_or(())
            })
        })
        .await
    }
}
