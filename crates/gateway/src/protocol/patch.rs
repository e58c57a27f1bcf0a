//! The head and the body of a `PATCH`.

use std::collections::BTreeMap;

use tailwater_text::JsonText;
use tailwater_types::{ClientRequestId, Expiry, MediaType, MetadataVersion, StreamId, StreamName};

use super::attributes::Json;
use super::problem::{ErrorCode, Problem};
use super::request_headers::{MAX_TTL_SECONDS, RequestHeaders, parse_time, reject_header};

/// Largest body. It can replace all attributes, with each character escaped.
pub const MAX_PATCH_BYTES: usize = 16 << 10;

/// A valid `PATCH`, without its body.
#[derive(Debug)]
pub struct PatchHead {
    pub name: StreamName,
    pub stream_id: Option<StreamId>,
    pub version: Option<MetadataVersion>,
    pub request_id: Option<ClientRequestId>,
    /// False if the token may not delete the stream.
    pub allows_earlier_expiry: bool,
}

impl PatchHead {
    pub fn parse(name: StreamName, headers: &RequestHeaders<'_>) -> Result<Self, Problem> {
        headers.conditions.require_absence()?;
        headers.reject_barrier_headers()?;
        headers.reject_headers_of_other_writes()?;
        // `curl -d` sends the last of these.
        let types = [
            "application/merge-patch+json",
            "application/json",
            "text/plain",
            "application/x-www-form-urlencoded",
        ];
        if headers.parse_content_type()?.is_some_and(|text| !types.contains(&MediaType::parse(text).as_str()))
        {
            return Err(reject_header("Content-Type", "of a PATCH must be application/merge-patch+json"));
        }
        let request_id = headers.parse_request_id()?;
        match (headers.parse_incarnation()?, headers.parse_metadata_version()?) {
            (None, Some(_)) => Err(reject_header("Stream-Metadata-Version", "requires Stream-Incarnation")),
            (stream_id, version) => {
                Ok(Self { name, stream_id, version, request_id, allows_earlier_expiry: true })
            }
        }
    }
}

/// The body of a `PATCH`. Each field is absent if the body lacks it, and `Some(None)` if it is `null` there.
#[derive(Debug, Default)]
pub struct MetadataPatch {
    pub attributes: Option<Json>,
    ttl: Option<Option<Expiry>>,
    deadline: Option<Option<Expiry>>,
}

fn reject_patch(detail: impl Into<std::borrow::Cow<'static, str>>) -> Problem {
    Problem::new(ErrorCode::InvalidPatch, detail)
}

impl MetadataPatch {
    pub fn parse(body: &[u8]) -> Result<Self, Problem> {
        let fields = JsonText::parse_bytes(body.strip_prefix(b"\xef\xbb\xbf").unwrap_or(body))
            .and_then(JsonText::list_members)
            .map_err(|error| reject_patch(format!("the body must be a JSON object: {error}")))?;
        let mut patch = Self::default();
        for (key, value) in BTreeMap::from_iter(fields) {
            match key.as_str() {
                "attributes" => patch.attributes = Some(parse_attributes(value)?),
                "ttl_seconds" => patch.ttl = Some(parse_ttl(value)?),
                "expires_at" => patch.deadline = Some(parse_deadline(value)?),
                _ => {
                    return Err(reject_patch(format!(
                        "{key:?} is unknown; expected attributes, ttl_seconds or expires_at"
                    )));
                }
            }
        }
        if patch.ttl.flatten().and(patch.deadline.flatten()).is_some() {
            return Err(reject_patch("ttl_seconds cannot be combined with expires_at, unless one is null"));
        }
        Ok(patch)
    }

    /// A stream has one expiry, so a value of either field replaces the other.
    pub fn patch_expiry(&self, expiry: Expiry) -> Expiry {
        let is_removed = match expiry {
            Expiry::Retention => false,
            Expiry::IdleSeconds(_) => self.ttl.is_some(),
            Expiry::At(_) => self.deadline.is_some(),
        };
        self.ttl.flatten().or(self.deadline.flatten()).unwrap_or(if is_removed {
            Expiry::Retention
        } else {
            expiry
        })
    }
}

fn parse_attributes(value: JsonText<'_>) -> Result<Json, Problem> {
    match Json::parse(value) {
        Ok(attributes @ (Json::Object(_) | Json::Null)) => Ok(attributes),
        Ok(_) => Err(reject_patch("attributes must be an object or null")),
        Err(error) => Err(reject_patch(format!("attributes is invalid: {error}"))),
    }
}

fn parse_ttl(value: JsonText<'_>) -> Result<Option<Expiry>, Problem> {
    match serde_json::from_str::<Option<u64>>(value.as_str()) {
        Ok(seconds @ (None | Some(..=MAX_TTL_SECONDS))) => Ok(seconds.map(Expiry::IdleSeconds)),
        _ => Err(reject_patch(format!("ttl_seconds must be null or an integer from 0 to {MAX_TTL_SECONDS}"))),
    }
}

fn parse_deadline(value: JsonText<'_>) -> Result<Option<Expiry>, Problem> {
    match serde_json::from_str::<Option<String>>(value.as_str()).map(|text| text.as_deref().map(parse_time)) {
        Ok(None) => Ok(None),
        Ok(Some(Some(time))) => Ok(Some(Expiry::At(time))),
        _ => Err(reject_patch("expires_at must be null or an RFC 3339 timestamp")),
    }
}

#[cfg(test)]
mod tests {
    use tailwater_types::UnixMillis;

    use super::*;

    #[test]
    fn replace_or_remove_the_expiry() {
        let (ttl, deadline) = (Expiry::IdleSeconds(5), Expiry::At(UnixMillis(1000)));
        for (body, expected) in [
            ("\u{feff}{}", [Expiry::Retention, ttl, deadline]),
            (r#"{"ttl_seconds":5}"#, [ttl; 3]),
            (r#"{"expires_at":"1970-01-01T01:00:01+01:00","ttl_seconds":null}"#, [deadline; 3]),
            (r#"{"ttl_seconds":null}"#, [Expiry::Retention, Expiry::Retention, deadline]),
            (r#"{"expires_at":null}"#, [Expiry::Retention, ttl, Expiry::Retention]),
        ] {
            let patch = MetadataPatch::parse(body.as_bytes()).unwrap();
            assert_eq!(
                [Expiry::Retention, ttl, deadline].map(|expiry| patch.patch_expiry(expiry)),
                expected,
                "{body}"
            );
        }
    }

    #[test]
    fn reject_invalid_bodies() {
        for body in [
            "",
            "[]",
            r#"{"title":"a"}"#,
            r#"{"attributes":[]}"#,
            r#"{"ttl_seconds":"5"}"#,
            r#"{"ttl_seconds":-1}"#,
            r#"{"ttl_seconds":3153600001}"#,
            r#"{"expires_at":"tomorrow"}"#,
            r#"{"expires_at":"2030-01-01T00:00:00Z","ttl_seconds":5}"#,
        ] {
            assert_eq!(
                MetadataPatch::parse(body.as_bytes()).unwrap_err().get_code(),
                ErrorCode::InvalidPatch,
                "{body}"
            );
        }
    }
}
