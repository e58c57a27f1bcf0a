//! Fetches: page reads for readers whose position the window lacks, one for each position.

use std::collections::hash_map::Entry;
use std::rc::Rc;

use tailwater_types::{OffsetToken, ReadRequest, ReadResult, ReadStart, StreamError, StreamOffset};

use super::subscription::Failure;
use super::window::{MAX_CHUNK_BYTES, build_chunk};
use super::{StreamKey, TailRead, Tails};
use crate::config::Millis;
use crate::requests::{Owner, Requests};
use crate::{RouteError, TailItem, UnavailableCause, check_page};

const RETRY_DELAY: Millis = 100;

impl Tails {
    pub(super) fn request_fetch(&mut self, requests: &mut Requests, reader_slot: usize) {
        let reader = &mut self.readers[reader_slot];
        if std::mem::replace(&mut reader.is_fetching, true) {
            return;
        }
        let (subscription_slot, offset) = (reader.subscription_slot as usize, reader.offset);
        match self.fetches.entry((self.subscriptions[subscription_slot].get_stream_key(), offset)) {
            Entry::Occupied(fetch) => fetch.into_mut().push(reader_slot as u32),
            Entry::Vacant(fetch) => {
                fetch.insert(vec![reader_slot as u32]);
                self.submit_fetch(requests, subscription_slot, offset);
            }
        }
    }

    fn submit_fetch(&mut self, requests: &mut Requests, subscription_slot: usize, offset: StreamOffset) {
        let subscription = &self.subscriptions[subscription_slot];
        let stream = subscription.get_stream_key();
        let read = ReadRequest {
            name: subscription.name.clone(),
            start: ReadStart::At(OffsetToken { stream_id: stream.stream_id, offset }),
            max_bytes: MAX_CHUNK_BYTES as u32,
            renews_ttl: false,
            subscribes: false,
        };
        if requests
            .submit_read(read, Default::default(), Owner::Tails(TailRead::Fetch(stream, offset)))
            .is_err()
        {
            self.delay_fetch(stream, offset);
        }
    }

    fn delay_fetch(&mut self, stream: StreamKey, offset: StreamOffset) {
        self.delayed_fetches.push_back((self.now + RETRY_DELAY, stream, offset));
    }

    /// Ends a fetch, and returns its subscription's slot and the readers that still wait for it.
    fn take_fetch(&mut self, stream: StreamKey, offset: StreamOffset) -> Option<(usize, Vec<u32>)> {
        let mut reader_slots = self.fetches.remove(&(stream, offset))?;
        let subscription_slot = self.find_subscription(stream)?;
        reader_slots.retain(|&slot| self.is_fetching(slot, subscription_slot, offset));
        (!reader_slots.is_empty()).then_some((subscription_slot, reader_slots))
    }

    fn is_fetching(&self, reader_slot: u32, subscription_slot: usize, offset: StreamOffset) -> bool {
        self.readers.get(reader_slot as usize).is_some_and(|reader| {
            reader.is_fetching
                && (reader.subscription_slot as usize, reader.offset) == (subscription_slot, offset)
        })
    }

    pub(super) fn has_fetching_reader(&self, stream: StreamKey, offset: StreamOffset) -> bool {
        self.fetches.get(&(stream, offset)).zip(self.find_subscription(stream)).is_some_and(
            |(reader_slots, slot)| {
                reader_slots.iter().any(|&reader_slot| self.is_fetching(reader_slot, slot, offset))
            },
        )
    }

    pub(super) fn retry_delayed_fetches(&mut self, requests: &mut Requests) {
        let now = self.now;
        while let Some((_, stream, offset)) = self.delayed_fetches.pop_front_if(|(time, ..)| *time <= now) {
            if let Some((subscription_slot, reader_slots)) = self.take_fetch(stream, offset) {
                self.fetches.insert((stream, offset), reader_slots);
                self.submit_fetch(requests, subscription_slot, offset);
            }
        }
    }

    pub(super) fn finish_fetch(
        &mut self,
        requests: &mut Requests,
        stream: StreamKey,
        offset: StreamOffset,
        result: Result<ReadResult, RouteError>,
    ) {
        if let Err(RouteError::Unavailable(UnavailableCause::Overloaded)) = result {
            return self.delay_fetch(stream, offset);
        }
        let Some((subscription_slot, reader_slots)) = self.take_fetch(stream, offset) else { return };
        let item = self.convert_page(requests, subscription_slot, offset, result);
        for slot in &reader_slots {
            let reader = &mut self.readers[*slot as usize];
            reader.is_fetching = false;
            reader.next_item = Some(item.clone());
            self.wake_queue.wake_task(reader.waker.take(), reader_slots.len());
        }
    }

    fn convert_page(
        &mut self,
        requests: &mut Requests,
        slot: usize,
        offset: StreamOffset,
        result: Result<ReadResult, RouteError>,
    ) -> TailItem {
        let start = OffsetToken { stream_id: self.subscriptions[slot].info.stream_id, offset };
        let result = match result {
            Ok(Ok(page)) => check_page(page, start, MAX_CHUNK_BYTES),
            failure => failure,
        };
        match result {
            Ok(Ok(page)) => {
                if !self.merge_info(slot, &page.info) {
                    return TailItem::RolledBack;
                }
                let subscription = &self.subscriptions[slot];
                let chunk = build_chunk(&subscription.info, offset, page.data);
                if subscription.reader_slots.len() > 1 {
                    self.update_window(slot, |window| window.cache_chunk(Rc::clone(&chunk)));
                }
                TailItem::Chunk(chunk)
            }
            Ok(Err(StreamError::SoftDeleted)) => {
                self.mark_deleted(requests, slot, true);
                TailItem::SoftDeleted
            }
            Ok(Err(StreamError::NotFound | StreamError::IncarnationMismatch)) => {
                self.mark_deleted(requests, slot, false);
                TailItem::Deleted
            }
            Ok(Err(StreamError::OffsetTrimmed(start))) => {
                self.advance_start(slot, start.offset);
                TailItem::Trimmed
            }
            Ok(Err(StreamError::OffsetBeyondTail(_))) => {
                self.fail_subscription(slot, Failure::RolledBack);
                TailItem::RolledBack
            }
            Ok(Err(_)) => TailItem::Failed(RouteError::Corrupt),
            Err(error) => TailItem::Failed(error),
        }
    }
}
