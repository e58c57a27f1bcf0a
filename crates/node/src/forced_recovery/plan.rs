//! Decides which groups have lost their quorum, and which replica of each survives.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};

use serde::{Deserialize, Serialize};
use tailwater_placement::ClusterMap;
use tailwater_raft::{can_elect_unanimously, find_kept_index, get_epoch, get_members, has_quorum, is_voter};
use tailwater_replication::{OperationCounts, ReplicaReport};
use tailwater_types::{GroupId, LogIndex, LogPosition, NodeId, Trust};

/// The replicas of each reachable node.
pub(super) type Reports = BTreeMap<NodeId, BTreeMap<GroupId, ReplicaReport>>;

/// What a forced recovery would do: the body of `GET /v1/cluster/recover`.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecoveryPlan {
    /// Confirms this plan and no other.
    pub plan_id: String,
    /// The nodes that did not answer. Whatever only they hold of `groups` is discarded.
    pub unreachable_nodes: Vec<NodeId>,
    /// The groups without a quorum.
    pub groups: Vec<GroupRecovery>,
    /// The groups whose survivor refers to objects that the bucket lacks, each with the path of one.
    #[serde(default)]
    pub missing_objects: BTreeMap<GroupId, String>,
}

/// One group's part of a [`RecoveryPlan`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupRecovery {
    /// The group. The highest ID is the metadata group.
    pub group: GroupId,
    /// The node that becomes the only voter.
    pub survivor: NodeId,
    /// The survivor's last entry. With index zero no replica survives, and the group starts empty.
    pub last_entry: LogPosition,
    /// Present if later entries leave the log, because the missing voters may have committed other ones.
    pub committed_index: Option<LogIndex>,
    /// The operations that leave the logs and are saved in the bucket. They may have been acknowledged.
    /// With several reachable replicas, this is an upper bound.
    pub unconfirmed: OperationCounts,
    /// The voters that are unreachable or have lost data.
    pub missing_voters: Vec<NodeId>,
}

impl GroupRecovery {
    /// Returns the survivor, and each other replica whose log may not be a prefix of the survivor's.
    pub(super) fn list_distinct_logs<'a>(&self, reports: &'a Reports) -> Vec<(NodeId, &'a ReplicaReport)> {
        let may_diverge = |replica: &ReplicaReport| {
            replica.last.term != self.last_entry.term
                && get_epoch(replica.last.term) == get_epoch(self.last_entry.term)
                && Some(replica.last.index) > self.committed_index
        };
        let replicas =
            reports.iter().filter_map(|(node, replicas)| Some((*node, replicas.get(&self.group)?)));
        replicas.filter(|(node, replica)| *node == self.survivor || may_diverge(replica)).collect()
    }
}

impl RecoveryPlan {
    /// Returns the sum of the groups' [`GroupRecovery::unconfirmed`].
    pub fn count_unconfirmed(&self) -> OperationCounts {
        self.groups.iter().map(|group| group.unconfirmed).sum()
    }

    /// `own_node` must be in `reports`. It takes the groups whose nodes are all unreachable.
    pub(super) fn compute(map: &ClusterMap, reports: &Reports, own_node: NodeId) -> Self {
        let unreachable_nodes: Vec<_> =
            map.iter_members().map(|(node, _)| node).filter(|node| !reports.contains_key(node)).collect();
        let groups: Vec<_> = (map.iter_groups())
            .filter_map(|(group, placement)| plan_group(group, &placement.voters, reports, own_node))
            .collect();
        let mut hasher = DefaultHasher::new();
        unreachable_nodes.hash(&mut hasher);
        // A leader that has lost its quorum may still extend its log, which does not change the plan.
        for GroupRecovery { group, survivor, last_entry, missing_voters, .. } in &groups {
            (group, survivor, last_entry.index == LogIndex::ZERO, missing_voters).hash(&mut hasher);
        }
        Self {
            plan_id: format!("{:016x}", hasher.finish()),
            unreachable_nodes,
            groups,
            missing_objects: BTreeMap::new(),
        }
    }
}

/// Returns `None` if the reachable voters can elect a leader by themselves.
fn plan_group(
    group: GroupId,
    placed_voters: &[NodeId],
    reports: &Reports,
    own_node: NodeId,
) -> Option<GroupRecovery> {
    let replicas = reports.iter().filter_map(|(node, replicas)| Some((*node, replicas.get(&group)?)));
    let best = (replicas.clone().filter(|(_, replica)| replica.last.index > LogIndex::ZERO)).max_by_key(
        |(_, replica)| (replica.last, !replica.is_corrupt, std::cmp::Reverse(replica.evidence.trust)),
    );
    let Some((survivor, best)) = best else {
        let survivor =
            placed_voters.iter().copied().find(|node| reports.contains_key(node)).unwrap_or(own_node);
        let missing_voters = placed_voters.to_vec();
        return Some(GroupRecovery {
            group,
            survivor,
            last_entry: LogPosition::default(),
            committed_index: None,
            unconfirmed: OperationCounts::default(),
            missing_voters,
        });
    };
    // An unreachable node has no trust. A reachable one without a current replica has lost it.
    let get_trust = |node| {
        let replica = reports.get(&node)?.get(&group).filter(|replica| replica.epoch >= best.epoch);
        Some(replica.map_or(Trust::Lost, |replica| replica.evidence.trust))
    };
    let membership = &best.membership;
    if has_quorum(membership, |node| get_trust(node) == Some(Trust::Verified))
        || can_elect_unanimously(membership, get_trust)
    {
        return None;
    }
    let is_missing =
        |node: &NodeId| is_voter(membership, *node) && matches!(get_trust(*node), None | Some(Trust::Lost));
    let missing_voters = get_members(membership).into_iter().filter(is_missing).collect();
    let logs = replicas.filter(|(_, replica)| replica.epoch == best.epoch);
    let logs: Vec<_> = logs.map(|(node, replica)| (node, replica.evidence.clone())).collect();
    let committed_index = find_kept_index(membership, &logs);
    let unconfirmed = OperationCounts::default();
    let mut planned = GroupRecovery {
        group,
        survivor,
        last_entry: best.last,
        committed_index,
        unconfirmed,
        missing_voters,
    };
    if let Some(index) = committed_index {
        let logs = planned.list_distinct_logs(reports).into_iter().map(|(_, replica)| replica);
        planned.unconfirmed = logs.filter(|log| log.last.index > index).map(|log| log.uncommitted).sum();
    }
    Some(planned)
}
