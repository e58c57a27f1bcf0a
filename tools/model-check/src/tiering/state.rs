//! The states, actions and properties of the tiering model.

use super::machine::{Key, KeySet, Machine, Manifest, Upload};
use super::{TieringModel, Weakness};

const REPLICA_COUNT: usize = 2;
/// The two nodes are symmetric for reads, except that this one leads first.
const READING_NODE: usize = 0;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Node {
    checkpoint: Machine,
    /// The segments before this one are gone from the local disk.
    trimmed_count: u8,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
enum Read {
    #[default]
    Idle,
    Hot {
        segment: u8,
    },
    Cold {
        segment: u8,
        key: Key,
    },
    /// The GET of `key` found nothing.
    Missed {
        segment: u8,
        key: Key,
        has_newer_checkpoint: bool,
    },
    Failed,
}

/// A state of [`TieringModel`].
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub struct TieringState {
    term: u8,
    machine: Machine,
    nodes: [Node; REPLICA_COUNT],
    /// In ascending order of key.
    uploads: Vec<Upload>,
    late_put_count: u8,
    /// The keys that a sweep has proposed for the delete queue.
    proposed_orphans: KeySet,
    /// The keys for which a DELETE has been sent.
    delete_requests: KeySet,
    /// Under [`Weakness::SweepOnce`], the keys whose deletion has completed.
    forgotten_keys: KeySet,
    read: Read,
}

/// A step of [`TieringModel`]. `upload` is an index into the uploads so far.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[expect(missing_docs, reason = "the names are those of the protocol's steps")]
pub enum TieringAction {
    ElectLeader,
    Seal,
    Checkpoint { node: usize },
    Flush { node: usize, end: u8 },
    Compact { node: usize, start: u8, end: u8 },
    StoreUpload { upload: usize },
    ApplyCommit { upload: usize },
    TimeOutCommit { upload: usize },
    Trim { node: usize },
    ApplyFence { key: Key },
    Sweep { node: usize, key: Key },
    ApplyOrphan { key: Key },
    SendDelete { node: usize, key: Key },
    LandDelete { key: Key },
    ApplyDeleteCompletion { key: Key },
    PlanRead { segment: u8 },
    ContinueRead,
}

impl TieringState {
    /// Lists the candidate actions. Those whose precondition is false leave the state unchanged.
    pub(super) fn list_actions(&self, model: &TieringModel, actions: &mut Vec<TieringAction>) {
        use TieringAction::*;
        actions.extend((self.term + 1 < model.term_count).then_some(ElectLeader));
        actions.extend((self.machine.sealed_count < model.segment_count).then_some(Seal));
        for (upload, &Upload { key, .. }) in self.uploads.iter().enumerate() {
            actions.extend([StoreUpload { upload }, ApplyCommit { upload }, TimeOutCommit { upload }]);
            actions.extend([
                ApplyFence { key },
                ApplyOrphan { key },
                LandDelete { key },
                ApplyDeleteCompletion { key },
            ]);
        }
        for node in 0..REPLICA_COUNT {
            actions.extend([Checkpoint { node }, Trim { node }]);
            if node <= usize::from(self.term) {
                self.list_leader_actions(model, node, actions);
            }
        }
        if model.has_reader && self.read == Read::Idle {
            let sealed_count = self.nodes[READING_NODE].checkpoint.sealed_count;
            actions.extend((0..sealed_count).map(|segment| PlanRead { segment }));
        }
        actions.push(ContinueRead);
    }

    fn list_leader_actions(&self, model: &TieringModel, node: usize, actions: &mut Vec<TieringAction>) {
        use TieringAction::*;
        for &Upload { key, .. } in &self.uploads {
            actions.extend([Sweep { node, key }, SendDelete { node, key }]);
        }
        if self.uploads.len() == usize::from(model.upload_count) {
            return;
        }
        let view = &self.nodes[node].checkpoint;
        actions.extend((view.committed_count + 1..=view.sealed_count).map(|end| Flush { node, end }));
        let boundaries = || (0..=view.committed_count).filter(|&segment| view.is_object_boundary(segment));
        for start in boundaries() {
            actions.extend(boundaries().filter(|&end| end > start).map(|end| Compact { node, start, end }));
        }
    }

    pub(super) fn perform_action(&mut self, model: &TieringModel, action: TieringAction) {
        use TieringAction::*;
        match action {
            ElectLeader => self.term += 1,
            Seal => self.machine.sealed_count += 1,
            Checkpoint { node } => self.write_checkpoint(node),
            Flush { node, end } => {
                self.start_upload(model, node, self.nodes[node].checkpoint.committed_count, end, None)
            }
            Compact { node, start, end } => {
                let mut inputs = Manifest::default();
                let segments = usize::from(start)..end.into();
                inputs[segments.clone()].copy_from_slice(&self.nodes[node].checkpoint.manifest[segments]);
                self.start_upload(model, node, start, end, Some(inputs));
            }
            StoreUpload { upload } => self.store_uploaded_object(model, upload),
            ApplyCommit { upload } => self.apply_commit(model, upload),
            TimeOutCommit { upload } => self.time_out_commit(model, upload),
            Trim { node } => self.trim_segments(model, node),
            ApplyFence { key } => self.machine.set_fence(model, key),
            Sweep { node, key } => self.sweep_key(model, node, key),
            ApplyOrphan { key } if self.proposed_orphans.contains(key) => {
                self.machine.delete_queue.insert(key)
            }
            SendDelete { node, key } if self.nodes[node].checkpoint.delete_queue.contains(key) => {
                self.delete_requests.insert(key);
            }
            LandDelete { key } if self.delete_requests.contains(key) => self.remove_object(key),
            ApplyDeleteCompletion { key } if self.delete_requests.contains(key) => {
                self.machine.delete_queue.remove(key);
                if model.has_weakness(Weakness::SweepOnce) && self.find_object(key).is_none() {
                    self.forgotten_keys.insert(key);
                }
            }
            ApplyOrphan { .. } | SendDelete { .. } | LandDelete { .. } | ApplyDeleteCompletion { .. } => {}
            PlanRead { segment } => self.read = self.plan_read(segment),
            ContinueRead => self.read = self.continue_read(model),
        }
    }

    fn write_checkpoint(&mut self, node: usize) {
        self.nodes[node].checkpoint = self.machine;
        if let (READING_NODE, Read::Missed { has_newer_checkpoint, .. }) = (node, &mut self.read) {
            *has_newer_checkpoint = true;
        }
    }

    /// A node uploads under the last term that it led.
    fn start_upload(
        &mut self,
        model: &TieringModel,
        node: usize,
        start: u8,
        end: u8,
        inputs: Option<Manifest>,
    ) {
        let term = self.term - (self.term + node as u8) % REPLICA_COUNT as u8;
        let previous_count = self.uploads.iter().filter(|upload| upload.key.get_term() == term).count() as u8;
        let attempt = if model.has_weakness(Weakness::ReuseKey) { 1 } else { previous_count + 1 };
        let key = Key::new(term, attempt);
        self.uploads.push(Upload { key, start, end, inputs, is_acknowledged: false, is_stored: false });
        self.uploads.sort_by_key(|upload| upload.key);
    }

    fn store_uploaded_object(&mut self, model: &TieringModel, index: usize) {
        let upload = self.uploads[index];
        if upload.is_stored || (upload.is_acknowledged && self.late_put_count == model.late_put_count) {
            return;
        }
        self.late_put_count += u8::from(upload.is_acknowledged);
        self.remove_object(upload.key);
        self.uploads[index] = Upload { is_acknowledged: true, is_stored: true, ..upload };
    }

    fn remove_object(&mut self, key: Key) {
        self.uploads.iter_mut().for_each(|upload| upload.is_stored &= upload.key != key);
    }

    fn find_object(&self, key: Key) -> Option<&Upload> {
        self.uploads.iter().find(|upload| upload.key == key && upload.is_stored)
    }

    fn apply_commit(&mut self, model: &TieringModel, index: usize) {
        let upload = self.uploads[index];
        if !upload.is_acknowledged && !model.has_weakness(Weakness::CommitBeforePut) {
            return;
        }
        if !self.machine.commit_upload(model, &upload, self.term)
            && model.has_weakness(Weakness::DeleteOnRejection)
        {
            self.delete_requests.insert(upload.key);
        }
    }

    /// The correct protocol does nothing when it stops waiting for a commit.
    fn time_out_commit(&mut self, model: &TieringModel, index: usize) {
        let upload = self.uploads[index];
        match (model.weakness, upload.inputs) {
            _ if !upload.is_acknowledged => {}
            (Some(Weakness::DeleteOnTimeout), _) => self.delete_requests.insert(upload.key),
            (Some(Weakness::DeleteBeforeUnlink), Some(inputs)) => {
                inputs[upload.get_segments()].iter().for_each(|&key| self.delete_requests.insert(key));
            }
            _ => {}
        }
    }

    fn trim_segments(&mut self, model: &TieringModel, node: usize) {
        let Node { checkpoint, trimmed_count } = &mut self.nodes[node];
        let acknowledged_uploads = self.uploads.iter().filter(|upload| upload.is_acknowledged);
        let limit = match model.weakness {
            Some(Weakness::TrimBeforeCommit) => {
                acknowledged_uploads.map(|upload| upload.end).max().unwrap_or(0)
            }
            Some(Weakness::TrimBeforeCheckpoint) => self.machine.committed_count,
            _ => checkpoint.committed_count,
        };
        *trimmed_count = limit.min(checkpoint.sealed_count).max(*trimmed_count);
    }

    fn sweep_key(&mut self, model: &TieringModel, node: usize, key: Key) {
        let view = &self.nodes[node].checkpoint;
        let fence = match model.weakness {
            Some(Weakness::SweepWithoutFence) => key,
            Some(Weakness::SweepWithNewerFence) => self.machine.fence,
            _ => view.fence,
        };
        let is_listed = self.uploads.iter().any(|upload| upload.key == key && upload.is_acknowledged);
        if is_listed && key <= fence && !view.manifest.contains(&key) && !self.forgotten_keys.contains(key) {
            self.proposed_orphans.insert(key);
        }
    }

    fn plan_read(&self, segment: u8) -> Read {
        let node = &self.nodes[READING_NODE];
        if segment >= node.trimmed_count {
            return Read::Hot { segment };
        }
        Read::Cold { segment, key: node.checkpoint.manifest[usize::from(segment)] }
    }

    fn continue_read(&self, model: &TieringModel) -> Read {
        match self.read {
            Read::Hot { segment } => {
                let is_trimmed = segment < self.nodes[READING_NODE].trimmed_count;
                if is_trimmed && model.has_weakness(Weakness::ReadWithoutPin) {
                    Read::Failed
                } else {
                    Read::Idle
                }
            }
            Read::Cold { segment, key } => match self.find_object(key) {
                Some(object) if object.get_segments().contains(&segment.into()) => Read::Idle,
                None if !model.has_weakness(Weakness::ReadWithoutReplan) => {
                    let has_newer_checkpoint = model.has_weakness(Weakness::ReplanWithoutCheckpoint);
                    Read::Missed { segment, key, has_newer_checkpoint }
                }
                _ => Read::Failed,
            },
            Read::Missed { segment, key, has_newer_checkpoint: true } => {
                let plan = self.plan_read(segment);
                if plan == (Read::Cold { segment, key }) { Read::Failed } else { plan }
            }
            Read::Idle | Read::Missed { .. } | Read::Failed => self.read,
        }
    }

    /// Every committed segment is in its object, and every other sealed segment is on both disks.
    pub(super) fn holds_all_segments(&self) -> bool {
        let committed_keys = &self.machine.manifest[..self.machine.committed_count.into()];
        self.nodes.iter().all(|node| node.trimmed_count <= self.machine.committed_count)
            && committed_keys.iter().enumerate().all(|(segment, &key)| {
                self.find_object(key).is_some_and(|object| object.get_segments().contains(&segment))
            })
    }

    /// A checkpoint locates every segment that it has sealed, as restarts, snapshots and reads require.
    pub(super) fn are_checkpoints_complete(&self) -> bool {
        self.nodes.iter().all(|node| node.trimmed_count <= node.checkpoint.committed_count)
    }

    pub(super) fn has_failed_read(&self) -> bool {
        self.read == Read::Failed
    }

    /// One more round of steps 7 and 8 leaves exactly the referenced objects in the store.
    /// The round ignores earlier proposals and DELETEs, since those may be lost.
    pub(super) fn can_collect_orphans(&self, model: &TieringModel) -> bool {
        use TieringAction::*;
        let mut state =
            Self { proposed_orphans: KeySet::default(), delete_requests: KeySet::default(), ..self.clone() };
        let node = usize::from(self.term) % REPLICA_COUNT;
        for &Upload { key, .. } in self.uploads.iter().filter(|upload| upload.is_stored) {
            let sweep = [ApplyFence { key }, Checkpoint { node }, Sweep { node, key }, ApplyOrphan { key }];
            let deletion = [Checkpoint { node }, SendDelete { node, key }, LandDelete { key }];
            sweep.into_iter().chain(deletion).for_each(|action| state.perform_action(model, action));
        }
        state.uploads.iter().all(|upload| !upload.is_stored || state.machine.manifest.contains(&upload.key))
    }
}
