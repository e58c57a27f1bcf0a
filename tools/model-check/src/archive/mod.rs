//! The row archive, for one stream name of one group.
//!
//! The leader plans each entry from one state, and the entry applies to any later state: late, repeatedly or
//! never. That covers outdated checkpoints, slow lookups and changes of the leader. A second copy of the stream,
//! which is never archived, gives the expected answers.

mod group;

use std::collections::BTreeSet;

use stateright::{Model, Property};

use self::group::{Entry, Group, Row, Visibility};

/// The time at which the clock stops.
const MAX_TIME: u8 = 3;
/// A creation and a renewal put the deadline this far ahead.
const TTL: u8 = 2;

/// A rule of the archive. Each has a counterexample when it is omitted.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ArchiveRule {
    /// A run starts with an entry after which every selectable stream leaves a deletion marker.
    MarkersFromRunStart,
    /// Only the run that was started last can be committed, and only once.
    CommitOfOpenRun,
    /// An eviction needs the version whose newest run has the record.
    EvictionVersion,
    /// No stream is evicted while a run is open, because that run may have a later state of an equal row.
    EvictionWithoutOpenRun,
    /// An eviction needs a stream row that equals the record's.
    EvictionOfEqualRow,
    /// The fence of a producer with a row of its own also changes the stream row.
    FenceChangesStreamRow,
    /// An eviction makes the lookups of earlier versions invalid.
    EvictionInvalidatesLookups,
    /// A revival needs a valid lookup.
    RevivalVersion,
    /// A stream with a deletion marker is not revived.
    RevivalWithoutMarker,
    /// A write without a row needs a valid lookup that has found nothing.
    AbsenceVersion,
    /// Only the markers that a merge has read are purged.
    PurgeOfMergedMarkers,
    /// Markers are purged only after a merge of all runs.
    PurgeAfterFullMerge,
    /// A purge makes the lookups of earlier versions invalid.
    PurgeInvalidatesLookups,
    /// An eviction lowers the bound on the archived deadlines.
    EvictionLowersDueTime,
    /// A scan raises that bound only if no stream was evicted since its start.
    DueTimeWithoutEviction,
    /// The release of a pin needs a lookup, like any other write.
    LookupBeforeUnpin,
    /// A soft deletion already writes the marker.
    MarkerAtSoftDeletion,
    /// A lookup is valid only in its own epoch.
    LookupEpoch,
    /// A merge without a lost table also omits the older records of that table's names.
    LossHidesOlderRecords,
    /// The commit of such a merge makes the lookups of earlier versions invalid.
    LossInvalidatesLookups,
}

/// The requests and events that an execution may have, besides creations and deletions.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ArchiveFeature {
    /// Appends.
    Append,
    /// Changes of an attribute, which can return a row to an earlier value.
    Patch,
    /// Fences of a producer that has a row of its own.
    Fence,
    /// A TTL with renewals.
    Expiry,
    /// Pins and soft deletion.
    Fork,
    /// One forced recovery, from any earlier state.
    Recovery,
    /// Accepted losses of any table. A stream whose newest record it has is then absent, unless it has a local row.
    Loss,
}

/// The bounds of a search.
#[derive(Debug, Clone)]
pub struct ArchiveModel {
    /// The enabled features.
    pub features: Vec<ArchiveFeature>,
    /// The number of requests after the first creation.
    pub request_count: u8,
    /// The number of runs that may start, merges included.
    pub run_count: u8,
    /// The most entries that are planned and can still apply.
    pub pending_count: usize,
    /// The rule that is switched off.
    pub omitted_rule: Option<ArchiveRule>,
}

/// A group, and the stream that its clients expect.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
struct Replica {
    group: Group,
    expected_row: Option<Row>,
}

/// A state of [`ArchiveModel`].
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct ArchiveState {
    replica: Replica,
    /// The state of a replica that has stopped applying entries.
    survivor: Option<Box<Replica>>,
    pending_entries: BTreeSet<Entry>,
    request_count: u8,
}

/// A client's request, or a step of a fork.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[expect(missing_docs, reason = "ArchiveFeature describes the requests")]
pub enum Request {
    Delete,
    Append,
    Patch,
    Fence,
    Renew,
    Pin,
    Unpin,
}

/// A step of [`ArchiveModel`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum ArchiveAction {
    /// Applies a request, unless it needs the archive.
    Send(Request),
    /// Advances the service clock, which stops while a request for a due, archived stream is delayed.
    Tick,
    /// Starts a run, and abandons the open one.
    BeginRun,
    /// Plans an entry from the current state.
    Plan(Entry),
    /// Applies a pending entry, which stays pending.
    Apply(Entry),
    /// Forgets a pending entry.
    Drop(Entry),
    /// One replica applies no further entry.
    StopSurvivor,
    /// Continues from that replica in a new epoch.
    Recover,
}

impl ArchiveModel {
    fn has_rule(&self, rule: ArchiveRule) -> bool {
        self.omitted_rule != Some(rule)
    }

    fn has_feature(&self, feature: ArchiveFeature) -> bool {
        self.features.contains(&feature)
    }

    fn get_deadline(&self, time: u8) -> u8 {
        if self.has_feature(ArchiveFeature::Expiry) { time + TTL } else { u8::MAX }
    }
}

