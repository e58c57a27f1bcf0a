//! The shard: dispatches input to groups, and flushes their output in batches.

use std::time::Duration;

use rustc_hash::FxHashMap;
use tailwater_raft::{Replica, requires_saved_state};
use tailwater_streams::PREFETCH_BATCH_LENGTH;
use tailwater_types::{
    AttemptId, GroupId, LogIndex, Message, NodeId, NodeList, Outbox, RaftBody, RaftMessage, Reply, Request,
    RequestClass, RequestContext, Term, Unavailability,
};

use crate::checkpoint::CheckpointProgress;
use crate::group::{Context, Group};
use crate::group_table::GroupTable;
use crate::leader_change::HeldRequests;
use crate::log_cache::LogPressure;
use crate::output::Requester;
use crate::row_loads::RowLoads;
use crate::state_check::StateCheck;
use crate::target::Target;
use crate::wal::{AfterSync, WalWriter};
use crate::{Job, NodeCondition, RecoveredGroup, ShardConfig, WalSink};

/// A flush applies about this many entries, shared by its groups, so that a backlog cannot delay other work.
const APPLY_ENTRIES_PER_FLUSH: usize = 4096;
const MIN_APPLY_ENTRIES_PER_GROUP: usize = 8;

/// Some of a node's replicas, with their state machines. See the crate documentation.
pub struct Shard {
    pub(crate) context: Context,
    pub(crate) groups: GroupTable,
    pub(crate) wal: WalWriter,
    pub(crate) checkpoint: CheckpointProgress,
    pub(crate) row_loads: RowLoads,
    pub(crate) held_requests: HeldRequests,
    /// The targets of the groups without a local replica.
    pub(crate) pending_targets: FxHashMap<GroupId, Target>,
    pub(crate) last_tick_at: Duration,
    /// [`NodeCondition::oldest_hot_read_id`] in the last tick, and the first tick that has seen it.
    pub(crate) oldest_hot_read: Option<(u64, Duration)>,
    /// Memory of all logs.
    pub(crate) log_bytes: usize,
    /// The groups of the flush in progress; kept for its capacity.
    flushed_groups: Vec<GroupId>,
}

/// What a group's last flush has left.
#[derive(Debug, Default)]
pub(crate) struct FlushState {
    /// The shard's last WAL batch with a record of the group.
    wal_batch: u64,
    /// The membership entry that the shard's set of heartbeat peers reflects.
    membership_index: LogIndex,
    has_unsent_entries: bool,
    /// At least the size in the WAL of the entries that were proposed or received since their group was last recorded.
    unrecorded_bytes: usize,
}

impl FlushState {
    /// Returns whether the group's next WAL batch has space for another entry.
    #[inline]
    pub(crate) fn admits_entry(&self, config: &ShardConfig) -> bool {
        self.unrecorded_bytes <= config.get_group_entry_limit_bytes()
    }

    #[inline]
    pub(crate) fn charge_entry(&mut self, byte_count: usize) {
        self.unrecorded_bytes += byte_count;
    }

    /// Returns whether the send limit held entries back, so that each tick must try again.
    pub(crate) fn has_unsent_entries(&self) -> bool {
        self.has_unsent_entries
    }
}

impl Shard {
    /// Opens a shard. `wal_sequence` is the last WAL batch that recovery replayed, or zero.
    pub fn new(
        config: ShardConfig,
        recovered_groups: impl IntoIterator<Item = RecoveredGroup>,
        wal_sequence: u64,
        now: Duration,
    ) -> Self {
        let mut shard = Self {
            groups: GroupTable::new(&config),
            wal: WalWriter::new(wal_sequence, &config),
            context: Context::new(config, now),
            checkpoint: CheckpointProgress::default(),
            row_loads: RowLoads::default(),
            held_requests: HeldRequests::default(),
            pending_targets: FxHashMap::default(),
            last_tick_at: now,
            oldest_hot_read: None,
            log_bytes: 0,
            flushed_groups: Vec::new(),
        };
        recovered_groups.into_iter().for_each(|recovered| shard.open_group(recovered));
        shard
    }

