//! An in-memory object store with injected faults.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::stream::{self, BoxStream, StreamExt};
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::*;
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

/// The active faults, and a record of requests.
#[derive(Debug, Default, Clone)]
pub struct StoreState {
    /// The delay of each request.
    pub latency: Duration,
    /// Makes the latency log-normal, with `latency` as its median and this multiple as its 99th percentile.
    pub latency_p99_factor: Option<f64>,
    /// Requests that start while this is set never finish.
    pub is_stalled: bool,
    /// PUTs and GETs fail as with 403.
    pub is_forbidden: bool,
    /// PUTs, GETs and listings fail as with 503.
    pub is_down: bool,
    /// Larger PUTs fail without effect.
    pub max_put_bytes: Option<usize>,
    /// This many GETs fail.
    pub failed_get_count: usize,
    /// This many PUTs take effect and then fail.
    pub ambiguous_put_count: usize,
    /// This many GETs return changed bytes.
    pub corrupt_get_count: usize,
    /// This many keys of batch DELETEs fail.
    pub failed_delete_count: usize,
    /// Each listing has its first key at its end, like a store that lists in any order.
    pub is_listing_rotated: bool,
    /// The number of GETs.
    pub get_count: usize,
    /// The number of listings.
    pub list_count: usize,
    /// The path and size of every PUT.
    pub puts: Vec<(Path, usize)>,
}

/// A store whose faults a test switches on and off.
#[derive(Debug, Default)]
pub struct FaultyStore {
    /// The contents, without faults.
    pub objects: InMemory,
    /// The faults and the record of requests.
    pub state: Arc<Mutex<StoreState>>,
}

impl FaultyStore {
    async fn delay_request(&self) -> Result<()> {
        let (latency, is_stalled) = {
            let state = self.state.lock();
            let mut random = SmallRng::seed_from_u64(state.get_count as u64);
            let normal_value = (0..12).map(|_| random.random::<f64>()).sum::<f64>() - 6.0;
            (
                state.latency.mul_f64(state.latency_p99_factor.unwrap_or(1.0).powf(normal_value / 2.326)),
                state.is_stalled,
            )
        };
        if is_stalled {
            std::future::pending().await
        } else {
            tokio::time::sleep(latency).await
        }
        if self.state.lock().is_down {
            return Err(build_error());
        }
        match self.state.lock().is_forbidden {
            true => Err(Error::PermissionDenied { path: String::new(), source: "injected 403".into() }),
            false => Ok(()),
        }
    }
}

fn build_error() -> Error {
    Error::Generic { store: "FaultyStore", source: "injected error".into() }
}

/// Returns whether `count` was above zero, and decrements it.
pub fn take_fault(count: &mut usize) -> bool {
    std::mem::replace(count, count.saturating_sub(1)) > 0
}

impl fmt::Display for FaultyStore {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("FaultyStore")
    }
}

#[async_trait]
impl ObjectStore for FaultyStore {
    async fn put_opts(&self, path: &Path, payload: PutPayload, options: PutOptions) -> Result<PutResult> {
        self.state.lock().puts.push((path.clone(), payload.content_length()));
        self.delay_request().await?;
        if self.state.lock().max_put_bytes.is_some_and(|max_bytes| payload.content_length() > max_bytes) {
            return Err(build_error());
        }
        let result = self.objects.put_opts(path, payload, options).await;
        if take_fault(&mut self.state.lock().ambiguous_put_count) {
            return Err(build_error());
        }
        result
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        self.state.lock().get_count += usize::from(!options.head);
        self.delay_request().await?;
        if take_fault(&mut self.state.lock().failed_get_count) {
            return Err(build_error());
        }
        let mut result = self.objects.get_opts(path, options.clone()).await?;
        if take_fault(&mut self.state.lock().corrupt_get_count) {
            let mut bytes = self.objects.get_opts(path, options).await?.bytes().await?.to_vec();
            let index = bytes.len() / 2;
            bytes[index] ^= 1;
            result.payload = GetResultPayload::Stream(stream::iter([Ok(bytes.into())]).boxed());
        }
        Ok(result)
    }

    async fn put_multipart_opts(
        &self,
        path: &Path,
        options: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.objects.put_multipart_opts(path, options).await
    }

    fn delete_stream(&self, paths: BoxStream<'static, Result<Path>>) -> BoxStream<'static, Result<Path>> {
        let state = self.state.clone();
        let inject_error = move |path| match take_fault(&mut state.lock().failed_delete_count) {
            true => Err(build_error()),
            false => path,
        };
        self.objects.delete_stream(paths.map(inject_error).boxed())
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.state.lock().list_count += 1;
        if self.state.lock().is_down {
            return stream::iter([Err(build_error())]).boxed();
        }
        let moved_count = self.state.lock().is_listing_rotated.into();
        self.objects.list(prefix).skip(moved_count).chain(self.objects.list(prefix).take(moved_count)).boxed()
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.objects.list_with_delimiter(prefix).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> Result<()> {
        self.objects.copy_opts(from, to, options).await
    }
}
