//! Dispatches snapshot messages, and is the receiving side of transfers.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::channel::oneshot;
use futures::future::try_join;
use parking_lot::Mutex;
use tailwater_types::{BlockingExecutor, Bytes, GroupId, NodeId, Priority, RunId};
use tokio::sync::{Semaphore, mpsc};
use tokio::time::{Instant, sleep, timeout_at};

use super::fetch_queue::FetchQueue;
use super::pacer::Pacer;
use super::page::{Cursor, DeltaBase, Page};
use super::protocol::{Request, Response, SnapshotMessage, TransferId};
use super::server::IncomingRequest;
use super::space_retry::SpaceRetries;
use super::{
    FetchError, MessageSender, RaftStateFilter, SnapshotConfig, SnapshotRates, SnapshotServer, SnapshotStats,
};
use crate::staging::StagedDelta;
use crate::{ReplicaStore, StagedSnapshot};

/// Requests have a few dozen bytes and a row key. Those beyond this count are dropped.
const MAX_QUEUED_REQUEST_COUNT: usize = 1024;
/// How often a page after the first is requested before the fetch fails.
const PAGE_ATTEMPT_COUNT: usize = 3;
const SESSION_LIMIT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// State shared by a service and its server.
pub(super) struct Context {
    pub store: Arc<ReplicaStore>,
    pub executor: Arc<dyn BlockingExecutor>,
    pub config: SnapshotConfig,
    pub send: MessageSender,
    pub filter_raft_state: RaftStateFilter,
    run_id: RunId,
    next_sequence: AtomicU64,
    fetches: FetchQueue,
    space_retries: SpaceRetries,
    /// One permit for each free byte of `delta_budget_bytes`.
    delta_permits: Arc<Semaphore>,
    /// Held while a delta that has exhausted those permits is repeated, because concurrent repetitions would do so again.
    delta_turn: tokio::sync::Mutex<()>,
    stats: Mutex<SnapshotStats>,
    /// The page index that each transfer waits for.
    waiters: Mutex<BTreeMap<(NodeId, TransferId), Waiter>>,
    /// How often the fetches from each source were cancelled.
    cancellation_counts: Mutex<BTreeMap<NodeId, u64>>,
    pacer: Pacer,
    pub rates: Mutex<SnapshotRates>,
}

impl Context {
    /// Delays a page that is sent or received. Many transfers exceed the rate instead of timing out.
    pub async fn wait_for_spare_capacity(&self, byte_count: usize) {
        let bytes_per_second = self.rates.lock().max_bytes_per_second;
        self.pacer.wait_for_turn(byte_count, bytes_per_second, self.config.request_timeout / 5).await;
        self.stats.lock().page_bytes += byte_count as u64;
    }

    fn get_cancellation_count(&self, source: NodeId) -> u64 {
        self.cancellation_counts.lock().get(&source).copied().unwrap_or(0)
    }

    /// Returns an empty delta on the local checkpoint of `group`, if there is one.
    fn start_delta(&self, group: GroupId) -> Option<StagedDelta> {
        let reservation = self.delta_permits.clone().try_acquire_many_owned(0).ok()?;
        Some(StagedDelta::new(self.store.open_view(group).get_machine()?, reservation))
    }

    /// Never waits: deltas that each hold a part of the budget would wait for each other.
    fn reserve_rows(&self, delta: &mut StagedDelta, byte_count: usize) -> Result<(), FetchError> {
        let permit_count = u32::try_from(byte_count)
            .ok()
            .filter(|_| delta.reservation.num_permits() + byte_count <= self.config.delta_budget_bytes);
        let permits =
            self.delta_permits.clone().try_acquire_many_owned(permit_count.ok_or(FetchError::DeltaTooLarge)?);
        delta.reservation.merge(permits.map_err(|_| FetchError::DeltaBudgetExhausted)?);
        Ok(())
    }

    /// Waits until installations have freed half of `delta_budget_bytes`, so that a new delta is likely to fit.
    async fn wait_for_delta_budget(&self) {
        while self.delta_permits.available_permits() < self.config.delta_budget_bytes / 2 {
            sleep(SESSION_LIMIT_RETRY_DELAY).await;
        }
    }
}

