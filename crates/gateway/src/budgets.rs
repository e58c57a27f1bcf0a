//! The memory that the clients of one worker can hold. See `journal/client-budgets.md`.

use std::sync::atomic::{AtomicBool, Ordering};

use tailwater_budget::Budget;
use tailwater_types::limits::MAX_APPEND_BYTES;

use crate::GatewayConfig;

/// Reserved for each SSE response and waiting long-poll: its state, and one small part that waits for output.
pub(crate) const TAIL_BYTES: usize = 4 << 10;
/// Reserved for the head and the state of a request that waits in the gateway.
pub(crate) const REQUEST_BYTES: usize = 3 << 10;
/// The same for a request of a few steps, such as a creation or a read from the end.
pub(crate) const EXTENDED_BYTES: usize = 4608;
/// The same for a request of many steps, such as a batch, a fork or a listing.
pub(crate) const PROCEDURE_BYTES: usize = 8 << 10;
/// Charged for the state of each streamed response other than SSE and of its TTL renewal, in addition to its stream's name.
pub(crate) const DOWNLOAD_BYTES: usize = 2 << 10;
/// Reserved for a refusal that is delayed.
pub(crate) const REFUSAL_BYTES: usize = 1 << 10;
/// The smallest size to which the router reduces a first page. Any more comes from its spare budget.
pub(crate) const FIRST_READ_BYTES: usize = 8 << 10;

/// One worker's budgets. Those without a parent share no memory.
///
/// No read waits for memory that a slow client holds: such memory is either optional or can be evicted.
pub struct ClientBudgets {
    pub(crate) tails: Budget,
    /// One unit for each connection that has carried a live read.
    pub(crate) tail_connections: Budget,
    /// Requests that wait in the gateway, and their bodies.
    requests: Budget,
    /// In `requests`: bodies that are reserved as they arrive, and the results of batches.
    pub(crate) uploads: Budget,
    /// In `uploads`: large bodies, the batches of busy clients, and the requests of connections with many incomplete ones.
    pub(crate) bulk_uploads: Budget,
    /// In `bulk_uploads`: the bytes that large bodies have been invited to send.
    pub(crate) upload_credit: Budget,
    /// In `bulk_uploads`: whole bodies of moderate size, while slow uploads hold `upload_credit`.
    pub(crate) spare_upload_credit: Budget,
    /// In `requests`: large bodies that have waited for their whole length, so that each can complete.
    pub(crate) queued_uploads: Budget,
    /// In `requests`: catch-up reads without a response.
    pub(crate) queued_reads: Budget,
    /// In `requests`: refusals that are delayed, to slow down clients that retry at once.
    pub(crate) refusals: Budget,
    /// In `requests`: requests other than reads whose token waits for its verification.
    pub(crate) unverified_writes: Budget,
    /// The same for reads. Most become tails, so its capacity follows theirs.
    pub(crate) unverified_reads: Budget,
    /// In `unverified_reads`: tails, which wait longest.
    pub(crate) unverified_tails: Budget,
    /// Appends that arrive while `uploads` is full, with a share for each token subject.
    pub(crate) spare_appends: Budget,
    /// Large items of batches that their leader has deferred.
    pub(crate) repeated_items: Budget,
    /// The state of batches, and their small bodies.
    pub(crate) batches: Budget,
    /// Changes other than appends, with their small bodies.
    pub(crate) other_writes: Budget,
    /// Requests for metadata.
    pub(crate) lookups: Budget,
    /// Listings and inspections.
    pub(crate) listings: Budget,
    /// Requests of any class but tails, once they have waited for the object store.
    pub(crate) cold_requests: Budget,
    /// The same for those with large bodies.
    pub(crate) cold_uploads: Budget,
    pub(crate) admin_requests: Budget,
    pub(crate) health_checks: Budget,
    /// The unused slots that connections keep after a burst of requests.
    pub(crate) spare_slots: Budget,
    /// Stream bytes on their way to readers.
    responses: Budget,
    /// In `responses`: the first and the small pages in flight.
    pub(crate) small_reads: Budget,
    /// In `responses`: other pages in flight. More would queue on the peer connections, ahead of Raft messages.
    pub(crate) bulk_reads: Budget,
    /// In `responses`: optional pages.
    pub(crate) read_ahead: Budget,
    /// In `responses`: pages that wait for their client. An evicted one is read again.
    pub(crate) page_cache: Budget,
    /// Unsent output and incomplete input. An eviction aborts its connection or response.
    pub(crate) backlog: Budget,
    /// Complete responses that wait for their client. An eviction aborts its response. In `backlog`, a flood of them
    /// would evict other connections within milliseconds.
    pub(crate) blocked_responses: Budget,
    /// The state of streamed responses other than SSE. An eviction aborts its response.
    pub(crate) downloads: Budget,
    is_restricted: AtomicBool,
}

