//! A connection's access to the resources of its worker.

use std::cell::{Cell, OnceCell};
use std::hash::{BuildHasher, RandomState};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use tailwater_budget::Budget;
use tailwater_types::ClientId;
use tailwater_types::limits::MAX_READ_PAGE_BYTES;
use tokio::time::Instant;

use crate::backlog::Backlog;
use crate::budgets::FIRST_READ_BYTES;
use crate::load_sampler::LoadSampler;
use crate::protocol::request::ReadQuery;
use crate::scheduler::Scheduler;
use crate::service::{ReadGate, TokenHistory};
use crate::unsent_pages::UnsentPages;
use crate::writers::{PoolMembership, WriteCharge, WriterAccounts};
use crate::{ClientBudgets, GatewayMetrics};

const MAX_FIRST_READ_COUNT: usize = 256;

/// What the connections of one worker share.
pub struct WorkerResources {
    pub metrics: Arc<GatewayMetrics>,
    pub scheduler: Scheduler,
    pub read_gate: ReadGate,
    pub load_sampler: LoadSampler,
    pub writers: WriterAccounts,
    pub page_cache: Backlog,
    /// Unsent output and incomplete input.
    pub backlog: Backlog,
}

/// One connection.
pub struct Client {
    pub worker: Rc<WorkerResources>,
    pub connection_id: ClientId,
    pub token_history: Rc<TokenHistory>,
    /// The source of the writes without a token.
    pub address_id: Cell<ClientId>,
    /// That of the last write.
    membership: Cell<Option<PoolMembership>>,
    /// The most writes that the connection has had in progress at once.
    max_write_count: Cell<usize>,
    start_time: Instant,
    page_budget: OnceCell<Budget>,
    cold_page_budget: OnceCell<Budget>,
    first_read_budget: OnceCell<Budget>,
    upload_token: OnceCell<Rc<()>>,
    unsent_pages: OnceCell<UnsentPages>,
}

impl Client {
    pub fn new(worker: Rc<WorkerResources>) -> Self {
        Self {
            worker,
            connection_id: ClientId(RandomState::new().hash_one(0)),
            token_history: Rc::default(),
            address_id: Cell::default(),
            membership: Cell::default(),
            max_write_count: Cell::default(),
            start_time: Instant::now(),
            page_budget: OnceCell::new(),
            cold_page_budget: OnceCell::new(),
            first_read_budget: OnceCell::new(),
            upload_token: OnceCell::new(),
            unsent_pages: OnceCell::new(),
        }
    }

    /// Returns whose share of the read queues `query` uses.
    pub fn get_client_id(&self, query: &ReadQuery) -> ClientId {
        self.choose_client_id(query.subject_id)
    }

    /// Like [`Self::get_client_id`], for a request whose token has `subject_id`.
    pub fn choose_client_id(&self, subject_id: Option<ClientId>) -> ClientId {
        subject_id.unwrap_or(self.connection_id)
    }

    /// Classifies a write of `body_bytes` whose token has `subject_id`. The connection has recently had `other_count` others.
    pub fn begin_write(
        &self,
        subject_id: Option<ClientId>,
        other_count: usize,
        body_bytes: usize,
    ) -> WriteCharge {
        self.max_write_count.update(|count| count.max(other_count + 1));
        let membership = PoolMembership::new(subject_id, self.address_id.get(), self.max_write_count.get());
        self.membership.set(Some(membership));
        self.worker.writers.begin_write(membership, other_count, body_bytes)
    }

    /// Returns the pool of the connection's last write, while its account is busy.
    pub fn find_busy_pool(&self) -> Option<ClientId> {
        self.membership
            .get()
            .filter(|&membership| self.worker.writers.is_busy(membership))
            .map(|membership| membership.pool_id)
    }

    pub fn get_budgets(&self) -> &ClientBudgets {
        &self.worker.metrics.budgets
    }

    /// Rounds `time` down to a multiple of `period` since the connection began, so that its responses share writes.
    pub fn align_time(&self, time: Instant, period: Duration) -> Instant {
        let phase = (time - self.start_time).as_nanos().checked_rem(period.as_nanos());
        time - Duration::from_nanos(phase.unwrap_or(0) as u64)
    }

    /// Returns the limit on the pages that this connection has requested but not sent. It bounds the connection's
    /// part of the worker's queues, and keeps its responses from evicting each other's pages. Cold pages have a
    /// limit of their own, so that local ones do not wait for the object store.
    pub fn get_page_budget(&self, is_cold: bool) -> &Budget {
        let budget = if is_cold { &self.cold_page_budget } else { &self.page_budget };
        budget.get_or_init(|| Budget::new(4 * MAX_READ_PAGE_BYTES))
    }

    pub fn get_unsent_pages(&self) -> &UnsentPages {
        self.unsent_pages.get_or_init(UnsentPages::new)
    }

    /// Notes that the connection has several requests at once. Any other needs no limit on its first reads.
    pub fn record_concurrent_request(&self) {
        self.first_read_budget.get_or_init(|| Budget::new(MAX_FIRST_READ_COUNT * FIRST_READ_BYTES));
    }

    /// Returns whether the connection has ever had several requests at once.
    pub fn has_concurrent_requests(&self) -> bool {
        self.first_read_budget.get().is_some()
    }

    /// Returns the limit on this connection's first reads in the worker's queue.
    pub fn get_first_read_budget(&self) -> Option<&Budget> {
        self.first_read_budget.get()
    }

    /// Returns a token for one incomplete upload to hold.
    pub fn register_upload(&self) -> Rc<()> {
        self.upload_token.get_or_init(Rc::default).clone()
    }

    /// Returns the number of tokens from [`Self::register_upload`].
    pub fn count_uploads(&self) -> usize {
        self.upload_token.get().map_or(0, |token| Rc::strong_count(token) - 1)
    }
}
