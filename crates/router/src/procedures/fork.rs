//! Creates a fork: reserve its name, pin the source, copy one page at a time, and publish it.
//!
//! Until the last step the fork is invisible. If this procedure stops, an equal request continues the
//! copy; otherwise the fork's leader aborts it after the copy timeout and releases the pin.

use std::future::poll_fn;
use std::ops::Range;

use tailwater_types::limits::MAX_READ_PAGE_BYTES;
use tailwater_types::{
    BeginFork, ByteString, Bytes, CloseReason, ClusterVersion, Expiry, ForkOutcome, ForkStep, Incarnation,
    MediaType, MessagePosition, OffsetToken, Outcome, RequestedOffset, SourceState, StreamError, StreamId,
    StreamName, StreamOffset,
};

use super::messages::resolve_token;
use super::{ProcedureError, Result};
use crate::{PageQueue, RouteError, RouterHandle, UnavailableCause};

/// A request starts again this often if concurrent requests abort its copy.
const MAX_ATTEMPT_COUNT: usize = 4;
/// An attempt repeats its pin this often if the removals of other forks raise the source's fence.
const MAX_PIN_COUNT: usize = 16;
/// Most pages of the source that are read ahead of the copy. Each copied page allows one more.
const MAX_READ_AHEAD_COUNT: usize = 8;

/// A request to create a fork, or to confirm that it exists with this configuration.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ForkRequest {
    /// The fork's name.
    pub name: StreamName,
    /// The forked stream.
    pub source: StreamName,
    /// The position that `sub_offset` counts from; by default the source's tail.
    pub offset: Option<OffsetToken>,
    /// Further messages of a JSON stream, or bytes of another, that the fork inherits.
    pub sub_offset: u64,
    /// Must match the source's; by default the source's.
    pub content_type: Option<ByteString>,
    /// By default the source's.
    pub expiry: Option<Expiry>,
    /// Creates the fork closed.
    pub close: Option<CloseReason>,
    /// See [`tailwater_types::Create::writer_timeout_seconds`]. Not inherited.
    pub writer_timeout_seconds: Option<u32>,
    /// See [`BeginFork::copy_timeout_seconds`].
    pub copy_timeout_seconds: u32,
    /// The source's incarnation; by default any.
    pub source_id: Option<StreamId>,
    /// See [`tailwater_types::IncarnationCondition::CreationToken`].
    pub creation_token: Option<StreamId>,
}

impl ForkRequest {
    /// Longer than the 20 s for which one request is retried.
    pub const DEFAULT_COPY_TIMEOUT_SECONDS: u32 = 30;

    /// Returns a request for a fork of all of `source`, with its configuration.
    pub fn new(name: StreamName, source: StreamName) -> Self {
        Self {
            name,
            source,
            offset: None,
            sub_offset: 0,
            content_type: None,
            expiry: None,
            close: None,
            writer_timeout_seconds: None,
            copy_timeout_seconds: Self::DEFAULT_COPY_TIMEOUT_SECONDS,
            source_id: None,
            creation_token: None,
        }
    }
}

/// One attempt to create a fork.
struct Attempt<'a> {
    router: &'a RouterHandle,
    request: &'a ForkRequest,
    source: SourceState,
    /// The fork's first own bytes.
    data: Bytes,
}

/// Steps before the last have no visible effect, so the request is "not stored" whatever their outcome.
fn clear_ambiguity(error: ProcedureError) -> ProcedureError {
    match error {
        ProcedureError::Route(RouteError::Unknown) => {
            RouteError::Unavailable(UnavailableCause::NoLeader).into()
        }
        error => error,
    }
}

/// Maps the loss of an incarnation, or of its bytes, to `None`, after which the request starts again.
fn detect_removal<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(ProcedureError::Rejected(
            StreamError::NotFound | StreamError::IncarnationMismatch | StreamError::OffsetTrimmed(_),
        )) => Ok(None),
        result => result.map(Some),
    }
}

