//! Round trips, lookups, merging and corrupt input.

use std::ops::Range;
use std::sync::Arc;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tailwater_segment::*;
use tailwater_types::StreamOffset;
use tailwater_types::*;

const IDENTITY: SegmentIdentity =
    SegmentIdentity { group: GroupId(7), first_segment: SegmentId(3), last_segment: SegmentId(5) };

fn build_run(stream_id: u64, start_offset: u64, data: &[u8]) -> StreamRun {
    StreamRun {
        stream_id: StreamId(stream_id),
        name: StreamName::parse(&format!("chat/{stream_id}")).unwrap(),
        start_offset: StreamOffset(start_offset),
        data: Bytes::copy_from_slice(data),
        receipts: Vec::new(),
        descriptor: format!("descriptor at {start_offset}").into(),
    }
}

fn build_receipts(producer_id: &str, first_sequence: u64, end_offsets: Vec<u64>) -> ReceiptRun {
    ReceiptRun {
        producer_id: producer_id.into(),
        epoch: 2,
        first_sequence,
        end_offsets: end_offsets.into_iter().map(StreamOffset).collect(),
    }
}

fn generate_runs(random: &mut SmallRng) -> Vec<StreamRun> {
    let mut stream_id = 0;
    let generate_run = |_| {
        stream_id += [1, 2, 1 << 44][random.random_range(0..3)];
        let byte_count = [0, 1, 50, 3000][random.random_range(0..4)];
        let data: Vec<u8> = (0..byte_count).map(|_| random.random_range(b'a'..b'e')).collect();
        let start_offset = [0, 100, (1 << 32) - 10][random.random_range(0..3)];
        let mut run = build_run(stream_id, start_offset, &data);
        for producer_id in ["a", "b"].into_iter().take(random.random_range(0..3)) {
            let end_offsets = (start_offset..=start_offset + byte_count).step_by(random.random_range(1..4));
            run.receipts.push(build_receipts(producer_id, random.random_range(0..9), end_offsets.collect()));
        }
        run
    };
    (0..12).map(generate_run).collect()
}

fn encode_runs(runs: &[StreamRun], block_bytes: usize) -> Vec<u8> {
    let mut writer =
        SegmentWriter::with_options(IDENTITY, WriterOptions { block_bytes, ..WriterOptions::default() });
    runs.iter().for_each(|run| writer.add_run(run));
    let segment = writer.finish();
    let bytes = segment.bytes.to_vec();
    assert_eq!(segment.byte_count, bytes.len() as u64);
    assert_eq!(Footer::decode_byte_count(&bytes), Ok(segment.footer_byte_count as usize));
    assert_eq!(Footer::decode(&bytes).unwrap().get_checksum(), segment.footer_checksum);
    bytes
}

fn get_span_bytes<'a>(bytes: &'a [u8], span: &BlockSpan) -> &'a [u8] {
    bytes.get(span.byte_range.start as usize..span.byte_range.end as usize).unwrap_or_default()
}

fn decode_runs(bytes: &[u8]) -> Result<Vec<StreamRun>, SegmentError> {
    Footer::decode(bytes)?.decode_runs(bytes, 1 << 24)
}

fn read_range(
    bytes: &[u8],
    stream_id: StreamId,
    range: Range<StreamOffset>,
) -> Result<Vec<u8>, SegmentError> {
    let footer = Footer::decode(bytes)?;
    let mut output = Vec::new();
    if let Some(span) = footer.find_blocks(stream_id, range.clone()) {
        let start = range.start;
        let end = footer.copy_range(&span, get_span_bytes(bytes, &span), stream_id, range, &mut output)?;
        assert_eq!(end - start, output.len() as u64);
    }
    Ok(output)
}

fn find_receipt(bytes: &[u8], stream_id: StreamId, producer_id: &str, sequence: u64) -> Option<StreamOffset> {
    let footer = Footer::decode(bytes).unwrap();
    let producer = ProducerTuple { id: producer_id.into(), epoch: 2, sequence };
    let spans = footer.find_receipt_blocks(stream_id);
    spans.iter().find_map(|span| {
        footer
            .find_receipt(span, get_span_bytes(bytes, span), stream_id, &producer)
            .unwrap()?
            .find_end_offset(&producer)
    })
}

