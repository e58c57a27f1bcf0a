//! Executes listings, and limits their share of the cluster. See `journal/partition-keys.md`.

use std::cell::Cell;
use std::time::Duration;

use bytes::Bytes;
use futures::TryFutureExt;
use tailwater_router::{Listing, NewestStreams, SortError};
use tailwater_types::{ClientId, ListingOrder, MAX_SORTED_STREAM_COUNT};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep_until, timeout_at};

use super::deadline::Deadline;
use super::extended::{QUEUE_TIMEOUT, encode_json, respond_with_encoded_json};
use super::fair_semaphore::FairSemaphore;
use super::{Response, StreamService};
use crate::client::Client;
use crate::protocol::extended::ListRequest;
use crate::protocol::metadata::{ListingBody, describe_entry};
use crate::protocol::problem::{ErrorCode, Problem};
use crate::protocol::request::reject_query;

/// Listings of a partition key that one worker executes at a time, so that their answers leave the router's budget
/// to writes.
const MAX_CONCURRENT_KEY_LISTING_COUNT: usize = 8;
/// Beside live traffic, a worker executes cluster-wide listings for one part in this many of its time.
const BUSY_TIME_DIVISOR: u32 = 20;
/// The same for a worker without live traffic, whose listings still load the other workers and nodes.
const IDLE_TIME_DIVISOR: u32 = 2;
/// The unused share of this much time is saved, so that an occasional listing does not wait.
const MAX_SAVED_TIME: Duration = Duration::from_secs(2);
/// A page is charged at most this for each group. Any further latency is a queue or an election.
const MAX_GROUP_TIME: Duration = Duration::from_micros(50);
/// Cluster-wide pages of one worker that may wait for the object store. Each holds up to a page of entries.
const MAX_COLD_PAGE_COUNT: usize = 4;
/// Further cluster-wide listings of one client are refused at once.
const MAX_WAITING_PAGE_COUNT: usize = 16;

/// One worker's queues of listings.
pub(super) struct ListingQueues {
    key_listings: FairSemaphore,
    cluster_listings: FairSemaphore,
    cold_pages: Semaphore,
    /// No cluster-wide listing starts before this time.
    next_start_time: Cell<Instant>,
}

/// A cluster-wide page in progress. Its drop charges its time, also if its client has gone.
struct ClusterPage<'a> {
    queues: &'a ListingQueues,
    start_time: Instant,
    max_charged_time: Duration,
    time_divisor: u32,
    /// Whether the page continues without its permit, because it waits for the object store.
    is_cold: bool,
    _permit: SemaphorePermit<'a>,
}

impl Drop for ClusterPage<'_> {
    fn drop(&mut self) {
        let period = if self.is_cold { Duration::MAX } else { self.start_time.elapsed() };
        let period = period.min(self.max_charged_time) * self.time_divisor;
        let oldest_time = self.start_time.checked_sub(MAX_SAVED_TIME).unwrap_or(self.start_time);
        self.queues.next_start_time.update(|time| time.max(oldest_time) + period);
    }
}

fn refuse_listing() -> Problem {
    Problem::new(
        ErrorCode::Overloaded,
        "too many listings are waiting; a prefix with a partition key costs far less",
    )
}

impl ListingQueues {
    pub fn new() -> Self {
        let now = Instant::now();
        Self {
            key_listings: FairSemaphore::new(MAX_CONCURRENT_KEY_LISTING_COUNT, QUEUE_TIMEOUT),
            cluster_listings: FairSemaphore::new(1, QUEUE_TIMEOUT),
            cold_pages: Semaphore::new(MAX_COLD_PAGE_COUNT),
            next_start_time: Cell::new(now.checked_sub(MAX_SAVED_TIME).unwrap_or(now)),
        }
    }

    async fn start_cluster_page(
        &self,
        client_id: ClientId,
        group_count: u32,
        has_live_traffic: impl FnOnce() -> bool,
    ) -> Result<ClusterPage<'_>, Problem> {
        if self.cluster_listings.count_waiters(client_id) >= MAX_WAITING_PAGE_COUNT {
            return Err(refuse_listing());
        }
        let permit = self.cluster_listings.acquire_permit(client_id).await.ok_or_else(refuse_listing)?;
        if self.next_start_time.get() > Instant::now() {
            sleep_until(self.next_start_time.get()).await;
        }
        Ok(ClusterPage {
            queues: self,
            start_time: Instant::now(),
            max_charged_time: MAX_GROUP_TIME * group_count,
            time_divisor: if has_live_traffic() { BUSY_TIME_DIVISOR } else { IDLE_TIME_DIVISOR },
            is_cold: false,
            _permit: permit,
        })
    }
}

impl StreamService {
    pub(super) async fn list_streams(
        &self,
        request: ListRequest,
        client: &Client,
        deadline: Deadline,
    ) -> Result<Response, Problem> {
        let (client_id, unsent_pages) =
            (client.choose_client_id(request.subject_id), client.get_unsent_pages());
        let mut page = self.build_listing_page(&request, client_id, deadline).await?;
        let mut _reservation = None;
        // Only its execution tells a page's size. A page that must wait is built again, so that it holds no memory.
        if !unsent_pages.has_capacity(page.len()) {
            let capacity = unsent_pages.wait_for_capacity(page.len());
            drop(page);
            _reservation = Some(timeout_at(deadline.get_queue_end(), capacity).await.map_err(|_| {
                Problem::new(ErrorCode::Overloaded, "this connection has too many unread pages of listings")
            })?);
            page = self.build_listing_page(&request, client_id, deadline).await?;
        }
        Ok(respond_with_encoded_json(unsent_pages.track_page(page)))
    }

