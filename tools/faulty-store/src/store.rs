//! An in-memory object store behind a fault injector.

use std::fmt;
use std::sync::Arc;

use async_trait::async_trait;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryFutureExt, TryStreamExt};
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, GetResultPayload, ListResult, MultipartUpload, ObjectMeta,
    ObjectStore, ObjectStoreExt, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};

use crate::{Fault, FaultInjector, RequestKind};

/// The most keys in one `DeleteObjects` request.
const MAX_DELETE_BATCH_LENGTH: usize = 1000;

/// Sees the requests to a [`FaultyStore`].
pub trait StoreObserver: fmt::Debug + Send + Sync {
    /// A PUT was sent. The result is called if the PUT takes effect, and is dropped once it cannot.
    fn begin_put(&self, path: &Path, payload: &PutPayload, options: &PutOptions) -> Box<dyn FnOnce() + Send>;
    /// A GET was sent.
    fn record_get(&self, path: &Path);
    /// A DELETE has taken effect.
    fn record_deletion(&self, path: &Path);
    /// `fault` was injected.
    fn record_fault(&self, fault: Fault);
}

/// A store whose faults a test switches on and off. Clones share everything.
#[derive(Debug, Clone, Default)]
pub struct FaultyStore {
    /// The contents, without faults.
    pub objects: InMemory,
    /// The faults and the record of requests.
    pub state: FaultInjector,
    /// Whether each request, and each key of a batch DELETE, runs in its own task, which outlives its caller.
    pub spawns_requests: bool,
    /// See [`StoreObserver`].
    pub observer: Option<Arc<dyn StoreObserver>>,
}

impl FaultyStore {
    fn record_fault(&self, fault: Fault) {
        self.observer.as_ref().inspect(|observer| observer.record_fault(fault));
    }

    fn convert_fault(&self, fault: Fault) -> Error {
        self.record_fault(fault);
        match fault {
            Fault::Forbidden => {
                Error::PermissionDenied { path: String::new(), source: "injected 403".into() }
            }
            _ => Error::Generic { store: "FaultyStore", source: format!("injected error: {fault:?}").into() },
        }
    }

    async fn send_request<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
        &self,
        kind: RequestKind,
        build_effect: impl FnOnce(Self) -> F,
    ) -> Result<T> {
        let (store, effect) = (self.clone(), build_effect(self.clone()));
        let request =
            async move { store.state.run_request(kind, effect, |fault| store.convert_fault(fault)).await };
        match self.spawns_requests {
            true => tokio::spawn(request).await.expect("requests are never cancelled"),
            false => request.await,
        }
    }

    async fn delete_object(self, path: Path) -> Result<Path> {
        let delete = |store: Self| async move {
            if store.state.lock().locked_path == Some(path.as_ref()) {
                return Err(store.convert_fault(Fault::Forbidden));
            }
            store.objects.delete(&path).await?;
            store.observer.inspect(|observer| observer.record_deletion(&path));
            Ok(path)
        };
        self.send_request(RequestKind::Delete, delete).await
    }
}

impl fmt::Display for FaultyStore {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("FaultyStore")
    }
}

