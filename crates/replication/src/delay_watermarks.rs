//! How far each node has reported its delayed requests by name.
//!
//! A report can itself wait for seconds in a socket, so its absence does not prove that a stream is idle. A shard
//! therefore probes nodes: all while it has a short timer or applies retention, and otherwise those that show congestion. An answer follows
//! the node's earlier reports on their path, and advances its *watermark*, up to the oldest wait that the node cannot
//! name. No timer fires on the time after the watermark of a node that is congested, or whose answer is overdue. See
//! `journal/delay-watermarks.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use smallvec::SmallVec;
use tailwater_types::{ClusterVersion, DelayProbe, DelayProbeAnswer, Message, NodeId, RunId};

use crate::Shard;
use crate::group::Context;

const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(100);
/// All congested nodes together get one probe in this time, and so do all others. So the cost does not grow with the cluster.
const PROBE_SPACING: Duration = Duration::from_millis(5);
/// A later answer is overdue.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(200);
/// A router sends a report within this time after a request's arrival, or after a link reset that may have lost one.
const MAX_REPORT_WAIT: Duration = Duration::from_millis(600);
/// A congestion ends once the node has answered a probe from this long after its last sign.
const RECOVERY_DURATION: Duration = Duration::from_secs(5).saturating_add(MAX_REPORT_WAIT);
/// It also ends this long after that sign, when the node's routers have timed out the requests of that time. A node that
/// has answered no probe of this time counts as cut off, and holds no timer until it answers again.
pub(crate) const PROBING_TIMEOUT: Duration = Duration::from_secs(25);
/// The clients of an ended process get this long for their retries, from the first answer of the next one.
const RESTART_GRACE_PERIOD: Duration = Duration::from_secs(4);
/// If the first answer takes longer, it may come from a later run than the one that got the first probe.
const FIRST_ANSWER_TIMEOUT: Duration = Duration::from_secs(1);
/// Probes continue for this long after an expiry by retention, which exceeds the interval of the expiry job.
const RETENTION_PROBING_DURATION: Duration = Duration::from_mins(1);

/// The last answer of one worker.
#[derive(Debug, Clone, Copy)]
struct WorkerProgress {
    probe_time: Duration,
    unnamed_wait: Duration,
}

#[derive(Debug)]
struct ProbedNode {
    /// The last sign of a congestion that has not ended.
    congested_at: Option<Duration>,
    /// The run of the last answer.
    run_id: Option<RunId>,
    first_probe_at: Duration,
    /// The arrival of a new run's first answer. A crash loop, in which no answer counts, does not renew it.
    restarted_at: Option<Duration>,
    /// The arrival of the last answer, whether or not that has counted.
    last_answer_at: Duration,
    /// An answer to an earlier probe may follow lost reports or requests.
    min_probe_time: Duration,
    next_probe_at: Duration,
    /// Indexed by the node's worker. Never empty.
    workers: SmallVec<[WorkerProgress; 4]>,
}

impl ProbedNode {
    fn new(contact_time: Duration, now: Duration) -> Self {
        let progress = WorkerProgress { probe_time: contact_time, unnamed_wait: Duration::ZERO };
        Self {
            congested_at: None,
            run_id: None,
            first_probe_at: now,
            restarted_at: None,
            last_answer_at: now,
            min_probe_time: Duration::ZERO,
            next_probe_at: Duration::ZERO,
            workers: [progress].into_iter().collect(),
        }
    }

    /// Returns the time of the last probe that all workers have answered.
    fn get_answered_time(&self) -> Duration {
        self.workers.iter().map(|worker| worker.probe_time).min().unwrap_or_default()
    }

    /// Returns whether the node is congested or its answer is overdue, if it is probed once in `interval`.
    fn is_delayed(&self, interval: Duration, now: Duration) -> bool {
        self.congested_at.is_some() || now > self.get_answered_time() + interval + ANSWER_TIMEOUT
    }

