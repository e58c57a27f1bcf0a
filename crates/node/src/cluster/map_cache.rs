//! The node's copy of the cluster map: in memory, in the workers, and in the file `cluster-map`.
//!
//! The file only shortens a restart. Without it the node starts from the bootstrap map and asks other nodes.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tailwater_placement::{ClusterDescriptor, ClusterMap, MapVersion, Member};
use tailwater_storage::{Disk, FileFormat};
use tailwater_types::codec::compute_checksum;
use tailwater_types::{Bytes, GroupId, NodeId, Priority};
use tokio::sync::Notify;
use tokio::time::sleep;

use super::ClusterView;
use crate::address_book::collect_zones;
use crate::forwarding_grid::Grid;
use crate::local_node::LocalNode;
use crate::worker_request::WorkerRequest;

const PATH: &str = "cluster-map";
/// Also the format of the map in the metadata group's log.
const FORMAT: FileFormat = FileFormat { magic: *b"TWCM", version: 2, corruption_message: "it is damaged" };
/// A map and its settings. It is written only while there are settings, which needs cluster version 3.
const FORMAT_WITH_SETTINGS: FileFormat = FileFormat { version: 3, ..FORMAT };
/// Its members have no admission version.
const FORMAT_V1: FileFormat = FileFormat { version: 1, ..FORMAT };
const MIN_SAVE_INTERVAL: Duration = Duration::from_secs(1);
/// The grid bounds the sockets, but has saved no packets on 96 nodes. See `journal/forwarding-grid.md`.
const DEFAULT_MAX_MESH_NODE_COUNT: usize = 100;

/// A map with its encoding.
pub(crate) struct CachedMap {
    pub map: Arc<ClusterMap>,
    pub encoding: Bytes,
    /// Tells apart two maps of one version, which a forced recovery of the metadata group can leave.
    pub checksum: u32,
}

impl CachedMap {
    pub fn new(map: ClusterMap) -> Self {
        let encoding = if map.settings.is_empty() {
            FORMAT.encode(&map)
        } else {
            FORMAT_WITH_SETTINGS.encode(&(&map, &map.settings))
        };
        let checksum = compute_checksum(&encoding[..encoding.len() - size_of::<u32>()]);
        Self { map: Arc::new(map), encoding: encoding.into(), checksum }
    }

    pub fn decode(encoding: &[u8]) -> Result<Self, String> {
        if let Ok((map, settings)) = FORMAT_WITH_SETTINGS.decode(encoding) {
            return Ok(Self::new(ClusterMap { settings, ..map }));
        }
        let Ok((version, replica_count, members, groups)) =
            FORMAT_V1.decode::<(_, _, Vec<(_, (_, _, _, _))>, _)>(encoding)
        else {
            return FORMAT.decode(encoding).map(Self::new);
        };
        let members = members.into_iter().map(|(node, (zone, address, state, version))| {
            (node, Member { zone, address, state, version, admission_version: 0 })
        });
        Ok(Self::new(ClusterMap {
            version,
            replica_count,
            members: members.collect(),
            groups,
            ..ClusterMap::default()
        }))
    }
}

fn install_grid(node: &LocalNode, map: &ClusterMap) {
    let max_mesh_node_count = node.config.tuning.max_mesh_node_count.unwrap_or(DEFAULT_MAX_MESH_NODE_COUNT);
    let grid = Grid::build(map, node.config.node_id, max_mesh_node_count).map(Arc::new);
    node.addresses.update_topology(|topology| topology.grid = grid);
}

fn iter_admission_versions(map: &ClusterMap) -> impl Iterator<Item = (NodeId, MapVersion)> {
    map.members.iter().map(|(&node, member)| (node, member.admission_version))
}

/// Returns the saved map, if it is usable. Blocks on disk.
pub(crate) fn load_saved_map(disk: &dyn Disk, descriptor: &ClusterDescriptor) -> Option<CachedMap> {
    let content = disk.read_file(PATH).map_err(|error| error.to_string()).transpose()?;
    (content.and_then(|content| CachedMap::decode(&content)))
        .inspect_err(|cause| tracing::warn!(cause, "ignoring the file `{PATH}`"))
        .ok()
        .filter(|cached| cached.map.get_metadata_group().0 == descriptor.group_count)
}

