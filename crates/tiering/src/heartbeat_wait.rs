//! Delays the confirmation of an object until a heartbeat has reported its commit.
//!
//! A copy of the cluster's memory takes a later upload for an orphan, and looks for a later heartbeat before it deletes
//! one. So it either finds that heartbeat, or has deleted the object before this node looks for it and can still upload
//! it again. See journal/bugs/memory-snapshot-shares-session.md.

use std::time::Duration;

use rustc_hash::FxHashMap;
use tailwater_types::{GroupId, SegmentId};
use tokio::time::{Instant, timeout};

use crate::{OwnerHeartbeat, OwnerRecords, TieringContext, TieringHost, UploadHistory};

/// Local copies must also be erased and trimmed if the heartbeats are unreadable, or lack a group's reports.
const MAX_WAIT: Duration = Duration::from_secs(120);
const LOAD_TIMEOUT: Duration = Duration::from_secs(2);
/// The pause after a failed load.
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// The groups whose next object is in no heartbeat.
#[derive(Default)]
pub(crate) struct HeartbeatWait {
    /// The last heartbeat that was loaded, and its content.
    heartbeat: OwnerHeartbeat,
    history: UploadHistory,
    retry_time: Option<Instant>,
    start_times: FxHashMap<GroupId, Instant>,
}

impl HeartbeatWait {
    /// Returns each group that has unchecked segments to look up now, with the end of those segments.
    pub async fn list_due_groups(
        &mut self,
        host: &impl TieringHost,
        context: &TieringContext,
    ) -> Vec<(GroupId, SegmentId)> {
        let groups = context.replicas.list_unchecked_groups();
        let may_wait = !groups.is_empty() && !context.replicas.needs_space() && !host.is_cut_off_from_store();
        let Some(heartbeat) = host.get_live_heartbeat().filter(|_| may_wait) else {
            self.start_times.clear();
            return groups.into_iter().map(|group| (group, SegmentId(u64::MAX))).collect();
        };
        if heartbeat != self.heartbeat && self.retry_time <= Some(Instant::now()) {
            match timeout(LOAD_TIMEOUT, OwnerRecords::new(context).load_heartbeat(heartbeat)).await {
                Ok(Ok((heartbeat_chain, _))) => {
                    (self.heartbeat, self.history) = (heartbeat, heartbeat_chain.history)
                }
                _ => self.retry_time = Some(Instant::now() + RETRY_DELAY),
            }
        }
        let max_wait = context.config.lifecycle.limit_wait(MAX_WAIT);
        let start_times = std::mem::take(&mut self.start_times);
        let find_end_segment = |group| {
            let view = context.replicas.open_view(group);
            let end_segment = self.history.get_first_uncommitted_segment(group, view.get_header()?.epoch);
            if end_segment > context.replicas.get_unchecked_segments(&view).start {
                return Some((group, end_segment));
            }
            let start_time = start_times.get(&group).copied().unwrap_or_else(Instant::now);
            self.start_times.insert(group, start_time);
            (start_time.elapsed() >= max_wait).then_some((group, SegmentId(u64::MAX)))
        };
        groups.into_iter().filter_map(find_end_segment).collect()
    }
}
