//! Stream names, metadata and offset tokens.

use std::fmt;

use bytestring::ByteString;
use serde::{Deserialize, Serialize};

use crate::limits::MAX_NAME_BYTES;
use crate::{GroupId, Lineage, Partitioning, ShortString, StreamId, StreamOffset, UnixMillis};

/// Precedes each stored message of a JSON stream: the ASCII record separator, as in RFC 7464.
pub const JSON_SEPARATOR: u8 = 0x1e;

/// A percent-decoded stream name: 1 to [`MAX_NAME_BYTES`] bytes of UTF-8 without control characters.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StreamName(ShortString);

/// Why a string is not a stream name.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum NameError {
    /// The name is empty or too long.
    #[error("stream name has {0} bytes; expected 1 to {MAX_NAME_BYTES}")]
    Length(usize),
    /// The name contains an ASCII control character.
    #[error("stream name contains a control character")]
    ControlCharacter,
}

impl StreamName {
    /// Validates and copies `name`.
    pub fn parse(name: &str) -> Result<Self, NameError> {
        if name.is_empty() || name.len() > MAX_NAME_BYTES {
            return Err(NameError::Length(name.len()));
        }
        if name.bytes().any(|byte| byte.is_ascii_control()) {
            return Err(NameError::ControlCharacter);
        }
        Ok(Self(name.into()))
    }

    /// Returns the name as text.
    #[inline]
    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// Returns the group that owns this name.
    #[inline]
    pub fn get_group(&self, partitioning: impl Into<Partitioning>) -> GroupId {
        partitioning.into().get_group(&self.0)
    }
}

impl fmt::Display for StreamName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.0)
    }
}

/// A content type without its parameters, in lower case. Two content types match if these are equal.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum MediaType {
    /// `application/octet-stream`.
    OctetStream,
    /// `application/json`.
    Json,
    /// `text/plain`.
    PlainText,
    /// Any other type.
    Other(ByteString),
}

impl MediaType {
    /// Extracts the media type from a `Content-Type` value.
    pub fn parse(content_type: &str) -> Self {
        let essence = Self::extract_essence(content_type);
        [Self::PlainText, Self::Json, Self::OctetStream]
            .into_iter()
            .find(|known| essence.eq_ignore_ascii_case(known.as_str()))
            .unwrap_or_else(|| Self::Other(essence.to_ascii_lowercase().into()))
    }

    /// Returns whether `content_type` has this media type, without allocating.
    pub fn matches_content_type(&self, content_type: &str) -> bool {
        Self::extract_essence(content_type).eq_ignore_ascii_case(self.as_str())
    }

    fn extract_essence(content_type: &str) -> &str {
        content_type.split(';').next().unwrap_or_default().trim()
    }

    /// Returns the media type as text.
    pub fn as_str(&self) -> &str {
        match self {
            Self::OctetStream => "application/octet-stream",
            Self::Json => "application/json",
            Self::PlainText => "text/plain",
            Self::Other(essence) => essence,
        }
    }
}

/// When a stream expires.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Expiry {
    /// After the cluster's retention period without an append.
    #[default]
    Retention,
    /// After this many seconds without a read or a write (`Stream-TTL`).
    IdleSeconds(u64),
    /// At a fixed time (`Stream-Expires-At`).
    At(UnixMillis),
}

impl Expiry {
    /// Returns the time between the renewals of a tail or a download: 5% of `ttl_seconds`, and at least 50 ms.
    pub fn compute_renewal_interval_ms(ttl_seconds: u64) -> u64 {
        ttl_seconds.max(1).saturating_mul(50)
    }
}

/// Why a stream was closed.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum CloseReason {
    /// The writer finished.
    #[default]
    Completed,
    /// A user stopped the writer.
    Cancelled,
    /// The writer failed.
    Failed,
}

/// Returns the value of `Stream-Close-Reason` for `reason`.
pub fn get_close_reason_name(reason: CloseReason) -> &'static str {
    match reason {
        CloseReason::Completed => "completed",
        CloseReason::Cancelled => "cancelled",
        CloseReason::Failed => "failed",
    }
}

