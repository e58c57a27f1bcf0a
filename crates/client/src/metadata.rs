//! Reads and changes a stream's attributes and expiry.

use std::time::Duration;

use http::{HeaderValue, Method};
use serde::Serialize;
use serde_json::{Value, json};
use tailwater_types::Expiry;
use tokio::time::{Instant, sleep};

use crate::attributes::Attributes;
use crate::error::ClientError;
use crate::incarnation::{INCARNATION_HEADER, METADATA_VERSION_HEADER};
use crate::listing::{ListedStream, convert_to_addressable_name, parse_entries};
use crate::message::{Request, generate_request_id};
use crate::stream::{Stream, format_expiry_time};

/// The longest random delay before a patch is repeated, after the first conflict with another one.
const FIRST_CONFLICT_DELAY: Duration = Duration::from_millis(10);
const MAX_CONFLICT_DELAY: Duration = Duration::from_secs(1);
/// A stream remembers the request IDs of this many patches, each of which raises its version by one.
const MAX_RECENT_PATCH_COUNT: u64 = 16;

fn parse_version(version: &HeaderValue) -> u64 {
    version.to_str().ok().and_then(|text| text.parse().ok()).unwrap_or(0)
}

/// A change of a stream's metadata. An absent field changes nothing.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct MetadataPatch {
    /// A JSON merge patch of the attributes: an object, in which `null` removes a key, or `null` to remove all.
    pub attributes: Option<Attributes>,
    /// The new expiry. An earlier one needs a token that also allows `delete`.
    pub expiry: Option<Expiry>,
}

#[derive(Serialize)]
struct PatchBody<'a> {
    #[serde(skip_serializing_if = "Option::is_none")]
    attributes: Option<&'a Attributes>,
    #[serde(flatten)]
    expiry_fields: Value,
}

impl Stream {
    /// Returns the stream as a listing has it, with its attributes. It does not renew `Stream-TTL`.
    pub async fn get_entry(&self) -> Result<ListedStream, ClientError> {
        self.complete_barriers().await?;
        let request = Request {
            stream: Some(self.name.clone()),
            ..self.build_resource_request(Method::GET, "metadata")
        };
        let mut entry = parse_entries(&self.send_request(&request).await?, std::slice::from_mut)?;
        convert_to_addressable_name(&mut entry.name);
        if entry.close_reason.is_none() {
            self.record_finite_read(None);
        }
        Ok(entry)
    }

    /// Applies `patch`, also to a closed stream. No attempt takes effect after a later patch has succeeded.
    ///
    /// If an answer is lost, and 16 other patches precede the retry, it fails with [`ClientError::Unavailable`].
    pub async fn update_metadata(&self, patch: &MetadataPatch) -> Result<(), ClientError> {
        let (request, start_time, mut max_delay) =
            (self.build_patch(patch)?, Instant::now(), FIRST_CONFLICT_DELAY);
        let mut name_state = self.fetch_name_state().await?;
        let request = request.restrict_to_incarnation(name_state.require_incarnation()?);
        loop {
            // If the stream is gone or replaced, the answer to any version tells that.
            let version = name_state.metadata_version.unwrap_or(0.into());
            let refusal = match self
                .send_request(&request.clone().add_condition(METADATA_VERSION_HEADER, version.clone()))
                .await
            {
                Err(error) if error.has_code("stale_metadata_version") => error,
                result => return result?.require_no_content(),
            };
            let is_outcome_unknown = request.may_have_executed();
            if max_delay > FIRST_CONFLICT_DELAY && start_time.elapsed() >= self.client.0.config.retry_timeout
            {
                return Err(ClientError::Unavailable { cause: refusal.to_string(), is_outcome_unknown });
            }
            sleep(max_delay.mul_f64(rand::random())).await;
            max_delay = MAX_CONFLICT_DELAY.min(2 * max_delay);
            name_state = self
                .fetch_name_state()
                .await
                .map_err(|error| error.set_unknown_outcome(is_outcome_unknown))?;
            let current_version = name_state.metadata_version.as_ref().map_or(0, parse_version);
            let patch_count = current_version.saturating_sub(parse_version(&version));
            if is_outcome_unknown && patch_count > MAX_RECENT_PATCH_COUNT {
                return Err(ClientError::Unavailable { cause: refusal.to_string(), is_outcome_unknown });
            }
        }
    }

    /// Applies `patch` at most once, and only if no other patch has followed `entry`. Otherwise fails with the code
    /// `stale_metadata_version`, or with [`ClientError::Unavailable`] if that patch may have been this one.
    pub async fn update_metadata_if_unchanged(
        &self,
        entry: &ListedStream,
        patch: &MetadataPatch,
    ) -> Result<(), ClientError> {
        let mut request = Request { is_conditional: true, ..self.build_patch(patch)? };
        request.set_header(INCARNATION_HEADER, &entry.incarnation)?;
        request.set_header(METADATA_VERSION_HEADER, &entry.metadata_version)?;
        match self.send_request(&request).await {
            Err(error) if error.has_code("stale_metadata_version") && request.may_have_executed() => {
                Err(ClientError::Unavailable { cause: error.to_string(), is_outcome_unknown: true })
            }
            result => result?.require_no_content(),
        }
    }

    fn build_patch(&self, patch: &MetadataPatch) -> Result<Request, ClientError> {
        let expiry_fields = match patch.expiry {
            None => json!({}),
            Some(Expiry::Retention) => json!({ "ttl_seconds": null, "expires_at": null }),
            Some(Expiry::IdleSeconds(seconds)) => json!({ "ttl_seconds": seconds }),
            Some(Expiry::At(time)) => json!({ "expires_at": format_expiry_time(time)? }),
        };
        let body = serde_json::to_vec(&PatchBody { attributes: patch.attributes.as_ref(), expiry_fields })
            .expect("expiry_fields is an object");
        let mut request = Request { body: body.into(), ..self.build_request(Method::PATCH) };
        request.set_header("content-type", "application/merge-patch+json")?;
        request.set_request_id(generate_request_id());
        Ok(request)
    }
}
