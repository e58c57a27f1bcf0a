//! The free space of the data directory, and the limits that follow from it. See `journal/full-disks.md`.

use tailwater_replica_store::DiskUse;
use tailwater_replication::DiskLimits;
use tailwater_storage::RowUsage;
use tailwater_tiering::DiskMargins;

use crate::local_node::LocalNode;

/// All writes are refused below the reserve divided by this.
const EXHAUSTED_RESERVE_DIVISOR: u64 = 4;
/// Exceeds one table of the row store's compaction.
const MAX_ERASURE_MARGIN_BYTES: u64 = 40 << 20;

/// One measurement of the disk.
#[derive(Debug, Clone, Copy)]
pub(crate) struct DiskSpace {
    pub available_bytes: u64,
    /// See [`crate::Budgets::reserved_disk_bytes`].
    pub reserved_bytes: u64,
    pub rows: RowUsage,
    /// The size of the hot files, which uploads free.
    pub hot_file_bytes: u64,
    /// The untiered bytes if the disk holds the bucket. All may be uploaded before the first hot file is freed.
    pub upload_reserve_bytes: u64,
}

impl DiskSpace {
    /// Measures the disk before the workers start, because their peers can send a backlog at once. Blocks on disk.
    pub fn measure_at_start(node: &LocalNode) -> Self {
        Self {
            // The periodic measurement reports an error.
            available_bytes: node.environment.disk.get_available_bytes().unwrap_or(0),
            reserved_bytes: node.config.get_budgets().reserved_disk_bytes,
            rows: node.environment.rows.get_usage(),
            hot_file_bytes: 0,
            upload_reserve_bytes: 0,
        }
    }

    /// Returns the free space below which the node refuses appends and creations.
    pub fn get_append_limit_bytes(&self) -> u64 {
        self.reserved_bytes + self.rows.merge_reserve_bytes + self.upload_reserve_bytes
    }

    pub fn is_full(&self) -> bool {
        self.available_bytes < self.get_append_limit_bytes()
    }

    /// Returns whether the node also refuses deletions and closures. They write new versions of existing rows,
    /// and so take space until a merge has run.
    pub fn is_exhausted(&self) -> bool {
        let margin_bytes = self.rows.live_bytes.min(self.reserved_bytes / EXHAUSTED_RESERVE_DIVISOR);
        self.available_bytes < self.rows.merge_reserve_bytes + margin_bytes
    }

    /// Only erasure frees the space of a bucket on the disk, so it may use all of the reserve but what checkpoints need.
    pub fn get_bucket_margins(&self) -> DiskMargins {
        DiskMargins {
            segment_bytes: MAX_ERASURE_MARGIN_BYTES.min(self.reserved_bytes / EXHAUSTED_RESERVE_DIVISOR),
            table_bytes: self.get_append_limit_bytes() - self.reserved_bytes / 2,
            optional_run_bytes: self.get_append_limit_bytes(),
        }
    }

    /// `untiered_bytes` includes the stream bytes that are not yet saved.
    pub fn get_entry_limits(&self, untiered_bytes: u64) -> DiskLimits {
        let usable_bytes = self.available_bytes.saturating_sub(self.rows.merge_reserve_bytes);
        let get_limit =
            |disk_use: DiskUse| usable_bytes.saturating_sub(disk_use.get_floor_bytes(self.reserved_bytes));
        DiskLimits {
            backlog_bytes: get_limit(DiskUse::Backlog { untiered_bytes }),
            new_entry_bytes: get_limit(DiskUse::NewEntries),
        }
    }

    /// Returns the size of the rows at which they alone make the disk full.
    pub fn get_row_capacity_bytes(&self) -> u64 {
        let used_bytes = self.rows.live_bytes + self.rows.reclaimable_bytes + self.hot_file_bytes;
        self.available_bytes
            .saturating_add(used_bytes)
            .saturating_sub(self.reserved_bytes + self.rows.merge_reserve_bytes)
    }
}
