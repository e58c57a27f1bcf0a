//! The idempotent producer.

use std::collections::VecDeque;
use std::sync::atomic::Ordering;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use http::Method;
use tailwater_types::limits::MAX_APPEND_BYTES;
use tailwater_types::{CloseReason, OffsetToken};
use tokio::sync::watch;
use tokio::task::JoinHandle;

use crate::error::ClientError;
use crate::incarnation::{INCARNATION_HEADER, Incarnation};
use crate::message::Request;
use crate::refusal::{CallerId, RefusedAppend, get_caller_id};
use crate::settlement::Settlement;
use crate::stream::Stream;

/// [`Producer::submit_bytes`] waits while this many appends or bytes are unacknowledged.
const MAX_PENDING_COUNT: usize = 64;
const MAX_PENDING_BYTES: usize = 4 << 20;

/// Appends to one incarnation of a stream in order, storing each append at most once however often it is retried.
///
/// An append that fails after it was sent, or whose future is dropped, stays pending: a delayed attempt
/// could still be stored, and the server would then take other bytes with its sequence number for a
/// duplicate. Call [`Self::retry_append`], or read the stream and continue with a new producer.
///
/// No such attempt is stored after a read in this process: a new reader and [`Stream::get_metadata`] first send
/// the appends with an unknown outcome again, or fence the producer if it has been dropped. If a proxy's copy of a
/// refused append follows the read, new producers fail with `stale_read` until the next read. They fence this
/// one, whose `retry_append` then fails with `stale_epoch` if it has an explicit ID.
#[derive(Debug)]
pub struct Producer {
    sender: Arc<AppendSender>,
    content_type: String,
    has_random_id: bool,
    epoch: u64,
    next_sequence: u64,
    /// Unacknowledged appends, in the order of their sequence numbers.
    pending: VecDeque<PendingAppend>,
    last_end: Option<OffsetToken>,
    /// Present after a failure that has left an append with an unknown outcome.
    settlement: Option<Arc<Settlement>>,
    /// Present after a failure that has left only a refused append, of which a proxy may have sent a copy.
    refused_append: Option<Arc<RefusedAppend>>,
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

/// What a producer shares with its background tasks.
#[derive(Debug)]
struct AppendSender {
    stream: Stream,
    id: String,
    creator_id: CallerId,
    progress: watch::Sender<Progress>,
    /// The result of [`Stream::detect_stale_read`] before the first append. If true, it fails every append.
    follows_stale_read: OnceLock<bool>,
}

#[derive(Debug, Clone)]
struct Progress {
    /// Never changes once it is present.
    incarnation: Option<Incarnation>,
    /// Every lower sequence number is stored.
    stored_count: u64,
    /// Invalidates a running lookup, whose aborted task can still continue on another thread.
    cancellation_count: u64,
}

fn generate_producer_id() -> String {
    format!("{:032x}", rand::random::<u128>())
}

impl AppendSender {
    fn new(stream: Stream, id: String, incarnation: Option<Incarnation>) -> Arc<Self> {
        let progress = watch::Sender::new(Progress { incarnation, stored_count: 0, cancellation_count: 0 });
        Arc::new(Self {
            stream,
            id,
            creator_id: get_caller_id(),
            progress,
            follows_stale_read: OnceLock::new(),
        })
    }

    async fn reject_stale_read(&self) -> Result<(), ClientError> {
        let is_stale = match self.follows_stale_read.get() {
            Some(&is_stale) => is_stale,
            None => self
                .stream
                .detect_stale_read(self.creator_id)
                .await
                .map_err(ClientError::clear_unknown_outcome)?,
        };
        if !self.follows_stale_read.get_or_init(|| is_stale) {
            return Ok(());
        }
        let detail = "a failed producer's append may have been stored after the last read; read again, and use a new producer";
        Err(ClientError::Rejected { status: 409, code: "stale_read".to_owned(), detail: detail.to_owned() })
    }

