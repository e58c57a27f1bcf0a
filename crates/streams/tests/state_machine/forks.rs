//! Requests that continue the hidden copy of an interrupted fork.

use std::ops::Range;

use tailwater_streams::{Command, QueryPlan};
use tailwater_types::*;

use crate::commands::*;
use crate::replica::{ApplyResult, GROUP, Replica};

pub fn build_begin(range: Range<u64>) -> BeginFork {
    BeginFork {
        source: Incarnation { name: parse_name("source"), stream_id: StreamId(99) },
        lineage: Lineage::EMPTY.derive_fork(StreamId(99), StreamOffset(range.end)),
        range: StreamOffset(range.start)..StreamOffset(range.end),
        requested_offset: RequestedOffset::Tail,
        content_type: "text/plain".into(),
        expiry: Expiry::Retention,
        is_closed: false,
        writer_timeout_seconds: None,
        copy_timeout_seconds: 30,
        may_create: true,
    }
}

fn execute_step(replica: &mut Replica, step: ForkStep) -> Outcome {
    match replica.execute_command(build_command("fork", None, Operation::Fork(Box::new(step)))) {
        ApplyResult::Outcome(outcome) => outcome,
        result => panic!("expected an outcome, got {result:?}"),
    }
}

#[test]
fn extend_and_trim_joined_copy_to_the_range_of_the_later_request() {
    let mut replica = Replica::new(0);
    let outcome = execute_step(&mut replica, ForkStep::Begin(build_begin(0..4)));
    let Outcome::Fork(ForkOutcome::Copying { fork_id, .. }) = outcome else { panic!("got {outcome:?}") };
    let build_copy = |offset, data| ForkStep::Copy { fork_id, offset: StreamOffset(offset), data };
    execute_step(&mut replica, build_copy(0, Bytes::from_static(b"abcd")));

    let begin = build_begin(2..6);
    execute_step(&mut replica, ForkStep::Begin(begin.clone()));
    let publish = ForkStep::Publish { fork_id, begin: begin.clone(), data: Bytes::new(), close: None };
    let remaining = StreamOffset(4)..StreamOffset(6);
    let outcome = execute_step(&mut replica, publish);
    assert_eq!(outcome, Outcome::Fork(ForkOutcome::Copying { fork_id, remaining }));
    execute_step(&mut replica, build_copy(4, Bytes::from_static(b"ef")));
    let earlier_publish =
        ForkStep::Publish { fork_id, begin: build_begin(0..4), data: Bytes::new(), close: None };
    let Outcome::Created(info) = execute_step(&mut replica, earlier_publish) else {
        panic!("the fork is hidden")
    };
    assert_eq!((info.start_offset..info.tail_offset, info.lineage), (begin.range, begin.lineage));
}

#[test]
fn discard_joined_copy_that_ends_before_the_start_of_its_source() {
    let mut replica = Replica::new(0);
    let outcome = execute_step(&mut replica, ForkStep::Begin(build_begin(0..4)));
    let Outcome::Fork(ForkOutcome::Copying { fork_id, .. }) = outcome else { panic!("got {outcome:?}") };
    let build_copy = |offset| ForkStep::Copy { fork_id, offset: StreamOffset(offset), data: "ab".into() };
    execute_step(&mut replica, build_copy(0));
    let publish = ForkStep::Publish { fork_id, begin: build_begin(3..4), data: Bytes::new(), close: None };
    let outcome = execute_step(&mut replica, publish);
    assert!(matches!(outcome, Outcome::Rejected(StreamError::OffsetTrimmed(_))), "{outcome:?}");
    assert_eq!(execute_step(&mut replica, build_copy(2)), Outcome::Rejected(StreamError::NotFound));
}

