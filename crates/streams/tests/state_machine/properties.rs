//! Random logs, compared with the model on replicas with different checkpoint timing and cache sizes.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tailwater_streams::*;
use tailwater_types::*;
use tailwater_types::{LogIndex, StreamOffset, UnixMillis};

use crate::commands::*;
use crate::model::{Model, ModelStream};
use crate::replica::{ApplyResult, GROUP, Replica, SavedState};

const SEED_COUNT: u64 = 24;
const ENTRY_COUNT: usize = 4000;
const CONTENT_TYPES: [&str; 4] =
    ["text/plain", "Text/Plain; charset=ascii", "application/json", "text/HTML; a=b"];

struct Generator {
    random: StdRng,
    model: Model,
    time: GroupTime,
    log: Vec<LogRecord>,
    /// Probability of an entry that ends a stream. Streams need a low one to spill rows.
    removal_rate: f64,
    /// The condition of every write.
    condition: Option<IncarnationCondition>,
}

impl Generator {
    fn new(seed: u64, time: GroupTime, condition: Option<IncarnationCondition>) -> Self {
        Self {
            random: StdRng::seed_from_u64(seed),
            model: Model::default(),
            time,
            log: Vec::new(),
            removal_rate: [0.0, 0.002, 0.05][seed as usize % 3],
            condition,
        }
    }

    fn choose_name(&mut self) -> String {
        let index = self.random.random_range(0..6).min(self.random.random_range(0..6));
        "n".repeat(1 + index * 20)
    }

    fn find_stream(&self, name: &str) -> Option<&ModelStream> {
        self.model.streams.get(&parse_name(name))
    }

    fn generate_data(&mut self, minimum_length: usize) -> Vec<u8> {
        (0..self.random.random_range(minimum_length..12)).map(|_| self.random.random()).collect()
    }

    fn generate_token(&mut self, name: &str) -> OffsetToken {
        let info = self.find_stream(name).map(|stream| &stream.info);
        let (stream_id, tail_offset) = info.map_or((1, 0), |info| (info.stream_id.0, info.tail_offset.0));
        let stream_id = StreamId(*[0, stream_id, stream_id, stream_id + 1].choose(&mut self.random).unwrap());
        OffsetToken { stream_id, offset: StreamOffset(self.random.random_range(0..=tail_offset + 2)) }
    }

    fn generate_producer(&mut self, name: &str) -> ProducerTuple {
        let id = ShortString::from("p".repeat(1 + 9 * self.random.random_range(0..7)));
        let state = self.find_stream(name).and_then(|stream| stream.producers.get(&id));
        let (epoch, next) = state.map_or((1, 0), |(epoch, receipts)| (*epoch, receipts.len() as u64));
        let (epoch, sequence) = match self.random.random_range(0..100) {
            0 => (epoch + 1, self.random.random_range(0..2)),
            1..4 => (epoch.saturating_sub(1), 0),
            4..8 => (epoch, next + 1),
            8..35 => (epoch, self.random.random_range(0..=next)),
            _ => (epoch, next),
        };
        ProducerTuple { id, epoch, sequence }
    }

    fn generate_append(&mut self, name: &str) -> Append {
        let close = self.random.random_bool(self.removal_rate).then_some(CloseReason::Cancelled);
        let data = if close.is_some() && self.random.random() { Vec::new() } else { self.generate_data(1) };
        let content_type = self.find_stream(name).map(|stream| stream.info.content_type.clone());
        let content_type = content_type.filter(|_| self.random.random_bool(0.97));
        let sequence_number = self.log.len() + self.random.random_range(0..100);
        Append {
            media_type: (!data.is_empty())
                .then(|| MediaType::parse(content_type.as_deref().unwrap_or("a/b"))),
            data: data.into(),
            producer: self.random.random_bool(0.8).then(|| self.generate_producer(name)),
            stream_sequence: self.random.random_bool(0.1).then(|| format!("{sequence_number:08}").into()),
            close,
        }
    }

