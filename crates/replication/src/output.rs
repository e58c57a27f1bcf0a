//! The messages and jobs that a shard has produced and its owner has not taken.

use tailwater_raft::is_voter;
use tailwater_types::{GroupId, Membership, Message, NodeId, Outbox, RaftMessage, Reply, WorkerIndex};

use crate::Job;
use crate::group::Context;

/// The queues keep memory for this many messages after a burst.
const RETAINED_MESSAGE_COUNT: usize = 8192;

/// The router that waits for a reply.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Requester {
    pub(crate) node: NodeId,
    pub(crate) worker: WorkerIndex,
    pub(crate) request_id: u64,
    /// Whether the request is a write of a client with few others in progress.
    pub(crate) is_low_rate: bool,
}

impl Requester {
    /// Returns the message with `reply`, and its destination.
    pub(crate) fn build_message(self, reply: Reply) -> (NodeId, Message) {
        let Self { node, worker, request_id, .. } = self;
        (node, Message::Reply { worker, request_id, reply: Box::new(reply) })
    }
}

#[derive(Default)]
pub(crate) struct Output {
    /// Raft messages, until the flush that records the state that they depend on.
    raft_messages: Vec<(GroupId, NodeId, RaftMessage)>,
    /// Messages that depend on no unsaved state.
    messages: Vec<(NodeId, Message)>,
    jobs: Vec<Job>,
    is_checkpoint_requested: bool,
}

impl Output {
    #[inline]
    pub(crate) fn send_message(&mut self, destination: NodeId, message: Message) {
        self.messages.push((destination, message));
    }

    #[inline]
    pub(crate) fn queue_raft_message(&mut self, group: GroupId, destination: NodeId, message: RaftMessage) {
        self.raft_messages.push((group, destination, message));
    }

    pub(crate) fn discard_raft_messages(&mut self, group: GroupId) {
        self.raft_messages.retain(|(id, ..)| *id != group);
    }

    pub(crate) fn has_messages(&self) -> bool {
        !self.messages.is_empty()
    }

    pub(crate) fn flush_messages(&mut self, outbox: &mut impl Outbox) {
        self.messages.drain(..).for_each(|(destination, message)| outbox.send(destination, message));
        self.messages.shrink_to(RETAINED_MESSAGE_COUNT);
    }

    pub(crate) fn start_job(&mut self, job: Job) {
        self.jobs.push(job);
    }

    pub(crate) fn take_jobs(&mut self) -> impl Iterator<Item = Job> {
        self.jobs.drain(..)
    }

    pub(crate) fn note_checkpoint_start(&mut self) {
        self.is_checkpoint_requested = false;
    }
}

impl Context {
    /// Passes each queued Raft message to `release`, which must queue no further one.
    #[inline]
    pub(crate) fn drain_raft_messages(
        &mut self,
        mut release: impl FnMut(&mut Self, GroupId, NodeId, RaftMessage),
    ) {
        let mut messages = std::mem::take(&mut self.output.raft_messages);
        messages
            .drain(..)
            .for_each(|(group, destination, message)| release(self, group, destination, message));
        messages.shrink_to(RETAINED_MESSAGE_COUNT);
        self.output.raft_messages = messages;
    }

    pub(crate) fn send_reply(&mut self, requester: Requester, reply: Reply) {
        self.output.messages.push(requester.build_message(reply));
    }

    pub(crate) fn request_checkpoint(&mut self) {
        if !std::mem::replace(&mut self.output.is_checkpoint_requested, true) {
            self.output.jobs.push(Job::RequestCheckpoint);
        }
    }

    /// Requests a checkpoint that the replica on `node` waits for. It is urgent only for a voter.
    pub(crate) fn request_checkpoint_for(&mut self, node: NodeId, membership: &Membership) {
        if is_voter(membership, node) {
            self.request_checkpoint();
        } else {
            self.output.jobs.push(Job::RequestMoveCheckpoint);
        }
    }
}
