//! Backups of the metadata group's voters, beside nodes that have a permit.

use std::collections::BTreeMap;
use std::time::Duration;

use tailwater_tiering::Ownership;
use tailwater_types::NodeId;
use tokio::time::sleep;

use crate::cluster::{Launcher, Machine, Process, run_test, wait_until};
use crate::identity::snapshot_to_new_machine;
use crate::membership::grow_cluster;
use crate::{check_streams, create_streams};

type Processes = BTreeMap<u32, Process>;

/// Exceeds the pause between two publications of a WAL position by one of five nodes.
const PUBLICATION_DELAY: Duration = Duration::from_secs(28);

fn restart_nodes(launcher: &mut Launcher, processes: &mut Processes, machines: &BTreeMap<u32, Machine>) {
    processes.retain(|id, _| !machines.contains_key(id));
    processes.extend(machines.iter().map(|(&id, machine)| (id, launcher.start_node(id, machine).unwrap())));
}

fn snapshot_machines(machines: &BTreeMap<u32, Machine>) -> BTreeMap<u32, Machine> {
    machines.iter().map(|(&id, machine)| (id, snapshot_to_new_machine(machine))).collect()
}

/// Returns a cluster with 40 streams and `replica_count + 1` nodes, and the machines of the metadata group's voters.
async fn create_cluster(launcher: &mut Launcher, replica_count: u32) -> (BTreeMap<u32, Machine>, Processes) {
    launcher.seed_count = replica_count + 1;
    let mut machines = (1..=replica_count + 1).map(|id| (id, Machine::default())).collect();
    let mut processes = Processes::new();
    restart_nodes(launcher, &mut processes, &machines);
    processes[&1].node.initialize_cluster(8, Some(replica_count as u8)).await.unwrap();
    create_streams(&processes[&1], 0..40).await;
    sleep(Duration::from_secs(8)).await;
    let map = processes[&1].node.get_cluster_map().unwrap();
    machines.retain(|&id, _| map.get_group(map.get_metadata_group()).voters.contains(&NodeId(id)));
    (machines, processes)
}

/// Restarts `voters` while the other nodes are cut off, so that the coordinator starts a branch.
async fn start_branch(launcher: &mut Launcher, processes: &mut Processes, voters: &BTreeMap<u32, Machine>) {
    let links = processes.keys().flat_map(|&source| voters.keys().map(move |&voter| (source, voter)));
    let links: Vec<_> = links.filter(|(source, _)| !voters.contains_key(source)).collect();
    launcher.add_faults(|faults| faults.cut_links.extend(links));
    restart_nodes(launcher, processes, voters);
    sleep(Duration::from_secs(5)).await;
    launcher.clear_faults();
}

/// Asserts that no group has a leader if `ids` are all of its voters.
async fn assert_no_leader_among(processes: &Processes, ids: &[u32]) {
    let map = processes[&1].node.get_cluster_map().unwrap();
    let groups = map.iter_groups().take(8);
    let groups: Vec<_> =
        groups.filter(|(_, placement)| placement.voters.iter().all(|node| ids.contains(&node.0))).collect();
    assert!(!groups.is_empty());
    for process in processes.values() {
        let mut statuses = process.node.list_group_statuses().await;
        statuses
            .retain(|status| status.is_available && groups.iter().any(|(group, _)| *group == status.group));
        assert_eq!(statuses, [], "backups lead without their acknowledged appends");
    }
}

#[test]
fn refuse_backups_of_metadata_voters_beside_running_node() {
    for (replica_count, starts_branch) in [(1, true), (3, true), (1, false), (3, false)] {
        run_test(async |mut launcher| {
            let (voters, mut processes) = create_cluster(&mut launcher, replica_count).await;
            let backups = snapshot_machines(&voters);
            if starts_branch {
                start_branch(&mut launcher, &mut processes, &voters).await;
            }
            create_streams(&processes[&1], 40..80).await;
            sleep(PUBLICATION_DELAY).await;

            restart_nodes(&mut launcher, &mut processes, &backups);
            sleep(Duration::from_secs(15)).await;
            assert_no_leader_among(&processes, &Vec::from_iter(voters.keys().copied())).await;
            assert_eq!(processes[&1].node.get_bucket_ownership(), Some(Ownership::Superseded));

            if replica_count == 1 {
                restart_nodes(&mut launcher, &mut processes, &voters);
                sleep(Duration::from_secs(5)).await;
                assert_eq!(processes[&1].node.get_bucket_ownership(), Some(Ownership::Owner));
                check_streams(&processes[&1], 80).await;
            }
        });
    }
}