#[test]
fn confirm_saved_fork_by_the_message_position_of_its_publication() {
    let build_position = |message_count| MessagePosition { anchor: StreamOffset(0), message_count };
    let build_request = |requested_offset| BeginFork { requested_offset, ..build_begin(0..4) };
    for is_extended in [false, true] {
        let mut replica = Replica::new(0);
        let begin = build_request(RequestedOffset::Resolved(build_position(2)));
        let outcome = execute_step(&mut replica, ForkStep::Begin(begin.clone()));
        let Outcome::Fork(ForkOutcome::Copying { fork_id, .. }) = outcome else { panic!("got {outcome:?}") };
        let build_publish = |begin| ForkStep::Publish { fork_id, begin, data: Bytes::new(), close: None };
        execute_step(&mut replica, build_publish(begin));
        // A request for the source's tail joins the copy.
        let data = Bytes::from(if is_extended { ",1,2,3" } else { ",1,2" });
        let publish = build_publish(build_begin(0..data.len() as u64));
        execute_step(&mut replica, publish.clone());
        execute_step(&mut replica, ForkStep::Copy { fork_id, offset: StreamOffset(0), data });
        assert!(matches!(execute_step(&mut replica, publish), Outcome::Created(_)));
        replica.write_checkpoint();
        replica.reopen_group();
        for message_count in [1, 2] {
            let begin = build_request(RequestedOffset::Unresolved(build_position(message_count)));
            let outcome = execute_step(&mut replica, ForkStep::Begin(begin));
            assert_eq!(
                matches!(outcome, Outcome::Exists(_)),
                message_count == 2 && !is_extended,
                "{outcome:?}"
            );
        }
    }
}

#[test]
fn match_inherited_expiry_after_the_source_has_changed() {
    let build_request = |seconds| BeginFork { expiry: Expiry::IdleSeconds(seconds), ..build_begin(0..0) };
    let inherit_ttl = |seconds| ForkStep::BeginWithSourceExpiry(build_request(seconds));
    let mismatch = Outcome::Rejected(StreamError::ConfigurationMismatch);
    for is_inherited in [true, false] {
        let mut replica = Replica::new(0);
        let first_step = if is_inherited { inherit_ttl(3600) } else { ForkStep::Begin(build_request(3600)) };
        let progress = execute_step(&mut replica, first_step);
        let Outcome::Fork(ForkOutcome::Copying { fork_id, .. }) = progress else {
            panic!("got {progress:?}")
        };
        assert_eq!(execute_step(&mut replica, inherit_ttl(7200)) == progress, is_inherited);
        let begin = build_request(if is_inherited { 7200 } else { 3600 });
        let outcome =
            execute_step(&mut replica, ForkStep::Publish { fork_id, begin, data: Bytes::new(), close: None });
        assert!(matches!(outcome, Outcome::Created(info) if info.expiry == Expiry::IdleSeconds(3600)));
        replica.write_checkpoint();
        replica.reopen_group();
        assert_eq!(matches!(execute_step(&mut replica, inherit_ttl(7200)), Outcome::Exists(_)), is_inherited);
        assert_eq!(execute_step(&mut replica, ForkStep::Begin(build_request(7200))), mismatch);

        let update = MetadataUpdate {
            expected_version: MetadataVersion(0),
            attributes: None,
            expiry: Expiry::Retention,
        };
        replica.execute_command(build_command("fork", None, Operation::UpdateMetadata(update)));
        assert_eq!(execute_step(&mut replica, inherit_ttl(3600)), mismatch);
    }
}

#[test]
fn keep_no_names_in_the_session_that_deletes_a_fork() {
    let mut replica = Replica::new(0);
    let outcome = execute_step(&mut replica, ForkStep::Begin(build_begin(0..0)));
    let Outcome::Fork(ForkOutcome::Copying { fork_id, .. }) = outcome else { panic!("got {outcome:?}") };
    let publish = ForkStep::Publish { fork_id, begin: build_begin(0..0), data: Bytes::new(), close: None };
    execute_step(&mut replica, publish);
    let deletion = Command::Stream(StreamCommand {
        name: parse_name("fork"),
        session: Some(SessionTag { session_id: 1, sequence: 0, low_water: 0, known_index: LogIndex::ZERO }),
        condition: Some(IncarnationCondition::Equals(fork_id)),
        operation: Operation::Delete,
    });
    let result = replica.execute_command(deletion.clone());
    assert!(matches!(result, ApplyResult::Outcome(Outcome::Fork(ForkOutcome::Removed(_)))), "{result:?}");
    let saved_outcome = Outcome::Fork(ForkOutcome::ReleaseQueued(0));
    assert_eq!(replica.execute_command(deletion), ApplyResult::Outcome(saved_outcome));
}

