//! Large writes, which wait for their leader's grant.

use tailwater_router::{FeedLimits, RouteError, UnavailableCause};
use tailwater_types::*;

use crate::harness::{GROUP, Harness, NODES, Task, build_append, build_name};

fn create_harness() -> Harness {
    let harness = Harness::new();
    harness
        .router
        .set_feed_limits(FeedLimits { cluster_version: ClusterVersion::RELEASE_0_4, ..Default::default() });
    harness
}

fn build_large_append() -> Operation {
    build_append(vec![0; 1 << 20], None)
}

fn take_offer(harness: &mut Harness) -> u64 {
    match harness.take_messages()[..] {
        [(_, Message::OfferWrite(offer))] => offer.attempt.request_id,
        ref messages => panic!("expected one offer among {} messages", messages.len()),
    }
}

fn grant_offer(harness: &Harness, request_id: u64) {
    let reply = Box::new(Reply::Granted(GROUP));
    harness.deliver_message(NODES[0], Message::Reply { worker: 0, request_id, reply });
}

#[test]
fn send_a_large_write_and_its_successors_after_the_grant() {
    let mut harness = create_harness();
    let _large_write = harness.router.submit_write(build_name("a"), build_large_append());
    let request_id = take_offer(&mut harness);
    let _writes =
        ["a", "b"].map(|name| harness.router.submit_write(build_name(name), build_append("x", None)));
    assert!(
        matches!(harness.take_request().request, Request::Write(command) if command.name.as_str() == "b")
    );
    grant_offer(&harness, request_id);
    let requests = harness.take_requests();
    assert_eq!((requests.len(), requests[0].request_id), (2, request_id));
}

#[test]
fn offer_nothing_before_the_upgrade_is_finalized() {
    let mut harness = Harness::new();
    let _write = harness.router.submit_write(build_name("a"), build_large_append());
    assert!(matches!(harness.take_request().request, Request::Write(_)));
}

#[test]
fn know_that_an_unanswered_offer_has_no_effect_and_return_its_late_grant() {
    let mut harness = create_harness();
    let mut write = Task::new(harness.router.submit_write(build_name("a"), build_large_append()));
    let request_id = take_offer(&mut harness);
    harness.advance_time(21_000);
    assert_eq!(write.poll_output(), Some(Err(RouteError::Unavailable(UnavailableCause::NoLeader))));
    grant_offer(&harness, request_id);
    harness.flush_router();
    assert_eq!(harness.cancelled_ids, [request_id]);
}
