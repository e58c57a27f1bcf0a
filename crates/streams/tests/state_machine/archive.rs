//! Random logs on a replica that archives and on one that never does. Every answer must be equal.
//!
//! The archiver and the lookups read outdated checkpoints, and their entries apply late, repeatedly or never.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tailwater_streams::archive::*;
use tailwater_streams::*;
use tailwater_types::*;

use crate::commands::*;
use crate::replica::{ApplyResult, GROUP, Replica, SavedRun, TERM};

const SEED_COUNT: u64 = 24;
const STEP_COUNT: usize = 4000;
const NAMES: [&str; 7] = ["a", "a/1", "a/2", "a/2/x", "b", "b/1", "c"];
const RETENTION_MS: u64 = 6000;

type Records = BTreeMap<StreamName, Bytes>;

/// Counts the events that a test must reach.
#[derive(Debug, Default)]
struct Coverage(BTreeMap<&'static str, usize>);

struct Simulation<'a> {
    random: StdRng,
    /// Gets an entry without effect in place of each of the archive's.
    reference: Replica,
    replica: Replica,
    log: Vec<LogRecord>,
    /// The tables of each run that an entry may refer to.
    bucket: BTreeMap<ArchiveRunId, Records>,
    /// Entries that were planned earlier, and may have been applied.
    planned_commands: Vec<ArchiveCommand>,
    earlier_lookups: BTreeMap<StreamName, ArchiveLookup>,
    coverage: &'a mut Coverage,
}

fn compare_rows_and_runs(left: &Replica, right: &Replica) {
    // A saved run has the attributes only if they were set in its last checkpoint.
    let describe_run = |(key, run): (&(StreamId, SegmentId), &SavedRun)| {
        let descriptor =
            StreamDescriptor { attributes: None, ..StreamDescriptor::decode(&run.descriptor).unwrap() };
        (*key, run.start_offset, run.data.clone(), run.receipts.clone(), descriptor)
    };
    assert!(left.saved.runs.iter().map(describe_run).eq(right.saved.runs.iter().map(describe_run)));
    let (left, right) = (&left.saved.rows.0, &right.saved.rows.0);
    left.keys().chain(right.keys()).for_each(|key| assert_eq!(left.get(key), right.get(key), "{key:?}"));
}

/// Returns the records of all streams in the checkpoint that can be archived.
pub fn select_all_streams(replica: &Replica) -> Vec<(StreamName, Bytes)> {
    let policy = SelectionPolicy {
        max_last_use_time: UnixMillis::MAX,
        min_due_times: DueTimes::ZERO,
        max_record_bytes: 2000,
        is_preview: false,
    };
    let header = replica.saved.header.as_ref().unwrap();
    select_idle_streams(&replica.saved.rows, header, &policy, None, usize::MAX).unwrap().0
}

fn build_fork() -> Incarnation {
    Incarnation { name: parse_name("fork"), stream_id: StreamId(1 << 40) }
}

fn build_unpin(name: &StreamName, stream_id: StreamId) -> Operation {
    let source = Incarnation { name: name.clone(), stream_id };
    Operation::Fork(Box::new(ForkStep::Unpin(PinRelease { source, fork: build_fork(), raises_fence: false })))
}

