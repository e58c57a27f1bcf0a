//! The state that a stopping node shares with its workers and its reports.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering};

use tailwater_types::WorkerIndex;
use tokio::time::Instant;

/// A node's open tails, and the time in which a stop ends them.
pub(crate) struct TailDrain {
    /// For each worker, as of its last tick. Reading them does not wait for a busy worker.
    tail_counts: Box<[AtomicUsize]>,
    period: OnceLock<DrainPeriod>,
}

#[derive(Clone, Copy)]
pub(crate) struct DrainPeriod {
    pub start_time: Instant,
    pub deadline: Instant,
}

impl TailDrain {
    pub(crate) fn new(worker_count: usize) -> Self {
        Self {
            tail_counts: (0..worker_count).map(|_| AtomicUsize::new(0)).collect(),
            period: OnceLock::new(),
        }
    }

    pub(crate) fn set_tail_count(&self, worker: WorkerIndex, tail_count: usize) {
        self.tail_counts[usize::from(worker)].store(tail_count, Ordering::Relaxed);
    }

    pub(crate) fn iter_tail_counts(&self) -> impl Iterator<Item = usize> {
        self.tail_counts.iter().map(|count| count.load(Ordering::Relaxed))
    }

    /// Returns `None` until the node has been told to stop.
    pub(crate) fn find_period(&self) -> Option<DrainPeriod> {
        self.period.get().copied()
    }

    /// Returns the period of the first call.
    pub(crate) fn begin_period(&self, period: DrainPeriod) -> DrainPeriod {
        *self.period.get_or_init(|| period)
    }
}
