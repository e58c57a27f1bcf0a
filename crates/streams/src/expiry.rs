//! The expiry index, and the correction of deadlines that a wrong clock has put far ahead.
//!
//! Until the service clock has started, as in release 0.1's entries, a deadline counts from the upper
//! wall-clock bound, which can be a wrong clock's. A *suspect* deadline is indexed as due, and the first
//! check with a reliable time starts it again.

use tailwater_types::{ClusterVersion, Expiry, StreamId, UnixMillis};

use crate::ServiceMillis;
use crate::changes::RowWrites;
use crate::keys;
use crate::rows::StreamRow;
use crate::transition::Transition;

/// Time bounds that are further apart than this may include a wrong clock.
pub const MAX_CLOCK_SPREAD_MS: u64 = 10_000;
/// The time under which the expiry index lists the streams with a suspect deadline.
pub const SUSPECT_INDEX_TIME: UnixMillis = UnixMillis::ZERO;

/// The state that [`crate::Command::HoldTtl`] changes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct TtlHold {
    /// The incarnation.
    pub stream_id: StreamId,
    /// Its `Stream-TTL`.
    pub ttl_seconds: u64,
    /// The time until which tails may be open, or zero.
    pub end_time: ServiceMillis,
}

impl StreamRow {
    pub fn find_ttl_hold(&self) -> Option<TtlHold> {
        let Expiry::IdleSeconds(ttl_seconds) = self.expiry else { return None };
        let end_time =
            self.extension.as_ref().map_or(UnixMillis::ZERO, |extension| extension.suffix.ttl_hold_end);
        self.check_visibility().is_ok().then_some(TtlHold {
            stream_id: self.stream_id,
            ttl_seconds,
            end_time,
        })
    }

    /// Returns when `Stream-TTL` ends, which is after both the last renewal and the hold.
    pub fn get_ttl_deadline(&self) -> UnixMillis {
        let hold = self.find_ttl_hold().filter(|hold| hold.end_time > UnixMillis::ZERO);
        hold.map_or(self.idle_deadline, |hold| {
            self.idle_deadline.max(hold.end_time.saturating_add(hold.ttl_seconds.saturating_mul(1000)))
        })
    }

    pub fn delete_expiry_row(&self, writes: &mut RowWrites) {
        let tags: &[u8] = match self.expiry {
            Expiry::Retention => &[keys::RETENTION_TAG],
            Expiry::IdleSeconds(_) => &[keys::IDLE_TAG, keys::DEADLINE_TAG],
            Expiry::At(_) => &[keys::DEADLINE_TAG],
        };
        for &tag in tags {
            writes.delete_row(&keys::build_expiry_key(tag, self.indexed_time, self.stream_id));
        }
    }

    /// Returns whether the expiry counts from a time after `time`.
    fn is_renewed_after(&self, time: UnixMillis) -> bool {
        match self.expiry {
            Expiry::Retention => self.lifecycle.last_append_time > time,
            Expiry::IdleSeconds(seconds) => self.idle_deadline > Self::get_idle_deadline(time, seconds),
            Expiry::At(_) => false,
        }
    }
}

impl Transition<'_> {
    /// Moves the deadline after a read or an append. The index follows lazily, unless the time is suspect.
    #[inline]
    pub fn renew_expiry(&mut self, stream: &mut StreamRow) {
        stream.renew_deadline(self.time);
        self.record_idle_deadline(stream);
        if self.time.get_timer_bounds().spread_ms > MAX_CLOCK_SPREAD_MS {
            self.update_expiry_row(stream);
        }
    }

    /// Renews `Stream-TTL` for a successful request that appends nothing.
    pub fn renew_ttl(&mut self, stream: &mut StreamRow) {
        if stream.needs_renewal(self.time) && self.header.is_active(ClusterVersion::RELEASE_0_2) {
            self.renew_expiry(stream);
            self.is_row_changed = true;
        }
    }

    #[inline]
    pub fn record_idle_deadline(&mut self, stream: &StreamRow) {
        if stream.idle_deadline > self.header.last_idle_deadline && self.time.service.is_some() {
            self.header.last_idle_deadline = stream.idle_deadline;
        }
    }

    /// Returns whether `row` is the incarnation `stream_id`, and so was changed.
    pub fn hold_ttl(
        &mut self,
        row: &mut Option<StreamRow>,
        stream_id: StreamId,
        end_time: ServiceMillis,
        renews_ttl: bool,
    ) -> bool {
        self.remove_if_expired(row, None);
        let Some(stream) = row.as_mut().filter(|stream| stream.stream_id == stream_id) else { return false };
        stream.extension.get_or_insert_default().suffix.ttl_hold_end = end_time;
        if renews_ttl {
            self.renew_expiry(stream);
        }
        self.header.last_idle_deadline = self.header.last_idle_deadline.max(stream.get_ttl_deadline());
        if stream.indexed_time > stream.get_index_time() {
            self.update_expiry_row(stream);
        }
        self.is_row_changed = true;
        true
    }

    /// Returns whether the stream was removed. Otherwise brings its expiry index row up to date.
    pub fn expire_stream(&mut self, row: &mut Option<StreamRow>, retention_ms: Option<u64>) -> bool {
        let is_removed = self.remove_if_expired(row, retention_ms);
        let Some(stream) = row else { return is_removed };
        // Every upper bound is after the last renewal, so the correction cannot make the stream expire early.
        let latest_time = self.time.get_timer_bounds().get_latest();
        if stream.indexed_time == SUSPECT_INDEX_TIME
            && stream.is_renewed_after(latest_time.saturating_add(MAX_CLOCK_SPREAD_MS))
        {
            stream.lifecycle.last_append_time = stream.lifecycle.last_append_time.min(latest_time);
            stream.idle_deadline = UnixMillis::ZERO;
            stream.renew_deadline(self.time);
            self.is_row_changed = true;
        }
        self.update_expiry_row(stream);
        is_removed
    }

    pub fn add_expiry_row(&mut self, stream: &mut StreamRow) {
        self.record_idle_deadline(stream);
        stream.indexed_time = self.choose_index_time(stream);
        let tag = match stream.expiry {
            Expiry::Retention => keys::RETENTION_TAG,
            Expiry::IdleSeconds(_) if self.time.service.is_some() => keys::IDLE_TAG,
            Expiry::IdleSeconds(_) | Expiry::At(_) => keys::DEADLINE_TAG,
        };
        self.writes.put_row(&keys::build_expiry_key(tag, stream.indexed_time, stream.stream_id), self.name);
        self.is_row_changed = true;
    }

    pub fn delete_expiry_row(&mut self, stream: &StreamRow) {
        stream.delete_expiry_row(self.writes);
    }

    fn update_expiry_row(&mut self, stream: &mut StreamRow) {
        if stream.check_visibility().is_ok() && stream.indexed_time != self.choose_index_time(stream) {
            self.delete_expiry_row(stream);
            self.add_expiry_row(stream);
        }
    }

    /// The margin is twice that of a correction, so a deadline that was checked at agreeing clocks is not suspect.
    fn choose_index_time(&self, stream: &StreamRow) -> UnixMillis {
        let is_suspect = stream
            .is_renewed_after(self.time.get_timer_bounds().earliest.saturating_add(2 * MAX_CLOCK_SPREAD_MS));
        if is_suspect { SUSPECT_INDEX_TIME } else { stream.get_index_time() }
    }
}