    /// Returns the watermark, unless the node counts as cut off.
    fn find_watermark(&self, now: Duration) -> Option<Duration> {
        let compute_watermark = |worker: &WorkerProgress| {
            worker.probe_time.saturating_sub(MAX_REPORT_WAIT.max(worker.unnamed_wait))
        };
        let watermark = self.workers.iter().map(compute_watermark).min();
        // The hold for the previous run can end before the answers of a new one count.
        let restart_time = self.restarted_at.filter(|&time| now < time + PROBING_TIMEOUT);
        (watermark.filter(|_| now < self.get_answered_time() + PROBING_TIMEOUT))
            .or(restart_time.map(|time| time.saturating_sub(MAX_REPORT_WAIT)))
    }
}

#[derive(Debug, Default)]
struct StoppedRun {
    /// `None` stands for the unknown run of an inactive member.
    run_id: Option<RunId>,
    /// Until then, its clients retry the requests that the stop has dropped. Afterwards it holds no timer.
    hold_end: Duration,
}

impl StoppedRun {
    fn has_released_timers(&self, now: Duration) -> bool {
        now >= self.hold_end
    }
}

#[derive(Debug, Default)]
pub(crate) struct DelayWatermarks {
    nodes: BTreeMap<NodeId, ProbedNode>,
    /// The inactive or removed nodes that have announced their stop. A link reset proves no stop, because a firewall or a
    /// proxy also resets the links of a node that still has clients.
    stopped_runs: BTreeMap<NodeId, StoppedRun>,
    inactive_members: BTreeSet<NodeId>,
    /// At most the watermark of each node that holds the timers, and absent only if there is none.
    min_watermark: Option<Duration>,
    /// The interval between the probes of a node that is not congested.
    routine_interval: Duration,
    /// Present while all members are probed.
    routine_start: Option<Duration>,
    retention_probing_end: Duration,
    /// The start of the oldest wait that this worker's router cannot name.
    unnamed_wait_start: Option<Duration>,
}

fn compute_probe_interval(node_count: usize) -> Duration {
    MIN_PROBE_INTERVAL.max(PROBE_SPACING * node_count as u32)
}

impl DelayWatermarks {
    /// Returns how much of the time before `now` can have delayed requests whose names have not arrived.
    #[inline]
    pub(crate) fn measure_lag(&self, now: Duration) -> Duration {
        self.min_watermark.map_or(Duration::ZERO, |watermark| now.saturating_sub(watermark))
    }

    pub(crate) fn record_link_reset(&mut self, node: NodeId, now: Duration) {
        if let Some(state) = self.nodes.get_mut(&node) {
            state.min_probe_time = state.min_probe_time.max(now + MAX_REPORT_WAIT);
        }
    }

    /// Records a message from the run `run_id` of `node`.
    pub(crate) fn record_run(&mut self, node: NodeId, run_id: RunId) {
        if self.stopped_runs.get(&node).is_some_and(|run| run.run_id != Some(run_id)) {
            self.stopped_runs.remove(&node);
        }
    }

    fn lower_watermark(&mut self, watermark: Option<Duration>) {
        self.min_watermark = self.min_watermark.into_iter().chain(watermark).min();
    }

    fn record_congestion(&mut self, node: NodeId, now: Duration) {
        let state = self.nodes.entry(node).or_insert_with(|| ProbedNode::new(now, now));
        if state.congested_at.replace(now).is_none() {
            state.next_probe_at = now;
        }
        let watermark = state.find_watermark(now);
        self.lower_watermark(watermark);
    }
}

impl Context {
    /// A node of an earlier version would never answer.
    pub(crate) fn can_probe_nodes(&self) -> bool {
        self.proposals.accepted_versions.oldest >= ClusterVersion::RELEASE_0_4
    }

    /// Makes timers wait for the watermark of `node`, whose requests or messages wait.
    pub(crate) fn record_congestion(&mut self, node: NodeId) {
        if node != self.config.node_id && self.can_probe_nodes() {
            self.delay_watermarks.record_congestion(node, self.now);
        }
    }

    /// An active member still holds the timers, because its next run gets requests before it can report them.
    pub(crate) fn record_stop(&mut self, node: NodeId, run_id: RunId) {
        if self.delay_watermarks.inactive_members.contains(&node) || !self.health.is_member(node) {
            let run = StoppedRun { run_id: Some(run_id), hold_end: self.now + RESTART_GRACE_PERIOD };
            self.delay_watermarks.stopped_runs.insert(node, run);
        }
    }

