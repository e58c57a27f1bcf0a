//! A child process whose resource use can be read, and whose threads can be stopped.

use std::fs;
use std::io;
use std::ops::{Deref, DerefMut};
use std::os::fd::AsRawFd;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;
use std::ptr::null_mut;
use std::time::Duration;

use rustix::process::{Pid, Resource, Rlimit, Signal, getrlimit, prlimit, set_parent_process_death_signal};
use tailwater_process::{ChildProcess, read_log_tail};

use super::log_pipe::LogPipe;

const LOG_TAIL_LINE_COUNT: usize = 8;

/// Killed when it is dropped, and when the thread that started it ends.
pub struct Process {
    child: ChildProcess,
    log_pipe: LogPipe,
    stopped_threads: Vec<libc::pid_t>,
    /// The limit on open files before [`Self::limit_descriptors`].
    original_descriptor_limit: Option<Rlimit>,
}

impl Process {
    /// Appends the process's output to `log_path`.
    pub fn start(command: &mut Command, log_path: &Path) -> anyhow::Result<Self> {
        let (log_pipe, writer) = LogPipe::open(log_path)?;
        let descriptor = writer.as_raw_fd();
        // SAFETY: the closure only makes system calls, and `writer` stays open until the process has started.
        unsafe {
            command.pre_exec(move || {
                if libc::dup2(descriptor, libc::STDERR_FILENO) < 0 {
                    return Err(io::Error::last_os_error());
                }
                Ok(set_parent_process_death_signal(Some(Signal::KILL))?)
            })
        };
        let child = ChildProcess::start(command, log_path)?;
        Ok(Self { child, log_pipe, stopped_threads: Vec::new(), original_descriptor_limit: None })
    }

    /// Returns a field of `/proc/PID/status` in bytes, such as `VmRSS`, or zero if the process has ended.
    pub fn get_memory_bytes(&self, field: &str) -> u64 {
        let status = fs::read_to_string(format!("/proc/{}/status", self.get_pid())).unwrap_or_default();
        let line = status.lines().find(|line| line.starts_with(field));
        line.and_then(|line| line.split_whitespace().nth(1)?.parse::<u64>().ok()).unwrap_or(0) << 10
    }

    /// Returns the user and system time of all threads.
    pub fn get_cpu_time(&self) -> Duration {
        let stat = fs::read_to_string(format!("/proc/{}/stat", self.get_pid())).unwrap_or_default();
        let fields = stat.rsplit(") ").next().unwrap_or_default().split(' ');
        let tick_count: u64 = fields.skip(11).take(2).filter_map(|field| field.parse::<u64>().ok()).sum();
        Duration::from_secs(tick_count) / rustix::param::clock_ticks_per_second() as u32
    }

    pub fn read_log_tail(&mut self) -> String {
        if self.get_exit_status().is_some() {
            self.log_pipe.wait_for_end();
        }
        read_log_tail(self.get_log_path(), LOG_TAIL_LINE_COUNT)
    }

    /// Returns how long each worker thread has been runnable without a CPU, as the kernel reports it.
    pub fn list_worker_wait_times(&self) -> Vec<Duration> {
        let read_wait_time = |task: fs::DirEntry| {
            let read_file = |name| fs::read_to_string(task.path().join(name)).ok();
            read_file("comm").filter(|name| name.starts_with("worker"))?;
            read_file("schedstat")?.split(' ').nth(1)?.parse().ok().map(Duration::from_nanos)
        };
        let tasks = fs::read_dir(format!("/proc/{}/task", self.get_pid())).into_iter().flatten();
        tasks.flatten().filter_map(read_wait_time).collect()
    }

    /// Stops the threads whose name starts with `prefix`, as a hung system call would. Returns their count.
    pub fn stop_threads(&mut self, prefix: &str) -> io::Result<usize> {
        let earlier_count = self.stopped_threads.len();
        for task in fs::read_dir(format!("/proc/{}/task", self.get_pid()))?.flatten() {
            let is_match =
                fs::read_to_string(task.path().join("comm")).is_ok_and(|name| name.starts_with(prefix));
            let Some(thread) = task.file_name().to_str().and_then(|name| name.parse().ok()) else { continue };
            if is_match && !self.stopped_threads.contains(&thread) {
                trace_thread(libc::PTRACE_SEIZE, thread)?;
                self.stopped_threads.push(thread);
                trace_thread(libc::PTRACE_INTERRUPT, thread)?;
                wait_for_thread(thread);
            }
        }
        Ok(self.stopped_threads.len() - earlier_count)
    }

    /// Lowers the limit on open files to `percent` of those that are open.
    pub fn limit_descriptors(&mut self, percent: u64) -> io::Result<()> {
        let open_count = fs::read_dir(format!("/proc/{}/fd", self.get_pid()))?.count() as u64;
        let limit = Rlimit { current: Some(open_count * percent / 100), ..getrlimit(Resource::Nofile) };
        let original_limit = self.set_descriptor_limit(limit)?;
        self.original_descriptor_limit.get_or_insert(original_limit);
        Ok(())
    }

    /// Returns the previous limit.
    fn set_descriptor_limit(&self, limit: Rlimit) -> io::Result<Rlimit> {
        let pid = Pid::from_raw(self.get_pid() as i32).expect("a child's ID is positive");
        Ok(prlimit(Some(pid), Resource::Nofile, limit)?)
    }

    /// Blocks the process's next write to its standard error.
    pub fn stall_log_reader(&self) -> io::Result<()> {
        self.log_pipe.stall_reader(self.get_pid())
    }

    /// Undoes [`Self::stop_threads`], [`Self::limit_descriptors`], [`Self::stall_log_reader`] and SIGSTOP.
    pub fn resume_threads(&mut self) {
        if let Some(limit) =
            self.original_descriptor_limit.take().filter(|_| self.get_exit_status().is_none())
        {
            self.set_descriptor_limit(limit).expect("an unreaped child accepts its original limit");
        }
        self.log_pipe.resume_reader();
        self.release_threads();
        self.send_signal(Signal::CONT);
    }

    fn release_threads(&mut self) {
        for thread in self.stopped_threads.drain(..) {
            // Fails if the thread was killed. Its tracer must then reap it, or the process never ends.
            if trace_thread(libc::PTRACE_DETACH, thread).is_err() {
                wait_for_thread(thread);
            }
        }
    }
}

impl Deref for Process {
    type Target = ChildProcess;

    fn deref(&self) -> &ChildProcess {
        &self.child
    }
}

impl DerefMut for Process {
    fn deref_mut(&mut self) -> &mut ChildProcess {
        &mut self.child
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.send_signal(Signal::KILL);
        self.log_pipe.resume_reader();
        self.release_threads();
    }
}

fn trace_thread(request: libc::c_uint, thread: libc::pid_t) -> io::Result<()> {
    // SAFETY: SEIZE, INTERRUPT and DETACH with null arguments access no memory.
    let result =
        unsafe { libc::ptrace(request, thread, null_mut::<libc::c_void>(), null_mut::<libc::c_void>()) };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

fn wait_for_thread(thread: libc::pid_t) {
    // SAFETY: the status pointer may be null.
    unsafe { libc::waitpid(thread, null_mut(), libc::__WALL) };
}
