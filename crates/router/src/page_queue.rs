//! Reads a long range with several pages in flight. See `journal/large-reads.md`.

use std::collections::VecDeque;
use std::ops::Range;
use std::task::{Context, Poll, ready};

use futures::FutureExt;
use futures::future::LocalBoxFuture;
use tailwater_types::limits::MAX_READ_PAGE_BYTES;
use tailwater_types::{Bytes, StreamOffset};

type PageFuture<E> = LocalBoxFuture<'static, Result<Bytes, E>>;

/// Yields the bytes of a range in order.
pub struct PageQueue<E> {
    read_page: Box<dyn Fn(Range<StreamOffset>) -> PageFuture<E>>,
    /// Consecutive. The last one ends at `unrequested.start`.
    pending_pages: VecDeque<(Range<StreamOffset>, PageFuture<E>)>,
    unrequested: Range<StreamOffset>,
    /// The number of pages that are kept in flight.
    depth: usize,
    has_failed: bool,
}

impl<E> PageQueue<E> {
    /// Starts to read `range` with a depth of one.
    ///
    /// `read_page` must submit its read when it is called, and return a non-empty prefix of its argument.
    pub fn start<F: Future<Output = Result<Bytes, E>> + 'static>(
        range: Range<StreamOffset>,
        read_page: impl Fn(Range<StreamOffset>) -> F + 'static,
    ) -> Self {
        let mut queue = Self {
            read_page: Box::new(move |range| read_page(range).boxed_local()),
            pending_pages: VecDeque::new(),
            unrequested: range,
            depth: 1,
            has_failed: false,
        };
        queue.request_pages();
        queue
    }

    /// Returns the position of the next page.
    pub fn get_offset(&self) -> StreamOffset {
        self.pending_pages.front().map_or(self.unrequested.start, |(range, _)| range.start)
    }

    /// Returns the part of the range that has not been yielded.
    pub fn get_remaining_range(&self) -> Range<StreamOffset> {
        self.get_offset()..self.unrequested.end
    }

    /// Returns whether a greater depth would request another page, and would not exceed `max_depth`.
    pub fn can_increase_depth(&self, max_depth: usize) -> bool {
        self.depth < max_depth && !self.has_failed && !self.unrequested.is_empty()
    }

    /// Keeps one more page in flight.
    pub fn increase_depth(&mut self) {
        self.depth += 1;
        self.request_pages();
    }

    /// Yields the next bytes. Some must remain, and no error may have been yielded.
    pub fn poll_page(&mut self, context: &mut Context<'_>) -> Poll<Result<Bytes, E>> {
        loop {
            let result = ready!(self.pending_pages[0].1.poll_unpin(context));
            let (range, _) = self.pending_pages.pop_front().expect("a page was polled");
            match result {
                Ok(data) => {
                    let remainder = range.start + data.len() as u64..range.end;
                    if !remainder.is_empty() {
                        self.pending_pages.push_front((remainder.clone(), (self.read_page)(remainder)));
                    }
                    self.request_pages();
                    return Poll::Ready(Ok(data));
                }
                // The other pages may have filled a budget, so only a lone read can fail the range.
                Err(_) if self.depth > 1 => {
                    self.pending_pages.clear();
                    (self.unrequested.start, self.depth, self.has_failed) = (range.start, 1, true);
                    self.request_pages();
                }
                Err(error) => return Poll::Ready(Err(error)),
            }
        }
    }

    fn request_pages(&mut self) {
        while self.pending_pages.len() < self.depth && !self.unrequested.is_empty() {
            let end = self.unrequested.end.min(self.unrequested.start + MAX_READ_PAGE_BYTES as u64);
            let range = std::mem::replace(&mut self.unrequested.start, end)..end;
            self.pending_pages.push_back((range.clone(), (self.read_page)(range)));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;
    use std::future::ready;
    use std::task::Waker;

    use rand::prelude::*;

    use super::*;

    #[test]
    fn yield_range_in_order_despite_short_and_failed_pages() {
        let mut content = vec![0; 10 * MAX_READ_PAGE_BYTES];
        SmallRng::seed_from_u64(0).fill_bytes(&mut content);
        let content = Bytes::from(content);
        let (mut completed_count, mut recovered_count) = (0, 0);
        for seed in 0..100 {
            let (source, rng) = (content.clone(), RefCell::new(SmallRng::seed_from_u64(seed)));
            let mut queue =
                PageQueue::start(StreamOffset(seed)..StreamOffset(content.len() as u64), move |range| {
                    let rng = &mut *rng.borrow_mut();
                    let end = if rng.random() {
                        range.end
                    } else {
                        range.start + rng.random_range(1..=range.end - range.start)
                    };
                    let page = source.slice(range.start.0 as usize..end.0 as usize);
                    ready(if rng.random_ratio(1, 20) { Err(()) } else { Ok(page) })
                });
            let mut offset = seed as usize;
            while offset < content.len() {
                if queue.can_increase_depth(4) {
                    queue.increase_depth();
                }
                assert_eq!(queue.get_offset(), StreamOffset(offset as u64), "seed {seed}");
                let Poll::Ready(Ok(page)) = queue.poll_page(&mut Context::from_waker(Waker::noop())) else {
                    assert_eq!(queue.depth, 1, "seed {seed}: a page failed that was not alone");
                    break;
                };
                assert!(content[offset..].starts_with(&page), "seed {seed}: wrong page at offset {offset}");
                assert!(queue.pending_pages.len() <= queue.depth, "seed {seed}");
                offset += page.len();
            }
            completed_count += usize::from(offset == content.len());
            recovered_count += usize::from(offset == content.len() && queue.has_failed);
        }
        assert!(
            completed_count > recovered_count && recovered_count > 0,
            "{completed_count}, {recovered_count}"
        );
    }
}
