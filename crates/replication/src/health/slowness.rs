//! Compares a shard's followers by their delay and packet loss. The shard's own faults affect all of them alike.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use smallvec::SmallVec;
use tailwater_types::{GroupId, LogIndex, LossRate, NodeId, Slowness};

use super::FailureDetector;
use super::ack_delay::AckDelayMeter;
use crate::Shard;

/// A slow node's delay exceeds that of comparable nodes by these factors.
const MODERATE_DELAY_FACTOR: u32 = 2;
const SEVERE_DELAY_FACTOR: u32 = 4;
/// Moderate slowness counts only among this many followers, or among all peers if the cluster has this many other
/// nodes. Otherwise a comparison is too noisy, or one node too valuable.
const MIN_FOLLOWER_COUNT_FOR_MODERATE: usize = 4;
/// Differences among shorter delays do not matter to a client.
const MIN_REFERENCE_DELAY: Duration = Duration::from_millis(4);
/// Loss counts as a delay of this time multiplied by its rate, so 1% weighs about as much as the p99 that it causes.
const LOSS_PENALTY: Duration = Duration::from_secs(4);

/// The zone of each node.
pub type ZoneMap = Arc<BTreeMap<NodeId, String>>;

#[derive(Debug, Default)]
pub(super) struct PeerSpeed {
    meter: AckDelayMeter,
    /// The lowest delay since the node was last connected.
    min_delay: Option<Duration>,
    outbound_loss: LossRate,
}

impl Shard {
    /// Sets the loss on the connection to each peer. Call it in each tick.
    pub fn update_loss_rates(&mut self, get_loss_rate: impl Fn(NodeId) -> LossRate) {
        let health = &mut self.context.health;
        health.peers.iter_mut().for_each(|(&node, peer)| peer.speed.outbound_loss = get_loss_rate(node));
    }
}

impl FailureDetector {
    /// Times the append that ends at `index`, if `node` has no sample in progress and `is_typical` holds.
    #[inline]
    pub(crate) fn note_append(
        &mut self,
        node: NodeId,
        group: GroupId,
        index: LogIndex,
        now: Duration,
        is_typical: impl FnOnce() -> bool,
    ) {
        if let Some(peer) = self.peers.get_mut(&node)
            && !peer.speed.meter.is_sampling()
            && is_typical()
        {
            peer.speed.meter.start_sample(group, index, now);
        }
    }

    #[inline]
    pub(crate) fn note_response(&mut self, node: NodeId, group: GroupId, index: LogIndex, now: Duration) {
        if let Some(peer) = self.peers.get_mut(&node) {
            peer.speed.meter.note_response(group, index, now);
        }
    }

    pub(super) fn forget_speed(&mut self, node: NodeId) {
        self.peers.entry(node).and_modify(|peer| peer.speed = PeerSpeed::default());
    }

    pub(super) fn finish_window(&mut self, now: Duration) {
        for PeerSpeed { meter, min_delay, .. } in self.peers.values_mut().map(|peer| &mut peer.speed) {
            meter.finish_window(now);
            // The first windows of a distant node hold only the age of an unanswered append.
            if meter.has_response() {
                *min_delay = meter.get_delay().into_iter().chain(*min_delay).min();
            }
        }
    }

    pub(super) fn iter_delays(&self) -> impl Iterator<Item = (NodeId, Duration)> {
        self.peers.iter().filter_map(|(&node, peer)| Some((node, peer.speed.meter.get_delay()?)))
    }

    pub(super) fn get_outbound_loss(&self, node: NodeId) -> LossRate {
        self.peers.get(&node).map(|peer| peer.speed.outbound_loss).unwrap_or_default()
    }

    /// Returns what delays the clients of `node` but few of its acknowledgements: loss, and its workers without groups.
    ///
    /// Only a sender sees its retransmissions, so `node` reports those of the other direction.
    fn compute_penalty(&self, node: NodeId) -> Duration {
        let reported_values =
            self.find_live_heartbeat(node).map(|heartbeat| (heartbeat.loss_rate, heartbeat.client_delay_ms));
        let (inbound_loss, client_delay_ms) = reported_values.unwrap_or_default();
        LOSS_PENALTY.mul_f64(self.get_outbound_loss(node).max(inbound_loss).get_ratio())
            + Duration::from_millis(client_delay_ms.into())
    }

