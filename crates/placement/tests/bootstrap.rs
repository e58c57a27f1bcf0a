//! The bootstrap maps, which are part of the disk format.

use tailwater_placement::*;
use tailwater_types::{ClusterId, NodeId, RunId, codec};

/// Covers 1 to 60 nodes with equal, unequal and no zones.
fn compute_checksum_of_maps(bootstrap_layout: BootstrapLayout, replica_count: u8) -> u32 {
    let mut encoding = Vec::new();
    for pattern in ["abc", "a", "ab", "abcd", "aaaaabbbbccc", "aaaaaaabc"] {
        for (node_count, group_count) in
            [1, 3, 4, 6, 9, 17, 18, 20, 31, 48, 60].into_iter().zip([3072, 24, 100].repeat(4))
        {
            let nodes =
                (1..=node_count.max(replica_count.into())).zip(pattern.chars().cycle()).map(|(id, zone)| {
                    NodeDescriptor {
                        id: NodeId(id),
                        run_id: RunId(0),
                        zone: zone.into(),
                        address: String::new(),
                    }
                });
            let map = ClusterMap::create_initial(&ClusterDescriptor {
                cluster_id: ClusterId(0),
                group_count,
                replica_count,
                nodes: nodes.collect(),
                restore_source: None,
                partition_delimiter: None,
                bootstrap_layout,
            });
            encoding.extend(codec::encode(&(&map, &map.settings)));
        }
    }
    codec::compute_checksum(&encoding)
}

/// The values for `Ring` and `Cells` are those of release 0.4. None may ever change.
#[test]
fn match_golden_bootstrap_maps() {
    let checksums = [BootstrapLayout::Ring, BootstrapLayout::Cells, BootstrapLayout::Triples]
        .map(|layout| [1, 3, 5].map(|replica_count| compute_checksum_of_maps(layout, replica_count)));
    assert_eq!(
        checksums,
        [
            [4019936408, 2714106032, 3255608949],
            [2908980761, 1724738020, 2141483046],
            [1680649793, 3381171106, 1179689783]
        ]
    );
}
