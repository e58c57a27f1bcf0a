//! A node or object store process that is listed in `cluster.json`.

use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;

use rustix::process::{Pid, Signal, kill_process, test_kill_process};
use serde::Deserialize;
use tailwater_process::ChildProcess;

use crate::wait_until;

/// One entry of `cluster.json`, kept up to date through kills and restarts.
#[derive(Debug, Deserialize)]
pub(crate) struct Process {
    pub url: String,
    /// Absent after the process was killed.
    pub pid: Option<i32>,
    pub data_dir: PathBuf,
    pub command: Vec<String>,
    pub log: PathBuf,
    /// Present if the test restarted the process. Otherwise `tailwater dev` is its parent.
    #[serde(skip)]
    child: Option<ChildProcess>,
}

impl Process {
    /// Describes a process that has not started. Its log is beside `data_dir`.
    pub fn create_stopped(url: String, data_dir: PathBuf, command: Vec<String>) -> Self {
        let log = data_dir.with_extension("log");
        File::create(&log).expect("cannot create the log");
        Self { url, pid: None, data_dir, command, log, child: None }
    }

    pub fn send_signal(&self, signal: Signal) {
        kill_process(self.get_pid(), signal)
            .unwrap_or_else(|error| panic!("cannot signal {}: {error}", self.url));
    }

    /// Sends `signal` and waits until the process has ended.
    pub fn stop(&mut self, signal: Signal) {
        self.send_signal(signal);
        let pid = self.get_pid();
        wait_until("the process has ended", || match &mut self.child {
            Some(child) => child.get_exit_status().is_some(),
            None => test_kill_process(pid).is_err(),
        });
        (self.pid, self.child) = (None, None);
    }

    /// Runs the process's command again, in `process_group`.
    pub fn restart(&mut self, process_group: Pid) {
        assert!(self.pid.is_none(), "{} is still running", self.url);
        let mut command = Command::new(&self.command[0]);
        command.args(&self.command[1..]).process_group(process_group.as_raw_nonzero().get());
        let child = ChildProcess::start(&mut command, &self.log).expect("cannot restart the process");
        (self.pid, self.child) = (Some(child.get_pid() as i32), Some(child));
    }

    /// Panics if a process that the test restarted has ended.
    pub fn assert_running(&mut self) {
        let status = self.child.as_mut().and_then(ChildProcess::get_exit_status);
        assert!(status.is_none(), "{} exited with {status:?}", self.url);
    }

    /// Kills the process if the test restarted it.
    pub fn kill_child(&mut self) {
        self.child = None;
    }

    pub fn read_log(&self) -> String {
        fs::read_to_string(&self.log).unwrap_or_default()
    }

    fn get_pid(&self) -> Pid {
        self.pid.and_then(Pid::from_raw).unwrap_or_else(|| panic!("{} is not running", self.url))
    }
}
