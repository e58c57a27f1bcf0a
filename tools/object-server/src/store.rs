//! Durable objects: one file each, named by a hash of the object's name, and an index in memory.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::SystemTime;

use parking_lot::{Mutex, MutexGuard, RwLock};
use tailwater_storage::{Disk, DiskFile};
use xxhash_rust::xxh3::xxh3_128;

use crate::listing::{ListPage, ListQuery};
use crate::object_file::{self, ObjectInfo, ObjectName};

const DIRECTORY: &str = "objects";
/// Creating a file locks its directory, so one directory would serialize all uploads.
const SHARD_COUNT: usize = 32;
const LOCK_STRIPE_COUNT: usize = 4096;

#[derive(Default)]
struct Index {
    objects: BTreeMap<ObjectName, ObjectInfo>,
    stored_bytes: u64,
}

fn get_shard_directory(shard: usize) -> String {
    format!("{DIRECTORY}/{shard:02x}")
}

impl Index {
    fn load_directory(&mut self, disk: &dyn Disk, directory: &str) -> io::Result<()> {
        disk.create_directory(directory)?;
        for file_name in disk.list_files(directory)? {
            let path = format!("{directory}/{file_name}");
            if file_name.ends_with(".tmp") {
                disk.remove_file(&path)?;
                continue;
            }
            let (name, info) = object_file::read_header(&*disk.open_file(&path)?)
                .map_err(|error| io::Error::new(error.kind(), format!("{path}: {error}")))?;
            self.insert_object(name, info);
        }
        disk.sync_directory(directory)
    }

    fn insert_object(&mut self, name: ObjectName, info: ObjectInfo) {
        self.stored_bytes += info.size;
        self.stored_bytes -= self.objects.insert(name, info).map_or(0, |previous| previous.size);
    }

    fn remove_object(&mut self, name: &ObjectName) {
        self.stored_bytes -= self.objects.remove(name).map_or(0, |previous| previous.size);
    }
}

/// All methods block. A change is durable when its method returns.
pub struct Store {
    disk: Arc<dyn Disk>,
    index: RwLock<Index>,
    /// An object's stripe is locked while its file and index entry may disagree.
    lock_stripes: Vec<Mutex<()>>,
}

impl Store {
    pub fn open(disk: Arc<dyn Disk>) -> io::Result<Self> {
        disk.create_directory(DIRECTORY)?;
        let mut index = Index::default();
        for shard in 0..SHARD_COUNT {
            index.load_directory(&*disk, &get_shard_directory(shard))?;
        }
        let lock_stripes = (0..LOCK_STRIPE_COUNT).map(|_| Mutex::default()).collect();
        Ok(Self { disk, index: RwLock::new(index), lock_stripes })
    }

    /// Locks the object and returns the path of its file.
    fn lock_object(&self, (bucket, key): &ObjectName) -> (MutexGuard<'_, ()>, String) {
        let hash = xxh3_128(format!("{bucket}/{key}").as_bytes());
        let guard = self.lock_stripes[hash as usize % LOCK_STRIPE_COUNT].lock();
        (guard, format!("{}/{hash:032x}", get_shard_directory(hash as usize % SHARD_COUNT)))
    }

    pub fn find_object(&self, name: &ObjectName) -> Option<ObjectInfo> {
        self.index.read().objects.get(name).copied()
    }

    /// Stores the object if `is_allowed` accepts its current state; otherwise returns `None`.
    pub fn put_object(
        &self,
        name: ObjectName,
        content: &[u8],
        is_allowed: impl FnOnce(Option<ObjectInfo>) -> bool,
    ) -> io::Result<Option<ObjectInfo>> {
        let info = ObjectInfo {
            size: content.len() as u64,
            content_hash: xxh3_128(content),
            modification_time: SystemTime::now(),
        };
        let (_guard, path) = self.lock_object(&name);
        if !is_allowed(self.find_object(&name)) {
            return Ok(None);
        }
        self.disk.replace_file(&path, &object_file::encode_object(&name, &info, content))?;
        self.index.write().insert_object(name, info);
        Ok(Some(info))
    }

