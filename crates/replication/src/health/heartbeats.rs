//! Heartbeats between nodes, and a shard's reactions to failures and recoveries.

use std::collections::BTreeSet;
use std::time::Duration;

use tailwater_raft::{get_members, has_quorum, is_voter};
use tailwater_types::{Fitness, GroupId, Heartbeat, LossRate, Message, NodeId, UnixMillis, UptimeEcho};

use super::FailureDetector;
use crate::Shard;
use crate::config::NODE_HEARTBEAT_INTERVAL;
use crate::group::Context;

/// A large message does not make its sender slow, because the next leader would have to send it again. The packet
/// loss that it causes takes this long to decay.
const SLOWNESS_EXEMPTION_DURATION: Duration = Duration::from_secs(5);

#[derive(Debug, Default)]
pub(super) struct HeartbeatSchedule {
    next_heartbeat_at: Duration,
    /// The other members and the leaders of all groups.
    replication_peers: BTreeSet<NodeId>,
    are_peers_outdated: bool,
    /// The node's fitness in the previous tick.
    fitness: Fitness,
    /// The highest [`crate::NodeCondition::client_delay_ms`] since the last heartbeats. One sample can miss periodic stalls.
    max_client_delay_ms: u16,
    pub(super) depends_on_relays: bool,
}

impl FailureDetector {
    pub(super) fn get_replication_peers(&self) -> &BTreeSet<NodeId> {
        &self.heartbeats.replication_peers
    }

    pub(crate) fn note_membership_change(&mut self) {
        self.heartbeats.are_peers_outdated = true;
    }
}

impl Context {
    fn get_uptime_ms(&self) -> u64 {
        (self.config.initial_uptime + self.now).as_millis() as u64
    }

    fn build_echo(&self, node: NodeId) -> Option<UptimeEcho> {
        let (heartbeat, received_at) = self.health.get_live_peer(node)?.heartbeat.as_ref()?;
        let age_ms = self.now.saturating_sub(*received_at).as_millis() as u64;
        Some(UptimeEcho {
            run_id: heartbeat.run_id,
            uptime_ms: heartbeat.uptime_ms.saturating_add(age_ms).try_into().ok()?,
        })
    }

    fn build_heartbeat(&self, wall_time: UnixMillis) -> Heartbeat {
        Heartbeat {
            run_id: self.config.run_id,
            worker: self.config.worker,
            worker_count: self.config.shard_count as u8,
            wall_time,
            uptime_ms: self.get_uptime_ms(),
            echo: None,
            is_disk_stalled: self.health.is_disk_stalled(),
            is_full: self.condition.is_full,
            unverified_group_mask: 0,
            fitness: self.get_fitness(),
            leader_capacity: self.condition.limits.leader_capacity,
            disk_delay_ms: self.health.get_disk_delay().as_millis() as u32,
            hot_read_delay_ms: self.health.get_hot_read_delay().as_millis() as u16,
            receiver_slowness: None,
            loss_rate: LossRate::default(),
            is_receiving: true,
            needs_clock: false,
            retention_ms: self.condition.retention_ms,
            binary_id: self.config.binary_id,
            legacy_stop_time: self.condition.legacy_stop_time,
            client_delay_ms: self.health.heartbeats.max_client_delay_ms,
            is_disk_exhausted: self.condition.is_disk_exhausted,
            hot_usage: self.condition.hot_usage,
        }
    }
}

/// Returns the bit of `group` in [`Heartbeat::unverified_group_mask`]. The modulus is prime, so that the groups of one
/// worker use all bits.
pub(super) fn get_group_bit(group: GroupId) -> u64 {
    1 << (group.0 % 61)
}

impl Shard {
    /// Detects failures, and reacts to a change of this node's fitness. The previous tick was `elapsed` ago.
    /// Returns the replication peers that have timed out.
    pub(crate) fn check_health(&mut self, elapsed: Duration, disk_wait: Duration) -> Vec<NodeId> {
        let now = self.context.now;
        self.context.health.note_disk_wait(disk_wait);
        let mut silent_nodes: Vec<_> = self.context.health.expire_peers(now, elapsed).into_iter().collect();
        for &node in &silent_nodes {
            self.handle_node_failure(node);
        }
        silent_nodes.retain(|node| self.context.health.heartbeats.replication_peers.contains(node));
        let fitness = self.context.get_fitness();
        let schedule = &mut self.context.health.heartbeats;
        schedule.max_client_delay_ms =
            schedule.max_client_delay_ms.max(self.context.condition.client_delay_ms);
        if std::mem::replace(&mut schedule.fitness, fitness) != fitness {
            schedule.next_heartbeat_at = now;
            self.schedule_leader_tasks_now();
        }
        silent_nodes
    }

    pub(crate) fn is_heartbeat_due(&self) -> bool {
        self.context.now >= self.context.health.heartbeats.next_heartbeat_at
    }

    /// Reports that messages from `node` may have been lost, as when its connection closes.
    pub fn handle_link_reset(&mut self, node: NodeId, now: Duration) {
        self.context.now = now;
        self.release_node_requests(node);
        self.context.health.note_link_reset(node);
        self.context.delay_watermarks.record_link_reset(node, now);
        self.handle_node_failure(node);
        self.drop_subscriber(node);
        self.context.write_grants.end_grants_of_node(node);
    }

