//! A replica's state, its interface to its owner, and message dispatch.

use tailwater_types::{
    BorrowedAppend, GroupTime, LogIndex, LogPosition, NodeId, RaftBody, RaftMessage, Rejoin, RunId, Term,
    Trust, VotePhase,
};

use crate::election::{Election, Grant};
use crate::follower_reads::ReadIndexState;
use crate::leader::Leader;
use crate::{HardState, Log, SavedReplica};

/// The default of [`Environment::get_max_append_bytes`].
pub const DEFAULT_MAX_APPEND_BYTES: usize = 256 << 10;

const _: () = assert!(DEFAULT_MAX_APPEND_BYTES <= tailwater_types::limits::MAX_MESSAGE_BYTES);

/// What a replica needs from its owner during a call.
pub trait Environment {
    /// Queues a message. See [`requires_saved_state`].
    fn send(&mut self, destination: NodeId, message: RaftMessage);

    /// Queues an append. Only [`Replica::replicate_entries`] calls this.
    fn send_append(&mut self, destination: NodeId, append: BorrowedAppend<'_>) {
        self.send(destination, append.into_message());
    }

    /// Reports that entries were not sent, because one differs from its checksum. Only [`Replica::replicate_entries`]
    /// calls this.
    fn report_corrupt_entry(&mut self) {
        panic!("a log entry has changed in memory");
    }

    /// Returns whether the failure detector trusts this replica's leader. If so, pre-votes are refused.
    fn is_leader_alive(&self) -> bool;

    /// Returns whether `byte_count` bytes of entries may be sent to `node` now. `is_catch_up` is
    /// true for entries that earlier calls could not send, unless [`Self::reserve_burst_bytes`] has covered them.
    fn reserve_send_bytes(&mut self, node: NodeId, byte_count: usize, is_catch_up: bool) -> bool;

    /// Returns whether `node`, whose replica has subscribers, may catch up by `byte_count` bytes at once.
    fn reserve_burst_bytes(&mut self, _node: NodeId, _byte_count: usize) -> bool {
        false
    }

    /// Returns whether the owner suspects that the replica with `hard_state` is outdated. If so, an unverified
    /// replica votes as [`Trust::Lost`]. A verified one does in a unanimous election, and a quorum counts only one such.
    fn is_disk_suspected(&self, _hard_state: &HardState) -> bool {
        false
    }

    /// Returns whether this replica has known a leader in this run. If not, its quorums count no suspected vote.
    fn has_known_leader(&self) -> bool {
        true
    }

    /// Returns whether the cluster keeps more than one replica of each group.
    fn expects_several_voters(&self) -> bool {
        true
    }

    /// Returns the time for a [`RaftBody::ReadIndexResponse`]. Only [`Replica::replicate_entries`] calls this.
    fn get_group_time(&self) -> GroupTime {
        GroupTime::default()
    }

    /// Returns the size up to which an append holds more than one entry.
    fn get_max_append_bytes(&self) -> usize {
        DEFAULT_MAX_APPEND_BYTES
    }
}

/// Returns whether `message` may be sent only after the replica's earlier changes are durable.
///
/// A leader's term is durable before it wins, so it replicates in parallel with its own sync.
pub fn requires_saved_state(message: &RaftMessage) -> bool {
    matches!(
        message.body,
        RaftBody::AppendResponse { .. } | RaftBody::VoteRequest { .. } | RaftBody::VoteResponse { .. }
    )
}

/// Changes that the owner must make durable, atomically.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Unsaved {
    /// Present if it changed.
    pub hard_state: Option<HardState>,
    /// The log from this index replaces the saved one.
    pub first_index: Option<LogIndex>,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub(crate) enum Role {
    Follower { leader: Option<NodeId> },
    Candidate(Box<Election>),
    Leader(Leader),
}

/// One replica of a Raft group.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Replica {
    pub(crate) node: NodeId,
    pub(crate) run_id: RunId,
    pub(crate) hard_state: HardState,
    pub(crate) log: Log,
    /// Invariant: `log.base.index <= commit_index <= log.last.index`.
    pub(crate) commit_index: LogIndex,
    /// Every member is known to hold the log through this index.
    pub(crate) replicated_index: LogIndex,
    pub(crate) role: Role,
    /// Whether this replica, as a non-voter, has refused a candidate since it last heard from a leader.
    pub(crate) is_blocking_election: bool,
    /// Whether [`Replica::trust_disk`] was called since the replica was last verified. It is never saved.
    pub(crate) is_trusted: bool,
    pub(crate) is_superseded: bool,
    pub(crate) is_hard_state_unsaved: bool,
    pub(crate) first_unsaved_index: Option<LogIndex>,
    pub(crate) read_index_state: ReadIndexState,
}