impl Simulation<'_> {
    fn count_event(&mut self, event: &'static str) {
        *self.coverage.0.entry(event).or_default() += 1;
    }

    fn get_header(&self) -> &GroupHeader {
        self.replica.machines.get_header(GROUP)
    }

    fn get_saved_header(&self) -> GroupHeader {
        self.replica.saved.header.clone().unwrap_or_default()
    }

    /// Returns the newest records in the newest `run_count` runs of the checkpoint.
    fn merge_saved_runs(&self, run_count: usize) -> Records {
        let runs = self.get_saved_header().archive.unwrap_or_default().runs;
        runs[runs.len().saturating_sub(run_count)..]
            .iter()
            .flat_map(|run| self.bucket[&run.run_id].clone())
            .collect()
    }

    fn is_marked(&self, name: &StreamName, record: &[u8]) -> bool {
        let stream_id = ArchivedStream::decode(name.clone(), record).unwrap().get_stream_id();
        has_deletion_marker(&self.replica.saved.rows, stream_id).unwrap()
    }

    fn look_up_in_checkpoint(&self, name: &StreamName) -> ArchiveLookup {
        let record =
            self.merge_saved_runs(usize::MAX).remove(name).filter(|record| !self.is_marked(name, record));
        ArchiveLookup { version: self.get_saved_header().get_archive_version(), record }
    }

    /// Returns any earlier result at first, and one of a new checkpoint at the third attempt.
    fn look_up_name(&mut self, name: &StreamName, attempt: u32) -> ArchiveLookup {
        assert!(attempt < 4, "a lookup in a current checkpoint was refused");
        if let Some(lookup) = self.earlier_lookups.get(name).filter(|_| attempt == 0) {
            return lookup.clone();
        } else if attempt >= 2 {
            self.replica.write_checkpoint();
        }
        if attempt > 0 {
            self.count_event("outdated lookup");
        }
        let lookup = self.look_up_in_checkpoint(name);
        if self.random.random_bool(0.3) {
            self.earlier_lookups.insert(name.clone(), lookup.clone());
        }
        lookup
    }

    fn append_record(&mut self, command: Command) -> LogRecord {
        let record = LogRecord { time: self.replica.time, command };
        assert_eq!(LogRecord::decode(&record.encode()).as_ref(), Ok(&record));
        self.log.push(record.clone());
        record
    }

    fn execute_archive_command(&mut self, command: ArchiveCommand) -> bool {
        let record = self.append_record(Command::Archive(Box::new(command)));
        self.reference.execute_command(Command::SaveServiceTime);
        self.replica.apply_foreign_record(&record).result
    }

    fn execute_maintenance(&mut self, command: Command) {
        let record = self.append_record(command);
        assert_eq!(self.replica.apply_foreign_record(&record), self.reference.apply_foreign_record(&record));
    }

    fn execute_write(&mut self, command: StreamCommand) {
        let (time, mut lookup, mut attempt) = (self.replica.time, None, 0);
        let actual = loop {
            self.append_record(match lookup.clone() {
                Some(lookup) => Command::StreamAfterLookup(Box::new((command.clone(), lookup))),
                None => Command::Stream(command.clone()),
            });
            let position = self.replica.allocate_position();
            let applied = self.replica.retry_until_loaded(|machines| {
                machines.apply_write_after_lookup(GROUP, position, time, &command, lookup.as_ref())
            });
            match applied.result.clone() {
                WriteResult::Outcome(outcome) => break applied.map_result(|_| outcome),
                WriteResult::NeedsReceipt(query) => break applied.map_result(|_| self.find_receipt(&query)),
                WriteResult::NeedsArchive => self.reference.execute_command(Command::SaveServiceTime),
            };
            (lookup, attempt) = (Some(self.look_up_name(&command.name, attempt)), attempt + 1);
        };
        let expected =
            self.reference.apply_record(&LogRecord { time, command: Command::Stream(command.clone()) });
        assert_eq!(actual.map_result(ApplyResult::Outcome), expected, "{command:?}");
    }

    /// Runs `locate` on the checkpoint's rows of `name`, local or archived.
    fn locate_in_checkpoint<T>(&mut self, name: &StreamName, locate: impl Fn(&dyn RowSource) -> T) -> T {
        let (lookup, rows) = (self.look_up_in_checkpoint(name), &self.replica.saved.rows);
        let Some(archived) =
            ArchivedStream::resolve_in_checkpoint(rows, &self.get_saved_header(), name, &lookup).unwrap()
        else {
            return locate(rows);
        };
        self.count_event("stored request on a record");
        locate(&archived)
    }

    fn find_receipt(&mut self, query: &ReceiptQuery) -> Outcome {
        if self.get_saved_header().get_archive_version().run_id < query.min_archive_run_id {
            self.replica.write_checkpoint();
        }
        let location = self.locate_in_checkpoint(&query.name, |rows| locate_receipt(rows, query).unwrap());
        self.replica.read_receipt(query, location)
    }

    fn read_page(&mut self, request: &ReadRequest) -> ReadPlan {
        let (time, mut lookup, mut attempt) = (self.replica.time, None, 0);
        loop {
            let plan = self.replica.retry_until_loaded(|machines| {
                machines.plan_read_after_lookup(GROUP, request, lookup.as_ref(), time)
            });
            match plan {
                ReadPlan::NeedsArchive => {
                    (lookup, attempt) = (Some(self.look_up_name(&request.name, attempt)), attempt + 1)
                }
                ReadPlan::Propose(Command::Archive(command)) => {
                    self.count_event("revival by a read");
                    assert!(self.execute_archive_command(*command));
                }
                ReadPlan::Stored(read) => {
                    let locate = |rows: &dyn RowSource| {
                        locate_range(rows, &read.name, read.info.stream_id, read.range.clone()).unwrap()
                    };
                    let parts =
                        self.locate_in_checkpoint(&read.name, locate).expect("the checkpoint has the range");
                    return self.replica.read_parts(read, parts);
                }
                plan => return plan,
            }
        }
    }

    fn run_query(&mut self, query: &Query) -> Answer {
        let (time, mut lookup, mut attempt) = (self.replica.time, None, 0);
        let mut stored = loop {
            let plan = self.replica.retry_until_loaded(|machines| {
                let visits = &mut RowVisits { count: 0, limit: usize::MAX };
                machines.plan_query_after_lookup(GROUP, query, lookup.as_ref(), time, visits)
            });
            match plan {
                QueryPlan::Ready(answer) => return answer,
                QueryPlan::Stored(stored) => break stored,
                QueryPlan::NeedsArchive(name) => {
                    (lookup, attempt) = (Some(self.look_up_name(&name, attempt)), attempt + 1)
                }
                QueryPlan::NeedsVisits => panic!("the visits have no limit"),
                QueryPlan::Propose(Command::Archive(command)) => {
                    assert!(self.execute_archive_command(*command))
                }
                QueryPlan::Propose(command) => {
                    let expected = self.reference.plan_query(query);
                    assert!(matches!(&expected, QueryPlan::Propose(expected) if *expected == command));
                    self.execute_maintenance(command);
                }
            }
        };
        if stored.needs_archive(self.replica.saved.header.as_ref()) {
            if stored.get_archive_listing(&self.get_saved_header()).is_none() {
                self.replica.write_checkpoint();
            }
            let ArchiveListing { prefix, start, .. } =
                stored.get_archive_listing(&self.get_saved_header()).unwrap();
            for (name, record) in self.merge_saved_runs(usize::MAX) {
                let is_visited =
                    name.as_str().as_bytes().starts_with(&prefix) && start <= name.as_str().as_bytes();
                if is_visited
                    && (!stored.add_archived_stream(&self.replica.saved.rows, name, &record).unwrap()
                        || (self.random.random_bool(0.2) && stored.truncate_archive_listing()))
                {
                    break;
                }
            }
        }
        stored.execute(&self.replica.saved.rows, |_| false).unwrap()
    }

    fn run_reference_query(&mut self, query: &Query) -> Answer {
        let time = self.reference.time;
        match self.reference.retry_until_loaded(|machines| machines.plan_query(GROUP, query, time)) {
            QueryPlan::Ready(answer) => answer,
            QueryPlan::Stored(stored) => stored.execute(&self.reference.saved.rows, |_| false).unwrap(),
            plan => panic!("the reference has an archived or expired stream: {plan:?}"),
        }
    }

    /// Follows the pages of a listing, whose boundaries depend on the records of deleted streams.
    fn list_streams(&mut self, prefix: &str, run: fn(&mut Self, &Query) -> Answer) -> Vec<ListedStream> {
        let (mut all_streams, mut after) = (Vec::new(), None);
        loop {
            let limit = self.random.random_range(1..5);
            let query = Query::ListStreams {
                prefix: prefix.into(),
                after,
                includes_deleted: prefix == "a",
                limit,
                order: ListingOrder::Name,
            };
            let Answer::Streams { streams, last_visited } = run(self, &query) else {
                panic!("not a listing")
            };
            all_streams.extend(streams);
            let Some(name) = last_visited else { return all_streams };
            after = Some(name);
        }
    }

    fn compare_answers(&mut self, name: &StreamName) {
        match self.random.random_range(0..4) {
            0 => {
                let prefix = *["", "a", "a/", "b/", "d"].choose(&mut self.random).unwrap();
                assert_eq!(
                    self.list_streams(prefix, Self::run_query),
                    self.list_streams(prefix, Self::run_reference_query)
                );
            }
            1 => {
                let inspection = Query::Inspect { name: name.clone(), producer_limit: 100 };
                let (limit, order) = (self.random.random_range(1..4), ListingOrder::NewestFirst);
                let listing = Query::ListStreams {
                    prefix: "".into(),
                    after: None,
                    includes_deleted: false,
                    limit,
                    order,
                };
                for query in [
                    inspection,
                    listing,
                    Query::ReadMetadata(name.clone()),
                    Query::DescribeName(name.clone()),
                    Query::DescribeSource(name.clone()),
                ] {
                    assert_eq!(self.run_query(&query), self.run_reference_query(&query));
                }
            }
            _ => {
                let renews_ttl = self.random.random_bool(0.4);
                let request =
                    ReadRequest { renews_ttl, ..build_read(name.as_str(), ReadStart::Beginning, u32::MAX) };
                let plan = self.read_page(&request);
                assert_eq!(plan, self.reference.read_page(&request));
                if let ReadPlan::Propose(command) = plan {
                    self.execute_maintenance(command);
                }
            }
        }
    }

    fn generate_append(&mut self, report: Option<&StreamReport>) -> Operation {
        let id = format!("p{}", self.random.random_range(0..7));
        let state = report.and_then(|report| report.producers.iter().find(|producer| *producer.id == *id));
        let (epoch, next) =
            state.map_or((self.random.random_range(0..6), 0), |tuple| (tuple.epoch, tuple.sequence + 1));
        let (epoch, sequence) = match self.random.random_range(0..40) {
            0 => (epoch + 1, 0),
            1..3 => return Operation::FenceProducer(ProducerFence { id: id.into(), epoch }),
            3..6 => (epoch.saturating_sub(1), 0),
            // Only the session deduplicates this one.
            16..20 => return Operation::Append(build_append(b"plain", None)),
            6..16 => (epoch, self.random.random_range(0..=next)),
            _ => (epoch, next),
        };
        Operation::Append(build_append(&self.log.len().to_le_bytes()[..2], Some((&id, epoch, sequence))))
    }

    fn generate_operation(&mut self, name: &StreamName, removal_rate: f64) -> Operation {
        let inspection = Query::Inspect { name: name.clone(), producer_limit: 100 };
        let Answer::Report(report) = self.run_reference_query(&inspection) else { panic!("not a report") };
        let (stream_id, tail_offset) = report
            .as_ref()
            .map_or((StreamId(1), 0), |report| (report.info.stream_id, report.info.tail_offset.0));
        let expiries =
            [Expiry::Retention, Expiry::IdleSeconds(3), Expiry::At(self.replica.time.wall.earliest + 5000)];
        match self.random.random_range(0..100) {
            _ if self.random.random_bool(removal_rate) => Operation::Delete,
            0..15 => Operation::Create(Create {
                writer_timeout_seconds: self.random.random_bool(0.1).then_some(1),
                content_type: "text/plain".into(),
                expiry: *expiries.choose(&mut self.random).unwrap(),
                data: Bytes::new(),
                close: None,
            }),
            15 => Operation::Trim(OffsetToken { stream_id, offset: StreamOffset(tail_offset / 4) }),
            16..20 => Operation::CheckTimer,
            20 => Operation::Barrier(BarrierIndex(self.random.random_range(1..3))),
            21..24 => Operation::Fork(Box::new(ForkStep::Pin {
                source_id: stream_id,
                fork: build_fork(),
                fence: 0,
            })),
            24..30 => build_unpin(name, stream_id),
            30..34 => Operation::UpdateMetadata(MetadataUpdate {
                expected_version: match self.run_reference_query(&Query::ReadMetadata(name.clone())) {
                    Answer::Metadata(Ok(stream)) => stream.metadata_version,
                    _ => MetadataVersion(0),
                },
                attributes: [None, Some(""), Some("{}"), Some("{\"a\":1}")]
                    .choose(&mut self.random)
                    .unwrap()
                    .map(Into::into),
                expiry: *expiries.choose(&mut self.random).unwrap(),
            }),
            _ => self.generate_append(report.as_ref()),
        }
    }

    fn send_write(&mut self, name: StreamName, removal_rate: f64) {
        let sequence = self.log.len() as u64;
        let earlier_record = self.log.get(self.log.len().saturating_sub(self.random.random_range(1..40)));
        let retry =
            earlier_record.and_then(LogRecord::get_stream_command).filter(|_| self.random.random_bool(0.15));
        let command = retry.cloned().unwrap_or_else(|| StreamCommand {
            operation: self.generate_operation(&name, removal_rate),
            name,
            session: Some(SessionTag {
                session_id: 1,
                sequence,
                low_water: sequence.saturating_sub(60),
                known_index: LogIndex::ZERO,
            }),
            condition: Some(IncarnationCondition::NotRemovedAfter(LogIndex(sequence.saturating_sub(5)))),
        });
        self.execute_write(command);
    }

    fn upload_segment(&mut self) {
        let (epoch, first_segment) = (self.get_header().epoch, self.get_header().first_uncommitted_segment);
        self.execute_maintenance(Command::Seal { segment_id: first_segment });
        self.execute_maintenance(Command::CommitObject(ObjectDescriptor {
            key: ObjectKey { epoch, term: TERM, attempt: self.log.len() as u64 },
            first_segment,
            last_segment: first_segment,
            byte_count: 1,
            footer_byte_count: 1,
            footer_checksum: 1,
        }));
    }

    /// The archiver's entries of the earlier epoch cannot apply any more.
    fn start_epoch(&mut self) {
        self.execute_maintenance(Command::StartEpoch { epoch: 1 });
        self.planned_commands.clear();
        self.replica.write_checkpoint();
    }

    /// Returns whether the name resolves to a record, and revives it if so.
    fn revive_stream(&mut self, name: &StreamName) -> bool {
        self.replica.write_checkpoint();
        self.execute_archive_command(ArchiveCommand::Revive(name.clone(), self.look_up_in_checkpoint(name)))
    }

    /// Plans the content of the checkpoint's open run: idle streams, or a merge.
    fn plan_run(&mut self, archive: &ArchiveState) -> ArchiveCommand {
        let replaced_count =
            if self.random.random_bool(0.3) { self.random.random_range(0..=archive.runs.len()) } else { 0 };
        let mut records = self.merge_saved_runs(replaced_count);
        let rows = &self.replica.saved.rows;
        records.retain(|name, record| {
            ArchivedStream::decode(name.clone(), record).unwrap().is_current(rows).unwrap()
        });
        if replaced_count == 0 {
            records.extend(select_all_streams(&self.replica));
        }
        let run =
            ArchiveRun { run_id: archive.last_run_id, record_count: records.len() as u64, byte_count: 1 };
        self.bucket.insert(run.run_id, records);
        ArchiveCommand::CommitRun { run, replaced_count: replaced_count as u32 }
    }

    fn plan_archive_command(&mut self) -> ArchiveCommand {
        let header = self.get_saved_header();
        let (archive, rows) = (header.archive.clone().unwrap_or_default(), &self.replica.saved.rows);
        if archive.last_run_id > 0 && !self.bucket.contains_key(&archive.last_run_id) {
            return self.plan_run(&archive);
        }
        let decode = |(name, record): (StreamName, Bytes)| ArchivedStream::decode(name, &record).unwrap();
        match self.random.random_range(0..10) {
            0..3 => ArchiveCommand::BeginRun(archive.last_run_id + 1),
            3 => {
                let (stream_ids, _) =
                    list_merged_markers(rows, archive.merged_marker_count, StreamId(0), 1000).unwrap();
                ArchiveCommand::PurgeMarkers(stream_ids)
            }
            4 => {
                let mut due_times = DueTimes::default();
                let streams = self.merge_saved_runs(usize::MAX).into_iter().map(decode);
                streams
                    .filter(|stream| stream.is_current(rows).unwrap())
                    .for_each(|stream| due_times.lower_to(stream.get_due_times()));
                ArchiveCommand::SetDueTimes { eviction_count: archive.eviction_count, due_times }
            }
            _ => {
                let records = self.bucket.get(&archive.committed_run_id).cloned().unwrap_or_default();
                let evictions = records.into_iter().map(decode).map(ArchivedStream::into_eviction);
                ArchiveCommand::Evict(archive.committed_run_id, evictions.collect())
            }
        }
    }

    fn run_archiver(&mut self) {
        let command = self.plan_archive_command();
        self.planned_commands.push(command.clone());
        self.planned_commands.drain(..self.planned_commands.len().saturating_sub(12));
        let is_late = self.random.random_bool(0.4);
        let command =
            if is_late { self.planned_commands.choose(&mut self.random).unwrap().clone() } else { command };
        if matches!(&command, ArchiveCommand::PurgeMarkers(stream_ids) if !stream_ids.is_empty()) {
            self.count_event("purge of markers");
        }
        self.execute_archive_command(command);
    }

    /// Checks that the header counts and bounds the streams that the checkpoint has only in its runs.
    fn check_saved_archive(&mut self) {
        let (archive, rows) = (self.get_saved_header().archive.unwrap_or_default(), &self.replica.saved.rows);
        let streams = self
            .merge_saved_runs(usize::MAX)
            .into_iter()
            .map(|(name, record)| ArchivedStream::decode(name, &record));
        let streams: Vec<_> =
            streams.map(Result::unwrap).filter(|stream| stream.is_current(rows).unwrap()).collect();
        assert_eq!(archive.archived_count, streams.len() as u64);
        assert!(streams.iter().all(|stream| !stream.get_due_times().is_any_before(archive.due_times)));
        let row_keys = streams.iter().flat_map(|stream| stream.scan(b"a"..b"z", usize::MAX).unwrap());
        let row_keys: Vec<_> = row_keys.map(|(key, _)| key).collect();
        assert!(row_keys.iter().all(|key| !rows.0.contains_key(key)), "an archived stream has a local row");
        for key in row_keys {
            self.count_event(
                ["record with e", "record with n", "record with p", "record with q", "record"]
                    [b"enpqs".binary_search(&key[0]).unwrap()],
            );
        }
    }

    fn run_step(&mut self, removal_rate: f64, checkpoint_rate: f64) {
        let elapsed_ms = self.random.random_range(0..20);
        self.replica.time.wall.earliest += elapsed_ms;
        self.replica.time.service = Some(self.replica.time.wall.earliest);
        self.reference.time = self.replica.time;
        let name = parse_name(
            NAMES[self.random.random_range(0..NAMES.len()).min(self.random.random_range(0..NAMES.len()))],
        );
        match self.random.random_range(0..1000) {
            0..100 => self.upload_segment(),
            100..350 => self.run_archiver(),
            350..355 => {
                self.revive_stream(&name);
                self.execute_maintenance(Command::Expire { name, retention_ms: Some(RETENTION_MS) });
            }
            355..360 => {
                self.replica.reopen_group();
                self.replica.replay_records(&self.log[self.replica.applied_index.0 as usize..]);
            }
            360..600 => self.compare_answers(&name),
            _ => self.send_write(name, removal_rate),
        }
        if self.random.random_bool(checkpoint_rate) {
            self.replica.advance_checkpoint();
            self.check_saved_archive();
        }
        if self.random.random_bool(0.2) {
            self.replica.machines.prefetch_rows(GROUP, &self.log.choose(&mut self.random).unwrap().command);
            self.replica.start_loads();
        }
    }

    /// Checks that a follower saves the same state, and that reviving all streams gives the reference's rows.
    fn check_final_state(&mut self) {
        for name in NAMES.map(parse_name) {
            self.revive_stream(&name);
            // A soft-deleted stream would keep the index time of its last revival.
            if let Answer::Source(Some(source)) =
                self.run_reference_query(&Query::DescribeSource(name.clone()))
            {
                let operation = build_unpin(&name, source.info.stream_id);
                self.execute_write(StreamCommand {
                    name: name.clone(),
                    session: None,
                    condition: None,
                    operation,
                });
            }
            // This brings the expiry index up to date, as a revival does.
            self.execute_maintenance(Command::Expire { name, retention_ms: None });
        }
        let mut follower = Replica::new(3000);
        self.log.chunks(50).for_each(|records| _ = follower.replay_records(records));
        [&mut follower, &mut self.replica, &mut self.reference]
            .into_iter()
            .for_each(Replica::write_checkpoint);
        assert_eq!(follower.saved.header, self.replica.saved.header);
        compare_rows_and_runs(&follower, &self.replica);
        let header = self.get_saved_header();
        assert_eq!(codec::decode::<GroupHeader>(&codec::encode(&header)).as_ref(), Ok(&header));
        // The sum includes the writes of evictions and revivals, which the reference's log lacks.
        let content_sum = self.reference.saved.header.as_ref().unwrap().content_sum;
        assert_eq!(Some(GroupHeader { archive: None, content_sum, ..header }), self.reference.saved.header);
        self.replica.saved.rows.0.retain(|key, _| !b"ABCK".contains(&key[0]));
        compare_rows_and_runs(&self.replica, &self.reference);
    }
}

