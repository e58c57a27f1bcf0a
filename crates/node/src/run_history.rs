//! What a data directory records about its earlier runs. The file `runs` holds the last WAL position of each.

use std::io;

use parking_lot::Mutex;
use tailwater_storage::{Disk, FileFormat, WalPosition};
use tailwater_trust::{ReplicaGenerations, Successor, SuccessorGenerations, merge_generations};
use tailwater_types::{ClusterVersion, Priority, RunId};

use crate::local_node::LocalNode;
use crate::stop_record::is_stop_record;

const PATH: &str = "runs";
const FORMAT: FileFormat = FileFormat { magic: *b"TWRH", version: 1, corruption_message: "it is damaged" };
/// The saved verdicts. It exists while a replica that has not rejoined has a [`Successor`]. An empty file or a lost stop
/// record takes the place of the list on a full disk, and applies to every replica.
pub(crate) const OUTDATED_PATH: &str = "outdated";
/// The positions that observers knew, and the directory lacked, when none of its replicas was as old as them any more.
pub(crate) const OBSOLETE_POSITIONS_PATH: &str = "obsolete-positions";
const OBSOLETE_POSITIONS_FORMAT: FileFormat = FileFormat { magic: *b"TWOP", ..FORMAT };
pub(crate) const GENERATIONS_FORMAT: FileFormat = FileFormat { magic: *b"TWRG", ..FORMAT };
/// Has the generations of a voter and of a claimant, since [`ClusterVersion::RELEASE_0_4`]. The earlier format has only the first.
const SUCCESSORS_FORMAT: FileFormat = FileFormat { version: 2, ..GENERATIONS_FORMAT };
/// Has [`SuccessorGenerations`], since [`ClusterVersion::RELEASE_0_4_REPAIRS`].
const BRANCHES_FORMAT: FileFormat = FileFormat { version: 3, ..GENERATIONS_FORMAT };
/// Exceeds the runs of a crash loop, which publish no position.
const MAX_RUN_COUNT: usize = 4096;
/// A [`FORMAT`] value of two fixed-width numbers.
const RECORD_BYTES: usize = 28;
/// Divides the sector size, so that no record spans two sectors.
const SLOT_BYTES: usize = 32;
const FILE_BYTES: usize = MAX_RUN_COUNT * SLOT_BYTES;

/// What the data directory records about its earlier runs.
#[derive(Default)]
pub(crate) struct RunHistory {
    /// The last WAL position of each, and the adopted positions of replaced directories.
    tips: Mutex<Vec<WalPosition>>,
    /// The content of [`OBSOLETE_POSITIONS_PATH`] at the start of this run.
    pub obsolete_positions: Vec<WalPosition>,
    /// The list in [`OUTDATED_PATH`] at the start of this run.
    pub saved_successors: SuccessorGenerations,
    /// What that file showed if it had no list.
    pub known_successor: Successor,
}

/// Creates or durably removes the empty file `path`. Blocks on disk. A node must run on a full disk, so it only logs errors.
pub(crate) fn set_flag_file(disk: &dyn Disk, path: &str, is_set: bool) {
    let result = match is_set {
        true => disk.replace_file(path, &[]),
        false => disk.remove_file(path).and_then(|()| disk.sync_directory("")),
    };
    if let Some(error) = result.err().filter(|error| error.kind() != io::ErrorKind::NotFound) {
        tracing::warn!(%error, "cannot update the file `{path}`");
    }
}

fn encode_slot(tip: WalPosition) -> Vec<u8> {
    FORMAT.encode(&[tip.run_id.0, tip.sequence].map(u64::to_le_bytes))
}

/// Returns `None` for an unused or damaged slot.
fn decode_slot(slot: &[u8]) -> Option<WalPosition> {
    let [run_id, sequence] =
        FORMAT.decode::<[[u8; 8]; 2]>(&slot[..RECORD_BYTES]).ok()?.map(u64::from_le_bytes);
    Some(WalPosition { run_id: RunId(run_id), sequence })
}

fn decode_outdated(content: &[u8]) -> (SuccessorGenerations, Successor) {
    let earlier = (GENERATIONS_FORMAT.decode(content).map(|voter| (voter, ReplicaGenerations::new())))
        .or_else(|_| SUCCESSORS_FORMAT.decode(content))
        .map(|(voter, claimant)| SuccessorGenerations { voter, claimant, ..Default::default() });
    match earlier.or_else(|_| BRANCHES_FORMAT.decode(content)) {
        Ok(successors) => (successors, Successor::None),
        Err(_) if is_stop_record(content) => (Default::default(), Successor::Claimant),
        Err(_) => (Default::default(), Successor::Voter),
    }
}

