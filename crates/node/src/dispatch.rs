//! Delivers messages to the workers that they are addressed to, in batches.

use tailwater_types::{
    AttemptId, AwaitedRetries, ForwardedMessage, Message, NodeId, WorkerIndex, WorkerSet, WriteOffer,
    extensible,
};

use crate::WorkerLayout;
use crate::mailbox::{Event, Mailboxes};
use crate::relay_payload::build_backlog_notice;

/// A reader of a connection pauses while a worker that it feeds has more queued bytes than this.
const MAX_MAILBOX_BYTES: usize = 4 << 20;
/// The worker that connects the node-wide services to the transport.
pub(crate) const SERVICE_WORKER: WorkerIndex = 0;

#[derive(Default)]
struct Batch {
    events: Vec<Event>,
    byte_count: usize,
}

fn select_first_workers(worker_count: usize) -> WorkerSet {
    WorkerSet(u64::MAX >> (u64::BITS as usize - worker_count))
}

/// Sorts one sender's messages by destination worker. Each batch costs one lock and one wake-up.
pub struct MessageDispatcher {
    mailboxes: Mailboxes,
    /// The worker on whose thread this dispatcher runs.
    own_worker: WorkerIndex,
    batches: Vec<Batch>,
    pending_workers: WorkerSet,
}

impl MessageDispatcher {
    /// Creates a dispatcher for messages that arrive at `own_worker`.
    pub fn new(mailboxes: Mailboxes, own_worker: WorkerIndex) -> Self {
        let batches = (0..mailboxes.get_worker_count()).map(|_| Batch::default()).collect();
        Self { mailboxes, own_worker, batches, pending_workers: WorkerSet::default() }
    }

    /// Adds `message`, of encoded size `byte_count`, to the batch of each addressed worker. A malformed
    /// message counts as lost.
    pub fn dispatch_message(&mut self, source: NodeId, message: Message, byte_count: usize) {
        if !message.is_well_formed() {
            tracing::warn!(node = %source, "dropped a malformed message");
            return self.report_link_reset(source);
        }
        if let Message::Push { workers, group, stream_id, .. } = message {
            // These workers existed only in an earlier run, so no router would end their subscriptions.
            for worker in WorkerSet(workers.0 & !self.get_all_workers().0).iter() {
                let unsubscribe =
                    Message::Unsubscribe { group, worker, stream_id, last_request_id: u64::MAX };
                self.add_event(self.own_worker, Event::Send(source, unsubscribe), 0);
            }
        }
        let mut workers = self.select_workers(&message).iter();
        let Some(first_worker) = workers.next() else { return };
        for worker in workers {
            self.add_event(worker, Event::Message(source, message.clone()), byte_count);
        }
        self.add_event(first_worker, Event::Message(source, message), byte_count);
    }

    /// Like [`Self::dispatch_message`], for a message that a third node has carried. It may be empty.
    pub(crate) fn dispatch_encoded_message(&mut self, source: NodeId, encoded: &[u8]) {
        match extensible::decode_next_variant(&mut &*encoded) {
            Ok(Some(message)) => self.dispatch_message(source, message, encoded.len()),
            Ok(None) => {}
            Err(_) if encoded.is_empty() => {}
            Err(error) => {
                tracing::warn!(%source, %error, "dropping an invalid relayed message");
                self.report_link_reset(source);
            }
        }
    }

    /// Tells every worker, after the messages dispatched so far, that messages from `source` may
    /// have been lost.
    pub fn report_link_reset(&mut self, source: NodeId) {
        for worker in self.get_all_workers().iter() {
            self.add_event(worker, Event::LinkReset(source), 0);
        }
        self.flush_batches();
    }

    /// Tells every worker here and at `source` that the bytes of `source` are arriving, although its heartbeats and
    /// probes wait behind them.
    pub fn report_backlog(&mut self, source: NodeId, is_large_message: bool) {
        self.broadcast_backlog(source, is_large_message);
        self.add_event(self.own_worker, Event::Send(source, build_backlog_notice(self.own_worker)), 0);
    }

    pub(crate) fn broadcast_backlog(&mut self, node: NodeId, is_large_message: bool) {
        for worker in self.get_all_workers().iter() {
            self.add_event(worker, Event::LinkBacklog { node, is_large_message }, 0);
        }
    }

    /// Hands over all batches. Returns the workers whose queues are now over their limit.
    pub fn flush_batches(&mut self) -> WorkerSet {
        let mut full_workers = WorkerSet::default();
        for worker in std::mem::take(&mut self.pending_workers).iter() {
            let Batch { events, byte_count } = &mut self.batches[usize::from(worker)];
            if self.mailboxes.push_batch(worker.into(), events, std::mem::take(byte_count))
                > MAX_MAILBOX_BYTES
            {
                full_workers.insert(worker);
            }
        }
        full_workers
    }

    /// Hands over all batches, and waits until their workers can accept more.
    pub async fn flush_and_wait_for_capacity(&mut self) {
        for worker in self.flush_batches().iter() {
            self.mailboxes.wait_for_capacity(worker.into(), MAX_MAILBOX_BYTES).await;
        }
    }