    pub(crate) fn open_group(&mut self, recovered: RecoveredGroup) {
        let config = &self.context.config;
        let replica = Replica::open(config.node_id, config.run_id, recovered.state.replica);
        let mut group = Group::new(recovered.group, replica, self.context.now);
        group.state_check = StateCheck::new(recovered.state.divergence_index);
        group.replica.restore_commit_position(recovered.committed);
        if recovered.is_changed {
            group.checkpoint.mark_changed();
        }
        group.target = self.pending_targets.remove(&group.id).unwrap_or_default();
        self.context.machines.open_group(group.id, recovered.header);
        self.groups.insert(group);
        self.context.health.note_membership_change();
    }

    /// Updates the state of the node around the shard.
    pub fn set_condition(&mut self, condition: NodeCondition) {
        self.context.condition = condition;
    }

    /// Handles a message from a worker of node `from`. Any message counts as a sign of life.
    pub fn receive_message(&mut self, from: NodeId, message: Message, now: Duration) {
        self.context.now = now;
        if from != self.context.config.node_id && self.context.health.note_contact(from, now) {
            self.handle_node_recovery(from);
        }
        match message {
            Message::Raft { group, message } => self.receive_raft_message(from, group, message),
            Message::Request { group, worker, request_id, context, request } => {
                let is_low_rate = context.work_class == RequestClass::LowRateWrite;
                self.context.admission.count_low_rate_write(is_low_rate);
                self.receive_request(
                    group,
                    Requester { node: from, worker, request_id, is_low_rate },
                    *request,
                    context,
                );
            }
            Message::Unsubscribe { group, worker, stream_id, last_request_id } => {
                if let Some(group) = self.groups.mark_ready(group) {
                    group.subscriptions.remove(group.id, stream_id, from, worker, &mut self.context);
                    group.release_ttl_hold(stream_id, (from, worker), last_request_id, &mut self.context);
                }
            }
            Message::DelayedRequests { group, is_write, names } => {
                self.context.record_congestion(from);
                if let Some(group) = self.groups.mark_ready(group) {
                    group.record_delayed_requests(&names, is_write, &mut self.context);
                }
            }
            Message::AwaitedRetries(retries) => self.context.retry_table.add_retries(retries, now),
            Message::Cancel(AttemptId { worker, request_id, .. }) => {
                let requester = Requester { node: from, worker, request_id, is_low_rate: false };
                self.cancel_stored_request(requester);
                self.context.write_grants.end_grant(requester);
            }
            Message::DelayProbe(probe) => self.context.answer_delay_probe(from, probe),
            Message::DelayProbeAnswer(answer) => self.context.receive_delay_probe_answer(from, answer),
            Message::StopNotice(notice) => self.context.record_stop(from, notice.run_id),
            Message::OfferWrite(offer) => self.receive_offer(from, offer),
            Message::Heartbeat(heartbeat) => {
                self.context.delay_watermarks.record_run(from, heartbeat.run_id);
                self.receive_heartbeat(from, *heartbeat);
            }
            _ => {}
        }
    }

    fn receive_raft_message(&mut self, from: NodeId, id: GroupId, message: RaftMessage) {
        if self.groups.get_mut(id).is_none() {
            let config = &self.context.config;
            let is_owned = id.0 <= config.group_count && id.get_worker(config.shard_count) == config.worker;
            if !is_owned || !matches!(message.body, RaftBody::Append { .. } | RaftBody::VoteRequest { .. }) {
                return;
            }
            self.open_group(RecoveredGroup::create_empty(id));
        }
        if let Some(group) = self.groups.mark_ready(id).filter(|group| !group.is_frozen()) {
            let previous_hint = group.find_leader_hint();
            group.handle_raft_message(from, message, &mut self.context);
            if group.find_leader_hint() != previous_hint {
                group.send_leader_hint(self.context.config.node_id, &mut self.context);
            }
        }
    }

    fn receive_request(
        &mut self,
        id: GroupId,
        requester: Requester,
        request: Request,
        request_context: RequestContext,
    ) {
        self.context.write_grants.end_grant(requester);
        match self.groups.get(id) {
            None => self.context.send_reply(requester, self.build_not_leader_reply(id)),
            Some(group) if self.must_hold_request(group, &request) => {
                self.hold_request(id, requester, request, request_context)
            }
            Some(_) => self.execute_request(id, requester, request, request_context),
        }
    }

