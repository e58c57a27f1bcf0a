//! Connects the workers to the node's write-ahead log.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tailwater_replication::{WalSink, encode_empty_batch};
use tailwater_storage::{WalPosition, WalQueue, WalWriter};
use tailwater_types::{LatencyHistogram, RunId};
use tokio::time::Instant;

use crate::mailbox::Event;
use crate::{Mailboxes, NodeError};

/// In a long cycle, a batch for which no peer waits shares the next sync, for at most the cycle divided by this. A
/// leader's own sync has a round trip of slack, and would otherwise delay the one that a peer does wait for.
const DEFERRAL_CYCLE_DIVISOR: u32 = 3;

type FinalWrite = Box<dyn FnOnce(&mut WalWriter) + Send>;

/// The WAL's queue and progress.
pub(crate) struct SharedWal {
    pub queue: WalQueue,
    /// No batch above this existed when the workers started.
    pub recovered_sequence: u64,
    /// The run that wrote that batch.
    recovered_run_id: RunId,
    pub synced_sequence: AtomicU64,
    pub sync_count: AtomicU64,
    pub sync_durations: LatencyHistogram,
    /// The log entries that have arrived from leaders.
    pub received_entry_count: AtomicU64,
    /// For each worker, whether it may have an unsynced batch. A sync wakes only those workers.
    waiting_workers: Vec<AtomicBool>,
    final_write: Mutex<Option<FinalWrite>>,
}

impl SharedWal {
    /// Everything in `queue` must be synced.
    pub fn new(queue: WalQueue, recovered_run_id: RunId, worker_count: usize) -> Arc<Self> {
        let recovered_sequence = queue.get_next_sequence() - 1;
        Arc::new(Self {
            recovered_sequence,
            recovered_run_id,
            synced_sequence: AtomicU64::new(recovered_sequence),
            sync_count: AtomicU64::new(0),
            received_entry_count: AtomicU64::new(0),
            sync_durations: LatencyHistogram::default(),
            waiting_workers: (0..worker_count).map(|_| AtomicBool::new(false)).collect(),
            final_write: Mutex::new(None),
            queue,
        })
    }

    /// Returns the last durable batch. The directory has no record of `run_id` until that run has written one.
    pub fn get_synced_position(&self, run_id: RunId) -> WalPosition {
        let sequence = self.synced_sequence.load(Ordering::Acquire);
        let run_id = if sequence > self.recovered_sequence { run_id } else { self.recovered_run_id };
        WalPosition { sequence, run_id }
    }

    /// Makes the committer run `final_write`. No batch is written or reported as synced after that.
    pub fn close_writer(&self, final_write: impl FnOnce(&mut WalWriter) + Send + 'static) {
        *self.final_write.lock() = Some(Box::new(final_write));
        self.queue.submit(&encode_empty_batch());
    }
}

/// Lets a worker's thread see the load on the WAL, and start its deferred syncs.
pub struct WalProgress {
    shared: Arc<SharedWal>,
}

impl WalProgress {
    /// Returns how many log entries all workers have received from leaders.
    pub fn get_received_entry_count(&self) -> u64 {
        self.shared.received_entry_count.load(Ordering::Relaxed)
    }

    /// The thread must call this after each turn, and keep calling it while it returns `true`. Batches are deferred
    /// only after [`Mailboxes::set_cycle_length`].
    pub fn start_overdue_sync(&self, now: std::time::Instant) -> bool {
        self.shared.queue.start_overdue_sync(now)
    }
}

/// Who waits for the batches of a turn.
#[derive(Clone, Copy)]
pub(crate) enum SyncDemand {
    /// A peer, whose request was queued at this time.
    Peer(Instant),
    /// Only this node, which runs cycles of this length, or zero.
    Local(Duration),
}

/// One worker's access to the WAL.
pub(crate) struct WorkerWal {
    shared: Arc<SharedWal>,
    worker: usize,
    last_sequence: u64,
    /// That of the current turn.
    pub demand: SyncDemand,
    /// The unsynced batches with [`SyncDemand::Peer`]: their sequence numbers and that time.
    peer_batches: VecDeque<(u64, Instant)>,
}

impl WorkerWal {
    pub fn new(shared: Arc<SharedWal>, worker: usize) -> Self {
        let demand = SyncDemand::Local(Duration::ZERO);
        Self { shared, worker, last_sequence: 0, demand, peer_batches: VecDeque::new() }
    }

    pub fn get_progress(&self) -> WalProgress {
        WalProgress { shared: self.shared.clone() }
    }

    /// Returns when the oldest request of a peer was queued whose answer waits for a sync.
    pub fn get_oldest_request_time(&self) -> Option<Instant> {
        self.peer_batches.front().map(|&(_, time)| time)
    }

    pub fn handle_synced(&mut self, sequence: u64) {
        while self.peer_batches.pop_front_if(|batch| batch.0 <= sequence).is_some() {}
        if sequence >= self.last_sequence {
            self.shared.waiting_workers[self.worker].store(false, Ordering::Relaxed);
        }
    }
}

impl WalSink for WorkerWal {
    fn submit(&mut self, batch: &[u8]) -> u64 {
        let deadline = match self.demand {
            SyncDemand::Local(cycle_length) if !cycle_length.is_zero() => {
                Some((Instant::now() + cycle_length / DEFERRAL_CYCLE_DIVISOR).into_std())
            }
            _ => None,
        };
        // The queue's lock publishes the flag to the committer that takes this batch.
        self.shared.waiting_workers[self.worker].store(true, Ordering::Relaxed);
        self.last_sequence = self.shared.queue.submit_deferred(batch, deadline);
        if let SyncDemand::Peer(time) = self.demand {
            self.peer_batches.push_back((self.last_sequence, time));
        }
        self.last_sequence
    }
}

/// Makes the workers' batches durable and tells the workers.
pub struct WalCommitter {
    /// Absent once the WAL is closed.
    pub(crate) writer: Option<WalWriter>,
    pub(crate) shared: Arc<SharedWal>,
    pub(crate) mailboxes: Mailboxes,
}

impl WalCommitter {
    /// Blocks the thread until a batch is pending. Returns `false` once the WAL is closed.
    pub fn wait_for_work(&self) -> bool {
        self.writer.as_ref().is_some_and(WalWriter::wait_for_work)
    }

    /// Returns whether [`Self::commit_pending`] has work.
    pub fn has_pending_batches(&self) -> bool {
        self.shared.queue.get_next_sequence() > self.shared.synced_sequence.load(Ordering::Relaxed) + 1
    }

    /// Writes and syncs all pending batches. Blocks on disk.
    pub fn commit_pending(&mut self) -> Result<(), NodeError> {
        let Some(writer) = &mut self.writer else { return Ok(()) };
        let start_time = Instant::now();
        let Some(sequence) =
            writer.write_pending().map_err(NodeError::wrap_io_error("write and fsync the WAL"))?
        else {
            return Ok(());
        };
        self.shared.synced_sequence.store(sequence, Ordering::Release);
        self.shared.sync_durations.record_duration(start_time.elapsed());
        self.shared.sync_count.fetch_add(1, Ordering::Relaxed);
        for (worker, is_waiting) in self.shared.waiting_workers.iter().enumerate() {
            if is_waiting.load(Ordering::Relaxed) {
                self.mailboxes.push_event(worker, Event::WalSynced(sequence));
            }
        }
        if let Some(final_write) = self.shared.final_write.lock().take() {
            final_write(writer);
            self.writer = None;
        }
        Ok(())
    }
}
