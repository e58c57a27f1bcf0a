//! A replica of one group, with in-memory checkpoints.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};

use tailwater_streams::*;
use tailwater_types::*;
use tailwater_types::{LogIndex, Term, UnixMillis};

pub const GROUP: GroupId = GroupId(5);
pub const TERM: Term = Term(3);

/// The result of any command, with its receipt resolved.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum ApplyResult {
    Outcome(Outcome),
    Maintenance { is_accepted: bool },
}

#[derive(Debug, Default, PartialEq)]
pub struct Rows(pub BTreeMap<Bytes, Bytes>);

impl RowSource for Rows {
    fn get(&self, key: &[u8]) -> io::Result<Option<Bytes>> {
        Ok(self.0.get(key).cloned())
    }

    fn scan(&self, range: Range<&[u8]>, limit: usize) -> io::Result<Vec<(Bytes, Bytes)>> {
        let rows = self.0.range(Bytes::copy_from_slice(range.start)..Bytes::copy_from_slice(range.end));
        Ok(rows.take(limit).map(|(key, value)| (key.clone(), value.clone())).collect())
    }
}

/// One stream's merged runs in one segment.
#[derive(Debug, Default, PartialEq)]
pub struct SavedRun {
    pub start_offset: StreamOffset,
    pub data: Vec<u8>,
    pub receipts: BTreeMap<(ShortString, u64, u64), StreamOffset>,
    pub descriptor: Bytes,
}

/// Everything that survives a restart.
#[derive(Debug, Default, PartialEq)]
pub struct SavedState {
    pub header: Option<GroupHeader>,
    pub rows: Rows,
    pub runs: BTreeMap<(StreamId, SegmentId), SavedRun>,
    pub applied_index: LogIndex,
}

impl SavedState {
    fn save_changes(&mut self, changes: GroupChanges) {
        assert!(changes.rows.is_sorted_by(|left, right| left.0 < right.0));
        assert!(changes.fragments.is_sorted_by(|left, right| left.segment_id < right.segment_id));
        self.header = Some(changes.header);
        for (key, value) in changes.rows {
            match value {
                Some(value) => self.rows.0.insert(key, value),
                None => self.rows.0.remove(&key),
            };
        }
        for fragment in changes.fragments {
            assert!(fragment.runs.is_sorted_by(|left, right| left.stream_id < right.stream_id));
            fragment.runs.into_iter().for_each(|run| self.save_run(fragment.segment_id, run));
        }
    }

    fn save_run(&mut self, segment_id: SegmentId, run: StreamRun) {
        let saved = (self.runs.entry((run.stream_id, segment_id)))
            .or_insert_with(|| SavedRun { start_offset: run.start_offset, ..SavedRun::default() });
        assert_eq!(saved.start_offset + saved.data.len() as u64, run.start_offset);
        saved.data.extend_from_slice(&run.data);
        saved.descriptor = run.descriptor;
        for receipts in run.receipts {
            for (sequence, end_offset) in (receipts.first_sequence..).zip(receipts.end_offsets) {
                let tuple = (receipts.producer_id.clone(), receipts.epoch, sequence);
                assert_eq!(saved.receipts.insert(tuple, end_offset), None);
            }
        }
    }
}

/// Answers two of every three attempts, from a copy of the saved rows.
#[derive(Default)]
pub struct IntermittentReader {
    rows: Mutex<BTreeMap<Bytes, Bytes>>,
    pub attempt_count: AtomicUsize,
}

impl ImmediateRowReader for IntermittentReader {
    fn try_load_row(&self, _group: GroupId, key: &[u8]) -> Option<Option<Bytes>> {
        let is_answered = !self.attempt_count.fetch_add(1, Ordering::Relaxed).is_multiple_of(3);
        is_answered.then(|| self.rows.lock().unwrap().get(key).cloned())
    }
}

pub struct Replica {
    pub immediate_reader: Option<Arc<IntermittentReader>>,
    pub machines: StateMachines,
    pub saved: SavedState,
    pub applied_index: LogIndex,
    /// The time of the entries that [`Self::execute_command`] creates, and of reads.
    pub time: GroupTime,
    pub stored_read_count: usize,
    pub stored_receipt_count: usize,
    /// Those of the stored receipts that were also cached.
    pub cached_receipt_count: usize,
    capture: Option<(LogIndex, Option<CapturedChanges>)>,
    /// Loads that have read their value but not yet completed.
    loads: Vec<(RowLoad, Option<Bytes>)>,
}

