//! Holds a producer's append that has overtaken its predecessor, until that one is proposed.
//!
//! Pipelined appends take different gateways, so most of a backlog arrives out of order. Parking only
//! delays a request: every outcome still comes from a log entry. See `journal/overload.md`.

use std::time::Duration;

use tailwater_streams::Command;
use tailwater_types::limits::MAX_APPEND_BYTES;
use tailwater_types::{ProducerTuple, Refusal, Reply, StreamCommand};

use crate::group::{Context, Group, Requester};
use crate::writes::Proposer;

/// How long an append waits for its predecessor.
const PARK_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_PARKED_COUNT: usize = 256;
/// Separate from the budget of proposals, so that parked appends cannot lock out their predecessor.
const MAX_PARKED_BYTES: usize = 3 * MAX_APPEND_BYTES;
/// A shard may propose this many expired appends in a burst, and regains some in each tick.
const MAX_GAP_BURST_COUNT: usize = 1024;
const GAP_COUNT_PER_TICK: usize = 4;

/// Limits the log entries that only confirm a sequence gap. During overload, they would displace appends.
#[derive(Debug, Default)]
pub(crate) struct GapAllowance {
    used_count: usize,
}

impl GapAllowance {
    pub(crate) fn refill(&mut self) {
        self.used_count = self.used_count.saturating_sub(GAP_COUNT_PER_TICK);
    }

    fn try_take(&mut self) -> bool {
        let is_available = self.used_count < MAX_GAP_BURST_COUNT;
        self.used_count += usize::from(is_available);
        is_available
    }
}

#[derive(Debug)]
struct ParkedWrite {
    command: StreamCommand,
    requester: Requester,
    deadline: Duration,
    /// The answer at `deadline`, if the append was already applied without effect.
    rejection: Option<Reply>,
}

/// One group's parked appends, in the order of their deadlines.
#[derive(Debug, Default)]
pub(crate) struct ParkedWrites {
    writes: Vec<ParkedWrite>,
    byte_count: usize,
}

impl ParkedWrites {
    pub(crate) fn is_empty(&self) -> bool {
        self.writes.is_empty()
    }

    pub(crate) fn get_first_deadline(&self) -> Option<Duration> {
        self.writes.first().map(|parked| parked.deadline)
    }

    fn take_matching(&mut self, is_match: impl Fn(&ParkedWrite) -> bool) -> Vec<ParkedWrite> {
        let taken: Vec<_> = self.writes.extract_if(.., |parked| is_match(parked)).collect();
        self.byte_count -=
            taken.iter().map(|parked| parked.command.operation.get_byte_count()).sum::<usize>();
        if self.writes.is_empty() {
            self.writes = Vec::new();
        }
        taken
    }
}

/// Returns the sequence number of `command` if it has the stream, producer and epoch of `reference`.
fn find_comparable_sequence(command: &StreamCommand, reference: &StreamCommand) -> Option<u64> {
    let (tuple, ProducerTuple { id, epoch, .. }) =
        (command.operation.get_producer()?, reference.operation.get_producer()?);
    (command.name == reference.name && tuple.id == *id && tuple.epoch == *epoch).then_some(tuple.sequence)
}

impl Group {
    /// Returns whether the predecessor of `command` is known to be neither applied nor proposed.
    pub(crate) fn is_early(&self, command: &StreamCommand, context: &mut Context) -> bool {
        let Some(sequence) = command.operation.get_producer().map(|tuple| tuple.sequence) else {
            return false;
        };
        let is_predecessor = |proposed: &Command| {
            matches!(proposed, Command::Stream(proposed)
                if find_comparable_sequence(proposed, command) == Some(sequence - 1))
        };
        sequence > 0
            && context.machines.find_next_sequence(self.id, command).is_some_and(|next| next < sequence)
            && !self.proposals.iter().rev().any(|proposal| is_predecessor(&proposal.record.command))
    }

    /// Parks `command`. Without room, it is answered with `rejection`, or else refused.
    pub(crate) fn park_write(
        &mut self,
        command: StreamCommand,
        requester: Requester,
        rejection: Option<Reply>,
        context: &mut Context,
    ) {
        let parked = &mut self.parked_writes;
        if parked.writes.len() >= MAX_PARKED_COUNT || parked.byte_count > MAX_PARKED_BYTES {
            return context
                .send_reply(requester, rejection.unwrap_or(Reply::Refused(Refusal::GroupOverloaded)));
        }
        parked.byte_count += command.operation.get_byte_count();
        parked.writes.push(ParkedWrite {
            command,
            requester,
            deadline: context.now + PARK_TIMEOUT,
            rejection,
        });
        context.send_reply(requester, Reply::Parked);
    }

    /// Proposes the parked appends whose sequence numbers directly follow `predecessor`.
    pub(crate) fn propose_successors(&mut self, predecessor: &StreamCommand, context: &mut Context) {
        let Some(mut sequence) = predecessor.operation.get_producer().map(|tuple| tuple.sequence) else {
            return;
        };
        while self.replica.accepts_proposals() {
            sequence = sequence.wrapping_add(1);
            let successors = (self.parked_writes).take_matching(|parked| {
                find_comparable_sequence(&parked.command, predecessor) == Some(sequence)
            });
            if successors.is_empty() {
                return;
            }
            for ParkedWrite { command, requester, .. } in successors {
                self.propose(
                    Command::Stream(command),
                    Proposer::Router { requester, may_park: true },
                    context,
                );
            }
        }
    }

    pub(crate) fn expire_parked_writes(&mut self, context: &mut Context) {
        let now = context.now;
        // During a transfer, a predecessor may have arrived without releasing its successors.
        let retry_reply = (!self.replica.accepts_proposals()).then(|| self.build_not_leader_reply());
        for ParkedWrite { command, requester, rejection, .. } in
            self.parked_writes.take_matching(|parked| parked.deadline <= now || retry_reply.is_some())
        {
            match retry_reply.clone().or(rejection) {
                Some(reply) => context.send_reply(requester, reply),
                None if !context.gap_allowance.try_take() => {
                    context.send_reply(requester, Reply::Refused(Refusal::GroupOverloaded));
                }
                None => {
                    let proposer = Proposer::Router { requester, may_park: false };
                    self.propose(Command::Stream(command), proposer, context);
                }
            }
        }
    }
}
