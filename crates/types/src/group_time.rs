//! The two times of a log entry.

use serde::{Deserialize, Serialize};

use crate::{QuorumTime, UnixMillis};

/// Milliseconds on a group's *service clock*, which runs only while the group accepts writes.
///
/// It starts at the wall-clock time, so the deadlines that release 0.1 has stored are valid on it.
pub type ServiceMillis = UnixMillis;

/// When a leader proposes an entry or plans a read.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct GroupTime {
    /// Decides `Stream-Expires-At` and erasure.
    pub wall: QuorumTime,
    /// Decides the inactivity timers: `Stream-TTL`, retention, and the writer and copy timeouts.
    /// Absent until the group's service clock has started. A timer fires once this has reached its deadline.
    pub service: Option<ServiceMillis>,
    /// The time after `service` that the leader has counted, and no quorum has confirmed. Timers start at its end.
    pub service_spread_ms: u64,
}

impl From<QuorumTime> for GroupTime {
    fn from(wall: QuorumTime) -> Self {
        Self { wall, service: None, service_spread_ms: 0 }
    }
}

impl GroupTime {
    /// Returns the time for inactivity timers.
    #[inline]
    pub fn get_timer_bounds(self) -> QuorumTime {
        self.service.map_or(self.wall, |earliest| QuorumTime { earliest, spread_ms: self.service_spread_ms })
    }

    /// Returns an upper bound of the wall-clock time that is as long ago as `time`.
    #[inline]
    pub fn convert_to_wall_time(self, time: ServiceMillis) -> UnixMillis {
        self.service
            .map_or(time, |now| self.wall.get_latest().saturating_sub(now.saturating_distance_from(time)))
    }

    /// Returns an upper bound of the service time that is as long ago as `time`.
    pub fn convert_to_service_time(self, time: UnixMillis) -> ServiceMillis {
        let age_ms = self.wall.earliest.saturating_distance_from(time);
        self.service.map_or(time, |_| self.get_timer_bounds().get_latest().saturating_sub(age_ms))
    }
}