    fn generate_operation(&mut self, name: &str) -> Operation {
        if self.random.random_bool(self.removal_rate) {
            return Operation::Delete;
        }
        let expiries =
            [Expiry::Retention, Expiry::IdleSeconds(1), Expiry::At(self.time.wall.earliest + 9000)];
        match self.random.random_range(0..100) {
            0..8 => Operation::Create(Create {
                writer_timeout_seconds: None,
                content_type: (*CONTENT_TYPES.choose(&mut self.random).unwrap()).into(),
                expiry: *expiries.choose(&mut self.random).unwrap(),
                data: self.generate_data(0).into(),
                close: self.random.random_bool(self.removal_rate).then_some(CloseReason::Completed),
            }),
            8 => Operation::Trim(self.generate_token(name)),
            _ => Operation::Append(self.generate_append(name)),
        }
    }

    fn generate_command(&mut self, open_segment: SegmentId) -> Command {
        let name = self.choose_name();
        let sequence = self.log.len() as u64;
        match self.random.random_range(0..100) {
            0..10 => Command::Seal { segment_id: open_segment },
            10..12 => Command::Renew { name: parse_name(&name) },
            12..15 => Command::Expire { name: parse_name(&name), retention_ms: Some(400) },
            15..22 if sequence > 60 => {
                self.log[self.log.len() - self.random.random_range(1..60)].command.clone()
            }
            _ => {
                let operation = self.generate_operation(&name);
                let (session_id, low_water) = (self.random.random_range(0..5), sequence.saturating_sub(30));
                let tag = SessionTag { session_id, sequence, low_water, known_index: LogIndex::ZERO };
                // Releases before 0.3 logged no session with a producer tuple.
                let has_session = operation.get_producer().is_none() || session_id > 0;
                let (session, condition) = (has_session.then_some(tag), self.condition);
                Command::Stream(StreamCommand { name: parse_name(&name), session, condition, operation })
            }
        }
    }

    fn generate_record(&mut self, open_segment: SegmentId) -> LogRecord {
        self.time.wall.earliest = self.time.wall.earliest + self.random.random_range(0..24) - 4;
        self.time.wall.spread_ms = self.random.random_range(0..30);
        // The log starts like one of release 0.1, without service times.
        if self.log.len() >= ENTRY_COUNT / 2 {
            *self.time.service.get_or_insert(self.time.wall.earliest) += self.time.wall.spread_ms / 3;
            self.time.service_spread_ms = self.time.wall.spread_ms % 7;
        }
        let record = LogRecord { time: self.time, command: self.generate_command(open_segment) };
        assert_eq!(LogRecord::decode(&record.encode()).as_ref(), Ok(&record));
        self.log.push(record.clone());
        record
    }

    fn generate_read(&mut self) -> ReadRequest {
        let name = self.choose_name();
        let token = ReadStart::At(self.generate_token(&name));
        let start = *[ReadStart::Beginning, ReadStart::Tail, token, token].choose(&mut self.random).unwrap();
        build_read(&name, start, *[0, 1, 40, u32::MAX].choose(&mut self.random).unwrap())
    }
}

/// Randomly checkpoints, prefetches and restarts, then applies all of `log`. Returns the last effects.
fn apply_log(
    replica: &mut Replica,
    log: &[LogRecord],
    checkpoint_rate: f64,
    random: &mut StdRng,
) -> Applied<ApplyResult> {
    if random.random_bool(checkpoint_rate / 30.0) {
        replica.reopen_group();
    }
    loop {
        if random.random_bool(checkpoint_rate) {
            replica.advance_checkpoint();
        }
        if random.random_bool(0.3) {
            replica.machines.prefetch_rows(GROUP, &log.choose(random).unwrap().command);
            replica.start_loads();
        }
        let applied = replica.apply_record(&log[replica.applied_index.0 as usize]);
        if replica.applied_index.0 as usize == log.len() {
            return applied;
        }
    }
}

