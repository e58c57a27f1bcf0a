//! The start of an epoch, after a forced recovery that may have discarded committed entries.
//!
//! A client may hold offsets beyond a surviving stream's tail, so no stream of an earlier epoch takes
//! another byte. A stream's ID tells its epoch, so each is closed when it is next used, without a scan.

use tailwater_types::limits::MAX_TOKEN_NUMBER;
use tailwater_types::{CloseReason, ClusterVersion, EventKind, StreamId, StreamInfo, Visibility};

use crate::header::{GroupHeader, STREAM_IDS_PER_EPOCH};
use crate::rows::StreamRow;
use crate::transition::Transition;

/// The last epoch whose stream IDs fit in an offset token.
pub const MAX_EPOCH: u32 = (MAX_TOKEN_NUMBER / STREAM_IDS_PER_EPOCH) as u32;

// The last epoch has all of its IDs.
const _: () = assert!((MAX_EPOCH as u64 + 1) * STREAM_IDS_PER_EPOCH - 1 <= MAX_TOKEN_NUMBER);

/// Returns a stream ID in the first half of `epoch`, which counts the epochs of a restored cluster's source.
///
/// A bucket that is restored from a backup hands out an epoch again. Streams that start after a random ID then
/// still differ from those of the epoch's first use, so that no offset token gets a second meaning.
pub fn choose_epoch_start_id(epoch: u32, random_number: u64) -> StreamId {
    StreamId(u64::from(epoch) * STREAM_IDS_PER_EPOCH + random_number % (STREAM_IDS_PER_EPOCH / 2))
}

impl GroupHeader {
    /// Returns the highest stream ID of the earlier epochs, those of a restored cluster's source included.
    pub(crate) fn get_epoch_base(&self) -> u64 {
        (u64::from(self.restore.used_epoch_count.unwrap_or(0)) + u64::from(self.epoch)) * STREAM_IDS_PER_EPOCH
    }

    /// Returns the lowest metadata version and creation token of this epoch. Unlike [`Self::get_epoch_base`], it differs
    /// between two recoveries that have used one epoch.
    pub(crate) fn get_epoch_start(&self) -> u64 {
        self.get_epoch_base().max(self.epoch_start_id.0)
    }

    pub(crate) fn reserve_stream_ids(&mut self, last_id: StreamId) {
        self.last_stream_id = self.last_stream_id.max(last_id);
        if self.is_active(ClusterVersion::RELEASE_0_4_REPAIRS) {
            self.epoch_start_id = self.epoch_start_id.max(last_id);
        }
    }

    /// Returns whether `epoch` is a later one, and was therefore started.
    pub(crate) fn start_epoch(&mut self, epoch: u32) -> bool {
        let is_accepted = self.epoch < epoch && epoch <= MAX_EPOCH;
        if is_accepted {
            self.epoch = epoch;
            self.manifest_version += 1;
        }
        is_accepted
    }

    /// Returns the highest stream ID that a forced recovery has closed, or zero.
    #[inline]
    pub(crate) fn get_last_regressed_id(&self) -> u64 {
        if self.epoch > 0 { self.get_epoch_base() } else { 0 }
    }

    /// Returns whether `stream` is from an earlier epoch and still open.
    #[inline]
    pub(crate) fn is_regressed(&self, stream: &StreamRow) -> bool {
        stream.is_regressed(self.get_last_regressed_id())
    }
}

impl StreamRow {
    #[inline]
    fn is_regressed(&self, last_regressed_id: u64) -> bool {
        self.stream_id.0 <= last_regressed_id
            && self.lifecycle.close_reason.is_none()
            && self.get_visibility() != Visibility::SoftDeleted
    }

    /// Returns [`Self::get_info`] with the closure that the stream's next use would apply.
    pub(crate) fn get_current_info(&self, last_regressed_id: u64) -> StreamInfo {
        let mut info = self.get_info();
        if self.is_regressed(last_regressed_id) && self.get_visibility() == Visibility::Visible {
            info.close_reason = Some(CloseReason::Failed);
        }
        info
    }
}

impl Transition<'_> {
    /// Runs before every other change. The stream has no subscriber, because a read closes it first.
    #[inline]
    pub fn close_if_regressed(&mut self, row: &mut Option<StreamRow>) {
        let Some(stream) = row.as_mut().filter(|stream| self.header.is_regressed(stream)) else { return };
        if stream.get_visibility() == Visibility::Copying {
            // The lost entries may have completed this fork and appended to it.
            self.remove_stream(row);
            return;
        }
        stream.lifecycle.close_reason = Some(CloseReason::Failed);
        self.record_change(stream, &[]);
        self.emit_event(EventKind::Closed, stream);
        self.update_timer(stream);
    }
}