fn run_seed(seed: u64, coverage: &mut Coverage) {
    let mut simulation = Simulation {
        random: StdRng::seed_from_u64(seed),
        reference: Replica::new(1 << 30),
        replica: Replica::new([0, 3000, 1 << 30][seed as usize % 3]),
        log: Vec::new(),
        bucket: BTreeMap::new(),
        planned_commands: Vec::new(),
        earlier_lookups: BTreeMap::new(),
        coverage,
    };
    simulation.execute_maintenance(Command::ActivateVersion(ClusterVersion::ROW_ARCHIVE));
    for step_index in 0..STEP_COUNT {
        if seed % 4 == 3 && step_index == STEP_COUNT / 2 {
            simulation.start_epoch();
        }
        simulation.run_step([0.001, 0.04][seed as usize % 2], [0.9, 0.3][seed as usize / 2 % 2]);
    }
    simulation.check_final_state();
}

#[test]
fn answer_like_replica_without_archive() {
    let mut coverage = Coverage::default();
    for seed in 0..SEED_COUNT {
        println!("seed {seed}");
        run_seed(seed, &mut coverage);
    }
    println!("{coverage:?}");
    let frequent_events: BTreeSet<_> = coverage.0.iter().filter(|&(_, &count)| count >= 20).collect();
    assert_eq!(frequent_events.len(), 9, "{coverage:?}");
}

