//! Leaders learn of the requests that a router holds or refuses.

use tailwater_types::{Operation, Term};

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
    assert_eq!(harness.delay_reports, [(NODES[0], vec![build_name("b")]), (NODES[0], Vec::new())]);
}

#[test]
fn report_unanswered_append_but_no_check_of_a_timer() {
    let mut harness = Harness::new();
    let _append = harness.router.submit_write(build_name("a"), build_append("x", None));
    let _check = harness.router.submit_write(build_name("b"), Operation::CheckTimer);
    assert_eq!(harness.take_requests().len(), 2);
    harness.advance_time(560);
    assert_eq!(harness.delay_reports, [(NODES[0], vec![build_name("a")])]);
}

#[test]
fn report_unknown_streams_to_every_group_until_after_the_last_refusal() {
    let mut harness = Harness::with_config(3, 400_000, 1);
    for _ in 0..2 {
        harness.router.record_unknown_refusal();
        harness.advance_time(500);
        assert_eq!(harness.delay_reports.len(), 3);
    }
    harness.advance_time(10_000);
    assert_eq!(harness.delay_reports.len(), 6);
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
