//! One replica within a shard, and the state that all of a shard's replicas share.
//!
//! Both are compositions. Most parts have private fields, which only the module that defines the part changes.
//! [`LeaderState`] is a composition itself, and every module adds to the counters in [`ShardStats`].

use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::SmallRng;
use tailwater_raft::{DEFAULT_MAX_APPEND_BYTES, Environment, HardState, Replica};
use tailwater_streams::{MachineConfig, StateMachines};
use tailwater_types::{Fitness, GroupId, NodeId, RaftMessage, Reply};

use crate::admission::Admission;
use crate::apply::ApplyProgress;
use crate::archive_lookups::ArchiveLookups;
use crate::catch_up::ReservationSlot;
use crate::catch_up_budget::{CatchUpBudget, LaggingWrites};
use crate::checkpoint::CheckpointState;
use crate::delay_watermarks::DelayWatermarks;
use crate::directory::DirectoryDependents;
use crate::follower::FollowerState;
use crate::health::FailureDetector;
use crate::leader_clock::PostponementBudget;
use crate::leader_state::LeaderState;
use crate::leadership::Timers;
use crate::log_cache::LogShare;
use crate::memory::MemoryPressure;
use crate::output::Output;
use crate::page_window::PageWindows;
use crate::parking::ParkingBudget;
use crate::proposals::ProposalContext;
use crate::queries::QueryLimits;
use crate::repair::Repair;
use crate::retention_holds::RetentionHolds;
use crate::retry_table::RetryTable;
use crate::shard::FlushState;
use crate::snapshot_fetch::SnapshotFetch;
use crate::state_check::StateCheck;
use crate::stored_requests::StoredRequests;
use crate::subscriptions::{PendingReports, SubscriberCounts, Subscriptions};
use crate::successor::TransferBudget;
use crate::target::Target;
use crate::wall_clocks::WallClocks;
use crate::write_grants::WriteGrants;
use crate::{NodeCondition, ShardConfig, ShardStats};

/// The part of a shard that its groups use while they handle an event.
pub(crate) struct Context {
    pub(crate) config: ShardConfig,
    pub(crate) condition: NodeCondition,
    pub(crate) now: Duration,
    /// Advances with each tick, but omits most of a pause of this worker.
    pub(crate) running_time: Duration,
    pub(crate) random: SmallRng,
    pub(crate) machines: StateMachines,
    pub(crate) health: FailureDetector,
    pub(crate) wall_clocks: WallClocks,
    pub(crate) admission: Admission,
    pub(crate) write_grants: WriteGrants,
    pub(crate) memory: MemoryPressure,
    pub(crate) proposals: ProposalContext,
    pub(crate) subscriber_counts: SubscriberCounts,
    pub(crate) pending_reports: PendingReports,
    pub(crate) reservation_slot: ReservationSlot,
    pub(crate) catch_up_budget: CatchUpBudget,
    pub(crate) transfer_budget: TransferBudget,
    pub(crate) parking_budget: ParkingBudget,
    pub(crate) postponement_budget: PostponementBudget,
    pub(crate) delay_watermarks: DelayWatermarks,
    pub(crate) retention_holds: RetentionHolds,
    pub(crate) retry_table: RetryTable,
    pub(crate) page_windows: PageWindows,
    pub(crate) query_limits: QueryLimits,
    pub(crate) stored_requests: StoredRequests,
    pub(crate) archive_lookups: ArchiveLookups,
    pub(crate) directory: DirectoryDependents,
    pub(crate) output: Output,
    pub(crate) stats: ShardStats,
}

impl Context {
    pub(crate) fn new(config: ShardConfig, now: Duration) -> Self {
        Self {
            condition: NodeCondition::default(),
            now,
            running_time: Duration::ZERO,
            random: SmallRng::seed_from_u64(config.seed),
            machines: StateMachines::new(MachineConfig { cache_budget_bytes: config.row_cache_bytes })
                .with_receipt_cache(config.receipt_cache_bytes)
                .with_group_count(config.group_count)
                .inject_apply_fault(config.faulty_stream_name),
            health: FailureDetector::default(),
            wall_clocks: WallClocks::default(),
            admission: Admission::default(),
            write_grants: WriteGrants::default(),
            memory: MemoryPressure::default(),
            proposals: ProposalContext::default(),
            subscriber_counts: SubscriberCounts::default(),
            pending_reports: PendingReports::default(),
            reservation_slot: ReservationSlot::default(),
            catch_up_budget: CatchUpBudget::default(),
            transfer_budget: TransferBudget::default(),
            parking_budget: ParkingBudget::default(),
            postponement_budget: PostponementBudget::default(),
            delay_watermarks: DelayWatermarks::default(),
            retention_holds: RetentionHolds::default(),
            retry_table: RetryTable::default(),
            page_windows: PageWindows::new(&config),
            query_limits: QueryLimits::new(&config),
            stored_requests: StoredRequests::default(),
            archive_lookups: ArchiveLookups::new(&config),
            directory: DirectoryDependents::default(),
            output: Output::default(),
            stats: ShardStats::default(),
            config,
        }
    }

