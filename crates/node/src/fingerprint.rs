//! Reveals a copy of the data directory, and a copy of the bucket.
//!
//! The file `fingerprint` holds its own [`FileFingerprint`], which a copy of it does not have. The node keeps replacing
//! it with a new file, so that a backup which is written over the directory in place does not match either.
//! A backup from after the last replacement does match, so the file also holds the known [`ExternalChanges`].
//!
//! A clean stop also creates an object, and saves the fingerprint of that. The next run deletes the object. So it has
//! another fingerprint in any bucket that was copied, or restored to the time of the stop.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use object_store::path::Path;
use object_store::{ObjectStoreExt, PutMode};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tailwater_storage::{Disk, ExternalChanges, FileFingerprint, FileFormat};
use tailwater_tiering::get_transfer_timeout;
use tailwater_trust::DirectoryOrigin;
use tailwater_types::{ClusterId, Priority, RunId, codec};
use tokio::time::{sleep, timeout};

use crate::local_node::LocalNode;
use crate::retry::retry_request;
use crate::store_binding::StoreBinding;
use crate::wal::SharedWal;

const PATH: &str = "fingerprint";
const TEMPORARY_PATH: &str = "fingerprint.tmp";
const FORMAT: FileFormat = FileFormat { magic: *b"TWFP", version: 1, corruption_message: "it is damaged" };
/// A node whose WAL grows replaces the file this often.
const ROTATION_INTERVAL: Duration = Duration::from_secs(10);

/// A checksum of an object's modification time, entity tag and version.
pub(crate) type ObjectFingerprint = [u8; 4];

/// What the file holds besides its own fingerprint.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct FingerprintRecord {
    pub origin: DirectoryOrigin,
    /// That of the object of the last run's clean stop.
    pub stop_object: Option<ObjectFingerprint>,
    pub external_changes: ExternalChanges,
}

/// Returns the saved record, and whether its file is a copy. An absent or damaged file proves nothing. Blocks on disk.
pub(crate) fn load_fingerprint_record(disk: &dyn Disk) -> io::Result<(FingerprintRecord, bool)> {
    let content = disk.read_file(PATH)?.unwrap_or_default();
    let Ok((fingerprint, record)) = FORMAT.decode::<(FileFingerprint, _)>(&content) else {
        return Ok(Default::default());
    };
    Ok((record, disk.read_fingerprint(PATH)?.differs_from(&fingerprint)))
}

/// What a start finds out about the files.
pub(crate) struct FileCheck {
    pub record: FingerprintRecord,
    pub has_other_fingerprint: bool,
    pub has_external_change: bool,
}

/// Must precede all writes to the WAL, which replace its change times. Blocks on disk.
pub(crate) fn check_files(disk: &dyn Disk) -> io::Result<FileCheck> {
    let (mut record, has_other_fingerprint) = load_fingerprint_record(disk)?;
    // A saved record has at least the time of the sentinel.
    let has_saved_times = record.external_changes != ExternalChanges::default();
    let has_external_change = record.external_changes.update_from_disk(disk)? && has_saved_times;
    Ok(FileCheck { record, has_other_fingerprint, has_external_change })
}

/// A rename preserves a fingerprint, so a crash leaves a file that matches its content.
fn rotate_file(disk: &dyn Disk, record: &mut FingerprintRecord) -> io::Result<()> {
    ExternalChanges::create_sentinel(disk)?;
    record.external_changes.update_from_disk(disk)?;
    let file = disk.create_file(TEMPORARY_PATH)?;
    file.write_and_sync(&FORMAT.encode(&(disk.read_fingerprint(TEMPORARY_PATH)?, &*record)), 0)?;
    disk.rename_file(TEMPORARY_PATH, PATH)?;
    disk.sync_directory("")
}

/// Maintains the fingerprints of this node's directory and of the bucket.
pub(crate) struct Fingerprints {
    node: Arc<LocalNode>,
    /// Has one object for a clean stop, named after its run.
    stop_prefix: Path,
    /// Locked during a rotation.
    record: Mutex<FingerprintRecord>,
}

impl Fingerprints {
    pub(crate) fn new(node: &Arc<LocalNode>, cluster_id: ClusterId) -> Self {
        let stop_prefix = Path::from(format!("{cluster_id}/claims/stops/{}", node.config.node_id));
        Self { node: node.clone(), stop_prefix, record: Mutex::default() }
    }

    /// Applies `change`, and replaces the file. Blocks on disk. A node must run on a full disk, so it only logs errors.
    pub(crate) fn save_record(&self, change: impl FnOnce(&mut FingerprintRecord)) {
        let mut record = self.record.lock();
        change(&mut record);
        if let Err(error) = rotate_file(&*self.node.environment.disk, &mut record) {
            tracing::warn!(%error, "cannot replace the file `{PATH}`");
        }
    }

