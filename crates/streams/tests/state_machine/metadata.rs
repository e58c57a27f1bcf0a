//! Metadata updates, and listings at each step of a checkpoint.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tailwater_streams::*;
use tailwater_types::*;

use crate::commands::*;
use crate::replica::{ApplyResult, GROUP, Replica};

fn create_replica() -> Replica {
    let mut replica = Replica::new(0);
    replica.execute_command(Command::ActivateVersion(ClusterVersion::FIRST_GATED));
    replica
}

fn execute_operation(replica: &mut Replica, name: &str, operation: Operation) -> Outcome {
    match replica.execute_command(build_command(name, None, operation)) {
        ApplyResult::Outcome(outcome) => outcome,
        result => panic!("{result:?}"),
    }
}

fn plan_listing(replica: &mut Replica, order: ListingOrder, limit: u16) -> QueryPlan {
    replica.plan_query(&Query::ListStreams {
        prefix: "user/".into(),
        after: None,
        includes_deleted: false,
        limit,
        order,
    })
}

fn finish_query(replica: &Replica, plan: QueryPlan) -> Answer {
    match plan {
        QueryPlan::Ready(answer) => answer,
        QueryPlan::Stored(query) => query.execute(&replica.saved.rows, |_| true).unwrap(),
        plan => panic!("no stream is archived or expired: {plan:?}"),
    }
}

/// Returns each stream's name, version and attributes, and whether more streams follow.
fn finish_listing(replica: &Replica, plan: QueryPlan) -> (Vec<(String, u64, String)>, bool) {
    let Answer::Streams { streams, last_visited } = finish_query(replica, plan) else { panic!("no listing") };
    let describe =
        |stream: ListedStream| (stream.name.to_string(), stream.metadata_version.0, stream.attributes.into());
    (streams.into_iter().map(describe).collect(), last_visited.is_some())
}

/// All entries have one time, so only the order of the log can order the streams.
#[test]
fn list_attributes_in_both_orders_like_a_model() {
    for seed in 0..20 {
        let (mut random, mut replica) = (StdRng::seed_from_u64(seed), create_replica());
        let mut newest_first: Vec<(String, u64, String)> = Vec::new();
        for step in 0..400 {
            let name = format!("user/{}", random.random_range(0..12));
            let previous = newest_first
                .iter()
                .position(|stream| stream.0 == name)
                .map(|index| newest_first.remove(index));
            let current = match (previous, random.random_range(0..8)) {
                (None, _) => {
                    replica.execute_command(build_create(&name, Expiry::Retention));
                    Some((name, 0, String::new()))
                }
                (Some(_), 0) => {
                    execute_operation(&mut replica, &name, Operation::Delete);
                    None
                }
                (Some(stream), 1..4) => {
                    execute_operation(&mut replica, &name, Operation::Append(build_append(b"a", None)));
                    Some(stream)
                }
                (Some((_, version, _)), kind) => {
                    let text = if kind == 4 { String::new() } else { format!("{{\"step\":{step}}}") };
                    let update = build_update(version, &text, Expiry::Retention);
                    execute_operation(&mut replica, &name, update.clone());
                    let rejection = StreamError::StaleMetadataVersion(MetadataVersion(version + 1));
                    assert_eq!(execute_operation(&mut replica, &name, update), Outcome::Rejected(rejection));
                    Some((name, version + 1, text))
                }
            };
            newest_first.splice(0..0, current);
            if random.random_bool(0.3) {
                replica.advance_checkpoint();
            }
            let limit = random.random_range(1..14);
            let plan = plan_listing(&mut replica, ListingOrder::NewestFirst, limit as u16);
            let expected = (newest_first.iter().take(limit).cloned().collect(), newest_first.len() > limit);
            assert_eq!(finish_listing(&replica, plan), expected, "seed {seed}, step {step}");
            let first_page = plan_listing(&mut replica, ListingOrder::Name, limit as u16);
            let (plan, mut by_name) =
                (plan_listing(&mut replica, ListingOrder::Name, 100), newest_first.clone());
            by_name.sort();
            let expected = (by_name.iter().take(limit).cloned().collect(), by_name.len() >= limit);
            assert_eq!(finish_listing(&replica, first_page), expected, "seed {seed}, step {step}");
            assert_eq!(finish_listing(&replica, plan), (by_name, false), "seed {seed}, step {step}");
        }
        replica.write_checkpoint();
        let row_count = replica.saved.rows.0.keys().filter(|key| key[0] == b'n').count();
        assert_eq!(row_count, newest_first.iter().filter(|stream| !stream.2.is_empty()).count());
    }
}

