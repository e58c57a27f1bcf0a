//! Replaces a replica's state machine when its files are corrupt, it has diverged, or its disk is full.
//!
//! Corruption in a checkpoint does not affect the log, term or vote, so the replica keeps counting toward
//! its quorum. It hands over leadership, stages a peer's snapshot, and only then drops its own copy.
//! If the snapshot is behind, the replica applies its retained log again. If it had to free that log during the
//! transfer, it *pauses*: it takes no entries until the next snapshot has arrived, and then catches up like any follower.

use std::time::Duration;

use rand::seq::IndexedRandom;
use smallvec::SmallVec;
use tailwater_raft::{SavedReplica, get_members, has_quorum, is_voter};
use tailwater_types::{
    GroupId, LogIndex, Message, NodeId, NodeList, RaftBody, RaftMessage, Term, Unavailability,
};

use crate::Shard;
use crate::group::{Context, Group};

/// How often the owner calls [`Shard::repair_replica`] for a corrupt replica.
pub const REPAIR_INTERVAL: Duration = Duration::from_millis(100);
/// A replica counts as intact when its owner has not reported corruption for this long.
const OWN_CORRUPTION_TIMEOUT: Duration = Duration::from_millis(500);
const MAX_ATTEMPT_INTERVAL: Duration = Duration::from_secs(2);
const PEER_CORRUPTION_TIMEOUT: Duration = Duration::from_secs(3);
/// A report outlasts corruption that an upload has ended. It confirms that a peer cannot replace this replica
/// only if it arrives this long after the start of this replica's corruption.
const CONFIRMATION_DELAY: Duration = Duration::from_secs(1);
/// A paused replica takes entries again if the others have committed none without it in this time.
const MAX_COMMIT_WAIT: Duration = Duration::from_millis(500);
/// The least interval between the snapshots by which a full follower skips ahead.
const SKIP_INTERVAL: Duration = Duration::from_secs(5);

const _: () = assert!(REPAIR_INTERVAL.as_millis() < OWN_CORRUPTION_TIMEOUT.as_millis());
const _: () = assert!(OWN_CORRUPTION_TIMEOUT.as_millis() < CONFIRMATION_DELAY.as_millis());
const _: () = assert!(MAX_ATTEMPT_INTERVAL.as_millis() < PEER_CORRUPTION_TIMEOUT.as_millis());

/// Allocated when a group first has a corrupt or full replica.
#[derive(Debug, Default)]
pub(crate) struct Repair {
    corrupt_since: Duration,
    corrupt_until: Duration,
    next_attempt_at: Duration,
    attempt_count: u32,
    next_skip_at: Duration,
    corrupt_peers: SmallVec<[CorruptPeer; 2]>,
    /// Whether memory pressure has freed entries since the corruption began.
    has_freed_entries: bool,
    pause: Option<Pause>,
}

/// Keeps the log of a corrupt replica from moving past the next snapshot.
#[derive(Debug)]
struct Pause {
    /// The peers first write a checkpoint that includes the whole log.
    fetch_time: Duration,
    first_refusal_at: Option<Duration>,
}

/// A peer's last [`RaftBody::Corrupt`] or [`RaftBody::Unreadable`].
#[derive(Debug)]
struct CorruptPeer {
    node: NodeId,
    expires_at: Duration,
    is_unreadable: bool,
}

impl Group {
    pub(crate) fn is_corrupt(&self, now: Duration) -> bool {
        self.repair.as_ref().is_some_and(|repair| now < repair.corrupt_until) || self.is_diverged()
    }

    pub(crate) fn is_peer_corrupt(&self, node: NodeId, now: Duration) -> bool {
        let is_reported = |peer: &CorruptPeer| peer.node == node && now < peer.expires_at;
        self.repair.as_ref().is_some_and(|repair| repair.corrupt_peers.iter().any(is_reported))
    }

    #[inline]
    pub(crate) fn has_corrupt_peer(&self, now: Duration) -> bool {
        self.repair
            .as_ref()
            .is_some_and(|repair| repair.corrupt_peers.iter().any(|peer| now < peer.expires_at))
    }

    /// Returns whether this replica is corrupt and another one may answer in its place, if only after an outage.
    pub(crate) fn can_redirect_request(&self, context: &Context) -> bool {
        let Some(repair) = self.repair.as_ref().filter(|_| self.is_corrupt(context.now)) else {
            // `Shard::repair_replica` ignores a replica that is being replaced.
            return self.is_frozen();
        };
        let min_expiry_time =
            context.now.max(repair.corrupt_since + CONFIRMATION_DELAY + PEER_CORRUPTION_TIMEOUT);
        let is_intact_peer =
            |&node: &NodeId| node != context.config.node_id && !self.is_peer_corrupt(node, min_expiry_time);
        self.replica.get_log().get_membership().voters.iter().any(is_intact_peer)
    }

