//! Startup: loads the last checkpoint, replays the WAL, and decides whether the disk is trusted.

use std::sync::Arc;

use tailwater_placement::ClusterMap;
use tailwater_replica_store::{
    Checkpoint, GroupAction, GroupCheckpoint, Recovered, ReplicaStore, SavedGroup, StoreConfig,
};
use tailwater_replication::{
    FormatError, RecoveredGroup, Recovery, encode_checkpoint_batch, encode_distrust_batch,
    encode_empty_batch, encode_initial_voter_state,
};
use tailwater_storage::{CorruptionError, Wal, WalOptions, WalQueue, WalWriter};
use tailwater_trust::{Evidence, StartupEvidence, Successor, Verdict, decide_replica_trust};
use tailwater_types::{LogIndex, Trust};

use crate::clean_stop::remove_stop_record;
use crate::fingerprint::{FileCheck, FingerprintRecord, check_files};
use crate::identity::Identity;
use crate::legacy_stop_time::load_legacy_stop_time;
use crate::report::RejoinProgress;
use crate::run_history::{RunHistory, set_flag_file};
use crate::salvage::DiscardedReplicas;
use crate::service::{Service, create_shared_state};
use crate::wal::SharedWal;
use crate::{JoinedNode, NodeError, RunningNode, StopClaim, WalCommitter, WorkerParts};

/// The `minimum_next_sequence` of an initial voter's first checkpoint. That of an empty row store is zero.
const FIRST_CHECKPOINT_SEQUENCE: u64 = 1;

/// Everything that a host must run.
pub struct NodeParts {
    /// The recovered node.
    pub node: Arc<RunningNode>,
    /// One for each worker thread.
    pub workers: Vec<WorkerParts>,
    /// The node-wide tasks.
    pub services: Vec<Service>,
    /// The writer of the WAL.
    pub wal_committer: WalCommitter,
    /// What the WAL, the freshness marker, the fingerprint and the claim of a clean stop showed about the disk.
    pub trust: Trust,
}

/// The result of replaying the WAL over the last checkpoint.
struct ReplayedWal {
    groups: Vec<RecoveredGroup>,
    queue: WalQueue,
    writer: WalWriter,
    trust: Trust,
    rejoin_progress: RejoinProgress,
    run_history: RunHistory,
    evidence: Evidence,
}

impl JoinedNode {
    /// Blocks on disk.
    pub(crate) fn recover_replicas(self: &Arc<Self>, claim: StopClaim) -> Result<NodeParts, NodeError> {
        let identity = &self.identity;
        let store_config = StoreConfig {
            hot_retention: self.node.config.lifecycle.limit_wait(self.node.config.hot_retention),
            max_trimmed_age: self
                .node
                .config
                .lifecycle
                .limit_wait(self.node.config.tuning.store.max_trimmed_age),
            change_retention: self
                .node
                .config
                .lifecycle
                .limit_wait(self.node.config.tuning.store.change_retention),
            hot_budget_bytes: self.node.config.hot_budget_bytes,
            overrides: self.node.overrides.clone(),
            max_compression_bytes_per_second: self.node.config.get_max_compression_rate(),
            // Uploaded bytes are trimmed well before appends are refused for lack of space.
            min_available_bytes: 2 * self.node.config.get_budgets().reserved_disk_bytes,
            ..self.node.config.tuning.store.clone()
        };
        let (store, mut checkpoint) = ReplicaStore::open(
            self.node.environment.disk.clone(),
            self.node.environment.rows.clone(),
            store_config,
        )
        .map_err(NodeError::wrap_io_error("open the last checkpoint"))?;
        if identity.needs_bootstrap && checkpoint.groups.is_empty() {
            let initial_map = ClusterMap::create_initial(&identity.descriptor);
            checkpoint.groups = self.write_initial_voter_checkpoint(&store, &initial_map)?;
            checkpoint.minimum_next_sequence = FIRST_CHECKPOINT_SEQUENCE;
        }
        match load_legacy_stop_time(&*self.node.environment.disk) {
            Ok(time) => time.into_iter().for_each(|time| _ = self.node.legacy_stop_time.set(time)),
            Err(error) => tracing::warn!(%error, "cannot determine when release 0.1 has stopped"),
        }
        let is_session_file_absent = self.ownership.load_local_sessions();
        let discarded_replicas = DiscardedReplicas::find_in_checkpoint(&checkpoint);
        let ReplayedWal { groups, queue, writer, trust, rejoin_progress, run_history, evidence } =
            self.replay_wal(identity, checkpoint, claim)?;
        discarded_replicas.save_wal_end(&store, queue.get_next_sequence() - 1, self.node.get_wall_time())?;
        self.ownership.resume_local_sessions(is_session_file_absent, trust == Trust::Verified);
        self.term_reports.require_unforked_logs(&*self.node.environment.disk, &groups)?;
        if identity.needs_bootstrap {
            set_flag_file(&*self.node.environment.disk, crate::founder::PATH, false);
            Identity { needs_bootstrap: false, ..identity.clone() }.save(&*self.node.environment.disk)?;
        }

        let wal = SharedWal::new(queue, writer.get_synced_position().run_id, self.node.config.worker_count);
        let wal_committer = WalCommitter {
            writer: Some(writer),
            shared: wal.clone(),
            mailboxes: self.node.workers.mailboxes.clone(),
        };
        let (shared, tasks) = create_shared_state(&self.node, &identity.descriptor, store, wal);
        let node = RunningNode::new(self, shared, rejoin_progress, run_history, evidence);
        let services = tasks.into_iter().map(|task| Service::new(self, &node, task)).collect();
        let mut workers: Vec<_> = (0..self.node.config.worker_count)
            .map(|index| {
                WorkerParts::new(
                    &self.node,
                    &node.shared,
                    node.health.clone(),
                    &self.cluster.descriptor,
                    self.cluster.get_map(),
                    index,
                )
            })
            .collect();
        for group in groups {
            workers[self.node.workers.get_owner(group.group)].groups.push(group);
        }
        Ok(NodeParts { node, workers, services, wal_committer, trust })
    }

