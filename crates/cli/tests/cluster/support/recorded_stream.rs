//! An idempotent producer that records what the cluster has acknowledged.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::Range;

use tailwater_testkit::{HttpResponse, TestCluster};
use tailwater_types::StreamOffset;

use super::{BINARY_TYPE, assert_bytes_equal, generate_bytes, get_next_offset, send_once, send_with_retries};

type SendFunction = fn(&str, &str, &[(&str, &str)], &[u8]) -> HttpResponse;

/// A stream with one producer, and the content that it must have.
pub struct RecordedStream {
    pub name: String,
    /// The stream's URL on each node.
    urls: Vec<String>,
    content: Vec<u8>,
    /// The byte range of each acknowledged append, by producer sequence number.
    append_ranges: Vec<Range<usize>>,
}

impl RecordedStream {
    pub fn create(cluster: &TestCluster, node_index: usize, name: &str) -> Self {
        let urls: Vec<_> =
            (0..cluster.get_node_count()).map(|index| cluster.get_stream_url(index, name)).collect();
        let response = send_with_retries("PUT", &urls[node_index], &[BINARY_TYPE], &[]);
        assert!(matches!(response.status, 200 | 201), "cannot create {name}: {}", response.get_text());
        assert_eq!(get_next_offset(&response).offset, StreamOffset::ZERO);
        Self { name: name.into(), urls, content: Vec::new(), append_ranges: Vec::new() }
    }

    pub fn get_url(&self, node_index: usize) -> &str {
        &self.urls[node_index]
    }

    pub fn get_content(&self) -> &[u8] {
        &self.content
    }

    /// Appends `data` with retries, and checks the acknowledged offset.
    #[track_caller]
    pub fn append_bytes(&mut self, node_index: usize, data: &[u8]) {
        let response = self.send_append(send_with_retries, node_index, self.append_ranges.len(), data);
        self.record_append(&response, data);
    }

    /// Appends bytes that differ from those of every other stream and append.
    #[track_caller]
    pub fn append_generated_bytes(&mut self, node_index: usize, byte_count: usize) {
        let mut hasher = DefaultHasher::new();
        (&self.name, self.append_ranges.len()).hash(&mut hasher);
        self.append_bytes(node_index, &generate_bytes(hasher.finish(), byte_count));
    }

    /// Sends the next append once. Returns the response if it is not an acknowledgement.
    pub fn try_append_bytes(&mut self, node_index: usize, data: &[u8]) -> Option<HttpResponse> {
        let response = self.send_append(send_once, node_index, self.append_ranges.len(), data);
        if response.status >= 300 {
            return Some(response);
        }
        self.record_append(&response, data);
        None
    }

    /// Sends the acknowledged append with the number `sequence` again, once.
    pub fn resend_append(&self, node_index: usize, sequence: usize) -> HttpResponse {
        self.send_append(send_once, node_index, sequence, &self.content[self.append_ranges[sequence].clone()])
    }

    /// Sends every acknowledged append again, and expects its original offset.
    #[track_caller]
    pub fn assert_retries_deduplicated(&self, node_index: usize) {
        for (sequence, range) in self.append_ranges.iter().enumerate() {
            let response =
                self.send_append(send_with_retries, node_index, sequence, &self.content[range.clone()]);
            assert_eq!(response.status, 204, "{} sequence {sequence}: {}", self.name, response.get_text());
            assert_eq!(
                get_next_offset(&response).offset,
                StreamOffset(range.end as u64),
                "{} sequence {sequence}",
                self.name
            );
        }
    }

    #[track_caller]
    pub fn close_stream(&self, node_index: usize) {
        let response = send_with_retries("POST", self.get_url(node_index), &[("stream-closed", "true")], &[]);
        assert_eq!(
            (response.status, get_next_offset(&response).offset),
            (204, StreamOffset(self.content.len() as u64))
        );
    }

    #[track_caller]
    pub fn assert_reads_back(&self, node_index: usize) {
        self.assert_reads_from(node_index, 0);
    }

    /// Reads from `start_offset` to the tail, and compares each page with the acknowledged bytes.
    #[track_caller]
    pub fn assert_reads_from(&self, node_index: usize, start_offset: usize) {
        let mut offset = start_offset;
        loop {
            let url = format!("{}?offset={offset}", self.get_url(node_index));
            let response = send_with_retries("GET", &url, &[], &[]);
            assert_eq!(response.status, 200, "GET {url}: {}", response.get_text());
            let end_offset = get_next_offset(&response).offset.0 as usize;
            assert!(end_offset <= self.content.len(), "GET {url} returned unacknowledged bytes");
            assert_bytes_equal(&response.body, &self.content[offset..end_offset], &url);
            if response.get_header("stream-up-to-date").is_some() {
                return assert_eq!(end_offset, self.content.len(), "GET {url} lacks acknowledged bytes");
            }
            assert!(end_offset > offset, "GET {url} returned an empty page before the tail");
            offset = end_offset;
        }
    }

    fn send_append(
        &self,
        send: SendFunction,
        node_index: usize,
        sequence: usize,
        data: &[u8],
    ) -> HttpResponse {
        let sequence = sequence.to_string();
        let headers =
            [BINARY_TYPE, ("producer-id", "model"), ("producer-epoch", "0"), ("producer-seq", &sequence)];
        send("POST", self.get_url(node_index), &headers, data)
    }

    #[track_caller]
    fn record_append(&mut self, response: &HttpResponse, data: &[u8]) {
        assert!(matches!(response.status, 200 | 204), "append to {}: {}", self.name, response.get_text());
        let range = self.content.len()..self.content.len() + data.len();
        assert_eq!(
            get_next_offset(response).offset,
            StreamOffset(range.end as u64),
            "append to {}",
            self.name
        );
        self.content.extend(data);
        self.append_ranges.push(range);
    }
}
