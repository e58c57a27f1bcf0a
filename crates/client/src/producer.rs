//! The idempotent producer.

use bytes::Bytes;
use http::Method;
use tailwater_types::limits::MAX_APPEND_BYTES;
use tailwater_types::{CloseReason, OffsetToken};

use crate::error::ClientError;
use crate::message::Request;
use crate::stream::Stream;

/// Appends to one stream in order, storing each append at most once however often it is retried.
///
/// An append that fails after it was sent, or whose future is dropped, stays pending: a delayed attempt
/// could still be stored, and the server would then take other bytes with its sequence number for a
/// duplicate. Call [`Self::retry_append`], or continue with a new producer.
#[derive(Debug)]
pub struct Producer {
    stream: Stream,
    content_type: String,
    id: String,
    epoch: u64,
    next_sequence: u64,
    pending_request: Option<Request>,
}

impl Producer {
    /// Creates a producer that starts at sequence number zero. `epoch` must be higher than any that `id`
    /// has used on `stream`; its first append fences those. See also [`Stream::open_producer`].
    pub fn new(stream: Stream, content_type: String, id: String, epoch: u64) -> Self {
        Self { stream, content_type, id, epoch, next_sequence: 0, pending_request: None }
    }

    /// Returns the content type of the appends.
    pub fn get_content_type(&self) -> &str {
        &self.content_type
    }

    /// Appends `data` atomically, and returns the position after it once it is durable.
    ///
    /// On a JSON stream, `data` is one message or an array of messages.
    pub async fn append_bytes(&mut self, data: impl Into<Bytes>) -> Result<OffsetToken, ClientError> {
        self.send_append(data.into(), None).await
    }

    /// Appends `data`, which may be empty, and closes the stream in the same step.
    pub async fn append_and_close(
        &mut self,
        data: impl Into<Bytes>,
        reason: CloseReason,
    ) -> Result<OffsetToken, ClientError> {
        self.send_append(data.into(), Some(reason)).await
    }

    /// Sends the pending append again, and returns the position after it.
    pub async fn retry_append(&mut self) -> Result<OffsetToken, ClientError> {
        let Some(request) = &self.pending_request else {
            return Err(ClientError::InvalidArgument("the producer has no pending append".to_owned()));
        };
        let end = self.stream.send_request(request).await?.get_next_offset()?;
        self.pending_request = None;
        self.next_sequence += 1;
        Ok(end)
    }

    async fn send_append(
        &mut self,
        data: Bytes,
        close: Option<CloseReason>,
    ) -> Result<OffsetToken, ClientError> {
        if self.pending_request.is_some() {
            return Err(ClientError::AppendPending);
        }
        if data.len() > MAX_APPEND_BYTES || (data.is_empty() && close.is_none()) {
            let cause = format!("append has {} bytes; expected 1 to {MAX_APPEND_BYTES}", data.len());
            return Err(ClientError::InvalidArgument(cause));
        }
        let mut request = Request { body: data, ..self.stream.build_request(Method::POST) };
        request.set_header("content-type", &self.content_type)?;
        request.set_header("producer-id", &self.id)?;
        request.set_header("producer-epoch", self.epoch)?;
        request.set_header("producer-seq", self.next_sequence)?;
        if let Some(reason) = close {
            request.set_close_reason(reason);
        }
        self.pending_request = Some(request);
        self.retry_append().await
    }
}
