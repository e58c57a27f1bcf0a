//! The processes of a cluster's members.

use std::process::{Command, ExitStatus};
use std::time::{Duration, Instant};
use std::{env, io};

use rustix::process::Signal;
use tailwater_process::{ChildProcess, read_log_tail};

use super::POLL_INTERVAL;
use super::layout::Member;

/// How long a process has between SIGINT, which skips `http.shutdown_delay`, and SIGKILL.
const STOP_TIMEOUT: Duration = Duration::from_secs(8);
const LOG_TAIL_LINE_COUNT: usize = 10;

/// A started node or object store.
pub(super) struct MemberProcess {
    pub name: String,
    pub child: ChildProcess,
    is_exit_reported: bool,
}

impl MemberProcess {
    pub fn spawn(member: &Member) -> io::Result<Self> {
        let mut command = Command::new(&member.command[0]);
        // An HTTP proxy cannot reach the local object store.
        let direct_hosts = env::var("NO_PROXY").or_else(|_| env::var("no_proxy")).unwrap_or_default();
        command.env("NO_PROXY", format!("127.0.0.1,{direct_hosts}"));
        let child = ChildProcess::start(command.args(&member.command[1..]), &member.get_log_path())?;
        Ok(Self { name: member.name.clone(), child, is_exit_reported: false })
    }

    /// Returns the exit status once, after the process has ended.
    pub fn take_exit_status(&mut self) -> Option<ExitStatus> {
        self.child.get_exit_status().filter(|_| !std::mem::replace(&mut self.is_exit_reported, true))
    }

    pub fn read_log_tail(&self) -> String {
        read_log_tail(self.child.get_log_path(), LOG_TAIL_LINE_COUNT)
    }
}

/// Stops `processes` in parallel, including paused ones, and waits until they have ended.
pub(super) fn stop_processes(processes: &mut [MemberProcess]) {
    for process in processes.iter_mut() {
        process.child.send_signal(Signal::INT);
        process.child.send_signal(Signal::CONT);
    }
    let deadline = Instant::now() + STOP_TIMEOUT;
    for process in processes {
        while process.child.get_exit_status().is_none() {
            if Instant::now() >= deadline {
                process.child.send_signal(Signal::KILL);
            }
            std::thread::sleep(POLL_INTERVAL);
        }
    }
}
