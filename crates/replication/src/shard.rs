//! The shard: dispatches input to groups, and flushes their output in batches.

use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::SmallRng;
use tailwater_raft::{Replica, get_entry_bytes, is_voter, requires_saved_state};
use tailwater_streams::{MachineConfig, RowLoad, StateMachines, WARM_UP_BATCH_LENGTH};
use tailwater_types::{
    Bytes, GroupId, Message, NodeId, NodeList, Outbox, RaftBody, RaftMessage, Reply, Request, Term,
    Unavailability,
};

use crate::checkpoint::CheckpointProgress;
use crate::group::{Context, Group, Requester};
use crate::group_table::GroupTable;
use crate::liveness::Liveness;
use crate::log_cache::LogPressure;
use crate::row_loads::DeferredRowLoads;
use crate::wal::{AfterSync, WalWriter};
use crate::{Job, NodeCondition, RecoveredGroup, ShardConfig, WalSink};

/// A flush applies about this many entries, shared by its groups, so that a backlog cannot delay other work.
const APPLY_ENTRIES_PER_FLUSH: usize = 4096;
const MIN_APPLY_ENTRIES_PER_GROUP: usize = 8;
/// Writes wait while this much waits for a WAL sync.
const MAX_UNSYNCED_BYTES: usize = 24 << 20;
/// Writes wait while more rows than this are loading.
const MAX_PENDING_ROW_LOAD_COUNT: usize = 8192;
const MAX_SAMPLED_APPEND_BYTES: usize = 64 << 10;

/// Some of a node's replicas, with their state machines. See the crate documentation.
pub struct Shard {
    pub(crate) context: Context,
    pub(crate) groups: GroupTable,
    pub(crate) wal: WalWriter,
    pub(crate) checkpoint: CheckpointProgress,
    pub(crate) liveness: Liveness,
    pub(crate) deferred_row_loads: DeferredRowLoads,
    /// Memory of all logs.
    pub(crate) log_bytes: usize,
    /// The groups of the flush in progress; kept for its capacity.
    flushed_groups: Vec<GroupId>,
}

impl Context {
    /// Returns whether `group` lacks streams that a restore has yet to add.
    #[inline]
    pub(crate) fn is_restoring(&self, group: GroupId) -> bool {
        self.config.is_restored_cluster
            && group.0 < self.config.group_count
            && self.machines.get_header(group).restore.used_epoch_count.is_none()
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
            context: Context {
                condition: NodeCondition::default(),
                disk: Default::default(),
                admission: Default::default(),
                commit_durations: Default::default(),
                is_overloaded: false,
                defers_bulk_writes: false,
                is_backlogged: false,
                received_entry_bytes: 0,
                is_apply_paused: false,
                now,
                wall_clocks: Default::default(),
                random: SmallRng::seed_from_u64(config.seed),
                peers: Default::default(),
                peer_speeds: Default::default(),
                machines: StateMachines::new(MachineConfig { cache_budget_bytes: config.row_cache_bytes })
                    .with_group_count(config.group_count),
                subscriber_counts: Default::default(),
                raft_messages: Vec::new(),
                messages: Vec::new(),
                jobs: Vec::new(),
                encode_buffer: Vec::new(),
                is_checkpoint_requested: false,
                stored_read_bytes: 0,
                reservation_slot: Default::default(),
                link_reset_count: 0,
                transfer_allowance: 0,
                parking_budget: Default::default(),
                stats: Default::default(),
                config,
            },
            wal: WalWriter::new(wal_sequence),
            checkpoint: CheckpointProgress::default(),
            liveness: Liveness::new(now),
            deferred_row_loads: DeferredRowLoads::default(),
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
        group.replica.restore_commit_position(recovered.committed);
        group.is_changed = recovered.is_changed;
        group.target = self.liveness.pending_targets.remove(&group.id).unwrap_or_default();
        self.context.machines.open_group(group.id, recovered.header);
        self.groups.insert(group);
        self.liveness.are_peers_outdated = true;
    }

