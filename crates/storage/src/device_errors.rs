//! Tells a bad sector from a transient read error, and from an outage of the whole disk.
//!
//! An outage can hit all nodes at once. If it counted as corruption, all would give up their replicas.

use std::io;
use std::path::PathBuf;
use std::time::Duration;

use crate::CorruptionError;

const RETRY_DELAYS: [Duration; 2] = [Duration::from_millis(20), Duration::from_millis(300)];

/// Adds a path to the message of `cause`, and keeps its error code for [`is_device_error`].
#[derive(Debug, thiserror::Error)]
#[error("{}: {cause}", path.display())]
pub(crate) struct PathError {
    pub path: PathBuf,
    pub cause: io::Error,
}

/// With direct I/O, Linux reports a medium error as `ENODATA`.
pub(crate) fn is_device_error(error: &io::Error) -> bool {
    matches!(get_os_error(error), Some(libc::EIO | libc::ENODATA))
}

pub(crate) fn get_os_error(error: &io::Error) -> Option<i32> {
    let path_error = error.get_ref().and_then(|inner| inner.downcast_ref::<PathError>());
    path_error.map_or(error, |inner| &inner.cause).raw_os_error()
}

/// Repeats `read` for a few hundred milliseconds while the device fails it.
pub fn retry_device_error<T>(mut read: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    for delay in RETRY_DELAYS {
        match read() {
            #[allow(clippy::disallowed_methods, reason = "the simulator injects no device errors")]
            Err(error) if is_device_error(&error) => std::thread::sleep(delay),
            result => return result,
        }
    }
    read()
}

/// Like [`retry_device_error`], but reports corruption if `read` fails both before and after the disk has answered
/// `write_probe`, which must write and sync a file.
pub(crate) fn detect_bad_sector<T>(
    mut read: impl FnMut() -> io::Result<T>,
    write_probe: impl FnOnce() -> io::Result<()>,
) -> io::Result<T> {
    let is_answer =
        |result: io::Result<()>| result.err().is_none_or(|error| error.kind() == io::ErrorKind::StorageFull);
    match retry_device_error(&mut read) {
        Err(error) if is_device_error(&error) && is_answer(write_probe()) => read().map_err(|error| {
            if is_device_error(&error) {
                CorruptionError::build_io_error(format!("bad sector: {error}"))
            } else {
                error
            }
        }),
        result => result,
    }
}
