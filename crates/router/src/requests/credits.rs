//! A router's side of flow control: writes wait here until their leader's node has granted credit.
//!
//! In the peer connections they would delay Raft. A write is refused only after [`MAX_CREDIT_WAIT`], which
//! also limits how fast a client can retry. See `journal/flow-control.md`.

use rustc_hash::FxHashMap;
use tailwater_types::{LeaderFeedback, NodeId, StreamName};

use super::Requests;
use super::fair_queue::FairQueue;
use super::route::WaitingRequest;
use crate::config::Millis;
use crate::{RouteError, UnavailableCause};

/// The credit of a node that has not answered recently.
const INITIAL_CREDIT: u16 = 512;
/// A write costs one unit of credit, and one more for each this many bytes.
const UNIT_BYTES: usize = 2 << 10;
/// A write of this many units is bulk. It needs no credit, and so cannot take it from small writes.
const MIN_BULK_UNIT_COUNT: u16 = 16;
/// No bulk write starts while those in flight to the node have this many units, which is 2 MiB.
const MAX_BULK_UNIT_COUNT: usize = 1024;
/// An attempt returns its credit at this age, so that a group that cannot commit does not block the others.
pub(super) const CREDIT_TIMEOUT: Millis = 500;
/// Counts only the time in which the node answers, so that the pause of a failover refuses nothing.
const MAX_CREDIT_WAIT: Millis = 2_000;
/// A group is hot with more unfinished writes than this, if they are also one in [`HOT_GROUP_DIVISOR`].
const MIN_HOT_GROUP_WRITE_COUNT: u32 = 16;
const HOT_GROUP_DIVISOR: usize = 8;

/// Writes wait in one queue for each class. The queues take turns, so busy clients do not delay quiet ones.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum ClientClass {
    /// A connection with few requests in progress.
    Quiet,
    /// Any other writer.
    #[default]
    Busy,
}

struct QueuedWrite {
    request: WaitingRequest,
    unit_count: u16,
    /// On the clock of the [`Account`].
    deadline: Millis,
}

/// The units of the unanswered writes to one node, and their limits.
struct Balance {
    credit: u16,
    used_unit_count: usize,
    bulk_unit_count: usize,
}

impl Default for Balance {
    fn default() -> Self {
        Self { credit: INITIAL_CREDIT, used_unit_count: 0, bulk_unit_count: 0 }
    }
}

impl Balance {
    fn has_credit(&self) -> bool {
        self.used_unit_count < self.credit.into()
    }

    fn blocks_bulk_write(&self, unit_count: u16) -> bool {
        unit_count >= MIN_BULK_UNIT_COUNT && self.bulk_unit_count >= MAX_BULK_UNIT_COUNT
    }

    fn get_counter(&mut self, unit_count: u16) -> &mut usize {
        if unit_count < MIN_BULK_UNIT_COUNT { &mut self.used_unit_count } else { &mut self.bulk_unit_count }
    }
}

#[derive(Default)]
struct Account {
    balance: Balance,
    /// Indexed by [`ClientClass`].
    queues: [FairQueue<QueuedWrite>; 2],
    next_queue_index: usize,
    /// Advances only while the node answers writes.
    clock: Millis,
    has_new_answer: bool,
}

impl Account {
    fn has_queued_writes(&self) -> bool {
        self.queues.iter().any(|queue| !queue.is_empty())
    }

    fn pop_sendable_write(&mut self) -> Option<QueuedWrite> {
        let indexes = [self.next_queue_index, self.next_queue_index ^ 1];
        indexes.into_iter().filter(|_| self.balance.has_credit()).find_map(|index| {
            let write = self.queues[index].pop_item(
                |write| self.balance.blocks_bulk_write(write.unit_count),
                |write| self.clock > write.deadline,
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
}

impl Credits {
    /// Returns an attempt's units, once. `credit` is the grant in the node's answer, if there is one.
    pub fn release_units(&mut self, node: NodeId, unit_count: &mut u16, credit: Option<u16>) {
        let unit_count = std::mem::take(unit_count);
        if unit_count == 0 && credit.is_none() {
            return;
        }
        let account = self.accounts.entry(node).or_default();
        *account.balance.get_counter(unit_count) -= usize::from(unit_count);
        if unit_count >= MIN_BULK_UNIT_COUNT {
            account.queues.iter_mut().for_each(FairQueue::unblock_groups);
        }
        if let Some(credit) = credit {
            (account.balance.credit, account.has_new_answer) = (credit.max(LeaderFeedback::MIN_CREDIT), true);
        }
        self.has_sendable_writes |= account.has_queued_writes();
    }

    /// Also forgets the nodes that are not in use.
    pub fn advance_time(&mut self, elapsed_time: Millis) {
        self.accounts.retain(|_, account| {
            let has_new_answer = std::mem::take(&mut account.has_new_answer);
            account.clock += if has_new_answer { elapsed_time } else { 0 };
            let Balance { used_unit_count, bulk_unit_count, .. } = account.balance;
            has_new_answer || used_unit_count + bulk_unit_count > 0 || account.has_queued_writes()
        });
    }
}

impl Requests {
    /// Sends the write in `slot` to `node`, or queues it.
    pub(super) fn dispatch_write(&mut self, slot: usize, node: NodeId) {
        let (account, entry) = (self.credits.accounts.entry(node).or_default(), &mut self.entries[slot]);
        let unit_count = u16::try_from(1 + entry.reserved_bytes / UNIT_BYTES).unwrap_or(u16::MAX);
        if account.has_queued_writes()
            || !account.balance.has_credit()
            || account.balance.blocks_bulk_write(unit_count)
        {
            let request = WaitingRequest { slot, sequence: entry.sequence };
            let write = QueuedWrite { request, unit_count, deadline: account.clock + MAX_CREDIT_WAIT };
            self.credits.has_sendable_writes |= account.balance.has_credit();
            return account.queues[entry.client_class as usize].push_item(entry.group, write);
        }
        entry.credit_unit_count = unit_count;
        *account.balance.get_counter(unit_count) += usize::from(unit_count);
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
        let QueuedWrite { request, unit_count, deadline } = account.pop_sendable_write()?;
        let is_overdue = account.clock > deadline;
        if !self.is_waiting(request) {
            return Some(());
        }
        let entry = &mut self.entries[request.slot];
        if self.routes[entry.group.0 as usize].leader != Some(node) {
            self.dispatch_request(request.slot);
        } else if is_overdue {
            self.fail_request(request.slot, RouteError::Unavailable(UnavailableCause::Overloaded));
        } else {
            entry.credit_unit_count = unit_count;
            *self.credits.accounts.get_mut(&node)?.balance.get_counter(unit_count) += usize::from(unit_count);
            self.send_attempt(request.slot, node);
        }
        Some(())
    }

    /// Returns whether to refuse a write to `name` at once. The last quarter of the memory for waiting
    /// requests is not for a hot group, and the last eighth is only for quiet clients.
    pub fn sheds_write(&self, name: &StreamName, class: ClientClass) -> bool {
        let eighth_bytes = self.config.get_request_budget_bytes() / 8;
        let is_hot_group = || {
            let write_count =
                self.get_group(name).map_or(0, |group| self.routes[group.0 as usize].write_count);
            write_count > MIN_HOT_GROUP_WRITE_COUNT
                && write_count as usize > self.write_count / HOT_GROUP_DIVISOR
        };
        self.reserved_bytes > 6 * eighth_bytes
            && ((class == ClientClass::Busy && self.reserved_bytes > 7 * eighth_bytes) || is_hot_group())
    }
}
