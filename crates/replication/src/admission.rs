//! A leader's side of flow control: the credit that it grants, and the writes that wait for its budgets.
//!
//! The credit follows the worker's own queue delay and not the round trip, so a slow link or disk does not
//! limit the throughput. See `journal/flow-control.md`.

use std::collections::VecDeque;
use std::time::Duration;

use tailwater_types::limits::{MAX_APPEND_BYTES, REQUEST_TIMEOUT, SMALL_BODY_BYTES};
use tailwater_types::{GroupId, LeaderFeedback, StreamCommand};

use crate::Shard;
use crate::output::Requester;
use crate::stream_backlogs::StreamBacklogs;

/// The credit shrinks while input waits longer than this for the worker.
const TARGET_QUEUE_DELAY: Duration = Duration::from_millis(10);
/// While a few low-rate clients write beside busy ones, the credit also shrinks above this mean delay. A write waits
/// for about fifteen turns in all, so this trades some of the busy clients' throughput for their latency.
const LOW_RATE_TARGET_QUEUE_DELAY: Duration = Duration::from_millis(1);
/// That target applies for this many ticks after a low-rate client's write.
const LOW_RATE_TICK_COUNT: u32 = 10;
/// It does not apply if low-rate clients send over one in this many writes, because they are then the load.
const LOW_RATE_SHARE_DIVISOR: usize = 4;
/// With fewer writes in a tick, a delay has another cause, and less credit would not shorten it.
const MIN_CONGESTING_WRITE_COUNT: usize = 256;
/// Beside low-rate clients, this many bytes of busy ones count as one more write, because they take as much CPU time.
const BYTES_PER_WRITE: usize = 1 << 10;
/// The reciprocal of a tick's weight in the average of those bytes. They arrive in bursts of one credit, and the ticks
/// between two bursts would otherwise restore it.
const BYTE_AVERAGE_TICK_COUNT: usize = 8;
/// Added to [`MIN_CONGESTING_WRITE_COUNT`] for each subscribing read of the tick. Those need no credit, so after a leadership move they would
/// take all the time that less credit frees. See `journal/bugs/resubscriptions-take-write-credit.md`.
const WRITES_PER_SUBSCRIPTION: usize = 2;
/// Limits that addition for each millisecond of a long cycle. With a short round trip, the count alone is enough credit.
const MAX_WRITES_PER_CYCLE_MILLISECOND: usize = 40;
/// A write waits this long for an exhausted budget before it is refused.
const MAX_BUDGET_WAIT: Duration = Duration::from_secs(2);
const MAX_WAITING_BYTES: usize = 2 * MAX_APPEND_BYTES;
/// The memory of a waiting write beside its payload.
const WRITE_OVERHEAD_BYTES: usize = 512;

const _: () = assert!(LOW_RATE_TARGET_QUEUE_DELAY.as_nanos() < TARGET_QUEUE_DELAY.as_nanos());
const _: () = assert!(MAX_BUDGET_WAIT.as_millis() < REQUEST_TIMEOUT.as_millis());
// The smallest step of the credit is a sixteenth, which must not round to zero.
const _: () = assert!(LeaderFeedback::MIN_CREDIT >= 16);
const _: () = assert!(LeaderFeedback::MAX_CREDIT.checked_add(LeaderFeedback::MAX_CREDIT / 8).is_some());

struct WaitingWrite {
    group: GroupId,
    requester: Requester,
    command: StreamCommand,
    deadline: Duration,
}

impl WaitingWrite {
    fn count_bytes(&self) -> usize {
        WRITE_OVERHEAD_BYTES + self.command.operation.count_variable_bytes(&self.command.name)
    }
}

/// What a shard has seen since the last tick.
#[derive(Default)]
struct TickLoad {
    write_count: usize,
    /// The payload of busy clients' writes up to [`SMALL_BODY_BYTES`]. Gateways pace the larger ones.
    busy_byte_count: usize,
    low_rate_write_count: usize,
    subscription_count: usize,
    turn_count: u32,
    total_queue_delay: Duration,
    max_queue_delay: Duration,
}