impl ClientBudgets {
    pub(crate) fn new(config: &GatewayConfig) -> Self {
        let share_bytes = config.max_buffered_body_bytes.max(2 * MAX_APPEND_BYTES);
        let tail_bytes = config.max_tail_count * TAIL_BYTES;
        let download_bytes = tail_bytes.max(share_bytes) / 2;
        let create_root = |percent: usize| Budget::new(share_bytes * percent / 100);
        let create_child = |parent: &Budget, percent: usize| parent.create_child(share_bytes * percent / 100);
        let (requests, responses) = (create_root(175), create_root(125));
        let uploads = create_child(&requests, 100);
        let bulk_uploads = create_child(&uploads, 75);
        let unverified_reads = Budget::new(download_bytes);
        Self {
            tails: Budget::new(tail_bytes),
            tail_connections: Budget::new(config.get_max_tail_connection_count()),
            upload_credit: create_child(&bulk_uploads, 40),
            spare_upload_credit: create_child(&bulk_uploads, 15),
            queued_uploads: create_child(&requests, 50),
            queued_reads: create_child(&requests, 25),
            refusals: create_child(&requests, 50),
            unverified_writes: create_child(&requests, 25),
            unverified_tails: unverified_reads.create_child(download_bytes / 8 * 7),
            spare_appends: create_root(15),
            repeated_items: create_root(25),
            batches: create_root(150),
            other_writes: create_root(75),
            lookups: create_root(25),
            listings: create_root(60),
            cold_requests: create_root(60),
            cold_uploads: create_root(60),
            admin_requests: create_root(10),
            health_checks: create_root(25),
            spare_slots: create_root(25),
            small_reads: create_child(&responses, 25),
            bulk_reads: create_child(&responses, 10),
            read_ahead: create_child(&responses, 30),
            page_cache: create_child(&responses, 60),
            backlog: create_root(100),
            blocked_responses: create_root(100),
            downloads: Budget::new(download_bytes),
            is_restricted: AtomicBool::new(false),
            unverified_reads,
            requests,
            uploads,
            bulk_uploads,
            responses,
        }
    }

    /// While the process is nearly out of memory, clients get only a small part of the budgets that can refuse.
    pub fn set_restricted(&self, is_restricted: bool) {
        if self.is_restricted.swap(is_restricted, Ordering::Relaxed) != is_restricted {
            for budget in [
                &self.tails,
                &self.bulk_uploads,
                &self.upload_credit,
                &self.spare_upload_credit,
                &self.refusals,
                &self.unverified_reads,
                &self.unverified_tails,
                &self.repeated_items,
                &self.other_writes,
                &self.lookups,
                &self.listings,
                &self.cold_requests,
                &self.cold_uploads,
                &self.health_checks,
                &self.spare_slots,
                &self.read_ahead,
            ] {
                budget.set_restricted(is_restricted);
            }
        }
    }

    pub(crate) fn is_restricted(&self) -> bool {
        self.is_restricted.load(Ordering::Relaxed)
    }

    /// Returns the number of open SSE responses and waiting long-polls. One with a large head counts as several.
    pub fn get_tail_count(&self) -> usize {
        self.tails.get_used_bytes() / TAIL_BYTES
    }

    /// Returns the bytes held for requests and their bodies.
    pub fn get_request_bytes(&self) -> usize {
        let budgets = [
            &self.requests,
            &self.unverified_reads,
            &self.spare_appends,
            &self.repeated_items,
            &self.batches,
            &self.other_writes,
            &self.lookups,
            &self.listings,
            &self.cold_requests,
            &self.cold_uploads,
            &self.admin_requests,
            &self.health_checks,
        ];
        budgets.into_iter().map(Budget::get_used_bytes).sum()
    }

    /// Returns the bytes held for the pages of responses.
    pub fn get_response_bytes(&self) -> usize {
        self.responses.get_used_bytes()
    }

    /// Returns the unsent output, incomplete input and state of downloads that are held for slow clients.
    pub fn get_backlog_bytes(&self) -> usize {
        [&self.backlog, &self.blocked_responses, &self.downloads].map(Budget::get_used_bytes).iter().sum()
    }
}

impl Default for ClientBudgets {
    fn default() -> Self {
        Self::new(&GatewayConfig::default())
    }
}
