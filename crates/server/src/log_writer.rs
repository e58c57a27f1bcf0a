//! Writes log records to standard error on a thread of its own, so that a stalled reader blocks no other.

use std::io::{self, Write};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::{Condvar, Mutex};

/// Records are dropped while this many bytes wait.
const MAX_QUEUED_BYTES: usize = 1 << 20;
/// Limit on writing the last records of a process.
pub(crate) const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);

struct Queue {
    records: Vec<u8>,
    /// Whether the thread holds records that it has not yet written.
    is_writing: bool,
}

static QUEUE: Mutex<Queue> = Mutex::new(Queue { records: Vec::new(), is_writing: false });
static QUEUE_CHANGED: Condvar = Condvar::new();
static DROPPED_RECORD_COUNT: AtomicU64 = AtomicU64::new(0);

/// Queues the argument of each `write`, which is one record.
pub(crate) struct LogWriter;

impl Write for LogWriter {
    fn write(&mut self, record: &[u8]) -> io::Result<usize> {
        let mut queue = QUEUE.lock();
        if queue.records.len() < MAX_QUEUED_BYTES {
            queue.records.extend_from_slice(record);
            QUEUE_CHANGED.notify_all();
        } else {
            DROPPED_RECORD_COUNT.fetch_add(1, Ordering::Relaxed);
        }
        Ok(record.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub(crate) fn start_log_thread() -> io::Result<()> {
    std::thread::Builder::new().name("log".into()).spawn(write_records).map(drop)
}

fn write_records() {
    loop {
        let mut queue = QUEUE.lock();
        queue.is_writing = false;
        QUEUE_CHANGED.notify_all();
        QUEUE_CHANGED.wait_while(&mut queue, |queue| queue.records.is_empty());
        let records = std::mem::take(&mut queue.records);
        queue.is_writing = true;
        drop(queue);
        // One write for each line keeps it whole in a pipe that other processes share.
        for line in records.split_inclusive(|&byte| byte == b'\n') {
            io::stderr().write_all(line).ok();
        }
    }
}

/// Waits until the queued records are written, but at most for [`FLUSH_TIMEOUT`].
pub(crate) fn flush_log() {
    let is_pending = |queue: &mut Queue| queue.is_writing || !queue.records.is_empty();
    QUEUE_CHANGED.wait_while_for(&mut QUEUE.lock(), is_pending, FLUSH_TIMEOUT);
}

pub(crate) fn get_dropped_record_count() -> u64 {
    DROPPED_RECORD_COUNT.load(Ordering::Relaxed)
}
