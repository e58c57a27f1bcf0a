//! Counters of one worker's gateway.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};

use tailwater_types::{LatencyHistogram, LoadSample};
use tokio::sync::{mpsc, oneshot};

use crate::ClientBudgets;
use crate::load_sampler::SampleRequest;

/// A value that one thread writes and any thread reads. Updates use no locked instruction.
#[derive(Debug, Default)]
pub struct Metric(AtomicU64);

impl Metric {
    /// Returns the current value.
    pub fn get_value(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }

    pub(crate) fn add(&self, amount: usize) {
        self.0.store(self.get_value() + amount as u64, Ordering::Relaxed);
    }

    pub(crate) fn subtract(&self, amount: usize) {
        self.0.store(self.get_value() - amount as u64, Ordering::Relaxed);
    }
}

/// Counters and gauges of one worker's gateway. A node reports the sum over its workers.
#[derive(Default)]
pub struct GatewayMetrics {
    /// Gauge: open client connections.
    pub open_connections: Metric,
    /// The memory that clients hold.
    pub budgets: ClientBudgets,
    /// Connections and responses aborted because the backlog had reached its limit.
    pub evicted_clients: Metric,
    /// Connections refused at `max_connection_count`.
    pub refused_connections: Metric,
    /// Connections and HTTP/2 responses ended at `client_timeout`.
    pub timed_out_connections: Metric,
    /// Writes refused because of overload.
    pub shed_writes: Metric,
    /// Appends, creations and batches of connections or sources with many writes in progress.
    pub busy_writes: Metric,
    /// Requests received.
    pub requests: Metric,
    /// Appends acknowledged, without duplicates.
    pub appends: Metric,
    /// Bytes in those appends.
    pub appended_bytes: Metric,
    /// Appends answered as duplicates.
    pub duplicate_appends: Metric,
    /// Catch-up and long-poll responses.
    pub reads: Metric,
    /// SSE control events, each with its data event if there is one.
    pub sse_events: Metric,
    /// Stream bytes sent to readers.
    pub delivered_bytes: Metric,
    /// Responses with a 4xx status.
    pub client_errors: Metric,
    /// Responses with a 5xx status.
    pub server_errors: Metric,
    /// Responses with the status 401.
    pub denied_requests: Metric,
    /// Tokens that have waited in a queue for the verification of a public-key signature.
    pub queued_verifications: Metric,
    /// Resume tickets that have replaced such a verification.
    pub accepted_tickets: Metric,
    /// Resume tickets of another token, or of a key that this node lacks.
    pub rejected_tickets: Metric,
    /// From an append's complete body to its result.
    pub append_duration: LatencyHistogram,
    /// The part of that before the last attempt: the wait for credit or for a leader.
    pub queue_duration: LatencyHistogram,
    /// The part on the way to the leader and back.
    pub forward_duration: LatencyHistogram,
    /// Responses and batch items with a 5xx status, by their `code`.
    pub refusals: parking_lot::Mutex<std::collections::BTreeMap<&'static str, u64>>,
    /// From the arrival of committed bytes at this worker to their SSE event for one reader.
    pub delivery_delay: LatencyHistogram,
    pub(crate) sample_requests: OnceLock<mpsc::Sender<SampleRequest>>,
}

impl GatewayMetrics {
    /// Makes the worker attribute its traffic for [`LoadSample::DURATION`], and returns the result.
    pub async fn sample_load(&self) -> LoadSample {
        let (sender, receiver) = oneshot::channel();
        if let Some(requests) = self.sample_requests.get() {
            requests.send(sender).await.ok();
        } else {
            drop(sender);
        }
        receiver.await.unwrap_or_default()
    }
}