    fn write_initial_voter_checkpoint(
        &self,
        store: &ReplicaStore,
        initial_map: &ClusterMap,
    ) -> Result<Vec<SavedGroup>, NodeError> {
        let saved_groups: Vec<_> = initial_map
            .iter_groups()
            .map(|(group, placement)| (group, &placement.voters))
            .filter(|(_, voters)| voters.contains(&self.node.config.node_id))
            .map(|(group, voters)| SavedGroup {
                group,
                raft_state: encode_initial_voter_state(voters),
                header: None,
            })
            .collect();
        let groups = saved_groups.iter().map(|saved| GroupCheckpoint {
            group: saved.group,
            raft_state: saved.raft_state.clone(),
            applied_index: LogIndex::ZERO,
            action: GroupAction::Update(None),
        });
        store
            .write_checkpoint(
                Checkpoint {
                    wal_replay_from: 0,
                    minimum_next_sequence: FIRST_CHECKPOINT_SEQUENCE,
                    groups: groups.collect(),
                    has_cpu_pressure: false,
                },
                self.node.get_wall_time(),
            )
            .map_err(NodeError::wrap_io_error("write the first checkpoint"))?;
        Ok(saved_groups)
    }

    fn replay_wal(
        &self,
        identity: &Identity,
        checkpoint: Recovered,
        claim: StopClaim,
    ) -> Result<ReplayedWal, NodeError> {
        let mut recovery = Recovery::new(checkpoint.minimum_next_sequence);
        for SavedGroup { group, raft_state, header } in checkpoint.groups {
            recovery.add_group(group, &raft_state, header)?;
        }
        let options = WalOptions {
            replay_from_sequence: checkpoint.wal_replay_from,
            minimum_next_sequence: checkpoint.minimum_next_sequence,
            run_id: self.node.environment.run_id,
            file_bytes: self.node.config.wal_file_bytes,
        };
        let FileCheck { record, has_other_fingerprint, has_external_change } =
            check_files(&*self.node.environment.disk)
                .map_err(NodeError::wrap_io_error("check the file `fingerprint`"))?;
        let mut replay_result = Ok::<_, FormatError>(());
        let (disk, marker) = (self.node.environment.disk.clone(), self.node.environment.marker.clone());
        let (queue, mut writer, outcome) = Wal::open(disk, options, marker.clone(), |sequence, batch| {
            if replay_result.is_ok() {
                replay_result = recovery.replay_batch(sequence, batch);
            }
        })
        .map_err(NodeError::wrap_io_error("open the WAL"))?;
        replay_result?;
        if recovery.has_checkpoint_mismatch() {
            let cause = CorruptionError::build_io_error("`rows/` lacks the checkpoint that `wal/` continues");
            return Err(NodeError::Corrupt { operation: "replay the WAL", cause });
        }
        if outcome.has_unreplayed_frames {
            (self.node.environment.quarantine_wal)()
                .map_err(NodeError::wrap_io_error("copy the damaged WAL into quarantine"))?;
        }
        let run_history = RunHistory::record_run(&*self.node.environment.disk, outcome.tip)
            .map_err(NodeError::wrap_io_error("update the file `runs`"))?;

        let is_lacked = |position| run_history.lacks_position(self.node.environment.run_id, position);
        let startup = StartupEvidence {
            is_initial_voter: self.node.is_initial_voter_of(&identity.descriptor),
            wal_trust: (!identity.needs_bootstrap || !outcome.is_new).then_some(outcome.trust),
            wal_tip: outcome.tip,
            lacks_marker_position: outcome.earlier_marker.is_some_and(is_lacked),
            claim,
            has_other_fingerprint,
            has_external_change,
            saved_origin: record.origin,
        };
        let claimant = if claim == StopClaim::Lost { Successor::Claimant } else { Successor::None };
        let evidence = Evidence {
            startup,
            saved_successors: run_history.saved_successors.clone(),
            known_successor: run_history.known_successor.max(claimant),
            obsolete_positions: run_history.obsolete_positions.clone(),
            ..Evidence::default()
        };
        let Verdict { trust, is_lost_by_fingerprint, origin, .. } = decide_replica_trust(&evidence);
        let may_be_refused =
            trust == Trust::Lost || (trust == Trust::Unverified && marker.load_position().is_none());
        if may_be_refused && marker.load_displaced_position().is_none() {
            marker.store_displaced_position(Some(marker.load_position().unwrap_or_default()));
        }
        tracing::info!(
            ?trust,
            ?origin,
            has_other_fingerprint,
            has_external_change,
            loss_reason = outcome.loss_reason.filter(|_| trust == Trust::Lost),
            lacks_marker_position = startup.lacks_marker_position,
            replayed_batch_count = outcome.replayed_batch_count,
            "recovered the WAL"
        );
        let save_fingerprint = || {
            let record = FingerprintRecord { origin, stop_object: None, ..record.clone() };
            self.fingerprints.save_record(|saved| *saved = record);
        };
        // The next frame sets the freshness marker, after which a change time proves nothing.
        if origin != record.origin && !has_other_fingerprint {
            save_fingerprint();
        }
        let was_rejoining = (self.node.environment.disk.read_file(RejoinProgress::PATH))
            .map_err(NodeError::wrap_io_error("read the file `rejoining`"))?
            .is_some();
        if trust != Trust::Verified && !was_rejoining {
            set_flag_file(&*self.node.environment.disk, RejoinProgress::PATH, true);
        }
        // Syncing this batch also updates the freshness marker, so an initial voter needs it too.
        // It also moves the end of the log out of a corrupt file, before the node counts as repaired.
        // The previous run may have ended between a checkpoint that replaces a replica and its WAL record.
        let may_lack_checkpoint_record = checkpoint.wal_replay_from < checkpoint.minimum_next_sequence;
        if outcome.trust != Trust::Verified
            || has_other_fingerprint
            || claim != StopClaim::Absent
            || queue.has_found_corruption()
            || may_lack_checkpoint_record
        {
            let batch = match trust {
                Trust::Verified => encode_empty_batch(),
                _ if is_lost_by_fingerprint => recovery.encode_copy_batch(),
                _ => encode_distrust_batch(trust),
            };
            // A marker also verifies the frame after its position. The second frame keeps the marker on the
            // stopped machine from verifying a backup of this directory once the stop record is removed.
            let frame_count = if matches!(claim, StopClaim::Won(_)) { 2 } else { 1 };
            for _ in 0..frame_count {
                recovery.replay_batch(queue.submit(&batch), &batch)?;
                queue.submit(&encode_checkpoint_batch(checkpoint.minimum_next_sequence));
                writer.write_pending().map_err(NodeError::wrap_io_error("write and fsync the WAL"))?;
                if outcome.is_displaced || (trust == Trust::Verified && outcome.trust != Trust::Verified) {
                    marker.store_displaced_position(None);
                }
            }
        }
        // The new fingerprint no longer reveals a copy, so the WAL must have recorded the trust.
        save_fingerprint();
        if claim != StopClaim::Absent {
            remove_stop_record(&*self.node.environment.disk, claim)?;
        }
        if queue.has_found_corruption() {
            queue.maintain_files().map_err(NodeError::wrap_io_error("remove damaged WAL files"))?;
        }
        let groups: Vec<_> = recovery.finish().collect();
        // A restart during a rejoin finds a verified WAL, but the cached map may still be outdated.
        let mut trusts = groups.iter().filter_map(RecoveredGroup::get_trust).peekable();
        let has_rejoined = trusts.peek().is_some() && trusts.all(|trust| trust == Trust::Verified);
        let may_be_rejoining = was_rejoining || (!outcome.is_new && !has_rejoined);
        let rejoin_progress = if trust != Trust::Verified || may_be_rejoining {
            RejoinProgress::AwaitingCoordinator
        } else {
            RejoinProgress::Finished
        };
        Ok(ReplayedWal { groups, queue, writer, trust, rejoin_progress, run_history, evidence })
    }
}
