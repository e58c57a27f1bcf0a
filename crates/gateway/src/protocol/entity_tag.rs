//! Entity tags, `"<cluster>:<incarnation>:<start>:<end>[:c|:p]"`, and the headers that list them.
//!
//! A re-created cluster repeats incarnations, so the tag includes the cluster's ID.

use std::ops::Range;

use tailwater_types::{
    ClusterId, Precondition, StreamError, StreamId, StreamInfo, StreamOffset, StreamVersion, VersionSet,
};

use super::problem::Problem;
use super::request_headers::reject_header;
use super::response::ResponseHead;

/// Returns the tag of the bytes at `range`. Avoids `format!`, which would grow the string several times.
pub fn format_entity_tag(cluster_id: ClusterId, info: &StreamInfo, range: &Range<StreamOffset>) -> String {
    let state = match info.close_reason {
        _ if range.end < info.tail_offset => ":p",
        Some(_) => ":c",
        None => "",
    };
    let [mut cluster, mut id, mut start, mut end] = [itoa::Buffer::new(); 4];
    let (cluster, id) = (cluster.format(cluster_id.0), id.format(info.stream_id.0));
    ["\"", cluster, ":", id, ":", start.format(range.start.0), ":", end.format(range.end.0), state, "\""]
        .concat()
}

/// Returns the version at which `tag` was issued, if it is this cluster's and reached the tail.
fn parse_version(cluster_id: ClusterId, tag: &[u8]) -> Option<StreamVersion> {
    let text = str::from_utf8(tag).ok()?.strip_prefix('"')?.strip_suffix('"')?;
    let closed_text = text.strip_suffix(":c");
    let numbers: Option<Vec<u64>> =
        closed_text.unwrap_or(text).split(':').map(|part| part.parse().ok()).collect();
    let [cluster, id, _, tail_offset] = numbers?[..] else { return None };
    let version = StreamVersion {
        stream_id: StreamId(id),
        tail_offset: StreamOffset(tail_offset),
        is_closed: closed_text.is_some(),
    };
    (cluster == cluster_id.0).then_some(version)
}

/// The comma-separated values of all lines of one header.
#[derive(Debug, Clone, Default)]
struct TagList(Vec<u8>);

impl TagList {
    /// A compressing proxy adds `W/` to a tag, which still names one version of the stream.
    fn iterate_tags(&self) -> impl Iterator<Item = &[u8]> {
        let tags = self.0.split(|&byte| byte == b',').map(<[u8]>::trim_ascii);
        tags.map(|tag| tag.strip_prefix(b"W/").unwrap_or(tag))
    }

    fn parse_versions(&self, cluster_id: ClusterId) -> VersionSet {
        if self.iterate_tags().any(|tag| tag == b"*") {
            return VersionSet::Any;
        }
        VersionSet::Listed(self.iterate_tags().filter_map(|tag| parse_version(cluster_id, tag)).collect())
    }
}

#[derive(Debug, Clone, Default)]
struct TagLists {
    if_match: Option<TagList>,
    if_none_match: Option<TagList>,
}

/// A request's `If-Match` and `If-None-Match`. Boxed, because most requests have neither.
#[derive(Debug, Clone, Default)]
pub struct ConditionalHeaders(Option<Box<TagLists>>);

impl ConditionalHeaders {
    /// Records the header `name`, in lower case, if it is conditional.
    pub fn add_header(&mut self, name: &str, value: &[u8]) {
        let list = match name {
            "if-match" => &mut self.0.get_or_insert_default().if_match,
            "if-none-match" => &mut self.0.get_or_insert_default().if_none_match,
            _ => return,
        };
        let TagList(bytes) = list.get_or_insert_default();
        bytes.extend_from_slice(value);
        bytes.push(b',');
    }

    /// Returns the condition of a write.
    pub fn parse_precondition(&self, cluster_id: ClusterId) -> Option<Box<Precondition>> {
        let TagLists { if_match, if_none_match } = self.0.as_deref()?;
        Some(Box::new(Precondition {
            required: if_match.as_ref().map(|list| list.parse_versions(cluster_id)),
            excluded: if_none_match.as_ref().map(|list| list.parse_versions(cluster_id)),
        }))
    }

    /// Refuses a condition on a write of several log entries, which could not enforce it atomically.
    pub fn require_absence(&self) -> Result<(), Problem> {
        let requirement = "are not supported on a fork, trim, purge or batch";
        self.0.as_ref().map_or(Ok(()), |_| Err(reject_header("If-Match and If-None-Match", requirement)))
    }

    /// Evaluates the conditions of a read against its response `head`, whose status becomes 304 if unmodified.
    pub fn evaluate_read(&self, head: &mut ResponseHead) -> Result<(), Problem> {
        self.evaluate_tags(head, |_| false)
    }

    /// Like [`Self::evaluate_read`] for the stream `info`. As on a write, `If-Match` accepts any tag of its version.
    pub fn evaluate_stream_read(
        &self,
        head: &mut ResponseHead,
        cluster_id: ClusterId,
        info: &StreamInfo,
    ) -> Result<(), Problem> {
        let &StreamInfo { stream_id, tail_offset, close_reason, .. } = info;
        let version = StreamVersion { stream_id, tail_offset, is_closed: close_reason.is_some() };
        self.evaluate_tags(head, |tag| parse_version(cluster_id, tag) == Some(version))
    }

    fn evaluate_tags(
        &self,
        head: &mut ResponseHead,
        has_current_version: impl Fn(&[u8]) -> bool,
    ) -> Result<(), Problem> {
        let Some(TagLists { if_match, if_none_match }) = self.0.as_deref() else { return Ok(()) };
        let is_current =
            |tag: &[u8]| tag == b"*" || Some(tag) == head.entity_tag.as_deref().map(str::as_bytes);
        if if_match
            .as_ref()
            .is_some_and(|list| !list.iterate_tags().any(|tag| is_current(tag) || has_current_version(tag)))
        {
            return Err(StreamError::PreconditionFailed.into());
        }
        if if_none_match.iter().flat_map(TagList::iterate_tags).any(is_current) {
            head.status = 304;
        }
        Ok(())
    }
}
