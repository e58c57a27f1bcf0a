//! Observes all of a node's requests to the object store: keeps the last error, and slows down when asked to.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::TryFutureExt;
use futures::stream::{BoxStream, StreamExt, TryStreamExt};
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta, ObjectStore,
    PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::bucket::{describe_error, find_http_response};
use crate::throttle::Throttles;

/// How long [`MonitoredStore::describe_last_error`] reports an error.
const ERROR_RETENTION: Duration = Duration::from_mins(5);
const LOG_INTERVAL: Duration = Duration::from_secs(10);
const MAX_ERROR_CHARACTER_COUNT: usize = 600;

/// Each kind is slowed down separately, so that cold reads do not delay uploads or their checks.
#[derive(Debug, Clone, Copy)]
enum RequestKind {
    Get,
    Head,
    Put,
    List,
    Delete,
}

#[derive(Debug, Default)]
struct State {
    last_error: Option<(Instant, String)>,
    last_log_time: Option<Instant>,
}

/// A client of the object store. Clones share their state.
#[derive(Debug, Clone)]
pub struct MonitoredStore {
    store: Arc<dyn ObjectStore>,
    /// Indexed by [`RequestKind`].
    throttles: Arc<[Throttles; 5]>,
    state: Arc<Mutex<State>>,
}

impl MonitoredStore {
    /// Wraps `store`.
    pub fn new(store: Arc<dyn ObjectStore>) -> Self {
        Self { store, throttles: Arc::default(), state: Arc::default() }
    }

    /// Returns one line with the age and the text of the last error, if it is recent.
    pub fn describe_last_error(&self) -> Option<String> {
        let state = self.state.lock();
        let (time, text) = state.last_error.as_ref().filter(|(time, _)| time.elapsed() < ERROR_RETENTION)?;
        Some(format!("{} s ago: {text}", time.elapsed().as_secs()))
    }

    /// Waits until a request may be sent, and returns that time.
    async fn wait_for_turn(&self, kind: RequestKind, path: Option<&Path>) -> Result<Instant> {
        self.throttles[kind as usize].wait_for_turn(path).await.ok_or_else(|| {
            let source =
                format!("the store has asked to slow down, and too many {kind:?} requests are waiting");
            Error::Generic { store: "throttle", source: source.into() }
        })
    }

    fn record_error(&self, kind: RequestKind, path: Option<&Path>, send_time: Instant, error: &Error) {
        // These answer a question of the caller. A PUT is not found only if the bucket is missing.
        match (error, kind) {
            (Error::NotFound { .. }, RequestKind::Get | RequestKind::Head | RequestKind::Delete)
            | (Error::AlreadyExists { .. }, _) => return,
            _ => {}
        }
        let (state, now) = (&mut *self.state.lock(), Instant::now());
        // The answer to a HEAD has no body that could tell throttling from an outage.
        let is_any_kind_throttled = || self.throttles.iter().any(Throttles::is_active);
        let is_unexplained = matches!((kind, find_http_response(error)), (RequestKind::Head, Some((503, _))));
        if is_throttling(error) || (is_unexplained && is_any_kind_throttled()) {
            self.throttles[kind as usize].record_throttling(path, send_time);
        }
        let text: String = (describe_error(error).chars().take(MAX_ERROR_CHARACTER_COUNT))
            .map(|character| if character.is_control() { ' ' } else { character })
            .collect();
        if state.last_log_time.is_none_or(|time| now >= time + LOG_INTERVAL) {
            state.last_log_time = Some(now);
            tracing::warn!(error = text, "a request to the object store failed");
        }
        state.last_error = Some((now, text));
    }

    async fn send_request<T>(
        &self,
        kind: RequestKind,
        path: Option<&Path>,
        request: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let send_time = self.wait_for_turn(kind, path).await?;
        request.await.inspect_err(|error| self.record_error(kind, path, send_time, error))
    }