#[test]
fn read_back_runs_ranges_and_receipts() {
    for seed in 0..60 {
        let mut random = SmallRng::seed_from_u64(seed);
        let runs = generate_runs(&mut random);
        let bytes = encode_runs(&runs, [17, 200, 4096, 1 << 16][seed as usize % 4]);
        assert_eq!(decode_runs(&bytes).unwrap(), runs, "seed {seed}");
        for run in &runs {
            let start = random.random_range(0..=run.data.len());
            let end = random.random_range(start..=run.data.len() + 9);
            let range = run.start_offset + start as u64..run.start_offset + end as u64;
            let expected = &run.data[start..end.min(run.data.len())];
            assert_eq!(read_range(&bytes, run.stream_id, range).unwrap(), expected, "seed {seed}");
            for ReceiptRun { producer_id, first_sequence, end_offsets, .. } in &run.receipts {
                for index in [0, random.random_range(0..end_offsets.len()), end_offsets.len()] {
                    let actual =
                        find_receipt(&bytes, run.stream_id, producer_id, first_sequence + index as u64);
                    assert_eq!(actual, end_offsets.get(index).copied(), "seed {seed}");
                }
            }
        }
    }
}

#[test]
fn return_nothing_unless_first_byte_is_present() {
    let bytes =
        encode_runs(&[build_run(1, 10, b"abc"), build_run(1, 20, b"def"), build_run(3, 0, b"ghi")], 999);
    assert_eq!(read_range(&bytes, StreamId(1), StreamOffset(9)..StreamOffset(13)).unwrap(), b"");
    assert_eq!(read_range(&bytes, StreamId(1), StreamOffset(11)..StreamOffset(23)).unwrap(), b"bc");
    assert_eq!(read_range(&bytes, StreamId(2), StreamOffset::ZERO..StreamOffset(3)).unwrap(), b"");
    assert_eq!(decode_runs(&encode_runs(&[], 999)), Ok(Vec::new()));
}

#[test]
fn fetch_few_blocks_of_a_long_run() {
    let mut random = SmallRng::seed_from_u64(1);
    let mut run = build_run(1, 0, &(0..1 << 20).map(|_| random.random()).collect::<Vec<u8>>());
    run.receipts.push(build_receipts("a", 0, (1..=4096).map(|index| index * 256).collect()));
    let footer = Footer::decode(&encode_runs(&[run], 4096)).unwrap();
    let get_length = |span: &BlockSpan| span.byte_range.end - span.byte_range.start;
    assert!(
        get_length(&footer.find_blocks(StreamId(1), StreamOffset(500_000)..StreamOffset(500_100)).unwrap())
            < 9000
    );
    assert!(footer.find_receipt_blocks(StreamId(1)).iter().map(get_length).sum::<u64>() < 9000);
}

#[test]
fn detect_every_flipped_bit_and_truncation() {
    let mut bytes = encode_runs(&[build_run(1, 0, &[7; 100]), build_run(2, 5, b"hello")], 64);
    for index in 0..bytes.len() {
        for bit in 0..8 {
            bytes[index] ^= 1 << bit;
            assert!(decode_runs(&bytes).is_err(), "byte {index} bit {bit}");
            bytes[index] ^= 1 << bit;
        }
        assert!(decode_runs(&bytes[..index]).is_err() && decode_runs(&bytes[index + 1..]).is_err());
    }
}

#[test]
fn reject_blocks_of_another_segment_and_excess_size() {
    let (bytes, other_bytes) =
        (encode_runs(&[build_run(1, 0, b"abc")], 999), encode_runs(&[build_run(1, 0, b"xyz")], 999));
    let footer = Footer::decode(&bytes).unwrap();
    assert!(matches!(footer.decode_runs(&other_bytes, 999), Err(SegmentError::Checksum { .. })));
    assert!(matches!(footer.decode_runs(&bytes, 3), Err(SegmentError::TooLarge { .. })));
    let expected = SegmentIdentity { group: GroupId(8), ..IDENTITY };
    assert!(matches!(Footer::decode_expected(&bytes, expected), Err(SegmentError::Identity { .. })));
}

