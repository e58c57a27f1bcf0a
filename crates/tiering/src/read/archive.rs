//! Finds the records of archived streams: in memory, in the table cache, or in the bucket.

use std::io;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use tailwater_replica_store::GroupView;
use tailwater_streams::StoredQuery;
use tailwater_streams::archive::{ArchiveLookup, ArchiveVersion, list_live_tables};
use tailwater_types::limits::STORED_READ_OVERHEAD_BYTES;
use tailwater_types::{Answer, ClientId, GroupId, Priority, RequestClass, RequestContext, StreamName};
use tokio::time::Instant;

use super::local::{LocalReader, classify_storage_error};
use super::{ColdWaitReporter, StoredReadError, StoredReader};
use crate::archive::{Chunk, RunScan, ScanStep};

/// The stored size by which a listing estimates how many blocks it needs.
const TYPICAL_RECORD_BYTES: u64 = 128;
/// Each request is a round trip, and the records of deleted streams can fill several small blocks.
const MIN_LISTING_READ_AHEAD_BYTES: u64 = 16 << 10;
const MAX_LISTING_READ_AHEAD_BYTES: u64 = 128 << 10;
/// A page by name starts no request after this long, and is shorter instead.
const MAX_LISTING_DURATION: Duration = Duration::from_secs(1);
/// Queries carry no client. All listings together get the turns of one, so they cannot delay the lookups of writes.
const LISTING_CLIENT_ID: ClientId = ClientId(1);

fn select_priority(query: &StoredQuery) -> Priority {
    if query.is_long_scan() { Priority::LongScan } else { Priority::Foreground }
}

impl StoredReader {
    /// Returns the newest record of `name` in the last checkpoint, which must have reached `min_version`.
    pub async fn look_up_name(
        &self,
        group: GroupId,
        name: &StreamName,
        min_version: ArchiveVersion,
        client_id: ClientId,
        reporter: ColdWaitReporter<'_>,
    ) -> Result<ArchiveLookup, StoredReadError> {
        let view = self.context.replicas.open_view(group);
        self.look_up_in_view(group, view, name, min_version, client_id, &reporter)
            .await
            .inspect_err(|&error| self.count_failure(error))
    }

    async fn look_up_in_view(
        &self,
        group: GroupId,
        view: GroupView,
        name: &StreamName,
        min_version: ArchiveVersion,
        client_id: ClientId,
        reporter: &ColdWaitReporter<'_>,
    ) -> Result<ArchiveLookup, StoredReadError> {
        let header = view.get_header().filter(|header| header.get_archive_version().has_reached(min_version));
        let header = header.ok_or(StoredReadError::Replan)?;
        let version = header.get_archive_version();
        let (task_view, task_name) = (view.clone(), name.clone());
        self.context.metrics.archive_lookups.add(1);
        for chunk in
            self.run_archive_task(group, move || Chunk::list_for_name(&task_view, &task_name)).await?
        {
            let bytes = match self.cold.find_cached_block(group, chunk.table.key, chunk.get_first_block()) {
                Some(bytes) => bytes,
                None => self.read_chunks(group, &[&chunk], client_id, reporter).await?.remove(0),
            };
            let (view, name) = (view.clone(), name.clone());
            if let Some(record) =
                self.run_archive_task(group, move || chunk.resolve_name(&view, &bytes, name)).await?
            {
                return Ok(ArchiveLookup { version, record });
            }
        }
        Ok(ArchiveLookup { version, record: None })
    }

    /// Runs `task` on the last checkpoint. If that is outdated for it, and has `name` only in its runs, runs it again
    /// with that record. A revived stream also needs this, until its rows are in a checkpoint.
    pub(super) async fn read_stream_rows<T: Send + 'static>(
        &self,
        group: GroupId,
        name: &StreamName,
        reporter: &ColdWaitReporter<'_>,
        task: impl Fn(LocalReader<'_>) -> Result<T, StoredReadError> + Clone + Send + 'static,
    ) -> Result<T, StoredReadError> {
        Ok(self.read_rows_with_permit(group, name, None, reporter, async || Ok(()), task).await?.0)
    }

    /// Like [`Self::read_stream_rows`]. Each run of `task` has a permit of its own, so that the lookup holds none.
    pub(super) async fn read_rows_with_permit<T: Send + 'static, Permit>(
        &self,
        group: GroupId,
        name: &StreamName,
        known_lookup: Option<&ArchiveLookup>,
        reporter: &ColdWaitReporter<'_>,
        acquire_permit: impl AsyncFn() -> Result<Permit, StoredReadError>,
        task: impl Fn(LocalReader<'_>) -> Result<T, StoredReadError> + Clone + Send + 'static,
    ) -> Result<(T, Permit), StoredReadError> {
        let permit = acquire_permit().await?;
        match self.read_local(group, task.clone()).await {
            Err(StoredReadError::Replan) => drop(permit),
            result => return Ok((result?, permit)),
        }
        let view = self.context.replicas.open_view(group);
        let min_version = view.get_header().and_then(|header| header.find_min_lookup_version());
        let min_version = min_version.ok_or(StoredReadError::Replan)?;
        let lookup = match known_lookup.filter(|lookup| lookup.version.has_reached(min_version)) {
            Some(lookup) => lookup.clone(),
            None => {
                self.look_up_in_view(group, view, name, min_version, ClientId::default(), reporter).await?
            }
        };
        let (name, permit) = (name.clone(), acquire_permit().await?);
        Ok((self.read_local(group, move |local| task(local.with_lookup(&name, &lookup)?)).await?, permit))
    }