/// A leader parks an append that is ahead of the next sequence number, and binds it to the incarnation.
#[test]
fn bind_no_append_to_a_hidden_fork() {
    let mut replica = Replica::new(1 << 20);
    let outcome = execute_step(&mut replica, ForkStep::Begin(build_begin(0..0)));
    let Outcome::Fork(ForkOutcome::Copying { fork_id, .. }) = outcome else { panic!("got {outcome:?}") };
    let find_binding = |replica: &mut Replica, condition| {
        let operation = Operation::Append(build_append(b"late", Some(("p", 0, 1))));
        let command =
            StreamCommand { name: parse_name("fork"), session: None, condition: Some(condition), operation };
        let machines = &mut replica.machines;
        (machines.find_incarnation(GROUP, &command), machines.find_next_sequence(GROUP, &command))
    };
    for condition in
        [IncarnationCondition::Equals(StreamId(1)), IncarnationCondition::NotRemovedAfter(LogIndex::ZERO)]
    {
        assert_eq!(find_binding(&mut replica, condition), (None, None), "{condition:?}");
    }
    execute_step(
        &mut replica,
        ForkStep::Publish { fork_id, begin: build_begin(0..0), data: Bytes::new(), close: None },
    );
    assert_eq!(find_binding(&mut replica, IncarnationCondition::Equals(StreamId(1))), (None, None));
    assert_eq!(find_binding(&mut replica, IncarnationCondition::Equals(fork_id)), (Some(fork_id), Some(0)));
}

/// A router starts a fork again after `Exists`, so its own repeated step must not get that answer.
#[test]
fn answer_repeated_publication_as_created_also_after_a_deletion() {
    let mut replica = Replica::new(0);
    let outcome = execute_step(&mut replica, ForkStep::Begin(build_begin(0..0)));
    let Outcome::Fork(ForkOutcome::Copying { fork_id, .. }) = outcome else { panic!("got {outcome:?}") };
    let step = ForkStep::Publish { fork_id, begin: build_begin(0..0), data: Bytes::new(), close: None };
    let publish = Command::Stream(StreamCommand {
        name: parse_name("fork"),
        session: Some(SessionTag { session_id: 1, sequence: 0, low_water: 0, known_index: LogIndex::ZERO }),
        condition: None,
        operation: Operation::Fork(Box::new(step)),
    });
    let result = replica.execute_command(publish.clone());
    assert!(matches!(result, ApplyResult::Outcome(Outcome::Created(_))), "{result:?}");
    assert_eq!(replica.execute_command(publish.clone()), result);
    replica.execute_command(build_command("fork", None, Operation::Delete));
    assert_eq!(replica.execute_command(publish), result);
}

#[test]
fn find_release_of_fork_in_saved_and_unsaved_pages_of_the_queue() {
    let (mut replica, mut releases) = (Replica::new(1 << 20), Vec::new());
    for index in 0..MAX_PENDING_TASK_COUNT + 10 {
        let outcome = execute_step(&mut replica, ForkStep::Begin(build_begin(0..4)));
        let Outcome::Fork(ForkOutcome::Copying { fork_id, .. }) = outcome else { panic!("got {outcome:?}") };
        let outcome = execute_step(&mut replica, ForkStep::Abort(fork_id));
        let Outcome::Fork(ForkOutcome::Removed(release)) = outcome else { panic!("got {outcome:?}") };
        releases.push((fork_id, vec![(index as u64, *release)]));
        if index == MAX_PENDING_TASK_COUNT + 5 {
            replica.write_checkpoint();
        }
    }
    releases.push((StreamId(u64::MAX), Vec::new()));
    for (fork_id, expected_entries) in releases {
        let plan = replica.machines.plan_query(GROUP, &Query::FindForkRelease(fork_id), replica.time);
        let Ok(QueryPlan::Stored(query)) = plan else { panic!("got {plan:?}") };
        assert_eq!(query.execute(&replica.saved.rows, |_| true).unwrap(), Answer::Releases(expected_entries));
    }
}

/// Expected to fail. See `journal/bugs/repeated-fork-refused-after-patch.md`.
#[test]
#[should_panic(expected = "Rejected(ForkInProgress)")]
fn match_inherited_expiry_of_fork_from_before_cluster_version_7() {
    let build_request = |seconds| BeginFork { expiry: Expiry::IdleSeconds(seconds), ..build_begin(0..0) };
    let mut replica = Replica::new(0);
    // Below version 7, the router states the source's expiry in this step.
    let progress = execute_step(&mut replica, ForkStep::Begin(build_request(3600)));
    assert!(matches!(progress, Outcome::Fork(ForkOutcome::Copying { .. })));
    assert_eq!(execute_step(&mut replica, ForkStep::BeginWithSourceExpiry(build_request(7200))), progress);
}
