//! The kernel's counters for the whole machine.

use anyhow::Context;

use crate::read_text_file;

/// The clock ticks in total, idle and stolen, and the TCP segments in both directions.
pub type MachineCounters = [u64; 4];

fn parse_numbers(line: Option<&str>) -> Vec<i64> {
    line.unwrap_or_default().split_whitespace().filter_map(|word| word.parse().ok()).collect()
}

pub fn read_machine_counters() -> anyhow::Result<MachineCounters> {
    let ticks = parse_numbers(read_text_file("/proc/stat")?.lines().next());
    let ticks @ &[_, _, _, idle, io_wait, _, _, stolen] =
        ticks.first_chunk().context("/proc/stat has fewer than 8 counters")?;
    let tcp = parse_numbers(read_text_file("/proc/net/snmp")?.lines().rfind(|line| line.starts_with("Tcp:")));
    let segment_counts = tcp.get(9..=10).context("/proc/net/snmp has no InSegs and OutSegs")?;
    Ok([ticks.iter().sum(), idle + io_wait, stolen, segment_counts.iter().sum()].map(|count| count as u64))
}
