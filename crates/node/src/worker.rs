//! The worker loop: one shard and one router.
//!
//! A turn takes all input that is ready and then flushes once, which gives one WAL batch and one
//! write for each peer. Batches therefore grow with load, and nothing waits on an idle node.

mod context;
mod jobs;
mod requests;

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::task::Poll;
use std::time::Duration;

use futures::future::poll_fn;
use tailwater_placement::{ClusterDescriptor, ClusterMap};
use tailwater_replication::{
    NodeCondition, RecoveredGroup, STATE_CHECK_INTERVAL, Shard, ShardConfig, TICK_INTERVAL,
};
use tailwater_router::{
    FeedLimits, FeedTaskRunner, MIN_UNNAMED_WAIT, PendingTaskRunner, RouterConfig, RouterHandle, TailPolicy,
};
use tailwater_storage::MAX_WAL_BATCH_BYTES;
use tailwater_streams::PREFETCH_BATCH_LENGTH;
use tailwater_types::cpu_cache::prefetch_value;
use tailwater_types::limits::MAX_MESSAGE_BYTES;
use tailwater_types::{BorrowedAppend, GroupId, Message, NodeId, Outbox, RaftBody, RaftMessage, WorkerIndex};
use tokio::time::{Instant, sleep_until};

use self::context::ShardContext;
use self::jobs::start_jobs;
use crate::address_book::collect_zones;
use crate::dispatch::SERVICE_WORKER;
use crate::forwarding::Forwarding;
use crate::local_node::LocalNode;
use crate::peer_sender::PeerSender;
use crate::relay::RelayingSender;
use crate::shared::Shared;
use crate::wal::{SyncDemand, WalProgress, WorkerWal};
use crate::worker_request::WorkerRequest;
use crate::{Event, MessageDispatcher};

const _: () = assert!(TICK_INTERVAL.as_nanos() <= tailwater_router::TICK_INTERVAL.as_nanos());
// Each log entry fits into a message.
const _: () = assert!(2 * MAX_MESSAGE_BYTES < MAX_WAL_BATCH_BYTES);

/// Tells a worker the state of the node around it.
pub(crate) trait ConditionSource: Send + Sync {
    fn get_node_condition(&self) -> NodeCondition;

    fn record_tail_count(&self, worker: WorkerIndex, tail_count: usize);

    fn get_tail_policy(&self) -> TailPolicy;
}

/// The recovered state of a worker, which can move to the worker's thread.
pub struct WorkerParts {
    node: Arc<LocalNode>,
    condition_source: Arc<dyn ConditionSource>,
    descriptor: Arc<ClusterDescriptor>,
    /// Later maps arrive in the mailbox.
    map: Arc<ClusterMap>,
    shared: Arc<Shared>,
    index: WorkerIndex,
    shard_seed: u64,
    router_seed: u64,
    pub(crate) groups: Vec<RecoveredGroup>,
}

impl WorkerParts {
    pub(crate) fn new(
        node: &Arc<LocalNode>,
        shared: &Arc<Shared>,
        condition_source: Arc<dyn ConditionSource>,
        descriptor: &Arc<ClusterDescriptor>,
        map: Arc<ClusterMap>,
        index: usize,
    ) -> Self {
        let (shard_seed, router_seed) = (node.generate_random_number(), node.generate_random_number());
        Self {
            node: node.clone(),
            condition_source,
            descriptor: descriptor.clone(),
            map,
            shared: shared.clone(),
            index: index as WorkerIndex,
            shard_seed,
            router_seed,
            groups: Vec::new(),
        }
    }

    /// Returns the worker's index.
    pub fn get_index(&self) -> WorkerIndex {
        self.index
    }
}

/// Sends messages for this node to its workers, and all others to the transport.
struct WorkerOutbox<S> {
    node_id: NodeId,
    local: MessageDispatcher,
    forwarding: Forwarding,
    remote: RelayingSender<S>,
}