#[async_trait]
impl ObjectStore for FaultyStore {
    async fn put_opts(&self, path: &Path, payload: PutPayload, mut options: PutOptions) -> Result<PutResult> {
        if self.state.lock().ignores_put_mode {
            options.mode = object_store::PutMode::Overwrite;
        }
        if self.state.lock().refuses_put_mode && options.mode != object_store::PutMode::Overwrite {
            self.record_fault(Fault::Failed);
            return Err(Error::NotImplemented {
                operation: "conditional PUT".into(),
                implementer: self.to_string(),
            });
        }
        if self.state.lock().dropped_put_path.is_some_and(|text| path.as_ref().contains(text)) {
            let scratch_store = InMemory::new();
            scratch_store.put(path, payload.clone()).await?;
            return scratch_store.put_opts(path, payload, options).await;
        }
        let (path, byte_count) = (path.clone(), payload.content_length());
        self.state.wait_for_link(byte_count).await;
        self.state.lock().puts.push((path.clone(), byte_count));
        let is_too_large = self.state.lock().max_put_bytes.is_some_and(|max_bytes| byte_count > max_bytes);
        let finish_put = self.observer.as_ref().map(|observer| observer.begin_put(&path, &payload, &options));
        let put = |store: Self| async move {
            if is_too_large {
                return Err(store.convert_fault(Fault::TooLarge));
            }
            let result = store.objects.put_opts(&path, payload, options).await?;
            finish_put.into_iter().for_each(|finish_put| finish_put());
            Ok(result)
        };
        self.send_request(RequestKind::Put, put).await
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        self.state.lock().get_count += usize::from(!options.head);
        self.observer.as_ref().inspect(|observer| observer.record_get(path));
        let (path, is_head) = (path.clone(), options.head);
        let failed_path =
            if is_head { self.state.lock().failed_head_path } else { self.state.lock().unreadable_path };
        let is_unreadable = failed_path.is_some_and(|text| path.as_ref().contains(text));
        let get = |store: Self| async move { store.objects.get_opts(&path, options).await };
        let mut result = self.send_request(RequestKind::Get, get).await?;
        let max_bytes = self.state.lock().max_get_bytes.filter(|_| !is_head);
        if is_unreadable
            || max_bytes.is_some_and(|max_bytes| result.range.end - result.range.start > max_bytes)
        {
            if self.state.lock().stalls_unreadable_gets {
                std::future::pending::<()>().await;
            }
            return Err(self.convert_fault(Fault::Failed));
        }
        if self.state.may_corrupt_content()
            && let GetResultPayload::Stream(chunks) = &mut result.payload
        {
            let mut content = chunks.try_collect::<Vec<_>>().await?.concat();
            if self.state.corrupt_content(&mut content) {
                self.record_fault(Fault::Corrupt);
            }
            *chunks = stream::iter([Ok(content.into())]).boxed();
        }
        Ok(result)
    }

    fn delete_stream(&self, paths: BoxStream<'static, Result<Path>>) -> BoxStream<'static, Result<Path>> {
        let (store, concurrency) =
            (self.clone(), if self.spawns_requests { MAX_DELETE_BATCH_LENGTH } else { 1 });
        paths.map_ok(move |path| store.clone().delete_object(path)).try_buffered(concurrency).boxed()
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.state.lock().list_count += 1;
        let (store, prefix) = (self.clone(), prefix.cloned());
        let list = |store: Self| async move {
            let is_selected = |text| prefix.as_ref().is_some_and(|prefix| prefix.as_ref().contains(text));
            let slow_path = store.state.lock().slow_list_path.filter(|&(text, _)| is_selected(text));
            if store.state.lock().failed_list_path.is_some_and(is_selected) {
                return Err(store.convert_fault(Fault::Failed));
            }
            let mut objects: Vec<_> = store.objects.list(prefix.as_ref()).collect().await;
            if store.state.lock().is_listing_rotated && !objects.is_empty() {
                objects.rotate_left(1);
            }
            Ok(stream::iter(objects).then(move |object| async move {
                if let Some((_, delay)) = slow_path {
                    tokio::time::sleep(delay).await;
                }
                object
            }))
        };
        async move { store.send_request(RequestKind::List, list).await }.try_flatten_stream().boxed()
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        let prefix = prefix.cloned();
        let list = |store: Self| async move { store.objects.list_with_delimiter(prefix.as_ref()).await };
        self.send_request(RequestKind::List, list).await
    }

    async fn put_multipart_opts(&self, _: &Path, _: PutMultipartOptions) -> Result<Box<dyn MultipartUpload>> {
        Err(Error::NotSupported { source: "FaultyStore has no multipart uploads".into() })
    }

    async fn copy_opts(&self, _: &Path, _: &Path, _: CopyOptions) -> Result<()> {
        Err(Error::NotSupported { source: "FaultyStore has no copies".into() })
    }
}
