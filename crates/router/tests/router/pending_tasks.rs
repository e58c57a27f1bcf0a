//! A leader's pending tasks against a scripted group.

use std::task::{Context, Waker};
use std::time::Duration;

use tailwater_router::PendingTaskRunner;
use tailwater_types::*;

use crate::harness::*;

#[test]
fn check_timers_while_a_release_waits_for_its_source() {
    let (mut harness, mut runner) = (Harness::new(), PendingTaskRunner::default());
    let [source, fork] =
        ["source", "fork"].map(|name| Incarnation { name: build_name(name), stream_id: StreamId(1) });
    let release = PinRelease { source, fork, raises_fence: false };
    let (mut timer_query_count, mut unpin_count) = (0, 0);
    for time_ms in (0..2_500).step_by(20) {
        runner.handle_tick(Duration::from_millis(time_ms), &harness.router, || vec![GROUP]);
        runner.poll_releases(&mut Context::from_waker(Waker::noop()));
        for sent in harness.take_requests() {
            let answer = match &sent.request {
                Request::Query(query) if **query == Query::ListReleases => {
                    Answer::Releases(vec![(0, release.clone())])
                }
                Request::Query(_) => {
                    timer_query_count += 1;
                    Answer::PendingTasks(PendingTasks { has_releases: true, timers: Vec::new() })
                }
                _ => {
                    unpin_count += 1;
                    continue;
                }
            };
            harness.send_reply(&sent, Reply::Answer(Box::new(answer)));
        }
    }
    assert_eq!((timer_query_count, unpin_count), (3, 1));
}

#[test]
fn cancel_a_timer_check_that_waits_for_the_store() {
    let (mut harness, mut runner) = (Harness::new(), PendingTaskRunner::default());
    runner.handle_tick(Duration::ZERO, &harness.router, || vec![GROUP]);
    let tasks = PendingTasks { has_releases: false, timers: vec![(UnixMillis::ZERO, build_name("s"))] };
    let mut request_id = 0;
    for reply in [Reply::Answer(Box::new(Answer::PendingTasks(tasks))), Reply::ColdPage { page_bytes: 1 }] {
        let request = harness.take_request();
        harness.send_reply(&request, reply);
        runner.handle_tick(Duration::ZERO, &harness.router, || vec![GROUP]);
        request_id = request.request_id;
    }
    harness.flush_router();
    assert_eq!(harness.cancelled_ids, [request_id]);
}

/// A deleting request takes the absence of a queued release for the end of its cascade.
#[test]
fn complete_release_only_after_the_cascade_of_its_removed_source() {
    let (mut harness, mut runner) = (Harness::new(), PendingTaskRunner::default());
    let [release, source_release] = [["source", "fork"], ["root", "source"]].map(|names| {
        let [source, fork] = names.map(|name| Incarnation { name: build_name(name), stream_id: StreamId(1) });
        PinRelease { source, fork, raises_fence: false }
    });
    let mut steps = Vec::new();
    for _ in 0..10 {
        runner.handle_tick(Duration::ZERO, &harness.router, || vec![GROUP]);
        runner.poll_releases(&mut Context::from_waker(Waker::noop()));
        for sent in harness.take_requests() {
            let reply = match &sent.request {
                Request::Query(query) => Reply::Answer(Box::new(match **query {
                    Query::ListReleases => Answer::Releases(vec![(0, release.clone())]),
                    Query::FindForkRelease(_) => Answer::Releases(vec![(1, source_release.clone())]),
                    _ => Answer::PendingTasks(PendingTasks { has_releases: true, timers: Vec::new() }),
                })),
                Request::Write(StreamCommand { operation: Operation::Fork(step), .. }) => {
                    steps.push((**step).clone());
                    let outcome = match steps.len() {
                        1 => Outcome::Rejected(StreamError::NotFound),
                        _ => Outcome::Deleted,
                    };
                    Reply::Applied { outcome, index: LogIndex(1), feedback: Default::default() }
                }
                request => panic!("unexpected {request:?}"),
            };
            harness.send_reply(&sent, reply);
        }
    }
    assert_eq!(
        steps,
        [ForkStep::Unpin(release), ForkStep::Unpin(source_release), ForkStep::CompleteReleases(1)]
    );
}

