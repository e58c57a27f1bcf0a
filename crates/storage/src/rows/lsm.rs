//! [`RowStore`] on `lsm-tree`.
//!
//! Each commit is ingested as sorted table files, so there is no memtable and no journal to replay.

use std::io;
use std::path::Path;
use std::sync::Arc;

use lsm_tree::compaction::Leveled;
use lsm_tree::config::{
    BloomConstructionPolicy, CompressionPolicy, FilterPolicy, FilterPolicyEntry, PinningPolicy,
};
use lsm_tree::{
    AbstractTree, AnyTree, Cache, CompressionType, Config, DescriptorTable, SeqNo, SequenceNumberCounter,
};
use parking_lot::Mutex;

use super::lsm_recovery::{convert_error, prepare_directory};
use super::lsm_snapshot::LsmSnapshot;
use super::{RowChange, RowSnapshot, RowStore, assert_valid_keys};

const BLOOM_BITS_PER_KEY: f32 = 12.0;
const MAX_OPEN_TABLE_FILES: usize = 256;
const TABLE_BYTES: u64 = 32 << 20;
/// The number of level-0 tables that triggers a compaction.
const LEVEL_ZERO_COMPACTION_THRESHOLD: u8 = 8;
/// Beyond this many runs, commits compact first. The manifest stores the count in one byte.
const MAX_LEVEL_ZERO_RUNS: usize = 64;

/// A full compaction of more than this would keep level 0 waiting for too long.
const MAX_FULL_COMPACTION_BYTES: u64 = 1 << 30;

/// Settings of an [`LsmRowStore`].
#[derive(Debug, Clone, Copy)]
pub struct LsmConfig {
    /// The budget for data, index and filter blocks. Filters take 1.5 bytes per row.
    pub cache_bytes: u64,
}

impl Default for LsmConfig {
    fn default() -> Self {
        Self { cache_bytes: 128 << 20 }
    }
}

/// The production row store.
pub struct LsmRowStore {
    tree: AnyTree,
    /// Readers use this instead of `tree`, whose version lock is held across several fsyncs.
    latest_snapshot: Mutex<Arc<LsmSnapshot>>,
    /// Keeps `latest_snapshot` monotonic without holding its lock while waiting for `tree`.
    publication_lock: Mutex<()>,
    compaction_lock: Mutex<()>,
}

impl LsmRowStore {
    /// Opens or creates a store in `directory`, whose parent must exist and be locked by the caller.
    pub fn open(directory: impl AsRef<Path>, config: LsmConfig) -> io::Result<Self> {
        let directory = directory.as_ref();
        prepare_directory(directory)?;
        let sequence_counter = SequenceNumberCounter::default();
        let bloom_filter = BloomConstructionPolicy::BitsPerKey(BLOOM_BITS_PER_KEY);
        let tree = Config::new(directory, sequence_counter.clone(), SequenceNumberCounter::default())
            .use_cache(Arc::new(Cache::with_capacity_bytes(config.cache_bytes)))
            .use_descriptor_table(Some(Arc::new(DescriptorTable::new(MAX_OPEN_TABLE_FILES))))
            .data_block_compression_policy(CompressionPolicy::all(CompressionType::Lz4))
            .filter_policy(FilterPolicy::all(FilterPolicyEntry::Bloom(bloom_filter)))
            // Partitioned, unpinned blocks are charged to the cache, and a cache miss reads 4 KiB.
            .filter_block_partitioning_policy(PinningPolicy::all(true))
            .index_block_partitioning_policy(PinningPolicy::all(true))
            .filter_block_pinning_policy(PinningPolicy::all(false))
            .index_block_pinning_policy(PinningPolicy::all(false))
            .open()
            .map_err(convert_error)?;
        sequence_counter.set(tree.get_highest_persisted_seqno().map_or(1, |sequence| sequence + 1));
        Ok(Self {
            latest_snapshot: Mutex::new(Arc::new(LsmSnapshot::capture_tables(&tree, Arc::default()))),
            tree,
            publication_lock: Mutex::default(),
            compaction_lock: Mutex::default(),
        })
    }

    /// Returns the size of the current table files.
    pub fn get_disk_bytes(&self) -> u64 {
        self.tree.disk_space()
    }

    fn ingest_changes(&self, changes: Vec<RowChange>) -> lsm_tree::Result<()> {
        let mut ingestion = self.tree.ingestion()?;
        for (key, value) in changes {
            match value {
                Some(value) => ingestion.write(key, value)?,
                None => ingestion.write_tombstone(key)?,
            }
        }
        ingestion.finish()
    }

    fn publish_snapshot(&self) {
        let _guard = self.publication_lock.lock();
        let damage = self.latest_snapshot.lock().damage.clone();
        let snapshot = Arc::new(LsmSnapshot::capture_tables(&self.tree, damage));
        let previous = std::mem::replace(&mut *self.latest_snapshot.lock(), snapshot);
        // This may unlink table files, so `latest_snapshot` must already be unlocked.
        drop(previous);
    }
}

impl RowStore for LsmRowStore {
    fn commit(&self, changes: Vec<RowChange>) -> io::Result<()> {
        assert_valid_keys(&changes);
        if changes.is_empty() {
            return Ok(());
        }
        while self.tree.l0_run_count() >= MAX_LEVEL_ZERO_RUNS && self.compact()? {}
        self.ingest_changes(changes).map_err(convert_error)?;
        self.publish_snapshot();
        Ok(())
    }

    fn snapshot(&self) -> Arc<dyn RowSnapshot> {
        self.latest_snapshot.lock().clone()
    }

    fn check_damage(&self) -> io::Result<()> {
        let damage = self.latest_snapshot.lock().damage.get().cloned();
        damage.map_or(Ok(()), |description| Err(crate::CorruptionError::build_io_error(description)))
    }

    fn compact(&self) -> io::Result<bool> {
        let _guard = self.compaction_lock.lock();
        let strategy = Leveled::default()
            .with_l0_threshold(LEVEL_ZERO_COMPACTION_THRESHOLD)
            .with_table_target_size(TABLE_BYTES);
        let version_id = self.tree.current_version().id();
        // Snapshots pin their own tables, so every superseded value can be dropped.
        self.tree.compact(Arc::new(strategy), SeqNo::MAX).map_err(convert_error)?;
        let has_changed = self.tree.current_version().id() != version_id;
        if has_changed {
            self.publish_snapshot();
        }
        Ok(has_changed)
    }

    fn drop_superseded_values(&self) -> io::Result<()> {
        let _guard = self.compaction_lock.lock();
        if self.get_disk_bytes() <= MAX_FULL_COMPACTION_BYTES && self.tree.table_count() > 1 {
            self.tree.major_compact(TABLE_BYTES, SeqNo::MAX).map_err(convert_error)?;
            self.publish_snapshot();
        }
        Ok(())
    }
}
