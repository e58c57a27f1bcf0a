//! The measurements of one worker, one process, or many merged processes.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use crate::endpoint_report::EndpointReport;
use crate::options::require_condition;
use crate::{BenchError, LatencyHistogram};

const FORMAT_VERSION: u32 = 1;
/// For each kind of violation, so that late reads cannot displace a wrong byte.
const MAX_VIOLATION_MESSAGES: usize = 20;

/// The appends of one class of streams. Counts cover the whole run, and histograms the measured interval.
#[derive(Default, Serialize, Deserialize)]
pub struct TrafficReport {
    pub scheduled_appends: u64,
    pub acknowledged_appends: u64,
    pub acknowledged_bytes: u64,
    /// One for each append and each of its readers.
    pub delivered_appends: u64,
    pub longest_write_pause_ms: f64,
    pub creation: LatencyHistogram,
    pub acknowledgement: LatencyHistogram,
    pub delivery: LatencyHistogram,
    pub resume: LatencyHistogram,
}

impl TrafficReport {
    fn merge(&mut self, other: &Self) {
        self.scheduled_appends += other.scheduled_appends;
        self.acknowledged_appends += other.acknowledged_appends;
        self.acknowledged_bytes += other.acknowledged_bytes;
        self.delivered_appends += other.delivered_appends;
        self.longest_write_pause_ms = self.longest_write_pause_ms.max(other.longest_write_pause_ms);
        self.creation.merge(&other.creation);
        self.acknowledgement.merge(&other.acknowledgement);
        self.delivery.merge(&other.delivery);
        self.resume.merge(&other.resume);
    }
}

/// What happened within one second, without the viral stream.
#[derive(Default, Serialize, Deserialize)]
pub struct TimelineSecond {
    pub scheduled_appends: u64,
    pub error_count: u64,
    pub acknowledgement: LatencyHistogram,
    pub delivery: LatencyHistogram,
    #[serde(default)]
    pub scheduling_lag: LatencyHistogram,
}

/// Evidence of whether the generator was the limit.
#[derive(Default, Serialize, Deserialize)]
pub struct GeneratorReport {
    pub thread_count: u64,
    pub peak_connection_count: u64,
    /// User and system time of all threads in the measured interval.
    pub cpu_seconds: f64,
    pub busiest_thread_cpu_seconds: f64,
    /// In the measured interval.
    #[serde(default)]
    pub socket_write_count: u64,
    /// From an append's scheduled time until the generator processed it.
    pub scheduling_lag: LatencyHistogram,
}

/// The result of a run. The fields are described in `docs/benchmarking.md`.
#[derive(Default, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Report {
    pub format_version: u32,
    pub run_id: u32,
    pub shard_count: u16,
    pub shard_indexes: Vec<u16>,
    pub warmup_seconds: f64,
    pub duration_seconds: f64,
    pub setup_seconds: f64,
    pub setup_stream_count: u64,
    /// Readers that were connected at the end of the measured interval.
    pub tail_count: u64,
    pub main: TrafficReport,
    pub viral: TrafficReport,
    pub history_first_byte: LatencyHistogram,
    pub history_complete: LatencyHistogram,
    pub verified_bytes: u64,
    pub read_back_stream_count: u64,
    pub redirect_count: u64,
    /// Attempts that were sent to the leader in the route map.
    #[serde(default)]
    pub routed_write_count: u64,
    #[serde(default)]
    pub unrouted_write_count: u64,
    /// Reconnections to a new leader, or away from an unavailable endpoint.
    #[serde(default)]
    pub moved_tail_count: u64,
    /// Failed attempts by kind, including those that succeeded on retry.
    pub errors: BTreeMap<String, u64>,
    /// Appends and stream creations that were rejected or never acknowledged.
    pub failed_write_count: u64,
    /// Wrong bytes, wrong offsets, and acknowledged bytes that could not be read.
    pub violation_count: u64,
    #[serde(default)]
    pub violation_counts: BTreeMap<String, u64>,
    /// The first violations of each kind. A message starts with its kind and a colon.
    pub violation_messages: Vec<String>,
    pub generator: GeneratorReport,
    pub timeline: Vec<TimelineSecond>,
    /// By the host and port from which the readers received.
    #[serde(default)]
    pub endpoints: BTreeMap<String, EndpointReport>,
}

impl Report {
    pub(crate) fn new(run_id: u32) -> Self {
        Self { format_version: FORMAT_VERSION, run_id, ..Self::default() }
    }

    pub(crate) fn add_violation(&mut self, kind: &str, message: &str) {
        self.violation_count += 1;
        *self.violation_counts.entry(kind.to_owned()).or_default() += 1;
        self.add_violation_message(format!("{kind}: {message}"));
    }

    fn add_violation_message(&mut self, message: String) {
        let has_same_kind = |other: &&String| other.split(':').next() == message.split(':').next();
        if self.violation_messages.iter().filter(has_same_kind).count() < MAX_VIOLATION_MESSAGES {
            self.violation_messages.push(message);
        }
    }