    async fn wait_for_progress(&self, is_reached: impl Fn(&Progress) -> bool) -> Progress {
        self.progress.subscribe().wait_for(is_reached).await.expect("self has the sender").clone()
    }

    fn record_stored_append(&self, sequence: u64) {
        self.progress.send_modify(|progress| progress.stored_count = progress.stored_count.max(sequence + 1));
    }

    /// Calls must not overlap.
    async fn bind_incarnation(&self) -> Result<Incarnation, ClientError> {
        let Progress { incarnation, cancellation_count, .. } = self.progress.borrow().clone();
        if let Some(incarnation) = incarnation {
            return Ok(incarnation);
        }
        let incarnation = self.stream.fetch_incarnation().await?;
        let is_bound = self.progress.send_if_modified(|progress| {
            let is_current = progress.cancellation_count == cancellation_count;
            if is_current {
                progress.incarnation = Some(incarnation.clone());
            }
            is_current
        });
        if is_bound { Ok(incarnation) } else { Err(ClientError::AppendPending) }
    }

    /// Never returns if a predecessor has failed.
    async fn send_append(&self, sequence: u64, request: &Request) -> Result<OffsetToken, ClientError> {
        if sequence == 0 {
            self.bind_incarnation().await?;
            self.stream.fence_dropped_producers().await?;
            self.reject_stale_read().await?;
        }
        let mut progress = self.wait_for_progress(|progress| progress.incarnation.is_some()).await;
        loop {
            let incarnation = progress.incarnation.as_ref().expect("the producer is bound");
            match self.stream.send_to_incarnation(request, incarnation).await {
                // The append may be rejected only because it has overtaken a predecessor.
                Err(ClientError::Rejected { .. }) if progress.stored_count < sequence => {
                    progress =
                        self.wait_for_progress(|later| later.stored_count > progress.stored_count).await;
                }
                result => {
                    let response = result?;
                    let end = response.get_next_offset()?;
                    self.record_stored_append(sequence);
                    if request.headers.contains_key("stream-closed") && !response.has_flag("stream-closed") {
                        let detail =
                            "the closure duplicates an earlier producer's append; use a higher epoch";
                        let (code, detail) = ("epoch_in_use".to_owned(), detail.to_owned());
                        return Err(ClientError::Rejected { status: 409, code, detail });
                    }
                    return Ok(end);
                }
            }
        }
    }
}

/// Registers the producer's settlement if a wait for acknowledgements fails or is cancelled.
struct SettlementGuard<'a> {
    producer: &'a mut Producer,
    has_succeeded: bool,
    /// The refused append that this call retries.
    withdrawn_append: Option<Arc<RefusedAppend>>,
}

impl Drop for SettlementGuard<'_> {
    fn drop(&mut self) {
        if !self.has_succeeded {
            self.producer.cancel_binding();
        }
        let settlement = if self.has_succeeded { None } else { self.producer.build_settlement() };
        if !self.has_succeeded && settlement.is_none() {
            self.producer.register_refused_append();
            if let (Some(append), Some(withdrawn)) = (&self.producer.refused_append, &self.withdrawn_append) {
                append.inherit_reads(withdrawn);
            }
        }
        self.producer.replace_settlement(settlement);
    }
}

impl Drop for Producer {
    fn drop(&mut self) {
        self.cancel_binding();
        self.pending.iter_mut().for_each(PendingAppend::abort_task);
        let fence = match self.build_settlement() {
            Some(settlement) => Some(Settlement { appends: Vec::new(), ..settlement }),
            None => self.build_refusal_fence(),
        };
        self.replace_settlement(fence);
        if let (Some(fence), Ok(runtime)) = (self.settlement.take(), tokio::runtime::Handle::try_current()) {
            runtime.spawn(fence.complete_in_background());
        }
    }
}

