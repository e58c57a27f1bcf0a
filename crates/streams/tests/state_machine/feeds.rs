//! Outboxes and partition streams. One replica is the registry group, the source and the partition's group.

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tailwater_streams::*;
use tailwater_types::*;

use crate::commands::*;
use crate::replica::{ApplyResult, GROUP, Replica};

const PARTITION: &str = "in/out/0";
const GAP: &str = "Gap -\n";
const CAPACITY: u64 = 2000;
const ALL_KINDS: [EventKind; 4] =
    [EventKind::Created, EventKind::Closed, EventKind::Deleted, EventKind::Expired];

fn build_feed(event_kinds: &[EventKind]) -> Feed {
    let (prefix, event_kinds, destination) = ("in/".into(), event_kinds.to_vec(), parse_name("in/out"));
    let config = FeedConfig { prefix, event_kinds, destination, partition_count: 1, retention_seconds: 160 };
    Feed { id: "feed".into(), serial: FeedSerial(0), config, outbox_capacity: CAPACITY as u32 }
}

fn format_entry(entry: &OutboxEntry) -> String {
    let describe =
        |subject: &EventSubject| format!("{} {} {:?}", subject.name, subject.tail, subject.close_reason);
    format!("{:?} {}\n", entry.kind, entry.subject.as_ref().map_or("-".into(), describe))
}

fn build_closure(data: &[u8]) -> Operation {
    Operation::Append(Append { close: Some(CloseReason::Cancelled), ..build_append(data, None) })
}

struct FeedReplica {
    replica: Replica,
    serial: FeedSerial,
    max_retention_seconds: u32,
    /// Every applied entry, for a follower.
    log: Vec<LogRecord>,
}

impl FeedReplica {
    fn new(event_kinds: &[EventKind]) -> Self {
        let mut this = Self {
            replica: Replica::new(0),
            serial: FeedSerial(1),
            max_retention_seconds: u32::MAX,
            log: Vec::new(),
        };
        this.execute_command(Command::ActivateVersion(ClusterVersion::FEEDS));
        this.register_feeds(vec![build_feed(event_kinds)]);
        this.maintain_partition();
        this
    }

    fn execute_command(&mut self, command: Command) -> ApplyResult {
        self.log.push(LogRecord { time: self.replica.time, command: command.clone() });
        self.replica.execute_command(command)
    }

    fn execute_operation(&mut self, name: &str, operation: Operation) -> Outcome {
        let ApplyResult::Outcome(outcome) = self.execute_command(build_command(name, None, operation)) else {
            panic!("a write has an outcome");
        };
        outcome
    }

    fn execute_step(&mut self, name: &str, step: FeedStep) -> Outcome {
        self.execute_operation(name, Operation::Feed(Box::new(step)))
    }

    fn execute_group_step(&mut self, step: GroupStep) {
        self.execute_step(FEED_REGISTRY_NAME, FeedStep::Group(GROUP, step));
    }

    fn get_set(&self) -> FeedSet {
        self.replica.machines.get_header(GROUP).get_feed_set()
    }

    fn register_feeds(&mut self, feeds: Vec<Feed>) {
        let step = FeedStep::Register(FeedSet { feeds, ..self.get_set() });
        assert_eq!(self.execute_step(FEED_REGISTRY_NAME, step), Outcome::FeedStepApplied);
        self.execute_group_step(GroupStep::CompletePropagation(self.get_set().version));
    }

    fn maintain_partition(&mut self) -> Outcome {
        self.execute_step(
            PARTITION,
            FeedStep::Partition(
                self.serial,
                PartitionStep::Maintain {
                    gap_message: GAP.into(),
                    max_retention_seconds: self.max_retention_seconds,
                },
            ),
        )
    }

