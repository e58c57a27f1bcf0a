//! Detects standard input and output that were closed when the process started, or have the wrong access mode.
//!
//! Before `main`, the Rust runtime replaces closed ones with `/dev/null`, which discards output and ends input
//! without an error. The standard library treats `EBADF` in the same way.

use std::os::fd::{AsFd, RawFd};
use std::sync::atomic::{AtomicBool, Ordering};

use rustix::fs::OFlags;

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

fn allows_access_mode(descriptor: impl AsFd, required_mode: OFlags) -> anyhow::Result<bool> {
    let flags = rustix::fs::fcntl_getfl(descriptor)?;
    #[cfg(target_os = "linux")]
    if flags.contains(OFlags::PATH) {
        return Ok(false);
    }
    let mode = flags & OFlags::RWMODE;
    Ok(mode == required_mode || mode == OFlags::RDWR)
}

pub fn require_open_input() -> anyhow::Result<()> {
    require_open_descriptor(0, "input")?;
    anyhow::ensure!(
        allows_access_mode(std::io::stdin(), OFlags::RDONLY)?,
        "standard input is not open for reading"
    );
    Ok(())
}

pub fn require_open_output() -> anyhow::Result<()> {
    require_open_descriptor(1, "output")?;
    anyhow::ensure!(
        allows_access_mode(std::io::stdout(), OFlags::WRONLY)?,
        "standard output is not open for writing"
    );
    Ok(())
}
