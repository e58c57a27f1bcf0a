//! Request bodies that report their progress, so that a slow upload is not taken for a silent endpoint.

use std::convert::Infallible;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use http::Uri;
use hyper::body::{Body, Frame, SizeHint};
use hyper_util::client::legacy::connect::HttpConnector;
use tokio::sync::Notify;
use tokio::time::error::Elapsed;
use tower_service::Service;

/// An HTTP/1.1 connection queues 16 frames, and then takes another only as it writes them.
const FRAME_BYTES: usize = 8 << 10;
/// Limits the unsent bytes in the kernel, and those of each HTTP/2 stream. Their progress is invisible.
pub(crate) const MAX_UNSENT_BYTES: usize = 64 << 10;

#[derive(Debug)]
pub(crate) struct UploadBody {
    remaining_data: Bytes,
    progress: Arc<Notify>,
}

impl UploadBody {
    pub fn new(data: Bytes) -> Self {
        Self { remaining_data: data, progress: Arc::default() }
    }

    /// Completes once the connection has taken no frame for `timeout`, also after the last frame.
    pub fn wait_for_stall(&self, timeout: Duration) -> impl Future<Output = Elapsed> + use<> {
        let progress = self.progress.clone();
        async move {
            loop {
                if let Err(error) = tokio::time::timeout(timeout, progress.notified()).await {
                    return error;
                }
            }
        }
    }
}

impl Body for UploadBody {
    type Data = Bytes;
    type Error = Infallible;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        _: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Infallible>>> {
        let byte_count = self.remaining_data.len().min(FRAME_BYTES);
        let data = self.remaining_data.split_to(byte_count);
        if !self.is_end_stream() {
            self.progress.notify_one();
        }
        Poll::Ready((byte_count > 0).then(|| Ok(Frame::data(data))))
    }

    fn is_end_stream(&self) -> bool {
        self.remaining_data.is_empty()
    }

    fn size_hint(&self) -> SizeHint {
        SizeHint::with_exact(self.remaining_data.len() as u64)
    }
}

/// Opens sockets with [`MAX_UNSENT_BYTES`]. By default, the kernel takes megabytes at once.
#[derive(Debug, Clone)]
pub(crate) struct UploadConnector(pub HttpConnector);

impl Service<Uri> for UploadConnector {
    type Response = <HttpConnector as Service<Uri>>::Response;
    type Error = <HttpConnector as Service<Uri>>::Error;
    type Future = Pin<Box<dyn Future<Output = Result<Self::Response, Self::Error>> + Send>>;

    fn poll_ready(&mut self, context: &mut Context<'_>) -> Poll<Result<(), Self::Error>> {
        self.0.poll_ready(context)
    }

    fn call(&mut self, uri: Uri) -> Self::Future {
        let connection = self.0.call(uri);
        Box::pin(async move {
            let socket = connection.await?;
            // Without the option, progress is only coarser.
            #[cfg(target_os = "linux")]
            socket2::SockRef::from(socket.inner()).set_tcp_notsent_lowat(MAX_UNSENT_BYTES as u32).ok();
            Ok(socket)
        })
    }
}
