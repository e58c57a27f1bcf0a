//! `tailwater cluster claim-bucket`.

use std::time::Instant;

use anyhow::{Context, bail};
use tailwater_server::{ClusterStatus, Ownership};

use super::{ClusterClient, POLL_INTERVAL, REQUEST_TIMEOUT, read_body};
use crate::progress::Progress;

impl ClusterClient {
    pub(super) fn claim_bucket(&self) -> anyhow::Result<ClusterStatus> {
        let url = format!("{}/claim-bucket", self.base_url);
        read_body(self.agent.post(&url).content_type("application/json").send("{}"))
            .with_context(|| format!("POST {url} failed"))?;
        let (start_time, mut progress) = (Instant::now(), Progress::start());
        while start_time.elapsed() < REQUEST_TIMEOUT {
            let status = self.get_status()?;
            if status.bucket_ownership == Some(Ownership::Owner) {
                return Ok(status);
            }
            progress.report_state("checking that no other copy of the cluster is running".into());
            std::thread::sleep(POLL_INTERVAL);
        }
        bail!(
            "the bucket was not claimed: another copy of the cluster is running, the object store is \
             unreachable, or the coordinator has changed"
        )
    }
}
