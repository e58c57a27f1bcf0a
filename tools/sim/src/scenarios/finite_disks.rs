//! Disks fill during an outage of the store, and keep their sizes. The cluster must recover under the same load.

use std::rc::Rc;
use std::time::Duration;

use tailwater_faulty_store::StoreState;
use tailwater_node::Budgets;
use tailwater_replication::GroupStatus;
use tailwater_storage::Disk;
use tailwater_types::Expiry;
use tokio::time::{Instant, sleep};

use crate::client::Client;
use crate::cluster::{Cluster, RECOVERY_TIMEOUT};
use crate::faults::set_store_faults;
use crate::machine::Machine;
use crate::process::Process;
use crate::random::{draw_duration, draw_option, draw_range};
use crate::settings::Settings;
use crate::signal::wait_until;
use crate::workloads::run_appender;

const RESERVED_BYTES: u64 = 1 << 20;
const CLIENT_COUNT: usize = 4;

fn draw_settings() -> Settings {
    let mut settings = Settings {
        group_count: draw_option(&[1, 3, 12]),
        max_record_bytes: 8 << 10,
        ..Settings::create_production_like()
    };
    let node = &mut settings.node;
    // A follower catches up by entries or by snapshots.
    let log_bytes = draw_option(&[256 << 10, 16 << 20]);
    node.tuning.budgets =
        Some(Budgets { reserved_disk_bytes: RESERVED_BYTES, log_bytes, ..node.get_budgets() });
    // These have about their production ratios to the reserve.
    (node.wal_file_bytes, node.tuning.snapshots.page_bytes) = (16 << 10, 8 << 10);
    node.tuning.store.hot_file_bytes = RESERVED_BYTES / 4;
    node.flush_interval = Duration::from_secs(1);
    settings
}

fn is_disk_full(process: &Process) -> bool {
    process.get_sample().is_some_and(|sample| sample.stats.is_disk_full)
}

/// A write that exceeds a disk stops its node, which fails the run.
pub(super) async fn run_finite_disks() {
    let cluster = Cluster::bootstrap(draw_settings()).await;
    cluster.wait_for_rejoin().await;
    let machines = cluster.list_machines();
    // With one small disk the others take a backlog, and with more they stop appends.
    for machine in machines.iter().rev().take(draw_option(&[1, 1, 2, 3])) {
        let files = &machine.get_drive().files;
        files.set_capacity(files.get_used_bytes() + draw_range(2 * RESERVED_BYTES..3 * RESERVED_BYTES));
    }
    (0..cluster.settings.stream_count).for_each(|_| drop(cluster.add_stream(Expiry::Retention, false)));
    (0..CLIENT_COUNT).for_each(|_| cluster.spawn_client(run_appender(Client::new(&cluster))));

    let outage = set_store_faults(&cluster, StoreState { is_down: true, ..StoreState::default() }, None);
    let has_full_disk = || cluster.list_serving_processes().iter().any(|process| is_disk_full(process));
    wait_until("setup", RECOVERY_TIMEOUT, || has_full_disk().then_some(()).ok_or("no disk is full".into()))
        .await;
    sleep(draw_duration(20_000, 60_000)).await;
    // A quorum now needs the full follower, or that follower restarts.
    let victim = cluster.draw_machine();
    let hold = victim.hold_down();
    victim.kill_process();
    sleep(draw_duration(5000, 20_000)).await;
    let mut faults = vec![outage, hold];
    drop(faults.swap_remove(draw_range(0..2)));
    sleep(draw_duration(1, 10_000)).await;
    drop(faults);

    wait_for_convergence(&cluster).await;
    cluster.verify_recovery().await;
}

/// Waits until no disk is full, and each group has two followers that keep up.
async fn wait_for_convergence(cluster: &Cluster) {
    let start_time = Instant::now();
    let check_machine = |machine: Rc<Machine>| {
        let sample = machine.get_serving_process().and_then(|process| process.get_sample());
        let sample = sample.filter(|sample| sample.time > start_time).ok_or("a node does not serve")?;
        if sample.stats.is_disk_full {
            let available_bytes = machine.get_drive().files.get_available_bytes();
            return Err(format!(
                "node {} has {available_bytes:?} bytes free, and {:?}",
                machine.id, sample.stats.store
            ));
        }
        let is_degraded = |group: &&GroupStatus| {
            group.leader.is_none() || (group.leader == Some(machine.id) && group.healthy_followers.len() < 2)
        };
        sample.groups.iter().find(is_degraded).map_or(Ok(()), |group| Err(format!("degraded: {group:?}")))
    };
    wait_until("recovery", RECOVERY_TIMEOUT, || {
        cluster.list_machines().into_iter().try_for_each(check_machine)
    })
    .await;
}
