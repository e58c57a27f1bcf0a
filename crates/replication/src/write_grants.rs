//! Bounds the large writes that are on their way to a shard from all routers together.
//!
//! A connection assembles a whole message before any budget sees it. So a router first offers a large write, and sends it
//! once the leader has granted its size. A grant only paces writes: it admits none, and none needs it.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tailwater_types::limits::MAX_APPEND_BYTES;
use tailwater_types::{AttemptId, GroupId, NodeId, Reply, Unavailability, WriteOffer};

use crate::Shard;
use crate::output::Requester;

/// The granted writes may take the unsaved budget divided by this, and at least [`MIN_GRANT_BUDGET_BYTES`].
const GRANT_BUDGET_DIVISOR: usize = 2;
const MIN_GRANT_BUDGET_BYTES: usize = 2 * MAX_APPEND_BYTES;
/// An offer is refused after this long, which is less than a router waits for an attempt.
const MAX_OFFER_WAIT: Duration = Duration::from_secs(2);
const MAX_OFFER_COUNT: usize = 4096;
/// A grant ends after this long, plus the time of its bytes at [`MIN_BYTES_PER_MILLISECOND`], so that a paused or slow
/// router delays the others only briefly.
const GRANT_TIMEOUT: Duration = Duration::from_secs(1);
const MIN_BYTES_PER_MILLISECOND: usize = 4 << 10;

struct LargeWrite {
    group: GroupId,
    requester: Requester,
    byte_count: usize,
    deadline: Duration,
}

#[derive(Default)]
pub(crate) struct WriteGrants {
    /// In their order of arrival.
    offers: VecDeque<LargeWrite>,
    grants: Vec<LargeWrite>,
}

impl WriteGrants {
    /// Notes that the write of `requester` has arrived, or will not.
    #[inline]
    pub(crate) fn end_grant(&mut self, requester: Requester) {
        self.grants.retain(|write| write.requester != Requester { is_low_rate: false, ..requester });
    }

    pub(crate) fn end_grants_of_node(&mut self, node: NodeId) {
        self.grants.retain(|write| write.requester.node != node);
    }
}

impl Shard {
    pub(crate) fn receive_offer(&mut self, node: NodeId, WriteOffer { attempt, byte_count }: WriteOffer) {
        let AttemptId { group, worker, request_id } = attempt;
        let requester = Requester { node, worker, request_id, is_low_rate: false };
        let (offers, deadline) = (&mut self.context.write_grants.offers, self.context.now + MAX_OFFER_WAIT);
        if offers.len() >= MAX_OFFER_COUNT {
            return self.context.send_reply(requester, Reply::Refused(Unavailability::GroupOverloaded));
        }
        offers.push_back(LargeWrite { group, requester, byte_count: byte_count as usize, deadline });
    }

    /// Grants the offers that no budget would defer, in their order of arrival apart from those of busy groups.
    pub(crate) fn answer_offers(&mut self) {
        if self.context.write_grants.offers.is_empty() && self.context.write_grants.grants.is_empty() {
            return;
        }
        let WriteGrants { mut offers, mut grants } = std::mem::take(&mut self.context.write_grants);
        let (now, memory) = (self.context.now, &self.context.memory);
        grants.retain(|write| now < write.deadline);
        let mut bytes_by_group = BTreeMap::<GroupId, usize>::new();
        grants.iter().for_each(|write| *bytes_by_group.entry(write.group).or_default() += write.byte_count);
        let budget_bytes = match memory.is_overloaded() || memory.defers_bulk_writes() {
            true => 0,
            false => {
                (self.context.config.unsaved_budget_bytes / GRANT_BUDGET_DIVISOR).max(MIN_GRANT_BUDGET_BYTES)
            }
        };
        let mut free_bytes = budget_bytes.saturating_sub(bytes_by_group.values().sum());
        offers.retain(|offer| {
            let granted_bytes = bytes_by_group.get(&offer.group).copied().unwrap_or(0);
            let reply = match self.groups.get(offer.group).filter(|group| group.replica.accepts_proposals()) {
                None => self.build_not_leader_reply(offer.group),
                Some(group)
                    if free_bytes > 0
                        && group.leader.proposals.get_byte_count() + granted_bytes
                            <= self.context.get_bulk_proposal_limit_bytes() =>
                {
                    free_bytes = free_bytes.saturating_sub(offer.byte_count);
                    bytes_by_group.insert(offer.group, granted_bytes + offer.byte_count);
                    let transfer_time =
                        Duration::from_millis((offer.byte_count / MIN_BYTES_PER_MILLISECOND) as u64);
                    grants.push(LargeWrite { deadline: now + GRANT_TIMEOUT + transfer_time, ..*offer });
                    Reply::Granted(offer.group)
                }
                Some(_) if now < offer.deadline => return true,
                Some(_) => Reply::Refused(Unavailability::GroupOverloaded),
            };
            self.context.send_reply(offer.requester, reply);
            false
        });
        self.context.write_grants = WriteGrants { offers, grants };
    }
}
