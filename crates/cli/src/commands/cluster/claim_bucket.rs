//! `tailwater cluster claim-bucket`.

use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use serde_json::json;
use tailwater_server::{ClusterStatus, Ownership};
use ureq::http::StatusCode;

use super::{BULK_REQUEST_TIMEOUT, ClusterClient, POLL_INTERVAL, read_body};
use crate::progress::Progress;

/// Covers the ownership probe of the other copy, which a slow store extends.
const CLAIM_TIMEOUT: Duration = Duration::from_secs(60);

fn get_leadership(status: &ClusterStatus) -> Option<(u32, Option<u64>)> {
    Some((status.coordinator?, status.coordinator_term))
}

/// A cluster that was the owner at the time of `earlier` stays so during the claim. A later coordinator may announce
/// the ownership of an incomplete claim.
fn has_claim_succeeded(earlier: &ClusterStatus, status: &ClusterStatus) -> bool {
    status.bucket_ownership == Some(Ownership::Owner)
        && ((get_leadership(earlier) == get_leadership(status)
            && earlier.bucket_ownership.is_some_and(|ownership| ownership != Ownership::Owner))
            || (status.last_claim.is_some() && status.last_claim != earlier.last_claim))
}

impl ClusterClient {
    pub(super) fn claim_bucket(&self, accepts_loss: bool) -> anyhow::Result<ClusterStatus> {
        self.claim_bucket_with_timeout(accepts_loss, CLAIM_TIMEOUT)
    }

    fn claim_bucket_with_timeout(
        &self,
        accepts_loss: bool,
        timeout: Duration,
    ) -> anyhow::Result<ClusterStatus> {
        let url = format!("{}/claim-bucket", self.base_url);
        let (mut start_time, mut progress, mut coordinator) = (Instant::now(), Progress::start(), None);
        let (mut last_result, mut status_at_claim) = (Ok(()), None);
        while start_time.elapsed() < timeout {
            let status = self.get_status()?;
            if status_at_claim.as_ref().is_some_and(|earlier| has_claim_succeeded(earlier, &status)) {
                return Ok(status);
            }
            // Only the coordinator's memory holds a claim, for one term.
            if status.coordinator.is_some() && get_leadership(&status) != coordinator {
                let request =
                    self.agent.post(&url).config().timeout_global(Some(BULK_REQUEST_TIMEOUT)).build();
                let body = json!({ "accept_loss": accepts_loss }).to_string();
                let result = request.content_type("application/json").send(body);
                let is_retryable = result
                    .as_ref()
                    .is_ok_and(|response| response.status() == StatusCode::SERVICE_UNAVAILABLE);
                last_result = read_body(result).map(drop).with_context(|| format!("POST {url} failed"));
                match last_result {
                    Ok(()) => {
                        coordinator = get_leadership(&status);
                        status_at_claim.get_or_insert(status);
                        // The ownership probe starts only now, after any refused attempts and the listing of the objects.
                        start_time = Instant::now();
                    }
                    Err(error) if !is_retryable => return Err(error),
                    Err(_) => {}
                }
            }
            progress.report_state("checking that no other copy of the cluster is running".into());
            std::thread::sleep(POLL_INTERVAL);
        }
        last_result?;
        bail!(
            "the bucket was not claimed: another copy of the cluster is running, release 0.1 has uploaded \
             in the last 10 flush intervals, the object store is unreachable, or there is no coordinator"
        )
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};
    use std::net::TcpListener;
    use std::sync::mpsc;

    use super::*;

    #[test]
    fn wait_for_whole_timeout_after_refused_attempt() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let base_url = format!("http://{}", listener.local_addr().unwrap());
        let (time_sender, acceptance_times) = mpsc::channel();
        std::thread::spawn(move || {
            let status = ClusterStatus { coordinator: Some(1), ..ClusterStatus::default() };
            let (body, mut has_refused) = (serde_json::to_string(&status).unwrap(), false);
            for connection in listener.incoming() {
                let (mut reader, mut head) = (BufReader::new(connection.unwrap()), String::new());
                while reader.read_line(&mut head).unwrap() > 2 {}
                let mut status_code = 200;
                if head.starts_with("POST") {
                    reader.skip_until(b'}').unwrap();
                    if std::mem::replace(&mut has_refused, true) {
                        time_sender.send(Instant::now()).unwrap();
                    } else {
                        std::thread::sleep(Duration::from_secs(1));
                        status_code = 503;
                    }
                }
                write!(reader.get_mut(), "HTTP/1.1 {status_code} \r\nconnection: close\r\n\r\n{body}")
                    .unwrap();
            }
        });
        let agent = ureq::Agent::config_builder().http_status_as_error(false).proxy(None).build().into();
        let timeout = Duration::from_secs(8);
        ClusterClient { agent, base_url }.claim_bucket_with_timeout(false, timeout).unwrap_err();
        let wait_time = acceptance_times.try_recv().unwrap().elapsed();
        assert!(wait_time >= timeout, "the command failed {wait_time:?} after its claim was accepted");
    }

    #[test]
    fn require_new_last_claim_after_reelection_of_coordinator() {
        let build_status = |term, ownership| ClusterStatus {
            coordinator: Some(1),
            coordinator_term: Some(term),
            bucket_ownership: Some(ownership),
            ..ClusterStatus::default()
        };
        let (earlier, mut status) = (build_status(2, Ownership::Waiting), build_status(3, Ownership::Owner));
        assert!(!has_claim_succeeded(&earlier, &status));
        status.last_claim = Some("heartbeat".into());
        assert!(has_claim_succeeded(&earlier, &status));
    }
}
