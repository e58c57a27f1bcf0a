//! The input queues of a node's workers.

use std::future::poll_fn;
use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::task::{Poll, Waker};
use std::time::Duration;

use parking_lot::Mutex;
use tailwater_types::{Message, NodeId, WorkerIndex};
use tokio::time::Instant;

use crate::WorkerLayout;
use crate::worker_request::{JobResult, WorkerRequest};

/// The vectors that senders, queues and workers swap keep memory for this many events after a burst.
const RETAINED_EVENT_COUNT: usize = 8192;

/// One input of a worker.
pub enum Event {
    /// A message from a worker of the given node.
    Message(NodeId, Message),
    /// Messages from or to the given node may have been lost.
    LinkReset(NodeId),
    /// This worker's direct messages to the given node may have been lost.
    SendFailure(NodeId),
    /// For a worker without groups: the failure detector of a shard has timed out the given node.
    PeerTimeout(NodeId),
    /// The direct link from or to `node` is moving bytes, but they hold up its small messages.
    LinkBacklog {
        /// The peer.
        node: NodeId,
        /// Whether the bytes are one large message from `node`.
        is_large_message: bool,
    },
    /// The WAL is durable through this sequence number.
    WalSynced(u64),
    /// A node-wide task's message to the given node.
    Send(NodeId, Message),
    /// The result of a job that this worker has started.
    JobResult(Box<JobResult>),
    /// A node-wide task's request.
    Request(Box<WorkerRequest>),
}

#[derive(Default)]
struct Queue {
    events: Vec<Event>,
    /// Encoded and decoded size of the queued messages from other nodes. Local senders have their own budgets.
    byte_count: usize,
    /// When the first of `events` was queued.
    first_event_time: Option<Instant>,
    /// The same for the oldest event that the worker has taken and not yet answered.
    unanswered_time: Option<Instant>,
    /// Present while the worker waits for input.
    waker: Option<Waker>,
    /// Those of the senders that wait until the worker has taken `events`.
    sender_wakers: Vec<Waker>,
    /// How often the worker has taken `events`.
    take_count: u64,
}

/// Aligned so that two workers' queues never share a cache line.
#[derive(Default)]
#[repr(align(128))]
struct Mailbox(Mutex<Queue>);

/// The input queues of all workers of one node.
#[derive(Clone)]
pub struct Mailboxes {
    mailboxes: Arc<[Mailbox]>,
    shard_count: Arc<OnceLock<usize>>,
    cycle_length: Arc<Mutex<Duration>>,
}

impl Mailboxes {
    /// Creates one empty queue for each worker.
    pub fn new(worker_count: usize) -> Self {
        Self {
            mailboxes: (0..worker_count).map(|_| Mailbox::default()).collect(),
            shard_count: Arc::default(),
            cycle_length: Arc::default(),
        }
    }

    /// Returns the roles of the workers. They are not split before the node belongs to a cluster.
    #[inline]
    pub fn get_layout(&self) -> WorkerLayout {
        let worker_count = self.mailboxes.len();
        WorkerLayout { worker_count, shard_count: self.shard_count.get().copied().unwrap_or(worker_count) }
    }

    /// Must precede the first event for the owner of a group.
    pub(crate) fn set_shard_count(&self, shard_count: usize) {
        self.shard_count.set(shard_count).expect("a node joins one cluster");
    }

    /// Returns the number of workers.
    pub fn get_worker_count(&self) -> usize {
        self.mailboxes.len()
    }

    /// Notes that the node batches its work in long cycles of `length`. Zero ends them.
    pub fn set_cycle_length(&self, length: Duration) {
        *self.cycle_length.lock() = length;
    }

    pub(crate) fn get_cycle_length(&self) -> Duration {
        *self.cycle_length.lock()
    }

    /// Tells `worker` that some of its messages to `destination` may have been lost.
    pub fn report_send_failure(&self, worker: WorkerIndex, destination: NodeId) {
        self.push_event(worker.into(), Event::SendFailure(destination));
    }

    /// Moves `worker`'s events into the empty vector `events`, and returns when the first one was queued.
    /// The next one wakes `waker`.
    pub fn take_events(
        &self,
        worker: WorkerIndex,
        events: &mut Vec<Event>,
        waker: &Waker,
    ) -> Option<Instant> {
        debug_assert!(events.is_empty());
        events.shrink_to(RETAINED_EVENT_COUNT);
        let mut queue = self.mailboxes[usize::from(worker)].0.lock();
        std::mem::swap(&mut queue.events, events);
        queue.byte_count = 0;
        queue.unanswered_time = queue.unanswered_time.or(queue.first_event_time);
        queue.take_count += 1;
        queue.waker.get_or_insert_with(|| waker.clone()).clone_from(waker);
        let (first_event_time, sender_wakers) =
            (queue.first_event_time.take(), std::mem::take(&mut queue.sender_wakers));
        drop(queue);
        sender_wakers.into_iter().for_each(Waker::wake);
        first_event_time
    }

