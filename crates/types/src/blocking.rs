//! Runs disk and CPU work off the worker threads.

use futures::channel::oneshot;

/// Selects the threads that run a blocking task.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Priority {
    /// Row loads. Appends wait for them, so they share their threads with no other work.
    RowLoad,
    /// A client is waiting: reads from the local disk, and queries.
    Foreground,
    /// Checkpoints. They have their own thread, so that other background work cannot delay them.
    Checkpoint,
    /// Uploads and snapshots.
    Background,
    /// Row-store compaction. It has its own thread, because one step can take many seconds.
    Compaction,
    /// Decoding of fetched objects. It has few threads, which bounds its share of the CPUs.
    ColdRead,
    /// Listings that sort many streams. Like [`Self::ColdRead`], it has few threads.
    LongScan,
}

/// A thread pool in production; a seeded scheduler in simulation.
pub trait BlockingExecutor: Send + Sync {
    /// Queues `task`. A node that is shutting down may drop it.
    fn spawn(&self, priority: Priority, task: Box<dyn FnOnce() + Send>);
}

impl dyn BlockingExecutor {
    /// Runs `task` and returns its result. Never completes if the executor drops the task.
    pub async fn run<T: Send + 'static>(
        &self,
        priority: Priority,
        task: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        self.run_with_sender(priority, move |sender| drop(sender.send(task()))).await
    }

    /// Like [`Self::run`], but skips `task` if the future is dropped before a thread starts it.
    pub async fn run_unless_dropped<T: Send + 'static>(
        &self,
        priority: Priority,
        task: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let run_task = move |sender: oneshot::Sender<T>| {
            if !sender.is_canceled() {
                drop(sender.send(task()));
            }
        };
        self.run_with_sender(priority, run_task).await
    }

    async fn run_with_sender<T: Send + 'static>(
        &self,
        priority: Priority,
        task: impl FnOnce(oneshot::Sender<T>) + Send + 'static,
    ) -> T {
        let (sender, receiver) = oneshot::channel();
        self.spawn(priority, Box::new(move || task(sender)));
        match receiver.await {
            Ok(result) => result,
            Err(oneshot::Canceled) => std::future::pending().await,
        }
    }
}

/// Runs each task at once on the calling thread, for tests.
#[derive(Debug, Clone, Copy, Default)]
pub struct InlineExecutor;

impl BlockingExecutor for InlineExecutor {
    fn spawn(&self, _priority: Priority, task: Box<dyn FnOnce() + Send>) {
        task();
    }
}
