//! Uploads and downloads of whole objects, with retries.

use std::time::Duration;

use tailwater_segment::{EncodedSegment, Footer, SegmentError, SegmentIdentity};
use tailwater_types::{Bytes, GroupId, ObjectDescriptor, ObjectKey};
use tokio::time::{Instant, sleep};

use crate::bucket::{LiveKey, RequestError, get_transfer_timeout, retry_with_limit};
use crate::{LedGroup, TieringContext, TieringHost, WriteAccess};

/// After this many failures an upload releases its permits, so that it cannot starve other groups.
pub(crate) const MAX_PUT_ATTEMPTS: u32 = 16;
const WARNING_INTERVAL: Duration = Duration::from_secs(10);

/// Selects the rate of an upload.
#[derive(Clone, Copy)]
pub(crate) enum UploadClass {
    /// An attempt at or after `late_time` belongs to a backlog, and waits for its rate.
    Flush {
        late_time: Instant,
    },
    /// It has waited for its rate before its downloads.
    Merge,
    Unpaced,
}

/// An object that is in the bucket and not yet known to be committed.
pub(crate) struct UploadedObject<'a> {
    pub descriptor: ObjectDescriptor,
    _live_key: LiveKey<'a>,
}

/// An object that must pass [`TieringContext::verify_upload`] before its commit.
pub(crate) struct UnverifiedObject<'a>(UploadedObject<'a>);

impl TieringContext {
    /// Uploads `segment`, under a new key for each attempt. No key is allocated once `is_cancelled` holds.
    pub(crate) async fn upload_object(
        &self,
        host: &impl TieringHost,
        led_group: LedGroup,
        identity: SegmentIdentity,
        segment: &EncodedSegment,
        class: UploadClass,
        is_cancelled: impl Fn() -> bool,
    ) -> Result<UnverifiedObject<'_>, RequestError> {
        let live_key = self.upload_bytes(host, led_group, &segment.bytes, class, is_cancelled).await?;
        let descriptor = describe_object(live_key.key, identity, segment);
        Ok(UnverifiedObject(UploadedObject { descriptor, _live_key: live_key }))
    }

    /// Like [`Self::upload_object`] for any content. Call [`Self::verify_bucket`] before the commit.
    pub(crate) async fn upload_bytes(
        &self,
        host: &impl TieringHost,
        LedGroup { group, term, status, .. }: LedGroup,
        bytes: &Bytes,
        class: UploadClass,
        is_cancelled: impl Fn() -> bool,
    ) -> Result<LiveKey<'_>, RequestError> {
        let (mut attempt, byte_count) = (1, bytes.len() as u64);
        loop {
            let slot = self.upload_window.acquire_slot().await;
            let rate = match class {
                UploadClass::Flush { late_time } if Instant::now() >= late_time => {
                    self.pacing.backlog_uploads.wait_for_turn(byte_count).await;
                    Some(&self.pacing.backlog_uploads)
                }
                UploadClass::Merge => {
                    // The pacer raises only a rate that is in use.
                    self.pacing.rewrites.charge_unpaced_bytes(byte_count);
                    Some(&self.pacing.rewrites)
                }
                UploadClass::Flush { .. } | UploadClass::Unpaced => None,
            };
            if is_cancelled() || host.get_write_access() < WriteAccess::Upload {
                return Err(RequestError::Cancelled);
            }
            let start_time = Instant::now();
            let result = self.bucket.put_object(group, status.epoch, term, bytes.clone(), rate).await;
            self.upload_window.release_slot(slot, start_time.elapsed(), get_transfer_timeout(byte_count));
            match result {
                Ok(live_key) => return Ok(live_key),
                Err(error) => {
                    self.metrics.upload_failures.add(1);
                    if self.take_warning_permit() {
                        tracing::warn!(%group, attempt, %error, "upload failed; retrying");
                    }
                    if attempt == MAX_PUT_ATTEMPTS {
                        return Err(error);
                    }
                }
            }
            sleep(self.backoff.draw_delay(attempt)).await;
            attempt += 1;
        }
    }

    /// Fails if the bucket is rolled back, because the object would vanish with the return of its latest state.
    pub(crate) async fn verify_upload<'a>(
        &self,
        host: &impl TieringHost,
        group: GroupId,
        UnverifiedObject(object): UnverifiedObject<'a>,
    ) -> Result<UploadedObject<'a>, RequestError> {
        self.verify_bucket(host, group, object.descriptor.byte_count).await.map(|()| object)
    }

    /// Like [`Self::verify_upload`] after [`Self::upload_bytes`].
    pub(crate) async fn verify_bucket(
        &self,
        host: &impl TieringHost,
        group: GroupId,
        byte_count: u64,
    ) -> Result<(), RequestError> {
        retry_with_limit(|| host.verify_access(WriteAccess::Upload))
            .await
            .and_then(|is_current| is_current.then_some(()).ok_or(RequestError::RolledBack))
            .inspect_err(|error| {
                self.metrics.upload_failures.add(1);
                if self.take_warning_permit() {
                    tracing::warn!(%group, %error, "cannot verify the bucket after an upload; discarding the object");
                }
            })?;
        self.metrics.uploads.add(1);
        self.metrics.uploaded_bytes.add(byte_count);
        Ok(())
    }

    /// Returns whether to log a failure. During an outage, thousands of groups fail together.
    pub fn take_warning_permit(&self) -> bool {
        let mut next_warning = self.next_warning.lock();
        let is_due = next_warning.is_none_or(|time| Instant::now() >= time);
        if is_due {
            *next_warning = Some(Instant::now() + WARNING_INTERVAL);
        }
        is_due
    }
}

pub(crate) fn describe_object(
    key: ObjectKey,
    identity: SegmentIdentity,
    segment: &EncodedSegment,
) -> ObjectDescriptor {
    let SegmentIdentity { first_segment, last_segment, .. } = identity;
    let EncodedSegment { byte_count, footer_byte_count, footer_checksum, .. } = *segment;
    ObjectDescriptor { key, first_segment, last_segment, byte_count, footer_byte_count, footer_checksum }
}

/// Accepts only the footer that the manifest entry names. That footer authenticates every block.
pub(crate) fn decode_footer(
    group: GroupId,
    descriptor: &ObjectDescriptor,
    suffix: &[u8],
) -> Result<Footer, SegmentError> {
    let ObjectDescriptor { first_segment, last_segment, footer_checksum, .. } = *descriptor;
    let footer = Footer::decode_expected(suffix, SegmentIdentity { group, first_segment, last_segment })?;
    if footer.get_checksum() != footer_checksum {
        return Err(SegmentError::Checksum { expected: footer_checksum, actual: footer.get_checksum() });
    }
    Ok(footer)
}
