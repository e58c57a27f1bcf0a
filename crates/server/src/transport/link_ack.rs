//! Detects a message connection whose bytes no longer arrive.
//!
//! TCP's own timeouts end at a proxy, which acknowledges segments while its destination is gone. So the receiver
//! answers a read with an *ack*, unless it has just sent one. An idle connection carries none.

use std::time::{Duration, Instant};

const MIN_ACK_INTERVAL: Duration = Duration::from_secs(1);
/// The interval of [`AckMonitor::check_acks`]. The monitor counts checks, so a pause of the sender is no timeout.
pub(super) const CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// A write that follows the last ack by this many checks must cause another.
const ACK_DUE_CHECK_COUNT: u32 = 2;
/// The connection has failed if that ack is missing at this many further checks. An ack can wait for one check.
const FAILURE_CHECK_COUNT: u32 = 3;

const _: () =
    assert!(CHECK_INTERVAL.as_millis() * (ACK_DUE_CHECK_COUNT as u128 - 1) > MIN_ACK_INTERVAL.as_millis());

/// The receiver's side.
pub(super) struct AckSchedule {
    last_ack_time: Instant,
}

impl AckSchedule {
    /// Call it before the answer to the handshake, which counts as the first ack.
    pub fn new() -> Self {
        Self { last_ack_time: Instant::now() }
    }

    /// Returns whether a read of messages must be acknowledged.
    pub fn record_read(&mut self) -> bool {
        let is_due = self.last_ack_time.elapsed() >= MIN_ACK_INTERVAL;
        if is_due {
            self.last_ack_time = Instant::now();
        }
        is_due
    }
}

/// The sender's side.
#[derive(Default)]
pub(super) struct AckMonitor {
    /// Checks since the last ack.
    check_count: u32,
    /// `check_count` at the first write that must cause an ack.
    due_check_count: Option<u32>,
}

impl AckMonitor {
    pub fn record_write(&mut self) {
        if self.check_count >= ACK_DUE_CHECK_COUNT {
            self.due_check_count.get_or_insert(self.check_count);
        }
    }

    pub fn record_ack(&mut self) {
        *self = Self::default();
    }

    /// Fails if an ack is overdue.
    pub fn check_acks(&mut self) -> std::io::Result<()> {
        self.check_count += 1;
        match self.due_check_count.is_some_and(|count| self.check_count >= count + FAILURE_CHECK_COUNT) {
            true => Err(std::io::Error::new(
                std::io::ErrorKind::TimedOut,
                "the peer has stopped acknowledging messages",
            )),
            false => Ok(()),
        }
    }
}
