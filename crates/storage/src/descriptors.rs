//! Waits out a lack of file descriptors, which is no fault of the disk.

use std::io;
use std::time::Duration;

const RETRY_DELAY: Duration = Duration::from_millis(20);
/// Ten minutes, which is longer than any timeout that closes a connection.
const MAX_RETRY_COUNT: u32 = 30_000;

pub(crate) fn is_descriptor_shortage(error: &io::Error) -> bool {
    matches!(error.raw_os_error(), Some(libc::EMFILE | libc::ENFILE))
}

/// Repeats `operation` while it cannot open a file. To the caller, that looks like a slow disk.
pub(crate) fn retry_descriptor_shortage<T>(operation: impl Fn() -> io::Result<T>) -> io::Result<T> {
    for _ in 0..MAX_RETRY_COUNT {
        match operation() {
            #[allow(clippy::disallowed_methods, reason = "simulated disks open no files")]
            Err(error) if is_descriptor_shortage(&error) => std::thread::sleep(RETRY_DELAY),
            result => return result,
        }
    }
    operation()
}
