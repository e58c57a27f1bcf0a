//! Create, append, close and delete.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::{FutureExt, TryFutureExt};
use tailwater_router::{
    AppendResult, BarrierResult, ClientClass, CreateResult, DeleteResult, FromOutcome, ProcedureError,
    RouteError, Writer,
};
use tailwater_types::{
    BarrierIndex, Create, CreationToken, IncarnationCondition, MediaType, Mutation, Operation, Outcome,
    StreamError, StreamId, StreamName,
};
use tokio::time::timeout;

use super::bulk_write::convert_body;
use super::deadline::Deadline;
use super::timing::TraceOptions;
use super::{Response, StreamService};
use crate::protocol::problem::{ErrorCode, Problem};
use crate::protocol::request::{AppendHead, WriteConditions};
use crate::protocol::request_headers::reject_header;
use crate::protocol::response::ResponseHead;

/// A creation that forks refuse waits this long for their groups. The next one continues their release.
const FORK_CHECK_TIMEOUT: Duration = Duration::from_secs(2);

/// A valid append with its body.
#[derive(Clone)]
pub(super) struct CompleteAppend {
    name: StreamName,
    operation: Operation,
    condition: Option<IncarnationCondition>,
    trace: Option<Rc<TraceOptions>>,
}

impl CompleteAppend {
    pub fn new(mut head: AppendHead, body: Bytes) -> Result<Self, Problem> {
        let (conditions, trace) = (std::mem::take(&mut head.conditions), head.trace.take());
        let idle_producer = head.idle_producer.take();
        let (name, append) = head.attach_body(body)?;
        let operation = match (idle_producer, conditions.precondition) {
            (None, precondition) => Mutation::Append(append).into_operation(precondition),
            (Some(producer), None) => match *producer {
                (identity, None) => Operation::ProducerKeepAlive(identity),
                (identity, Some(request_id)) => Operation::ClaimEpoch(Box::new(identity), request_id),
            },
            (Some(_), Some(_)) => {
                let requirement = "with Producer-Id cannot be combined with If-Match or If-None-Match";
                return Err(reject_header("Stream-Keep-Alive", requirement));
            }
        };
        Ok(Self { name, operation, condition: conditions.incarnation, trace })
    }

    pub fn get_name(&self) -> &StreamName {
        &self.name
    }

    pub fn get_byte_count(&self) -> usize {
        self.operation.get_byte_count()
    }
}

impl StreamService {
    /// Until the upgrade is finalized, a node ignores `Stream-Request-Id`, as those of earlier releases do.
    pub(super) fn accepts_request_ids(&self) -> bool {
        self.router.get_feed_limits().cluster_version >= tailwater_types::ClusterVersion::RELEASE_0_4
    }

    /// Submits an append at once, so that a caller's appends keep their order. `timeout` shortens the router's.
    pub(super) fn submit_append(
        &self,
        CompleteAppend { name, operation, condition, trace }: CompleteAppend,
        writer: Writer,
        timeout: Duration,
    ) -> impl Future<Output = Result<ResponseHead, Problem>> + Unpin {
        let byte_count = operation.get_byte_count();
        let sequence = operation.get_producer().map(|producer| producer.sequence);
        let operation = match operation {
            Operation::ClaimEpoch(identity, _) if !self.accepts_request_ids() => {
                Operation::ProducerKeepAlive(*identity)
            }
            operation => operation,
        };
        let is_producer_keep_alive =
            matches!(operation, Operation::ProducerKeepAlive(_) | Operation::ClaimEpoch(..));
        let start_time = std::time::Instant::now();
        self.router.submit_write_with_timeout(name.clone(), operation, condition, writer, timeout).map(
            move |(outcome, timing)| {
                let server_timing = self.record_timing(&name, start_time.elapsed(), timing, trace.as_deref());
                let outcome =
                    outcome.map_err(|error| Problem::from(error).set_renewed_stream(Some((name, true))))?;
                let mut head = self.describe_append(outcome, byte_count, sequence, server_timing)?;
                head.route_hint = self.router.find_remote_hint(timing.leader);
                if is_producer_keep_alive {
                    head.expected_sequence =
                        Some(head.producer_sequence.map_or(0, |last| last.saturating_add(1)));
                }
                Ok(head)
            },
        )
    }

    fn describe_append(
        &self,
        outcome: Outcome,
        byte_count: usize,
        sequence: Option<u64>,
        server_timing: Option<Box<str>>,
    ) -> Result<ResponseHead, Problem> {
        let (status, acknowledgement) = match AppendResult::from_outcome(outcome) {
            Ok(AppendResult::Stored(acknowledgement)) => {
                self.metrics.appends.add(1);
                self.metrics.appended_bytes.add(byte_count);
                // For a producer, 200 distinguishes new bytes from a duplicate.
                (if sequence.is_some() && byte_count > 0 { 200 } else { 204 }, acknowledgement)
            }
            Ok(AppendResult::Duplicate(acknowledgement)) => {
                self.metrics.duplicate_appends.add(1);
                (204, acknowledgement)
            }
            Err(ProcedureError::Rejected(rejection)) => {
                return Err(Problem::from_append_rejection(rejection, sequence));
            }
            Err(error) => return Err(error.into()),
        };
        Ok(ResponseHead {
            server_timing,
            next_offset: Some(acknowledgement.end),
            close_reason: acknowledgement.close_reason,
            producer_epoch: acknowledgement.producer.map(|producer| producer.epoch),
            producer_sequence: acknowledgement.producer.map(|producer| producer.sequence),
            ..ResponseHead::new(status)
        })
    }

