//! `tailwater cluster wait`.

use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use tailwater_server::{ClusterStatus, get_report_interval};

use super::ClusterClient;
use crate::progress::Progress;

/// Each poll of a small cluster asks all its nodes.
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// A node waits for silent members before it answers.
const MIN_REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

/// Arguments of `tailwater cluster wait`.
#[derive(clap::Args)]
pub struct WaitArgs {
    /// Exit with an error if the cluster has not settled after this long
    #[arg(long, default_value = "10m", value_parser = tailwater_text::parse_duration)]
    timeout: Duration,
}

impl ClusterClient {
    pub(super) fn wait_until_settled(&self, WaitArgs { timeout }: WaitArgs) -> anyhow::Result<String> {
        let (start_time, mut progress) = (Instant::now(), Progress::start());
        loop {
            let request_time = start_time.elapsed();
            let cause = match self.find_status(timeout.saturating_sub(request_time))? {
                Ok(ClusterStatus { settled: true, nodes, .. }) => {
                    // The nodes' reports can be older than a stop just before this command.
                    let remaining_time = get_report_interval(nodes.len()).saturating_sub(request_time);
                    if remaining_time.is_zero() {
                        return Ok("The cluster has settled.".into());
                    }
                    std::thread::sleep(remaining_time);
                    continue;
                }
                Ok(ClusterStatus { initialized: false, node_id, .. }) => {
                    format!("node {node_id} has no cluster")
                }
                Ok(ClusterStatus { unsettled_cause: Some(cause), .. }) | Err(cause) => cause,
                Ok(_) => {
                    "the node or its coordinator runs release 0.4, which does not report `settled`".into()
                }
            };
            ensure!(
                start_time.elapsed() < timeout,
                "the cluster has not settled within {}: {cause}",
                humantime::format_duration(timeout)
            );
            progress.report_state(cause);
            std::thread::sleep(POLL_INTERVAL);
        }
    }

    /// The inner error is one that a restart of the node can cause.
    fn find_status(&self, remaining_time: Duration) -> anyhow::Result<Result<ClusterStatus, String>> {
        let url = format!("{}/status", self.base_url);
        let timeout = remaining_time.clamp(MIN_REQUEST_TIMEOUT, super::REQUEST_TIMEOUT);
        let result = self.agent.get(&url).config().timeout_global(Some(timeout)).build().call();
        let is_transient = match &result {
            Ok(response) => !response.status().is_client_error(),
            // TLS errors are `InvalidData`.
            Err(ureq::Error::Io(error)) => error.kind() != std::io::ErrorKind::InvalidData,
            Err(error) => matches!(error, ureq::Error::Timeout(_) | ureq::Error::ConnectionFailed),
        };
        match super::read_body(result) {
            Ok(body) => Ok(Ok(super::parse_json(&body, &url, "status")?)),
            Err(error) if is_transient => Ok(Err(format!("GET {url} failed: {error:#}"))),
            Err(error) => bail!("GET {url} failed: {error:#}"),
        }
    }
}
