//! Decides whether a stopped producer may resume, or has been replaced by another producer of this process.
//!
//! A caller can store a stopped producer's unacknowledged values in two ways: by resuming it, or by passing them to
//! another producer. Both together would store them twice, so the first excludes the second. A value may be such a
//! continuation if it is a producer's first, or if it follows a read of the stream.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::RwLock;
use tailwater_types::StreamName;

use crate::client::Client;
use crate::stream::Stream;

/// The flags of an entry change only under the read lock, so that a withdrawal sees their final values.
static STOPPED_PRODUCERS: RwLock<BTreeMap<StreamName, Vec<Arc<StoppedProducer>>>> =
    RwLock::new(BTreeMap::new());

#[derive(Debug)]
struct StoppedProducer {
    stream: Stream,
    precedes_read: AtomicBool,
    is_replaced: AtomicBool,
}

/// Keeps a stopped producer registered until it is dropped.
#[derive(Debug)]
pub(crate) struct StopRecord(Arc<StoppedProducer>);

impl StopRecord {
    pub fn register_producer(stream: Stream) -> Self {
        let producer = StoppedProducer { stream, precedes_read: false.into(), is_replaced: false.into() };
        let record = Self(Arc::new(producer));
        STOPPED_PRODUCERS.write().entry(record.0.stream.name.clone()).or_default().push(record.0.clone());
        record
    }

    /// Excludes any later replacement. Returns false if the producer has already been replaced.
    pub fn try_withdraw(&self) -> bool {
        let (mut producers_by_name, name) = (STOPPED_PRODUCERS.write(), &self.0.stream.name);
        let mut producers = producers_by_name.remove(name).unwrap_or_default();
        producers.retain(|other| !Arc::ptr_eq(other, &self.0));
        producers_by_name.extend((!producers.is_empty()).then(|| (name.clone(), producers)));
        !self.0.is_replaced.load(Ordering::SeqCst)
    }
}

impl Drop for StopRecord {
    fn drop(&mut self) {
        self.try_withdraw();
    }
}

/// Returns the stored names that start with `prefix` and have stopped producers.
pub(crate) fn list_stopped_names(prefix: &str) -> Vec<StreamName> {
    STOPPED_PRODUCERS.read().keys().filter(|name| name.as_str().starts_with(prefix)).cloned().collect()
}

/// Another cluster can have a stream with the same name.
fn may_share_cluster(clients: [&Client; 2]) -> bool {
    match clients.map(|client| client.0.cluster_id.read().clone()) {
        [Some(first_id), Some(second_id)] => first_id == second_id,
        _ => true,
    }
}

impl Stream {
    /// Records that the caller may learn which values of the stopped producers are missing.
    pub(crate) fn record_read(&self) {
        self.update_stopped_producers(|producer| producer.precedes_read.store(true, Ordering::SeqCst));
    }

    /// Call it before a producer sends a new value.
    pub(crate) fn replace_stopped_producers(&self, is_first_value: bool) {
        self.update_stopped_producers(|producer| {
            let is_continuation = is_first_value || producer.precedes_read.load(Ordering::SeqCst);
            producer.is_replaced.fetch_or(is_continuation, Ordering::SeqCst);
        });
    }

    fn update_stopped_producers(&self, update: impl Fn(&StoppedProducer)) {
        for producer in STOPPED_PRODUCERS.read().get(&self.name).into_iter().flatten() {
            if may_share_cluster([&self.client, &producer.stream.client]) {
                update(producer);
            }
        }
    }
}
