//! Tiering commands, sessions, expiry and size bounds.

use tailwater_streams::*;
use tailwater_types::*;
use tailwater_types::{LogIndex, StreamOffset};

use crate::commands::*;
use crate::replica::{ApplyResult, GROUP, Replica, TERM};

const ACCEPTED: ApplyResult = ApplyResult::Maintenance { is_accepted: true };
const REJECTED: ApplyResult = ApplyResult::Maintenance { is_accepted: false };
const SESSION_EXPIRED: ApplyResult = ApplyResult::Outcome(Outcome::Rejected(StreamError::SessionExpired));

fn create_replica_with_stream(name: &str, expiry: Expiry) -> Replica {
    let mut replica = Replica::new(0);
    replica.execute_command(build_create(name, expiry));
    replica
}

fn append_bytes(
    replica: &mut Replica,
    name: &str,
    data: &[u8],
    producer: Option<(&str, u64, u64)>,
) -> ApplyResult {
    replica.execute_command(build_command(name, None, Operation::Append(build_append(data, producer))))
}

fn append_in_session(replica: &mut Replica, session_id: u64, sequence: u64, known_index: u64) -> ApplyResult {
    let tag = SessionTag { session_id, sequence, low_water: 0, known_index: LogIndex(known_index) };
    replica.execute_command(build_command("a", Some(tag), Operation::Append(build_append(b"x", None))))
}

fn get_end_offset(result: ApplyResult) -> StreamOffset {
    match result {
        ApplyResult::Outcome(Outcome::Appended(reply) | Outcome::Duplicate(reply)) => reply.end.offset,
        result => panic!("expected an acknowledgement, got {result:?}"),
    }
}

fn build_object(term: Term, attempt: u64, first_segment: u64, last_segment: u64) -> ObjectDescriptor {
    ObjectDescriptor {
        key: ObjectKey { epoch: 0, term, attempt },
        first_segment: SegmentId(first_segment),
        last_segment: SegmentId(last_segment),
        byte_count: 100,
        footer_byte_count: 10,
        footer_checksum: 1,
    }
}

#[test]
fn seal_only_the_open_segment_when_it_has_changes() {
    let mut replica = create_replica_with_stream("a", Expiry::Retention);
    assert_eq!(replica.execute_command(Command::Seal { segment_id: SegmentId(1) }), REJECTED);
    assert_eq!(replica.seal_segment(), ACCEPTED);
    assert_eq!(replica.seal_segment(), REJECTED);
    replica.execute_command(build_command("a", None, Operation::Delete));
    assert_eq!(replica.execute_command(Command::Seal { segment_id: SegmentId(0) }), REJECTED);
    assert_eq!(replica.seal_segment(), ACCEPTED);
}

#[test]
fn commit_only_the_next_sealed_segments_above_the_fence() {
    let mut replica = create_replica_with_stream("a", Expiry::Retention);
    for _ in 0..3 {
        append_bytes(&mut replica, "a", b"x", None);
        replica.seal_segment();
    }
    let (first, second) = (build_object(TERM, 0, 0, 1), build_object(TERM, 6, 2, 2));
    let raise_fence = |term, attempt| Command::RaiseFence { key: ObjectKey { epoch: 0, term, attempt } };
    let other_epoch = ObjectDescriptor { key: ObjectKey { epoch: 1, ..first.key }, ..first };
    for (command, expected_result) in [
        (Command::CommitObject(build_object(TERM - 1, 9, 0, 1)), REJECTED),
        (Command::CommitObject(build_object(TERM + 1, 0, 0, 1)), REJECTED),
        (Command::CommitObject(other_epoch), REJECTED),
        (Command::CommitObject(build_object(TERM, 0, 1, 1)), REJECTED),
        (Command::CommitObject(build_object(TERM, 0, 0, 3)), REJECTED),
        (Command::CommitObject(first), ACCEPTED),
        (Command::CommitObject(first), REJECTED),
        (Command::CommitObject(build_object(TERM, 1, 2, 1)), REJECTED),
        (raise_fence(TERM + 1, 0), REJECTED),
        (raise_fence(TERM, 5), ACCEPTED),
        (raise_fence(TERM, 1), ACCEPTED),
        (Command::CommitObject(build_object(TERM, 5, 2, 2)), REJECTED),
        (Command::CommitObject(second), ACCEPTED),
    ] {
        assert_eq!(replica.execute_command(command.clone()), expected_result, "{command:?}");
        replica.write_checkpoint();
        replica.reopen_group();
    }
    let objects = [0, 1, 2, 3].map(|segment| find_object(&replica.saved.rows, SegmentId(segment)).unwrap());
    assert_eq!(objects, [Some(first), Some(first), Some(second), None]);
}