struct Waiter {
    page_index: u64,
    sender: oneshot::Sender<Response>,
}

/// A node's endpoint for [`tailwater_types::Message::Snapshot`]. Any worker may use a clone.
#[derive(Clone)]
pub struct SnapshotService {
    context: Arc<Context>,
    requests: mpsc::Sender<IncomingRequest>,
}

impl SnapshotService {
    /// Creates the service, and the server whose [`SnapshotServer::run`] the node must poll.
    pub fn new(
        store: Arc<ReplicaStore>,
        executor: Arc<dyn BlockingExecutor>,
        config: SnapshotConfig,
        run_id: RunId,
        send: MessageSender,
        filter_raft_state: RaftStateFilter,
    ) -> (Self, SnapshotServer) {
        assert!(
            config.max_fetch_count > 0 && config.max_session_count > 0,
            "snapshot limits must be positive: {config:?}"
        );
        let context = Arc::new(Context {
            store,
            executor,
            fetches: FetchQueue::new(config.max_fetch_count),
            space_retries: SpaceRetries::default(),
            delta_permits: Arc::new(Semaphore::new(config.delta_budget_bytes)),
            delta_turn: tokio::sync::Mutex::default(),
            stats: Mutex::default(),
            config,
            send,
            filter_raft_state,
            run_id,
            next_sequence: AtomicU64::new(0),
            waiters: Mutex::default(),
            cancellation_counts: Mutex::default(),
            pacer: Pacer::default(),
            rates: Mutex::new(SnapshotRates { max_bytes_per_second: u64::MAX, min_send_bytes_per_second: 0 }),
        });
        let (requests, receiver) = mpsc::channel(MAX_QUEUED_REQUEST_COUNT);
        (Self { context: context.clone(), requests }, SnapshotServer::new(context, receiver))
    }

    /// Handles the payload of a snapshot message. Does not block.
    pub fn receive_message(&self, from: NodeId, payload: Bytes) {
        match SnapshotMessage::decode(&payload) {
            Ok(SnapshotMessage::Request { transfer_id, page_index, request }) => {
                let request = IncomingRequest { key: (from, transfer_id), page_index, request };
                if self.requests.try_send(request).is_err() {
                    tracing::debug!(%from, "dropped a snapshot request: the queue is full or closed");
                }
            }
            Ok(SnapshotMessage::Response { transfer_id, page_index, response }) => {
                self.context.stats.lock().received_bytes += payload.len() as u64;
                let key = (from, transfer_id);
                let mut waiters = self.context.waiters.lock();
                if let Some((_, waiter)) =
                    waiters.extract_if(key..=key, |_, w| w.page_index == page_index).next()
                {
                    // The fetch may have been cancelled just now.
                    let _ = waiter.sender.send(*response);
                }
            }
            Err(error) => tracing::warn!(%from, %error, "ignored an invalid snapshot message"),
        }
    }

    /// Ends the waits for responses from `node`, which may have been lost.
    pub fn handle_link_reset(&self, node: NodeId) {
        self.context.waiters.lock().retain(|(source, _), _| *source != node);
    }

    /// Fails the running and the queued fetches from `source`, each of which would wait for its own timeouts.
    pub fn cancel_fetches(&self, source: NodeId) {
        *self.context.cancellation_counts.lock().entry(source).or_default() += 1;
        self.handle_link_reset(source);
    }

    /// Replaces the rates, which are unlimited at first.
    pub fn set_rates(&self, rates: SnapshotRates) {
        *self.context.rates.lock() = rates;
    }

    /// Returns the sum of [`SnapshotRates::min_send_bytes_per_second`] over the sources of the current fetches.
    pub fn get_min_receive_rate(&self) -> u64 {
        self.context.fetches.get_min_rate()
    }

    /// Returns the counters.
    pub fn get_stats(&self) -> SnapshotStats {
        *self.context.stats.lock()
    }

    /// Copies the checkpoint of `group` that is the last one on `source` when the transfer starts.
    ///
    /// Dropping the future cancels the transfer and discards what it staged.
    pub async fn fetch_snapshot(&self, source: NodeId, group: GroupId) -> Result<StagedSnapshot, FetchError> {
        self.retry_transfer(source, group, false, false).await
    }

