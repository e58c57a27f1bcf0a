//! Keeps a node without space from fetching the same missing replicas again and again. See `journal/full-disks.md`.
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

/// A copy is repeated once the usable space has grown by its earlier value divided by this.
const SPACE_GROWTH_DIVISOR: u64 = 16;
/// The replica may shrink, so the copy is also repeated after this time plus a multiple of its duration.
const MIN_RETRY_DELAY: Duration = Duration::from_secs(60);
const RETRY_DELAY_FACTOR: u32 = 30;

#[derive(Clone, Copy)]
struct RetryCondition {
    min_usable_bytes: u64,
    deadline: Instant,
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
        measure_usable_bytes: impl Future<Output = std::io::Result<u64>>,
        fetch: impl Future<Output = Result<T, FetchError>>,
    ) -> Result<T, FetchError> {
        let condition = self.conditions.lock().get(&group).copied();
        let (mut min_usable_bytes, mut _turn) = (0, None);
        if let Some(condition) = condition {
            _turn = Some(self.turn.lock().await);
            let available_bytes = measure_usable_bytes.await.map_err(StoreError::Io)?;
            if available_bytes < condition.min_usable_bytes && Instant::now() < condition.deadline {
                return Err(StoreError::DiskFull { available_bytes }.into());
            }
            min_usable_bytes = available_bytes.saturating_add(available_bytes / SPACE_GROWTH_DIVISOR + 1);
        }
        let start_time = Instant::now();
        let result = fetch.await;
        match result {
            Ok(_) => drop(self.conditions.lock().remove(&group)),
            Err(FetchError::Store(StoreError::DiskFull { .. })) => {
                let deadline = Instant::now() + MIN_RETRY_DELAY + start_time.elapsed() * RETRY_DELAY_FACTOR;
                self.conditions.lock().insert(group, RetryCondition { min_usable_bytes, deadline });
            }
            Err(_) => {}
        }
        result
    }
}
