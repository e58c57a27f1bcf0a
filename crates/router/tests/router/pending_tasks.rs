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
