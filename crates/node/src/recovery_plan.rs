//! Decides which groups need a new epoch, and which replica of each survives.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash, Hasher};

use serde::{Deserialize, Serialize};
use tailwater_placement::ClusterMap;
use tailwater_raft::{
    LogEvidence, can_elect_unanimously, find_kept_index_beside_suspects, get_epoch, get_members, has_quorum,
    is_voter,
};
use tailwater_replication::{OperationCounts, ReplicaReport};
use tailwater_types::{ClusterId, GroupId, LogIndex, LogPosition, Membership, NodeId, Trust};

use crate::kept_log::KeptLogs;

/// The replicas of each reachable node.
pub(crate) type Reports = BTreeMap<NodeId, BTreeMap<GroupId, ReplicaReport>>;

/// What a forced recovery would do: the body of `GET /v1/cluster/recover`.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecoveryPlan {
    /// Confirms this plan and no other.
    pub plan_id: String,
    /// The nodes that did not answer. Whatever only they hold of `groups` is discarded.
    pub unreachable_nodes: Vec<NodeId>,
    /// Whether a later state of the whole cluster has existed, so that any group may lack acknowledged appends.
    #[serde(default)]
    pub is_superseded: bool,
    /// The groups without a quorum, or all groups if `is_superseded`.
    pub groups: Vec<GroupRecovery>,
    /// The groups whose survivor refers to objects that the bucket lacks, each with the path of one.
    #[serde(default)]
    pub missing_objects: BTreeMap<GroupId, String>,
    /// The groups that keep entries only because a copy, or the loser of a claim, counts as the latest directory.
    #[serde(default)]
    pub presumed_groups: Vec<GroupId>,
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
    /// Whether the reachable voters can elect a leader, which only a superseded cluster's plan includes.
    #[serde(default)]
    pub has_quorum: bool,
}

impl GroupRecovery {
    /// Returns whether the survivor would keep less if each suspected replica were outdated.
    fn relies_on_presumption(&self, reports: &Reports) -> bool {
        let find_replica = |node| reports.get(node)?.get(&self.group);
        let (Some(kept_index), Some(best)) = (self.committed_index, find_replica(&self.survivor)) else {
            return false;
        };
        let replicas = reports.keys().filter_map(|node| Some((*node, find_replica(node)?)));
        let logs: Vec<_> = (replicas.filter(|(_, replica)| replica.epoch == best.epoch))
            .map(|(node, replica)| (node, replica.evidence.clone()))
            .collect();
        find_kept_index_of_outdated_logs(&best.membership, logs) < Some(kept_index)
    }

    /// Returns whether the group lacks a quorum only until its unreachable voters start on empty disks.
    pub(crate) fn needs_only_empty_disks(&self, reports: &Reports) -> bool {
        let find_replica = |node| reports.get(&node)?.get(&self.group);
        let Some(best) = find_replica(self.survivor).filter(|_| !self.has_quorum) else { return false };
        let get_saved_trust = |node| {
            let replica = find_replica(node).filter(|replica| replica.epoch >= best.epoch);
            Some(replica.map_or(Trust::Lost, |replica| replica.saved_trust))
        };
        self.missing_voters.iter().any(|node| !reports.contains_key(node))
            && can_elect_unanimously(&best.membership, get_saved_trust)
    }