    /// Runs [`Self::save_record`] on the executor.
    pub(crate) async fn update_record(self: &Arc<Self>, change: fn(&mut FingerprintRecord)) {
        let fingerprints = self.clone();
        self.node
            .environment
            .executor
            .run(Priority::Checkpoint, move || fingerprints.save_record(change))
            .await;
    }

    pub(crate) async fn rotate_periodically(self: &Arc<Self>, wal: &SharedWal) {
        loop {
            let position = wal.get_synced_position(self.node.environment.run_id);
            sleep(ROTATION_INTERVAL).await;
            if wal.get_synced_position(position.run_id) != position || self.find_external_change().await {
                self.update_record(|_| ()).await;
            }
        }
    }

    /// A change beside a running node is no restore, so the next run must not find it.
    async fn find_external_change(self: &Arc<Self>) -> bool {
        let fingerprints = self.clone();
        let find_change = move || {
            let mut changes = fingerprints.record.lock().external_changes.clone();
            changes.update_from_disk(&*fingerprints.node.environment.disk).unwrap_or(false)
        };
        self.node.environment.executor.run(Priority::Checkpoint, find_change).await
    }

    /// Creates the object of this run's clean stop. Waits until the bucket answers.
    pub(crate) async fn create_stop_object(&self, binding: &StoreBinding) -> Option<ObjectFingerprint> {
        let (store, run_id) = (&self.node.environment.object_store, self.node.environment.run_id);
        let path = self.stop_prefix.clone().join(run_id.to_string());
        retry_request(|| async {
            binding.verify_catalog(get_transfer_timeout(0)).await.then_some(()).ok_or(())?;
            match store.put_opts(&path, run_id.to_string().into(), PutMode::Create.into()).await {
                Ok(_) | Err(object_store::Error::AlreadyExists { .. }) => Ok(()),
                Err(_) => Err(()),
            }
        })
        .await;
        self.read_stop_object(run_id).await
    }

    /// Returns `None` if the bucket has no object for the stop of `run_id`. Waits until it answers.
    pub(crate) async fn read_stop_object(&self, run_id: RunId) -> Option<ObjectFingerprint> {
        let path = self.stop_prefix.clone().join(run_id.to_string());
        let object = retry_request(|| async {
            match timeout(get_transfer_timeout(0), self.node.environment.object_store.head(&path)).await {
                Ok(Ok(object)) => Ok(Some(object)),
                Ok(Err(object_store::Error::NotFound { .. })) => Ok(None),
                _ => Err(()),
            }
        })
        .await?;
        let fields = (object.last_modified.timestamp_micros(), object.e_tag, object.version);
        Some(codec::compute_checksum(&codec::encode(&fields)).to_le_bytes())
    }

    /// Deletes the objects of earlier runs' stops.
    pub(crate) async fn delete_stop_objects(&self, binding: &StoreBinding) {
        let (store, own_name) =
            (&self.node.environment.object_store, self.node.environment.run_id.to_string());
        let delete_objects = async || {
            let objects: Vec<_> = store.list(Some(&self.stop_prefix)).try_collect().await.ok()?;
            for object in objects.iter().filter(|object| object.location.filename() != Some(&own_name)) {
                binding.verify_catalog(get_transfer_timeout(0)).await.then_some(())?;
                store.delete(&object.location).await.ok()?;
            }
            Some(())
        };
        retry_request(|| async {
            timeout(3 * get_transfer_timeout(0), delete_objects()).await.ok().flatten().ok_or(())
        })
        .await;
    }
}

#[cfg(test)]
mod tests {
    use tailwater_storage::{DiskOperation, MemoryDisk};

    use super::*;

    fn is_copy(disk: &dyn Disk) -> bool {
        load_fingerprint_record(disk).unwrap().1
    }

    #[test]
    fn keep_fingerprint_valid_through_power_loss_at_any_step_of_rotation() {
        for (success_count, seed) in (0..6).flat_map(|count| (0..16).map(move |seed| (count, seed))) {
            let disk = MemoryDisk::new();
            rotate_file(&disk, &mut FingerprintRecord::default()).unwrap();
            disk.inject_error(DiskOperation::Any, success_count);
            assert_eq!(rotate_file(&disk, &mut FingerprintRecord::default()).is_ok(), success_count == 5);
            disk.lose_power(seed);
            assert!(!is_copy(&disk) && is_copy(&disk.copy_files()));
        }
    }

    #[test]
    fn ignore_absent_or_damaged_file() {
        let disk = MemoryDisk::new();
        assert!(!is_copy(&disk));
        rotate_file(&disk, &mut FingerprintRecord::default()).unwrap();
        disk.flip_bit(PATH, 75).unwrap();
        assert!(!is_copy(&disk));
    }
}
