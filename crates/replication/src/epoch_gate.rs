//! Keeps a node's replicas out of a recovery's epoch until the node has saved the ID of that recovery.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use tailwater_types::NodeId;

#[derive(Debug, Default)]
struct GateState {
    admitted_epoch: u32,
    /// The epoch and sender of the last refused message.
    request: Option<(u32, NodeId)>,
}

/// The highest epoch that messages may take a replica into. It starts at zero, and its clones share it.
#[derive(Debug, Clone, Default)]
pub struct EpochGate(Arc<Mutex<GateState>>);

impl EpochGate {
    fn lock_state(&self) -> MutexGuard<'_, GateState> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Returns whether `epoch` is admitted. If not, records it with `sender` for [`Self::take_request`].
    pub(crate) fn request_epoch(&self, epoch: u32, sender: NodeId) -> bool {
        let mut state = self.lock_state();
        let is_admitted = epoch <= state.admitted_epoch;
        if !is_admitted {
            state.request = Some((epoch, sender));
        }
        is_admitted
    }

    /// Returns the epoch and sender of the last message that was refused since the previous call.
    pub fn take_request(&self) -> Option<(u32, NodeId)> {
        self.lock_state().request.take()
    }

    /// Admits `epoch` and all earlier ones.
    pub fn admit_epoch(&self, epoch: u32) {
        let mut state = self.lock_state();
        state.admitted_epoch = state.admitted_epoch.max(epoch);
    }
}