    pub(crate) fn get_timeline_second(&mut self, second: usize) -> &mut TimelineSecond {
        if self.timeline.len() <= second {
            self.timeline.resize_with(second + 1, TimelineSecond::default);
        }
        &mut self.timeline[second]
    }

    /// Adds the measurements of another part of the same run.
    pub(crate) fn merge(&mut self, other: Self) {
        self.shard_indexes.extend(other.shard_indexes);
        self.setup_seconds = self.setup_seconds.max(other.setup_seconds);
        self.setup_stream_count += other.setup_stream_count;
        self.tail_count += other.tail_count;
        self.main.merge(&other.main);
        self.viral.merge(&other.viral);
        self.history_first_byte.merge(&other.history_first_byte);
        self.history_complete.merge(&other.history_complete);
        self.verified_bytes += other.verified_bytes;
        self.read_back_stream_count += other.read_back_stream_count;
        self.redirect_count += other.redirect_count;
        self.routed_write_count += other.routed_write_count;
        self.unrouted_write_count += other.unrouted_write_count;
        self.moved_tail_count += other.moved_tail_count;
        for (kind, count) in other.errors {
            *self.errors.entry(kind).or_default() += count;
        }
        self.failed_write_count += other.failed_write_count;
        self.violation_count += other.violation_count;
        for (kind, count) in other.violation_counts {
            *self.violation_counts.entry(kind).or_default() += count;
        }
        other.violation_messages.into_iter().for_each(|message| self.add_violation_message(message));
        for (authority, endpoint) in other.endpoints {
            self.endpoints.entry(authority).or_default().merge(&endpoint);
        }
        let generator = &mut self.generator;
        generator.thread_count += other.generator.thread_count;
        generator.peak_connection_count += other.generator.peak_connection_count;
        generator.socket_write_count += other.generator.socket_write_count;
        generator.cpu_seconds += other.generator.cpu_seconds;
        generator.busiest_thread_cpu_seconds =
            generator.busiest_thread_cpu_seconds.max(other.generator.busiest_thread_cpu_seconds);
        generator.scheduling_lag.merge(&other.generator.scheduling_lag);
        for (second, other_row) in other.timeline.iter().enumerate() {
            let row = self.get_timeline_second(second);
            row.scheduled_appends += other_row.scheduled_appends;
            row.error_count += other_row.error_count;
            row.acknowledgement.merge(&other_row.acknowledgement);
            row.delivery.merge(&other_row.delivery);
            row.scheduling_lag.merge(&other_row.scheduling_lag);
        }
    }

    /// Merges the JSON reports of all shards of one run.
    pub fn merge_files(paths: &[PathBuf]) -> Result<Self, BenchError> {
        let (first_path, other_paths) =
            paths.split_first().ok_or(BenchError::InvalidOptions("no report to merge".to_owned()))?;
        let mut merged = Self::load(first_path)?;
        for path in other_paths {
            let report = Self::load(path)?;
            if (report.run_id, report.duration_seconds) != (merged.run_id, merged.duration_seconds) {
                return Err(BenchError::for_file(
                    path,
                    format!("not the same run as {}", first_path.display()),
                ));
            }
            merged.merge(report);
        }
        merged.shard_indexes.sort_unstable();
        let message =
            format!("expected each of {} shards once, got {:?}", merged.shard_count, merged.shard_indexes);
        require_condition(merged.shard_indexes.iter().copied().eq(0..merged.shard_count), &message)?;
        Ok(merged)
    }

    fn load(path: &Path) -> Result<Self, BenchError> {
        #[derive(Deserialize)]
        struct Header {
            format_version: u32,
        }
        let bytes = std::fs::read(path).map_err(|error| BenchError::for_file(path, error))?;
        match serde_json::from_slice(&bytes) {
            Ok(Header { format_version }) if format_version != FORMAT_VERSION => Err(BenchError::for_file(
                path,
                format!("report format version {format_version} is not supported"),
            )),
            _ => serde_json::from_slice(&bytes).map_err(|error| BenchError::for_file(path, error)),
        }
    }

    /// Writes the report as JSON.
    pub fn save(&self, path: &Path) -> Result<(), BenchError> {
        save_json(self, path)
    }

    /// Whether every write was acknowledged and every byte was read correctly.
    pub fn is_successful(&self) -> bool {
        self.violation_count == 0 && self.failed_write_count == 0
    }
}

pub(crate) fn save_json(value: &impl Serialize, path: &Path) -> Result<(), BenchError> {
    let bytes = serde_json::to_vec(value).map_err(|error| BenchError::for_file(path, error))?;
    std::fs::write(path, bytes).map_err(|error| BenchError::for_file(path, error))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keep_wrong_read_after_many_late_ones() {
        let [mut report, mut other] = [(); 2].map(|()| Report::new(1));
        for _ in 0..100 {
            report.add_violation("late_delivery", "late");
            other.add_violation("late_delivery", "late");
        }
        other.add_violation("wrong_read", "wrong byte");
        report.merge(other);
        assert_eq!(report.violation_counts, [("late_delivery".into(), 200), ("wrong_read".into(), 1)].into());
        assert_eq!(report.violation_messages[MAX_VIOLATION_MESSAGES..], ["wrong_read: wrong byte"]);
    }
}
