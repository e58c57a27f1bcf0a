//! Builds one object from a group's checkpointed, sealed segments.

use std::io;

use tailwater_replica_store::StoreError;
use tailwater_segment::{EncodedSegment, SegmentError, SegmentIdentity, SegmentWriter, merge_runs};
use tailwater_types::{DataChecksum, GroupId, ObjectDescriptor, SegmentId, StreamRun};

use crate::TieringContext;

/// An object that is ready to upload.
pub(super) struct EncodedObject {
    pub identity: SegmentIdentity,
    pub segment: EncodedSegment,
}

/// The local copy of a segment cannot be used.
#[derive(Debug, thiserror::Error)]
pub(super) enum EncodeError {
    #[error("segment {0} is not in the local checkpoint")]
    SegmentMissing(SegmentId),
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error(transparent)]
    Merge(#[from] SegmentError),
}

/// Returns whether the last checkpoint has the seal of `segment`. Performs no I/O.
pub(crate) fn is_checkpointed(context: &TieringContext, group: GroupId, segment: SegmentId) -> bool {
    context.replicas.open_view(group).get_header().is_some_and(|header| segment < header.open_segment)
}

/// Returns whether the last checkpoint has the commit of `segment`. Performs no I/O.
pub(super) fn is_committed(context: &TieringContext, group: GroupId, segment: SegmentId) -> bool {
    let view = context.replicas.open_view(group);
    view.get_header().is_some_and(|header| segment < header.first_uncommitted_segment)
}

/// Encodes consecutive segments from `first_segment`, until their decoded size reaches `target_bytes`, and at most
/// through `last_segment`. Blocks on disk.
pub(super) fn encode_object(
    context: &TieringContext,
    group: GroupId,
    first_segment: SegmentId,
    last_segment: SegmentId,
    target_bytes: usize,
) -> Result<EncodedObject, EncodeError> {
    let view = context.replicas.open_view(group);
    let open_segment = view.get_header().map_or(first_segment, |header| header.open_segment);
    let mut identity = SegmentIdentity { group, first_segment, last_segment: first_segment };
    let mut runs = Vec::new();
    let (mut byte_count, mut checksum) = (0, DataChecksum::default());
    loop {
        let segment = identity.last_segment;
        let segment_runs = view.read_segment(segment)?.ok_or(EncodeError::SegmentMissing(segment))?;
        checksum += view.verify_segment(segment, &segment_runs)?;
        byte_count += segment_runs.iter().map(estimate_memory_bytes).sum::<usize>();
        runs.extend(segment_runs);
        if byte_count >= target_bytes || segment.0 + 1 >= open_segment.0 || segment == last_segment {
            break;
        }
        identity.last_segment = SegmentId(segment.0 + 1);
    }
    drop(view);
    let (mut writer, stream_bytes) =
        (SegmentWriter::new(identity).with_verification(), runs.iter().map(|run| run.data.len()).sum());
    merge_runs(runs)?.into_iter().for_each(|run| writer.add_run(&run));
    let segment = writer.finish_verified(checksum)?;
    context.pacing.record_encoding(stream_bytes, segment.byte_count);
    Ok(EncodedObject { identity, segment })
}

/// Encodes the segments of `object`, if all are local, intact and fit in memory. An error may be transient. Blocks on disk.
pub(crate) fn rebuild_object(
    context: &TieringContext,
    group: GroupId,
    object: ObjectDescriptor,
) -> Result<Option<(SegmentIdentity, EncodedSegment)>, StoreError> {
    let max_bytes = context.config.upload_budget_bytes / 4;
    match encode_object(context, group, object.first_segment, object.last_segment, max_bytes) {
        Ok(EncodedObject { identity, segment }) => {
            Ok((identity.last_segment == object.last_segment).then_some((identity, segment)))
        }
        Err(EncodeError::Store(error)) if !error.is_corruption() => Err(error),
        Err(EncodeError::Merge(error @ SegmentError::ChangedInMemory)) => Err(io::Error::other(error).into()),
        Err(_) => Ok(None),
    }
}

fn estimate_memory_bytes(run: &StreamRun) -> usize {
    let receipt_bytes = run.receipts.iter().map(|receipts| {
        size_of_val(receipts) + receipts.producer_id.len() + size_of_val(&receipts.end_offsets[..])
    });
    let content_bytes = run.data.len() + run.name.as_str().len() + run.descriptor.len();
    size_of_val(run) + content_bytes + receipt_bytes.sum::<usize>()
}
