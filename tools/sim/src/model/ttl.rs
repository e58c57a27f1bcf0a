//! Checks that no stream expires sooner than its `Stream-TTL` after a read or the end of a tail.

use tailwater_types::{Expiry, StreamId, UnixMillis};

use super::{CLOCK_TOLERANCE_MS, DURABILITY, StreamModel};
use crate::run_state::verify;

/// A tail on a cut-off node can outlast its stream, so either time can be the one that is recorded last.
#[derive(Default)]
pub(super) struct TtlHistory {
    /// The latest time at which a read was in progress.
    read_time: UnixMillis,
    /// When a client first found that the incarnation had expired.
    expiry_time: Option<UnixMillis>,
}

impl StreamModel {
    /// Records that a read or a tail of `stream_id` lasted at least until `time`.
    pub fn observe_read_time(&self, stream_id: StreamId, time: UnixMillis) {
        self.update_ttl_history(stream_id, |history| history.read_time = history.read_time.max(time));
    }

    pub(super) fn observe_expiry_time(&self, stream_id: StreamId, time: UnixMillis) {
        self.update_ttl_history(stream_id, |history| _ = history.expiry_time.get_or_insert(time));
    }

    fn update_ttl_history(&self, stream_id: StreamId, update: impl FnOnce(&mut TtlHistory)) {
        let Expiry::IdleSeconds(ttl_seconds) = self.expiry else { return };
        let mut histories = self.ttl_histories.borrow_mut();
        let history = histories.entry(stream_id).or_default();
        update(history);
        let Some(expiry_time) = history.expiry_time else { return };
        let early_ms = (history.read_time + ttl_seconds * 1000).saturating_distance_from(expiry_time);
        verify!(
            DURABILITY,
            early_ms <= CLOCK_TOLERANCE_MS,
            "{}: {stream_id:?} expired {early_ms} ms sooner than its TTL of {ttl_seconds} s after a read",
            self.name,
        );
    }
}
