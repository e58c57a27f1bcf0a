//! Runs one group at the design peak on simulated time, and reports requests, size and cold-read time.
//!
//! Usage: `cargo run --release -p tailwater-tiering --example compare_policies -- TEXT_FILE chat|sparse
//! FLUSH_SECONDS COMPACTION_SECONDS`
//!
//! Counts come from the store and are scaled to 3,072 groups and 30 days. GET latency is log-normal.

#![allow(dead_code, reason = "the tests use the rest of these modules")]

#[path = "../tests/tiering/node.rs"]
mod node;

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tailwater_tiering::{LifecycleConfig, StoredReader, TieringConfig};
use tailwater_types::{Bytes, StreamOffset};
use tokio::time::Instant;

use crate::node::{GROUP, TestNode, build_append, build_create};

const RUN_SECONDS: u64 = 2 * 3600;
/// The ratio of a cluster's month to this run.
const MONTH_FACTOR: f64 = 3072.0 * 30.0 * 86_400.0 / RUN_SECONDS as f64;
const READ_COUNT: usize = 1000;

struct Conversation {
    name: String,
    producer_id: String,
    next_sequence: u64,
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let [_, path, shape, flush, compaction] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("expected TEXT_FILE chat|sparse FLUSH_SECONDS COMPACTION_SECONDS".into());
    };
    let lifecycle = LifecycleConfig {
        compaction_interval: Duration::from_secs(compaction.parse()?),
        ..Default::default()
    };
    let flush_interval = Duration::from_secs(flush.parse()?);
    let config = TieringConfig {
        flush_interval,
        lifecycle,
        block_cache_bytes: 0,
        footer_cache_bytes: 0,
        ..Default::default()
    };
    let mut node = TestNode::start(1, config.clone());
    let (conversations, byte_count) =
        write_traffic(&mut node, std::fs::read(path)?.into(), shape == "sparse").await;

    let get_header = |node: &TestNode| node.shard.open_view().get_header().cloned().unwrap();
    let (state, header) = (node.store.state.lock().clone(), get_header(&node));
    let (put_count, put_bytes) = (state.puts.len(), state.puts.iter().map(|(_, size)| size).sum::<usize>());
    let dollars =
        MONTH_FACTOR * ((put_count + state.list_count) as f64 * 5e-6 + state.get_count as f64 * 4e-7);
    print!(
        "| {shape} | {flush} s | {compaction} s | {put_count} | {} | {} | ${dollars:.0} | {} | {:.1}% | {:.2} |",
        state.get_count,
        state.list_count,
        header.object_count,
        100.0 * header.object_bytes as f64 / byte_count as f64,
        put_bytes as f64 / header.object_bytes as f64,
    );
    node.store.state.lock().latency = Duration::from_millis(50);
    node.store.state.lock().latency_p99_factor = Some(10.0);
    for hedges_gets in [false, true] {
        node.reader = StoredReader::new(node.create_context(TieringConfig { hedges_gets, ..config.clone() }));
        measure_reads(&node, &conversations[..conversations.len() / 2]).await;
    }
    // A quarter of this run's bytes can await their merge, but almost none of 90 days' bytes do.
    node.store.state.lock().latency_p99_factor = None;
    node.run_for(2 * lifecycle.compaction_interval.as_millis().min(1_800_000) as u64).await;
    node.shard.write_checkpoint();
    println!(" {:.1}% when merged |", 100.0 * get_header(&node).object_bytes as f64 / byte_count as f64);
    Ok(())
}

/// Chat is a response of 20-500 appends every two seconds; two in three continue a recent conversation.
/// Sparse traffic spreads the same 130 appends/s evenly over 6,500 streams.
async fn write_traffic(node: &mut TestNode, text: Bytes, is_sparse: bool) -> (Vec<Conversation>, usize) {
    let mut random = SmallRng::seed_from_u64(1);
    let (mut conversations, mut responses, mut byte_count) = (Vec::<Conversation>::new(), Vec::new(), 0);
    for second in 0..RUN_SECONDS {
        for _ in 0..if is_sparse { 130 } else { second % 2 } {
            let (recent_count, new_probability) = if is_sparse { (6500, 0.005) } else { (100, 1.0 / 3.0) };
            let mut age = random.random_range(0..recent_count);
            if age >= conversations.len() || random.random_bool(new_probability) {
                let name = format!("chat/{:032x}", random.random::<u128>());
                node.shard.apply_named_operation(&name, build_create(Bytes::new()));
                let producer_id = format!("{:016x}", random.random::<u64>());
                conversations.push(Conversation { name, producer_id, next_sequence: 0 });
                age = 0;
            }
            responses.push((
                conversations.len() - 1 - age,
                if is_sparse { 1 } else { random.random_range(20..=500) },
            ));
        }
        for (index, remaining_count) in &mut responses {
            let conversation = &mut conversations[*index];
            for _ in 0..15.min(*remaining_count) {
                let (start, length) = (byte_count % (text.len() - 600), random.random_range(20..=580));
                let data = text.slice(start..start + length);
                let append = build_append(&conversation.producer_id, conversation.next_sequence, data);
                node.shard.apply_named_operation(&conversation.name, append);
                conversation.next_sequence += 1;
                (byte_count, *remaining_count) = (byte_count + length, *remaining_count - 1);
            }
        }
        responses.retain(|(_, remaining_count)| *remaining_count > 0);
        node.run_for(1000).await;
        if second % 5 == 0 {
            node.shard.write_checkpoint();
        }
    }
    node.drain_to_store().await;
    (conversations, byte_count)
}

/// Prints the GETs for each first page, and its median and 99th percentile time, with empty caches.
async fn measure_reads(node: &TestNode, conversations: &[Conversation]) {
    let (mut durations, initial_get_count) = (Vec::new(), node.store.state.lock().get_count);
    for conversation in conversations.iter().cycle().take(READ_COUNT) {
        let (read, start) =
            (node.plan_named_read(GROUP, &conversation.name, StreamOffset::ZERO, 1 << 20), Instant::now());
        node.reader
            .read_stored_bytes(GROUP, read, Default::default(), Default::default())
            .await
            .expect("the store has no faults");
        durations.push(start.elapsed().as_millis());
    }
    durations.sort_unstable();
    let get_count = (node.store.state.lock().get_count - initial_get_count) as f64 / READ_COUNT as f64;
    print!(" {get_count:.1} | {} / {} |", durations[READ_COUNT / 2], durations[READ_COUNT * 99 / 100]);
}
