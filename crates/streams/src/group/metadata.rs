//! Finds the cached rows of fork steps and queries.

use tailwater_types::{Answer, ForkStep, Query, RemovalSearch, StreamName};

use super::archive::build_revival;
use super::{CommandSlots, Group, Resolution};
use crate::archive::ArchiveLookup;
use crate::cache::{Row, RowCache, RowMiss, Slot};
use crate::changes::RowWrites;
use crate::command::{Applied, WriteResult};
use crate::fork::find_pin_key;
use crate::keys;
use crate::query::{QueryPlan, plan_query};
use crate::time::GroupTime;

impl Group {
    pub(super) fn find_pin_slot(&self, cache: &mut RowCache, step: &ForkStep) -> Option<Slot> {
        find_pin_key(step).map(|key| cache.find_or_load(self.owner, key[0], &key[1..]))
    }

    /// The rows in `slots` and the step's pin row are loaded.
    pub(super) fn apply_fork_step(
        &mut self,
        cache: &mut RowCache,
        slots: &CommandSlots,
        name: &StreamName,
        time: GroupTime,
        step: &ForkStep,
    ) -> Applied<WriteResult> {
        let pin_slot = self.find_pin_slot(cache, step);
        let mut pin = pin_slot.and_then(|slot| cache.get_pin(slot).clone());
        let applied = self.change_stream(cache, slots, name, time, |change, row, _| {
            change.apply_fork_step(row, &mut pin, step).into()
        });
        if let Some(slot) = pin_slot.filter(|&slot| *cache.get_pin(slot) != pin) {
            *cache.get_pin(slot) = pin;
            self.mark_dirty(cache, slot);
        }
        self.is_header_changed = true;
        applied
    }

    pub fn plan_query(
        &self,
        cache: &mut RowCache,
        query: &Query,
        lookup: Option<&ArchiveLookup>,
        time: GroupTime,
    ) -> Result<QueryPlan, RowMiss> {
        let name = query.get_name();
        let slot = name.map(|name| self.find_stream_slot(cache, name));
        if let Some(name) =
            name.filter(|_| slot.is_some_and(|slot| self.may_be_archived(cache.get_row(slot))))
        {
            match self.resolve_name(cache, name, lookup, &[slot])? {
                Resolution::Absent => {}
                Resolution::Archived(archived) => {
                    return Ok(match archived.plan_query(query, &self.header, time) {
                        QueryPlan::Propose(_) => QueryPlan::Propose(build_revival(name, lookup)),
                        plan => plan,
                    });
                }
                Resolution::Unknown => return Ok(QueryPlan::NeedsArchive(name.clone())),
            }
        }
        let stream = match slot.map(|slot| cache.get_row(slot)) {
            Some(Row::Stream(stream)) => stream.as_ref(),
            Some(_) => return Err(RowMiss),
            None => None,
        };
        let mut plan = plan_query(query, stream, &self.header, time);
        if let QueryPlan::Stored(stored) = &mut plan {
            if matches!(query, Query::FindRemoval { .. }) {
                let is_found = self.iter_unsaved_writes().any(|writes| stored.finds_removal(writes));
                return Ok(if is_found {
                    QueryPlan::Ready(Answer::Removal(RemovalSearch::Possible))
                } else {
                    plan
                });
            }
            if matches!(query, Query::ReadOutbox { .. }) {
                stored.scan.unsaved_rows = self.copy_unsaved_writes(|key| stored.scan.covers_key(key));
                return Ok(stored.find_unsaved_entries().map_or(plan, QueryPlan::Ready));
            }
            if matches!(
                query,
                Query::ListPendingTasks { .. }
                    | Query::ListReleases
                    | Query::FindRelease(_)
                    | Query::FindForkRelease(_)
            ) {
                stored.scan.unsaved_rows = self.copy_unsaved_writes(|key| stored.scan.covers_key(key));
                return Ok(plan);
            }
            if query.is_listing() {
                stored.scan.unsaved_attributes =
                    self.copy_unsaved_writes(|key| stored.scan.covers_attributes(key));
            } else if let Some(stream) = stream.filter(|stream| stream.has_extent_pages) {
                let prefix = keys::build_extent_prefix(stream.stream_id);
                stored.scan.unsaved_pages = self.copy_unsaved_writes(|key| key.starts_with(&prefix));
            }
            let captured_slots = self.capture.iter().flat_map(|capture| &capture.slots);
            for &slot in captured_slots.chain(&self.dirty_slots) {
                if stored.scan.covers_key(cache.get_key(slot)) {
                    cache.encode_row(slot, &mut stored.scan.unsaved_rows);
                } else if let (Some(listing), Row::Marker(Some(_))) =
                    (&mut stored.scan.archive.listing, cache.get_row(slot))
                {
                    cache.encode_row(slot, &mut listing.unsaved_markers);
                }
            }
        }
        Ok(plan)
    }

    /// Returns the matching attributes, timers, pin releases and extent pages that are in no finished checkpoint.
    fn copy_unsaved_writes(&self, is_match: impl Fn(&[u8]) -> bool) -> RowWrites {
        let mut rows = RowWrites::default();
        for writes in self.iter_unsaved_writes() {
            rows.copy_matching_rows(writes, &is_match);
        }
        rows
    }

    fn iter_unsaved_writes(&self) -> impl Iterator<Item = &RowWrites> {
        self.capture.iter().map(|capture| &capture.task_writes).chain([&self.writes])
    }
}
