//! The state of the metadata group, which it keeps in [`GroupHeader::cluster_metadata`].

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tailwater_types::codec;

use crate::GroupHeader;

/// A magic and a format version. Without them the value is only a cluster map, as in release 0.1.
const PREFIX: &[u8] = b"TWMD\x01";

/// Values that the node crate encodes. Each is empty until it is first set.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct ClusterMetadata {
    /// The cluster map.
    pub cluster_map: Bytes,
    /// The heartbeats by which the cluster owns its prefix in the bucket.
    pub heartbeat_chain: Bytes,
}

impl GroupHeader {
    /// Decodes [`Self::cluster_metadata`]. An unknown format is returned as the map, whose decoder refuses it.
    pub fn get_cluster_metadata(&self) -> ClusterMetadata {
        let metadata = self.cluster_metadata.strip_prefix(PREFIX).and_then(|body| codec::decode(body).ok());
        metadata.unwrap_or_else(|| ClusterMetadata {
            cluster_map: self.cluster_metadata.clone(),
            heartbeat_chain: Bytes::new(),
        })
    }

    pub(crate) fn change_cluster_metadata(&mut self, change: impl FnOnce(&mut ClusterMetadata)) {
        let mut metadata = self.get_cluster_metadata();
        change(&mut metadata);
        self.cluster_metadata = [PREFIX, &codec::encode(&metadata)].concat().into();
    }
}
