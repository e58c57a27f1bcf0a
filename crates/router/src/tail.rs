//! The gateway's view of one reader.

use std::fmt;
use std::ops::Range;
use std::rc::Rc;
use std::task::{Context, Poll};

use tailwater_types::{Bytes, StreamInfo, StreamName, StreamOffset};

use crate::config::Millis;
use crate::{Chunk, RouterHandle, TailItem};

/// A younger tail stays open, because the official TypeScript client stops after three short responses.
const MIN_TAIL_DURATION: Millis = 1_200;
/// A tail rotates early once this many percent more nodes are ready than when it was opened.
const ROTATION_GROWTH_PERCENT: usize = 10;
/// Until then, the restart that has displaced the tail may continue, or other readers may still be reconnecting.
const MIN_ROTATION_AGE: Millis = 60_000;

/// A reader's cursor in one incarnation of a stream. It stays open across leader changes, and fails
/// after 20 s without a leader.
pub struct Tail {
    handle: RouterHandle,
    slot: usize,
    opened_at: Millis,
    /// The number of ready nodes at `opened_at`.
    ready_node_count: usize,
}

impl Tail {
    pub(crate) fn new(handle: RouterHandle, slot: usize) -> Self {
        let (opened_at, ready_node_count) =
            handle.inspect_router(|router| (router.requests.now, router.hints.get_node_count()));
        Self { handle, slot, opened_at, ready_node_count }
    }

    /// Prepares the CPU cache for polling `tails`, which must share a router.
    pub fn prefetch_polls<'a>(tails: impl Iterator<Item = &'a Self>) {
        let mut tails = tails.peekable();
        if let Some(&first) = tails.peek() {
            first.handle.inspect_router(|router| router.tails.prefetch_readers(tails.map(|tail| tail.slot)));
        }
    }

    /// Returns the newest known metadata, at least as new as a read issued after `open_tail` was called.
    pub fn get_info(&self) -> StreamInfo {
        self.handle.inspect_router(|router| router.tails.get_reader_info(self.slot).clone())
    }

    /// Returns the position of the next byte.
    pub fn get_offset(&self) -> StreamOffset {
        self.handle.inspect_router(|router| router.tails.get_reader_offset(self.slot))
    }

    /// Returns the stream's name.
    pub fn get_name(&self) -> StreamName {
        self.handle.inspect_router(|router| router.tails.get_reader_name(self.slot).clone())
    }

    /// Returns the range from the position to the newest known tail.
    pub fn get_unread_range(&self) -> Range<StreamOffset> {
        let tail_offset =
            self.handle.inspect_router(|router| router.tails.get_reader_info(self.slot).tail_offset);
        self.get_offset()..tail_offset
    }

    /// Returns the router that serves this tail.
    pub fn get_router(&self) -> &RouterHandle {
        &self.handle
    }

    /// Yields the next event. It is pending at the tail of an open stream, also on the first call.
    pub fn poll_next(&mut self, context: &mut Context<'_>) -> Poll<TailItem> {
        self.handle.update_router(|router| router.tails.poll_reader(&mut router.requests, self.slot, context))
    }

    /// Returns whether the tail has lost its subscription for good, and so renews `Stream-TTL` no more.
    pub fn has_failed(&self) -> bool {
        self.handle.inspect_router(|router| router.tails.has_reader_failed(self.slot))
    }

    /// Returns whether the response, which carries `tail_count` tails, must end now, so that its client chooses another
    /// node. Only a limited number get `true` in each second. Call it whenever the response has nothing to send.
    pub fn claim_reconnect(&self, tail_count: usize) -> bool {
        self.handle.inspect_router(|router| {
            router.tails.is_draining()
                || (router.requests.now >= self.opened_at + MIN_TAIL_DURATION
                    && router.tails.claim_reconnect(self.slot, tail_count))
        })
    }

    /// Like [`Self::claim_reconnect`], for a reader that may have come here because other nodes were down, and whose
    /// stream another node leads. Call it at each heartbeat.
    pub fn claim_rotation(&self, tail_count: usize) -> bool {
        self.handle.inspect_router(|router| {
            100 * router.hints.get_node_count() > (100 + ROTATION_GROWTH_PERCENT) * self.ready_node_count
                && router.requests.now >= self.opened_at + MIN_ROTATION_AGE
                && router.requests.find_leader(router.tails.get_reader_group(self.slot))
                    != Some(router.requests.config.node_id)
                && router.tails.claim_rotation(tail_count)
        })
    }

    /// Yields `data`, which the caller has read at `offset`, as the next chunk. The result is `None` unless `data`
    /// is a prefix of [`Self::get_unread_range`], and also if the tail ends, which `is_required` overrides. After
    /// `None`, the position is unchanged, and [`Self::poll_next`] yields what follows.
    pub fn advance_over(
        &mut self,
        offset: StreamOffset,
        data: Bytes,
        is_required: bool,
    ) -> Option<Rc<Chunk>> {
        self.handle.update_router(|router| router.tails.advance_reader(self.slot, offset, data, is_required))
    }

    /// Moves the position back to `offset`.
    pub fn rewind_to(&mut self, offset: StreamOffset) {
        assert!(offset <= self.get_offset(), "offset {offset} is after the reader's position");
        self.handle.update_router(|router| router.tails.move_reader(self.slot, offset));
    }

    /// Returns the next bytes if this worker has them in memory. The position is unchanged.
    pub fn read_buffered_chunk(&mut self) -> Option<Rc<Chunk>> {
        self.handle.update_router(|router| router.tails.read_buffered_chunk(self.slot))
    }

    /// Takes the bytes that were fetched for the next poll. The position is unchanged.
    pub fn take_fetched_chunk(&mut self) -> Option<Rc<Chunk>> {
        self.handle.update_router(|router| router.tails.take_fetched_chunk(self.slot))
    }
}

impl fmt::Debug for Tail {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Tail").field("slot", &self.slot).finish_non_exhaustive()
    }
}

impl Drop for Tail {
    fn drop(&mut self) {
        self.handle.update_router(|router| router.tails.remove_reader(self.slot));
    }
}
