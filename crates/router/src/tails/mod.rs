//! Tails: readers that share one subscription per stream.
//!
//! A subscription knows its stream's metadata and holds a window of recent bytes. A reader is a
//! position. It takes its next chunk from the window if that has the position, and from a shared
//! page read otherwise. Pushes are thus only a fast path: it suffices that the subscription learns
//! the tail offset, and missing, repeated or evicted bytes all take the same fallback.

mod attachment;
mod fan_out;
mod fetch;
mod join;
mod paged_slab;
mod prefetch;
mod reader;
mod reconnects;
mod refresh;
mod refresh_queue;
mod subscription;
mod watch;
mod window;

use std::collections::{BTreeSet, VecDeque};
use std::hash::Hash;

use rustc_hash::FxHashMap;
use tailwater_budget::{Budget, Reservation};
use tailwater_types::{GroupId, StreamId, StreamName, StreamOffset};

use self::attachment::Attachments;
use self::fan_out::WakeQueue;
use self::join::{Join, JoinBatch, JoinQueue};
use self::paged_slab::PagedSlab;
use self::reader::Reader;
use self::reconnects::Reconnects;
pub use self::reconnects::TailPolicy;
use self::refresh_queue::RefreshQueue;
use self::subscription::Subscription;
pub use self::watch::WatchOutcome;
use self::watch::{WatchRead, Watches};
use crate::RouterConfig;
use crate::config::Millis;
use crate::requests::{Completion, Requests};

const RETAINED_CAPACITY: usize = 4096;
/// A waiting read outlives its last reader by at most this long.
const READ_SWEEP_INTERVAL: Millis = 100;

/// One incarnation of a stream.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct StreamKey {
    pub group: GroupId,
    pub stream_id: StreamId,
}

/// The purpose of a read that this layer submits.
pub(crate) enum TailRead {
    /// Opens tails.
    Join(JoinBatch),
    /// Subscribes again or renews `Stream-TTL`.
    Refresh(StreamKey),
    /// Reads the page at a position that the window lacks.
    Fetch(StreamKey, StreamOffset),
    /// Subscribes without a reader.
    Watch(WatchRead),
}

pub(crate) struct Tails {
    now: Millis,
    window_budget_bytes: usize,
    subscriptions: PagedSlab<Subscription>,
    subscription_slots: FxHashMap<StreamKey, u32>,
    readers: PagedSlab<Reader>,
    joins: PagedSlab<Join>,
    /// Has an entry for each name with an unfinished join read.
    join_queues: FxHashMap<StreamName, JoinQueue>,
    /// The slots of the readers that have asked for each unfinished fetch. Some may be stale.
    fetches: FxHashMap<(StreamKey, StreamOffset), Vec<u32>>,
    /// Failed fetches with their retry times, ascending.
    delayed_fetches: VecDeque<(Millis, StreamKey, StreamOffset)>,
    attachments: Attachments,
    refresh_queue: RefreshQueue,
    wake_queue: WakeQueue,
    watches: Watches,
    reconnects: Reconnects,
    /// At most one timer for each subscription slot. An idle subscription without a TTL has none.
    timers: BTreeSet<(Millis, u32)>,
    /// The bytes of all windows.
    window_memory: Reservation,
    next_read_sweep_time: Millis,
    is_draining: bool,
}

/// Releases the memory of a burst.
fn shrink_sparse_map<K: Eq + Hash, V>(map: &mut FxHashMap<K, V>) {
    if map.capacity() > RETAINED_CAPACITY.max(8 * map.len()) {
        map.shrink_to(2 * map.len());
    }
}

impl Tails {
    pub fn new(config: RouterConfig) -> Self {
        Self {
            now: 0,
            window_budget_bytes: config.get_window_budget_bytes(),
            subscriptions: PagedSlab::new(),
            subscription_slots: FxHashMap::default(),
            readers: PagedSlab::new(),
            joins: PagedSlab::new(),
            join_queues: FxHashMap::default(),
            fetches: FxHashMap::default(),
            delayed_fetches: VecDeque::new(),
            attachments: Attachments::default(),
            refresh_queue: RefreshQueue::default(),
            wake_queue: WakeQueue::default(),
            watches: Watches::default(),
            reconnects: Reconnects::default(),
            timers: BTreeSet::new(),
            window_memory: Budget::new(config.get_window_budget_bytes()).create_reservation(),
            next_read_sweep_time: 0,
            is_draining: false,
        }
    }

    pub fn set_time(&mut self, now: Millis) {
        self.now = now;
    }

    pub fn get_subscription_count(&self) -> usize {
        self.subscriptions.len()
    }

    /// Includes the tails that are being opened.
    pub fn get_tail_count(&self) -> usize {
        self.readers.len() + self.joins.len()
    }

    pub fn get_open_tail_count(&self) -> usize {
        self.readers.len()
    }

    pub fn get_window_bytes(&self) -> usize {
        self.window_memory.get_byte_count()
    }

    fn find_subscription(&self, stream: StreamKey) -> Option<usize> {
        self.subscription_slots.get(&stream).map(|slot| *slot as usize)
    }