fn compute_checksum(bytes: &[u8]) -> [u8; 4] {
    (crc_fast::checksum(crc_fast::CrcAlgorithm::Crc32Iscsi, bytes) as u32).to_le_bytes()
}

/// Recomputes the checksums of a segment with one block, so that the parsers see its changed bytes.
fn repair_checksums(bytes: &mut [u8], footer_start: usize) {
    let length = bytes.len();
    let block_checksum = compute_checksum(&bytes[..footer_start]);
    bytes[length - TRAILER_BYTES - 4..length - TRAILER_BYTES].copy_from_slice(&block_checksum);
    let footer_checksum = compute_checksum(&bytes[footer_start..length - 4]);
    bytes[length - 4..].copy_from_slice(&footer_checksum);
}

#[test]
fn refuse_unknown_version() {
    let mut bytes = encode_runs(&[build_run(1, 0, b"abc")], 999);
    let (length, footer_byte_count) = (bytes.len(), Footer::decode_byte_count(&bytes).unwrap());
    bytes[length - 5] = 2;
    repair_checksums(&mut bytes, length - footer_byte_count);
    assert_eq!(decode_runs(&bytes), Err(SegmentError::UnsupportedVersion(2)));
}

#[test]
fn survive_mutations_with_valid_checksums() {
    let mut runs = [build_run(1, u64::MAX - 9, b"qwertz"), build_run(u64::MAX, 5, b"hello")];
    runs[1].receipts.push(build_receipts("a", u64::MAX - 2, vec![7, u64::MAX]));
    let original = encode_runs(&runs, 999);
    let footer_start = original.len() - Footer::decode_byte_count(&original).unwrap();
    let mut random = SmallRng::seed_from_u64(1);
    let mut accepted_count = 0;
    for _ in 0..50_000 {
        let mut bytes = original.clone();
        for _ in 0..random.random_range(1..4) {
            bytes[random.random_range(0..original.len())] = random.random();
        }
        repair_checksums(&mut bytes, footer_start);
        if let Ok(data) = read_range(&bytes, StreamId(u64::MAX), StreamOffset(6)..StreamOffset(9)) {
            assert!(data.len() <= 3);
        }
        if let Ok(runs) = decode_runs(&bytes) {
            accepted_count += 1;
            assert!(decode_runs(&encode_runs(&merge_runs(runs).unwrap(), 999)).is_ok());
        }
    }
    assert!((1..50_000).contains(&accepted_count), "accepted_count is {accepted_count}");
}

#[test]
fn merge_contiguous_runs_and_keep_runs_around_a_gap() {
    let mut runs =
        [build_run(2, 0, b"ab"), build_run(1, 5, b"x"), build_run(2, 2, b"cd"), build_run(1, 9, b"y")];
    runs[0].receipts = vec![build_receipts("a", 0, vec![1]), build_receipts("b", 0, vec![2])];
    runs[2].receipts = vec![build_receipts("a", 1, vec![3, 4])];
    let mut expected = build_run(2, 0, b"abcd");
    expected.descriptor = runs[2].descriptor.clone();
    expected.receipts = vec![build_receipts("a", 0, vec![1, 3, 4]), build_receipts("b", 0, vec![2])];
    assert_eq!(merge_runs(runs.clone()).unwrap(), [runs[1].clone(), runs[3].clone(), expected]);
    let result = merge_runs([build_run(1, 0, b"ab"), build_run(1, 1, b"bc")]);
    assert!(matches!(result, Err(SegmentError::OverlappingRuns { .. })));
}

fn rewrite_in_steps(mut rewriter: impl Rewriter) -> RewriteOutput {
    while !rewriter.advance(100).unwrap() {}
    rewriter.finish().unwrap()
}

fn store_runs(runs: &[StreamRun], block_bytes: usize) -> StoredSegment {
    let bytes = encode_runs(runs, block_bytes);
    StoredSegment::new(Footer::decode(&bytes).unwrap(), bytes.into()).unwrap()
}