impl<S: PeerSender> Outbox for WorkerOutbox<S> {
    fn send(&mut self, destination: NodeId, message: Message) {
        if destination == self.node_id {
            self.local.dispatch_message(destination, message, 0);
        } else {
            self.forwarding.send_message(destination, message, &mut self.remote);
        }
    }

    /// A leader's followers are on other nodes.
    fn send_append(&mut self, destination: NodeId, group: GroupId, append: BorrowedAppend<'_>) {
        self.remote.send_append(destination, group, append);
    }
}

fn count_entries(event: &Event) -> u64 {
    match event {
        Event::Message(
            _,
            Message::Raft { message: RaftMessage { body: RaftBody::Append { entries, .. }, .. }, .. },
        ) => entries.len() as u64,
        _ => 0,
    }
}

/// Returns whether another replica may wait for the WAL sync that `event` causes.
fn is_raft_request(event: &Event) -> bool {
    matches!(event, Event::Message(_, Message::Raft { message, .. })
        if !matches!(message.body, RaftBody::AppendResponse { .. }))
}

/// One shard and one router, bound to the thread that created them.
pub struct Worker {
    node: Arc<LocalNode>,
    condition_source: Arc<dyn ConditionSource>,
    shared: Arc<Shared>,
    index: WorkerIndex,
    context: ShardContext,
    wal: WorkerWal,
    pending_tasks: PendingTaskRunner,
    feed_tasks: FeedTaskRunner,
    start_time: Instant,
    /// Whether the shard's condition says that the cluster is superseded.
    is_superseded: bool,
}

impl Worker {
    /// Opens the worker's replicas.
    pub fn new(parts: WorkerParts) -> Self {
        let WorkerParts {
            node,
            condition_source,
            descriptor,
            map,
            shared,
            index,
            shard_seed,
            router_seed,
            groups,
        } = parts;
        let (node_id, layout, budgets) = (node.config.node_id, node.get_layout(), node.get_budgets());
        let group_count = descriptor.group_count;
        let start_time = Instant::now();
        let shard_config = ShardConfig {
            node_id,
            run_id: node.environment.run_id,
            initial_uptime: start_time - node.start_time,
            worker: index,
            worker_count: layout.worker_count,
            shard_count: layout.shard_count,
            group_count,
            is_restored_cluster: descriptor.restore_source.is_some(),
            seed: shard_seed,
            epoch_gate: Some(node.epoch_gate.clone()),
            row_cache_bytes: budgets.row_cache_bytes,
            receipt_cache_bytes: budgets.receipt_cache_bytes,
            log_cache_bytes: budgets.log_bytes,
            unsaved_budget_bytes: budgets.unsaved_bytes,
            read_budget_bytes: budgets.stored_read_bytes,
            max_wal_batch_bytes: node.config.tuning.max_wal_batch_bytes.unwrap_or(MAX_WAL_BATCH_BYTES),
            max_raft_append_bytes: node.config.tuning.max_raft_append_bytes,
            expects_several_voters: descriptor.replica_count > 1,
            binary_id: node.config.tuning.binary_id,
            state_check_interval: node.config.tuning.state_check_interval.unwrap_or(STATE_CHECK_INTERVAL),
            faulty_stream_name: node.config.tuning.faulty_stream_name,
        };
        let mut shard = Shard::new(shard_config, groups, shared.wal.recovered_sequence, Duration::ZERO);
        shard.set_immediate_reader(shared.store.clone());
        shard.set_accepted_versions(node.versions.get_accepted_range());
        // With one replica, the check needs a coordinator to tell a discarded copy from a later directory.
        let metadata_group = map.get_metadata_group();
        shard.require_directory_check((descriptor.replica_count == 1).then_some(metadata_group));
        let has_clients = layout.get_client_workers().contains(&index.into());
        let router = RouterHandle::new(RouterConfig {
            node_id,
            worker: index,
            partitioning: descriptor.get_partitioning(),
            seed: router_seed,
            memory_budget_bytes: if has_clients { budgets.router_bytes } else { budgets.task_router_bytes },
        });
        let mut context = ShardContext::new(node_id, index, layout.shard_count, shard, router);
        for (group, _) in map.iter_groups() {
            context.set_placement(group, &map);
        }
        context.shard.set_zones(collect_zones(&map));
        context.set_member_states(&map);
        let wal = WorkerWal::new(shared.wal.clone(), index.into());
        let mut worker = Self {
            node,
            condition_source,
            shared,
            index,
            context,
            wal,
            pending_tasks: PendingTaskRunner::default(),
            feed_tasks: FeedTaskRunner::default(),
            start_time,
            is_superseded: false,
        };
        worker.update_condition();
        worker
    }

