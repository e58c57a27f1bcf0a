//! Leader discovery, retries, sessions and admission.

use std::task::Poll;
use std::time::Duration;

use futures::FutureExt;
use tailwater_router::{RouteError, RouterHandle, RouterStats, UnavailableCause};
use tailwater_types::*;
use tailwater_types::{LogIndex, StreamOffset, Term};

use crate::harness::*;

type WriteResult = Result<Outcome, RouteError>;

fn start_write(
    harness: &Harness,
    producer_sequence: Option<u64>,
) -> Task<impl Future<Output = WriteResult> + Unpin + use<>> {
    let mut task =
        Task::new(harness.router.submit_write(build_name("s"), build_append("abc", producer_sequence)));
    assert_eq!(task.poll_output(), None);
    task
}

fn build_applied(outcome: Outcome, index: LogIndex) -> Reply {
    Reply::Applied { outcome, index, feedback: Default::default() }
}

/// Loses the outstanding attempt in a link reset, and returns the retry on the second node.
fn fail_over(harness: &mut Harness) -> SentRequest {
    harness.router.handle_link_reset(NODES[0], harness.now);
    harness.answer_probes(NODES[1]);
    harness.take_request()
}

#[test]
fn wake_node_when_request_is_queued() {
    let harness = Harness::new();
    let mut node = Task::new(());
    node.poll_with(|_, _| Poll::<()>::Pending);
    harness.router.set_waker(node.get_waker());
    assert!(!node.is_woken());
    let _write = start_write(&harness, None);
    assert!(node.is_woken());
}

#[test]
fn end_search_with_leader_hint_unless_it_is_outdated_or_names_a_suspect() {
    let mut harness = Harness::new();
    harness.router.handle_link_reset(NODES[2], harness.now);
    let _write = start_write(&harness, Some(0));
    let attempt = harness.take_request();
    harness.send_reply(&attempt, build_hint(None, Term(5)));
    assert_eq!(harness.take_requests().len(), NODES.len());
    let build_message =
        |group, term| Message::LeaderHint(LeaderHint { group, leader: NODES[2], term: Term(term) });
    let own_node = NodeId(9);
    for (sender, group, term) in [(own_node, GROUP, 4), (own_node, GroupId(1), 5), (NODES[0], GROUP, 5)] {
        harness.deliver_message(sender, build_message(group, term));
        assert!(harness.take_requests().is_empty());
    }
    harness.deliver_message(own_node, build_message(GROUP, 5));
    let retry = harness.take_request();
    assert_eq!((retry.node, retry.request), (NODES[2], attempt.request));
}

#[test]
fn follow_and_cache_hint_with_higher_term() {
    let mut harness = Harness::new();
    let mut write = start_write(&harness, Some(0));
    let first = harness.take_request();
    harness.send_reply(&first, build_hint(Some(NODES[2]), Term(5)));
    let second = harness.take_request();
    assert_eq!((first.node, second.node, &second.request), (NODES[0], NODES[2], &first.request));
    let outcome = Outcome::Appended(build_acknowledgement(StreamOffset(3)));
    harness.send_reply(&second, build_applied(outcome.clone(), LogIndex(1)));
    assert_eq!(write.poll_output(), Some(Ok(outcome)));

    let _next_write = start_write(&harness, Some(1));
    assert_eq!(harness.take_request().node, NODES[2]);
}

#[test]
fn probe_voters_learned_from_hint() {
    let mut harness = Harness::new();
    let _write = start_write(&harness, None);
    let first = harness.take_request();
    harness
        .send_reply(&first, Reply::NotLeader { leader: None, term: Term(2), voters: [NodeId(7)][..].into() });
    harness.answer_probes(NodeId(7));
    assert_eq!(harness.take_request().node, NodeId(7));
}

#[test]
fn limit_probes_when_hints_form_cycle_and_report_unavailable() {
    let mut harness = Harness::new();
    let mut writes: Vec<_> = (0..1000).map(|sequence| start_write(&harness, Some(sequence))).collect();
    harness.take_requests().iter().for_each(|request| harness.send_reply(request, build_hint(None, Term(3))));
    let mut probe_count = 0;
    while harness.now < Duration::from_millis(20_100) {
        let probes = harness.take_requests();
        for probe in &probes {
            assert_eq!(probe.get_read().max_bytes, 0);
            harness.send_reply(probe, build_hint(Some(NODES[probe.node.0 as usize % 3]), Term(3)));
            probe_count += 1;
        }
        if probes.is_empty() {
            harness.advance_time(20);
        }
    }
    assert!((100..500).contains(&probe_count), "{probe_count} probes");
    for write in &mut writes {
        assert_eq!(write.poll_output(), Some(Err(RouteError::Unavailable(UnavailableCause::NoLeader))));
    }
}