    fn read_outbox(&mut self, epoch: u64, index: u64) -> Vec<OutboxEntry> {
        let query = Query::ReadOutbox { serial: self.serial, start: EventPosition { epoch, index } };
        let answer = match self.replica.plan_query(&query) {
            QueryPlan::Ready(answer) => answer,
            QueryPlan::Stored(query) => query.execute(&self.replica.saved.rows, |_| true).unwrap(),
            plan => panic!("no stream is archived or expired: {plan:?}"),
        };
        let Answer::OutboxEntries(entries) = answer else { panic!("{answer:?}") };
        entries
    }

    fn deliver_entries(&mut self, entries: &[OutboxEntry]) -> Outcome {
        let build_message = |entry: &OutboxEntry| EventMessage {
            group: GROUP,
            position: entry.position,
            data: format_entry(entry).into(),
        };
        let step = PartitionStep::Deliver(entries.iter().map(build_message).collect());
        self.execute_step(PARTITION, FeedStep::Partition(self.serial, step))
    }

    fn complete_deliveries(&mut self, epoch: u64, index: u64) {
        self.execute_group_step(GroupStep::CompleteDeliveries {
            serial: self.serial,
            end: EventPosition { epoch, index },
        });
    }

    fn drain_outbox(&mut self, epoch: u64) {
        while let entries @ [.., last_entry] = &self.read_outbox(epoch, 0)[..] {
            assert_eq!(self.deliver_entries(entries), Outcome::FeedStepApplied);
            self.complete_deliveries(epoch, last_entry.position.index + 1);
        }
    }

    fn read_page(&mut self, name: &str) -> ReadResult {
        match self.replica.read_page(&build_read(name, ReadStart::Beginning, u32::MAX)) {
            ReadPlan::Ready(result) => result,
            plan => panic!("{plan:?}"),
        }
    }

    fn read_partition(&mut self) -> String {
        String::from_utf8(self.read_page(PARTITION).unwrap().data.into()).unwrap()
    }

    fn list_kinds(&mut self) -> Vec<String> {
        self.read_partition().lines().map(|line| line.split(' ').next().unwrap().into()).collect()
    }

    fn list_tasks(&self) -> Vec<FeedTask<'_>> {
        let mut tasks = Vec::new();
        self.replica.machines.get_header(GROUP).visit_feed_tasks(
            self.replica.time.wall.earliest,
            self.max_retention_seconds,
            |task| tasks.push(task),
        );
        tasks
    }

    /// Advances the clock in steps of a second, and maintains the partition when that is due. Returns how often it was.
    fn run_maintenance(&mut self, seconds: u64) -> usize {
        let run_second = |_: &u64| {
            self.replica.time.wall.earliest += 1000;
            !self.list_tasks().is_empty() && self.maintain_partition() == Outcome::FeedStepApplied
        };
        (0..seconds).filter(run_second).count()
    }

    fn deliver_creation(&mut self, name: &str) {
        self.execute_command(build_create(name, Expiry::Retention));
        self.drain_outbox(0);
    }

    fn count_outbox_rows(&mut self) -> usize {
        self.replica.write_checkpoint();
        self.replica.saved.rows.0.keys().filter(|key| key[0] == b'v').count()
    }
}

/// What the model knows about one name.
struct ModelStream {
    subject: EventSubject,
    expiry_time: UnixMillis,
    timeout_time: UnixMillis,
}

/// Predicts the messages from the commands alone, apart from the IDs of new streams.
#[derive(Default)]
struct Model {
    streams: std::collections::BTreeMap<String, ModelStream>,
    expected_text: String,
}

impl Model {
    fn record_event(&mut self, kind: EventKind, name: &str) {
        let subject = Some(self.streams[name].subject.clone());
        if name.starts_with("in/") {
            let entry =
                OutboxEntry { position: EventPosition::default(), kind, subject, time: UnixMillis::ZERO };
            self.expected_text += &format_entry(&entry);
        }
        if matches!(kind, EventKind::Deleted | EventKind::Expired) {
            self.streams.remove(name);
        }
    }

    fn close_stream(&mut self, name: &str, reason: CloseReason) {
        self.streams.get_mut(name).unwrap().subject.close_reason = Some(reason);
        self.record_event(EventKind::Closed, name);
    }