impl Replica {
    /// Opens a replica as a follower. `run_id` must differ in every process run.
    pub fn open(node: NodeId, run_id: RunId, saved: SavedReplica) -> Self {
        let mut log = Log::new(saved.applied, saved.membership, saved.generations);
        saved.entries.into_iter().for_each(|entry| log.push_entry(entry));
        Self {
            node,
            run_id,
            hard_state: saved.hard_state,
            log,
            commit_index: saved.applied.index,
            replicated_index: LogIndex::ZERO,
            role: Role::Follower { leader: None },
            is_blocking_election: false,
            is_trusted: false,
            is_superseded: false,
            is_hard_state_unsaved: false,
            first_unsaved_index: None,
            read_index_state: ReadIndexState::default(),
        }
    }

    /// Returns the whole durable state, beside a state machine at `applied_index`.
    pub fn build_saved_state(&self, applied_index: LogIndex) -> SavedReplica {
        let term = self.log.get_term(applied_index).expect("applied_index is within the log");
        SavedReplica {
            hard_state: self.hard_state,
            applied: LogPosition { term, index: applied_index },
            membership: self.log.get_membership_at(applied_index).clone(),
            generations: self.log.get_generations_at(applied_index).clone(),
            entries: self.log.iter_from(applied_index + 1).cloned().collect(),
        }
    }

    /// Returns the term, vote and trust.
    pub fn get_hard_state(&self) -> &HardState {
        &self.hard_state
    }

    /// Returns the current term.
    pub fn get_term(&self) -> Term {
        self.hard_state.term
    }

    /// Returns the log.
    pub fn get_log(&self) -> &Log {
        &self.log
    }

    /// Returns the highest index known to be committed.
    pub fn get_commit_index(&self) -> LogIndex {
        self.commit_index
    }

    /// Returns an index through which no member needs the log any more.
    pub fn get_replicated_index(&self) -> LogIndex {
        self.replicated_index
    }

    /// Returns the leader of the current term, if known.
    pub fn get_leader(&self) -> Option<NodeId> {
        match &self.role {
            Role::Follower { leader } => *leader,
            Role::Candidate(_) => None,
            Role::Leader(_) => Some(self.node),
        }
    }

    /// Returns whether this replica is the leader.
    pub fn is_leader(&self) -> bool {
        matches!(self.role, Role::Leader(_))
    }

    /// Returns whether this replica's trust is [`Trust::Verified`].
    pub fn is_verified(&self) -> bool {
        self.hard_state.trust == Trust::Verified
    }

    /// Returns the entry at the next [`Unsaved::first_index`].
    #[inline]
    pub fn find_first_unsaved_entry(&self) -> Option<&tailwater_types::Entry> {
        self.log.get_entry(self.first_unsaved_index?)
    }

    /// Takes the changes since the last call. Call it before compacting or applying new entries.
    pub fn take_unsaved(&mut self) -> Option<Unsaved> {
        let hard_state = std::mem::take(&mut self.is_hard_state_unsaved).then_some(self.hard_state);
        let first_index = self.first_unsaved_index.take();
        (hard_state.is_some() || first_index.is_some()).then_some(Unsaved { hard_state, first_index })
    }

    /// Frees the entries through `index`, which the owner has applied.
    pub fn compact_through(&mut self, index: LogIndex) {
        assert!(
            index <= self.commit_index,
            "compaction index {index} exceeds commit_index {}",
            self.commit_index
        );
        let last_taken_index = self.first_unsaved_index.map_or(index, |first_index| first_index - 1);
        self.log.compact_through(index.min(last_taken_index));
    }

