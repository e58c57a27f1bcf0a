//! A shard's groups, those that need a flush, and their wake-up times.

use std::time::Duration;

use tailwater_types::GroupId;

use crate::ShardConfig;
use crate::group::Group;

pub(crate) struct GroupTable {
    worker_count: usize,
    /// Indexed by `group / worker_count`.
    slots: Vec<Option<Box<Group>>>,
    /// For each slot, a time at or before its group's next deadline. It is apart from the groups so
    /// that a tick reads only a few cache lines.
    wakeup_times: Vec<Duration>,
    pub(crate) ready_groups: Vec<GroupId>,
}

impl GroupTable {
    pub(crate) fn new(config: &ShardConfig) -> Self {
        let slot_count = (config.group_count as usize + 1).div_ceil(config.worker_count);
        Self {
            worker_count: config.worker_count,
            slots: std::iter::repeat_with(|| None).take(slot_count).collect(),
            wakeup_times: vec![Duration::MAX; slot_count],
            ready_groups: Vec::new(),
        }
    }

    fn get_slot_index(&self, id: GroupId) -> usize {
        (id.0 / self.worker_count as u32) as usize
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
            tailwater_types::cpu_cache::prefetch_value::<Group>(group);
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
        if !std::mem::replace(&mut group.is_ready, true) {
            self.ready_groups.push(id);
        }
        Some(group)
    }

    pub(crate) fn set_wakeup_time(&mut self, id: GroupId, wakeup_time: Duration) {
        let index = self.get_slot_index(id);
        self.wakeup_times[index] = wakeup_time;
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
        for (slot, _) in self.slots.iter_mut().zip(&self.wakeup_times).filter(|(_, time)| **time <= now) {
            if let Some(group) = slot
                && group.replacement.is_none()
                && visit(group)
                && !std::mem::replace(&mut group.is_ready, true)
            {
                self.ready_groups.push(group.id);
            }
        }
    }
}
