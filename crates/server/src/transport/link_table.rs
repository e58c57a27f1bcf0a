//! The links that some workers share, and the moment at which they are written.
//!
//! Whichever worker finds a link due under the current [`WriteRule`] writes it for all.

use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tailwater_node::{AddressBook, Mailboxes, VersionGate};
use tailwater_types::{ClusterId, NodeId, WorkerIndex};

use super::connection::PairKey;
use super::link_queue::{LinkQueue, WriteRule};
use super::link_task::run_link;
use super::{CompressionScope, PeerSecurity, Readers, TransportMetrics};
use crate::batch_clock::BatchClock;

/// What all links of a [`LinkTable`] share.
pub(crate) struct OutboundConfig {
    pub cluster_id: ClusterId,
    pub node_id: NodeId,
    /// The workers that send through these links.
    pub workers: Range<WorkerIndex>,
    /// A connection that has more unsent bytes than this when a frame is added is dropped.
    /// So is the fullest connection when all together have more than twice this.
    pub max_queued_bytes: usize,
    pub compression: CompressionScope,
    pub clock: Arc<BatchClock>,
    pub addresses: AddressBook,
    pub versions: Arc<VersionGate>,
    pub mailboxes: Mailboxes,
    pub readers: Arc<Readers>,
    pub security: PeerSecurity,
    pub metrics: Arc<TransportMetrics>,
}

impl OutboundConfig {
    pub(super) fn get_pair_key(&self, node: NodeId) -> PairKey {
        let is_shared = self.workers.len() >= self.mailboxes.get_worker_count();
        PairKey { node, worker: (!is_shared).then_some(self.workers.start) }
    }
}

/// The links of one worker, or of all workers of a node.
pub(crate) struct LinkTable {
    pub(super) config: OutboundConfig,
    queues: Mutex<FxHashMap<NodeId, Arc<LinkQueue>>>,
    /// The queues that hold messages.
    pending_queues: Mutex<Vec<Arc<LinkQueue>>>,
    compression_pause_end: Mutex<Option<Instant>>,
}

impl LinkTable {
    pub fn new(config: OutboundConfig) -> Arc<Self> {
        let (queues, pending_queues, compression_pause_end) = Default::default();
        Arc::new(Self { config, queues, pending_queues, compression_pause_end })
    }

    /// Has no effect if the operator has chosen to compress all links.
    pub fn pause_compression(&self, end_time: Instant) {
        if self.config.compression == CompressionScope::LinksBetweenZones {
            *self.compression_pause_end.lock() = Some(end_time);
        }
    }

    pub(super) fn is_compression_paused(&self, now: Instant) -> bool {
        self.compression_pause_end.lock().is_some_and(|end_time| now < end_time)
    }

    /// Returns the queue for `destination`. The task of a new link runs on the caller's `LocalSet`.
    pub(super) fn open_link(self: &Arc<Self>, destination: NodeId) -> Arc<LinkQueue> {
        let start_link = || {
            let key = self.config.get_pair_key(destination);
            let turn = self.config.readers.pairs.update_pair(key, |pair| pair.turn.clone());
            let queue = Arc::new(LinkQueue::new(turn));
            tokio::task::spawn_local(run_link(queue.link.clone(), destination, self.clone()));
            queue
        };
        self.queues.lock().entry(destination).or_insert_with(start_link).clone()
    }

    /// Notes that `queue` has begun a batch.
    pub(super) fn schedule_write(&self, queue: Arc<LinkQueue>) {
        self.pending_queues.lock().push(queue);
    }

    /// Writes during a worker's turn. In a long cycle, all but full batches wait for [`Self::write_due_links`].
    pub(super) fn write_early_links(&self) {
        let clock = &self.config.clock;
        self.write_links(|_| match clock.get_long_cycle() {
            Some(_) => WriteRule::Never,
            None => WriteRule::Delay(clock.get_write_delay()),
        });
    }

    /// Returns whether messages remain that are not due, for which the caller must call again.
    pub fn write_due_links(&self) -> bool {
        let OutboundConfig { clock, mailboxes, workers, .. } = &self.config;
        self.write_links(|now| match clock.get_turn_timing() {
            Some(timing) => {
                // No commit waits for a worker without groups.
                let shards_end = workers.end.min(mailboxes.get_layout().shard_count as WorkerIndex);
                let input_time = mailboxes.find_oldest_unanswered_time(workers.start..shards_end);
                WriteRule::Turns {
                    timing,
                    answered_time: input_time.map_or(now, |time| now.min(time.into_std())),
                }
            }
            None => WriteRule::Delay(clock.get_write_delay()),
        })
    }

    fn write_links(&self, select_rule: impl FnOnce(Instant) -> WriteRule) -> bool {
        let mut pending_queues = self.pending_queues.lock();
        if pending_queues.is_empty() {
            return false;
        }
        let now = Instant::now();
        let rule = select_rule(now);
        let due_queues: Vec<_> =
            pending_queues.extract_if(.., |queue| queue.try_begin_write(rule, now)).collect();
        let has_pending_queues = !pending_queues.is_empty();
        drop(pending_queues);
        let blocked_bytes = due_queues.iter().map(|queue| queue.write_batch(self, now)).max();
        if let Some(byte_count @ 1..) = blocked_bytes {
            self.limit_total_bytes(byte_count);
        }
        has_pending_queues
    }

    /// Keeps the memory for stalled peers independent of their number. A link has grown to `queued_bytes`.
    fn limit_total_bytes(&self, queued_bytes: usize) {
        let queues = self.queues.lock();
        let get_queued_bytes = |queue: &&Arc<LinkQueue>| queue.link.lock().get_queued_byte_count();
        let limit = 2 * self.config.max_queued_bytes;
        // The total can exceed its limit only if some link exceeds an equal share.
        while queued_bytes > limit / queues.len()
            && queues.values().map(|queue| get_queued_bytes(&queue)).sum::<usize>() > limit
            && let Some(queue) = queues.values().max_by_key(get_queued_bytes)
        {
            queue.link.lock().discard_queue(limit);
        }
    }
}
