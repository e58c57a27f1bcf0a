//! Holds a producer's append that has overtaken its predecessor, until that one is proposed.
//!
//! Pipelined appends take different gateways, so most of a backlog arrives out of order. Parking only
//! delays a request: every outcome still comes from a log entry. See `journal/overload.md`.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::ops::RangeBounds;
use std::time::Duration;

use rustc_hash::FxBuildHasher;
use tailwater_types::limits::{MAX_APPEND_BYTES, SMALL_BODY_BYTES};
use tailwater_types::{IncarnationCondition, ProducerTuple, Reply, StreamCommand, Unavailability};

use crate::Shard;
use crate::group::{Context, Group};
use crate::output::Requester;
use crate::proposals::ProposedWrite;

/// How long an append waits for its predecessor.
const PARK_TIMEOUT: Duration = Duration::from_secs(1);
/// The same for a busy client's small append. Its predecessor can wait 2 s for credit in another router, and its own
/// router repeats the attempt after 3 s.
const BUSY_PARK_TIMEOUT: Duration = Duration::from_millis(2_500);
/// Enough for hundreds of pipelining producers on one stream. Each append beyond the limit leaves a gap, behind
/// which its successors wait in turn.
const MAX_PARKED_COUNT: usize = 16_384;
/// Separate from the budget of proposals, so that parked appends cannot lock out their predecessor.
const MAX_PARKED_BYTES: usize = 3 * MAX_APPEND_BYTES;
/// Charged for each parked append in addition to its parts with a variable length.
const OVERHEAD_BYTES: usize = 1024;
/// A shard parks up to its unsaved budget divided by this. That is half of what a gateway holds in request
/// bodies, so parked appends cannot lock their predecessors out of the gateways either.
const SHARD_BUDGET_DIVISOR: usize = 6;
/// A shard may propose this many bytes of expired appends in a burst, and regains some in each tick.
const MAX_GAP_BURST_BYTES: usize = 1 << 20;
const GAP_BYTES_PER_TICK: usize = 8 << 10;

const _: () = assert!(PARK_TIMEOUT.as_millis() <= BUSY_PARK_TIMEOUT.as_millis());
const _: () = assert!(MAX_APPEND_BYTES + OVERHEAD_BYTES <= MAX_PARKED_BYTES);

/// What the parked appends of all groups of a shard use.
#[derive(Debug, Default)]
pub(crate) struct ParkingBudget {
    parked_bytes: usize,
    /// Recent log entries that only confirm a sequence gap. During overload, they would displace appends.
    /// Small and large entries count separately, because one large entry exceeds the burst.
    gap_bytes: [usize; 2],
}

impl ParkingBudget {
    pub(crate) fn handle_tick(&mut self) {
        // Without a parked append, no gap needs an entry before `PARK_TIMEOUT` has passed.
        let regained_bytes = if self.parked_bytes == 0 { usize::MAX } else { GAP_BYTES_PER_TICK };
        self.gap_bytes = self.gap_bytes.map(|byte_count| byte_count.saturating_sub(regained_bytes));
    }

    fn try_reserve_gap_bytes(&mut self, byte_count: usize) -> bool {
        let gap_bytes = &mut self.gap_bytes[usize::from(byte_count > SMALL_BODY_BYTES)];
        let is_available = *gap_bytes < MAX_GAP_BURST_BYTES;
        *gap_bytes += if is_available { byte_count } else { 0 };
        is_available
    }
}

fn count_bytes(command: &StreamCommand) -> usize {
    OVERHEAD_BYTES + command.operation.count_variable_bytes(&command.name)
}

#[derive(Debug)]
struct ParkedWrite {
    command: StreamCommand,
    requester: Requester,
    deadline: Duration,
    /// The answer at `deadline`, if the append was already applied without effect.
    rejection: Option<Reply>,
}

/// The [`hash_producer`] of an append, its sequence number, and its position in the order of arrival.
type ParkingKey = (u64, u64, u64);

