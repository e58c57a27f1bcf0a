//! The idempotent producer.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use tailwater_types::limits::MAX_APPEND_BYTES;
use tailwater_types::{CloseReason, OffsetToken};
use tokio::task::JoinHandle;

use crate::error::ClientError;
use crate::message::Request;
use crate::stream::Stream;

/// [`Producer::submit_bytes`] waits while this many appends or bytes are unacknowledged.
const MAX_PENDING_COUNT: usize = 64;
const MAX_PENDING_BYTES: usize = 4 << 20;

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
    /// Unacknowledged appends, in the order of their sequence numbers.
    pending: VecDeque<PendingAppend>,
    last_end: Option<OffsetToken>,
}

#[derive(Debug)]
struct PendingAppend {
    request: Arc<Request>,
    /// Sends the append in the background. Without it, the append is sent when it is awaited.
    task: Option<JoinHandle<Result<OffsetToken, ClientError>>>,
}

impl Drop for PendingAppend {
    fn drop(&mut self) {
        self.task.iter().for_each(JoinHandle::abort);
    }
}

impl Producer {
    /// Creates a producer that starts at sequence number zero. `epoch` must be higher than any that `id`
    /// has used on `stream`; its first append fences those. See also [`Stream::open_producer`].
    pub fn new(stream: Stream, content_type: String, id: String, epoch: u64) -> Self {
        Self { stream, content_type, id, epoch, next_sequence: 0, pending: VecDeque::new(), last_end: None }
    }

    /// Returns the content type of the appends.
    pub fn get_content_type(&self) -> &str {
        &self.content_type
    }

    /// Returns the position after the last append whose acknowledgement has been awaited.
    pub fn get_acknowledged_end(&self) -> Option<OffsetToken> {
        self.last_end
    }

    /// Appends `data` atomically, and returns the position after it once it is durable.
    ///
    /// On a JSON stream, `data` is one message or an array of messages.
    pub async fn append_bytes(&mut self, data: impl Into<Bytes>) -> Result<OffsetToken, ClientError> {
        self.push_append(data.into(), None)?;
        self.retry_append().await
    }

    /// Appends `data`, which may be empty, and closes the stream in the same step.
    pub async fn append_and_close(
        &mut self,
        data: impl Into<Bytes>,
        reason: CloseReason,
    ) -> Result<OffsetToken, ClientError> {
        self.push_append(data.into(), Some(reason))?;
        self.retry_append().await
    }

    /// Starts to append `data`, and waits only if 64 appends or 4 MiB are unacknowledged. After an error,
    /// which may be that of an earlier append, `data` has not been submitted.
    ///
    /// Nothing is known to be durable before [`Self::flush_appends`] or a later append has returned.
    pub async fn submit_bytes(&mut self, data: impl Into<Bytes>) -> Result<(), ClientError> {
        self.check_pending_appends()?;
        while self.pending.len() >= MAX_PENDING_COUNT
            || self.pending.iter().map(|append| append.request.body.len()).sum::<usize>() >= MAX_PENDING_BYTES
        {
            self.acknowledge_oldest().await?;
        }
        let stream = self.stream.clone();
        let append = self.push_append(data.into(), None)?;
        let request = append.request.clone();
        append.task =
            Some(tokio::spawn(async move { stream.send_request(&request).await?.get_next_offset() }));
        Ok(())
    }

    /// Waits until all appends are durable, and returns the position after the last, if there was one.
    pub async fn flush_appends(&mut self) -> Result<Option<OffsetToken>, ClientError> {
        while !self.pending.is_empty() {
            self.acknowledge_oldest().await?;
        }
        Ok(self.last_end)
    }

    /// Sends the pending appends again, and returns the position after the last.
    pub async fn retry_append(&mut self) -> Result<OffsetToken, ClientError> {
        if self.pending.is_empty() {
            return Err(ClientError::InvalidArgument("the producer has no pending append".to_owned()));
        }
        Ok(self.flush_appends().await?.expect("an append was pending"))
    }

    async fn acknowledge_oldest(&mut self) -> Result<(), ClientError> {
        let append = &mut self.pending[0];
        let result = match &mut append.task {
            Some(task) => task.await.ok(),
            None => None,
        };
        append.task = None;
        self.last_end = Some(match result {
            // A background append may be rejected only because it has overtaken its predecessor.
            None | Some(Err(ClientError::Rejected { .. })) => {
                self.stream.send_request(&append.request).await?.get_next_offset()?
            }
            Some(result) => result?,
        });
        self.pending.pop_front();
        Ok(())
    }

    fn check_pending_appends(&self) -> Result<(), ClientError> {
        if self.pending.iter().any(|append| append.task.is_none()) {
            return Err(ClientError::AppendPending);
        }
        Ok(())
    }

    fn push_append(
        &mut self,
        data: Bytes,
        close: Option<CloseReason>,
    ) -> Result<&mut PendingAppend, ClientError> {
        self.check_pending_appends()?;
        if data.len() > MAX_APPEND_BYTES || (data.is_empty() && close.is_none()) {
            let cause = format!("append has {} bytes; expected 1 to {MAX_APPEND_BYTES}", data.len());
            return Err(ClientError::InvalidArgument(cause));
        }
        let mut request = self.stream.build_append(data);
        request.set_header("content-type", &self.content_type)?;
        request.set_header("producer-id", &self.id)?;
        request.set_header("producer-epoch", self.epoch)?;
        request.set_header("producer-seq", self.next_sequence)?;
        if let Some(reason) = close {
            request.set_close_reason(reason);
        }
        self.next_sequence += 1;
        self.pending.push_back(PendingAppend { request: Arc::new(request), task: None });
        Ok(self.pending.back_mut().expect("an append was pushed"))
    }
}
