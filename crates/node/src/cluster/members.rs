//! Carries requests to change the node list to the coordinator, and exchanges addresses with the members.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tailwater_placement::{ClusterLayout, MapVersion, MemberChange, MemberChangeError, MemberState};
use tailwater_types::{ClusterId, NodeId};
use tokio::time::sleep;

use super::{ClusterView, MapUpdate};
use crate::NodeError;
use crate::control::{ControlRequest, Introduction};

pub(crate) const MIN_POLL_INTERVAL: Duration = Duration::from_millis(50);
pub(crate) const MAX_POLL_INTERVAL: Duration = Duration::from_secs(2);
/// A node asks this many seeds at a time, so that polling is not all-to-all.
pub(crate) const POLLED_SEED_COUNT: usize = 3;

const ADDRESS_CHECK_INTERVAL: Duration = Duration::from_secs(2);
const READMISSION_CHECK_INTERVAL: Duration = Duration::from_millis(200);

type ChangeResult = Result<(), MemberChangeError>;

impl ClusterView {
    /// Makes one attempt. A request is forwarded at most once.
    pub(crate) async fn submit_member_change(&self, change: MemberChange, may_forward: bool) -> ChangeResult {
        // The coordinator may run the previous release, and so may any node that would take over from it.
        let cluster_version = self.node.versions.get_cluster_version();
        if change == MemberChange::FormTriples
            && cluster_version < ClusterLayout::Triples.get_required_version()
        {
            return Err(MemberChangeError::UnfinalizedUpgrade(cluster_version));
        }
        let receiver = self.coordination.lock().as_mut().map(|state| state.queue_request(change.clone()));
        let address = self.find_coordinator().and_then(|node| self.node.addresses.find_address(node));
        let result = match (receiver, address.filter(|_| may_forward)) {
            (Some(receiver), ..) => receiver.await.ok(),
            (None, Some(address)) => {
                let cluster_id = self.descriptor.cluster_id;
                let request = ControlRequest::ChangeMembers { cluster_id, change, may_forward: false };
                self.node.call_node(&address, &request).await.ok()
            }
            _ => None,
        };
        result.unwrap_or(Err(MemberChangeError::Unavailable))
    }

    /// Exchanges addresses with the first seeds once, retrying until they answer. Fails if most of them
    /// belong to one other cluster that expects this node, because this node then has the wrong data directory.
    pub(crate) async fn introduce_to_seeds(&self) -> Result<(), NodeError> {
        let own_introduction = self.node.build_introduction(Some(self.descriptor.cluster_id));
        let own_cluster_id = self.descriptor.cluster_id;
        let request = ControlRequest::Introduce(own_introduction);
        let mut pending_seeds: Vec<_> =
            self.node.config.seeds.iter().take(POLLED_SEED_COUNT).cloned().collect();
        let asked_count = pending_seeds.len();
        let mut foreign_seed_counts = BTreeMap::<ClusterId, usize>::new();
        let mut poll_interval = MIN_POLL_INTERVAL;
        while !pending_seeds.is_empty() {
            let results = self.node.call_nodes::<Introduction>(&pending_seeds, &request).await;
            for (address, result) in std::mem::take(&mut pending_seeds).into_iter().zip(results) {
                match result {
                    Ok(Introduction { cluster_id: Some(seed_cluster_id), .. })
                        if seed_cluster_id != own_cluster_id =>
                    {
                        tracing::error!(%address, %seed_cluster_id, %own_cluster_id, "seed belongs to another cluster");
                        let seed_count = foreign_seed_counts.entry(seed_cluster_id).or_default();
                        *seed_count += 1;
                        if 2 * *seed_count > asked_count && self.is_listed_by(&address, seed_cluster_id).await
                        {
                            return Err(NodeError::WrongCluster { own_cluster_id, seed_cluster_id });
                        }
                    }
                    Ok(introduction) => self.record_address(&introduction),
                    Err(_) => pending_seeds.push(address),
                }
            }
            sleep(poll_interval).await;
            poll_interval = MAX_POLL_INTERVAL.min(2 * poll_interval);
        }
        Ok(())
    }