    async fn build_listing_page(
        &self,
        request: &ListRequest,
        client_id: ClientId,
        deadline: Deadline,
    ) -> Result<Bytes, Problem> {
        let ListRequest { limit, includes_deleted, order, allows_read, .. } = *request;
        let (prefix, after) = (request.prefix.clone(), request.after.clone());
        let (queues, partitioning) = (&self.listing_queues, self.router.get_partitioning());
        let (mut permit, mut page) = (None, None);
        if order == ListingOrder::NewestFirst || partitioning.find_key(&prefix).is_some() {
            let refuse = || Problem::new(ErrorCode::Overloaded, "too many listings are waiting");
            permit = Some(queues.key_listings.acquire_permit(client_id).await.ok_or_else(refuse)?);
        } else {
            let has_live_traffic = || self.worker.scheduler.has_live_traffic();
            page =
                Some(queues.start_cluster_page(client_id, partitioning.group_count, has_live_traffic).await?);
        }
        let (is_cluster_wide, mut cold_permit) = (page.is_some(), None);
        let admit_cold_wait = move || {
            drop(permit.take());
            if let Some(mut page) = page.take() {
                (page.is_cold, cold_permit) = (true, queues.cold_pages.try_acquire().ok());
            }
            !is_cluster_wide || cold_permit.is_some()
        };
        let (streams, next_after, has_more) = match order {
            ListingOrder::Name => {
                let listing = self.router.list_streams(prefix, after, limit, includes_deleted).err_into();
                let listing = self.router.watch_cold_waits(Box::pin(listing), admit_cold_wait);
                let Listing { streams, next_after } = deadline.limit_read(listing).await?;
                (streams, next_after, None)
            }
            ListingOrder::NewestFirst => {
                let listing = self.router.list_newest_streams(prefix, limit, includes_deleted);
                let listing = listing.map_err(|error| self.describe_sort_error(error));
                let listing = self.router.watch_cold_waits(Box::pin(listing), admit_cold_wait);
                let NewestStreams { streams, has_more } = deadline.limit_read(listing).await?;
                (streams, None, Some(has_more))
            }
        };
        let streams = streams.iter().map(|stream| describe_entry(stream, allows_read)).collect();
        Ok(encode_json(&ListingBody { streams, next_after: next_after.as_ref(), has_more, includes_deleted }))
    }

    fn describe_sort_error(&self, error: SortError) -> Problem {
        match (error, self.router.get_partitioning().delimiter) {
            (SortError::NoPartitionKey, Some(delimiter)) => reject_query(format!(
                "order=-updated requires a prefix that contains the partition delimiter {delimiter}"
            )),
            (SortError::NoPartitionKey, None) => reject_query(
                "order=-updated requires a partition key, and this cluster was created without a partition delimiter",
            ),
            (SortError::TooManyStreams, _) => Problem::new(
                ErrorCode::TooManyStreams,
                format!(
                    "order=-updated sorts at most {MAX_SORTED_STREAM_COUNT} streams; use a longer prefix"
                ),
            ),
            (SortError::Route(error), _) => error.into(),
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::{join, join_all};
    use tokio::time::sleep;

    use super::*;

    const PAGE_TIME: Duration = Duration::from_millis(30);
    const RUN_TIME: Duration = Duration::from_secs(120);

    /// Keeps `request_count` listings of `client_id` in progress. Returns how many pages they got.
    async fn repeat_listings(
        queues: &ListingQueues,
        client_id: u64,
        request_count: usize,
        is_busy: bool,
    ) -> u32 {
        let (end_time, page_count) = (Instant::now() + RUN_TIME, Cell::new(0));
        let repeat_listing = |_| async {
            while Instant::now() < end_time {
                let page = queues.start_cluster_page(ClientId(client_id), 3072, || is_busy).await;
                page_count.update(|count| count + u32::from(page.is_ok() && Instant::now() < end_time));
                sleep(PAGE_TIME).await;
            }
        };
        join_all((0..request_count).map(repeat_listing)).await;
        page_count.get()
    }

    #[tokio::test(start_paused = true)]
    async fn limit_cluster_listings_to_a_share_that_clients_divide_equally() {
        for (is_busy, divisor) in [(true, BUSY_TIME_DIVISOR), (false, IDLE_TIME_DIVISOR)] {
            let queues = ListingQueues::new();
            let (flood_count, single_count) =
                join(repeat_listings(&queues, 1, 64, is_busy), repeat_listings(&queues, 2, 2, is_busy)).await;
            let used_time = PAGE_TIME * (flood_count + single_count) * divisor;
            assert!(used_time.abs_diff(RUN_TIME) <= 2 * MAX_SAVED_TIME, "{used_time:?}");
            assert!(flood_count.abs_diff(single_count) <= 2, "{flood_count} and {single_count} pages");
            assert!(queues.cluster_listings.is_idle());
        }
    }
}