/// One group's parked appends.
#[derive(Debug, Default)]
pub(crate) struct ParkedWrites {
    writes: BTreeMap<ParkingKey, ParkedWrite>,
    byte_count: usize,
    arrival_count: u64,
    /// At or before the first deadline of `writes`.
    first_deadline: Duration,
}

impl ParkedWrites {
    pub(crate) fn is_empty(&self) -> bool {
        self.writes.is_empty()
    }

    pub(crate) fn get_first_deadline(&self) -> Option<Duration> {
        (!self.is_empty()).then_some(self.first_deadline)
    }

    fn insert_write(&mut self, write: ParkedWrite, budget: &mut ParkingBudget) {
        if self.is_empty() || write.deadline < self.first_deadline {
            self.first_deadline = write.deadline;
        }
        self.byte_count += count_bytes(&write.command);
        budget.parked_bytes += count_bytes(&write.command);
        self.arrival_count += 1;
        let sequence = write.command.operation.get_producer().map_or(0, |tuple| tuple.sequence);
        self.writes.insert((hash_producer(&write.command), sequence, self.arrival_count), write);
    }

    fn take_expired(&mut self, now: Duration, budget: &mut ParkingBudget) -> Vec<ParkedWrite> {
        let expired = self.take_matching(.., budget, |parked| parked.deadline <= now);
        self.first_deadline = self.writes.values().map(|parked| parked.deadline).min().unwrap_or_default();
        expired
    }

    fn take_matching(
        &mut self,
        keys: impl RangeBounds<ParkingKey>,
        budget: &mut ParkingBudget,
        is_match: impl Fn(&ParkedWrite) -> bool,
    ) -> Vec<ParkedWrite> {
        let matches = self.writes.extract_if(keys, |_, parked| is_match(parked));
        let taken: Vec<_> = matches.map(|(_, parked)| parked).collect();
        let byte_count: usize = taken.iter().map(|parked| count_bytes(&parked.command)).sum();
        self.byte_count -= byte_count;
        budget.parked_bytes -= byte_count;
        if self.writes.is_empty() {
            self.writes = BTreeMap::new();
        }
        taken
    }
}

/// Hashes the stream, producer and epoch of `command`.
fn hash_producer(command: &StreamCommand) -> u64 {
    let producer = command.operation.get_producer().map(|tuple| (&tuple.id, tuple.epoch));
    FxBuildHasher.hash_one((&command.name, producer))
}

/// Returns whether `command` has `sequence`, and the stream, producer and epoch of `reference`.
fn has_sequence(command: &StreamCommand, sequence: u64, reference: &StreamCommand) -> bool {
    let tuples = command.operation.get_producer().zip(reference.operation.get_producer());
    tuples.is_some_and(|(tuple, ProducerTuple { id, epoch, .. })| {
        tuple.sequence == sequence
            && tuple.epoch == *epoch
            && tuple.id == *id
            && command.name == reference.name
    })
}

impl Group {
    /// Returns whether the predecessor of `command` is known to be neither applied nor proposed.
    pub(crate) fn is_out_of_order(&self, command: &StreamCommand, context: &mut Context) -> bool {
        let Some(sequence) = command.operation.get_producer().map(|tuple| tuple.sequence) else {
            return false;
        };
        let is_predecessor = |proposed| has_sequence(proposed, sequence - 1, command);
        // An unapplied entry of an earlier term may be the predecessor, and applying it releases nothing.
        sequence > 0
            && self.get_applied_led_term().is_some()
            && context.machines.find_next_sequence(self.id, command).is_some_and(|next| next < sequence)
            && !self
                .leader
                .proposals
                .iter()
                .rev()
                .any(|proposal| proposal.content.get_stream_command().is_some_and(is_predecessor))
    }

