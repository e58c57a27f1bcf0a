//! Orders a read after the earlier appends of this process's running producers.
//!
//! `JoinHandle::abort` returns before the runtime drops the task's producer, so a read can precede that producer's
//! barrier. A read therefore waits until each earlier append is stored, or its producer has stopped.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tailwater_types::StreamName;

use crate::incarnation::Incarnation;
use crate::sender::AppendSender;

/// A stalled producer delays a read by at most this time.
const RUNNING_PRODUCER_TIMEOUT: Duration = Duration::from_secs(1);

static PRODUCERS: Mutex<BTreeMap<StreamName, Vec<Arc<ProducerState>>>> = Mutex::new(BTreeMap::new());

#[derive(Debug)]
struct ProducerState {
    sender: Arc<AppendSender>,
    /// The number of appends that a read waits for. Zero while the producer is stopped.
    append_count: AtomicU64,
    /// Whether a read has started since the producer's last append.
    precedes_read: AtomicBool,
}

/// Keeps a producer registered until it is dropped.
#[derive(Debug)]
pub(crate) struct ProducerRecord(Arc<ProducerState>);

impl ProducerRecord {
    pub fn register_producer(sender: Arc<AppendSender>) -> Self {
        let state = Arc::new(ProducerState { sender, append_count: 0.into(), precedes_read: false.into() });
        PRODUCERS.lock().entry(state.sender.stream.name.clone()).or_default().push(state.clone());
        Self(state)
    }

    pub fn set_append_count(&self, append_count: u64) {
        self.0.append_count.store(append_count, Ordering::SeqCst);
    }

    /// Makes later reads wait for the append with `sequence`, which the caller must then push without an `await`.
    pub async fn announce_append(&self, sequence: u64) {
        loop {
            let previous_count = self.0.append_count.swap(sequence + 1, Ordering::SeqCst);
            if !self.0.precedes_read.swap(false, Ordering::SeqCst) {
                return;
            }
            // The reader may have aborted this task during its current poll. The runtime then drops it here.
            self.set_append_count(previous_count);
            tokio::task::yield_now().await;
        }
    }

    /// Call it after the registration of the producer's barrier.
    pub fn release_readers(&self) {
        self.set_append_count(0);
        self.0.sender.progress.send_modify(|_| {});
    }
}

impl Drop for ProducerRecord {
    fn drop(&mut self) {
        let (mut producers_by_name, name) = (PRODUCERS.lock(), &self.0.sender.stream.name);
        let producers = producers_by_name.get_mut(name).expect("the producer is registered");
        producers.retain(|other| !Arc::ptr_eq(other, &self.0));
        if producers.is_empty() {
            producers_by_name.remove(name);
        }
    }
}

/// Returns the stored names that start with `prefix` and have producers.
pub(crate) fn list_producer_names(prefix: &str) -> Vec<StreamName> {
    PRODUCERS.lock().keys().filter(|name| name.as_str().starts_with(prefix)).cloned().collect()
}

/// The producers of some streams, each with its number of appends at one time.
#[derive(Debug)]
pub(crate) struct EarlierAppends(Vec<ProducerSnapshot>);

#[derive(Debug, Clone)]
struct ProducerSnapshot {
    producer: Arc<ProducerState>,
    append_count: u64,
    unsent_first_body: Option<Bytes>,
}

impl EarlierAppends {
    /// Omits the producers without unacknowledged appends, so that a new producer does not own itself.
    pub fn count_appends(name: &StreamName) -> Self {
        let producers = PRODUCERS.lock().get(name).cloned().unwrap_or_default();
        let snapshots = producers.into_iter().filter_map(|producer| {
            let append_count = producer.append_count.load(Ordering::SeqCst);
            let unsent_first_body = producer.sender.unsent_first_body.lock().clone();
            let has_pending_appends = producer.sender.progress.borrow().stored_count < append_count;
            has_pending_appends.then_some(ProducerSnapshot { producer, append_count, unsent_first_body })
        });
        Self(snapshots.collect())
    }

    /// Omits each producer that had sent nothing, unless `is_selected` accepts the body of its first append.
    pub fn filter_unsent_bodies(&self, is_selected: impl Fn(&[u8]) -> bool) -> Self {
        let snapshots =
            self.0.iter().filter(|snapshot| snapshot.unsent_first_body.as_deref().is_none_or(&is_selected));
        Self(snapshots.cloned().collect())
    }

    /// Returns true when each producer has stored those appends or has stopped, and false after `timeout`.
    /// With `incarnation`, it does not wait for a producer that is bound to another one.
    pub async fn wait_for_outcomes(&self, incarnation: Option<Incarnation>, timeout: Duration) -> bool {
        let outcomes = async {
            for ProducerSnapshot { producer, append_count, .. } in &self.0 {
                let mut progress = producer.sender.progress.subscribe();
                let completion = progress.wait_for(|progress| {
                    incarnation.zip(progress.incarnation).is_some_and(|(own, other)| own.id != other.id)
                        || progress.stored_count
                            >= producer.append_count.load(Ordering::SeqCst).min(*append_count)
                });
                _ = completion.await;
            }
        };
        tokio::time::timeout(timeout, outcomes).await.is_ok()
    }
}

/// Returns when each producer of the stored `names` has stored its appends so far or has stopped, or after
/// [`RUNNING_PRODUCER_TIMEOUT`].
pub(crate) async fn wait_for_earlier_appends(names: &[StreamName]) {
    let mut appends = EarlierAppends(Vec::new());
    for name in names {
        for producer in PRODUCERS.lock().get(name).into_iter().flatten() {
            producer.precedes_read.store(true, Ordering::SeqCst);
        }
        appends.0.extend(EarlierAppends::count_appends(name).0);
    }
    appends.wait_for_outcomes(None, RUNNING_PRODUCER_TIMEOUT).await;
}
