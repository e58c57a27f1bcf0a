//! Decides whether a leader hands over its group, and to which node.

use std::time::Duration;

use rand::Rng;
use tailwater_types::{Fitness, NodeId};

use crate::group::{Context, Group};

/// Leadership returns to the preferred node only after it has been healthy this long.
const PREFERRED_LEADER_UPTIME: Duration = Duration::from_secs(2);
/// The groups return one after another over this further time.
const LEADER_RETURN_PERIOD: Duration = Duration::from_secs(3);
/// A transfer starts only if the target is within this many entries of the commit index.
const MAX_TRANSFER_LAG: u64 = 1024;
/// Transfers toward preferred leaders that a shard starts in one tick.
const TRANSFERS_PER_TICK: usize = 8;

/// Limits the rate of a shard's transfers toward preferred leaders.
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
        let declines_leadership = own_fitness < Fitness::Fit;
        let membership = self.replica.get_log().get_membership();
        // Every node must connect and report to a new coordinator, so the metadata group keeps its leader.
        let is_stream_group = self.id.0 < context.config.group_count;
        let preferred_leader = self.target.get_voters().first().copied().filter(|_| is_stream_group);
        if !declines_leadership && preferred_leader.is_none_or(|node| node == context.config.node_id) {
            return None;
        }
        let mut candidates: tailwater_types::NodeList = (self.replica.iter_followers())
            .filter(|follower| follower.is_replicating && membership.voters.contains(&follower.node))
            .filter(|follower| follower.match_index + MAX_TRANSFER_LAG >= self.replica.get_commit_index())
            .map(|follower| follower.node)
            .filter(|&node| !self.is_peer_corrupt(node, context.now))
            .collect();
        let best_fitness = candidates.iter().map(|&node| context.health.get_fitness(node)).max()?;
        candidates.retain(|node| context.health.get_fitness(*node) == best_fitness);
        let preferred_candidate = preferred_leader.filter(|node| candidates.contains(node));
        if declines_leadership {
            let choose_any =
                || candidates.get(context.random.random_range(0..candidates.len().max(1))).copied();
            return preferred_candidate.or_else(choose_any).filter(|_| best_fitness > own_fitness);
        }
        // A learner's first response appends an entry, even during a transfer. The successor would lack
        // it and lose its election, which stops the group for `VOTE_TIMEOUT`.
        let successor = preferred_candidate.filter(|_| membership.learners.is_empty())?;
        let uptime = PREFERRED_LEADER_UPTIME + LEADER_RETURN_PERIOD * self.id.0 / context.config.group_count;
        if !context.health.is_fit_for(successor, uptime, context.now) {
            return None;
        }
        context.transfer_budget.remaining_count = context.transfer_budget.remaining_count.checked_sub(1)?;
        Some(successor)
    }
}
