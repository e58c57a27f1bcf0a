//! Segments whose records or footer are modified, and whose checksums are then made valid again.

#![no_main]

use std::sync::Arc;

use tailwater_fuzz::Input;
use tailwater_segment::*;
use tailwater_types::StreamOffset;
use tailwater_types::*;

fn build_run(input: &mut Input<'_>, stream_id: u64) -> StreamRun {
    let (start_offset, byte_count) = (u64::from(input.take_byte() % 4), u64::from(input.take_byte() % 8));
    let end_offsets =
        (start_offset..start_offset + byte_count).map(|offset| StreamOffset(offset + 1)).collect();
    let receipts = ReceiptRun { producer_id: "p".into(), epoch: 0, first_sequence: 0, end_offsets };
    StreamRun {
        stream_id: StreamId(stream_id),
        name: StreamName::parse("s").unwrap(),
        start_offset: StreamOffset(start_offset),
        data: vec![7; byte_count as usize].into(),
        receipts: (byte_count > 0).then_some(receipts).into_iter().collect(),
        descriptor: "d".into(),
    }
}

/// Follows `docs/formats.md`.
fn build_segment(input: &mut Input<'_>, segment_id: u64) -> Vec<u8> {
    let identity = SegmentIdentity::for_fragment(GroupId(0), SegmentId(segment_id));
    let valid_segment = encode_segment(identity, &[build_run(input, 1), build_run(input, 2)]);
    let block_bytes = valid_segment.bytes.len() - valid_segment.footer_byte_count as usize;
    let mut records = zstd::bulk::decompress(&valid_segment.bytes[..block_bytes], 1 << 10).unwrap();
    input.modify_bytes(&mut records);
    let inserted_bytes = codec::encode(&input.take_number());
    let index = usize::from(input.take_byte());
    if index > 0 && index < records.len() {
        records.splice(index..=index, inserted_bytes);
    }
    let block = zstd::bulk::compress(&records, 1).unwrap();
    let (start, end) =
        ((input.take_number(), input.take_number()), (!input.take_number(), input.take_number()));
    let entry = (start, end, true, block.len(), records.len(), crc_fast::crc32_iscsi(&block).to_le_bytes());
    let mut footer = codec::encode(&(identity, vec![entry]));
    input.modify_bytes(&mut footer);
    footer.extend(((footer.len() + TRAILER_BYTES) as u32).to_le_bytes());
    footer.extend([b'T', b'W', b'S', FORMAT_VERSION]);
    footer.extend(crc_fast::crc32_iscsi(&footer).to_le_bytes());
    [block, footer].concat()
}

fn read_segment(input: &mut Input<'_>, bytes: Vec<u8>) -> Option<StoredSegment> {
    let footer = Footer::decode(&bytes).ok()?;
    let get_bytes =
        |span: &BlockSpan| bytes.get(span.byte_range.start as usize..span.byte_range.end as usize);
    let (stream_id, range) =
        (StreamId(input.take_number()), StreamOffset(input.take_number())..StreamOffset(input.take_number()));
    if let Some(span) = footer.find_blocks(stream_id, range.clone()) {
        let mut output = Vec::new();
        if let Ok(end) = footer.copy_range(&span, get_bytes(&span)?, stream_id, range.clone(), &mut output) {
            assert!(end <= range.end && output.len() as u64 == end - range.start);
        }
    }
    for span in footer.find_receipt_blocks(stream_id) {
        let producer = ProducerTuple { id: "p".into(), epoch: 0, sequence: input.take_number() };
        let _ = footer.find_receipt(&span, get_bytes(&span)?, stream_id, &producer);
    }
    let _ = footer.decode_runs(&bytes, 1 << 20).and_then(merge_runs);
    StoredSegment::new(footer, bytes.into()).ok()
}

fn run_rewriter(mut rewriter: impl Rewriter) -> Result<(), SegmentError> {
    while !rewriter.advance(1 << 10)? {}
    rewriter.finish().map(drop)
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let mut input = Input(bytes);
    read_segment(&mut Input(bytes), bytes.to_vec());
    let mut segments = Vec::new();
    for segment_id in 0..2 {
        let bytes = build_segment(&mut input, segment_id);
        // A manifest supplies the identities, and the caller has compared them.
        let identity = SegmentIdentity::for_fragment(GroupId(0), SegmentId(segment_id));
        let has_identity = Footer::decode_expected(&bytes, identity).is_ok();
        let Some(segment) = read_segment(&mut input, bytes).filter(|_| has_identity) else { return };
        let scopes = [
            ErasureScope::Prefix(StreamOffset(input.take_number())),
            ErasureScope::AllButMarker(SegmentId(0)),
            ErasureScope::All,
        ];
        let erasure = Erasure::new(StreamId(1), scopes[usize::from(input.take_byte()) % 3]);
        let _ = run_rewriter(Eraser::new(segment.clone(), Arc::new(vec![erasure])));
        segments.push(segment);
    }
    let _ = run_rewriter(Merger::new(segments, WriterOptions::default()));
});
