//! Measures stored size and speed for several block sizes and compression levels.
//!
//! Usage: `cargo run --release -p tailwater-segment --example measure_format -- TEXT_FILE`
//!
//! The file is cut into streams of 300-byte appends on average, each with a receipt. No byte is used twice.

use std::hint::black_box;
use std::time::Instant;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tailwater_segment::{EncodedSegment, Footer, SegmentIdentity, SegmentWriter, WriterOptions};
use tailwater_types::{Bytes, GroupId, ReceiptRun, SegmentId, StreamId, StreamName, StreamOffset, StreamRun};

const IDENTITY: SegmentIdentity =
    SegmentIdentity { group: GroupId(1000), first_segment: SegmentId(5000), last_segment: SegmentId(5000) };

/// A label, the appends in each run, and the runs in each encoded segment.
const SHAPES: [(&str, usize, usize); 4] =
    [("object", 200, 40), ("fragment", 30, 13), ("sparse object", 1, 6500), ("one append", 1, 1)];

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let text = Bytes::from(std::fs::read(std::env::args().nth(1).ok_or("expected a text file")?)?);
    println!("| Shape | Block KiB | Level | Stored | Footer | Encode MB/s | Decode MB/s | 300 B read µs |");
    for (label, append_count, run_count) in SHAPES {
        let runs = build_runs(text.clone(), append_count);
        let default = WriterOptions::default();
        let block_options =
            [4, 16, 32, 128, 256].map(|size| WriterOptions { block_bytes: size << 10, ..default });
        let level_options =
            [-1, 3, 6].map(|compression_level| WriterOptions { compression_level, ..default });
        let variants = block_options.into_iter().chain(level_options).filter(|_| label == "object");
        for options in [default].into_iter().chain(variants) {
            print!("| {label} | {} | {} ", options.block_bytes >> 10, options.compression_level);
            measure_options(&runs.chunks(run_count).collect::<Vec<_>>(), options);
        }
    }
    Ok(())
}

fn build_runs(mut text: Bytes, append_count: usize) -> Vec<StreamRun> {
    let mut random = SmallRng::seed_from_u64(1);
    let mut runs = Vec::new();
    while text.len() > append_count * 600 {
        let start_offset = random.random_range(0..100_000);
        let mut end_offset = start_offset;
        let end_offsets = (0..append_count).map(|_| {
            end_offset += random.random_range(20..=580);
            end_offset
        });
        let (end_offsets, producer_id) =
            (end_offsets.map(StreamOffset).collect(), format!("{:016x}", random.random::<u64>()).into());
        runs.push(StreamRun {
            stream_id: StreamId(1_000_000 + runs.len() as u64),
            name: StreamName::parse(&format!("chat/{:032x}", random.random::<u128>())).expect("valid name"),
            start_offset: StreamOffset(start_offset),
            data: text.split_to((end_offset - start_offset) as usize),
            receipts: vec![ReceiptRun {
                producer_id,
                epoch: 0,
                first_sequence: start_offset / 300,
                end_offsets,
            }],
            descriptor: format!("text/plain{:06x}", random.random_range(0..1 << 24)).into(),
        });
    }
    runs
}

/// Returns the result of `task` and the median of five durations, in seconds.
fn measure_task<T>(task: impl Fn() -> T) -> (T, f64) {
    let mut durations = [(); 5].map(|()| {
        let start = Instant::now();
        black_box(task());
        start.elapsed()
    });
    durations.sort();
    (task(), durations[2].as_secs_f64())
}

fn measure_options(inputs: &[&[StreamRun]], options: WriterOptions) {
    let encode_runs = |runs: &&[StreamRun]| {
        let mut writer = SegmentWriter::with_options(IDENTITY, options);
        runs.iter().for_each(|run| writer.add_run(run));
        writer.finish()
    };
    let (segments, encode_seconds) = measure_task(|| inputs.iter().map(encode_runs).collect::<Vec<_>>());
    let footers: Vec<_> = segments.iter().map(|segment| Footer::decode(&segment.bytes).unwrap()).collect();
    let decode_runs = |index: usize| footers[index].decode_runs(&segments[index].bytes, u64::MAX).unwrap();
    let (decoded, decode_seconds) = measure_task(|| (0..inputs.len()).map(decode_runs).collect::<Vec<_>>());
    assert_eq!(decoded, inputs);
    let ((), read_seconds) = measure_task(|| {
        for (index, runs) in inputs.iter().enumerate() {
            runs.iter().for_each(|run| read_run_prefix(&footers[index], &segments[index], run));
        }
    });
    let input_bytes = inputs.concat().iter().map(|run| run.data.len()).sum::<usize>() as f64;
    let get_percentage = |get_size: fn(&EncodedSegment) -> u64| {
        100.0 * segments.iter().map(get_size).sum::<u64>() as f64 / input_bytes
    };
    println!(
        "| {:.1}% | {:.3}% | {:.0} | {:.0} | {:.1} |",
        get_percentage(|segment| segment.byte_count),
        get_percentage(|segment| segment.footer_byte_count.into()),
        input_bytes / encode_seconds / 1e6,
        input_bytes / decode_seconds / 1e6,
        read_seconds * 1e6 / inputs.concat().len() as f64,
    );
}

fn read_run_prefix(footer: &Footer, segment: &EncodedSegment, run: &StreamRun) {
    let expected = &run.data[..run.data.len().min(300)];
    let range = run.start_offset..run.start_offset + expected.len() as u64;
    let span = footer.find_blocks(run.stream_id, range.clone()).unwrap();
    let span_bytes = &segment.bytes[span.byte_range.start as usize..span.byte_range.end as usize];
    let mut output = Vec::new();
    footer.copy_range(&span, span_bytes, run.stream_id, range, &mut output).unwrap();
    assert_eq!(output, expected);
}