#[test]
fn resend_pipeline_in_order_after_link_reset() {
    let mut harness = Harness::new();
    let _writes: Vec<_> = (0..5).map(|sequence| start_write(&harness, Some(sequence))).collect();
    let originals = harness.take_requests();
    harness.router.handle_link_reset(NODES[0], harness.now);
    harness.answer_probes(NODES[1]);
    let retries = harness.take_requests();
    assert!(
        retries.iter().map(|retry| &retry.request).eq(originals.iter().map(|original| &original.request))
    );
}

#[test]
fn keep_duplicate_outcome_and_ignore_reply_to_earlier_attempt() {
    let mut harness = Harness::new();
    let mut write = start_write(&harness, Some(0));
    let first = harness.take_request();
    let retry = fail_over(&mut harness);
    harness.send_reply(&first, Reply::Refused(Unavailability::Overloaded));
    assert_eq!(write.poll_output(), None);
    let outcome = Outcome::Duplicate(build_acknowledgement(StreamOffset(3)));
    harness.send_reply(&retry, build_applied(outcome.clone(), LogIndex(1)));
    assert_eq!(write.poll_output(), Some(Ok(outcome)));
}

#[test]
fn report_unknown_instead_of_not_stored_after_ambiguous_attempt() {
    let fenced = Outcome::Rejected(StreamError::StaleEpoch { current_epoch: 1, original_end: None });
    let original_end = Some(build_token(1, StreamOffset(3)));
    let stored_and_fenced = Outcome::Rejected(StreamError::StaleEpoch { current_epoch: 1, original_end });
    let expired = Outcome::Rejected(StreamError::SessionExpired);
    for (producer_sequence, reply) in [
        (Some(0), Reply::Refused(Unavailability::HotBudgetExhausted)),
        (Some(0), build_applied(fenced, LogIndex(1))),
        (Some(0), build_applied(stored_and_fenced, LogIndex(1))),
        (None, build_applied(expired, LogIndex(1))),
    ] {
        let mut harness = Harness::new();
        let mut write = start_write(&harness, producer_sequence);
        harness.take_request();
        let retry = fail_over(&mut harness);
        harness.send_reply(&retry, reply);
        assert_eq!(write.poll_output(), Some(Err(RouteError::Unknown)));
    }
}

/// Answers the request of `submit` with each other kind of result, and then with `replies[expected_index]`.
fn check_reply_kinds<T, F: Future<Output = Result<T, RouteError>> + Unpin>(
    expected_index: usize,
    submit: impl Fn(&RouterHandle) -> F,
) {
    let replies = [
        build_applied(Outcome::Appended(build_acknowledgement(StreamOffset(3))), LogIndex(1)),
        Reply::Read(Err(StreamError::NotFound)),
        Reply::Answer(Box::new(Answer::Report(None))),
    ];
    for wrong_reply in replies.iter().filter(|reply| **reply != replies[expected_index]) {
        let mut harness = Harness::new();
        let mut task = Task::new(submit(&harness.router));
        let first = harness.take_request();
        harness.send_reply(&first, wrong_reply.clone());
        assert!(task.poll_output().is_none(), "{first:?} finished with {wrong_reply:?}");
        harness.answer_probes(NODES[1]);
        let retry = harness.take_request();
        assert_eq!(retry.request, first.request);
        harness.send_reply(&retry, replies[expected_index].clone());
        assert!(matches!(task.poll_output(), Some(Ok(_))), "{retry:?} did not succeed");
    }
}

#[test]
fn retry_request_after_reply_of_another_kind() {
    let name = build_name("s");
    let read = ReadRequest {
        name: name.clone(),
        start: ReadStart::Beginning,
        max_bytes: 1,
        renews_ttl: false,
        subscribes: false,
    };
    check_reply_kinds(0, |router| router.submit_write(name.clone(), build_append("abc", None)));
    check_reply_kinds(1, |router| router.submit_read(read.clone()));
    check_reply_kinds(2, |router| router.submit_query(GROUP, Query::build_inspection(name.clone(), 0)));
}

