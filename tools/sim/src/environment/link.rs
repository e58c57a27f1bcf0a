//! The connection from one worker to one node, with the guarantees of the server's TCP transport.
//!
//! Messages arrive in order. Any loss closes the connection, and each end then sees a link reset: the
//! receiver at the latest before the first message of the next connection.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;
use std::time::Duration;

use tailwater_node::{Dispatcher, PeerSender};
use tailwater_types::{Message, NodeId, Outbox, WorkerIndex, codec};
use tokio::sync::Notify;
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep, timeout_at};

use super::network::Path;
use crate::cluster::Cluster;
use crate::process::Process;
use crate::run_state::{count_path, extend_trace};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const RECONNECT_DELAY: Duration = Duration::from_millis(100);
/// A connection closes when its oldest frame has been undeliverable for this long.
const RETRANSMISSION_TIMEOUT: Duration = Duration::from_secs(6);

struct Frame {
    arrival_time: Instant,
    messages: Vec<u8>,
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
        codec::encode_into(&message, messages);
    }
}

impl PeerSender for SimulatedSender {
    fn flush(&mut self) {
        for (link, messages) in self.links.values_mut().filter(|(_, messages)| !messages.is_empty()) {
            extend_trace(messages);
            link.traffic.borrow_mut().frame_count += 1;
            let arrival_time = Instant::now() + self.cluster.network.draw_delay(link.path);
            let mut frames = link.frames.borrow_mut();
            if frames.is_empty() {
                link.wake();
            }
            frames.push_back(Frame { arrival_time, messages: std::mem::take(messages) });
        }
        (self.finish_turn)();
    }
}

impl Link {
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
                    return Some(receiver);
                }
            }
            timeout_at(deadline, self.changed.notified()).await.ok()?;
        }
    }

    /// Returns when the connection has closed.
    async fn deliver_frames(&self, receiver: &Process, follows_loss: bool) {
        let (network, (source_id, destination_id)) = (&self.cluster.network, self.path);
        let mailboxes = receiver.get_node().get_mailboxes();
        let receiving_worker = (usize::from(self.worker) % mailboxes.get_worker_count()) as WorkerIndex;
        let mut dispatcher = Dispatcher::new(mailboxes.clone(), receiving_worker);
        let reader_key = (receiver.run_id, source_id, self.worker);
        if network.readers.borrow_mut().insert(reader_key, self.source.run_id).is_some() || follows_loss {
            dispatcher.report_link_reset(source_id);
        }
        let machine = self.cluster.find_machine(destination_id).expect("the receiver has a machine");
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

    fn dispatch_arrived_frames(&self, dispatcher: &mut Dispatcher) {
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
