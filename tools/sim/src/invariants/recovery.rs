//! Once faults stop, every group has a leader and all its voters, and nothing is left waiting.

use tailwater_raft::get_members;
use tailwater_types::{GroupId, Trust};

use super::{ClusterState, Invariant, require};
use crate::cluster::Cluster;

pub(super) struct Recovery;

impl Invariant for Recovery {
    fn check_settled(&mut self, cluster: &Cluster, state: &ClusterState) -> Result<(), String> {
        for group in (0..cluster.settings.group_count).map(GroupId) {
            require!(state.groups.contains_key(&group), "group {group} has no replica");
        }
        for (group, replicas) in &state.groups {
            let describe_replicas =
                || replicas.iter().map(|replica| (replica.node, &replica.status)).collect::<Vec<_>>();
            let leader = replicas.iter().map(|replica| &replica.status).find(|status| status.is_available);
            let leader =
                leader.ok_or_else(|| format!("group {group} has no leader: {:?}", describe_replicas()))?;
            let members = get_members(&leader.membership);
            let is_converged = members.len() == replicas.len()
                && members == leader.membership.voters
                && replicas.iter().all(|replica| {
                    members.contains(&replica.node)
                        && replica.status.trust == Trust::Verified
                        && replica.status.applied_index == leader.commit_index
                });
            require!(is_converged, "group {group} has not converged: {:?}", describe_replicas());
        }
        for (process, sample) in &state.nodes {
            let (node, stats) = (process.node_id, &sample.stats);
            require!(
                stats.missing_voter_count == 0,
                "node {node} lacks {} replicas",
                stats.missing_voter_count
            );
            for router in &stats.routers {
                let count = router.request_count + router.subscription_count + router.tail_count;
                require!(
                    count + router.request_bytes + router.window_bytes == 0,
                    "node {node} leaks {router:?}"
                );
            }
            for shard in &stats.shards {
                require!(
                    shard.subscription_count + shard.log_bytes + shard.unsaved_bytes == 0,
                    "node {node} leaks {shard:?}"
                );
            }
        }
        Ok(())
    }
}