/// Returns `None` if only the lost stop record can represent `successors` at `version`.
fn encode_outdated(successors: &SuccessorGenerations, version: ClusterVersion) -> Option<Vec<u8>> {
    if version >= ClusterVersion::RELEASE_0_4_REPAIRS {
        return Some(BRANCHES_FORMAT.encode(successors));
    }
    let mut generations = ReplicaGenerations::new();
    successors.iter_voters().for_each(|voter| merge_generations(&mut generations, voter));
    if version >= ClusterVersion::RELEASE_0_4 {
        return Some(SUCCESSORS_FORMAT.encode(&(generations, &successors.claimant)));
    }
    merge_generations(&mut generations, &successors.claimant);
    successors.has_voter().then(|| GENERATIONS_FORMAT.encode(&generations))
}

impl RunHistory {
    /// Adds the recovered `tip` to the file. Blocks on disk.
    ///
    /// It must succeed before this run's first WAL frame, or the directory would look outdated at its next start.
    /// The file has a fixed size and is overwritten in place, so that a node can start on a full disk.
    pub fn record_run(disk: &dyn Disk, tip: WalPosition) -> io::Result<Self> {
        let mut slots: Vec<_> = match disk.read_file(PATH)? {
            Some(content) if content.len() == FILE_BYTES => {
                content.chunks(SLOT_BYTES).map(decode_slot).collect()
            }
            _ => {
                disk.replace_file(PATH, &vec![0; FILE_BYTES])?;
                vec![None; MAX_RUN_COUNT]
            }
        };
        let (saved_successors, known_successor) =
            disk.read_file(OUTDATED_PATH)?.map(|content| decode_outdated(&content)).unwrap_or_default();
        let history = Self {
            tips: Mutex::default(),
            obsolete_positions: (disk.read_file(OBSOLETE_POSITIONS_PATH)?)
                .and_then(|content| OBSOLETE_POSITIONS_FORMAT.decode(&content).ok())
                .unwrap_or_default(),
            saved_successors,
            known_successor,
        };
        if tip.sequence == 0 {
            return Ok(history);
        }
        // The slot of the same run, else an unused one, else the oldest.
        let get_rank = |&index: &usize| match slots[index] {
            Some(earlier) if earlier.run_id == tip.run_id => (0, 0),
            None => (1, 0),
            Some(earlier) => (2, earlier.sequence),
        };
        let index = (0..MAX_RUN_COUNT).min_by_key(get_rank).expect("the file has slots");
        disk.open_file(PATH)?.write_and_sync(&encode_slot(tip), (index * SLOT_BYTES) as u64)?;
        slots[index] = Some(tip);
        Ok(Self { tips: Mutex::new(slots.into_iter().flatten().collect()), ..history })
    }

    /// Returns the runs that the file has before this run's recovery, which omit the last one. Blocks on disk.
    pub fn load_earlier_runs(disk: &dyn Disk) -> io::Result<Self> {
        let content = disk.read_file(PATH)?.unwrap_or_default();
        let tips = Mutex::new(content.chunks_exact(SLOT_BYTES).filter_map(decode_slot).collect());
        Ok(Self { tips, ..Self::default() })
    }

    /// Saves `successors` for later runs, or removes the file if there is none.
    pub async fn save_outdated(node: &LocalNode, successors: &SuccessorGenerations) {
        let disk = node.environment.disk.clone();
        let content = encode_outdated(successors, node.versions.get_cluster_version());
        let (is_empty, has_voter) = (successors.is_empty(), successors.has_voter());
        let save = move || {
            if is_empty {
                return set_flag_file(&*disk, OUTDATED_PATH, false);
            }
            let is_saved = |content: &Vec<u8>| {
                disk.read_file(OUTDATED_PATH).ok().flatten().as_ref() == Some(content)
                    || disk.replace_file(OUTDATED_PATH, content).is_ok()
            };
            // An empty file still fits on a full disk. A claimant already has the lost stop record.
            if !content.as_ref().is_some_and(is_saved) && has_voter {
                set_flag_file(&*disk, OUTDATED_PATH, true);
            }
        };
        node.environment.executor.run(Priority::Checkpoint, save).await;
    }

    /// Returns whether the next run may find a verdict against every replica in [`OUTDATED_PATH`].
    pub async fn has_unlisted_successor(node: &LocalNode) -> bool {
        let disk = node.environment.disk.clone();
        match node.environment.executor.run(Priority::Checkpoint, move || disk.read_file(OUTDATED_PATH)).await
        {
            Ok(content) => content.is_some_and(|content| decode_outdated(&content).1 != Successor::None),
            Err(_) => true,
        }
    }

    /// Saves that this directory has replaced the one with `position`, and so no longer lacks it.
    pub async fn adopt_position(&self, node: &LocalNode, position: WalPosition) -> io::Result<()> {
        let disk = node.environment.disk.clone();
        let save = move || Self::record_run(&*disk, position);
        node.environment.executor.run(Priority::Checkpoint, save).await?;
        self.tips.lock().push(position);
        Ok(())
    }

