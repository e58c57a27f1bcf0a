//! The records inside a decompressed block.
//!
//! A run is any number of `Data` records, then any number of `Receipts` records, then one `End`.
//! A `Stream` record starts each block, and precedes each change of stream.

use serde::{Deserialize, Serialize, Serializer};
use tailwater_types::{DataChecksum, StreamId, StreamOffset, codec};

use crate::SegmentError;

/// The tag of a `Stream` record.
const STREAM_TAG: u32 = 0;

/// Has no value, so a match need not name the variant that holds it.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Uninhabited {}

/// One element of a run.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Record<'a> {
    /// Takes [`STREAM_TAG`].
    Reserved(Uninhabited),
    /// Stream bytes.
    Data {
        offset: StreamOffset,
        #[serde(serialize_with = "serialize_bytes")]
        data: &'a [u8],
    },
    /// Receipts of consecutive sequence numbers. `deltas` is read with [`decode_end_offsets`].
    Receipts {
        producer_id: &'a str,
        epoch: u64,
        first_sequence: u64,
        #[serde(serialize_with = "serialize_bytes")]
        deltas: &'a [u8],
    },
    /// Completes a run.
    End {
        start_offset: StreamOffset,
        byte_count: u64,
        name: &'a str,
        #[serde(serialize_with = "serialize_bytes")]
        descriptor: &'a [u8],
    },
}

impl Record<'_> {
    pub fn compute_data_checksum(&self, stream_id: StreamId) -> DataChecksum {
        match *self {
            Self::Data { offset, data } => DataChecksum::compute(stream_id, offset, data),
            _ => DataChecksum::default(),
        }
    }
}

/// Writes a slice with one copy; serde's default writes it one byte at a time.
fn serialize_bytes<S: Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

/// Appends each end offset as a varint difference from the previous one, starting from zero.
pub(crate) fn encode_end_offsets(end_offsets: &[StreamOffset], deltas: &mut Vec<u8>) {
    let mut previous = StreamOffset::ZERO;
    for &end_offset in end_offsets {
        let delta =
            end_offset.checked_distance_from(previous).expect("end_offsets must be in ascending order");
        codec::encode_into(&delta, deltas);
        previous = end_offset;
    }
}

/// Reverses [`encode_end_offsets`].
pub(crate) fn decode_end_offsets(mut deltas: &[u8]) -> Result<Vec<StreamOffset>, SegmentError> {
    let mut end_offsets = Vec::new();
    let mut end_offset = StreamOffset::ZERO;
    while !deltas.is_empty() {
        end_offset = advance_offset(end_offset, codec::decode_next(&mut deltas)?)?;
        end_offsets.push(end_offset);
    }
    Ok(end_offsets)
}

/// Appends a `Stream` record. `id_delta` is relative to the block's previous stream, or zero.
pub(crate) fn encode_stream_record(id_delta: u64, records: &mut Vec<u8>) {
    codec::encode_into(&(STREAM_TAG, id_delta), records);
}

/// If `records` starts with a `Stream` record, consumes it and returns the stream that it selects.
pub(crate) fn take_stream_record(
    records: &mut &[u8],
    previous_id: StreamId,
) -> Result<Option<StreamId>, SegmentError> {
    let mut remainder = *records;
    if codec::decode_next::<u32>(&mut remainder)? != STREAM_TAG {
        return Ok(None);
    }
    *records = remainder;
    Ok(Some(StreamId(add_checked(previous_id.0, codec::decode_next(records)?)?)))
}

/// Calls `visitor` with each record of a block, other than `Stream`, and its stream.
pub(crate) fn visit_records(
    mut records: &[u8],
    visitor: &mut impl FnMut(StreamId, Record<'_>) -> Result<(), SegmentError>,
) -> Result<(), SegmentError> {
    let mut stream_id = StreamId(0);
    while !records.is_empty() {
        match take_stream_record(&mut records, stream_id)? {
            Some(next_id) => stream_id = next_id,
            None => visitor(stream_id, codec::decode_next(&mut records)?)?,
        }
    }
    Ok(())
}

/// Adds two numbers that came from the input.
pub(crate) fn add_checked(left: u64, right: u64) -> Result<u64, SegmentError> {
    left.checked_add(right).ok_or(SegmentError::Malformed("offset or stream ID exceeds 64 bits"))
}

/// Returns `offset + byte_count`, where both came from the input.
pub(crate) fn advance_offset(offset: StreamOffset, byte_count: u64) -> Result<StreamOffset, SegmentError> {
    add_checked(offset.0, byte_count).map(StreamOffset)
}