    /// Reports that the link from or to `node` is moving bytes that hold up other messages. With
    /// `is_large_message`, they are one message from `node`.
    pub fn handle_link_backlog(&mut self, node: NodeId, is_large_message: bool, now: Duration) {
        self.context.now = now;
        self.context.record_congestion(node);
        if let Some(peer) = self.context.health.peers.get_mut(&node) {
            peer.last_backlog_at = Some(now);
            if is_large_message {
                peer.slowness_exemption_end = now + SLOWNESS_EXEMPTION_DURATION;
            }
        }
    }

    /// Sets the nodes to which messages take a relay. Call it before each tick.
    pub fn set_relayed_nodes(&mut self, nodes: impl Iterator<Item = NodeId>) {
        let (relayed_nodes, own_node) = (BTreeSet::from_iter(nodes), self.context.config.node_id);
        let is_reachable = |node| node == own_node || self.context.health.is_reachable(node);
        let needs_relay = |membership| {
            has_quorum(membership, is_reachable)
                && !has_quorum(membership, |node| is_reachable(node) && !relayed_nodes.contains(&node))
        };
        let mut memberships = self.groups.iter().map(|group| group.replica.get_log().get_membership());
        self.context.health.heartbeats.depends_on_relays = !relayed_nodes.is_empty()
            && memberships.any(|membership| is_voter(membership, own_node) && needs_relay(membership));
    }

    pub(crate) fn receive_heartbeat(&mut self, from: NodeId, heartbeat: Heartbeat) {
        let round_trip_ms = (heartbeat.echo.filter(|echo| echo.run_id == self.context.config.run_id))
            .map(|echo| self.context.get_uptime_ms().saturating_sub(echo.uptime_ms.get()));
        self.context.wall_clocks.add_report(
            from,
            heartbeat.wall_time,
            round_trip_ms,
            heartbeat.retention_ms,
            self.context.now,
        );
        if self.context.health.note_heartbeat(from, heartbeat, self.context.now) {
            self.handle_node_failure(from);
            self.handle_node_recovery(from);
        }
        // The sender cannot campaign without its voters' clocks, and may be the only replica whose log has
        // the membership that added it.
        if heartbeat.needs_clock
            && !self.context.health.heartbeats.replication_peers.contains(&from)
            && let Some(wall_time) =
                self.context.wall_clocks.read_clock(self.context.config.node_id, self.context.now)
        {
            let reply = self.context.build_heartbeat(wall_time);
            self.context.output.send_message(from, Message::Heartbeat(reply.into()));
        }
    }

    fn handle_node_failure(&mut self, node: NodeId) {
        self.context.health.forget_speed(node);
        if self.context.health.heartbeats.replication_peers.contains(&node) {
            tracing::debug!(peer = %node, "peer is down");
            self.groups.visit_all(|group| group.handle_node_failure(node, &self.context));
        }
    }

    pub(crate) fn handle_node_recovery(&mut self, node: NodeId) {
        if self.context.health.heartbeats.replication_peers.contains(&node) {
            self.context.health.heartbeats.next_heartbeat_at = self.context.now;
            self.groups.visit_all(|group| group.handle_node_recovery(node, &self.context));
        }
    }

    fn schedule_leader_tasks_now(&mut self) {
        self.groups.visit_all(|group| {
            group.schedule_leader_tasks_now(self.context.now);
            group.replica.is_leader()
        });
    }

    pub(crate) fn send_heartbeats(&mut self, wall_time: UnixMillis) {
        let context = &mut self.context;
        let schedule = &mut context.health.heartbeats;
        schedule.next_heartbeat_at = context.now + NODE_HEARTBEAT_INTERVAL - crate::TICK_INTERVAL / 2;
        if std::mem::take(&mut schedule.are_peers_outdated) {
            schedule.replication_peers.clear();
            for replica in self.groups.iter().map(|group| &group.replica) {
                let members = get_members(replica.get_log().get_membership());
                schedule.replication_peers.extend(members.into_iter().chain(replica.get_leader()));
            }
            schedule.replication_peers.remove(&context.config.node_id);
        }
        context
            .wall_clocks
            .retain_reports(|node| node == context.config.node_id || context.health.is_known(node));
        let mut unverified_group_mask = 0;
        if context.health.is_any_full() {
            for group in self.groups.iter().filter(|group| group.is_ineffective_voter(context)) {
                unverified_group_mask |= get_group_bit(group.id);
            }
        }
        let heartbeat = Heartbeat { unverified_group_mask, ..context.build_heartbeat(wall_time) };
        context.health.heartbeats.max_client_delay_ms = 0;
        context.health.finish_window(context.now);
        for &node in context.health.get_replication_peers() {
            let receiver_slowness = (context.health.find_slowness(node, context.config.node_id))
                .filter(|_| context.now >= context.health.peers[&node].slowness_exemption_end);
            let is_receiving = context.health.is_up(node);
            let needs_clock = context.wall_clocks.needs_report(node, context.now);
            let loss_rate = context.health.get_outbound_loss(node);
            let echo = context.build_echo(node);
            let heartbeat =
                Heartbeat { echo, is_receiving, needs_clock, receiver_slowness, loss_rate, ..heartbeat };
            context.output.send_message(node, Message::Heartbeat(heartbeat.into()));
        }
    }
}
