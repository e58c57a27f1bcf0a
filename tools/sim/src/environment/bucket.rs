//! An object store whose requests are slow, fail, or take effect after their sender has given up.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt};
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, GetResultPayload, ListResult, MultipartUpload, ObjectMeta,
    ObjectStore, ObjectStoreExt, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};
use parking_lot::{Mutex, MutexGuard};
use tailwater_types::{Bytes, NodeId};
use tokio::time::sleep;

use crate::random::{draw_chance, draw_duration, draw_range, sleep_up_to};
use crate::run_state::{count_path, extend_trace, verify};

pub(crate) const CORRUPT_GET_PATH: &str = "store: corrupt GET";
const STALL_POLL_INTERVAL: Duration = Duration::from_millis(250);
const MAX_LATE_REQUEST_DELAY_MS: u64 = 6000;

#[derive(Debug, Clone, Default)]
pub(crate) struct StoreFaults {
    /// Each request also waits for up to this long.
    pub extra_delay: Duration,
    /// Applies `extra_delay` only to this share of the requests.
    pub slow_probability: f64,
    /// The request fails without effect.
    pub error_probability: f64,
    /// The request takes effect and fails.
    pub ambiguous_probability: f64,
    /// The request fails and takes effect seconds later.
    pub late_probability: f64,
    pub corrupt_probability: f64,
    /// Requests wait, and take effect when the stall ends.
    pub is_stalled: bool,
    /// Larger PUTs fail without effect.
    pub max_put_bytes: Option<usize>,
    /// Limits the faults to one node's requests.
    pub only_node: Option<NodeId>,
}

#[derive(Debug, Default)]
pub(crate) struct BucketState {
    pub faults: StoreFaults,
    /// What the next processes of these nodes use instead of this bucket.
    pub other_buckets: BTreeMap<NodeId, Arc<dyn ObjectStore>>,
    pub objects: BTreeMap<Path, Bytes>,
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
        let other_bucket = self.lock_state().other_buckets.get(&node).cloned();
        other_bucket.unwrap_or_else(|| Arc::new(BucketClient { bucket: self.clone(), node }))
    }
}

#[derive(Debug, Clone)]
struct BucketClient {
    bucket: Arc<Bucket>,
    node: NodeId,
}

fn build_error(cause: &'static str) -> Error {
    count_path(cause);
    Error::Generic { store: "simulated", source: cause.into() }
}

impl BucketClient {
    fn get_faults(&self) -> StoreFaults {
        let faults = self.bucket.lock_state().faults.clone();
        if faults.only_node.is_none_or(|node| node == self.node) { faults } else { StoreFaults::default() }
    }

    /// Runs `effect` under the active faults, in a task that outlives the caller.
    async fn send_request<T: Send + 'static>(
        &self,
        effect: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        let client = self.clone();
        let request = async move {
            let faults = client.get_faults();
            sleep_up_to(client.bucket.max_delay / 2).await;
            if draw_chance(faults.slow_probability) {
                sleep_up_to(faults.extra_delay).await;
            }
            while client.get_faults().is_stalled {
                sleep(STALL_POLL_INTERVAL).await;
            }
            if draw_chance(faults.error_probability) {
                return Err(build_error("store: failed request"));
            }
            if draw_chance(faults.late_probability) {
                tokio::spawn(sleep(draw_duration(10, MAX_LATE_REQUEST_DELAY_MS)).then(|()| effect));
                return Err(build_error("store: late request"));
            }
            let result = effect.await;
            sleep_up_to(client.bucket.max_delay / 2).await;
            if draw_chance(faults.ambiguous_probability) {
                Err(build_error("store: ambiguous request"))
            } else {
                result
            }
        };
        tokio::spawn(request).await.expect("requests are never cancelled")
    }

    async fn delete_object(self, path: Path) -> Result<Path> {
        let bucket = self.bucket.clone();
        self.send_request(async move {
            tracing::debug!(%path, "DELETE takes effect");
            extend_trace(path.as_ref().as_bytes());
            count_path("store: DELETE");
            bucket.contents.delete(&path).await?;
            let mut state = bucket.lock_state();
            state.objects.remove(&path);
            state.deleted_paths.insert(path.clone());
            Ok(path)
        })
        .await
    }
}

