//! A group's replicated state, the entries that its leader plans, and their effects.

use super::{ArchiveFeature, ArchiveModel, ArchiveRule, Request};

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Visibility {
    #[default]
    Visible,
    SoftDeleted,
}

/// The rows of one stream, or its record in a table.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Row {
    pub id: u8,
    pub epoch: u8,
    pub length: u8,
    pub has_attribute: bool,
    pub deadline: u8,
    pub is_pinned: bool,
    pub is_closed: bool,
    pub visibility: Visibility,
    pub fence_count: u8,
    /// The only field that is not in the stream row.
    pub producer_epoch: u8,
}

impl Row {
    /// Returns the stream after the lazy changes: its expiry, and its closure by a later epoch.
    pub fn observe_at(mut self, time: u8, epoch: u8) -> Option<Self> {
        self.is_closed |= self.epoch < epoch;
        if self.deadline <= time { self.remove_stream() } else { Some(self) }
    }

    fn remove_stream(self) -> Option<Self> {
        self.is_pinned.then_some(Self { visibility: Visibility::SoftDeleted, deadline: 0, ..self })
    }

    pub fn apply_request(self, request: Request, time: u8, epoch: u8, model: &ArchiveModel) -> Option<Self> {
        let mut row = self.observe_at(time, epoch)?;
        match (request, row.visibility) {
            (Request::Unpin, Visibility::Visible) => row.is_pinned = false,
            (Request::Unpin, Visibility::SoftDeleted) => return None,
            (_, Visibility::SoftDeleted) => {}
            (Request::Delete, _) => return row.remove_stream(),
            (Request::Append, _) => row.length += u8::from(!row.is_closed),
            (Request::Patch, _) => row.has_attribute ^= true,
            (Request::Fence, _) => {
                row.producer_epoch += 1;
                row.fence_count += u8::from(model.has_rule(ArchiveRule::FenceChangesStreamRow));
            }
            (Request::Renew, _) => row.deadline = model.get_deadline(time),
            (Request::Pin, _) => row.is_pinned = true,
        }
        Some(row)
    }

    fn has_equal_stream_row(self, other: Self) -> bool {
        Self { producer_epoch: other.producer_epoch, ..self } == other
    }
}

/// Identifies the set of runs that a plan has read.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Version {
    epoch: u8,
    run_id: u8,
}

/// A log entry that was planned from a checkpoint.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Entry {
    /// Replaces the newest runs. `markers` are those that the plan has read, if they may be purged afterwards.
    CommitRun {
        run_id: u8,
        record: Option<Row>,
        replaced_count: usize,
        markers: u8,
        /// The run whose table is lost. The merge has not read it.
        lost_run_index: Option<usize>,
    },
    Evict {
        version: Version,
        record: Row,
    },
    PurgeMarkers {
        markers: u8,
    },
    SetDueTime {
        eviction_count: u8,
        due_time: Option<u8>,
    },
    Revive {
        version: Version,
        record: Row,
    },
    /// A creation after a lookup that has found no stream.
    Create {
        version: Version,
    },
}

impl Entry {
    pub fn is_lookup_result(&self) -> bool {
        matches!(self, Self::Revive { .. } | Self::Create { .. })
    }
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub struct Group {
    pub time: u8,
    pub epoch: u8,
    pub last_id: u8,
    pub local_row: Option<Row>,
    /// Each run's record for the name, oldest first.
    runs: Vec<Option<Row>>,
    /// A bit for each stream ID.
    markers: u8,
    /// The markers that the leader may purge.
    merged_markers: u8,
    id_bound: u8,
    pub last_run_id: u8,
    committed_run_id: u8,
    /// A lookup is valid if its version has at least this run.
    min_lookup_run_id: u8,
    /// Stays zero without [`ArchiveFeature::Expiry`].
    eviction_count: u8,
    pub due_time: Option<u8>,
}

/// The deadline that the plan of a scan revives at the latest, beyond the current time.
const SCAN_HORIZON: u8 = 1;
/// Evictions stop at this count, because each one gives new states.
const MAX_EVICTION_COUNT: u8 = 2;

impl Group {
    pub fn has_marker(&self, id: u8) -> bool {
        self.markers & (1 << id) != 0
    }