#[test]
fn retry_expired_session_as_new_request() {
    let mut harness = Harness::new();
    let older_write = start_write(&harness, None);
    let older_tag = harness.take_request().get_session();
    let _write = start_write(&harness, None);
    let first = harness.take_request();
    assert_eq!(first.get_session().low_water, older_tag.sequence);

    drop(older_write);
    harness.send_reply(&first, build_applied(Outcome::Rejected(StreamError::SessionExpired), LogIndex(77)));
    let tag = harness.take_request().get_session();
    assert!(tag.sequence > first.get_session().sequence);
    assert_eq!((tag.known_index, tag.low_water), (LogIndex(77), tag.sequence));
}

#[test]
fn detect_silence_and_ping_only_nodes_in_use() {
    let mut harness = Harness::new();
    harness.responsive_nodes.clear();
    harness.advance_time(5_000);
    let _write = start_write(&harness, None);
    harness.take_request();
    harness.advance_time(680);
    assert!(harness.take_requests().is_empty());
    assert_eq!(harness.ping_counts, [0, 3, 0, 0]);
    harness.advance_time(20);
    harness.answer_probes(NODES[2]);
    assert_eq!(harness.take_request().node, NODES[2]);
}

#[test]
fn retry_after_restart_or_attempt_timeout() {
    for (run_id, delay) in [(RunId(2), 200), (RunId(1), 2_820)] {
        let mut harness = Harness::new();
        let _write = start_write(&harness, None);
        let first = harness.take_request();
        harness.advance_time(200);
        harness.run_id = run_id;
        harness.advance_time(delay);
        harness.answer_probes(NODES[0]);
        assert_eq!(harness.take_request().request, first.request);
    }
}

#[test]
fn ignore_pause_of_own_process() {
    let mut harness = Harness::new();
    let mut write = start_write(&harness, None);
    harness.take_request();
    harness.now += Duration::from_secs(60);
    harness.advance_time(20);
    assert!(harness.take_requests().is_empty());
    assert_eq!(write.poll_output(), None);
}

#[test]
fn restart_silence_at_backlog_after_pause_of_own_process() {
    let mut harness = Harness::new();
    harness.responsive_nodes.clear();
    harness.now += Duration::from_secs(60);
    harness.advance_time(20);
    let _write = start_write(&harness, None);
    let node = harness.take_request().node;
    harness.advance_time(600);
    harness.router.handle_link_backlog(node, harness.now);
    harness.advance_time(600);
    assert!(harness.take_requests().is_empty());
    harness.advance_time(100);
    harness.answer_probes(NODES[2]);
    assert_eq!(harness.take_request().node, NODES[2]);
}

#[test]
fn refuse_over_budget_and_release_on_drop() {
    let harness = Harness::with_config(1, 1 << 20, 1);
    let start_large_write =
        || Task::new(harness.router.submit_write(build_name("s"), build_append(vec![0; 500_000], None)));
    let (mut first, mut second) = (start_large_write(), start_large_write());
    assert_eq!(first.poll_output(), None);
    assert_eq!(second.poll_output(), Some(Err(RouteError::Unavailable(UnavailableCause::Overloaded))));
    drop((first, second));
    assert_eq!(harness.router.get_stats(), RouterStats::default());
}

#[test]
fn admit_write_while_reads_are_refused() {
    let mut harness = Harness::with_config(1, 1 << 20, 1);
    let context = RequestContext::new(ClientId(1), RequestClass::InitialRead);
    let open_tail = |index| {
        Task::new(harness.router.open_client_tail(
            build_name(&format!("s{index}")),
            ReadStart::Beginning,
            context,
        ))
    };
    let mut joins: Vec<_> = (0..100).map(open_tail).collect();
    harness.advance_time(1_100);
    assert_eq!(
        joins[99].poll_output().unwrap().unwrap_err(),
        RouteError::Unavailable(UnavailableCause::Overloaded)
    );
    let mut write =
        Task::new(harness.router.submit_write(build_name("s"), build_append(vec![0; 50_000], None)));
    assert_eq!(write.poll_output(), None);
}

#[test]
fn refuse_before_initialization() {
    let harness = Harness::with_config(0, 1 << 20, 1);
    let error = RouteError::Unavailable(UnavailableCause::NotInitialized);
    let mut write = Task::new(harness.router.submit_write(build_name("s"), Operation::Delete));
    assert_eq!(write.poll_output(), Some(Err(error)));
    let mut join = Task::new(harness.router.open_tail(build_name("s"), ReadStart::Tail));
    assert_eq!(join.poll_output().unwrap().unwrap_err(), error);
}