    #[inline]
    pub(crate) fn execute_request(
        &mut self,
        id: GroupId,
        requester: Requester,
        request: Request,
        request_context: RequestContext,
    ) {
        let group = self.groups.mark_ready(id).expect("groups are never dropped");
        let is_replica_read = matches!(request, Request::ReplicaRead(_));
        if !is_replica_read || group.replica.is_leader() {
            group.add_load(&request);
        }
        match request {
            _ if self.context.condition.awaits_permit || group.is_diverged() => {
                self.context.send_reply(requester, group.build_not_leader_reply());
            }
            Request::Write(command) if group.replica.is_leader() => self.admit_write(id, requester, command),
            // The other copy of the cluster may have acknowledged later appends. Outdated disks elect no leader.
            _ if self.context.condition.is_cluster_superseded => {
                self.context.send_reply(requester, Reply::Refused(Unavailability::ClusterSuperseded));
            }
            Request::Write(command) => self.admit_write(id, requester, command),
            Request::Query(query) => group.handle_query(requester, query, request_context, &mut self.context),
            Request::Read(request) | Request::ReplicaRead(request) => {
                self.context.admission.count_read(request.subscribes);
                group.handle_read(requester, request, is_replica_read, request_context, &mut self.context)
            }
        }
    }

    pub(crate) fn build_not_leader_reply(&self, id: GroupId) -> Reply {
        self.groups.get(id).map(Group::build_not_leader_reply).unwrap_or_else(|| {
            let target = self.pending_targets.get(&id);
            let voters = target.map_or_else(NodeList::new, |target| target.get_voters().clone());
            Reply::NotLeader { leader: None, term: Term::ZERO, voters }
        })
    }

    /// Reports that the node's WAL is durable through `sequence`.
    pub fn handle_wal_synced(&mut self, sequence: u64) {
        self.wal.handle_synced(sequence);
        self.wal.iter_saved_groups().for_each(|id| self.groups.prefetch_group(id));
        while let Some(action) = self.wal.pop_ready_action() {
            match action {
                AfterSync::Send { group, destination, message } => {
                    self.context.output.send_message(destination, Message::Raft { group, message });
                }
                AfterSync::ReportSaved { group, position } => {
                    if let Some(group) = self.groups.mark_ready(group) {
                        let context = &mut self.context;
                        group.call_replica(context, |replica, environment| {
                            replica.handle_saved(position, environment)
                        });
                    }
                }
            }
        }
    }

    /// Submits the changes of all groups to the WAL, applies committed entries, and emits messages.
    pub fn flush_output(&mut self, now: Duration, wal: &mut impl WalSink, outbox: &mut impl Outbox) {
        self.context.now = now;
        self.release_held_requests();
        self.release_waiting_writes();
        let mut ids = self.groups.take_ready_groups(std::mem::take(&mut self.flushed_groups));
        for (index, &id) in ids.iter().enumerate() {
            self.prefetch_later_group(&ids, index);
            self.prefetch_later_entries(&ids, index);
            self.record_group(id, wal);
        }
        // These go before the appends, which a replica produces last.
        self.release_raft_messages(outbox);
        self.wal.submit(wal, now);
        let max_entry_count = MIN_APPLY_ENTRIES_PER_GROUP.max(APPLY_ENTRIES_PER_FLUSH / ids.len().max(1));
        for (batch, first_index) in
            ids.chunks(PREFETCH_BATCH_LENGTH).zip((0..).step_by(PREFETCH_BATCH_LENGTH))
        {
            for (&id, index) in batch.iter().zip(first_index..) {
                self.prefetch_later_group(&ids, index);
                self.replicate_group(id, outbox);
            }
            self.release_raft_messages(outbox);
            self.prefetch_proposals(batch);
            batch.iter().for_each(|&id| self.advance_group(id, max_entry_count));
        }
        ids.clear();
        self.flushed_groups = ids;
        self.start_row_loads(now);
        self.context.output.flush_messages(outbox);
        self.check_memory();
        self.answer_offers();
    }

