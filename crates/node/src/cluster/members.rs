//! Carries requests to change the node list to the coordinator, and admits empty nodes.

use std::time::Duration;

use tailwater_placement::{ClusterDescriptor, ClusterMap, MemberChange, MemberChangeError};
use tailwater_tiering::find_catalog;
use tokio::time::{sleep, timeout};

use super::MapUpdate;
use crate::control::ControlRequest;
use crate::{Node, NodeError};

/// How long a request waits for a coordinator.
const CHANGE_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_millis(200);

type ChangeResult = Result<(), MemberChangeError>;

impl Node {
    /// Commits `change` in the metadata group, retrying through an election.
    pub async fn change_members(&self, change: MemberChange) -> ChangeResult {
        let retry = async {
            loop {
                match self.submit_member_change(change.clone(), true).await {
                    Err(MemberChangeError::Unavailable) => sleep(RETRY_DELAY).await,
                    result => return result,
                }
            }
        };
        timeout(CHANGE_TIMEOUT, retry).await.unwrap_or(Err(MemberChangeError::Unavailable))
    }

    /// Makes one attempt. A request is forwarded at most once.
    pub(crate) async fn submit_member_change(&self, change: MemberChange, may_forward: bool) -> ChangeResult {
        let receiver =
            self.cluster.coordination.lock().as_mut().map(|state| state.queue_request(change.clone()));
        let address = self.find_coordinator().and_then(|node| self.addresses.find_address(node));
        let result = match (receiver, address.filter(|_| may_forward), self.get_descriptor()) {
            (Some(receiver), ..) => receiver.await.ok(),
            (None, Some(address), Some(&ClusterDescriptor { cluster_id, .. })) => {
                let request = ControlRequest::ChangeMembers { cluster_id, change, may_forward: false };
                self.call_node(&address, &request).await.ok()
            }
            _ => None,
        };
        result.unwrap_or(Err(MemberChangeError::Unavailable))
    }

    /// Returns a map that lists this empty node, through the member at `address`, or `None` if the
    /// attempt should be repeated. A replacement for a listed node needs no metadata group.
    pub(crate) async fn request_admission(
        &self,
        address: &str,
        descriptor: &ClusterDescriptor,
    ) -> Result<Option<ClusterMap>, NodeError> {
        let (node, cluster_id) = (self.build_introduction().node, descriptor.cluster_id);
        let refuse = |cause| NodeError::NotAdmitted { cluster_id, cause };
        let mut map = ClusterMap::create_initial(descriptor);
        for has_joined in [false, true] {
            let request = ControlRequest::GetMapUpdate { cluster_id, base_version: map.version };
            let Ok(Some(MapUpdate { changes, .. })) = self.call_node(address, &request).await else { break };
            map = map.apply_changes(changes).unwrap_or(map);
            if map.check_replacement(&node).map_err(refuse)? {
                return Ok(Some(map));
            } else if !has_joined {
                // Objects that a node uploads to another bucket are lost to the cluster.
                if find_catalog(&*self.environment.object_store, cluster_id, CHANGE_TIMEOUT).await
                    == Some(false)
                {
                    tracing::warn!(
                        "not joining: object_store.url has no {cluster_id}/cluster.json; use the cluster's URL"
                    );
                    break;
                }
                let change = MemberChange::Join(node.clone());
                match self
                    .call_node(
                        address,
                        &ControlRequest::ChangeMembers { cluster_id, change, may_forward: true },
                    )
                    .await
                {
                    Ok(Ok(())) => {}
                    Ok(Err(MemberChangeError::Unavailable)) | Err(_) => break,
                    Ok(Err(cause)) => return Err(refuse(cause)),
                }
            }
        }
        Ok(None)
    }
}