/// Lists a PUT as pending until it is dropped.
struct PendingPut(Arc<Bucket>, Path);

impl Drop for PendingPut {
    fn drop(&mut self) {
        self.0.lock_state().pending_puts.remove(&self.1);
    }
}

impl fmt::Display for BucketClient {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "simulated bucket of node {}", self.node)
    }
}

#[async_trait]
impl ObjectStore for BucketClient {
    async fn put_opts(&self, path: &Path, payload: PutPayload, options: PutOptions) -> Result<PutResult> {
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
            && path
                .parts()
                .nth(1)
                .is_some_and(|part| ["claims", "recoveries", "unconfirmed"].contains(&part.as_ref()));
        verify!(
            "object key reuse",
            is_new || is_probe || is_run_record || is_conditional_record,
            "node {} sent a second PUT for {path}",
            self.node
        );
        self.bucket.lock_state().pending_puts.insert(path.clone(), self.node);
        let pending_put = PendingPut(self.bucket.clone(), path.clone());
        let max_bytes = self.get_faults().max_put_bytes.unwrap_or(usize::MAX);
        self.send_request(async move {
            if payload.content_length() > max_bytes {
                return Err(build_error("store: large PUT failed"));
            }
            let (PendingPut(bucket, path), bytes) = (&pending_put, Bytes::from(payload.clone()));
            tracing::debug!(%path, byte_count = bytes.len(), "PUT takes effect");
            let result = bucket.contents.put_opts(path, payload, options).await?;
            bucket.lock_state().objects.insert(path.clone(), bytes);
            Ok(result)
        })
        .await
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        extend_trace(path.as_ref().as_bytes());
        let (bucket, path) = (self.bucket.clone(), path.clone());
        let mut result =
            self.send_request(async move { bucket.contents.get_opts(&path, options).await }).await?;
        if !result.range.is_empty() && draw_chance(self.get_faults().corrupt_probability) {
            count_path(CORRUPT_GET_PATH);
            let empty_payload = GetResultPayload::Stream(stream::empty().boxed());
            if let GetResultPayload::Stream(chunks) = std::mem::replace(&mut result.payload, empty_payload) {
                let mut bytes = chunks.try_collect::<Vec<_>>().await?.concat();
                let index = draw_range(0..bytes.len());
                bytes[index] ^= 1 << draw_range(0..8);
                result.payload = GetResultPayload::Stream(stream::iter([Ok(bytes.into())]).boxed());
            }
        }
        Ok(result)
    }

    fn delete_stream(&self, paths: BoxStream<'static, Result<Path>>) -> BoxStream<'static, Result<Path>> {
        let client = self.clone();
        paths.map_ok(move |path| client.clone().delete_object(path)).try_buffered(1000).boxed()
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        let (client, bucket, prefix) = (self.clone(), self.bucket.clone(), prefix.cloned());
        let list_objects = async move { Ok(bucket.contents.list(prefix.as_ref())) };
        async move { client.send_request(list_objects).await }.try_flatten_stream().boxed()
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        let (bucket, prefix) = (self.bucket.clone(), prefix.cloned());
        self.send_request(async move { bucket.contents.list_with_delimiter(prefix.as_ref()).await }).await
    }

    async fn put_multipart_opts(&self, _: &Path, _: PutMultipartOptions) -> Result<Box<dyn MultipartUpload>> {
        Err(Error::NotSupported { source: "the simulated bucket has no multipart uploads".into() })
    }

    async fn copy_opts(&self, _: &Path, _: &Path, _: CopyOptions) -> Result<()> {
        Err(Error::NotSupported { source: "the simulated bucket has no copies".into() })
    }
}