    /// Returns the survivor, and each other replica whose log may not be a prefix of the survivor's.
    pub(crate) fn list_distinct_logs<'a>(&self, reports: &'a Reports) -> Vec<(NodeId, &'a ReplicaReport)> {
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

    /// Returns the nodes that have an original but outdated replica of a group whose operations leave the log.
    pub(crate) fn list_cutting_nodes(&self, reports: &Reports) -> BTreeSet<NodeId> {
        let cut_groups = self.groups.iter().filter(|planned| planned.unconfirmed.operation_count > 0);
        let is_outdated =
            |replica: &ReplicaReport| replica.evidence.is_outdated && replica.saved_trust != Trust::Lost;
        let has_outdated_replica = |replicas: &BTreeMap<_, _>| {
            cut_groups.clone().filter_map(|planned| replicas.get(&planned.group)).any(is_outdated)
        };
        reports.iter().filter(|(_, replicas)| has_outdated_replica(replicas)).map(|(&node, _)| node).collect()
    }

    /// `own_node` must be in `reports`. It takes the groups whose nodes are all unreachable.
    pub(crate) fn compute(
        cluster_id: ClusterId,
        map: &ClusterMap,
        reports: &Reports,
        kept_logs: &[KeptLogs],
        own_node: NodeId,
        is_superseded: bool,
    ) -> Self {
        let unreachable_nodes: Vec<_> =
            map.iter_members().map(|(node, _)| node).filter(|node| !reports.contains_key(node)).collect();
        let groups: Vec<_> = (map.iter_groups())
            .map(|(group, placement)| {
                plan_group(map, group, &placement.voters, reports, kept_logs, own_node, is_superseded)
            })
            .filter(|planned| is_superseded || !planned.has_quorum)
            .collect();
        let mut hasher = DefaultHasher::new();
        (cluster_id, &unreachable_nodes).hash(&mut hasher);
        // A leader that has lost its quorum may still extend its log, which does not change the plan.
        for GroupRecovery { group, survivor, last_entry, missing_voters, has_quorum, .. } in &groups {
            // In a group with a leader, the most complete replica changes with each entry.
            let survivor = (!has_quorum).then_some(survivor);
            (group, survivor, last_entry.index == LogIndex::ZERO, missing_voters).hash(&mut hasher);
        }
        Self {
            plan_id: format!("{:016x}", hasher.finish()),
            unreachable_nodes,
            is_superseded,
            presumed_groups: (groups.iter())
                .filter(|planned| planned.relies_on_presumption(reports))
                .map(|planned| planned.group)
                .collect(),
            groups,
            missing_objects: BTreeMap::new(),
        }
    }

    /// Appends the number of groups in `missing_objects` to `plan_id`, so that it confirms no further loss.
    pub(crate) fn set_missing_objects(&mut self, missing_objects: BTreeMap<GroupId, String>) {
        if !missing_objects.is_empty() {
            self.plan_id += &format!("-{}", missing_objects.len());
        }
        self.missing_objects = missing_objects;
    }
}

/// Returns the last index that is kept if each suspected replica in `logs` is outdated. `None` keeps the whole log.
fn find_kept_index_of_outdated_logs(
    membership: &Membership,
    mut logs: Vec<(NodeId, LogEvidence)>,
) -> Option<LogIndex> {
    for (_, log) in &mut logs {
        log.is_outdated = true;
    }
    find_kept_index_beside_suspects(membership, &logs, |_| false)
}

/// Returns the most complete replica. A corrupt one is passed over if a quorum of others has every committed entry.
fn choose_survivor<'a>(
    replicas: impl Iterator<Item = (NodeId, &'a ReplicaReport)> + Clone,
    is_superseded: bool,
) -> Option<(NodeId, &'a ReplicaReport)> {
    let replicas = replicas.filter(|(_, replica)| replica.last.index > LogIndex::ZERO);
    let get_rank = |(_, replica): &(NodeId, &ReplicaReport)| {
        (replica.last, !replica.is_corrupt, std::cmp::Reverse(replica.evidence.trust))
    };
    let most_complete @ (_, best) = replicas.clone().max_by_key(get_rank)?;
    let intact_replicas = replicas.filter(|(_, ReplicaReport { is_corrupt, epoch, evidence, .. })| {
        !is_corrupt
            && *epoch == best.epoch
            && evidence.last_counted.is_some()
            && (is_superseded || !evidence.is_outdated)
    });
    if best.is_corrupt
        && has_quorum(&best.membership, |node| intact_replicas.clone().any(|(id, _)| id == node))
    {
        return intact_replicas.max_by_key(get_rank);
    }
    Some(most_complete)
}