    /// Returns the router, through which this thread's clients reach all streams.
    pub fn get_router(&self) -> RouterHandle {
        self.context.router.clone()
    }

    /// Returns a view of the worker's WAL batches, for the thread that runs it.
    pub fn get_wal_progress(&self) -> WalProgress {
        self.wal.get_progress()
    }

    /// Runs one turn in each poll, and never completes. Other tasks of the thread run between turns.
    pub async fn run(mut self, sender: impl PeerSender) {
        let local = MessageDispatcher::new(self.node.workers.mailboxes.clone(), self.index);
        let mut outbox = WorkerOutbox {
            node_id: self.node.config.node_id,
            local,
            forwarding: Forwarding::new(
                self.node.config.node_id,
                self.node.environment.run_id,
                self.index,
                &self.node.workers.mailboxes,
                self.node.addresses.get_topology(),
            ),
            remote: RelayingSender::new(sender, &self.node, self.index),
        };
        let mut events = Vec::new();
        let mut last_turn_time = self.start_time.elapsed();
        let mut tick_timer = pin!(sleep_until(Instant::now()));
        self.context.router.set_waker(poll_fn(|task| Poll::Ready(task.waker().clone())).await);
        poll_fn(|task| {
            let first_event_time =
                self.node.workers.mailboxes.take_events(self.index, &mut events, task.waker());
            let turn_time = Instant::now();
            let now = turn_time - self.start_time;
            // This precedes the answers to the probes of that time, because the clients' sockets are still unread.
            let turn_interval = now.saturating_sub(std::mem::replace(&mut last_turn_time, now));
            if turn_interval >= MIN_UNNAMED_WAIT {
                let wait_start = self.context.router.record_pause(turn_interval, now);
                self.context.shard.set_unnamed_wait_start(wait_start);
            }
            // No request may be refused once a claim of the bucket has succeeded.
            if self.is_superseded {
                self.update_condition();
            }
            if let entry_count @ 1.. = events.iter().map(count_entries).sum() {
                self.shared.wal.received_entry_count.fetch_add(entry_count, Ordering::Relaxed);
            }
            self.wal.demand = match first_event_time.filter(|_| events.iter().any(is_raft_request)) {
                Some(time) => SyncDemand::Peer(time),
                None => SyncDemand::Local(self.node.workers.mailboxes.get_cycle_length()),
            };
            self.handle_events(&mut events, now, &mut outbox);
            while tick_timer.as_mut().poll(task).is_ready() {
                tick_timer.as_mut().reset(Instant::now() + TICK_INTERVAL);
                self.context.shard.update_loss_rates(|node| outbox.remote.get_loss_rate(node));
                self.context.shard.set_relayed_nodes(outbox.remote.iter_relayed_nodes());
                self.handle_tick(now);
                outbox.remote.handle_tick(now);
                outbox.forwarding.handle_tick(now, self.node.addresses.get_topology(), &outbox.remote);
            }
            self.pending_tasks.poll_releases(task);
            self.feed_tasks.poll_tasks(task);
            self.flush_output(now, &mut events, &mut outbox);
            self.node.workers.mailboxes.finish_turn(self.index, self.wal.get_oldest_request_time());
            let queue_delay = first_event_time.unwrap_or(turn_time).elapsed();
            self.context.shard.record_queue_delay(queue_delay);
            self.context.queue_delays.record_duration(queue_delay);
            if self.context.shard.has_pending_work() {
                task.waker().wake_by_ref();
            }
            Poll::Pending
        })
        .await
    }

