//! The JSON bodies of listings and inspections.

use std::ops::Range;

use chrono::{DateTime, SecondsFormat};
use serde::{Serialize, Serializer};
use serde_json::{Value, json};
use tailwater_text::JsonText;
use tailwater_types::{
    Expiry, ListedStream, OffsetToken, StreamInfo, StreamName, StreamOffset, StreamReport, Visibility,
};

use super::response::{format_time, get_close_reason_name};

/// The body of a listing.
#[derive(Serialize)]
pub struct ListingBody<'a> {
    pub streams: Vec<EntryBody<'a>>,
    pub next_after: Option<&'a StreamName>,
    /// Only in a listing that has one page.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub has_more: Option<bool>,
    /// Release 0.1 ignores the parameter, and a purge must not rely on such a listing.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub includes_deleted: bool,
}

/// One stream of a listing. Numbers that can exceed 53 bits are strings.
#[derive(Serialize)]
pub struct EntryBody<'a> {
    #[serde(flatten)]
    stream: StreamBody<'a>,
    #[serde(serialize_with = "serialize_as_string")]
    incarnation: u64,
    #[serde(serialize_with = "serialize_as_string")]
    metadata_version: u64,
    updated_at: Option<String>,
    attributes: Option<JsonText<'a>>,
}

#[derive(Serialize)]
struct StreamBody<'a> {
    name: &'a StreamName,
    content_type: &'a str,
    #[serde(serialize_with = "serialize_as_string")]
    start_offset: OffsetToken,
    #[serde(serialize_with = "serialize_as_string")]
    next_offset: OffsetToken,
    close_reason: Option<&'static str>,
    ttl_seconds: Option<u64>,
    expires_at: Option<String>,
    writer_timeout_seconds: Option<u32>,
}

fn serialize_as_string<S: Serializer>(
    value: &impl std::fmt::Display,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    serializer.collect_str(value)
}

/// Without `allows_read`, the attributes are `null`.
pub fn describe_entry(stream: &ListedStream, allows_read: bool) -> EntryBody<'_> {
    let attributes = if stream.attributes.is_empty() { "{}" } else { &stream.attributes };
    let update_time = stream.update_time.0.try_into().ok().and_then(DateTime::from_timestamp_micros);
    EntryBody {
        stream: describe_stream(&stream.name, &stream.info),
        incarnation: stream.info.stream_id.0,
        metadata_version: stream.metadata_version.0,
        // With a fixed number of digits, the strings sort like the times.
        updated_at: update_time.map(|time| time.to_rfc3339_opts(SecondsFormat::Micros, true)),
        attributes: JsonText::parse(attributes).ok().filter(|_| allows_read),
    }
}

fn describe_stream<'a>(name: &'a StreamName, info: &'a StreamInfo) -> StreamBody<'a> {
    let (ttl_seconds, expires_at) = match info.expiry {
        Expiry::Retention => (None, None),
        Expiry::IdleSeconds(seconds) => (Some(seconds), None),
        Expiry::At(time) => (None, format_time(time)),
    };
    StreamBody {
        name,
        content_type: &info.content_type,
        start_offset: info.build_token(info.start_offset),
        next_offset: info.build_token(info.tail_offset),
        close_reason: info.close_reason.map(get_close_reason_name),
        ttl_seconds,
        expires_at,
        writer_timeout_seconds: info.writer_timeout_seconds,
    }
}

pub fn describe_report(name: &StreamName, report: &StreamReport) -> Value {
    let describe_range = |range: &Range<StreamOffset>| json!({ "start": range.start, "end": range.end });
    let state = match (report.visibility, report.info.close_reason) {
        (Visibility::Visible, None) => "open",
        (Visibility::Visible, Some(_)) => "closed",
        (Visibility::Copying, _) => "copying",
        (Visibility::SoftDeleted, _) => "soft_deleted",
    };
    let producers = (report.producers.iter())
        .map(|producer| json!({ "id": producer.id, "epoch": producer.epoch, "seq": producer.sequence }));
    let readers =
        report.subscribers.iter().map(|(node, count)| json!({ "node": node, "worker_count": count }));
    json!({
        "stream": describe_stream(name, &report.info),
        "state": state,
        "last_append_at": format_time(report.last_append_time),
        "forked_from": report.origin.as_ref().map(|(name, offset)| json!({ "name": name, "offset": offset })),
        "fork_count": report.fork_count,
        "group": report.group,
        "leader": report.leader,
        "voters": report.voters,
        "hot_range": describe_range(&report.hot_range),
        "cold_range": describe_range(&report.cold_range),
        "producers": producers.collect::<Value>(),
        "readers": readers.collect::<Value>(),
    })
}
