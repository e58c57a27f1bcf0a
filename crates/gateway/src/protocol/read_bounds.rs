//! The parameters that bound a read: `tail_bytes`, `tail_messages`, `before` and `max_bytes`.

use std::ops::RangeInclusive;

use tailwater_types::ReadStart;
use tailwater_types::limits::{MAX_TAIL_MESSAGE_COUNT, MAX_TOKEN_NUMBER};

use super::problem::Problem;
use super::request::{ReadMode, find_parameters, parse_start, reject_query};

/// How far before its end a read starts.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum TailLength {
    Bytes(u64),
    Messages(u64),
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct ReadBounds {
    /// Replaces `offset`.
    pub tail_length: Option<TailLength>,
    /// The end of the read, instead of the tail.
    pub before: Option<ReadStart>,
    pub max_bytes: Option<u64>,
}

impl ReadBounds {
    /// Returns `None` if `query` has none of the parameters.
    pub fn parse(query: &str, mode: ReadMode, has_offset: bool) -> Result<Option<Self>, Problem> {
        let [tail_bytes, tail_messages, before, max_bytes] =
            find_parameters(query, ["tail_bytes", "tail_messages", "before", "max_bytes"])?;
        let tail_bytes = parse_count("tail_bytes", tail_bytes.as_deref(), 0..=MAX_TOKEN_NUMBER)?;
        let message_count =
            parse_count("tail_messages", tail_messages.as_deref(), 0..=MAX_TAIL_MESSAGE_COUNT)?;
        let bounds = Self {
            tail_length: match (has_offset, tail_bytes, message_count) {
                (_, None, None) => None,
                (false, Some(count), None) => Some(TailLength::Bytes(count)),
                (false, None, Some(count)) => Some(TailLength::Messages(count)),
                _ => return Err(reject_query("only one of offset, tail_bytes and tail_messages is allowed")),
            },
            before: before.map(|text| parse_start("before", &text)).transpose()?,
            max_bytes: parse_count("max_bytes", max_bytes.as_deref(), 1..=MAX_TOKEN_NUMBER)?,
        };
        if bounds.before.is_some() && mode != ReadMode::CatchUp {
            return Err(reject_query("before cannot be combined with live, which reads beyond the tail"));
        }
        if bounds.max_bytes.is_some() && mode == ReadMode::Sse {
            return Err(reject_query("max_bytes cannot be combined with live=sse; use live=long-poll"));
        }
        Ok(Some(bounds).filter(|bounds| *bounds != Self::default()))
    }
}

fn parse_count(name: &str, text: Option<&str>, range: RangeInclusive<u64>) -> Result<Option<u64>, Problem> {
    let Some(text) = text else { return Ok(None) };
    let count = text.parse().ok().filter(|count| range.contains(count) && !text.starts_with('+'));
    count.map(Some).ok_or_else(|| {
        reject_query(format!("{name} must be an integer from {} to {}", range.start(), range.end()))
    })
}