    /// Updates the state of the node around the shard.
    pub fn set_condition(&mut self, condition: NodeCondition) {
        self.context.condition = condition;
    }

    /// Handles a message from a worker of node `from`. Any message counts as a sign of life.
    pub fn receive_message(&mut self, from: NodeId, message: Message, now: Duration) {
        self.context.now = now;
        if from != self.context.config.node_id && self.context.peers.note_contact(from, now) {
            self.handle_node_recovery(from);
        }
        match message {
            Message::Raft { group, message } => self.receive_raft_message(from, group, message),
            Message::Request { group, worker, request_id, request } => {
                self.receive_request(group, Requester { node: from, worker, request_id }, *request);
            }
            Message::Unsubscribe { group, worker, stream_id } => {
                if let Some(group) = self.groups.get_mut(group) {
                    group.subscriptions.remove(group.id, stream_id, from, worker, &mut self.context);
                }
            }
            Message::Heartbeat(heartbeat) => self.receive_heartbeat(from, heartbeat),
            _ => {}
        }
    }

    fn receive_raft_message(&mut self, from: NodeId, id: GroupId, message: RaftMessage) {
        if self.groups.get_mut(id).is_none() {
            let config = &self.context.config;
            let is_owned = id.0 <= config.group_count && id.get_worker(config.worker_count) == config.worker;
            if !is_owned || !matches!(message.body, RaftBody::Append { .. } | RaftBody::VoteRequest { .. }) {
                return;
            }
            self.open_group(RecoveredGroup::create_empty(id));
        }
        if let Some(group) = self.groups.mark_ready(id).filter(|group| group.replacement.is_none()) {
            group.handle_raft_message(from, message, &mut self.context);
        }
    }

    fn receive_request(&mut self, id: GroupId, requester: Requester, request: Request) {
        let Some(group) = self.groups.mark_ready(id) else {
            let target = self.liveness.pending_targets.get(&id);
            let voters = target.map_or_else(NodeList::new, |target| target.voters.clone());
            let reply = Reply::NotLeader { leader: None, term: Term::ZERO, voters };
            return self.context.send_reply(requester, reply);
        };
        group.add_load(&request);
        match request {
            Request::Write(command) => self.admit_write(id, requester, command),
            // The other copy of the cluster may have acknowledged later appends.
            _ if self.context.condition.is_cluster_superseded => {
                self.context.send_reply(requester, Reply::Refused(Unavailability::ClusterSuperseded));
            }
            Request::Query(query) => group.handle_query(requester, query, &mut self.context),
            Request::Read(request) => group.handle_read(requester, request, &mut self.context),
        }
    }

