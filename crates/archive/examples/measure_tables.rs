//! Prints the local and the stored bytes of each archived stream, and the time to write, probe and read it.
//!
//! `cargo run --release -p tailwater-archive --example measure_tables`

use std::collections::BTreeSet;
use std::hint::black_box;
use std::time::Instant;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tailwater_archive::{Block, IndexPage, TableLayout, TableWriter};

const STREAM_COUNT: usize = 500_000;
const SAMPLE_COUNT: usize = 5000;
/// A page's row has a tag, a run ID and the table's key, and the row store adds about as much again.
const ROW_OVERHEAD_BYTES: usize = 48;

/// Resembles a stream row with `producer_count` random UUIDs, each with one extent.
fn draw_value(random: &mut SmallRng, producer_count: usize) -> Vec<u8> {
    let mut value = vec![1, 2, 0, 0, 0, 0, 1, 49, 0, 0, 1, 0, 0, 0, 0, 49, 0, 0, 1, 0];
    value.extend((0..18).map(|_| random.random::<u8>()));
    for _ in 0..producer_count {
        value.extend(format!("\x24{:032x}----\0\x01\0", random.random::<u128>()).into_bytes());
        value.extend((0..9).map(|_| random.random::<u8>()));
    }
    value
}

fn measure_table(label: &str, names: &BTreeSet<String>, producer_count: usize, layout: TableLayout) {
    let random = &mut SmallRng::seed_from_u64(2);
    let values: Vec<_> = names.iter().map(|_| draw_value(random, producer_count)).collect();
    let (started_at, mut writer) = (Instant::now(), TableWriter::new(layout));
    names.iter().zip(&values).for_each(|(name, value)| writer.add_record(name.as_bytes(), value));
    let table = writer.finish_table().expect("names is not empty");
    let write_time = started_at.elapsed() / names.len() as u32;

    let sample: Vec<_> = names.iter().step_by(names.len() / SAMPLE_COUNT).map(String::as_bytes).collect();
    let find_block = |name: &[u8]| {
        let page = &table.pages[table.pages.partition_point(|page| page.last_name < name)];
        IndexPage::decode(&page.bytes).unwrap().find_block(name).unwrap().clone()
    };
    let started_at = Instant::now();
    let entries: Vec<_> = sample.iter().map(|name| find_block(name)).collect();
    let probe_time = started_at.elapsed() / sample.len() as u32;
    let started_at = Instant::now();
    for (name, entry) in sample.iter().zip(&entries) {
        let range = entry.get_byte_range();
        let block = Block::decode(entry, &table.bytes[range.start as usize..range.end as usize]).unwrap();
        black_box(block.find_value(name).unwrap());
    }
    let read_time = started_at.elapsed() / sample.len() as u32;

    let page_sizes =
        table.pages.iter().map(|page| page.last_name.len() + page.bytes.len() + ROW_OVERHEAD_BYTES);
    let index_bytes: usize = page_sizes.sum();
    println!(
        "| {label} | {producer_count} | {} | {:.2} | {} | {:.0} | {write_time:.1?} | {probe_time:.1?} | {read_time:.0?} |",
        layout.page_name_count,
        index_bytes as f64 / names.len() as f64,
        index_bytes / table.pages.len(),
        table.bytes.len() as f64 / names.len() as f64,
    );
}

fn main() {
    let random = &mut SmallRng::seed_from_u64(1);
    println!(
        "| Names | Producers | Names per page | Local B | B per page | Bucket B | Write | Probe | Block |"
    );
    for streams_per_user in [0, 1, 3, 20] {
        let names: BTreeSet<_> = (0..STREAM_COUNT)
            .map(|index| match index.checked_div(streams_per_user) {
                None => format!("chat/{:032x}", random.random::<u128>()),
                Some(user) => format!("user/{user}/~/chat/{:032x}", random.random::<u128>()),
            })
            .collect();
        let label =
            if streams_per_user == 0 { "Flat".to_owned() } else { format!("{streams_per_user} per user") };
        for (producer_count, page_name_count) in [(0, 2048), (1, 2048), (10, 2048), (1, 512), (1, 8192)] {
            measure_table(
                &label,
                &names,
                producer_count,
                TableLayout { page_name_count, ..TableLayout::default() },
            );
        }
    }
}
