//! The properties of a file that a copy of it does not share.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};
use std::{fs, io};

use serde::{Deserialize, Serialize};

/// Identifies one file. It is unchanged by a write, a rename, a change of owner, a remount and a reboot, so it omits
/// the device number and the change time. A field is `None` unless the file system is known to preserve it.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileFingerprint {
    pub(super) inode_number: Option<u64>,
    /// The time of creation, since the Unix epoch. Linux has no call that sets it.
    pub(super) birth_time: Option<Duration>,
    /// Differs in a btrfs snapshot, which preserves the two fields above.
    pub(super) file_system_id: Option<u64>,
    /// The serial number of the block device, which differs in a volume that was created from a snapshot.
    pub(super) volume_serial: Option<String>,
}

impl FileFingerprint {
    /// Reads the fingerprint of the file at `path`.
    pub fn read_from_path(path: &Path) -> io::Result<Self> {
        let metadata = path.metadata()?;
        let birth_time = metadata.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
        Ok(Self {
            birth_time: birth_time.filter(|time| !time.is_zero()),
            ..read_linux_fields(path, &metadata)?
        })
    }

    /// Returns whether a field that both fingerprints have differs. A missing field proves nothing.
    pub fn differs_from(&self, other: &Self) -> bool {
        fn are_different<T: PartialEq>(left: &Option<T>, right: &Option<T>) -> bool {
            left.is_some() && right.is_some() && left != right
        }
        are_different(&self.inode_number, &other.inode_number)
            || are_different(&self.birth_time, &other.birth_time)
            || are_different(&self.file_system_id, &other.file_system_id)
            || are_different(&self.volume_serial, &other.volume_serial)
    }
}

/// The times of a file, since the Unix epoch.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct FileTimes {
    /// That of the last write, unless a program has set it.
    pub modification_time: Duration,
    /// That of the last write, rename or change of an attribute.
    pub change_time: Duration,
}

impl FileTimes {
    /// Returns `None` on a file system without stable inodes, which may derive the change time from other values.
    pub(super) fn read_from_path(path: &Path) -> io::Result<Option<Self>> {
        let metadata = path.metadata()?;
        let convert_time = |seconds: i64, nanoseconds: i64| Duration::new(seconds as u64, nanoseconds as u32);
        Ok(read_linux_fields(path, &metadata)?.inode_number.map(|_| Self {
            modification_time: convert_time(metadata.mtime(), metadata.mtime_nsec()),
            change_time: convert_time(metadata.ctime(), metadata.ctime_nsec()),
        }))
    }
}

#[cfg(target_os = "linux")]
fn read_linux_fields(path: &Path, metadata: &fs::Metadata) -> io::Result<FileFingerprint> {
    use libc::{BTRFS_SUPER_MAGIC, EXT4_SUPER_MAGIC, OVERLAYFS_SUPER_MAGIC, TMPFS_MAGIC, XFS_SUPER_MAGIC};

    // FUSE and network file systems may number their inodes at each mount. The ID of XFS is its device number.
    let file_system_type = rustix::fs::statfs(path)?.f_type as u32;
    let has_stable_id =
        [EXT4_SUPER_MAGIC, BTRFS_SUPER_MAGIC].map(|magic| magic as u32).contains(&file_system_type);
    let has_stable_inodes = has_stable_id
        || [XFS_SUPER_MAGIC, TMPFS_MAGIC, OVERLAYFS_SUPER_MAGIC]
            .map(|magic| magic as u32)
            .contains(&file_system_type);
    let (major, minor) = (rustix::fs::major(metadata.dev()), rustix::fs::minor(metadata.dev()));
    Ok(FileFingerprint {
        inode_number: has_stable_inodes.then(|| metadata.ino()),
        birth_time: None,
        file_system_id: has_stable_id.then_some(rustix::fs::statvfs(path)?.f_fsid),
        volume_serial: read_volume_serial(Path::new(&format!("/sys/dev/block/{major}:{minor}"))),
    })
}

#[cfg(not(target_os = "linux"))]
fn read_linux_fields(_path: &Path, _metadata: &fs::Metadata) -> io::Result<FileFingerprint> {
    Ok(FileFingerprint::default())
}

/// Returns the serial number of the virtio or NVMe device whose sysfs directory, or whose partition's, is `directory`.
#[cfg(target_os = "linux")]
fn read_volume_serial(directory: &Path) -> Option<String> {
    let directory = directory.join(if directory.join("partition").exists() { ".." } else { "." });
    let serial =
        ["serial", "device/serial"].iter().find_map(|name| fs::read_to_string(directory.join(name)).ok())?;
    Some(serial.trim().to_owned()).filter(|serial| !serial.is_empty())
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn ignore_missing_fields() {
        let build_fingerprint = |serial: Option<&str>| FileFingerprint {
            inode_number: Some(1),
            volume_serial: serial.map(String::from),
            ..FileFingerprint::default()
        };
        let differs = |serial| build_fingerprint(Some("a")).differs_from(&build_fingerprint(serial));
        assert_eq!([Some("a"), None, Some("b")].map(differs), [false, false, true]);
    }

    #[test]
    fn read_serial_of_device_and_of_its_partition() {
        for name in ["serial", "device/serial"] {
            let device = tempfile::tempdir().unwrap();
            let partition = device.path().join("p1");
            fs::create_dir(device.path().join("device")).unwrap();
            fs::create_dir(&partition).unwrap();
            fs::write(partition.join("partition"), "1\n").unwrap();
            for (content, expected) in [("\n", None), ("vol01  \n", Some("vol01"))] {
                fs::write(device.path().join(name), content).unwrap();
                assert_eq!(read_volume_serial(device.path()).as_deref(), expected);
                assert_eq!(read_volume_serial(&partition).as_deref(), expected);
            }
        }
    }
}
