//! Decides the next version of the map from the nodes' reports.

use std::collections::BTreeMap;
use std::time::Duration;

use tailwater_types::{ClusterSetting, GroupId, NodeId, NodeList, SettingValues};

use crate::capacity::ReplicaCapacities;
use crate::goal::compute_goal_within;
use crate::leaders::LeaderBalancer;
use crate::move_timeouts::MoveTimeouts;
use crate::moves::{MoveLimits, list_pending_groups, reconcile_groups, start_moves};
use crate::observations::Observations;
use crate::progress::{Progress, RemainingSeconds};
use crate::{
    ClusterLayout, ClusterMap, MapChanges, MapVersion, Member, MemberChange, MemberChangeError, MemberState,
    NodeReport, PlannerTimers,
};

/// More than one node in this many being down is a mass outage.
const MASS_OUTAGE_DIVISOR: usize = 5;
/// A mass outage multiplies the repair timeout by this, because it is most likely a partition.
const MASS_OUTAGE_TIMEOUT_FACTOR: u32 = 12;
/// A dead node is active again once it has been up for the repair timeout divided by this.
const REVIVAL_DIVISOR: u32 = 10;
/// Triples wait for a departed node's return or replacement for the repair timeout multiplied by this.
const REGROUP_TIMEOUT_FACTOR: u32 = 12;
/// Rebalancing waits this long after a node joins, leaves, fails or returns, so that nodes which
/// start together get their replicas in one step.
const SETTLE_DELAY: Duration = Duration::from_secs(2);
/// While disk space limits the placement and nothing moves, the goal is computed again this often.
const CAPACITY_CHECK_INTERVAL: Duration = Duration::from_secs(10);
const LEADER_BALANCE_INTERVAL: Duration = Duration::from_secs(2);

/// Settings of a [`Planner`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct PlannerConfig {
    /// How long a node is silent before its replicas are rebuilt elsewhere.
    pub repair_timeout: Duration,
    /// Most moves in which one node sends or receives a replica. Repairs may use twice as many.
    pub move_concurrency: usize,
    /// How long the first attempt of a move may take before it is cancelled.
    pub move_timeout: Duration,
    /// Whether preferred leaders follow the measured load.
    pub balances_leaders: bool,
}

impl Default for PlannerConfig {
    fn default() -> Self {
        Self {
            repair_timeout: Duration::from_secs(300),
            move_concurrency: 32,
            move_timeout: Duration::from_secs(300),
            balances_leaders: true,
        }
    }
}

impl PlannerConfig {
    fn apply_overrides(self, settings: &SettingValues) -> Self {
        let find_duration = |setting: ClusterSetting| setting.find_value(settings).map(Duration::from_millis);
        let move_concurrency = ClusterSetting::MoveConcurrency.find_value(settings);
        Self {
            repair_timeout: find_duration(ClusterSetting::RepairTimeout).unwrap_or(self.repair_timeout),
            move_concurrency: move_concurrency.map_or(self.move_concurrency, |count| count as usize),
            move_timeout: find_duration(ClusterSetting::MoveTimeout).unwrap_or(self.move_timeout),
            ..self
        }
    }
}

/// The placement that the moves lead to.
#[derive(Debug, Default)]
struct Goal {
    /// The version of each member, and whether it may receive replicas. The goal is valid while they stay the same.
    inputs: Vec<(u64, bool)>,
    /// It is also valid only for this layout and latest recent departure.
    layout: (ClusterLayout, Option<MapVersion>),
    inputs_changed_at: Duration,
    /// Empty until computed.
    voters: Vec<NodeList>,
    /// Whether disk space may have influenced `voters`.
    is_limited_by_space: bool,
    next_capacity_check_at: Duration,
    /// Whether it is computed again once it is reached. Triples derive from the placement, and may then improve.
    needs_confirmation: bool,
}

/// The wait of the triples for the latest recent departure.
#[derive(Debug, Clone, Copy)]
struct DepartureWait {
    version: MapVersion,
    /// When this planner first knew of it.
    start_time: Duration,
    /// How long earlier planners have waited.
    inherited_duration: Duration,
}

impl DepartureWait {
    fn get_duration(self, now: Duration) -> Duration {
        self.inherited_duration.saturating_add(now - self.start_time)
    }
}

/// The decisions of one leader of the metadata group. Its state is only a cache of reports, and [`PlannerTimers`].
#[derive(Debug, Default)]
pub struct Planner {
    own_config: PlannerConfig,
    /// With the overrides of the latest map.
    config: PlannerConfig,
    observations: Observations,
    goal: Goal,
    move_timeouts: MoveTimeouts,
    balancer: LeaderBalancer,
    next_balance_at: Duration,
    pending_group_count: Option<usize>,
    progress: Progress,
    departure_wait: Option<DepartureWait>,
}

