//! The idempotent producer.

use std::collections::VecDeque;
use std::io::Write;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use tailwater_types::limits::MAX_APPEND_BYTES;
use tailwater_types::{CloseReason, OffsetToken};
use tokio::task::JoinHandle;

use crate::barrier::PendingBarrier;
use crate::error::ClientError;
use crate::incarnation::Incarnation;
use crate::message::{Request, generate_request_id};
use crate::replacement::StopRecord;
use crate::running::ProducerRecord;
use crate::sender::{AppendSender, Progress};
use crate::stream::Stream;

/// [`Producer::submit_bytes`] waits while this many appends or bytes are unacknowledged.
const MAX_PENDING_COUNT: usize = 64;
const MAX_PENDING_BYTES: usize = 4 << 20;

/// Appends to one incarnation of a stream in order, storing each append at most once however often it is retried.
///
/// An append that fails after it was sent, or whose future is dropped, stays pending: a delayed attempt
/// could still be stored, and the server would then take other bytes with its sequence number for a
/// duplicate. Call [`Self::retry_append`], or read the stream and continue with a new producer. Once
/// another producer of this process may have continued, this one stores none of its pending appends any more, and
/// reports [`ClientError::ProducerReplaced`].
///
/// No such attempt is stored after a read in this process, unless you use this producer again: a new reader and
/// [`Stream::get_metadata`] first store the appends with an unknown outcome, or else send a barrier. To exclude
/// those appends instead, drop the producer.
///
/// If the client has read the stream, the producer sends a barrier before its first value, which excludes the appends
/// of a dead process. It fails with `stale_read` if that value was stored after the last read of the same handle.
///
/// Dropping a producer cancels its submitted appends, so flush it first. Otherwise it logs an error with `tracing`,
/// or to standard error if no subscriber takes that event.
///
/// A read also waits up to 1 s for the earlier appends of a running producer, whose task may have been aborted.
#[derive(Debug)]
pub struct Producer {
    sender: Arc<AppendSender>,
    content_type: String,
    next_sequence: u64,
    /// Unacknowledged appends, in the order of their sequence numbers.
    pending: VecDeque<PendingAppend>,
    last_end: Option<OffsetToken>,
    /// Whether a refusal has shown that no attempt of this producer can be stored any more.
    has_final_refusal: bool,
    /// Present while the producer is stopped, if a node may yet store one of its attempts.
    barrier: Option<Arc<PendingBarrier>>,
    /// Present while the producer is stopped, if a resumption could store an append.
    stop_record: Option<StopRecord>,
    record: ProducerRecord,
}

#[derive(Debug)]
struct PendingAppend {
    sequence: u64,
    request: Arc<Request>,
    /// Sends the append in the background. Without it, the append is sent when it is awaited.
    task: Option<JoinHandle<Result<OffsetToken, ClientError>>>,
}

impl PendingAppend {
    fn abort_task(&mut self) {
        if let Some(task) = self.task.take().filter(|task| !task.is_finished()) {
            task.abort();
            // On another thread, the task can still start an attempt.
            self.request.effective_attempt_count.fetch_add(1, Ordering::SeqCst);
        }
    }

    fn has_finished_task(&self) -> bool {
        self.task.as_ref().is_some_and(JoinHandle::is_finished)
    }
}

/// Stops the producer if a wait for acknowledgements fails or is cancelled.
struct StopGuard<'a> {
    producer: &'a mut Producer,
    has_succeeded: bool,
}

impl Drop for StopGuard<'_> {
    fn drop(&mut self) {
        if self.has_succeeded { self.producer.replace_barrier(None) } else { self.producer.stop_appends() }
    }
}

impl Drop for Producer {
    fn drop(&mut self) {
        self.report_unflushed_appends();
        self.pending.iter_mut().for_each(PendingAppend::abort_task);
        self.stop_appends();
        self.barrier.iter().for_each(|barrier| barrier.discard_appends());
        if let (Some(barrier), Ok(runtime)) = (self.barrier.take(), tokio::runtime::Handle::try_current()) {
            runtime.spawn(barrier.complete_in_background());
        }
    }
}

impl Producer {
    /// Creates a producer that starts at sequence number zero. `epoch` must be higher than any that `id`
    /// has used on `stream`; its first append or flush fences those. In a used epoch, the first append fails with
    /// `epoch_in_use`, which takes a round trip to check. See also [`Stream::open_producer`].
    ///
    /// It appends to the incarnation that the handle `stream` has last seen, or else to that of its first append.
    pub fn new(stream: Stream, content_type: String, id: String, epoch: u64) -> Self {
        let incarnation = stream.get_cached_incarnation();
        Self::with_sender(
            AppendSender::new(stream, id, epoch, Some(generate_request_id()), incarnation),
            content_type,
        )
    }

    pub(crate) fn with_random_id(stream: Stream, content_type: String, incarnation: Incarnation) -> Self {
        let id = format!("{:032x}", rand::random::<u128>());
        Self::with_sender(AppendSender::new(stream, id, 0, None, Some(incarnation)), content_type)
    }