impl TickLoad {
    fn record_write(&mut self, byte_count: usize, is_low_rate: bool) {
        self.write_count += 1;
        self.busy_byte_count += if is_low_rate || byte_count > SMALL_BODY_BYTES { 0 } else { byte_count };
    }

    fn record_turn(&mut self, queue_delay: Duration) {
        self.turn_count += 1;
        self.total_queue_delay += queue_delay;
        self.max_queue_delay = self.max_queue_delay.max(queue_delay);
    }
}

pub(crate) struct Admission {
    /// Every router gets the same credit, so they share the shard equally.
    credit: u16,
    load: TickLoad,
    /// The number of turns since the start, and the sum of their queue delays.
    turn_totals: (u64, Duration),
    /// The remaining ticks in which [`LOW_RATE_TARGET_QUEUE_DELAY`] applies.
    low_rate_tick_count: u32,
    /// A moving average of [`TickLoad::busy_byte_count`].
    mean_busy_byte_count: usize,
    /// In their order of arrival, which no later write overtakes.
    waiting_writes: VecDeque<WaitingWrite>,
    waiting_bytes: usize,
    pub(crate) stream_backlogs: StreamBacklogs,
}

impl Default for Admission {
    fn default() -> Self {
        let (load, turn_totals, low_rate_tick_count, waiting_writes, waiting_bytes) = Default::default();
        Self {
            credit: LeaderFeedback::MAX_CREDIT,
            load,
            turn_totals,
            low_rate_tick_count,
            mean_busy_byte_count: 0,
            waiting_writes,
            waiting_bytes,
            stream_backlogs: StreamBacklogs::default(),
        }
    }
}

impl Admission {
    pub(crate) fn build_feedback(&self, commit_time: Duration) -> LeaderFeedback {
        LeaderFeedback { credit: self.credit, commit_microseconds: commit_time.as_micros() as u32 }
    }

    pub(crate) fn get_turn_totals(&self) -> (u64, Duration) {
        self.turn_totals
    }

    pub(crate) fn count_low_rate_write(&mut self, is_low_rate: bool) {
        self.load.low_rate_write_count += usize::from(is_low_rate);
    }

    pub(crate) fn count_read(&mut self, subscribes: bool) {
        self.load.subscription_count += usize::from(subscribes);
    }

    /// `is_checkpoint_behind` warns that the budget for unsaved changes is filling. Once it is full, low-rate writes wait too.
    pub(crate) fn handle_tick(&mut self, cycle_length: Duration, is_checkpoint_behind: bool) {
        let load = std::mem::take(&mut self.load);
        self.turn_totals.0 += u64::from(load.turn_count);
        self.turn_totals.1 += load.total_queue_delay;
        self.mean_busy_byte_count = (self.mean_busy_byte_count * (BYTE_AVERAGE_TICK_COUNT - 1)
            + load.busy_byte_count)
            / BYTE_AVERAGE_TICK_COUNT;
        let payload_load = self.mean_busy_byte_count / BYTES_PER_WRITE;
        let has_low_rate_minority = (1..=(load.write_count + payload_load) / LOW_RATE_SHARE_DIVISOR)
            .contains(&load.low_rate_write_count);
        self.low_rate_tick_count = if has_low_rate_minority {
            LOW_RATE_TICK_COUNT
        } else {
            self.low_rate_tick_count.saturating_sub(1)
        };
        let exempt_count = (WRITES_PER_SUBSCRIPTION * load.subscription_count)
            .min(MAX_WRITES_PER_CYCLE_MILLISECOND * cycle_length.as_millis() as usize);
        // Without low-rate clients, the throughput matters more, and a budget's wait is the only limit on bytes.
        let payload_load = if self.low_rate_tick_count > 0 { payload_load } else { 0 };
        let is_loaded = load.write_count + payload_load >= MIN_CONGESTING_WRITE_COUNT + exempt_count;
        let credit = if !self.waiting_writes.is_empty()
            || (is_checkpoint_behind && payload_load >= MIN_CONGESTING_WRITE_COUNT)
            || (is_loaded && load.max_queue_delay > TARGET_QUEUE_DELAY + cycle_length)
        {
            self.credit - self.credit / 4
        } else if !is_loaded || self.low_rate_tick_count == 0 {
            self.credit + self.credit / 8
        } else if load.total_queue_delay > (LOW_RATE_TARGET_QUEUE_DELAY + cycle_length) * load.turn_count {
            self.credit - self.credit / 16
        } else {
            self.credit + self.credit / 16
        };
        self.credit = credit.clamp(LeaderFeedback::MIN_CREDIT, LeaderFeedback::MAX_CREDIT);
    }

