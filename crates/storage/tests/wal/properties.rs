//! Seeded random histories.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tailwater_storage::{Disk, DiskOperation, FreshnessMarker};
use tailwater_types::Trust;

use crate::harness::{Batch, FILE_BYTES, Machine, Run};

fn generate_content(random: &mut StdRng) -> Vec<u8> {
    let maximum_length = *[0, 100, 100, 3000, 3000, 9000, 2 * FILE_BYTES].choose(random).unwrap();
    let mut content = vec![0; random.random_range(0..=maximum_length)];
    if random.random_bool(0.8) {
        random.fill(&mut content[..]);
    }
    content
}

/// What recovery must and may return.
#[derive(Default)]
struct History {
    /// Synced or replayed, and not covered by the checkpoint.
    durable: Vec<Batch>,
    /// The batches of the interrupted commit.
    in_flight: Vec<Batch>,
}

/// Commits, checkpoints and maintains files until `step_count` is reached or the disk fails.
fn run_workload(
    machine: &mut Machine,
    run: &mut Run,
    history: &mut History,
    step_count: u32,
    random: &mut StdRng,
) {
    for _ in 0..step_count {
        for _ in 0..random.random_range(1..4) {
            let content = generate_content(random);
            history.in_flight.push((run.queue.submit(&content), content));
        }
        if random.random_bool(0.15) {
            // A checkpoint may cover batches that the WAL has not synced.
            let first_sequence = history.durable.first().unwrap_or(&history.in_flight[0]).0;
            let sequence = random.random_range(first_sequence..=run.queue.get_next_sequence());
            machine.write_checkpoint(run, sequence);
        }
        let is_synced = run.writer.write_pending().is_ok();
        if is_synced {
            history.durable.append(&mut history.in_flight);
        }
        for batches in [&mut history.durable, &mut history.in_flight] {
            batches.retain(|(sequence, _)| *sequence >= machine.replay_from_sequence);
        }
        if !is_synced || (random.random_bool(0.3) && run.queue.maintain_files().is_err()) {
            return;
        }
    }
}

#[test]
fn retain_synced_batches_across_repeated_crashes_and_power_losses() {
    let (mut dropped_commit_count, mut recovered_commit_count) = (0, 0);
    for seed in 0..300 {
        let random = &mut StdRng::seed_from_u64(seed);
        let mut machine = Machine::default();
        let mut history = History::default();
        history.durable.push(machine.start_run().commit_batch(b"first"));
        let mut expected_trust = Trust::Verified;
        for _ in 0..20 {
            if random.random_bool(0.2) {
                machine.disk.inject_error(DiskOperation::Any, random.random_range(0..40));
            }
            if let Ok(mut run) = machine.try_start_run() {
                assert_eq!(run.recovery.trust, expected_trust, "seed {seed}: {:?}", run.recovery);
                let suffix = run.replayed.strip_prefix(&history.durable[..]);
                let suffix = suffix.unwrap_or_else(|| panic!("seed {seed}: a durable batch is missing"));
                assert!(suffix.is_empty() || suffix == history.in_flight, "seed {seed}: unexpected batch");
                dropped_commit_count += u32::from(suffix.len() < history.in_flight.len());
                recovered_commit_count += u32::from(!suffix.is_empty());
                assert!(run.queue.get_next_sequence() >= machine.minimum_next_sequence);
                history = History { durable: run.replayed.clone(), in_flight: Vec::new() };

                let operation = *[DiskOperation::Sync, DiskOperation::Any].choose(random).unwrap();
                let success_count = *[0, 1, 2, 3, 5, 10, 25, 40].choose(random).unwrap();
                machine.disk.inject_error(operation, success_count);
                let step_count = random.random_range(0..30);
                run_workload(&mut machine, &mut run, &mut history, step_count, random);
            }
            machine.disk.clear_errors();
            if random.random_bool(0.6) {
                machine.lose_power(random.random());
            }
            let has_marker = machine.marker.load_position().is_some();
            expected_trust = if has_marker { Trust::Verified } else { Trust::Unverified };
        }
    }
    assert!(dropped_commit_count > 100 && recovered_commit_count > 100);
}

/// Corrupts one file after a clean run. Recovery must replay everything or report `Lost`, must
/// keep reporting it until a new batch is synced, and must then continue from the intact prefix.
fn check_corruption(corrupt_file: impl Fn(&Machine, &str, &mut StdRng)) {
    let mut loss_count = 0;
    for seed in 0..600 {
        let random = &mut StdRng::seed_from_u64(seed);
        let mut machine = Machine::default();
        let mut history = History::default();
        for _ in 0..2 {
            let mut run = machine.start_run();
            let step_count = random.random_range(1..12);
            run_workload(&mut machine, &mut run, &mut history, step_count, random);
        }
        corrupt_file(&machine, machine.list_paths().choose(random).unwrap(), random);
        if seed % 2 == 0 {
            machine.lose_power(seed);
        }

        let first_run = machine.start_run();
        assert!(history.durable.starts_with(&first_run.replayed), "seed {seed}: not a prefix");
        if first_run.replayed != history.durable {
            assert_eq!(first_run.recovery.trust, Trust::Lost, "seed {seed}");
            loss_count += 1;
        }
        first_run.queue.maintain_files().unwrap();
        let mut second_run = machine.start_run();
        assert_eq!(second_run.recovery, first_run.recovery, "seed {seed}");

        let mut expected = first_run.replayed;
        expected.push(second_run.commit_batch(b"loss of trust"));
        let third_run = machine.start_run();
        assert_eq!(third_run.recovery.trust, Trust::Verified, "seed {seed}");
        assert!(third_run.replayed == expected, "seed {seed}: abandoned batches reappeared");
    }
    assert!(loss_count > 100, "only {loss_count} faults hit live frames");
}

#[test]
fn never_mistake_bit_flip_for_torn_write() {
    check_corruption(|machine, path, random| {
        let length = machine.disk.open_file(path).unwrap().get_length().unwrap();
        machine.disk.flip_bit(path, random.random_range(0..length * 8)).unwrap();
    });
}

#[test]
fn never_mistake_truncation_for_torn_write() {
    check_corruption(|machine, path, random| {
        let file = machine.disk.open_file(path).unwrap();
        file.set_length(random.random_range(0..file.get_length().unwrap())).unwrap();
        file.sync().unwrap();
    });
}
