//! Decides whether a link compresses its messages, and with how much memory.

use std::io;
use std::time::{Duration, Instant};

use tailwater_compression::{Compressor, HistorySize};
use tailwater_node::AddressBook;
use tailwater_types::NodeId;

/// A connection gets a compressor once it has sent this much between two checks. Idle links then use no memory for one.
const MIN_BYTES_PER_CHECK: usize = 16 << 10;
/// The links of one table that carry entries share this many templates.
const TOTAL_TEMPLATE_COUNT: usize = 16 << 10;
/// A node replicates to about this many others, however large the cluster is.
const TYPICAL_REPLICATION_PEER_COUNT: usize = 8;

/// A worker is saturated if its cycles have taken this share of a [`SATURATION_WINDOW`], with the time in which other
/// threads had its core. An overloaded one still waits now and then for the disk or for other nodes.
const SATURATED_SHARE: f64 = 0.92;
/// It stays so down to this share, at which compression fits again. Alternating raised the p99 sixfold.
const RECOVERED_SHARE: f64 = 0.7;
/// The same two limits for the share of the window that belongs to long cycles. Its machine is then short of CPU time,
/// although the worker sleeps. See `journal/tail-on-small-machines.md`.
const LONG_CYCLE_SHARES: (f64, f64) = (0.8, 0.2);
/// A shorter one takes the burst after a slow sync for saturation.
const SATURATION_WINDOW: Duration = Duration::from_secs(1);

/// Tells one worker when to stop compressing, so that the default costs little throughput in an overload.
pub(crate) struct SaturationMeter {
    window_start: Instant,
    record_time: Instant,
    busy_time: Duration,
    long_cycle_time: Duration,
    is_saturated: bool,
}

impl SaturationMeter {
    pub fn new(now: Instant) -> Self {
        let (busy_time, long_cycle_time) = Default::default();
        Self { window_start: now, record_time: now, busy_time, long_cycle_time, is_saturated: false }
    }

    /// Returns the end of a pause of compression, if the work from `start_time` until `now` calls for one.
    pub fn record_work(&mut self, start_time: Instant, now: Instant, is_long_cycle: bool) -> Option<Instant> {
        self.busy_time += now - start_time;
        self.long_cycle_time +=
            (now - std::mem::replace(&mut self.record_time, now)) * u32::from(is_long_cycle);
        let window = Some(now - self.window_start).filter(|&window| window >= SATURATION_WINDOW)?;
        let (busy_share, long_cycle_share) = if self.is_saturated {
            (RECOVERED_SHARE, LONG_CYCLE_SHARES.1)
        } else {
            (SATURATED_SHARE, LONG_CYCLE_SHARES.0)
        };
        let is_saturated = self.busy_time >= window.mul_f64(busy_share)
            || self.long_cycle_time >= window.mul_f64(long_cycle_share);
        *self = Self { is_saturated, ..Self::new(now) };
        self.is_saturated.then(|| now + 2 * SATURATION_WINDOW)
    }
}

/// The value of `peer.compression`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum CompressionScope {
    /// Compression saves 60-70% of the traffic, but a link's history has the bytes of all tenants, so the sizes of its
    /// packets leak them. Turn it on where traffic is charged and nobody can observe it. See `journal/peer-compression.md`.
    #[default]
    NoLinks,
    /// Traffic within a zone is usually free. A node that is short of CPU time compresses nothing.
    LinksBetweenZones,
    /// For a network whose bandwidth is the limit.
    AllLinks,
}

impl std::str::FromStr for CompressionScope {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text {
            "false" => Ok(Self::NoLinks),
            "between-zones" => Ok(Self::LinksBetweenZones),
            "true" => Ok(Self::AllLinks),
            _ => Err("expected false, between-zones or true"),
        }
    }
}

impl CompressionScope {
    /// Returns the history for the entries on the link between `nodes`, or `None` if that link does not compress.
    pub(super) fn choose_history(self, addresses: &AddressBook, nodes: [NodeId; 2]) -> Option<HistorySize> {
        let is_included = match self {
            Self::NoLinks => false,
            Self::LinksBetweenZones => addresses.are_in_different_zones(nodes),
            Self::AllLinks => true,
        };
        let peer_count = addresses.count_nodes().saturating_sub(1).clamp(1, TYPICAL_REPLICATION_PEER_COUNT);
        is_included.then(|| HistorySize::create_large(TOTAL_TEMPLATE_COUNT / peer_count))
    }
}

/// The compression of one connection.
#[derive(Default)]
pub(super) struct LinkCompression {
    /// See [`CompressionScope::choose_history`].
    entry_history: Option<HistorySize>,
    bytes_since_check: usize,
    compressor: Option<Compressor>,
    pub is_paused: bool,
}

impl LinkCompression {
    /// Call it for a new connection, and then at each check.
    pub fn begin_interval(&mut self, entry_history: Option<HistorySize>) {
        (self.entry_history, self.bytes_since_check) = (entry_history, 0);
    }

    /// Returns the compressor for a write of `byte_count` bytes, if there is one. Only the few links that carry
    /// entries get a large history.
    pub fn get_compressor(
        &mut self,
        byte_count: usize,
        carries_entries: bool,
    ) -> io::Result<Option<&mut Compressor>> {
        let Some(entry_history) = self.entry_history.filter(|_| byte_count > 0 && !self.is_paused) else {
            return Ok(None);
        };
        let size = if carries_entries { entry_history } else { HistorySize::SMALL };
        self.bytes_since_check += byte_count;
        match &mut self.compressor {
            Some(compressor) => compressor.request_history(size),
            None if self.bytes_since_check >= MIN_BYTES_PER_CHECK => {
                self.compressor = Some(Compressor::new(size)?)
            }
            None => {}
        }
        Ok(self.compressor.as_mut())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pause_only_while_the_worker_is_saturated() {
        let (mut now, cycle) = (Instant::now(), SATURATION_WINDOW / 20);
        let mut meter = SaturationMeter::new(now);
        let pauses = [0.85, 0.95, 0.75, 0.65, 0.85].map(|busy_share| {
            let results = (0..40).map(|_| {
                now += cycle;
                meter.record_work(now - cycle.mul_f64(busy_share), now, false)
            });
            results.flatten().count()
        });
        assert_eq!(pauses, [0, 2, 2, 0, 0]);
    }

    #[test]
    fn pause_while_most_cycles_are_long() {
        let (mut now, cycle) = (Instant::now(), SATURATION_WINDOW / 20);
        let mut meter = SaturationMeter::new(now);
        let pauses = [10, 18, 10, 2, 10].map(|long_cycle_count| {
            let results = (0..40).map(|index| {
                now += cycle;
                meter.record_work(now - cycle / 2, now, index % 20 < long_cycle_count)
            });
            results.flatten().count()
        });
        assert_eq!(pauses, [0, 2, 2, 0, 0]);
    }

    #[test]
    fn allocate_compressor_only_for_a_busy_link() {
        let mut compression = LinkCompression::default();
        for _ in 0..10 {
            compression.begin_interval(Some(HistorySize::SMALL));
            assert!(compression.get_compressor(MIN_BYTES_PER_CHECK - 1, true).unwrap().is_none());
        }
        assert!(compression.get_compressor(1, true).unwrap().is_some());
    }
}
