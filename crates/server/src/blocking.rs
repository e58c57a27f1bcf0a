//! Thread pools for blocking work.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use parking_lot::{Condvar, Mutex};
use tailwater_types::{BlockingExecutor, Priority};

use crate::allocation_cache::enable_allocation_cache;

type Task = Box<dyn FnOnce() + Send>;

/// Niceness of checkpoint work: it yields to requests, but memory is held until it finishes.
const CHECKPOINT_NICENESS: i32 = 5;
/// Niceness of uploads, snapshots, compaction and long scans.
pub(crate) const BACKGROUND_NICENESS: i32 = 10;

/// Wakes one thread for each task. Threads that share a channel's receiver through a mutex need two wake-ups.
#[derive(Default)]
struct TaskQueue {
    tasks: Mutex<PendingTasks>,
    task_added: Condvar,
}

#[derive(Default)]
struct PendingTasks {
    shared: VecDeque<Task>,
    /// For each thread, a function that only it may run.
    by_thread: Vec<Option<fn()>>,
}

impl TaskQueue {
    fn push_task(&self, task: Task) {
        self.tasks.lock().shared.push_back(task);
        self.task_added.notify_one();
    }

    fn wait_for_task(&self, thread_index: usize) -> Task {
        let mut tasks = self.tasks.lock();
        self.task_added.wait_while(&mut tasks, |tasks| {
            tasks.shared.is_empty() && tasks.by_thread[thread_index].is_none()
        });
        match tasks.by_thread[thread_index].take() {
            Some(function) => Box::new(function),
            None => tasks.shared.pop_front().expect("the queue is not empty"),
        }
    }
}

/// One pool for each [`Priority`], whose threads last as long as the process. Callers bound the number of tasks that they queue.
pub(crate) struct ThreadPools {
    row_load: Arc<TaskQueue>,
    foreground: Arc<TaskQueue>,
    checkpoint: Arc<TaskQueue>,
    background: Arc<TaskQueue>,
    compaction: Arc<TaskQueue>,
    cold_read: Arc<TaskQueue>,
    long_scan: Arc<TaskQueue>,
}

impl ThreadPools {
    pub fn start(worker_count: usize) -> io::Result<Self> {
        let read_thread_count = (2 * worker_count).clamp(4, 32);
        Ok(Self {
            row_load: start_pool("row-load", read_thread_count, 0)?,
            foreground: start_pool("read", read_thread_count, 0)?,
            checkpoint: start_pool("checkpoint", 1, CHECKPOINT_NICENESS)?,
            background: start_pool("background", (worker_count / 2).clamp(2, 8), BACKGROUND_NICENESS)?,
            // Decoding frees the budget of cold reads, so it must not yield to the planning of further ones.
            cold_read: start_pool("cold-read", worker_count.div_ceil(2).min(8), 0)?,
            long_scan: start_pool("long-scan", worker_count.div_ceil(2).min(8), BACKGROUND_NICENESS)?,
            compaction: start_pool("compaction", 1, BACKGROUND_NICENESS)?,
        })
    }

    /// Makes each thread run `function` before its next task, instead of the function of an earlier call.
    pub fn run_on_each_thread(&self, function: fn()) {
        let Self { row_load, foreground, checkpoint, background, compaction, cold_read, long_scan } = self;
        for pool in [row_load, foreground, checkpoint, background, compaction, cold_read, long_scan] {
            pool.tasks.lock().by_thread.fill(Some(function));
            pool.task_added.notify_all();
        }
    }
}

impl BlockingExecutor for ThreadPools {
    fn spawn(&self, priority: Priority, task: Task) {
        let pool = match priority {
            Priority::RowLoad => &self.row_load,
            Priority::Foreground => &self.foreground,
            Priority::Checkpoint => &self.checkpoint,
            Priority::Background => &self.background,
            Priority::ColdRead => &self.cold_read,
            Priority::LongScan => &self.long_scan,
            Priority::Compaction => &self.compaction,
        };
        pool.push_task(task);
    }
}

fn start_pool(name: &str, thread_count: usize, niceness: i32) -> io::Result<Arc<TaskQueue>> {
    let queue = Arc::new(TaskQueue::default());
    queue.tasks.lock().by_thread.resize(thread_count, None);
    for index in 0..thread_count {
        let queue = queue.clone();
        std::thread::Builder::new().name(format!("{name}-{index}")).spawn(move || {
            lower_thread_priority(niceness);
            if niceness == CHECKPOINT_NICENESS {
                enable_allocation_cache();
            }
            loop {
                queue.wait_for_task(index)();
            }
        })?;
    }
    Ok(queue)
}

/// Adds `niceness` to the calling thread. Only Linux has a niceness for each thread.
pub(crate) fn lower_thread_priority(niceness: i32) {
    if cfg!(target_os = "linux")
        && let Err(error) = rustix::process::nice(niceness)
    {
        tracing::debug!(%error, niceness, "cannot lower the thread's priority");
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use super::*;

    #[test]
    fn run_a_function_on_each_idle_thread() {
        // With one worker, the pools have 14 threads.
        static BARRIER: Barrier = Barrier::new(14 + 1);
        ThreadPools::start(1).unwrap().run_on_each_thread(|| _ = BARRIER.wait());
        let (sender, receiver) = std::sync::mpsc::channel();
        std::thread::spawn(move || sender.send(BARRIER.wait()));
        receiver.recv_timeout(std::time::Duration::from_secs(60)).expect("a thread has not run the function");
    }
}
