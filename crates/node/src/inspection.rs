//! Read-only access to a node's replicas, for checks of internal invariants.

use tailwater_replica_store::GroupView;
use tailwater_replication::GroupStatus;
use tailwater_types::GroupId;

use crate::Node;

impl Node {
    /// Returns the state of every replica. The result is empty before recovery.
    pub async fn list_group_statuses(&self) -> Vec<GroupStatus> {
        if self.shared.get().is_none() {
            return Vec::new();
        }
        self.call_workers(|context| context.shard.iter_group_statuses().collect::<Vec<_>>()).await.concat()
    }

    /// Returns the last checkpoint of `group`, or `None` before recovery.
    pub fn open_view(&self, group: GroupId) -> Option<GroupView> {
        self.shared.get().map(|shared| shared.store.open_view(group))
    }
}