    /// Must follow every call that can finish a request.
    pub fn process_completions(&mut self, requests: &mut Requests) {
        while let Some(read) = requests.pop_cold_tail_read() {
            self.release_read_slot(read);
        }
        while let Some(Completion { read, is_cold, result }) = requests.completions.pop() {
            if !is_cold {
                self.release_read_slot(&read);
            }
            match read {
                TailRead::Join(batch) => self.finish_join_read(requests, batch, result),
                TailRead::Refresh(stream) => self.finish_refresh(requests, stream, is_cold, result),
                TailRead::Watch(watch) => self.finish_watch_read(watch, result),
                TailRead::Fetch(stream, offset) => {
                    self.finish_fetch(requests, stream, offset, result.map(|(result, _)| result));
                }
            }
        }
    }

    /// Lets the next read of this kind start, once `read` has ended or waits for the object store.
    fn release_read_slot(&mut self, read: &TailRead) {
        match read {
            TailRead::Refresh(stream) => self.refresh_queue.finish_refresh(stream.group),
            TailRead::Watch(_) => self.watches.read_count -= 1,
            TailRead::Join(_) | TailRead::Fetch(..) => {}
        }
    }

    fn is_read_needed(&self, read: &TailRead) -> bool {
        match read {
            TailRead::Join(batch) => self.has_waiting_join(batch),
            TailRead::Refresh(stream) => self.find_subscription(*stream).is_some(),
            TailRead::Fetch(stream, offset) => self.has_fetching_reader(*stream, *offset),
            TailRead::Watch(watch) => watch.has_receiver(),
        }
    }

    pub fn advance_timers(&mut self, requests: &mut Requests) {
        if self.now >= self.next_read_sweep_time {
            self.next_read_sweep_time = self.now + READ_SWEEP_INTERVAL;
            requests.abort_unneeded_tail_reads(|read| self.is_read_needed(read));
            self.process_completions(requests);
        }
        self.attachments.expire_endings(self.now);
        self.refresh_queue.refill_tokens(self.reconnects.is_ending_all().then(|| self.subscriptions.len()));
        self.retry_delayed_fetches(requests);
        self.run_subscription_timers(requests);
        self.sweep_watches(requests);
        self.pace_reconnects();
        shrink_sparse_map(&mut self.subscription_slots);
        shrink_sparse_map(&mut self.join_queues);
        shrink_sparse_map(&mut self.fetches);
    }

    /// Runs a bounded part of the deferred work.
    pub fn run_time_slice(&mut self, requests: &mut Requests) {
        // A large request may have displaced cold reads.
        self.process_completions(requests);
        self.detach_lost_subscriptions();
        // The active streams can go first only once all lost subscriptions are queued.
        if !self.attachments.has_lost_lists() {
            self.submit_refreshes(requests);
        }
        self.begin_wake_slice();
    }

    pub fn has_deferred_work(&self) -> bool {
        !self.wake_queue.is_empty()
            || self.refresh_queue.has_ready_work()
            || self.attachments.has_lost_lists()
    }
}

#[cfg(test)]
mod tests {
    use tailwater_types::{Bytes, Expiry, Lineage, NodeId, StreamInfo};

    use super::*;

    #[test]
    fn shrink_tables_after_a_burst_of_tails() {
        const TAIL_COUNT: usize = 10_000;
        let config = RouterConfig {
            node_id: NodeId(1),
            worker: 0,
            partitioning: 1.into(),
            seed: 1,
            memory_budget_bytes: 64 << 20,
        };
        let (mut tails, mut requests) = (Tails::new(config), Requests::new(config));
        let open_tail = |index| {
            let info = StreamInfo {
                writer_timeout_seconds: None,
                lineage: Lineage::EMPTY,
                stream_id: StreamId(index as u64),
                content_type: "text/plain".into(),
                start_offset: StreamOffset::ZERO,
                tail_offset: StreamOffset::ZERO,
                close_reason: None,
                expiry: Expiry::Retention,
            };
            let name = StreamName::parse(&format!("s{index}")).unwrap();
            let slot = tails.upsert_subscription(&requests, &name, GroupId(0), &info, NodeId(2));
            tails.add_reader(slot, StreamOffset::ZERO, Bytes::new())
        };
        let reader_slots: Vec<_> = (1..=TAIL_COUNT).map(open_tail).collect();
        // The last tail stays open, and has the highest slots.
        reader_slots[..TAIL_COUNT - 1].iter().for_each(|&slot| tails.remove_reader(slot));
        for second in 1..=600 {
            tails.set_time(1000 * second);
            tails.advance_timers(&mut requests);
        }
        assert_eq!((tails.get_tail_count(), tails.get_subscription_count()), (1, 1));
        assert_eq!(tails.get_reader_name(reader_slots[TAIL_COUNT - 1]).as_str(), format!("s{TAIL_COUNT}"));
        let capacities =
            [tails.readers.capacity(), tails.subscriptions.capacity(), tails.subscription_slots.capacity()];
        assert!(
            capacities.iter().all(|&capacity| capacity < TAIL_COUNT / 2),
            "the tables keep their peak capacity"
        );
    }
}
