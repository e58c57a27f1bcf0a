//! An object store that is slow, wrong or unreachable, for all nodes or for one.

use std::rc::Rc;

use super::{draw_victim, hold_fault};
use crate::cluster::Cluster;
use crate::environment::StoreFaults;
use crate::random::{draw_chance, draw_duration, draw_option};
use crate::signal::FaultGuard;

/// Replaces the store's faults until the guard is dropped.
pub(crate) fn set_store_faults(cluster: &Cluster, faults: StoreFaults) -> FaultGuard {
    tracing::info!(?faults);
    let bucket = cluster.bucket.clone();
    bucket.lock_state().faults = faults;
    FaultGuard::new(move || bucket.lock_state().faults = StoreFaults::default())
}

pub(super) async fn inject_store_fault(cluster: Rc<Cluster>) {
    let draw_probability = || draw_option(&[0.0, 0.0, 0.2, 0.8]);
    let faults = StoreFaults {
        extra_delay: draw_duration(200, 15_000),
        slow_probability: draw_probability(),
        error_probability: draw_probability(),
        ambiguous_probability: draw_probability(),
        late_probability: draw_probability(),
        corrupt_probability: draw_probability(),
        is_stalled: false,
        max_put_bytes: None,
        only_node: draw_chance(0.2).then(|| draw_victim(&cluster).id),
    };
    let _faults = set_store_faults(&cluster, faults);
    hold_fault(&cluster).await;
}

pub(super) async fn stall_store(cluster: Rc<Cluster>) {
    let only_node = draw_chance(0.3).then(|| draw_victim(&cluster).id);
    let _faults =
        set_store_faults(&cluster, StoreFaults { is_stalled: true, only_node, ..StoreFaults::default() });
    hold_fault(&cluster).await;
}

pub(super) async fn fail_large_puts(cluster: Rc<Cluster>) {
    let (max_put_bytes, only_node) = (Some(draw_option(&[100, 1000])), Some(draw_victim(&cluster).id));
    let _faults =
        set_store_faults(&cluster, StoreFaults { max_put_bytes, only_node, ..StoreFaults::default() });
    hold_fault(&cluster).await;
}
