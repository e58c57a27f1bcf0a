//! A shard's periodic work: node heartbeats, reactions to node failures, timers and log memory.

use std::collections::BTreeSet;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tailwater_raft::get_members;
use tailwater_types::{Fitness, GroupId, Heartbeat, Message, NodeId, UnixMillis};

use crate::Shard;
use crate::config::NODE_HEARTBEAT_INTERVAL;
use crate::group::Context;
use crate::target::Target;

/// Transfers toward preferred leaders that a shard starts in one tick.
const TRANSFERS_PER_TICK: usize = 8;
const SUBSCRIBER_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A node with subscriptions is probed after this much silence.
const SUBSCRIBER_PROBE_DELAY: Duration = Duration::from_secs(8);
/// With many subscribed nodes, the delay is this long for each, which bounds the rate of probes.
const SUBSCRIBER_PROBE_SPACING: Duration = Duration::from_millis(20);
/// A node loses its subscriptions once it has been probed for this long.
const SUBSCRIBER_PROBE_TIMEOUT: Duration = Duration::from_secs(7);

/// Detects a stalled disk without a WAL sync. A router sends no write while its search for the
/// leader, which is a read, waits for a row.
#[derive(Debug, Default)]
pub(crate) struct RowLoadProgress {
    pub(crate) pending_count: usize,
    last_progress_at: Duration,
}

impl RowLoadProgress {
    pub(crate) fn start_loads(&mut self, count: usize, now: Duration) {
        if self.pending_count == 0 {
            self.last_progress_at = now;
        }
        self.pending_count += count;
    }

    pub(crate) fn finish_load(&mut self, now: Duration) {
        self.pending_count -= 1;
        self.last_progress_at = now;
    }

    fn get_wait_start(&self) -> Option<Duration> {
        (self.pending_count > 0).then_some(self.last_progress_at)
    }
}

#[derive(Debug)]
pub(crate) struct Liveness {
    pub(crate) row_loads: RowLoadProgress,
    last_tick_at: Duration,
    next_heartbeat_at: Duration,
    next_subscriber_check_at: Duration,
    /// The other members and the leaders of all groups.
    replication_peers: BTreeSet<NodeId>,
    pub(crate) are_peers_outdated: bool,
    /// The node's fitness in the previous tick.
    fitness: Fitness,
    /// The targets of the groups without a local replica.
    pub(crate) pending_targets: FxHashMap<GroupId, Target>,
}

impl Liveness {
    pub(crate) fn new(now: Duration) -> Self {
        Self {
            row_loads: RowLoadProgress::default(),
            last_tick_at: now,
            next_heartbeat_at: now,
            next_subscriber_check_at: now,
            replication_peers: BTreeSet::new(),
            are_peers_outdated: true,
            fitness: Fitness::Fit,
            pending_targets: FxHashMap::default(),
        }
    }

    pub(crate) fn get_replication_peers(&self) -> &BTreeSet<NodeId> {
        &self.replication_peers
    }
}

impl Context {
    fn build_heartbeat(&self, wall_time: UnixMillis) -> Heartbeat {
        Heartbeat {
            run_id: self.config.run_id,
            worker: self.config.worker,
            worker_count: self.config.worker_count as u8,
            wall_time,
            is_disk_stalled: self.disk.is_stalled(),
            is_full: self.condition.is_full,
            fitness: self.get_fitness(),
            disk_delay_ms: self.disk.get_recent_delay().as_millis() as u32,
            receiver_slowness: None,
            is_receiving: true,
            needs_clock: false,
            retention_ms: self.condition.retention_ms,
        }
    }
}