impl Replica {
    fn create_stream(&mut self, model: &ArchiveModel) {
        let group = &mut self.group;
        group.last_id += 1;
        let deadline = model.get_deadline(group.time);
        let row = Row { id: group.last_id, epoch: group.epoch, deadline, ..Row::default() };
        group.local_row = Some(row);
        self.expected_row.get_or_insert(row);
    }

    /// Returns `None` if the request waits for a lookup.
    fn apply_request(&mut self, request: Request, model: &ArchiveModel) -> Option<()> {
        let skips_lookup = request == Request::Unpin && !model.has_rule(ArchiveRule::LookupBeforeUnpin);
        (self.group.local_row.is_some() || skips_lookup).then_some(())?;
        let (time, epoch) = (self.group.time, self.group.epoch);
        let change = |row: Option<Row>| row?.apply_request(request, time, epoch, model);
        self.expected_row = change(self.expected_row);
        self.group.replace_local_row(change(self.group.local_row), model);
        Some(())
    }

    fn apply_entry(&mut self, entry: &Entry, model: &ArchiveModel) {
        let loses_stream = matches!(*entry, Entry::CommitRun { lost_run_index: Some(index), .. } if self.group.resolves_to_run(index));
        if !self.group.apply_entry(entry, model) {
            return;
        }
        if loses_stream {
            self.expected_row = None;
        } else if matches!(entry, Entry::Create { .. }) {
            self.create_stream(model);
        }
    }
}

impl Model for ArchiveModel {
    type State = ArchiveState;
    type Action = ArchiveAction;

    fn init_states(&self) -> Vec<ArchiveState> {
        let mut replica = Replica { group: Group::default(), expected_row: None };
        replica.create_stream(self);
        let request_count = self.request_count;
        vec![ArchiveState { replica, survivor: None, pending_entries: BTreeSet::new(), request_count }]
    }

    fn actions(&self, state: &ArchiveState, actions: &mut Vec<ArchiveAction>) {
        use ArchiveAction::*;
        let group = &state.replica.group;
        actions.push(Send(Request::Delete));
        for feature in &self.features {
            match feature {
                ArchiveFeature::Append => actions.push(Send(Request::Append)),
                ArchiveFeature::Patch => actions.push(Send(Request::Patch)),
                ArchiveFeature::Fence => actions.push(Send(Request::Fence)),
                ArchiveFeature::Fork => actions.extend([Send(Request::Pin), Send(Request::Unpin)]),
                ArchiveFeature::Expiry => {
                    actions.push(Send(Request::Renew));
                    actions.extend((group.time < MAX_TIME).then_some(Tick));
                }
                ArchiveFeature::Loss => {}
                ArchiveFeature::Recovery if state.survivor.is_some() => actions.push(Recover),
                ArchiveFeature::Recovery => actions.extend((group.epoch == 0).then_some(StopSurvivor)),
            }
        }
        actions.extend((group.last_run_id < self.run_count).then_some(BeginRun));
        if state.pending_entries.len() < self.pending_count {
            actions.extend(group.list_plans(self).into_iter().map(Plan));
        }
        actions.extend(state.pending_entries.iter().flat_map(|&entry| [Apply(entry), Drop(entry)]));
    }

    fn next_state(&self, state: &ArchiveState, action: ArchiveAction) -> Option<ArchiveState> {
        use ArchiveAction::*;
        let mut state = state.clone();
        if matches!(action, Send(_) | Apply(Entry::Create { .. })) {
            state.request_count = state.request_count.checked_sub(1)?;
        }
        match action {
            Send(request) => state.replica.apply_request(request, self)?,
            Tick => state.replica.group.time += 1,
            BeginRun => state.replica.group.begin_run(),
            Plan(entry) => state.pending_entries.insert(entry).then_some(())?,
            Apply(entry) => state.replica.apply_entry(&entry, self),
            Drop(entry) => drop(state.pending_entries.remove(&entry)),
            StopSurvivor => state.survivor = Some(Box::new(state.replica.clone())),
            Recover => {
                state.replica = *state.survivor.take()?;
                state.replica.group.epoch += 1;
                // The archiver proposes only in its own term. A lookup can finish in a later one.
                state.pending_entries.retain(Entry::is_lookup_result);
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            // The name resolves to the stream that it would have without an archive.
            Property::always("resolution", |_, state: &ArchiveState| {
                let Replica { group, expected_row } = &state.replica;
                let observe = |row: Option<Row>| row?.observe_at(group.time, group.epoch);
                observe(group.resolve_name()) == observe(*expected_row)
            }),
            // The scan for due streams runs before an archived stream expires.
            Property::always("expiry", |_, state: &ArchiveState| {
                let group = &state.replica.group;
                group.local_row.is_some()
                    || group
                        .resolve_name()
                        .is_none_or(|row| group.due_time.is_some_and(|time| time <= row.deadline))
            }),
            // The next merge drops every record of a deleted stream.
            Property::always("erasure", |_, state: &ArchiveState| {
                let Replica { group, expected_row } = &state.replica;
                let visible_id =
                    expected_row.filter(|row| row.visibility == Visibility::Visible).map(|row| row.id);
                group
                    .iter_records()
                    .all(|record| Some(record.id) == visible_id || group.has_marker(record.id))
            }),
        ]
    }
}