    fn run_random_write(&mut self, source: &mut FeedReplica, random: &mut SmallRng) {
        let name = ["in/a", "in/b", "in/c", "in/out/1", "other"][random.random_range(0..5)];
        let now = source.replica.time.wall.earliest;
        if self.streams.get(name).is_some_and(|stream| stream.expiry_time <= now) {
            self.record_event(EventKind::Expired, name);
        }
        let open_stream = self.streams.get_mut(name).filter(|stream| stream.subject.close_reason.is_none());
        match random.random_range(0..7) {
            0 | 1 => {
                let (expiry_time, close) =
                    (now + 9000, random.random_bool(0.2).then_some(CloseReason::Completed));
                let (content_type, expiry) = ("text/plain".into(), Expiry::At(expiry_time));
                let create =
                    Create { content_type, expiry, data: "x".into(), close, writer_timeout_seconds: Some(3) };
                if let Outcome::Created(info) = source.execute_operation(name, Operation::Create(create)) {
                    let subject = EventSubject {
                        name: parse_name(name),
                        tail: info.build_token(StreamOffset(1)),
                        close_reason: close,
                    };
                    self.streams
                        .insert(name.into(), ModelStream { subject, expiry_time, timeout_time: now + 3000 });
                    self.record_event(EventKind::Created, name);
                    close.inspect(|_| self.record_event(EventKind::Closed, name));
                }
            }
            2 => {
                source.execute_operation(name, Operation::Append(build_append(b"data", None)));
                if let Some(stream) = open_stream {
                    (stream.subject.tail.offset, stream.timeout_time) =
                        (stream.subject.tail.offset + 4, now + 3000);
                }
            }
            3 => {
                source.execute_operation(name, build_closure(b""));
                if open_stream.is_some() {
                    self.close_stream(name, CloseReason::Cancelled);
                }
            }
            4 => {
                source.execute_operation(name, Operation::CheckTimer);
                if open_stream.is_some_and(|stream| stream.timeout_time <= now) {
                    self.close_stream(name, CloseReason::Failed);
                }
            }
            5 => {
                source.execute_operation(name, Operation::Delete);
                if self.streams.contains_key(name) {
                    self.record_event(EventKind::Deleted, name);
                }
            }
            _ => drop(source.execute_command(Command::Expire { name: parse_name(name), retention_ms: None })),
        }
    }
}

#[test]
fn store_each_event_once_despite_overlapping_and_late_deliveries() {
    let mut all_text = String::new();
    for seed in 0..100 {
        let (mut source, mut model) = (FeedReplica::new(&ALL_KINDS), Model::default());
        let (mut random, mut late_deliveries, mut delivered_index) =
            (SmallRng::seed_from_u64(seed), Vec::new(), 0);
        for _ in 0..400 {
            source.replica.time.wall.earliest += random.random_range(0..400);
            match random.random_range(0..12) {
                0 => {
                    let mut entries = source.read_outbox(0, random.random_range(0..=delivered_index));
                    entries.truncate(random.random_range(1..30));
                    late_deliveries.push(entries);
                }
                1 | 2 if !late_deliveries.is_empty() => {
                    let entries = &late_deliveries
                        [random.random_range(late_deliveries.len().saturating_sub(3)..late_deliveries.len())];
                    source.deliver_entries(entries);
                    delivered_index =
                        delivered_index.max(entries.last().map_or(0, |entry| entry.position.index + 1));
                }
                3 => source.complete_deliveries(0, random.random_range(0..=delivered_index)),
                4 => source.replica.advance_checkpoint(),
                5 if random.random_bool(0.1) => {
                    source.replica.write_checkpoint();
                    source.replica.reopen_group();
                }
                _ => model.run_random_write(&mut source, &mut random),
            }
        }
        source.drain_outbox(0);
        assert_eq!(source.read_partition(), model.expected_text, "seed {seed}");
        assert_eq!(source.count_outbox_rows(), 0);
        let mut follower = Replica::new(1 << 20);
        follower.replay_records(&source.log);
        follower.write_checkpoint();
        assert_eq!(follower.saved, source.replica.saved, "seed {seed}");
        all_text += &model.expected_text;
    }
    for text in ["Created", "Closed", "Deleted", "Expired", "Failed", "Cancelled", "Completed"] {
        assert!(all_text.contains(text), "no seed has {text}");
    }
}