    /// Notes that `worker` has answered all the events that it has taken, apart from those since `unanswered_time`.
    pub(crate) fn finish_turn(&self, worker: WorkerIndex, unanswered_time: Option<Instant>) {
        self.mailboxes[usize::from(worker)].0.lock().unanswered_time = unanswered_time;
    }

    /// Returns when the oldest event was queued that one of `workers` has yet to take, handle or sync. Workers
    /// without groups do not count, since no commit waits for them.
    pub fn find_oldest_unanswered_time(&self, workers: Range<WorkerIndex>) -> Option<Instant> {
        let shards = workers.map(usize::from).filter(|&worker| self.get_layout().owns_groups(worker));
        shards.filter_map(|worker| self.find_unanswered_time(worker)).min()
    }

    /// Returns how long the oldest event of the workers without groups has waited beyond a cycle.
    pub(crate) fn measure_client_delay(&self) -> Duration {
        let WorkerLayout { worker_count, shard_count } = self.get_layout();
        let time = (shard_count..worker_count).filter_map(|worker| self.find_unanswered_time(worker)).min();
        time.map_or(Duration::ZERO, |time| time.elapsed().saturating_sub(self.get_cycle_length()))
    }

    fn find_unanswered_time(&self, worker: usize) -> Option<Instant> {
        let queue = self.mailboxes[worker].0.lock();
        queue.unanswered_time.or(queue.first_event_time)
    }

    /// Returns whether `worker` has input that it has not taken.
    pub fn has_events(&self, worker: WorkerIndex) -> bool {
        !self.mailboxes[usize::from(worker)].0.lock().events.is_empty()
    }

    pub(crate) fn push_event(&self, worker: usize, event: Event) {
        self.update_queue(worker, |queue| queue.events.push(event));
    }

    /// Moves `events` to the end of `worker`'s queue, and returns the queue's size in bytes.
    pub(crate) fn push_batch(&self, worker: usize, events: &mut Vec<Event>, byte_count: usize) -> usize {
        self.update_queue(worker, |queue| {
            if queue.events.is_empty() {
                std::mem::swap(&mut queue.events, events);
            } else {
                queue.events.append(events);
                events.shrink_to(RETAINED_EVENT_COUNT);
            }
            queue.byte_count += byte_count;
            queue.byte_count
        })
    }

    /// If `worker`'s queue exceeds `max_bytes`, waits until the worker has taken it. A sender that fills it again
    /// does not extend the wait of the others.
    pub(crate) async fn wait_for_capacity(&self, worker: usize, max_bytes: usize) {
        let take_count = self.mailboxes[worker].0.lock().take_count;
        poll_fn(|context| {
            let mut queue = self.mailboxes[worker].0.lock();
            if queue.byte_count <= max_bytes || queue.take_count != take_count {
                return Poll::Ready(());
            }
            if !queue.sender_wakers.iter().any(|waker| waker.will_wake(context.waker())) {
                queue.sender_wakers.push(context.waker().clone());
            }
            Poll::Pending
        })
        .await;
    }

    fn update_queue<T>(&self, worker: usize, update: impl FnOnce(&mut Queue) -> T) -> T {
        let mut queue = self.mailboxes[worker].0.lock();
        let result = update(&mut queue);
        queue.first_event_time.get_or_insert_with(Instant::now);
        let waker = queue.waker.take();
        drop(queue);
        if let Some(waker) = waker {
            waker.wake();
        }
        result
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn report_event_as_unanswered_until_its_turn_and_sync_have_ended() {
        let (mailboxes, queue_time) = (Mailboxes::new(2), Instant::now());
        let run_turn = |unanswered_time| {
            mailboxes.take_events(1, &mut Vec::new(), Waker::noop());
            assert_eq!(mailboxes.find_oldest_unanswered_time(0..2), Some(queue_time));
            mailboxes.finish_turn(1, unanswered_time);
            mailboxes.find_oldest_unanswered_time(0..2)
        };
        mailboxes.push_event(1, Event::LinkReset(NodeId(2)));
        assert_eq!(mailboxes.find_oldest_unanswered_time(0..1), None);
        assert_eq!(run_turn(Some(queue_time)), Some(queue_time));
        tokio::time::advance(Duration::from_millis(1)).await;
        mailboxes.push_event(1, Event::WalSynced(1));
        assert_eq!(run_turn(None), None);
    }
}