#[test]
fn reject_replacement_whose_inputs_exceed_the_manifest() {
    let mut replica = create_replica_with_stream("a", Expiry::Retention);
    append_bytes(&mut replica, "a", b"x", None);
    replica.seal_segment();
    let object = build_object(TERM, 0, 0, 0);
    assert_eq!(replica.execute_command(Command::CommitObject(object)), ACCEPTED);
    let resize_object = |byte_count| ObjectDescriptor { byte_count, ..object };
    for (inputs, expected_result) in [
        (vec![resize_object(object.byte_count + 1)], REJECTED),
        (vec![object, resize_object(0)], REJECTED),
        (vec![object], ACCEPTED),
    ] {
        let replacement =
            Replacement { manifest_version: 0, inputs, output: None, erasure: ErasureProgress::default() };
        assert_eq!(replica.execute_command(Command::ReplaceObjects(Box::new(replacement))), expected_result);
    }
}

#[test]
fn allocate_stream_ids_above_the_epoch_base_and_the_floor() {
    let mut header = GroupHeader { epoch: 2, last_stream_id: StreamId(7), ..GroupHeader::default() };
    assert_eq!(header.allocate_stream_id(StreamId(0)), StreamId(20_000_000_000_001));
    assert_eq!(header.allocate_stream_id(StreamId(20_000_000_000_050)), StreamId(20_000_000_000_051));
    assert_eq!(header.allocate_stream_id(StreamId(9)), StreamId(20_000_000_000_052));
}

#[test]
fn keep_rows_and_memory_bounded_with_long_history_and_many_producers() {
    let mut replica = create_replica_with_stream("a", Expiry::Retention);
    for sequence in 0..1000 {
        append_bytes(&mut replica, "a", b"x", Some(("first", 0, sequence)));
        append_bytes(&mut replica, "a", b"y", Some((&format!("producer-{sequence}"), 0, 0)));
        replica.seal_segment();
        replica.write_checkpoint();
        replica.start_loads();
        assert_eq!(replica.machines.get_cache_bytes(), 0);
    }
    assert!(replica.saved.rows.0.values().all(|value| value.len() < 300));
    for sequence in 0..1000 {
        let result = append_bytes(&mut replica, "a", b"x", Some(("first", 0, sequence)));
        assert_eq!(get_end_offset(result), StreamOffset(2 * sequence + 1));
    }
    let plan = replica.read_page(&build_read("a", ReadStart::Beginning, u32::MAX));
    assert!(matches!(plan, ReadPlan::Ready(Ok(page)) if page.data == b"xy".repeat(1000)));
}

#[test]
fn locate_trimmed_segments_and_refuse_trimmed_ranges() {
    let mut replica = create_replica_with_stream("a", Expiry::Retention);
    for _ in 0..40 {
        append_bytes(&mut replica, "a", b"xy", None);
        replica.seal_segment();
    }
    let token = OffsetToken { stream_id: StreamId(0), offset: StreamOffset(41) };
    replica.execute_command(build_command("a", None, Operation::Trim(token)));
    replica.write_checkpoint();
    let rows = &replica.saved.rows;
    let tombstone = &list_tombstones(rows, SegmentId(0)..SegmentId(u64::MAX), None, 1).unwrap()[0];
    assert_eq!(list_tombstone_segments(rows, tombstone).unwrap(), Vec::from_iter((0..=20).map(SegmentId)));
    let locate = |stream_id, range| locate_range(rows, &parse_name("a"), StreamId(stream_id), range).unwrap();
    assert_eq!(
        locate(1, StreamOffset(41)..StreamOffset(43)),
        Some(vec![
            (SegmentId(20), StreamOffset(41)..StreamOffset(42)),
            (SegmentId(21), StreamOffset(42)..StreamOffset(43))
        ])
    );
    assert_eq!(
        [
            locate(1, StreamOffset(40)..StreamOffset(43)),
            locate(1, StreamOffset(41)..StreamOffset(81)),
            locate(2, StreamOffset(41)..StreamOffset(43))
        ],
        [None, None, None]
    );
}

#[test]
fn store_a_chat_stream_in_at_most_200_bytes_of_rows() {
    let mut replica = Replica::new(0);
    let (open_segment, last_stream_id) = (SegmentId(100_000), StreamId(5_000_000));
    replica.saved.header = Some(GroupHeader { open_segment, last_stream_id, ..GroupHeader::default() });
    replica.reopen_group();
    let (name, producer_id) = ("n".repeat(40), "p".repeat(36));
    replica.execute_command(build_create(&name, Expiry::Retention));
    for sequence in 0..200 {
        append_bytes(&mut replica, &name, &[0; 300], Some((&producer_id, 0, sequence)));
        if sequence == 150 {
            replica.seal_segment();
        }
    }
    replica.write_checkpoint();
    let row_sizes: Vec<_> =
        replica.saved.rows.0.iter().map(|(key, value)| (key.len(), value.len())).collect();
    let byte_count: usize = row_sizes.iter().map(|(key_bytes, value_bytes)| key_bytes + value_bytes).sum();
    println!("{byte_count} bytes: {row_sizes:?}");
    assert!(byte_count <= 200, "{row_sizes:?}");
}

