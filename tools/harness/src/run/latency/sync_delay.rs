//! Delays the `fsync` and `fdatasync` calls of unmodified child processes, with `seccomp_unotify(2)`.

use std::io;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use libc::{BPF_ABS, BPF_JEQ, BPF_JMP, BPF_K, BPF_LD, BPF_RET, BPF_W};
use parking_lot::Mutex;
use tokio::runtime::Handle;

pub struct SyncDelay {
    listener: OwnedFd,
    default_delay: Duration,
    /// Process IDs with another delay.
    process_delays: Mutex<Vec<(u32, Duration)>>,
}

impl SyncDelay {
    /// Applies irrevocably to the calling thread, and to the threads and processes that it starts afterwards.
    pub fn install(default_delay: Duration, runtime: Handle) -> io::Result<Arc<Self>> {
        let sync_delay =
            Arc::new(Self { listener: install_filter()?, default_delay, process_delays: Mutex::default() });
        let supervisor = sync_delay.clone();
        std::thread::spawn(move || supervisor.delay_calls(&runtime));
        Ok(sync_delay)
    }

    pub fn set_process_delays(&self, process_delays: Vec<(u32, Duration)>) {
        *self.process_delays.lock() = process_delays;
    }

    fn delay_calls(self: Arc<Self>, runtime: &Handle) {
        loop {
            // Fails if the caller was interrupted or killed in the meantime.
            let Some(call) = self.receive_call() else { continue };
            let supervisor = self.clone();
            runtime.spawn_blocking(move || {
                std::thread::sleep(supervisor.get_delay(call.pid));
                supervisor.continue_call(call.id);
            });
        }
    }

    fn get_delay(&self, thread_id: u32) -> Duration {
        let has_thread = |pid| Path::new(&format!("/proc/{pid}/task/{thread_id}")).exists();
        let process_delays = self.process_delays.lock();
        process_delays
            .iter()
            .find(|&&(pid, _)| has_thread(pid))
            .map_or(self.default_delay, |&(_, delay)| delay)
    }

    fn receive_call(&self) -> Option<libc::seccomp_notif> {
        // SAFETY: `seccomp_notif` has only integers, and it is the type that the request writes.
        unsafe {
            let mut call: libc::seccomp_notif = std::mem::zeroed();
            (libc::ioctl(self.listener.as_raw_fd(), libc::SECCOMP_IOCTL_NOTIF_RECV, &raw mut call) == 0)
                .then_some(call)
        }
    }

    fn continue_call(&self, id: u64) {
        let flags = libc::SECCOMP_USER_NOTIF_FLAG_CONTINUE as u32;
        let mut response = libc::seccomp_notif_resp { id, val: 0, error: 0, flags };
        // SAFETY: the request reads a `seccomp_notif_resp`. It fails harmlessly if the call has ended.
        unsafe { libc::ioctl(self.listener.as_raw_fd(), libc::SECCOMP_IOCTL_NOTIF_SEND, &raw mut response) };
    }
}

fn install_filter() -> io::Result<OwnedFd> {
    let build_instruction = |code: u32, operand, skip_count| libc::sock_filter {
        code: code as u16,
        jt: skip_count,
        jf: 0,
        k: operand,
    };
    let mut instructions = [
        // Loads the number of the system call.
        build_instruction(BPF_LD | BPF_W | BPF_ABS, 0, 0),
        build_instruction(BPF_JMP | BPF_JEQ | BPF_K, libc::SYS_fsync as u32, 2),
        build_instruction(BPF_JMP | BPF_JEQ | BPF_K, libc::SYS_fdatasync as u32, 1),
        build_instruction(BPF_RET | BPF_K, libc::SECCOMP_RET_ALLOW, 0),
        build_instruction(BPF_RET | BPF_K, libc::SECCOMP_RET_USER_NOTIF, 0),
    ];
    let program = libc::sock_fprog { len: instructions.len() as u16, filter: instructions.as_mut_ptr() };
    let (operation, flags) = (libc::SECCOMP_SET_MODE_FILTER, libc::SECCOMP_FILTER_FLAG_NEW_LISTENER);
    // SAFETY: `program` and `instructions` outlive the call, and the result is a new descriptor.
    unsafe {
        libc::prctl(libc::PR_SET_NO_NEW_PRIVS, 1_usize, 0_usize, 0_usize, 0_usize);
        match libc::syscall(libc::SYS_seccomp, operation, flags, &raw const program) {
            -1 => Err(io::Error::last_os_error()),
            descriptor => Ok(OwnedFd::from_raw_fd(descriptor as i32)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delay_sync_of_selected_process() {
        let (runtime, delay) = (tokio::runtime::Runtime::new().unwrap(), Duration::from_millis(200));
        let handle = runtime.handle().clone();
        let time_sync = move || {
            let sync_delay = SyncDelay::install(Duration::ZERO, handle).unwrap();
            sync_delay.set_process_delays(vec![(std::process::id(), delay)]);
            let (file, start_time) = (tempfile::tempfile().unwrap(), std::time::Instant::now());
            file.sync_data().unwrap();
            start_time.elapsed()
        };
        assert!(std::thread::spawn(time_sync).join().unwrap() >= delay);
    }
}