    pub(super) async fn submit_barrier(
        &self,
        name: StreamName,
        stream_id: StreamId,
        index: BarrierIndex,
    ) -> Result<ResponseHead, Problem> {
        let condition = Some(IncarnationCondition::Equals(stream_id));
        let write = self.router.submit_conditional_write(
            name,
            Operation::Barrier(index),
            condition,
            ClientClass::Busy,
        );
        let BarrierResult { tail, index } = BarrierResult::from_outcome(write.await.0?)?;
        Ok(ResponseHead {
            next_offset: Some(tail.end),
            close_reason: tail.close_reason,
            barrier_index: Some(index),
            ..ResponseHead::new(204)
        })
    }

    /// Calls `create` with the stream ID of `token`, and again with that of a renewed token while the group refuses it
    /// only because its history of removals is too short. Also repeats it once if only lost forks have held `name`.
    pub(super) async fn create_with_token<Creation: Future<Output = Result<Outcome, Problem>>>(
        &self,
        name: &StreamName,
        mut token: Option<CreationToken>,
        deadline: Deadline,
        create: impl Fn(Option<StreamId>) -> Creation,
    ) -> Result<Outcome, Problem> {
        let mut has_checked_forks = false;
        loop {
            let result = create(token.map(|token| token.stream_id)).await;
            let is_held = match &result {
                Ok(outcome) => matches!(outcome, Outcome::Rejected(StreamError::HeldByForks)),
                Err(problem) => matches!(problem.get_code(), ErrorCode::HeldByForks),
            };
            if is_held && !std::mem::replace(&mut has_checked_forks, true) {
                let max_duration = FORK_CHECK_TIMEOUT.min(deadline.get_remaining_time());
                if let Ok(Ok(true)) =
                    timeout(max_duration, Box::pin(self.router.release_lost_forks(name))).await
                {
                    continue;
                }
            }
            let is_stale = match &result {
                Ok(outcome) => matches!(outcome, Outcome::Rejected(StreamError::StaleCreationToken)),
                Err(problem) => problem.is_stale_token(),
            };
            let Some(stale_token) = token.filter(|_| is_stale) else { return result };
            let renewal = self.router.renew_creation_token(name, stale_token).err_into();
            token = Box::pin(deadline.limit_read(renewal)).await?;
            if token.is_none() {
                return result;
            }
        }
    }

    pub(super) async fn create_stream(
        &self,
        name: StreamName,
        mut create: Create,
        WriteConditions { incarnation, precondition }: WriteConditions,
        body: Bytes,
        writer: Writer,
        deadline: Deadline,
    ) -> Result<Outcome, Problem> {
        let admission = deadline.limit_admission(self.admit_bytes(body.len())).await?;
        create.data = convert_body(MediaType::parse(&create.content_type), body).await?;
        let (byte_count, operation) =
            (create.data.len(), Mutation::Create(create).into_operation(precondition));
        let submit = async || {
            let write = self.router.submit_write_with_timeout(
                name.clone(),
                operation.clone(),
                incarnation,
                writer,
                deadline.get_remaining_time(),
            );
            Ok(write.await.0?)
        };
        self.run_admitted_write(admission, byte_count, deadline, submit).await
    }

    pub(super) async fn delete_stream(
        &self,
        name: StreamName,
        WriteConditions { incarnation, precondition }: WriteConditions,
        deadline: Deadline,
    ) -> Result<Response, Problem> {
        let operation = Mutation::Delete.into_operation(precondition);
        let outcome = self
            .router
            .submit_conditional_write(name.clone(), operation, incarnation, ClientClass::Busy)
            .await
            .0?;
        let release_source = async {
            let outcome = self.router.resolve_release(&name, outcome).await?;
            if let Some(release) = DeleteResult::from_outcome(outcome)?.release {
                // A 204 implies the release. After a 504, the fork's group performs it from its queue.
                self.router.release_pin(*release).await.map_err(|_| RouteError::Unknown)?;
            }
            Ok(())
        };
        Box::pin(deadline.limit_write(release_source)).await?;
        Ok(ResponseHead::new(204).into())
    }
}

pub(super) fn respond_to_creation(outcome: Outcome, location: Option<String>) -> Result<Response, Problem> {
    let (status, location, info, barrier_index) = match CreateResult::from_outcome(outcome)? {
        CreateResult::Created(info) => (201, location, info, BarrierIndex(0)),
        CreateResult::Exists(info, barrier_index) => (200, None, info, barrier_index),
    };
    Ok(ResponseHead { location, barrier_index: Some(barrier_index), ..ResponseHead::from_info(status, info) }
        .into())
}
