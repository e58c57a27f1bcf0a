//! The write-ahead log: opaque batches with ascending sequence numbers, shared by all groups.
//!
//! Any thread submits batches to the [`WalQueue`]. One thread drives the [`WalWriter`], which
//! stores all pending batches as one frame with one write and one sync. A background thread calls
//! [`WalQueue::maintain_files`]. The format and recovery rules are in `docs/formats.md`.

mod file_reader;
mod files;
mod frame;
mod queue;
mod recovery;
mod scan;
mod writer;

use std::io;
use std::sync::Arc;

use tailwater_types::{RunId, Trust};

use crate::{Disk, FreshnessMarker, WalPosition};
pub use files::DIRECTORY;
use files::FilePool;
pub use queue::WalQueue;
use recovery::RecoveredLog;
pub use writer::WalWriter;

/// The maximum length of one batch.
pub const MAX_WAL_BATCH_BYTES: usize = 64 << 20;

/// Parameters of [`Wal::open`].
#[derive(Debug, Clone, Copy)]
pub struct WalOptions {
    /// The first batch that the last checkpoint does not cover; 0 without a checkpoint.
    pub replay_from_sequence: u64,
    /// The lower bound for new sequence numbers, so that none known to a checkpoint is reused.
    pub minimum_next_sequence: u64,
    /// This process run. It must differ from all earlier runs.
    pub run_id: RunId,
    /// The length of new files, rounded up to a multiple of 4,096. It may change between runs.
    pub file_bytes: usize,
}

impl WalOptions {
    /// The production value of `file_bytes`. An idle node keeps two files.
    pub const DEFAULT_FILE_BYTES: usize = 4 << 20;
}

/// The result of recovery.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct WalRecovery {
    /// `Verified` if the WAL is intact and contains the marker's position; `Unverified` if it is
    /// intact and there is no marker; `Lost` if it is empty, corrupt or lacks the marker's position.
    ///
    /// Unless this is `Verified`, the first submitted batch and any new checkpoint must record the
    /// loss of trust: once either is durable, the next recovery can report `Verified`.
    pub trust: Trust,
    /// Why `trust` is `Lost`, for the operator's log.
    pub loss_reason: Option<&'static str>,
    /// Whether the log is lost, and its files may hold later batches than the replayed ones. The next commits remove them.
    pub has_unreplayed_frames: bool,
    /// The marker's position, if the log has continued past it on another machine. `trust` is then that of a
    /// log without a marker.
    pub earlier_marker: Option<WalPosition>,
    /// Whether the log ends at the marker's displaced position. The marker then counts as absent.
    pub is_displaced: bool,
    /// Whether neither the WAL, the marker nor the options show any earlier batch.
    pub is_new: bool,
    /// The last batch of the log.
    pub tip: WalPosition,
    /// How many batches were passed to the visitor.
    pub replayed_batch_count: u64,
}

/// The entry point of the write-ahead log.
#[derive(Debug)]
pub struct Wal;

impl Wal {
    /// Opens or creates the log in the `wal` directory of `disk`.
    ///
    /// Calls `visitor` with each batch from `replay_from_sequence` up to the first corrupt one, in
    /// order. Visited batches are durable. Sequence numbers start at 1 and are consecutive within
    /// a run; they may skip between runs.
    pub fn open(
        disk: Arc<dyn Disk>,
        options: WalOptions,
        marker: Arc<dyn FreshnessMarker>,
        visitor: impl FnMut(u64, &[u8]),
    ) -> io::Result<(WalQueue, WalWriter, WalRecovery)> {
        let log = RecoveredLog::load(&*disk, &options, &*marker)?;
        let replayed_batch_count = log.replay_batches(&*disk, options.replay_from_sequence, visitor)?;
        let recovery = WalRecovery {
            trust: log.trust,
            loss_reason: log.loss_reason,
            has_unreplayed_frames: log.has_unreplayed_frames,
            earlier_marker: log.earlier_marker,
            is_displaced: log.is_displaced,
            tip: log.tip,
            is_new: log.next_sequence == 1,
            replayed_batch_count,
        };
        if log.trust == Trust::Verified {
            // The caller may act on a replayed frame that the previous run synced but never marked.
            marker.store_position(log.tip);
        }
        let files = FilePool::new(disk, options.file_bytes, log.files);
        files.maintain_files()?;
        let queue = WalQueue::new(log.next_sequence, files);
        let writer = WalWriter::new(queue.clone(), marker, options.run_id, log.tip);
        Ok((queue, writer, recovery))
    }
}
