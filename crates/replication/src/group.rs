//! One replica within a shard, and the state that all of a shard's replicas share.

use std::collections::VecDeque;
use std::time::Duration;

use rand::rngs::SmallRng;
use tailwater_raft::{DEFAULT_MAX_APPEND_BYTES, Environment, Replica, get_entry_bytes, is_voter};
use tailwater_streams::StateMachines;
use tailwater_types::{
    Entry, Fitness, GroupId, LatencyHistogram, LogIndex, Membership, Message, NodeId, RaftMessage, Reply,
    Term, WorkerIndex,
};

use crate::admission::Admission;
use crate::catch_up::{CatchUp, ReservationSlot};
use crate::checkpoint::Replacement;
use crate::disk_speed::DiskSpeed;
use crate::leader_clock::LeaderClock;
use crate::leadership::Timers;
use crate::parking::{ParkedWrites, ParkingBudget};
use crate::peer_speed::PeerSpeeds;
use crate::peers::PeerTable;
use crate::queries::PendingQuery;
use crate::reads::PendingRead;
use crate::repair::Repair;
use crate::subscriptions::{SubscriberCounts, Subscriptions};
use crate::target::Target;
use crate::wall_clocks::WallClocks;
use crate::writes::Proposal;
use crate::{Job, NodeCondition, ShardConfig, ShardStats};

/// The router that waits for a reply.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Requester {
    pub(crate) node: NodeId,
    pub(crate) worker: WorkerIndex,
    pub(crate) request_id: u64,
}

/// The part of a shard that its groups use while they handle an event.
pub(crate) struct Context {
    pub(crate) config: ShardConfig,
    pub(crate) condition: NodeCondition,
    pub(crate) disk: DiskSpeed,
    pub(crate) admission: Admission,
    /// From the proposal of a write to its application.
    pub(crate) commit_durations: LatencyHistogram,
    /// Whether a memory budget is exhausted, so that writes are refused.
    pub(crate) is_overloaded: bool,
    /// Whether the rest of the budget for unsaved changes is kept for small writes.
    pub(crate) defers_bulk_writes: bool,
    /// Whether the disk is so far behind that followers drop new entries. The backlog drains without
    /// further commits, so dropping entries cannot deadlock the group.
    pub(crate) is_backlogged: bool,
    /// Size of the entries that followers have accepted since the last flush, which checks the budgets.
    pub(crate) received_entry_bytes: usize,
    /// Whether committed entries wait until a checkpoint has freed memory. Applying an append to an
    /// idle stream takes several times the memory of its entry, so refusing new entries is no bound.
    pub(crate) is_apply_paused: bool,
    pub(crate) now: Duration,
    pub(crate) wall_clocks: WallClocks,
    pub(crate) random: SmallRng,
    pub(crate) peers: PeerTable,
    pub(crate) peer_speeds: PeerSpeeds,
    pub(crate) machines: StateMachines,
    pub(crate) subscriber_counts: SubscriberCounts,
    /// Raft messages, until the flush that records the state that they depend on.
    pub(crate) raft_messages: Vec<(GroupId, NodeId, RaftMessage)>,
    /// Messages that depend on no unsaved state.
    pub(crate) messages: Vec<(NodeId, Message)>,
    pub(crate) jobs: Vec<Job>,
    pub(crate) encode_buffer: Vec<u8>,
    pub(crate) is_checkpoint_requested: bool,
    pub(crate) stored_read_bytes: usize,
    pub(crate) reservation_slot: ReservationSlot,
    /// Link resets since the start, of all nodes.
    pub(crate) link_reset_count: u64,
    /// Leadership transfers toward the preferred leader that may still start in this tick.
    pub(crate) transfer_allowance: usize,
    pub(crate) parking_budget: ParkingBudget,
    pub(crate) stats: ShardStats,
}

