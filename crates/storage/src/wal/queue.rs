//! The submission side of the WAL.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use parking_lot::{Condvar, Mutex};

use super::MAX_WAL_BATCH_BYTES;
use super::files::FilePool;
use super::frame::FrameBody;

struct Pending {
    body: FrameBody,
    /// `body` holds the batches `first_sequence..next_sequence`.
    first_sequence: u64,
    next_sequence: u64,
    /// Present while no batch in `body` has woken the writer: when the first one must.
    deferral_deadline: Option<Instant>,
    is_closed: bool,
}

impl Pending {
    fn has_batches(&self) -> bool {
        self.first_sequence != self.next_sequence
    }
}

struct Shared {
    pending: Mutex<Pending>,
    work_available: Condvar,
    files: FilePool,
    needs_new_file: AtomicBool,
}

/// A handle for submitting batches and releasing checkpointed ones.
#[derive(Clone)]
pub struct WalQueue {
    shared: Arc<Shared>,
}

impl WalQueue {
    pub(super) fn new(next_sequence: u64, files: FilePool) -> Self {
        let pending = Pending {
            body: FrameBody::default(),
            first_sequence: next_sequence,
            next_sequence,
            deferral_deadline: None,
            is_closed: false,
        };
        Self {
            shared: Arc::new(Shared {
                pending: Mutex::new(pending),
                work_available: Condvar::new(),
                files,
                needs_new_file: AtomicBool::new(false),
            }),
        }
    }

    /// Queues a copy of `batch`, wakes the writer and returns the batch's sequence number.
    ///
    /// It never blocks on I/O, so callers must bound the bytes that they have not seen synced.
    /// Panics if `batch` is longer than [`MAX_WAL_BATCH_BYTES`].
    pub fn submit(&self, batch: &[u8]) -> u64 {
        self.submit_deferred(batch, None)
    }

    /// Like [`Self::submit`], but with a `deadline` the batch waits to share the sync of a later one. The caller must
    /// then keep calling [`Self::start_overdue_sync`].
    pub fn submit_deferred(&self, batch: &[u8], deadline: Option<Instant>) -> u64 {
        assert!(
            batch.len() <= MAX_WAL_BATCH_BYTES,
            "batch of {} bytes exceeds MAX_WAL_BATCH_BYTES",
            batch.len()
        );
        let mut pending = self.shared.pending.lock();
        pending.deferral_deadline =
            if pending.has_batches() { pending.deferral_deadline.min(deadline) } else { deadline };
        pending.body.push_batch(batch);
        let sequence = pending.next_sequence;
        pending.next_sequence += 1;
        drop(pending);
        if deadline.is_none() {
            self.shared.work_available.notify_one();
        }
        sequence
    }

    /// Wakes the writer if the deadline of a deferred batch has passed. Returns whether batches remain deferred.
    pub fn start_overdue_sync(&self, now: Instant) -> bool {
        let mut pending = self.shared.pending.lock();
        if pending.deferral_deadline.take_if(|deadline| *deadline <= now).is_some() {
            self.shared.work_available.notify_one();
        }
        pending.deferral_deadline.is_some()
    }

    /// Returns the sequence number that the next submitted batch will have.
    pub fn get_next_sequence(&self) -> u64 {
        self.shared.pending.lock().next_sequence
    }

    /// Returns the size of the files that cannot be recycled yet, including the current one.
    pub fn get_live_bytes(&self) -> u64 {
        self.shared.files.get_live_bytes()
    }

    /// Returns whether recovery has found a corrupt file. A recovery without the marker can take that
    /// for a lost frame, until a new batch is durable and [`Self::maintain_files`] has run.
    pub fn has_found_corruption(&self) -> bool {
        self.shared.files.has_found_corruption()
    }

    /// Allows overwriting the batches before `sequence`, which a durable checkpoint must cover.
    /// Performs no I/O.
    pub fn release_before(&self, sequence: u64) {
        self.shared.files.release_before(sequence);
    }

    /// Zeroes spare files and removes surplus ones. Call it every 100 ms, off the writer's thread.
    ///
    /// Without it the WAL stays correct, but commits are slower while it grows, and it never shrinks.
    pub fn maintain_files(&self) -> io::Result<()> {
        if self.shared.files.maintain_files()? {
            self.shared.needs_new_file.store(true, Ordering::Release);
        }
        Ok(())
    }

    /// Makes [`Self::maintain_files`] keep one spare file at most, where more would leave less than `byte_count` free.
    pub fn set_min_available_bytes(&self, byte_count: u64) {
        self.shared.files.set_min_available_bytes(byte_count);
    }

    /// Makes the next batch start a fresh file. All older files are then removed, not recycled, as soon
    /// as they are released, and with them every released batch. Blocks on disk.
    pub fn retire_files(&self) -> io::Result<()> {
        self.shared.files.retire_files();
        self.maintain_files()?;
        self.shared.needs_new_file.store(true, Ordering::Release);
        Ok(())
    }

    pub(super) fn take_new_file_request(&self) -> bool {
        self.shared.needs_new_file.swap(false, Ordering::Acquire)
    }

    /// Makes [`super::WalWriter::wait_for_work`] return `false` once no batch is pending.
    pub fn close(&self) {
        self.shared.pending.lock().is_closed = true;
        self.shared.work_available.notify_one();
    }

    pub(super) fn get_files(&self) -> &FilePool {
        &self.shared.files
    }

    pub(super) fn wait_for_work(&self) -> bool {
        let mut pending = self.shared.pending.lock();
        self.shared.work_available.wait_while(&mut pending, |pending| {
            (!pending.has_batches() || pending.deferral_deadline.is_some()) && !pending.is_closed
        });
        pending.has_batches()
    }

    /// Swaps the pending batches into the empty `body`. Returns their first and last sequence numbers.
    pub(super) fn take_pending(&self, body: &mut FrameBody) -> Option<(u64, u64)> {
        let pending = &mut *self.shared.pending.lock();
        pending.has_batches().then(|| {
            pending.deferral_deadline = None;
            std::mem::swap(&mut pending.body, body);
            let first_sequence = std::mem::replace(&mut pending.first_sequence, pending.next_sequence);
            (first_sequence, pending.next_sequence - 1)
        })
    }
}
