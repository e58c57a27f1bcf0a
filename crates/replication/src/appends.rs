//! Passes a leader's appends to the outbox, without cloning their entries.

use smallvec::SmallVec;
use tailwater_raft::{Environment, get_entry_bytes, is_voter};
use tailwater_types::{BorrowedAppend, GroupId, GroupTime, LogIndex, NodeId, Outbox, RaftMessage};

use crate::group::{Context, Group, ReplicaEnvironment};

const MAX_SAMPLED_APPEND_BYTES: usize = 64 << 10;

/// The [`Environment`] of [`tailwater_raft::Replica::replicate_entries`]. An append depends on no unsaved state.
struct AppendEnvironment<'a, 'b, O> {
    inner: &'a mut ReplicaEnvironment<'b>,
    group: GroupId,
    /// Set only if a follower waits for a read index.
    time: GroupTime,
    outbox: &'a mut O,
    /// The destination and the last index of each small append of uncommitted entries.
    samples: &'a mut SmallVec<[(NodeId, LogIndex); 4]>,
    is_corrupt: &'a mut bool,
}

impl<O: Outbox> Environment for AppendEnvironment<'_, '_, O> {
    fn send(&mut self, destination: NodeId, message: RaftMessage) {
        self.inner.send(destination, message);
    }

    #[inline]
    fn send_append(&mut self, destination: NodeId, append: BorrowedAppend<'_>) {
        let BorrowedAppend { previous, ref entries, commit_index, .. } = append;
        if previous.index >= commit_index
            && (1..=MAX_SAMPLED_APPEND_BYTES).contains(&entries.clone().map(get_entry_bytes).sum())
        {
            self.samples.push((destination, previous.index + entries.len() as u64));
        }
        self.outbox.send_append(destination, self.group, append);
    }

    fn report_corrupt_entry(&mut self) {
        *self.is_corrupt = true;
    }

    fn is_leader_alive(&self) -> bool {
        self.inner.is_leader_alive()
    }

    fn reserve_send_bytes(&mut self, node: NodeId, byte_count: usize, is_catch_up: bool) -> bool {
        self.inner.reserve_send_bytes(node, byte_count, is_catch_up)
    }

    fn reserve_burst_bytes(&mut self, node: NodeId, byte_count: usize) -> bool {
        self.inner.reserve_burst_bytes(node, byte_count)
    }

    fn get_group_time(&self) -> GroupTime {
        self.time
    }

    fn get_max_append_bytes(&self) -> usize {
        self.inner.get_max_append_bytes()
    }
}

impl Group {
    /// Returns true if entries remain that the send limit has held back.
    #[inline]
    pub(crate) fn send_appends(&mut self, context: &mut Context, outbox: &mut impl Outbox) -> bool {
        let (group, mut samples, mut is_corrupt) = (self.id, SmallVec::new(), false);
        let time = if self.replica.has_read_index_requests() {
            self.read_time(context)
        } else {
            GroupTime::default()
        };
        let is_held_back = self.call_replica(context, |replica, inner| {
            let (samples, is_corrupt) = (&mut samples, &mut is_corrupt);
            replica.replicate_entries(&mut AppendEnvironment {
                inner,
                group,
                time,
                outbox,
                samples,
                is_corrupt,
            })
        });
        if is_corrupt {
            self.report_corrupt_entry(context);
        }
        // Only these appends, and only to a voter, show how fast its node is for live traffic.
        for &(node, index) in &samples {
            let is_typical = || is_voter(self.replica.get_log().get_membership(), node);
            context.health.note_append(node, group, index, context.now, is_typical);
        }
        is_held_back
    }
}