#[test]
fn pair_attributes_with_their_version_when_a_checkpoint_follows_the_plan() {
    for (operation, expected) in [
        (build_update(1, "{\"a\":2}", Expiry::Retention), vec![("user/1".into(), 2, "{\"a\":2}".into())]),
        (Operation::Delete, Vec::new()),
    ] {
        let mut replica = create_replica();
        replica.execute_command(build_create("user/1", Expiry::Retention));
        execute_operation(&mut replica, "user/1", build_update(0, "{\"a\":1}", Expiry::Retention));
        replica.write_checkpoint();
        execute_operation(&mut replica, "user/1", Operation::Append(build_append(b"a", None)));
        let plan = plan_listing(&mut replica, ListingOrder::NewestFirst, 10);
        execute_operation(&mut replica, "user/1", operation);
        replica.write_checkpoint();
        assert_eq!(finish_listing(&replica, plan).0, expected);
    }
}

#[test]
fn keep_attributes_out_of_the_rows_and_runs_of_appends() {
    let (mut replica, text) = (create_replica(), format!("{{\"a\":\"{}\"}}", "x".repeat(1000)));
    replica.execute_command(build_create("user/1", Expiry::Retention));
    execute_operation(&mut replica, "user/1", build_update(0, &text, Expiry::Retention));
    replica.seal_segment();
    replica.write_checkpoint();
    execute_operation(&mut replica, "user/1", Operation::Append(build_append(b"a", None)));
    let changes = replica.machines.capture_changes(crate::replica::GROUP).unwrap().encode().unwrap();
    let row_bytes: usize = changes.rows.iter().filter_map(|(_, value)| value.as_ref()).map(Bytes::len).sum();
    assert!(row_bytes + changes.fragments[0].runs[0].descriptor.len() < 150, "{changes:?}");
}

#[test]
fn move_the_expiry_and_never_revive_a_stream() {
    let mut replica = create_replica();
    let start_time = replica.time.wall.earliest;
    let update_after = |replica: &mut Replica, seconds: u64, version, expiry| {
        replica.time.wall.earliest = start_time + seconds * 1000;
        execute_operation(replica, "user/1", build_update(version, "", expiry))
    };
    replica.execute_command(build_create("user/1", Expiry::At(start_time + 1000)));
    for (version, (seconds, expiry)) in (0..).zip([
        (0, Expiry::IdleSeconds(100)),
        (105, Expiry::IdleSeconds(100)),
        (210, Expiry::IdleSeconds(10)),
    ]) {
        assert_eq!(
            update_after(&mut replica, seconds, version, expiry),
            Outcome::MetadataUpdated(MetadataVersion(version + 1))
        );
    }
    replica.write_checkpoint();
    let list_times = |index| {
        let candidates =
            list_expiry_candidates(&replica.saved.rows, index, Default::default(), UnixMillis::MAX, 9);
        candidates.unwrap().into_iter().map(|((time, _), _)| time)
    };
    let times: Vec<_> = [ExpiryIndex::Deadline, ExpiryIndex::Idle].into_iter().flat_map(list_times).collect();
    assert_eq!(times, [start_time + 221_000]);
    assert_eq!(
        update_after(&mut replica, 221, 3, Expiry::Retention),
        Outcome::Rejected(StreamError::NotFound)
    );
}

