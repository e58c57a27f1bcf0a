//! After a forced recovery, a replica is erased only if a node other than the survivor holds the new epoch too.

use std::collections::{BTreeMap, BTreeSet};

use tailwater_raft::get_epoch;
use tailwater_types::{GroupId, LogIndex, Message, NodeId, RaftBody, RunId};

use super::Invariant;
use crate::cluster::Cluster;
use crate::process::{Process, Sample};
use crate::run_state::verify;

const CHECK: &str = "copy before erasure";

#[derive(Default)]
pub(super) struct Redundancy {
    /// The nodes that have sent or acknowledged entries in each epoch after the first.
    holders: BTreeMap<(GroupId, u32), BTreeSet<NodeId>>,
    /// The first sole voter of each such epoch.
    survivors: BTreeMap<(GroupId, u32), NodeId>,
    /// The epoch of each replica that had committed entries in its run's last sample.
    epochs: BTreeMap<RunId, BTreeMap<GroupId, u32>>,
}

impl Redundancy {
    fn check_erasure(&self, cluster: &Cluster, node: NodeId, group: GroupId, epoch: u32) {
        let holder_count = self.holders.get(&(group, epoch)).map(BTreeSet::len);
        verify!(
            CHECK,
            cluster.settings.replica_count == 1 || holder_count > Some(1),
            "node {node} loses its replica of group {group} to epoch {epoch}, which only the survivor holds"
        );
    }
}

impl Invariant for Redundancy {
    fn check_message(&mut self, cluster: &Cluster, sender: &Process, destination: NodeId, message: &Message) {
        let Message::Raft { group, message } = message else { return };
        let epoch = get_epoch(message.term);
        match message.body {
            _ if epoch == 0 => {}
            RaftBody::Append { .. } | RaftBody::AppendResponse { rejected_index: None, .. } => {
                self.holders.entry((*group, epoch)).or_default().insert(sender.node_id);
            }
            RaftBody::Removed { .. } => self.check_erasure(cluster, destination, *group, epoch),
            _ => {}
        }
    }

    fn check_sample(&mut self, cluster: &Cluster, process: &Process, sample: &Sample) {
        let previous_epochs = self.epochs.remove(&process.run_id).unwrap_or_default();
        for status in &sample.groups {
            let epoch = get_epoch(status.term);
            let is_later = previous_epochs.get(&status.group).is_some_and(|&previous| previous < epoch);
            if let [voter] = status.membership.voters[..]
                && status.is_available
                && epoch > 0
                && cluster.settings.replica_count > 1
            {
                let survivor = *self.survivors.entry((status.group, epoch)).or_insert(voter);
                // While only one zone is up, the planner may balance the replicas within it.
                verify!(
                    CHECK,
                    cluster.settings.get_zone(voter) == cluster.settings.get_zone(survivor),
                    "group {} moves from node {survivor} to node {voter} alone, in another zone",
                    status.group
                );
            }
            if status.commit_index > LogIndex::ZERO {
                self.epochs.entry(process.run_id).or_default().insert(status.group, epoch);
            } else if is_later {
                self.check_erasure(cluster, process.node_id, status.group, epoch);
            }
        }
    }
}