    /// Returns whether `group` lacks streams that a restore has yet to add.
    #[inline]
    pub(crate) fn is_restoring(&self, group: GroupId) -> bool {
        self.config.is_restored_cluster
            && group.0 < self.config.group_count
            && self.machines.get_header(group).restore.used_epoch_count.is_none()
    }

    pub(crate) fn get_fitness(&self) -> Fitness {
        if self.health.is_disk_stalled() || self.health.is_hot_read_stalled() {
            Fitness::Unfit
        } else if self.health.depends_on_relays() {
            self.condition.fitness.min(Fitness::Degraded)
        } else {
            self.condition.fitness
        }
    }
}

/// The [`Environment`] of one call to one replica.
pub(crate) struct ReplicaEnvironment<'a> {
    group: GroupId,
    is_leader_alive: bool,
    has_known_leader: bool,
    context: &'a mut Context,
}

impl Environment for ReplicaEnvironment<'_> {
    fn send(&mut self, destination: NodeId, message: RaftMessage) {
        self.context.output.queue_raft_message(self.group, destination, message);
    }

    fn is_leader_alive(&self) -> bool {
        self.is_leader_alive
    }

    fn reserve_send_bytes(&mut self, node: NodeId, byte_count: usize, is_catch_up: bool) -> bool {
        self.context.health.is_up(node)
            && (!is_catch_up || self.context.catch_up_budget.reserve_bytes(node, byte_count))
    }

    fn reserve_burst_bytes(&mut self, node: NodeId, byte_count: usize) -> bool {
        self.context.health.is_up(node) && self.context.catch_up_budget.reserve_burst_bytes(byte_count)
    }

    fn is_disk_suspected(&self, hard_state: &HardState) -> bool {
        self.context.is_vote_suspected(self.group, hard_state)
    }

    fn has_known_leader(&self) -> bool {
        self.has_known_leader
    }

    fn expects_several_voters(&self) -> bool {
        self.context.config.expects_several_voters
    }

    fn get_max_append_bytes(&self) -> usize {
        self.context.config.max_raft_append_bytes.unwrap_or(DEFAULT_MAX_APPEND_BYTES)
    }
}

/// One replica, and the requests that wait for it.
pub(crate) struct Group {
    pub(crate) id: GroupId,
    pub(crate) replica: Replica,
    pub(crate) apply: ApplyProgress,
    pub(crate) checkpoint: CheckpointState,
    pub(crate) flush: FlushState,
    pub(crate) leader: LeaderState,
    pub(crate) follower: Option<Box<FollowerState>>,
    pub(crate) subscriptions: Subscriptions,
    pub(crate) timers: Timers,
    pub(crate) target: Target,
    pub(crate) log_share: LogShare,
    pub(crate) lagging_writes: Option<Box<LaggingWrites>>,
    pub(crate) snapshot_fetch: SnapshotFetch,
    pub(crate) repair: Option<Box<Repair>>,
    pub(crate) state_check: StateCheck,
    /// Whether the replica has led or followed in this run.
    has_known_leader: bool,
}

impl Group {
    pub(crate) fn new(id: GroupId, replica: Replica, now: Duration) -> Self {
        let applied_index = replica.get_commit_index();
        Self {
            id,
            replica,
            apply: ApplyProgress::new(applied_index),
            checkpoint: CheckpointState::new(applied_index),
            flush: FlushState::default(),
            leader: LeaderState::default(),
            follower: None,
            subscriptions: Subscriptions::default(),
            timers: Timers::new(now),
            target: Target::default(),
            log_share: LogShare::default(),
            lagging_writes: None,
            snapshot_fetch: SnapshotFetch::default(),
            repair: None,
            state_check: StateCheck::default(),
            has_known_leader: false,
        }
    }

    /// Calls the replica, then fails the waiting requests if the call ended its leadership.
    pub(crate) fn call_replica<T>(
        &mut self,
        context: &mut Context,
        call: impl FnOnce(&mut Replica, &mut ReplicaEnvironment<'_>) -> T,
    ) -> T {
        let is_leader_alive = self.is_leader_alive(context.now);
        self.has_known_leader |= self.replica.get_leader().is_some();
        let (group, has_known_leader) = (self.id, self.has_known_leader);
        let result = call(
            &mut self.replica,
            &mut ReplicaEnvironment { group, is_leader_alive, has_known_leader, context },
        );
        self.update_led_term(context);
        result
    }

    pub(crate) fn build_not_leader_reply(&self) -> Reply {
        let hint = self.find_leader_hint().filter(|_| !self.replica.is_leader());
        Reply::NotLeader {
            leader: self.replica.get_transfer_target().or(hint.map(|hint| hint.leader)),
            term: self.replica.get_term(),
            voters: self.get_voter_hint(),
        }
    }

    pub(crate) fn is_removed(&self) -> bool {
        self.replica.get_hard_state().removed_at.is_some()
    }
}