impl RouterHandle {
    /// Returns [`Outcome::Created`] or [`Outcome::Exists`]. `encode_data` returns the stored form of the
    /// fork's first own bytes, given the media type.
    pub async fn fork_stream<E: From<ProcedureError>>(
        &self,
        request: &ForkRequest,
        encode_data: impl Fn(&MediaType) -> std::result::Result<Bytes, E>,
    ) -> std::result::Result<Outcome, E> {
        self.fork_stream_with_pacing(request, async |_| (), encode_data).await
    }

    /// Like [`Self::fork_stream`]. Each page is copied after `admit_copy` of its size, whose result it holds meanwhile.
    pub async fn fork_stream_with_pacing<E: From<ProcedureError>, Admission>(
        &self,
        request: &ForkRequest,
        admit_copy: impl AsyncFn(usize) -> Admission,
        encode_data: impl Fn(&MediaType) -> std::result::Result<Bytes, E>,
    ) -> std::result::Result<Outcome, E> {
        for _ in 0..MAX_ATTEMPT_COUNT {
            let source = self.describe_source(&request.source, request.source_id).await?;
            let media_type = MediaType::parse(&source.info.content_type);
            if request.content_type.as_ref().is_some_and(|text| !media_type.matches_content_type(text)) {
                return Err(ProcedureError::from(StreamError::MediaTypeMismatch).into());
            }
            let attempt = Attempt { router: self, request, source, data: encode_data(&media_type)? };
            if let Some(outcome) = attempt.create_fork(&admit_copy).await? {
                return Ok(outcome);
            }
        }
        Err(ProcedureError::from(StreamError::ForkInProgress).into())
    }
}