impl Planner {
    /// Creates a planner that has heard from no node.
    pub fn new(config: PlannerConfig, map: &ClusterMap, now: Duration) -> Self {
        let mut planner =
            Self { own_config: config, config: config.apply_overrides(&map.settings), ..Self::default() };
        planner.observations.synchronize_with_map(map, now);
        planner
    }

    /// Like [`Self::new`], but continues the timeouts of the previous planner, which has just returned `timers`.
    pub fn resume_timers(
        config: PlannerConfig,
        map: &ClusterMap,
        timers: &PlannerTimers,
        now: Duration,
    ) -> Self {
        let mut planner = Self::new(config, map, now);
        planner.observations.inherit_silences(&timers.silences);
        planner.departure_wait = (timers.departure_wait.filter(|(version, _)| *version <= map.version)).map(
            |(version, inherited_duration)| DepartureWait { version, start_time: now, inherited_duration },
        );
        planner
    }

    /// Returns the input of the next planner's [`Self::resume_timers`].
    pub fn collect_timers(&self, map: &ClusterMap, now: Duration) -> PlannerTimers {
        PlannerTimers {
            silences: self.observations.collect_silences(map),
            departure_wait: self.departure_wait.map(|wait| (wait.version, wait.get_duration(now))),
        }
    }

    /// Records the report of `node`.
    pub fn add_report(&mut self, node: NodeId, report: NodeReport, now: Duration) {
        self.observations.add_report(node, report, now, self.config.repair_timeout / REVIVAL_DIVISOR);
    }

    /// Returns the current report of each node that has one.
    pub fn collect_reports(&self, map: &ClusterMap) -> BTreeMap<NodeId, NodeReport> {
        let find_report = |(node, _)| Some((node, self.observations.find_report(node)?.clone()));
        let mut reports: BTreeMap<_, _> = map.iter_members().filter_map(find_report).collect();
        for observation in map.iter_groups().filter_map(|(group, _)| self.observations.find_group(group)) {
            if let Some(report) = reports.get_mut(&observation.leader) {
                report.groups.push(observation.report.clone());
            }
        }
        reports
    }

    /// Returns how many groups wait for a move, or `None` while that is not known.
    pub fn get_pending_group_count(&self) -> Option<usize> {
        self.pending_group_count
    }

    /// Returns how many groups of `map` are moving or wait for a move, or `None` while that is not known.
    pub fn count_unsettled_groups(&self, map: &ClusterMap) -> Option<usize> {
        Some(self.pending_group_count? + map.groups.iter().filter(|placement| placement.is_moving()).count())
    }

    /// Extrapolates the progress that this planner has seen. The moves of `map` may have ended since its last sample.
    pub fn estimate_remaining_seconds(&self, map: &ClusterMap) -> RemainingSeconds {
        let estimate = self.progress.estimate_remaining_seconds();
        let moves = estimate.moves.filter(|_| self.count_unsettled_groups(map) != Some(0));
        RemainingSeconds { moves, ..estimate }
    }

    /// Returns the changes toward the next version of `map`, and the result of each of `requests`.
    /// The results hold once the changes are committed. The caller may also discard the changes.
    pub fn plan_changes(
        &mut self,
        map: &ClusterMap,
        requests: &[MemberChange],
        now: Duration,
    ) -> (MapChanges, Vec<Result<(), MemberChangeError>>) {
        self.config = self.own_config.apply_overrides(&map.settings);
        self.observations.synchronize_with_map(map, now);
        self.move_timeouts.synchronize_with_map(map, self.config.move_timeout, now);
        self.progress.sample_work(map, &self.observations, self.count_unsettled_groups(map), now);
        let mut changes = map.begin_changes();
        self.update_members(map, &mut changes);
        self.expire_departures(map, now, &mut changes);
        let results = requests.iter().map(|request| map.plan_member_change(request, &mut changes)).collect();
        if reconcile_groups(map, &self.observations, &mut self.move_timeouts, &mut changes) {
            self.goal.voters.clear();
            self.pending_group_count = None;
        } else if changes.members.is_empty() && changes.settings.is_none() {
            self.plan_moves(map, now, &mut changes);
        } else {
            self.pending_group_count = None;
        }
        if self.config.balances_leaders && now >= self.next_balance_at {
            self.next_balance_at = now + LEADER_BALANCE_INTERVAL;
            self.balancer.plan_transfers(map, &self.observations, now, &mut changes);
        }
        (changes, results)
    }

