//! Leaders learn of the requests that a router holds or refuses.

use std::time::Duration;

use tailwater_router::{RouteError, UnavailableCause};
use tailwater_types::{Operation, ReadStart, Reply, Term, Unavailability};

use crate::harness::*;

#[test]
fn report_write_that_waits_for_a_leader_to_every_replica() {
    let mut harness = Harness::new();
    let _write = harness.router.submit_write(build_name("a"), build_append("x", None));
    let request = harness.take_request();
    harness.send_reply(&request, build_hint(None, Term::ZERO));
    harness.advance_time(280);
    assert_eq!(harness.delay_reports, []);
    harness.advance_time(280);
    assert_eq!(harness.delay_reports, NODES.map(|node| (node, vec![build_name("a")])));
}

#[test]
fn report_refused_writes_once_and_omit_names_beyond_the_limit() {
    let mut harness = Harness::with_config(1, 400_000, 1);
    let writes = ["a", "b"]
        .map(|name| harness.router.submit_write(build_name(name), build_append(vec![0; 400_000], None)));
    drop(writes);
    harness.advance_time(1000);
    (0..10_000).for_each(|index| harness.router.record_refusal(&build_name(&index.to_string())));
    harness.advance_time(1000);
    let name_counts: Vec<_> =
        harness.delay_reports.iter().step_by(NODES.len()).map(|(_, names)| names.len()).collect();
    assert_eq!(harness.delay_reports[0], (NODES[0], vec![build_name("b")]));
    assert!(matches!(name_counts[..], [1, 1000..10_000, 0]), "{name_counts:?}");
}

#[test]
fn report_unanswered_append_but_no_check_of_a_timer() {
    let mut harness = Harness::new();
    let _append = harness.router.submit_write(build_name("a"), build_append("x", None));
    let _check = harness.router.submit_write(build_name("b"), Operation::CheckTimer);
    assert_eq!(harness.take_requests().len(), 2);
    harness.advance_time(560);
    assert_eq!(harness.delay_reports, NODES.map(|node| (node, vec![build_name("a")])));
}

#[test]
fn report_unknown_streams_to_every_group_until_after_the_last_refusal() {
    let mut harness = Harness::with_config(3, 400_000, 1);
    for _ in 0..2 {
        harness.router.record_awaited_retry(None, Duration::ZERO);
        harness.advance_time(500);
        assert_eq!(harness.delay_reports.len(), 3 * NODES.len());
    }
    harness.advance_time(10_000);
    assert_eq!(harness.delay_reports.len(), 6 * NODES.len());
    assert!(harness.delay_reports.iter().all(|(_, names)| names.is_empty()));
}

#[test]
fn give_first_attempt_of_large_write_time_for_its_transfer() {
    let mut harness = Harness::new();
    let _write = harness.router.submit_write(build_name("a"), build_append(vec![0; 8 << 20], None));
    harness.take_request();
    harness.advance_time(9_500);
    assert_eq!(harness.take_requests().len(), 0);
    harness.advance_time(1_000);
    assert!(!harness.take_requests().is_empty());
}

#[test]
fn report_read_that_its_leader_refuses() {
    let mut harness = Harness::new();
    let _tail = harness.router.open_tail(build_name("a"), ReadStart::Tail);
    let request = harness.take_request();
    harness.send_reply(&request, Reply::Refused(Unavailability::Overloaded));
    harness.advance_time(260);
    assert_eq!(harness.delay_reports, NODES.map(|node| (node, vec![build_name("a")])));
}

#[test]
fn extend_attempt_that_waits_for_the_store_until_its_refusal_or_the_longest_timeout() {
    for is_refused in [true, false] {
        let mut harness = Harness::new();
        let mut write = Task::new(harness.router.submit_write(build_name("a"), build_append("x", Some(0))));
        let request = harness.take_request();
        for _ in 0..11 {
            harness.advance_time(1000);
            harness.send_reply(&request, Reply::Loading);
        }
        assert_eq!(harness.take_requests().len(), 0);
        if is_refused {
            harness.send_reply(&request, Reply::Refused(Unavailability::StorageUnavailable));
            let expected_error = RouteError::Unavailable(UnavailableCause::StorageUnavailable);
            assert_eq!(write.poll_output(), Some(Err(expected_error)));
        } else {
            harness.advance_time(1200);
            assert!(!harness.take_requests().is_empty());
        }
    }
}

#[test]
fn report_parked_append_only_once_its_attempt_has_ended() {
    let mut harness = Harness::new();
    let _write = harness.router.submit_write(build_name("a"), build_append("x", Some(2)));
    let request = harness.take_request();
    harness.send_reply(&request, Reply::Parked);
    harness.advance_time(2500);
    assert_eq!(harness.delay_reports, []);
    harness.send_reply(&request, build_hint(None, Term::ZERO));
    harness.advance_time(260);
    assert!(!harness.delay_reports.is_empty());
}

#[test]
fn repeat_reports_every_two_seconds_within_a_bounded_size() {
    for stream_count in [1, 2000] {
        let mut harness = Harness::new();
        let names: Vec<_> = (0..stream_count).map(|index| build_name(&format!("{index:0200}"))).collect();
        for _ in 0..70 {
            names.iter().for_each(|name| harness.router.record_refusal(name));
            harness.advance_time(100);
        }
        let reports =
            harness.delay_reports.iter().filter(|(node, names)| *node == NODES[0] && !names.is_empty());
        let name_counts: Vec<_> = reports.map(|(_, names)| names.len()).collect();
        assert!(
            name_counts.len() == 4 && name_counts.iter().all(|count| 200 * count <= 64 << 10),
            "{name_counts:?}"
        );
    }
}

