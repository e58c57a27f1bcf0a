//! `cluster.repair_timeout` across changes of the coordinator.

use std::collections::BTreeMap;
use std::time::Duration;

use tailwater_placement::MemberState;
use tailwater_types::NodeId;
use tokio::time::{Instant, sleep};

use crate::cluster::{Launcher, Machine, Process, run_test};
use crate::membership::grow_cluster;

const REPAIR_TIMEOUT: Duration = Duration::from_secs(25);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Six nodes, of which one has crashed.
struct Fixture {
    launcher: Launcher,
    machines: Vec<Machine>,
    processes: BTreeMap<u32, Process>,
    metadata_voters: Vec<u32>,
    /// It is not in `metadata_voters`.
    silent_id: u32,
    crash_time: Instant,
}

impl Fixture {
    async fn create(mut launcher: Launcher) -> Self {
        launcher.tuning.planner.repair_timeout = REPAIR_TIMEOUT;
        let (machines, mut processes) = grow_cluster(&mut launcher, 6).await;
        let map = processes[&1].node.get_cluster_map().unwrap();
        let metadata_voters: Vec<_> =
            map.get_group(map.get_metadata_group()).voters.iter().map(|node| node.0).collect();
        let silent_id = (1..=6).find(|id| !metadata_voters.contains(id)).unwrap();
        processes.remove(&silent_id);
        Self { launcher, machines, processes, metadata_voters, silent_id, crash_time: Instant::now() }
    }

    fn start_node(&mut self, id: u32) {
        self.processes.insert(id, self.launcher.start_node(id, &self.machines[id as usize - 1]).unwrap());
    }

    async fn find_coordinator(&self) -> u32 {
        self.processes.values().next().unwrap().node.get_cluster_status().await.coordinator.unwrap()
    }

    /// Returns whether a node knows the silent one as dead within `duration`.
    async fn wait_for_death(&self, duration: Duration) -> bool {
        let deadline = Instant::now() + duration;
        while Instant::now() < deadline {
            let mut maps = self.processes.values().filter_map(|process| process.node.get_cluster_map());
            if maps.any(|map| map.get_member_state(NodeId(self.silent_id)) == MemberState::Dead) {
                return true;
            }
            sleep(POLL_INTERVAL).await;
        }
        false
    }

    /// Runs the silent node for 2 s, and returns the time of its second crash.
    async fn run_silent_node_briefly(&mut self) -> Instant {
        self.start_node(self.silent_id);
        sleep(Duration::from_secs(2)).await;
        self.processes.remove(&self.silent_id);
        Instant::now()
    }

    async fn assert_death_after_full_timeout(&self, crash_time: Instant) {
        assert!(self.wait_for_death(2 * REPAIR_TIMEOUT).await);
        // The last heartbeat precedes the crash.
        let min_silence = REPAIR_TIMEOUT - Duration::from_secs(1);
        assert!(crash_time.elapsed() >= min_silence, "dead after {:?}", crash_time.elapsed());
    }
}

#[test]
fn declare_node_dead_while_coordinators_restart() {
    run_test(async |launcher| {
        let mut fixture = Fixture::create(launcher).await;
        while !fixture.wait_for_death(Duration::from_secs(7)).await {
            assert!(fixture.crash_time.elapsed() < 2 * REPAIR_TIMEOUT, "the silent node is still active");
            let coordinator = fixture.find_coordinator().await;
            fixture.processes.remove(&coordinator);
            sleep(Duration::from_secs(1)).await;
            fixture.start_node(coordinator);
        }
        fixture.assert_death_after_full_timeout(fixture.crash_time).await;
    });
}

/// No coordinator hears the node's brief run. Only its peers' heartbeat ages show it.
#[test]
fn restart_timeout_of_node_that_ran_between_two_coordinators() {
    run_test(async |launcher| {
        let mut fixture = Fixture::create(launcher).await;
        assert!(!fixture.wait_for_death(Duration::from_secs(20)).await);
        let coordinator = fixture.find_coordinator().await;
        fixture.processes.remove(&coordinator);
        let voters = fixture.metadata_voters.clone();
        fixture.launcher.add_faults(|faults| {
            faults.paused_nodes.extend(&voters);
            faults.cut_links.extend(voters.iter().map(|&voter| (fixture.silent_id, voter)));
        });
        let crash_time = fixture.run_silent_node_briefly().await;
        // The leaders must report the node as unhealthy again, and the copies of the timers must not expire.
        sleep(Duration::from_secs(2)).await;
        fixture.launcher.clear_faults();
        // After the election, the previous coordinator returns, because two silent nodes are a mass outage.
        sleep(Duration::from_secs(4)).await;
        fixture.start_node(coordinator);
        fixture.assert_death_after_full_timeout(crash_time).await;
    });
}

/// No process that has heard the node's brief run survives. The metadata group's voters are paused or stopped meanwhile.
#[test]
fn restart_timeout_after_long_pause_and_after_full_stop() {
    for is_paused in [true, false] {
        run_test(async |launcher| {
            let mut fixture = Fixture::create(launcher).await;
            assert!(!fixture.wait_for_death(Duration::from_secs(20)).await);
            let (coordinator, voters) = (fixture.find_coordinator().await, fixture.metadata_voters.clone());
            fixture.processes.retain(|id, _| is_paused && *id != coordinator && voters.contains(id));
            fixture.launcher.add_faults(|faults| {
                faults.paused_nodes.extend(&voters);
                faults.cut_links.extend(voters.iter().map(|&voter| (fixture.silent_id, voter)));
            });
            sleep(Duration::from_secs(10)).await;
            let crash_time = fixture.run_silent_node_briefly().await;
            fixture.launcher.clear_faults();
            for id in 1..=6 {
                if id != fixture.silent_id && !fixture.processes.contains_key(&id) {
                    fixture.start_node(id);
                }
            }
            fixture.assert_death_after_full_timeout(crash_time).await;
        });
    }
}