    /// Reports that the node's WAL is durable through `sequence`.
    pub fn handle_wal_synced(&mut self, sequence: u64) {
        self.wal.handle_synced(sequence);
        self.wal.iter_saved_groups().for_each(|id| self.groups.prefetch_group(id));
        while let Some(action) = self.wal.pop_ready_action() {
            match action {
                AfterSync::Send { group, destination, message } => {
                    self.context.messages.push((destination, Message::Raft { group, message }));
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

    /// Completes a [`Job::LoadRows`].
    pub fn complete_row_loads(&mut self, rows: impl IntoIterator<Item = (RowLoad, Option<Bytes>)>) {
        for (load, value) in rows {
            self.liveness.row_loads.finish_load(self.context.now);
            self.groups.mark_ready(load.group);
            self.context.machines.complete_row_load(load, value);
        }
    }

    /// Submits the changes of all groups to the WAL, applies committed entries, and emits messages.
    pub fn flush_output(&mut self, now: Duration, wal: &mut impl WalSink, outbox: &mut impl Outbox) {
        self.context.now = now;
        self.release_waiting_writes();
        let mut ids =
            std::mem::replace(&mut self.groups.ready_groups, std::mem::take(&mut self.flushed_groups));
        ids.iter().for_each(|&id| self.replicate_group(id, wal));
        self.release_raft_messages(outbox);
        self.wal.submit(wal, now);
        let max_entry_count = MIN_APPLY_ENTRIES_PER_GROUP.max(APPLY_ENTRIES_PER_FLUSH / ids.len().max(1));
        for batch in ids.chunks(WARM_UP_BATCH_LENGTH) {
            self.warm_up_proposals(batch);
            batch.iter().for_each(|&id| self.advance_group(id, max_entry_count));
        }
        ids.clear();
        self.flushed_groups = ids;
        self.start_row_loads(now);
        self.context.messages.drain(..).for_each(|(destination, message)| outbox.send(destination, message));
        self.check_memory();
    }

    fn replicate_group(&mut self, id: GroupId, wal: &mut impl WalSink) {
        let context = &mut self.context;
        let group = self.groups.get_mut(id).expect("groups are never dropped");
        if group.replica.is_leader() {
            let is_held_back =
                group.call_replica(context, |replica, environment| replica.replicate_entries(environment));
            let is_lagging = |follower: tailwater_raft::FollowerStatus| {
                follower.match_index < group.replica.get_log().get_last().index
                    && context.peers.is_up(follower.node)
            };
            group.timers.is_catching_up = is_held_back && group.replica.iter_followers().any(is_lagging);
        }
        if let Some(unsaved) = group.replica.take_unsaved() {
            group.wal_batch = self.wal.record_changes(id, &group.replica, unsaved, wal, context.now);
            group.is_changed = true;
            if group.replica.is_leader() {
                self.wal.defer_action(AfterSync::ReportSaved {
                    group: id,
                    position: group.replica.get_log().get_last(),
                });
            }
        }
    }

    fn release_raft_messages(&mut self, outbox: &mut impl Outbox) {
        let mut raft_messages = std::mem::take(&mut self.context.raft_messages);
        for (id, destination, mut message) in raft_messages.drain(..) {
            if requires_saved_state(&message) || matches!(message.body, RaftBody::SnapshotRequired { .. }) {
                let group = self.groups.get_mut(id).expect("groups are never dropped");
                // A snapshot comes from the last checkpoint, so that must reach the log.
                if let RaftBody::SnapshotRequired { index } = &mut message.body {
                    let Some(offered_index) =
                        group.prepare_snapshot_offer(destination, *index, &mut self.context)
                    else {
                        continue;
                    };
                    *index = offered_index;
                }
                if !self.wal.is_durable(group.wal_batch) {
                    self.wal.defer_action(AfterSync::Send { group: id, destination, message });
                    continue;
                }
            } else {
                self.sample_append(id, destination, &message.body);
            }
            outbox.send(destination, Message::Raft { group: id, message });
        }
        self.context.raft_messages = raft_messages;
    }

    /// Only small, uncommitted entries to a voter show how fast its node is for live traffic.
    fn sample_append(&mut self, id: GroupId, destination: NodeId, body: &RaftBody) {
        if let RaftBody::Append { previous, entries, commit_index, .. } = body
            && !entries.is_empty()
            && previous.index >= *commit_index
        {
            let is_typical = || {
                let group = self.groups.get(id).expect("groups are never dropped");
                is_voter(group.replica.get_log().get_membership(), destination)
                    && entries.iter().map(get_entry_bytes).sum::<usize>() <= MAX_SAMPLED_APPEND_BYTES
            };
            let index = previous.index + entries.len() as u64;
            self.context.peer_speeds.note_append(destination, id, index, self.context.now, is_typical);
        }
    }

    /// Applies the entries that a follower has deferred. Otherwise a checkpoint would save them twice: with the
    /// Raft state now, and as fragments later. A group with input that awaits the flush is left as it is.
    pub(crate) fn apply_deferred_entries(&mut self, id: GroupId) {
        if let Some(group) =
            self.groups.get_mut(id).filter(|group| !group.is_ready && group.can_defer_apply())
        {
            group.is_receiving_entries = false;
            self.advance_group(id, APPLY_ENTRIES_PER_FLUSH);
        }
    }

    fn advance_group(&mut self, id: GroupId, max_entry_count: usize) {
        let context = &mut self.context;
        let group = self.groups.get_mut(id).expect("groups are never dropped");
        group.is_ready = false;
        let last_index = group.replica.get_log().get_last().index;
        let mut has_more_work = false;
        let has_spare_memory = self.log_bytes < context.config.log_cache_bytes / 4 && !context.is_overloaded;
        if group.replacement.is_none() && !(has_spare_memory && group.can_defer_apply()) {
            has_more_work = group.apply_entries(max_entry_count, context);
            group.serve_reads(context);
            group.serve_queries(context);
            group.compact_log(LogPressure::None, context);
        }
        group.account_log_bytes(&mut self.log_bytes);
        let log = group.replica.get_log();
        has_more_work |= log.get_last().index != last_index;
        if group.accounted_membership_index != log.get_membership_index() {
            group.accounted_membership_index = log.get_membership_index();
            self.liveness.are_peers_outdated = true;
        }
        let wakeup_time = group.get_wakeup_time(context.now);
        self.groups.set_wakeup_time(id, wakeup_time);
        if has_more_work {
            self.groups.mark_ready(id);
        }
    }

    fn check_memory(&mut self) {
        let Context { config, condition, .. } = &self.context;
        let log_budget_bytes = self.context.get_log_budget_bytes();
        let unsaved_budget_bytes = condition.limit_budget(config.unsaved_budget_bytes);
        // Entries that only a lagging follower needs must go before any write is refused.
        if self.log_bytes > log_budget_bytes && !self.context.is_overloaded {
            self.reduce_log_memory();
        }
        let context = &mut self.context;
        context.received_entry_bytes = 0;
        let unsaved_bytes = context.machines.get_unsaved_bytes();
        context.is_overloaded = unsaved_bytes > unsaved_budget_bytes
            || self.log_bytes > log_budget_bytes
            || self.wal.get_unsynced_bytes() > MAX_UNSYNCED_BYTES
            || self.liveness.row_loads.pending_count > MAX_PENDING_ROW_LOAD_COUNT;
        context.defers_bulk_writes = unsaved_bytes > unsaved_budget_bytes / 2;
        context.is_backlogged = unsaved_bytes > unsaved_budget_bytes / 4 * 5
            || self.wal.get_unsynced_bytes() > MAX_UNSYNCED_BYTES / 4 * 5;
        let is_apply_paused = unsaved_bytes > unsaved_budget_bytes / 2 * 3;
        if std::mem::replace(&mut context.is_apply_paused, is_apply_paused) && !is_apply_paused {
            self.groups.visit_all(|group| group.applied_index < group.replica.get_commit_index());
        }
        // Captured state counts as unsaved until its checkpoint finishes.
        if unsaved_bytes > unsaved_budget_bytes / 3 && !self.checkpoint.is_running() {
            context.request_checkpoint();
        }
    }

    /// Returns the times from the proposal of a write to its application.
    pub fn get_commit_durations(&self) -> tailwater_types::LatencyHistogram {
        self.context.commit_durations.clone()
    }

    /// Takes the jobs that the owner must start.
    pub fn take_jobs(&mut self) -> impl Iterator<Item = Job> {
        self.context.jobs.drain(..)
    }

    /// Returns whether another [`Shard::flush_output`] would make progress without new input.
    pub fn has_pending_work(&self) -> bool {
        !self.groups.ready_groups.is_empty()
            || !self.context.messages.is_empty()
            || self.context.admission.has_due_write(self.context.is_overloaded, self.context.now)
    }
}
