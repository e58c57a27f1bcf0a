//! Reveals a backup that was written over the files from which it was taken, so that they keep their fingerprints.
//!
//! Every change of a file sets its change time to the current time, and no system call sets another value.
//!
//! - A restore that writes all files changes the file `sentinel`, which the node never changes.
//! - A restore that skips unchanged files must still revert a WAL file or the WAL's directory, and sets its
//!   modification time. The node only writes to those, which gives both times the same value.
//!
//! A change of owner or mode has the same effects, so it cannot be distinguished from a restore.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Disk, wal};

const SENTINEL_PATH: &str = "sentinel";

/// For each path, the time of the last observed change that the node's own writes do not explain.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExternalChanges(BTreeMap<String, Duration>);

impl ExternalChanges {
    /// Creates the sentinel unless it exists. Blocks on disk.
    pub fn create_sentinel(disk: &dyn Disk) -> io::Result<()> {
        if ignore_not_found(disk.open_file(SENTINEL_PATH))?.is_none() {
            disk.replace_file(SENTINEL_PATH, b"The change time of this file reveals a restored backup.\n")?;
        }
        Ok(())
    }

    /// Reads the current change times. Returns whether one is new. Blocks on disk.
    pub fn update_from_disk(&mut self, disk: &dyn Disk) -> io::Result<bool> {
        let wal_names = ignore_not_found(disk.list_files(wal::DIRECTORY))?.unwrap_or_default();
        let wal_paths = wal_names.iter().map(|name| format!("{}/{name}", wal::DIRECTORY));
        let mut change_times = BTreeMap::new();
        for path in wal_paths.chain([wal::DIRECTORY, SENTINEL_PATH].map(String::from)) {
            let Some(times) = ignore_not_found(disk.read_times(&path))?.flatten() else { continue };
            if path == SENTINEL_PATH || times.change_time != times.modification_time {
                change_times.insert(path, times.change_time);
            } else {
                // The times of a write are not synced, so a power loss can bring back the earlier ones.
                change_times.extend(self.0.get(&path).map(|&time| (path, time)));
            }
        }
        let has_new_time = change_times.iter().any(|(path, time)| self.0.get(path) != Some(time));
        self.0 = change_times;
        Ok(has_new_time)
    }
}

fn ignore_not_found<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}
