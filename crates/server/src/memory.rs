//! Keeps resident memory within `node.memory_budget`.
//!
//! Each queue and cache has a share of the budget, but the shares count neither the allocator's free
//! pages nor temporary copies, and all of them together exceed it. This thread therefore reads the
//! real figure. See journal/memory-budget.md.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use crate::blocking::ThreadPools;
use crate::process::Server;

const CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// Above this share of the budget, the allocator returns its free pages to the system.
const RELEASE_PERCENT: u64 = 70;
/// Each thread also keeps free memory of its own, which only it can release. It is asked to at most this often.
const THREAD_RELEASE_INTERVAL: Duration = Duration::from_secs(3);
/// If this share remains after that, the node shrinks its queues until [`RECOVERY_PERCENT`] suffices.
const PRESSURE_PERCENT: u64 = 80;
/// Above [`RELEASE_PERCENT`], because a node with full caches settles at about that size.
const RECOVERY_PERCENT: u64 = 75;
/// If this share remains, new tails and the further writes of busy clients are refused.
const CRITICAL_PERCENT: u64 = 88;
/// A huge page is resident as a whole, and the kernel joins released pages into huge ones again. They are
/// therefore off from a release until the process is back at this share.
const HUGE_PAGE_PERCENT: u64 = 50;

/// Returns the allocator's shared free pages, and those of the calling thread, to the system.
pub type ReleaseFreeMemory = fn();

fn set_huge_pages_disabled(_is_disabled: bool) {
    #[cfg(target_os = "linux")]
    rustix::thread::disable_transparent_huge_pages(_is_disabled).ok();
}

/// Starts the thread. It has no effect on a system that does not report resident memory.
pub(crate) fn start_memory_monitor(
    server: Arc<Server>,
    thread_pools: Arc<ThreadPools>,
    release_free_memory: ReleaseFreeMemory,
) -> io::Result<()> {
    let mut monitor = Monitor { budget_bytes: server.settings.memory_budget_bytes, ..Monitor::default() };
    let mut thread_release_time = Instant::now();
    let run_monitor = move || {
        loop {
            // The read also fails while the process has no free file descriptor.
            if let Some(resident_bytes) = read_resident_bytes() {
                let avoided_huge_pages = monitor.avoids_huge_pages;
                monitor.record_resident_bytes(resident_bytes, || {
                    if thread_release_time.elapsed() >= THREAD_RELEASE_INTERVAL {
                        thread_release_time = Instant::now();
                        thread_pools.run_on_each_thread(release_free_memory);
                        server
                            .get_workers()
                            .iter()
                            .for_each(|worker| worker.run_function(release_free_memory));
                    }
                    release_free_memory();
                    read_resident_bytes().unwrap_or(resident_bytes)
                });
                if monitor.avoids_huge_pages != avoided_huge_pages {
                    set_huge_pages_disabled(monitor.avoids_huge_pages);
                }
                server.node.set_memory_low(monitor.is_low);
                for metrics in server.get_workers().iter().filter_map(|worker| worker.get_gateway_metrics()) {
                    metrics.budgets.set_restricted(monitor.is_critical);
                }
            }
            std::thread::sleep(CHECK_INTERVAL);
        }
    };
    std::thread::Builder::new().name("memory".into()).spawn(run_monitor).map(drop)
}

#[derive(Default)]
struct Monitor {
    budget_bytes: u64,
    is_low: bool,
    is_critical: bool,
    avoids_huge_pages: bool,
}

impl Monitor {
    /// `release_memory` returns the resident bytes that remain.
    fn record_resident_bytes(&mut self, mut resident_bytes: u64, release_memory: impl FnOnce() -> u64) {
        let get_limit = |percent| self.budget_bytes / 100 * percent;
        if resident_bytes > get_limit(RELEASE_PERCENT) {
            resident_bytes = release_memory();
            self.avoids_huge_pages = true;
        }
        self.is_low =
            resident_bytes > get_limit(if self.is_low { RECOVERY_PERCENT } else { PRESSURE_PERCENT });
        self.is_critical = resident_bytes > get_limit(CRITICAL_PERCENT);
        self.avoids_huge_pages &= resident_bytes > get_limit(HUGE_PAGE_PERCENT);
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
        let mut monitor = Monitor { budget_bytes: 1000, ..Monitor::default() };
        monitor.record_resident_bytes(700, || panic!("memory was released below RELEASE_PERCENT"));
        assert!(!monitor.is_low && !monitor.avoids_huge_pages);
        for (resident_bytes, remaining_bytes, expected_state) in [
            (950, 750, (true, false, false)),
            (950, 850, (true, true, false)),
            (950, 890, (true, true, true)),
            (800, 760, (true, true, false)),
            (750, 710, (true, false, false)),
            (600, 600, (true, false, false)),
            (750, 400, (false, false, false)),
        ] {
            monitor.record_resident_bytes(resident_bytes, || remaining_bytes);
            assert_eq!((monitor.avoids_huge_pages, monitor.is_low, monitor.is_critical), expected_state);
        }
    }
}