    /// Moves the batch of this dispatcher's own worker into the empty vector `events`.
    pub(crate) fn take_own_events(&mut self, events: &mut Vec<Event>) {
        self.pending_workers.remove(self.own_worker);
        std::mem::swap(&mut self.batches[usize::from(self.own_worker)].events, events);
    }

    fn add_event(&mut self, worker: WorkerIndex, event: Event, byte_count: usize) {
        let batch = &mut self.batches[usize::from(worker)];
        batch.events.push(event);
        // A small message is far larger once decoded. Local events have no encoded size, and do not count.
        batch.byte_count += if byte_count > 0 { byte_count + size_of::<Event>() } else { 0 };
        self.pending_workers.insert(worker);
    }

    fn get_all_workers(&self) -> WorkerSet {
        select_first_workers(self.batches.len())
    }

    /// Returns the addressed workers that exist. A message can name a worker of an earlier run.
    fn select_workers(&self, message: &Message) -> WorkerSet {
        let WorkerLayout { worker_count, shard_count } = self.mailboxes.get_layout();
        let all_workers = self.get_all_workers();
        let worker = match message {
            Message::Raft { group, .. }
            | Message::Request { group, .. }
            | Message::DelayedRequests { group, .. }
            | Message::AwaitedRetries(AwaitedRetries { group, .. })
            | Message::Cancel(AttemptId { group, .. })
            | Message::OfferWrite(WriteOffer { attempt: AttemptId { group, .. }, .. })
            | Message::Unsubscribe { group, .. } => group.get_worker(shard_count),
            Message::Reply { worker, .. } | Message::Pong { worker, .. } => *worker,
            Message::Heartbeat(heartbeat) if usize::from(heartbeat.worker_count) == shard_count => {
                heartbeat.worker
            }
            Message::Heartbeat(_) | Message::UnnamedWait(()) | Message::StopNotice(_) => {
                return select_first_workers(shard_count);
            }
            // The answer to a probe follows the reports of one router, so workers without groups answer too.
            Message::SubscriptionsLost { .. } | Message::LeaderHint(_) | Message::DelayProbe(_) => {
                return all_workers;
            }
            Message::DelayProbeAnswer(answer) => answer.probe.worker,
            // Each worker probes its own paths, and must get the answers.
            Message::Relay { worker, .. } => *worker % worker_count as WorkerIndex,
            Message::Forwarded(ForwardedMessage { worker, .. }) => *worker % shard_count as WorkerIndex,
            Message::Ping { .. } => self.own_worker % shard_count as WorkerIndex,
            Message::Push { workers, .. } => return WorkerSet(workers.0 & all_workers.0),
            Message::Snapshot(_) | Message::Control(_) => SERVICE_WORKER,
        };
        let mut workers = WorkerSet::default();
        workers.insert(worker);
        WorkerSet(workers.0 & all_workers.0)
    }
}

#[cfg(test)]
mod tests {
    use std::task::Waker;

    use super::*;

    #[test]
    fn count_decoded_size_of_small_messages_and_release_memory_of_their_burst() {
        const MESSAGE_COUNT: usize = 100_000;
        let (mailboxes, mut events) = (Mailboxes::new(1), Vec::new());
        let mut dispatcher = MessageDispatcher::new(mailboxes.clone(), 0);
        // The first batch is swapped with the queue, and the second is appended to it.
        for _ in 0..2 {
            (0..MESSAGE_COUNT)
                .for_each(|_| dispatcher.dispatch_message(NodeId(2), Message::Ping { worker: 0 }, 2));
            assert_eq!(dispatcher.flush_batches().iter().count(), 1);
        }
        assert!(dispatcher.batches[0].events.capacity() < MESSAGE_COUNT / 10);
        for _ in 0..3 {
            events.clear();
            mailboxes.take_events(0, &mut events, Waker::noop());
        }
        assert!(events.capacity() < MESSAGE_COUNT / 10);
    }

    #[tokio::test(start_paused = true)]
    async fn resume_all_readers_without_timer_when_worker_takes_its_events() {
        let (mailboxes, start_time) = (Mailboxes::new(1), tokio::time::Instant::now());
        let is_taken = std::cell::Cell::new(false);
        let fill_mailbox = async || {
            let mut dispatcher = MessageDispatcher::new(mailboxes.clone(), 0);
            dispatcher.dispatch_message(NodeId(2), Message::Ping { worker: 0 }, MAX_MAILBOX_BYTES);
            dispatcher.flush_and_wait_for_capacity().await;
            assert!(is_taken.get());
            // This must not extend the wait of the other reader.
            dispatcher.dispatch_message(NodeId(2), Message::Ping { worker: 0 }, MAX_MAILBOX_BYTES);
            dispatcher.flush_batches();
        };
        let take_events = async {
            tokio::task::yield_now().await;
            mailboxes.take_events(0, &mut Vec::new(), Waker::noop());
            is_taken.set(true);
        };
        let tasks = futures::future::join3(fill_mailbox(), fill_mailbox(), take_events);
        tokio::time::timeout(std::time::Duration::from_secs(1), tasks).await.unwrap();
        assert_eq!(tokio::time::Instant::now(), start_time);
    }
}
