//! The blocking part of a read: finds where the bytes are, and reads those that are on local disk.

use std::ops::Range;

use bytes::Bytes;
use tailwater_replica_store::{GroupView, HotReceipt, StoreError};
use tailwater_streams::archive::{ArchiveLookup, ArchivedStream};
use tailwater_streams::{
    ReceiptLocation, ReceiptQuery, RowSource, StoredRead, find_object, has_stream, list_stream_segments,
    locate_range, locate_receipt,
};
use tailwater_types::{
    GroupId, ObjectDescriptor, ObjectKey, ReceiptRun, SegmentId, StreamId, StreamName, StreamOffset,
};

use crate::{StoredReadError, TieringContext};

/// Most objects that one page fetches. They are fetched in parallel.
const MAX_OBJECTS_PER_PAGE: usize = 32;
/// Most segments that a scan for a receipt lists at once.
const MAX_LISTED_SEGMENT_COUNT: usize = 1024;

/// A contiguous part of a stream range.
pub(super) enum RangePart {
    Hot(Bytes),
    Cold { object: ObjectDescriptor, range: Range<StreamOffset> },
}

impl RangePart {
    pub fn get_hot_byte_count(&self) -> usize {
        match self {
            Self::Hot(data) => data.len(),
            Self::Cold { .. } => 0,
        }
    }

    pub fn get_cold_byte_count(&self) -> u64 {
        match self {
            Self::Hot(_) => 0,
            Self::Cold { range, .. } => range.end - range.start,
        }
    }
}

/// The run with a receipt, or the object that holds it.
pub(super) enum ReceiptSource {
    Hot(ReceiptRun),
    Cold(ObjectDescriptor),
}

/// Where the bytes of a segment are read from.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Tier {
    Hot,
    Cold,
}

/// One consistent view of a group's last checkpoint.
pub(super) struct LocalReader<'a> {
    context: &'a TieringContext,
    group: GroupId,
    view: GroupView,
    /// The record of the stream that is read, if the checkpoint has no local row for it.
    archived: Option<ArchivedStream>,
    /// If set, the read is optional: it fails silently, at its first error or at a segment of another tier.
    required_tier: Option<Tier>,
}

/// Logs, counts and classifies a storage error.
pub(super) fn classify_storage_error(
    context: &TieringContext,
    group: GroupId,
    error: StoreError,
) -> StoredReadError {
    context.metrics.local_read_failures.add(1);
    tracing::error!(%group, %error, "local read failed");
    if error.is_corruption() { StoredReadError::Corrupt } else { StoredReadError::Unavailable }
}

impl<'a> LocalReader<'a> {
    pub fn open(context: &'a TieringContext, group: GroupId) -> Self {
        Self { context, group, view: context.replicas.open_view(group), archived: None, required_tier: None }
    }

    /// Like [`Self::read_range`], if all of `read` is in `tier`, and that needs no I/O and at most `budget_bytes`.
    /// See [`tailwater_replica_store::ReplicaStore::read_without_blocking`].
    pub fn try_read_range(
        context: &'a TieringContext,
        group: GroupId,
        read: &StoredRead,
        tier: Tier,
        budget_bytes: &mut usize,
    ) -> Option<Vec<RangePart>> {
        context.replicas.read_without_blocking(group, budget_bytes, |view| {
            let reader = Self { context, group, view, archived: None, required_tier: Some(tier) };
            reader.read_range(&read.name, read.info.stream_id, read.range.clone()).ok()
        })
    }

    pub fn with_cold_tier(self) -> Self {
        Self { required_tier: Some(Tier::Cold), ..self }
    }

    /// Takes the rows of `name` from the record of `lookup`, if the name resolves to that in this checkpoint.
    pub fn with_lookup(self, name: &StreamName, lookup: &ArchiveLookup) -> Result<Self, StoredReadError> {
        let header = self.view.get_header().ok_or(StoredReadError::Replan)?;
        let archived =
            self.check_result(ArchivedStream::resolve_in_checkpoint(&self.view, header, name, lookup))?;
        Ok(Self { archived, ..self })
    }

    fn get_stream_rows(&self) -> &dyn RowSource {
        self.archived.as_ref().map_or(&self.view, |archived| archived)
    }

    /// Returns the parts of `range` in order, or of a prefix if it spans too many objects.
    pub fn read_range(
        &self,
        name: &StreamName,
        stream_id: StreamId,
        range: Range<StreamOffset>,
    ) -> Result<Vec<RangePart>, StoredReadError> {
        self.require_complete_restore()?;
        let extents =
            self.check_result(locate_range(self.get_stream_rows(), name, stream_id, range.clone()))?;
        let extents = extents.ok_or(StoredReadError::Replan)?;
        let end_offset = extents.iter().try_fold(range.start, |offset, (_, extent)| {
            (extent.start == offset && offset <= extent.end).then_some(extent.end)
        });
        if end_offset != Some(range.end) {
            tracing::error!(group = %self.group, %stream_id, ?range, "extents do not cover the range");
            return Err(StoredReadError::Corrupt);
        }
        let mut parts = Vec::new();
        let mut object_count = 0;
        for (segment, extent) in extents.into_iter().filter(|(_, extent)| !extent.is_empty()) {
            if let Some(RangePart::Cold { object, range }) = parts.last_mut()
                && (object.first_segment..=object.last_segment).contains(&segment)
            {
                range.end = extent.end;
                continue;
            }
            let part = self.read_extent(segment, stream_id, extent)?;
            object_count += usize::from(matches!(part, RangePart::Cold { .. }));
            if object_count > MAX_OBJECTS_PER_PAGE {
                break;
            }
            parts.push(part);
        }
        Ok(parts)
    }