fn execute_archive_command(replica: &mut Replica, command: ArchiveCommand) -> bool {
    replica.execute_command(Command::Archive(Box::new(command)))
        == ApplyResult::Maintenance { is_accepted: true }
}

#[test]
fn reject_runs_before_activation() {
    let mut replica = Replica::new(0);
    replica.execute_command(Command::ActivateVersion(ClusterVersion::FEEDS));
    assert!(!execute_archive_command(&mut replica, ArchiveCommand::BeginRun(1)));
    assert_eq!(replica.machines.get_header(GROUP).archive, None);
}

#[test]
fn keep_tables_referenced_until_their_dead_run_is_released() {
    let mut replica = Replica::new(0);
    replica.execute_command(Command::ActivateVersion(ClusterVersion::ROW_ARCHIVE));
    let build_table =
        |attempt| TableDescriptor { key: ObjectKey { epoch: 0, term: TERM, attempt }, byte_count: 9 };
    let add_page = |run_id| {
        let row = IndexPageRow { table: build_table(run_id), page: "page".into() };
        ArchiveCommand::AddPages(run_id, vec![("m".into(), row)])
    };
    let commit_run = |run_id, replaced_count| ArchiveCommand::CommitRun {
        run: ArchiveRun { run_id, record_count: 1, byte_count: 9 },
        replaced_count,
    };
    let release_run = |run_id| ArchiveCommand::ReleaseTables {
        run_id,
        keys: vec![build_table(run_id).key],
        is_complete: true,
    };
    for run_id in 1..=3 {
        for command in [
            ArchiveCommand::BeginRun(run_id),
            ArchiveCommand::AddTable(run_id, build_table(run_id)),
            add_page(run_id),
        ] {
            assert!(execute_archive_command(&mut replica, command));
        }
        assert!(!execute_archive_command(&mut replica, release_run(run_id)));
        // Run 2 is abandoned, and run 3 replaces run 1.
        assert!(
            run_id == 2 || execute_archive_command(&mut replica, commit_run(run_id, (run_id == 3).into()))
        );
    }
    replica.execute_command(Command::RaiseFence { key: build_table(5).key });
    assert!(execute_archive_command(&mut replica, ArchiveCommand::BeginRun(4)));
    for command in [
        commit_run(2, 0),
        commit_run(4, 2),
        add_page(3),
        release_run(3),
        ArchiveCommand::AddTable(4, build_table(5)),
    ] {
        assert!(!execute_archive_command(&mut replica, command.clone()), "{command:?}");
    }
    replica.write_checkpoint();
    assert_eq!(list_referenced_keys(&replica.saved.rows).unwrap().len(), 3);
    for run_id in 1..=3 {
        let command =
            ArchiveCommand::PurgePages(run_id, list_page_keys(&replica.saved.rows, run_id, b"", 9).unwrap());
        assert_eq!(execute_archive_command(&mut replica, command), run_id < 3);
    }
    for DeadRun { run_id, .. } in list_dead_runs(&replica.saved.rows).unwrap() {
        assert!(execute_archive_command(&mut replica, release_run(run_id)));
    }
    replica.write_checkpoint();
    let rows = &replica.saved.rows;
    assert_eq!((rows.0.len(), list_tables(rows, 3).unwrap()), (3, vec![build_table(3)]));
    assert_eq!(list_referenced_keys(rows).unwrap(), [build_table(3).key]);
    assert_eq!([b"m", b"n"].map(|start| find_index_page(rows, 3, start).unwrap().is_some()), [true, false]);
}

