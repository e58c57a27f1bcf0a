//! Barriers, which exclude the unacknowledged attempts of failed, cancelled and dropped producers.
//!
//! A node may store such an attempt at any later time, so a caller who continues from a read would store its
//! bytes twice. Each read therefore completes the stream's pending barriers first. All clients of the process
//! share them, because an application may replace its client after a failure.
//!
//! A producer that still exists can be resumed after the read, which would then lack its appends. So a read first
//! tries to store the appends with an unknown outcome, after which a resumption only acknowledges them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use http::{HeaderValue, Method, StatusCode};
use parking_lot::Mutex;
use tailwater_types::{OffsetToken, StreamName};

use crate::error::ClientError;
use crate::incarnation::Incarnation;
use crate::message::Request;
use crate::running::wait_for_earlier_appends;
use crate::stream::Stream;

const BACKGROUND_RETRY_INTERVAL: Duration = Duration::from_secs(1);

static PENDING_BARRIERS: Mutex<BTreeMap<StreamName, Vec<Arc<PendingBarrier>>>> = Mutex::new(BTreeMap::new());

/// The barrier that a stopped producer needs.
#[derive(Debug)]
pub(crate) struct PendingBarrier {
    /// The producer's handle.
    stream: Stream,
    /// Has the highest barrier index of the producer's attempts.
    incarnation: Incarnation,
    cluster_id: Option<HeaderValue>,
    /// What a resumption would store, in order. Empty if the producer is dropped, or knows that nothing is stored.
    unanswered_appends: Mutex<Vec<Arc<Request>>>,
}

/// Returns the stored names that start with `prefix` and have pending barriers.
pub(crate) fn list_pending_names(prefix: &str) -> Vec<StreamName> {
    PENDING_BARRIERS.lock().keys().filter(|name| name.as_str().starts_with(prefix)).cloned().collect()
}

fn list_barriers(name: &StreamName) -> Vec<Arc<PendingBarrier>> {
    PENDING_BARRIERS.lock().get(name).cloned().unwrap_or_default()
}

impl PendingBarrier {
    pub fn register_barrier(
        stream: Stream,
        incarnation: Incarnation,
        appends: Vec<Arc<Request>>,
    ) -> Arc<Self> {
        let cluster_id = stream.client.0.cluster_id.read().clone();
        let barrier = Arc::new(Self { stream, incarnation, cluster_id, unanswered_appends: appends.into() });
        PENDING_BARRIERS.lock().entry(barrier.stream.name.clone()).or_default().push(barrier.clone());
        barrier
    }

    pub fn unregister_barrier(self: &Arc<Self>) {
        let mut barriers_by_name = PENDING_BARRIERS.lock();
        if let Some(barriers) = barriers_by_name.get_mut(&self.stream.name) {
            barriers.retain(|other| !Arc::ptr_eq(other, self));
            if barriers.is_empty() {
                barriers_by_name.remove(&self.stream.name);
            }
        }
    }

    /// Call it when the producer can no longer be resumed.
    pub fn discard_appends(&self) {
        self.unanswered_appends.lock().clear();
    }

    /// Makes the barrier unnecessary, unless one of the appends is refused. They keep their barrier index, so this
    /// stores nothing after a barrier.
    async fn store_appends_for_reader(self: &Arc<Self>, reader: &Stream) -> Result<(), ClientError> {
        let appends = self.unanswered_appends.lock().clone();
        if appends.is_empty() || !self.is_in_cluster_of(reader).await? {
            return Ok(());
        }
        for append in appends {
            let attempt = Request { stops_at_hot_budget: true, ..append.build_attempt(self.incarnation) };
            let mut response = reader.client.send_request(&attempt).await?;
            // The producer's endpoints may have failed permanently.
            if response.status == StatusCode::UNAUTHORIZED {
                response = self.stream.client.send_request(&attempt).await.unwrap_or(response);
            }
            if !response.status.is_success() {
                return Ok(());
            }
            // A proxy's page has no offset.
            response.get_next_offset()?;
        }
        self.unregister_barrier();
        Ok(())
    }

    /// Retries until the cluster answers. The barriers of one client wait for each other, which bounds their load.
    pub async fn complete_in_background(self: Arc<Self>) {
        let _guard = self.stream.client.0.background_barrier_lock.lock().await;
        while list_barriers(&self.stream.name).iter().any(|other| Arc::ptr_eq(other, &self)) {
            match self.try_send_barrier(&self.stream).await {
                Ok(true) => self.unregister_barrier(),
                Err(ClientError::Unavailable { .. }) => tokio::time::sleep(BACKGROUND_RETRY_INTERVAL).await,
                Ok(false) | Err(_) => return,
            }
        }
    }