/// A stream's metadata at one log index.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamInfo {
    /// The incarnation.
    pub stream_id: StreamId,
    /// The `Content-Type` given at creation, with its parameters.
    pub content_type: ByteString,
    /// First readable offset. Invariant: `start_offset <= tail_offset`.
    pub start_offset: StreamOffset,
    /// Offset after the last byte.
    pub tail_offset: StreamOffset,
    /// Present once the stream is closed.
    pub close_reason: Option<CloseReason>,
    /// When the stream expires.
    pub expiry: Expiry,
    /// See [`crate::Create::writer_timeout_seconds`].
    pub writer_timeout_seconds: Option<u32>,
    /// Empty unless the stream is a fork.
    pub lineage: Lineage,
}

impl StreamInfo {
    /// Returns the token that clients get for the position `offset`.
    pub fn build_token(&self, offset: StreamOffset) -> OffsetToken {
        OffsetToken { stream_id: self.stream_id, offset }
    }

    /// Returns whether `token` belongs to this incarnation, or to the part that it inherited.
    pub fn accepts_token(&self, token: OffsetToken) -> bool {
        self.lineage.accepts_token(self.stream_id, token)
    }
}

/// A position as clients see it: `<16-digit incarnation>_<16-digit byte position>`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct OffsetToken {
    /// The incarnation. On input, zero means the current one.
    pub stream_id: StreamId,
    /// The byte position.
    pub offset: StreamOffset,
}

impl OffsetToken {
    const DIGIT_COUNT: usize = 16;
    /// Length of a formatted token.
    pub const BYTE_COUNT: usize = 2 * Self::DIGIT_COUNT + 1;

    /// Parses a token, or a plain decimal byte position (which gets incarnation zero).
    pub fn parse(text: &str) -> Option<Self> {
        let parse_number = |digits: &str| {
            let is_valid = digits.len() <= Self::DIGIT_COUNT && digits.bytes().all(|b| b.is_ascii_digit());
            digits.parse::<u64>().ok().filter(|_| is_valid)
        };
        match text.split_once('_') {
            None => Some(Self { stream_id: StreamId(0), offset: StreamOffset(parse_number(text)?) }),
            Some(_) if text.len() != Self::BYTE_COUNT => None,
            Some((incarnation, offset)) => Some(Self {
                stream_id: StreamId(parse_number(incarnation)?),
                offset: StreamOffset(parse_number(offset)?),
            }),
        }
    }

    /// Formats the token without allocating.
    pub fn to_ascii(self) -> [u8; Self::BYTE_COUNT] {
        let mut text = [b'0'; Self::BYTE_COUNT];
        text[Self::DIGIT_COUNT] = b'_';
        for (mut number, mut end) in
            [(self.stream_id.0, Self::DIGIT_COUNT), (self.offset.0, Self::BYTE_COUNT)]
        {
            debug_assert!(
                number <= crate::limits::MAX_TOKEN_NUMBER,
                "token number {number} exceeds 16 digits"
            );
            while number > 0 {
                end -= 1;
                text[end] = b'0' + (number % 10) as u8;
                number /= 10;
            }
        }
        text
    }
}

impl fmt::Display for OffsetToken {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(str::from_utf8(&self.to_ascii()).map_err(|_| fmt::Error)?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parse_formatted_token_and_plain_position() {
        let token = OffsetToken { stream_id: StreamId(7), offset: StreamOffset(1234) };
        assert_eq!(token.to_string(), "0000000000000007_0000000000001234");
        assert_eq!(OffsetToken::parse(&token.to_string()), Some(token));
        assert_eq!(
            OffsetToken::parse("12"),
            Some(OffsetToken { stream_id: StreamId(0), offset: StreamOffset(12) })
        );
    }

    #[test]
    fn reject_malformed_tokens() {
        for text in ["", "+1", "-2", "1_2", "1 ", "12345678901234567", "000000000000000_00000000000000001"] {
            assert_eq!(OffsetToken::parse(text), None, "{text:?}");
        }
    }

    #[test]
    fn ignore_case_and_parameters_of_content_type() {
        assert_eq!(MediaType::parse("Application/JSON ; charset=utf-8"), MediaType::Json);
        assert_eq!(MediaType::parse("Text/HTML"), MediaType::Other("text/html".into()));
    }
}
