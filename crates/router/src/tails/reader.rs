//! Readers: positions in a subscribed stream.

use std::rc::Rc;
use std::task::{Context, Poll, Waker};

use tailwater_types::{Bytes, GroupId, StreamInfo, StreamName, StreamOffset};

use super::Tails;
use super::window::{build_chunk, is_chunk_current};
use crate::requests::Requests;
use crate::{Chunk, TailItem};

pub(super) struct Reader {
    pub subscription_slot: u32,
    /// This reader's index in its subscription's `reader_slots`.
    index: u32,
    /// Invariant: at most the subscription's tail offset.
    pub offset: StreamOffset,
    pub waker: Option<Waker>,
    /// The result of a read at `offset`.
    pub next_item: Option<TailItem>,
    /// Whether the reader waits for a fetch at `offset`.
    pub is_fetching: bool,
}

const _: () = assert!(size_of::<Reader>() <= 56);

impl Reader {
    pub fn wake_task(&mut self) {
        if let Some(waker) = self.waker.take() {
            waker.wake();
        }
    }
}

impl Tails {
    /// Returns the reader's slot. `first_page` holds the bytes at `offset`, or is empty.
    pub(super) fn add_reader(
        &mut self,
        subscription_slot: usize,
        offset: StreamOffset,
        first_page: Bytes,
    ) -> usize {
        let subscription = &mut self.subscriptions[subscription_slot];
        let first_chunk =
            (!first_page.is_empty()).then(|| build_chunk(&subscription.info, offset, first_page));
        let slot = self.readers.insert(Reader {
            subscription_slot: subscription_slot as u32,
            index: subscription.reader_slots.len() as u32,
            offset,
            waker: None,
            next_item: first_chunk.map(TailItem::Chunk),
            is_fetching: false,
        });
        subscription.reader_slots.push(slot as u32);
        slot
    }

    pub fn remove_reader(&mut self, slot: usize) {
        let Reader { subscription_slot, index, .. } = self.readers.remove(slot);
        let reader_slots = &mut self.subscriptions[subscription_slot as usize].reader_slots;
        reader_slots.swap_remove(index as usize);
        if let Some(moved_slot) = reader_slots.get(index as usize) {
            self.readers[*moved_slot as usize].index = index;
        }
        self.update_linger(subscription_slot as usize);
        self.request_final_renewal(subscription_slot as usize);
    }

    pub fn get_reader_offset(&self, slot: usize) -> StreamOffset {
        self.readers[slot].offset
    }

    pub fn get_reader_info(&self, slot: usize) -> &StreamInfo {
        &self.subscriptions[self.readers[slot].subscription_slot as usize].info
    }

    pub fn get_reader_name(&self, slot: usize) -> &StreamName {
        &self.subscriptions[self.readers[slot].subscription_slot as usize].name
    }

    pub fn get_reader_group(&self, slot: usize) -> GroupId {
        self.subscriptions[self.readers[slot].subscription_slot as usize].group
    }

    pub fn has_reader_failed(&self, slot: usize) -> bool {
        self.subscriptions[self.readers[slot].subscription_slot as usize].failure.is_some()
    }

    pub fn read_buffered_chunk(&mut self, slot: usize) -> Option<Rc<Chunk>> {
        let Reader { subscription_slot, offset, .. } = self.readers[slot];
        self.read_window(subscription_slot as usize, offset)
    }

    pub fn take_fetched_chunk(&mut self, slot: usize) -> Option<Rc<Chunk>> {
        match self.readers[slot].next_item.take_if(|item| matches!(item, TailItem::Chunk(_))) {
            Some(TailItem::Chunk(chunk)) => Some(chunk),
            _ => None,
        }
    }

    /// Abandons the fetch at the previous position.
    pub fn move_reader(&mut self, slot: usize, offset: StreamOffset) {
        let reader = &mut self.readers[slot];
        (reader.offset, reader.next_item, reader.is_fetching) = (offset, None, false);
    }

    pub fn poll_reader(
        &mut self,
        requests: &mut Requests,
        slot: usize,
        context: &Context<'_>,
    ) -> Poll<TailItem> {
        let item = self.take_next_item(requests, slot);
        let reader = &mut self.readers[slot];
        match (&item, &mut reader.waker) {
            (Some(TailItem::Chunk(chunk)), _) => {
                assert_eq!(chunk.offset, reader.offset, "chunk is not at the reader's position");
                reader.offset = chunk.get_end_offset();
                reader.is_fetching = false;
            }
            (Some(_), _) => {}
            (None, Some(waker)) => waker.clone_from(context.waker()),
            (None, waker) => *waker = Some(context.waker().clone()),
        }
        item.map_or(Poll::Pending, Poll::Ready)
    }

    /// Moves the reader past `data`, unless those are not its next bytes or a poll has something else to report.
    pub fn advance_reader(
        &mut self,
        slot: usize,
        data_offset: StreamOffset,
        data: Bytes,
        is_required: bool,
    ) -> Option<Rc<Chunk>> {
        let Reader { subscription_slot, offset, .. } = self.readers[slot];
        let subscription = &self.subscriptions[subscription_slot as usize];
        let info = &subscription.info;
        let has_ended = subscription.is_deleted || subscription.failure.is_some();
        if !is_required && (has_ended || offset < info.start_offset || self.is_draining) {
            return None;
        }
        let chunk = build_chunk(info, offset, data);
        let end_offset = chunk.get_end_offset();
        if data_offset != offset || end_offset > info.tail_offset {
            return None;
        }
        self.move_reader(slot, end_offset);
        Some(chunk)
    }

    /// Starts a fetch if the reader is behind and no bytes are at hand.
    fn take_next_item(&mut self, requests: &mut Requests, slot: usize) -> Option<TailItem> {
        let reader = &mut self.readers[slot];
        let (subscription_slot, offset) = (reader.subscription_slot as usize, reader.offset);
        let subscription = &self.subscriptions[subscription_slot];
        if let Some(failure) = subscription.failure {
            return Some(failure.into());
        }
        let (info, deletion) = (&subscription.info, subscription.find_deletion());
        match reader.next_item.take() {
            Some(TailItem::Chunk(chunk)) if !is_chunk_current(info, &chunk) => {
                Some(TailItem::Chunk(build_chunk(info, offset, chunk.data.clone())))
            }
            Some(item) => Some(item),
            None if offset == info.tail_offset && info.close_reason.is_some() => {
                Some(TailItem::Chunk(build_chunk(info, offset, Bytes::new())))
            }
            None if self.is_draining => Some(TailItem::Draining),
            None if offset == info.tail_offset => deletion,
            None => match self.read_window(subscription_slot, offset) {
                Some(chunk) => Some(TailItem::Chunk(chunk)),
                None if deletion.is_some() => deletion,
                None => {
                    self.request_fetch(requests, slot);
                    None
                }
            },
        }
    }

    fn read_window(&mut self, subscription_slot: usize, offset: StreamOffset) -> Option<Rc<Chunk>> {
        let subscription = &mut self.subscriptions[subscription_slot];
        let window = subscription.window.as_mut()?;
        if let Some(chunk) = window.find_chunk(&subscription.info, offset) {
            return Some(chunk);
        }
        let chunk = window.read_chunk(&subscription.info, offset)?;
        if subscription.reader_slots.len() == 1 {
            self.update_window(subscription_slot, |window| window.evict_before(chunk.get_end_offset()));
        } else {
            self.update_window(subscription_slot, |window| window.cache_chunk(Rc::clone(&chunk)));
        }
        Some(chunk)
    }
}
