//! The file `legacy-stop-time`: when release 0.1 last wrote to this directory.
//!
//! Its groups have no service clock. Starting that clock at this time excludes the full stop of the upgrade from their timers.

use std::io;

use tailwater_storage::{Disk, FileFormat, WAL_DIRECTORY};
use tailwater_types::UnixMillis;

use crate::ownership::SESSION_FILE_PATH;

const PATH: &str = "legacy-stop-time";
const FORMAT: FileFormat = FileFormat { magic: *b"TWLS", version: 1, corruption_message: "it is damaged" };

/// Saves the time at the first start after the upgrade. Must precede the WAL's recovery and the creation of the session
/// file. Blocks on disk.
pub(crate) fn load_legacy_stop_time(disk: &dyn Disk) -> io::Result<Option<UnixMillis>> {
    if let Some(content) = disk.read_file(PATH)? {
        return Ok(FORMAT.decode(&content).ok());
    }
    if disk.read_file(SESSION_FILE_PATH)?.is_some() {
        return Ok(None);
    }
    let names = match disk.list_files(WAL_DIRECTORY) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        result => result?,
    };
    let mut stop_time = None;
    for name in names {
        let times = disk.read_times(&format!("{WAL_DIRECTORY}/{name}"))?;
        stop_time = stop_time.max(times.map(|times| UnixMillis::from_duration(times.modification_time)));
    }
    stop_time.iter().try_for_each(|time| disk.replace_file(PATH, &FORMAT.encode(time)))?;
    Ok(stop_time)
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, UNIX_EPOCH};

    use tailwater_storage::LocalDisk;

    use super::*;

    #[test]
    fn keep_time_of_last_wal_write_before_the_upgrade() {
        let directory = tempfile::tempdir().unwrap();
        let disk = LocalDisk::open(directory.path()).unwrap();
        assert_eq!(load_legacy_stop_time(&disk).unwrap(), None);
        disk.create_directory(WAL_DIRECTORY).unwrap();
        let write_wal_file = |name: &str, seconds| {
            let file = std::fs::File::create(directory.path().join(WAL_DIRECTORY).join(name)).unwrap();
            file.set_modified(UNIX_EPOCH + Duration::from_secs(seconds)).unwrap();
        };
        write_wal_file("1", 2_000);
        write_wal_file("2", 1_000);
        // A file system without stable inodes reports no times.
        let expected_time = disk.read_times(WAL_DIRECTORY).unwrap().map(|_| UnixMillis(2_000_000));
        assert_eq!(load_legacy_stop_time(&disk).unwrap(), expected_time);
        write_wal_file("2", 3_000);
        assert_eq!(load_legacy_stop_time(&disk).unwrap(), expected_time);
    }
}
