//! Group commit.

use std::io;
use std::sync::Arc;

use tailwater_types::RunId;

use super::WalQueue;
use super::files::FileName;
use super::frame::{FrameBody, FrameHeader, FrameId};
use crate::{AlignedBuffer, DiskFile, FreshnessMarker, WalPosition, retry_while_disk_is_full};

/// Buffers are freed after a frame larger than this.
const MAX_RETAINED_BUFFER_BYTES: usize = 8 << 20;

struct ActiveFile {
    name: FileName,
    file: Arc<dyn DiskFile>,
    next_offset: usize,
}

/// The single writer of a WAL.
pub struct WalWriter {
    queue: WalQueue,
    marker: Arc<dyn FreshnessMarker>,
    run_id: RunId,
    synced_position: WalPosition,
    /// `None` until the first commit: a run never appends to the file of an earlier run.
    active_file: Option<ActiveFile>,
    body: FrameBody,
    sectors: AlignedBuffer,
    has_failed: bool,
}

impl WalWriter {
    pub(super) fn new(
        queue: WalQueue,
        marker: Arc<dyn FreshnessMarker>,
        run_id: RunId,
        synced_position: WalPosition,
    ) -> Self {
        Self {
            queue,
            marker,
            run_id,
            synced_position,
            active_file: None,
            body: FrameBody::default(),
            sectors: AlignedBuffer::default(),
            has_failed: false,
        }
    }

    /// Blocks until a batch is pending. Returns `false` if the queue is closed and empty.
    pub fn wait_for_work(&self) -> bool {
        self.queue.wait_for_work()
    }

    /// Returns the last durable batch.
    pub fn get_synced_position(&self) -> WalPosition {
        self.synced_position
    }

    /// Makes all pending batches durable and then updates the freshness marker.
    ///
    /// Returns the last synced sequence number, or `None` if nothing was pending. After an error
    /// the node must stop, and every later call fails.
    pub fn write_pending(&mut self) -> io::Result<Option<u64>> {
        if self.has_failed {
            return Err(io::Error::other("the WAL is unusable after a failed write"));
        }
        let Some((first_sequence, last_sequence)) = self.queue.take_pending(&mut self.body) else {
            return Ok(None);
        };
        let header = FrameHeader {
            id: FrameId { first_sequence, run_id: self.run_id },
            last_sequence,
            previous: self.synced_position,
            body_bytes: self.body.get_length(),
        };
        let file_name = self.write_frame(&header).inspect_err(|_| self.has_failed = true)?;
        self.synced_position = header.get_end();
        self.marker.store_position(self.synced_position);
        self.queue.get_files().record_commit(file_name, last_sequence);
        self.body.clear_batches();
        if header.body_bytes > MAX_RETAINED_BUFFER_BYTES {
            (self.body, self.sectors) = Default::default();
        }
        Ok(Some(last_sequence))
    }

    fn write_frame(&mut self, header: &FrameHeader) -> io::Result<FileName> {
        let frame_bytes = header.get_stored_bytes();
        if self.queue.take_new_file_request() {
            self.active_file = None;
        }
        let active = match &mut self.active_file {
            Some(active) if frame_bytes <= active.name.length - active.next_offset => active,
            slot => {
                let (name, file) =
                    retry_while_disk_is_full(|| self.queue.get_files().acquire_file(frame_bytes))?;
                slot.insert(ActiveFile { name, file, next_offset: 0 })
            }
        };
        let sectors = self.sectors.get_slice(frame_bytes);
        self.body.encode_sectors(header, sectors);
        retry_while_disk_is_full(|| active.file.write_all_at(sectors, active.next_offset as u64))?;
        active.file.sync()?;
        active.next_offset += frame_bytes;
        Ok(active.name)
    }
}
