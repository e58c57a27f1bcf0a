//! Removes streams whose retention period, `Stream-TTL` or `Stream-Expires-At` has passed.
//!
//! The job only nominates streams. `Expire` compares the deadline with the entry's time at apply.
//! It is bulk work: like a large append, each batch is charged for its latency. See journal/mass-expiry.md.

use std::time::Duration;

use futures::future::join_all;
use tailwater_streams::{
    Command, ExpiryIndex, MAX_CLOCK_SPREAD_MS, SUSPECT_INDEX_TIME, list_expiry_candidates,
};
use tailwater_types::{StreamId, UnixMillis};
use tokio::time::{Instant, sleep};

use super::{GroupTask, MaintenanceError, Result};
use crate::host::propose_command;
use crate::{ProposalResult, TieringHost};

const STREAMS_PER_BATCH: usize = 32;
/// The batch of a group that has grown during the pass, whose backlog would otherwise grow without bound.
const STREAMS_PER_CATCH_UP_BATCH: usize = 256;
/// A batch keeps its slot for this multiple of its latency afterwards, as bulk work does beside appends.
const PAUSE_FACTOR: u32 = 4;
/// A batch is charged at most this for each stream. Any further latency is a queue that it did not cause.
const MAX_STREAM_TIME: Duration = Duration::from_micros(500);
/// A row can become visible after it was due, because a checkpoint follows its entry.
const VISIBILITY_DELAY_MS: u64 = 60_000;
/// One pass in this many starts at time zero, and so finds rows that were created behind the cursor.
const PASSES_PER_FULL_PASS: u64 = 64;

/// The time before which each index had no row in the previous pass.
#[derive(Default)]
pub(super) struct ExpiryCursors {
    deadline: UnixMillis,
    idle: UnixMillis,
    retention: UnixMillis,
    pass_count: u64,
    has_skipped_suspects: bool,
}

impl<Host: TieringHost> GroupTask<'_, Host> {
    pub(super) async fn expire_streams(&self, cursors: &mut ExpiryCursors) -> Result<()> {
        if self.get_header().stream_count == 0 {
            return Ok(());
        }
        cursors.pass_count += 1;
        let config = self.get_config();
        // Such a row must not wait longer than a short erasure deadline allows.
        let wait_time = config.get_expiry_interval() * cursors.pass_count as u32;
        if cursors.pass_count == PASSES_PER_FULL_PASS || wait_time > config.limit_wait(Duration::MAX) {
            *cursors = ExpiryCursors::default();
        }
        let group_time =
            self.host.read_group_time(self.led_group.group).await.ok_or(MaintenanceError::Outdated)?;
        let time = group_time.get_timer_bounds();
        // While the clocks disagree, a check cannot correct a suspect deadline, so only full passes make one.
        let checks_suspects = time.spread_ms <= MAX_CLOCK_SPREAD_MS || cursors.pass_count == 0;
        if !checks_suspects {
            cursors.has_skipped_suspects = true;
        } else if cursors.has_skipped_suspects {
            *cursors = ExpiryCursors::default();
        }
        let min_time = SUSPECT_INDEX_TIME + u64::from(!checks_suspects);
        for (index, last_time, cursor) in [
            (ExpiryIndex::Deadline, Some(group_time.wall.earliest), &mut cursors.deadline),
            (ExpiryIndex::Idle, Some(time.earliest), &mut cursors.idle),
            (
                ExpiryIndex::Retention,
                time.earliest.checked_sub(self.get_retention_ms()),
                &mut cursors.retention,
            ),
        ] {
            if let Some(last_time) = last_time {
                *cursor = self.expire_range(index, min_time.max(*cursor), last_time).await?;
            }
        }
        Ok(())
    }

    /// Nominates the streams that `index` lists in `first_time..=last_time`. Returns the next cursor.
    async fn expire_range(
        &self,
        index: ExpiryIndex,
        first_time: UnixMillis,
        last_time: UnixMillis,
    ) -> Result<UnixMillis> {
        let mut next_cursor = last_time.saturating_sub(VISIBILITY_DELAY_MS);
        let mut start = (first_time, StreamId(0));
        let initial_stream_count = self.get_header().stream_count;
        loop {
            let is_behind =
                self.get_header().stream_count > initial_stream_count + STREAMS_PER_CATCH_UP_BATCH as u64;
            let batch_length = if is_behind { STREAMS_PER_CATCH_UP_BATCH } else { STREAMS_PER_BATCH };
            let list_candidates = move |view: &_, _: &_| {
                Ok(list_expiry_candidates(view, index, start, last_time, batch_length)?)
            };
            let candidates = self.read_view(list_candidates).await?;
            let Some(&((time, stream_id), _)) = candidates.last() else { return Ok(next_cursor) };
            // A rejected proposal may have had no effect, so the next pass sees these rows again.
            next_cursor = next_cursor.min(candidates[0].0.0);
            start = (time, StreamId(stream_id.0 + 1));

            let _permit = self.limits.batches.acquire_slot().await;
            let (start_time, retention_ms) = (Instant::now(), Some(self.get_retention_ms()));
            let commands = candidates.into_iter().map(|(_, name)| Command::Expire { name, retention_ms });
            let results =
                join_all(commands.map(|command| propose_command(self.host, self.led_group, command))).await;
            let expired_count = results.iter().filter(|&&result| result == ProposalResult::Accepted).count();
            self.context.metrics.expired_streams.add(expired_count as u64);
            if !is_behind {
                sleep(start_time.elapsed().min(MAX_STREAM_TIME * results.len() as u32) * PAUSE_FACTOR).await;
            }
            if results.contains(&ProposalResult::Unknown) {
                return Err(MaintenanceError::Outdated);
            } else if results.len() < batch_length {
                return Ok(next_cursor);
            }
        }
    }

    /// The longest setting applies, so that a node with a missing or mistyped one removes nothing early.
    pub(super) fn get_retention_ms(&self) -> u64 {
        self.get_config().get_retention_ms().max(self.host.get_peer_retention_ms())
    }
}
