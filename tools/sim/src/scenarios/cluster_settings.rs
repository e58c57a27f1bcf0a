//! An operator changes the cluster's settings again and again, under all faults of the swarm.

use std::collections::BTreeMap;
use std::time::Duration;

use tailwater_node::MemberChange;
use tailwater_types::ClusterSetting::{self, *};
use tokio::time::{Instant, sleep};

use crate::cluster::{Cluster, RECOVERY_TIMEOUT};
use crate::faults::{change_membership_randomly, inject_random_faults, request_change};
use crate::random::{draw_chance, draw_duration, draw_option};
use crate::run_state::{count_path, verify};
use crate::settings::Settings;
use crate::workloads::start_random_workloads;

const POLL_INTERVAL: Duration = Duration::from_millis(200);
const VALUES: [(ClusterSetting, [u64; 2]); 7] = [
    (MoveConcurrency, [1, 32]),
    (MoveTimeout, [2000, 300_000]),
    (RepairTimeout, [1000, 36_000_000]),
    (HotBudget, [1 << 20, 1 << 40]),
    (CompactionRate, [1 << 20, 1 << 30]),
    (FlushInterval, [100, 36_000_000]),
    (HotRetention, [0, 36_000_000]),
];

pub(super) async fn run_cluster_settings() {
    let (fault_duration, max_fault_gap) = (draw_duration(10_000, 30_000), draw_duration(1000, 10_000));
    let cluster =
        Cluster::bootstrap(Settings { fault_duration, max_fault_gap, ..Settings::draw_swarm() }).await;
    start_random_workloads(&cluster);
    cluster.spawn_fault(inject_random_faults(cluster.clone()));
    if draw_chance(0.3) {
        cluster.spawn_fault(change_membership_randomly(cluster.clone()));
    }
    let end_faults = async {
        sleep(fault_duration).await;
        cluster.end_faults().await;
    };
    let (committed_keys, ()) = futures::join!(change_settings_randomly(&cluster), end_faults);

    // The checks of the recovery rely on each node's own configuration.
    let removal = MemberChange::Configure(VALUES.map(|(setting, _)| (setting.get_key().into(), None)).into());
    let is_current = |values: BTreeMap<String, u64>| {
        committed_keys.iter().all(|key| values.contains_key(key))
            && VALUES.iter().all(|(setting, _)| setting.find_value(&values).is_none())
    };
    let deadline = Instant::now() + RECOVERY_TIMEOUT;
    while !(request_change(&cluster, removal.clone()).await
        && cluster
            .list_serving_processes()
            .iter()
            .all(|process| is_current(process.get_node().get_cluster_settings())))
    {
        verify!("settings", Instant::now() < deadline, "a node lacks a committed change of the settings");
        sleep(POLL_INTERVAL).await;
    }
    cluster.verify_recovery().await;
}

/// Each change also sets a key that no release knows. Returns those of the changes that are known to be committed.
async fn change_settings_randomly(cluster: &Cluster) -> Vec<String> {
    let (mut committed_keys, mut change_count) = (Vec::new(), 0);
    while cluster.faults_ended.sleep_unless_raised(draw_duration(100, 2000)).await {
        change_count += 1;
        let ((setting, values), key) = (draw_option(&VALUES), format!("unknown.{change_count}"));
        let value = draw_chance(0.8).then(|| draw_option(&values));
        let changes = [(setting.get_key().into(), value), (key.clone(), Some(change_count))];
        if request_change(cluster, MemberChange::Configure(changes.into())).await {
            count_path("settings changed");
            committed_keys.push(key);
        }
    }
    committed_keys
}
