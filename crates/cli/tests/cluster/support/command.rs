//! Runs commands with a timeout.

use std::fs;
use std::io::{Seek, Write};
use std::process::{Child, Command};

use rustix::process::{Pid, Signal, kill_process};
use tailwater_testkit::wait_until;
use tempfile::NamedTempFile;

use super::PROGRAM;

/// A child process whose output goes to files. Dropping it terminates the process.
pub struct RunningCommand {
    child: Child,
    stdout: NamedTempFile,
    stderr: NamedTempFile,
}

/// The result of a finished command.
pub struct CommandOutput {
    exit_code: Option<i32>,
    stdout: Vec<u8>,
    stderr: String,
}

impl RunningCommand {
    pub fn spawn(command: &mut Command, input: &[u8]) -> Self {
        let mut stdin = tempfile::tempfile().unwrap();
        stdin.write_all(input).and_then(|()| stdin.rewind()).unwrap();
        let (stdout, stderr) = (NamedTempFile::new().unwrap(), NamedTempFile::new().unwrap());
        command.stdin(stdin).stdout(stdout.reopen().unwrap()).stderr(stderr.reopen().unwrap());
        Self { child: command.spawn().unwrap(), stdout, stderr }
    }

    #[track_caller]
    pub fn wait_for_exit(mut self) -> CommandOutput {
        wait_until("the command has exited", || self.child.try_wait().unwrap().is_some());
        CommandOutput {
            exit_code: self.child.wait().unwrap().code(),
            stdout: fs::read(&self.stdout).unwrap(),
            stderr: fs::read_to_string(&self.stderr).unwrap(),
        }
    }
}

impl Drop for RunningCommand {
    fn drop(&mut self) {
        // SIGTERM lets `tailwater dev` and scripts stop their own children.
        if let Ok(None) = self.child.try_wait() {
            let _ = kill_process(Pid::from_child(&self.child), Signal::TERM);
            let _ = self.child.wait();
        }
    }
}

impl CommandOutput {
    pub fn is_success(&self) -> bool {
        self.exit_code == Some(0)
    }

    /// Returns the output of `cluster status`. Expects exit code 0 if it shows all groups available, and otherwise 1.
    #[track_caller]
    pub fn expect_status_text(self) -> String {
        let text = String::from_utf8(self.stdout).unwrap();
        let counts = text
            .split_once(" groups available")
            .and_then(|(summary, _)| summary.rsplit_once(": ")?.1.split_once(" of "));
        let is_available =
            counts.is_some_and(|(available_count, total_count)| available_count == total_count);
        assert_eq!(self.exit_code, Some(i32::from(!is_available)), "{text}{}", self.stderr);
        assert!(counts.is_some(), "the status has no summary: {text}{}", self.stderr);
        text
    }

    /// Returns standard output.
    #[track_caller]
    pub fn expect_success(self) -> Vec<u8> {
        assert_eq!(self.exit_code, Some(0), "{}", self.stderr);
        self.stdout
    }

    /// Expects exit code 1, which excludes a panic, and an error message with each of `expected_texts`.
    #[track_caller]
    pub fn assert_failure(self, expected_texts: &[&str]) {
        assert_eq!(self.exit_code, Some(1), "{}", self.stderr);
        let message = self.stderr.split_once("error: ").map_or("", |(_, message)| message);
        for text in expected_texts {
            assert!(message.contains(text), "expected {text:?} in the error message of:\n{}", self.stderr);
        }
    }
}

#[track_caller]
pub fn run_tailwater(arguments: &[&str], input: &[u8]) -> CommandOutput {
    RunningCommand::spawn(Command::new(PROGRAM).args(arguments), input).wait_for_exit()
}
