//! The node's copy of the cluster map: in memory, in the workers, and in the file `cluster-map`.
//!
//! The file only shortens a restart. Without it the node starts from the bootstrap map and asks other nodes.

use std::sync::Arc;
use std::time::Duration;

use tailwater_placement::{ClusterDescriptor, ClusterMap, GroupPlacement};
use tailwater_replication::ZoneMap;
use tailwater_storage::FileFormat;
use tailwater_types::codec::compute_checksum;
use tailwater_types::{Bytes, GroupId, Priority};
use tokio::time::sleep;

use crate::Node;
use crate::worker::ShardContext;

const PATH: &str = "cluster-map";
/// Also the format of the map in the metadata group's log.
const FORMAT: FileFormat = FileFormat { magic: *b"TWCM", version: 1, corruption_message: "it is damaged" };
const MIN_SAVE_INTERVAL: Duration = Duration::from_secs(1);

/// A map with its encoding.
pub(crate) struct CachedMap {
    pub map: Arc<ClusterMap>,
    pub encoding: Bytes,
    /// Tells apart two maps of one version, which a forced recovery of the metadata group can leave.
    pub checksum: u32,
}

impl CachedMap {
    pub fn new(map: ClusterMap) -> Self {
        let encoding = FORMAT.encode(&map);
        let checksum = compute_checksum(&encoding[..encoding.len() - size_of::<u32>()]);
        Self { map: Arc::new(map), encoding: encoding.into(), checksum }
    }

    pub fn decode(encoding: &[u8]) -> Result<Self, String> {
        FORMAT.decode(encoding).map(Self::new)
    }
}

pub(crate) fn collect_zones(map: &ClusterMap) -> ZoneMap {
    Arc::new(map.iter_members().map(|(node, member)| (node, member.zone.clone())).collect())
}

impl ShardContext {
    /// Gives the router, and the shard if it owns `group`, the group's placement.
    pub(crate) fn set_placement(&mut self, group: GroupId, placement: &GroupPlacement, owns_group: bool) {
        self.router.set_replicas(group, &placement.list_nodes());
        match (owns_group, placement.is_moving()) {
            (true, true) => self.shard.set_target(group, &placement.voters),
            (true, false) => self.shard.set_preferred_leader(group, &placement.voters),
            (false, _) => {}
        }
    }
}

impl Node {
    /// Returns the node's copy of the cluster map, or `None` while the node is empty.
    pub fn get_cluster_map(&self) -> Option<Arc<ClusterMap>> {
        self.cluster.map.lock().as_ref().map(|cached| cached.map.clone())
    }

    pub(crate) fn get_cached_map(&self) -> Arc<CachedMap> {
        self.cluster.map.lock().clone().expect("the node has joined a cluster")
    }

    pub(crate) fn get_map(&self) -> Arc<ClusterMap> {
        self.get_cached_map().map.clone()
    }

    /// Returns the saved map, if it is usable. Blocks on disk.
    pub(crate) fn load_saved_map(&self, descriptor: &ClusterDescriptor) -> Option<CachedMap> {
        let content = self.environment.disk.read_file(PATH).map_err(|error| error.to_string()).transpose()?;
        (content.and_then(|content| CachedMap::decode(&content)))
            .inspect_err(|cause| tracing::warn!(cause, "ignoring the file `{PATH}`"))
            .ok()
            .filter(|cached| cached.map.get_metadata_group().0 == descriptor.group_count)
    }

    /// Makes `cached` the current map, unless that is newer.
    pub(crate) fn install_map(&self, cached: CachedMap) {
        let mut current = self.cluster.map.lock();
        let (map, previous_map) = (cached.map.clone(), current.as_ref().map(|previous| previous.map.clone()));
        if previous_map.as_ref().is_some_and(|previous| previous.version > map.version) {
            return;
        }
        // An address that a node has announced stays until the map changes that node's address.
        for (&node, member) in map.members.iter().filter(|(node, _)| **node != self.config.node_id) {
            let previous_member = previous_map.as_ref().and_then(|previous| previous.members.get(&node));
            if previous_member.is_none_or(|previous| previous.address != member.address) {
                self.addresses.set_address(node, &member.address);
            }
        }
        *current = Some(Arc::new(cached));
        self.cluster.map_changed.notify_one();
        // Workers read the whole map when they start. The lock keeps these calls in order.
        let Some(previous_map) = previous_map else { return };
        let changed_groups =
            map.iter_groups().filter(|(group, placement)| previous_map.get_group(*group) != *placement);
        let changed_groups: Arc<[GroupId]> = changed_groups.map(|(group, _)| group).collect();
        let (worker_count, zones) = (self.config.worker_count, collect_zones(&map));
        for worker in 0..worker_count {
            let (map, changed_groups, zones) = (map.clone(), changed_groups.clone(), zones.clone());
            self.notify_worker(worker, move |context| {
                context.shard.set_zones(zones);
                for &group in changed_groups.iter() {
                    let owns_group = usize::from(group.get_worker(worker_count)) == worker;
                    context.set_placement(group, map.get_group(group), owns_group);
                }
            });
        }
    }

    pub(super) async fn save_changed_maps(&self) {
        loop {
            self.cluster.map_changed.notified().await;
            let (disk, encoding) = (self.environment.disk.clone(), self.get_cached_map().encoding.clone());
            let save = move || disk.replace_file(PATH, &encoding);
            if let Err(error) = self.environment.executor.run(Priority::Checkpoint, save).await {
                tracing::warn!(%error, "cannot save the file `{PATH}`");
            }
            sleep(MIN_SAVE_INTERVAL).await;
        }
    }
}
