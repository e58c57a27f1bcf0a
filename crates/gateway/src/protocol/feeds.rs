//! The requests under `/v1/feeds`, and their JSON bodies.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tailwater_router::FeedError;
use tailwater_types::{
    ByteString, EventKind, FeedConfig, MAX_FEED_NAME_BYTES, MAX_FEED_PARTITION_COUNT, StreamName,
};

use super::problem::{ErrorCode, Problem};
use super::request::{find_parameters, reject_query, validate_name};

const FEEDS_PATH: &str = "/v1/feeds";
pub const MAX_FEED_BODY_BYTES: usize = 16 << 10;
const MAX_ID_BYTES: usize = 64;
const DEFAULT_RETENTION: Duration = Duration::from_hours(24);
const STREAM_EVENT_KINDS: [EventKind; 4] =
    [EventKind::Created, EventKind::Closed, EventKind::Deleted, EventKind::Expired];

/// A valid request, without its body.
#[derive(Debug)]
pub enum FeedRequest {
    List,
    /// With the version of the set of feeds that the client has listed, like `Delete`.
    Create(ByteString, Option<u64>),
    Describe(ByteString),
    Delete(ByteString, Option<u64>),
}

impl FeedRequest {
    /// Returns `None` unless `path` is under [`FEEDS_PATH`].
    pub fn parse(method: &str, path: &str, query: &str) -> Option<Result<Self, Problem>> {
        let suffix = path.strip_prefix(FEEDS_PATH)?.trim_end_matches('/');
        let id = if suffix.is_empty() { None } else { Some(suffix.strip_prefix('/')?) };
        Some(match (method, id) {
            ("GET", None) => Ok(Self::List),
            ("PUT", Some(id)) => parse_id(id).and_then(|id| Ok(Self::Create(id, parse_version(query)?))),
            ("GET", Some(id)) => parse_id(id).map(Self::Describe),
            ("DELETE", Some(id)) => parse_id(id).and_then(|id| Ok(Self::Delete(id, parse_version(query)?))),
            _ => Err(Problem::new(ErrorCode::MethodNotAllowed, format!("{path} does not support {method}"))),
        })
    }
}

fn reject_feed(detail: String) -> Problem {
    Problem::new(ErrorCode::InvalidFeed, detail)
}

fn parse_id(id: &str) -> Result<ByteString, Problem> {
    let is_valid = id.len() <= MAX_ID_BYTES
        && id.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte));
    let detail = || format!("a feed's ID must be 1 to {MAX_ID_BYTES} ASCII letters, digits, `-` or `_`");
    is_valid.then(|| id.into()).ok_or_else(|| reject_feed(detail()))
}

fn parse_version(query: &str) -> Result<Option<u64>, Problem> {
    let [version] = find_parameters(query, ["version"])?;
    (version.map(|text| text.parse()).transpose())
        .map_err(|_| reject_query(format!("version must be the value of that field in GET {FEEDS_PATH}")))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ConfigBody {
    prefix: Option<String>,
    events: Option<Vec<EventKind>>,
    destination: String,
    partitions: Option<u32>,
    retention: Option<String>,
}

/// Parses the body of a `PUT`, for a cluster with `group_count` groups.
pub fn parse_feed_config(
    body: &[u8],
    group_count: u32,
    max_retention_seconds: u32,
) -> Result<FeedConfig, Problem> {
    let body = body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(body);
    let body: ConfigBody =
        serde_json::from_slice(body).map_err(|error| reject_feed(format!("the body is invalid: {error}")))?;
    let (prefix, destination) = (body.prefix.unwrap_or_default(), body.destination.trim_end_matches('/'));
    for (field, text) in [("prefix", &prefix[..]), ("destination", destination)] {
        if text.len() > MAX_FEED_NAME_BYTES {
            return Err(reject_feed(format!(
                "{field} has {} bytes; expected at most {MAX_FEED_NAME_BYTES}",
                text.len()
            )));
        }
    }
    if !prefix.is_empty() {
        StreamName::parse(&prefix).map_err(|error| reject_feed(format!("prefix is invalid: {error}")))?;
    }
    let destination = validate_name(destination).map_err(|_| {
        reject_feed(format!("destination is {destination:?}; expected a stream name that is not under __ds"))
    })?;
    let selected_kinds = body.events.unwrap_or(STREAM_EVENT_KINDS.into());
    let event_kinds: Vec<_> =
        STREAM_EVENT_KINDS.into_iter().filter(|kind| selected_kinds.contains(kind)).collect();
    if event_kinds.is_empty() {
        return Err(reject_feed("events must have one of created, closed, deleted and expired".into()));
    }
    let (partition_count, max_count) =
        (body.partitions.unwrap_or(1), group_count.min(MAX_FEED_PARTITION_COUNT.into()));
    if !(1..=max_count).contains(&partition_count) {
        return Err(reject_feed(format!("partitions is {partition_count}; expected 1 to {max_count}")));
    }
    Ok(FeedConfig {
        prefix: prefix.into(),
        event_kinds,
        destination,
        partition_count: partition_count as u16,
        retention_seconds: parse_retention(body.retention.as_deref(), max_retention_seconds)?,
    })
}

fn parse_retention(text: Option<&str>, max_seconds: u32) -> Result<u32, Problem> {
    let Some(text) = text else { return Ok(max_seconds.min(DEFAULT_RETENTION.as_secs() as u32)) };
    let retention = tailwater_text::parse_duration(text)
        .map_err(|error| reject_feed(format!("retention is invalid: {error}")))?;
    u32::try_from(retention.as_secs()).ok().filter(|seconds| (1..=max_seconds).contains(seconds)).ok_or_else(|| {
        reject_feed(format!(
            "retention is {text}; expected 1s to {}, so that names are erased within streams.erasure_deadline",
            format_seconds(max_seconds)
        ))
    })
}

fn format_seconds(seconds: u32) -> String {
    humantime::format_duration(Duration::from_secs(seconds.into())).to_string()
}

/// A feed in a response.
#[derive(Serialize)]
pub struct FeedBody<'a> {
    id: &'a str,
    prefix: &'a str,
    events: &'a [EventKind],
    destination: &'a StreamName,
    partitions: u16,
    retention: String,
}

