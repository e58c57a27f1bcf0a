//! Durable local state of a node: a disk abstraction, the write-ahead log, the freshness marker
//! and the row store.
//!
//! All methods block and this crate starts no threads. Each trait has a production implementation
//! and a deterministic in-memory one for tests and simulation.

#![warn(clippy::disallowed_methods, clippy::disallowed_types)]

mod change_times;
mod descriptors;
mod device_errors;
mod disk;
mod error;
mod file_format;
mod full_disk;
mod marker;
mod pending_reads;
mod rows;
mod wal;

pub use change_times::ExternalChanges;
pub use device_errors::retry_device_error;
pub use disk::{
    AlignedBuffer, DIRECT_IO_ALIGNMENT, Disk, DiskFile, DiskOperation, FileFingerprint, FileTimes, LocalDisk,
    MemoryDisk,
};
pub use error::{CorruptionError, is_corruption};
pub use file_format::FileFormat;
pub use full_disk::retry_while_disk_is_full;
pub use marker::{FreshnessMarker, MappedMarker, MemoryMarker};
pub use pending_reads::PendingReads;
pub use rows::{
    ExportQuery, InvalidRow, LsmConfig, LsmRowStore, MAX_ROW_KEY_BYTES, MemoryRowStore, RowChange,
    RowDecoder, RowExport, RowImport, RowSnapshot, RowStore, RowUsage, repair_row_store,
};
pub use tailwater_types::WalPosition;
pub use wal::{
    DIRECTORY as WAL_DIRECTORY, MAX_WAL_BATCH_BYTES, Wal, WalOptions, WalQueue, WalRecovery, WalWriter,
};
