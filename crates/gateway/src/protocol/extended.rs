//! Requests that take several steps: forks, and the extensions for trimming, purging, fencing and inspection.

use std::rc::Rc;

use tailwater_access::Grant;
use tailwater_router::{ForkRequest, MAX_LISTING_COUNT};
use tailwater_types::limits::MAX_NAME_BYTES;
use tailwater_types::{
    BarrierIndex, ByteString, ClientId, Create, CreationToken, Expiry, ListingOrder, OffsetToken,
    ProducerFence, ReadStart, StreamId, StreamName,
};

use super::feeds::FeedRequest;
use super::patch::PatchHead;
use super::problem::{ErrorCode, Problem};
use super::request::{
    STREAM_PATH_PREFIX, find_encoded_name, find_parameters, parse_name, parse_start, reject_query,
};
use super::request_headers::{RequestHeaders, parse_canonical_number, reject_header};

const LIST_PATH: &str = "/v1/streams";
const TRIM_PATH_PREFIX: &str = "/v1/trim/";
const METADATA_PATH_PREFIX: &str = "/v1/metadata/";
const INSPECT_PATH_PREFIX: &str = "/v1/inspect/";

/// A valid request, without its body.
#[derive(Debug)]
pub enum ExtendedRequest {
    Fork {
        request: ForkRequest,
        location: Option<String>,
        token: Option<CreationToken>,
    },
    Trim {
        name: StreamName,
        stream_id: Option<StreamId>,
        end: ReadStart,
    },
    /// `grant` must allow the deletion of each fork. It is absent if the token may delete every stream.
    Purge {
        name: StreamName,
        stream_id: Option<StreamId>,
        grant: Option<Rc<Grant>>,
    },
    Fence {
        name: StreamName,
        stream_id: Option<StreamId>,
        fence: ProducerFence,
    },
    Barrier {
        name: StreamName,
        stream_id: StreamId,
        index: BarrierIndex,
    },
    DescribeName(StreamName),
    Inspect(StreamName),
    List(ListRequest),
    Patch(PatchHead),
    ReadMetadata(StreamName),
    Feed(FeedRequest),
}

/// The parameters of a listing.
#[derive(Debug)]
pub struct ListRequest {
    pub prefix: ByteString,
    pub after: Option<StreamName>,
    pub limit: usize,
    pub includes_deleted: bool,
    pub order: ListingOrder,
    /// False if the token may delete the streams, but not read them.
    pub allows_read: bool,
    /// Identifies the sender by its token. Absent on a node that has no keys.
    pub subject_id: Option<ClientId>,
}

impl ExtendedRequest {
    /// Parses a request outside [`STREAM_PATH_PREFIX`]. Returns `None` unless it is an extension's.
    pub fn parse(
        method: &str,
        path: &str,
        query: &str,
        headers: &RequestHeaders<'_>,
    ) -> Option<Result<Self, Problem>> {
        if let Some(request) = FeedRequest::parse(method, path, query) {
            return Some(request.map(Self::Feed));
        }
        match method {
            "POST" => path.strip_prefix(TRIM_PATH_PREFIX).map(|name| parse_trim(name, query, headers)),
            "GET" if path.strip_suffix('/').unwrap_or(path) == LIST_PATH => Some(parse_list(query)),
            "GET" => {
                let parse_checked_name =
                    |name| headers.check_name_segments(name).and_then(|()| parse_name(name));
                match path.strip_prefix(METADATA_PATH_PREFIX) {
                    Some(name) => Some(parse_checked_name(name).map(Self::ReadMetadata)),
                    None => {
                        Some(parse_checked_name(path.strip_prefix(INSPECT_PATH_PREFIX)?).map(Self::Inspect))
                    }
                }
            }
            _ => None,
        }
    }
}

fn parse_trim(
    encoded_name: &str,
    query: &str,
    headers: &RequestHeaders<'_>,
) -> Result<ExtendedRequest, Problem> {
    headers.check_name_segments(encoded_name)?;
    let [offset] = find_parameters(query, ["offset"])?;
    let offset = offset.ok_or_else(|| reject_query("a trim requires offset, the first byte to keep"))?;
    Ok(ExtendedRequest::Trim {
        name: parse_name(encoded_name)?,
        stream_id: headers.parse_incarnation()?,
        end: parse_start("offset", &offset)?,
    })
}