impl Replica {
    pub fn new(cache_budget_bytes: usize) -> Self {
        let mut machines =
            StateMachines::new(MachineConfig { cache_budget_bytes }).with_receipt_cache(2 << 10);
        machines.open_group(GROUP, None);
        Self {
            immediate_reader: None,
            machines,
            saved: SavedState::default(),
            applied_index: LogIndex::ZERO,
            time: QuorumTime { earliest: UnixMillis(1_800_000_000_000), spread_ms: 0 }.into(),
            stored_read_count: 0,
            stored_receipt_count: 0,
            cached_receipt_count: 0,
            capture: None,
            loads: Vec::new(),
        }
    }

    /// Makes a new replica load most rows without a miss.
    pub fn with_immediate_loads(mut self) -> Self {
        self.machines.set_immediate_reader(self.immediate_reader.insert(Arc::default()).clone());
        self
    }

    /// Returns to the last written checkpoint. Pending loads stay, and are now stale.
    pub fn reopen_group(&mut self) {
        self.capture = None;
        self.applied_index = self.saved.applied_index;
        self.machines.open_group(GROUP, self.saved.header.clone());
        assert_eq!(self.machines.get_unsaved_bytes(), 0);
    }

    /// Performs the next of a checkpoint's steps: capture, write or finish.
    pub fn advance_checkpoint(&mut self) {
        self.capture = match self.capture.take() {
            None => Some((self.applied_index, self.machines.capture_changes(GROUP))),
            Some((index, Some(changes))) => {
                self.saved.save_changes(changes.encode().unwrap());
                if let Some(reader) = &self.immediate_reader {
                    reader.rows.lock().unwrap().clone_from(&self.saved.rows.0);
                }
                self.saved.applied_index = index;
                Some((index, None))
            }
            Some((index, None)) => {
                self.saved.applied_index = index;
                self.machines.finish_checkpoint(GROUP);
                self.machines.assert_invariants();
                None
            }
        };
    }

    /// Checkpoints everything applied.
    pub fn write_checkpoint(&mut self) {
        while self.capture.is_some() || self.saved.applied_index < self.applied_index {
            self.advance_checkpoint();
        }
        assert_eq!(self.machines.get_unsaved_bytes(), 0);
    }

    pub fn start_loads(&mut self) {
        for load in self.machines.take_row_loads() {
            let value = self.saved.rows.get(&load.key).unwrap();
            self.loads.push((load, value));
        }
    }

    /// Retries `operation`, completing only one load between attempts.
    pub fn retry_until_loaded<T>(
        &mut self,
        operation: impl Fn(&mut StateMachines) -> Result<T, RowMiss>,
    ) -> T {
        for attempt in 0..1000 {
            if let Ok(result) = operation(&mut self.machines) {
                return result;
            }
            self.start_loads();
            assert!(!self.loads.is_empty(), "an operation missed without a pending load");
            let (load, value) = self.loads.swap_remove(attempt % self.loads.len());
            self.machines.complete_row_load(load, value);
        }
        panic!("the operation still misses after 1000 loads");
    }

    /// Applies the next entry, and resolves a receipt query from the saved state.
    pub fn apply_record(&mut self, record: &LogRecord) -> Applied<ApplyResult> {
        let Command::Stream(command) = &record.command else {
            let applied = self.apply_foreign_record(record);
            return applied.map_result(|is_accepted| ApplyResult::Maintenance { is_accepted });
        };
        let position = self.allocate_position();
        let mut encoded_write = Vec::new();
        LogRecord::encode_write_into(record.time, command, &mut encoded_write);
        assert_eq!(encoded_write, record.encode());
        let applied =
            self.retry_until_loaded(|machines| machines.apply_write(GROUP, position, record.time, command));
        applied.map_result(|result| match result {
            WriteResult::Outcome(outcome) => ApplyResult::Outcome(outcome),
            WriteResult::NeedsReceipt(query) => {
                let location = locate_receipt(&self.saved.rows, &query).unwrap();
                let outcome = self.read_receipt(&query, location);
                if let Some(cached_outcome) = self.machines.answer_from_cached_receipt(GROUP, &query) {
                    assert_eq!(
                        cached_outcome, outcome,
                        "the cache contradicts the saved state for {query:?}"
                    );
                    self.cached_receipt_count += 1;
                }
                ApplyResult::Outcome(outcome)
            }
            WriteResult::NeedsArchive => panic!("{} is not archived", command.name),
        })
    }

