//! Checks a history against the guarantees.
//!
//! A stream is an append-only log and no two appends have the same bytes, so its final content fixes the
//! order of its writes. Linearizability then needs no search: each response is compared with that content,
//! and with the responses that ended before its request started.

mod closure;
mod content;
mod feeds;
mod forks;
mod model;
mod order;
mod producers;
mod ranges;
mod report;
mod responses;
mod sequences;
#[cfg(test)]
mod tests;
mod trims;

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::path::Path;

use anyhow::{bail, ensure};

use self::feeds::FeedFacts;
use self::model::StreamModel;
use self::report::{Promise, Report};
use crate::history::{
    Entry, FORK_NUMBER_BASE, HISTORY_VERSION, HistoryWriter, Operation, ReadMode, Recovery, Request,
    read_entries,
};

/// A history is split by stream into partitions of about this compressed size, which bounds memory.
const PARTITION_BYTES: u64 = 16 << 20;

/// The entries of a history other than its operations.
#[derive(Default)]
struct RunFacts {
    run_id: u64,
    unreachable_times: HashMap<usize, Vec<Range<u64>>>,
    unfinished_streams: Vec<u64>,
    recoveries: Vec<Recovery>,
    feed: Option<FeedFacts>,
}

impl RunFacts {
    fn get_unreachable_times(&self, node: usize) -> &[Range<u64>] {
        self.unreachable_times.get(&node).map_or(&[], Vec::as_slice)
    }
}

/// Prints the report on the history at `path`, and fails if it shows a violation.
pub fn check_history(path: &Path) -> anyhow::Result<()> {
    let report = build_report(path, PARTITION_BYTES)?;
    println!("{report}");
    let violated_promises = report.list_violated_promises();
    ensure!(violated_promises.is_empty(), "{path:?} violates {violated_promises:?}");
    ensure!(report.get_check_count(Promise::Durability) > 0, "{path:?} has no acknowledged append");
    Ok(())
}

fn build_report(path: &Path, partition_bytes: u64) -> anyhow::Result<Report> {
    let mut entries = read_entries(path)?;
    let Some(Entry::Start { version, run_id, .. }) = entries.next().transpose()? else {
        bail!("{path:?} does not begin with a start entry");
    };
    ensure!(version == HISTORY_VERSION, "unsupported history version {version}; expected {HISTORY_VERSION}");
    let directory = tempfile::tempdir()?;
    let partition_count = path.metadata()?.len() / partition_bytes + 1;
    let paths: Vec<_> = (0..partition_count).map(|index| directory.path().join(index.to_string())).collect();
    let writers = paths.iter().map(|path| HistoryWriter::create(path)).collect::<anyhow::Result<Vec<_>>>()?;
    let (mut facts, mut has_end) = (RunFacts { run_id, ..RunFacts::default() }, false);
    for entry in entries {
        match entry? {
            ref entry @ Entry::Operation(Operation { stream, .. }) => {
                writers[(stream % FORK_NUMBER_BASE % partition_count) as usize].write_entry(entry);
            }
            Entry::Unreachable { node, start_us, end_us } => {
                facts.unreachable_times.entry(node).or_default().push(start_us..end_us);
            }
            Entry::Unfinished { stream } => facts.unfinished_streams.push(stream),
            Entry::Recovery(recovery) => facts.recoveries.push(recovery),
            Entry::FeedCreated { retention_us } => {
                facts.feed = Some(FeedFacts { retention_us, ..FeedFacts::default() })
            }
            Entry::FeedEvent(event) => {
                facts.feed.get_or_insert_default().events.entry(event.stream).or_default().push(event)
            }
            Entry::FeedGap(gap) => facts.feed.get_or_insert_default().gaps.push(gap),
            Entry::End { .. } => has_end = true,
            Entry::Start { .. } | Entry::Note { .. } => {}
        }
    }
    ensure!(has_end, "{path:?} has no end entry: the recorder did not finish");
    let mut report = Report::default();
    facts.feed.iter().for_each(|feed| feeds::check_gaps(&facts, feed, &mut report));
    for (writer, path) in writers.iter().zip(&paths) {
        writer.finish()?;
        check_partition(path, &facts, &mut report)?;
    }
    Ok(report)
}

