//! A router's side of flow control: writes wait here until their leader's node has granted credit.
//!
//! In the peer connections they would delay Raft. See `journal/flow-control.md`.

use rustc_hash::FxHashMap;
use tailwater_types::{ClientId, LeaderFeedback, NodeId};

use super::fair_queue::FairQueue;
use super::route::WaitingRequest;
use super::shedding::{QueueMonitor, hash_name, is_hot_group};
use super::{Entry, Requests};
use crate::config::Millis;
use crate::{RouteError, UnavailableCause};

/// The credit of a node that has not answered recently.
const INITIAL_CREDIT: u16 = 512;
/// A write costs one unit of credit, and one more for each this many bytes.
const UNIT_BYTES: usize = 2 << 10;
/// A write of this many units is bulk. Those have a limit of their own, and so cannot take credit from small writes.
const MIN_BULK_UNIT_COUNT: u16 = 16;
/// No bulk write starts while those in flight to the node have this many times its credit, so a leader can slow them.
const BULK_CREDIT_FACTOR: usize = 2;
/// Limits that number of units, to 2 MiB.
const MAX_BULK_UNIT_COUNT: usize = 1024;
/// An attempt returns its credit at this age, so that a group that cannot commit does not block the others.
pub(super) const CREDIT_TIMEOUT: Millis = 500;
/// Counts only the time in which the node answers, so that the pause of a failover refuses nothing.
pub(super) const MAX_CREDIT_WAIT: Millis = 2_000;

/// Writes wait in one queue for each class. The queues take turns, so busy clients do not delay low-rate ones.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum ClientClass {
    /// A client with few writes in progress.
    LowRate,
    /// Any other writer.
    #[default]
    Busy,
}

/// Whose share of the credit a write uses.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Writer {
    /// Selects the queue.
    pub class: ClientClass,
    /// The clients of a queue take turns, and so do the streams of each client.
    pub client_id: ClientId,
}

/// A write for no particular client.
impl From<ClientClass> for Writer {
    fn from(class: ClientClass) -> Self {
        Self { class, client_id: ClientId::default() }
    }
}

struct QueuedWrite {
    request: WaitingRequest,
    unit_count: u16,
    /// The hash of its stream's name.
    stream: u64,
    /// On the clock of the [`Account`].
    arrival_time: Millis,
}

/// The units of the unanswered writes to one node, and their limits.
struct Balance {
    credit: u16,
    /// Indexed by [`ClientClass`].
    used_unit_counts: [usize; 2],
    bulk_unit_count: usize,
}

impl Default for Balance {
    fn default() -> Self {
        Self { credit: INITIAL_CREDIT, used_unit_counts: [0; 2], bulk_unit_count: 0 }
    }
}

impl Balance {
    /// Each class has the minimum credit to itself, so a low-rate client does not wait for an answer to a busy one.
    fn has_credit(&self, class: ClientClass) -> bool {
        self.used_unit_counts.iter().sum::<usize>() < self.credit.into()
            || self.used_unit_counts[class as usize] < LeaderFeedback::MIN_CREDIT.into()
    }

    fn blocks_bulk_write(&self, unit_count: u16) -> bool {
        unit_count >= MIN_BULK_UNIT_COUNT
            && self.bulk_unit_count >= MAX_BULK_UNIT_COUNT.min(BULK_CREDIT_FACTOR * usize::from(self.credit))
    }

    fn get_counter(&mut self, class: ClientClass, unit_count: u16) -> &mut usize {
        if unit_count < MIN_BULK_UNIT_COUNT {
            &mut self.used_unit_counts[class as usize]
        } else {
            &mut self.bulk_unit_count
        }
    }
}

#[derive(Default)]
struct Account {
    balance: Balance,
    /// Indexed by [`ClientClass`].
    queues: [FairQueue<QueuedWrite>; 2],
    monitors: [QueueMonitor; 2],
    /// The hash of the stream of each write that waits for a grant.
    blocked_streams: Vec<u64>,
    next_queue_index: usize,
    /// Advances only while the node answers writes.
    clock: Millis,
    has_new_answer: bool,
}

impl Account {
    fn has_queued_writes(&self) -> bool {
        self.queues.iter().any(|queue| !queue.is_empty())
    }

    fn spend_credit(&mut self, entry: &mut Entry, unit_count: u16) {
        entry.credit_unit_count = unit_count;
        *self.balance.get_counter(entry.writer.class, unit_count) += usize::from(unit_count);
        self.monitors[entry.writer.class as usize].record_sent_write();
    }

    fn pop_sendable_write(&mut self) -> Option<QueuedWrite> {
        let indexes = [self.next_queue_index, self.next_queue_index ^ 1];
        indexes
            .into_iter()
            .filter(|&index| self.balance.has_credit([ClientClass::LowRate, ClientClass::Busy][index]))
            .find_map(|index| {
                let write = self.queues[index].pop_item(
                    |write| {
                        self.balance.blocks_bulk_write(write.unit_count)
                            || self.blocked_streams.contains(&write.stream)
                    },
                    |write| self.clock - write.arrival_time > MAX_CREDIT_WAIT,
                )?;
                self.next_queue_index = index ^ 1;
                Some(write)
            })
    }
}

#[derive(Default)]
pub(super) struct Credits {
    accounts: FxHashMap<NodeId, Account>,
    /// Whether an account may have both a queued write and credit for it.
    has_sendable_writes: bool,
    /// Whether any queue may refuse writes.
    is_shedding: bool,
    /// Whether any queue outlasts the timeouts of its clients.
    has_client_timeouts: bool,
}