/// Checks that the runs alone describe every stream, and that tombstones lead to all runs of deleted ones.
fn check_saved_state(saved: &SavedState, model: &Model) {
    let tombstones =
        list_tombstones(&saved.rows, SegmentId(0)..SegmentId(u64::MAX), None, usize::MAX).unwrap();
    for stream_id in (1..=model.last_stream_id).map(StreamId) {
        let runs = saved.runs.range((stream_id, SegmentId(0))..(stream_id, SegmentId(u64::MAX)));
        let descriptor = StreamDescriptor::decode(&runs.clone().next_back().unwrap().1.descriptor).unwrap();
        let stream = model.streams.values().find(|stream| stream.info.stream_id == stream_id);
        assert_eq!(descriptor.is_deleted, stream.is_none());
        if let Some(ModelStream { info, data, .. }) = stream {
            assert_eq!(runs.flat_map(|(_, run)| run.data.clone()).collect::<Vec<_>>(), *data);
            assert_eq!((&descriptor.content_type, descriptor.expiry), (&info.content_type, info.expiry));
            assert_eq!(descriptor.lifecycle.start_offset, info.start_offset);
            assert_eq!(descriptor.lifecycle.close_reason, info.close_reason);
        } else {
            let tombstone = tombstones.iter().rfind(|tombstone| tombstone.stream_id == stream_id).unwrap();
            assert!(matches!(tombstone.kind, TombstoneKind::DeletedByName { .. }));
            let expected_segments: Vec<_> = runs.map(|(&(_, segment_id), _)| segment_id).collect();
            assert_eq!(list_tombstone_segments(&saved.rows, tombstone).unwrap(), expected_segments);
        }
    }
    let list_index = |index| {
        list_expiry_candidates(&saved.rows, index, Default::default(), UnixMillis::MAX, usize::MAX).unwrap()
    };
    let candidates =
        [ExpiryIndex::Deadline, ExpiryIndex::Idle, ExpiryIndex::Retention].into_iter().flat_map(list_index);
    let mut indexed_names: Vec<_> = candidates.map(|(_, name)| name).collect();
    indexed_names.sort();
    assert!(indexed_names.iter().eq(model.streams.keys()));
    assert_eq!(saved.header.as_ref().unwrap().stream_count, model.streams.len() as u64);
}

/// Returns replicas with their checkpoint rates.
fn create_replicas() -> [(Replica, f64); 4] {
    [
        (Replica::new(0), 0.5),
        (Replica::new(3000), 0.05),
        (Replica::new(1 << 30), 0.0),
        (Replica::new(0).with_immediate_loads(), 0.5),
    ]
}

fn run_seed(seed: u64, condition: Option<IncarnationCondition>) -> [(Replica, f64); 4] {
    let mut replicas = create_replicas();
    let mut random = StdRng::seed_from_u64(!seed);
    let mut generator = Generator::new(seed, replicas[0].0.time, condition);
    let mut new_leader = Replica::new(3000);
    for index in 1..=ENTRY_COUNT {
        let record = generator.generate_record(replicas[0].0.machines.get_tiering_status(GROUP).open_segment);
        let expected_effects = generator.model.apply_record(&record);
        let expected_event = expected_effects.as_ref().and_then(|effects| effects.event.clone());
        assert_eq!(
            new_leader.apply_foreign_record(&record).event,
            expected_event,
            "seed {seed}, index {index}"
        );
        let request = generator.generate_read();
        let expected_page = generator.model.read_page(&request, record.time);
        for (replica, checkpoint_rate) in &mut replicas {
            let effects = apply_log(replica, &generator.log, *checkpoint_rate, &mut random);
            if let Some(expected_effects) = &expected_effects {
                assert_eq!(effects, *expected_effects, "seed {seed}, index {index}: {record:?}");
            }
            replica.time = record.time;
            assert_eq!(replica.read_page(&request), expected_page, "seed {seed}, index {index}: {request:?}");
        }
    }
    replicas.iter_mut().for_each(|(replica, _)| replica.write_checkpoint());
    assert!(replicas.iter().all(|(replica, _)| replica.saved == replicas[0].0.saved), "seed {seed}");
    let (mut follower, mut replayed_count) = (Replica::new(3000), 0);
    for records in generator.log.chunks(50) {
        replayed_count += follower.replay_records(records);
        follower.write_checkpoint();
    }
    assert!(follower.saved == replicas[0].0.saved && replayed_count > 0, "seed {seed}");
    check_saved_state(&replicas[0].0.saved, &generator.model);
    replicas
}