#[test]
fn repeat_report_of_refusal_until_the_retry_of_its_client() {
    for name in [Some(build_name("a")), None] {
        let mut harness = Harness::new();
        harness.router.record_awaited_retry(name.as_ref().map(|name| (name, false)), Duration::from_secs(20));
        for interval in 0..15 {
            harness.advance_time(2_000);
            let reports = std::mem::take(&mut harness.delay_reports);
            let expected_report = (NODES[0], Vec::from_iter(name.clone()));
            assert!(
                interval >= 10 || reports.contains(&expected_report),
                "{reports:?} in interval {interval}"
            );
            assert!(interval < 12 || reports.is_empty(), "{reports:?} in interval {interval}");
        }
    }
}

#[test]
fn announce_time_of_retry_once_to_each_replica() {
    use tailwater_types::{AwaitedRetries, ClusterVersion, GroupId, Message};
    let (mut harness, cluster_version) = (Harness::new(), ClusterVersion::RELEASE_0_4_REPAIRS);
    harness.router.set_feed_limits(tailwater_router::FeedLimits { cluster_version, ..Default::default() });
    for _ in 0..3 {
        harness.router.record_awaited_retry(Some((&build_name("a"), false)), Duration::from_secs(20));
        harness.advance_time(500);
    }
    let names = vec![build_name("a")];
    let retries = AwaitedRetries { group: GroupId(0), is_write: false, delay_seconds: 18, names };
    assert_eq!(harness.messages, NODES.map(|node| (node, Message::AwaitedRetries(retries.clone()))));
}

#[test]
fn announce_time_of_retry_of_unknown_streams_once_to_each_replica() {
    use tailwater_types::{AwaitedRetries, ClusterVersion, GroupId, Message};
    let (mut harness, cluster_version) = (Harness::new(), ClusterVersion::RELEASE_0_4_REPAIRS);
    harness.router.set_feed_limits(tailwater_router::FeedLimits { cluster_version, ..Default::default() });
    for _ in 0..3 {
        harness.router.record_awaited_retry(None, Duration::from_secs(20));
        harness.advance_time(500);
    }
    let retries = AwaitedRetries { group: GroupId(0), is_write: true, delay_seconds: 18, names: Vec::new() };
    assert_eq!(harness.messages, NODES.map(|node| (node, Message::AwaitedRetries(retries.clone()))));
}

#[test]
fn repeat_report_of_recent_refusal_after_a_link_reset() {
    for (start_ms, reset_delay_ms) in [(0, 200), (1_000, 1_400), (1_700, 600), (1_700, 1_400)] {
        let mut harness = Harness::new();
        harness.advance_time(start_ms);
        harness.router.record_awaited_retry(Some((&build_name("a"), true)), Duration::from_secs(2));
        harness.advance_time(reset_delay_ms);
        let count_repeated_reports = |harness: &mut Harness| {
            harness.delay_reports.clear();
            harness.router.handle_link_reset(NODES[1], harness.now);
            harness.advance_time(300);
            harness.delay_reports.len()
        };
        let report_count = count_repeated_reports(&mut harness);
        assert_eq!(report_count, NODES.len(), "start_ms={start_ms}, reset_delay_ms={reset_delay_ms}");
        // Further resets do not keep the stream alive.
        (0..7).for_each(|_| _ = count_repeated_reports(&mut harness));
        assert_eq!(count_repeated_reports(&mut harness), 0);
    }
}

#[test]
fn count_consecutive_pauses_as_one_wait_of_up_to_25_seconds() {
    let (harness, pause) = (Harness::new(), Duration::from_secs(5));
    let cluster_version = tailwater_types::ClusterVersion::RELEASE_0_4_REPAIRS;
    harness.router.set_feed_limits(tailwater_router::FeedLimits { cluster_version, ..Default::default() });
    for (pause_count, expected_start_index) in (1..).zip([0, 0, 0, 0, 1, 2]) {
        let start_time = harness.router.record_pause(pause, harness.now + pause * pause_count);
        assert_eq!(start_time, Some(harness.now + pause * expected_start_index), "pause_count={pause_count}");
    }
}

#[test]
fn stop_no_clock_for_a_pause_before_the_upgrade_is_finalized() {
    let mut harness = Harness::new();
    harness.advance_time(1_000);
    harness.router.record_pause(Duration::from_millis(400), harness.now);
    harness.advance_time(5_000);
    assert_eq!(harness.delay_reports, []);
}

#[test]
fn follow_the_oldest_unnamed_wait_until_after_its_end() {
    let mut harness = Harness::new();
    let find_start_ms =
        |harness: &Harness| harness.router.update_unnamed_waits(harness.now).map(|time| time.as_millis());
    let start_ms = harness.now.as_millis();
    assert_eq!(find_start_ms(&harness), None);
    let first_wait = harness.router.begin_unnamed_wait();
    harness.advance_time(200);
    assert_eq!(find_start_ms(&harness), None);
    let second_wait = harness.router.begin_unnamed_wait();
    harness.advance_time(800);
    drop(first_wait);
    harness.advance_time(2_000);
    drop((second_wait, harness.router.begin_unnamed_wait()));
    for expected_start_ms in [Some(start_ms), Some(start_ms + 200), None] {
        harness.advance_time(1_500);
        assert_eq!(find_start_ms(&harness), expected_start_ms);
    }
    // A leader of an earlier cluster version knows no unnamed waits.
    assert!(harness.delay_reports.contains(&(NODES[0], Vec::new())));
}
