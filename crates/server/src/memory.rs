//! Keeps resident memory within `node.memory_budget`.
//!
//! Each queue and cache has a share of the budget, but the shares count neither the allocator's free
//! pages nor temporary copies, and all of them together exceed it. This thread therefore reads the
//! real figure. See journal/memory-budget.md.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use tailwater_node::Node;

const CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// Above this share of the budget, the allocator returns its free pages to the system.
const RELEASE_PERCENT: u64 = 70;
/// If this share remains after that, the node shrinks its queues until [`RECOVERY_PERCENT`] suffices.
const PRESSURE_PERCENT: u64 = 80;
/// Above [`RELEASE_PERCENT`], because a node with full caches settles at about that size.
const RECOVERY_PERCENT: u64 = 75;

/// Returns the allocator's free pages to the system.
pub type ReleaseFreeMemory = fn();

/// Starts the thread. It has no effect on a system that does not report resident memory.
pub(crate) fn start_memory_monitor(
    node: Arc<Node>,
    release_free_memory: ReleaseFreeMemory,
) -> io::Result<()> {
    let mut monitor = Monitor { budget_bytes: node.get_config().memory_budget_bytes, is_low: false };
    let run_monitor = move || {
        loop {
            // The read also fails while the process has no free file descriptor.
            if let Some(resident_bytes) = read_resident_bytes() {
                node.set_memory_low(monitor.record_resident_bytes(resident_bytes, || {
                    release_free_memory();
                    read_resident_bytes().unwrap_or(resident_bytes)
                }));
            }
            std::thread::sleep(CHECK_INTERVAL);
        }
    };
    std::thread::Builder::new().name("memory".into()).spawn(run_monitor).map(drop)
}

struct Monitor {
    budget_bytes: u64,
    is_low: bool,
}

impl Monitor {
    /// Returns whether memory is low. `release_memory` returns the resident bytes that remain.
    fn record_resident_bytes(
        &mut self,
        mut resident_bytes: u64,
        release_memory: impl FnOnce() -> u64,
    ) -> bool {
        let get_limit = |percent| self.budget_bytes / 100 * percent;
        if resident_bytes > get_limit(RELEASE_PERCENT) {
            resident_bytes = release_memory();
        }
        self.is_low =
            resident_bytes > get_limit(if self.is_low { RECOVERY_PERCENT } else { PRESSURE_PERCENT });
        self.is_low
    }
}

/// Returns `None` on a system without `/proc`.
pub(crate) fn read_resident_bytes() -> Option<u64> {
    let page_counts = std::fs::read_to_string("/proc/self/statm").ok()?;
    let page_count: u64 = page_counts.split(' ').nth(1)?.parse().ok()?;
    Some(page_count * rustix::param::page_size() as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn release_free_pages_before_shrinking_queues() {
        let mut monitor = Monitor { budget_bytes: 1000, is_low: false };
        assert!(!monitor.record_resident_bytes(700, || panic!("memory was released below RELEASE_PERCENT")));
        assert!(!monitor.record_resident_bytes(950, || 750));
        assert!(monitor.record_resident_bytes(950, || 850));
        assert!(monitor.record_resident_bytes(800, || 760));
        assert!(!monitor.record_resident_bytes(750, || 710));
    }
}