impl Context {
    pub(crate) fn send_reply(&mut self, requester: Requester, reply: Reply) {
        let Requester { node, worker, request_id } = requester;
        self.messages.push((node, Message::Reply { worker, request_id, reply: Box::new(reply) }));
    }

    pub(crate) fn request_checkpoint(&mut self) {
        if !std::mem::replace(&mut self.is_checkpoint_requested, true) {
            self.jobs.push(Job::RequestCheckpoint);
        }
    }

    /// Requests a checkpoint that the replica on `node` waits for. It is urgent only for a voter.
    pub(crate) fn request_checkpoint_for(&mut self, node: NodeId, membership: &Membership) {
        if is_voter(membership, node) {
            self.request_checkpoint();
        } else {
            self.jobs.push(Job::RequestMoveCheckpoint);
        }
    }

    pub(crate) fn get_log_budget_bytes(&self) -> usize {
        self.condition.limit_budget(self.config.log_cache_bytes)
    }

    /// Returns false if this turn's earlier entries already exceed the budgets, as when a partition ends.
    pub(crate) fn admit_entries(&mut self, entries: &[Entry]) -> bool {
        if self.received_entry_bytes > self.config.log_cache_bytes + self.config.unsaved_budget_bytes {
            return false;
        }
        self.received_entry_bytes += entries.iter().map(get_entry_bytes).sum::<usize>();
        true
    }

    pub(crate) fn get_fitness(&self) -> Fitness {
        if self.disk.is_stalled() { Fitness::Unfit } else { self.condition.fitness }
    }

    /// Extends `timeout`, which covers WAL syncs on two nodes, while the disks of all nodes are slow.
    pub(crate) fn add_disk_delay(&self, timeout: Duration) -> Duration {
        timeout + 4 * self.disk.get_recent_delay().min(self.peers.get_min_disk_delay())
    }
}

/// The [`Environment`] of one call to one replica.
pub(crate) struct ReplicaEnvironment<'a> {
    group: GroupId,
    is_leader_alive: bool,
    context: &'a mut Context,
}

impl Environment for ReplicaEnvironment<'_> {
    fn send(&mut self, destination: NodeId, message: RaftMessage) {
        self.context.raft_messages.push((self.group, destination, message));
    }

    fn is_leader_alive(&self) -> bool {
        self.is_leader_alive
    }

    fn reserve_send_bytes(&mut self, node: NodeId, byte_count: usize, is_catch_up: bool) -> bool {
        self.context.peers.reserve_send_bytes(node, byte_count, is_catch_up)
    }

    fn get_max_append_bytes(&self) -> usize {
        self.context.config.max_raft_append_bytes.unwrap_or(DEFAULT_MAX_APPEND_BYTES)
    }
}