    /// Returns whether the map of cluster `cluster_id` at `address` has a member with this node's ID and address.
    /// A cluster that has only reused the address of a removed or moved seed has none.
    async fn is_listed_by(&self, address: &str, cluster_id: ClusterId) -> bool {
        let request = ControlRequest::GetMapUpdate { cluster_id, base_version: MapVersion::default() };
        let Ok(Some(MapUpdate { changes, .. })) = self.node.call_node(address, &request).await else {
            return false;
        };
        changes.members.get(&self.node.config.node_id).is_some_and(|member| {
            member.state != MemberState::Removed && member.address == self.node.config.address
        })
    }

    pub(crate) fn record_address(&self, introduction: &Introduction) {
        let (Introduction { node, cluster_id, admission_version }, map) = (introduction, self.get_map());
        if *cluster_id == Some(self.descriptor.cluster_id)
            && node.id != self.node.config.node_id
            && map.members.contains_key(&node.id)
            && !map.is_readmitted(node.id, *admission_version)
        {
            self.node.addresses.set_address(node.id, &node.address);
        }
    }

    /// Fails once the map shows that another data directory has joined with this removed node's ID.
    pub(crate) async fn watch_for_readmission(&self) -> Result<(), NodeError> {
        let node_id = self.node.config.node_id;
        while !self.get_map().is_readmitted(node_id, self.node.get_admission_version()) {
            sleep(READMISSION_CHECK_INTERVAL).await;
        }
        Err(NodeError::Identity(format!(
            "node {node_id} was removed, and another node has joined with its ID; to use this machine again, \
             empty the directory and choose a new node.id"
        )))
    }

    /// Returns to a member's address in the map once the member answers there, and not at the address that it has
    /// announced. A duplicate process leaves such an announcement behind.
    pub(crate) async fn replace_outdated_addresses(&self) {
        let cluster_id = Some(self.descriptor.cluster_id);
        let request = ControlRequest::Introduce(self.node.build_introduction(cluster_id));
        let answers_at = async |node: NodeId, address: &str| {
            let result = self.node.call_node::<Introduction>(address, &request).await;
            result.is_ok_and(|introduction| {
                (introduction.node.id, introduction.cluster_id) == (node, cluster_id)
            })
        };
        loop {
            sleep(ADDRESS_CHECK_INTERVAL).await;
            let map = self.get_map();
            for (node, member) in map.iter_members().filter(|(node, _)| *node != self.node.config.node_id) {
                let find_announced =
                    || self.node.addresses.find_address(node).filter(|address| *address != member.address);
                if let Some(announced_address) = find_announced()
                    && !answers_at(node, &announced_address).await
                    && answers_at(node, &member.address).await
                    && find_announced() == Some(announced_address)
                {
                    self.node.addresses.set_address(node, &member.address);
                }
            }
        }
    }

    /// Resolves each member's address once, so that a first connection succeeds during an outage of DNS.
    pub(crate) async fn resolve_peer_addresses(&self) {
        let mut resolved_addresses = BTreeSet::new();
        loop {
            for address in self.node.addresses.list_peer_addresses(self.node.config.node_id) {
                if !resolved_addresses.contains(&address) && self.node.resolve_address(&address).await.is_ok()
                {
                    resolved_addresses.insert(address);
                }
            }
            sleep(ADDRESS_CHECK_INTERVAL).await;
        }
    }

    /// Returns the addresses of the other voters of this node's groups, in ascending order of ID.
    pub(crate) fn list_replication_peers(&self) -> Vec<String> {
        self.collect_replication_peers()
            .into_iter()
            .filter_map(|node| self.node.addresses.find_address(node))
            .collect()
    }

    /// Returns the other voters of this node's groups.
    pub(crate) fn collect_replication_peers(&self) -> BTreeSet<NodeId> {
        let (map, own_id) = (self.get_map(), self.node.config.node_id);
        let voter_sets = map.groups.iter().map(|placement| &placement.voters);
        let mut peers = BTreeSet::new();
        peers.extend(voter_sets.filter(|voters| voters.contains(&own_id)).flatten().copied());
        peers.remove(&own_id);
        peers
    }
}