#[test]
fn never_execute_a_request_twice_after_session_eviction() {
    const SESSION_COUNT: u64 = 10_000;
    let mut replica = create_replica_with_stream("a", Expiry::Retention);
    for session_id in 1..=SESSION_COUNT {
        assert_eq!(
            get_end_offset(append_in_session(&mut replica, session_id, 0, session_id)),
            StreamOffset(session_id)
        );
    }
    replica.write_checkpoint();
    let mut remembered_count = 0;
    for session_id in 1..=SESSION_COUNT {
        let result = append_in_session(&mut replica, session_id, 0, session_id);
        if result != SESSION_EXPIRED {
            assert_eq!(get_end_offset(result), StreamOffset(session_id));
            remembered_count += 1;
        }
    }
    assert_eq!(remembered_count, 4096);
    // A new request adds the evicted session again. Its old request must still be refused.
    let known_index = replica.applied_index;
    assert_eq!(
        get_end_offset(append_in_session(&mut replica, 1, 1, known_index.0)),
        StreamOffset(SESSION_COUNT + 1)
    );
    assert_eq!(append_in_session(&mut replica, 1, 0, 1), SESSION_EXPIRED);
}

#[test]
fn bound_the_outcomes_of_a_session_whose_low_water_does_not_advance() {
    let mut replica = create_replica_with_stream("a", Expiry::Retention);
    for sequence in 0..4097 {
        append_in_session(&mut replica, 1, sequence, 0);
    }
    assert_eq!(append_in_session(&mut replica, 1, 0, 0), SESSION_EXPIRED);
    assert_eq!(get_end_offset(append_in_session(&mut replica, 1, 1, 0)), StreamOffset(2));
}

#[test]
fn renew_ttl_only_when_less_than_107_percent_remains() {
    let mut replica = create_replica_with_stream("a", Expiry::IdleSeconds(10));
    let request = ReadRequest { renews_ttl: true, ..build_read("a", ReadStart::Tail, 0) };
    let renew = Command::Renew { name: parse_name("a") };
    replica.time.wall.earliest += 300;
    assert!(matches!(replica.read_page(&request), ReadPlan::Ready(Ok(_))));
    replica.time.wall.earliest += 1;
    assert_eq!(replica.read_page(&request), ReadPlan::Propose(renew.clone()));
    assert_eq!(replica.execute_command(renew.clone()), ACCEPTED);
    assert!(matches!(replica.read_page(&request), ReadPlan::Ready(Ok(_))));
    replica.time.wall.earliest += 11_000;
    assert!(matches!(replica.read_page(&request), ReadPlan::Propose(Command::Expire { .. })));
    assert_eq!(replica.execute_command(renew), REJECTED);
}

#[test]
fn move_the_expiry_index_row_on_expire_but_not_on_append() {
    let mut replica = create_replica_with_stream("a", Expiry::Retention);
    let expire = Command::Expire { name: parse_name("a"), retention_ms: Some(1000) };
    let count_candidates = |replica: &mut Replica, elapsed_ms| {
        replica.write_checkpoint();
        replica.time.wall.earliest += elapsed_ms;
        let last_time = replica.time.wall.earliest - 1000;
        list_expiry_candidates(&replica.saved.rows, ExpiryIndex::Retention, Default::default(), last_time, 10)
            .unwrap()
            .len()
    };
    assert_eq!(count_candidates(&mut replica, 999), 0);
    append_bytes(&mut replica, "a", b"x", None);
    assert_eq!(count_candidates(&mut replica, 1), 1);
    assert_eq!(replica.execute_command(expire.clone()), REJECTED);
    assert_eq!(count_candidates(&mut replica, 998), 0);
    assert_eq!(count_candidates(&mut replica, 1), 1);
    assert_eq!(replica.execute_command(expire), ACCEPTED);
    assert_eq!(count_candidates(&mut replica, 0), 0);
}

#[test]
fn keep_groups_separate_and_load_each_row_once() {
    let mut replica = create_replica_with_stream("a", Expiry::Retention);
    let (other_group, request) = (GroupId(0), build_read("a", ReadStart::Tail, 0));
    let machines = &mut replica.machines;
    machines.open_group(other_group, None);
    for _ in 0..2 {
        assert_eq!(machines.plan_read(other_group, &request, replica.time), Err(RowMiss));
    }
    let [load] = machines.take_row_loads().try_into().unwrap();
    machines.complete_row_load(load, None);
    let plan = machines.plan_read(other_group, &request, replica.time);
    assert_eq!(plan, Ok(ReadPlan::Ready(Err(StreamError::NotFound))));
    assert!(machines.capture_changes(other_group).is_none());
    assert!(machines.capture_changes(GROUP).is_some());
}

