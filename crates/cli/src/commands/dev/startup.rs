//! Starts the processes, creates the cluster if there is none, and waits until it serves requests.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, bail, ensure};
use serde_json::{Value, json};
use tailwater_client::Credentials;
use ureq::Agent;
use ureq::http::StatusCode;

use super::layout::{Layout, Member};
use super::process::MemberProcess;
use super::{POLL_INTERVAL, Processes};
use crate::credentials::build_agent;
use crate::progress::Progress;

const STEP_TIMEOUT: Duration = Duration::from_secs(300);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

/// The state of a starting cluster.
pub(super) struct Startup<'a> {
    layout: &'a Layout,
    processes: &'a mut Processes,
    is_stopping: &'a AtomicBool,
    progress: Progress,
}

impl<'a> Startup<'a> {
    pub fn new(layout: &'a Layout, processes: &'a mut Processes, is_stopping: &'a AtomicBool) -> Self {
        Self { layout, processes, is_stopping, progress: Progress::start() }
    }

    /// Returns once every node is ready and sees a leader for every group.
    pub fn start_cluster(mut self, credentials: &Credentials) -> anyhow::Result<()> {
        let layout = self.layout;
        let agent = build_agent(credentials, REQUEST_TIMEOUT)?;
        self.processes.object_store = Some(MemberProcess::spawn(&layout.object_store)?);
        for node in &layout.nodes {
            self.processes.nodes.push(MemberProcess::spawn(node)?);
        }
        self.retry_until_ok(|| fetch_text(&agent, &layout.object_store, "/_stats"))?;
        let mut is_initialized = false;
        for node in &layout.nodes {
            is_initialized |= self.retry_until_ok(|| fetch_status(&agent, node))?["initialized"] == true;
        }
        if !is_initialized {
            let (status, body) = self.retry_until_ok(|| send_init_request(&agent, layout))?;
            ensure!(
                status.is_success() || status == StatusCode::CONFLICT,
                "cannot create the cluster: {body}"
            );
        }
        for node in &layout.nodes {
            self.retry_until_ok(|| check_ready(&agent, node))?;
        }
        Ok(())
    }

    /// Repeats `attempt` until it succeeds, a process exits, a signal arrives or the step times out.
    fn retry_until_ok<T>(&mut self, attempt: impl Fn() -> anyhow::Result<T>) -> anyhow::Result<T> {
        let deadline = Instant::now() + STEP_TIMEOUT;
        loop {
            ensure!(!self.is_stopping.load(Ordering::Relaxed), "interrupted");
            for process in self.processes.iter_mut() {
                if let Some(status) = process.take_exit_status() {
                    bail!("{} exited during startup ({status}):\n{}", process.name, process.read_log_tail());
                }
            }
            let result = attempt();
            if result.is_ok() || Instant::now() >= deadline {
                let directory = &self.layout.directory;
                return result
                    .with_context(|| format!("not ready after {STEP_TIMEOUT:?}; logs are in {directory:?}"));
            }
            if let Err(error) = result {
                self.progress.report_state(format!("waiting: {}", error.to_string().trim_end()));
            }
            std::thread::sleep(POLL_INTERVAL);
        }
    }
}

fn fetch_text(agent: &Agent, member: &Member, path: &str) -> anyhow::Result<String> {
    let url = member.get_url() + path;
    let mut response = agent.get(&url).call().map_err(|error| anyhow!("GET {url}: {error}"))?;
    let body = response.body_mut().read_to_string()?;
    ensure!(response.status().is_success(), "GET {url}: {}: {body}", response.status());
    Ok(body)
}

fn fetch_status(agent: &Agent, node: &Member) -> anyhow::Result<Value> {
    Ok(serde_json::from_str(&fetch_text(agent, node, "/v1/cluster/status")?)?)
}

/// Returns an error only if the request should be retried.
fn send_init_request(agent: &Agent, layout: &Layout) -> anyhow::Result<(StatusCode, String)> {
    let request = agent.post(layout.nodes[0].get_url() + "/v1/cluster/init").content_type("application/json");
    let body = json!({
        "groups": layout.group_count,
        "partition_delimiter": layout.partition_delimiter,
        "replicas": layout.replica_count,
    });
    let mut response = request.send(body.to_string())?;
    let body = response.body_mut().read_to_string()?;
    ensure!(!response.status().is_server_error(), "cannot create the cluster: {body}");
    Ok((response.status(), body))
}

fn check_ready(agent: &Agent, node: &Member) -> anyhow::Result<()> {
    let status = fetch_status(agent, node)?;
    // A drained or removed node never becomes ready.
    let is_active = |member: &Value| member["id"] == node.id && member["state"] == "active";
    if status["initialized"] != true
        || status["nodes"].as_array().is_some_and(|nodes| nodes.iter().any(is_active))
    {
        fetch_text(agent, node, "/readyz")?;
    }
    let (available, total) = (&status["groups_available"], &status["groups_total"]);
    ensure!(
        total.as_u64() > Some(0) && available == total,
        "{} sees {available} of {total} groups",
        node.name
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};
    use std::net::TcpListener;

    use super::*;

    /// Runs [`check_ready`] against a server that answers one request with a status of `available_count` groups.
    fn check_status(available_count: u32) -> anyhow::Result<()> {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let node = Member {
            id: 1,
            name: "node-1".into(),
            http_address: listener.local_addr().unwrap(),
            has_tls: false,
            data_directory: Default::default(),
            command: Vec::new(),
        };
        std::thread::spawn(move || {
            let (mut connection, _) = listener.accept().unwrap();
            BufReader::new(&connection).lines().find(|line| line.as_ref().unwrap().is_empty());
            let body =
                json!({ "initialized": true, "groups_total": 3072, "groups_available": available_count });
            let body = body.to_string();
            write!(connection, "HTTP/1.1 200 OK\r\ncontent-length: {}\r\n\r\n{body}", body.len()).unwrap();
        });
        check_ready(&Agent::config_builder().proxy(None).build().into(), &node)
    }

    #[test]
    fn require_leader_in_every_group() {
        assert_eq!(check_status(3071).unwrap_err().to_string(), "node-1 sees 3071 of 3072 groups");
        check_status(3072).unwrap();
    }
}
