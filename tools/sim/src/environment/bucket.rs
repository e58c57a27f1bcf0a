//! The cluster's bucket. Each node reaches it through a [`FaultyStore`], whose requests it records and checks.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{ObjectStore, PutOptions, PutPayload};
use parking_lot::{Mutex, MutexGuard};
use tailwater_faulty_store::{Fault, FaultInjector, FaultyStore, StoreObserver, StoreState};
use tailwater_types::{Bytes, NodeId};

use crate::random::RunRandom;
use crate::run_state::{count_path, extend_trace, verify};

pub(crate) const CORRUPT_GET_PATH: &str = "store: corrupt GET";
const PAUSE_POLL_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Debug, Default)]
pub(crate) struct BucketState {
    faults: StoreState,
    /// Limits `faults` to one node's requests.
    only_node: Option<NodeId>,
    injectors: BTreeMap<NodeId, FaultInjector>,
    /// What the next processes of these nodes use instead of this bucket.
    pub other_buckets: BTreeMap<NodeId, Arc<dyn ObjectStore>>,
    pub objects: BTreeMap<Path, Bytes>,
    /// The objects that a scenario expects to be lost, and uploaded again with the same bytes.
    pub repairable_objects: BTreeMap<Path, Bytes>,
    /// Every path that a DELETE has ever reached.
    pub deleted_paths: BTreeSet<Path>,
    /// The sender of each PUT that has not yet taken effect or failed.
    pub pending_puts: BTreeMap<Path, NodeId>,
    /// Every path that a PUT was ever sent for.
    put_paths: BTreeSet<Path>,
}

#[derive(Debug)]
pub(crate) struct Bucket {
    max_delay: Duration,
    contents: InMemory,
    state: Mutex<BucketState>,
}

impl Bucket {
    pub fn new(max_delay: Duration) -> Arc<Self> {
        Arc::new(Self { max_delay, contents: InMemory::new(), state: Mutex::default() })
    }

    pub fn lock_state(&self) -> MutexGuard<'_, BucketState> {
        self.state.lock()
    }

    pub fn connect(self: &Arc<Self>, node: NodeId) -> Arc<dyn ObjectStore> {
        let mut state = self.lock_state();
        if let Some(other_bucket) = state.other_buckets.get(&node) {
            return other_bucket.clone();
        }
        let create_injector = || FaultInjector::new(RunRandom, PAUSE_POLL_INTERVAL);
        let injector = state.injectors.entry(node).or_insert_with(create_injector).clone();
        self.publish_faults(&state);
        Arc::new(FaultyStore {
            objects: self.contents.clone(),
            state: injector,
            spawns_requests: true,
            observer: Some(Arc::new(RequestChecker { bucket: self.clone(), node })),
        })
    }

    /// Removes the objects whose content `is_lost`, as an operator's mistake would.
    pub async fn lose_objects(&self, is_lost: impl Fn(&[u8]) -> bool) {
        let lost_objects: Vec<_> =
            self.lock_state().objects.extract_if(.., |_, bytes| is_lost(bytes)).collect();
        for (path, _) in lost_objects {
            object_store::ObjectStoreExt::delete(&self.contents, &path).await.expect("memory does not fail");
        }
    }

    /// Replaces the faults of all nodes. With `only_node`, the others have none.
    pub fn set_faults(&self, faults: StoreState, only_node: Option<NodeId>) {
        let mut state = self.lock_state();
        (state.faults, state.only_node) = (faults, only_node);
        self.publish_faults(&state);
    }

    fn publish_faults(&self, state: &BucketState) {
        for (&node, injector) in &state.injectors {
            let is_affected = state.only_node.is_none_or(|only_node| only_node == node);
            let faults = if is_affected { state.faults.clone() } else { StoreState::default() };
            *injector.lock() = StoreState { max_round_trip_time: self.max_delay, ..faults };
        }
    }
}

#[derive(Debug)]
struct RequestChecker {
    bucket: Arc<Bucket>,
    node: NodeId,
}

/// Lists a PUT as pending until it is dropped.
struct PendingPut(Arc<Bucket>, Path);

impl Drop for PendingPut {
    fn drop(&mut self) {
        self.0.lock_state().pending_puts.remove(&self.1);
    }
}

impl StoreObserver for RequestChecker {
    fn begin_put(&self, path: &Path, payload: &PutPayload, options: &PutOptions) -> Box<dyn FnOnce() + Send> {
        extend_trace(path.as_ref().as_bytes());
        payload.iter().for_each(|chunk| extend_trace(chunk));
        let is_new = self.bucket.lock_state().put_paths.insert(path.clone());
        let is_probe = path.filename().is_some_and(|name| name == "probe" || name.starts_with("challenge-"));
        // A run record is empty, so a retry replaces nothing.
        let is_run_record =
            payload.content_length() == 0 && path.parts().nth(1).is_some_and(|part| part.as_ref() == "runs");
        // Concurrent recoveries compete for the next version of their record, and save the same entries.
        // Successors compete for the claim of a clean stop.
        let is_conditional_record = options.mode == object_store::PutMode::Create
            && path.parts().nth(1).is_some_and(|part| {
                ["claims", "kept-logs", "recoveries", "unconfirmed"].contains(&part.as_ref())
            });
        let bytes = Bytes::from(payload.clone());
        let is_repair = self.bucket.lock_state().repairable_objects.get(path) == Some(&bytes);
        // Each command of the operator replaces it.
        let is_acceptance = path.parts().nth(1).is_some_and(|part| part.as_ref() == "lost-tables");
        verify!(
            "object key reuse",
            is_new || is_repair || is_acceptance || is_probe || is_run_record || is_conditional_record,
            "node {} sent a second PUT for {path}",
            self.node
        );
        self.bucket.lock_state().pending_puts.insert(path.clone(), self.node);
        let pending_put = PendingPut(self.bucket.clone(), path.clone());
        Box::new(move || {
            let PendingPut(bucket, path) = &pending_put;
            tracing::debug!(%path, byte_count = bytes.len(), "PUT takes effect");
            bucket.lock_state().objects.insert(path.clone(), bytes);
        })
    }

    fn record_get(&self, path: &Path) {
        extend_trace(path.as_ref().as_bytes());
    }

    fn record_deletion(&self, path: &Path) {
        tracing::debug!(%path, "DELETE takes effect");
        extend_trace(path.as_ref().as_bytes());
        count_path("store: DELETE");
        let mut state = self.bucket.lock_state();
        state.objects.remove(path);
        state.deleted_paths.insert(path.clone());
    }

    fn record_fault(&self, fault: Fault) {
        count_path(match fault {
            Fault::Unavailable | Fault::Forbidden | Fault::Failed => "store: failed request",
            Fault::TooLarge => "store: large PUT failed",
            Fault::Late => "store: late request",
            Fault::Ambiguous => "store: ambiguous request",
            Fault::Corrupt => CORRUPT_GET_PATH,
        });
    }
}
