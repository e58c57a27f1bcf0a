//! A leader's side of flow control: the credit that it grants, and the writes that wait for its budgets.
//!
//! The credit follows the worker's own queue delay and not the round trip, so a slow link or disk does not
//! limit the throughput. See `journal/flow-control.md`.

use std::collections::VecDeque;
use std::time::Duration;

use tailwater_types::limits::MAX_APPEND_BYTES;
use tailwater_types::{GroupId, LeaderFeedback, StreamCommand};

use crate::Shard;
use crate::output::Requester;

/// The credit shrinks while input waits longer than this for the worker.
const TARGET_QUEUE_DELAY: Duration = Duration::from_millis(10);
/// With fewer writes in a tick, a delay has another cause, and less credit would not shorten it.
const MIN_CONGESTING_WRITE_COUNT: usize = 256;
/// A write waits this long for an exhausted budget before it is refused.
const MAX_BUDGET_WAIT: Duration = Duration::from_secs(2);
const MAX_WAITING_BYTES: usize = 2 * MAX_APPEND_BYTES;
/// The memory of a waiting write beside its payload.
const WRITE_OVERHEAD_BYTES: usize = 512;

struct WaitingWrite {
    group: GroupId,
    requester: Requester,
    command: StreamCommand,
    deadline: Duration,
}

pub(crate) struct Admission {
    /// Every router gets the same credit, so they share the shard equally.
    credit: u16,
    /// The writes and the longest queue delay since the last tick.
    write_count: usize,
    queue_delay: Duration,
    /// In their order of arrival, which no later write overtakes.
    waiting_writes: VecDeque<WaitingWrite>,
    waiting_bytes: usize,
}

impl Default for Admission {
    fn default() -> Self {
        let (write_count, queue_delay, waiting_writes, waiting_bytes) = Default::default();
        Self { credit: LeaderFeedback::MAX_CREDIT, write_count, queue_delay, waiting_writes, waiting_bytes }
    }
}

impl Admission {
    pub(crate) fn build_feedback(&self, commit_time: Duration) -> LeaderFeedback {
        LeaderFeedback { credit: self.credit, commit_microseconds: commit_time.as_micros() as u32 }
    }

    pub(crate) fn handle_tick(&mut self) {
        let (write_count, queue_delay) =
            (std::mem::take(&mut self.write_count), std::mem::take(&mut self.queue_delay));
        let is_congested = !self.waiting_writes.is_empty()
            || (queue_delay > TARGET_QUEUE_DELAY && write_count >= MIN_CONGESTING_WRITE_COUNT);
        let credit = if is_congested { self.credit - self.credit / 4 } else { self.credit + self.credit / 8 };
        self.credit = credit.clamp(LeaderFeedback::MIN_CREDIT, LeaderFeedback::MAX_CREDIT);
    }

    /// Returns whether the first waiting write must now be proposed or refused.
    pub(crate) fn has_due_write(&self, is_overloaded: bool, now: Duration) -> bool {
        let is_due = |write: &WaitingWrite| {
            !is_overloaded || write.deadline <= now || self.waiting_bytes > MAX_WAITING_BYTES
        };
        self.waiting_writes.front().is_some_and(is_due)
    }
}

impl Shard {
    /// Reports how long the oldest input of a turn has waited until the end of that turn.
    pub fn record_queue_delay(&mut self, delay: Duration) {
        self.context.admission.queue_delay = self.context.admission.queue_delay.max(delay);
    }

    #[inline]
    pub(crate) fn admit_write(&mut self, group: GroupId, requester: Requester, command: StreamCommand) {
        let admission = &mut self.context.admission;
        admission.write_count += 1;
        if !self.context.memory.is_overloaded() && admission.waiting_writes.is_empty() {
            return self.execute_write(group, requester, command);
        }
        admission.waiting_bytes += WRITE_OVERHEAD_BYTES + command.operation.get_byte_count();
        let deadline = self.context.now + MAX_BUDGET_WAIT;
        admission.waiting_writes.push_back(WaitingWrite { group, requester, command, deadline });
    }

    /// Releases a bounded part, so that the budgets are checked again before the rest.
    pub(crate) fn release_waiting_writes(&mut self) {
        let remaining_bytes = self
            .context
            .admission
            .waiting_bytes
            .min(MAX_WAITING_BYTES)
            .saturating_sub(MAX_WAITING_BYTES / 16);
        while self.context.admission.waiting_bytes > remaining_bytes
            && self.context.admission.has_due_write(self.context.memory.is_overloaded(), self.context.now)
            && let Some(write) = self.context.admission.waiting_writes.pop_front()
        {
            self.context.admission.waiting_bytes -=
                WRITE_OVERHEAD_BYTES + write.command.operation.get_byte_count();
            self.execute_write(write.group, write.requester, write.command);
        }
    }

    #[inline]
    fn execute_write(&mut self, group: GroupId, requester: Requester, command: StreamCommand) {
        let group = self.groups.mark_ready(group).expect("groups are never dropped");
        group.handle_write(requester, command, &mut self.context);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn run_ticks(admission: &mut Admission, write_count: usize, delay_ms: u64) -> u16 {
        for _ in 0..50 {
            (admission.write_count, admission.queue_delay) = (write_count, Duration::from_millis(delay_ms));
            admission.handle_tick();
        }
        admission.credit
    }

    #[test]
    fn reduce_credit_only_while_writes_cause_a_queue() {
        let mut admission = Admission::default();
        assert_eq!(run_ticks(&mut admission, 5000, 5), LeaderFeedback::MAX_CREDIT);
        assert_eq!(run_ticks(&mut admission, 10, 500), LeaderFeedback::MAX_CREDIT);
        assert_eq!(run_ticks(&mut admission, 5000, 50), LeaderFeedback::MIN_CREDIT);
        assert_eq!(run_ticks(&mut admission, 5000, 5), LeaderFeedback::MAX_CREDIT);
    }
}