fn parse_list(query: &str) -> Result<ExtendedRequest, Problem> {
    let [prefix, after, limit, order] = find_parameters(query, ["prefix", "after", "limit", "order"])?;
    let prefix = prefix.unwrap_or_default();
    if prefix.len() > MAX_NAME_BYTES {
        return Err(reject_query(format!(
            "prefix has {} bytes; expected at most {MAX_NAME_BYTES}",
            prefix.len()
        )));
    }
    let after = after.filter(|name| !name.is_empty()).map(|name| StreamName::parse(&name)).transpose();
    let after = after.map_err(|error| reject_query(format!("after is invalid: {error}")))?;
    let limit = limit.map_or(Some(MAX_LISTING_COUNT), |text| text.parse().ok());
    let limit = (limit.filter(|limit| (1..=MAX_LISTING_COUNT).contains(limit)))
        .ok_or_else(|| reject_query(format!("limit must be an integer from 1 to {MAX_LISTING_COUNT}")))?;
    let order = match order.as_deref() {
        None | Some("name") => ListingOrder::Name,
        Some("-updated") if after.is_none() => ListingOrder::NewestFirst,
        Some("-updated") => {
            return Err(reject_query("order=-updated has one page, and cannot be combined with after"));
        }
        Some(_) => return Err(reject_query("order must be name or -updated")),
    };
    Ok(ExtendedRequest::List(ListRequest {
        prefix: (*prefix).into(),
        after,
        limit,
        includes_deleted: parse_flag(query, "include_deleted")?,
        order,
        allows_read: true,
        subject_id: None,
    }))
}

/// Returns whether the `query` of a `DELETE` asks for the stream's forks to be deleted too.
pub fn parse_purge(query: &str) -> Result<bool, Problem> {
    parse_flag(query, "purge")
}

/// Returns the value of the boolean parameter `name`, by default false.
pub fn parse_flag(query: &str, name: &'static str) -> Result<bool, Problem> {
    let [flag] = find_parameters(query, [name])?;
    match flag.map(|value| value.to_ascii_lowercase()).as_deref() {
        None | Some("false") => Ok(false),
        Some("true") => Ok(true),
        Some(_) => Err(reject_query(format!("{name} must be true or false"))),
    }
}

/// Returns the fork that a `PUT` describes, if any. `create` holds its other headers.
pub fn parse_fork(
    name: &StreamName,
    create: &Create,
    headers: &RequestHeaders<'_>,
) -> Result<Option<ForkRequest>, Problem> {
    let source_id = headers.parse_source_incarnation()?;
    let Some(source_path) = headers.forked_from else {
        return match (headers.fork_offset, headers.fork_sub_offset) {
            _ if source_id.is_some() => {
                Err(reject_header("Stream-Source-Incarnation", "requires Stream-Forked-From"))
            }
            (None, None) => Ok(None),
            (Some(_), _) => Err(reject_header("Stream-Fork-Offset", "requires Stream-Forked-From")),
            (None, Some(_)) => Err(reject_header("Stream-Fork-Sub-Offset", "requires Stream-Forked-From")),
        };
    };
    let encoded_source = str::from_utf8(source_path).ok().and_then(find_encoded_name);
    let encoded_source = encoded_source.ok_or_else(|| {
        reject_header("Stream-Forked-From", &format!("must be a path that starts with {STREAM_PATH_PREFIX}"))
    })?;
    let parse_offset = |value| {
        str::from_utf8(value).ok().and_then(OffsetToken::parse).ok_or_else(|| {
            let detail = "Stream-Fork-Offset must be an offset token or a decimal byte position";
            Problem::new(ErrorCode::InvalidOffset, detail)
        })
    };
    let parse_sub_offset = |value| parse_canonical_number("Stream-Fork-Sub-Offset", value, u64::MAX);
    Ok(Some(ForkRequest {
        offset: headers.fork_offset.map(parse_offset).transpose()?,
        sub_offset: headers.fork_sub_offset.map_or(Ok(0), parse_sub_offset)?,
        content_type: headers.parse_stream_content_type()?.map(ByteString::from),
        expiry: Some(create.expiry).filter(|&expiry| expiry != Expiry::Retention),
        close: create.close,
        writer_timeout_seconds: create.writer_timeout_seconds,
        source_id,
        ..ForkRequest::new(name.clone(), parse_name(encoded_source)?)
    }))
}
