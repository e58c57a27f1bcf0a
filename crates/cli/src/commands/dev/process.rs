//! Child processes with log files.

use std::fs::{self, File};
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use anyhow::Context;
use rustix::process::{Pid, Signal, kill_process};

use super::POLL_INTERVAL;
use super::layout::Member;

/// How long a process has between SIGINT, which skips `http.shutdown_delay`, and SIGKILL.
const STOP_TIMEOUT: Duration = Duration::from_secs(8);
const LOG_TAIL_LINE_COUNT: usize = 10;

/// A started node or object store.
pub(super) struct ChildProcess {
    pub name: String,
    pub log_path: PathBuf,
    child: Child,
    /// Once the child is reaped, its PID may belong to another process.
    is_reaped: bool,
}

impl ChildProcess {
    /// Starts the member's command, and appends its output to the member's log.
    pub fn spawn(member: &Member) -> anyhow::Result<Self> {
        let log_path = member.get_log_path();
        let log = File::options().create(true).append(true).open(&log_path);
        let log = log.with_context(|| format!("cannot open {log_path:?}"))?;
        let mut command = Command::new(&member.command[0]);
        command.args(&member.command[1..]).stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        let child = command.spawn().with_context(|| format!("cannot run {:?}", member.command[0]))?;
        Ok(Self { name: member.name.clone(), log_path, child, is_reaped: false })
    }

    pub fn get_pid(&self) -> u32 {
        self.child.id()
    }

    /// Returns the exit status once, after the process has ended.
    pub fn take_exit_status(&mut self) -> Option<ExitStatus> {
        if self.is_reaped {
            return None;
        }
        let status = self.child.try_wait().ok()??;
        self.is_reaped = true;
        Some(status)
    }

    pub fn read_log_tail(&self) -> String {
        let log = fs::read_to_string(&self.log_path).unwrap_or_default();
        let lines: Vec<_> = log.lines().collect();
        lines[lines.len().saturating_sub(LOG_TAIL_LINE_COUNT)..].join("\n")
    }

    fn send_signal(&self, signal: Signal) {
        if !self.is_reaped {
            // An unreaped child always accepts a signal.
            let _ = kill_process(Pid::from_child(&self.child), signal);
        }
    }
}

/// Stops `processes` in parallel, including paused ones, and waits until they have ended.
pub(super) fn stop_processes(processes: &mut [ChildProcess]) {
    for process in processes.iter() {
        process.send_signal(Signal::INT);
        process.send_signal(Signal::CONT);
    }
    let deadline = Instant::now() + STOP_TIMEOUT;
    for process in processes {
        while !process.is_reaped && process.take_exit_status().is_none() {
            if Instant::now() >= deadline {
                process.send_signal(Signal::KILL);
            }
            std::thread::sleep(POLL_INTERVAL);
        }
    }
}
