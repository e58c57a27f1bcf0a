//! Child processes with log files, for `tailwater dev` and the test tools.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};

use rustix::process::{Pid, Signal, kill_process};

/// A process that is killed when it is dropped.
#[derive(Debug)]
pub struct ChildProcess {
    child: Child,
    log_path: PathBuf,
}

impl ChildProcess {
    /// Runs `command` without input, and appends its output to `log_path`.
    pub fn start(command: &mut Command, log_path: &Path) -> io::Result<Self> {
        let log = File::options().create(true).append(true).open(log_path);
        let log = log.map_err(|error| io::Error::other(format!("cannot open {log_path:?}: {error}")))?;
        let child = command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).spawn();
        let program = command.get_program();
        let child = child.map_err(|error| io::Error::other(format!("cannot run {program:?}: {error}")))?;
        Ok(Self { child, log_path: log_path.into() })
    }

    /// Returns the process ID.
    pub fn get_pid(&self) -> u32 {
        self.child.id()
    }

    /// Returns the path of the log.
    pub fn get_log_path(&self) -> &Path {
        &self.log_path
    }

    /// Returns the exit status if the process has ended.
    pub fn get_exit_status(&mut self) -> Option<ExitStatus> {
        self.child.try_wait().expect("the process is a child")
    }

    /// Blocks until the process has ended.
    pub fn wait_for_exit(&mut self) -> ExitStatus {
        self.child.wait().expect("the process is a child")
    }

    /// Does nothing once the process has ended, because its ID may then belong to another process.
    pub fn send_signal(&mut self, signal: Signal) {
        if self.get_exit_status().is_none() {
            kill_process(Pid::from_child(&self.child), signal).expect("an unreaped child accepts a signal");
        }
    }
}

impl Drop for ChildProcess {
    fn drop(&mut self) {
        self.send_signal(Signal::KILL);
        self.wait_for_exit();
    }
}

/// Returns the last `line_count` lines of a log, or nothing if it cannot be read.
pub fn read_log_tail(log_path: &Path, line_count: usize) -> String {
    let log = fs::read_to_string(log_path).unwrap_or_default();
    let lines: Vec<_> = log.lines().collect();
    lines[lines.len().saturating_sub(line_count)..].join("\n")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn append_both_outputs_of_each_run_to_the_log() {
        let log = tempfile::NamedTempFile::new().unwrap();
        for script in ["echo a; echo b", "echo c >&2"] {
            let mut process =
                ChildProcess::start(Command::new("sh").args(["-c", script]), log.path()).unwrap();
            assert!(process.wait_for_exit().success());
        }
        assert_eq!(read_log_tail(log.path(), 2), "b\nc");
    }
}