#[test]
fn report_overflow_by_one_gap_after_the_dropped_events() {
    let (mut source, capacity) = (FeedReplica::new(&[EventKind::Created]), CAPACITY);
    for index in 0..capacity + 10 {
        source.replica.execute_command(build_create(&format!("in/{index}"), Expiry::Retention));
    }
    assert_eq!(source.count_outbox_rows() as u64, capacity);
    source.complete_deliveries(0, 2);
    source.execute_command(build_create("in/later", Expiry::Retention));
    let lines: Vec<_> = source.read_outbox(0, capacity - 1).iter().map(format_entry).collect();
    assert!(lines[0].starts_with(&format!("Created in/{} ", capacity - 1)), "{lines:?}");
    assert!(lines.len() == 3 && lines[1] == GAP && lines[2].starts_with("Created in/later "), "{lines:?}");
}

#[test]
fn refuse_client_writes_on_leader_and_follower() {
    let mut source = FeedReplica::new(&ALL_KINDS);
    let stream_id = source.read_page(PARTITION).unwrap().info.stream_id;
    let pin = ForkStep::Pin {
        source_id: stream_id,
        fork: Incarnation { name: parse_name("f"), stream_id },
        fence: 0,
    };
    for operation in [
        Operation::Append(Append { media_type: None, ..build_append(b"forged", None) }),
        build_closure(b""),
        Operation::Delete,
        Operation::Trim(OffsetToken { stream_id, offset: StreamOffset::ZERO }),
        Operation::FenceProducer(ProducerFence { id: "source".into(), epoch: 9 }),
        Operation::Fork(Box::new(ForkStep::Remove(stream_id))),
        Operation::Fork(Box::new(pin)),
        build_update(0, "{}", Expiry::IdleSeconds(1)),
    ] {
        assert_eq!(
            source.execute_operation(PARTITION, operation),
            Outcome::Rejected(StreamError::OwnedByFeed)
        );
    }
    let mut follower = Replica::new(1 << 20);
    follower.replay_records(&source.log);
    follower.write_checkpoint();
    assert_eq!(source.count_outbox_rows(), 0);
    assert_eq!(follower.saved, source.replica.saved);
}

#[test]
fn keep_client_stream_that_holds_a_partition_name() {
    let mut source = FeedReplica::new(&ALL_KINDS);
    source.register_feeds(Vec::new());
    assert_eq!(source.maintain_partition(), Outcome::Rejected(StreamError::NotFound));
    source.execute_command(build_create(PARTITION, Expiry::Retention));
    source.register_feeds(vec![build_feed(&ALL_KINDS)]);
    source.serial = source.get_set().feeds[0].serial;
    assert_eq!(source.maintain_partition(), Outcome::Rejected(StreamError::ConfigurationMismatch));
    assert_eq!(source.execute_operation(PARTITION, Operation::Delete), Outcome::Deleted);
    assert_eq!(source.maintain_partition(), Outcome::FeedStepApplied);
    source.drain_outbox(0);
    assert_eq!(source.list_kinds(), ["Deleted"]);
}

#[test]
fn trim_events_between_one_and_nine_eighths_of_the_retention() {
    let mut source = FeedReplica::new(&[EventKind::Created]);
    for second in 1..=500_usize {
        source.deliver_creation(&format!("in/{second}"));
        source.run_maintenance(1);
        let event_count = source.list_kinds().len();
        assert!((second.min(160)..=180).contains(&event_count), "{event_count} events after {second} s");
    }
    let header = source.replica.machines.get_header(GROUP);
    assert_eq!(header.get_feed_erasure_delay(), std::time::Duration::from_secs(180));
}