    /// Returns false if the token of `sender` does not allow the barrier.
    async fn try_send_barrier(&self, sender: &Stream) -> Result<bool, ClientError> {
        match sender.send_barrier(self.incarnation).await {
            Err(ClientError::Rejected { status: 401, .. }) => Ok(false),
            Err(error) if !error.is_stream_absent() => Err(error),
            _ => Ok(true),
        }
    }

    /// Another cluster can have a stream with the same name and incarnation.
    async fn is_in_cluster_of(&self, reader: &Stream) -> Result<bool, ClientError> {
        let (own_state, state) = (&self.stream.client.0, &reader.client.0);
        let has_url =
            |url: &str| own_state.routes.configured_endpoints.iter().any(|endpoint| endpoint.url == url);
        if state.routes.configured_endpoints.iter().any(|endpoint| has_url(&endpoint.url)) {
            return Ok(true);
        }
        if self.cluster_id.is_some() && state.cluster_id.read().is_none() {
            reader.fetch_name_state().await?;
        }
        Ok(self.cluster_id.is_some() && *state.cluster_id.read() == self.cluster_id)
    }

    async fn complete_for_reader(self: &Arc<Self>, reader: &Stream) -> Result<(), ClientError> {
        if !self.is_in_cluster_of(reader).await? {
            return Ok(());
        }
        if self.try_send_barrier(reader).await?
            || self.is_redundant(reader).await?
            || self.try_send_barrier(&self.stream).await?
        {
            self.unregister_barrier();
            return Ok(());
        }
        // A node may have authenticated an attempt before its token expired.
        let detail =
            "a failed producer of this stream must be fenced first, with a token that allows writing";
        Err(ClientError::Rejected {
            status: 401,
            code: "fence_unauthorized".to_owned(),
            detail: detail.to_owned(),
        })
    }

    /// Returns whether the producer's incarnation has had another barrier, or is closed, deleted or replaced.
    async fn is_redundant(&self, reader: &Stream) -> Result<bool, ClientError> {
        if reader.fetch_name_state().await?.incarnation != Some(self.incarnation) {
            return Ok(true);
        }
        match reader.send_head().await {
            Err(error) if error.is_stream_absent() => Ok(true),
            result => Ok(result?.has_flag("stream-closed")),
        }
    }
}

impl Stream {
    /// Excludes the unanswered appends of all producers that have stopped, in any process. Returns the tail.
    ///
    /// A producer that follows a read does this by itself, but then fails with `stale_read` if it comes too late.
    /// Producers that are still running repeat their appends, and do not fail. The token must allow writing.
    pub async fn fence_appends(&self) -> Result<OffsetToken, ClientError> {
        self.send_barrier(self.fetch_incarnation().await?).await
    }

    /// Returns when no unanswered append of a producer that this process has dropped can still be stored.
    ///
    /// Call it before the process exits, which ends the barriers in the background. It sends no request if there
    /// is no such append.
    pub async fn fence_dropped_producers(&self) -> Result<(), ClientError> {
        self.complete_barriers().await
    }

    /// Precedes a read.
    pub(crate) async fn complete_barriers(&self) -> Result<(), ClientError> {
        wait_for_earlier_appends(std::slice::from_ref(&self.name)).await;
        self.complete_pending_barriers().await
    }

    /// Returns when no stopped producer of this process can change the stream by itself.
    pub(crate) async fn complete_pending_barriers(&self) -> Result<(), ClientError> {
        // The barrier of one producer would exclude the appends of another.
        for barrier in list_barriers(&self.name) {
            barrier.store_appends_for_reader(self).await.map_err(ClientError::clear_unknown_outcome)?;
        }
        self.send_pending_barriers().await
    }

    /// Like [`Self::complete_pending_barriers`], but stores no append.
    pub(crate) async fn send_pending_barriers(&self) -> Result<(), ClientError> {
        self.record_read();
        for barrier in list_barriers(&self.name) {
            barrier.complete_for_reader(self).await.map_err(ClientError::clear_unknown_outcome)?;
        }
        Ok(())
    }

    /// Excludes the attempts with the barrier index of `incarnation` or a lower one.
    pub(crate) async fn send_barrier(&self, incarnation: Incarnation) -> Result<OffsetToken, ClientError> {
        let mut request = self.build_request(Method::POST);
        request.set_header("stream-barrier", incarnation.barrier_index.saturating_add(1))?;
        self.send_to_incarnation(request, incarnation).await?.get_next_offset()
    }
}
