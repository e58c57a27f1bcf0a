//! Reads the pages of one response at the pace of its client. See `journal/client-budgets.md`.
//!
//! A page is requested only when the client can take bytes, and waits for the client in the worker's page cache.
//! An evicted page is read again, so any number of slow clients neither exceed the budget nor get aborted.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::pin::pin;
use std::rc::Rc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{LocalBoxFuture, OptionFuture};
use tailwater_budget::Reservation;
use tailwater_router::{RouteError, RouterHandle, UnavailableCause};
use tailwater_types::limits::MAX_READ_PAGE_BYTES;
use tailwater_types::{ReadPage, ReadRequest, ReadStart, StreamName, StreamOffset};
use tokio::time::{Instant, timeout};

use super::deadline::Deadline;
use super::read_ahead::{Page, PageSource, ReadAhead};
use super::{BodyAborted, SMALL_BODY_BYTES};
use crate::backlog::{Evicted, HeldBytes};
use crate::budgets::FIRST_READ_BYTES;
use crate::client::{Client, WorkerResources};
use crate::protocol::problem::Problem;
use crate::protocol::request::{ReadMode, ReadQuery};

/// The page size after an eviction. Each page that the client takes promptly doubles it.
const MIN_PAGE_BYTES: usize = 32 << 10;
/// A client that needs longer for one page gets smaller pages, and none in advance.
const SLOW_PAGE_TIME: Duration = Duration::from_secs(1);
/// The gateway's budgets limit the pages on the peer connections. A read that takes longer, for whatever cause, stops
/// delaying other reads there, and only the router's budget bounds it.
const READ_RESERVATION_TIME: Duration = Duration::from_millis(100);
/// A page that is read ahead gets one of the router's timeouts of 20 s, and a short retry.
const READ_AHEAD_TIMEOUT: Duration = Duration::from_secs(22);

/// Reads the pages that a response needs before its head is sent.
#[derive(Clone, Copy)]
pub struct InitialReader<'a> {
    pub router: &'a RouterHandle,
    pub query: &'a ReadQuery,
    pub deadline: Deadline,
    pub client: &'a Rc<Client>,
}

impl InitialReader<'_> {
    /// Returns up to `max_bytes`, and at most one page.
    pub async fn read_page(self, start: ReadStart, max_bytes: u64) -> Result<ReadPage, Problem> {
        let Self { router, query, deadline, client } = self;
        let max_bytes = max_bytes.min(MAX_READ_PAGE_BYTES as u64) as u32;
        let request =
            ReadRequest { name: query.name.clone(), start, max_bytes, renews_ttl: true, subscribes: false };
        let (WorkerResources { read_gate, scheduler, .. }, client_id) =
            (&*client.worker, client.get_client_id(query));
        if query.mode == ReadMode::CatchUp {
            read_gate.wait_for_turn(scheduler, client_id).await?;
        }
        let read =
            async { router.submit_client_read(request, deadline.build_read_context(client_id), || ()).await };
        let page = start_read(client, read).await??;
        read_gate.record_page(page.data.len());
        Ok(page)
    }
}

/// Runs the first `read` of a response, whose size is unknown. It must submit its request at its first poll.
pub async fn start_read<T>(client: &Client, read: impl Future<Output = T>) -> T {
    let client_budget = client.get_first_read_budget();
    let client_share =
        OptionFuture::from(client_budget.map(|budget| budget.reserve_bytes(FIRST_READ_BYTES))).await;
    let reservation = client.get_budgets().small_reads.reserve_bytes(FIRST_READ_BYTES).await;
    release_if_delayed(pin!(read), || drop((reservation, client_share))).await
}

/// Runs `read`, and calls `release_reservations` if it takes longer than [`READ_RESERVATION_TIME`].
async fn release_if_delayed<T>(
    mut read: impl Future<Output = T> + Unpin,
    release_reservations: impl FnOnce(),
) -> T {
    if let Ok(result) = timeout(READ_RESERVATION_TIME, &mut read).await {
        return result;
    }
    release_reservations();
    read.await
}

/// What a page holds besides its entry in the cache.
enum PageOrigin {
    /// A share of the connection's page budget.
    Single(Reservation),
    /// The pages that follow it.
    ReadAhead(Box<ReadAhead>),
}

/// Also holds whether the page was cold.
type LoadedPage = Result<(Page, PageOrigin, bool), Problem>;

enum State {
    Empty,
    Loading(LocalBoxFuture<'static, LoadedPage>),
    Holding { page: HeldBytes, offset: StreamOffset, arrival_time: Instant },
    Failed,
}

/// Yields consecutive parts of a stream.
pub struct PageReader {
    source: PageSource,
    client: Rc<Client>,
    state: State,
    origin: Option<PageOrigin>,
    page_bytes: usize,
    /// Whether the leader has reported the latest single page as cold. The next one then uses the budget of cold pages.
    is_cold: bool,
}

impl PageReader {
    pub fn new(source: PageSource, client: Rc<Client>) -> Self {
        Self {
            source,
            client,
            state: State::Empty,
            origin: None,
            page_bytes: MAX_READ_PAGE_BYTES,
            is_cold: false,
        }
    }

    pub fn record_delivery(&self, byte_count: usize) {
        let (worker, source) = (&self.client.worker, &self.source);
        worker.metrics.delivered_bytes.add(byte_count);
        worker.load_sampler.record_delivery(source.name.as_str(), source.client_id, byte_count);
    }

    pub fn get_name(&self) -> &StreamName {
        &self.source.name
    }

    /// Returns whether the next part would need a new read.
    pub fn needs_page(&mut self) -> bool {
        self.detect_eviction();
        matches!(self.state, State::Empty)
    }

