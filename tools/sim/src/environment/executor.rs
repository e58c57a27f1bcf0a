//! Runs a node's blocking tasks. Each waits for the disk's latency and then runs atomically.

use std::rc::Rc;
use std::sync::Arc;

use futures::StreamExt;
use futures::channel::mpsc::{UnboundedSender, unbounded};
use tailwater_types::{BlockingExecutor, Priority};

use crate::machine::Machine;
use crate::process::Process;
use crate::random::{draw_range, sleep_up_to};

type Task = Box<dyn FnOnce() + Send>;

/// The least numbers of threads that the server starts.
const FOREGROUND_THREAD_COUNT: usize = 4;
const BACKGROUND_THREAD_COUNT: usize = 3;

struct SimulatedExecutor {
    row_load: UnboundedSender<Task>,
    foreground: UnboundedSender<Task>,
    checkpoint: UnboundedSender<Task>,
    background: UnboundedSender<Task>,
}

pub(crate) fn start_executor(machine: &Rc<Machine>, process: &Rc<Process>) -> Arc<dyn BlockingExecutor> {
    let start_pool = |priority: Priority, thread_count: usize| {
        let (sender, receiver) = unbounded::<Task>();
        let (machine, pool_process) = (machine.clone(), process.clone());
        process.spawn(async move {
            let run_task = async |task: Task| {
                if matches!(priority, Priority::RowLoad | Priority::Foreground)
                    && !machine.max_read_delay.get().is_zero()
                {
                    sleep_up_to(machine.max_read_delay.get()).await;
                }
                machine.wait_for_disk().await;
                if pool_process.crash_priority.get() == Some(priority) {
                    pool_process.crash_priority.set(None);
                    pool_process.drive.set_crash_point(draw_range(0..8));
                }
                task();
            };
            receiver.for_each_concurrent(thread_count, run_task).await;
        });
        sender
    };
    Arc::new(SimulatedExecutor {
        row_load: start_pool(Priority::RowLoad, FOREGROUND_THREAD_COUNT),
        foreground: start_pool(Priority::Foreground, FOREGROUND_THREAD_COUNT),
        checkpoint: start_pool(Priority::Checkpoint, 1),
        background: start_pool(Priority::Background, BACKGROUND_THREAD_COUNT),
    })
}

impl BlockingExecutor for SimulatedExecutor {
    fn spawn(&self, priority: Priority, task: Task) {
        let pool = match priority {
            Priority::RowLoad => &self.row_load,
            Priority::Foreground => &self.foreground,
            Priority::Checkpoint => &self.checkpoint,
            _ => &self.background,
        };
        pool.unbounded_send(task).ok();
    }
}