impl Attempt<'_> {
    /// Returns `None` if the request must start again.
    async fn create_fork<Admission>(
        &self,
        admit_copy: impl AsyncFn(usize) -> Admission,
    ) -> Result<Option<Outcome>> {
        let (begin, outcome) = self.begin_fork().await?;
        let Outcome::Fork(ForkOutcome::Copying { fork_id, .. }) = outcome else { return Ok(Some(outcome)) };
        let result = self.pin_and_copy(fork_id, &begin, outcome, admit_copy).await;
        // A group without a leader would delay the answer again. The copy timeout covers that case.
        let is_unreachable = matches!(
            result,
            Err(ProcedureError::Route(
                RouteError::Unknown | RouteError::Unavailable(UnavailableCause::NoLeader)
            ))
        );
        if !is_unreachable
            && !matches!(result, Ok(Some(_)))
            && let Ok(Outcome::Fork(ForkOutcome::Removed(release))) =
                self.execute_step(ForkStep::Abort(fork_id)).await
        {
            // The release is also queued in the fork's group.
            self.router.release_pin(*release).await.ok();
        }
        result
    }

    async fn begin_fork(&self) -> Result<(BeginFork, Outcome)> {
        let (request, info) = (self.request, &self.source.info);
        let anchor = request.offset.map_or(Ok(info.tail_offset), |token| resolve_token(info, token))?;
        let is_trimmed = anchor < info.start_offset;
        // A retry of a request that has succeeded is confirmed even if it could not succeed now.
        let refusal = (self.source.is_soft_deleted.then_some(StreamError::HeldByForks))
            .or_else(|| is_trimmed.then(|| StreamError::OffsetTrimmed(info.build_token(info.start_offset))));
        let (fork_offset, requested_offset) = self.resolve_fork_offset(anchor, is_trimmed).await?;
        let begin = BeginFork {
            source: Incarnation { name: request.source.clone(), stream_id: info.stream_id },
            lineage: info.lineage.derive_fork(info.stream_id, fork_offset),
            range: info.start_offset..fork_offset,
            requested_offset,
            content_type: request.content_type.clone().unwrap_or_else(|| info.content_type.clone()),
            expiry: request.expiry.unwrap_or(info.expiry),
            is_closed: request.close.is_some(),
            writer_timeout_seconds: request.writer_timeout_seconds,
            copy_timeout_seconds: request.copy_timeout_seconds,
            may_create: refusal.is_none(),
        };
        let version = self.router.get_feed_limits().cluster_version;
        let step = match request.expiry.is_none() && version >= ClusterVersion::RELEASE_0_4 {
            true => ForkStep::BeginWithSourceExpiry(begin.clone()),
            false => ForkStep::Begin(begin.clone()),
        };
        match (self.router.execute_begin(&request.name, step, request.creation_token).await, refusal) {
            (Err(ProcedureError::Rejected(StreamError::NotFound)), Some(refusal)) => Err(refusal.into()),
            // Another anchor and count can name the same offset, so the configuration is not known to differ.
            (Err(ProcedureError::Rejected(_)), Some(refusal))
                if matches!(requested_offset, RequestedOffset::Unresolved(_)) =>
            {
                Err(refusal.into())
            }
            (result, _) => Ok((begin, result.map_err(clear_ambiguity)?)),
        }
    }

    /// Returns the offset `sub_offset` units after `anchor`, or `anchor` if that is [`RequestedOffset::Unresolved`].
    /// `is_trimmed` is whether the source starts after `anchor`.
    async fn resolve_fork_offset(
        &self,
        anchor: StreamOffset,
        is_trimmed: bool,
    ) -> Result<(StreamOffset, RequestedOffset)> {
        let (request, info) = (self.request, &self.source.info);
        let position = MessagePosition { anchor, message_count: request.sub_offset };
        let counts_messages =
            request.sub_offset > 0 && MediaType::Json.matches_content_type(&info.content_type);
        let fork_offset = if is_trimmed && request.sub_offset == 0 {
            anchor
        } else if is_trimmed && counts_messages {
            match self.count_messages_in_fork(anchor).await {
                Err(ProcedureError::Rejected(_)) => {
                    return Ok((anchor, RequestedOffset::Unresolved(position)));
                }
                result => result?,
            }
        } else {
            self.router.advance_position(&request.source, info, anchor, request.sub_offset).await?
        };
        let requested_offset = match request.offset {
            None => RequestedOffset::Tail,
            Some(_) if counts_messages => RequestedOffset::Resolved(position),
            Some(_) => RequestedOffset::Explicit,
        };
        Ok((fork_offset, requested_offset))
    }

    /// Returns the position `sub_offset` messages after `anchor` in an existing fork, whose source has lost them.
    /// Up to its fork offset it has the source's bytes, so an equal request gets that offset.
    async fn count_messages_in_fork(&self, anchor: StreamOffset) -> Result<StreamOffset> {
        let ForkRequest { name, sub_offset, .. } = self.request;
        let fork = self.router.describe_source(name, None).await?.info;
        let is_inherited = fork.accepts_token(self.source.info.build_token(anchor));
        if !is_inherited || !(fork.start_offset..=fork.tail_offset).contains(&anchor) {
            return Err(StreamError::NotFound.into());
        }
        self.router.advance_position(name, &fork, anchor, *sub_offset).await
    }

    /// Returns the progress of the pinned fork, or `None` if the request must start again.
    ///
    /// Aborting a fenced fork would cause another raise of the fence, which refuses the pins of all concurrent forks.
    async fn pin_source(&self, fork_id: StreamId, mut progress: Outcome) -> Result<Option<Outcome>> {
        let (source_id, mut fence) = (self.source.info.stream_id, self.source.pin_fence);
        for _ in 0..MAX_PIN_COUNT {
            let fork = Incarnation { name: self.request.name.clone(), stream_id: fork_id };
            let pin = ForkStep::Pin { source_id, fork, fence };
            match self.router.execute_step(&self.request.source, pin).await? {
                Outcome::Fork(ForkOutcome::Done) => return Ok(Some(progress)),
                _ => {
                    fence =
                        self.router.describe_source(&self.request.source, Some(source_id)).await?.pin_fence
                }
            }
            // The fork exists after the fence was read, so the release of its pin will raise that fence.
            let empty_copy = ForkStep::Copy { fork_id, offset: StreamOffset::ZERO, data: Bytes::new() };
            progress = self.execute_step(empty_copy).await?;
            if !matches!(progress, Outcome::Fork(ForkOutcome::Copying { .. })) {
                return Ok(Some(progress));
            }
        }
        Ok(None)
    }

    async fn pin_and_copy<Admission>(
        &self,
        fork_id: StreamId,
        begin: &BeginFork,
        outcome: Outcome,
        admit_copy: impl AsyncFn(usize) -> Admission,
    ) -> Result<Option<Outcome>> {
        let mut outcome = match detect_removal(self.pin_source(fork_id, outcome).await) {
            Ok(Some(Some(outcome))) => outcome,
            Ok(_) | Err(ProcedureError::Rejected(StreamError::SoftDeleted)) => return Ok(None),
            Err(error) => return Err(clear_ambiguity(error)),
        };
        let (mut pages, mut is_first_step) = (None, true);
        while let Outcome::Fork(ForkOutcome::Copying { remaining, .. }) = outcome {
            // An earlier request may still be copying, and must not publish its own range first.
            let has_joined = std::mem::take(&mut is_first_step) && remaining != begin.range;
            let result = if remaining.is_empty() || has_joined {
                let (begin, data, close) = (begin.clone(), self.data.clone(), self.request.close);
                self.execute_step(ForkStep::Publish { fork_id, begin, data, close }).await
            } else {
                let _admission =
                    admit_copy((remaining.end - remaining.start).min(MAX_READ_PAGE_BYTES as u64) as usize)
                        .await;
                self.copy_page(fork_id, remaining, &mut pages).await.map_err(clear_ambiguity)
            };
            outcome = match detect_removal(result) {
                Ok(Some(next_outcome)) => next_outcome,
                Ok(None) | Err(ProcedureError::Rejected(StreamError::ConfigurationMismatch)) => {
                    return Ok(None);
                }
                Err(error) => return Err(error),
            };
        }
        // If another request has published the fork, perhaps with a later offset, only `Begin` can confirm it.
        Ok(Some(outcome)
            .filter(|outcome| !matches!(outcome, Outcome::Exists(_) | Outcome::ExistsAfterBarrier(..))))
    }

    async fn copy_page(
        &self,
        fork_id: StreamId,
        remaining: Range<StreamOffset>,
        pages: &mut Option<PageQueue<ProcedureError>>,
    ) -> Result<Outcome> {
        let offset = remaining.start;
        // An equal request may be copying too, and may have gone further or extended the range.
        pages.take_if(|pages| pages.get_remaining_range() != remaining);
        let queue = pages.get_or_insert_with(|| {
            let (router, source) = (self.router.clone(), self.request.source.clone());
            let source_id = self.source.info.stream_id;
            PageQueue::start(remaining, move |range| {
                router.read_pinned_page(&source, source_id, range.start, range.end - range.start, true)
            })
        });
        let data = poll_fn(|context| queue.poll_page(context)).await?;
        if queue.can_increase_depth(MAX_READ_AHEAD_COUNT) && self.has_spare_budget() {
            queue.increase_depth();
        }
        // The pages that are read ahead would hold their budget for as long as this write waits for it.
        if !self.router.inspect_router(|router| router.requests.admits_write(data.len())) {
            *pages = None;
        }
        self.execute_step(ForkStep::Copy { fork_id, offset, data }).await
    }

    /// Pages that are read ahead stay in the router's budget, which appends need too.
    fn has_spare_budget(&self) -> bool {
        self.router.inspect_router(|router| {
            let requests = &router.requests;
            requests.get_reserved_bytes() + MAX_READ_PAGE_BYTES
                < requests.config.get_request_budget_bytes() / 4
        })
    }

    async fn execute_step(&self, step: ForkStep) -> Result<Outcome> {
        self.router.execute_step(&self.request.name, step).await
    }
}