pub fn build_restored_run(name: &str, stream_id: u64, segment: u64, run_index: u64) -> Box<RestoredRun> {
    let descriptor = StreamDescriptor {
        content_type: "text/plain".into(),
        expiry: Expiry::Retention,
        lifecycle: Lifecycle { last_append_time: UnixMillis(1000), ..Lifecycle::default() },
        is_deleted: false,
        attributes: None,
        writer_timeout_seconds: None,
    };
    let (name, stream_id, range) =
        (parse_name(name), StreamId(stream_id), StreamOffset(segment)..StreamOffset(segment + 1));
    let run = RunSummary { stream_id, name, range, receipts: Vec::new(), descriptor: descriptor.encode() };
    Box::new(RestoredRun { segment_id: SegmentId(segment), run_index, run })
}

/// Restores one byte of the streams `a` and `b`, and archives them. Returns a lookup of each.
fn restore_and_archive_streams(replica: &mut Replica) -> Vec<ArchiveLookup> {
    replica.execute_command(Command::ActivateVersion(ClusterVersion::ROW_ARCHIVE));
    replica.execute_command(Command::RestoreRun(build_restored_run("a", 1, 0, 0)));
    replica.execute_command(Command::RestoreRun(build_restored_run("b", 2, 0, 1)));
    let table = TableDescriptor { key: ObjectKey { epoch: 0, term: TERM, attempt: 1 }, byte_count: 9 };
    replica.execute_command(Command::RestoreObject { object: table.describe_object(), run_count: 2 });
    assert!(execute_archive_command(replica, ArchiveCommand::BeginRun(1)));
    replica.write_checkpoint();
    let (records, run) =
        (select_all_streams(replica), ArchiveRun { run_id: 1, record_count: 2, byte_count: 9 });
    let build_eviction =
        |(name, record): (_, Bytes)| ArchivedStream::decode(name, &record).unwrap().into_eviction();
    let evictions = records.iter().cloned().map(build_eviction).collect();
    assert!(execute_archive_command(replica, ArchiveCommand::CommitRun { run, replaced_count: 0 }));
    assert!(execute_archive_command(replica, ArchiveCommand::Evict(1, evictions)));
    let header = replica.machines.get_header(GROUP);
    assert_eq!((header.stream_count, header.count_local_streams()), (2, 0));
    let version = header.get_archive_version();
    records.into_iter().map(|(_, record)| ArchiveLookup { version, record: Some(record) }).collect()
}

