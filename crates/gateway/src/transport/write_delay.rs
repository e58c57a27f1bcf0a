//! The rule for when a busy node writes to a socket, and the client connections that wait under it.
//!
//! A packet costs about the same for one message as for a hundred. A socket is written once its waiting messages,
//! multiplied by the time since its last write, reach that cost. The interval between writes is then inversely
//! proportional to the square root of the socket's message rate, which gives the least total delay for any total
//! number of packets. An idle socket never waits. See `journal/write-delay.md`.

use std::task::Waker;
use std::time::Duration;

use tokio::time::Instant;

/// Output to a client counts as one message for each this many bytes, about the size of a chat event.
const BYTES_PER_MESSAGE: usize = 400;
/// This much output is written at once.
const MAX_DEFERRED_BYTES: usize = 32 << 10;

/// When to write to a socket. By default, always at once.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct WriteDelay {
    /// The cost of a packet, as a delay summed over messages.
    pub packet_cost: Duration,
    /// No message waits beyond this time after the socket's last write.
    pub max_interval: Duration,
}

impl WriteDelay {
    /// Returns the time from a socket's last write until `message_count` messages are due.
    pub fn compute_interval(self, message_count: u32) -> Duration {
        self.max_interval.min(self.packet_cost / message_count.max(1))
    }
}

/// The connections of one worker that hold output back.
#[derive(Default)]
pub struct DeferredWrites {
    /// The rule and the start of the worker's cycle, unless nothing may wait.
    cycle: Option<(WriteDelay, Instant)>,
    /// Whether even output that is due waits for the next [`Self::begin_cycle`].
    is_holding: bool,
    deadlines: Vec<(Instant, Waker)>,
}

impl DeferredWrites {
    pub fn hold_writes(&mut self) {
        self.is_holding = true;
    }

    /// Wakes the connections whose output is due under `delay`.
    pub fn begin_cycle(&mut self, delay: WriteDelay) {
        self.is_holding = false;
        self.cycle = (delay != WriteDelay::default()).then(|| (delay, Instant::now()));
        let is_due = |(deadline, _): &mut (Instant, _)| self.cycle.is_none_or(|(_, now)| *deadline <= now);
        self.deadlines.extract_if(.., is_due).for_each(|(_, task)| task.wake());
    }
}

/// One connection's state under the rule.
#[derive(Default)]
pub struct WriteSchedule {
    write_time: Option<Instant>,
    /// When the connection is woken, while it holds output back.
    deadline: Option<Instant>,
}

impl WriteSchedule {
    pub fn is_deferring(&self) -> bool {
        self.deadline.is_some()
    }

    /// Returns whether `byte_count` bytes must wait, in which case `task` is woken when they are due.
    pub fn try_defer_write(&mut self, byte_count: usize, writes: &mut DeferredWrites, task: &Waker) -> bool {
        let previous_deadline = self.deadline.take();
        let Some((delay, now)) = writes.cycle.filter(|_| byte_count > 0) else { return false };
        let interval = delay.compute_interval((byte_count / BYTES_PER_MESSAGE) as u32);
        let deadline = self.write_time.map_or(now, |time| now.max(time + interval));
        let must_wait = (writes.is_holding || now < deadline) && byte_count < MAX_DEFERRED_BYTES;
        self.deadline = must_wait.then_some(deadline);
        match self.deadline {
            None => self.write_time = Some(now),
            Some(deadline) if now < deadline && self.deadline == previous_deadline => {}
            Some(deadline) => writes.deadlines.push((deadline, task.clone())),
        }
        self.is_deferring()
    }
}
