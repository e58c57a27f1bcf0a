//! A wall clock that is wrong by milliseconds to years, in either direction.

use std::rc::Rc;
use std::sync::atomic::Ordering;

use tailwater_types::NodeId;

use super::hold_fault;
use crate::cluster::Cluster;
use crate::random::{draw_magnitude, draw_option};

const MAX_OFFSET_MS: u64 = 1 << 38;
/// Peers remember a clock for a while, so the wrong one is always the same.
const VICTIM: NodeId = NodeId(1);

pub(super) async fn shift_clock(cluster: Rc<Cluster>) {
    // A node without replication peers has no other clock to compare its own with.
    let Some(machine) = cluster.find_machine(VICTIM).filter(|_| cluster.settings.replica_count > 1) else {
        return;
    };
    let offset_ms = draw_magnitude(1, MAX_OFFSET_MS) as i64 * draw_option(&[-1, 1]);
    tracing::info!(offset_ms);
    machine.clock_offset_ms.store(offset_ms, Ordering::Relaxed);
    hold_fault(&cluster).await;
    machine.clock_offset_ms.store(0, Ordering::Relaxed);
}