impl Shard {
    /// Advances the timers. Call it every [`crate::TICK_INTERVAL`].
    pub fn handle_tick(&mut self, now: Duration, wall_time: UnixMillis) {
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.liveness.last_tick_at, now));
        let Context { config, condition, wall_clocks, .. } = &mut self.context;
        wall_clocks.add_report(config.node_id, wall_time, condition.retention_ms, now);
        self.context.now = now;
        self.context.transfer_allowance = TRANSFERS_PER_TICK;
        self.context.parking_budget.handle_tick();
        self.context.admission.handle_tick();
        let wait_starts = [self.wal.get_oldest_submit_time(), self.liveness.row_loads.get_wait_start()];
        let disk_wait = now.saturating_sub(wait_starts.into_iter().flatten().fold(now, Duration::min));
        self.context.disk.handle_tick(disk_wait, self.context.peers.get_min_disk_delay());
        for node in self.context.peers.handle_tick(now, elapsed) {
            self.handle_node_failure(node);
        }
        let fitness = self.context.get_fitness();
        if std::mem::replace(&mut self.liveness.fitness, fitness) != fitness {
            self.liveness.next_heartbeat_at = now;
            self.schedule_leader_tasks_now();
        }
        self.check_reservation();
        if now >= self.liveness.next_heartbeat_at {
            self.send_heartbeats(wall_time);
            self.reduce_log_memory();
        }
        if now >= self.liveness.next_subscriber_check_at {
            self.check_subscribers();
        }
        self.groups.visit_due(now, |group| {
            group.handle_timers(&mut self.context);
            true
        });
    }

    /// Reports that messages from `node` may have been lost, as when its connection closes.
    pub fn handle_link_reset(&mut self, node: NodeId, now: Duration) {
        self.context.now = now;
        self.context.link_reset_count += 1;
        self.context.peers.mark_down(node);
        self.handle_node_failure(node);
        self.drop_subscriber(node);
    }

    pub(crate) fn receive_heartbeat(&mut self, from: NodeId, heartbeat: Heartbeat) {
        self.context.wall_clocks.add_report(
            from,
            heartbeat.wall_time,
            heartbeat.retention_ms,
            self.context.now,
        );
        if self.context.peers.note_heartbeat(from, heartbeat, self.context.now) {
            self.handle_node_failure(from);
            self.handle_node_recovery(from);
        }
        // The sender cannot campaign without its voters' clocks, and may be the only replica whose log has
        // the membership that added it.
        if heartbeat.needs_clock
            && !self.liveness.replication_peers.contains(&from)
            && let Some(wall_time) =
                self.context.wall_clocks.read_clock(self.context.config.node_id, self.context.now)
        {
            let reply = self.context.build_heartbeat(wall_time);
            self.context.messages.push((from, Message::Heartbeat(reply)));
        }
    }

    fn handle_node_failure(&mut self, node: NodeId) {
        self.context.peer_speeds.forget_node(node);
        if self.liveness.replication_peers.contains(&node) {
            tracing::debug!(peer = %node, "peer is down");
            self.groups.visit_all(|group| group.handle_node_failure(node, &self.context));
        }
    }

    pub(crate) fn handle_node_recovery(&mut self, node: NodeId) {
        if self.liveness.replication_peers.contains(&node) {
            self.liveness.next_heartbeat_at = self.context.now;
            self.groups.visit_all(|group| group.handle_node_recovery(node, &self.context));
        }
    }

    fn schedule_leader_tasks_now(&mut self) {
        self.groups.visit_all(|group| {
            group.schedule_leader_tasks_now(self.context.now);
            group.replica.is_leader()
        });
    }

    fn send_heartbeats(&mut self, wall_time: UnixMillis) {
        let (context, liveness) = (&mut self.context, &mut self.liveness);
        liveness.next_heartbeat_at = context.now + NODE_HEARTBEAT_INTERVAL - crate::TICK_INTERVAL / 2;
        if std::mem::take(&mut liveness.are_peers_outdated) {
            liveness.replication_peers.clear();
            for replica in self.groups.iter().map(|group| &group.replica) {
                let members = get_members(replica.get_log().get_membership());
                liveness.replication_peers.extend(members.into_iter().chain(replica.get_leader()));
            }
            liveness.replication_peers.remove(&context.config.node_id);
        }
        context
            .wall_clocks
            .retain_reports(|node| node == context.config.node_id || context.peers.is_known(node));
        let heartbeat = context.build_heartbeat(wall_time);
        context.peer_speeds.finish_window(context.now);
        for &node in &liveness.replication_peers {
            let receiver_slowness = context.peer_speeds.find_slowness(node, context.config.node_id);
            let is_receiving = context.peers.is_up(node);
            let needs_clock = context.wall_clocks.needs_report(node, context.now);
            context.messages.push((
                node,
                Message::Heartbeat(Heartbeat { is_receiving, needs_clock, receiver_slowness, ..heartbeat }),
            ));
        }
    }

    fn check_subscribers(&mut self) {
        let (now, own_node) = (self.context.now, self.context.config.node_id);
        self.liveness.next_subscriber_check_at = now + SUBSCRIBER_CHECK_INTERVAL;
        let nodes: Vec<_> =
            self.context.subscriber_counts.iter_nodes().filter(|&node| node != own_node).collect();
        let probe_delay = SUBSCRIBER_PROBE_DELAY.max(SUBSCRIBER_PROBE_SPACING * nodes.len() as u32);
        for node in nodes {
            let silence = self.context.peers.get_silence(node, now);
            if silence > probe_delay + SUBSCRIBER_PROBE_TIMEOUT {
                self.drop_subscriber(node);
            } else if silence > probe_delay {
                self.context.messages.push((node, Message::Ping { worker: self.context.config.worker }));
            }
        }
    }

    fn drop_subscriber(&mut self, node: NodeId) {
        if self.context.subscriber_counts.contains(node) {
            self.groups.visit_all(|group| {
                group.subscriptions.drop_matching(
                    group.id,
                    |subscriber| subscriber == node,
                    &mut self.context,
                );
                false
            });
        }
    }
}
