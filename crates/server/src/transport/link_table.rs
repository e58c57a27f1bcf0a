//! The links that some workers share, and the moment at which they are written.
//!
//! The last worker to finish its work writes for all, so that one tick or WAL sync gives each peer one packet.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tailwater_node::{AddressBook, Mailboxes};
use tailwater_types::{ClusterId, NodeId, WorkerIndex};

use super::link::{Link, run_link};
use super::{PeerSecurity, TransportMetrics};

/// What all links of a [`LinkTable`] share.
pub(crate) struct OutboundConfig {
    pub cluster_id: ClusterId,
    pub node_id: NodeId,
    /// The workers that send through these links.
    pub workers: Range<WorkerIndex>,
    /// A connection that has more unsent bytes than this when a frame is added is dropped.
    /// So is the fullest connection when all together have more than twice this.
    pub max_queued_bytes: usize,
    pub uses_compression: bool,
    pub addresses: AddressBook,
    pub mailboxes: Mailboxes,
    pub security: PeerSecurity,
    pub metrics: Arc<TransportMetrics>,
}

#[derive(Default)]
struct PendingWrites {
    /// Workers between [`LinkTable::begin_work`] and [`LinkTable::finish_work`].
    working_count: usize,
    links: Vec<Arc<Mutex<Link>>>,
    /// When the first of `links` was added.
    start_time: Option<Instant>,
}

/// The links of one worker, or of all workers of a node.
pub(crate) struct LinkTable {
    pub(super) config: OutboundConfig,
    links: Mutex<FxHashMap<NodeId, Arc<Mutex<Link>>>>,
    pending_writes: Mutex<PendingWrites>,
    pub has_thread: std::sync::atomic::AtomicBool,
}

impl LinkTable {
    pub fn new(config: OutboundConfig) -> Arc<Self> {
        Arc::new(Self {
            has_thread: false.into(),
            config,
            links: Mutex::default(),
            pending_writes: Mutex::default(),
        })
    }

    /// Returns the link to `destination`. The task of a new link runs on the caller's `LocalSet`.
    pub(super) fn open_link(self: &Arc<Self>, destination: NodeId) -> Arc<Mutex<Link>> {
        let start_link = || {
            let link = Arc::default();
            tokio::task::spawn_local(run_link(Arc::clone(&link), destination, self.clone()));
            link
        };
        self.links.lock().entry(destination).or_insert_with(start_link).clone()
    }

    /// Defers all writes until the matching [`Self::finish_work`].
    pub fn begin_work(&self) {
        self.pending_writes.lock().working_count += 1;
    }

    /// Returns the time at which the caller must begin and finish work again, if writes remain deferred.
    pub fn finish_work(&self, max_delay: Duration) -> Option<Instant> {
        let mut pending = self.pending_writes.lock();
        pending.working_count -= 1;
        if self.has_thread.load(std::sync::atomic::Ordering::Relaxed) && crate::knobs::get('w', 1) == 1 {
            return None;
        }
        let deadline = pending.start_time? + max_delay;
        if crate::knobs::get('p', 0) > 0 {
            drop(pending);
            return self.write_due_links(max_delay.is_zero()).then(|| Instant::now() + max_delay / 100);
        }
        let has_input = |worker| self.config.mailboxes.has_events(worker);
        if (pending.working_count > 0 || self.config.workers.clone().any(has_input))
            && Instant::now() < deadline
        {
            return Some(deadline);
        }
        drop(pending);
        self.write_overdue_frames(Duration::ZERO);
        None
    }

    /// Writes all deferred frames if the oldest has waited for `max_delay`.
    pub fn write_overdue_frames(&self, max_delay: Duration) {
        if crate::knobs::get('p', 0) > 0 {
            return;
        }
        let mut pending = self.pending_writes.lock();
        if pending.start_time.take_if(|time| time.elapsed() >= max_delay).is_some() {
            let links = std::mem::take(&mut pending.links);
            drop(pending);
            links.into_iter().for_each(|link| link.lock().start_write(&self.config.metrics));
        }
    }

    /// Returns whether writes remain.
    pub fn write_due_links(&self, is_forced: bool) -> bool {
        let mut links = std::mem::take(&mut self.pending_writes.lock().links);
        let now = Instant::now();
        links.retain(|link| {
            let Some(mut link) = link.try_lock() else { return true };
            let interval = (crate::knobs::get_micros('p', 0) * 1000 / link.message_count.max(1))
                .min(crate::knobs::get_micros('P', 3000));
            let is_due = is_forced || link.write_time.is_none_or(|time| time + interval <= now);
            if is_due {
                link.write_time = Some(now);
                link.start_write(&self.config.metrics);
            }
            !is_due
        });
        let mut pending = self.pending_writes.lock();
        pending.links.extend(links);
        pending.start_time = (!pending.links.is_empty()).then_some(now);
        !pending.links.is_empty()
    }

    /// Writes `link`, which has new frames, once no worker is working.
    pub(super) fn schedule_write(&self, link: Arc<Mutex<Link>>) {
        let mut pending = self.pending_writes.lock();
        pending.links.push(link);
        pending.start_time.get_or_insert_with(Instant::now);
        if pending.working_count == 0 {
            drop(pending);
            self.write_overdue_frames(Duration::ZERO);
        }
    }

    /// Keeps the memory for stalled peers independent of their number.
    pub(super) fn limit_total_bytes(&self) {
        let links = self.links.lock();
        let get_queued_bytes = |link: &&Arc<Mutex<Link>>| link.lock().get_queued_byte_count();
        let limit = 2 * self.config.max_queued_bytes;
        while links.values().map(|link| get_queued_bytes(&link)).sum::<usize>() > limit
            && let Some(link) = links.values().max_by_key(get_queued_bytes)
        {
            link.lock().discard_queue(limit);
        }
    }
}
