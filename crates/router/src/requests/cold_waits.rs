//! The requests whose leader has reported that they wait for the object store. See `journal/cold-waits.md`.
//!
//! Such a request is *cold* until it ends. It holds memory only within the cold share of the budget, and no credit.

use std::cmp::Reverse;

use rustc_hash::FxHashMap;
use tailwater_types::{ClientId, NodeId, Request, RequestClass};

use super::{Entry, Owner, Requests, State};
use crate::config::Millis;
use crate::{RouteError, UnavailableCause};

/// While cold requests hold more of the budget, a client with more than an equal share of that starts no further read.
const UNSHARED_COLD_PERCENT: usize = 54;
/// While they hold more, no client does.
const INITIAL_COLD_PERCENT: usize = 62;
/// While they hold more, even writes and the later pages of a response are refused.
const COLD_PERCENT: usize = 68;
/// Beyond this part of the budget, writes are shed.
const RECLAIM_PERCENT: usize = 75;
/// The object store counts as slow while a cold request is this old.
const SLOW_STORE_AGE: Millis = 1_000;

/// The part of [`Requests::reserved_bytes`] that cold requests hold.
#[derive(Default)]
pub(super) struct ColdMemory {
    byte_count: usize,
    bytes_by_client: FxHashMap<ClientId, usize>,
}

impl ColdMemory {
    pub(super) fn charge_entry(&mut self, entry: &Entry) {
        self.byte_count += entry.reserved_bytes;
        *self.bytes_by_client.entry(entry.context.client_id).or_default() += entry.reserved_bytes;
    }

    pub(super) fn release_entry(&mut self, entry: &Entry) {
        self.byte_count -= entry.reserved_bytes;
        let client_bytes = self.bytes_by_client.entry(entry.context.client_id).or_default();
        *client_bytes -= entry.reserved_bytes;
        if *client_bytes == 0 {
            self.bytes_by_client.remove(&entry.context.client_id);
        }
    }
}

impl Requests {
    /// Handles [`tailwater_types::Reply::ColdPage`] from `leader`. A read keeps only the memory for `page_bytes`.
    pub(super) fn begin_cold_wait(&mut self, slot: usize, leader: NodeId, page_bytes: usize) {
        let entry = &mut self.entries[slot];
        self.credits.release_units(leader, entry, None);
        if entry.is_cold {
            return;
        }
        if !self.admits_cold_request(&self.entries[slot]) {
            return self.refuse_cold_request(slot);
        }
        self.release_memory(slot);
        let entry = &mut self.entries[slot];
        entry.is_cold = true;
        entry.limit_page_bytes(page_bytes);
        entry.owner.wake_client();
        self.cold_tail_slots.extend(matches!(entry.owner, Owner::Tails(_)).then_some(slot));
        self.charge_memory(slot);
    }

    /// Returns whether `slot` still holds a cold request.
    pub fn is_cold(&self, slot: usize) -> bool {
        self.entries.get(slot).is_some_and(|entry| entry.is_cold)
    }

    /// Ends a request that waits for the object store. A write ends with its leader's answer, because only that shows
    /// whether it has had an effect.
    pub fn refuse_cold_request(&mut self, slot: usize) {
        let entry = &self.entries[slot];
        match (&entry.state, &entry.request) {
            (State::Finished, _) => {}
            (State::InFlight(_), Request::Write(_)) => self.send_cancellation(slot),
            _ => self.abort_request(slot, RouteError::Unavailable(UnavailableCause::ColdReadsOverloaded)),
        }
    }

    /// Refuses the newest cold requests until a large request of `byte_count` bytes fits, if the object store is slow.
    /// Otherwise they soon end by themselves.
    #[cold]
    pub(super) fn reclaim_cold_memory(&mut self, byte_count: usize) {
        let mut excess_bytes =
            (self.reserved_bytes + byte_count).saturating_sub(self.get_budget_share(RECLAIM_PERCENT));
        if excess_bytes == 0 || self.cold_memory.byte_count == 0 {
            return;
        }
        let is_waiting = |entry: &Entry| entry.is_cold && !matches!(entry.state, State::Finished);
        let mut slots: Vec<_> =
            self.entries.iter().filter(|(_, entry)| is_waiting(entry)).map(|(slot, _)| slot).collect();
        if slots.iter().all(|&slot| self.now < self.entries[slot].submission_time + SLOW_STORE_AGE) {
            return;
        }
        // The memory of a write returns only with its leader's answer, so writes go last.
        slots.sort_unstable_by_key(|&slot| {
            (matches!(self.entries[slot].request, Request::Write(_)), Reverse(self.entries[slot].sequence))
        });
        for slot in slots {
            if excess_bytes == 0 {
                break;
            }
            excess_bytes = excess_bytes.saturating_sub(self.entries[slot].reserved_bytes);
            self.refuse_cold_request(slot);
        }
    }

    fn admits_cold_request(&self, entry: &Entry) -> bool {
        let ColdMemory { byte_count, bytes_by_client } = &self.cold_memory;
        let equal_share = self.get_budget_share(UNSHARED_COLD_PERCENT) / bytes_by_client.len().max(1);
        let exceeds_share =
            bytes_by_client.get(&entry.context.client_id).is_some_and(|bytes| *bytes > equal_share);
        let max_percent = match entry.context.work_class {
            RequestClass::InitialRead if exceeds_share => UNSHARED_COLD_PERCENT,
            RequestClass::InitialRead => INITIAL_COLD_PERCENT,
            _ => COLD_PERCENT,
        };
        // Pages are small when the budget is nearly full. Other requests can be as large as the hot reads' share.
        let added_bytes = if matches!(entry.request, Request::Read(_)) { 0 } else { entry.reserved_bytes };
        *byte_count == 0 || byte_count + added_bytes <= self.get_budget_share(max_percent)
    }
}
