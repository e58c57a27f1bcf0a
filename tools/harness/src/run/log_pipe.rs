//! The reader of a child's standard error, which can stall like a log collector.

use std::fs::File;
use std::io::{self, ErrorKind, PipeWriter, Read, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::Duration;

const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// Fills the pipe, and is not copied to the log.
const FILLER_BYTE: u8 = 0;

/// Copies a pipe to a log file until every writer has closed it.
pub struct LogPipe {
    is_stalled: Arc<AtomicBool>,
    thread: JoinHandle<io::Result<()>>,
}

impl LogPipe {
    pub fn open(log_path: &Path) -> io::Result<(Self, PipeWriter)> {
        let (mut reader, writer) = io::pipe()?;
        let mut log = File::options().create(true).append(true).open(log_path)?;
        let is_stalled = Arc::new(AtomicBool::new(false));
        let is_thread_stalled = is_stalled.clone();
        let thread = thread::spawn(move || {
            let mut buffer = [0; 4096];
            while let byte_count @ 1.. = reader.read(&mut buffer)? {
                while is_thread_stalled.load(Ordering::Relaxed) {
                    thread::sleep(POLL_INTERVAL);
                }
                for text in buffer[..byte_count].split(|&byte| byte == FILLER_BYTE) {
                    log.write_all(text)?;
                }
            }
            Ok(())
        });
        Ok((Self { is_stalled, thread }, writer))
    }

    /// Stops reading, and fills the pipe so that the next write of process `pid` blocks.
    pub fn stall_reader(&self, pid: u32) -> io::Result<()> {
        self.is_stalled.store(true, Ordering::Relaxed);
        // A new open file description, because the process's own must stay blocking.
        let mut pipe =
            File::options().write(true).custom_flags(libc::O_NONBLOCK).open(format!("/proc/{pid}/fd/2"))?;
        // The thread completes one more read, which frees a part of the pipe.
        for _ in 0..2 {
            let error = loop {
                if let Err(error) = pipe.write(&[FILLER_BYTE]) {
                    break error;
                }
            };
            if error.kind() != ErrorKind::WouldBlock {
                return Err(error);
            }
            thread::sleep(POLL_INTERVAL);
        }
        Ok(())
    }

    pub fn resume_reader(&self) {
        self.is_stalled.store(false, Ordering::Relaxed);
    }

    /// Waits until the log has all output of a process that has ended.
    pub fn wait_for_end(&self) {
        self.resume_reader();
        while !self.thread.is_finished() {
            thread::sleep(POLL_INTERVAL);
        }
    }
}
