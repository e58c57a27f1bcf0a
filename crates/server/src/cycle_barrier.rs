//! Keeps a node's workers at the same step of a long cycle, so that a message between them waits for no further cycle.

use std::time::Instant;

use parking_lot::{Condvar, Mutex};

/// The end of a cycle, which identifies it, and the index of a step in it.
pub(crate) type CycleStep = (Instant, u8);

pub(crate) struct CycleBarrier {
    /// The last step that each worker has completed.
    steps: Mutex<Vec<Option<CycleStep>>>,
    completion: Condvar,
}

impl CycleBarrier {
    pub fn new(worker_count: usize) -> Self {
        Self { steps: Mutex::new(vec![None; worker_count]), completion: Condvar::new() }
    }

    /// Waits until all workers have completed `step` or a later one. Returns `false` if `deadline` comes first.
    pub fn complete_step(&self, worker_index: usize, step: CycleStep, deadline: Instant) -> bool {
        let is_pending = |steps: &mut Vec<Option<CycleStep>>| steps.iter().any(|&other| other < Some(step));
        let mut steps = self.steps.lock();
        steps[worker_index] = Some(step);
        self.completion.notify_all();
        !self.completion.wait_while_until(&mut steps, is_pending, deadline).timed_out()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn wait_for_slowest_worker_until_deadline() {
        let (barrier, now) = (CycleBarrier::new(2), Instant::now());
        let late_deadline = now + Duration::from_secs(60);
        assert!(!barrier.complete_step(0, (now, 0), now));
        assert!(barrier.complete_step(1, (now, 0), now));
        std::thread::scope(|scope| {
            let first_worker = scope.spawn(|| barrier.complete_step(0, (now, 1), late_deadline));
            // A worker that has missed the cycle releases the others in its next one.
            assert!(!barrier.complete_step(1, (late_deadline, 0), now));
            assert!(first_worker.join().unwrap());
        });
    }
}