    /// Starts or continues the probes of all members. Returns for how long a request may have waited without a report.
    pub(crate) fn request_watermarks(&mut self) -> Duration {
        if !self.can_probe_nodes() {
            return Duration::ZERO;
        }
        let (now, watermarks) = (self.now, &mut self.delay_watermarks);
        watermarks.retention_probing_end = now + RETENTION_PROBING_DURATION;
        let Some(start_time) = watermarks.routine_start else { return PROBING_TIMEOUT };
        let measure_wait = |state: &ProbedNode| {
            if state.get_answered_time() <= start_time && now < start_time + PROBING_TIMEOUT {
                return PROBING_TIMEOUT;
            }
            state.find_watermark(now).map_or(Duration::ZERO, |watermark| now.saturating_sub(watermark))
        };
        let is_released =
            |node| watermarks.stopped_runs.get(node).is_some_and(|run| run.has_released_timers(now));
        let nodes = watermarks.nodes.iter().filter(|(node, _)| !is_released(node));
        nodes.map(|(_, state)| measure_wait(state)).max().unwrap_or_default()
    }

    /// Adds the nodes that may get the renewal of a short timer, and removes those that need no further probe.
    fn update_probed_nodes(&mut self) {
        let (now, health, watermarks) = (self.now, &self.health, &mut self.delay_watermarks);
        // Another worker of this node can stall alone.
        let own_node = self.config.node_id;
        // A removed node forwards requests until it stops.
        let may_have_clients =
            |node| health.is_member(node) || health.get_silence(node, now) < PROBING_TIMEOUT;
        let is_routine =
            |node| watermarks.routine_start.is_some() && (node == own_node || may_have_clients(node));
        watermarks.nodes.retain(|&node, state| {
            let answered_time = state.get_answered_time();
            (state.congested_at)
                .take_if(|time| answered_time >= *time + RECOVERY_DURATION || now >= *time + PROBING_TIMEOUT);
            state.congested_at.is_some() || is_routine(node)
        });
        let nodes = health.iter_members().chain(health.iter_known_nodes()).chain([own_node]);
        for node in nodes.filter(|&node| is_routine(node)) {
            let silence = if node == own_node { Duration::ZERO } else { health.get_silence(node, now) };
            watermarks.nodes.entry(node).or_insert_with(|| {
                // An active member that this run has never heard may have been cut off just before it.
                if silence >= PROBING_TIMEOUT && watermarks.inactive_members.contains(&node) {
                    watermarks.stopped_runs.entry(node).or_default();
                }
                ProbedNode::new(now.saturating_sub(silence), now)
            });
        }
        watermarks.stopped_runs.retain(|&node, _| may_have_clients(node));
    }

    /// Runs in each tick.
    pub(crate) fn probe_nodes(&mut self) {
        let (now, watermarks) = (self.now, &mut self.delay_watermarks);
        let congested_count = watermarks.nodes.values().filter(|state| state.congested_at.is_some()).count();
        watermarks.routine_interval = compute_probe_interval(watermarks.nodes.len());
        watermarks.min_watermark = watermarks.routine_start.and(watermarks.unnamed_wait_start);
        let probe = DelayProbe {
            run_id: self.config.run_id,
            worker: self.config.worker,
            time_ms: now.as_millis() as u64,
        };
        for (&node, state) in &mut watermarks.nodes {
            if state.is_delayed(watermarks.routine_interval, now)
                && !watermarks.stopped_runs.get(&node).is_some_and(|run| run.has_released_timers(now))
            {
                let watermark = state.find_watermark(now);
                watermarks.min_watermark = watermarks.min_watermark.into_iter().chain(watermark).min();
            }
            if now >= state.next_probe_at {
                let interval = match state.congested_at {
                    Some(_) => compute_probe_interval(congested_count),
                    None => watermarks.routine_interval,
                };
                state.next_probe_at = now + interval - crate::TICK_INTERVAL / 2;
                self.output.send_message(node, Message::DelayProbe(probe));
            }
        }
    }

