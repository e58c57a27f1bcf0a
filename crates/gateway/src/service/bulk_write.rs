//! Writes with large bodies. They are validated off the worker thread, and wait for the scheduler.

use std::cell::Cell;

use bytes::Bytes;
use tailwater_router::ClientClass;
use tailwater_types::{MediaType, StreamName};

use super::deadline::Deadline;
use super::delays::report_delays;
use super::retry::retry_overload_until;
use super::write::CompleteAppend;
use super::{Response, SMALL_BODY_BYTES, StreamService};
use crate::protocol::json;
use crate::protocol::problem::Problem;
use crate::protocol::request::{AppendHead, check_stored_size, convert_to_stored_form};
use crate::protocol::response::ResponseHead;
use crate::scheduler::BulkWrite;

/// Like [`convert_to_stored_form`]. Validating the largest JSON array takes about 100 ms.
pub(super) async fn convert_body(media_type: MediaType, body: Bytes) -> Result<Bytes, Problem> {
    if media_type != MediaType::Json || body.len() <= SMALL_BODY_BYTES {
        return convert_to_stored_form(&media_type, body);
    }
    let conversion = tokio::task::spawn_blocking(move || json::encode_messages(&body));
    check_stored_size(conversion.await.expect("the conversion does not panic")?)
}

/// Returns the append with its body in stored form, if that is large.
pub(super) async fn convert_append(
    mut head: AppendHead,
    mut body: Bytes,
) -> Result<(AppendHead, Bytes), Problem> {
    if let Some(media_type) =
        head.append.media_type.clone().filter(|_| head.allows_body && body.len() > SMALL_BODY_BYTES)
    {
        head.append.data = convert_body(media_type, std::mem::take(&mut body)).await?;
        head.is_body_converted = true;
    }
    Ok((head, body))
}

impl StreamService {
    /// Waits until a write of `byte_count` bytes may be submitted. Hold the result until it has finished.
    pub(super) async fn admit_bytes(&self, byte_count: usize) -> Option<BulkWrite> {
        if byte_count <= SMALL_BODY_BYTES {
            return None;
        }
        Some(self.worker.scheduler.admit_bulk_write(byte_count).await)
    }

    pub(super) async fn execute_bulk_append(
        &self,
        head: AppendHead,
        body: Bytes,
        deadline: Deadline,
    ) -> Result<Response, Problem> {
        let (name, byte_count) = (head.name.clone(), body.len());
        let build_append = async || {
            convert_append(head, body).await.and_then(|(head, body)| CompleteAppend::new(head, body))
        };
        self.run_bulk_append(name, byte_count, deadline, build_append).await.map(Response::from)
    }

    /// Calls `build_append` once `byte_count` bytes are admitted, and submits its result until that is not deferred.
    pub(super) async fn run_bulk_append(
        &self,
        name: StreamName,
        byte_count: usize,
        deadline: Deadline,
        build_append: impl AsyncFnOnce() -> Result<CompleteAppend, Problem>,
    ) -> Result<ResponseHead, Problem> {
        let is_submitted = Cell::new(false);
        let execute = async {
            let admission = deadline.limit_admission(self.admit_bytes(byte_count)).await?;
            let append = build_append().await?;
            let submit = async || {
                is_submitted.set(true);
                let result = self
                    .submit_append(append.clone(), ClientClass::Busy.into(), deadline.get_remaining_time())
                    .await;
                is_submitted.set(false);
                result
            };
            self.run_admitted_write(admission, byte_count, deadline, submit).await
        };
        // Only the router knows whether a submitted append is delayed or parked.
        let report_delay = || {
            if !is_submitted.get() {
                self.router.record_refusal(&name);
            }
        };
        report_delays(execute, report_delay).await
    }

    /// Calls `submit`. A bulk write, which has an `admission`, queues again while its leader defers it.
    pub(super) async fn run_admitted_write<T>(
        &self,
        admission: Option<BulkWrite>,
        byte_count: usize,
        deadline: Deadline,
        submit: impl AsyncFn() -> Result<T, Problem>,
    ) -> Result<T, Problem> {
        if admission.is_none() {
            return submit().await;
        }
        let first_admission = Cell::new(admission);
        retry_overload_until(deadline.get_queue_end(), async || {
            let _admission = match first_admission.take() {
                None => deadline.limit_admission(self.admit_bytes(byte_count)).await?,
                admission => admission,
            };
            submit().await
        })
        .await
    }
}
