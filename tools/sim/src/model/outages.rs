//! The periods in which a stream's group had no leader. No inactivity timer may count them.

use std::ops::Range;

use tailwater_types::UnixMillis;

use crate::cluster::Cluster;
use crate::host::get_true_time;
use crate::process::Sample;

#[derive(Default)]
pub(super) struct Outages {
    /// When an outage starts, unless a sample shows a leader again.
    next_start: UnixMillis,
    periods: Vec<Range<UnixMillis>>,
}

impl Outages {
    /// Returns the length of the finished outages after `time`.
    pub fn get_duration_ms_after(&self, time: UnixMillis) -> u64 {
        self.periods.iter().map(|period| period.end.saturating_distance_from(period.start.max(time))).sum()
    }
}

/// Ends the outages of the groups that `sample` shows as available.
pub(crate) fn record_availability(cluster: &Cluster, sample: &Sample) {
    let (now, margin_ms) = (get_true_time(), 2 * cluster.settings.sample_interval.as_millis() as u64);
    for stream in cluster.streams.borrow().iter().filter(|stream| !stream.is_permanent) {
        let group = stream.name.get_group(cluster.settings.group_count);
        if sample.groups.iter().any(|status| status.group == group && status.is_available) {
            let outages = &mut stream.model.borrow_mut().outages;
            let period = std::mem::replace(&mut outages.next_start, now + margin_ms)..now - margin_ms;
            if period.start > UnixMillis::ZERO && !period.is_empty() {
                outages.periods.push(period);
            }
        }
    }
}