#[test]
fn trim_events_within_a_shortened_erasure_deadline_and_then_stay_idle() {
    let mut source = FeedReplica::new(&[EventKind::Created]);
    source.deliver_creation("in/a");
    source.run_maintenance(1);
    source.max_retention_seconds = 3;
    source.run_maintenance(2);
    assert_eq!(source.list_kinds(), ["Created"]);
    source.run_maintenance(1);
    assert_eq!((source.read_partition(), source.run_maintenance(1000)), (String::new(), 0));
}

#[test]
fn trim_events_after_the_clock_was_far_ahead() {
    let mut source = FeedReplica::new(&[EventKind::Created]);
    source.deliver_creation("in/a");
    let correct_time = source.replica.time;
    source.replica.time.wall.earliest += 1 << 35;
    source.run_maintenance(1);
    source.replica.time = correct_time;
    source.run_maintenance(160);
    assert_eq!(source.list_kinds(), ["Created"]);
    source.run_maintenance(20);
    assert_eq!(source.read_partition(), "");
}

#[test]
fn drop_entries_and_streams_of_a_deleted_feed() {
    let mut source = FeedReplica::new(&ALL_KINDS);
    source.execute_command(build_create("in/a", Expiry::Retention));
    source.register_feeds(Vec::new());
    source.execute_command(build_create("in/b", Expiry::Retention));
    let tasks = source.list_tasks();
    assert!(
        matches!(&tasks[..], [FeedTask::Deliver { queue, is_removed: true, .. }, FeedTask::Maintain(..)] if *queue == (0..1)),
        "{tasks:?}"
    );
    source.complete_deliveries(0, 1);
    source.maintain_partition();
    assert_eq!((source.count_outbox_rows(), source.list_tasks()), (0, Vec::new()));
    for name in [PARTITION, FEED_REGISTRY_NAME] {
        assert_eq!(source.read_page(name), Err(StreamError::NotFound));
    }
}

#[test]
fn deliver_reused_indexes_after_recovery_of_the_source() {
    let (mut source, mut partition) = (FeedReplica::new(&ALL_KINDS), FeedReplica::new(&ALL_KINDS));
    source.execute_command(build_create("in/kept", Expiry::Retention));
    source.replica.write_checkpoint();
    source.execute_command(build_create("in/lost", Expiry::Retention));
    partition.deliver_entries(&source.read_outbox(0, 0));
    source.replica.reopen_group();
    source.execute_command(Command::StartEpoch { epoch: 1 });
    source.execute_operation("in/kept", Operation::Delete);
    // The requests of a leader from before the recovery.
    source.complete_deliveries(0, 2);
    assert_eq!(source.read_outbox(0, 0), []);
    source.execute_group_step(GroupStep::Install { set: source.get_set(), epoch: Some(0) });
    assert!(matches!(source.list_tasks()[0], FeedTask::Synchronize(1, Some(_))));
    for _ in 0..2 {
        source.execute_group_step(GroupStep::Install { set: source.get_set(), epoch: Some(1) });
    }
    partition.deliver_entries(&source.read_outbox(1, 0));
    assert_eq!(partition.list_kinds(), ["Created", "Created", "Closed", "Deleted", "Gap"]);
}

#[test]
fn start_new_incarnation_with_gap_after_recovery_of_the_partition() {
    let mut source = FeedReplica::new(&ALL_KINDS);
    let first_id = source.read_page(PARTITION).unwrap().info.stream_id;
    source.execute_command(Command::StartEpoch { epoch: 1 });
    source.execute_command(build_create("in/a", Expiry::Retention));
    assert!(source.list_tasks().contains(&FeedTask::Maintain(source.serial, &parse_name(PARTITION))));
    let entries = source.read_outbox(1, 0);
    assert_eq!(source.deliver_entries(&entries), Outcome::Rejected(StreamError::NotFound));
    // The old stream would answer a saved offset with 400, and a read from its start with its closure.
    let plan = source.replica.read_page(&build_read(PARTITION, ReadStart::Beginning, u32::MAX));
    assert_eq!(plan, ReadPlan::Unavailable);
    source.maintain_partition();
    source.drain_outbox(1);
    assert_eq!(source.list_kinds(), ["Gap", "Created"]);
    assert!(source.read_page(PARTITION).unwrap().info.stream_id > first_id);
}