#[test]
fn continue_archived_stream_in_restore_only_after_valid_lookup() {
    let mut replica = Replica::new(0);
    let (lookup, run) =
        (restore_and_archive_streams(&mut replica).remove(0), build_restored_run("a", 1, 1, 0));
    let result = replica.execute_command(Command::RestoreRun(run.clone()));
    assert_eq!(result, ApplyResult::Maintenance { is_accepted: false });
    let outdated_lookup = ArchiveLookup { version: ArchiveVersion::default(), record: None };
    assert!(!execute_archive_command(&mut replica, ArchiveCommand::RestoreRun(run.clone(), outdated_lookup)));
    assert!(execute_archive_command(&mut replica, ArchiveCommand::RestoreRun(run, lookup)));
    replica.write_checkpoint();
    let range = StreamOffset(0)..StreamOffset(2);
    let parts = locate_range(&replica.saved.rows, &parse_name("a"), StreamId(1), range).unwrap().unwrap();
    assert_eq!(parts.iter().map(|(segment_id, _)| segment_id.0).collect::<Vec<_>>(), [0, 1]);
    assert_eq!(replica.machines.get_header(GROUP).stream_count, 2);
}

#[test]
fn revive_no_stream_after_its_loss() {
    let mut replica = Replica::new(0);
    let lookups = restore_and_archive_streams(&mut replica);
    let commit = ArchiveCommand::CommitRunAfterLoss(ArchiveRun { run_id: 2, record_count: 1, byte_count: 9 });
    assert!(!execute_archive_command(&mut replica, commit.clone()));
    assert!(execute_archive_command(&mut replica, ArchiveCommand::BeginRun(2)));
    assert!(execute_archive_command(&mut replica, commit));
    let header = replica.machines.get_header(GROUP).clone();
    assert_eq!(
        (header.stream_count, header.count_local_streams(), header.get_archive_runs().len()),
        (1, 0, 1)
    );
    assert!(!execute_archive_command(
        &mut replica,
        ArchiveCommand::Revive(parse_name("a"), lookups[0].clone())
    ));
    let lookup = ArchiveLookup { version: header.get_archive_version(), ..lookups[1].clone() };
    assert!(execute_archive_command(&mut replica, ArchiveCommand::Revive(parse_name("b"), lookup)));
}