    /// Like [`Self::fetch_snapshot`], but omits the rows that the local checkpoint has, if the source can.
    ///
    /// The local checkpoint must be of the same log as the source's, and its rows must be intact.
    pub async fn fetch_changes(&self, source: NodeId, group: GroupId) -> Result<StagedSnapshot, FetchError> {
        self.retry_transfer(source, group, true, false).await
    }

    /// Runs [`Self::fetch_changes`] if `accepts_delta`, or else [`Self::fetch_snapshot`]. With `may_use_reserve`, it
    /// counts at least as [`crate::DiskUse::Backlog`].
    pub async fn retry_transfer(
        &self,
        source: NodeId,
        group: GroupId,
        accepts_delta: bool,
        may_use_reserve: bool,
    ) -> Result<StagedSnapshot, FetchError> {
        let context = &*self.context;
        let cancellation_count = context.get_cancellation_count(source);
        let fetch = self.run_transfers(source, cancellation_count, group, accepts_delta, may_use_reserve);
        let has_replica = may_use_reserve || context.store.open_view(group).get_machine().is_some();
        let store = context.store.clone();
        let measure_space =
            async || context.executor.run(Priority::Background, move || store.measure_usable_bytes()).await;
        context.space_retries.run_fetch(group, has_replica, measure_space(), fetch).await
    }

    async fn run_transfers(
        &self,
        source: NodeId,
        cancellation_count: u64,
        group: GroupId,
        mut accepts_delta: bool,
        may_use_reserve: bool,
    ) -> Result<StagedSnapshot, FetchError> {
        let context = &*self.context;
        let _permit = context.fetches.acquire_permit(source).await;
        let deadline = Instant::now() + context.config.request_timeout;
        let mut delta_turn = None;
        loop {
            let mut delta = None;
            if accepts_delta {
                context.wait_for_delta_budget().await;
                delta = context.start_delta(group);
            }
            match Transfer::new(context, source, cancellation_count).run(group, delta, may_use_reserve).await
            {
                Err(FetchError::DeltaBudgetExhausted) if delta_turn.is_none() => {
                    delta_turn = Some(context.delta_turn.lock().await);
                }
                Err(FetchError::SessionLimitReached | FetchError::DeltaBudgetExhausted)
                    if Instant::now() < deadline =>
                {
                    sleep(SESSION_LIMIT_RETRY_DELAY).await
                }
                Err(FetchError::DeltaTooLarge) => (accepts_delta, delta_turn) = (false, None),
                Err(error) => return Err(error),
                Ok(snapshot) => {
                    let mut stats = context.stats.lock();
                    stats.delta_count += u64::from(snapshot.is_delta());
                    stats.full_count += u64::from(!snapshot.is_delta());
                    return Ok(snapshot);
                }
            }
        }
    }
}

/// One attempt of a fetch.
struct Transfer<'a> {
    context: &'a Context,
    source: NodeId,
    transfer_id: TransferId,
    page_index: u64,
    /// The source's cancellation count when the fetch was queued.
    cancellation_count: u64,
    /// Whether the source may hold a view for this transfer.
    is_open: bool,
}

impl<'a> Transfer<'a> {
    fn new(context: &'a Context, source: NodeId, cancellation_count: u64) -> Self {
        let sequence = context.next_sequence.fetch_add(1, Ordering::Relaxed);
        let transfer_id = TransferId { run_id: context.run_id, sequence };
        Self { context, source, transfer_id, page_index: 0, cancellation_count, is_open: true }
    }

