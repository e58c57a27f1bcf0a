//! Requests that change nothing, with the responses that a release gave to them.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use serde::{Deserialize, Serialize};
use tailwater_testkit::TestCluster;

use crate::support::send_with_retries;

/// The response headers that stored state determines.
const COMPARED_HEADERS: [&str; 12] = [
    "content-type",
    "producer-epoch",
    "producer-expected-seq",
    "producer-seq",
    "stream-barrier-index",
    "stream-close-reason",
    "stream-closed",
    "stream-expires-at",
    "stream-next-offset",
    "stream-start-offset",
    "stream-ttl",
    "stream-writer-timeout",
];

#[derive(Debug, Serialize, Deserialize)]
pub struct Request {
    method: String,
    /// The path and query after `/v1/`.
    target: String,
    headers: Vec<(String, String)>,
    body: String,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Response {
    pub status: u16,
    headers: BTreeMap<String, String>,
    /// For an error, only its stable code.
    pub body: String,
}

impl Response {
    /// Releases up to de4f570 gave the inherited positions of a fork the ID of its source.
    fn use_own_id_in_start_offset(&mut self) {
        let own_id = self.headers.get("stream-next-offset").and_then(|token| token.split_once('_'));
        if let Some(own_id) = own_id.map(|(id, _)| id.to_owned())
            && let Some(token) = self.headers.get_mut("stream-start-offset")
        {
            token.replace_range(..own_id.len(), &own_id);
        }
    }
}

impl Request {
    pub fn new(method: &str, target: &str, headers: &[(&str, &str)], body: &str) -> Self {
        let headers = headers.iter().map(|&(name, value)| (name.into(), value.into())).collect();
        Self { method: method.into(), target: target.into(), headers, body: body.into() }
    }

    pub fn send_to_node(&self, cluster: &TestCluster, node_index: usize) -> Response {
        let url = format!("{}/v1/{}", cluster.get_node_url(node_index), self.target);
        let headers: Vec<_> = self.headers.iter().map(|(name, value)| (&**name, &**value)).collect();
        let response = send_with_retries(&self.method, &url, &headers, self.body.as_bytes());
        let find_header = |name: &str| Some((name.to_owned(), response.get_header(name)?.to_owned()));
        let problem = serde_json::from_slice::<serde_json::Value>(&response.body).ok();
        let code = problem.filter(|_| response.status >= 400).map(|problem| problem["code"].to_string());
        Response {
            status: response.status,
            headers: COMPARED_HEADERS.into_iter().filter_map(find_header).collect(),
            body: code.unwrap_or_else(|| response.get_text()),
        }
    }
}

#[derive(Default, Serialize, Deserialize)]
pub struct Transcript(Vec<(Request, Response)>);

impl Transcript {
    #[track_caller]
    pub fn record_exchange(
        &mut self,
        cluster: &TestCluster,
        request: Request,
        expected_status: u16,
    ) -> &Response {
        let response = request.send_to_node(cluster, 0);
        assert_eq!(response.status, expected_status, "{request:?}: {}", response.body);
        &self.0.push_mut((request, response)).1
    }

    pub fn save(&self, path: &Path) {
        fs::write(path, serde_json::to_vec_pretty(self).unwrap()).unwrap();
    }

    pub fn load(path: &Path) -> Self {
        let mut transcript: Self = serde_json::from_slice(&fs::read(path).unwrap()).unwrap();
        transcript.0.iter_mut().for_each(|(_, response)| response.use_own_id_in_start_offset());
        transcript
    }

    #[track_caller]
    pub fn assert_same_responses(&self, cluster: &TestCluster, node_index: usize) {
        assert!(!self.0.is_empty());
        for (request, expected) in &self.0 {
            assert_eq!(&request.send_to_node(cluster, node_index), expected, "{request:?}");
        }
    }
}
