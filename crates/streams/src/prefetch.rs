//! Loads what a batch of commands will touch into the CPU cache.
//!
//! An append follows a chain of pointers: group, hash table, row, buffer, the buffer's end. Each step is
//! taken for the whole batch before the next one, so that the cache misses of different commands overlap.
//! Nothing here changes any state. See `journal/cpu-per-append.md`.

use smallvec::SmallVec;
use tailwater_types::cpu_cache::prefetch_value;
use tailwater_types::{GroupId, Operation, SessionTag, StreamCommand, StreamId, StreamName};

use crate::StateMachines;
use crate::cache::{Row, Slot, compute_session_hash, compute_stream_hash};
use crate::command::AppendRecord;
use crate::group::Group;
use crate::rows::StreamRow;

/// The most commands in a batch whose memory fits the first levels of the CPU cache.
pub const PREFETCH_BATCH_LENGTH: usize = 32;

pub(crate) type Batch<T> = SmallVec<[T; PREFETCH_BATCH_LENGTH]>;

impl StateMachines {
    /// Prepares the CPU cache for [`Self::prefetch_rows`] of `commands`.
    pub fn prefetch_stream_rows(&self, commands: &[(GroupId, &StreamCommand)]) {
        for &(group, command) in commands {
            self.find_open_group(group).inspect(|group| prefetch_value(&group.owner));
            prefetch_command(command);
        }
        self.locate_rows(iter_writes(commands), &mut Batch::new());
        self.locate_sessions(iter_sessions(commands));
    }

    /// Prepares the CPU cache for [`Self::apply_record`] of `commands`. Calls `visit_stream` with their probable streams.
    pub fn prefetch_buffers(
        &self,
        commands: &[(GroupId, &StreamCommand)],
        visit_stream: impl Fn(GroupId, StreamId),
    ) {
        for &(group, command) in commands {
            self.find_open_group(group).inspect(|group| prefetch_value(*group));
            prefetch_command(command);
        }
        let sessions = self.locate_sessions(iter_sessions(commands));
        self.prefetch_writes(iter_writes(commands), &sessions, visit_stream);
    }

    pub(crate) fn prefetch_appends(&self, group: GroupId, records: &[AppendRecord<'_>]) {
        let writes = records.iter().map(|record| (group, &record.name, record.append.data.len()));
        // Each worker that routes appends to the group has a session, so a batch has few distinct ones.
        let mut sessions = Batch::<&SessionTag>::new();
        for tag in records.iter().filter_map(|record| record.session.as_ref()) {
            if sessions.iter().all(|other| other.session_id != tag.session_id) {
                sessions.push(tag);
            }
        }
        let sessions = self.locate_sessions(sessions.iter().map(|&tag| (group, tag)));
        self.prefetch_writes(writes, &sessions, |_, _| {});
    }

    fn prefetch_writes<'a>(
        &self,
        writes: impl Iterator<Item = Write<'a>>,
        sessions: &[(Slot, &SessionTag)],
        visit_stream: impl Fn(GroupId, StreamId),
    ) {
        let mut rows = Batch::new();
        self.locate_rows(writes, &mut rows);
        let iter_streams = || {
            rows.iter().filter_map(|&(group, slot, byte_count)| match self.cache.get_row(slot) {
                Row::Stream(Some(stream)) => Some((group, stream, byte_count)),
                _ => None,
            })
        };
        let iter_buckets = || {
            sessions.iter().filter_map(|&(slot, tag)| match self.cache.get_row(slot) {
                Row::Sessions(bucket) => Some((bucket, tag)),
                _ => None,
            })
        };
        iter_buckets().for_each(|(bucket, _)| bucket.prefetch_sessions());
        let get_receipt_buffer =
            |stream: &StreamRow| stream.producers.first().map_or(0, |first| first.last_buffer);
        for (group, stream, _) in iter_streams() {
            group.buffers.prefetch_buffers(stream.last_buffer, get_receipt_buffer(stream));
        }
        iter_streams().for_each(|(group, stream, _)| visit_stream(group.owner.group, stream.stream_id));
        for (group, stream, byte_count) in iter_streams() {
            group.buffers.prefetch_buffer_ends(stream.last_buffer, get_receipt_buffer(stream), byte_count);
        }
        iter_buckets().for_each(|(bucket, tag)| bucket.prefetch_outcomes(tag));
    }

    /// Returns the slot that probably holds the row of each session that is cached.
    fn locate_sessions<'a>(
        &self,
        sessions: impl Iterator<Item = (GroupId, &'a SessionTag)>,
    ) -> Batch<(Slot, &'a SessionTag)> {
        let compute_hash =
            |(group, tag)| Some((compute_session_hash(self.find_open_group(group)?.owner, tag), tag));
        let hashes: Batch<_> = sessions.filter_map(compute_hash).collect();
        hashes.iter().filter_map(|&(hash, tag)| Some((self.cache.prefetch_entry(hash)?, tag))).collect()
    }

    /// Adds each write's group, the slot that probably holds its row, and its number of stream bytes to `rows`.
    fn locate_rows<'a, 'b>(
        &'a self,
        writes: impl Iterator<Item = Write<'b>>,
        rows: &mut Batch<(&'a Group, Slot, usize)>,
    ) {
        let mut hashes = Batch::new();
        hashes.extend(writes.filter_map(|(group, name, byte_count)| {
            let group = self.find_open_group(group)?;
            Some((group, compute_stream_hash(group.owner, name), byte_count))
        }));
        let locate_row =
            |&(group, hash, byte_count)| Some((group, self.cache.prefetch_entry(hash)?, byte_count));
        rows.extend(hashes.iter().filter_map(locate_row));
    }
}

/// A command's group, its stream and its number of stream bytes.
type Write<'a> = (GroupId, &'a StreamName, usize);

fn iter_writes<'a>(commands: &'a [(GroupId, &StreamCommand)]) -> impl Iterator<Item = Write<'a>> {
    commands.iter().map(|&(group, command)| (group, &command.name, command.operation.get_byte_count()))
}

fn iter_sessions<'a>(
    commands: &'a [(GroupId, &StreamCommand)],
) -> impl Iterator<Item = (GroupId, &'a SessionTag)> {
    commands.iter().filter_map(|&(group, command)| Some((group, command.session.as_ref()?)))
}

#[inline]
fn prefetch_command(command: &StreamCommand) {
    if let Operation::Append(append) = &command.operation {
        prefetch_value(&append.data[..]);
    }
}