    fn record_group(&mut self, id: GroupId, wal: &mut impl WalSink) {
        let group = self.groups.get_mut(id).expect("groups are never dropped");
        group.flush.unrecorded_bytes = 0;
        if let Some(unsaved) = group.replica.take_unsaved() {
            group.flush.wal_batch =
                self.wal.record_changes(id, &group.replica, unsaved, wal, self.context.now);
            group.checkpoint.mark_changed();
            if group.replica.is_leader() {
                self.wal.defer_action(AfterSync::ReportSaved {
                    group: id,
                    position: group.replica.get_log().get_last(),
                });
            }
        }
    }

    fn replicate_group(&mut self, id: GroupId, outbox: &mut impl Outbox) {
        let context = &mut self.context;
        let group = self.groups.get_mut(id).expect("groups are never dropped");
        group.refund_new_entries(context);
        group.send_read_index_request(context);
        group.flush.has_unsent_entries = group.replica.is_leader() && {
            let is_held_back = group.send_appends(context, outbox);
            let is_lagging = |follower: tailwater_raft::FollowerStatus| {
                follower.match_index < group.replica.get_log().get_last().index
                    && context.health.is_up(follower.node)
            };
            is_held_back && group.replica.iter_followers().any(is_lagging)
        };
    }

    fn release_raft_messages(&mut self, outbox: &mut impl Outbox) {
        self.context.drain_raft_messages(|context, id, destination, mut message| {
            if requires_saved_state(&message) || matches!(message.body, RaftBody::SnapshotRequired { .. }) {
                let group = self.groups.get_mut(id).expect("groups are never dropped");
                // A snapshot comes from the last checkpoint, so that must reach the log.
                if let RaftBody::SnapshotRequired { index } = &mut message.body {
                    let Some(offered_index) = group.prepare_snapshot_offer(destination, *index, context)
                    else {
                        return;
                    };
                    *index = offered_index;
                }
                if !self.wal.is_durable(group.flush.wal_batch) {
                    self.wal.defer_action(AfterSync::Send { group: id, destination, message });
                    return;
                }
            }
            outbox.send(destination, Message::Raft { group: id, message });
        });
    }

    /// Applies the entries that a follower has deferred. Otherwise a checkpoint would save them twice: with the
    /// Raft state now, and as fragments later. A group with input that awaits the flush is left as it is.
    pub(crate) fn apply_deferred_entries(&mut self, id: GroupId) {
        if !self.groups.is_ready(id)
            && let Some(group) = self.groups.get_mut(id).filter(|group| group.can_defer_apply())
        {
            group.apply.end_deferral();
            self.advance_group(id, APPLY_ENTRIES_PER_FLUSH);
        }
    }

    fn advance_group(&mut self, id: GroupId, max_entry_count: usize) {
        let context = &mut self.context;
        let group = self.groups.get_mut(id).expect("groups are never dropped");
        let last_index = group.replica.get_log().get_last().index;
        let mut has_more_work = false;
        let has_spare_memory =
            self.log_bytes < context.config.log_cache_bytes / 4 && !context.memory.is_overloaded();
        let defers_apply = has_spare_memory && group.can_defer_apply();
        if !group.is_frozen() && !defers_apply {
            has_more_work = group.apply_entries(max_entry_count, context);
            group.drain_backlog(context);
            group.serve_reads(context);
            group.serve_queries(context);
            group.compact_log(LogPressure::None, context);
        }
        group.serve_follower(context);
        has_more_work |= group.is_read_index_request_due(context.now);
        group.account_log_bytes(&mut self.log_bytes);
        let log = group.replica.get_log();
        has_more_work |= log.get_last().index != last_index;
        if group.flush.membership_index != log.get_membership_index() {
            group.flush.membership_index = log.get_membership_index();
            context.health.note_membership_change();
        }
        let wakeup_time = group.get_wakeup_time(context.now);
        self.groups.finish_flush(id, wakeup_time);
        if has_more_work {
            self.groups.mark_ready(id);
        }
    }

    /// Takes the jobs that the owner must start.
    pub fn take_jobs(&mut self) -> impl Iterator<Item = Job> {
        self.context.output.take_jobs()
    }

    /// Returns whether another [`Shard::flush_output`] would make progress without new input.
    pub fn has_pending_work(&self) -> bool {
        self.groups.has_ready_groups()
            || self.context.output.has_messages()
            || self.context.admission.has_due_write(self.context.memory.is_overloaded(), self.context.now)
    }
}
