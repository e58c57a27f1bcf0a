//! A recovery without a majority of the metadata group, after a drill beside the running cluster.

use std::collections::BTreeMap;
use std::time::Duration;

use tailwater_tiering::Ownership;
use tailwater_types::GroupId;
use tokio::time::sleep;

use super::{get_stream_info, try_recovery};
use crate::cluster::{Launcher, Machine, Process, run_test, wait_until};
use crate::ownership::undetected::append_text;
use crate::ownership::wait_for_ownership;
use crate::{build_name, create_streams};

fn start_nodes(launcher: &mut Launcher, machines: &BTreeMap<u32, Machine>) -> BTreeMap<u32, Process> {
    machines.iter().map(|(&id, machine)| (id, launcher.start_node(id, machine).unwrap())).collect()
}

/// Returns the IDs of the nodes with a replica of `group`. The leader is the last.
async fn list_replica_ids(processes: &BTreeMap<u32, Process>, group: GroupId) -> Vec<u32> {
    let mut replicas = Vec::new();
    for (&id, process) in processes {
        let statuses = process.node.list_group_statuses().await.into_iter();
        replicas
            .extend(statuses.filter(|status| status.group == group).map(|status| (status.is_available, id)));
    }
    replicas.sort_unstable();
    replicas.into_iter().map(|(_, id)| id).collect()
}

/// Expected to fail. See `journal/bugs/recovery-without-coordinator-cuts-after-drill.md`.
#[test]
#[should_panic(expected = "an acknowledged append is cut; has_drill: true")]
fn keep_acknowledged_append_after_drill_without_majority_of_metadata_group() {
    for has_drill in [false, true] {
        run_test(async |mut launcher| {
            let mut machines = BTreeMap::from_iter((1..=7).map(|id| (id, Machine::default())));
            let mut processes = start_nodes(&mut launcher, &machines);
            processes[&1].node.initialize_cluster(8, None).await.unwrap();
            create_streams(&processes[&1], 0..8).await;
            sleep(Duration::from_secs(15)).await;
            let group = build_name(0).get_group(8);
            // A running follower would adopt the drill's position.
            let stopped_id = list_replica_ids(&processes, group).await[0];
            processes.remove(&stopped_id);
            if has_drill {
                launcher.add_faults(|faults| faults.paused_nodes.extend(1..=7));
                let network = launcher.switch_to_new_network();
                let snapshots = (machines.iter()).map(|(&id, machine)| {
                    (id, Machine { marker: Default::default(), ..machine.snapshot_disk() })
                });
                let drill = Vec::from_iter(start_nodes(&mut launcher, &snapshots.collect()).into_values());
                wait_for_ownership(&drill, Ownership::Waiting).await;
                launcher.network = network;
                launcher.clear_faults();
                sleep(Duration::from_secs(5)).await;
                let process = processes.values().next().unwrap();
                wait_until(async || process.node.get_bucket_ownership() == Some(Ownership::Contested)).await;
            }
            let [follower_id, leader_id] = list_replica_ids(&processes, group).await[..] else { panic!() };
            let mut dead_ids = list_replica_ids(&processes, GroupId(8)).await;
            dead_ids.retain(|id| ![follower_id, leader_id].contains(id));
            assert_eq!(dead_ids.len(), 2, "the metadata group must lose its majority");
            let end = append_text(&processes[&leader_id], "last").await.unwrap();
            drop(processes);

            machines.retain(|id, _| *id != leader_id && !dead_ids.contains(id));
            machines.iter().for_each(|(&id, machine)| machine.reboot(id.into()));
            let processes = start_nodes(&mut launcher, &machines);
            sleep(Duration::from_secs(5)).await;
            let process = &processes[&follower_id];
            if try_recovery(process).await.is_err() {
                sleep(Duration::from_secs(5)).await;
                process.node.claim_bucket(true).await.unwrap();
                try_recovery(process).await.unwrap();
            }
            let tail_offset = get_stream_info(process, 0).await.tail_offset;
            assert_eq!(tail_offset, end.offset, "an acknowledged append is cut; has_drill: {has_drill}");
        });
    }
}