#[test]
fn refuse_the_versions_of_earlier_epochs() {
    let mut replica = create_replica();
    replica.execute_command(build_create("user/1", Expiry::Retention));
    replica.execute_command(Command::StartEpoch { epoch: 1 });
    let outcome = execute_operation(&mut replica, "user/1", build_update(0, "{}", Expiry::Retention));
    assert!(matches!(
        outcome,
        Outcome::Rejected(StreamError::StaleMetadataVersion(MetadataVersion(1_000_000..)))
    ));
}

/// A bucket that is restored from a backup hands out an epoch again.
#[test]
fn refuse_versions_and_creation_tokens_of_another_recovery_with_the_same_epoch() {
    let recover_backup = |random_number| {
        let mut replica = create_replica();
        replica.execute_command(Command::ActivateVersion(ClusterVersion::RELEASE_0_4_REPAIRS));
        replica.execute_command(build_create("user/1", Expiry::Retention));
        replica.execute_command(Command::StartEpoch { epoch: 1 });
        replica.execute_command(Command::ReserveStreamIds(choose_epoch_start_id(1, random_number)));
        replica.write_checkpoint();
        replica.reopen_group();
        replica
    };
    let describe_name =
        |replica: &mut Replica, name| match replica.plan_query(&Query::DescribeName(parse_name(name))) {
            QueryPlan::Ready(Answer::Name(state)) => state,
            plan => panic!("{plan:?}"),
        };
    let [mut discarded, mut current] = [1000, 2000].map(recover_backup);
    let version = describe_name(&mut discarded, "user/1").metadata_version.unwrap();
    let outcome = execute_operation(&mut current, "user/1", build_update(version.0, "{}", Expiry::Retention));
    let Outcome::Rejected(StreamError::StaleMetadataVersion(version)) = outcome else {
        panic!("{outcome:?}")
    };
    let outcome = execute_operation(&mut current, "user/1", build_update(version.0, "{}", Expiry::Retention));
    assert!(!matches!(outcome, Outcome::Rejected(_)), "{outcome:?}");

    let tokens =
        [&mut discarded, &mut current].map(|replica| describe_name(replica, "user/2").creation_token);
    current.execute_command(build_create("user/3", Expiry::Retention));
    let are_stale = tokens.map(|token| {
        let Command::Stream(mut create) = build_create("user/2", Expiry::Retention) else { unreachable!() };
        create.condition = Some(IncarnationCondition::CreationToken(token));
        let result = current.execute_command(Command::Stream(create));
        matches!(result, ApplyResult::Outcome(Outcome::Rejected(StreamError::StaleCreationToken)))
    });
    assert_eq!(are_stale, [true, false]);
}

#[test]
fn sort_streams_up_to_the_limit() {
    let mut replica = create_replica();
    for index in 0..MAX_SORTED_STREAM_COUNT {
        replica.execute_command(build_create(&format!("user/{index}"), Expiry::Retention));
    }
    replica.write_checkpoint();
    let plan = plan_listing(&mut replica, ListingOrder::NewestFirst, 1000);
    let names = finish_listing(&replica, plan).0.into_iter().map(|stream| stream.0);
    assert!(names.eq((0..MAX_SORTED_STREAM_COUNT).rev().take(1000).map(|index| format!("user/{index}"))));
    replica.execute_command(build_create("user/last", Expiry::Retention));
    let plan = plan_listing(&mut replica, ListingOrder::NewestFirst, 1);
    assert_eq!(finish_query(&replica, plan), Answer::TooManyStreams);
}

