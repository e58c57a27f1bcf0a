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

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;
    use crate::protocol::gzip::is_gzip_accepted;

    const PARAMETER_PATTERN: &str = "((tail_bytes|tail_messages|before|max_bytes|x)=?([0-9]{0,21}|now|-1|%2B1|[0-9_%+.e-]{0,34}|.)&?){0,4}";

    proptest! {
        #![proptest_config(ProptestConfig { cases: 20_000, rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn accept_only_bounds_within_their_limits(query in PARAMETER_PATTERN) {
            match ReadBounds::parse(&query, ReadMode::CatchUp, false) {
                Err(problem) => assert_eq!(problem.get_status(), 400),
                Ok(bounds) => {
                    let ReadBounds { tail_length, max_bytes, .. } = bounds.unwrap_or_default();
                    assert!(matches!(max_bytes, None | Some(1..=MAX_TOKEN_NUMBER)));
                    assert!(matches!(
                        tail_length,
                        None | Some(TailLength::Bytes(..=MAX_TOKEN_NUMBER) | TailLength::Messages(..=MAX_TAIL_MESSAGE_COUNT))
                    ));
                }
            }
        }

        #[test]
        fn accept_gzip_only_if_it_is_named(value in "(gzip|br|;|,| |q=|[0-9.]|.){0,8}") {
            assert!(!is_gzip_accepted(value.as_bytes()) || value.to_ascii_lowercase().contains("gzip"));
        }
    }
}