    pub fn iter_records(&self) -> impl Iterator<Item = Row> {
        self.runs.iter().flatten().copied()
    }

    /// Returns the newest record in the newest `run_count` runs, unless it has a marker.
    fn find_live_record(&self, run_count: usize) -> Option<Row> {
        let record = self.runs.iter().rev().take(run_count).flatten().next();
        record.copied().filter(|record| !self.has_marker(record.id))
    }

    pub fn resolve_name(&self) -> Option<Row> {
        self.local_row.or_else(|| self.find_live_record(usize::MAX))
    }

    pub fn replace_local_row(&mut self, row: Option<Row>, model: &ArchiveModel) {
        let is_live = |row: &Row| {
            row.visibility == Visibility::Visible || !model.has_rule(ArchiveRule::MarkerAtSoftDeletion)
        };
        let previous_row = std::mem::replace(&mut self.local_row, row);
        let Some(removed) = previous_row.filter(|row| is_live(row) && !self.local_row.iter().any(is_live))
        else {
            return;
        };
        let needs_marker = match model.has_rule(ArchiveRule::MarkersFromRunStart) {
            true => removed.id <= self.id_bound,
            false => self.iter_records().any(|record| record.id == removed.id),
        };
        self.markers |= u8::from(needs_marker) << removed.id;
    }

    pub fn begin_run(&mut self) {
        self.last_run_id += 1;
        self.id_bound = self.last_id;
    }

    fn get_version(&self) -> Version {
        Version { epoch: self.epoch, run_id: self.committed_run_id }
    }

    fn is_lookup_valid(&self, version: Version, model: &ArchiveModel) -> bool {
        (version.epoch == self.epoch || !model.has_rule(ArchiveRule::LookupEpoch))
            && version.run_id >= self.min_lookup_run_id
    }

    /// Returns whether the name has no local row, and its newest record is in the run `run_index`.
    pub fn resolves_to_run(&self, run_index: usize) -> bool {
        self.local_row.is_none() && self.runs.iter().rposition(Option::is_some) == Some(run_index)
    }

    fn plan_merge_after_loss(&self, lost_run_index: usize, model: &ArchiveModel) -> Entry {
        let mut remaining = self.clone();
        remaining.runs[lost_run_index] = None;
        let is_omitted = self.local_row.is_some()
            || (self.resolves_to_run(lost_run_index) && model.has_rule(ArchiveRule::LossHidesOlderRecords));
        Entry::CommitRun {
            run_id: self.last_run_id,
            record: remaining.find_live_record(usize::MAX).filter(|_| !is_omitted),
            replaced_count: self.runs.len(),
            markers: self.markers,
            lost_run_index: Some(lost_run_index),
        }
    }

    /// Returns the entries that a leader can plan from this state.
    pub fn list_plans(&self, model: &ArchiveModel) -> Vec<Entry> {
        let (version, run_id, mut plans) = (self.get_version(), self.last_run_id, Vec::new());
        let live_record = self.find_live_record(usize::MAX);
        if self.committed_run_id < run_id {
            let record =
                self.local_row.filter(|row| row.id <= self.id_bound && row.visibility == Visibility::Visible);
            plans.push(Entry::CommitRun {
                run_id,
                record,
                replaced_count: 0,
                markers: 0,
                lost_run_index: None,
            });
            plans.extend((1..=self.runs.len()).map(|replaced_count| {
                let may_purge =
                    replaced_count == self.runs.len() || !model.has_rule(ArchiveRule::PurgeAfterFullMerge);
                let markers = if may_purge { self.markers } else { 0 };
                Entry::CommitRun {
                    run_id,
                    record: self.find_live_record(replaced_count).filter(|_| self.local_row.is_none()),
                    replaced_count,
                    markers,
                    lost_run_index: None,
                }
            }));
            let lost_run_indexes = (0..self.runs.len()).filter(|_| model.has_feature(ArchiveFeature::Loss));
            plans.extend(lost_run_indexes.map(|index| self.plan_merge_after_loss(index, model)));
        }
        plans.extend(self.runs.last().copied().flatten().map(|record| Entry::Evict { version, record }));
        plans.extend(
            (self.merged_markers != 0).then_some(Entry::PurgeMarkers { markers: self.merged_markers }),
        );
        // A lookup reads no local row, and its marker may be in no checkpoint.
        plans.extend(self.iter_records().last().map(|record| Entry::Revive { version, record }));
        plans
            .extend((self.local_row.is_none() && live_record.is_none()).then_some(Entry::Create { version }));
        let scanned_deadline = live_record.filter(|_| self.local_row.is_none()).map(|record| record.deadline);
        if model.has_feature(ArchiveFeature::Expiry)
            && scanned_deadline.is_none_or(|deadline| deadline > self.time + SCAN_HORIZON)
        {
            plans.push(Entry::SetDueTime { eviction_count: self.eviction_count, due_time: scanned_deadline });
        }
        plans
    }

