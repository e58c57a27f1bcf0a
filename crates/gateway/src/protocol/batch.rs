//! The bodies of `POST /v1/batch`: appends to many streams, and one result line for each.

use std::borrow::Cow;

use bytes::Bytes;
use serde::Deserialize;
use serde_json::value::RawValue;
use tailwater_http::MAX_HEAD_BYTES;
use tailwater_types::limits::MAX_BATCH_ITEM_COUNT;

use super::problem::{ErrorCode, Problem};
use super::request::{AppendHead, validate_name};
use super::request_headers::{RequestHeaders, reject_header};
use super::response::{Header, HeaderSink, ResponseHead};

pub const BATCH_PATH: &str = "/v1/batch";
/// A chat append with its line.
const TYPICAL_ITEM_BYTES: usize = 384;

/// A JSON string, borrowed unless it has escapes.
#[derive(Deserialize)]
struct Text<'a>(#[serde(borrow)] Cow<'a, str>);

/// The line before an item's bytes. An unknown key is an error: ignoring a misspelled `producer-id`
/// would turn off deduplication.
#[derive(Deserialize)]
#[serde(rename_all = "kebab-case", deny_unknown_fields, bound(deserialize = "'de: 'a"))]
struct ItemLine<'a> {
    stream: Text<'a>,
    length: usize,
    content_type: Option<Text<'a>>,
    producer_id: Option<Text<'a>>,
    producer_epoch: Option<&'a RawValue>,
    producer_seq: Option<&'a RawValue>,
    stream_incarnation: Option<&'a RawValue>,
    stream_barrier_index: Option<&'a RawValue>,
    stream_seq: Option<Text<'a>>,
    stream_closed: Option<&'a RawValue>,
    stream_keep_alive: Option<&'a RawValue>,
    stream_close_reason: Option<Text<'a>>,
}

/// One append of a batch, or why it is invalid.
pub type BatchItem = Result<(AppendHead, Bytes), Problem>;

/// Splits `body` into items. If it fails, no item may be executed.
pub fn parse_batch(mut body: &[u8]) -> Result<Vec<BatchItem>, Problem> {
    let mut items = Vec::with_capacity((body.len() / TYPICAL_ITEM_BYTES).min(MAX_BATCH_ITEM_COUNT));
    while let rest @ [_, ..] = body.trim_ascii_start() {
        if items.len() == MAX_BATCH_ITEM_COUNT {
            let detail = format!("the batch exceeds the limit of {MAX_BATCH_ITEM_COUNT} items");
            return Err(Problem::new(ErrorCode::BodyTooLarge, detail));
        }
        let reject_item =
            |cause| Problem::new(ErrorCode::InvalidBatch, format!("item {}: {cause}", items.len()));
        let (line, rest) = rest.split_at(memchr::memchr(b'\n', rest).map_or(rest.len(), |index| index + 1));
        if line.len() > MAX_HEAD_BYTES {
            return Err(reject_item(format!("its line exceeds {MAX_HEAD_BYTES} bytes")));
        }
        // The parser would also take an array, and assign its values by position.
        if !line.starts_with(b"{") {
            return Err(reject_item("its line is not a JSON object".into()));
        }
        let line = str::from_utf8(line).map_err(|_| reject_item("its line is not UTF-8".into()))?;
        let line: ItemLine<'_> =
            serde_json::from_str(line).map_err(|error| reject_item(error.to_string()))?;
        let data;
        (data, body) = rest.split_at_checked(line.length).ok_or_else(|| {
            reject_item(format!("length is {}, but only {} bytes follow", line.length, rest.len()))
        })?;
        // The bytes are copied, because a slice would keep the whole batch alive in the log.
        items.push(line.parse_head().map(|head| (head, Bytes::copy_from_slice(data))));
    }
    if items.is_empty() {
        return Err(Problem::new(ErrorCode::InvalidBatch, "the batch has no items"));
    }
    Ok(items)
}

impl ItemLine<'_> {
    /// Applies the rules of a single append's headers.
    fn parse_head(&self) -> Result<AppendHead, Problem> {
        fn get_text<'a>(text: &'a Option<Text<'_>>) -> Option<&'a str> {
            text.as_ref().map(|text| &*text.0)
        }
        fn get_scalar(value: Option<&RawValue>) -> Option<&str> {
            value.map(|value| value.get().trim_matches('"'))
        }
        let mut headers = RequestHeaders::default();
        for (name, value) in [
            ("content-type", get_text(&self.content_type)),
            ("producer-id", get_text(&self.producer_id)),
            ("producer-epoch", get_scalar(self.producer_epoch)),
            ("producer-seq", get_scalar(self.producer_seq)),
            ("stream-incarnation", get_scalar(self.stream_incarnation)),
            ("stream-barrier-index", get_scalar(self.stream_barrier_index)),
            ("stream-seq", get_text(&self.stream_seq)),
            ("stream-closed", get_scalar(self.stream_closed)),
            ("stream-keep-alive", get_scalar(self.stream_keep_alive)),
            ("stream-close-reason", get_text(&self.stream_close_reason)),
        ] {
            let Some(value) = value else { continue };
            if !tailwater_http::is_valid_value(value.as_bytes()) {
                return Err(reject_header(name, "must not contain control characters"));
            }
            headers.add_header(name, value.as_bytes())?;
        }
        AppendHead::from_headers(&headers, || validate_name(&self.stream.0))
    }
}

/// Appends the result line of the item at `index`.
pub fn write_result(index: usize, result: Result<ResponseHead, Problem>, output: &mut Vec<u8>) {
    let (head, problem) = result.map_or_else(Problem::into_parts, |head| (head, Bytes::new()));
    output.extend_from_slice(b"{\"index\":");
    output.extend_from_slice(itoa::Buffer::new().format(index).as_bytes());
    output.extend_from_slice(b",\"status\":");
    output.extend_from_slice(itoa::Buffer::new().format(head.status).as_bytes());
    head.write_headers(&mut ResultSink(output));
    if !problem.is_empty() {
        output.extend_from_slice(b",\"problem\":");
        output.extend_from_slice(problem.trim_ascii_end());
    }
    output.extend_from_slice(b"}\n");
}

/// Writes the headers that describe an append's outcome. None of their values needs escaping.
struct ResultSink<'a>(&'a mut Vec<u8>);

impl HeaderSink for ResultSink<'_> {
    #[inline]
    fn add_static(&mut self, header: Header, value: &'static str) {
        self.add_bytes(header, value.as_bytes());
    }

    #[inline]
    fn add_bytes(&mut self, header: Header, value: &[u8]) {
        use Header::*;
        if let NextOffset | StartOffset | Closed | CloseReason | ProducerEpoch | ProducerSequence
        | ExpectedSequence | ReceivedSequence | BarrierIndex | RetryAfter | RetryAfterMillis
        | RouteKey = header
        {
            self.0.extend_from_slice(b",\"");
            self.0.extend_from_slice(Header::NAMES[header as usize].as_bytes());
            self.0.extend_from_slice(b"\":\"");
            self.0.extend_from_slice(value);
            self.0.push(b'"');
        }
    }
}
