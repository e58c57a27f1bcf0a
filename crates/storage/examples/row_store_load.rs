//! Loads the row store like a node's checkpoints do, then measures opening it and verified lookups.
//!
//! Usage: `cargo run --release -p tailwater-storage --example row_store_load -- <directory> <rows>`

use std::error::Error;
use std::io;
use std::time::{Duration, Instant};

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tailwater_storage::{LsmConfig, LsmRowStore, RowChange, RowStore};
use xxhash_rust::xxh3::xxh3_128;

const GROUP_COUNT: u128 = 3072;
const NEW_ROWS_PER_COMMIT: u64 = 200_000;
const UPDATES_PER_COMMIT: u64 = 40_000;
const LOOKUP_COUNT: usize = 200_000;

/// Returns a 41-byte key with a group prefix and a random name.
fn build_key(row_index: u64) -> Bytes {
    let hash = xxh3_128(&row_index.to_le_bytes());
    format!("{:04}chat/{hash:032x}", hash % GROUP_COUNT).into()
}

/// Returns a 100-byte value, 48 bytes of which are incompressible.
fn build_value(row_index: u64) -> Bytes {
    let mut value: Vec<u8> =
        (1..4).flat_map(|part| xxh3_128(&(row_index + (part << 60)).to_le_bytes()).to_le_bytes()).collect();
    value.resize(100, b'x');
    value.into()
}

/// Returns new rows and rewrites of older ones, skewed toward recent rows.
fn build_changes(first_index: u64, random: &mut StdRng) -> Vec<RowChange> {
    let updates =
        (0..UPDATES_PER_COMMIT).map(|_| (first_index as f64 * (1.0 - random.random::<f64>().powi(4))) as u64);
    let indexes = (first_index..first_index + NEW_ROWS_PER_COMMIT).chain(updates);
    let mut changes: Vec<_> = indexes.map(|index| (build_key(index), Some(build_value(index)))).collect();
    changes.sort_unstable();
    changes.dedup();
    changes
}

fn print_latencies(name: &str, mut latencies: Vec<Duration>) {
    latencies.sort_unstable();
    let [p50, p99, maximum] =
        [50, 99, 100].map(|percentile| latencies[(latencies.len() - 1) * percentile / 100]);
    let total: Duration = latencies.iter().sum();
    println!("{name}: p50 {p50:.1?}, p99 {p99:.1?}, max {maximum:.1?}, total {total:.1?}");
}

fn load_rows(store: &LsmRowStore, row_count: u64, random: &mut StdRng) -> io::Result<()> {
    let (mut commit_latencies, mut compaction_latencies) = (Vec::new(), Vec::new());
    for first_index in (0..row_count).step_by(NEW_ROWS_PER_COMMIT as usize) {
        let changes = build_changes(first_index, random);
        let start_time = Instant::now();
        store.commit(changes)?;
        let commit_end_time = Instant::now();
        while store.compact()? {}
        commit_latencies.push(commit_end_time - start_time);
        compaction_latencies.push(commit_end_time.elapsed());
    }
    print_latencies("commit", commit_latencies);
    print_latencies("compaction after a commit", compaction_latencies);
    Ok(())
}

fn main() -> Result<(), Box<dyn Error>> {
    let [_, parent, row_count] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("usage: row_store_load <directory> <rows>".into());
    };
    let row_count: u64 = row_count.parse()?;
    let directory = tempfile::tempdir_in(parent)?;
    let mut random = StdRng::seed_from_u64(1);
    load_rows(&LsmRowStore::open(&directory, LsmConfig::default())?, row_count, &mut random)?;

    let start_time = Instant::now();
    let store = LsmRowStore::open(&directory, LsmConfig::default())?;
    println!("open: {:.1?}; tables: {} MiB", start_time.elapsed(), store.get_usage().live_bytes >> 20);
    for (name, indexes) in [("miss", 1 << 40..1 << 41), ("hit", 0..row_count)] {
        let mut latencies = Vec::new();
        for _ in 0..LOOKUP_COUNT {
            let index = random.random_range(indexes.clone());
            let key = build_key(index);
            let start_time = Instant::now();
            let value = store.snapshot().get(&key)?;
            latencies.push(start_time.elapsed());
            assert_eq!(value, (index < row_count).then(|| build_value(index)));
        }
        print_latencies(name, latencies);
    }
    for (path, prefix) in [("/proc/self/status", "VmHWM"), ("/proc/self/io", "wchar")] {
        let content = std::fs::read_to_string(path).unwrap_or_default();
        content.lines().filter(|line| line.starts_with(prefix)).for_each(|line| println!("{line}"));
    }
    Ok(())
}
