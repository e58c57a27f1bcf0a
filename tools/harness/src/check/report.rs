//! The result of checking a history.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;

use crate::history::Operation;

const MAX_EXAMPLE_COUNT: usize = 3;
const MAX_EXAMPLE_OPERATION_COUNT: usize = 6;
const MAX_OPERATION_CHARACTER_COUNT: usize = 700;

/// `docs/guarantees.md` states each of these.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    Durability,
    DenseOffsets,
    ExactlyOnce,
    Fencing,
    ReadAfterAcknowledgement,
    ExactReads,
    TailContinuity,
    TailProgress,
    RefusalStoresNothing,
    Closure,
    Lifetime,
    Forks,
    NoEarlyExpiry,
    WriterTimeout,
    Trimming,
    StreamSequence,
    MessageBoundaries,
    Ranges,
    Feeds,
    BoundedAnswerTime,
    DocumentedResponses,
    Recovery,
}

#[derive(Debug, Default)]
struct Tally {
    check_count: u64,
    violation_count: u64,
    examples: Vec<String>,
}

#[derive(Debug, Default)]
pub struct LongestInterval {
    pub duration_us: u64,
    start_us: u64,
    stream: u64,
}

impl LongestInterval {
    pub fn update(&mut self, stream: u64, interval: Range<u64>) {
        let duration_us = interval.end.saturating_sub(interval.start);
        if duration_us > self.duration_us {
            *self = Self { duration_us, start_us: interval.start, stream };
        }
    }
}

impl fmt::Display for LongestInterval {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (duration, start) = (self.duration_us as f64 / 1e6, self.start_us as f64 / 1e6);
        write!(formatter, "{duration:.3} s (stream {}, from {start:.3} s)", self.stream)
    }
}

#[derive(Debug, Default)]
pub struct Report {
    pub operation_count: u64,
    pub stream_count: u64,
    pub longest_write_pause: LongestInterval,
    pub longest_tail_delay: LongestInterval,
    /// The stream that is being checked.
    pub current_stream: u64,
    tallies: BTreeMap<Promise, Tally>,
    event_counts: BTreeMap<String, u64>,
}

impl Report {
    /// Counts one check. `describe` returns the cause of a violation and the operations that show it.
    pub fn check<'a>(
        &mut self,
        promise: Promise,
        is_kept: bool,
        describe: impl FnOnce() -> (String, Vec<&'a Operation>),
    ) {
        let tally = self.tallies.entry(promise).or_default();
        tally.check_count += 1;
        tally.violation_count += u64::from(!is_kept);
        if !is_kept && tally.examples.len() < MAX_EXAMPLE_COUNT {
            let (cause, operations) = describe();
            let mut example = format!("{promise:?} is violated in stream {}: {cause}", self.current_stream);
            for operation in operations.into_iter().take(MAX_EXAMPLE_OPERATION_COUNT) {
                let json = serde_json::to_string(operation).expect("an operation is valid JSON");
                example += &format!("\n    {json:.MAX_OPERATION_CHARACTER_COUNT$}");
            }
            tally.examples.push(example);
        }
    }

    /// Counts something that shows what the history has exercised.
    pub fn count_event(&mut self, name: &str) {
        *self.event_counts.entry(name.into()).or_default() += 1;
    }

    pub fn get_check_count(&self, promise: Promise) -> u64 {
        self.tallies.get(&promise).map_or(0, |tally| tally.check_count)
    }

    pub fn list_violated_promises(&self) -> Vec<Promise> {
        self.tallies
            .iter()
            .filter(|(_, tally)| tally.violation_count > 0)
            .map(|(promise, _)| *promise)
            .collect()
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for example in self.tallies.values().flat_map(|tally| &tally.examples) {
            writeln!(formatter, "{example}")?;
        }
        writeln!(formatter, "{} operations on {} streams", self.operation_count, self.stream_count)?;
        for (name, count) in &self.event_counts {
            writeln!(formatter, "{count:>10} {name}")?;
        }
        writeln!(formatter, "{:<26}{:>10}{:>12}", "Promise", "Checks", "Violations")?;
        for (promise, Tally { check_count, violation_count, .. }) in &self.tallies {
            writeln!(formatter, "{:<26}{check_count:>10}{violation_count:>12}", format!("{promise:?}"))?;
        }
        writeln!(formatter, "Longest write pause: {}", self.longest_write_pause)?;
        write!(formatter, "Longest tail delay: {}", self.longest_tail_delay)
    }
}
