//! The requests of one producer, which it shares with its background tasks.

use std::sync::Arc;

use bytes::Bytes;
use http::Method;
use parking_lot::Mutex;
use tailwater_types::OffsetToken;
use tokio::sync::watch;

use crate::continuation::Continuation;
use crate::error::ClientError;
use crate::incarnation::{BARRIER_INDEX_HEADER, Incarnation};
use crate::message::Request;
use crate::stream::Stream;

#[derive(Debug)]
pub(crate) struct AppendSender {
    pub stream: Stream,
    pub id: String,
    pub epoch: u64,
    /// Distinguishes this producer from another with the same ID and epoch. Absent if the ID is random.
    pub claim_id: Option<u64>,
    pub progress: watch::Sender<Progress>,
    /// Present from the first value until the producer has fenced the stream, if it follows a read.
    pub continuation: Mutex<Option<Arc<Continuation>>>,
    /// The body of the first append, until it may be sent.
    pub unsent_first_body: Mutex<Option<Bytes>>,
}

#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Progress {
    /// Once it is present, only its barrier index changes. No attempt has a higher index.
    pub incarnation: Option<Incarnation>,
    /// Whether the steps before the first append are complete. No append is sent earlier.
    pub is_started: bool,
    /// While it is set, neither `is_started` nor the barrier index changes. So one barrier excludes all
    /// attempts, also those of a task that continues on another thread.
    pub is_stopped: bool,
    /// Every lower sequence number is stored.
    pub stored_count: u64,
}

impl AppendSender {
    pub fn new(
        stream: Stream,
        id: String,
        epoch: u64,
        claim_id: Option<u64>,
        incarnation: Option<Incarnation>,
    ) -> Self {
        let progress = watch::Sender::new(Progress { incarnation, ..Progress::default() });
        Self {
            stream,
            id,
            epoch,
            claim_id,
            progress,
            continuation: Mutex::default(),
            unsent_first_body: Mutex::default(),
        }
    }

    /// Keeps an earlier continuation, whose call was cancelled, unless the stream has been read again.
    pub fn take_continuation(&self) {
        if let Some(continuation) = self.stream.take_continuation() {
            *self.continuation.lock() = Some(Arc::new(continuation));
        }
    }

    pub fn set_identity(&self, request: &mut Request) -> Result<(), ClientError> {
        request.set_header("producer-id", &self.id)?;
        request.set_header("producer-epoch", self.epoch)
    }

    /// Has no effect in epoch zero.
    pub async fn fence_earlier_epochs(&self) -> Result<(), ClientError> {
        let Some(earlier_epoch) = self.epoch.checked_sub(1) else { return Ok(()) };
        let mut fence = self.build_empty_request("producer-fence")?;
        fence.set_header("producer-epoch", earlier_epoch)?;
        self.stream.send_to_incarnation(fence, self.bind_incarnation().await?).await?.require_no_content()
    }

    /// Never returns if a predecessor has failed.
    pub async fn send_append(&self, sequence: u64, request: &Request) -> Result<OffsetToken, ClientError> {
        if sequence == 0 && !self.progress.borrow().is_started {
            Box::pin(self.prepare_first_append(request)).await?;
        }
        loop {
            let progress = self.wait_for_progress(|progress| progress.is_started).await;
            let incarnation = progress.incarnation.expect("a started producer is bound");
            let response = self.stream.client.send_request(&request.build_attempt(incarnation)).await?;
            if response.status.is_success() {
                let end = response.get_next_offset()?;
                self.progress
                    .send_modify(|progress| progress.stored_count = progress.stored_count.max(sequence + 1));
                // A duplicate of another producer's append succeeds without closing the stream.
                if request.headers.contains_key("stream-closed") && !response.has_flag("stream-closed") {
                    return Err(self.build_epoch_error());
                }
                return Ok(end);
            }
            let rejection = response.build_rejection();
            if rejection.has_code("stale_barrier_index")
                && let Some(index) = response.get_number(BARRIER_INDEX_HEADER)
                && index > incarnation.barrier_index
                && self.adopt_barrier_index(index)
            {
                continue;
            }
            if progress.stored_count >= sequence {
                self.stream.record_rejection(incarnation, &rejection);
                return Err(rejection);
            }
            // The append may be rejected only because it has overtaken a predecessor.
            self.wait_for_progress(|later| later.stored_count > progress.stored_count).await;
        }
    }

