//! Leaders learn of the requests that a router holds or refuses.

use tailwater_types::Term;

use crate::harness::*;

#[test]
fn report_write_that_waits_for_a_leader_to_every_replica() {
    let mut harness = Harness::new();
    let _write = harness.router.submit_write(build_name("a"), build_append("x", None));
    let request = harness.take_request();
    harness.advance_time(1000);
    assert_eq!(harness.delay_reports, []);
    harness.send_reply(&request, build_hint(None, Term::ZERO));
    harness.advance_time(500);
    assert_eq!(harness.delay_reports, NODES.map(|node| (node, vec![build_name("a")])));
}

#[test]
fn report_refused_writes_once_and_omit_names_beyond_the_limit() {
    let mut harness = Harness::with_config(1, 400_000, 1);
    let _writes = ["a", "b"]
        .map(|name| harness.router.submit_write(build_name(name), build_append(vec![0; 400_000], None)));
    harness.advance_time(1000);
    (0..10_000).for_each(|index| harness.router.record_refusal(&build_name(&index.to_string())));
    harness.advance_time(1000);
    assert_eq!(harness.delay_reports, [(NODES[0], vec![build_name("b")]), (NODES[0], Vec::new())]);
}