    /// Saves [`Self::obsolete_positions`] for later runs. A failure only keeps `positions` as evidence.
    pub async fn save_obsolete_positions(node: &LocalNode, positions: &[WalPosition]) {
        let (disk, content) = (node.environment.disk.clone(), OBSOLETE_POSITIONS_FORMAT.encode(&positions));
        let save = move || disk.replace_file(OBSOLETE_POSITIONS_PATH, &content);
        if let Err(error) = node.environment.executor.run(Priority::Checkpoint, save).await {
            tracing::warn!(%error, "cannot update the file `{OBSOLETE_POSITIONS_PATH}`");
        }
    }

    /// Returns whether `position` is neither of the current `run_id` nor in an earlier run of this directory.
    pub fn lacks_position(&self, run_id: RunId, position: WalPosition) -> bool {
        position.run_id != run_id
            && !self
                .tips
                .lock()
                .iter()
                .any(|tip| tip.run_id == position.run_id && tip.sequence >= position.sequence)
    }
}

#[cfg(test)]
mod tests {
    use tailwater_storage::MemoryDisk;
    use tailwater_types::{GroupId, LogIndex};

    use super::*;

    const CURRENT_RUN: RunId = RunId(u64::MAX);

    fn build_tip(run_index: u64) -> WalPosition {
        WalPosition { run_id: RunId(run_index), sequence: 10 * run_index }
    }

    #[test]
    fn record_runs_on_a_full_disk() {
        let disk = MemoryDisk::new();
        RunHistory::record_run(&disk, build_tip(0)).unwrap();
        disk.set_capacity(disk.get_used_bytes());
        RunHistory::record_run(&disk, build_tip(1)).unwrap();
        let history = RunHistory::record_run(&disk, build_tip(2)).unwrap();
        let lacks_tip = |run_index| history.lacks_position(CURRENT_RUN, build_tip(run_index));
        assert_eq!([1, 2, 3].map(lacks_tip), [false, false, true]);
        assert!(history.lacks_position(CURRENT_RUN, WalPosition { sequence: 11, ..build_tip(1) }));
    }

    #[test]
    fn save_claimant_with_generations_only_at_version_7() {
        let build_generations = |group| [(GroupId(group), (0, LogIndex(5)))].into();
        let claimed = SuccessorGenerations { claimant: build_generations(1), ..Default::default() };
        let mixed = SuccessorGenerations { voter: build_generations(2), ..claimed.clone() };
        let content = encode_outdated(&mixed, ClusterVersion::RELEASE_0_4).unwrap();
        assert_eq!(decode_outdated(&content), (mixed.clone(), Successor::None));

        assert_eq!(encode_outdated(&claimed, ClusterVersion::FIRST_GATED), None);
        let content = encode_outdated(&mixed, ClusterVersion::FIRST_GATED).unwrap();
        assert_eq!(decode_outdated(&content).0.voter.into_keys().collect::<Vec<_>>(), [1, 2].map(GroupId));
        assert_eq!(decode_outdated(&[]), (Default::default(), Successor::Voter));
    }

    #[test]
    fn save_branches_only_at_version_9() {
        let voter = ReplicaGenerations::from([(GroupId(1), (0, LogIndex(5)))]);
        let successors =
            SuccessorGenerations { branch_voters: [(7, voter.clone())].into(), ..Default::default() };
        let reload = |version| decode_outdated(&encode_outdated(&successors, version).unwrap()).0;
        assert_eq!(reload(ClusterVersion::RELEASE_0_4_REPAIRS), successors);
        for version in [ClusterVersion::FIRST_GATED, ClusterVersion::RELEASE_0_4_FINAL] {
            assert_eq!(reload(version), SuccessorGenerations { voter: voter.clone(), ..Default::default() });
        }
    }

    #[test]
    fn replace_the_oldest_run_once_all_slots_are_used() {
        let disk = MemoryDisk::new();
        let mut content = vec![0; FILE_BYTES];
        for (slot, run_index) in content.chunks_mut(SLOT_BYTES).rev().zip(1..) {
            slot[..RECORD_BYTES].copy_from_slice(&encode_slot(build_tip(run_index)));
        }
        disk.replace_file(PATH, &content).unwrap();
        let last_index = MAX_RUN_COUNT as u64 + 1;
        RunHistory::record_run(&disk, build_tip(last_index)).unwrap();
        // A run without a WAL frame recovers the same tip again.
        let history = RunHistory::record_run(&disk, build_tip(last_index)).unwrap();
        let lacks_tip = |run_index| history.lacks_position(CURRENT_RUN, build_tip(run_index));
        assert_eq!([1, 2, last_index].map(lacks_tip), [true, false, false]);
    }
}
