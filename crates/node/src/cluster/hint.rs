//! Which node to report to. Announcements of successive coordinators can arrive in any order, so
//! each carries the term of the metadata group.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tailwater_types::{NodeId, Term};
use tokio::time::Instant;

/// One leadership of the metadata group.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Coordinator {
    pub node: NodeId,
    pub term: Term,
}

#[derive(Default)]
pub(super) struct CoordinatorHint {
    coordinator: Option<Coordinator>,
    /// The last message from `coordinator` itself.
    last_contact_at: Option<Instant>,
    /// Whether a report has gone to `coordinator` while it was not live.
    is_tried: bool,
}

impl CoordinatorHint {
    /// Returns the coordinator if it has been heard within `silence_timeout`.
    pub fn find_live_coordinator(&self, silence_timeout: Duration) -> Option<Coordinator> {
        self.coordinator.filter(|_| self.last_contact_at.is_some_and(|time| time.elapsed() < silence_timeout))
    }

    /// Returns a coordinator that is not live, once for each time that some node names it.
    pub fn take_untried_node(&mut self) -> Option<NodeId> {
        let was_tried = std::mem::replace(&mut self.is_tried, true);
        self.coordinator.filter(|_| !was_tried).map(|coordinator| coordinator.node)
    }

    /// Records that `source` names `coordinator`. Returns whether to report at once. Hearsay about an
    /// earlier or equal term waits for the next report, so outdated hints cannot cause a loop.
    pub fn record_claim(
        &mut self,
        coordinator: Coordinator,
        source: Option<NodeId>,
        silence_timeout: Duration,
    ) -> bool {
        let live_coordinator = self.find_live_coordinator(silence_timeout);
        let is_direct = source == Some(coordinator.node);
        let is_newer = self.coordinator.is_none_or(|known| known.term < coordinator.term);
        let is_current = self.coordinator == Some(coordinator);
        // An earlier term is accepted once the later one has failed, as after the loss of its node's disk.
        let has_failed = live_coordinator.is_none() && self.is_tried;
        if !(is_newer || has_failed || (is_current && is_direct)) {
            return false;
        }
        let last_contact_at = is_direct.then(Instant::now);
        *self = Self { coordinator: Some(coordinator), last_contact_at, is_tried: false };
        is_newer || (is_direct && live_coordinator.is_none())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(10);
    const DEPOSED: Coordinator = Coordinator { node: NodeId(57), term: Term(4) };
    const CURRENT: Coordinator = Coordinator { node: NodeId(8), term: Term(5) };

    #[tokio::test(start_paused = true)]
    async fn ignore_late_announcement_of_deposed_coordinator() {
        let mut hint = CoordinatorHint::default();
        assert!(hint.record_claim(CURRENT, Some(CURRENT.node), TIMEOUT));
        assert!(!hint.record_claim(DEPOSED, Some(DEPOSED.node), TIMEOUT));
        assert!(!hint.record_claim(CURRENT, Some(CURRENT.node), TIMEOUT));
        assert_eq!(hint.find_live_coordinator(TIMEOUT), Some(CURRENT));
    }

    #[tokio::test(start_paused = true)]
    async fn follow_redirect_to_later_term_at_once() {
        let mut hint = CoordinatorHint::default();
        hint.record_claim(DEPOSED, Some(DEPOSED.node), TIMEOUT);
        assert!(hint.record_claim(CURRENT, Some(DEPOSED.node), TIMEOUT));
        assert!(!hint.record_claim(CURRENT, Some(DEPOSED.node), TIMEOUT));
        assert_eq!((hint.take_untried_node(), hint.take_untried_node()), (Some(CURRENT.node), None));
    }

    #[tokio::test(start_paused = true)]
    async fn accept_earlier_term_after_later_one_has_failed() {
        let mut hint = CoordinatorHint::default();
        hint.record_claim(CURRENT, Some(CURRENT.node), TIMEOUT);
        tokio::time::advance(TIMEOUT).await;
        assert_eq!(hint.take_untried_node(), Some(CURRENT.node));
        assert!(hint.record_claim(DEPOSED, Some(DEPOSED.node), TIMEOUT));
        assert_eq!(hint.find_live_coordinator(TIMEOUT), Some(DEPOSED));
    }
}
