//! Latency and cost for each second and for each phase of a run.

use std::ops::Range;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tailwater_bench::{LatencyHistogram, Report};

use crate::run::cluster::Cluster;

/// The counters at the start of a second.
pub struct Sample {
    /// Zero for a node that is down.
    cpu_times: Vec<Duration>,
    /// Peer bytes, peer reads and client reads.
    traffic_counts: [u64; 3],
}

impl Sample {
    pub fn collect(cluster: &Cluster) -> Self {
        let cpu_times =
            cluster.nodes.iter().map(|node| node.as_ref().map_or(Duration::ZERO, |node| node.get_cpu_time()));
        let (peer, client) = (&cluster.network.peer_traffic, &cluster.network.client_traffic);
        let counters = [&peer.byte_count, &peer.read_count, &client.read_count];
        Self {
            cpu_times: cpu_times.collect(),
            traffic_counts: counters.map(|count| count.load(Ordering::Relaxed)),
        }
    }
}

pub fn print_header(label: &str) {
    println!("\n{:>50}{:>55}", "delivery (ms)", "for each append");
    println!("{label:<22} appends/s      p50      p99  errors lag p99 CPU µs peer B  packets: peer client");
}

pub fn print_row(label: &str, seconds: Range<usize>, report: &Report, samples: &[Sample]) {
    let Some(rows) = report.timeline.get(seconds.clone()).filter(|rows| !rows.is_empty()) else { return };
    let (mut delivery, mut lag) = (LatencyHistogram::default(), LatencyHistogram::default());
    for row in rows {
        delivery.merge(if report.main.delivered_appends > 0 { &row.delivery } else { &row.acknowledgement });
        lag.merge(&row.scheduling_lag);
    }
    let append_count: u64 = rows.iter().map(|row| row.acknowledgement.get_count()).sum();
    let (first, last, divisor) = (&samples[seconds.start], &samples[seconds.end], append_count.max(1) as f64);
    // The sum is over single seconds, because a restarted node counts from zero.
    let intervals = samples[seconds.start..=seconds.end].windows(2);
    let cpu_times = intervals.flat_map(|pair| pair[0].cpu_times.iter().zip(&pair[1].cpu_times));
    let cpu_time: Duration = cpu_times.map(|(&start, end)| end.saturating_sub(start)).sum();
    let [peer_bytes, peer_packets, client_packets] = std::array::from_fn(|index| {
        (last.traffic_counts[index] - first.traffic_counts[index]) as f64 / divisor
    });
    println!(
        "{label:<22}{:>10}{:>9.1}{:>9.1}{:>8}{:>8.1}{:>7.0}{peer_bytes:>7.0}{peer_packets:>15.2}{client_packets:>7.2}",
        append_count / rows.len() as u64,
        delivery.get_percentile_ms(50.0),
        delivery.get_percentile_ms(99.0),
        rows.iter().map(|row| row.error_count).sum::<u64>(),
        lag.get_percentile_ms(99.0),
        cpu_time.as_micros() as f64 / divisor,
    );
}
