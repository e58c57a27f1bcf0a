//! The phase file, which has one phase on each line, as `KEY=VALUE` pairs.

use anyhow::{Context, bail, ensure};

pub const ZONE_COUNT: usize = 3;
/// A node connects to the others in its block of this many nodes.
pub const MAX_CELL_SIZE: usize = 12;
/// The intervals at the start and the end of a phase whose appends are not measured.
const WARMUP_US: u64 = 1_500_000;
const COOLDOWN_US: u64 = 500_000;

#[derive(Debug)]
pub struct Phase {
    /// The line of the file.
    pub text: String,
    start_time_us: u64,
    pub end_time_us: u64,
    /// Appends a second, over all clients.
    pub rate: u64,
    /// Nodes in a cell: 3, 6 or 12 give a node 2, 4 or 8 peers.
    pub cell_size: usize,
    /// Clients use the replica in their own zone, instead of the leader.
    pub is_zone_local: bool,
    /// That replica commits when it and the leader have synced. Otherwise it waits for the leader's commit notice.
    pub grants_commits: bool,
    /// A client's batch waits for the result of its previous one to that node.
    pub waits_for_result: bool,
    /// A link between nodes has one packet in flight.
    pub takes_turns: bool,
    /// The least time between two passes of a node's event loop.
    pub cycle_us: u64,
    /// CPU time for each append on each of its three replicas.
    pub work_us: u64,
}

impl Phase {
    /// Whether an append that is scheduled at `time_us` counts toward this phase.
    pub fn is_measured(&self, time_us: u64) -> bool {
        (self.start_time_us + WARMUP_US..self.end_time_us - COOLDOWN_US).contains(&time_us)
    }

    fn parse_line(line: &str, start_time_us: u64, node_count: usize) -> anyhow::Result<Self> {
        let mut phase = Self {
            text: line.to_owned(),
            start_time_us,
            end_time_us: start_time_us + 6_000_000,
            rate: 400_000,
            cell_size: 3,
            is_zone_local: false,
            grants_commits: true,
            waits_for_result: true,
            takes_turns: true,
            cycle_us: 0,
            work_us: 0,
        };
        line.split_whitespace().try_for_each(|pair| phase.set_value(pair))?;
        ensure!(
            node_count.is_multiple_of(phase.cell_size),
            "cell={} does not divide the {node_count} nodes",
            phase.cell_size
        );
        Ok(phase)
    }

    fn set_value(&mut self, pair: &str) -> anyhow::Result<()> {
        let (key, text) = pair.split_once('=').with_context(|| format!("{pair:?} is not KEY=VALUE"))?;
        let value = u64::from(text.parse::<u32>().with_context(|| format!("{pair} has no 32-bit integer"))?);
        match (key, value) {
            ("seconds", 3..) => self.end_time_us = self.start_time_us + value * 1_000_000,
            ("seconds", _) => bail!("{pair}: expected at least 3, because 2 seconds are not measured"),
            ("rate", 1..) => self.rate = value,
            ("rate", _) => bail!("{pair}: expected at least 1"),
            ("cell", 3 | 6 | 12) => self.cell_size = value as usize,
            ("cell", _) => bail!("{pair}: expected 3, 6 or 12"),
            ("local" | "grants" | "wait" | "turns", 2..) => bail!("{pair}: expected 0 or 1"),
            ("local", _) => self.is_zone_local = value == 1,
            ("grants", _) => self.grants_commits = value == 1,
            ("wait", _) => self.waits_for_result = value == 1,
            ("turns", _) => self.takes_turns = value == 1,
            ("cycle", _) => self.cycle_us = value,
            ("work", _) => self.work_us = value,
            _ => bail!(
                "unknown key {key:?}; expected seconds, rate, cell, local, grants, wait, turns, cycle or work"
            ),
        }
        Ok(())
    }
}

/// Returns consecutive phases, of which the first starts at time 0. Empty lines are skipped.
pub fn parse_phases(text: &str, node_count: usize) -> anyhow::Result<Vec<Phase>> {
    let mut phases: Vec<Phase> = Vec::new();
    let lines = (1..).zip(text.trim_start_matches('\u{feff}').lines());
    for (line_number, line) in lines.filter(|(_, line)| !line.trim().is_empty()) {
        let start_time_us = phases.last().map_or(0, |phase| phase.end_time_us);
        let phase = Phase::parse_line(line, start_time_us, node_count);
        phases.push(phase.with_context(|| format!("line {line_number}"))?);
    }
    ensure!(!phases.is_empty(), "the file has no phase");
    Ok(phases)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn name_line_and_cause_of_invalid_phase() {
        for (text, expected_message) in [
            ("\u{feff}cell=3\r\n\r\ncel=3", "line 3: unknown key \"cel\""),
            ("cell=12", "line 1: cell=12 does not divide the 6 nodes"),
            ("local=2", "line 1: local=2: expected 0 or 1"),
            ("rate=1e6", "line 1: rate=1e6 has no 32-bit integer"),
            ("\n", "the file has no phase"),
        ] {
            let message = format!("{:#}", parse_phases(text, 6).unwrap_err());
            assert!(message.starts_with(expected_message), "{message}");
        }
    }
}
