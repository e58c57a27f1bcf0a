//! A shard's groups, those that need a flush, and their wake-up times.

use std::time::Duration;

use tailwater_types::GroupId;
use tailwater_types::cpu_cache::{MAX_PREFETCH_BYTES, prefetch_value};

use crate::ShardConfig;
use crate::group::Group;

// Each message would wait for the fields beyond the limit.
const _: () = assert!(size_of::<Group>() <= MAX_PREFETCH_BYTES);

pub(crate) struct GroupTable {
    shard_count: usize,
    /// Indexed by `group / shard_count`.
    slots: Vec<Option<Box<Group>>>,
    /// For each slot, a time at or before its group's next deadline. It is apart from the groups so
    /// that a tick reads only a few cache lines.
    wakeup_times: Vec<Duration>,
    /// The groups of the next flush.
    ready_groups: Vec<GroupId>,
    /// For each slot, whether its group awaits a flush.
    ready_flags: Vec<bool>,
}

impl GroupTable {
    pub(crate) fn new(config: &ShardConfig) -> Self {
        let slot_count = (config.group_count as usize + 1).div_ceil(config.shard_count);
        Self {
            shard_count: config.shard_count,
            slots: std::iter::repeat_with(|| None).take(slot_count).collect(),
            wakeup_times: vec![Duration::MAX; slot_count],
            ready_groups: Vec::new(),
            ready_flags: vec![false; slot_count],
        }
    }

    fn get_slot_index(&self, id: GroupId) -> usize {
        (id.0 / self.shard_count as u32) as usize
    }

    pub(crate) fn insert(&mut self, group: Group) {
        let (id, index) = (group.id, self.get_slot_index(group.id));
        self.slots[index] = Some(Box::new(group));
        self.mark_ready(id);
    }

    pub(crate) fn get(&self, id: GroupId) -> Option<&Group> {
        self.slots.get(self.get_slot_index(id))?.as_deref().filter(|group| group.id == id)
    }

    /// Starts loading the group into the CPU cache, without waiting for it.
    #[inline]
    pub(crate) fn prefetch_group(&self, id: GroupId) {
        if let Some(Some(group)) = self.slots.get(self.get_slot_index(id)) {
            prefetch_value::<Group>(group);
        }
    }

    pub(crate) fn get_mut(&mut self, id: GroupId) -> Option<&mut Group> {
        let index = self.get_slot_index(id);
        self.slots.get_mut(index)?.as_deref_mut().filter(|group| group.id == id)
    }

    /// Returns the group and adds it to the next flush.
    pub(crate) fn mark_ready(&mut self, id: GroupId) -> Option<&mut Group> {
        let index = self.get_slot_index(id);
        let group = self.slots.get_mut(index)?.as_deref_mut().filter(|group| group.id == id)?;
        if !std::mem::replace(&mut self.ready_flags[index], true) {
            self.ready_groups.push(id);
        }
        Some(group)
    }

    pub(crate) fn is_ready(&self, id: GroupId) -> bool {
        self.ready_flags[self.get_slot_index(id)]
    }

    pub(crate) fn has_ready_groups(&self) -> bool {
        !self.ready_groups.is_empty()
    }

    /// Returns the groups to flush, in exchange for `empty_list`. Each stays ready until [`Self::finish_flush`].
    pub(crate) fn take_ready_groups(&mut self, empty_list: Vec<GroupId>) -> Vec<GroupId> {
        std::mem::replace(&mut self.ready_groups, empty_list)
    }

    pub(crate) fn finish_flush(&mut self, id: GroupId, wakeup_time: Duration) {
        let index = self.get_slot_index(id);
        (self.ready_flags[index], self.wakeup_times[index]) = (false, wakeup_time);
    }

    /// A flag without an entry in `ready_groups` would exclude its group from every flush.
    pub(crate) fn assert_invariants(&self) {
        let flag_count = self.ready_flags.iter().filter(|&&is_ready| is_ready).count();
        assert_eq!(flag_count, self.ready_groups.len(), "ready_flags differs from ready_groups");
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = &Group> {
        self.slots.iter().filter_map(|slot| slot.as_deref())
    }

    /// Visits every group that is not frozen, and adds those for which `visit` returns true to the next flush.
    pub(crate) fn visit_all(&mut self, visit: impl FnMut(&mut Group) -> bool) {
        self.visit_due(Duration::MAX, visit);
    }

    /// Like [`Self::visit_all`], for the groups whose wake-up time is not after `now`.
    pub(crate) fn visit_due(&mut self, now: Duration, mut visit: impl FnMut(&mut Group) -> bool) {
        let slots = self.slots.iter_mut().zip(&mut self.ready_flags);
        for ((slot, is_ready), _) in slots.zip(&self.wakeup_times).filter(|(_, time)| **time <= now) {
            if let Some(group) = slot
                && !group.is_frozen()
                && visit(group)
                && !std::mem::replace(is_ready, true)
            {
                self.ready_groups.push(group.id);
            }
        }
    }
}