    fn with_sender(sender: AppendSender, content_type: String) -> Self {
        let sender = Arc::new(sender);
        Self {
            record: ProducerRecord::register_producer(sender.clone()),
            sender,
            content_type,
            next_sequence: 0,
            pending: VecDeque::new(),
            last_end: None,
            has_final_refusal: false,
            barrier: None,
            stop_record: None,
        }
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
        self.push_append(data.into(), None).await?;
        self.retry_append().await
    }

    /// Appends `data`, which may be empty, and closes the stream in the same step.
    pub async fn append_and_close(
        &mut self,
        data: impl Into<Bytes>,
        reason: CloseReason,
    ) -> Result<OffsetToken, ClientError> {
        self.push_append(data.into(), Some(reason)).await?;
        self.retry_append().await
    }

    /// Starts to append `data`, and waits only if 64 appends or 4 MiB are unacknowledged, or an earlier one has
    /// failed and is sent again. After an error, which may be that of an earlier append, `data` has not been
    /// submitted.
    ///
    /// Nothing is known to be durable before [`Self::flush_appends`] or a later append has returned.
    pub async fn submit_bytes(&mut self, data: impl Into<Bytes>) -> Result<(), ClientError> {
        self.check_pending_appends()?;
        self.acknowledge_while(|pending| {
            pending[0].task.is_none()
                || pending[0].has_finished_task()
                || pending.len() >= MAX_PENDING_COUNT
                || pending.iter().map(|append| append.request.body.len()).sum::<usize>() >= MAX_PENDING_BYTES
        })
        .await?;
        let sender = self.sender.clone();
        let append = self.push_append(data.into(), None).await?;
        let (sequence, request) = (append.sequence, append.request.clone());
        append.task = Some(tokio::spawn(async move { sender.send_append(sequence, &request).await }));
        Ok(())
    }

    /// Waits until all appends are durable, and returns the position after the last, if there was one.
    ///
    /// Before the first append, it fences the earlier epochs, so that a read shows all that they have stored.
    pub async fn flush_appends(&mut self) -> Result<Option<OffsetToken>, ClientError> {
        if self.next_sequence == 0 {
            self.sender.fence_earlier_epochs().await?;
        }
        self.acknowledge_while(|_| true).await?;
        Ok(self.last_end)
    }

    /// Sends the pending appends again, and returns the position after the last.
    ///
    /// A read since the failure has them, unless the cluster had refused them.
    pub async fn retry_append(&mut self) -> Result<OffsetToken, ClientError> {
        if self.pending.is_empty() {
            return Err(ClientError::InvalidArgument("the producer has no pending append".to_owned()));
        }
        Ok(self.flush_appends().await?.expect("an append was pending"))
    }

    /// Calls `needs_acknowledgement` only with a non-empty queue.
    async fn acknowledge_while(
        &mut self,
        needs_acknowledgement: fn(&VecDeque<PendingAppend>) -> bool,
    ) -> Result<(), ClientError> {
        self.withdraw_stop_record().await?;
        self.sender.progress.send_if_modified(|progress| std::mem::take(&mut progress.is_stopped));
        self.record.set_append_count(self.next_sequence);
        let mut guard = StopGuard { producer: self, has_succeeded: false };
        let producer = &mut *guard.producer;
        while !producer.pending.is_empty() && needs_acknowledgement(&producer.pending) {
            if let Err(error) = producer.acknowledge_oldest().await {
                producer.pending.iter_mut().for_each(PendingAppend::abort_task);
                // An unbound producer can still append to a stream that is created later.
                let is_bound = producer.sender.progress.borrow().incarnation.is_some();
                producer.has_final_refusal |= is_bound && error.excludes_all_attempts();
                return Err(error);
            }
        }
        guard.has_succeeded = true;
        Ok(())
    }

    /// Fails if the producer has been replaced, unless all its pending appends were stored before that.
    async fn withdraw_stop_record(&mut self) -> Result<(), ClientError> {
        if self.stop_record.as_ref().is_some_and(|record| !record.try_withdraw()) {
            Box::pin(self.acknowledge_stored_appends()).await?;
        }
        self.stop_record = None;
        Ok(())
    }

    /// The producer stays stopped. After its barrier, a node therefore acknowledges only duplicates.
    async fn acknowledge_stored_appends(&mut self) -> Result<(), ClientError> {
        self.pending.iter_mut().for_each(PendingAppend::abort_task);
        self.sender.stream.send_pending_barriers().await?;
        while let Some(append) = self.pending.front() {
            if self.barrier.is_none() && append.sequence >= self.sender.progress.borrow().stored_count {
                return Err(ClientError::ProducerReplaced);
            }
            match self.acknowledge_oldest().await {
                Err(error) if error.has_code("stale_barrier_index") => {
                    return Err(ClientError::ProducerReplaced);
                }
                result => result?,
            }
        }
        Ok(())
    }