    fn update_condition(&mut self) {
        let byte_change = self.context.shard.take_stream_byte_change();
        self.shared.checkpoints.pending_stream_bytes.fetch_add(byte_change, Ordering::Relaxed);
        let condition = self.condition_source.get_node_condition();
        self.is_superseded = condition.is_cluster_superseded;
        self.context.router.set_feed_limits(FeedLimits {
            is_version_current: self.node.versions.is_version_current(),
            cluster_version: self.node.versions.get_cluster_version(),
            max_retention_seconds: self.node.config.lifecycle.get_max_feed_retention_seconds(),
        });
        self.context.shard.set_condition(condition);
    }

    fn handle_tick(&mut self, now: Duration) {
        self.update_condition();
        self.condition_source.record_tail_count(self.index, self.context.router.get_open_tail_count());
        self.context.router.set_tail_policy(self.condition_source.get_tail_policy());
        // The router measures silence only from its own first request, which may come long after the failure.
        for node in self.context.shard.handle_tick(now, self.node.get_wall_time()) {
            self.context.router.handle_link_reset(node, now);
            for worker in self.node.get_layout().iter_dependent_workers(self.index.into()) {
                self.node.workers.mailboxes.push_event(worker, Event::PeerTimeout(node));
            }
        }
        self.context.router.set_wall_time(self.node.get_wall_time());
        self.context.shard.set_unnamed_wait_start(self.context.router.update_unnamed_waits(now));
        self.context.router.handle_tick(now);
        self.pending_tasks
            .handle_tick(now, &self.context.router, || self.context.shard.list_groups_with_pending_tasks());
        let (time, limits) = (self.node.get_wall_time(), self.context.router.get_feed_limits());
        self.feed_tasks.handle_tick(now, &self.context.router, |visit| {
            self.context.shard.visit_feed_tasks(time, limits.max_retention_seconds, visit)
        });
    }

    fn flush_output(
        &mut self,
        now: Duration,
        events: &mut Vec<Event>,
        outbox: &mut WorkerOutbox<impl PeerSender>,
    ) {
        // The router goes first, so that its requests to this shard join this turn's WAL batch.
        self.context.router.flush_output(outbox);
        self.handle_own_events(now, events, outbox);
        self.context.shard.flush_output(now, &mut self.wal, outbox);
        start_jobs(&self.node, &self.shared, self.index.into(), &mut self.context);
        self.handle_own_events(now, events, outbox);
        outbox.local.flush_batches();
        outbox.forwarding.flush_batches();
        outbox.remote.flush();
        self.context
            .shard
            .update_send_queues(|node| outbox.remote.get_queued_bytes(outbox.forwarding.get_next_hop(node)));
    }

    /// Delivers the messages between this worker's router and shard, without the mailbox.
    fn handle_own_events(
        &mut self,
        now: Duration,
        events: &mut Vec<Event>,
        outbox: &mut WorkerOutbox<impl PeerSender>,
    ) {
        outbox.local.take_own_events(events);
        self.handle_events(events, now, outbox);
    }

    fn handle_events(
        &mut self,
        events: &mut Vec<Event>,
        now: Duration,
        outbox: &mut WorkerOutbox<impl PeerSender>,
    ) {
        let mut events = events.drain(..);
        while !events.as_slice().is_empty() {
            self.prefetch_events(events.as_slice());
            events
                .by_ref()
                .take(PREFETCH_BATCH_LENGTH)
                .for_each(|event| self.handle_event(event, now, outbox));
        }
    }

    /// Prepares the CPU cache for the first batch of `events`, and starts loading the second batch itself.
    fn prefetch_events(&self, events: &[Event]) {
        let (batch, later_events) = events.split_at(events.len().min(PREFETCH_BATCH_LENGTH));
        let messages = batch.iter().filter_map(|event| match event {
            Event::Message(_, message) => Some(message),
            _ => None,
        });
        self.context.shard.prefetch_messages(messages.clone());
        later_events.iter().take(PREFETCH_BATCH_LENGTH).for_each(prefetch_value);
        self.context.router.prefetch_messages(messages);
    }