    /// Applies the next entry as a replica does that has not proposed it. A new leader publishes its event.
    pub fn apply_foreign_record(&mut self, record: &LogRecord) -> Applied<bool> {
        let position = self.allocate_position();
        self.retry_until_loaded(|machines| machines.apply_record(GROUP, position, record))
    }

    pub fn allocate_position(&mut self) -> LogPosition {
        self.applied_index += 1;
        LogPosition { term: TERM, index: self.applied_index }
    }

    /// Applies `records` as a follower does, and returns how many of them were replayed as appends.
    pub fn replay_records(&mut self, records: &[LogRecord]) -> usize {
        let encoded_records: Vec<_> = records.iter().map(LogRecord::encode).collect();
        let (mut offset, mut replayed_count) = (0, 0);
        while offset < records.len() {
            let remaining_records = encoded_records[offset..].iter().map(|record| &record[..]);
            let entry_count = self.machines.replay_appends(GROUP, self.applied_index + 1, remaining_records);
            self.applied_index += entry_count as u64;
            if entry_count == 0 {
                self.apply_foreign_record(&records[offset]);
            }
            (offset, replayed_count) = (offset + entry_count.max(1), replayed_count + entry_count);
        }
        replayed_count
    }

    /// Returns the answer to `query`, whose receipt is at `location`.
    pub fn read_receipt(&mut self, query: &ReceiptQuery, location: Option<ReceiptLocation>) -> Outcome {
        self.stored_receipt_count += 1;
        let tuple = (query.producer.id.clone(), query.producer.epoch, query.producer.sequence);
        let end_offset = location.and_then(|location| match location {
            ReceiptLocation::Segment(segment_id) => {
                Some(self.saved.runs[&(query.stream_id, segment_id)].receipts[&tuple])
            }
            ReceiptLocation::Unindexed => (self.saved.runs.iter())
                .filter(|((stream_id, _), _)| *stream_id == query.stream_id)
                .find_map(|(_, run)| run.receipts.get(&tuple).copied()),
        });
        match end_offset {
            Some(end_offset) => query.build_outcome(end_offset),
            None => query.build_refusal(None).expect("only a fenced tuple can lack a receipt"),
        }
    }

    pub fn execute_command(&mut self, command: Command) -> ApplyResult {
        self.apply_record(&LogRecord { time: self.time, command }).result
    }

    pub fn seal_segment(&mut self) -> ApplyResult {
        let segment_id = self.machines.get_tiering_status(GROUP).open_segment;
        self.execute_command(Command::Seal { segment_id })
    }

    pub fn plan_query(&mut self, query: &Query) -> QueryPlan {
        let time = self.time;
        self.retry_until_loaded(|machines| machines.plan_query(GROUP, query, time))
    }

    /// Plans a read, and resolves a stored read from the saved state.
    pub fn read_page(&mut self, request: &ReadRequest) -> ReadPlan {
        let time = self.time;
        let read = match self.retry_until_loaded(|machines| machines.plan_read(GROUP, request, time)) {
            ReadPlan::Stored(read) => read,
            plan => return plan,
        };
        let parts = locate_range(&self.saved.rows, &read.name, read.info.stream_id, read.range.clone());
        self.read_parts(read, parts.unwrap().unwrap())
    }

    /// Returns the page of `read`, whose saved bytes are `parts`.
    pub fn read_parts(&mut self, read: StoredRead, parts: Vec<(SegmentId, Range<StreamOffset>)>) -> ReadPlan {
        self.stored_read_count += 1;
        let (stream_id, mut data) = (read.info.stream_id, Vec::new());
        for (segment_id, range) in parts {
            let run = &self.saved.runs[&(stream_id, segment_id)];
            let (start, end) = (range.start - run.start_offset, range.end - run.start_offset);
            data.extend_from_slice(&run.data[start as usize..end as usize]);
        }
        data.extend_from_slice(&read.suffix);
        ReadPlan::Ready(Ok(ReadPage { info: read.info, offset: read.range.start, data: data.into() }))
    }
}
