//! What goes wrong. A fault is an async function that undoes its changes before it returns.
//!
//! Faults overlap freely, with two limits from the fault model: at most a minority of a group's
//! replicas has lost synced data at a time, and at most one node has a wrong clock.

mod bucket_mistakes;
mod clock;
mod data_loss;
mod disk;
mod duplicate;
mod followers;
mod membership;
mod network;
mod object_store;
mod process;
mod slowness;
mod trust_changes;

use std::rc::Rc;

use futures::FutureExt;
use futures::future::LocalBoxFuture;

pub(crate) use self::bucket_mistakes::{recover_cluster, resolve_conflicts};
pub(crate) use self::data_loss::corrupt_file;
pub(crate) use self::disk::hang_disk;
pub(crate) use self::duplicate::move_and_return;
pub(crate) use self::followers::transfer_leadership;
pub(crate) use self::membership::{change_membership_randomly, find_member_state, request_change};
pub(crate) use self::object_store::set_store_faults;
pub(crate) use self::process::{pause_process, stop_cleanly};
pub(crate) use self::slowness::{Resource, slow_down_resource};
use crate::cluster::Cluster;
use crate::machine::Machine;
use crate::random::{draw_chance, draw_duration, draw_magnitude, draw_option, draw_range};
use crate::run_state::count_path;

const MAX_FAULT_DURATION_MS: u64 = 8000;

struct Fault {
    name: &'static str,
    inject: fn(Rc<Cluster>) -> LocalBoxFuture<'static, ()>,
}

macro_rules! list_faults {
    ($($module:ident::$function:ident,)*) => {
        &[$(Fault {
            name: concat!("fault: ", stringify!($function)),
            inject: |cluster| $module::$function(cluster).boxed_local(),
        },)*]
    };
}

const FAULTS: &[Fault] = list_faults![
    bucket_mistakes::start_cluster_copy,
    bucket_mistakes::use_other_bucket,
    clock::shift_clock,
    data_loss::corrupt_file_of_stopped_node,
    data_loss::corrupt_hot_files,
    data_loss::roll_back_disk,
    data_loss::roll_back_during_partition,
    data_loss::wipe_disk,
    disk::fail_disk,
    disk::fill_disk,
    disk::stall_disk,
    duplicate::duplicate_disk,
    duplicate::duplicate_process,
    followers::delay_input_of_node,
    followers::transfer_leaderships,
    network::block_random_paths,
    network::delay_random_paths,
    network::isolate_one_node,
    network::reset_connections,
    network::split_cluster,
    object_store::fail_large_puts,
    object_store::inject_store_fault,
    object_store::stall_store,
    process::crash_all_nodes,
    process::crash_node,
    process::cut_power,
    process::cut_power_everywhere,
    process::pause_node,
    process::restart_gracefully,
    slowness::slow_down_disk,
    slowness::slow_down_node,
    slowness::slow_down_reads,
    trust_changes::wipe_or_restart_at_trust_changes,
];

/// Injects a random subset of the faults, each with a random weight, until faults end.
pub(crate) async fn inject_random_faults(cluster: Rc<Cluster>) {
    inject_matching_faults(cluster, |_| true).await;
}

/// Like [`inject_random_faults`], with only the faults whose name satisfies `is_allowed`.
pub(crate) async fn inject_matching_faults(cluster: Rc<Cluster>, is_allowed: impl Fn(&str) -> bool) {
    let probability = draw_option(&[0.15, 0.4, 0.8]);
    let enabled_faults = FAULTS.iter().filter(|fault| is_allowed(fault.name) && draw_chance(probability));
    let weighted_faults: Vec<_> =
        enabled_faults.flat_map(|fault| std::iter::repeat_n(fault, draw_magnitude(1, 8) as usize)).collect();
    let draw_gap = || cluster.settings.max_fault_gap.mul_f64(draw_range(0.0..1.0));
    while !weighted_faults.is_empty() && cluster.faults_ended.sleep_unless_raised(draw_gap()).await {
        let fault = draw_option(&weighted_faults);
        tracing::info!("{}", fault.name);
        count_path(fault.name);
        cluster.spawn_fault((fault.inject)(cluster.clone()));
    }
}

/// Lets a fault last for a random time, or until faults end.
async fn hold_fault(cluster: &Cluster) {
    let min_duration_ms = draw_option(&[10, 500]);
    cluster.faults_ended.sleep_unless_raised(draw_duration(min_duration_ms, MAX_FAULT_DURATION_MS)).await;
}

/// Returns any machine, with a preference for leaders.
fn draw_victim(cluster: &Cluster) -> Rc<Machine> {
    let machine = if draw_chance(0.5) { cluster.draw_leader() } else { cluster.draw_machine() };
    tracing::info!(victim = %machine.id);
    machine
}