impl Producer {
    /// Creates a producer that starts at sequence number zero. `epoch` must be higher than any that `id`
    /// has used on `stream`; its first append or flush fences those. See also [`Stream::open_producer`].
    ///
    /// It appends to the incarnation that the handle `stream` has last seen, or else to that of its first append.
    pub fn new(stream: Stream, content_type: String, id: String, epoch: u64) -> Self {
        let incarnation = stream.get_cached_incarnation();
        Self {
            sender: AppendSender::new(stream, id, incarnation),
            content_type,
            has_random_id: false,
            epoch,
            next_sequence: 0,
            pending: VecDeque::new(),
            last_end: None,
            settlement: None,
            refused_append: None,
        }
    }

    pub(crate) fn with_random_id(stream: Stream, content_type: String, incarnation: Incarnation) -> Self {
        let mut producer = Self::new(stream, content_type, generate_producer_id(), 0);
        producer.has_random_id = true;
        producer.sender.progress.send_modify(|progress| progress.incarnation = Some(incarnation));
        producer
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
        if let Some(earlier_epoch) = self.epoch.checked_sub(1).filter(|_| self.next_sequence == 0) {
            let incarnation = self.sender.bind_incarnation().await?;
            let fence = self.build_fence(earlier_epoch)?;
            self.sender.stream.send_to_incarnation(&fence, &incarnation).await?.require_no_content()?;
        }
        self.acknowledge_while(|_| true).await?;
        Ok(self.last_end)
    }

