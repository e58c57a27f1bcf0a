//! Loads what a batch of commands will touch into the CPU cache.
//!
//! An append follows a chain of pointers: group, hash table, row, buffer, the buffer's end. Each step is
//! taken for the whole batch before the next one, so that the cache misses of different commands overlap.
//! Nothing here changes any state. See `journal/cpu-per-append.md`.

use smallvec::SmallVec;
use tailwater_types::cpu_cache::prefetch_value;
use tailwater_types::{GroupId, Operation, StreamCommand, StreamId};

use crate::StateMachines;
use crate::cache::{Row, Slot};
use crate::group::Group;
use crate::rows::StreamRow;

/// The most commands in a batch whose memory fits the first levels of the CPU cache.
pub const WARM_UP_BATCH_LENGTH: usize = 32;

type Batch<T> = SmallVec<[T; WARM_UP_BATCH_LENGTH]>;

impl StateMachines {
    /// Prepares the CPU cache for [`Self::prefetch_rows`] of `commands`.
    pub fn warm_up_rows(&self, commands: &[(GroupId, &StreamCommand)]) {
        for &(group, command) in commands {
            self.find_open_group(group).inspect(|group| prefetch_value(&group.owner));
            prefetch_command(command);
        }
        self.locate_rows(commands);
    }

    /// Prepares the CPU cache for [`Self::apply_record`] of `commands`. Calls `visit_stream` with their probable streams.
    pub fn warm_up_buffers(
        &self,
        commands: &[(GroupId, &StreamCommand)],
        visit_stream: impl Fn(GroupId, StreamId),
    ) {
        for &(group, command) in commands {
            self.find_open_group(group).inspect(|group| prefetch_value(*group));
            prefetch_command(command);
        }
        let rows = self.locate_rows(commands);
        let iter_streams = || {
            rows.iter().filter_map(|&(group, slot, byte_count)| match self.cache.get_row(slot) {
                Row::Stream(Some(stream)) => Some((group, stream, byte_count)),
                _ => None,
            })
        };
        let get_receipt_buffer =
            |stream: &StreamRow| stream.producers.first().map_or(0, |first| first.last_buffer);
        for (group, stream, _) in iter_streams() {
            group.buffers.prefetch_buffers(stream.last_buffer, get_receipt_buffer(stream));
        }
        iter_streams().for_each(|(group, stream, _)| visit_stream(group.owner.group, stream.stream_id));
        for (group, stream, byte_count) in iter_streams() {
            group.buffers.prefetch_buffer_ends(stream.last_buffer, get_receipt_buffer(stream), byte_count);
        }
    }

    /// Returns each command's group, the slot that probably holds its row, and its number of stream bytes.
    fn locate_rows(&self, commands: &[(GroupId, &StreamCommand)]) -> Batch<(&Group, Slot, usize)> {
        let hash_name = |&(group, command): &(GroupId, &StreamCommand)| {
            let group = self.find_open_group(group)?;
            let hash = crate::cache::compute_stream_hash(group.owner, &command.name);
            Some((group, hash, command.operation.get_byte_count()))
        };
        let hashes: Batch<_> = commands.iter().filter_map(hash_name).collect();
        let locate_row =
            |&(group, hash, byte_count)| Some((group, self.cache.prefetch_entry(hash)?, byte_count));
        hashes.iter().filter_map(locate_row).collect()
    }
}

#[inline]
fn prefetch_command(command: &StreamCommand) {
    if let Operation::Append(append) = &command.operation {
        prefetch_value(&append.data[..]);
    }
}