#[test]
fn repeat_procedure_step_while_leader_is_overloaded() {
    let mut harness = Harness::new();
    let router = harness.router.clone();
    let build_incarnation = |name| Incarnation { name: build_name(name), stream_id: StreamId(1) };
    let release = PinRelease {
        source: build_incarnation("source"),
        fork: build_incarnation("fork"),
        raises_fence: false,
    };
    let overloaded = RouteError::Unavailable(UnavailableCause::Overloaded);
    for (refusal_count, expected) in [(3, Ok(())), (51, Err(overloaded.into()))] {
        let mut procedure = Task::new(Box::pin(router.release_pin(release.clone())));
        assert_eq!(procedure.poll_output(), None);
        let mut result = None;
        for _ in 0..refusal_count {
            let request = harness.take_request();
            harness.send_reply(&request, Reply::Refused(Unavailability::Overloaded));
            result = procedure.poll_output();
            assert!(harness.take_requests().is_empty());
            harness.advance_time(100);
            result = result.or_else(|| procedure.poll_output());
        }
        for request in harness.take_requests() {
            harness.send_reply(
                &request,
                Reply::Applied {
                    outcome: Outcome::Fork(ForkOutcome::Done),
                    index: LogIndex(1),
                    feedback: Default::default(),
                },
            );
            result = procedure.poll_output();
        }
        assert_eq!(result, Some(expected));
    }
}

#[test]
fn report_unknown_when_retry_of_producer_meets_closed_stream() {
    let mut harness = Harness::new();
    let mut write = Task::new(harness.router.submit_write(build_name("s"), build_append("x", Some(0))));
    let first_attempt = harness.take_request();
    harness.send_reply(&first_attempt, Reply::Unknown);
    harness.answer_probes(NODES[1]);
    // The first attempt may be stored in an earlier stream with the same name.
    let rejection =
        StreamError::Closed { end: build_token(2, StreamOffset::ZERO), reason: CloseReason::Completed };
    let second_attempt = harness.take_request();
    harness.send_reply(
        &second_attempt,
        Reply::Applied {
            outcome: Outcome::Rejected(rejection),
            index: LogIndex(1),
            feedback: Default::default(),
        },
    );
    assert_eq!(write.poll_output(), Some(Err(RouteError::Unknown)));
}

#[test]
fn serve_other_groups_while_requests_wait_for_groups_without_a_leader() {
    const GROUP_COUNT: u32 = 16;
    const MEMORY_BUDGET_BYTES: usize = 8 << 20;
    for is_read in [true, false] {
        let mut harness = Harness::with_config(GROUP_COUNT, MEMORY_BUDGET_BYTES, 1);
        let names = (0..).map(|index| build_name(&format!("s{index}")));
        let is_available = |name: &StreamName| name.get_group(GROUP_COUNT) == GroupId(0);
        let available_name = names.clone().find(is_available).unwrap();
        let build_read = |name| ReadRequest {
            name,
            start: ReadStart::Beginning,
            max_bytes: u32::MAX,
            renews_ttl: false,
            subscribes: false,
        };
        let mut waiters = Vec::new();
        for name in names.filter(|name| !is_available(name)).take(1000) {
            let router = &harness.router;
            let reply = if is_read {
                router.submit_read(build_read(name)).map(Result::err).boxed_local()
            } else {
                router
                    .submit_write(name, build_append(vec![0; 8 << 10], Some(0)))
                    .map(Result::err)
                    .boxed_local()
            };
            waiters.push(Task::new(reply));
        }
        let requests = harness.take_requests();
        requests.iter().for_each(|request| harness.send_reply(request, build_hint(None, Term(1))));
        waiters.retain_mut(|waiter| waiter.poll_output().is_none());
        // The other reads wait for memory.
        let admitted_count = if is_read { requests.len() } else { waiters.len() };
        harness.advance_time(1_900);
        assert!(
            waiters.iter_mut().all(|waiter| waiter.poll_output().is_none()),
            "a request failed in an election"
        );

        harness.advance_time(200);
        let errors: Vec<_> = waiters.iter_mut().map(Task::poll_output).collect();
        let remaining_count = errors.iter().take_while(|error| error.is_none()).count();
        assert!(remaining_count >= admitted_count / 4, "{remaining_count} requests wait");
        let expected_error = Some(Some(RouteError::Unavailable(UnavailableCause::NoLeader)));
        assert!(errors[remaining_count..].iter().all(|error| *error == expected_error));
        let mut reads: Vec<_> = (0..100)
            .map(|_| Task::new(harness.router.submit_read(build_read(available_name.clone()))))
            .collect();
        assert!(reads.iter_mut().all(|read| read.poll_output().is_none()), "a read was refused");
        let sent_count = harness.take_requests().iter().filter(|request| request.group == GroupId(0)).count();
        assert_eq!(sent_count, reads.len());
    }
}
