//! Uploads and commits a group's backlog, within the node's memory and request limits.
//!
//! An upload keeps its permits while it retries. During an outage the other groups therefore wait in
//! the semaphores' queues, where they use no CPU, and pick up all their sealed segments afterwards.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tailwater_streams::Command;
use tailwater_types::{GroupId, ObjectDescriptor, Priority, SegmentId};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep};

use super::encode::{EncodedObject, encode_object, is_checkpointed};
use crate::backoff::Backoff;
use crate::host::propose_command;
use crate::{LedGroup, ProposalResult, TieringContext, TieringHost};

const INITIAL_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(5);
/// After this many failures an upload releases its permits, so that it cannot starve other groups.
const MAX_PUT_ATTEMPTS: u32 = 16;
const MAX_COMMIT_ATTEMPTS: u32 = 3;
const WARNING_INTERVAL: Duration = Duration::from_secs(10);
/// The memory that one permit of [`Uploader::memory`] stands for.
const PERMIT_BYTES: usize = 1024;
const MIN_BUDGET_BYTES: usize = 8 * PERMIT_BYTES;

/// Runs the uploads of all groups.
pub(crate) struct Uploader {
    context: Arc<TieringContext>,
    requests: Semaphore,
    memory: Arc<Semaphore>,
    object_target_bytes: usize,
    backoff: Backoff,
    next_warning: Mutex<Instant>,
}

impl Uploader {
    pub fn new(context: Arc<TieringContext>) -> Self {
        let config = &context.config;
        let budget_bytes = config.upload_budget_bytes.clamp(MIN_BUDGET_BYTES, u32::MAX as usize);
        Self {
            requests: Semaphore::new(config.max_concurrent_uploads.max(1)),
            memory: Arc::new(Semaphore::new(budget_bytes / PERMIT_BYTES)),
            object_target_bytes: budget_bytes / 8,
            backoff: Backoff::new(INITIAL_RETRY_DELAY, MAX_RETRY_DELAY, config.seed),
            next_warning: Mutex::new(Instant::now()),
            context,
        }
    }

    /// Uploads until no checkpointed segment is left or a step fails.
    /// Returns the first segment that is not known to be committed.
    pub async fn upload_backlog(&self, host: &impl TieringHost, led_group: LedGroup) -> SegmentId {
        let mut next_segment = led_group.status.first_uncommitted_segment;
        while is_checkpointed(&self.context, led_group.group, next_segment) {
            let Some(descriptor) = self.upload_object(led_group, next_segment).await else {
                sleep(self.backoff.draw_delay(MAX_PUT_ATTEMPTS)).await;
                break;
            };
            if !self.commit_object(host, led_group, descriptor).await {
                self.context.metrics.commit_failures.add(1);
                sleep(self.backoff.draw_delay(MAX_COMMIT_ATTEMPTS + 1)).await;
                break;
            }
            self.context.metrics.commits.add(1);
            next_segment = SegmentId(descriptor.last_segment.0 + 1);
        }
        next_segment
    }

    async fn upload_object(&self, led_group: LedGroup, first_segment: SegmentId) -> Option<ObjectDescriptor> {
        let LedGroup { group, term, status } = led_group;
        let TieringContext { bucket, metrics, .. } = &*self.context;
        let _request_permit = self.requests.acquire().await.expect("the semaphore is never closed");
        let (EncodedObject { identity, segment }, _memory_permit) =
            self.encode_within_budget(group, first_segment).await?;
        for attempt in 1..=MAX_PUT_ATTEMPTS {
            match bucket.put_object(group, status.epoch, term, segment.bytes.clone()).await {
                Ok(key) => {
                    metrics.uploads.add(1);
                    metrics.uploaded_bytes.add(segment.byte_count);
                    return Some(ObjectDescriptor {
                        key,
                        first_segment,
                        last_segment: identity.last_segment,
                        byte_count: segment.byte_count,
                        footer_byte_count: segment.footer_byte_count,
                        footer_checksum: segment.footer_checksum,
                    });
                }
                Err(error) => {
                    metrics.upload_failures.add(1);
                    if self.take_warning_permit() {
                        tracing::warn!(%group, attempt, %error, "upload failed; retrying");
                    }
                    sleep(self.backoff.draw_delay(attempt)).await;
                }
            }
        }
        None
    }

    /// Reserves memory for the input and the output of the encoder, then keeps only the object's share.
    async fn encode_within_budget(
        &self,
        group: GroupId,
        first_segment: SegmentId,
    ) -> Option<(EncodedObject, OwnedSemaphorePermit)> {
        let (context, target_bytes) = (self.context.clone(), self.object_target_bytes);
        let reservation = self.memory.clone().acquire_many_owned((2 * target_bytes / PERMIT_BYTES) as u32);
        let permit = reservation.await.expect("the semaphore is never closed");
        // The task owns the permit, because it continues if this future is cancelled.
        let task = move || (encode_object(&context, group, first_segment, target_bytes), permit);
        match self.context.executor.run(Priority::Background, task).await {
            (Ok(object), mut permit) => {
                let used_count = object.segment.bytes.len().div_ceil(PERMIT_BYTES);
                drop(permit.split(permit.num_permits().saturating_sub(used_count)));
                Some((object, permit))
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
                ProposalResult::Unknown => sleep(self.backoff.draw_delay(attempt)).await,
            }
        }
        false
    }

    fn take_warning_permit(&self) -> bool {
        let mut next_warning = self.next_warning.lock();
        let is_due = Instant::now() >= *next_warning;
        if is_due {
            *next_warning = Instant::now() + WARNING_INTERVAL;
        }
        is_due
    }
}