    /// Handles a message from the replica on node `from`.
    pub fn receive_message(
        &mut self,
        from: NodeId,
        message: RaftMessage,
        environment: &mut impl Environment,
    ) {
        let RaftMessage { term, body } = message;
        if !self.accept_after_removal(&body) {
            return;
        }
        let is_proposed_term = matches!(
            body,
            RaftBody::VoteRequest { phase: VotePhase::PreVote, .. }
                | RaftBody::VoteResponse { phase: VotePhase::PreVote, is_granted: true, .. }
        );
        if term > self.get_term() && !is_proposed_term {
            self.adopt_term(term);
        }
        let is_current = term == self.get_term();
        match body {
            RaftBody::Append { previous, entries, commit_index, replicated_index, round } if is_current => {
                self.role = Role::Follower { leader: Some(from) };
                (self.replicated_index, self.is_blocking_election) = (replicated_index, false);
                self.handle_append(from, previous, entries, commit_index, round, environment);
            }
            RaftBody::Append { previous, .. } => self.reject_append(from, previous.index, 0, environment),
            RaftBody::AppendResponse { index, rejected_index, round, generation, rejoin }
                if is_current && self.identify_follower(from, round, generation, rejoin, environment) =>
            {
                self.handle_append_response(from, index, rejected_index, round, rejoin, environment);
            }
            RaftBody::VoteRequest { phase, last, run_id } => {
                self.handle_vote_request(from, term, phase, last, run_id, environment);
            }
            RaftBody::VoteResponse { phase, is_granted: true, run_id, generation, rejoin, is_suspected }
                if run_id == self.run_id =>
            {
                let grant = Grant { voter: from, rejoin, is_suspected };
                self.handle_grant(grant, term, phase, generation, environment);
            }
            RaftBody::Verify { run_id, index } if is_current && run_id == self.run_id => {
                self.handle_verify(index)
            }
            RaftBody::Superseded { generation, run_id, is_lost } if is_current => {
                self.handle_superseded(generation, run_id, is_lost);
            }
            RaftBody::Campaign if is_current && self.is_verified() && self.can_campaign() => {
                self.start_election(VotePhase::Vote, environment);
            }
            RaftBody::Resign if is_current && self.get_leader() == Some(from) => {
                self.role = Role::Follower { leader: None };
            }
            RaftBody::Removed { index } => self.handle_removed(index),
            RaftBody::ReadIndexRequest { run_id, request_number, generation, demand } if is_current => {
                self.handle_read_index_request(from, run_id, request_number, generation, demand);
            }
            // Request numbers start again in each run, and in each epoch.
            RaftBody::ReadIndexResponse { run_id, request_number, index, committed, .. }
                if is_current && run_id == self.run_id =>
            {
                self.restore_commit_position(committed);
                self.handle_read_index_response(request_number, index);
            }
            RaftBody::CommitNotice { committed } if is_current => self.restore_commit_position(committed),
            // Stale messages and refused votes; the owner acts on `SnapshotRequired`.
            _ => {}
        }
    }

    pub(crate) fn adopt_term(&mut self, term: Term) {
        self.exclude_uncommitted_proposals();
        self.update_hard_state(|hard_state| (hard_state.term, hard_state.has_voted) = (term, false));
        self.role = Role::Follower { leader: None };
    }

    pub(crate) fn update_hard_state(&mut self, update: impl FnOnce(&mut HardState)) {
        let previous = self.hard_state;
        update(&mut self.hard_state);
        assert!(
            (self.hard_state.term, self.hard_state.has_voted) >= (previous.term, previous.has_voted),
            "the change from {previous:?} to {:?} lowers the term or revokes its vote",
            self.hard_state
        );
        self.is_hard_state_unsaved = true;
    }

    pub(crate) fn push_entry(&mut self, entry: tailwater_types::Entry) -> LogIndex {
        self.count_whole_log();
        self.log.push_entry(entry);
        let index = self.log.get_last().index;
        self.first_unsaved_index = Some(self.first_unsaved_index.map_or(index, |first| first.min(index)));
        index
    }

    pub(crate) fn get_rejoin(&self) -> Option<Rejoin> {
        let is_lost = self.hard_state.trust == Trust::Lost;
        (!self.is_verified()).then_some(Rejoin {
            run_id: self.run_id,
            is_lost,
            is_trusted: self.counts_toward_quorum(),
        })
    }

    /// Returns whether the replica is verified, or an operator has trusted its disk.
    pub fn counts_toward_quorum(&self) -> bool {
        self.is_verified() || (self.is_trusted && self.hard_state.trust == Trust::Unverified)
    }

    pub(crate) fn send(&self, destination: NodeId, body: RaftBody, environment: &mut impl Environment) {
        environment.send(destination, RaftMessage { term: self.get_term(), body });
    }
}
