//! Runs one seed, or a range of seeds on several threads.

use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::task::LocalSet;

use crate::run_state::{begin_run, finish_run, get_elapsed_time};
use crate::{Coverage, Scenario, Violation};

/// The result of one seed. Two runs of a seed give equal reports.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Report {
    /// The seed.
    pub seed: u64,
    /// The first failed check.
    pub violation: Option<Violation>,
    /// A hash of every peer message, object store request and client result, with their times.
    pub trace_hash: u64,
    /// The paths that were reached.
    pub coverage: Coverage,
    /// The length of the run.
    pub simulated_time: Duration,
}

/// The results of many seeds.
#[derive(Debug, Default)]
pub struct Summary {
    /// The number of seeds that passed.
    pub passed_count: u64,
    /// The seeds that failed, in ascending order.
    pub failures: Vec<(u64, Violation)>,
    /// The sum of all seeds' counters.
    pub coverage: Coverage,
    /// The sum of all seeds' lengths.
    pub simulated_time: Duration,
}

/// Runs `scenario` with `seed` on the current thread.
pub fn run_seed(scenario: &Scenario, seed: u64) -> Report {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    let runtime = builder.enable_time().start_paused(true).build().expect("the runtime needs no I/O driver");
    let runtime_guard = runtime.enter();
    let violated = begin_run(seed);
    let tasks = LocalSet::new();
    let run_until_violation = async {
        tokio::select! {
            biased;
            () = violated.wait_until_raised() => {}
            () = scenario.run() => {}
        }
    };
    // The panic hook has recorded any panic as a violation.
    catch_unwind(AssertUnwindSafe(|| tasks.block_on(&runtime, run_until_violation))).ok();
    let simulated_time = get_elapsed_time();
    drop(tasks);
    drop(runtime_guard);
    drop(runtime);
    let state = finish_run();
    Report {
        seed,
        violation: state.violation,
        trace_hash: state.trace_hash,
        coverage: state.coverage,
        simulated_time,
    }
}

/// Runs `seeds` on `thread_count` threads. No further seed starts once `observe_report` returns false.
pub fn run_seeds(
    scenario: &Scenario,
    seeds: Range<u64>,
    thread_count: usize,
    observe_report: impl Fn(&Report, &Summary) -> bool + Sync,
) -> Summary {
    let (seeds, summary) = (Mutex::new(seeds), Mutex::new(Summary::default()));
    let take_seed = || seeds.lock().next();
    let run_remaining_seeds = || {
        while let Some(seed) = take_seed() {
            let report = run_seed(scenario, seed);
            let mut summary = summary.lock();
            summary.add_report(&report);
            if !observe_report(&report, &summary) {
                *seeds.lock() = 0..0;
            }
        }
    };
    std::thread::scope(|scope| (0..thread_count).for_each(|_| drop(scope.spawn(run_remaining_seeds))));
    let mut summary = summary.into_inner();
    summary.failures.sort_by_key(|(seed, _)| *seed);
    summary
}

impl Summary {
    fn add_report(&mut self, report: &Report) {
        match &report.violation {
            Some(violation) => self.failures.push((report.seed, violation.clone())),
            None => self.passed_count += 1,
        }
        for (path, count) in &report.coverage {
            *self.coverage.entry(path).or_default() += count;
        }
        self.simulated_time += report.simulated_time;
    }
}
