//! Settles the unanswered appends of failed and dropped producers before their stream is read.
//!
//! A node may store such an append at any later time, so that a caller who continues from a read would store
//! it twice. A dropped producer is fenced. One that still exists may call `retry_append`, which a fence would
//! refuse, so its appends are sent again instead. If the hot budget refuses them, a random ID is fenced too,
//! and the producer continues with another. All clients of the process share the pending settlements,
//! because an application may replace its client after a failure.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use http::{HeaderValue, Method, StatusCode};
use parking_lot::Mutex;
use tailwater_types::StreamName;

use crate::client::Client;
use crate::error::ClientError;
use crate::incarnation::INCARNATION_HEADER;
use crate::message::Request;
use crate::refusal::RefusedAppend;
use crate::stream::Stream;

const BACKGROUND_RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// Limits a read's wait for the producer's client, whose endpoints may have failed permanently.
pub(crate) const OPTIONAL_FENCE_TIMEOUT: Duration = Duration::from_secs(2);

static PENDING_SETTLEMENTS: Mutex<BTreeMap<StreamName, Vec<Arc<Settlement>>>> = Mutex::new(BTreeMap::new());

/// The requests after which no earlier attempt of one producer can change its stream.
#[derive(Debug)]
pub(crate) struct Settlement {
    pub stream: Stream,
    pub fence: Request,
    /// The appends with an unknown outcome, in order. Empty if the producer has been dropped.
    pub appends: Vec<Request>,
    pub cluster_id: Option<HeaderValue>,
    /// Present if every attempt was refused. A read then proceeds if no token allows the fence.
    pub refused_append: Option<Arc<RefusedAppend>>,
}

/// Returns the stored names that start with `prefix` and have pending settlements.
pub(crate) fn list_unsettled_names(prefix: &str) -> Vec<StreamName> {
    PENDING_SETTLEMENTS.lock().keys().filter(|name| name.as_str().starts_with(prefix)).cloned().collect()
}

fn list_settlements(name: &StreamName) -> Vec<Arc<Settlement>> {
    PENDING_SETTLEMENTS.lock().get(name).cloned().unwrap_or_default()
}

impl Settlement {
    pub fn register_pending(self) -> Arc<Self> {
        let settlement = Arc::new(self);
        PENDING_SETTLEMENTS
            .lock()
            .entry(settlement.stream.name.clone())
            .or_default()
            .push(settlement.clone());
        settlement
    }

    pub fn remove_pending(self: &Arc<Self>) {
        let mut settlements_by_name = PENDING_SETTLEMENTS.lock();
        if let Some(settlements) = settlements_by_name.get_mut(&self.stream.name) {
            settlements.retain(|other| !Arc::ptr_eq(other, self));
            if settlements.is_empty() {
                settlements_by_name.remove(&self.stream.name);
            }
        }
    }

    /// Retries until the cluster answers. The fences of one client wait for each other, which bounds their load.
    pub async fn complete_in_background(self: Arc<Self>) {
        let client = &self.stream.client;
        let _guard = client.0.background_fence_lock.lock().await;
        while list_settlements(&self.stream.name).iter().any(|other| Arc::ptr_eq(other, &self))
            && matches!(self.send_requests(client).await, Err(ClientError::Unavailable { .. }))
        {
            tokio::time::sleep(BACKGROUND_RETRY_INTERVAL).await;
        }
    }

    /// Returns false if the token of `client` does not allow the requests.
    async fn send_requests(self: &Arc<Self>, client: &Client) -> Result<bool, ClientError> {
        let requests =
            if self.appends.is_empty() { std::slice::from_ref(&self.fence) } else { &self.appends };
        for request in requests {
            match client.send_request(request).await?.require_success() {
                Ok(response) if response.status == StatusCode::NO_CONTENT => {}
                // A proxy's page has no offset.
                Ok(response) => _ = response.get_next_offset()?,
                Err(ClientError::Rejected { status: 401, .. }) => return Ok(false),
                // Every other attempt is refused too, and so are those of the later appends.
                Err(error) if error.is_final_refusal() => break,
                Err(error) if request.stops_at_hot_budget && error.has_code("hot_budget_exhausted") => {
                    client.send_request(&self.fence).await?.require_success()?.require_no_content()?;
                    break;
                }
                Err(error) => return Err(error),
            }
        }
        self.refused_append.iter().for_each(|append| append.record_fence());
        self.remove_pending();
        Ok(true)
    }

    /// Another cluster can have a stream with the same name and incarnation.
    pub async fn is_in_cluster_of(&self, reader: &Stream) -> Result<bool, ClientError> {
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
        let result = self.send_requests(&reader.client).await;
        if self.refused_append.is_some() && matches!(result, Ok(false) | Err(ClientError::Rejected { .. })) {
            _ = tokio::time::timeout(OPTIONAL_FENCE_TIMEOUT, self.send_requests(&self.stream.client)).await;
            return Ok(());
        }
        if result?
            || self.send_requests(&self.stream.client).await?
            || self.has_incarnation_ended(reader).await?
        {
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

    /// Returns whether the producer's incarnation is closed, deleted or replaced.
    async fn has_incarnation_ended(&self, reader: &Stream) -> Result<bool, ClientError> {
        match reader.send_request(&reader.build_request(Method::HEAD)).await {
            Ok(response) => Ok(response.has_flag("stream-closed")
                || response.headers.get(INCARNATION_HEADER) != self.fence.headers.get(INCARNATION_HEADER)),
            Err(error) if error.is_stream_absent() => Ok(true),
            Err(error) => Err(error),
        }
    }
}

impl Stream {
    /// Returns when no failed or dropped producer of this process can change what a read has shown.
    pub(crate) async fn settle_producers(&self) -> Result<(), ClientError> {
        self.complete_settlements(|_| true).await?;
        self.fence_refused_appends().await;
        self.record_unsettled_read();
        Ok(())
    }

    /// Returns when no unanswered append of a producer that this process has dropped can still be stored.
    ///
    /// Call it before the process exits, which ends the fences in the background. It sends no request if there
    /// is no such append.
    pub async fn fence_dropped_producers(&self) -> Result<(), ClientError> {
        self.complete_settlements(|settlement| settlement.appends.is_empty()).await
    }

    async fn complete_settlements(&self, is_selected: fn(&Settlement) -> bool) -> Result<(), ClientError> {
        for settlement in list_settlements(&self.name) {
            if is_selected(&settlement) {
                settlement.complete_for_reader(self).await.map_err(ClientError::clear_unknown_outcome)?;
            }
        }
        Ok(())
    }
}
