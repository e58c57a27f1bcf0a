//! The replicated state of the tiering model, and the rules that apply checks.

use super::{TieringModel, Weakness};

pub(super) const MAX_SEGMENT_COUNT: usize = 3;
const KEYS_PER_TERM: u8 = 8;

/// An object key, ordered by term and then by attempt. Attempts start at one; zero is no key.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Key(u8);

impl Key {
    pub(super) fn new(term: u8, attempt: u8) -> Self {
        Self(term * KEYS_PER_TERM + attempt)
    }

    pub(super) fn get_term(self) -> u8 {
        self.0 / KEYS_PER_TERM
    }
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(super) struct KeySet(u32);

impl KeySet {
    pub(super) fn contains(self, key: Key) -> bool {
        self.0 >> key.0 & 1 == 1
    }

    pub(super) fn insert(&mut self, key: Key) {
        self.0 |= 1 << key.0;
    }

    pub(super) fn remove(&mut self, key: Key) {
        self.0 &= !(1 << key.0);
    }
}

/// The key of the object that holds each segment.
pub(super) type Manifest = [Key; MAX_SEGMENT_COUNT];

/// An object of the segments `start..end`, and the command that commits it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct Upload {
    pub(super) key: Key,
    pub(super) start: u8,
    pub(super) end: u8,
    /// For a compaction, the keys that it replaces, at `start..end`.
    pub(super) inputs: Option<Manifest>,
    /// Whether a PUT has landed.
    pub(super) is_acknowledged: bool,
    /// Whether the store holds this content under `key` now.
    pub(super) is_stored: bool,
}

impl Upload {
    pub(super) fn get_segments(&self) -> std::ops::Range<usize> {
        self.start.into()..self.end.into()
    }
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(super) struct Machine {
    pub(super) sealed_count: u8,
    pub(super) committed_count: u8,
    pub(super) manifest: Manifest,
    /// Keys through the fence can no longer be committed.
    pub(super) fence: Key,
    pub(super) delete_queue: KeySet,
}

impl Machine {
    /// Applies `CommitObject` or `ReplaceObjects` in an entry of `term`. Returns whether it is accepted.
    pub(super) fn commit_upload(&mut self, model: &TieringModel, upload: &Upload, term: u8) -> bool {
        let segments = upload.get_segments();
        let (fence_weakness, are_segments_valid) = match upload.inputs {
            None => (
                Weakness::CommitBelowFence,
                upload.start == self.committed_count || model.has_weakness(Weakness::CommitAnySegments),
            ),
            Some(inputs) => (
                Weakness::ReplaceBelowFence,
                inputs[segments.clone()] == self.manifest[segments.clone()]
                    || model.has_weakness(Weakness::ReplaceBySegmentRange),
            ),
        };
        let is_accepted = are_segments_valid
            && (upload.key > self.fence || model.has_weakness(fence_weakness))
            && (upload.key.get_term() == term || model.has_weakness(Weakness::SkipTermCheck));
        if is_accepted {
            if upload.inputs.is_some() {
                self.manifest[segments.clone()].iter().for_each(|&key| self.delete_queue.insert(key));
            }
            self.manifest[segments].fill(upload.key);
            self.committed_count = self.committed_count.max(upload.end);
        }
        is_accepted
    }

    pub(super) fn set_fence(&mut self, model: &TieringModel, key: Key) {
        self.fence = if model.has_weakness(Weakness::LowerFence) { key } else { self.fence.max(key) };
    }

    /// Returns whether an object starts at `segment`, or the committed segments end there.
    pub(super) fn is_object_boundary(&self, segment: u8) -> bool {
        let index = usize::from(segment);
        segment == 0 || segment == self.committed_count || self.manifest[index - 1] != self.manifest[index]
    }
}
