//! The file that binds a data directory to one node of one cluster.
//!
//! A second copy replaces the file if it is corrupt or missing.

use serde::{Deserialize, Serialize};
use tailwater_placement::{BootstrapLayout, ClusterDescriptor, MapVersion};
use tailwater_storage::{Disk, FileFormat};
use tailwater_types::{ClusterVersion, NodeId};

use crate::NodeError;

const PATH: &str = "identity";
const BACKUP_PATH: &str = "identity.backup";
const FORMAT: FileFormat = FileFormat {
    magic: *b"TWID",
    version: 5,
    corruption_message: "it is damaged and has no intact copy; empty the directory to restore this node from its peers",
};
/// Has no [`Identity::cluster_version`], and is written at [`ClusterVersion::FIRST_GATED`].
const FORMAT_V4: FileFormat = FileFormat { version: 4, ..FORMAT };

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Identity {
    pub node_id: NodeId,
    pub descriptor: ClusterDescriptor,
    /// Set on an initial voter until its initial replicas are durable, which is before it sends any message.
    pub needs_bootstrap: bool,
    /// See [`tailwater_placement::Member::admission_version`].
    pub admission_version: MapVersion,
    /// Tells the directory and its copies from an empty replacement: the run that joined the cluster. Zero before version 3.
    pub directory_id: u64,
    /// Tells a directory that has lost `cluster-versions/` from one of a release without the version gate.
    /// Absent at [`ClusterVersion::FIRST_GATED`]. It precedes the other fields in the file.
    #[serde(skip)]
    pub cluster_version: Option<ClusterVersion>,
}

/// Returns the number of replicas of each group in the cluster that `disk` belongs to, if any.
pub fn read_replica_count(disk: &dyn Disk) -> Result<Option<u8>, NodeError> {
    Ok(Identity::load(disk)?.map(|identity| identity.descriptor.replica_count))
}

impl Identity {
    /// Returns `None` on an empty node.
    pub fn load(disk: &dyn Disk) -> Result<Option<Self>, NodeError> {
        let [primary, backup] = [PATH, BACKUP_PATH].map(|path| Self::load_copy(disk, path));
        match (primary, backup) {
            (Ok(Some(identity)), Ok(Some(_))) => Ok(Some(identity)),
            (Ok(Some(identity)), _) | (_, Ok(Some(identity))) => {
                tracing::warn!("restoring a damaged or missing copy of the identity file");
                identity.save(disk)?;
                Ok(Some(identity))
            }
            (primary, backup) => primary.and(backup),
        }
    }

    /// Returns the first usable copy, and repairs none.
    pub fn peek(disk: &dyn Disk) -> Option<Self> {
        [PATH, BACKUP_PATH].into_iter().find_map(|path| Self::load_copy(disk, path).ok()?)
    }

    fn load_copy(disk: &dyn Disk, path: &str) -> Result<Option<Self>, NodeError> {
        let content = disk.read_file(path).map_err(NodeError::wrap_io_error("read the identity file"))?;
        content.map(|content| Self::decode(&content).map_err(NodeError::Identity)).transpose()
    }

    fn decode(content: &[u8]) -> Result<Self, String> {
        let get_format = |version| FileFormat { version, ..FORMAT };
        let version_1 = get_format(1).decode(content).map(|(node_id, fields, needs_bootstrap)| {
            (node_id, fields, BootstrapLayout::Ring, needs_bootstrap)
        });
        let version_2 = version_1.or_else(|_| get_format(2).decode(content)).map(|fields| (fields, 0, 0));
        let Ok(((node_id, fields, bootstrap_layout, needs_bootstrap), admission_version, directory_id)) =
            version_2.or_else(|_| get_format(3).decode(content))
        else {
            return FORMAT_V4.decode(content).or_else(|_| {
                let (version, identity) = FORMAT.decode(content)?;
                Ok(Self { cluster_version: Some(version), ..identity })
            });
        };
        let (cluster_id, group_count, replica_count, nodes, restore_source) = fields;
        let descriptor = ClusterDescriptor {
            cluster_id,
            group_count,
            replica_count,
            nodes,
            restore_source,
            bootstrap_layout,
            partition_delimiter: None,
        };
        Ok(Self {
            node_id,
            descriptor,
            needs_bootstrap,
            admission_version,
            directory_id,
            cluster_version: None,
        })
    }

    /// Raises [`Self::cluster_version`] in the identity of `disk`, if it has one.
    pub fn raise_cluster_version(disk: &dyn Disk, version: ClusterVersion) -> Result<(), NodeError> {
        match Self::peek(disk) {
            Some(identity) if version > identity.cluster_version.unwrap_or(ClusterVersion::FIRST_GATED) => {
                Self { cluster_version: Some(version), ..identity }.save(disk)
            }
            _ => Ok(()),
        }
    }

    pub fn save(&self, disk: &dyn Disk) -> Result<(), NodeError> {
        let content = match self.cluster_version {
            Some(version) => FORMAT.encode(&(version, self)),
            None => FORMAT_V4.encode(self),
        };
        // The backup is never older than the file.
        [BACKUP_PATH, PATH]
            .iter()
            .try_for_each(|path| disk.replace_file(path, &content))
            .map_err(NodeError::wrap_io_error("save the identity file"))
    }
}

#[cfg(test)]
mod tests {
    use tailwater_types::{ClusterId, RunId};

    use super::*;

    #[test]
    fn decode_earlier_versions_without_delimiter() {
        let descriptor =
            (ClusterId(7), 24_u32, 1_u8, vec![(NodeId(2), RunId(3), "zone", "host:1")], None::<()>);
        let content = FileFormat { version: 1, ..FORMAT }.encode(&(NodeId(2), &descriptor, true));
        let identity = Identity::decode(&content).unwrap();
        assert_eq!(identity.descriptor.bootstrap_layout, BootstrapLayout::Ring);
        assert_eq!((identity.descriptor.group_count, identity.needs_bootstrap), (24, true));
        let fields = (NodeId(2), &descriptor, BootstrapLayout::Ring, true);
        let content = FileFormat { version: 2, ..FORMAT }.encode(&fields);
        assert_eq!(Identity::decode(&content).as_ref(), Ok(&identity));
        let mut identity = Identity { admission_version: 5, directory_id: 6, ..identity };
        let content = FileFormat { version: 3, ..FORMAT }.encode(&(fields, 5_u64, 6_u64));
        assert_eq!(Identity::decode(&content).as_ref(), Ok(&identity));
        assert_eq!(identity.descriptor.partition_delimiter.replace("/~/".parse().unwrap()), None);
        assert_eq!(Identity::decode(&FORMAT_V4.encode(&identity)), Ok(identity));
    }
}