#[test]
fn ignore_attributes_that_an_interrupted_restore_applies_again() {
    let mut replica = create_replica();
    for (run_index, version) in (0..).zip([1, 2, 1, 2]) {
        let attributes =
            RunAttributes { version: MetadataVersion(version), text: format!("[{version}]").into() };
        let descriptor = StreamDescriptor {
            content_type: "text/plain".into(),
            expiry: Expiry::Retention,
            lifecycle: Lifecycle::default(),
            is_deleted: false,
            attributes: Some(Box::new(attributes)),
            writer_timeout_seconds: None,
        };
        let (name, range, descriptor) = (parse_name("user/1"), Default::default(), descriptor.encode());
        let run = RunSummary { stream_id: StreamId(1), name, range, receipts: Vec::new(), descriptor };
        replica.execute_command(Command::RestoreRun(Box::new(RestoredRun {
            segment_id: SegmentId(3),
            run_index,
            run,
        })));
    }
    replica.write_checkpoint();
    let tombstones = list_tombstones(&replica.saved.rows, SegmentId(0)..SegmentId(9), None, 9).unwrap();
    let removed_bytes = replica.saved.header.as_ref().unwrap().removed_bytes;
    assert_eq!(tombstones.iter().map(|tombstone| tombstone.byte_count).collect::<Vec<_>>(), [removed_bytes]);
    let plan = plan_listing(&mut replica, ListingOrder::Name, 9);
    assert_eq!(finish_listing(&replica, plan).0[0].2, "[2]");
}

#[test]
fn keep_update_time_of_earlier_release_constant_and_before_later_updates() {
    let build_time = |wall_ms, service_ms, spread_ms| GroupTime {
        wall: QuorumTime { earliest: UnixMillis(wall_ms), spread_ms },
        service: Some(UnixMillis(service_ms)),
        service_spread_ms: 0,
    };
    let mut replica = Replica::new(0);
    replica.time = build_time(50_000, 50_000, 0);
    replica.execute_command(build_create("user/old", Expiry::Retention));
    replica.execute_command(Command::ActivateVersion(ClusterVersion::FIRST_GATED));
    replica.time = build_time(51_000, 51_000, 0);
    replica.execute_command(build_create("user/new", Expiry::Retention));
    // The spread of the wall clocks varies, and an outage then stops the service clock.
    for time in [build_time(52_000, 52_000, 0), build_time(53_000, 52_990, 40), build_time(99_000, 54_000, 3)]
    {
        replica.time = time;
        let plan = plan_listing(&mut replica, ListingOrder::NewestFirst, 9);
        let Answer::Streams { streams, .. } = finish_query(&replica, plan) else { panic!("no listing") };
        let times: Vec<_> = streams.iter().map(|stream| (stream.name.as_str(), stream.update_time)).collect();
        assert_eq!(times, [("user/new", UnixMillis(51_000).into()), ("user/old", UnixMillis(50_000).into())]);
    }
}

#[test]
fn copy_only_the_unsaved_rows_that_can_be_in_the_answer() {
    const STREAM_COUNT: usize = 2000;
    let mut replica = create_replica();
    for index in 0..STREAM_COUNT {
        let name = format!("user/{index}");
        replica.execute_command(build_create(&name, Expiry::Retention));
        execute_operation(&mut replica, &name, build_update(0, "{\"title\":\"trip\"}", Expiry::Retention));
        if index == STREAM_COUNT / 2 {
            replica.advance_checkpoint();
        }
    }
    let build_listing = |prefix: &str, order| Query::ListStreams {
        prefix: prefix.into(),
        after: None,
        includes_deleted: false,
        limit: 10,
        order,
    };
    for (query, expected_visit_count, max_bytes) in [
        (build_listing("user/", ListingOrder::Name), 10, 4 << 10),
        (build_listing("user/199", ListingOrder::NewestFirst), 11, 4 << 10),
        // Only the keys of the older streams are copied.
        (build_listing("user/", ListingOrder::NewestFirst), STREAM_COUNT, 40 * STREAM_COUNT),
        (Query::ReadMetadata(StreamName::parse("user/7").unwrap()), 0, 1 << 10),
    ] {
        let (time, mut visits) = (replica.time, RowVisits { count: 0, limit: STREAM_COUNT });
        let plan = replica.machines.plan_query_after_lookup(GROUP, &query, None, time, &mut visits);
        let Ok(QueryPlan::Stored(stored)) = plan else { panic!("{query:?} has the plan {plan:?}") };
        assert_eq!(visits.count, expected_visit_count, "{query:?}");
        assert!(stored.get_byte_count() <= max_bytes, "{query:?} holds {} bytes", stored.get_byte_count());
    }
}

