//! Uploads and commits a group's backlog, within the node's memory and request limits.
//!
//! An upload keeps its permits while it retries. During an outage the other groups therefore wait in
//! the semaphores' queues, where they use no CPU, and pick up all their sealed segments afterwards.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::{self, StreamExt};
use tailwater_budget::{Budget, Reservation};
use tailwater_streams::{Command, TieringStatus};
use tailwater_types::{ObjectDescriptor, Priority, SegmentId};
use tokio::sync::SemaphorePermit;
use tokio::time::{Instant, sleep};

use super::encode::{EncodedObject, encode_object, is_checkpointed, is_committed};
use crate::budget::ConcurrencyLimit;
use crate::host::propose_command;
use crate::transfer::{MAX_PUT_ATTEMPTS, UploadClass};
use crate::{LedGroup, ProposalResult, TieringContext, TieringHost};

const MAX_COMMIT_ATTEMPTS: u32 = 3;
/// A group's uploads overlap, so that a hot group is not limited to one object for each round trip.
const MAX_UPLOADS_PER_GROUP: usize = 8;
const MIN_BUDGET_BYTES: usize = 8 << 10;
const BUDGET_SHARES_PER_OBJECT: usize = 8;
/// An upload that has waited or failed for this long is paced, because many others are then ready too.
const MAX_UNPACED_DELAY: Duration = Duration::from_secs(2);
/// Not every store's client can pace a body, so an object of a backlog takes only what the paced rate allows in this time.
const BURST_DURATION: Duration = Duration::from_millis(250);
/// It may always take this much, so that small segments share a request.
const MIN_BURST_BYTES: usize = 512 << 10;

/// Returns whether a group has several sealed segments that are in no object.
pub(crate) fn has_backlog(status: &TieringStatus) -> bool {
    status.first_uncommitted_segment.0 + 1 < status.open_segment.0
}

/// An encoded object, with its share of the node's limits.
struct PendingUpload<'a> {
    object: EncodedObject,
    _permits: (SemaphorePermit<'a>, Reservation),
}

/// Returns what one upload reserves of `memory`: the input and the output of the encoder.
pub(crate) fn get_upload_reservation_bytes(memory: &Budget) -> usize {
    2 * (memory.get_capacity_bytes() / BUDGET_SHARES_PER_OBJECT)
}

/// Runs the uploads of all groups.
pub(crate) struct Uploader {
    context: Arc<TieringContext>,
    requests: ConcurrencyLimit,
    memory: Budget,
    object_target_bytes: usize,
}

impl Uploader {
    pub fn new(context: Arc<TieringContext>) -> Self {
        let budget_bytes = context.config.upload_budget_bytes.max(MIN_BUDGET_BYTES);
        Self {
            requests: ConcurrencyLimit::new(context.config.max_concurrent_uploads),
            memory: Budget::new(budget_bytes),
            object_target_bytes: budget_bytes / BUDGET_SHARES_PER_OBJECT,
            context,
        }
    }

    /// Returns the budget of the objects that are being encoded or uploaded.
    pub fn get_memory_budget(&self) -> &Budget {
        &self.memory
    }

    /// Uploads until no checkpointed and verified segment is left or a step fails. Commits are in segment order.
    /// Returns the first segment that is not known to be committed.
    pub async fn upload_backlog(&self, host: &impl TieringHost, led_group: LedGroup) -> SegmentId {
        let context = &*self.context;
        let mut next_segment = led_group.status.first_uncommitted_segment;
        let mut failure_count = 0;
        let late_time =
            Instant::now() + if has_backlog(&led_group.status) { Duration::ZERO } else { MAX_UNPACED_DELAY };
        {
            // `None` ends the stream after a failure.
            let encodings = stream::unfold(Some(next_segment), async |first_segment| {
                let first_segment = first_segment.filter(|&id| {
                    id < led_group.first_unverified_segment && is_checkpointed(context, led_group.group, id)
                })?;
                let upload = self.encode_within_budget(led_group, first_segment).await;
                let next_segment =
                    upload.as_ref().map(|upload| SegmentId(upload.object.identity.last_segment.0 + 1));
                Some((upload, next_segment))
            });
            let uploads = encodings.map(async |upload| {
                let upload = upload?;
                let EncodedObject { identity, segment } = &upload.object;
                // A second copy with a key above a reference list's fence could hold erased bytes.
                let is_cancelled = || is_committed(context, led_group.group, identity.first_segment);
                let object = context
                    .upload_object(
                        host,
                        led_group,
                        *identity,
                        segment,
                        UploadClass::Flush { late_time },
                        is_cancelled,
                    )
                    .await
                    .ok()?;
                // Permits that were held for a second round trip would halve the rate at which a backlog drains.
                drop(upload);
                context.verify_upload(host, led_group.group, object).await.ok()
            });
            let mut uploads = pin!(uploads.buffered(MAX_UPLOADS_PER_GROUP));
            while let Some(result) = uploads.next().await {
                let Some(uploaded) = result else {
                    failure_count = MAX_PUT_ATTEMPTS;
                    break;
                };
                if !self.commit_object(host, led_group, uploaded.descriptor).await {
                    context.metrics.commit_failures.add(1);
                    failure_count = MAX_COMMIT_ATTEMPTS + 1;
                    break;
                }
                context.metrics.commits.add(1);
                next_segment = SegmentId(uploaded.descriptor.last_segment.0 + 1);
            }
        }
        if failure_count > 0 {
            sleep(context.backoff.draw_delay(failure_count)).await;
        }
        next_segment
    }

    /// Reserves memory for the input and the output of the encoder, then keeps only the object's share.
    async fn encode_within_budget(
        &self,
        LedGroup { group, first_unverified_segment, .. }: LedGroup,
        first_segment: SegmentId,
    ) -> Option<PendingUpload<'_>> {
        let context = self.context.clone();
        let request_permit = self.requests.acquire_slot().await;
        let reservation = self.memory.reserve_bytes(get_upload_reservation_bytes(&self.memory)).await;
        let burst_bytes =
            context.pacing.backlog_uploads.get_bytes_per_second() as f64 * BURST_DURATION.as_secs_f64();
        let target_bytes = self.object_target_bytes.min(MIN_BURST_BYTES.max(burst_bytes as usize));
        let last_segment = SegmentId(first_unverified_segment.0 - 1);
        // The task owns the reservation, because it continues if this future is cancelled.
        let task =
            move || (encode_object(&context, group, first_segment, last_segment, target_bytes), reservation);
        match self.context.executor.run(Priority::Background, task).await {
            (Ok(object), mut reservation) => {
                reservation.shrink_to(object.segment.bytes.len());
                Some(PendingUpload { object, _permits: (request_permit, reservation) })
            }
            (Err(error), _) => {
                self.context.metrics.local_read_failures.add(1);
                tracing::error!(%group, %first_segment, %error, "cannot read sealed segments for upload");
                None
            }
        }
    }

    /// Returns whether the commit is known to be accepted. Otherwise the object may still be referenced.
    async fn commit_object(
        &self,
        host: &impl TieringHost,
        led_group: LedGroup,
        descriptor: ObjectDescriptor,
    ) -> bool {
        for attempt in 1..=MAX_COMMIT_ATTEMPTS {
            match propose_command(host, led_group, Command::CommitObject(descriptor)).await {
                ProposalResult::Accepted => return true,
                ProposalResult::Rejected => return false,
                // The state machine rejects a duplicate, so proposing again is safe and saves an upload.
                ProposalResult::Unknown => sleep(self.context.backoff.draw_delay(attempt)).await,
            }
        }
        false
    }
}