#[test]
fn request_lookup_before_proposal_for_name_that_is_not_cached() {
    let mut replica = Replica::new(0).with_immediate_loads();
    let lookup = restore_and_archive_streams(&mut replica).remove(1);
    assert!(execute_archive_command(&mut replica, ArchiveCommand::Revive(parse_name("b"), lookup)));
    replica.write_checkpoint();
    for (name, is_lookup_expected) in [("new", true), ("a", true), ("b", false)] {
        let Command::Stream(command) = build_create(name, Expiry::Retention) else { unreachable!() };
        replica.reopen_group();
        // The reader answers the two attempts after every third one.
        replica.immediate_reader.as_ref().unwrap().attempt_count.store(1, Ordering::Relaxed);
        assert_eq!(replica.machines.needs_lookup(GROUP, &command), is_lookup_expected, "{name}");
    }
}

/// Lists the newest stream with the prefix `c`, as if the runs had `record` under `name_count` names for each entry.
fn list_newest_stream(replica: &mut Replica, records: &[(&ArchiveLookup, usize)]) -> Answer {
    let order = ListingOrder::NewestFirst;
    let query =
        Query::ListStreams { prefix: "c".into(), after: None, includes_deleted: false, limit: 1, order };
    let QueryPlan::Stored(mut stored) = replica.plan_query(&query) else { panic!("a listing reads rows") };
    let lookups = records.iter().flat_map(|&(lookup, name_count)| std::iter::repeat_n(lookup, name_count));
    for (index, lookup) in lookups.enumerate() {
        let (name, record) = (parse_name(&format!("c{index:06}")), lookup.record.as_ref().unwrap());
        if !stored.add_archived_stream(&replica.saved.rows, name, record).unwrap() {
            break;
        }
    }
    stored.execute(&replica.saved.rows, |_| false).unwrap()
}

#[test]
fn count_only_existing_streams_against_limit_of_sorted_listing() {
    let mut replica = Replica::new(0);
    let [deleted, existing] = &restore_and_archive_streams(&mut replica)[..] else { unreachable!() };
    assert!(execute_archive_command(&mut replica, ArchiveCommand::Revive(parse_name("a"), deleted.clone())));
    replica.execute_command(build_command("a", None, Operation::Delete));
    replica.write_checkpoint();
    let answer = list_newest_stream(&mut replica, &[(deleted, 10), (existing, MAX_SORTED_STREAM_COUNT)]);
    assert!(matches!(answer, Answer::Streams { .. }), "{answer:?}");

    let Command::Stream(command) = build_create("c-local", Expiry::Retention) else { unreachable!() };
    let lookup = ArchiveLookup { record: None, ..existing.clone() };
    replica.execute_command(Command::StreamAfterLookup(Box::new((command, lookup))));
    replica.write_checkpoint();
    let answer = list_newest_stream(&mut replica, &[(existing, MAX_SORTED_STREAM_COUNT)]);
    assert_eq!(answer, Answer::TooManyStreams);
}