    fn send_paged_request<T: Send + 'static>(
        &self,
        kind: RequestKind,
        results: BoxStream<'static, Result<T>>,
    ) -> BoxStream<'static, Result<T>> {
        let store = self.clone();
        let start_request = async move {
            let send_time = store.wait_for_turn(kind, None).await?;
            Ok(results.inspect_err(move |error| store.record_error(kind, None, send_time, error)))
        };
        start_request.try_flatten_stream().boxed()
    }
}

fn is_throttling(error: &Error) -> bool {
    find_http_response(error).is_some_and(|(status, body)| is_throttling_response(status, body))
}

/// S3 answers 503 `SlowDown`, Azure 503 `ServerBusy`, and GCS 429. MinIO's `SlowDownRead` and `SlowDownWrite` mean that
/// an object's drives lack a quorum, which a lower rate does not change.
fn is_throttling_response(status: u16, body: &str) -> bool {
    let lacks_quorum = body.contains("SlowDownRead") || body.contains("SlowDownWrite");
    status == 429
        || (status == 503 && !lacks_quorum && (body.contains("SlowDown") || body.contains("ServerBusy")))
}

impl fmt::Display for MonitoredStore {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.store.fmt(formatter)
    }
}

#[async_trait]
impl ObjectStore for MonitoredStore {
    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        let kind = if options.head { RequestKind::Head } else { RequestKind::Get };
        self.send_request(kind, Some(path), self.store.get_opts(path, options)).await
    }

    async fn put_opts(&self, path: &Path, payload: PutPayload, options: PutOptions) -> Result<PutResult> {
        self.send_request(RequestKind::Put, Some(path), self.store.put_opts(path, payload, options)).await
    }

    async fn put_multipart_opts(
        &self,
        path: &Path,
        options: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.send_request(RequestKind::Put, Some(path), self.store.put_multipart_opts(path, options)).await
    }

    async fn copy_opts(&self, source: &Path, target: &Path, options: CopyOptions) -> Result<()> {
        self.send_request(RequestKind::Put, Some(target), self.store.copy_opts(source, target, options)).await
    }

    fn delete_stream(&self, paths: BoxStream<'static, Result<Path>>) -> BoxStream<'static, Result<Path>> {
        self.send_paged_request(RequestKind::Delete, self.store.delete_stream(paths))
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.send_paged_request(RequestKind::List, self.store.list(prefix))
    }

    fn list_with_offset(
        &self,
        prefix: Option<&Path>,
        offset: &Path,
    ) -> BoxStream<'static, Result<ObjectMeta>> {
        self.send_paged_request(RequestKind::List, self.store.list_with_offset(prefix, offset))
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.send_request(RequestKind::List, None, self.store.list_with_delimiter(prefix)).await
    }
}

#[cfg(test)]
mod tests {
    use object_store::ObjectStoreExt;
    use tailwater_types::ClusterId;

    use super::*;
    use crate::{ObjectStoreConfig, build_object_store, verify_store_features};

    #[test]
    fn distinguish_throttling_from_a_lost_quorum() {
        for (code, is_expected) in [("SlowDown", true), ("SlowDownRead", false), ("SlowDownWrite", false)] {
            assert_eq!(
                is_throttling_response(503, &format!("<Error><Code>{code}</Code></Error>")),
                is_expected
            );
        }
    }

    /// The library's own message is the same for a refused connection and a timeout.
    #[tokio::test]
    async fn report_root_cause_of_connection_error() {
        // A socket that is bound but does not listen refuses connections.
        let socket = tokio::net::TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let config = ObjectStoreConfig {
            url: "s3://bucket".into(),
            endpoint: Some(format!("http://{}", socket.local_addr().unwrap())),
            access_key_id: Some("test".into()),
            secret_access_key: Some("test".into()),
            ..Default::default()
        };
        let store = MonitoredStore::new(build_object_store(&config).unwrap());
        store.head(&Path::from("object")).await.unwrap_err();
        let description = store.describe_last_error().unwrap();
        assert!(description.contains("Connection refused"), "{description}");
        let error = verify_store_features(&store, ClusterId(1)).await.unwrap_err();
        assert!(error.to_string().contains("Connection refused"), "{error}");
    }
}