fn check_partition(path: &Path, facts: &RunFacts, report: &mut Report) -> anyhow::Result<()> {
    let mut streams: BTreeMap<u64, Vec<Operation>> = BTreeMap::new();
    for entry in read_entries(path)? {
        if let Entry::Operation(operation) = entry? {
            streams.entry(operation.stream).or_default().push(operation);
        }
    }
    let mut forks = streams.split_off(&FORK_NUMBER_BASE);
    for (stream, operations) in streams {
        check_family(facts, (stream, operations), forks.remove(&(FORK_NUMBER_BASE + stream)), report);
    }
    Ok(())
}

/// Checks a stream, and its fork if it has one.
fn check_family(
    facts: &RunFacts,
    (stream, mut operations): (u64, Vec<Operation>),
    fork_operations: Option<Vec<Operation>>,
    report: &mut Report,
) {
    operations.sort_by_key(|operation| operation.start_us);
    trims::resolve_start_cursors(&mut operations);
    ranges::resolve_tail_cursors(&mut operations);
    let source = StreamModel::new(facts.run_id, stream, &operations, Vec::new());
    check_stream(facts, &source, report);
    let Some(mut operations) = fork_operations else { return };
    ranges::resolve_tail_cursors(&mut operations);
    operations.sort_by_key(|operation| operation.start_us);
    report.current_stream = FORK_NUMBER_BASE + stream;
    let inherited_bytes = forks::check_fork_creation(&source, &operations, &facts.recoveries, report);
    forks::merge_incarnations(&mut operations, inherited_bytes.len() as u64);
    let fork = StreamModel::new(facts.run_id, report.current_stream, &operations, inherited_bytes);
    check_stream(facts, &fork, report);
}

fn check_stream(facts: &RunFacts, model: &StreamModel, report: &mut Report) {
    report.current_stream = model.stream;
    report.stream_count += 1;
    report.operation_count += model.operations.len() as u64;
    for operation in model.operations {
        responses::check_response(operation, report);
        responses::check_answer_time(operation, facts.get_unreachable_times(operation.node), report);
    }
    for (&number, incarnation) in &model.incarnations {
        content::check_durability(incarnation, report);
        content::check_dense_offsets(model, incarnation, report);
        content::check_refusals(model, incarnation, report);
        let content = model.build_content(incarnation);
        content::check_returned_bytes(model, number, &content, report);
        content::check_message_boundaries(model, number, &content, report);
        ranges::check_ranges(model, number, &content, report);
        producers::check_retries(incarnation, report);
        producers::check_producer_order(model, incarnation, report);
        order::check_read_after_acknowledgement(incarnation, report);
        order::check_append_order(model, incarnation, report);
        closure::check_closure(model, incarnation, &facts.recoveries, report);
        sequences::check_stream_sequences(model, incarnation, report);
        trims::check_trims(model, number, report);
        responses::check_tail_progress(incarnation, facts, report);
    }
    producers::check_single_copies(model, report);
    producers::check_producer_refusals(model, report);
    order::check_offset_refusals(model, report);
    order::check_lifetime(model, report);
    facts.feed.iter().for_each(|feed| feeds::check_events(facts, feed, model, report));
    responses::measure_write_pause(model, report);
    check_recovery(facts, model, report);
}

/// Once the faults stop, every writer finishes, every tail reaches the closure, and the stream reads back.
fn check_recovery(facts: &RunFacts, model: &StreamModel, report: &mut Report) {
    let is_read_back = model.operations.iter().any(|operation @ Operation { request, response, .. }| {
        matches!(request, Request::Read { mode: ReadMode::ReadBack, .. })
            && (response.is_up_to_date || response.is_closed || operation.is_stream_absent())
    });
    report.check(
        Promise::Recovery,
        is_read_back && !facts.unfinished_streams.contains(&model.stream),
        || ("its clients or its read-back did not finish".into(), model.operations.iter().rev().collect()),
    );
}
