//! The connection from one worker to one node, with the guarantees of the server's TCP transport.
//!
//! Messages arrive in order, except that with a [`BulkRate`] small ones overtake large ones of another key. Any loss
//! closes the connection, and each end then sees a link reset: the receiver at the latest before the first message of
//! the next connection.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;
use std::time::Duration;

use tailwater_node::{MessageDispatcher, PeerSender};
use tailwater_types::{Message, NodeId, OrderingKey, Outbox, WorkerIndex, codec, find_ordering_key};
use tokio::sync::Notify;
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep, timeout_at};

use super::network::Path;
use crate::cluster::Cluster;
use crate::process::Process;
use crate::run_state::{count_path, extend_trace};
use crate::settings::BulkRate;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const RECONNECT_DELAY: Duration = Duration::from_millis(100);
/// A connection closes when its oldest frame has been undeliverable for this long.
const RETRANSMISSION_TIMEOUT: Duration = Duration::from_secs(6);
/// Like the server's transport, a link reports a transfer at this interval, and calls it large from this size on.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(120);
const LARGE_MESSAGE_BYTES: usize = 256 << 10;
/// A [`BulkRate`] shrinks with the records of a run, but a read's page does not.
const MAX_TRANSFER_DURATION: Duration = Duration::from_secs(1);

struct Frame {
    arrival_time: Instant,
    messages: Vec<u8>,
    bulk: Option<BulkTransfer>,
}

/// The transfer of a frame with one message, at the [`BulkRate`].
struct BulkTransfer {
    key: OrderingKey,
    start_time: Instant,
    end_time: Instant,
}

/// What a link was given to send. A frame holds the messages of one turn of the worker.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Traffic {
    pub message_count: u64,
    pub frame_count: u64,
}

pub(super) struct Link {
    pub path: Path,
    pub traffic: RefCell<Traffic>,
    cluster: Rc<Cluster>,
    source: Rc<Process>,
    worker: WorkerIndex,
    frames: RefCell<VecDeque<Frame>>,
    is_reset: Cell<bool>,
    changed: Notify,
}

/// One worker's outgoing links.
pub(crate) struct SimulatedSender {
    cluster: Rc<Cluster>,
    process: Rc<Process>,
    worker: WorkerIndex,
    /// Each link, and the messages for its next frame.
    links: BTreeMap<NodeId, (Rc<Link>, Vec<u8>)>,
    finish_turn: Box<dyn Fn()>,
}

impl SimulatedSender {
    /// `finish_turn` runs after each turn of the worker.
    pub fn new(
        cluster: &Rc<Cluster>,
        process: &Rc<Process>,
        worker: WorkerIndex,
        finish_turn: impl Fn() + 'static,
    ) -> Self {
        let (cluster, process) = (cluster.clone(), process.clone());
        Self { cluster, process, worker, links: BTreeMap::new(), finish_turn: Box::new(finish_turn) }
    }
}

impl Outbox for SimulatedSender {
    fn send(&mut self, destination: NodeId, message: Message) {
        if !matches!(message, Message::Heartbeat(_)) {
            tracing::trace!(%destination, ?message);
        }
        assert!(message.is_well_formed(), "the receiver would drop {message:?}");
        self.cluster.invariants.check_message(&self.cluster, &self.process, destination, &message);
        let (link, messages) = self.links.entry(destination).or_insert_with(|| {
            let link = Rc::new(Link {
                path: (self.process.node_id, destination),
                traffic: RefCell::default(),
                cluster: self.cluster.clone(),
                source: self.process.clone(),
                worker: self.worker,
                frames: RefCell::default(),
                is_reset: Cell::new(false),
                changed: Notify::new(),
            });
            self.cluster.network.links.borrow_mut().push(Rc::downgrade(&link));
            spawn_local(link.clone().maintain_connection());
            (link, Vec::new())
        });
        link.traffic.borrow_mut().message_count += 1;
        let previous_length = messages.len();
        codec::encode_into(&message, messages);
        if let Some(rate) = link.find_bulk_rate()
            && let Some(key) = find_ordering_key(&message)
            && (messages.len() - previous_length > rate.max_ordinary_message_bytes
                || link.has_bulk_frame(key))
        {
            let bulk_message = messages.split_off(previous_length);
            if !messages.is_empty() {
                link.add_frame(std::mem::take(messages), None);
            }
            link.add_frame(bulk_message, Some((key, rate)));
        }
    }
}