    /// Returns the refusal of a request that has found corruption. Clients retry it if a peer may have the bytes.
    pub(crate) fn classify_corruption(&self, now: Duration) -> Unavailability {
        let is_unreadable = |peer: &CorruptPeer| peer.is_unreadable && now < peer.expires_at;
        match &self.repair {
            Some(repair) if self.is_corrupt(now) && repair.corrupt_peers.iter().any(is_unreadable) => {
                Unavailability::StorageUnavailable
            }
            _ => Unavailability::StorageCorrupt,
        }
    }

    pub(crate) fn handle_peer_corruption(
        &mut self,
        node: NodeId,
        index: LogIndex,
        is_unreadable: bool,
        context: &mut Context,
    ) {
        let corrupt_peers = &mut self.repair.get_or_insert_default().corrupt_peers;
        corrupt_peers.retain(|peer| peer.node != node && context.now < peer.expires_at);
        corrupt_peers.push(CorruptPeer {
            node,
            expires_at: context.now + PEER_CORRUPTION_TIMEOUT,
            is_unreadable,
        });
        if self.checkpoint.get_index() < index {
            context.request_checkpoint();
        }
    }

    pub(crate) fn handle_peer_repair(&mut self, node: NodeId) {
        if let Some(repair) = &mut self.repair {
            repair.corrupt_peers.retain(|peer| peer.node != node);
        }
    }

    /// Runs when a checkpoint has replaced the state machine.
    pub(crate) fn finish_repair(&mut self, context: &mut Context) {
        if let Some(repair) = self.repair.as_mut().filter(|repair| repair.attempt_count > 0) {
            (repair.attempt_count, repair.corrupt_until) = (0, Duration::ZERO);
            repair.pause = None;
            self.notify_members(RaftBody::Repaired, context);
        }
    }

    fn notify_members(&self, body: RaftBody, context: &mut Context) {
        let members = get_members(self.replica.get_log().get_membership());
        let own_node = context.config.node_id;
        for node in members.into_iter().filter(|node| *node != own_node) {
            self.notify_member(node, body.clone(), context);
        }
    }

    /// Sends a message that does not concern Raft.
    pub(crate) fn notify_member(&self, node: NodeId, body: RaftBody, context: &mut Context) {
        let message = RaftMessage { term: Term::ZERO, body };
        context.output.send_message(node, Message::Raft { group: self.id, message });
    }

    fn list_live_peers(&self, context: &Context) -> NodeList {
        let voters = self.replica.get_log().get_membership().voters.iter().copied();
        voters.filter(|node| context.health.is_up(*node)).collect()
    }

    fn list_intact_peers(&self, context: &Context) -> NodeList {
        let peers = self.list_live_peers(context).into_iter();
        peers.filter(|node| !self.is_peer_corrupt(*node, context.now)).collect()
    }

    /// A corrupt leader cannot hand over leadership before enough followers have caught up.
    pub(crate) fn choose_snapshot_source(&self, leader: NodeId, context: &mut Context) -> NodeId {
        if !self.is_peer_corrupt(leader, context.now) {
            return leader;
        }
        let mut sources = self.list_intact_peers(context);
        // A replica without a log knows no members.
        sources
            .extend(self.target.get_voters().iter().copied().filter(|&node| node != context.config.node_id));
        sources.push(leader);
        *sources.choose(&mut context.random).expect("the leader is a source")
    }

    pub(crate) fn attempt_repair(&mut self, is_unreadable: bool, context: &mut Context) {
        let now = context.now;
        let repair = self.repair.get_or_insert_default();
        if now >= repair.corrupt_until {
            (repair.corrupt_since, repair.attempt_count, repair.next_attempt_at) = (now, 0, now);
            (repair.has_freed_entries, repair.pause) = (false, None);
        }
        repair.corrupt_until = now + OWN_CORRUPTION_TIMEOUT;
        if now < repair.next_attempt_at {
            return;
        }
        let attempt_index = repair.attempt_count;
        repair.attempt_count += 1;
        repair.next_attempt_at =
            now + MAX_ATTEMPT_INTERVAL.min(REPAIR_INTERVAL * (1 << attempt_index.min(8)));
        let fetch_time = repair.pause.as_ref().map(|pause| pause.fetch_time);
        let index = match fetch_time {
            _ if self.must_keep_diverged_state(context) => LogIndex::ZERO,
            Some(_) => self.replica.get_log().get_last().index,
            None => self.get_min_repair_index(),
        };
        let report = if is_unreadable { RaftBody::Unreadable { index } } else { RaftBody::Corrupt { index } };
        self.notify_members(report, context);
        self.schedule_leader_tasks_now(now);
        // The first attempt only lets the peers write the checkpoint that later attempts fetch.
        let mut sources = self.list_intact_peers(context);
        if sources.is_empty() {
            // A peer's read error may have been transient, and a snapshot is verified anyway.
            sources = self.list_live_peers(context);
        }
        if attempt_index > 0
            && fetch_time.is_none_or(|time| time <= now)
            && !sources.is_empty()
            && !self.replica.is_leader()
            && !self.snapshot_fetch.is_running()
        {
            self.start_snapshot_fetch(sources[attempt_index as usize % sources.len()], context);
        }
    }