pub fn describe_feed<'a>(id: &'a str, config: &'a FeedConfig) -> FeedBody<'a> {
    FeedBody {
        id,
        prefix: &config.prefix,
        events: &config.event_kinds,
        destination: &config.destination,
        partitions: config.partition_count,
        retention: format_seconds(config.retention_seconds),
    }
}

impl From<FeedError> for Problem {
    fn from(error: FeedError) -> Self {
        let code = match error {
            FeedError::Procedure(error) => return error.into(),
            FeedError::UpgradeNotFinalized => ErrorCode::UpgradeNotFinalized,
            FeedError::VersionUnknown => ErrorCode::NotReady,
            FeedError::NotFound => ErrorCode::FeedNotFound,
            FeedError::ConfigurationMismatch => ErrorCode::ConfigurationMismatch,
            FeedError::VersionMismatch => ErrorCode::PreconditionFailed,
            FeedError::TooManyFeeds => ErrorCode::TooManyFeeds,
            FeedError::DestinationInUse(_) => ErrorCode::DestinationInUse,
        };
        Self::new(code, error.to_string())
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use serde_json::json;

    use super::*;

    fn parse_config(body: &[u8]) -> Result<FeedConfig, Problem> {
        parse_feed_config(body, 24, 48 * 3600)
    }

    #[test]
    fn apply_defaults_and_normalize() {
        let config = parse_config("\u{feff}{\"destination\":\"out/\"}".as_bytes()).unwrap();
        let expected = json!({
            "id": "a", "prefix": "", "events": ["created", "closed", "deleted", "expired"],
            "destination": "out", "partitions": 1, "retention": "1day",
        });
        assert_eq!(json!(describe_feed("a", &config)), expected);
        let config =
            parse_config(br#"{"destination":"out","events":["deleted","gap","closed","deleted"]}"#).unwrap();
        assert_eq!(config.event_kinds, [EventKind::Closed, EventKind::Deleted]);
    }

    #[test]
    fn name_the_invalid_field() {
        for (field, value) in [
            ("prefix", json!("p".repeat(257))),
            ("prefix", json!("a\n")),
            ("destination", json!("d".repeat(257))),
            ("destination", json!("")),
            ("destination", json!("__ds/a")),
            ("events", json!([])),
            ("events", json!(["gap"])),
            ("partitions", json!(0)),
            ("partitions", json!(25)),
            ("retention", json!("0s")),
            ("retention", json!("49h")),
            ("retention", json!("soon")),
            ("unknown", json!(1)),
        ] {
            let mut body = json!({ "destination": "out" });
            body[field] = value;
            let (head, text) = parse_config(body.to_string().as_bytes()).unwrap_err().into_parts();
            assert!(head.status == 400 && str::from_utf8(&text).unwrap().contains(field), "{body}: {text:?}");
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn parse_own_description(prefix in "\\PC{0,70}", destination in "\\PC{1,70}", seconds in 1..200_000_u32) {
            let body = json!({ "prefix": prefix, "destination": destination, "retention": format!("{seconds}s") });
            if let Ok(config) = parse_config(body.to_string().as_bytes()) {
                let mut description = json!(describe_feed("a", &config));
                description.as_object_mut().unwrap().remove("id");
                prop_assert!(config.is_partition_name(&config.build_partition_name(0)));
                prop_assert_eq!(parse_config(description.to_string().as_bytes()).unwrap(), config);
            }
        }
    }
}
