//! When appends, history reads and disconnects happen. Each time is derived from the previous scheduled time,
//! never from the clock or from a response, which makes the load open-loop.

use rand::prelude::*;

use super::reader::{Purpose, ReadState};
use super::stream::Stream;
use super::{SECOND, Timer, Worker, to_micros};
use crate::content::{ContentFormat, MESSAGE_OVERHEAD_BYTES, draw_exponential, mix_seed};
use crate::options::Workload;
use crate::record::RecordEntry;
use crate::run::Run;
use crate::stream_key::{StreamKey, StreamKind};

/// Bounds the search for `--leaders-per-thread`, whose endpoints may lead no group.
const NAME_CANDIDATES_PER_ENDPOINT: usize = 32;
const MASS_OFFLINE_DURATION: u64 = SECOND / 2;

impl Worker<'_> {
    /// Returns this worker's part of `total`.
    pub(super) fn get_share(&self, total: u64) -> u64 {
        let (shard, thread_count) = (self.run.workload.shard, self.run.thread_count as u64);
        let shard_total = total.saturating_sub(shard.index.into()).div_ceil(shard.count.into());
        shard_total.saturating_sub(self.thread_index as u64).div_ceil(thread_count)
    }

    pub(super) fn allocate_key(&mut self, kind: StreamKind) -> StreamKey {
        let build_key = |number| StreamKey { run_id: self.run.run_id, kind, number };
        let first_number = self.next_stream_number + 1;
        let candidate_count = NAME_CANDIDATES_PER_ENDPOINT * self.endpoints.len();
        let mut candidates = (first_number..).take(candidate_count).map(build_key);
        let key = candidates.find(|&key| self.has_assigned_leader(key)).unwrap_or(build_key(first_number));
        self.next_stream_number = key.number;
        key
    }

    /// Sets the first timer of everything that the workload does.
    pub(super) fn start_schedule(&mut self) {
        let (workload, start_time) = (&self.run.workload, self.start_time);
        for index in self.streams.iter().map(|(index, _)| index).collect::<Vec<_>>() {
            let (stream, stream_index) = (&self.streams[index], index as u32);
            if stream.key.kind == StreamKind::Chat {
                let first_time = start_time + self.rng.random_range(0..u64::from(stream.chat.interval));
                self.set_load_timer(first_time, Timer::ChatAppend { stream_index });
            } else if stream.is_mirror {
                self.start_viral_stream(index);
            }
        }
        self.next_arrival_time = start_time as f64;
        self.set_random_append_timer();
        self.set_history_timer(start_time);
        if let Some(resume_at) = workload.resume_at {
            let disconnect_time = start_time + to_micros(resume_at).saturating_sub(MASS_OFFLINE_DURATION);
            self.set_load_timer(disconnect_time, Timer::DisconnectReaders);
        }
    }

    pub(super) fn set_load_timer(&mut self, time: u64, timer: Timer) {
        if time < self.measured_interval.end {
            self.set_timer(time, timer);
        }
    }

    fn set_random_append_timer(&mut self) {
        let traffic_share = match self.run.workload.workload {
            Workload::Chat => 0.0,
            Workload::Zipf | Workload::Spread => self.population.traffic_share,
            Workload::Shared => f64::from(!self.shared_writers.is_empty()),
        };
        // At a rate of zero the gap is infinite, and the conversion to `u64` saturates.
        let mean_gap = SECOND as f64 / (f64::from(self.run.workload.rate) * traffic_share);
        self.next_arrival_time += draw_exponential(&mut self.rng) * mean_gap;
        self.set_load_timer(self.next_arrival_time as u64, Timer::RandomAppend);
    }

    pub(super) fn schedule_random_append(&mut self, time: u64) {
        let stream_index = self.shared_writers.choose(&mut self.rng).copied().unwrap_or_else(|| {
            let member_index = self.population.draw_member(&mut self.rng);
            self.population
                .get_stream_index(member_index)
                .unwrap_or_else(|| self.activate_member(member_index))
        });
        let length = draw_append_length(self.run, &mut self.rng);
        self.enqueue_append(stream_index, time, length);
        self.set_random_append_timer();
    }

    /// Adds a member of the population that exists on the server to the active streams.
    pub(super) fn activate_member(&mut self, member_index: usize) -> usize {
        let stream = self.population.activate_member(member_index, self.streams.vacant_key());
        self.streams.insert(Stream { is_created: true, ..stream })
    }

    fn set_history_timer(&mut self, previous_time: u64) {
        let share = self.population.get_member_count() as f64 / self.run.workload.streams.max(1) as f64;
        let mean_gap = SECOND as f64 / (f64::from(self.run.workload.history_rate) * share);
        let gap = (draw_exponential(&mut self.rng) * mean_gap).round() as u64;
        self.set_load_timer(previous_time.saturating_add(gap), Timer::HistoryRead);
    }

    pub(super) fn schedule_history_read(&mut self, time: u64) {
        let member_index = self.rng.random_range(0..self.population.get_member_count());
        let entry = match self.population.get_stream_index(member_index) {
            Some(stream_index) => self.streams[stream_index].build_record_entry(),
            None => self.population.build_record_entry(member_index),
        };
        let may_grow = matches!(self.run.workload.workload, Workload::Zipf | Workload::Spread);
        let sent_length = if may_grow { u64::MAX } else { entry.sent_length };
        self.start_catch_up(RecordEntry { sent_length, ..entry }, Some(time));
        self.set_history_timer(time);
    }

    pub(super) fn disconnect_readers(&mut self, time: u64) {
        let connected_tails = self.readers.iter().filter(|(_, reader)| {
            matches!(reader.purpose, Purpose::Tail { .. }) && !matches!(reader.state, ReadState::Offline)
        });
        for index in connected_tails.map(|(index, _)| index).collect::<Vec<_>>() {
            if self.rng.random_bool(self.run.workload.resume_ratio) {
                self.disconnect_until(index, time + MASS_OFFLINE_DURATION);
            }
        }
    }

    /// Returns the scheduled time and the length of an append. Every worker computes the same values.
    fn get_viral_append(&self, sequence: u32) -> (u64, u32) {
        let workload = &self.run.workload;
        let time = self.start_time + u64::from(sequence) * SECOND / u64::from(workload.viral_rate.get());
        let mut rng = SmallRng::seed_from_u64(mix_seed(self.run.run_id.into(), sequence.into()));
        (time, draw_append_length(self.run, &mut rng))
    }

    /// Fills the mirror with the whole schedule and schedules the late readers. The first worker of the
    /// first shard also produces the stream.
    fn start_viral_stream(&mut self, mirror_index: usize) {
        for sequence in 0.. {
            let (time, length) = self.get_viral_append(sequence);
            if time >= self.measured_interval.end {
                break;
            }
            let mirror = &mut self.streams[mirror_index];
            mirror.push_append(time, length);
            mirror.acknowledge_append(sequence);
            (mirror.sent_count, mirror.sent_length) = (mirror.acknowledged_count, mirror.acknowledged_length);
        }
        let late_readers = self.readers.iter().filter(|(_, reader)| {
            reader.cursor.key.kind == StreamKind::Viral && matches!(reader.state, ReadState::Offline)
        });
        for index in late_readers.map(|(index, _)| index).collect::<Vec<_>>() {
            let join_time = self.rng.random_range(self.start_time..=self.measured_interval.end);
            self.disconnect_until(index, join_time);
        }
        if self.worker_index == 0 {
            let stream = Stream { is_created: true, ..Stream::new(self.streams[mirror_index].key, 0, 0) };
            let stream_index = self.streams.insert(stream) as u32;
            self.set_load_timer(self.start_time, Timer::ViralAppend { stream_index });
        }
    }

    pub(super) fn schedule_viral_append(&mut self, stream_index: usize, time: u64) {
        let sequence = self.streams[stream_index].get_scheduled_count();
        self.enqueue_append(stream_index, time, self.get_viral_append(sequence).1);
        let next_time = self.get_viral_append(sequence + 1).0;
        self.set_load_timer(next_time, Timer::ViralAppend { stream_index: stream_index as u32 });
    }
}

/// A tenth of the mean, plus an exponentially distributed remainder.
pub fn draw_append_length(run: &Run, rng: &mut SmallRng) -> u32 {
    let workload = &run.workload;
    let min_length = if run.corpus.format == ContentFormat::Json { MESSAGE_OVERHEAD_BYTES } else { 1 };
    let scale = if workload.fixed_size { 1.0 } else { 0.1 + 0.9 * draw_exponential(rng) };
    ((workload.append_bytes.0 as f64 * scale).round() as u32).max(min_length as u32)
}
