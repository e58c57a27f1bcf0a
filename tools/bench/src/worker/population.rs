//! A worker's share of `--streams`: 16 bytes for each stream while it is idle.

use rand::Rng;

use super::stream::Stream;
use crate::options::Workload;
use crate::record::RecordEntry;
use crate::run::Run;
use crate::stream_key::{StreamKey, StreamKind};

const INACTIVE: u32 = u32::MAX;

#[derive(Clone, Copy)]
struct Member {
    length: u64,
    next_sequence: u32,
    /// The index of its `Stream`, which supersedes the other fields, or `INACTIVE`.
    stream_index: u32,
}

/// Member `i` is the stream with number `worker_index + i * worker_count`. The number is its Zipf rank.
#[derive(Default)]
pub struct Population {
    run_id: u32,
    worker_index: u64,
    worker_count: u64,
    members: Vec<Member>,
    /// Empty unless the workload is zipf.
    cumulative_weights: Vec<f64>,
    /// This worker's fraction of the appends.
    pub traffic_share: f64,
}

impl Population {
    pub fn new(run: &Run, worker_index: u64, worker_count: u64) -> Self {
        let workload = &run.workload;
        let numbers = (worker_index..workload.streams).step_by(worker_count as usize);
        let create_member = |number: u64| {
            let entry = run.existing_population.get((number / u64::from(workload.shard.count)) as usize);
            let length = entry.map_or(workload.initial_bytes.0, |entry| entry.acknowledged_length);
            Member { length, next_sequence: 0, stream_index: INACTIVE }
        };
        let members: Vec<Member> = numbers.clone().map(create_member).collect();
        let mut traffic_share = members.len() as f64 / workload.streams.max(1) as f64;
        let mut cumulative_weights = Vec::new();
        if workload.workload == Workload::Zipf {
            let get_weight = |number: u64| (number as f64 + 1.0).powf(-workload.zipf_exponent);
            let mut weight_sum = 0.0;
            for number in numbers {
                weight_sum += get_weight(number);
                cumulative_weights.push(weight_sum);
            }
            traffic_share = weight_sum / (0..workload.streams).map(get_weight).sum::<f64>();
        }
        let run_id = run.existing_population.first().map_or(run.run_id, |entry| entry.key.run_id);
        Self { run_id, worker_index, worker_count, members, cumulative_weights, traffic_share }
    }

    pub fn get_member_count(&self) -> usize {
        self.members.len()
    }

    /// Draws the target of an append.
    pub fn draw_member(&self, rng: &mut impl Rng) -> usize {
        let Some(&weight_sum) = self.cumulative_weights.last() else {
            return rng.random_range(0..self.members.len());
        };
        let threshold = rng.random_range(0.0..weight_sum);
        self.cumulative_weights.partition_point(|&weight| weight <= threshold)
    }

    pub fn get_stream_index(&self, member_index: usize) -> Option<usize> {
        Some(self.members[member_index].stream_index)
            .filter(|&index| index != INACTIVE)
            .map(|index| index as usize)
    }

    /// Returns the entry of an inactive member.
    pub fn build_record_entry(&self, member_index: usize) -> RecordEntry {
        let number = self.worker_index + member_index as u64 * self.worker_count;
        let key = StreamKey { run_id: self.run_id, kind: StreamKind::Population, number };
        let length = self.members[member_index].length;
        RecordEntry { key, acknowledged_length: length, sent_length: length }
    }

    /// Returns the `Stream` that the caller stores at `stream_index`.
    pub fn activate_member(&mut self, member_index: usize, stream_index: usize) -> Stream {
        let key = self.build_record_entry(member_index).key;
        let member = &mut self.members[member_index];
        member.stream_index = stream_index as u32;
        Stream { is_transient: true, ..Stream::new(key, member.length, member.next_sequence) }
    }

    pub fn deactivate_stream(&mut self, stream: &Stream) {
        self.members[(stream.key.number / self.worker_count) as usize] = Member {
            length: stream.acknowledged_length,
            next_sequence: stream.sent_count,
            stream_index: INACTIVE,
        };
    }
}
