//! A large write is offered to its leader first, and sent once that has granted its size. So the writes that all routers
//! have on their way to one leader are bounded. Later writes to its stream wait for that, and so keep their order.

use tailwater_types::{AttemptId, ClusterVersion, GroupId, Message, NodeId, Request, WriteOffer};

use super::shedding::hash_name;
use super::{Attempt, Requests, State, build_request_id, get_stream_name};

/// A smaller write takes little memory on each of a leader's connections, and saves the round trip.
const MIN_OFFERED_BYTES: usize = 512 << 10;

impl Requests {
    /// Sends an offer for the new `attempt` of `slot` and returns true, if that request needs one.
    #[inline]
    pub(super) fn offer_write(&mut self, slot: usize, attempt: Attempt) -> bool {
        let entry = &mut self.entries[slot];
        if entry.reserved_bytes < MIN_OFFERED_BYTES
            || attempt.node == self.config.node_id
            || self.cluster_version < ClusterVersion::RELEASE_0_4
        {
            return false;
        }
        let Request::Write(command) = &entry.request else { return false };
        entry.awaits_grant = true;
        self.credits.block_stream(attempt.node, hash_name(&command.name));
        let (worker, request_id) = (self.config.worker, build_request_id(attempt.number, slot));
        let offer = WriteOffer {
            attempt: AttemptId { group: entry.group, worker, request_id },
            byte_count: entry.reserved_bytes as u32,
        };
        self.outgoing.push((attempt.node, Message::OfferWrite(offer)));
        true
    }

    /// Returns whether the attempt of `slot` on `node` has awaited a grant.
    #[inline]
    pub(super) fn end_offer(&mut self, slot: usize, node: NodeId) -> bool {
        let entry = &mut self.entries[slot];
        let awaited_grant = std::mem::take(&mut entry.awaits_grant);
        if awaited_grant {
            self.credits.unblock_stream(node, hash_name(&get_stream_name(&entry.request)));
        }
        awaited_grant
    }

    /// The wait for the grant does not count against the timeout of `attempt`.
    pub(super) fn send_granted_write(&mut self, slot: usize, attempt: Attempt) {
        if self.end_offer(slot, attempt.node) {
            let entry = &mut self.entries[slot];
            entry.state = State::InFlight(Attempt { deadline: self.now + entry.attempt_timeout, ..attempt });
            self.send_request(slot, attempt);
        }
    }

    /// Returns the grant of an attempt that has ended.
    pub(super) fn return_grant(&mut self, node: NodeId, group: GroupId, request_id: u64) {
        self.outgoing
            .push((node, Message::Cancel(AttemptId { group, worker: self.config.worker, request_id })));
    }
}