    /// Sends the pending appends again, and returns the position after the last.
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
        let withdrawn_append = self.refused_append.take().inspect(|append| append.withdraw_for_retry());
        let mut guard = SettlementGuard { producer: self, has_succeeded: false, withdrawn_append };
        let producer = &mut *guard.producer;
        while !producer.pending.is_empty() && needs_acknowledgement(&producer.pending) {
            if let Err(error) = producer.acknowledge_oldest().await {
                producer.pending.iter_mut().for_each(PendingAppend::abort_task);
                return Err(error);
            }
        }
        guard.has_succeeded = true;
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
        let mut result = match result {
            None | Some(Err(ClientError::Rejected { .. })) => {
                self.sender.send_append(append.sequence, &append.request).await
            }
            Some(result) => result,
        };
        if self.has_random_id && result.as_ref().is_err_and(|error| error.has_code("stale_epoch")) {
            result = self.continue_after_fence().await;
        }
        self.last_end = Some(result?);
        self.pending.pop_front();
        Ok(())
    }

    /// An unbound producer has no settlement, so its tasks must not send their appends when the lookup returns.
    fn cancel_binding(&mut self) {
        let is_unbound = self.sender.progress.send_if_modified(|progress| {
            progress.cancellation_count += 1;
            progress.incarnation.is_none()
        });
        if is_unbound {
            self.pending.iter_mut().for_each(PendingAppend::abort_task);
        }
    }

    /// Returns `None` unless an append has an unknown outcome. No append is stored before its predecessors.
    fn build_settlement(&self) -> Option<Settlement> {
        let Progress { incarnation, stored_count, .. } = self.sender.progress.borrow().clone();
        let Incarnation(condition) = incarnation?;
        let appends: Vec<_> = (self.pending.iter())
            .skip_while(|append| append.sequence < stored_count)
            .enumerate()
            .take_while(|(index, PendingAppend { task, request, .. })| {
                // A proxy's copy of a refused append can follow a predecessor with an unknown outcome.
                let may_follow = *index > 0 && request.may_have_accepted_copy.load(Ordering::SeqCst);
                task.is_some() || request.may_have_executed() || may_follow
            })
            .map(|(_, append)| Request {
                stops_at_hot_budget: self.has_random_id,
                ..append.request.add_condition(INCARNATION_HEADER, &condition)
            })
            .collect();
        if appends.is_empty() {
            return None;
        }
        Some(Settlement { appends, ..self.build_fence_settlement()? })
    }

    /// Has no effect unless a proxy's copy of a refused append may yet be stored.
    fn register_refused_append(&mut self) -> Option<()> {
        let stored_count = self.sender.progress.borrow().stored_count;
        let index = self.pending.iter().position(|append| append.sequence >= stored_count)?;
        let request = &self.pending[index].request;
        if self.refused_append.is_none() && request.may_have_accepted_copy.load(Ordering::SeqCst) {
            let settlement = self.build_fence_settlement()?;
            let condition = settlement.fence.headers.get(INCARNATION_HEADER).cloned();
            // This body is valid for every content type.
            let probe = Request { body: "0".into(), ..request.clone_unsent() }
                .add_condition(INCARNATION_HEADER, &condition);
            self.refused_append = Some(RefusedAppend::register_append(settlement, probe, self.has_random_id));
        }
        Some(())
    }

    /// For a producer that is being dropped.
    fn build_refusal_fence(&mut self) -> Option<Settlement> {
        self.register_refused_append();
        let refused_append = self.refused_append.take()?;
        Some(Settlement { refused_append: Some(refused_append), ..self.build_fence_settlement()? })
    }

    /// For a random ID, which only this process can have fenced. Returns the end of the oldest append. If that
    /// is not stored, neither are its successors, and all move to a new ID.
    async fn continue_after_fence(&mut self) -> Result<OffsetToken, ClientError> {
        let (stream, incarnation) = (self.sender.stream.clone(), self.sender.bind_incarnation().await?);
        let PendingAppend { sequence, request, .. } = &self.pending[0];
        let probe = request.add_condition(INCARNATION_HEADER, &incarnation.0);
        if let Some(end) = stream.probe_fenced_append(&probe).await? {
            self.sender.record_stored_append(*sequence);
            return Ok(end);
        }
        let sender = AppendSender::new(stream, generate_producer_id(), Some(incarnation));
        if let Some(&is_stale) = self.sender.follows_stale_read.get() {
            sender.follows_stale_read.get_or_init(|| is_stale);
        }
        self.sender = sender;
        self.next_sequence = 0;
        for mut append in std::mem::take(&mut self.pending) {
            append.abort_task();
            self.push_request(append.request.clone_unsent())?;
        }
        self.sender.send_append(0, &self.pending[0].request).await
    }

    fn build_fence_settlement(&self) -> Option<Settlement> {
        let Incarnation(condition) = self.sender.progress.borrow().incarnation.clone()?;
        let stream = self.sender.stream.clone();
        let fence = self.build_fence(self.epoch).ok()?.add_condition(INCARNATION_HEADER, &condition);
        let cluster_id = stream.client.0.cluster_id.read().clone();
        Some(Settlement { stream, fence, appends: Vec::new(), cluster_id, refused_append: None })
    }

    fn replace_settlement(&mut self, settlement: Option<Settlement>) {
        let settlement = settlement.map(Settlement::register_pending);
        if let Some(previous) = std::mem::replace(&mut self.settlement, settlement) {
            previous.remove_pending();
        }
    }

    fn build_fence(&self, epoch: u64) -> Result<Request, ClientError> {
        let mut request = self.sender.stream.build_request(Method::POST);
        request.set_header("producer-fence", true)?;
        self.set_identity(&mut request, epoch)?;
        Ok(request)
    }

    fn set_identity(&self, request: &mut Request, epoch: u64) -> Result<(), ClientError> {
        request.set_header("producer-id", &self.sender.id)?;
        request.set_header("producer-epoch", epoch)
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
        match self.build_append(data, close) {
            Ok(request) => self.push_request(request),
            Err(error) => {
                // After any error, the caller may continue from a read, which no submitted append must follow.
                // A failure among those registers their settlement, and the next call reports it.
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
        if let Some(reason) = close {
            request.set_close_reason(reason);
        }
        Ok(request)
    }

    fn push_request(&mut self, mut request: Request) -> Result<&mut PendingAppend, ClientError> {
        self.set_identity(&mut request, self.epoch)?;
        request.set_header("producer-seq", self.next_sequence)?;
        let (sequence, request) = (self.next_sequence, Arc::new(request));
        self.next_sequence += 1;
        self.pending.push_back(PendingAppend { sequence, request, task: None });
        Ok(self.pending.back_mut().expect("an append was pushed"))
    }
}
