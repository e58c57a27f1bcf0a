//! Loads what the next messages and groups will touch into the CPU cache.
//!
//! With thousands of groups, almost every message finds its group outside the cache. Each pointer is
//! followed for a whole batch before the next one, so that the misses overlap. Nothing here changes any
//! state. See `journal/cpu-per-append.md`.

use smallvec::SmallVec;
use tailwater_streams::PREFETCH_BATCH_LENGTH;
use tailwater_types::cpu_cache::prefetch_value;
use tailwater_types::{Entry, GroupId, Message, Payload, RaftBody, Request};

use crate::Shard;

const GROUP_PREFETCH_DISTANCE: usize = 6;

type Batch<T> = SmallVec<[T; PREFETCH_BATCH_LENGTH]>;

impl Shard {
    /// Prepares the CPU cache for [`Self::receive_message`] of up to [`PREFETCH_BATCH_LENGTH`] `messages`.
    pub fn prefetch_messages<'a>(&self, messages: impl Iterator<Item = &'a Message>) {
        let (mut appending_groups, mut requests, mut commands) = (Batch::new(), Batch::new(), Batch::new());
        for message in messages {
            match message {
                Message::Raft { group, message } => {
                    self.groups.prefetch_group(*group);
                    if matches!(message.body, RaftBody::Append { .. }) {
                        appending_groups.push(*group);
                    }
                }
                Message::Request { group, request, .. } => {
                    self.groups.prefetch_group(*group);
                    prefetch_value(&**request);
                    requests.push((*group, &**request));
                }
                _ => {}
            }
        }
        for &(group, request) in &requests {
            if let Request::Write(command) = request {
                appending_groups.push(group);
                commands.push((group, command));
            }
        }
        self.context.machines.prefetch_stream_rows(&commands);
        for group in appending_groups.iter().filter_map(|&id| self.groups.get(id)) {
            group.replica.get_log().prefetch_next_slot();
            if group.get_led_term().is_some() {
                group.leader.proposals.prefetch_next_slot();
            }
        }
    }

    /// Starts loading a group that follows `ids[index]`. The groups of a long turn have left the CPU cache by its flush.
    #[inline]
    pub(crate) fn prefetch_later_group(&self, ids: &[GroupId], index: usize) {
        ids.get(index + GROUP_PREFETCH_DISTANCE).inspect(|&&id| self.groups.prefetch_group(id));
    }

    /// Starts loading the first unsaved entry of the groups that follow `ids[index]`, one pointer for each call.
    #[inline]
    pub(crate) fn prefetch_later_entries(&self, ids: &[GroupId], index: usize) {
        let find_entry = |distance: usize| {
            self.groups.get(*ids.get(index + distance)?)?.replica.find_first_unsaved_entry()
        };
        find_entry(4).inspect(|entry| prefetch_value(*entry));
        if let Some(Entry { payload: Payload::Command(record, _), .. }) = find_entry(2) {
            prefetch_value(&record[..]);
        }
    }

    /// Prepares the CPU cache for applying the first committed proposal of each of `ids`.
    pub(crate) fn prefetch_proposals(&self, ids: &[GroupId]) {
        let mut proposals = Batch::new();
        for group in ids.iter().filter_map(|&id| self.groups.get(id)) {
            if group.get_applied_index() < group.replica.get_commit_index()
                && let Some(proposal) = group.leader.proposals.get_first()
            {
                prefetch_value(proposal);
                group
                    .replica
                    .get_log()
                    .get_entry(group.get_applied_index() + 1)
                    .inspect(|entry| prefetch_value(*entry));
                proposals.push((group.id, proposal));
            }
        }
        let commands =
            proposals.iter().filter_map(|&(id, proposal)| Some((id, proposal.content.get_stream_command()?)));
        self.context.machines.prefetch_buffers(&commands.collect::<Batch<_>>(), |id, stream_id| {
            self.groups.get(id).inspect(|group| group.subscriptions.prefetch_stream(stream_id));
        });
    }
}
