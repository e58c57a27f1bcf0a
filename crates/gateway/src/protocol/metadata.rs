//! The JSON bodies of listings and inspections.

use std::ops::Range;

use serde_json::{Value, json};
use tailwater_router::Listing;
use tailwater_types::{Expiry, StreamInfo, StreamName, StreamOffset, StreamReport, Visibility};

use super::response::{format_time, get_close_reason_name};

pub fn describe_listing(listing: &Listing, includes_deleted: bool) -> Value {
    let streams: Vec<_> = listing.streams.iter().map(|(name, info)| describe_stream(name, info)).collect();
    let mut body = json!({ "streams": streams, "next_after": listing.next_after });
    // Release 0.1 ignores the parameter, and a purge must not rely on such a listing.
    if includes_deleted {
        body["includes_deleted"] = true.into();
    }
    body
}

fn describe_stream(name: &StreamName, info: &StreamInfo) -> Value {
    let (ttl_seconds, expires_at) = match info.expiry {
        Expiry::Retention => (None, None),
        Expiry::IdleSeconds(seconds) => (Some(seconds), None),
        Expiry::At(time) => (None, format_time(time)),
    };
    json!({
        "name": name,
        "content_type": info.content_type,
        "start_offset": info.build_token(info.start_offset).to_string(),
        "next_offset": info.build_token(info.tail_offset).to_string(),
        "close_reason": info.close_reason.map(get_close_reason_name),
        "ttl_seconds": ttl_seconds,
        "expires_at": expires_at,
        "writer_timeout_seconds": info.writer_timeout_seconds,
    })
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