    fn handle_event(&mut self, event: Event, now: Duration, outbox: &mut WorkerOutbox<impl PeerSender>) {
        match event {
            Event::Message(source, message) => self.handle_message(source, message, now, outbox),
            Event::SendFailure(node) if outbox.remote.is_relayed(node) => {}
            Event::LinkReset(node) | Event::SendFailure(node) => {
                outbox.forwarding.handle_link_reset(node, &mut outbox.remote);
                self.context.shard.handle_link_reset(node, now);
                self.context.router.handle_link_reset(node, now);
                if self.index == SERVICE_WORKER {
                    self.shared.snapshots.handle_link_reset(node);
                    self.shared.active_runs.record_link_reset(node);
                }
            }
            Event::PeerTimeout(node) => self.context.router.handle_link_reset(node, now),
            Event::LinkBacklog { node, is_large_message } => {
                // A shard without groups has no timers, and would probe `node` for nothing.
                if self.node.get_layout().owns_groups(self.index.into()) {
                    self.context.shard.handle_link_backlog(node, is_large_message, now);
                }
                self.context.router.handle_link_backlog(node, now);
                outbox.remote.record_backlog(node);
            }
            Event::WalSynced(sequence) => {
                self.wal.handle_synced(sequence);
                self.context.shard.handle_wal_synced(sequence);
            }
            Event::Send(destination, message) => outbox.send(destination, message),
            Event::JobResult(result) => result.complete_job(&mut self.context, &self.shared.store),
            Event::Request(request) => {
                match &*request {
                    // The checkpoint's bytes move from the shard's count to the disk's.
                    WorkerRequest::FinishCheckpoint(_) => self.update_condition(),
                    WorkerRequest::SetMap { map, .. } => self.context.set_member_states(map),
                    _ => {}
                }
                request.execute_request(&mut self.context);
            }
        }
    }

    fn handle_message(
        &mut self,
        source: NodeId,
        message: Message,
        now: Duration,
        outbox: &mut WorkerOutbox<impl PeerSender>,
    ) {
        let ShardContext { shard, router, .. } = &mut self.context;
        match message {
            Message::Heartbeat(ref heartbeat) if self.index == SERVICE_WORKER => {
                self.shared.active_runs.record_heartbeat(source, heartbeat.run_id);
                shard.receive_message(source, message, now);
            }
            Message::Raft { .. }
            | Message::Request { .. }
            | Message::DelayedRequests { .. }
            | Message::DelayProbe(_)
            | Message::DelayProbeAnswer(_)
            | Message::StopNotice(_)
            | Message::AwaitedRetries(_)
            | Message::Unsubscribe { .. }
            | Message::Cancel(_)
            | Message::OfferWrite(_)
            | Message::Heartbeat(_) => {
                shard.receive_message(source, message, now);
            }
            Message::Reply { .. }
            | Message::Push { .. }
            | Message::SubscriptionsLost { .. }
            | Message::LeaderHint(_) => {
                router.receive_message(source, message, now);
            }
            Message::UnnamedWait(()) => shard.handle_unnamed_wait(source, now),
            Message::Ping { worker } => {
                shard.receive_message(source, message, now);
                outbox.send(source, Message::Pong { worker, run_id: self.node.environment.run_id });
            }
            Message::Pong { .. } => {
                shard.receive_message(source, message.clone(), now);
                router.receive_message(source, message, now);
            }
            Message::Relay { worker, payload } => outbox.remote.receive_payload(source, worker, &payload),
            Message::Forwarded(message) => {
                outbox.forwarding.receive_message(source, message, &mut outbox.remote)
            }
            Message::Snapshot(payload) => self.shared.snapshots.receive_message(source, payload),
            Message::Control(payload) => drop(self.shared.cluster_messages.try_send((source, payload))),
        }
    }
}
