//! Which of two releases is installed on each machine.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;

use tailwater_types::{ClusterVersion, NodeId, VersionRange};

/// Returns the newest version of the release after the one with `range`. The two differ only in their ranges.
pub(crate) fn get_next_version(range: VersionRange) -> ClusterVersion {
    ClusterVersion(range.newest.0 + 1)
}

#[derive(Clone, Default)]
pub(crate) struct Releases {
    upgraded_nodes: RefCell<BTreeSet<NodeId>>,
    /// True during a finalization, and after one that was not refused.
    pub may_be_finalized: Cell<bool>,
}

impl Releases {
    /// Selects the release of the next process of `node`.
    pub fn install_release(&self, node: NodeId, is_next_release: bool) {
        let mut nodes = self.upgraded_nodes.borrow_mut();
        _ = if is_next_release { nodes.insert(node) } else { nodes.remove(&node) };
    }

    pub fn is_upgraded(&self, node: NodeId) -> bool {
        self.upgraded_nodes.borrow().contains(&node)
    }

    /// `current_range` is that of this release.
    pub fn get_supported_versions(&self, node: NodeId, current_range: VersionRange) -> VersionRange {
        match self.is_upgraded(node) {
            true => VersionRange { oldest: current_range.newest, newest: get_next_version(current_range) },
            false => current_range,
        }
    }
}