    /// Parks `command`. Without capacity, it is answered with `rejection`, or else refused.
    pub(crate) fn park_write(
        &mut self,
        mut command: StreamCommand,
        requester: Requester,
        rejection: Option<Reply>,
        context: &mut Context,
    ) {
        let parked = &mut self.leader.parked_writes;
        if parked.writes.len() >= MAX_PARKED_COUNT
            || parked.byte_count > MAX_PARKED_BYTES
            || context.parking_budget.parked_bytes
                > context.config.unsaved_budget_bytes / SHARD_BUDGET_DIVISOR
        {
            return context
                .send_reply(requester, rejection.unwrap_or(Reply::Refused(Unavailability::GroupOverloaded)));
        }
        // Otherwise a predecessor in a later stream with this name could release the append.
        if !matches!(command.condition, Some(IncarnationCondition::AtBarrier(..)))
            && let Some(stream_id) = context.machines.find_incarnation(self.id, &command)
        {
            command.condition = Some(IncarnationCondition::Equals(stream_id));
        }
        let is_busy = !requester.is_low_rate && command.operation.get_byte_count() <= SMALL_BODY_BYTES;
        let deadline = context.now + if is_busy { BUSY_PARK_TIMEOUT } else { PARK_TIMEOUT };
        parked.insert_write(
            ParkedWrite { command, requester, deadline, rejection },
            &mut context.parking_budget,
        );
        context.send_reply(requester, Reply::Parked);
    }

    /// Proposes the parked appends whose sequence numbers directly follow `predecessor`.
    ///
    /// All proposals of a turn share one WAL batch, so this stops at the limit of pending bytes. Applying the
    /// last proposed append continues it.
    pub(crate) fn propose_successors(&mut self, predecessor: &StreamCommand, context: &mut Context) {
        let Some(mut sequence) = predecessor.operation.get_producer().map(|tuple| tuple.sequence) else {
            return;
        };
        let hash = hash_producer(predecessor);
        while self.replica.accepts_proposals() && !self.is_full(context) {
            sequence = sequence.wrapping_add(1);
            let keys = (hash, sequence, 0)..=(hash, sequence, u64::MAX);
            let successors =
                (self.leader.parked_writes).take_matching(keys, &mut context.parking_budget, |parked| {
                    has_sequence(&parked.command, sequence, predecessor)
                });
            if successors.is_empty() {
                return;
            }
            for ParkedWrite { command, requester, .. } in successors {
                // Only another attempt of the append that has reached the limit is refused.
                let write = ProposedWrite { command, requester, may_park: true, lookup: None };
                self.propose_or_refuse_write(write, context);
            }
        }
    }

    pub(crate) fn expire_parked_writes(&mut self, context: &mut Context) {
        // During a transfer, a predecessor may have arrived without releasing its successors.
        let retry_reply = (!self.replica.accepts_proposals()).then(|| self.build_not_leader_reply());
        let expiry_time = if retry_reply.is_some() { Duration::MAX } else { context.now };
        for ParkedWrite { command, requester, rejection, .. } in
            self.leader.parked_writes.take_expired(expiry_time, &mut context.parking_budget)
        {
            match retry_reply.clone().or(rejection) {
                Some(reply) => context.send_reply(requester, reply),
                None if !context.parking_budget.try_reserve_gap_bytes(count_bytes(&command)) => {
                    context.send_reply(requester, Reply::Refused(Unavailability::GroupOverloaded));
                }
                None => self.propose_or_refuse_write(
                    ProposedWrite { command, requester, may_park: false, lookup: None },
                    context,
                ),
            }
        }
    }
}

impl Shard {
    pub(crate) fn assert_parked_bytes(&self) {
        let writes = self.groups.iter().flat_map(|group| group.leader.parked_writes.writes.values());
        let byte_count: usize = writes.map(|write| count_bytes(&write.command)).sum();
        assert_eq!(
            self.context.parking_budget.parked_bytes, byte_count,
            "parked_bytes differs from the parked writes"
        );
    }
}
