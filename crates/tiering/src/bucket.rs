//! One cluster's objects: their paths, and single requests with deadlines.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use tailwater_types::{ClusterId, GroupId, ObjectKey, Term};

const PUT_BASE_TIMEOUT: Duration = Duration::from_secs(10);
/// The transfer rate below which a PUT times out.
const MIN_PUT_BYTES_PER_SECOND: u64 = 128 << 10;

/// Returns an object's path. Within a group and an epoch, paths sort like their keys.
pub fn format_object_path(cluster_id: ClusterId, group: GroupId, key: ObjectKey) -> Path {
    let ObjectKey { epoch, term, attempt } = key;
    Path::from(format!("{cluster_id}/{epoch}/{group}/{term:016x}-{attempt:016x}"))
}

/// A request failed. A PUT may have taken effect, or may take effect later.
#[derive(Debug, thiserror::Error)]
pub(crate) enum RequestError {
    #[error("no response within {0:?}")]
    Timeout(Duration),
    #[error(transparent)]
    Store(#[from] object_store::Error),
}

impl RequestError {
    pub fn is_not_found(&self) -> bool {
        matches!(self, Self::Store(object_store::Error::NotFound { .. }))
    }
}

/// The part of the object store that belongs to one cluster.
pub(crate) struct Bucket {
    store: Arc<dyn ObjectStore>,
    cluster_id: ClusterId,
    /// Shared by all groups. A term of a group has one leader and one process run, so keys never repeat.
    next_attempt: AtomicU64,
}

impl Bucket {
    pub fn new(store: Arc<dyn ObjectStore>, cluster_id: ClusterId) -> Self {
        Self { store, cluster_id, next_attempt: AtomicU64::new(1) }
    }

    /// Uploads `bytes` under a key that has never been used, and returns that key.
    pub async fn put_object(
        &self,
        group: GroupId,
        epoch: u32,
        term: Term,
        bytes: Bytes,
    ) -> Result<ObjectKey, RequestError> {
        let key = ObjectKey { epoch, term, attempt: self.next_attempt.fetch_add(1, Ordering::Relaxed) };
        let path = format_object_path(self.cluster_id, group, key);
        let timeout = PUT_BASE_TIMEOUT + Duration::from_secs(bytes.len() as u64 / MIN_PUT_BYTES_PER_SECOND);
        send_request(timeout, self.store.put(&path, bytes.into())).await?;
        Ok(key)
    }

    /// Returns unverified bytes of an object.
    pub async fn get_range(
        &self,
        group: GroupId,
        key: ObjectKey,
        byte_range: Range<u64>,
        timeout: Duration,
    ) -> Result<Bytes, RequestError> {
        let path = format_object_path(self.cluster_id, group, key);
        send_request(timeout, self.store.get_range(&path, byte_range)).await
    }
}

async fn send_request<T>(
    timeout: Duration,
    request: impl Future<Output = object_store::Result<T>>,
) -> Result<T, RequestError> {
    Ok(tokio::time::timeout(timeout, request).await.map_err(|_| RequestError::Timeout(timeout))??)
}