    /// Returns the least index of a snapshot that repairs this replica. Applying an entry again could repeat a divergence.
    fn get_min_repair_index(&self) -> LogIndex {
        self.replica
            .get_log()
            .get_base()
            .index
            .max(self.state_check.get_divergence_index().unwrap_or_default())
    }

    /// Returns whether a snapshot of `source`, which is not ahead of this replica, repairs it.
    pub(crate) fn is_repaired_by(&self, source: &SavedReplica, now: Duration) -> bool {
        let replayable_indexes = self.get_min_repair_index()..=self.replica.get_commit_index();
        self.is_corrupt(now)
            && !self.replica.is_leader()
            && replayable_indexes.contains(&source.applied.index)
    }

    /// Runs when memory pressure frees entries that a repair may have needed.
    pub(crate) fn note_freed_entries(&mut self) {
        if let Some(repair) = &mut self.repair {
            repair.has_freed_entries = true;
        }
    }

    /// Runs when a fetched snapshot is not installed.
    pub(crate) fn pause_overtaken_repair(&mut self, now: Duration) {
        if let Some(repair) = self.repair.as_mut().filter(|repair| repair.has_freed_entries) {
            repair.pause = Some(Pause { fetch_time: now + MAX_ATTEMPT_INTERVAL, first_refusal_at: None });
            repair.next_attempt_at = now;
        }
    }

    /// Runs when a fetch has ended. After a failure, only the entry of an upload may end the corruption.
    pub(crate) fn end_repair_pause(&mut self) {
        if let Some(repair) = &mut self.repair {
            repair.pause = None;
        }
    }

    /// Returns whether this follower must drop the entries of an append, because it is paused and no commit needs it.
    #[inline]
    pub(crate) fn refuse_entries_for_repair(
        &mut self,
        leader_commit_index: LogIndex,
        context: &Context,
    ) -> bool {
        let (now, log) = (context.now, self.replica.get_log());
        let is_paused = |repair: &Repair| repair.pause.is_some() && now < repair.corrupt_until;
        let can_commit =
            |node| context.health.can_acknowledge(node, self.id) && !self.is_peer_corrupt(node, now);
        if !self.repair.as_deref().is_some_and(is_paused) || !has_quorum(log.get_membership(), can_commit) {
            return false;
        }
        let Some(pause) = self.repair.as_mut().and_then(|repair| repair.pause.as_mut()) else { return false };
        leader_commit_index > log.get_last().index
            || now < *pause.first_refusal_at.get_or_insert(now) + MAX_COMMIT_WAIT
    }

    /// Returns whether the other voters can commit without this follower.
    ///
    /// Otherwise it uses its disk's reserve, for the entries that drain the group or that verify another voter.
    pub(crate) fn has_quorum_of_others(&self, context: &Context) -> bool {
        let has_capacity = |node| context.health.can_acknowledge(node, self.id);
        has_quorum(&self.estimate_membership(context.config.node_id), has_capacity)
    }

    /// Returns whether this replica is a voter on which a full voter must not count, because it is not verified or
    /// lacks committed entries.
    pub(crate) fn is_ineffective_voter(&self, context: &Context) -> bool {
        let membership = self.estimate_membership(context.config.node_id);
        // Elsewhere a lag is ordinary, and would stop the appends of the groups that share the heartbeat's bit.
        let lags_beside_full_voter = || {
            let needs_snapshot = self.snapshot_fetch.is_running() && !self.is_corrupt(context.now);
            (needs_snapshot || self.apply.get_leader_commit_index() > self.replica.get_log().get_last().index)
                && !self.replica.is_leader()
                && membership.voters.iter().any(|&node| context.health.is_full(node))
        };
        is_voter(&membership, context.config.node_id)
            && !self.is_removed()
            && (!self.replica.is_verified() || lags_beside_full_voter())
    }

    /// Fetches a snapshot in place of dropped entries, which would have let the follower trim its fragments.
    pub(crate) fn skip_ahead(
        &mut self,
        leader: NodeId,
        leader_commit_index: LogIndex,
        context: &mut Context,
    ) {
        let status = context.machines.get_tiering_status(self.id);
        let has_fragments =
            status.open_since.is_some() || status.first_uncommitted_segment < status.open_segment;
        let repair = self.repair.get_or_insert_default();
        if has_fragments && context.now >= repair.next_skip_at {
            repair.next_skip_at = context.now + SKIP_INTERVAL;
            self.fetch_snapshot(leader, leader_commit_index, context);
        }
    }
}

impl Shard {
    /// Reports that the checkpoint of `group` is corrupt. Call it every [`REPAIR_INTERVAL`] while it is.
    pub fn repair_replica(&mut self, group: GroupId) {
        self.attempt_repair(group, false);
    }

    /// Like [`Self::repair_replica`], if reads of the checkpoint have only failed with I/O errors.
    pub fn repair_unreadable_replica(&mut self, group: GroupId) {
        self.attempt_repair(group, true);
    }

    fn attempt_repair(&mut self, group: GroupId, is_unreadable: bool) {
        if let Some(group) = self.groups.mark_ready(group).filter(|group| !group.is_frozen()) {
            group.attempt_repair(is_unreadable, &mut self.context);
        }
    }
}