    async fn prepare_first_append(&self, request: &Request) -> Result<(), ClientError> {
        let incarnation = self.bind_incarnation().await?;
        self.stream.send_pending_barriers().await?;
        if let Some(claim_id) = self.claim_id {
            match self.claim_epoch(incarnation, claim_id).await {
                // A closure without bytes reports its own refusals, and its token need not allow a keep-alive.
                Err(ClientError::Rejected { code, .. })
                    if request.body.is_empty() && code != "epoch_in_use" => {}
                result => result.map_err(ClientError::clear_unknown_outcome)?,
            }
        }
        let continuation = self.continuation.lock().clone();
        if let Some(continuation) = continuation {
            let result = continuation.fence_stream(&self.stream, incarnation, request).await;
            if let Some(index) = result.map_err(ClientError::clear_unknown_outcome)? {
                self.adopt_barrier_index(index);
            }
        }
        let is_started = self.update_unless_stopped(|progress| {
            progress.is_started = true;
            *self.continuation.lock() = None;
            *self.unsent_first_body.lock() = None;
        });
        if is_started { Ok(()) } else { Err(ClientError::AppendPending) }
    }

    async fn bind_incarnation(&self) -> Result<Incarnation, ClientError> {
        if let Some(incarnation) = self.progress.borrow().incarnation {
            return Ok(incarnation);
        }
        let mut incarnation = self.stream.fetch_incarnation().await?;
        self.progress.send_modify(|progress| incarnation = *progress.incarnation.get_or_insert(incarnation));
        Ok(incarnation)
    }

    /// In an epoch that another producer uses, a node would acknowledge new bytes as duplicates.
    async fn claim_epoch(&self, incarnation: Incarnation, claim_id: u64) -> Result<(), ClientError> {
        // It is no append, because a batch cannot carry the ID.
        let mut keep_alive = self.build_empty_request("stream-keep-alive")?;
        keep_alive.set_request_id(claim_id);
        match self
            .stream
            .send_to_incarnation(keep_alive, incarnation)
            .await?
            .get_number("producer-expected-seq")
        {
            None => Err(ClientError::InvalidResponse("Producer-Expected-Seq")),
            // An aborted task can have started this producer meanwhile.
            Some(1..) if !self.progress.borrow().is_started => Err(self.build_epoch_error()),
            Some(_) => Ok(()),
        }
    }

    /// Returns false if the producer is stopped.
    fn adopt_barrier_index(&self, index: u64) -> bool {
        self.update_unless_stopped(|progress| {
            let incarnation = progress.incarnation.as_mut().expect("a started producer is bound");
            incarnation.barrier_index = incarnation.barrier_index.max(index);
        })
    }

    /// Returns whether it has called `update`.
    fn update_unless_stopped(&self, update: impl FnOnce(&mut Progress)) -> bool {
        self.progress.send_if_modified(|progress| (!progress.is_stopped).then(|| update(progress)).is_some())
    }

    async fn wait_for_progress(&self, is_reached: impl Fn(&Progress) -> bool) -> Progress {
        *self.progress.subscribe().wait_for(is_reached).await.expect("self has the sender")
    }

    fn build_empty_request(&self, flag_header: &'static str) -> Result<Request, ClientError> {
        let mut request = self.stream.build_request(Method::POST);
        request.set_header(flag_header, true)?;
        self.set_identity(&mut request)?;
        Ok(request)
    }

    fn build_epoch_error(&self) -> ClientError {
        let detail = format!("producer {} has used epoch {}; use a higher epoch", self.id, self.epoch);
        ClientError::Rejected { status: 409, code: "epoch_in_use".to_owned(), detail }
    }
}