    /// Returns whether `entry` is accepted.
    pub fn apply_entry(&mut self, entry: &Entry, model: &ArchiveModel) -> bool {
        let satisfies = |rule, condition: bool| condition || !model.has_rule(rule);
        let is_accepted = match *entry {
            Entry::CommitRun { run_id, replaced_count, .. } => {
                let is_open = run_id == self.last_run_id && self.committed_run_id < run_id;
                satisfies(ArchiveRule::CommitOfOpenRun, is_open) && replaced_count <= self.runs.len()
            }
            Entry::Evict { version, record } => {
                let is_equal = |row: Row| {
                    row.id == record.id
                        && satisfies(ArchiveRule::EvictionOfEqualRow, row.has_equal_stream_row(record))
                };
                satisfies(ArchiveRule::EvictionVersion, version == self.get_version())
                    && satisfies(
                        ArchiveRule::EvictionWithoutOpenRun,
                        self.committed_run_id == self.last_run_id,
                    )
                    && self.local_row.is_some_and(is_equal)
                    && self.eviction_count < MAX_EVICTION_COUNT
            }
            Entry::PurgeMarkers { .. } => true,
            Entry::SetDueTime { eviction_count, .. } => {
                satisfies(ArchiveRule::DueTimeWithoutEviction, eviction_count == self.eviction_count)
            }
            Entry::Revive { version, record } => {
                self.local_row.is_none()
                    && satisfies(ArchiveRule::RevivalVersion, self.is_lookup_valid(version, model))
                    && satisfies(ArchiveRule::RevivalWithoutMarker, !self.has_marker(record.id))
            }
            Entry::Create { version } => {
                self.local_row.is_none()
                    && satisfies(ArchiveRule::AbsenceVersion, self.is_lookup_valid(version, model))
            }
        };
        if is_accepted {
            self.execute_entry(entry, model);
        }
        is_accepted
    }

    fn execute_entry(&mut self, entry: &Entry, model: &ArchiveModel) {
        match *entry {
            Entry::CommitRun { run_id, record, replaced_count, markers, lost_run_index } => {
                self.runs.truncate(self.runs.len() - replaced_count);
                self.runs.push(record);
                (self.committed_run_id, self.merged_markers) = (run_id, markers);
                if lost_run_index.is_some() && model.has_rule(ArchiveRule::LossInvalidatesLookups) {
                    self.min_lookup_run_id = run_id;
                }
            }
            Entry::Evict { record, .. } => {
                self.local_row = None;
                self.eviction_count += u8::from(model.has_feature(ArchiveFeature::Expiry));
                if model.has_rule(ArchiveRule::EvictionLowersDueTime) {
                    self.due_time = Some(self.due_time.unwrap_or(u8::MAX).min(record.deadline));
                }
                if model.has_rule(ArchiveRule::EvictionInvalidatesLookups) {
                    self.min_lookup_run_id = self.committed_run_id;
                }
            }
            Entry::PurgeMarkers { markers } => {
                self.markers &= if model.has_rule(ArchiveRule::PurgeOfMergedMarkers) { !markers } else { 0 };
                if model.has_rule(ArchiveRule::PurgeInvalidatesLookups) {
                    self.min_lookup_run_id = self.committed_run_id;
                }
            }
            Entry::SetDueTime { due_time, .. } => self.due_time = due_time,
            Entry::Revive { record, .. } => self.local_row = Some(record),
            Entry::Create { .. } => {}
        }
    }
}
