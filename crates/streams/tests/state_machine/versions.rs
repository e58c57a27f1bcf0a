//! The activation of cluster versions, and the golden encodings and effects of a fixed log.
//!
//! A line of `tests/golden/` never changes once it is released, because nodes of two releases must agree on it.
//! A new cluster version appends its activation and its entries to [`list_commands`].

use tailwater_streams::archive::*;
use tailwater_streams::*;
use tailwater_types::*;

use crate::archive::{build_restored_run, select_all_streams};
use crate::commands::*;
use crate::replica::{GROUP, Replica, TERM};

fn build_conditional_append() -> Command {
    Command::Stream(StreamCommand {
        name: parse_name("a"),
        session: None,
        condition: Some(IncarnationCondition::Equals(StreamId(1))),
        operation: Operation::Append(build_append(b"conditional", None)),
    })
}

/// Returns a log that passes through every cluster version.
fn list_commands() -> Vec<Command> {
    let write = |operation| build_command("a", None, operation);
    let append_in_epoch =
        |epoch| write(Operation::Append(build_append(b"data", Some(("producer", epoch, 0)))));
    let build_object = |attempt| ObjectDescriptor {
        key: ObjectKey { epoch: 0, term: TERM, attempt },
        first_segment: SegmentId(0),
        last_segment: SegmentId(0),
        byte_count: 300,
        footer_byte_count: 40,
        footer_checksum: 5,
    };
    let (inputs, output, erasure) =
        (vec![build_object(7)], Some(build_object(8)), ErasureProgress::default());
    let session = SessionTag { session_id: 11, sequence: 2, low_water: 1, known_index: LogIndex(3) };
    let precondition = Precondition { required: Some(VersionSet::Any), excluded: None };
    let fork = Incarnation { name: parse_name("fork"), stream_id: StreamId(9) };
    let (prefix, event_kinds, destination) = ("c".into(), vec![EventKind::Deleted], parse_name("out"));
    let config = FeedConfig { prefix, event_kinds, destination, partition_count: 1, retention_seconds: 60 };
    let feed = Feed { id: "feed".into(), serial: FeedSerial(0), config, outbox_capacity: 8192 };
    let (serial, position) = (FeedSerial(10_000_000_000_001), EventPosition { epoch: 1, index: 1 });
    let run_step = |name, step| build_command(name, None, Operation::Feed(Box::new(step)));
    let run_group_step = |step| run_step(FEED_REGISTRY_NAME, FeedStep::Group(GROUP, step));
    let run_partition_step = |step| run_step("out/0", FeedStep::Partition(serial, step));
    vec![
        build_create("a", Expiry::IdleSeconds(60)),
        append_in_epoch(1),
        append_in_epoch(2),
        build_command("a", Some(session), Operation::Append(build_append(b"session", None))),
        Command::Seal { segment_id: SegmentId(0) },
        Command::CommitObject(build_object(7)),
        Command::ReplaceObjects(Box::new(Replacement { manifest_version: 0, inputs, output, erasure })),
        Command::CompleteDeletions { first_index: 0, keys: vec![build_object(7).key] },
        Command::RaiseFence { key: build_object(9).key },
        write(Operation::Trim(OffsetToken { stream_id: StreamId(1), offset: StreamOffset(2) })),
        Command::Renew { name: parse_name("a") },
        Command::Expire { name: parse_name("a"), retention_ms: Some(1 << 40) },
        Command::SetClusterMap("map".into()),
        build_conditional_append(),
        append_in_epoch(3),
        write(Operation::FenceProducer(ProducerFence { id: "producer".into(), epoch: 5 })),
        write(Operation::Fork(Box::new(ForkStep::Pin { source_id: StreamId(1), fork, fence: 0 }))),
        write(Operation::CheckTimer),
        build_create("b", Expiry::Retention),
        build_command("b", None, Operation::Conditional(Box::new(precondition), Box::new(Mutation::Delete))),
        Command::PostponeTimers { name: parse_name("a"), is_write: true, delay_ms: 90_000 },
        Command::SetHeartbeatChain("chain".into()),
        Command::SaveServiceTime,
        Command::ActivateVersion(ClusterVersion::FIRST_GATED),
        write(Operation::Barrier(BarrierIndex(1))),
        write(Operation::ProducerKeepAlive(ProducerIdentity { id: "producer".into(), epoch: 6 })),
        append_in_epoch(6),
        Command::HoldTtl {
            name: parse_name("a"),
            stream_id: StreamId(1),
            end_time: UnixMillis(990_000),
            renews_ttl: true,
        },
        write(build_update(0, "{\"a\":1}", Expiry::IdleSeconds(600))),
        Command::Seal { segment_id: SegmentId(1) },
        write(build_update(1, "{\"a\":2}", Expiry::Retention)),
        Command::StartEpoch { epoch: 1 },
        write(Operation::Delete),
        Command::ReserveStreamIds(choose_epoch_start_id(1, 1 << 50)),
        build_create("c", Expiry::Retention),
        Command::ActivateVersion(ClusterVersion::FEEDS),
        run_step(FEED_REGISTRY_NAME, FeedStep::Register(FeedSet { version: 0, feeds: vec![feed] })),
        run_group_step(GroupStep::Install { set: FeedSet::default(), epoch: Some(1) }),
        run_partition_step(PartitionStep::Maintain { gap_message: "gap".into(), max_retention_seconds: 30 }),
        run_group_step(GroupStep::CompletePropagation(serial.0)),
        build_command("c", None, Operation::Delete),
        run_partition_step(PartitionStep::Deliver(vec![EventMessage {
            group: GROUP,
            position,
            data: "event".into(),
        }])),
        run_group_step(GroupStep::CompleteDeliveries { serial, end: position }),
    ]
}

