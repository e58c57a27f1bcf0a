//! Streams that are written once, in each step of an upgrade, and then stay idle.

use anyhow::{Context, ensure};
use serde_json::Value;
use tailwater_testkit::{HttpResponse, fetch_json, send_request};

use crate::run::cluster::Cluster;

const STREAMS_PER_STEP: usize = 16;

/// The streams `samples/0` and so on. The content of each follows from its index.
#[derive(Clone, Default)]
pub struct SampleStreams {
    count: usize,
    /// The streams before this index are deleted.
    deleted_count: usize,
}

fn build_content(index: usize) -> Vec<u8> {
    format!("sample {index}\n").repeat(index + 1).into_bytes()
}

/// Repeats an idempotent request until a node gives a response that is not retryable.
pub fn repeat_request(
    cluster: &mut Cluster,
    node: usize,
    (method, path): (&str, &str),
    body: &[u8],
) -> anyhow::Result<HttpResponse> {
    let url = cluster.get_url(node % cluster.nodes.len()) + path;
    let mut response = None;
    let wait_result = cluster.wait_until(&format!("{method} {url} is answered"), |_| {
        response = send_request(method, &url, &[], body).ok();
        response.as_ref().is_some_and(|response| response.status < 500)
    });
    wait_result.with_context(|| format!("the last response is {response:?}"))?;
    Ok(response.expect("the condition holds"))
}

impl SampleStreams {
    pub fn add_streams(&mut self, cluster: &mut Cluster) -> anyhow::Result<()> {
        for index in self.count..self.count + STREAMS_PER_STEP {
            let path = format!("/v1/stream/samples/{index}");
            let response = repeat_request(cluster, index, ("PUT", &path), &build_content(index))?;
            ensure!(matches!(response.status, 200 | 201), "PUT {path} gives {response:?}");
        }
        self.count += STREAMS_PER_STEP;
        Ok(())
    }

    /// Deletes the oldest stream, and returns its name and length. The previous release has written the first ones.
    pub fn delete_stream(&mut self, cluster: &mut Cluster) -> anyhow::Result<(String, usize)> {
        let (index, name) = (self.deleted_count, format!("samples/{}", self.deleted_count));
        let response = repeat_request(cluster, index, ("DELETE", &format!("/v1/stream/{name}")), &[])?;
        ensure!(matches!(response.status, 204 | 404), "DELETE {name} gives {response:?}");
        self.deleted_count += 1;
        Ok((name, build_content(index).len()))
    }

    pub fn wait_until_uploaded(&self, cluster: &mut Cluster) -> anyhow::Result<()> {
        (0..self.count).try_for_each(|index| {
            let path = format!("/v1/inspect/samples/{index}");
            cluster.wait_until(&format!("samples/{index} is in the bucket"), |cluster| {
                fetch_json::<Value>(&cluster.get_url(0), &path)
                    .is_some_and(|report| report["cold_range"]["end"] == build_content(index).len())
            })
        })
    }

    pub fn check_contents(&self, cluster: &mut Cluster) -> anyhow::Result<()> {
        self.check_contents_from(0, cluster)
    }

    /// Reads the streams of the last [`Self::add_streams`], at each node in turn.
    pub fn check_latest_contents(&self, cluster: &mut Cluster) -> anyhow::Result<()> {
        self.check_contents_from(self.count - STREAMS_PER_STEP, cluster)
    }

    fn check_contents_from(&self, first_index: usize, cluster: &mut Cluster) -> anyhow::Result<()> {
        for index in first_index..self.count {
            let path = format!("/v1/stream/samples/{index}?offset=-1");
            let response = repeat_request(cluster, index, ("GET", &path), &[])?;
            let (status, text) = (response.status, response.get_text());
            let is_intact = status == 200 && response.body == build_content(index);
            ensure!(
                if index < self.deleted_count { status == 404 } else { is_intact },
                "GET {path} gives {status}: {text}"
            );
        }
        Ok(())
    }

    /// Adds streams, waits until they are archived, and reads all streams.
    pub fn check_archived_contents(&mut self, cluster: &mut Cluster) -> anyhow::Result<()> {
        let get_archived_count = |cluster: &Cluster| cluster.sum_metric("tiering_archived_streams_total");
        let expected_count = get_archived_count(cluster).unwrap_or(0) + STREAMS_PER_STEP as u64;
        self.add_streams(cluster)?;
        cluster.wait_until("the idle streams are archived", |cluster| {
            get_archived_count(cluster) >= Some(expected_count)
        })?;
        self.check_contents(cluster)?;
        cluster.wait_until("a read uses the archive", |cluster| {
            cluster.sum_metric("tiering_archive_gets_total") > Some(0)
        })
    }
}