/// The recovery discards the lost disk's heartbeat and position.
#[test]
fn recover_backup_of_sole_coordinator_with_later_heartbeat() {
    run_test(async |mut launcher| {
        let (voters, mut processes) = create_cluster(&mut launcher, 1).await;
        let backups = snapshot_machines(&voters);
        create_streams(&processes[&1], 40..80).await;
        sleep(PUBLICATION_DELAY).await;
        restart_nodes(&mut launcher, &mut processes, &backups);
        sleep(Duration::from_secs(5)).await;
        let node = &processes[&1].node;
        assert_eq!(node.get_bucket_ownership(), Some(Ownership::Superseded));
        node.force_recovery(&node.plan_recovery().await.unwrap().plan_id).await.unwrap();
        check_streams(&processes[&1], 40).await;
    });
}

/// Nothing shows the coordinator's backup as outdated, so the cluster is only contested.
#[test]
fn lead_no_group_on_backup_in_contested_cluster() {
    run_test(async |mut launcher| {
        launcher.seed_count = 3;
        let mut voters = (1..=3).map(|id| (id, Machine::default())).collect();
        let mut processes = Processes::new();
        restart_nodes(&mut launcher, &mut processes, &voters);
        processes[&1].node.initialize_cluster(8, Some(1)).await.unwrap();
        sleep(Duration::from_secs(8)).await;
        let coordinator = processes[&1].node.get_cluster_status().await.coordinator.unwrap();
        let other_id = coordinator % 3 + 1;
        let other_backup = [(other_id, snapshot_to_new_machine(&voters[&other_id]))].into();
        voters.retain(|&id, _| id == coordinator);
        let backups = snapshot_machines(&voters);
        start_branch(&mut launcher, &mut processes, &voters).await;
        create_streams(&processes[&1], 0..40).await;
        sleep(PUBLICATION_DELAY).await;

        // The bucket loses the coordinator's position, and no query reaches an observer.
        processes.retain(|&id, _| id != coordinator);
        crate::restore::delete_objects(&launcher, &format!("/positions/{coordinator}/")).await;
        launcher.network.aliases.lock().extend((1..=3).map(|id| (format!("a{id}"), vec!["nowhere".into()])));
        restart_nodes(&mut launcher, &mut processes, &backups);
        wait_until(async || processes[&1].node.get_bucket_ownership() == Some(Ownership::Contested)).await;
        restart_nodes(&mut launcher, &mut processes, &other_backup);
        sleep(Duration::from_secs(10)).await;
        assert_no_leader_among(&processes, &[other_id]).await;
    });
}

/// Only an observer knows the coordinator's last position.
#[test]
fn own_bucket_on_latest_disk_after_start_on_copy_that_peer_reports_stale() {
    run_test(async |mut launcher| {
        let (voters, mut processes) = create_cluster(&mut launcher, 1).await;
        // The next publication follows after 10 s.
        restart_nodes(&mut launcher, &mut processes, &voters);
        sleep(Duration::from_secs(4)).await;
        let copies = snapshot_machines(&voters);
        create_streams(&processes[&1], 40..80).await;
        sleep(Duration::from_millis(200)).await;
        for machines in [&copies, &voters] {
            restart_nodes(&mut launcher, &mut processes, machines);
            sleep(Duration::from_secs(10)).await;
        }
        assert_eq!(processes[&1].node.get_bucket_ownership(), Some(Ownership::Owner));
        check_streams(&processes[&1], 80).await;
    });
}

/// The end of the state `superseded` is no claim, if the coordinator has only returned to its latest disk.
#[test]
fn elect_no_leader_on_remaining_backups_after_return_of_metadata_voters() {
    run_test(async |mut launcher| {
        let (machines, mut processes) = grow_cluster(&mut launcher, 5).await;
        let mut machines: BTreeMap<_, _> = (1..).zip(machines).collect();
        let map = processes[&1].node.get_cluster_map().unwrap();
        let get_voters = |index| &map.get_group(crate::build_name(index).get_group(8)).voters;
        let index = (40..140)
            .find(|&index| [4, 5].iter().all(|&id| get_voters(index).contains(&NodeId(id))))
            .unwrap();
        let ids: Vec<_> = get_voters(index).iter().map(|node| node.0).collect();
        processes.remove(ids.iter().min().unwrap());
        let backups = snapshot_machines(&machines);
        create_streams(&processes[&4], index..index + 1).await;
        sleep(PUBLICATION_DELAY).await;

        restart_nodes(&mut launcher, &mut processes, &backups);
        wait_until(async || processes[&4].node.get_bucket_ownership() == Some(Ownership::Superseded)).await;
        sleep(Duration::from_secs(3)).await;
        machines.retain(|&id, _| id < 4);
        restart_nodes(&mut launcher, &mut processes, &machines);
        sleep(Duration::from_secs(20)).await;
        assert_no_leader_among(&processes, &ids).await;
    });
}