impl PeerSender for SimulatedSender {
    fn get_queued_bytes(&self, node: NodeId) -> usize {
        let Some((link, _)) = self.links.get(&node).filter(|(link, _)| link.find_bulk_rate().is_some())
        else {
            return 0;
        };
        let is_queued =
            |frame: &&Frame| frame.bulk.as_ref().is_some_and(|bulk| bulk.end_time > Instant::now());
        link.frames.borrow().iter().filter(is_queued).map(|frame| frame.messages.len()).sum()
    }

    fn flush(&mut self) {
        for (link, messages) in self.links.values_mut().filter(|(_, messages)| !messages.is_empty()) {
            link.add_frame(std::mem::take(messages), None);
        }
        (self.finish_turn)();
    }
}

impl Link {
    fn find_bulk_rate(&self) -> Option<BulkRate> {
        self.cluster.network.find_inbound_rate(self.path.1).or(self.cluster.settings.bulk_rate)
    }

    fn has_bulk_frame(&self, key: OrderingKey) -> bool {
        self.frames.borrow().iter().any(|frame| frame.bulk.as_ref().is_some_and(|bulk| bulk.key == key))
    }

    /// A bulk frame follows all earlier frames. Another frame can overtake only bulk frames.
    fn add_frame(&self, messages: Vec<u8>, bulk: Option<(OrderingKey, BulkRate)>) {
        extend_trace(&messages);
        self.traffic.borrow_mut().frame_count += 1;
        let (now, mut frames) = (Instant::now(), self.frames.borrow_mut());
        let bulk = bulk.map(|(key, rate)| {
            let last_transfer = frames.iter().rev().find_map(|frame| frame.bulk.as_ref());
            let start_time = last_transfer.map_or(now, |last| last.end_time.max(now));
            let duration = Duration::from_secs_f64(messages.len() as f64 / rate.bytes_per_second as f64);
            let end_time = (self.cluster.network.queue_inbound_transfer(self.path.1, duration))
                .map_or(start_time + duration.min(MAX_TRANSFER_DURATION), |time| time.max(start_time));
            BulkTransfer { key, start_time, end_time }
        });
        let arrival_time =
            bulk.as_ref().map_or(now, |bulk| bulk.end_time) + self.cluster.network.draw_delay(self.path);
        let is_overtaken =
            |frame: &&Frame| bulk.is_none() && frame.bulk.is_some() && frame.arrival_time > arrival_time;
        let overtaken_count = frames.iter().rev().take_while(is_overtaken).count();
        if overtaken_count > 0 {
            count_path("large message overtaken");
        }
        let index = frames.len() - overtaken_count;
        if index == 0 {
            self.wake();
        }
        frames.insert(index, Frame { arrival_time, messages, bulk });
    }

    /// Returns the size of a message that has been arriving for [`PROGRESS_INTERVAL`]. The heartbeats that overtake it
    /// wake the link often enough for the reports.
    fn find_slow_transfer(&self) -> Option<usize> {
        let (now, frames) = (Instant::now(), self.frames.borrow());
        let (frame, bulk) = frames.iter().find_map(|frame| Some((frame, frame.bulk.as_ref()?)))?;
        (now >= bulk.start_time + PROGRESS_INTERVAL).then_some(frame.messages.len())
    }

    pub fn wake(&self) {
        self.changed.notify_one();
    }

    pub fn reset(&self) {
        self.is_reset.set(true);
        self.wake();
    }

    /// The task is not part of the sending process, because sent bytes outlive their sender.
    async fn maintain_connection(self: Rc<Self>) {
        let mut follows_loss = false;
        while self.source.is_alive() {
            if self.frames.borrow().is_empty() {
                self.changed.notified().await;
                continue;
            }
            self.is_reset.set(false);
            if let Some(receiver) = self.connect().await {
                self.deliver_frames(&receiver, follows_loss).await;
            }
            if !self.frames.take().is_empty() {
                count_path("messages lost");
            }
            follows_loss = true;
            self.source.get_node().get_mailboxes().report_send_failure(self.worker, self.path.1);
            sleep(RECONNECT_DELAY).await;
        }
    }