    /// Fails if the view is too old for `query`, or if the stream or the replica may have been removed since its planning.
    pub fn has_receipt(&self, query: &ReceiptQuery) -> Result<bool, StoredReadError> {
        let header = self.view.get_header();
        let archive_run_id = header.map_or(0, |header| header.get_archive_version().run_id);
        let is_restored = header.is_some_and(|header| header.restore.used_epoch_count.is_some());
        if archive_run_id < query.min_archive_run_id || (query.is_restored && !is_restored) {
            return Err(StoredReadError::Replan);
        }
        if self.check_result(has_stream(self.get_stream_rows(), &query.name, query.stream_id))? {
            return Ok(self.check_result(locate_receipt(self.get_stream_rows(), query))?.is_some());
        }
        let precedes_stream = header.is_some_and(|header| header.last_stream_id < query.stream_id);
        if precedes_stream { Ok(false) } else { Err(StoredReadError::Replan) }
    }

    pub fn locate_receipt(&self, query: &ReceiptQuery) -> Result<ReceiptLocation, StoredReadError> {
        self.require_complete_restore()?;
        self.check_result(locate_receipt(self.get_stream_rows(), query))?.ok_or(StoredReadError::Replan)
    }

    pub fn find_receipt(&self, query: &ReceiptQuery) -> Result<ReceiptSource, StoredReadError> {
        let ReceiptLocation::Segment(segment) = self.locate_receipt(query)? else {
            return Err(StoredReadError::Replan);
        };
        match self.find_receipt_in_segment(segment, query)? {
            Some(source) => Ok(source),
            None => Ok(ReceiptSource::Cold(self.find_object(segment)?.ok_or(StoredReadError::Replan)?)),
        }
    }

    /// Returns the next segments from `min_segment` on that hold a run of the stream of `query`.
    pub fn list_stream_segments(
        &self,
        query: &ReceiptQuery,
        min_segment: SegmentId,
    ) -> Result<Vec<SegmentId>, StoredReadError> {
        let segments =
            list_stream_segments(self.get_stream_rows(), query, min_segment, MAX_LISTED_SEGMENT_COUNT);
        self.check_result(segments)?.ok_or(StoredReadError::Replan)
    }

    /// Returns `None` if the local copy of `segment` lacks the receipt, or if erasure has dropped its object.
    pub fn find_receipt_in_segment(
        &self,
        segment: SegmentId,
        query: &ReceiptQuery,
    ) -> Result<Option<ReceiptSource>, StoredReadError> {
        let is_committed =
            self.view.get_header().is_some_and(|header| segment < header.first_uncommitted_segment);
        let hot_error =
            match self.check_result(self.view.find_hot_receipt(segment, query.stream_id, &query.producer)) {
                Ok(HotReceipt::Found(receipts)) => return Ok(Some(ReceiptSource::Hot(receipts))),
                Ok(HotReceipt::Absent) => return Ok(None),
                Ok(HotReceipt::NotLocal) if is_committed => {
                    return Ok(self.find_object(segment)?.map(ReceiptSource::Cold));
                }
                Ok(HotReceipt::NotLocal) => StoredReadError::Replan,
                Err(StoredReadError::Corrupt) => StoredReadError::CorruptFragment,
                Err(error) => error,
            };
        Ok(Some(ReceiptSource::Cold(self.find_object(segment)?.ok_or(hot_error)?)))
    }

    /// A shard serves reads once it has applied a restore, which can be before its checkpoint has all
    /// of the restored rows. Such a view is outdated, not corrupt.
    fn require_complete_restore(&self) -> Result<(), StoredReadError> {
        let is_partial = self.view.get_header().is_some_and(|header| header.restore.is_partial());
        if is_partial { Err(StoredReadError::Replan) } else { Ok(()) }
    }

    /// Returns the error for the missing object `key`, which this view lists.
    pub fn describe_missing_object(&self, key: ObjectKey) -> StoredReadError {
        let replacement_count = self.view.get_header().map_or(0, |header| header.count_replacements());
        StoredReadError::Missing { key, replacement_count }
    }

    pub fn is_segment_local(&self, segment: SegmentId) -> bool {
        self.view.is_segment_local(segment)
    }

    /// Returns the manifest entry that holds `segment`.
    pub fn find_object(&self, segment: SegmentId) -> Result<Option<ObjectDescriptor>, StoredReadError> {
        self.check_result(find_object(&self.view, segment))
    }

    /// Falls back to the object if the local copy is trimmed or corrupt.
    fn read_extent(
        &self,
        segment: SegmentId,
        stream_id: StreamId,
        range: Range<StreamOffset>,
    ) -> Result<RangePart, StoredReadError> {
        if self.required_tier.is_some_and(|tier| (tier == Tier::Hot) != self.view.is_segment_local(segment)) {
            return Err(StoredReadError::Unavailable);
        }
        let hot_error = match self.check_result(self.view.read_hot_range(segment, stream_id, range.clone())) {
            Ok(Some(data)) => {
                assert_eq!(data.len() as u64, range.end - range.start, "hot read of range {range:?}");
                return Ok(RangePart::Hot(data));
            }
            Ok(None) => StoredReadError::Replan,
            Err(error) if self.required_tier.is_some() => return Err(error),
            Err(StoredReadError::Corrupt) => StoredReadError::CorruptFragment,
            Err(error) => error,
        };
        Ok(RangePart::Cold { object: self.find_object(segment)?.ok_or(hot_error)?, range })
    }

    fn check_result<T>(&self, result: Result<T, impl Into<StoreError>>) -> Result<T, StoredReadError> {
        result.map_err(|error| match self.required_tier {
            // The read that follows reports a real error.
            Some(_) => StoredReadError::Unavailable,
            None => classify_storage_error(self.context, self.group, error.into()),
        })
    }
}