/// Continues [`list_commands`] with the row archive, whose entries hold records from the checkpoint of `replica`.
fn apply_archive_commands(
    replica: &mut Replica,
    apply_command: &mut impl FnMut(&mut Replica, Command) -> bool,
) {
    let mut apply_all = |replica: &mut Replica, commands: Vec<Command>| {
        commands
            .into_iter()
            .for_each(|command| assert!(apply_command(replica, command.clone()), "{command:?}"));
    };
    let wrap = |command| Command::Archive(Box::new(command));
    let build_key = |attempt| ObjectKey { epoch: 1, term: TERM, attempt };
    let build_run = |run_id, record_count| ArchiveRun { run_id, record_count, byte_count: 90 };
    let append = |name, sequence| {
        build_command(name, None, Operation::Append(build_append(b"data", Some(("producer", 0, sequence)))))
    };
    let (table, last_segment) = (TableDescriptor { key: build_key(2), byte_count: 90 }, SegmentId(2));
    let object = ObjectDescriptor {
        key: build_key(1),
        first_segment: SegmentId(1),
        last_segment,
        ..table.describe_object()
    };
    apply_all(
        replica,
        vec![
            Command::ActivateVersion(ClusterVersion::ROW_ARCHIVE),
            build_create("d", Expiry::Retention),
            append("d", 0),
            build_command("d", None, build_update(10_000_000_000_000, "{\"d\":1}", Expiry::Retention)),
            build_create("e", Expiry::IdleSeconds(6000)),
            build_create("f", Expiry::Retention),
            Command::Seal { segment_id: last_segment },
            Command::CommitObject(ObjectDescriptor { footer_byte_count: 40, ..object }),
            wrap(ArchiveCommand::BeginRun(1)),
        ],
    );
    let mut records = select_all_streams(replica);
    assert_eq!(records.iter().map(|(name, _)| name.as_str()).collect::<Vec<_>>(), ["d", "e", "f"]);
    let build_eviction =
        |(name, record): (_, Bytes)| ArchivedStream::decode(name, &record).unwrap().into_eviction();
    let evictions = records.iter().cloned().map(build_eviction).collect();
    let version = ArchiveVersion { epoch: 1, run_id: 1 };
    let mut take_lookup = || ArchiveLookup { version, record: Some(records.remove(0).1) };
    let Command::Stream(second_append) = append("d", 1) else { unreachable!() };
    apply_all(
        replica,
        vec![
            wrap(ArchiveCommand::AddTable(1, table)),
            wrap(ArchiveCommand::AddPages(
                1,
                vec![("f".into(), IndexPageRow { table, page: "page".into() })],
            )),
            wrap(ArchiveCommand::CommitRun { run: build_run(1, 3), replaced_count: 0 }),
            wrap(ArchiveCommand::Evict(1, evictions)),
            Command::StreamAfterLookup(Box::new((second_append, take_lookup()))),
            wrap(ArchiveCommand::Revive(parse_name("e"), take_lookup())),
            wrap(ArchiveCommand::SetDueTimes { eviction_count: 3, due_times: DueTimes::default() }),
            build_command("d", None, Operation::Delete),
            wrap(ArchiveCommand::RestoreRun(
                build_restored_run("g", 7, 3, 0),
                ArchiveLookup { version, record: None },
            )),
            wrap(ArchiveCommand::BeginRun(2)),
            wrap(ArchiveCommand::CommitRunAfterLoss(build_run(2, 0))),
        ],
    );
    let rows = &replica.saved.rows;
    let (page_keys, (stream_ids, _)) =
        (list_page_keys(rows, 1, b"", 9).unwrap(), list_merged_markers(rows, 1, StreamId(0), 9).unwrap());
    apply_all(
        replica,
        vec![
            wrap(ArchiveCommand::PurgeMarkers(stream_ids)),
            wrap(ArchiveCommand::PurgePages(1, page_keys)),
            wrap(ArchiveCommand::ReleaseTables { run_id: 1, keys: vec![table.key], is_complete: true }),
        ],
    );
}

