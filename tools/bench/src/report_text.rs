//! The text form of a report. The summary comes last, so that it stays on the screen.

use std::fmt::{Display, Formatter, Result};

use bytesize::ByteSize;

use crate::report::TrafficReport;
use crate::{LatencyHistogram, Report};

/// The endpoints with the highest p99 are listed below the deliveries.
const SLOWEST_ENDPOINT_COUNT: usize = 3;

impl Display for Report {
    fn fmt(&self, output: &mut Formatter) -> Result {
        if self.duration_seconds > 0.0 {
            self.write_timeline(output)?;
            self.write_latencies(output)?;
            self.write_traffic("appends", &self.main, output)?;
            self.write_traffic("viral", &self.viral, output)?;
            self.write_generator(output)?;
        }
        self.write_outcome(output)
    }
}

impl Report {
    fn write_timeline(&self, output: &mut Formatter) -> Result {
        writeln!(output, "{:>49}{:>36}", "acknowledgement (ms)", "delivery (ms)")?;
        let columns = "    count      p50      p99      max";
        writeln!(output, "second scheduled{columns}{columns}   errors  lag p99")?;
        for (second, row) in self.timeline.iter().enumerate() {
            write!(output, "{second:>6}{:>10}", row.scheduled_appends)?;
            write_histogram(&row.acknowledgement, &[50.0, 99.0, 100.0], output)?;
            write_histogram(&row.delivery, &[50.0, 99.0, 100.0], output)?;
            writeln!(output, "{:>9}{:>9.2}", row.error_count, row.scheduling_lag.get_percentile_ms(99.0))?;
        }
        writeln!(output)
    }

    fn write_latencies(&self, output: &mut Formatter) -> Result {
        writeln!(output, "{:<24}    count      p50      p90      p99    p99.9      max", "latency (ms)")?;
        let rows = [
            ("create", &self.main.creation),
            ("acknowledgement", &self.main.acknowledgement),
            ("delivery", &self.main.delivery),
            ("resume", &self.main.resume),
            ("viral acknowledgement", &self.viral.acknowledgement),
            ("viral delivery", &self.viral.delivery),
            ("viral resume", &self.viral.resume),
            ("history first byte", &self.history_first_byte),
            ("history complete", &self.history_complete),
            ("generator lag", &self.generator.scheduling_lag),
        ];
        let mut endpoints: Vec<_> = self
            .endpoints
            .iter()
            .map(|(authority, endpoint)| (format!("  from {authority}"), &endpoint.delivery))
            .collect();
        endpoints.sort_by(|(_, left), (_, right)| {
            right.get_percentile_ms(99.0).total_cmp(&left.get_percentile_ms(99.0))
        });
        endpoints.truncate(if endpoints.len() > 1 { SLOWEST_ENDPOINT_COUNT } else { 0 });
        let mut rows = Vec::from(rows);
        rows.splice(3..3, endpoints.iter().map(|(name, histogram)| (&name[..], *histogram)));
        for (name, histogram) in rows.into_iter().filter(|(_, histogram)| histogram.get_count() > 0) {
            write!(output, "{name:<24}")?;
            write_histogram(histogram, &[50.0, 90.0, 99.0, 99.9, 100.0], output)?;
            writeln!(output)?;
        }
        writeln!(output)
    }

    fn write_traffic(&self, name: &str, traffic: &TrafficReport, output: &mut Formatter) -> Result {
        if traffic.scheduled_appends == 0 {
            return Ok(());
        }
        writeln!(
            output,
            "{name:<11}{} scheduled, {} acknowledged ({}), {} delivered; longest write pause {:.1} ms",
            traffic.scheduled_appends,
            traffic.acknowledged_appends,
            ByteSize(traffic.acknowledged_bytes),
            traffic.delivered_appends,
            traffic.longest_write_pause_ms,
        )
    }

    fn write_generator(&self, output: &mut Formatter) -> Result {
        let first_second = self.warmup_seconds.ceil() as usize;
        let end_second = (self.warmup_seconds + self.duration_seconds) as usize;
        let rows = self.timeline.get(first_second..end_second.min(self.timeline.len())).unwrap_or_default();
        let second_count = end_second.saturating_sub(first_second).max(1) as u64;
        writeln!(
            output,
            "rate       {}/s offered, {}/s acknowledged, {}/s delivered; {} tails",
            rows.iter().map(|row| row.scheduled_appends).sum::<u64>() / second_count,
            rows.iter().map(|row| row.acknowledgement.get_count()).sum::<u64>() / second_count,
            rows.iter().map(|row| row.delivery.get_count()).sum::<u64>() / second_count,
            self.tail_count,
        )?;
        let generator = &self.generator;
        write!(
            output,
            "generator  {} threads, {} connections, {:.2} cores, busiest thread {:.0}%",
            generator.thread_count,
            generator.peak_connection_count,
            generator.cpu_seconds / self.duration_seconds,
            generator.busiest_thread_cpu_seconds / self.duration_seconds * 100.0,
        )?;
        match generator.scheduling_lag.get_count() {
            0 => writeln!(output),
            append_count => {
                let [cpu_us, write_count] =
                    [generator.cpu_seconds * 1e6, generator.socket_write_count as f64]
                        .map(|total| total / append_count as f64);
                writeln!(output, ", {cpu_us:.1} µs and {write_count:.2} socket writes per append")
            }
        }
    }

    fn write_outcome(&self, output: &mut Formatter) -> Result {
        if self.setup_stream_count > 0 {
            writeln!(
                output,
                "setup      {} streams in {:.1} s",
                self.setup_stream_count, self.setup_seconds
            )?;
        }
        if self.routed_write_count > 0 {
            writeln!(
                output,
                "routing    {} writes to leaders, {} to other nodes, {} tails moved",
                self.routed_write_count, self.unrouted_write_count, self.moved_tail_count
            )?;
        }
        if self.redirect_count > 0 {
            writeln!(output, "redirects  {}", self.redirect_count)?;
        }
        for (kind, count) in &self.errors {
            writeln!(output, "error      {kind}: {count}")?;
        }
        for message in &self.violation_messages {
            writeln!(output, "violation  {message}")?;
        }
        for (kind, count) in &self.violation_counts {
            writeln!(output, "violations {kind}: {count}")?;
        }
        writeln!(
            output,
            "{:<11}{} verified, {} streams read back, {} violations, {} failed writes",
            if self.is_successful() { "passed" } else { "FAILED" },
            ByteSize(self.verified_bytes),
            self.read_back_stream_count,
            self.violation_count,
            self.failed_write_count,
        )
    }
}

fn write_histogram(histogram: &LatencyHistogram, percentiles: &[f64], output: &mut Formatter) -> Result {
    write!(output, " {:>8}", histogram.get_count())?;
    percentiles
        .iter()
        .try_for_each(|&percentile| write!(output, " {:>8.2}", histogram.get_percentile_ms(percentile)))
}
