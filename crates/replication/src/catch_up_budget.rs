//! Limits the older entries that a shard sends to each lagging node.

use rustc_hash::FxHashMap;
use tailwater_types::NodeId;

/// 50 MiB/s.
const BYTES_PER_TICK: usize = 1 << 20;

#[derive(Debug, Default)]
pub(crate) struct CatchUpBudget {
    /// What each node has received in this tick, and beyond the limit in earlier ones.
    sent_bytes: FxHashMap<NodeId, usize>,
}

impl CatchUpBudget {
    pub(crate) fn handle_tick(&mut self) {
        self.sent_bytes.retain(|_, byte_count| {
            *byte_count = byte_count.saturating_sub(BYTES_PER_TICK);
            *byte_count > 0
        });
    }

    pub(crate) fn reserve_bytes(&mut self, node: NodeId, byte_count: usize) -> bool {
        let sent_bytes = self.sent_bytes.entry(node).or_default();
        let is_allowed = *sent_bytes < BYTES_PER_TICK;
        *sent_bytes += if is_allowed { byte_count } else { 0 };
        is_allowed
    }
}