/// The first stream precedes the version, so only its closure records its writer timeout.
fn list_writer_timeout_commands() -> Vec<Command> {
    let create = Create {
        content_type: "text/plain".into(),
        expiry: Expiry::Retention,
        data: "data".into(),
        close: None,
        writer_timeout_seconds: Some(300),
    };
    let closure = Append { close: Some(CloseReason::Completed), ..build_append(b"data", None) };
    vec![
        build_command("h", None, Operation::Create(create)),
        Command::ActivateVersion(ClusterVersion::STORED_WRITER_TIMEOUT),
        build_command("h", None, Operation::Append(closure)),
    ]
}

fn list_inherited_expiry_commands() -> Vec<Command> {
    let begin_fork = |seconds| {
        let begin = BeginFork { expiry: Expiry::IdleSeconds(seconds), ..crate::forks::build_begin(0..4) };
        build_command("i", None, Operation::Fork(Box::new(ForkStep::BeginWithSourceExpiry(begin))))
    };
    vec![Command::ActivateVersion(ClusterVersion::RELEASE_0_4), begin_fork(600), begin_fork(900)]
}

fn list_request_id_commands() -> Vec<Command> {
    let request_id = ClientRequestId(7.try_into().unwrap());
    let identity = Box::new(ProducerIdentity { id: "producer".into(), epoch: 1 });
    let Operation::UpdateMetadata(update) = build_update(10_000_000_000_000, "{\"a\":1}", Expiry::Retention)
    else {
        unreachable!()
    };
    vec![
        build_create("request-ids", Expiry::Retention),
        build_command("request-ids", None, Operation::ClaimEpoch(identity, request_id)),
        build_command("request-ids", None, Operation::UpdateMetadataOnce(update, request_id)),
    ]
}

