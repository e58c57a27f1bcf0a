//! The phases of a run: setup, load, drain and read-back.

use std::sync::atomic::Ordering;

use rand::Rng;

use super::population::Population;
use super::reader::{Purpose, ReadState};
use super::stream::{Stream, get_traffic_report};
use super::{MILLISECOND, Worker, to_micros};
use crate::BenchError;
use crate::options::{Routing, Workload};
use crate::record::RecordEntry;
use crate::stream_key::{StreamKey, StreamKind};

const DRAIN_CHECK_INTERVAL: u64 = 20 * MILLISECOND;

impl Worker<'_> {
    /// Runs this worker's part of the workload, and returns the record entries of its streams if needed.
    pub fn run_workload(&mut self) -> Result<Vec<RecordEntry>, BenchError> {
        let setup_start_time = self.now;
        self.set_up()?;
        self.report.setup_seconds = (self.now - setup_start_time) as f64 / 1e6;
        self.run.finish_setup()?;
        let run = self.run;
        self.run_until(|_| run.start_time.get().is_some() || run.is_aborted.load(Ordering::Relaxed))?;
        let Some(&start_time) = run.start_time.get() else { return Ok(Vec::new()) };
        self.offer_load(start_time)?;
        self.drain_requests()?;
        Ok(self.collect_record_entries())
    }

    fn run_until(&mut self, mut is_done: impl FnMut(&Self) -> bool) -> Result<(), BenchError> {
        while !is_done(self) {
            self.run_turn()?;
        }
        Ok(())
    }

    /// Calls `start_request` `count` times with bounded concurrency and waits for the requests. Returns
    /// false if they make no progress for the drain timeout.
    fn run_closed_loop(
        &mut self,
        count: u64,
        mut start_request: impl FnMut(&mut Self, u64),
    ) -> Result<bool, BenchError> {
        let timeout = to_micros(self.run.client.drain_timeout);
        self.now = self.run.get_time();
        self.last_progress_time = self.now;
        for index in 0..=count {
            let limit = if index < count { self.run.client.concurrency.get() } else { 1 };
            while self.writes.len() + self.pending_reader_count >= limit {
                if self.now - self.last_progress_time > timeout {
                    return Ok(false);
                }
                self.run_turn()?;
            }
            if index < count {
                start_request(self, index);
            }
        }
        Ok(true)
    }

    fn run_setup_step(
        &mut self,
        count: u64,
        start_request: impl FnMut(&mut Self, u64),
    ) -> Result<(), BenchError> {
        let has_finished = self.run_closed_loop(count, start_request)?;
        if has_finished
            && self.report.violation_count == 0
            && self.streams.iter().all(|(_, stream)| !stream.is_failed)
        {
            return Ok(());
        }
        let errors = self.report.errors.iter().map(|(kind, count)| format!("{kind}: {count}"));
        let causes: Vec<String> = errors.chain(self.report.violation_messages.first().cloned()).collect();
        let summary =
            if has_finished { "requests were rejected" } else { "no progress within --drain-timeout" };
        Err(BenchError::Setup(format!("{summary} ({})", causes.join(", "))))
    }

    fn set_up(&mut self) -> Result<(), BenchError> {
        let workload = &self.run.workload;
        if self.run.client.routing == Routing::Leader {
            let deadline = self.now + self.get_request_timeout();
            self.run_until(|worker| worker.routes.has_response || worker.now >= deadline)?;
        }
        self.set_up_population()?;
        self.run_setup_step(self.get_share(workload.idle_tails), |worker, _| {
            let key = worker.allocate_key(StreamKind::Idle);
            worker.create_stream(Stream::new(key, 0, 0), worker.now);
        })?;
        if workload.viral_readers > 0 {
            self.set_up_viral_stream()?;
        }
        if workload.workload == Workload::Shared && self.worker_index == 0 {
            self.set_up_shared_stream()?;
        }
        self.run_setup_step(self.get_chat_response_count(), |worker, _| {
            worker.create_chat_stream_in_progress();
        })
    }

    fn set_up_population(&mut self) -> Result<(), BenchError> {
        self.population = Population::new(self.run, self.worker_index, self.worker_count);
        self.run_setup_step(self.population.get_member_count() as u64, |worker, member_index| {
            if worker.run.existing_population.is_empty() {
                let stream =
                    worker.population.activate_member(member_index as usize, worker.streams.vacant_key());
                worker.create_stream(stream, worker.now);
            } else if worker.run.workload.workload == Workload::Zipf {
                let stream_index = worker.activate_member(member_index as usize);
                worker.attach_reader(stream_index);
            }
        })
    }

    /// Every worker creates the viral stream, which is idempotent, so that none waits for another.
    fn set_up_viral_stream(&mut self) -> Result<(), BenchError> {
        let workload = &self.run.workload;
        let key = StreamKey { run_id: self.run.run_id, kind: StreamKind::Viral, number: 0 };
        let stream_index =
            self.create_stream(Stream { is_mirror: true, ..Stream::new(key, 0, 0) }, self.now) as u32;
        self.run_setup_step(0, |_, _| {})?;
        self.run_setup_step(self.get_share(workload.viral_readers), |worker, _| {
            let draw: f64 = worker.rng.random();
            let is_blocked = draw < workload.viral_blocked_ratio;
            let is_late = !is_blocked && draw < workload.viral_blocked_ratio + workload.viral_late_ratio;
            let purpose =
                if is_blocked { Purpose::Blocked } else { Purpose::Tail { stream_index, next_sequence: 0 } };
            let reader_index = worker.add_reader(key, purpose);
            if !is_late {
                worker.connect_reader(reader_index);
            }
        })
    }

    fn set_up_shared_stream(&mut self) -> Result<(), BenchError> {
        let key = self.allocate_key(StreamKind::Shared);
        let first_index =
            self.create_stream(Stream { writer_index: Some(0), ..Stream::new(key, 0, 0) }, self.now);
        self.shared_writers.push(first_index);
        self.run_setup_step(0, |_, _| {})?;
        let reader_index = self.streams[first_index].reader_index;
        for writer_index in (1..self.run.workload.writers.get()).map(Some) {
            let stream = Stream { writer_index, reader_index, is_created: true, ..Stream::new(key, 0, 0) };
            self.shared_writers.push(self.streams.insert(stream));
        }
        Ok(())
    }

    fn offer_load(&mut self, start_time: u64) -> Result<(), BenchError> {
        let measurement_start_time = start_time + to_micros(self.run.workload.warmup);
        self.start_time = start_time;
        self.measured_interval =
            measurement_start_time..measurement_start_time + to_micros(self.run.workload.duration);
        self.start_schedule();
        self.run_until(|worker| worker.now >= worker.measured_interval.start)?;
        let (start_cpu_seconds, start_write_count) =
            (get_thread_cpu_seconds(), self.client.socket_write_count);
        self.run_until(|worker| worker.now >= worker.measured_interval.end)?;
        self.report.generator.cpu_seconds = get_thread_cpu_seconds() - start_cpu_seconds;
        self.report.generator.busiest_thread_cpu_seconds = self.report.generator.cpu_seconds;
        self.report.generator.socket_write_count = self.client.socket_write_count - start_write_count;
        let connected_tails = self.readers.iter().filter(|(_, reader)| {
            !matches!(reader.purpose, Purpose::CatchUp { .. })
                && !matches!(reader.state, ReadState::Offline | ReadState::AwaitingRetry)
        });
        self.report.tail_count = connected_tails.count() as u64;
        // A generator that lags still offers everything that was scheduled.
        self.run_until(|worker| {
            worker.timers.peek().is_none_or(|timer| timer.0.0 >= worker.measured_interval.end)
        })
    }

    /// Waits for outstanding writes and deliveries, and reports those that do not complete.
    fn drain_requests(&mut self) -> Result<(), BenchError> {
        let deadline = self.now + to_micros(self.run.client.drain_timeout);
        while self.now < deadline
            && (!self.writes.is_empty()
                || self.readers.iter().any(|(index, _)| self.has_unread_appends(index)))
        {
            let check_time = self.now + DRAIN_CHECK_INTERVAL;
            self.run_until(|worker| worker.now >= check_time)?;
        }
        self.writes.clear();
        self.remove_all_readers();
        for index in self.streams.iter().map(|(index, _)| index).collect::<Vec<_>>() {
            self.report_failed_writes(index);
        }
        self.start_time = u64::MAX;
        Ok(())
    }

    fn remove_all_readers(&mut self) {
        for index in self.readers.iter().map(|(index, _)| index).collect::<Vec<_>>() {
            if self.has_unread_appends(index) {
                let cursor = &self.readers[index].cursor;
                let (key, position) = (cursor.key, cursor.committed_position);
                self.report.add_violation(
                    "late_delivery",
                    &format!("{key}: bytes from position {position} not delivered within --drain-timeout"),
                );
            }
            self.remove_reader(index);
        }
        self.client.flush_connections();
    }

    /// Unacknowledged appends enter the percentiles with the time that they have waited.
    fn report_failed_writes(&mut self, stream_index: usize) {
        self.record_write_pause(stream_index);
        let stream = &self.streams[stream_index];
        self.report.failed_write_count += u64::from(!stream.is_created);
        for append in stream.appends.iter().filter(|append| !append.is_acknowledged) {
            self.report.failed_write_count += 1;
            if self.measured_interval.contains(&append.scheduled_time) {
                let traffic = get_traffic_report(&mut self.report, stream.key);
                traffic.acknowledgement.record_latency(self.now - append.scheduled_time);
                if stream.reader_index.is_some() {
                    traffic.delivery.record_latency(self.now - append.scheduled_time);
                }
            }
        }
    }

    fn collect_record_entries(&mut self) -> Vec<RecordEntry> {
        if !self.needs_record() {
            return Vec::new();
        }
        let mut entries = std::mem::take(&mut self.retired_streams);
        let streams = self.streams.iter().map(|(_, stream)| stream);
        let single_writer_streams =
            streams.filter(|stream| stream.is_created && !stream.is_mirror && stream.writer_index.is_none());
        entries.extend(single_writer_streams.map(Stream::build_record_entry));
        let writer_entries =
            self.shared_writers.iter().map(|&index| self.streams[index].build_record_entry());
        entries.extend(writer_entries.reduce(|sum, entry| RecordEntry {
            key: sum.key,
            acknowledged_length: sum.acknowledged_length + entry.acknowledged_length,
            sent_length: sum.sent_length + entry.sent_length,
        }));
        let population = &self.population;
        let inactive_members =
            (0..population.get_member_count()).filter(|&index| population.get_stream_index(index).is_none());
        entries.extend(inactive_members.map(|index| population.build_record_entry(index)));
        entries
    }

    /// Reads each stream from its start, and verifies its content and its length.
    pub fn read_back(&mut self, entries: &[RecordEntry]) -> Result<(), BenchError> {
        let start_read = |worker: &mut Self, index| worker.start_catch_up(entries[index as usize], None);
        if !self.run_closed_loop(entries.len() as u64, start_read)? {
            let unverified_count = entries.len() as u64 - self.report.read_back_stream_count;
            self.report.add_violation(
                "late_read_back",
                &format!("{unverified_count} streams not read back within --drain-timeout"),
            );
        }
        Ok(())
    }
}

fn get_thread_cpu_seconds() -> f64 {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}