    /// The turn that requests a page also covers its first part, so no page is evicted unused while it waits.
    pub fn needs_bulk_turn(&self, unread: &Range<StreamOffset>) -> bool {
        unread.end - unread.start > SMALL_BODY_BYTES as u64 && !self.is_loading()
    }

    pub fn is_loading(&self) -> bool {
        matches!(self.state, State::Loading(_))
    }

    /// Takes `page`, unless it is empty, as the next bytes. Pages that were requested in its stead are dropped.
    pub fn hold_page(&mut self, page: Page, context: &Context<'_>) {
        let Page { offset, data } = page;
        if !data.is_empty() {
            let page = self.client.worker.page_cache.hold_bytes(data, 0, context.waker());
            self.state = State::Holding { page, offset, arrival_time: Instant::now() };
            self.origin = None;
        }
    }

    /// Yields 1 to `max_bytes` bytes from the start of `unread`, which follows the previous part and is not empty.
    pub fn poll_part(
        &mut self,
        unread: Range<StreamOffset>,
        max_bytes: usize,
        context: &mut Context<'_>,
    ) -> Poll<Result<Page, BodyAborted>> {
        if self.needs_page() {
            let load = load_page(
                self.source.clone(),
                self.client.clone(),
                unread,
                self.page_bytes,
                self.origin.take(),
                self.is_cold,
            );
            self.state = State::Loading(load.boxed_local());
        }
        ready!(self.poll_load(context));
        let State::Holding { page, offset, arrival_time } = &mut self.state else {
            return Poll::Ready(Err(BodyAborted));
        };
        let mut part = Page { offset: *offset, data: page.get_bytes().map_err(|Evicted| BodyAborted)? };
        if part.data.len() > max_bytes {
            page.consume_prefix(max_bytes);
            *offset += max_bytes as u64;
            part.data.truncate(max_bytes);
        } else {
            let is_slow = arrival_time.elapsed() > SLOW_PAGE_TIME;
            self.end_page(if is_slow { self.page_bytes / 2 } else { 2 * self.page_bytes });
        }
        Poll::Ready(Ok(part))
    }

    /// Moves an arrived page to the cache. A response that waits for its own flow-control window gives its share of
    /// the connection's budget to the others.
    pub fn pause_output(&mut self, is_stream_blocked: bool, context: &mut Context<'_>) {
        _ = self.poll_load(context);
        self.detect_eviction();
        if let (true, Some(PageOrigin::Single(share))) = (is_stream_blocked, &mut self.origin) {
            share.shrink_to(0);
        }
    }

    fn poll_load(&mut self, context: &mut Context<'_>) -> Poll<()> {
        let State::Loading(load) = &mut self.state else { return Poll::Ready(()) };
        match ready!(load.poll_unpin(context)) {
            Ok((page, origin, is_cold)) => {
                self.hold_page(page, context);
                (self.origin, self.is_cold) = (Some(origin), is_cold);
            }
            Err(problem) => {
                tracing::debug!(stream_id = %self.source.stream_id, ?problem, "cannot read a page");
                self.state = State::Failed;
            }
        }
        Poll::Ready(())
    }

    fn detect_eviction(&mut self) {
        if matches!(&self.state, State::Holding { page, .. } if page.get_bytes().is_err()) {
            self.end_page(MIN_PAGE_BYTES);
        }
    }

    fn end_page(&mut self, next_page_bytes: usize) {
        self.page_bytes = next_page_bytes.clamp(MIN_PAGE_BYTES, MAX_READ_PAGE_BYTES);
        self.state = State::Empty;
        self.origin.take_if(|origin| {
            self.page_bytes < MAX_READ_PAGE_BYTES || matches!(origin, PageOrigin::Single(_))
        });
    }
}

async fn load_page(
    source: PageSource,
    client: Rc<Client>,
    unread: Range<StreamOffset>,
    page_bytes: usize,
    previous_origin: Option<PageOrigin>,
    is_cold: bool,
) -> LoadedPage {
    let budgets = client.get_budgets();
    let byte_count = (unread.end - unread.start).min(page_bytes as u64) as usize;
    let read_ahead = match previous_origin {
        Some(PageOrigin::ReadAhead(read_ahead)) if read_ahead.has_page_at(unread.start) => Some(read_ahead),
        _ if byte_count == MAX_READ_PAGE_BYTES => {
            ReadAhead::start(source.clone(), unread.clone(), &budgets.read_ahead).map(Box::new)
        }
        _ => None,
    };
    // After a failure, the single read below retries or reports the cause.
    if let Some(mut read_ahead) = read_ahead
        && let Ok(page) = timeout(READ_AHEAD_TIMEOUT, read_ahead.take_next_page())
            .await
            .map_err(|_| RouteError::Unavailable(UnavailableCause::NoLeader))?
    {
        return Ok((page, PageOrigin::ReadAhead(read_ahead), is_cold));
    }
    let share = RefCell::new(client.get_page_budget(is_cold).reserve_bytes(byte_count).await);
    let release_hot_share = || {
        if !is_cold {
            share.borrow_mut().shrink_to(0);
        }
    };
    let budget = if byte_count <= SMALL_BODY_BYTES && byte_count < page_bytes {
        &budgets.small_reads
    } else {
        &budgets.bulk_reads
    };
    let range = unread.start..unread.start + byte_count as u64;
    let reservation = budget.reserve_bytes(byte_count).await;
    let is_page_cold = Cell::new(false);
    let read = source.read_page(range.clone(), || {
        is_page_cold.set(true);
        release_hot_share();
    });
    let release_reservations = || {
        drop(reservation);
        release_hot_share();
    };
    let data = release_if_delayed(pin!(read), release_reservations).await?;
    Ok((Page { offset: range.start, data }, PageOrigin::Single(share.into_inner()), is_page_cold.get()))
}