    /// Executes a query for which [`StoredQuery::needs_archive`] holds on `view`.
    pub async fn run_query_with_archive(
        &self,
        group: GroupId,
        listing_view: GroupView,
        mut query: Box<StoredQuery>,
        reporter: ColdWaitReporter<'_>,
    ) -> Result<Answer, StoredReadError> {
        let header = listing_view.get_header().ok_or(StoredReadError::Replan)?;
        let listing = query.get_archive_listing(header).ok_or(StoredReadError::Replan)?;
        let read_ahead_bytes = (listing.limit as u64 * TYPICAL_RECORD_BYTES)
            .clamp(MIN_LISTING_READ_AHEAD_BYTES, MAX_LISTING_READ_AHEAD_BYTES);
        let deadline = Instant::now() + MAX_LISTING_DURATION;
        let mut scan =
            RunScan::new(header.get_archive_runs(), listing.prefix, listing.start, read_ahead_bytes, 1);
        loop {
            let (view, cold) = (listing_view.clone(), self.cold.clone());
            let (priority, was_long_scan) = (select_priority(&query), query.is_long_scan());
            let continue_scan = move || {
                query.read_first_page(&view)?;
                let chunks = loop {
                    if query.is_long_scan() != was_long_scan {
                        break None;
                    }
                    match scan.take_step(&view, &|key, block| cold.find_cached_block(group, key, block))? {
                        ScanStep::Record(name, record)
                            if query.add_archived_stream(&view, name.clone(), &record)? => {}
                        ScanStep::Record(..) | ScanStep::Finished => break Some(Vec::new()),
                        ScanStep::NeedsChunks(chunks) => break Some(chunks),
                    }
                };
                Ok((scan, query, chunks))
            };
            let chunks;
            (scan, query, chunks) = self.run_task_with_priority(group, priority, continue_scan).await?;
            let Some(chunks) = chunks else { continue };
            if chunks.is_empty() || (Instant::now() >= deadline && query.truncate_archive_listing()) {
                let priority = select_priority(&query);
                let execute = move || query.execute(&listing_view, |_| true);
                return self.run_task_with_priority(group, priority, execute).await;
            }
            let needed_chunks: Vec<_> = chunks.iter().map(|(_, chunk)| chunk).collect();
            let contents = self.read_chunks(group, &needed_chunks, LISTING_CLIENT_ID, &reporter).await?;
            for ((run_index, chunk), bytes) in chunks.iter().zip(&contents) {
                scan.add_chunk(*run_index, chunk, bytes);
            }
        }
    }

    /// Returns the verified bytes of each of `chunks`. Those that are not on the disk share one turn and one round trip.
    async fn read_chunks(
        &self,
        group: GroupId,
        chunks: &[&Chunk],
        client_id: ClientId,
        reporter: &ColdWaitReporter<'_>,
    ) -> Result<Vec<Bytes>, StoredReadError> {
        let local_reads =
            chunks.iter().map(|chunk| self.context.read_local_chunk(group, chunk, Priority::Foreground));
        let contents = join_all(local_reads).await;
        let missing_chunks = chunks.iter().zip(&contents).filter(|(_, bytes)| bytes.is_none());
        let byte_count: u64 = missing_chunks.map(|(chunk, _)| chunk.get_byte_count()).sum();
        let _permit = if byte_count > 0 {
            let request = RequestContext::new(client_id, RequestClass::InitialRead);
            let waiter =
                self.table_reads.add_waiter(request, byte_count as usize + STORED_READ_OVERHEAD_BYTES);
            let waiter = waiter.ok_or(StoredReadError::ColdReadsOverloaded)?;
            reporter.report_wait();
            Some(waiter.wait_for_permit().await.ok_or(StoredReadError::ColdReadsOverloaded)?)
        } else {
            None
        };
        try_join_all(chunks.iter().zip(contents).map(|(chunk, bytes)| async move {
            match bytes {
                Some(bytes) => Ok(bytes),
                None => self.fetch_chunk(group, chunk).await,
            }
        }))
        .await
    }

    async fn fetch_chunk(&self, group: GroupId, chunk: &Chunk) -> Result<Bytes, StoredReadError> {
        self.context.metrics.archive_gets.add(1);
        if let Some(bytes) = self.cold.fetch_chunk(group, chunk).await? {
            return Ok(bytes);
        }
        let (view, table) = (self.context.replicas.open_view(group), chunk.table);
        let replacement_count = view.get_header().map_or(0, |header| header.count_replacements());
        let is_table_live = move || Ok(list_live_tables(&view, view.get_header())?.contains(&table));
        if !self.run_archive_task(group, is_table_live).await? {
            return Err(StoredReadError::Replan);
        }
        self.context.missing_objects.add_candidate(group, table.describe_object());
        Err(StoredReadError::Missing { key: table.key, replacement_count })
    }

    async fn run_archive_task<T: Send + 'static>(
        &self,
        group: GroupId,
        task: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> Result<T, StoredReadError> {
        self.run_task_with_priority(group, Priority::Foreground, task).await
    }

    async fn run_task_with_priority<T: Send + 'static>(
        &self,
        group: GroupId,
        priority: Priority,
        task: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> Result<T, StoredReadError> {
        let result = self.context.executor.run_unless_dropped(priority, task).await;
        result.map_err(|error| classify_storage_error(&self.context, group, error.into()))
    }
}