/// Segment 3 precedes the version, so only segment 4 has a checksum.
fn list_segment_checksum_commands() -> Vec<Command> {
    let append = |data: &[u8]| build_command("j", None, Operation::Append(build_append(data, None)));
    vec![
        build_create("j", Expiry::Retention),
        append(b"first"),
        Command::Seal { segment_id: SegmentId(3) },
        append(b"the second append"),
        Command::Seal { segment_id: SegmentId(4) },
        Command::CommitObject(ObjectDescriptor {
            key: ObjectKey { epoch: 1, term: TERM, attempt: 3 },
            first_segment: SegmentId(3),
            last_segment: SegmentId(4),
            byte_count: 300,
            footer_byte_count: 40,
            footer_checksum: 5,
        }),
    ]
}

fn format_hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

/// Each line has an entry, and the header and a CRC32C of the rows and stream descriptors after it.
#[test]
fn match_golden_entries_headers_and_rows() {
    let (mut replica, mut actual_text) = (Replica::new(0), String::new());
    let mut apply_command = |replica: &mut Replica, command| {
        let index = actual_text.lines().count() as u64 + 1;
        let wall = QuorumTime { earliest: UnixMillis(1_000_000 + 1000 * index), spread_ms: 3 };
        let time =
            GroupTime { wall, service: Some(UnixMillis(900_000 + 1000 * index)), service_spread_ms: 2 };
        let record = LogRecord { time, command };
        assert_eq!(LogRecord::decode(&record.encode()).as_ref(), Ok(&record));
        let is_accepted = replica.apply_foreign_record(&record).result;
        replica.write_checkpoint();
        let saved = &replica.saved;
        let descriptors: Vec<_> = saved.runs.values().map(|run| &run.descriptor).collect();
        let checksum = codec::compute_checksum(&codec::encode(&(&saved.rows.0, descriptors)));
        let header = codec::encode(saved.header.as_ref().unwrap());
        actual_text += &format!("{} {} {checksum:08x}\n", format_hex(&record.encode()), format_hex(&header));
        is_accepted
    };
    list_commands().into_iter().for_each(|command| _ = apply_command(&mut replica, command));
    apply_archive_commands(&mut replica, &mut apply_command);
    list_writer_timeout_commands().into_iter().for_each(|command| _ = apply_command(&mut replica, command));
    list_inherited_expiry_commands().into_iter().for_each(|command| _ = apply_command(&mut replica, command));
    list_request_id_commands().into_iter().for_each(|command| _ = apply_command(&mut replica, command));
    for command in list_segment_checksum_commands() {
        assert!(apply_command(&mut replica, command.clone()), "{command:?}");
    }
    apply_command(&mut replica, Command::ActivateVersion(ClusterVersion::RELEASE_0_4_FINAL));
    apply_command(&mut replica, Command::ActivateVersion(ClusterVersion::RELEASE_0_4_REPAIRS));
    apply_command(&mut replica, Command::ReserveStreamIds(choose_epoch_start_id(9, 1 << 40)));
    let expected_text = include_str!("../golden/log.txt");
    let line_index = actual_text
        .lines()
        .zip(expected_text.lines())
        .take_while(|(actual, expected)| actual == expected)
        .count();
    assert!(
        actual_text == expected_text,
        "line {} of golden/log.txt differs; this build gives:\n{actual_text}",
        line_index + 1
    );
}

#[test]
fn raise_version_only_by_log_entries_and_never_lower_it() {
    let mut replica = Replica::new(0);
    for (command, expected_version) in [
        (build_create("a", Expiry::Retention), ClusterVersion::RELEASE_0_1),
        (build_conditional_append(), ClusterVersion::RELEASE_0_2),
        (Command::ActivateVersion(ClusterVersion::FIRST_GATED), ClusterVersion::FIRST_GATED),
        (Command::ActivateVersion(ClusterVersion::RELEASE_0_2), ClusterVersion::FIRST_GATED),
        (build_conditional_append(), ClusterVersion::FIRST_GATED),
    ] {
        replica.execute_command(command);
        replica.write_checkpoint();
        replica.reopen_group();
        assert_eq!(replica.saved.header.as_ref().unwrap().cluster_version, expected_version);
    }
}
