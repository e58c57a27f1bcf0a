//! The messages for one node that wait until a write is due.

use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering};
use std::time::Instant;

use parking_lot::Mutex;
use tailwater_gateway::WriteDelay;
use tailwater_types::{LossRate, Message};

use super::frame::FrameWriter;
use super::link::Link;
use super::link_table::LinkTable;
use super::link_turn::{LinkTurn, TurnTiming};

/// This many bytes are due at once.
const MAX_DEFERRED_BYTES: usize = 48 << 10;

/// What makes a batch due before it is full.
#[derive(Clone, Copy)]
pub(super) enum WriteRule {
    Never,
    Delay(WriteDelay),
    /// See [`LinkTurn::try_take_turn`].
    Turns {
        timing: TurnTiming,
        answered_time: Instant,
    },
}

#[derive(Default)]
struct Batch {
    frames: FrameWriter,
    urgent_frames: Option<FrameWriter>,
    bulk_frames: FrameWriter,
    /// The bytes that have ever entered `bulk_frames`.
    bulk_end_position: u64,
    message_count: u32,
    carries_entries: bool,
    write_time: Option<Instant>,
}

/// The batch has its own lock, so that workers add to it while one of them compresses, encrypts and writes.
pub(super) struct LinkQueue {
    pub link: Arc<Mutex<Link>>,
    /// Locked after `link`.
    batch: Mutex<Batch>,
    /// The link's [`LossRate`] at its last write, which workers read without waiting for a write in progress.
    loss_rate: AtomicU8,
    turn: Arc<LinkTurn>,
}

impl LinkQueue {
    pub fn new(turn: Arc<LinkTurn>) -> Self {
        let (link, batch, loss_rate) = Default::default();
        Self { link, batch, loss_rate, turn }
    }

    /// Takes `frames`, which hold `message_count` messages. Returns whether they begin a batch.
    pub fn add_frames(&self, frames: &mut FrameWriter, message_count: u32, carries_entries: bool) -> bool {
        let mut batch = self.batch.lock();
        batch.frames.take_frames(frames);
        batch.carries_entries |= carries_entries;
        batch.message_count += message_count;
        batch.message_count == message_count
    }

    /// Takes `frames`, which hold one message, for the bulk queue. Returns whether they begin a batch, and the
    /// position of their end.
    pub fn add_bulk_frames(&self, frames: &mut FrameWriter) -> (bool, u64) {
        frames.finish_frame();
        let mut batch = self.batch.lock();
        batch.bulk_end_position += frames.get_queued_byte_count() as u64;
        batch.bulk_frames.take_frames(frames);
        batch.message_count += 1;
        (batch.message_count == 1, batch.bulk_end_position)
    }

    /// Adds a message that overtakes all others. Returns whether it begins a batch.
    pub fn add_urgent_message(&self, message: &Message) -> bool {
        let mut batch = self.batch.lock();
        batch.urgent_frames.get_or_insert_default().push_value(message);
        batch.message_count += 1;
        batch.message_count == 1
    }

    /// Returns whether the caller must write the batch.
    pub fn try_begin_write(&self, rule: WriteRule, now: Instant) -> bool {
        let batch = self.batch.lock();
        batch.frames.get_queued_byte_count() + batch.bulk_frames.get_queued_byte_count() >= MAX_DEFERRED_BYTES
            || match rule {
                WriteRule::Never => false,
                WriteRule::Delay(delay) => batch.write_time.is_none_or(|time| {
                    now.saturating_duration_since(time) >= delay.compute_interval(batch.message_count)
                }),
                WriteRule::Turns { timing, answered_time } => {
                    self.turn.try_take_turn(timing, batch.write_time, answered_time, now)
                }
            }
    }

    pub fn get_loss_rate(&self) -> LossRate {
        LossRate(self.loss_rate.load(Ordering::Relaxed))
    }

    /// Returns the number of bytes that the socket has yet to accept.
    pub fn write_batch(&self, table: &LinkTable, now: Instant) -> usize {
        let (config, mut link) = (&table.config, self.link.lock());
        link.compression.is_paused = table.is_compression_paused(now);
        let mut batch = self.batch.lock();
        config.metrics.sent_message_count.fetch_add(batch.message_count.into(), Ordering::Relaxed);
        (batch.message_count, batch.write_time) = (0, Some(now));
        link.carries_entries = batch.carries_entries;
        let Batch { frames, urgent_frames, bulk_frames, .. } = &mut *batch;
        urgent_frames.take().into_iter().for_each(|frames| link.add_urgent_frames(frames));
        link.add_frames(frames, bulk_frames, config.max_queued_bytes);
        drop(batch);
        link.start_write(&config.metrics);
        self.loss_rate.store(link.measure_loss(now).0, Ordering::Relaxed);
        link.get_queued_byte_count()
    }
}