impl Credits {
    /// Returns an attempt's units, once. `credit` is the grant in the node's answer, if there is one.
    pub fn release_units(&mut self, node: NodeId, entry: &mut Entry, credit: Option<u16>) {
        let unit_count = std::mem::take(&mut entry.credit_unit_count);
        if unit_count == 0 && credit.is_none() {
            return;
        }
        let account = self.accounts.entry(node).or_default();
        *account.balance.get_counter(entry.writer.class, unit_count) -= usize::from(unit_count);
        if unit_count >= MIN_BULK_UNIT_COUNT {
            account.queues.iter_mut().for_each(FairQueue::unblock_flows);
        }
        if let Some(credit) = credit {
            (account.balance.credit, account.has_new_answer) = (credit.max(LeaderFeedback::MIN_CREDIT), true);
        }
        self.has_sendable_writes |= account.has_queued_writes();
    }

    /// Holds back the writes to the stream with the hash `stream`, until [`Self::unblock_stream`].
    pub fn block_stream(&mut self, node: NodeId, stream: u64) {
        self.accounts.entry(node).or_default().blocked_streams.push(stream);
    }

    pub fn unblock_stream(&mut self, node: NodeId, stream: u64) {
        let account = self.accounts.entry(node).or_default();
        account.blocked_streams.retain(|&blocked_stream| blocked_stream != stream);
        account.queues.iter_mut().for_each(FairQueue::unblock_flows);
        self.has_sendable_writes |= account.has_queued_writes();
    }

    /// Notes that `node` had already stored a write of `class`.
    pub fn record_duplicate(&mut self, node: NodeId, class: ClientClass) {
        self.accounts.entry(node).or_default().monitors[class as usize].record_duplicate();
    }

    pub fn has_client_timeouts(&self) -> bool {
        self.has_client_timeouts
    }

    pub fn is_shedding(&self) -> bool {
        self.is_shedding
    }

    /// Returns the monitor and the length of a queue, as far as that delays `writer`.
    pub fn find_queue(&self, node: NodeId, writer: Writer) -> Option<(&QueueMonitor, usize)> {
        let (account, index) = (self.accounts.get(&node)?, writer.class as usize);
        Some((&account.monitors[index], account.queues[index].estimate_position(writer.client_id)))
    }

    /// Also forgets the nodes that are not in use.
    pub fn advance_time(&mut self, elapsed_time: Millis) {
        (self.is_shedding, self.has_client_timeouts) = (false, false);
        self.accounts.retain(|_, account| {
            let has_new_answer = std::mem::take(&mut account.has_new_answer);
            account.clock += if has_new_answer { elapsed_time } else { 0 };
            for (monitor, queue) in account.monitors.iter_mut().zip(&account.queues) {
                monitor.advance_time(elapsed_time, queue.get_length(), has_new_answer);
            }
            let is_shedding = account.monitors.iter().any(QueueMonitor::is_shedding);
            self.is_shedding |= is_shedding;
            self.has_client_timeouts |= account.monitors.iter().any(QueueMonitor::has_client_timeouts);
            let Balance { used_unit_counts, bulk_unit_count, .. } = account.balance;
            has_new_answer
                || is_shedding
                || used_unit_counts != [0; 2]
                || bulk_unit_count > 0
                || account.has_queued_writes()
                || !account.blocked_streams.is_empty()
        });
    }
}

impl Requests {
    /// Sends the write in `slot` to `node`, or queues it.
    pub(super) fn dispatch_write(&mut self, slot: usize, node: NodeId) {
        let (account, entry) = (self.credits.accounts.entry(node).or_default(), &mut self.entries[slot]);
        let unit_count = u16::try_from(1 + entry.reserved_bytes / UNIT_BYTES).unwrap_or(u16::MAX);
        if account.has_queued_writes()
            || !account.blocked_streams.is_empty()
            || !account.balance.has_credit(entry.writer.class)
            || account.balance.blocks_bulk_write(unit_count)
        {
            let request = WaitingRequest { slot, sequence: entry.sequence };
            let stream = hash_name(&super::get_stream_name(&entry.request));
            let write = QueuedWrite { request, unit_count, stream, arrival_time: account.clock };
            self.credits.has_sendable_writes |= account.balance.has_credit(entry.writer.class);
            return account.queues[entry.writer.class as usize].push_client_item(
                entry.writer.client_id,
                stream,
                write,
            );
        }
        account.spend_credit(entry, unit_count);
        self.send_attempt(slot, node);
    }

    pub fn has_sendable_writes(&self) -> bool {
        self.credits.has_sendable_writes
    }

    /// Spends the available credit on the queued writes.
    pub fn send_queued_writes(&mut self) {
        if std::mem::take(&mut self.credits.has_sendable_writes) {
            for node in self.credits.accounts.keys().copied().collect::<Vec<_>>() {
                while self.send_next_write(node).is_some() {}
            }
        }
    }

    /// Returns `None` if no queued write can leave.
    fn send_next_write(&mut self, node: NodeId) -> Option<()> {
        let account = self.credits.accounts.get_mut(&node)?;
        let QueuedWrite { request, unit_count, arrival_time, .. } = account.pop_sendable_write()?;
        let wait = account.clock - arrival_time;
        if !self.is_waiting(request) {
            return Some(());
        }
        let entry = &mut self.entries[request.slot];
        let route = &self.routes[entry.group.0 as usize];
        let account = self.credits.accounts.get_mut(&node)?;
        account.monitors[entry.writer.class as usize]
            .record_wait(wait, is_hot_group(route, self.write_count));
        if route.leader != Some(node) {
            self.dispatch_request(request.slot);
        } else if wait > MAX_CREDIT_WAIT {
            self.fail_request(request.slot, RouteError::Unavailable(UnavailableCause::Overloaded));
        } else {
            account.spend_credit(entry, unit_count);
            self.send_attempt(request.slot, node);
        }
        Some(())
    }
}