    fn update_members(&self, map: &ClusterMap, changes: &mut MapChanges) {
        let factor = if self.is_mass_outage(map) { MASS_OUTAGE_TIMEOUT_FACTOR } else { 1 };
        let PlannerConfig { repair_timeout, .. } = self.config;
        let mut used_nodes = None;
        for (node, member) in map.iter_members() {
            let (uptime, downtime) =
                (self.observations.get_uptime(node), self.observations.get_downtime(node));
            let crash_loop_duration = self.observations.get_crash_loop_duration(node);
            let state = match member.state {
                MemberState::Active
                    if downtime.max(Some(crash_loop_duration))
                        > Some(repair_timeout.saturating_mul(factor)) =>
                {
                    MemberState::Dead
                }
                MemberState::Dead
                    if uptime > Some(repair_timeout / REVIVAL_DIVISOR) && crash_loop_duration.is_zero() =>
                {
                    MemberState::Active
                }
                MemberState::Removing
                    if !used_nodes.get_or_insert_with(|| map.list_used_nodes()).contains(&node) =>
                {
                    MemberState::Removed
                }
                state => state,
            };
            let report = self.observations.find_report(node);
            let (zone, address) =
                report.map_or((&member.zone, &member.address), |report| (&report.zone, &report.address));
            if (state, zone, address) != (member.state, &member.zone, &member.address) {
                changes.set_member(
                    node,
                    Member { zone: zone.clone(), address: address.clone(), state, ..*member },
                );
            }
        }
    }

    /// Lets the remaining nodes form new triples once no member has left for a long time.
    fn expire_departures(&mut self, map: &ClusterMap, now: Duration, changes: &mut MapChanges) {
        let Some(version) = map.iter_recent_departures().max() else { return };
        self.departure_wait.take_if(|wait| wait.version < version);
        let new_wait = DepartureWait { version, start_time: now, inherited_duration: Duration::ZERO };
        if self.departure_wait.get_or_insert(new_wait).get_duration(now)
            > self.config.repair_timeout.saturating_mul(REGROUP_TIMEOUT_FACTOR)
        {
            map.plan_triples(changes);
        }
    }

    /// Returns whether many active nodes, or all of one zone's, are down.
    fn is_mass_outage(&self, map: &ClusterMap) -> bool {
        let mut zones = BTreeMap::<&str, (usize, usize)>::new();
        for (node, member) in map.iter_members().filter(|(_, member)| member.state == MemberState::Active) {
            let (node_count, down_count) = zones.entry(&member.zone).or_default();
            *node_count += 1;
            *down_count += usize::from(self.observations.is_down(node));
        }
        let node_count: usize = zones.values().map(|(node_count, _)| node_count).sum();
        let down_count: usize = zones.values().map(|(_, down_count)| down_count).sum();
        down_count > (node_count / MASS_OUTAGE_DIVISOR).max(1)
            || zones.values().any(|&(node_count, down_count)| down_count > 1 && down_count == node_count)
    }

    fn plan_moves(&mut self, map: &ClusterMap, now: Duration, changes: &mut MapChanges) {
        let (observations, goal) = (&self.observations, &mut self.goal);
        let is_unknown = |node| !observations.is_up(node) && !observations.is_down(node);
        if map.iter_members().any(|(node, member)| member.state == MemberState::Active && is_unknown(node)) {
            self.pending_group_count = None;
            return;
        }
        let is_usable = |node| observations.is_up(node) && !self.move_timeouts.is_node_excluded(node);
        let inputs: Vec<_> =
            map.iter_members().map(|(node, member)| (member.version, is_usable(node))).collect();
        let layout = (map.get_layout(), map.iter_recent_departures().max());
        if inputs != goal.inputs || layout != goal.layout {
            *goal = Goal { inputs, layout, inputs_changed_at: now, ..Goal::default() };
        }
        let estimate_capacities = || ReplicaCapacities::estimate_from_reports(map, observations);
        // A move in progress distorts the mean size of a replica.
        let is_idle = map.groups.iter().all(|placement| !placement.is_moving());
        if is_idle && self.pending_group_count == Some(0) && std::mem::take(&mut goal.needs_confirmation) {
            goal.voters.clear();
        }
        if is_idle && now >= goal.next_capacity_check_at {
            goal.next_capacity_check_at = now + CAPACITY_CHECK_INTERVAL;
            if goal.is_limited_by_space || estimate_capacities().limits_placement(&goal.voters) {
                goal.voters.clear();
            }
        }
        if goal.voters.is_empty() {
            let capacities = estimate_capacities();
            goal.voters = compute_goal_within(&capacities, map, is_usable);
            goal.is_limited_by_space = capacities.limits_placement(&goal.voters);
        } else if self.pending_group_count == Some(0) {
            return;
        }
        let mut pending_groups: Vec<GroupId> = list_pending_groups(map, &goal.voters);
        self.pending_group_count = Some(pending_groups.len());
        goal.needs_confirmation |= !pending_groups.is_empty() && map.get_layout() == ClusterLayout::Triples;
        pending_groups.sort_by_key(|&group| self.move_timeouts.get_timeout_count(group));
        let limits = MoveLimits {
            concurrency: self.config.move_concurrency,
            allows_rebalancing: now >= goal.inputs_changed_at + SETTLE_DELAY,
        };
        start_moves(map, observations, (&goal.voters, &pending_groups), &limits, changes);
    }
}