#[test]
fn search_releases_of_removed_sources_concurrently() {
    let (mut harness, mut runner) = (Harness::new(), PendingTaskRunner::default());
    let build_entry = |index| {
        let [source, fork] =
            ["source", "fork"].map(|name| Incarnation { name: build_name(name), stream_id: StreamId(index) });
        (index, PinRelease { source, fork, raises_fence: false })
    };
    let mut search_count = 0;
    for _ in 0..10 {
        runner.handle_tick(Duration::ZERO, &harness.router, || vec![GROUP]);
        runner.poll_releases(&mut Context::from_waker(Waker::noop()));
        for sent in harness.take_requests() {
            let reply = match &sent.request {
                Request::Query(query) => Reply::Answer(Box::new(match **query {
                    Query::ListReleases => Answer::Releases((0..4).map(build_entry).collect()),
                    Query::FindForkRelease(_) => {
                        search_count += 1;
                        continue;
                    }
                    _ => Answer::PendingTasks(PendingTasks { has_releases: true, timers: Vec::new() }),
                })),
                _ => Reply::Applied {
                    outcome: Outcome::Rejected(StreamError::NotFound),
                    index: LogIndex(1),
                    feedback: Default::default(),
                },
            };
            harness.send_reply(&sent, reply);
        }
    }
    assert_eq!(search_count, 4);
}

/// Runs the queues of `group_count` groups, whose passes start 100 ms apart, and each have two aborted forks of one
/// source. Returns the times at which its fence rose.
fn release_aborted_forks(group_count: u64, has_direct_release: bool) -> Vec<u64> {
    let mut harness = Harness::new();
    let mut runners = Vec::from_iter((0..group_count).map(|_| PendingTaskRunner::default()));
    let router = harness.router.clone();
    let build_entry = |index| {
        let [source, fork] = [("source", 1), ("fork", index)]
            .map(|(name, id)| Incarnation { name: build_name(name), stream_id: StreamId(id) });
        (index, PinRelease { source, fork, raises_fence: true })
    };
    let mut direct_release =
        has_direct_release.then(|| Task::new(Box::pin(router.release_pin(build_entry(0).1))));
    let (mut raise_times, mut start_times, mut completed_count) = (Vec::new(), Vec::new(), 0);
    for time_ms in (0..20_000).step_by(20) {
        direct_release.take_if(|release| release.poll_output().is_some());
        for (index, runner) in runners.iter_mut().enumerate() {
            let groups = Vec::from_iter((time_ms == 100 * index as u64).then_some(GROUP));
            if time_ms >= 100 * index as u64 {
                runner.handle_tick(Duration::from_millis(time_ms), &router, || groups);
                runner.poll_releases(&mut Context::from_waker(Waker::noop()));
            }
        }
        for sent in harness.take_requests() {
            let reply = match &sent.request {
                Request::Query(query) => Reply::Answer(Box::new(match **query {
                    Query::ListReleases => {
                        start_times.push(time_ms);
                        Answer::Releases((0..2).map(build_entry).collect())
                    }
                    Query::DescribeSource(_) => Answer::Source(Some(SourceState {
                        info: build_info(1, StreamOffset::ZERO),
                        is_soft_deleted: false,
                        pin_fence: raise_times.len() as u64,
                    })),
                    _ => Answer::PendingTasks(PendingTasks { has_releases: true, timers: Vec::new() }),
                })),
                Request::Write(StreamCommand { operation: Operation::Fork(step), .. }) => {
                    match &**step {
                        ForkStep::Unpin(release) => {
                            raise_times.extend(release.raises_fence.then_some(time_ms))
                        }
                        _ => {
                            assert!(
                                raise_times.last() > Some(&start_times[completed_count]),
                                "no later fence"
                            );
                            completed_count += 1;
                        }
                    }
                    let outcome = Outcome::Fork(ForkOutcome::Done);
                    Reply::Applied { outcome, index: LogIndex(1), feedback: Default::default() }
                }
                request => panic!("unexpected {request:?}"),
            };
            harness.send_reply(&sent, reply);
        }
        harness.advance_time(20);
    }
    assert_eq!(completed_count as u64, group_count);
    raise_times
}