#[test]
fn keep_soft_deleted_bytes_while_fork_copies() {
    let mut replica = create_replica_with_stream("a", Expiry::Retention);
    append_bytes(&mut replica, "a", b"x", None);
    let ReadPlan::Ready(Ok(page)) = replica.read_page(&build_read("a", ReadStart::Beginning, 1)) else {
        panic!("the stream is not readable")
    };
    let fork = Incarnation { name: parse_name("b"), stream_id: StreamId(99) };
    let pin = ForkStep::Pin { source_id: page.info.stream_id, fork, fence: 0 };
    replica.execute_command(build_command("a", None, Operation::Fork(Box::new(pin))));
    replica.execute_command(build_command("a", None, Operation::Delete));
    let request = build_read("a", ReadStart::Pinned(page.info.build_token(StreamOffset::ZERO)), 1);
    for (delay_ms, is_readable) in [(29_000, true), (29_000, true), (29_000, true), (30_000, false)] {
        replica.time.wall.earliest += delay_ms;
        replica.execute_command(build_command("a", None, Operation::CheckTimer));
        if let ReadPlan::Propose(command) =
            replica.read_page(&ReadRequest { renews_ttl: true, ..request.clone() })
        {
            replica.execute_command(command);
        }
        assert_eq!(matches!(replica.read_page(&request), ReadPlan::Ready(Ok(_))), is_readable);
    }
}

#[test]
fn abort_stalled_copy_that_began_while_one_clock_was_ahead() {
    let mut replica = Replica::new(0);
    let begin = BeginFork {
        source: Incarnation { name: parse_name("a"), stream_id: StreamId(99) },
        lineage: Lineage::EMPTY,
        range: StreamOffset::ZERO..StreamOffset(1),
        requested_offset: RequestedOffset::Explicit,
        content_type: "text/plain".into(),
        expiry: Expiry::Retention,
        is_closed: false,
        writer_timeout_seconds: None,
        copy_timeout_seconds: 30,
        may_create: true,
    };
    replica.time.wall.spread_ms = 1 << 38;
    let begin = build_command("b", None, Operation::Fork(Box::new(ForkStep::Begin(begin))));
    let ApplyResult::Outcome(Outcome::Fork(ForkOutcome::Copying { fork_id, .. })) =
        replica.execute_command(begin)
    else {
        panic!("the copy did not begin")
    };
    for (delay_ms, is_aborted) in [(40_000, false), (29_999, false), (1, true)] {
        replica.time.wall = QuorumTime { earliest: replica.time.wall.earliest + delay_ms, spread_ms: 0 };
        replica.execute_command(build_command("b", None, Operation::CheckTimer));
        // An incomplete fork only reports its progress.
        let complete = ForkStep::Complete { fork_id, data: Bytes::new(), close: None };
        let result = replica.execute_command(build_command("b", None, Operation::Fork(Box::new(complete))));
        assert_eq!(result == ApplyResult::Outcome(Outcome::Rejected(StreamError::NotFound)), is_aborted);
    }
}

#[test]
fn inspect_ranges_in_every_checkpoint_phase_of_an_extent_page() {
    let mut replica = Replica::new(1 << 20);
    replica.execute_command(build_create("a", Expiry::Retention));
    for _ in 0..16 {
        append_bytes(&mut replica, "a", b"x", None);
        replica.seal_segment();
    }
    assert_eq!(replica.execute_command(Command::CommitObject(build_object(TERM, 0, 0, 15))), ACCEPTED);
    replica.write_checkpoint();
    // This moves the 16 uploaded extents from the stream's row to a page.
    append_bytes(&mut replica, "a", b"x", None);
    let query = Query::Inspect { name: parse_name("a"), producer_limit: 1 };
    for phase in ["unsaved", "captured", "written", "finished"] {
        let plan = replica.machines.plan_query(GROUP, &query, replica.time).unwrap();
        let QueryPlan::Stored(stored) = plan else { panic!("expected a stored query") };
        let answer = stored.execute(&replica.saved.rows, |segment_id| segment_id >= SegmentId(10)).unwrap();
        let Answer::Report(Some(report)) = answer else { panic!("expected a report, got {answer:?}") };
        assert_eq!(report.cold_range, StreamOffset(0)..StreamOffset(16), "{phase}");
        assert_eq!(report.hot_range, StreamOffset(10)..StreamOffset(17), "{phase}");
        replica.advance_checkpoint();
    }
}