fn plan_group(
    map: &ClusterMap,
    group: GroupId,
    placed_voters: &[NodeId],
    reports: &Reports,
    kept_logs: &[KeptLogs],
    own_node: NodeId,
    is_superseded: bool,
) -> GroupRecovery {
    let replicas = reports.iter().filter_map(|(node, replicas)| Some((*node, replicas.get(&group)?)));
    let Some((survivor, best)) = choose_survivor(replicas.clone(), is_superseded) else {
        let survivor =
            placed_voters.iter().copied().find(|node| reports.contains_key(node)).unwrap_or(own_node);
        let missing_voters = placed_voters.to_vec();
        return GroupRecovery {
            group,
            survivor,
            last_entry: LogPosition::default(),
            committed_index: None,
            unconfirmed: OperationCounts::default(),
            missing_voters,
            has_quorum: false,
        };
    };
    // An unreachable node has no trust. A reachable one without a current replica has lost it.
    let find_trust = |node, get_field: fn(&ReplicaReport) -> Trust| {
        let replica = reports.get(&node)?.get(&group).filter(|replica| replica.epoch >= best.epoch);
        Some(replica.map_or(Trust::Lost, get_field))
    };
    let get_trust = |node| find_trust(node, |replica| replica.evidence.trust);
    let get_saved_trust = |node| find_trust(node, |replica| replica.saved_trust);
    let membership = &best.membership;
    // No directory restricts a vote in the metadata group, unless it has a sole voter.
    let has_sole_voter = membership.voters.iter().any(|&voter| has_quorum(membership, |node| node == voter));
    let ignores_directories = group == map.get_metadata_group() && !has_sole_voter;
    let has_quorum = has_quorum(membership, |node| get_trust(node) == Some(Trust::Verified))
        || can_elect_unanimously(membership, get_trust)
        || (ignores_directories && can_elect_unanimously(membership, get_saved_trust));
    let is_missing =
        |node: &NodeId| is_voter(membership, *node) && matches!(get_trust(*node), None | Some(Trust::Lost));
    let missing_voters = get_members(membership).into_iter().filter(is_missing).collect();
    let logs = replicas.filter(|(_, replica)| replica.epoch == best.epoch);
    let mut logs: Vec<_> = logs.map(|(node, replica)| (node, replica.evidence.clone())).collect();
    let kept_logs = kept_logs.iter().filter_map(|kept_logs| kept_logs.get(&group));
    // An earlier recovery may have been a drill on snapshots, which leaves no sign of a copy.
    let mut original_nodes = Vec::new();
    for (node, log) in &mut logs {
        let is_unchanged = kept_logs.clone().any(|kept_log| kept_log.shows_current(*node, log));
        log.is_outdated &= !is_unchanged;
        original_nodes.extend((is_unchanged || get_saved_trust(*node) != Some(Trust::Lost)).then_some(*node));
    }
    let kept_index =
        find_kept_index_beside_suspects(membership, &logs, |node| original_nodes.contains(&node));
    // The operator discards the later directories of a superseded cluster. Without them, an election would keep the
    // most complete log, once each unreachable voter has an empty disk.
    let can_elect_with_empty_disks =
        can_elect_unanimously(membership, |node| get_saved_trust(node).or(Some(Trust::Lost)));
    let keeps_whole_log = has_quorum || (is_superseded && can_elect_with_empty_disks);
    // An earlier recovery may have served its own entries. Only an irreplaceable entry may conflict with those.
    let shared_index = kept_logs
        .filter_map(|kept_log| kept_log.find_shared_index(&best.evidence, logs.iter().map(|(_, log)| log)))
        .min();
    let max_kept_index = (shared_index.filter(|_| !has_quorum))
        .and_then(|index| Some(index.max(find_kept_index_of_outdated_logs(membership, logs)?)));
    let committed_index = kept_index.filter(|_| !keeps_whole_log).into_iter().chain(max_kept_index).min();
    let unconfirmed = OperationCounts::default();
    let mut planned = GroupRecovery {
        group,
        survivor,
        last_entry: best.last,
        committed_index,
        unconfirmed,
        missing_voters,
        has_quorum,
    };
    if let Some(index) = committed_index {
        let logs = planned.list_distinct_logs(reports).into_iter().map(|(_, replica)| replica);
        planned.unconfirmed = logs.filter(|log| log.last.index > index).map(|log| log.uncommitted).sum();
    }
    planned
}
