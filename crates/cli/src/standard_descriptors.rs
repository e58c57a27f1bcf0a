//! Detects standard input and output that were closed when the process started.
//!
//! Before `main`, the Rust runtime replaces them with `/dev/null`, which discards output and ends input
//! without an error.

use std::os::fd::RawFd;
use std::sync::atomic::{AtomicBool, Ordering};

/// Indexed by file descriptor.
static WAS_CLOSED: [AtomicBool; 2] = [const { AtomicBool::new(false) }; 2];

#[cfg(target_os = "linux")]
#[used]
#[unsafe(link_section = ".init_array")]
static RECORD_CLOSED_DESCRIPTORS: extern "C" fn() = {
    extern "C" fn record_closed_descriptors() {
        for (descriptor, was_closed) in (0..).zip(&WAS_CLOSED) {
            // SAFETY: no other thread exists yet, and `F_GETFD` only fails for a closed descriptor.
            let descriptor = unsafe { std::os::fd::BorrowedFd::borrow_raw(descriptor) };
            was_closed.store(rustix::io::fcntl_getfd(descriptor).is_err(), Ordering::Relaxed);
        }
    }
    record_closed_descriptors
};

fn require_open_descriptor(descriptor: RawFd, name: &str) -> anyhow::Result<()> {
    anyhow::ensure!(!WAS_CLOSED[descriptor as usize].load(Ordering::Relaxed), "standard {name} is closed");
    Ok(())
}

pub fn require_open_input() -> anyhow::Result<()> {
    require_open_descriptor(0, "input")
}

pub fn require_open_output() -> anyhow::Result<()> {
    require_open_descriptor(1, "output")
}