fn decode_output(output: RewriteOutput) -> Vec<StreamRun> {
    let RewriteOutput::Segment(segment) = output else { panic!("expected a segment, got {output:?}") };
    Footer::decode(&segment.bytes).unwrap().decode_runs(&segment.bytes, u64::MAX).unwrap()
}

#[test]
fn merge_objects_like_decoded_runs_also_beyond_32_bit_offsets() {
    for seed in 0..100 {
        let mut random = SmallRng::seed_from_u64(seed);
        let first_runs = generate_runs(&mut random);
        let continue_run = |run: &StreamRun| {
            let gap = [0, 0, 0, 1 << 33][random.random_range(0..4)];
            let data = vec![b'z'; random.random_range(0..3) * 200];
            build_run(run.stream_id.0, run.start_offset.0 + run.data.len() as u64 + gap, &data)
        };
        let second_runs: Vec<_> = first_runs.iter().step_by(2).map(continue_run).collect();
        let merger = Merger::new(
            vec![store_runs(&first_runs, 64), store_runs(&second_runs, 500)],
            WriterOptions::default(),
        );
        let expected_runs = merge_runs(first_runs.into_iter().chain(second_runs)).unwrap();
        assert_eq!(decode_output(rewrite_in_steps(merger)), expected_runs, "seed {seed}");
    }
}

#[test]
fn erase_only_the_listed_streams_and_prefixes() {
    for seed in 0..100 {
        let mut runs = generate_runs(&mut SmallRng::seed_from_u64(seed));
        let input = store_runs(&runs, [64, 4096][seed as usize % 2]);
        let cut = runs[3].data.len() / 2;
        let scopes = [
            (1, ErasureScope::All),
            (3, ErasureScope::Prefix(runs[3].start_offset + cut as u64)),
            (5, ErasureScope::AllButMarker(IDENTITY.first_segment)),
            (7, ErasureScope::AllButMarker(SegmentId(99))),
        ];
        let erasures = scopes.map(|(index, scope)| Erasure::new(runs[index].stream_id, scope));
        for (index, byte_count) in [(3, cut), (5, runs[5].data.len())] {
            runs[index].data = runs[index].data.slice(byte_count..);
            runs[index].start_offset += byte_count as u64;
        }
        runs[5].receipts.clear();
        runs.remove(7);
        runs.remove(1);
        let output = rewrite_in_steps(Eraser::new(input, erasures.to_vec().into()));
        assert_eq!(decode_output(output), runs, "seed {seed}");
    }
}

#[test]
fn merge_with_erasures_like_erasing_each_input_first() {
    for seed in 0..100 {
        let mut random = SmallRng::seed_from_u64(seed);
        let first_runs = generate_runs(&mut random);
        let continue_run = |run: &StreamRun| {
            build_run(run.stream_id.0, run.start_offset.0 + run.data.len() as u64, &[b'z'; 200])
        };
        let second_runs: Vec<_> = first_runs.iter().map(continue_run).collect();
        let draw_erasure = |run: &StreamRun| {
            let scopes = [
                ErasureScope::Prefix(run.start_offset + random.random_range(0..run.data.len() as u64 + 300)),
                ErasureScope::AllButMarker(IDENTITY.first_segment),
                ErasureScope::AllButMarker(SegmentId(99)),
                ErasureScope::All,
            ];
            Erasure::new(run.stream_id, scopes[random.random_range(0..scopes.len())])
        };
        let erasures = Arc::new(first_runs.iter().step_by(2).map(draw_erasure).collect::<Vec<_>>());
        let inputs = vec![store_runs(&first_runs, 64), store_runs(&second_runs, 500)];
        let erase_input =
            |input: &StoredSegment| match rewrite_in_steps(Eraser::new(input.clone(), erasures.clone())) {
                RewriteOutput::Unchanged => decode_runs(input.get_bytes()).unwrap(),
                output => decode_output(output),
            };
        let expected_runs = merge_runs(inputs.iter().flat_map(erase_input)).unwrap();
        let merger = Merger::new(inputs, WriterOptions::default()).with_erasures(erasures);
        assert_eq!(decode_output(rewrite_in_steps(merger)), expected_runs, "seed {seed}");
    }
}
