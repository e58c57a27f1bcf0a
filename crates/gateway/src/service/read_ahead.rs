//! Requests the pages of a large read before they are sent. See `journal/large-reads.md`.

use std::cell::Cell;
use std::future::poll_fn;
use std::ops::Range;
use std::rc::Rc;

use bytes::Bytes;
use tailwater_budget::{Budget, Reservation};
use tailwater_router::{PageQueue, RouterHandle, check_page};
use tailwater_types::limits::MAX_READ_PAGE_BYTES;
use tailwater_types::{
    ClientId, OffsetToken, ReadRequest, ReadStart, RequestClass, RequestContext, StreamId, StreamName,
    StreamOffset,
};

use crate::protocol::problem::Problem;

/// Local pages in flight. More would only queue on the peer connection, ahead of Raft messages.
const LOCAL_PAGE_COUNT: usize = 2;
/// Pages in flight from the object store, where each waits for a round trip.
const COLD_PAGE_COUNT: usize = 12;

/// Consecutive bytes of a stream.
#[derive(Default)]
pub struct Page {
    /// The position from which `data` was read.
    pub offset: StreamOffset,
    pub data: Bytes,
}

/// Reads further pages of one incarnation of a stream.
#[derive(Clone)]
pub struct PageSource {
    pub router: RouterHandle,
    pub name: StreamName,
    pub stream_id: StreamId,
    pub client_id: ClientId,
}

impl PageSource {
    /// Reads a non-empty prefix of `range`, which must be non-empty and before the tail. The read is
    /// submitted by this call, not by the first poll. See [`RouterHandle::submit_client_read`] for `handle_cold_page`.
    pub fn read_page<Handler: FnOnce() + Unpin>(
        &self,
        range: Range<StreamOffset>,
        handle_cold_page: Handler,
    ) -> impl Future<Output = Result<Bytes, Problem>> + use<Handler> {
        let (stream_id, name) = (self.stream_id, self.name.clone());
        let max_bytes = (range.end - range.start).min(MAX_READ_PAGE_BYTES as u64) as u32;
        let start = OffsetToken { stream_id, offset: range.start };
        let request =
            ReadRequest { name, start: ReadStart::At(start), max_bytes, renews_ttl: true, subscribes: false };
        let context = RequestContext::new(self.client_id, RequestClass::Standard);
        let reply = self.router.submit_client_read(request, context, handle_cold_page);
        async move { Ok(check_page(reply.await??, start, max_bytes as usize)??.data) }
    }
}

/// A [`PageQueue`] whose depth follows the tier of its pages, within the budget for optional pages.
pub struct ReadAhead {
    pages: PageQueue<Problem>,
    end_offset: StreamOffset,
    /// Covers the pages in flight.
    memory: Reservation,
    /// Whether a leader has reported a cold page since the depth was last increased.
    has_cold_page: Rc<Cell<bool>>,
}

impl ReadAhead {
    /// Starts to read `range`. Returns `None` if it has one page, or if `budget` is exhausted.
    pub fn start(source: PageSource, range: Range<StreamOffset>, budget: &Budget) -> Option<Self> {
        let is_long = range.end - range.start > MAX_READ_PAGE_BYTES as u64;
        let memory = budget.try_reserve_bytes(MAX_READ_PAGE_BYTES).filter(|_| is_long)?;
        let (end_offset, has_cold_page) = (range.end, Rc::new(Cell::new(false)));
        let cold_flag = has_cold_page.clone();
        let pages = PageQueue::start(range, move |range| {
            let cold_flag = cold_flag.clone();
            source.read_page(range, move || cold_flag.set(true))
        });
        let mut read_ahead = Self { pages, end_offset, memory, has_cold_page };
        read_ahead.increase_depth(LOCAL_PAGE_COUNT);
        Some(read_ahead)
    }

    /// Returns whether there is a next page, and it begins at `offset`.
    pub fn has_page_at(&self, offset: StreamOffset) -> bool {
        self.pages.get_offset() == offset && offset < self.end_offset
    }

    /// Returns the next bytes. Some must remain.
    pub async fn take_next_page(&mut self) -> Result<Page, Problem> {
        let offset = self.pages.get_offset();
        let next_page = poll_fn(|context| {
            let result = self.pages.poll_page(context);
            if result.is_pending() && self.has_cold_page.take() {
                self.increase_depth(COLD_PAGE_COUNT);
            }
            result
        });
        Ok(Page { offset, data: next_page.await? })
    }

    fn increase_depth(&mut self, max_depth: usize) {
        while self.pages.can_increase_depth(max_depth)
            && self.memory.try_resize(self.memory.get_byte_count() + MAX_READ_PAGE_BYTES)
        {
            self.pages.increase_depth();
        }
    }
}
