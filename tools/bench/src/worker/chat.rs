//! Chat traffic. A fixed number of responses is in progress or waits for the next burst: when one ends,
//! another begins, as the next turn of a conversation or on a new stream.

use std::cmp::Reverse;
use std::ops::RangeInclusive;

use rand::prelude::*;

use super::schedule::draw_append_length;
use super::stream::Stream;
use super::{MILLISECOND, SECOND, Timer, Worker};
use crate::options::{Workload, WorkloadOptions};
use crate::stream_key::StreamKind;

const RESPONSE_APPENDS: RangeInclusive<u64> = 20..=500;
const APPEND_INTERVAL: RangeInclusive<u64> = 25 * MILLISECOND..=100 * MILLISECOND;
const TURN_DELAY: RangeInclusive<u64> = SECOND..=10 * SECOND;
const OFFLINE_DURATION: RangeInclusive<u64> = 100 * MILLISECOND..=SECOND;
const BURST_INTERVAL: u64 = 5 * SECOND;
const BURST_DURATION: u64 = 100 * MILLISECOND;

/// The remainder of a chat response.
#[derive(Clone, Copy, Default)]
pub struct ChatPlan {
    /// The mean time between appends. It is constant, so that a higher latency builds a backlog.
    pub interval: u32,
    pub remaining_appends: u16,
    /// The reader disconnects when `remaining_appends` reaches this value.
    disconnect_at: Option<u16>,
    is_last_turn: bool,
    pub closes_stream: bool,
}

impl ChatPlan {
    fn draw_new(workload: &WorkloadOptions, rng: &mut impl Rng) -> Self {
        let remaining_appends = rng.random_range(RESPONSE_APPENDS) as u16;
        let is_last_turn = rng.random_ratio(1, workload.turns.get());
        Self {
            interval: rng.random_range(APPEND_INTERVAL) as u32,
            remaining_appends,
            disconnect_at: rng
                .random_bool(workload.drop_ratio)
                .then(|| rng.random_range(0..remaining_appends)),
            is_last_turn,
            closes_stream: is_last_turn && rng.random_bool(workload.close_ratio),
        }
    }

    /// Draws a response as it is observed at a random time, which favors long and slow ones.
    fn draw_in_progress(workload: &WorkloadOptions, rng: &mut impl Rng) -> Self {
        loop {
            let plan = Self::draw_new(workload, rng);
            let remaining_appends = rng.random_range(1..=*RESPONSE_APPENDS.end()) as u16;
            if remaining_appends <= plan.remaining_appends
                && rng.random_ratio(plan.interval, *APPEND_INTERVAL.end() as u32)
            {
                return Self { remaining_appends, ..plan };
            }
        }
    }

    fn draw_gap(self, rng: &mut impl Rng) -> u64 {
        let interval = u64::from(self.interval);
        let jitter =
            (interval / 4).min(interval - APPEND_INTERVAL.start()).min(APPEND_INTERVAL.end() - interval);
        rng.random_range(interval - jitter..=interval + jitter)
    }
}

impl Worker<'_> {
    /// Returns how many responses this worker needs at once for a mean of `--rate`.
    pub(super) fn get_chat_response_count(&self) -> u64 {
        let workload = &self.run.workload;
        let [append_count, interval] =
            [RESPONSE_APPENDS, APPEND_INTERVAL].map(|range| (range.start() + range.end()) as f64 / 2.0);
        let burst_delay = workload.burst_ratio * BURST_INTERVAL as f64 / 2.0;
        let total = f64::from(workload.rate) * (interval + burst_delay / append_count) / SECOND as f64;
        if workload.workload == Workload::Chat { self.get_share(total.ceil() as u64) } else { 0 }
    }

    /// Creates a stream in the middle of a response, so that the run begins in its steady state.
    pub(super) fn create_chat_stream_in_progress(&mut self) {
        let stream_index = self.create_chat_stream(self.now);
        self.streams[stream_index].chat = ChatPlan::draw_in_progress(&self.run.workload, &mut self.rng);
    }

    fn create_chat_stream(&mut self, time: u64) -> usize {
        let key = self.allocate_key(StreamKind::Chat);
        self.create_stream(Stream::new(key, 0, 0), time)
    }

    pub(super) fn start_chat_response(&mut self, time: u64) {
        let stream_index = match self.waiting_conversations.peek() {
            Some(&Reverse((turn_time, stream_index))) if turn_time <= time => {
                self.waiting_conversations.pop();
                stream_index
            }
            _ => self.create_chat_stream(time),
        };
        self.streams[stream_index].chat = ChatPlan::draw_new(&self.run.workload, &mut self.rng);
        self.set_chat_append_timer(stream_index, time);
    }

    fn set_chat_append_timer(&mut self, stream_index: usize, previous_time: u64) {
        let time = previous_time + self.streams[stream_index].chat.draw_gap(&mut self.rng);
        self.set_load_timer(time, Timer::ChatAppend { stream_index: stream_index as u32 });
    }

    pub(super) fn schedule_chat_append(&mut self, stream_index: usize, time: u64) {
        let stream = &mut self.streams[stream_index];
        stream.chat.remaining_appends -= 1;
        let (chat, reader_index) = (stream.chat, stream.reader_index);
        stream.is_transient = chat.remaining_appends == 0 && chat.is_last_turn;
        if let Some(reader_index) =
            reader_index.filter(|_| chat.disconnect_at == Some(chat.remaining_appends))
        {
            let resume_time = time + self.rng.random_range(OFFLINE_DURATION);
            self.disconnect_until(reader_index as usize, resume_time);
        }
        let length = draw_append_length(self.run, &mut self.rng);
        self.enqueue_append(stream_index, time, length);
        if chat.remaining_appends > 0 {
            return self.set_chat_append_timer(stream_index, time);
        }
        if !chat.is_last_turn {
            self.waiting_conversations
                .push(Reverse((time + self.rng.random_range(TURN_DELAY), stream_index)));
        }
        self.schedule_next_response(time);
    }

    /// Bursts are relative to `start_time`, so all workers and shards have them at once.
    fn schedule_next_response(&mut self, mut time: u64) {
        if self.rng.random_bool(self.run.workload.burst_ratio) {
            let burst_time = self.start_time + (time - self.start_time).next_multiple_of(BURST_INTERVAL);
            time = burst_time + self.rng.random_range(0..BURST_DURATION);
        }
        self.set_load_timer(time, Timer::ChatResponse);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn begin_at_the_steady_state_rate() {
        let (workload, mut rng) = (WorkloadOptions::create_idle(), SmallRng::seed_from_u64(1));
        let plans: Vec<_> = (0..10_000).map(|_| ChatPlan::draw_in_progress(&workload, &mut rng)).collect();
        let rate: f64 = plans.iter().map(|plan| SECOND as f64 / f64::from(plan.interval)).sum();
        assert!((157_000.0..163_000.0).contains(&rate), "{rate} appends/s");
        assert!(plans.iter().all(|plan| APPEND_INTERVAL.contains(&plan.draw_gap(&mut rng))));
        assert!((3100..3600).contains(&plans.iter().filter(|plan| plan.is_last_turn).count()));
    }
}
