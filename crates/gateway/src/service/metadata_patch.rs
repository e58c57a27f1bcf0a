//! Executes a `PATCH`: reads the metadata, merges the patch, and writes the result if the version is unchanged.

use std::time::{Duration, SystemTime};

use futures::TryFutureExt;
use tailwater_router::{ClientClass, FromOutcome, ProcedureError};
use tailwater_types::{
    Expiry, IncarnationCondition, ListedStream, MetadataUpdate, MetadataVersion, Operation, StreamError,
    UnixMillis,
};
use tokio::time::{Instant, sleep};

use super::StreamService;
use super::deadline::Deadline;
use crate::protocol::attributes::patch_attributes;
use crate::protocol::patch::{MetadataPatch, PatchHead};
use crate::protocol::problem::{ErrorCode, Problem};
use crate::protocol::response::ResponseHead;

/// The longest random delay after the first conflict with another update. It doubles with each further one.
const FIRST_CONFLICT_DELAY: Duration = Duration::from_millis(4);
const MAX_CONFLICT_COUNT: u32 = 10;

impl StreamService {
    pub(super) async fn patch_metadata(
        &self,
        head: &PatchHead,
        body: &[u8],
        deadline: Deadline,
    ) -> Result<ResponseHead, Problem> {
        // A parsed patch can take a hundred times the memory of its text, so none is held while the request waits.
        MetadataPatch::parse(body)?;
        for conflict_count in 0..MAX_CONFLICT_COUNT {
            let stream = deadline.limit_read(self.router.read_metadata(&head.name).err_into()).await?;
            let stream_id = stream.info.stream_id;
            let (operation, refusal) = self.build_operation(head, &MetadataPatch::parse(body)?, &stream)?;
            let write = self.router.submit_write_with_timeout(
                head.name.clone(),
                operation,
                Some(IncarnationCondition::Equals(stream_id)),
                ClientClass::Busy.into(),
                deadline.get_remaining_time(),
            );
            match MetadataVersion::from_outcome(write.await.0?) {
                Ok(version) => {
                    let (stream_id, metadata_version) = (Some(stream_id), Some(version));
                    return Ok(ResponseHead { stream_id, metadata_version, ..ResponseHead::new(204) });
                }
                Err(ProcedureError::Rejected(StreamError::StaleMetadataVersion(_)))
                    if head.version.is_none() || refusal.is_some() =>
                {
                    refusal.map_or(Ok(()), Err)?
                }
                Err(ProcedureError::Rejected(StreamError::IncarnationMismatch))
                    if head.stream_id.is_none() => {}
                Err(error) => return Err(error.into()),
            }
            if Instant::now() >= deadline.get_queue_end() {
                break;
            }
            sleep((FIRST_CONFLICT_DELAY * (1 << conflict_count)).mul_f64(rand::random())).await;
        }
        Err(Problem::new(
            ErrorCode::Overloaded,
            "too many other requests are changing this stream's metadata",
        ))
    }

    /// Also returns the refusal of a patch whose operation only asks whether an earlier attempt has applied it.
    fn build_operation(
        &self,
        head: &PatchHead,
        patch: &MetadataPatch,
        stream: &ListedStream,
    ) -> Result<(Operation, Option<Problem>), Problem> {
        if head.stream_id.is_some_and(|stream_id| stream_id != stream.info.stream_id) {
            return Err(StreamError::IncarnationMismatch.into());
        }
        let request_id = head.request_id.filter(|_| self.accepts_request_ids());
        let update = match head.version.filter(|&version| version != stream.metadata_version) {
            None => self.build_update(head, patch, stream),
            Some(_) => Err(StreamError::StaleMetadataVersion(stream.metadata_version).into()),
        };
        match (update, request_id, stream.metadata_version.0.checked_sub(1)) {
            (Ok(update), None, _) => Ok((Operation::UpdateMetadata(update), None)),
            (Ok(update), Some(request_id), _) => {
                Ok((Operation::UpdateMetadataOnce(update, request_id), None))
            }
            // Only the group knows whether an earlier attempt has raised the version. This update cannot apply.
            (Err(refusal), Some(request_id), Some(version)) => {
                let (expected_version, expiry) = (MetadataVersion(version), stream.info.expiry);
                let update = MetadataUpdate { expected_version, attributes: None, expiry };
                Ok((Operation::UpdateMetadataOnce(update, request_id), Some(refusal)))
            }
            (Err(refusal), ..) => Err(refusal),
        }
    }

    fn build_update(
        &self,
        head: &PatchHead,
        patch: &MetadataPatch,
        stream: &ListedStream,
    ) -> Result<MetadataUpdate, Problem> {
        let expiry = patch.patch_expiry(stream.info.expiry);
        if !head.allows_earlier_expiry && self.can_expire_earlier(expiry, stream.info.expiry) {
            let detail =
                "the new expiry can remove the stream earlier, and the token does not allow `delete` for it";
            return Err(Problem::new(ErrorCode::TokenInsufficient, detail));
        }
        let attributes =
            patch.attributes.as_ref().map(|patch| patch_attributes(&stream.attributes, patch)).transpose()?;
        let attributes = attributes.filter(|text| *text != stream.attributes);
        Ok(MetadataUpdate { expected_version: stream.metadata_version, attributes, expiry })
    }

    /// Returns whether any future use of a stream lets `expiry` remove it before `previous` would.
    fn can_expire_earlier(&self, expiry: Expiry, previous: Expiry) -> bool {
        let now = UnixMillis(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64);
        let compute_deadline = |expiry| match expiry {
            Expiry::Retention => now.saturating_add(self.config.retention.as_millis() as u64),
            Expiry::IdleSeconds(seconds) => now.saturating_add(seconds.saturating_mul(1000)),
            Expiry::At(time) => time,
        };
        match (expiry, previous) {
            // Appends postpone the retention, and reads also postpone a TTL, without a limit.
            (Expiry::At(_), Expiry::Retention | Expiry::IdleSeconds(_))
            | (Expiry::Retention, Expiry::IdleSeconds(_)) => true,
            _ => compute_deadline(expiry) < compute_deadline(previous),
        }
    }
}
