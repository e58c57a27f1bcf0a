//! Requests the pages of a large read before they are sent. See `journal/large-reads.md`.

use std::future::poll_fn;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::{self, LocalBoxStream, StreamExt};
use tailwater_router::{PageQueue, RouterHandle, Tail};
use tailwater_types::limits::MAX_READ_PAGE_BYTES;
use tailwater_types::{OffsetToken, ReadRequest, ReadStart, StreamId, StreamName, StreamOffset};
use tokio::time::timeout;

use super::page_stream::PART_BYTES;
use crate::budget::{Budget, Permit};
use crate::protocol::problem::Problem;

/// Local pages in flight. More would only queue on the peer connection, ahead of Raft messages.
const LOCAL_PAGE_COUNT: usize = 2;
/// Pages in flight from the object store, where each waits for a round trip.
const COLD_PAGE_COUNT: usize = 12;
/// A page that is this late is taken to be cold. [`LOCAL_PAGE_COUNT`] pages cross a 1 Gbit/s link sooner.
const COLD_PAGE_DELAY: Duration = Duration::from_millis(20);

/// Reads further pages of one incarnation of a stream.
pub struct PageSource {
    pub router: RouterHandle,
    pub name: StreamName,
    pub stream_id: StreamId,
}

impl PageSource {
    /// Reads a non-empty prefix of `range`, which must be non-empty and before the tail. The read is
    /// submitted by this call, not by the first poll.
    pub fn read_page(
        &self,
        range: Range<StreamOffset>,
    ) -> impl Future<Output = Result<Bytes, Problem>> + use<> {
        let (stream_id, name) = (self.stream_id, self.name.clone());
        let max_bytes = (range.end - range.start).min(MAX_READ_PAGE_BYTES as u64) as u32;
        let start = ReadStart::At(OffsetToken { stream_id, offset: range.start });
        let reply = self.router.submit_read(ReadRequest {
            name,
            start,
            max_bytes,
            renews_ttl: true,
            subscribes: false,
        });
        async move {
            let page = reply.await??;
            assert!(
                page.offset == range.start && (1..=max_bytes as usize).contains(&page.data.len()),
                "stream {stream_id}: a read of {range:?} returned {} bytes at offset {}",
                page.data.len(),
                page.offset,
            );
            Ok(page.data)
        }
    }
}

/// A [`PageQueue`] whose depth follows the latency of its pages, within the budget for responses.
pub struct ReadAhead {
    pub stream_id: StreamId,
    pages: PageQueue<Problem>,
    /// Covers the pages in flight, and the one that is being sent.
    permit: Permit,
    growth_limit_bytes: usize,
}

impl ReadAhead {
    /// Starts to read `range`, of which the caller has the first `read_bytes`. Returns `None` if `budget`
    /// has no room for two pages.
    pub fn start(
        source: PageSource,
        range: Range<StreamOffset>,
        read_bytes: usize,
        budget: &Budget,
    ) -> Option<Self> {
        let permit =
            budget.try_reserve((range.end - range.start).min(2 * MAX_READ_PAGE_BYTES as u64) as usize)?;
        let (stream_id, unread) = (source.stream_id, range.start + read_bytes as u64..range.end);
        let pages = PageQueue::start(unread, move |range| source.read_page(range));
        let mut read_ahead = Self { stream_id, pages, permit, growth_limit_bytes: get_growth_limit(budget) };
        read_ahead.increase_depth(LOCAL_PAGE_COUNT);
        Some(read_ahead)
    }

    /// Reads the backlog of `tail` in parts, which end early after a failure. Returns `None` if the backlog
    /// is short or `budget` is needed elsewhere; the tail then reads it one chunk at a time.
    pub fn stream_backlog(tail: &Tail, budget: &Budget) -> Option<LocalBoxStream<'static, Bytes>> {
        let (name, range) = tail.find_backlog()?;
        let is_long = range.end - range.start > MAX_READ_PAGE_BYTES as u64;
        if !is_long || !budget.create_permit().try_grow(2 * MAX_READ_PAGE_BYTES, get_growth_limit(budget)) {
            return None;
        }
        let source =
            PageSource { router: tail.get_router().clone(), name, stream_id: tail.get_info().stream_id };
        let (end, read_ahead) = (range.end, Self::start(source, range, 0, budget)?);
        let parts =
            stream::unfold((read_ahead, Bytes::new()), move |(mut read_ahead, mut page)| async move {
                if page.is_empty() && read_ahead.pages.get_offset() < end {
                    page = read_ahead.take_next_page().await.ok()?;
                }
                let part = page.split_to(page.len().min(PART_BYTES));
                (!part.is_empty()).then_some((part, (read_ahead, page)))
            });
        Some(parts.boxed_local())
    }

    /// Returns the next bytes. Some must remain.
    pub async fn take_next_page(&mut self) -> Result<Bytes, Problem> {
        if let Ok(result) = timeout(COLD_PAGE_DELAY, poll_fn(|context| self.pages.poll_page(context))).await {
            return result;
        }
        self.increase_depth(COLD_PAGE_COUNT);
        poll_fn(|context| self.pages.poll_page(context)).await
    }

    fn increase_depth(&mut self, max_depth: usize) {
        while self.pages.can_increase_depth(max_depth)
            && self.permit.try_grow(MAX_READ_PAGE_BYTES, self.growth_limit_bytes)
        {
            self.pages.increase_depth();
        }
    }
}

/// Returns the use of `budget` up to which optional pages are read. The rest is for further readers.
fn get_growth_limit(budget: &Budget) -> usize {
    budget.get_capacity() / 3
}
