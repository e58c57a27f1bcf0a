//! Tells the operating system where a node's threads should run.

/// Binds the calling worker to a core of its own, if the process has exactly one core for each worker.
///
/// Otherwise Linux wakes two workers on one core while a checkpoint occupies another, however low
/// the checkpoint's priority. See `journal/worker-pacing.md`.
#[cfg(target_os = "linux")]
pub(crate) fn pin_worker_thread(worker_index: usize, worker_count: usize) {
    use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

    let Ok(allowed_cores) = sched_getaffinity(None) else { return };
    let cores: Vec<_> = (0..CpuSet::MAX_CPU).filter(|&core| allowed_cores.is_set(core)).collect();
    if cores.len() == worker_count {
        let mut own_core = CpuSet::new();
        own_core.set(cores[worker_index]);
        if let Err(error) = sched_setaffinity(None, &own_core) {
            tracing::debug!(%error, worker_index, "cannot bind the worker to a core");
        }
    }
}

/// Only Linux has this scheduling problem.
#[cfg(not(target_os = "linux"))]
pub(crate) fn pin_worker_thread(_worker_index: usize, _worker_count: usize) {}
