//! A group's recent removals, against which it checks an [`IncarnationCondition`].
//!
//! The history is bounded. An evicted removal counts for every name, so eviction can make a condition
//! fail although it holds, but never the reverse. Such a write is repeated with a current condition,
//! a creation only after a [search of the tombstones](crate::removal_search).

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use tailwater_types::{IncarnationCondition, LogIndex, NameState, StreamError, StreamId, StreamName};

use crate::header::GroupHeader;
use crate::removal_search::compute_name_hash;
use crate::rows::StreamRow;

/// The groups share this many removals, because each of fewer groups has a larger part of the cluster's removals.
const CLUSTER_REMOVAL_COUNT: usize = 32 * 3072;
/// The limits of one group's share, which each of its checkpoints saves.
const MIN_REMOVAL_COUNT: usize = 32;
const MAX_REMOVAL_COUNT: usize = 1024;

const _: () = assert!(MIN_REMOVAL_COUNT <= MAX_REMOVAL_COUNT);

/// The highest stream ID and log index of a set of removals.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
struct RemovalBound {
    stream_id: StreamId,
    index: LogIndex,
}

impl RemovalBound {
    fn merge_bound(self, other: Self) -> Self {
        Self { stream_id: self.stream_id.max(other.stream_id), index: self.index.max(other.index) }
    }
}

/// The streams that have left their names, by deletion or expiry.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RemovalHistory {
    /// Covers every removal that is not in `recent`.
    evicted: RemovalBound,
    /// The latest removals with the hashes of their names, oldest first.
    recent: VecDeque<(u32, RemovalBound)>,
}

/// The names of one group can agree in the hash's low bits.
fn hash_name(name: &StreamName) -> u32 {
    (compute_name_hash(name) >> 32) as u32
}

impl RemovalHistory {
    /// Pads `recent` to the group's share, and returns whether it has grown. Only an entry of a kind that earlier
    /// versions did not write may cause that, so that their entries have one effect on every replica.
    pub(crate) fn extend_capacity(&mut self, group_count: u32) -> bool {
        let capacity = (CLUSTER_REMOVAL_COUNT / group_count as usize).min(MAX_REMOVAL_COUNT);
        let is_short = self.recent.len().max(MIN_REMOVAL_COUNT) < capacity;
        while is_short && self.recent.len() < capacity {
            self.recent.push_front((0, self.evicted));
        }
        is_short
    }

    pub(crate) fn record_removal(&mut self, name: &StreamName, stream_id: StreamId, index: LogIndex) {
        if self.recent.len() >= MIN_REMOVAL_COUNT
            && let Some((_, oldest)) = self.recent.pop_front()
        {
            self.evicted = self.evicted.merge_bound(oldest);
        }
        self.recent.push_back((hash_name(name), RemovalBound { stream_id, index }));
    }

    fn find_bound(&self, name: &StreamName) -> RemovalBound {
        let name_hash = hash_name(name);
        let removals = self.recent.iter().filter(|(hash, _)| *hash == name_hash);
        removals.map(|&(_, bound)| bound).fold(self.evicted, RemovalBound::merge_bound)
    }

    #[inline]
    fn has_removal_after(&self, name: &StreamName, index: LogIndex) -> bool {
        let last_index = self.recent.back().map_or(self.evicted, |&(_, bound)| bound).index;
        last_index > index && self.find_bound(name).index > index
    }
}

impl GroupHeader {
    /// Starts the history at the entry `index`, unless it exists.
    pub(crate) fn start_removal_history(&mut self, index: LogIndex) {
        if self.removals.is_some() {
            return;
        }
        let earlier =
            (self.removed_bytes > 0).then_some(RemovalBound { stream_id: self.last_stream_id, index });
        self.removals =
            Some(Box::new(RemovalHistory { evicted: earlier.unwrap_or_default(), recent: VecDeque::new() }));
    }

    /// `row` is that of the described name.
    pub(crate) fn describe_name(&self, row: Option<&StreamRow>) -> NameState {
        let last_used_id = self.last_stream_id.0.max(self.get_epoch_base());
        let stream_id = row.and_then(StreamRow::get_published_id);
        let creation_token = match stream_id {
            Some(_) => NameState::OCCUPIED_TOKEN,
            None => StreamId(row.map_or(last_used_id, |stream| stream.stream_id.0 - 1)),
        };
        let barrier_index = stream_id.and(row).map(StreamRow::get_barrier_index);
        let metadata_version =
            stream_id.and(row).map(|stream| stream.get_metadata_version(self.get_epoch_start()));
        NameState {
            stream_id,
            creation_token,
            open_segment: self.open_segment,
            barrier_index,
            metadata_version,
        }
    }

    /// Fails unless a write with `condition` may be applied to `row`, the row of `name`.
    #[inline]
    pub(crate) fn check_condition(
        &self,
        condition: IncarnationCondition,
        name: &StreamName,
        row: Option<&StreamRow>,
    ) -> Result<(), StreamError> {
        let visible_id =
            row.filter(|stream| stream.check_visibility().is_ok()).map(|stream| stream.stream_id);
        match (condition, visible_id) {
            (
                IncarnationCondition::Equals(expected_id) | IncarnationCondition::AtBarrier(expected_id, _),
                Some(stream_id),
            ) if stream_id != expected_id => Err(StreamError::IncarnationMismatch),
            (IncarnationCondition::NotRemovedAfter(index), Some(stream_id))
                if self.may_have_removal(|history| history.has_removal_after(name, index)) =>
            {
                Err(StreamError::PossiblyRecreated(stream_id))
            }
            (
                IncarnationCondition::CreationToken(token) | IncarnationCondition::ShortHistoryToken(token),
                None,
            ) if self.is_token_stale(token, name, row) => Err(StreamError::StaleCreationToken),
            // The operation itself reports a missing stream, and a creation never changes a visible one.
            _ => Ok(()),
        }
    }

    #[inline]
    fn may_have_removal(&self, has_removal: impl FnOnce(&RemovalHistory) -> bool) -> bool {
        self.removals.as_deref().map_or(self.removed_bytes > 0, has_removal)
    }

    fn is_token_stale(&self, token: StreamId, name: &StreamName, row: Option<&StreamRow>) -> bool {
        let current_token = self.describe_name(row).creation_token;
        // A forced recovery or a restore can lose the removals of earlier epochs.
        token != current_token
            && (!(self.get_epoch_start()..current_token.0).contains(&token.0)
                || self.may_have_removal(|history| history.find_bound(name).stream_id > token))
    }
}

#[cfg(test)]
mod tests {
    use tailwater_types::codec;

    use super::*;

    #[test]
    fn keep_history_short_for_stored_entries() {
        // The encoding of a creation token before the history could grow.
        let condition: IncarnationCondition = codec::decode(&[2, 0]).unwrap();
        assert_eq!(condition, IncarnationCondition::ShortHistoryToken(StreamId(0)));

        let [name, other_name] = ["name", "other"].map(|name| StreamName::parse(name).unwrap());
        for is_extended in [false, true] {
            let mut header = GroupHeader { last_stream_id: StreamId(33), ..GroupHeader::default() };
            header.start_removal_history(LogIndex(1));
            let history = header.removals.as_mut().unwrap();
            assert!(!is_extended || history.extend_capacity(24));
            (1..=33).for_each(|id| history.record_removal(&other_name, StreamId(id), LogIndex(id + 1)));
            assert_eq!(header.check_condition(condition, &name, None).is_ok(), is_extended);
            assert!(header.check_condition(condition, &other_name, None).is_err());
        }
    }
}