    fn find_median_delay(&self, is_included: impl Fn(NodeId) -> bool) -> Option<Duration> {
        let mut delays: SmallVec<[_; 16]> = (self.iter_delays().filter(|(node, _)| is_included(*node)))
            .map(|(node, delay)| delay + self.compute_penalty(node))
            .collect();
        delays.sort_unstable();
        delays.get(delays.len().saturating_sub(1) / 2).copied()
    }

    fn can_detect_moderate_slowness(&self) -> bool {
        let follower_count = self.iter_delays().count();
        follower_count >= MIN_FOLLOWER_COUNT_FOR_MODERATE
            || (self.zones.len() > MIN_FOLLOWER_COUNT_FOR_MODERATE
                && follower_count >= self.get_replication_peers().len())
    }

    /// Returns `None` unless `node` and some other node have recent samples.
    ///
    /// A distant zone is not slow. So a node is compared with the others of its zone, and if there is
    /// none, also with its own best time.
    pub(super) fn find_slowness(&self, node: NodeId, own_node: NodeId) -> Option<Slowness> {
        let PeerSpeed { meter, min_delay, .. } = &self.peers.get(&node)?.speed;
        let is_in_zone = |other| self.zones.get(&other) == self.zones.get(&node);
        let other_delay = self.find_median_delay(|other| other != node)?;
        let zone_delay = match self.find_median_delay(|other| other != node && is_in_zone(other)) {
            Some(delay) => delay,
            None if is_in_zone(own_node) => Duration::ZERO,
            None => (*min_delay)?,
        };
        let reference = other_delay.max(zone_delay).max(MIN_REFERENCE_DELAY);
        let delay = meter.get_delay()? + self.compute_penalty(node);
        Some(if delay > reference * SEVERE_DELAY_FACTOR {
            Slowness::Severe
        } else if delay > reference * MODERATE_DELAY_FACTOR && self.can_detect_moderate_slowness() {
            Slowness::Moderate
        } else {
            Slowness::None
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Node `i` is in the zone `zones[i]`. Returns the nodes that node 0 takes for slow after `windows`,
    /// each of which has the delays of the nodes from 1.
    fn list_slow_nodes(zones: &str, windows: &[&[u64]]) -> Vec<u32> {
        let zone_map = Arc::new((0..).map(NodeId).zip(zones.chars().map(String::from)).collect());
        let mut health = FailureDetector { zones: zone_map, ..Default::default() };
        for delays in windows {
            for (node, &delay_ms) in (1..).map(NodeId).zip(*delays) {
                health.note_contact(node, Duration::ZERO);
                health.note_append(node, GroupId(0), LogIndex(1), Duration::ZERO, || true);
                health.note_response(node, GroupId(0), LogIndex(1), Duration::from_millis(delay_ms));
            }
            health.finish_window(Duration::ZERO);
        }
        (1..zones.len() as u32)
            .filter(|&id| health.find_slowness(NodeId(id), NodeId(0)) > Some(Slowness::None))
            .collect()
    }

    #[test]
    fn report_only_a_node_that_is_much_slower_than_comparable_ones() {
        assert_eq!(list_slow_nodes("aaa", &[&[4, 100]]), [2]);
        assert_eq!(list_slow_nodes("aaa", &[&[1, 9]]), []);
        assert_eq!(list_slow_nodes("aaa", &[&[500, 900]]), []);
        assert_eq!(list_slow_nodes("aaaaa", &[&[1, 9, 7, 4]]), [2]);
        assert_eq!(list_slow_nodes("aa", &[&[900]]), []);
        assert_eq!(list_slow_nodes("abbcc", &[&[4, 4, 4, 100]]), [4]);
    }

    #[test]
    fn report_moderate_slowness_of_one_of_two_peers_only_in_a_larger_cluster() {
        assert_eq!(list_slow_nodes("abcabc", &[&[3, 3], &[3, 11]]), [2]);
        assert_eq!(list_slow_nodes("abcabc", &[&[3, 3], &[11, 12]]), []);
        assert_eq!(list_slow_nodes("abcabc", &[&[3, 10], &[3, 11]]), []);
        assert_eq!(list_slow_nodes("abc", &[&[3, 3], &[3, 11]]), []);
    }

    #[test]
    fn tell_a_distant_zone_from_a_node_that_has_become_slow() {
        assert_eq!(list_slow_nodes("abbcc", &[&[2, 2, 40, 42]]), []);
        assert_eq!(list_slow_nodes("abc", &[&[2, 40], &[2, 45]]), []);
        assert_eq!(list_slow_nodes("abc", &[&[2, 3], &[2, 45]]), [2]);
    }
}
