//! An object store that is slow, wrong or unreachable, for all nodes or for one.

use std::rc::Rc;

use tailwater_faulty_store::StoreState;
use tailwater_types::NodeId;

use super::{draw_victim, hold_fault};
use crate::cluster::Cluster;
use crate::random::{draw_chance, draw_duration, draw_option};
use crate::signal::FaultGuard;

/// Replaces the store's faults until the guard is dropped. `only_node` limits them to its requests.
pub(crate) fn set_store_faults(
    cluster: &Cluster,
    faults: StoreState,
    only_node: Option<NodeId>,
) -> FaultGuard {
    tracing::info!(?faults, ?only_node);
    let bucket = cluster.bucket.clone();
    bucket.set_faults(faults, only_node);
    FaultGuard::new(move || bucket.set_faults(StoreState::default(), None))
}

pub(super) async fn inject_store_fault(cluster: Rc<Cluster>) {
    let draw_probability = || draw_option(&[0.0, 0.0, 0.2, 0.8]);
    let faults = StoreState {
        extra_delay: draw_duration(200, 15_000),
        slow_probability: draw_probability(),
        error_probability: draw_probability(),
        ambiguous_probability: draw_probability(),
        late_probability: draw_probability(),
        corrupt_probability: draw_probability(),
        ..StoreState::default()
    };
    let only_node = draw_chance(0.2).then(|| draw_victim(&cluster).id);
    let _faults = set_store_faults(&cluster, faults, only_node);
    hold_fault(&cluster).await;
}

pub(super) async fn stall_store(cluster: Rc<Cluster>) {
    let only_node = draw_chance(0.3).then(|| draw_victim(&cluster).id);
    let _faults =
        set_store_faults(&cluster, StoreState { is_paused: true, ..StoreState::default() }, only_node);
    hold_fault(&cluster).await;
}

pub(super) async fn fail_large_puts(cluster: Rc<Cluster>) {
    let (max_put_bytes, only_node) = (Some(draw_option(&[100, 1000])), Some(draw_victim(&cluster).id));
    let _faults =
        set_store_faults(&cluster, StoreState { max_put_bytes, ..StoreState::default() }, only_node);
    hold_fault(&cluster).await;
}