/// Each raise refuses the pins of all concurrent forks of the source.
#[test]
fn share_one_raise_of_the_fence_among_aborted_forks() {
    assert_eq!(release_aborted_forks(1, true).len(), 1);
    let raise_times = release_aborted_forks(60, false);
    assert!(raise_times.windows(2).all(|times| times[1] - times[0] >= 2_000), "{raise_times:?}");
}

/// A failed release makes the next pass repeat all later ones, which then overload the group again.
#[test]
fn repeat_a_refused_read_of_the_pin_fence_within_its_pass() {
    let (mut harness, mut runner) = (Harness::new(), PendingTaskRunner::default());
    let [source, fork] =
        ["source", "fork"].map(|name| Incarnation { name: build_name(name), stream_id: StreamId(1) });
    let release = PinRelease { source, fork, raises_fence: true };
    let (mut pass_count, mut fence_read_count) = (0, 0);
    for time_ms in (0..900).step_by(20) {
        runner.handle_tick(Duration::from_millis(time_ms), &harness.router, || vec![GROUP]);
        runner.poll_releases(&mut Context::from_waker(Waker::noop()));
        for sent in harness.take_requests() {
            let Request::Query(query) = &sent.request else { panic!("unexpected {:?}", sent.request) };
            let answer = match **query {
                Query::ListReleases => {
                    pass_count += 1;
                    Answer::Releases(vec![(0, release.clone())])
                }
                Query::DescribeSource(_) => {
                    fence_read_count += 1;
                    harness.send_reply(&sent, Reply::Refused(Unavailability::GroupOverloaded));
                    continue;
                }
                _ => Answer::PendingTasks(PendingTasks { has_releases: true, timers: Vec::new() }),
            };
            harness.send_reply(&sent, Reply::Answer(Box::new(answer)));
        }
        harness.advance_time(20);
    }
    assert!(pass_count == 1 && fence_read_count > 1, "{fence_read_count} reads in {pass_count} passes");
}

#[test]
fn repeat_no_unpin_behind_a_release_that_fails() {
    let (mut harness, mut runner) = (Harness::new(), PendingTaskRunner::default());
    let build_release = |(index, source): (u64, &str)| {
        let [source, fork] = [source, "fork"]
            .map(|name| Incarnation { name: build_name(name), stream_id: StreamId(index + 1) });
        (index, PinRelease { source, fork, raises_fence: false })
    };
    let releases: Vec<_> = (0..).zip(["blocked", "free"]).map(build_release).collect();
    let (mut pass_count, mut unpin_count, mut completed_end) = (0, 0, None);
    for time_ms in (0..30_000).step_by(20) {
        runner.handle_tick(Duration::from_millis(time_ms), &harness.router, || vec![GROUP]);
        runner.poll_releases(&mut Context::from_waker(Waker::noop()));
        for sent in harness.take_requests() {
            let answer = match &sent.request {
                Request::Query(query) if **query == Query::ListReleases => {
                    pass_count += 1;
                    Answer::Releases(if completed_end.is_none() { releases.clone() } else { Vec::new() })
                }
                Request::Write(command) if command.name.as_str() == "blocked" && time_ms < 20_000 => {
                    harness.send_reply(&sent, Reply::Refused(Unavailability::GroupOverloaded));
                    continue;
                }
                Request::Write(command) => {
                    unpin_count += usize::from(command.name.as_str() == "free");
                    if let Operation::Fork(step) = &command.operation
                        && let ForkStep::CompleteReleases(end) = **step
                    {
                        completed_end = Some((end, time_ms >= 20_000));
                    }
                    let outcome = Outcome::Fork(ForkOutcome::Done);
                    harness.send_reply(
                        &sent,
                        Reply::Applied { outcome, index: LogIndex(1), feedback: Default::default() },
                    );
                    continue;
                }
                _ => Answer::PendingTasks(PendingTasks { has_releases: true, timers: Vec::new() }),
            };
            harness.send_reply(&sent, Reply::Answer(Box::new(answer)));
        }
        harness.advance_time(20);
    }
    assert!(pass_count > 3 && unpin_count == 1, "{unpin_count} unpins in {pass_count} passes");
    assert_eq!(completed_end, Some((2, true)));
}
