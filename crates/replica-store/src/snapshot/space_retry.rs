//! Keeps a node without space from fetching the same snapshots again and again. See `journal/full-disks.md`.
//!
//! Concurrent copies share the free space, so all of them can fail although each would fit. A copy that has filled the
//! disk is therefore repeated alone. If that fails too, it waits for more space.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tailwater_types::GroupId;
use tokio::time::Instant;

use super::FetchError;
use crate::StoreError;

/// A copy is repeated once the usable space has grown by the space that it had taken, divided by this.
const SPACE_GROWTH_DIVISOR: u64 = 16;

/// The snapshot may shrink, so the copy is also repeated after a delay plus a multiple of its duration.
struct RetryDelay {
    minimum: Duration,
    duration_factor: u32,
}

const MISSING_REPLICA_DELAY: RetryDelay =
    RetryDelay { minimum: Duration::from_secs(60), duration_factor: 30 };
/// After the source's next upload, the snapshot of an existing replica can free space.
const EXISTING_REPLICA_DELAY: RetryDelay = RetryDelay { minimum: Duration::from_secs(2), duration_factor: 4 };

#[derive(Clone, Copy)]
struct RetryCondition {
    min_usable_bytes: u64,
    deadline: Instant,
    /// False if the copy was refused at its first page. A full node has thousands of those, and most are small.
    needs_turn: bool,
}

#[derive(Default)]
pub(super) struct SpaceRetries {
    /// The groups that have not been copied since a copy has filled the disk.
    conditions: Mutex<BTreeMap<GroupId, RetryCondition>>,
    /// Held during a repeated copy.
    turn: tokio::sync::Mutex<()>,
}

impl SpaceRetries {
    /// Runs `fetch`, a copy of `group`, unless it would fill the disk again.
    pub async fn run_fetch<T>(
        &self,
        group: GroupId,
        has_replica: bool,
        measure_usable_bytes: impl Future<Output = std::io::Result<u64>>,
        fetch: impl Future<Output = Result<T, FetchError>>,
    ) -> Result<T, FetchError> {
        let condition = self.conditions.lock().get(&group).copied();
        let has_turn = condition.is_some_and(|condition| condition.needs_turn);
        let _turn = if has_turn { Some(self.turn.lock().await) } else { None };
        let mut initial_bytes = 0;
        if let Some(condition) = condition {
            initial_bytes = measure_usable_bytes.await.map_err(StoreError::Io)?;
            if initial_bytes < condition.min_usable_bytes && Instant::now() < condition.deadline {
                return Err(
                    StoreError::DiskFull { available_bytes: initial_bytes, has_staged_pages: false }.into()
                );
            }
        }
        let start_time = Instant::now();
        let result = fetch.await;
        match result {
            Ok(_) => drop(self.conditions.lock().remove(&group)),
            Err(FetchError::Store(StoreError::DiskFull { available_bytes, has_staged_pages })) => {
                let delay = if has_replica { EXISTING_REPLICA_DELAY } else { MISSING_REPLICA_DELAY };
                let deadline = Instant::now() + delay.minimum + start_time.elapsed() * delay.duration_factor;
                let taken_bytes = initial_bytes.saturating_sub(available_bytes);
                let min_usable_bytes = match has_staged_pages && !has_turn {
                    true => 0,
                    false => initial_bytes
                        .max(available_bytes)
                        .saturating_add(taken_bytes / SPACE_GROWTH_DIVISOR + 1),
                };
                let condition =
                    RetryCondition { min_usable_bytes, deadline, needs_turn: has_turn || has_staged_pages };
                self.conditions.lock().insert(group, condition);
            }
            Err(_) => {}
        }
        result
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A file system without a size limit can report nearly `u64::MAX` available bytes.
    #[tokio::test(start_paused = true)]
    async fn delay_repeated_copy_that_has_filled_a_disk_without_size_limit() {
        let retries = SpaceRetries::default();
        let measure_bytes = async || Ok(u64::MAX - 1000);
        for _ in 0..2 {
            let error = StoreError::DiskFull { available_bytes: 0, has_staged_pages: true };
            let fetch = async { Err::<(), _>(error.into()) };
            retries.run_fetch(GroupId(0), true, measure_bytes(), fetch).await.unwrap_err();
        }
        retries.run_fetch(GroupId(0), true, measure_bytes(), async { Ok(()) }).await.unwrap_err();
        tokio::time::sleep(EXISTING_REPLICA_DELAY.minimum).await;
        retries.run_fetch(GroupId(0), true, measure_bytes(), async { Ok(()) }).await.unwrap();
    }
}
