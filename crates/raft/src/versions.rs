//! A value that log entries replace as soon as they are appended.

use tailwater_types::LogIndex;

/// The versions of a value, each with the index of its entry, back to the one in effect at the log's base.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub(crate) struct Versions<T> {
    latest: (LogIndex, T),
    /// In ascending order of index.
    earlier: Vec<(LogIndex, T)>,
}

impl<T> Versions<T> {
    pub(crate) fn new(base: (LogIndex, T)) -> Self {
        Self { latest: base, earlier: Vec::new() }
    }

    pub(crate) fn get_latest(&self) -> &(LogIndex, T) {
        &self.latest
    }

    /// Returns the version in effect at `index`, which must not be before the log's base.
    pub(crate) fn get_at(&self, index: LogIndex) -> &(LogIndex, T) {
        std::iter::once(&self.latest)
            .chain(self.earlier.iter().rev())
            .find(|(version_index, _)| *version_index <= index)
            .expect("the version at the log base is retained")
    }

    pub(crate) fn push_version(&mut self, index: LogIndex, value: T) {
        self.earlier.push(std::mem::replace(&mut self.latest, (index, value)));
    }

    pub(crate) fn truncate_after(&mut self, index: LogIndex) {
        while self.latest.0 > index {
            self.latest = self.earlier.pop().expect("the version at the log base is retained");
        }
    }

    pub(crate) fn compact_through(&mut self, index: LogIndex) {
        let first_needed_index = self.get_at(index).0;
        self.earlier.retain(|(version_index, _)| *version_index >= first_needed_index);
    }

    /// Only the first version may be at or before `base_index`, and it must be.
    pub(crate) fn assert_invariants(&self, base_index: LogIndex, last_index: LogIndex) {
        let indexes: Vec<_> = self.earlier.iter().chain([&self.latest]).map(|(index, _)| *index).collect();
        assert!(
            indexes.is_sorted_by(|earlier, later| earlier < later)
                && indexes.partition_point(|&index| index <= base_index) == 1
                && self.latest.0 <= last_index,
            "versions at {indexes:?} do not fit the log from {base_index} through {last_index}"
        );
    }
}
