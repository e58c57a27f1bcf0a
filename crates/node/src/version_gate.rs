//! The cluster version that a node has saved in its data directory.
//!
//! Each version is the name of an empty file. So the record has no format that could change, and never decreases.
//! The identity file has a copy, for a directory that loses all its other files.

use std::io;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};

use parking_lot::Mutex;
use tailwater_storage::Disk;
use tailwater_types::{ClusterVersion, VersionRange};
use tokio::sync::Notify;

use crate::NodeError;
use crate::error::VersionError;
use crate::identity::Identity;

const DIRECTORY: &str = "cluster-versions";

/// Returns `None` for a directory that is empty, or of a release without the gate. Fails unless `supported` contains
/// the version. Blocks on disk.
pub(crate) fn load_saved_version(
    disk: &dyn Disk,
    supported: VersionRange,
) -> Result<Option<ClusterVersion>, NodeError> {
    let names = match disk.list_files(DIRECTORY) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
        result => result.map_err(NodeError::wrap_io_error("list `cluster-versions/`"))?,
    };
    let version = names.iter().filter_map(|name| name.parse().ok()).max().map(ClusterVersion);
    let version = version.max(Identity::peek(disk).and_then(|identity| identity.cluster_version));
    version.map(|version| require_version(supported, version, "the data directory")).transpose()?;
    Ok(version)
}

/// Tells which formats a node may write, and which peers it accepts.
#[derive(Debug, Default)]
pub struct VersionGate {
    supported: VersionRange,
    /// Zero until the data directory has a version.
    saved_version: AtomicU32,
    /// Held while a version is saved.
    save_lock: Mutex<()>,
    announced_version: AtomicU32,
    announced: Notify,
    /// Whether the coordinator has announced its version to this process.
    is_confirmed: AtomicBool,
}

impl VersionGate {
    /// Fails unless `supported` contains the version of `disk`. Blocks on disk.
    pub(crate) fn load(disk: &dyn Disk, supported: VersionRange) -> Result<Self, NodeError> {
        let saved_version = load_saved_version(disk, supported)?.map_or(0, |version| version.0).into();
        Ok(Self { supported, saved_version, ..Self::default() })
    }

    pub(crate) fn get_saved_version(&self) -> Option<ClusterVersion> {
        Some(self.saved_version.load(Ordering::Acquire)).filter(|&version| version > 0).map(ClusterVersion)
    }

    /// Returns the version whose formats and messages this node may write. Every member supports it.
    pub fn get_cluster_version(&self) -> ClusterVersion {
        self.get_saved_version().unwrap_or(self.supported.oldest)
    }

    /// Returns the range that this node offers in a handshake.
    pub fn get_accepted_range(&self) -> VersionRange {
        VersionRange { oldest: self.get_cluster_version(), ..self.supported }
    }

    /// Records that the cluster has at least `version`. Blocks on disk.
    pub(crate) fn save_version(&self, disk: &dyn Disk, version: ClusterVersion) -> Result<(), NodeError> {
        let _guard = self.save_lock.lock();
        if Some(version) > self.get_saved_version() {
            self.create_version_file(disk, version)?;
        }
        // A node must run on a full disk. Its next start repeats the attempt.
        if let Err(error) = Identity::raise_cluster_version(disk, self.get_cluster_version()) {
            tracing::warn!(%error, "cannot copy the cluster version to the file `identity`");
        }
        Ok(())
    }

    fn create_version_file(&self, disk: &dyn Disk, version: ClusterVersion) -> Result<(), NodeError> {
        require_version(self.supported, version, "the cluster")?;
        (disk.create_directory(DIRECTORY))
            .and_then(|()| disk.create_file(&format!("{DIRECTORY}/{version}"))?.sync())
            .and_then(|()| disk.sync_directory(DIRECTORY))
            .map_err(NodeError::wrap_io_error("save the cluster version"))?;
        self.saved_version.fetch_max(version.0, Ordering::Release);
        tracing::info!(%version, "saved the cluster version");
        Ok(())
    }

    /// Notes that another node of the cluster has saved `version`.
    pub(crate) fn record_announcement(&self, version: ClusterVersion) {
        if version > self.get_cluster_version() {
            self.announced_version.store(version.0, Ordering::Release);
            self.announced.notify_one();
        }
    }

    /// Notes that the last announcement was the coordinator's.
    pub(crate) fn record_confirmation(&self) {
        self.is_confirmed.store(true, Ordering::Release);
    }

    /// Returns whether this node has saved the version that the coordinator has last announced.
    pub(crate) fn is_version_current(&self) -> bool {
        self.is_confirmed.load(Ordering::Acquire)
            && self.announced_version.load(Ordering::Acquire) <= self.get_cluster_version().0
    }

    pub(crate) async fn wait_for_announcement(&self) -> ClusterVersion {
        self.announced.notified().await;
        ClusterVersion(self.announced_version.load(Ordering::Acquire))
    }
}

/// Fails unless `supported` contains `version`, the cluster version of `holder`.
pub(crate) fn require_version(
    supported: VersionRange,
    version: ClusterVersion,
    holder: &str,
) -> Result<(), VersionError> {
    let build_error = || VersionError::Unsupported { holder: holder.into(), version, supported };
    supported.contains(version).then_some(()).ok_or_else(build_error)
}