    async fn connect(&self) -> Option<Rc<Process>> {
        let (deadline, network) = (Instant::now() + CONNECT_TIMEOUT, &self.cluster.network);
        let machine = self.cluster.find_machine(self.path.1)?;
        sleep(network.draw_delay(self.path)).await;
        loop {
            if network.is_open(self.path) && machine.is_powered.get() {
                let receiver = machine.get_serving_process().filter(|_| self.source.is_alive())?;
                if !receiver.is_paused() {
                    let get_range =
                        |process: &Process| process.get_node().get_version_gate().get_accepted_range();
                    let is_accepted = get_range(&receiver).negotiate_version(get_range(&self.source)).is_ok();
                    return is_accepted.then_some(receiver);
                }
            }
            timeout_at(deadline, self.changed.notified()).await.ok()?;
        }
    }

    /// Returns when the connection has closed.
    async fn deliver_frames(&self, receiver: &Process, follows_loss: bool) {
        let (network, (source_id, destination_id)) = (&self.cluster.network, self.path);
        let mailboxes = receiver.get_node().get_mailboxes();
        let receiving_worker = (usize::from(self.worker) % mailboxes.get_layout().shard_count) as WorkerIndex;
        let mut dispatcher = MessageDispatcher::new(mailboxes.clone(), receiving_worker);
        let reader_key = (receiver.run_id, source_id, self.worker);
        if network.readers.borrow_mut().insert(reader_key, self.source.run_id).is_some() || follows_loss {
            dispatcher.report_link_reset(source_id);
        }
        let machine = self.cluster.find_machine(destination_id).expect("the receiver has a machine");
        let mut next_report_time = Instant::now();
        loop {
            let is_replaced = || network.readers.borrow().get(&reader_key) != Some(&self.source.run_id);
            if !self.source.is_alive()
                && (self.source.has_lost_power.get() || !receiver.is_alive() || is_replaced())
            {
                return;
            }
            let is_open = network.is_open(self.path);
            if !receiver.is_alive()
                && machine.is_powered.get()
                && network.is_open((destination_id, source_id))
            {
                return;
            }
            let is_reading = is_open && receiver.is_alive() && !receiver.is_paused();
            if is_reading && !self.is_reset.get() {
                if Instant::now() >= next_report_time
                    && let Some(byte_count) = self.find_slow_transfer()
                {
                    next_report_time = Instant::now() + PROGRESS_INTERVAL;
                    dispatcher.report_backlog(source_id, byte_count >= LARGE_MESSAGE_BYTES);
                }
                self.dispatch_arrived_frames(&mut dispatcher);
            }
            let next_arrival_time = self.frames.borrow().front().map(|frame| frame.arrival_time);
            let deadline =
                next_arrival_time.map(|time| if is_reading { time } else { time + RETRANSMISSION_TIMEOUT });
            let is_drained = !self.source.is_alive() && deadline.is_none();
            if self.is_reset.get()
                || is_drained
                || deadline.is_some_and(|deadline| deadline <= Instant::now())
            {
                if is_open {
                    network.readers.borrow_mut().remove(&reader_key);
                    dispatcher.report_link_reset(source_id);
                }
                return;
            }
            match deadline {
                Some(deadline) => drop(timeout_at(deadline, self.changed.notified()).await),
                None => self.changed.notified().await,
            }
        }
    }

    fn dispatch_arrived_frames(&self, dispatcher: &mut MessageDispatcher) {
        let (now, mut frames) = (Instant::now(), self.frames.borrow_mut());
        while let Some(frame) = frames.pop_front_if(|frame| frame.arrival_time <= now) {
            let mut input = &frame.messages[..];
            while !input.is_empty() {
                let previous_length = input.len();
                let message = codec::decode_next(&mut input).expect("an encoded message decodes");
                dispatcher.dispatch_message(self.path.0, message, previous_length - input.len());
            }
        }
        dispatcher.flush_batches();
    }
}
