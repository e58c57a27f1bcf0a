//! Carries requests across a change of the leader, so that none waits for a router's search.
//!
//! The former leader holds writes during its transfer, and a candidate holds all requests for a leader until its election ends. Holding
//! only delays a request, as the network could. See `journal/leadership-moves.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use tailwater_types::{GroupId, LeaderHint, Message, NodeId, Request, RequestContext};

use crate::Shard;
use crate::group::{Context, Group};
use crate::output::Requester;

/// A router then searches, so that a stuck election or transfer keeps neither requests nor their credit.
const HOLD_TIMEOUT: Duration = Duration::from_millis(400);
/// For all groups of a shard.
const MAX_HELD_BYTES: usize = 4 << 20;
/// The memory of a held request beside a write's parts with a variable length.
const REQUEST_OVERHEAD_BYTES: usize = 1024;

struct HeldRequest {
    requester: Requester,
    request: Request,
    request_context: RequestContext,
    deadline: Duration,
}

fn count_bytes(request: &Request) -> usize {
    match request {
        Request::Write(command) => {
            REQUEST_OVERHEAD_BYTES + command.operation.count_variable_bytes(&command.name)
        }
        Request::Read(_) | Request::ReplicaRead(_) | Request::Query(_) => REQUEST_OVERHEAD_BYTES,
    }
}

/// The requests that wait for a transfer or an election.
#[derive(Default)]
pub(crate) struct HeldRequests {
    /// In their order of arrival. No list is empty.
    groups: BTreeMap<GroupId, Vec<HeldRequest>>,
    byte_count: usize,
}

impl Group {
    fn is_changing_leader(&self) -> bool {
        self.replica.get_transfer_target().is_some() || self.replica.is_candidate()
    }

    /// Returns the leader of the current term, or else the candidate that is about to win it.
    #[inline]
    pub(crate) fn find_leader_hint(&self) -> Option<LeaderHint> {
        let term = self.replica.get_term();
        let leader = self.replica.get_leader().filter(|_| !self.timers.is_leader_suspected());
        Some(LeaderHint {
            group: self.id,
            leader: leader.or_else(|| self.timers.find_candidate(term))?,
            term,
        })
    }

    /// Sends [`Self::find_leader_hint`] to the routers of `node`.
    pub(crate) fn send_leader_hint(&self, node: NodeId, context: &mut Context) {
        if let Some(hint) = self.find_leader_hint() {
            context.output.send_message(node, Message::LeaderHint(hint));
        }
    }
}

impl Shard {
    /// Returns whether `request` must wait for a change of the leader of `group`, or behind requests that do.
    #[inline]
    pub(crate) fn must_hold_request(&self, group: &Group, request: &Request) -> bool {
        let is_served = match request {
            Request::Write(_) => false,
            Request::Read(_) | Request::Query(_) => group.replica.is_leader(),
            Request::ReplicaRead(_) => true,
        };
        !is_served && (group.is_changing_leader() || self.held_requests.groups.contains_key(&group.id))
    }

    #[cold]
    pub(crate) fn hold_request(
        &mut self,
        id: GroupId,
        requester: Requester,
        request: Request,
        request_context: RequestContext,
    ) {
        let deadline = self.context.now + HOLD_TIMEOUT;
        self.held_requests.byte_count += count_bytes(&request);
        let request = HeldRequest { requester, request, request_context, deadline };
        self.held_requests.groups.entry(id).or_default().push(request);
        if self.held_requests.byte_count > MAX_HELD_BYTES {
            self.release_group_requests(id);
        }
    }

    /// Releases the requests of the groups whose change has ended, or has lasted for [`HOLD_TIMEOUT`].
    #[inline]
    pub(crate) fn release_held_requests(&mut self) {
        if !self.held_requests.groups.is_empty() {
            let now = self.context.now;
            self.release_matching_groups(|group, requests| {
                !group.is_changing_leader() || requests[0].deadline <= now
            });
        }
    }

    /// A read that began after the link reset of its node could subscribe a router that has restarted.
    pub(crate) fn release_node_requests(&mut self, node: NodeId) {
        self.release_matching_groups(|_, requests| requests.iter().any(|held| held.requester.node == node));
    }

    fn release_matching_groups(&mut self, is_match: impl Fn(&Group, &[HeldRequest]) -> bool) {
        let is_match = |(id, requests): &(&GroupId, &Vec<_>)| {
            is_match(self.groups.get(**id).expect("groups are never dropped"), requests)
        };
        let ids: Vec<_> = self.held_requests.groups.iter().filter(is_match).map(|(&id, _)| id).collect();
        ids.into_iter().for_each(|id| self.release_group_requests(id));
    }

    /// A replica that does not accept the requests answers them with its hint.
    fn release_group_requests(&mut self, id: GroupId) {
        for held in self.held_requests.groups.remove(&id).unwrap_or_default() {
            self.held_requests.byte_count -= count_bytes(&held.request);
            self.execute_request(id, held.requester, held.request, held.request_context);
        }
    }
}
