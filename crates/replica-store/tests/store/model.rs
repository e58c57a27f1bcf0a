//! The expected state of a group, and generators of changes.

use std::collections::BTreeMap;

use rand::Rng;
use tailwater_replica_store::{GroupAction, GroupCheckpoint, GroupView, HotReceipt};
use tailwater_segment::merge_runs;
use tailwater_streams::{GroupChanges, GroupHeader, RowSource};
use tailwater_types::{
    Bytes, Fragment, GroupId, LogIndex, ProducerTuple, ReceiptRun, SegmentId, StreamId, StreamName,
    StreamOffset, StreamRun,
};

#[derive(Debug, Clone, Default)]
pub struct GroupModel {
    pub header: GroupHeader,
    pub rows: BTreeMap<Bytes, Bytes>,
    pub segments: BTreeMap<SegmentId, Vec<StreamRun>>,
    /// Each stream's tail offset and next producer sequence number.
    tails: BTreeMap<u64, (u64, u64)>,
    /// Changes since the last [`Self::take_checkpoint`].
    changed_rows: BTreeMap<Bytes, Option<Bytes>>,
    new_runs: BTreeMap<SegmentId, Vec<StreamRun>>,
    pub checkpoint_count: u64,
}

/// Returns incompressible bytes that depend on the stream and the offset.
pub fn build_payload(stream: u64, range: std::ops::Range<u64>) -> Bytes {
    let hash = |offset: u64| {
        let mixed = (offset ^ (stream << 40)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        ((mixed ^ (mixed >> 29)).wrapping_mul(0xbf58_476d_1ce4_e5b9) >> 56) as u8
    };
    range.map(hash).collect()
}

impl GroupModel {
    pub fn append(&mut self, stream: u64, byte_count: u64) {
        let (tail, sequence) = self.tails.entry(stream).or_default();
        let end_offsets = vec![*tail + byte_count];
        let run = StreamRun {
            stream_id: StreamId(stream),
            name: StreamName::parse(&format!("stream-{stream}")).unwrap(),
            start_offset: StreamOffset(*tail),
            data: build_payload(stream, *tail..*tail + byte_count),
            receipts: vec![ReceiptRun {
                producer_id: "p".into(),
                epoch: 0,
                first_sequence: *sequence,
                end_offsets: end_offsets.into_iter().map(StreamOffset).collect(),
            }],
            descriptor: sequence.to_string().into(),
        };
        (*tail, *sequence) = (*tail + byte_count, *sequence + 1);
        self.segments.entry(self.header.open_segment).or_default().push(run.clone());
        self.new_runs.entry(self.header.open_segment).or_default().push(run);
    }

    pub fn change_row(&mut self, key: impl Into<Bytes>, value: Option<Bytes>) {
        let key = key.into();
        match &value {
            Some(value) => self.rows.insert(key.clone(), value.clone()),
            None => self.rows.remove(&key),
        };
        self.changed_rows.insert(key, value);
    }

    pub fn seal_segment(&mut self) {
        self.header.open_segment.0 += 1;
    }

    pub fn commit_sealed_segments(&mut self) {
        self.header.first_uncommitted_segment = self.header.open_segment;
    }

    pub fn change_randomly(&mut self, random: &mut impl Rng) {
        for _ in 0..random.random_range(1..10) {
            match random.random_range(0..10) {
                0 => self.seal_segment(),
                1 => self.commit_sealed_segments(),
                2 => self.change_row(vec![random.random_range(0..16)], None),
                3..6 => self.change_row(
                    vec![random.random_range(0..16)],
                    Some(build_payload(random.random_range(0..99), 0..8)),
                ),
                _ => self.append(random.random_range(1..5), random.random_range(0..600)),
            }
        }
    }

    pub fn get_raft_state(&self) -> Bytes {
        self.checkpoint_count.to_string().into()
    }

    pub fn take_checkpoint(&mut self, group: GroupId) -> GroupCheckpoint {
        self.checkpoint_count += 1;
        let fragments = std::mem::take(&mut self.new_runs).into_iter();
        let changes = GroupChanges {
            header: self.header.clone(),
            rows: std::mem::take(&mut self.changed_rows).into_iter().collect(),
            fragments: fragments
                .map(|(segment_id, runs)| Fragment { segment_id, runs: merge_runs(runs).unwrap() })
                .collect(),
        };
        GroupCheckpoint {
            group,
            raft_state: self.get_raft_state(),
            applied_index: LogIndex(self.checkpoint_count),
            action: GroupAction::Update(Some(changes)),
        }
    }

    /// Asserts that `view` has exactly these rows, and each segment either completely or, if uploaded, not at all.
    pub fn assert_matches(&self, view: &GroupView) {
        assert_eq!(view.get_header().cloned().unwrap_or_default(), self.header);
        let rows = view.scan(&[][..]..&[0xff; 9][..], usize::MAX).unwrap();
        assert_eq!(BTreeMap::from_iter(rows), self.rows);
        for (segment_id, runs) in &self.segments {
            let is_local = view.is_segment_local(*segment_id);
            assert!(is_local || *segment_id < self.header.first_uncommitted_segment);
            let merged_runs = merge_runs(runs.clone()).unwrap();
            for run in runs.iter().chain(&merged_runs) {
                assert_run_is_readable(view, *segment_id, run, is_local);
            }
            let expected = (is_local && *segment_id < self.header.open_segment).then_some(merged_runs);
            assert_eq!(view.read_segment(*segment_id).unwrap(), expected);
        }
    }
}

fn assert_run_is_readable(view: &GroupView, segment_id: SegmentId, run: &StreamRun, is_local: bool) {
    let range = run.start_offset..run.start_offset + run.data.len() as u64;
    let data = view.read_hot_range(segment_id, run.stream_id, range).unwrap();
    assert_eq!(data, is_local.then(|| run.data.clone()));
    let receipts = &run.receipts[0];
    let producer = ProducerTuple { id: "p".into(), epoch: 0, sequence: receipts.first_sequence };
    let end_offset = match view.find_hot_receipt(segment_id, run.stream_id, &producer).unwrap() {
        HotReceipt::Found(found) => Some(found.find_end_offset(&producer).unwrap()),
        HotReceipt::NotLocal => None,
        HotReceipt::Absent => panic!("segment {segment_id} lacks the receipt of {producer:?}"),
    };
    assert_eq!(end_offset, is_local.then(|| receipts.end_offsets[0]));
}
