//! `tailwater cluster claim-bucket`.

use std::time::Instant;

use anyhow::{Context, bail};
use tailwater_server::{ClusterStatus, Ownership};
use ureq::http::StatusCode;

use super::{ClusterClient, POLL_INTERVAL, REQUEST_TIMEOUT, read_body};
use crate::progress::Progress;

impl ClusterClient {
    pub(super) fn claim_bucket(&self) -> anyhow::Result<ClusterStatus> {
        let url = format!("{}/claim-bucket", self.base_url);
        let (start_time, mut progress, mut coordinator) = (Instant::now(), Progress::start(), None);
        while start_time.elapsed() < REQUEST_TIMEOUT {
            let status = self.get_status()?;
            if status.bucket_ownership == Some(Ownership::Owner) {
                return Ok(status);
            }
            // Only the coordinator's memory holds a claim.
            if status.coordinator.is_some() && status.coordinator != coordinator {
                let result = self.agent.post(&url).content_type("application/json").send("{}");
                if !result.as_ref().is_ok_and(|response| response.status() == StatusCode::SERVICE_UNAVAILABLE)
                {
                    read_body(result).with_context(|| format!("POST {url} failed"))?;
                    coordinator = status.coordinator;
                }
            }
            progress.report_state("checking that no other copy of the cluster is running".into());
            std::thread::sleep(POLL_INTERVAL);
        }
        bail!(
            "the bucket was not claimed: another copy of the cluster is running, release 0.1 has uploaded \
             in the last 10 flush intervals, the object store is unreachable, or there is no coordinator"
        )
    }
}
