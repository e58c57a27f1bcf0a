//! Decides whether a leader hands over its group, and to which node.

use std::time::Duration;

use rand::seq::IndexedRandom;
use tailwater_types::{Fitness, LeaderCapacity, NodeId, NodeList};

use crate::group::{Context, Group};

/// Leadership returns to the preferred node only after it has been healthy this long.
const PREFERRED_LEADER_UPTIME: Duration = Duration::from_secs(2);
/// A busy node returns groups over this further time, because the preferred node's caches and heap are cold after its start.
/// A longer time would prolong the overload of a node whose other peer is slow.
const SLOW_RETURN_DURATION: Duration = Duration::from_secs(4);
/// Each group returns to a fit preferred leader within this time.
pub const MAX_LEADER_RETURN_DELAY: Duration =
    PREFERRED_LEADER_UPTIME.saturating_add(SLOW_RETURN_DURATION).saturating_add(Duration::from_secs(1));
/// A transfer starts only if the target is within this many entries of the commit index.
const MAX_TRANSFER_LAG: u64 = 1024;
/// A group is shed only to a node whose commits are faster by this factor, so never to a saturated one.
const MIN_SPEED_FACTOR: f64 = 1.25;
/// Transfers that a fit shard starts in one tick.
const TRANSFERS_PER_TICK: usize = 8;

/// Limits the rate of a fit shard's transfers.
#[derive(Debug, Default)]
pub(crate) struct TransferBudget {
    remaining_count: usize,
}

impl TransferBudget {
    pub(crate) fn handle_tick(&mut self) {
        self.remaining_count = TRANSFERS_PER_TICK;
    }
}

impl Group {
    pub(crate) fn choose_successor(&self, context: &mut Context) -> Option<NodeId> {
        let own_fitness = if self.is_corrupt(context.now) { Fitness::Unfit } else { context.get_fitness() };
        if own_fitness < Fitness::Fit {
            return self.choose_fitter_node(own_fitness, context);
        }
        // Every node must connect and report to a new coordinator, so the metadata group keeps its leader.
        // A learner's first response appends an entry, even during a transfer. The successor would lack
        // it and lose its election, which stops the group for `VOTE_TIMEOUT`.
        if self.id.0 >= context.config.group_count
            || !self.replica.get_log().get_membership().learners.is_empty()
        {
            return None;
        }
        let successor =
            self.find_preferred_successor(context).or_else(|| self.choose_faster_node(context))?;
        context.transfer_budget.remaining_count = context.transfer_budget.remaining_count.checked_sub(1)?;
        Some(successor)
    }

    /// Iterates over the followers that could take over at once.
    fn iter_candidates(&self, now: Duration) -> impl Iterator<Item = NodeId> {
        let voters = &self.replica.get_log().get_membership().voters;
        (self.replica.iter_followers())
            .filter(|follower| follower.is_replicating && voters.contains(&follower.node))
            .filter(|follower| follower.match_index + MAX_TRANSFER_LAG >= self.replica.get_commit_index())
            .map(|follower| follower.node)
            .filter(move |&node| !self.is_peer_corrupt(node, now))
    }

    /// Divides the groups in proportion to the weights, because a slightly higher weight must not attract all of them.
    fn choose_fitter_node(&self, own_fitness: Fitness, context: &mut Context) -> Option<NodeId> {
        let health = &context.health;
        let fitness = self.iter_candidates(context.now).map(|node| health.get_fitness(node)).max();
        let fitness = fitness.filter(|&fitness| fitness > own_fitness)?;
        let nodes: NodeList =
            self.iter_candidates(context.now).filter(|&node| health.get_fitness(node) == fitness).collect();
        let preferred_node = (self.target.get_voters().first()).filter(|&&node| {
            nodes.contains(&node) && health.get_leader_capacity(node).accepts_group(self.id)
        });
        let get_weight = |&node: &NodeId| u32::from(health.get_leader_capacity(node).weight.max(1));
        preferred_node.or_else(|| nodes.choose_weighted(&mut context.random, get_weight).ok()).copied()
    }

    fn find_preferred_successor(&self, context: &Context) -> Option<NodeId> {
        let is_busy = context.condition.limits.leader_capacity.commit_delay.is_some();
        let rank = if is_busy { LeaderCapacity::get_group_rank(self.id) } else { 0 };
        let delay = SLOW_RETURN_DURATION * rank.into() / LeaderCapacity::MAX_WEIGHT.into();
        self.target.get_voters().first().copied().filter(|&node| {
            context.health.is_fit_for(node, PREFERRED_LEADER_UPTIME + delay, context.now)
                && context.health.get_leader_capacity(node).accepts_group(self.id)
                && self.iter_candidates(context.now).any(|candidate| candidate == node)
        })
    }

    /// Sheds a group that exceeds this node's weight. It goes to a higher weight, so it cannot circulate.
    fn choose_faster_node(&self, context: &mut Context) -> Option<NodeId> {
        let own_capacity = context.condition.limits.leader_capacity;
        let own_delay = own_capacity.commit_delay.filter(|_| !own_capacity.accepts_group(self.id))?;
        let has_capacity = |&node: &NodeId| {
            let capacity = context.health.get_leader_capacity(node);
            context.health.get_fitness(node) == Fitness::Fit
                && (capacity.accepts_group(self.id) || capacity.weight / 2 > own_capacity.weight)
                && capacity
                    .commit_delay
                    .is_none_or(|delay| delay.mean < own_delay.mean.div_f64(MIN_SPEED_FACTOR))
        };
        let nodes: NodeList = self.iter_candidates(context.now).filter(has_capacity).collect();
        nodes.choose(&mut context.random).copied()
    }
}
