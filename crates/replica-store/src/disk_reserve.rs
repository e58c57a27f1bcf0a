//! Divides the free disk space below the limit for appends. See `journal/full-disks.md`.
//!
//! A node recovers from a full disk only if it can write its next checkpoint, and stage a snapshot in which its
//! fragments are uploaded. Every other writer therefore stops at a higher *floor* than these.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

/// Why bytes are written, in descending order of their floors.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum DiskUse {
    /// A snapshot that can wait for space.
    Optional,
    /// Committed entries, or a snapshot that a quorum needs or that frees some fragments.
    Backlog {
        /// The size of the fragments that only an upload frees, including those that are not yet saved.
        untiered_bytes: u64,
    },
    /// Entries that are not committed. Uploads cannot commit before them.
    NewEntries,
    /// A snapshot or a copy of fragments that frees at least its own size.
    Reclamation,
}

impl DiskUse {
    /// Returns the free space that this use leaves, if appends stop at `reserved_bytes`.
    pub fn get_floor_bytes(self, reserved_bytes: u64) -> u64 {
        match self {
            Self::Optional => reserved_bytes,
            // Space for the snapshots that free these fragments.
            Self::Backlog { untiered_bytes } => {
                untiered_bytes.clamp(reserved_bytes / 16, reserved_bytes * 3 / 8)
            }
            Self::NewEntries => reserved_bytes / 16,
            Self::Reclamation => reserved_bytes / 32,
        }
    }
}

/// One snapshot's share of a total of disk space, until it is dropped.
#[derive(Debug)]
pub(crate) struct DiskReservation {
    total_bytes: Arc<AtomicU64>,
    byte_count: u64,
}

impl DiskReservation {
    pub fn new(total_bytes: Arc<AtomicU64>) -> Self {
        Self { total_bytes, byte_count: 0 }
    }

    pub fn get_byte_count(&self) -> u64 {
        self.byte_count
    }

    /// Returns the new total.
    pub fn add_bytes(&mut self, byte_count: u64) -> u64 {
        self.byte_count += byte_count;
        self.total_bytes.fetch_add(byte_count, Ordering::Relaxed) + byte_count
    }
}

impl Drop for DiskReservation {
    fn drop(&mut self) {
        self.total_bytes.fetch_sub(self.byte_count, Ordering::Relaxed);
    }
}
