//! `POST /v1/read?live=sse`: the request for many tails, and the events of its response.

mod encoder;

use std::borrow::Cow;
use std::rc::Rc;

use serde::Deserialize;
use serde_json::Value;
use tailwater_access::Grant;
use tailwater_types::limits::MAX_MULTI_TAIL_COUNT;
use tailwater_types::{OffsetToken, ReadStart, StreamName};

pub use self::encoder::{ItemEncoder, write_problem_event};
use super::problem::{ErrorCode, Problem};
use super::request::{
    find_parameters, parse_encoding, parse_heartbeat, parse_start, reject_query, validate_name,
};

const MULTI_TAIL_PATH: &str = "/v1/read";
/// Suffices for the largest number of lines with the longest names.
pub const MAX_MULTI_TAIL_BODY_BYTES: usize = 2 << 20;
/// Suffices for the longest name with every byte escaped.
const MAX_LINE_BYTES: usize = 8 << 10;
/// These select the bytes of a `GET`. Ignoring one would return other bytes than the client expects.
const POSITION_PARAMETERS: [&str; 5] = ["offset", "tail_bytes", "tail_messages", "before", "max_bytes"];

pub fn is_multi_tail_path(path: &str) -> bool {
    path.trim_end_matches('/') == MULTI_TAIL_PATH
}

/// The request without its body.
pub struct MultiTailQuery {
    pub requests_base64: bool,
    pub heartbeat_seconds: Option<u8>,
    /// Authorizes each item. It is `None` until the route is authorized.
    pub grant: Option<Rc<Grant>>,
}

impl MultiTailQuery {
    pub fn parse(query: &str) -> Result<Self, Problem> {
        let [live, encoding, heartbeat] = find_parameters(query, ["live", "encoding", "heartbeat"])?;
        if live.as_deref() != Some("sse") {
            return Err(reject_query(format!("{MULTI_TAIL_PATH} requires live=sse")));
        }
        let mut parameters =
            std::iter::zip(POSITION_PARAMETERS, find_parameters(query, POSITION_PARAMETERS)?);
        if let Some((key, _)) = parameters.find(|(_, value)| value.is_some()) {
            return Err(reject_query(format!(
                "{MULTI_TAIL_PATH} does not take {key}; each item has its own offset"
            )));
        }
        Ok(Self {
            requests_base64: parse_encoding(encoding.as_deref())?,
            heartbeat_seconds: heartbeat.as_deref().map(parse_heartbeat).transpose()?,
            grant: None,
        })
    }
}

/// An unknown key is an error, so that a later release can give it a meaning.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ItemLine<'a> {
    #[serde(borrow)]
    stream: Cow<'a, str>,
    offset: Value,
    #[serde(default)]
    partial_bytes: u32,
}

/// Where one item starts.
pub struct ItemStart {
    pub position: ReadStart,
    /// Whether the client has the start of a JSON array, which the bytes at `position` continue.
    pub is_inside_message: bool,
}

impl ItemLine<'_> {
    fn parse_start(&self) -> Result<ItemStart, Problem> {
        let start = match &self.offset {
            Value::String(offset) => parse_start("offset", offset),
            offset => parse_start("offset", &offset.to_string()),
        };
        // Each byte of an incomplete array stands for one stored byte.
        let position = match (start?, self.partial_bytes) {
            (start, 0) => start,
            (ReadStart::At(token), count) => {
                ReadStart::At(OffsetToken { offset: token.offset + u64::from(count), ..token })
            }
            _ => return Err(reject_partial_bytes("the item's last next_offset as its offset")),
        };
        Ok(ItemStart { position, is_inside_message: self.partial_bytes > 0 })
    }
}

fn reject_partial_bytes(requirement: &str) -> Problem {
    Problem::new(ErrorCode::InvalidOffset, format!("partial_bytes requires {requirement}"))
}

/// One tail of the request, or why it is invalid.
pub type TailRequest = Result<(StreamName, ItemStart), Problem>;

/// Returns an item for each line of `body` that is not blank.
pub fn parse_tail_requests(body: &[u8]) -> Result<Vec<TailRequest>, Problem> {
    let body = body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(body);
    let mut items = Vec::new();
    for line in body.split(|&byte| byte == b'\n').map(<[u8]>::trim_ascii).filter(|line| !line.is_empty()) {
        if items.len() == MAX_MULTI_TAIL_COUNT {
            let detail = format!("the request exceeds the limit of {MAX_MULTI_TAIL_COUNT} lines");
            return Err(Problem::new(ErrorCode::BodyTooLarge, detail));
        }
        let reject_line =
            |cause| Problem::new(ErrorCode::InvalidBatch, format!("item {}: {cause}", items.len()));
        if line.len() > MAX_LINE_BYTES || !line.starts_with(b"{") {
            return Err(reject_line(format!(
                "its line is not a JSON object of at most {MAX_LINE_BYTES} bytes"
            )));
        }
        let line: ItemLine<'_> =
            serde_json::from_slice(line).map_err(|error| reject_line(error.to_string()))?;
        items.push(validate_name(&line.stream).and_then(|name| Ok((name, line.parse_start()?))));
    }
    if items.is_empty() {
        return Err(Problem::new(ErrorCode::InvalidBatch, "the body has no line that names a stream"));
    }
    Ok(items)
}