    async fn acknowledge_oldest(&mut self) -> Result<(), ClientError> {
        let append = &mut self.pending[0];
        // The cause of a failure before this call may be gone, for example after `Client::set_token`.
        let is_outdated = append.has_finished_task();
        let result = match &mut append.task {
            Some(task) => task.await.ok().filter(|result| result.is_ok() || !is_outdated),
            None => None,
        };
        append.task = None;
        let result = match result {
            None | Some(Err(ClientError::Rejected { .. } | ClientError::AppendPending)) => {
                self.sender.send_append(append.sequence, &append.request).await
            }
            Some(result) => result,
        };
        self.last_end = Some(result?);
        self.pending.pop_front();
        Ok(())
    }

    /// The caller of a stopped producer has seen its error, or has cancelled it.
    fn report_unflushed_appends(&self) {
        let Progress { is_stopped, stored_count, .. } = *self.sender.progress.borrow();
        if is_stopped || stored_count >= self.next_sequence {
            return;
        }
        let message = format!(
            "values_not_stored: stream {:?} may lack its last {} submitted appends, because their producer was \
             dropped before flush_appends",
            self.sender.stream.name.as_str(),
            self.next_sequence - stored_count,
        );
        if tracing::event_enabled!(tracing::Level::ERROR) {
            tracing::error!("{message}");
        } else {
            _ = writeln!(std::io::stderr(), "{message}");
        }
    }

    /// Fixes the barrier index of all attempts, and registers the barrier that excludes them.
    fn stop_appends(&mut self) {
        if !self
            .sender
            .progress
            .send_if_modified(|progress| !std::mem::replace(&mut progress.is_stopped, true))
        {
            return;
        }
        let Progress { incarnation, is_started, stored_count, .. } = *self.sender.progress.borrow();
        if let Some(continuation) = &*self.sender.continuation.lock() {
            continuation.restore_read(&self.sender.stream);
        }
        // No append is stored before its predecessors.
        let appends = self.pending.iter().filter(|append| append.sequence >= stored_count);
        let first_append = appends.clone().next();
        let is_unanswered =
            first_append.is_some_and(|append| append.task.is_some() || append.request.may_have_executed());
        let may_be_stored =
            is_unanswered || first_append.is_some_and(|append| append.request.may_be_stored());
        if first_append.is_some() && !self.has_final_refusal {
            self.stop_record = Some(StopRecord::register_producer(self.sender.stream.clone()));
        }
        let incarnation = incarnation.filter(|_| is_started && may_be_stored && !self.has_final_refusal);
        let barrier = incarnation.map(|incarnation| {
            // A read must not store a value that the caller knows to be refused.
            let requests = appends.filter(|_| is_unanswered).map(|append| append.request.clone());
            PendingBarrier::register_barrier(self.sender.stream.clone(), incarnation, requests.collect())
        });
        self.replace_barrier(barrier);
        self.record.release_readers();
    }

    fn replace_barrier(&mut self, barrier: Option<Arc<PendingBarrier>>) {
        if let Some(previous) = std::mem::replace(&mut self.barrier, barrier) {
            previous.unregister_barrier();
        }
    }

    fn check_pending_appends(&self) -> Result<(), ClientError> {
        if self.pending.iter().any(|append| append.task.is_none()) {
            return Err(ClientError::AppendPending);
        }
        Ok(())
    }

    async fn push_append(
        &mut self,
        data: Bytes,
        close: Option<CloseReason>,
    ) -> Result<&mut PendingAppend, ClientError> {
        self.check_pending_appends()?;
        self.withdraw_stop_record().await?;
        match self.build_append(data, close) {
            Ok(request) => {
                if self.next_sequence == 0 && !request.body.is_empty() {
                    self.sender.take_continuation();
                    *self.sender.unsent_first_body.lock() = Some(request.body.clone());
                }
                self.record.announce_append(self.next_sequence).await;
                Ok(self.push_request(request))
            }
            Err(error) => {
                // After any error, the caller may continue from a read, which no submitted append must follow.
                // A failure among those registers their barrier, and the next call reports it.
                _ = self.acknowledge_while(|_| true).await;
                Err(error)
            }
        }
    }

    fn build_append(&self, data: Bytes, close: Option<CloseReason>) -> Result<Request, ClientError> {
        if data.len() > MAX_APPEND_BYTES || (data.is_empty() && close.is_none()) {
            let cause = format!("append has {} bytes; expected 1 to {MAX_APPEND_BYTES}", data.len());
            return Err(ClientError::InvalidArgument(cause));
        }
        let mut request = self.sender.stream.build_append(data);
        request.set_header("content-type", &self.content_type)?;
        self.sender.set_identity(&mut request)?;
        request.set_header("producer-seq", self.next_sequence)?;
        if let Some(reason) = close {
            request.set_close_reason(reason);
        }
        Ok(request)
    }

    fn push_request(&mut self, request: Request) -> &mut PendingAppend {
        self.sender.stream.replace_stopped_producers(self.next_sequence == 0);
        let (sequence, request) = (self.next_sequence, Arc::new(request));
        self.next_sequence += 1;
        self.pending.push_back(PendingAppend { sequence, request, task: None });
        self.pending.back_mut().expect("an append was pushed")
    }
}