    /// Returns whether the first waiting write must now be proposed or refused.
    pub(crate) fn has_due_write(&self, is_overloaded: bool, now: Duration) -> bool {
        let is_due = |write: &WaitingWrite| {
            !is_overloaded || write.deadline <= now || self.waiting_bytes > MAX_WAITING_BYTES
        };
        self.waiting_writes.front().is_some_and(is_due)
    }

    pub(crate) fn assert_invariants(&self) {
        assert_eq!(
            self.waiting_bytes,
            self.waiting_writes.iter().map(WaitingWrite::count_bytes).sum::<usize>(),
            "waiting_bytes differs from the size of the waiting writes"
        );
    }
}

impl Shard {
    /// Reports how long the oldest input of a turn has waited until the end of that turn.
    pub fn record_queue_delay(&mut self, delay: Duration) {
        self.context.admission.load.record_turn(delay);
    }

    #[inline]
    pub(crate) fn admit_write(&mut self, group: GroupId, requester: Requester, command: StreamCommand) {
        let admission = &mut self.context.admission;
        admission.load.record_write(command.operation.get_byte_count(), requester.is_low_rate);
        if !self.context.memory.is_overloaded() && admission.waiting_writes.is_empty() {
            return self.execute_write(group, requester, command);
        }
        let write = WaitingWrite { group, requester, command, deadline: self.context.now + MAX_BUDGET_WAIT };
        admission.waiting_bytes += write.count_bytes();
        admission.waiting_writes.push_back(write);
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
            self.release_write(write);
        }
    }

    /// Answers the waiting writes of the groups that this shard does not lead, so that they move on to the leader.
    pub(crate) fn redirect_waiting_writes(&mut self) {
        for write in std::mem::take(&mut self.context.admission.waiting_writes) {
            if self.groups.get_mut(write.group).is_some_and(|group| group.replica.accepts_proposals()) {
                self.context.admission.waiting_writes.push_back(write);
            } else {
                self.release_write(write);
            }
        }
    }

    fn release_write(&mut self, write: WaitingWrite) {
        self.context.admission.waiting_bytes -= write.count_bytes();
        self.execute_write(write.group, write.requester, write.command);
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
        run_mixed_ticks(admission, write_count, 0, delay_ms)
    }

    fn run_mixed_ticks(
        admission: &mut Admission,
        write_count: usize,
        low_rate_write_count: usize,
        delay_ms: u64,
    ) -> u16 {
        for _ in 0..50 {
            admission.load = TickLoad { write_count, low_rate_write_count, ..TickLoad::default() };
            admission.load.record_turn(Duration::from_millis(delay_ms));
            admission.handle_tick(Duration::ZERO, false);
        }
        admission.credit
    }

    #[test]
    fn shorten_the_queue_only_for_a_minority_of_low_rate_clients() {
        let mut admission = Admission::default();
        assert_eq!(run_mixed_ticks(&mut admission, 5000, 5000, 5), LeaderFeedback::MAX_CREDIT);
        assert!(run_mixed_ticks(&mut admission, 5000, 1, 5) < 256);
        assert_eq!(run_mixed_ticks(&mut admission, 5000, 0, 5), LeaderFeedback::MAX_CREDIT);
    }

    /// The writes of 100 ticks. Each pair is a number of writes and their size.
    #[derive(Debug, Clone, Copy)]
    struct Traffic {
        busy_writes: (usize, usize),
        /// `busy_writes` arrive once in this many ticks, and `low_rate_writes` in each.
        burst_tick_count: usize,
        low_rate_writes: (usize, usize),
        queue_delay_ms: u64,
        is_checkpoint_behind: bool,
    }

    const FLOOD: Traffic = Traffic {
        busy_writes: (150, 2500),
        burst_tick_count: 1,
        low_rate_writes: (7, 300),
        queue_delay_ms: 5,
        is_checkpoint_behind: false,
    };

    fn assert_credit_reduction(traffic: Traffic, is_expected: bool) {
        let mut admission = Admission::default();
        for tick in 0..100 {
            let Traffic { busy_writes: (busy_count, busy_bytes), low_rate_writes: (count, bytes), .. } =
                traffic;
            if tick % traffic.burst_tick_count == 0 {
                (0..busy_count).for_each(|_| admission.load.record_write(busy_bytes, false));
            }
            for _ in 0..count {
                admission.count_low_rate_write(true);
                admission.load.record_write(bytes, true);
            }
            admission.load.record_turn(Duration::from_millis(traffic.queue_delay_ms));
            admission.handle_tick(Duration::ZERO, traffic.is_checkpoint_behind);
        }
        let expected_credits =
            if is_expected { 0..=255 } else { LeaderFeedback::MAX_CREDIT..=LeaderFeedback::MAX_CREDIT };
        assert!(expected_credits.contains(&admission.credit), "credit {} for {traffic:?}", admission.credit);
    }

    #[test]
    fn shorten_the_queue_for_low_rate_clients_beside_few_writes_of_several_kilobytes() {
        assert_credit_reduction(FLOOD, true);
        assert_credit_reduction(Traffic { busy_writes: (150, 300), ..FLOOD }, false);
        assert_credit_reduction(Traffic { low_rate_writes: (0, 0), ..FLOOD }, false);
    }

    #[test]
    fn keep_the_credit_low_between_bursts() {
        assert_credit_reduction(Traffic { busy_writes: (400, 4000), burst_tick_count: 3, ..FLOOD }, true);
    }

    #[test]
    fn count_the_bytes_of_busy_clients_that_gateways_do_not_pace() {
        assert_credit_reduction(Traffic { busy_writes: (7, SMALL_BODY_BYTES), ..FLOOD }, true);
        assert_credit_reduction(Traffic { busy_writes: (7, SMALL_BODY_BYTES + 1), ..FLOOD }, false);
        assert_credit_reduction(
            Traffic { busy_writes: (0, 0), low_rate_writes: (150, 4000), ..FLOOD },
            false,
        );
    }

    #[test]
    fn keep_the_rest_of_the_unsaved_budget_for_low_rate_clients() {
        let traffic = Traffic { queue_delay_ms: 0, is_checkpoint_behind: true, ..FLOOD };
        assert_credit_reduction(traffic, true);
        assert_credit_reduction(Traffic { is_checkpoint_behind: false, ..traffic }, false);
        assert_credit_reduction(Traffic { low_rate_writes: (0, 0), ..traffic }, false);
        assert_credit_reduction(Traffic { busy_writes: (600, 300), ..traffic }, false);
    }

    #[test]
    fn take_long_cycle_for_no_queue() {
        for (delay_ms, expected_credit) in
            [(25, LeaderFeedback::MAX_CREDIT), (35, LeaderFeedback::MIN_CREDIT)]
        {
            let mut admission = Admission::default();
            for _ in 0..50 {
                admission.load = TickLoad { write_count: 400, ..TickLoad::default() };
                admission.load.record_turn(Duration::from_millis(delay_ms));
                admission.handle_tick(Duration::from_millis(20), false);
            }
            assert_eq!(admission.credit, expected_credit);
        }
    }

    /// Resubscriptions make each turn take 60 ms, and one router sends 12,500 writes a second with a round trip of two turns.
    #[test]
    fn keep_credit_for_ordinary_load_while_reads_delay_long_cycles() {
        const TICK_WRITE_COUNT: usize = 750;
        let (mut admission, mut queued_count, mut previous_count) = (Admission::default(), 0, 0);
        for _ in 0..100 {
            queued_count += TICK_WRITE_COUNT;
            let write_count = queued_count.min(usize::from(admission.credit).saturating_sub(previous_count));
            (queued_count, previous_count) = (queued_count - write_count, write_count);
            admission.load = TickLoad { write_count, subscription_count: 1000, ..TickLoad::default() };
            admission.load.record_turn(Duration::from_millis(60));
            admission.handle_tick(Duration::from_millis(20), false);
        }
        assert_eq!(queued_count, 0, "writes wait for a credit of {}", admission.credit);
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
