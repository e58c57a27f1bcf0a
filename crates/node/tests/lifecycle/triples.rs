//! Triples at a cluster's creation, and through an upgrade, a recovery and a restore.

use std::collections::BTreeSet;
use std::time::Duration;

use tailwater_node::{ClusterLayout, InitError, MemberChange, MemberChangeError, ReplicationOptions};
use tailwater_types::{ClusterVersion, NodeId, VersionRange};
use tokio::time::sleep;

use crate::cluster::{Launcher, Machine, Process, run_test, wait_until};
use crate::{check_streams, create_streams};

const GROUP_COUNT: u32 = 24;
const OLD_VERSION: ClusterVersion = ClusterVersion::RELEASE_0_4_REPAIRS;
const OLD_RELEASE: VersionRange = VersionRange { newest: OLD_VERSION, ..VersionRange::SUPPORTED };
const TRIPLES: ReplicationOptions =
    ReplicationOptions { replica_count: None, layout: Some(ClusterLayout::Triples) };

/// Starts the nodes from 1, of which the first `old_count` run release 0.4.
fn start_nodes(launcher: &mut Launcher, machines: &[Machine], old_count: u32) -> Vec<Process> {
    launcher.seed_count = machines.len() as u32;
    let start_node = |(id, machine)| {
        launcher.tuning.supported_versions =
            if id <= old_count { OLD_RELEASE } else { VersionRange::SUPPORTED };
        launcher.zones.insert(id, ["a", "b", "c"][id as usize % 3]);
        launcher.start_node(id, machine).unwrap()
    };
    (1..).zip(machines).map(start_node).collect()
}

fn create_machines(count: usize) -> Vec<Machine> {
    (0..count).map(|_| Machine::default()).collect()
}

/// Returns the layout and the different sets of voters, once no group is left to move.
async fn wait_for_placement(process: &Process) -> (ClusterLayout, BTreeSet<BTreeSet<NodeId>>) {
    sleep(Duration::from_secs(2)).await;
    wait_until(async || {
        let status = process.node.get_cluster_status().await;
        (status.groups_available, status.groups_to_move) == (GROUP_COUNT as usize, Some(0))
    })
    .await;
    let map = process.node.get_cluster_map().unwrap();
    let voter_sets = map.groups.iter().map(|placement| placement.voters.iter().copied().collect());
    (process.node.get_cluster_status().await.layout, voter_sets.collect())
}

#[test]
fn create_triples_by_default_from_18_nodes_that_all_support_them() {
    use ClusterLayout::*;
    for (node_count, old_count, layout, expected_layout) in [
        (17, 0, None, Cells),
        (18, 0, None, Triples),
        (18, 1, None, Cells),
        (18, 0, Some(Cells), Cells),
        (6, 0, Some(Triples), Triples),
    ] {
        run_test(async |mut launcher| {
            let processes = start_nodes(&mut launcher, &create_machines(node_count), old_count);
            processes[1]
                .node
                .initialize_cluster(GROUP_COUNT, ReplicationOptions { layout, ..TRIPLES })
                .await
                .unwrap();
            let (layout, voter_sets) = wait_for_placement(&processes[0]).await;
            assert_eq!(
                (layout, voter_sets.len() == node_count / 3),
                (expected_layout, expected_layout == Triples)
            );
        });
    }
}

#[test]
fn refuse_triples_until_upgrade_is_finalized() {
    run_test(async |mut launcher| {
        let machines = create_machines(9);
        let processes = start_nodes(&mut launcher, &machines, 1);
        let result = processes[1].node.initialize_cluster(GROUP_COUNT, TRIPLES).await;
        assert!(matches!(result, Err(InitError::OutdatedNode { node_id: NodeId(1), .. })), "{result:?}");
        processes[1].node.initialize_cluster(GROUP_COUNT, None).await.unwrap();
        create_streams(&processes[0], 0..40).await;
        drop(processes);

        let processes = start_nodes(&mut launcher, &machines, 0);
        wait_for_placement(&processes[0]).await;
        let result = processes[0].node.change_members(MemberChange::FormTriples).await;
        assert_eq!(result, Err(MemberChangeError::UnfinalizedUpgrade(OLD_VERSION)));
        assert!(processes[0].node.get_cluster_settings().is_empty());
        processes[0].node.finalize_upgrade().await.unwrap();
        processes[0].node.change_members(MemberChange::FormTriples).await.unwrap();
        let placement = wait_for_placement(&processes[0]).await;
        assert_eq!((placement.0, placement.1.len()), (ClusterLayout::Triples, 3));
        drop(processes);

        let processes = start_nodes(&mut launcher, &machines, 0);
        assert_eq!(wait_for_placement(&processes[8]).await, placement);
        check_streams(&processes[8], 40).await;
    });
}

#[test]
fn recover_from_loss_of_two_nodes_of_the_coordinators_triple() {
    run_test(async |mut launcher| {
        let mut processes = start_nodes(&mut launcher, &create_machines(9), 0);
        processes[0].node.initialize_cluster(GROUP_COUNT, TRIPLES).await.unwrap();
        create_streams(&processes[0], 0..40).await;
        sleep(Duration::from_secs(10)).await;
        processes.drain(..2);
        sleep(Duration::from_secs(10)).await;
        let plan = processes[0].node.plan_recovery().await.unwrap();
        processes[0].node.force_recovery(&plan.plan_id).await.unwrap();
        processes[0].node.change_members(MemberChange::Remove(vec![NodeId(1), NodeId(2)])).await.unwrap();
        let (layout, voter_sets) = wait_for_placement(&processes[0]).await;
        assert_eq!(layout, ClusterLayout::Triples);
        assert!(
            voter_sets.iter().all(|voters| voters.len() == 3 && voters.first() > Some(&NodeId(2))),
            "{voter_sets:?}"
        );
        check_streams(&processes[6], 40).await;
    });
}

#[test]
fn restore_cells_of_release_0_4_into_triples() {
    run_test(async |mut launcher| {
        let processes = start_nodes(&mut launcher, &create_machines(3), 3);
        processes[0].node.initialize_cluster(GROUP_COUNT, None).await.unwrap();
        create_streams(&processes[0], 0..40).await;
        sleep(Duration::from_secs(10)).await;
        drop(processes);
        launcher.address_prefix = "b";
        let processes = start_nodes(&mut launcher, &create_machines(6), 0);
        processes[0].node.restore_cluster(Default::default(), TRIPLES).await.unwrap();
        assert_eq!(wait_for_placement(&processes[0]).await.1.len(), 2);
        check_streams(&processes[5], 40).await;
    });
}