    pub(crate) fn answer_delay_probe(&mut self, sender: NodeId, probe: DelayProbe) {
        let (worker, worker_count) = (self.config.worker, self.config.worker_count as u8);
        let unnamed_wait =
            self.now.saturating_sub(self.delay_watermarks.unnamed_wait_start.unwrap_or(self.now));
        let unnamed_wait_ms = unnamed_wait.as_millis().try_into().unwrap_or(u32::MAX);
        let run_id = Some(self.config.run_id);
        let answer = DelayProbeAnswer { probe, worker, worker_count, unnamed_wait_ms, run_id };
        self.output.send_message(sender, Message::DelayProbeAnswer(answer));
    }

    pub(crate) fn receive_delay_probe_answer(&mut self, sender: NodeId, answer: DelayProbeAnswer) {
        answer.run_id.inspect(|&run_id| self.delay_watermarks.record_run(sender, run_id));
        let Some(state) = self.delay_watermarks.nodes.get_mut(&sender) else { return };
        let previous_answer_at = std::mem::replace(&mut state.last_answer_at, self.now);
        // An answer proves nothing about the requests that an earlier run held.
        let is_first_answer_late = self.now > state.first_probe_at + FIRST_ANSWER_TIMEOUT;
        if let Some(run_id) = answer.run_id
            && state.run_id.replace(run_id).map_or(is_first_answer_late, |previous_id| previous_id != run_id)
        {
            let is_crash_loop = state.restarted_at.is_some_and(|time| state.get_answered_time() < time)
                && self.now < previous_answer_at + PROBING_TIMEOUT;
            if !is_crash_loop {
                state.restarted_at = Some(self.now);
            }
            state.min_probe_time = self.now + RESTART_GRACE_PERIOD;
        }
        let probe_time = Duration::from_millis(answer.probe.time_ms);
        if answer.probe.run_id != self.config.run_id || probe_time < state.min_probe_time {
            return;
        }
        let initial_progress =
            WorkerProgress { probe_time: state.get_answered_time(), unnamed_wait: Duration::ZERO };
        state.workers.resize(answer.worker_count.into(), initial_progress);
        let progress = &mut state.workers[usize::from(answer.worker)];
        if probe_time >= progress.probe_time {
            let unnamed_wait = Duration::from_millis(answer.unnamed_wait_ms.into());
            *progress = WorkerProgress { probe_time, unnamed_wait };
        }
        if answer.unnamed_wait_ms > 0 {
            self.record_unnamed_wait(sender);
        }
    }

    /// Unlike a report by name, such a wait needs probes on this node too.
    fn record_unnamed_wait(&mut self, node: NodeId) {
        if self.delay_watermarks.routine_start.is_some() {
            self.delay_watermarks.record_congestion(node, self.now);
        }
    }
}

impl Shard {
    /// Runs with each heartbeat. A follower probes too, because it may be the next leader.
    pub(crate) fn plan_probes(&mut self) {
        let context = &mut self.context;
        let needs_probes = context.can_probe_nodes()
            && (context.now < context.delay_watermarks.retention_probing_end
                || self.groups.iter().any(|group| context.machines.get_header(group.id).has_short_timers()));
        let start_time = &mut context.delay_watermarks.routine_start;
        *start_time = needs_probes.then(|| start_time.unwrap_or(context.now));
        context.retention_holds.remove_ended_holds(context.now);
        context.update_probed_nodes();
    }

    /// Sets the members that are dead, drained or leaving, and so may be stopped for good.
    pub fn set_inactive_members(&mut self, nodes: impl Iterator<Item = NodeId>) {
        self.context.delay_watermarks.inactive_members = nodes.collect();
    }

    /// Sets when the oldest wait began that this worker's router cannot name. Call it in each tick, and after a pause.
    pub fn set_unnamed_wait_start(&mut self, start_time: Option<Duration>) {
        let watermarks = &mut self.context.delay_watermarks;
        watermarks.unnamed_wait_start = start_time;
        watermarks.lower_watermark(watermarks.routine_start.and(start_time));
    }

    /// Handles a [`Message::UnnamedWait`] from `node`.
    pub fn handle_unnamed_wait(&mut self, node: NodeId, now: Duration) {
        self.context.now = now;
        self.context.record_unnamed_wait(node);
    }
}