/// Each replica checkpoints, evicts rows, restarts and computes its checksum at other times, also around the activation.
#[test]
fn compute_equal_checksums_on_every_replica() {
    let versions =
        [ClusterVersion::FIRST_GATED, ClusterVersion::RELEASE_0_4, ClusterVersion::RELEASE_0_4_FINAL];
    for (seed, version) in (0..SEED_COUNT).flat_map(|seed| versions.map(|version| (seed, version))) {
        let mut replicas = create_replicas();
        let mut random = StdRng::seed_from_u64(!seed);
        let mut generator = Generator::new(seed, replicas[0].0.time, None);
        let activation_index = random.random_range(1..ENTRY_COUNT / 2);
        for index in 1..=ENTRY_COUNT {
            if index == activation_index {
                let command = Command::ActivateVersion(version);
                generator.log.push(LogRecord { time: generator.time, command });
            }
            let record =
                generator.generate_record(replicas[0].0.machines.get_tiering_status(GROUP).open_segment);
            generator.model.apply_record(&record);
            let mut checksums = BTreeSet::new();
            for (replica, checkpoint_rate) in &mut replicas {
                apply_log(replica, &generator.log, *checkpoint_rate, &mut random);
                if index == ENTRY_COUNT || random.random_bool(0.2) {
                    checksums.insert(replica.machines.compute_state_checksum(GROUP));
                }
            }
            assert!(checksums.len() <= 1, "seed {seed}, {version:?}, index {index}: {record:?}");
            assert!(checksums.iter().all(|checksum| checksum.is_some() == (index >= activation_index)));
        }
        let mut follower = Replica::new(3000);
        follower.replay_records(&generator.log);
        let [checksum, expected_checksum] =
            [&mut follower, &mut replicas[0].0].map(|replica| replica.machines.compute_state_checksum(GROUP));
        assert_eq!(checksum, expected_checksum, "seed {seed}, {version:?}");
    }
}

fn check_seeds(condition: Option<IncarnationCondition>) {
    let (mut row_tags, mut cached_receipt_count) = (BTreeSet::new(), 0);
    for seed in 0..SEED_COUNT {
        let [(replica, _), .., (last_replica, _)] = run_seed(seed, condition);
        assert!(
            last_replica.immediate_reader.unwrap().attempt_count.load(Ordering::Relaxed) > 0,
            "seed {seed}"
        );
        assert!(replica.stored_read_count > 0 && replica.stored_receipt_count > 0, "seed {seed}");
        row_tags.extend(replica.saved.rows.0.keys().map(|key| char::from(key[0])));
        cached_receipt_count += replica.cached_receipt_count;
    }
    assert!(cached_receipt_count > 0, "no retry has found its receipt in the cache");
    assert_eq!(String::from_iter(row_tags), "degipqrst", "every kind of row but the manifest occurs");
}

/// Entries without a condition are those of earlier releases.
#[test]
fn match_model_and_save_identical_state_on_every_replica() {
    check_seeds(None);
}

/// A leader gives each new write a condition. This one always holds.
#[test]
fn match_model_and_save_identical_state_with_version_3_rules() {
    check_seeds(Some(IncarnationCondition::NotRemovedAfter(LogIndex(u64::MAX))));
}
