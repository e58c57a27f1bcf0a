//! Thread pools for blocking work.

use std::io;
use std::sync::{Arc, mpsc};

use parking_lot::Mutex;
use tailwater_types::{BlockingExecutor, Priority};

type Task = Box<dyn FnOnce() + Send>;

/// Niceness of checkpoint work: it yields to requests, but memory is held until it finishes.
const CHECKPOINT_NICENESS: i32 = 5;
/// Niceness of uploads, snapshots and compaction.
pub(crate) const BACKGROUND_NICENESS: i32 = 10;

/// One pool for each [`Priority`]. Callers bound the number of tasks that they queue.
pub(crate) struct ThreadPools {
    foreground: mpsc::Sender<Task>,
    checkpoint: mpsc::Sender<Task>,
    background: mpsc::Sender<Task>,
    compaction: mpsc::Sender<Task>,
    cold_read: mpsc::Sender<Task>,
}

impl ThreadPools {
    pub fn start(worker_count: usize) -> io::Result<Self> {
        Ok(Self {
            foreground: start_pool("read", (2 * worker_count).clamp(4, 32), 0)?,
            checkpoint: start_pool("checkpoint", 1, CHECKPOINT_NICENESS)?,
            background: start_pool("background", (worker_count / 2).clamp(2, 8), BACKGROUND_NICENESS)?,
            cold_read: start_pool("cold-read", worker_count.div_ceil(2).min(8), BACKGROUND_NICENESS)?,
            compaction: start_pool("compaction", 1, BACKGROUND_NICENESS)?,
        })
    }
}

impl BlockingExecutor for ThreadPools {
    fn spawn(&self, priority: Priority, task: Task) {
        let pool = match priority {
            Priority::Foreground => &self.foreground,
            Priority::Checkpoint => &self.checkpoint,
            Priority::Background => &self.background,
            Priority::ColdRead => &self.cold_read,
            Priority::Compaction => &self.compaction,
        };
        pool.send(task).expect("pool threads run until the pool is dropped");
    }
}

fn start_pool(name: &str, thread_count: usize, niceness: i32) -> io::Result<mpsc::Sender<Task>> {
    let (sender, receiver) = mpsc::channel::<Task>();
    let receiver = Arc::new(Mutex::new(receiver));
    for index in 0..thread_count {
        let receiver = receiver.clone();
        std::thread::Builder::new().name(format!("{name}-{index}")).spawn(move || {
            lower_thread_priority(niceness);
            let receive_task = || receiver.lock().recv();
            while let Ok(task) = receive_task() {
                task();
            }
        })?;
    }
    Ok(sender)
}

/// Adds `niceness` to the calling thread. Only Linux has a niceness for each thread.
pub(crate) fn lower_thread_priority(niceness: i32) {
    if cfg!(target_os = "linux")
        && let Err(error) = rustix::process::nice(niceness)
    {
        tracing::debug!(%error, niceness, "cannot lower the thread's priority");
    }
}