    async fn run(
        mut self,
        group: GroupId,
        delta: Option<StagedDelta>,
        may_use_reserve: bool,
    ) -> Result<StagedSnapshot, FetchError> {
        let max_record_bytes = self.context.config.delta_budget_bytes;
        let base = delta.as_ref().map(|delta| DeltaBase {
            applied_index: delta.base_index,
            max_record_bytes,
            untiered_segments: delta.untiered_segments,
        });
        let (mut snapshot, mut page) = match self.fetch_response(Request::Open { group, base }).await? {
            Response::Opened { is_delta: true, header, .. } if delta.is_none() || header.is_none() => {
                return Err(FetchError::InvalidPage("a delta has no base or no header"));
            }
            Response::Opened { raft_state, header, segments, is_delta, page } => {
                let delta = delta.filter(|_| is_delta);
                (self.context.store.start_snapshot(group, raft_state, header, segments, delta), page)
            }
            response => return Err(convert_refusal(response)),
        };
        snapshot.may_use_reserve = may_use_reserve;
        self.is_open = !page.is_last();
        let mut last_key = None;
        loop {
            let next_cursor = page.next_cursor.clone();
            self.context.fetches.set_min_rate(self.source, page.min_bytes_per_second);
            // The checkpoint that installs a delta beside kept segments rewrites the rows of its fragments.
            let moved_bytes = snapshot.find_kept_end().map_or(0, |_| page.get_fragment_row_bytes());
            if let Some(delta) = &mut snapshot.delta {
                self.context.reserve_rows(delta, page.get_row_bytes() + moved_bytes)?;
            }
            self.context.wait_for_spare_capacity(page.byte_count).await;
            let store = self.context.store.clone();
            let stage_page = move || {
                page.verify(&snapshot, &mut last_key)?;
                store.stage_page(&mut snapshot, page)?;
                Ok::<_, FetchError>((snapshot, last_key))
            };
            let staging = self.context.executor.run(Priority::Background, stage_page);
            let Some(cursor) = next_cursor else { return Ok(staging.await?.0) };
            ((snapshot, last_key), page) = try_join(staging, self.request_next_page(cursor)).await?;
        }
    }

    async fn request_next_page(&mut self, cursor: Cursor) -> Result<Page, FetchError> {
        self.page_index += 1;
        for _ in 0..PAGE_ATTEMPT_COUNT {
            match self.fetch_response(Request::Continue { cursor: cursor.clone() }).await {
                Ok(Response::Continued { page }) => return Ok(page),
                Ok(response) => return Err(convert_refusal(response)),
                Err(_) => {}
            }
        }
        Err(FetchError::Unreachable)
    }

    async fn fetch_response(&self, request: Request) -> Result<Response, FetchError> {
        if self.context.get_cancellation_count(self.source) != self.cancellation_count {
            return Err(FetchError::Unreachable);
        }
        let (sender, receiver) = oneshot::channel();
        let waiter = Waiter { page_index: self.page_index, sender };
        self.context.waiters.lock().insert((self.source, self.transfer_id), waiter);
        self.send_request(request);
        self.wait_for_response(receiver).await.ok_or(FetchError::Unreachable)
    }

    /// Returns `None` after a timeout or a link reset.
    async fn wait_for_response(&self, mut receiver: oneshot::Receiver<Response>) -> Option<Response> {
        let (Context { fetches, config, .. }, source, start_time) =
            (self.context, self.source, Instant::now());
        let mut timeout = fetches.access_congestion(source, |congestion, _| congestion.get_timeout(config));
        while start_time.elapsed() < timeout {
            if let Ok(result) = timeout_at(start_time + timeout, &mut receiver).await {
                let response = result.ok()?;
                fetches.access_congestion(source, |congestion, running_count| {
                    congestion.record_response(start_time, running_count, config)
                });
                return Some(response);
            }
            timeout =
                fetches.access_congestion(source, |congestion, _| congestion.extend_timeout(timeout, config));
        }
        fetches.access_congestion(source, |congestion, running_count| {
            congestion.record_timeout(start_time, running_count)
        });
        None
    }

    fn send_request(&self, request: Request) {
        let Self { transfer_id, page_index, .. } = *self;
        (self.context.send)(
            self.source,
            SnapshotMessage::Request { transfer_id, page_index, request }.encode(),
        );
    }
}

impl Drop for Transfer<'_> {
    fn drop(&mut self) {
        self.context.waiters.lock().remove(&(self.source, self.transfer_id));
        if self.is_open {
            self.send_request(Request::Close);
        }
    }
}

fn convert_refusal(response: Response) -> FetchError {
    match response {
        Response::SessionLimitReached => FetchError::SessionLimitReached,
        Response::NoCheckpoint => FetchError::NoCheckpoint,
        Response::Expired => FetchError::Expired,
        Response::Failed { message } => FetchError::Source(message),
        Response::Opened { .. } | Response::Continued { .. } => {
            FetchError::InvalidPage("the response does not match the request")
        }
    }
}
