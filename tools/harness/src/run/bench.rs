//! Runs `tailwater bench` beside the recorder, for load at a scale that a history cannot hold.

use std::path::PathBuf;
use std::process::Command;

use anyhow::ensure;
use serde_json::Value;

use super::cluster::Cluster;
use super::process::Process;

pub struct Bench {
    process: Process,
    report_path: PathBuf,
}

impl Bench {
    /// `arguments` are separated by spaces.
    pub fn start(cluster: &Cluster, urls: &[String], arguments: &str) -> anyhow::Result<Self> {
        let report_path = cluster.config.directory.join("bench.json");
        let mut command = Command::new(&cluster.config.program);
        command.args(["bench", "--endpoint", &urls.join(","), "--read-back", "--json"]).arg(&report_path);
        command.args(["--retry-policy", "backoff"]);
        let process = Process::start(command.args(arguments.split(' ')), &report_path.with_extension("log"))?;
        Ok(Self { process, report_path })
    }

    pub fn is_running(&mut self) -> bool {
        self.process.get_exit_status().is_none()
    }

    /// Returns the report. Fails if a byte was wrong or missing, or a write was never acknowledged.
    pub fn wait_for_report(mut self) -> anyhow::Result<Value> {
        let status = self.process.wait_for_exit();
        ensure!(status.success(), "tailwater bench ended with {status}:\n{}", self.process.read_log_tail());
        Ok(serde_json::from_slice(&std::fs::read(&self.report_path)?)?)
    }
}

pub fn summarize_report(report: &Value) -> String {
    let main = &report["main"];
    format!(
        "bench: {} appends, acknowledgement p99 {} ms, longest write pause {} ms, errors {}",
        main["acknowledged_appends"],
        main["acknowledgement"]["p99_ms"],
        main["longest_write_pause_ms"],
        report["errors"],
    )
}
