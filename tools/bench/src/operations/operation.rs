//! The request of each operation, and the check of its response.

use serde::{Deserialize, Serialize};

use crate::content::{Corpus, mix_seed};
use crate::http::{ResponseHead, parse_decimal};

const STREAMS_PER_PAGE: u64 = 1000;
const STREAMS_PER_FORK: u64 = 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Operation {
    Create,
    Head,
    Read,
    List,
    Fork,
    Trim,
    Delete,
}

impl Operation {
    /// In the order of execution: each relies on the state that the earlier ones leave.
    pub const ALL: [Self; 7] =
        [Self::Create, Self::Head, Self::Read, Self::List, Self::Fork, Self::Trim, Self::Delete];
}

pub struct PreparedRequest {
    pub method: &'static str,
    pub path: String,
    pub header: Option<(&'static str, String)>,
    pub body: Vec<u8>,
}

/// The streams of one run. Their names sort like their indexes.
pub struct StreamSet {
    pub corpus: Corpus,
    /// Without a trailing slash.
    pub path_prefix: String,
    pub run_id: u32,
    pub stream_count: u64,
    pub stream_bytes: usize,
}

#[derive(Deserialize)]
struct Listing {
    streams: Vec<ListedStream>,
}

#[derive(Deserialize)]
struct ListedStream {
    name: String,
}

impl StreamSet {
    pub fn get_request_count(&self, operation: Operation) -> u64 {
        match operation {
            Operation::List => self.stream_count.div_ceil(STREAMS_PER_PAGE),
            Operation::Fork => self.stream_count.div_ceil(STREAMS_PER_FORK),
            _ => self.stream_count,
        }
    }

    fn format_name_prefix(&self) -> String {
        format!("operations-{:08x}-", self.run_id)
    }

    /// The number in a name is `index + 1`, so that a name precedes the first stream.
    pub fn format_name(&self, number: u64) -> String {
        format!("{}{number:012}", self.format_name_prefix())
    }

    pub fn get_seed(&self, index: u64) -> u64 {
        mix_seed(self.run_id.into(), index)
    }

    pub fn prepare_request(&self, operation: Operation, index: u64) -> PreparedRequest {
        let name = self.format_name(index + 1);
        let stream_path = format!("{}/{name}", self.path_prefix);
        let mut body = Vec::new();
        let (method, path, header) = match operation {
            Operation::Create => {
                self.corpus.write_content(self.get_seed(index), 0, self.stream_bytes, &mut body);
                ("PUT", stream_path, Some(("content-type", "text/plain".to_owned())))
            }
            Operation::Head => ("HEAD", stream_path, None),
            Operation::Read => ("GET", stream_path + "?offset=-1", None),
            Operation::List => {
                let (prefix, after) = (self.format_name_prefix(), self.format_name(index * STREAMS_PER_PAGE));
                ("GET", format!("/v1/streams?prefix={prefix}&after={after}"), None)
            }
            Operation::Fork => (
                "PUT",
                format!("{}/fork-{name}", self.path_prefix),
                Some(("stream-forked-from", stream_path)),
            ),
            Operation::Trim => ("POST", format!("/v1/trim/{name}?offset=1"), None),
            Operation::Delete => ("DELETE", stream_path, None),
        };
        PreparedRequest { method, path, header, body }
    }

    /// The error describes the first difference from the expected response.
    pub fn check_response(
        &self,
        operation: Operation,
        index: u64,
        head: &ResponseHead,
        body: &[u8],
    ) -> Result<(), String> {
        let expected_status = match operation {
            Operation::Create | Operation::Fork => 201,
            Operation::Head | Operation::Read | Operation::List => 200,
            Operation::Trim | Operation::Delete => 204,
        };
        if head.status != expected_status {
            let body = String::from_utf8_lossy(body);
            return Err(format!("status is {}; expected {expected_status}: {body}", head.status));
        }
        match operation {
            Operation::Delete => Ok(()),
            Operation::List => self.check_listing(index, body),
            Operation::Read => self.check_next_offset(head).and_then(|()| self.check_content(index, body)),
            _ => self.check_next_offset(head),
        }
    }

    fn check_next_offset(&self, head: &ResponseHead) -> Result<(), String> {
        let position = head.next_offset.rsplit(|byte| !byte.is_ascii_digit()).next().and_then(parse_decimal);
        if position == Some(self.stream_bytes) {
            return Ok(());
        }
        Err(format!("Stream-Next-Offset is at {position:?}; expected {}", self.stream_bytes))
    }

    fn check_content(&self, index: u64, body: &[u8]) -> Result<(), String> {
        if body.len() != self.stream_bytes {
            return Err(format!("the body has {} bytes; expected {}", body.len(), self.stream_bytes));
        }
        let mismatch = self.corpus.find_mismatch(self.get_seed(index), 0, body);
        mismatch.map_or(Ok(()), |position| Err(format!("wrong byte at position {position}")))
    }

    /// A page may be short, but it has no gaps.
    fn check_listing(&self, page_index: u64, body: &[u8]) -> Result<(), String> {
        let Listing { streams } = serde_json::from_slice(body).map_err(|error| error.to_string())?;
        let first_number = page_index * STREAMS_PER_PAGE + 1;
        let expected_names = (first_number..=self.stream_count).map(|number| self.format_name(number));
        let names = streams.iter().map(|stream| &*stream.name);
        if !streams.is_empty() && expected_names.take(streams.len()).eq(names) {
            return Ok(());
        }
        Err(format!("the {} names are not consecutive from number {first_number}", streams.len()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::content::ContentFormat;

    #[test]
    fn reject_wrong_responses() {
        let corpus = Corpus::generate(ContentFormat::Text);
        let streams =
            StreamSet { corpus, path_prefix: String::new(), run_id: 1, stream_count: 3, stream_bytes: 50 };
        let check_response = |operation, status, next_offset: &str, body: &[u8]| {
            let next_offset = next_offset.as_bytes().into();
            let head = ResponseHead { status, next_offset, ..ResponseHead::default() };
            streams.check_response(operation, 0, &head, body).is_ok()
        };
        let [content, other_content] =
            [0, 1].map(|index| streams.prepare_request(Operation::Create, index).body);
        assert!(check_response(Operation::Read, 200, "01_050", &content));
        assert!(!check_response(Operation::Read, 200, "01_050", &other_content));
        assert!(!check_response(Operation::Read, 200, "01_050", &content[..49]));
        assert!(!check_response(Operation::Head, 200, "50_049", b""));
        assert!(!check_response(Operation::Create, 200, "01_050", b""));
        for (numbers, is_valid) in
            [(&[1, 2, 3][..], true), (&[1, 3], false), (&[1, 2, 3, 4], false), (&[], false)]
        {
            let entries: Vec<_> = numbers
                .iter()
                .map(|&number| serde_json::json!({"name": streams.format_name(number)}))
                .collect();
            let body = serde_json::json!({"streams": entries}).to_string();
            assert_eq!(check_response(Operation::List, 200, "", body.as_bytes()), is_valid, "{numbers:?}");
        }
    }
}
