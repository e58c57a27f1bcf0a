//! Removes streams whose retention period, `Stream-TTL` or `Stream-Expires-At` has passed.
//!
//! The job only nominates streams. `Expire` compares the deadline with the entry's time at apply.
//! It is bulk work: like a large append, each batch is charged for its latency, until streams would be late. See journal/mass-expiry.md.

use std::time::Duration;

use futures::future::join_all;
use tailwater_streams::archive::DueTimes;
use tailwater_streams::{
    Command, ExpiryIndex, MAX_CLOCK_SPREAD_MS, SUSPECT_INDEX_TIME, list_expiry_candidates,
};
use tailwater_types::{StreamId, UnixMillis};
use tokio::time::{Instant, sleep};

use super::{GroupTask, MaintenanceError, Result};
use crate::host::propose_command;
use crate::{ProposalResult, TieringHost};

const STREAMS_PER_BATCH: usize = 32;
/// The batch of a pass that is late, or whose group has grown during it. Such batches have no pause.
const STREAMS_PER_CATCH_UP_BATCH: usize = 256;
/// A batch keeps its slot for this multiple of its latency afterwards, as bulk work does beside appends.
const PAUSE_FACTOR: u32 = 4;
/// A batch is charged at most this for each stream. Any further latency is a queue that it did not cause.
const MAX_STREAM_TIME: Duration = Duration::from_micros(500);
/// Batches pause only for this long after the start of the previous pass, since when their streams have become due.
/// The rest of the promised minute is for a backlog.
const MAX_PACED_LATENESS: Duration = Duration::from_secs(30);
/// While the clocks disagree, one pass in this many checks the suspect deadlines.
const PASSES_PER_SUSPECT_CHECK: u32 = 64;

pub(super) struct ExpiryCursors {
    /// The time before which each index had no row in the previous pass.
    times: DueTimes,
    /// The start of the last pass that has succeeded.
    previous_start: Instant,
    /// The passes since the last check of the suspect deadlines.
    skipped_check_count: u32,
}

impl ExpiryCursors {
    pub(super) fn new() -> Self {
        Self { times: DueTimes::ZERO, previous_start: Instant::now(), skipped_check_count: 0 }
    }
}

impl<Host: TieringHost> GroupTask<'_, Host> {
    pub(super) async fn expire_streams(&self, cursors: &mut ExpiryCursors) -> Result<()> {
        let start_time = Instant::now();
        if self.get_header().stream_count > 0 {
            self.expire_indexes(cursors).await?;
        }
        cursors.previous_start = start_time;
        Ok(())
    }

    async fn expire_indexes(&self, cursors: &mut ExpiryCursors) -> Result<()> {
        let (config, paced_until) = (self.get_config(), cursors.previous_start + MAX_PACED_LATENESS);
        cursors.times.lower_to(self.context.replicas.take_first_expiry_times(self.led_group.group));
        let group_time = self.read_time().await?;
        let time = group_time.get_timer_bounds();
        // While the clocks disagree, a check cannot correct a suspect deadline. It can still remove the stream, which
        // must not wait longer than a short erasure deadline allows.
        let pass_count = cursors.skipped_check_count + 1;
        let checks_suspects = time.spread_ms <= MAX_CLOCK_SPREAD_MS
            || pass_count == PASSES_PER_SUSPECT_CHECK
            || config.get_expiry_interval() * pass_count > config.limit_wait(Duration::MAX);
        if !checks_suspects {
            cursors.skipped_check_count = pass_count;
        } else if std::mem::take(&mut cursors.skipped_check_count) > 0 {
            cursors.times = DueTimes::ZERO;
        }
        let min_time = SUSPECT_INDEX_TIME + u64::from(!checks_suspects);
        for (index, last_time, cursor) in [
            (ExpiryIndex::Deadline, Some(group_time.wall.earliest), &mut cursors.times.deadline),
            (ExpiryIndex::Idle, Some(time.earliest), &mut cursors.times.idle),
            (
                ExpiryIndex::Retention,
                time.earliest.checked_sub(self.get_retention_ms()),
                &mut cursors.times.retention,
            ),
        ] {
            if let Some(last_time) = last_time {
                *cursor = self.expire_range(index, min_time.max(*cursor), last_time, paced_until).await?;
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
        paced_until: Instant,
    ) -> Result<UnixMillis> {
        let mut next_cursor = last_time;
        let mut start = (first_time, StreamId(0));
        let initial_stream_count = self.get_header().stream_count;
        loop {
            let is_behind = Instant::now() >= paced_until
                || self.get_header().stream_count > initial_stream_count + STREAMS_PER_CATCH_UP_BATCH as u64;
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
