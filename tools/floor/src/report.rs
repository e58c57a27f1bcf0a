//! The output of nodes and clients, and the table that merges it. Each process prints one line for each phase:
//!
//! ```text
//! node PHASE_INDEX TOTAL_TICKS IDLE_TICKS STOLEN_TICKS TCP_SEGMENTS
//! client PHASE_INDEX SENT_COUNT BUCKET:COUNT... | PHASE_TEXT
//! ```

use std::collections::BTreeMap;
use std::fmt;

use anyhow::Context;

use crate::machine::MachineCounters;

const BUCKET_US: u64 = 100;
const TICKS_PER_SECOND: f64 = 100.0;

#[derive(Clone, Default)]
pub struct Latencies {
    pub sent_count: u64,
    /// The number of deliveries by their latency in units of `BUCKET_US`.
    histogram: BTreeMap<u64, u64>,
}

impl Latencies {
    pub fn record_delivery(&mut self, latency_us: u64) {
        *self.histogram.entry(latency_us / BUCKET_US).or_default() += 1;
    }

    pub fn format_client_line(&self, phase_index: usize, phase_text: &str) -> String {
        let buckets: Vec<_> =
            self.histogram.iter().map(|(bucket, count)| format!("{bucket}:{count}")).collect();
        format!("client {phase_index} {} {} | {phase_text}", self.sent_count, buckets.join(" "))
    }

    /// An append without a delivery has an infinite latency.
    fn get_percentile_ms(&self, fraction: f64) -> f64 {
        let mut rank = 0;
        let bucket = self.histogram.iter().find(|&(_, count)| {
            rank += count;
            rank as f64 >= fraction * self.sent_count as f64
        });
        bucket.map_or(f64::INFINITY, |(bucket, _)| (bucket * BUCKET_US) as f64 / 1e3)
    }
}

pub fn format_node_line(phase_index: usize, [total, idle, stolen, segments]: MachineCounters) -> String {
    format!("node {phase_index} {total} {idle} {stolen} {segments}")
}

#[derive(Default)]
struct Row {
    phase_text: String,
    latencies: Latencies,
    counters: MachineCounters,
}

/// The sums over all processes, by the phase's index.
#[derive(Default)]
pub struct Report(BTreeMap<usize, Row>);

impl Report {
    /// Skips the lines that no node or client has printed as a result.
    pub fn add_output(&mut self, text: &str) -> anyhow::Result<()> {
        (1..).zip(text.lines()).try_for_each(|(line_number, line)| {
            self.add_line(line).with_context(|| format!("line {line_number}"))
        })
    }

    fn add_line(&mut self, line: &str) -> anyhow::Result<()> {
        let (fields, phase_text) = line.split_once('|').unwrap_or((line, ""));
        match fields.split_whitespace().collect::<Vec<_>>()[..] {
            ["node", phase_index, total, idle, stolen, segments] => {
                let row = self.0.entry(phase_index.parse()?).or_default();
                for (sum, text) in row.counters.iter_mut().zip([total, idle, stolen, segments]) {
                    *sum += text.parse::<u64>()?;
                }
            }
            ["client", phase_index, sent_count, ref buckets @ ..] => {
                let row = self.0.entry(phase_index.parse()?).or_default();
                row.phase_text = phase_text.trim().into();
                row.latencies.sent_count += sent_count.parse::<u64>()?;
                for pair in buckets {
                    let (bucket, count) =
                        pair.split_once(':').with_context(|| format!("{pair:?} is not BUCKET:COUNT"))?;
                    *row.latencies.histogram.entry(bucket.parse()?).or_default() += count.parse::<u64>()?;
                }
            }
            ["node" | "client", ..] => anyhow::bail!("{line:?} has a wrong number of fields"),
            _ => {}
        }
        Ok(())
    }
}

impl fmt::Display for Report {
    fn fmt(&self, output: &mut fmt::Formatter) -> fmt::Result {
        let titles = ["p50", "p90", "p99", "got %", "idle %", "stolen"].map(|title| format!("{title:>7}"));
        writeln!(output, "{:58}{}{:>12}", "phase", titles.concat(), "segs/core-s")?;
        for Row { phase_text, latencies, counters } in
            self.0.values().filter(|row| row.latencies.sent_count > 0)
        {
            let [p50, p90, p99] = [0.5, 0.9, 0.99].map(|fraction| latencies.get_percentile_ms(fraction));
            let delivered_ratio =
                latencies.histogram.values().sum::<u64>() as f64 / latencies.sent_count as f64;
            let [_, idle, stolen, segments] = counters.map(|count| count as f64 / counters[0].max(1) as f64);
            let values = [p50, p90, p99, 100.0 * delivered_ratio, 100.0 * idle, 100.0 * stolen];
            let columns = values.map(|value| format!("{value:7.1}")).concat();
            writeln!(output, "{phase_text:58}{columns}{:12.0}", segments * TICKS_PER_SECOND)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn count_undelivered_appends_as_slowest() {
        let mut latencies = Latencies { sent_count: 10, ..Latencies::default() };
        (1..=9).for_each(|latency_ms| latencies.record_delivery(latency_ms * 1_000));
        let output =
            latencies.format_client_line(0, "cell=3") + "\n" + &format_node_line(0, [200, 50, 10, 600]);
        let mut report = Report::default();
        (0..2).for_each(|_| report.add_output(&output).unwrap());
        let text = report.to_string();
        let columns: Vec<_> = text.lines().nth(1).unwrap().split_whitespace().collect();
        assert_eq!(columns, ["cell=3", "5.0", "9.0", "inf", "90.0", "25.0", "5.0", "300"]);
    }
}