    /// Opens the current version, which stays readable if the object is replaced or deleted.
    pub fn open_object(&self, name: &ObjectName) -> io::Result<Option<(Arc<dyn DiskFile>, ObjectInfo)>> {
        let (_guard, path) = self.lock_object(name);
        if self.find_object(name).is_none() {
            return Ok(None);
        }
        // The header, unlike the index, also matches the file after a failed `put_object`.
        let file = self.disk.open_file(&path)?;
        let (_, info) = object_file::read_header(&*file)?;
        Ok(Some((file, info)))
    }

    /// Also returns a version ID that differs in a copy of the server's directory, as it does in a copy of an S3 bucket.
    pub fn describe_object(&self, name: &ObjectName) -> io::Result<Option<(ObjectInfo, String)>> {
        let (_guard, path) = self.lock_object(name);
        let Some(info) = self.find_object(name) else { return Ok(None) };
        let fingerprint =
            postcard::to_stdvec(&self.disk.read_fingerprint(&path)?).map_err(io::Error::other)?;
        Ok(Some((info, format!("{:032x}", xxh3_128(&fingerprint)))))
    }

    /// Deletes those of `names` that exist.
    pub fn delete_objects(&self, names: &[ObjectName]) -> io::Result<()> {
        let mut directories = BTreeSet::new();
        for name in names {
            let (_guard, path) = self.lock_object(name);
            directories.extend(path.rsplit_once('/').map(|(directory, _)| directory.to_owned()));
            match self.disk.remove_file(&path) {
                Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
                _ => self.index.write().remove_object(name),
            }
        }
        directories.iter().try_for_each(|directory| self.disk.sync_directory(directory))
    }

    pub fn list_objects(&self, query: &ListQuery) -> ListPage {
        query.list_page(&self.index.read().objects)
    }

    /// Returns the object count and the total size of their content.
    pub fn get_usage(&self) -> (usize, u64) {
        let index = self.index.read();
        (index.objects.len(), index.stored_bytes)
    }

    /// Returns the keys of all buckets.
    pub fn list_keys(&self) -> Vec<String> {
        self.index.read().objects.keys().map(|(_, key)| key.clone()).collect()
    }

    /// Like [`Self::get_usage`], without the objects whose key contains `excluded_text`.
    pub fn get_usage_without(&self, excluded_text: &str) -> (usize, u64) {
        let index = self.index.read();
        let objects = index.objects.iter().filter(|((_, key), _)| !key.contains(excluded_text));
        objects.fold((0, 0), |(count, bytes), (_, info)| (count + 1, bytes + info.size))
    }
}

#[cfg(test)]
mod tests {
    use tailwater_storage::{DiskOperation, MemoryDisk};

    use super::*;

    #[test]
    fn retain_acknowledged_changes_after_power_loss() {
        let build_name = |key: &str| ("bucket".to_owned(), key.to_owned());
        for seed in 0..100 {
            let disk = Arc::new(MemoryDisk::new());
            let store = Store::open(disk.clone()).unwrap();
            for key in ["kept", "deleted"] {
                store.put_object(build_name(key), b"old", |_| true).unwrap();
            }
            store.delete_objects(&[build_name("deleted")]).unwrap();
            disk.inject_error(DiskOperation::Any, seed % 6);
            let is_acknowledged = store.put_object(build_name("kept"), b"newer", |_| true).is_ok();
            disk.lose_power(seed);

            let store = Store::open(disk).unwrap();
            let (file, info) = store.open_object(&build_name("kept")).unwrap().unwrap();
            let content = object_file::read_content(&*file, &info, 0..info.size).unwrap();
            assert!(content == b"newer" || (content == b"old" && !is_acknowledged), "seed {seed}");
            assert_eq!(store.get_usage(), (1, info.size));
        }
    }
}