#[test]
fn report_gap_if_recovery_of_the_registry_undoes_a_deletion() {
    let (mut source, mut partition) = (FeedReplica::new(&ALL_KINDS), FeedReplica::new(&ALL_KINDS));
    let set = source.get_set();
    source.execute_command(build_create("in/a", Expiry::Retention));
    partition.deliver_entries(&source.read_outbox(0, 0));
    source.execute_group_step(GroupStep::Install {
        set: FeedSet { version: 2, feeds: Vec::new() },
        epoch: None,
    });
    source.complete_deliveries(0, 1);
    source.execute_group_step(GroupStep::Install { set: FeedSet { version: 1 << 50, ..set }, epoch: None });
    partition.deliver_entries(&source.read_outbox(0, 0));
    assert_eq!(partition.list_kinds(), ["Created", "Gap"]);
}

#[test]
fn emit_one_creation_and_one_deletion_for_a_source_with_a_fork() {
    let mut source = FeedReplica::new(&ALL_KINDS);
    source.execute_command(build_create("in/a", Expiry::Retention));
    let stream_id = source.read_page("in/a").unwrap().info.stream_id;
    let [origin, fork] = ["in/a", "f"].map(|name| Incarnation { name: parse_name(name), stream_id });
    for step in [
        ForkStep::Pin { source_id: stream_id, fork: fork.clone(), fence: 0 },
        ForkStep::Remove(stream_id),
        ForkStep::Unpin(PinRelease { source: origin, fork, raises_fence: false }),
    ] {
        source.execute_operation("in/a", Operation::Fork(Box::new(step)));
    }
    assert_eq!(source.read_page("in/a"), Err(StreamError::NotFound));
    source.drain_outbox(0);
    assert_eq!(source.list_kinds(), ["Created", "Deleted"]);
}

#[test]
fn refuse_reads_of_restored_partition_until_it_is_replaced() {
    for is_feed_kept in [true, false] {
        let set = if is_feed_kept { FeedReplica::new(&ALL_KINDS).get_set() } else { FeedSet::default() };
        let mut restored = FeedReplica {
            replica: Replica::new(0),
            serial: FeedSerial(1),
            max_retention_seconds: u32::MAX,
            log: Vec::new(),
        };
        restored.execute_command(Command::ActivateVersion(ClusterVersion::FEEDS));
        let descriptor = StreamDescriptor {
            content_type: FEED_CONTENT_TYPE.into(),
            expiry: Expiry::Retention,
            lifecycle: Lifecycle::default(),
            is_deleted: false,
            attributes: None,
            writer_timeout_seconds: None,
        };
        let (name, range, descriptor) = (parse_name(PARTITION), Default::default(), descriptor.encode());
        let run = RunSummary { stream_id: StreamId(1), name, range, receipts: Vec::new(), descriptor };
        let run = RestoredRun { segment_id: SegmentId(3), run_index: 0, run };
        restored.execute_command(Command::RestoreRun(Box::new(run)));
        restored.execute_command(Command::FinishRestore { used_epoch_count: 1 });
        let request = build_read(PARTITION, ReadStart::Beginning, u32::MAX);
        assert_eq!(restored.replica.read_page(&request), ReadPlan::Unavailable);
        restored.execute_group_step(GroupStep::Install { set, epoch: Some(1) });
        if is_feed_kept {
            assert_eq!(restored.replica.read_page(&request), ReadPlan::Unavailable);
            restored.maintain_partition();
        }
        // Nothing replaces the partition of a feed that the restore has lost.
        assert_eq!(restored.read_page(PARTITION).unwrap().info.stream_id > StreamId(1), is_feed_kept);
    }
}
