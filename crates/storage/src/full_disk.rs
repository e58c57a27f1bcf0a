//! Waits out a lack of disk space, so that a node keeps serving what it has.

use std::io::{self, ErrorKind};
use std::time::Duration;

use crate::device_errors::get_os_error;

const RETRY_DELAY: Duration = Duration::from_millis(250);

/// Returns whether the operating system has refused a write for lack of space. False for a simulated disk.
pub(crate) fn is_disk_full(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded) && get_os_error(error).is_some()
}

/// Repeats `write` while the disk is full. To the caller, that looks like a hung disk.
///
/// A failed sync discards the unsynced content, so `write` may sync only what it has written itself.
pub fn retry_while_disk_is_full<T>(mut write: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    let mut has_warned = false;
    loop {
        match write() {
            Err(error) if is_disk_full(&error) => {
                if !std::mem::replace(&mut has_warned, true) {
                    tracing::warn!(%error, "a write waits for free disk space");
                }
                #[allow(clippy::disallowed_methods, reason = "simulated disks return no OS errors")]
                std::thread::sleep(RETRY_DELAY);
            }
            result => return result,
        }
    }
}