fn build_request_id(id: u64) -> ClientRequestId {
    ClientRequestId(id.try_into().unwrap())
}

#[test]
fn recognize_repeated_update_among_the_last_sixteen() {
    let mut replica = create_replica();
    replica.execute_command(build_create("a", Expiry::Retention));
    let mut send_update = |version: u64, id| {
        let attributes = Some(format!("{{\"id\":{id}}}").into());
        let update = MetadataUpdate {
            expected_version: MetadataVersion(version),
            attributes,
            expiry: Expiry::Retention,
        };
        let outcome =
            execute_operation(&mut replica, "a", Operation::UpdateMetadataOnce(update, build_request_id(id)));
        replica.write_checkpoint();
        outcome
    };
    let build_refusal =
        |version| Outcome::Rejected(StreamError::StaleMetadataVersion(MetadataVersion(version)));
    for version in 0..16 {
        assert_eq!(send_update(version, version + 1), Outcome::MetadataUpdated(MetadataVersion(version + 1)));
    }
    for version in [0, 16] {
        assert_eq!(send_update(version, 1), Outcome::MetadataUpdated(MetadataVersion(1)));
    }
    assert_eq!(send_update(0, 99), build_refusal(16));
    assert_eq!(send_update(16, 99), Outcome::MetadataUpdated(MetadataVersion(17)));
    assert_eq!(send_update(0, 1), build_refusal(17));
}

/// The later producers do not fit into the stream's row.
#[test]
fn reserve_epoch_for_first_claim() {
    let mut replica = create_replica();
    replica.execute_command(build_create("a", Expiry::Retention));
    let mut execute = |operation| {
        let outcome = execute_operation(&mut replica, "a", operation);
        replica.write_checkpoint();
        outcome
    };
    for index in 0..20 {
        let id = &format!("producer-{index}")[..];
        let build_claim = |epoch, request_id| {
            Operation::ClaimEpoch(
                Box::new(ProducerIdentity { id: id.into(), epoch }),
                build_request_id(request_id),
            )
        };
        let is_granted =
            |outcome| matches!(outcome, Outcome::Appended(Acknowledgement { producer: None, .. }));
        let append = |epoch| Operation::Append(build_append(b"data", Some((id, epoch, 0))));
        assert_eq!(
            [7, 8, 7].map(|request_id| is_granted(execute(build_claim(0, request_id)))),
            [true, false, true]
        );
        assert!(matches!(execute(append(0)), Outcome::Appended(_)));
        assert!(!is_granted(execute(build_claim(0, 7))));
        assert_eq!([8, 7].map(|request_id| is_granted(execute(build_claim(1, request_id)))), [true, false]);
        assert!(matches!(execute(build_claim(0, 7)), Outcome::Rejected(StreamError::StaleEpoch { .. })));
        assert!(matches!(execute(append(1)), Outcome::Appended(_)));
    }
}

/// Expected to fail. See `journal/bugs/forgotten-patch-applies-twice.md`.
#[test]
#[should_panic(expected = "a client would send the applied update again")]
fn recognize_repeated_update_after_sixteen_others() {
    let mut replica = create_replica();
    replica.execute_command(build_create("a", Expiry::Retention));
    let mut send_update = |version: u64, id| {
        let attributes = Some(format!("{{\"id\":{id}}}").into());
        let update = MetadataUpdate {
            expected_version: MetadataVersion(version),
            attributes,
            expiry: Expiry::Retention,
        };
        execute_operation(&mut replica, "a", Operation::UpdateMetadataOnce(update, build_request_id(id)))
    };
    for version in 0..17 {
        assert_eq!(send_update(version, version + 1), Outcome::MetadataUpdated(MetadataVersion(version + 1)));
    }
    assert_eq!(
        send_update(0, 1),
        Outcome::MetadataUpdated(MetadataVersion(1)),
        "a client would send the applied update again"
    );
}
