//! Finds the tables that the bucket lacks, and gives up their streams once an operator has accepted that.
//!
//! Until then, every request that needs such a table is refused. `crate::missing_objects` uploads it again from a cache.

use std::collections::BTreeSet;

use tailwater_streams::archive::{ArchiveState, TableDescriptor, list_live_tables};
use tailwater_types::ObjectKey;
use tokio::time::Instant;

use super::ArchiverState;
use crate::maintenance::{GroupTask, Result};
use crate::{TieringHost, WriteAccess};

impl<Host: TieringHost> GroupTask<'_, Host> {
    /// Returns the tables that the bucket is known to lack, and that this node cannot upload.
    pub(super) fn list_unrepairable_tables(&self) -> BTreeSet<ObjectKey> {
        let objects = self.context.missing_objects.list_unrepairable_objects(self.led_group.group);
        objects.into_iter().filter_map(TableDescriptor::from_object).map(|table| table.key).collect()
    }

    pub(super) fn has_unrepairable_table(&self) -> bool {
        !self.list_unrepairable_tables().is_empty()
    }

    /// Lists the group's objects. While none is missing, it does so at most once in each `tiering.gc_interval`.
    pub(super) async fn verify_tables(&self, state: &mut ArchiverState) -> Result<()> {
        let is_recent = |time: Instant| time.elapsed() < self.get_config().gc_interval;
        if self.get_header().archive.is_none()
            || (state.last_verification.is_some_and(is_recent) && !self.has_unrepairable_table())
        {
            return Ok(());
        }
        let group = self.led_group.group;
        let (archive, tables) = self
            .read_view(|view, header| Ok((header.archive.clone(), list_live_tables(view, Some(header))?)))
            .await?;
        let missing_tables =
            self.retry_request(async || Ok(self.context.list_missing_tables(group, &tables).await?)).await?;
        state.last_verification = missing_tables.is_empty().then(Instant::now);
        for table in &missing_tables {
            self.context.missing_objects.add_candidate(group, table.describe_object());
        }
        let accepted_keys =
            self.retry_request(async || Ok(self.context.load_accepted_keys(group).await?)).await?;
        if accepted_keys.is_empty() {
            Ok(())
        } else if missing_tables.is_empty() {
            // The record must not cover a second loss of a repaired table.
            self.verify_access(WriteAccess::Delete).await?;
            Ok(self.context.bucket.delete_paths(vec![self.context.build_acceptance_path(group)]).await?)
        } else if missing_tables.iter().all(|table| accepted_keys.contains(&table.key)) {
            self.drop_lost_tables(&archive.unwrap_or_default(), &missing_tables).await
        } else {
            Ok(())
        }
    }

    /// Does nothing unless every voter has answered that it has none of `missing_tables`.
    async fn drop_lost_tables(
        &self,
        archive: &ArchiveState,
        missing_tables: &[TableDescriptor],
    ) -> Result<()> {
        let (context, group) = (self.context, self.led_group.group);
        let lost_keys: BTreeSet<_> = missing_tables.iter().map(|table| table.key).collect();
        for &key in &lost_keys {
            let peer_results = self.host.find_cached_table_on_peers(group, key).await;
            if context.has_cached_table(group, key)
                || peer_results.iter().any(|&result| result != Some(false))
            {
                return Ok(());
            }
        }
        // A voter may have uploaded a table, and then removed it from its cache.
        let list_tables = async || Ok(context.list_missing_tables(group, missing_tables).await?);
        if self.retry_request(list_tables).await? != missing_tables {
            return Ok(());
        }
        self.verify_access(WriteAccess::Delete).await?;
        self.merge_all_runs(archive, lost_keys).await?;
        tracing::warn!(%group, ?missing_tables, "gave up the streams in lost tables of the row archive");
        Ok(())
    }
}