/// One replica, and the requests that wait for it.
pub(crate) struct Group {
    pub(crate) id: GroupId,
    pub(crate) replica: Replica,
    /// Invariant: `log.base.index <= applied_index <= commit_index`.
    pub(crate) applied_index: LogIndex,
    /// The commit index in the last append from a leader.
    pub(crate) leader_commit_index: LogIndex,
    /// The applied index in the last finished checkpoint.
    pub(crate) checkpointed_index: LogIndex,
    /// The applied index in the checkpoint before that, which a follower may still be fetching.
    pub(crate) previous_checkpointed_index: LogIndex,
    /// The shard's last WAL batch with a record of this group.
    pub(crate) wal_batch: u64,
    /// The term in which the requests and subscriptions below were accepted.
    pub(crate) led_term: Option<Term>,
    /// In ascending order of log index.
    pub(crate) proposals: VecDeque<Proposal>,
    /// The last entry whose rows were requested ahead of its application.
    pub(crate) prefetched_index: LogIndex,
    pub(crate) parked_writes: ParkedWrites,
    /// Size of `proposals`.
    pub(crate) pending_bytes: usize,
    pub(crate) reads: VecDeque<PendingRead>,
    pub(crate) queries: Vec<PendingQuery>,
    pub(crate) subscriptions: Subscriptions,
    pub(crate) timers: Timers,
    pub(crate) clock: LeaderClock,
    pub(crate) target: Target,
    /// The cost of all requests so far, in units of one small request.
    pub(crate) load_count: u64,
    /// While present, the replica is frozen until a checkpoint replaces its state on disk.
    pub(crate) replacement: Option<Box<Replacement>>,
    /// This log's share of the shard's log memory.
    pub(crate) accounted_log_bytes: usize,
    /// The membership entry that the shard's set of heartbeat peers reflects.
    pub(crate) accounted_membership_index: LogIndex,
    /// The source of the snapshot fetch in progress.
    pub(crate) snapshot_source: Option<NodeId>,
    pub(crate) catch_up: Option<Box<CatchUp>>,
    pub(crate) repair: Option<Box<Repair>>,
    /// Whether the group is in the shard's list for the next flush.
    pub(crate) is_ready: bool,
    /// Whether the leader's last append had entries. Its next heartbeat has none.
    pub(crate) is_receiving_entries: bool,
    /// Whether the next checkpoint must include the group.
    pub(crate) is_changed: bool,
    /// Stops this replica until a restart. Skipping the entry could diverge, and a panic would stop all groups.
    pub(crate) has_undecodable_entry: bool,
}

impl Group {
    pub(crate) fn new(id: GroupId, replica: Replica, now: Duration) -> Self {
        let applied_index = replica.get_commit_index();
        Self {
            id,
            replica,
            applied_index,
            leader_commit_index: LogIndex::ZERO,
            checkpointed_index: applied_index,
            previous_checkpointed_index: applied_index,
            wal_batch: 0,
            led_term: None,
            proposals: VecDeque::new(),
            prefetched_index: LogIndex::ZERO,
            parked_writes: ParkedWrites::default(),
            pending_bytes: 0,
            reads: VecDeque::new(),
            queries: Vec::new(),
            subscriptions: Subscriptions::default(),
            timers: Timers::new(now),
            clock: LeaderClock::default(),
            target: Target::default(),
            load_count: 0,
            replacement: None,
            accounted_log_bytes: 0,
            accounted_membership_index: LogIndex::ZERO,
            snapshot_source: None,
            catch_up: None,
            repair: None,
            is_ready: false,
            is_receiving_entries: false,
            is_changed: false,
            has_undecodable_entry: false,
        }
    }

    /// Calls the replica, then fails the waiting requests if the call ended its leadership.
    pub(crate) fn call_replica<T>(
        &mut self,
        context: &mut Context,
        call: impl FnOnce(&mut Replica, &mut ReplicaEnvironment<'_>) -> T,
    ) -> T {
        let is_leader_alive = self.is_leader_alive(context.now);
        let result =
            call(&mut self.replica, &mut ReplicaEnvironment { group: self.id, is_leader_alive, context });
        let led_term = self.replica.is_leader().then(|| self.replica.get_term());
        if led_term != self.led_term {
            if std::mem::replace(&mut self.led_term, led_term).is_some() {
                self.fail_writes(context);
                self.fail_reads(context);
                self.fail_queries(context);
                self.subscriptions.drop_all(self.id, context);
            }
            self.handle_role_change(context);
        }
        result
    }

    pub(crate) fn build_not_leader_reply(&self) -> Reply {
        let is_leader_known = !self.timers.is_leader_suspected && !self.replica.is_leader();
        Reply::NotLeader {
            leader: self
                .replica
                .get_transfer_target()
                .or(self.replica.get_leader().filter(|_| is_leader_known)),
            term: self.replica.get_term(),
            voters: self.get_voter_hint(),
        }
    }

    pub(crate) fn is_removed(&self) -> bool {
        self.replica.get_hard_state().removed_at.is_some()
    }
}