impl ClusterView {
    /// Without `map`, the view starts from the bootstrap map.
    pub(crate) fn new(node: &Arc<LocalNode>, descriptor: &ClusterDescriptor, map: Option<CachedMap>) -> Self {
        let cached = Arc::new(map.unwrap_or_else(|| CachedMap::new(ClusterMap::create_initial(descriptor))));
        cached.map.members.iter().for_each(|(&id, member)| node.addresses.set_address(id, &member.address));
        node.addresses.set_address(node.config.node_id, &node.config.address);
        node.addresses.set_member_states(cached.map.members.iter().map(|(&id, member)| (id, member.state)));
        node.addresses.set_admission_versions(iter_admission_versions(&cached.map));
        node.addresses.set_zones(collect_zones(&cached.map));
        node.adopt_settings(&cached.map.settings);
        install_grid(node, &cached.map);
        let map_changed = Notify::new();
        map_changed.notify_one();
        Self {
            node: node.clone(),
            descriptor: Arc::new(descriptor.clone()),
            map: Mutex::new(cached),
            map_changed,
            hint: Mutex::default(),
            report_requested: Notify::new(),
            unanswered_report_count: Default::default(),
            are_most_members_silent: Default::default(),
            coordination: Mutex::default(),
            observed_positions: Mutex::default(),
            informed_observers: Mutex::default(),
            queue_delays: Mutex::default(),
            timers_copy: Mutex::default(),
        }
    }

    pub(crate) fn get_cached_map(&self) -> Arc<CachedMap> {
        self.map.lock().clone()
    }

    pub(crate) fn get_map(&self) -> Arc<ClusterMap> {
        self.get_cached_map().map.clone()
    }

    /// Makes `cached` the current map, unless that is newer.
    pub(crate) fn install_map(&self, cached: CachedMap) {
        let mut current = self.map.lock();
        let (map, previous_map) = (cached.map.clone(), current.map.clone());
        if previous_map.version > map.version {
            return;
        }
        // An address that a node has announced stays until the map changes that node's address.
        for (&node, member) in map.members.iter().filter(|(node, _)| **node != self.node.config.node_id) {
            let previous_member = previous_map.members.get(&node);
            if previous_member.is_none_or(|previous| previous.address != member.address) {
                self.node.addresses.set_address(node, &member.address);
            }
        }
        self.node.addresses.set_member_states(map.members.iter().map(|(&id, member)| (id, member.state)));
        self.node.addresses.set_admission_versions(iter_admission_versions(&map));
        self.node.adopt_settings(&map.settings);
        install_grid(&self.node, &map);
        *current = Arc::new(cached);
        self.map_changed.notify_one();
        // Workers read the whole map when they start. The lock keeps these calls in order.
        let changed_groups =
            map.iter_groups().filter(|(group, placement)| previous_map.get_group(*group) != *placement);
        let changed_groups: Arc<[GroupId]> = changed_groups.map(|(group, _)| group).collect();
        let zones = collect_zones(&map);
        self.node.addresses.set_zones(zones.clone());
        for worker in 0..self.node.config.worker_count {
            let (map, changed_groups, zones) = (map.clone(), changed_groups.clone(), zones.clone());
            self.node.workers.send_request(worker, WorkerRequest::SetMap { map, changed_groups, zones });
        }
    }

    pub(crate) async fn save_changed_maps(&self) {
        loop {
            self.map_changed.notified().await;
            let (disk, encoding) =
                (self.node.environment.disk.clone(), self.get_cached_map().encoding.clone());
            let save = move || disk.replace_file(PATH, &encoding);
            if let Err(error) = self.node.environment.executor.run(Priority::Checkpoint, save).await {
                tracing::warn!(%error, "cannot save the file `{PATH}`");
            }
            sleep(MIN_SAVE_INTERVAL).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use tailwater_placement::{GroupPlacement, MemberState};
    use tailwater_types::{NodeId, NodeList};

    use super::*;

    #[test]
    fn decode_map_of_version_1() {
        let members = BTreeMap::from([(NodeId(2), ("zone", "host:1", MemberState::Draining, 6_u64))]);
        let voters = [NodeId(2)].into_iter().collect();
        let groups = vec![GroupPlacement { voters, previous_nodes: NodeList::new(), version: 5 }];
        let map = CachedMap::decode(&FORMAT_V1.encode(&(7_u64, 1_u8, members, &groups))).unwrap().map;
        let (zone, address) = ("zone".into(), "host:1".into());
        let member = Member { zone, address, state: MemberState::Draining, version: 6, admission_version: 0 };
        assert_eq!(
            *map,
            ClusterMap {
                version: 7,
                replica_count: 1,
                members: [(NodeId(2), member)].into(),
                groups,
                ..ClusterMap::default()
            }
        );
    }
}
