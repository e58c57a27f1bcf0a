//! Refreshes: subscribing reads at a subscription's known tail, with its stream ID pinned.
//!
//! A refresh replaces a lost subscription, renews `Stream-TTL`, and finds what was missed.

use tailwater_types::{Expiry, OffsetToken, ReadRequest, ReadResult, ReadStart, StreamError};

use super::attachment::Ending;
use super::refresh_queue::Priority;
use super::subscription::Failure;
use super::{StreamKey, TailRead, Tails};
use crate::config::Millis;
use crate::requests::{Attempt, MIN_REPORTED_WAIT, Requests};
use crate::{RouteError, UnavailableCause};

/// A subscription that has changed or was created within this time is refreshed first.
const RECENT_ACTIVITY_TIME: Millis = 10_000;
const RETRY_DELAY: Millis = 200;
/// Many tails of archived streams would otherwise use all tokens while the object store fails.
const COLD_RETRY_DELAY: Millis = 1_000;
const MAX_REFRESHES_PER_SLICE: usize = 128;

/// The state of the renewal of `Stream-TTL` that follows the departure of a subscription's last reader.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum FinalRenewal {
    Due,
    Submitted,
}

impl Tails {
    /// A read counts until its end, at which the next periodic renewal can be overdue.
    pub(super) fn request_final_renewal(&mut self, slot: usize) {
        let subscription = &mut self.subscriptions[slot];
        if subscription.reader_slots.is_empty() && matches!(subscription.info.expiry, Expiry::IdleSeconds(_))
        {
            subscription.final_renewal = Some(FinalRenewal::Due);
            self.request_refresh(slot);
        }
    }

    pub(super) fn request_refresh(&mut self, slot: usize) {
        let subscription = &mut self.subscriptions[slot];
        if subscription.is_deleted
            || subscription.failure.is_some()
            || std::mem::replace(&mut subscription.is_refreshing, true)
        {
            return;
        }
        let is_recent = self.now - subscription.activity_time < RECENT_ACTIVITY_TIME;
        let can_expire = matches!(subscription.info.expiry, Expiry::IdleSeconds(_));
        let is_open_and_recent = is_recent && !subscription.is_finished();
        let priority = match is_open_and_recent {
            // After a restart, thousands of idle subscriptions are recent only because they are new.
            true if subscription.has_changed && subscription.attachment.is_none() => Priority::Active,
            true => Priority::High,
            false if can_expire => Priority::High,
            false => Priority::Low,
        };
        self.refresh_queue.push_refresh(subscription.get_stream_key(), priority, self.now);
    }

    /// Reports the longest wait of a renewal, so that no stream expires in the queue, and prevents starvation. Renewals
    /// wait only if they are too many to name.
    pub fn check_waiting_refreshes(&mut self, requests: &mut Requests) {
        let mut max_wait = 0;
        for (stream, entry_time) in
            self.refresh_queue.list_delayed_streams(self.now.saturating_sub(MIN_REPORTED_WAIT))
        {
            let wait = self.now - entry_time;
            if wait > max_wait
                && let Some(subscription) = self.find_subscription(stream).map(|slot| &self.subscriptions[slot])
                && let Expiry::IdleSeconds(ttl_seconds) = subscription.info.expiry
                // The wait delays all timers, so that of a stream with time left does not count.
                && wait >= ttl_seconds.saturating_mul(1000) / 3
            {
                max_wait = wait;
            }
        }
        requests.get_unnamed_waits().record_wait(max_wait);
        self.refresh_queue.promote_delayed_refreshes(self.now);
    }

    pub(super) fn submit_refreshes(&mut self, requests: &mut Requests) {
        for _ in 0..MAX_REFRESHES_PER_SLICE {
            let Some(stream) = self.refresh_queue.start_refresh(requests.config.partitioning.group_count)
            else {
                return;
            };
            let Some(slot) = self.find_subscription(stream) else {
                self.refresh_queue.finish_refresh(stream.group);
                continue;
            };
            let subscription = &mut self.subscriptions[slot];
            subscription.final_renewal = subscription.final_renewal.and(Some(FinalRenewal::Submitted));
            let tail = OffsetToken { stream_id: stream.stream_id, offset: subscription.info.tail_offset };
            // Readers fetch missed bytes themselves, so only the lookup of an archived stream waits for the object store.
            let read = ReadRequest {
                name: subscription.name.clone(),
                start: ReadStart::At(tail),
                max_bytes: 0,
                renews_ttl: !subscription.reader_slots.is_empty() || subscription.final_renewal.is_some(),
                subscribes: true,
            };
            // Only the leader renews a TTL or expires a stream.
            let needs_leader = match subscription.info.expiry {
                Expiry::Retention => false,
                Expiry::IdleSeconds(_) => read.renews_ttl,
                Expiry::At(deadline) => deadline <= requests.wall_time,
            };
            requests.submit_paced_read(stream.group, read, needs_leader, TailRead::Refresh(stream));
        }
    }

    pub(super) fn finish_refresh(
        &mut self,
        requests: &mut Requests,
        stream: StreamKey,
        is_cold: bool,
        result: Result<(ReadResult, Attempt), RouteError>,
    ) {
        if matches!(result, Err(RouteError::Unavailable(UnavailableCause::NoLeader))) {
            // The group's other refreshes would fail a few at a time, each after the same timeout.
            for stream in self.refresh_queue.list_waiting_streams(stream.group).into_iter().chain([stream]) {
                if let Some(slot) = self.find_subscription(stream) {
                    self.fail_subscription(slot, Failure::NoLeader);
                    self.record_ending(requests, Ending::Stream(stream));
                }
            }
        }
        let Some(slot) = self.find_subscription(stream) else {
            if let Ok((Ok(_), attempt)) = result {
                self.unsubscribe_if_unused(requests, attempt.node, stream);
            }
            return;
        };
        self.subscriptions[slot].is_refreshing = false;
        match result {
            Ok((Ok(page), _)) if page.info.stream_id != stream.stream_id => {
                self.mark_deleted(requests, slot, false)
            }
            Ok((Ok(page), attempt)) => {
                if self.merge_info(slot, &page.info) {
                    // A change of the expiry ends the subscription, so a reply from before it is followed by another.
                    self.subscriptions[slot].info.expiry = page.info.expiry;
                    self.attach_subscription(requests, slot, attempt, page.info.expiry);
                    self.schedule_renewal(requests, slot);
                    if self.subscriptions[slot].final_renewal.take() == Some(FinalRenewal::Due) {
                        self.request_final_renewal(slot);
                    }
                }
            }
            Ok((Err(StreamError::OffsetBeyondTail(_)), _)) => {
                self.fail_subscription(slot, Failure::RolledBack)
            }
            Ok((
                Err(
                    error @ (StreamError::NotFound
                    | StreamError::SoftDeleted
                    | StreamError::IncarnationMismatch),
                ),
                _,
            )) => self.mark_deleted(requests, slot, error == StreamError::SoftDeleted),
            Ok((Err(StreamError::OffsetTrimmed(start)), _)) => {
                self.advance_start(slot, start.offset);
                self.schedule_refresh(slot, 0);
            }
            Err(error)
                if is_cold || error == RouteError::Unavailable(UnavailableCause::ColdReadsOverloaded) =>
            {
                self.schedule_refresh(slot, COLD_RETRY_DELAY)
            }
            Ok((Err(_), _)) | Err(_) => self.schedule_refresh(slot, RETRY_DELAY),
        }
    }
}
