//! Inactivity timers count only the time in which the group accepts writes.

use std::time::Duration;

use tailwater_replication::{Job, NodeCondition};
use tailwater_streams::archive::{ArchiveLookup, ArchiveState, DueTimes};
use tailwater_streams::{Command, RowSource};
use tailwater_types::{
    Answer, Append, Bytes, Create, Expiry, ForkStep, Incarnation, IncarnationCondition, Message,
    MetadataUpdate, OffsetToken, Operation, Outcome, Query, Reply, Request, StreamCommand, StreamError,
    StreamId, StreamOffset,
};

use crate::cluster::{GROUP, NODES, TestCluster, build_append, build_name, build_read, build_write};

const TIMEOUT_SECONDS: u32 = 20;
const TIMEOUT: Duration = Duration::from_secs(TIMEOUT_SECONDS as u64);
const OUTAGE_DURATION: Duration = Duration::from_secs(50);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Timer {
    Ttl,
    Retention,
    WriterTimeout,
    ExpiresAt,
}

fn start_timer(timer: Timer) -> TestCluster {
    let mut cluster = TestCluster::create();
    cluster.call_node(1, build_write(Operation::Delete));
    let expiry = match timer {
        Timer::Ttl => Expiry::IdleSeconds(TIMEOUT.as_secs()),
        Timer::ExpiresAt => Expiry::At(cluster.get_wall_time() + TIMEOUT.as_millis() as u64),
        Timer::Retention | Timer::WriterTimeout => Expiry::Retention,
    };
    cluster.create_stream(expiry, (timer == Timer::WriterTimeout).then_some(TIMEOUT_SECONDS));
    cluster
}

/// Runs the leader's background checks, and returns whether the stream is closed or gone.
fn has_fired(cluster: &mut TestCluster, timer: Timer) -> bool {
    let leader = cluster.wait_for_leader(&NODES);
    let term = cluster[leader].get_status().term;
    let retention_ms = (timer == Timer::Retention).then_some(TIMEOUT.as_millis() as u64);
    cluster[leader].shard.propose_command(
        GROUP,
        term,
        Command::Expire { name: build_name("stream"), retention_ms },
        0,
    );
    cluster.call_node(leader, build_write(Operation::CheckTimer));
    match cluster.call_node(leader, build_read("stream", false)) {
        Reply::Read(Ok(page)) => page.info.close_reason.is_some(),
        Reply::Read(Err(StreamError::NotFound)) => true,
        reply => panic!("the read got {reply:?}"),
    }
}

/// Checks that `run_fault` neither advances nor restarts a timer that is half elapsed.
fn assert_timers_ignore(run_fault: impl Fn(&mut TestCluster)) {
    for timer in [Timer::Ttl, Timer::Retention, Timer::WriterTimeout] {
        let mut cluster = start_timer(timer);
        cluster.advance_time(TIMEOUT / 2);
        run_fault(&mut cluster);
        cluster.advance_time(TIMEOUT * 4 / 10);
        assert!(!has_fired(&mut cluster, timer), "{timer:?} fired early");
        cluster.advance_time(TIMEOUT / 2);
        assert!(has_fired(&mut cluster, timer), "{timer:?} did not fire");
    }
}

fn interrupt_network(cluster: &mut TestCluster) {
    cluster.drop_packets(|_| true);
    cluster.advance_time(OUTAGE_DURATION);
    cluster.heal_network();
}

/// Calls `set_fault` for every node at the start and at the end of an outage.
fn assert_timers_ignore_node_fault(set_fault: impl Fn(&mut TestCluster, u32, bool)) {
    assert_timers_ignore(|cluster| {
        NODES.into_iter().for_each(|id| set_fault(cluster, id, true));
        cluster.advance_time(OUTAGE_DURATION);
        NODES.into_iter().for_each(|id| set_fault(cluster, id, false));
    });
}

#[test]
fn ignore_time_without_quorum() {
    assert_timers_ignore(interrupt_network);
}

#[test]
fn ignore_time_at_hot_budget() {
    assert_timers_ignore_node_fault(|cluster, id, is_full| {
        cluster[id].shard.set_condition(NodeCondition { is_full, ..NodeCondition::default() });
    });
}

#[test]
fn ignore_pause_of_all_nodes() {
    assert_timers_ignore_node_fault(|cluster, id, is_paused| cluster[id].is_paused = is_paused);
}

#[test]
fn ignore_downtime_of_all_nodes() {
    assert_timers_ignore_node_fault(|cluster, id, is_down| {
        cluster[id].is_paused = is_down;
        cluster.restart_node(id);
    });
}

#[test]
fn ignore_time_in_which_nothing_commits() {
    assert_timers_ignore_node_fault(|cluster, id, is_hung| {
        cluster[id].is_wal_hung = is_hung;
        cluster.send_request(1, 1, build_write(Operation::CheckTimer));
    });
}

#[test]
fn ignore_forward_step_of_all_wall_clocks() {
    assert_timers_ignore(|cluster| NODES.into_iter().for_each(|id| cluster[id].clock_offset_ms = 1 << 36));
}

#[test]
fn expire_at_absolute_time_despite_outage() {
    let mut cluster = start_timer(Timer::ExpiresAt);
    interrupt_network(&mut cluster);
    assert!(has_fired(&mut cluster, Timer::ExpiresAt));
}

#[test]
fn describe_name_as_free_from_its_expiry_on_also_after_the_leader_fails() {
    for timer in [Timer::Ttl, Timer::ExpiresAt] {
        let mut cluster = start_timer(timer);
        let find_incarnation = |cluster: &mut TestCluster, node| {
            let query = Query::DescribeName(build_name("stream"));
            match cluster.call_node(node, Request::Query(Box::new(query))) {
                Reply::Answer(answer) => match *answer {
                    Answer::Name(state) => state.stream_id,
                    answer => panic!("the query got {answer:?}"),
                },
                reply => panic!("the query got {reply:?}"),
            }
        };
        cluster.advance_time(TIMEOUT / 2);
        assert!(find_incarnation(&mut cluster, 1).is_some(), "{timer:?}");
        cluster.advance_time(TIMEOUT * 7 / 10);
        assert_eq!(find_incarnation(&mut cluster, 1), None, "{timer:?}");
        cluster.isolate_node(1);
        let leader = cluster.wait_for_leader(&[2, 3]);
        assert_eq!(find_incarnation(&mut cluster, leader), None, "{timer:?}");
    }
}

#[test]
fn reach_retention_although_every_term_is_shorter() {
    let mut cluster = start_timer(Timer::Retention);
    for _ in 0..6 {
        let leader = cluster.wait_for_leader(&NODES);
        cluster.restart_node(leader);
        cluster.advance_time(TIMEOUT / 4);
    }
    assert!(has_fired(&mut cluster, Timer::Retention));
}

#[test]
fn restart_timers_at_keep_alive_without_waking_readers() {
    let keep_alive =
        Append { media_type: None, data: Bytes::new(), producer: None, stream_sequence: None, close: None };
    for timer in [Timer::Ttl, Timer::Retention, Timer::WriterTimeout] {
        let mut cluster = start_timer(timer);
        cluster.read_stream(1, true);
        for _ in 0..3 {
            cluster.advance_time(TIMEOUT * 3 / 4);
            assert!(!has_fired(&mut cluster, timer), "{timer:?} fired early");
            cluster.call_node(1, build_write(Operation::Append(keep_alive.clone())));
        }
        assert!(cluster.router_inbox.is_empty(), "{:?}", cluster.router_inbox);
        cluster.advance_time(TIMEOUT * 5 / 4);
        assert!(has_fired(&mut cluster, timer), "{timer:?} did not fire");
    }
}

#[test]
fn compensate_for_time_until_outage_is_detected() {
    for check_phase_ms in (0..500).step_by(100) {
        let mut cluster = start_timer(Timer::WriterTimeout);
        cluster.advance_time(Duration::from_millis(check_phase_ms));
        cluster.append_bytes(1, 0, 1);
        cluster.advance_time(TIMEOUT - Duration::from_millis(1100));
        NODES.into_iter().for_each(|id| cluster[id].is_wal_hung = true);
        for _ in 0..19 {
            cluster.send_request(1, 1, build_write(Operation::CheckTimer));
            cluster.advance_time(Duration::from_millis(100));
        }
        NODES.into_iter().for_each(|id| cluster[id].is_wal_hung = false);
        cluster.advance_time(Duration::from_secs(1));
        assert!(!has_fired(&mut cluster, Timer::WriterTimeout), "the start of the outage was counted");
        cluster.advance_time(Duration::from_secs(3));
        assert!(has_fired(&mut cluster, Timer::WriterTimeout));
    }
}

#[test]
fn ignore_time_in_which_writes_can_wait_on_the_link_of_a_voter() {
    let mut cluster = start_timer(Timer::WriterTimeout);
    cluster.advance_time(TIMEOUT - Duration::from_millis(1500));
    cluster.isolate_node(3);
    cluster.advance_time(Duration::from_millis(2500));
    assert!(!has_fired(&mut cluster, Timer::WriterTimeout), "the timer fired while a voter was silent");
    cluster.advance_time(Duration::from_secs(3));
    assert!(has_fired(&mut cluster, Timer::WriterTimeout), "a dead voter has stopped the timer");
}

#[test]
fn renew_ttl_at_trim_fork_duplicate_and_repeated_creation() {
    for request_index in 0..4 {
        let mut cluster = start_timer(Timer::Ttl);
        cluster.append_bytes(1, 0, 1);
        let stream_id = cluster.read_stream(1, false).info.stream_id;
        let fork = Incarnation { name: build_name("fork"), stream_id: StreamId(99) };
        let requests = [
            build_write(Operation::Trim(OffsetToken { stream_id, offset: StreamOffset(1) })),
            build_write(Operation::Fork(Box::new(ForkStep::Pin { source_id: stream_id, fork, fence: 0 }))),
            build_append(0, 1),
            build_write(Operation::Create(Create {
                content_type: "application/octet-stream".into(),
                expiry: Expiry::IdleSeconds(TIMEOUT.as_secs()),
                data: Bytes::new(),
                close: None,
                writer_timeout_seconds: None,
            })),
        ];
        let request = &requests[request_index];
        cluster.advance_time(TIMEOUT * 3 / 4);
        cluster.call_node(1, request.clone());
        cluster.advance_time(TIMEOUT * 3 / 4);
        assert!(!has_fired(&mut cluster, Timer::Ttl), "{request:?} did not renew the TTL");
    }
}

#[test]
fn renew_ttl_at_fence_and_repeated_closure() {
    let close = Some(tailwater_types::CloseReason::Completed);
    for operation in [
        Operation::FenceProducer(tailwater_types::ProducerFence { id: "producer".into(), epoch: 0 }),
        Operation::Append(Append {
            media_type: None,
            data: Bytes::new(),
            producer: None,
            stream_sequence: None,
            close,
        }),
    ] {
        let mut cluster = start_timer(Timer::Ttl);
        for _ in 0..3 {
            let reply = cluster.call_node(1, build_write(operation.clone()));
            assert!(
                matches!(reply, Reply::Applied { outcome: tailwater_types::Outcome::Appended(_), .. }),
                "{operation:?} got {reply:?}"
            );
            cluster.advance_time(TIMEOUT * 3 / 4);
        }
    }
}

/// The node of a tail or a download can crash just before its next renewal, which is due after 5% of the TTL.
#[test]
fn keep_stream_for_one_ttl_after_the_next_renewal_is_due() {
    for read_delay_percent in [1, 2, 4, 6, 9, 50] {
        let mut cluster = start_timer(Timer::Ttl);
        cluster.advance_time(TIMEOUT * read_delay_percent / 100);
        let Request::Read(mut read) = build_read("stream", false) else { unreachable!() };
        read.renews_ttl = true;
        cluster.call_node(1, Request::Read(read));
        cluster.advance_time(TIMEOUT * 106 / 100);
        assert!(!has_fired(&mut cluster, Timer::Ttl), "early expiry after a read at {read_delay_percent}%");
        cluster.advance_time(TIMEOUT * 4 / 100 + Duration::from_millis(300));
        assert!(has_fired(&mut cluster, Timer::Ttl), "late expiry after a read at {read_delay_percent}%");
    }
}

/// Sends the read with which a tail on `node` renews its stream, and returns the request's ID.
fn renew_tail(cluster: &mut TestCluster, node: u32, name: &str) -> u64 {
    let Request::Read(mut read) = build_read(name, true) else { unreachable!() };
    read.renews_ttl = true;
    let leader = cluster.wait_for_leader(&NODES);
    let request_id = cluster.send_request(node, leader, Request::Read(read));
    assert!(matches!(cluster.find_reply(request_id), Some(Reply::Read(Ok(_)))));
    request_id
}

fn unsubscribe_tail(cluster: &mut TestCluster, node: u32, last_request_id: u64) {
    let leader = cluster.wait_for_leader(&NODES);
    let stream_id = cluster.read_stream(leader, false).info.stream_id;
    let message = Message::Unsubscribe { group: GROUP, worker: 0, stream_id, last_request_id };
    cluster.send_message(node, leader, message);
}

fn replace_leader(cluster: &mut TestCluster) {
    cluster.isolate_node(1);
    cluster.wait_for_leader(&[2, 3]);
    cluster.heal_network();
    cluster.advance_time(Duration::from_secs(1));
}

#[test]
fn count_tail_for_25_s_after_its_missed_renewal() {
    let events: [fn(&mut TestCluster, u64); 6] = [
        |_, _| {},
        |cluster, _| cluster.restart_node(3),
        |cluster, _| replace_leader(cluster),
        // An earlier `Unsubscribe` of the same worker arrives late.
        |cluster, request_id| unsubscribe_tail(cluster, 3, request_id - 1),
        |cluster, _| {
            let request_id = renew_tail(cluster, 2, "stream");
            unsubscribe_tail(cluster, 2, request_id);
        },
        |cluster, _| {
            replace_leader(cluster);
            let request_id = renew_tail(cluster, 2, "stream");
            unsubscribe_tail(cluster, 2, request_id);
        },
    ];
    for (index, run_event) in events.into_iter().enumerate() {
        let mut cluster = start_timer(Timer::Ttl);
        let request_id = renew_tail(&mut cluster, 3, "stream");
        run_event(&mut cluster, request_id);
        cluster.advance_time(TIMEOUT + Duration::from_secs(25));
        assert!(!has_fired(&mut cluster, Timer::Ttl), "early expiry after event {index}");
        // An election also stops the service clock.
        let has_election = cluster[1].get_status().term > start_timer(Timer::Ttl)[1].get_status().term;
        cluster.advance_time(TIMEOUT / 10 + Duration::from_secs(if has_election { 3 } else { 0 }));
        assert!(has_fired(&mut cluster, Timer::Ttl), "late expiry after event {index}");
    }
}

fn patch_short_ttl(cluster: &mut TestCluster) {
    send_short_ttl(cluster, Operation::UpdateMetadata);
}

fn send_short_ttl(cluster: &mut TestCluster, build_operation: impl Fn(MetadataUpdate) -> Operation) {
    let leader = cluster.wait_for_leader(&NODES);
    let stream_id = cluster.read_stream(leader, false).info.stream_id;
    let update = MetadataUpdate {
        expected_version: Default::default(),
        attributes: None,
        expiry: Expiry::IdleSeconds(5),
    };
    let Request::Write(mut command) = build_write(build_operation(update)) else { unreachable!() };
    command.condition = Some(IncarnationCondition::Equals(stream_id));
    let reply = cluster.call_node(leader, Request::Write(command));
    assert!(matches!(reply, Reply::Applied { outcome: Outcome::MetadataUpdated(_), .. }), "{reply:?}");
}

#[test]
fn count_silent_tail_for_25_s_when_a_patch_sets_a_short_ttl() {
    let events: [fn(&mut TestCluster); 5] = [
        patch_short_ttl,
        |cluster| {
            let request_id = tailwater_types::ClientRequestId(std::num::NonZeroU64::MIN);
            send_short_ttl(cluster, |update| Operation::UpdateMetadataOnce(update, request_id));
        },
        |cluster| {
            patch_short_ttl(cluster);
            replace_leader(cluster);
        },
        |cluster| {
            replace_leader(cluster);
            patch_short_ttl(cluster);
        },
        |cluster| {
            cluster.restart_node(3);
            patch_short_ttl(cluster);
        },
    ];
    for expiry in [Expiry::Retention, Expiry::IdleSeconds(3600)] {
        for (index, run_event) in events.into_iter().enumerate() {
            let mut cluster = TestCluster::create();
            cluster.call_node(1, build_write(Operation::Delete));
            cluster.create_stream(expiry, None);
            renew_tail(&mut cluster, 3, "stream");
            run_event(&mut cluster);
            cluster.advance_time(Duration::from_secs(27));
            assert!(!has_fired(&mut cluster, Timer::Ttl), "early expiry of {expiry:?} after event {index}");
            cluster.advance_time(Duration::from_secs(7));
            assert!(has_fired(&mut cluster, Timer::Ttl), "late expiry of {expiry:?} after event {index}");
        }
    }
}

#[test]
fn count_tail_of_a_cut_off_follower_when_a_patch_sets_a_short_ttl() {
    for subscribes in [false, true] {
        let mut cluster = TestCluster::create_at_newest_version();
        cluster.read_replica(3, subscribes);
        cluster.advance_time(Duration::from_secs(60));
        cluster.read_replica(3, false);
        cluster
            .drop_packets(|packet| packet.destination == 3 && matches!(packet.message, Message::Raft { .. }));
        patch_short_ttl(&mut cluster);
        cluster.advance_time(Duration::from_secs(27));
        assert_eq!(has_fired(&mut cluster, Timer::Ttl), !subscribes);
        cluster.advance_time(Duration::from_secs(7));
        assert!(has_fired(&mut cluster, Timer::Ttl));
    }
}

#[test]
fn hold_no_patched_ttl_without_a_tail() {
    for has_tail in [false, true] {
        let mut cluster = TestCluster::create();
        let request_id = has_tail.then(|| renew_tail(&mut cluster, 3, "stream"));
        patch_short_ttl(&mut cluster);
        request_id.into_iter().for_each(|request_id| unsubscribe_tail(&mut cluster, 3, request_id));
        cluster.advance_time(Duration::from_secs(6));
        assert!(has_fired(&mut cluster, Timer::Ttl), "late expiry with has_tail={has_tail}");
    }
}

#[test]
fn hold_no_ttl_after_a_tail_has_ended() {
    let endings: [fn(&mut TestCluster, u64); 3] = [
        |cluster, request_id| unsubscribe_tail(cluster, 3, request_id),
        |cluster, _| {
            let request_id = renew_tail(cluster, 2, "stream");
            unsubscribe_tail(cluster, 3, request_id);
            unsubscribe_tail(cluster, 2, request_id);
        },
        |cluster, _| {
            cluster.restart_node(3);
            cluster.call_node(1, build_write(Operation::Delete));
            cluster.create_stream(Expiry::IdleSeconds(TIMEOUT.as_secs()), None);
        },
    ];
    for (index, end_tail) in endings.into_iter().enumerate() {
        let mut cluster = start_timer(Timer::Ttl);
        let request_id = renew_tail(&mut cluster, 3, "stream");
        end_tail(&mut cluster, request_id);
        cluster.advance_time(TIMEOUT * 11 / 10 + Duration::from_millis(300));
        assert!(has_fired(&mut cluster, Timer::Ttl), "late expiry after ending {index}");
    }
}

#[test]
fn count_ttl_from_the_unsubscribe_of_a_tail_whose_renewals_have_failed() {
    let mut cluster = start_timer(Timer::Ttl);
    let request_id = renew_tail(&mut cluster, 3, "stream");
    cluster.advance_time(Duration::from_secs(15));
    unsubscribe_tail(&mut cluster, 3, request_id);
    cluster.advance_time(TIMEOUT * 99 / 100);
    assert!(!has_fired(&mut cluster, Timer::Ttl), "early expiry");
    cluster.advance_time(TIMEOUT / 10);
    assert!(has_fired(&mut cluster, Timer::Ttl), "late expiry");
}

#[test]
fn keep_many_unrenewed_streams() {
    let mut cluster = TestCluster::create();
    let names: Vec<_> = (0..1500).map(|index| format!("stream-{index}")).collect();
    for name in &names {
        let operation = Operation::Create(build_creation_with_short_ttl(None));
        let command = StreamCommand { name: build_name(name), session: None, condition: None, operation };
        cluster.call_node(1, Request::Write(command));
        renew_tail(&mut cluster, 3, name);
    }
    for (elapsed_seconds, expected_count) in [(25, names.len()), (20, 0)] {
        cluster.advance_time(Duration::from_secs(elapsed_seconds));
        let exists =
            |name: &&String| matches!(cluster.call_node(1, build_read(name, false)), Reply::Read(Ok(_)));
        assert_eq!(names.iter().filter(exists).count(), expected_count);
    }
}

fn build_creation_with_short_ttl(writer_timeout_seconds: Option<u32>) -> Create {
    Create {
        content_type: "application/octet-stream".into(),
        expiry: Expiry::IdleSeconds(1),
        data: Bytes::new(),
        close: None,
        writer_timeout_seconds,
    }
}

fn report_delay(cluster: &mut TestCluster, name: &str, is_write: bool) {
    let names = vec![build_name(name)];
    cluster.send_message(2, 1, Message::DelayedRequests { group: GROUP, is_write, names });
}

#[test]
fn fire_timer_while_another_stream_of_its_group_is_delayed_indefinitely() {
    for timer in [Timer::Ttl, Timer::WriterTimeout] {
        let mut cluster = start_timer(timer);
        let create = build_creation_with_short_ttl(Some(1));
        let call_other = |cluster: &mut TestCluster, operation| {
            let command =
                StreamCommand { name: build_name("other"), session: None, condition: None, operation };
            cluster.call_node(1, Request::Write(command))
        };
        call_other(&mut cluster, Operation::Create(create));
        for _ in 0..TIMEOUT_SECONDS + 3 {
            report_delay(&mut cluster, "other", true);
            cluster.advance_time(Duration::from_secs(1));
            call_other(&mut cluster, Operation::CheckTimer);
        }
        assert!(has_fired(&mut cluster, timer), "{timer:?} has stopped");
        let reply = cluster.call_node(1, build_read("other", false));
        assert!(matches!(&reply, Reply::Read(Ok(page)) if page.info.close_reason.is_none()), "{reply:?}");
    }
}

/// Returns a cluster whose `timer` has 2 s left, and in which node 2 has just reported a request of another stream.
fn start_timer_beside_congested_node(timer: Timer) -> TestCluster {
    let mut cluster = start_timer(timer);
    cluster.activate_newest_version();
    cluster.call_node(1, build_read("other", false));
    cluster.advance_time(TIMEOUT - Duration::from_secs(2));
    report_delay(&mut cluster, "other", true);
    cluster.delay_packets(|packet| packet.source == 2 && packet.message.is_urgent());
    cluster
}

#[test]
fn keep_timer_until_late_report_of_congested_node_arrives() {
    for timer in [Timer::Ttl, Timer::WriterTimeout] {
        for (names, delay_seconds) in [(vec![build_name("stream")], 6), (Vec::new(), 6), (Vec::new(), 20)] {
            let mut cluster = start_timer_beside_congested_node(timer);
            cluster.send_message(2, 1, Message::DelayedRequests { group: GROUP, is_write: true, names });
            cluster.advance_time(Duration::from_secs(delay_seconds));
            assert!(!has_fired(&mut cluster, timer), "{timer:?} has fired before the report");
            cluster.heal_network();
            cluster.advance_time(Duration::from_secs(3));
            assert!(!has_fired(&mut cluster, timer), "{timer:?} has fired despite the report");
            cluster.advance_time(Duration::from_secs(6));
            assert!(has_fired(&mut cluster, timer), "{timer:?} has stopped");
        }
    }
}

#[test]
fn fire_unreported_timer_once_congested_node_answers_or_times_out() {
    let mut cluster = start_timer_beside_congested_node(Timer::WriterTimeout);
    cluster.advance_time(Duration::from_secs(6));
    cluster.heal_network();
    cluster.advance_time(Duration::from_millis(100));
    assert!(has_fired(&mut cluster, Timer::WriterTimeout), "the wait for the answer was not counted");

    let mut cluster = start_timer_beside_congested_node(Timer::WriterTimeout);
    cluster.advance_time(Duration::from_secs(24));
    assert!(!has_fired(&mut cluster, Timer::WriterTimeout));
    cluster.advance_time(Duration::from_secs(3));
    assert!(has_fired(&mut cluster, Timer::WriterTimeout));
}

/// Returns a cluster of the newest version in which `timer` has just started.
fn start_timer_with_probes(timer: Timer) -> TestCluster {
    let mut cluster = start_timer(timer);
    cluster.activate_newest_version();
    cluster
}

/// Node 2 is never silent, as when its heartbeats use another connection than its reports.
#[test]
fn keep_timer_until_first_report_of_suddenly_congested_node_arrives() {
    for timer in [Timer::Ttl, Timer::WriterTimeout] {
        for (phase_ms, delay_seconds) in [(0, 4), (140, 14), (280, 24), (420, 4)] {
            let mut cluster = start_timer_with_probes(timer);
            cluster.advance_time(Duration::from_millis(phase_ms));
            cluster.append_bytes(1, 0, 1);
            cluster.advance_time(TIMEOUT - Duration::from_millis(400));
            cluster.delay_packets(|packet| packet.source == 2 && packet.message.is_urgent());
            report_delay(&mut cluster, "stream", true);
            cluster.advance_time(Duration::from_secs(delay_seconds));
            assert!(!has_fired(&mut cluster, timer), "{timer:?} has fired before the report");
            cluster.heal_network();
            cluster.advance_time(Duration::from_secs(3));
            assert!(!has_fired(&mut cluster, timer), "{timer:?} has fired despite the report");
            cluster.advance_time(Duration::from_secs(6));
            assert!(has_fired(&mut cluster, timer), "{timer:?} has stopped");
        }
    }
}

#[test]
fn fire_timer_on_time_beside_responsive_nodes() {
    let mut cluster = start_timer_with_probes(Timer::WriterTimeout);
    cluster.advance_time(TIMEOUT + Duration::from_millis(200));
    assert!(has_fired(&mut cluster, Timer::WriterTimeout));
}

#[test]
fn await_silent_node_until_the_timeout_despite_a_link_reset() {
    for (reset_delay_ms, hold_seconds) in [(0, 24), (3_000, 24)] {
        let mut cluster = start_timer_with_probes(Timer::WriterTimeout);
        cluster.advance_time(TIMEOUT - Duration::from_secs(1));
        cluster.isolate_node(3);
        cluster.advance_time(Duration::from_millis(reset_delay_ms));
        let now = cluster.now;
        cluster[1].shard.handle_link_reset(tailwater_types::NodeId(3), now);
        cluster.advance_time(Duration::from_secs(hold_seconds) - Duration::from_millis(reset_delay_ms));
        assert!(!has_fired(&mut cluster, Timer::WriterTimeout), "reset_delay_ms={reset_delay_ms}");
        cluster.advance_time(Duration::from_secs(5));
        assert!(has_fired(&mut cluster, Timer::WriterTimeout), "reset_delay_ms={reset_delay_ms}");
    }
}

#[test]
fn await_no_run_that_has_announced_its_stop() {
    for has_restarted in [false, true] {
        let mut cluster = start_timer_with_probes(Timer::WriterTimeout);
        cluster.advance_time(TIMEOUT - Duration::from_secs(2));
        let names = vec![build_name("stream")];
        cluster.send_message(3, 1, Message::DelayedRequests { group: GROUP, is_write: false, names });
        cluster[1].shard.set_inactive_members([tailwater_types::NodeId(3)].into_iter());
        let run_id = cluster[3].last_heartbeat.unwrap().run_id;
        cluster.send_message(3, 1, Message::StopNotice(tailwater_types::StopNotice { run_id }));
        if has_restarted {
            cluster.restart_node(3);
            cluster.activate_newest_version();
        }
        cluster.advance_time(Duration::from_secs(1));
        cluster.isolate_node(3);
        cluster.advance_time(Duration::from_secs(5));
        assert_eq!(has_fired(&mut cluster, Timer::WriterTimeout), !has_restarted);
    }
}

#[test]
fn await_retries_of_the_clients_of_a_hung_node_after_its_restart() {
    let mut cluster = start_timer_with_probes(Timer::WriterTimeout);
    cluster.advance_time(TIMEOUT - Duration::from_secs(1));
    cluster.isolate_node(3);
    cluster.advance_time(Duration::from_secs(10));
    cluster.restart_node(3);
    cluster.heal_network();
    cluster.activate_newest_version();
    cluster.advance_time(Duration::from_secs(3));
    assert!(!has_fired(&mut cluster, Timer::WriterTimeout));
    cluster.advance_time(Duration::from_secs(2));
    assert!(has_fired(&mut cluster, Timer::WriterTimeout));
}

#[test]
fn await_unheard_run_that_follows_a_clean_stop() {
    let mut cluster = start_timer_with_probes(Timer::WriterTimeout);
    cluster.advance_time(TIMEOUT - Duration::from_secs(2));
    let run_id = cluster[3].last_heartbeat.unwrap().run_id;
    cluster.send_message(3, 1, Message::StopNotice(tailwater_types::StopNotice { run_id }));
    cluster.isolate_node(3);
    cluster.restart_node(3);
    cluster.advance_time(Duration::from_secs(10));
    assert!(!has_fired(&mut cluster, Timer::WriterTimeout), "the timer has fired");
    cluster.advance_time(Duration::from_secs(18));
    assert!(has_fired(&mut cluster, Timer::WriterTimeout), "the timer has stopped");
}

/// The next run refuses requests until its workers start, and reports none of them.
#[test]
fn await_retries_of_the_clients_of_a_starting_node_after_a_clean_stop() {
    let mut cluster = start_timer_with_probes(Timer::WriterTimeout);
    cluster.advance_time(TIMEOUT - Duration::from_secs(1));
    let run_id = cluster[3].last_heartbeat.unwrap().run_id;
    cluster.send_message(3, 1, Message::StopNotice(tailwater_types::StopNotice { run_id }));
    cluster.advance_time(Duration::from_millis(20));
    cluster.isolate_node(3);
    cluster.advance_time(Duration::from_secs(5));
    cluster.restart_node(3);
    cluster.heal_network();
    cluster.activate_newest_version();
    cluster.advance_time(Duration::from_secs(3));
    assert!(!has_fired(&mut cluster, Timer::WriterTimeout), "the timer has fired");
    cluster.advance_time(Duration::from_secs(2));
    assert!(has_fired(&mut cluster, Timer::WriterTimeout), "the timer has stopped");
}

#[test]
fn await_retries_of_the_clients_of_a_hung_node_after_its_clean_stop() {
    for is_drained in [false, true] {
        let mut cluster = start_timer_with_probes(Timer::WriterTimeout);
        cluster[1].shard.set_inactive_members(is_drained.then_some(tailwater_types::NodeId(3)).into_iter());
        cluster.advance_time(TIMEOUT - Duration::from_secs(1));
        cluster.isolate_node(3);
        cluster.advance_time(Duration::from_secs(10));
        let (run_id, now) = (cluster[3].last_heartbeat.unwrap().run_id, cluster.now);
        let notice = Message::StopNotice(tailwater_types::StopNotice { run_id });
        cluster[1].shard.receive_message(tailwater_types::NodeId(3), notice, now);
        cluster.advance_time(Duration::from_secs(3));
        assert!(!has_fired(&mut cluster, Timer::WriterTimeout), "is_drained={is_drained}");
        cluster.advance_time(Duration::from_secs(4));
        assert_eq!(has_fired(&mut cluster, Timer::WriterTimeout), is_drained);
    }
}

#[test]
fn await_retries_of_the_clients_of_a_hung_node_whose_run_has_never_answered() {
    let mut cluster = TestCluster::create();
    cluster.call_node(1, build_write(Operation::Delete));
    cluster.create_stream(Expiry::Retention, Some(2));
    cluster.isolate_node(3);
    [1, 2].into_iter().for_each(|id| cluster.restart_node(id));
    cluster.activate_newest_version();
    cluster.advance_time(Duration::from_secs(12));
    cluster.restart_node(3);
    cluster.heal_network();
    cluster.activate_newest_version();
    cluster.advance_time(Duration::from_secs(3));
    assert!(!has_fired(&mut cluster, Timer::WriterTimeout), "the timer has fired");
    cluster.advance_time(Duration::from_secs(2));
    assert!(has_fired(&mut cluster, Timer::WriterTimeout), "the timer has stopped");
}

#[test]
fn await_node_that_is_cut_off_just_after_a_late_restart() {
    for downtime_seconds in [23, 27] {
        let mut cluster = start_timer_with_probes(Timer::WriterTimeout);
        cluster.advance_time(Duration::from_secs(1));
        cluster.isolate_node(3);
        cluster.advance_time(Duration::from_secs(downtime_seconds));
        cluster.restart_node(3);
        cluster.heal_network();
        cluster.activate_newest_version();
        cluster.advance_time(Duration::from_secs(1));
        cluster.call_node(1, build_write(Operation::Delete));
        cluster.create_stream(Expiry::Retention, Some(5));
        cluster.isolate_node(3);
        cluster.advance_time(Duration::from_secs(20));
        assert!(!has_fired(&mut cluster, Timer::WriterTimeout), "downtime_seconds={downtime_seconds}");
        cluster.advance_time(Duration::from_secs(12));
        assert!(has_fired(&mut cluster, Timer::WriterTimeout), "downtime_seconds={downtime_seconds}");
    }
}

#[test]
fn fire_timer_on_time_beside_a_long_crash_loop() {
    let mut cluster = start_timer_with_probes(Timer::WriterTimeout);
    let restart_node = |cluster: &mut TestCluster| {
        cluster.restart_node(3);
        cluster.activate_newest_version();
        cluster.advance_time(Duration::from_secs(3));
    };
    cluster.advance_time(Duration::from_secs(1));
    (0..10).for_each(|_| restart_node(&mut cluster));
    cluster.call_node(1, build_write(Operation::Delete));
    cluster.create_stream(Expiry::Retention, Some(4));
    (0..2).for_each(|_| restart_node(&mut cluster));
    assert!(has_fired(&mut cluster, Timer::WriterTimeout));
}

/// Node 3 repeatedly runs for `run_seconds`, in which a client appends, and is then down for 6 s.
fn assert_crash_loop_holds_timer(run_seconds: u64) {
    let mut cluster = TestCluster::create();
    cluster.call_node(1, build_write(Operation::Delete));
    cluster.create_stream(Expiry::Retention, Some(3));
    for run_index in 0..6 {
        cluster.activate_newest_version();
        for second in 0..run_seconds {
            cluster.advance_time(Duration::from_secs(1));
            cluster.append_bytes(1, run_index * run_seconds + second, 1);
        }
        cluster.isolate_node(3);
        cluster.advance_time(Duration::from_secs(6));
        assert!(!has_fired(&mut cluster, Timer::WriterTimeout), "the timer has fired after run {run_index}");
        cluster.restart_node(3);
        cluster.heal_network();
    }
}

#[test]
fn await_clients_of_a_crash_loop_with_long_runs() {
    assert_crash_loop_holds_timer(7);
}

/// Expected to fail. See journal/bugs/crash-loop-fires-timers-in-use.md.
#[test]
#[should_panic(expected = "the timer has fired")]
fn await_clients_of_a_crash_loop_with_short_runs() {
    assert_crash_loop_holds_timer(2);
}

/// Node 3 is repeatedly down for 2 s, runs for `run_duration_ms`, and gets the leadership just before each crash.
fn assert_timer_fires_beside_crashing_leader(run_duration_ms: u64) {
    let mut cluster = TestCluster::create();
    cluster.call_node(1, build_write(Operation::Delete));
    cluster.create_stream(Expiry::Retention, Some(5));
    cluster.activate_newest_version();
    cluster.advance_time(Duration::from_secs(1));
    for _ in 0..50 {
        cluster.isolate_node(3);
        cluster.advance_time(Duration::from_secs(2));
        cluster.restart_node(3);
        cluster.heal_network();
        cluster.activate_newest_version();
        cluster.advance_time(Duration::from_millis(run_duration_ms - 100));
        let condition = NodeCondition { fitness: tailwater_types::Fitness::Unfit, ..Default::default() };
        [1, 2].into_iter().for_each(|id| cluster[id].shard.set_condition(condition));
        cluster.advance_time(Duration::from_millis(100));
        [1, 2].into_iter().for_each(|id| cluster[id].shard.set_condition(NodeCondition::default()));
        assert_eq!(cluster.find_leader(&[3]), Some(3));
        if has_fired(&mut cluster, Timer::WriterTimeout) {
            return;
        }
    }
    panic!("the timer has stopped with run_duration_ms={run_duration_ms}");
}

#[test]
fn fire_timer_beside_a_crashing_leader() {
    [3_500, 4_600].into_iter().for_each(assert_timer_fires_beside_crashing_leader);
}

/// Expected to fail. See journal/bugs/crash-loop-stops-timers.md.
#[test]
#[should_panic(expected = "the timer has stopped")]
fn fire_timer_beside_a_crashing_leader_whose_runs_just_exceed_the_restart_grace_period() {
    assert_timer_fires_beside_crashing_leader(4_100);
}

/// Expected to fail. See journal/bugs/new-run-ignores-paused-drained-node.md.
#[test]
#[should_panic(expected = "the timer has fired")]
fn await_drained_node_that_was_cut_off_before_the_start_of_the_leader() {
    let mut cluster = TestCluster::create();
    cluster.call_node(1, build_write(Operation::Delete));
    cluster.create_stream(Expiry::Retention, Some(5));
    cluster.isolate_node(3);
    for id in [1, 2] {
        cluster.restart_node(id);
        cluster[id].shard.set_inactive_members([tailwater_types::NodeId(3)].into_iter());
    }
    cluster.activate_newest_version();
    cluster.advance_time(Duration::from_secs(20));
    assert!(!has_fired(&mut cluster, Timer::WriterTimeout), "the timer has fired");
}

/// Node 3 has no replica and is in no zone, so it is no member.
#[test]
fn await_paused_node_that_forwards_requests_after_its_removal() {
    let mut cluster = TestCluster::create_with(&[1, 2], |_| {});
    cluster.activate_newest_version();
    cluster.call_node(1, build_write(Operation::Delete));
    cluster.create_stream(Expiry::Retention, Some(40));
    cluster.send_request(3, 1, build_read("other", false));
    cluster.advance_time(Duration::from_secs(39));
    cluster[3].is_paused = true;
    cluster.advance_time(Duration::from_secs(23));
    assert!(!has_fired(&mut cluster, Timer::WriterTimeout), "the timer has fired");
    cluster.advance_time(Duration::from_secs(4));
    assert!(has_fired(&mut cluster, Timer::WriterTimeout), "the timer has stopped");
}

#[test]
fn await_stalled_worker_of_own_node() {
    // The second worker of node 1 never answers.
    let mut cluster = TestCluster::create_with(&NODES, |config| {
        config.worker_count = if config.node_id.0 == 1 { 2 } else { 1 }
    });
    cluster.activate_newest_version();
    cluster.call_node(1, build_write(Operation::Delete));
    cluster.create_stream(Expiry::Retention, Some(5));
    cluster.advance_time(Duration::from_secs(20));
    assert!(!has_fired(&mut cluster, Timer::WriterTimeout));
    cluster.advance_time(Duration::from_secs(7));
    assert!(has_fired(&mut cluster, Timer::WriterTimeout));
}

#[test]
fn await_node_that_was_cut_off_before_the_start_of_the_leader() {
    let mut cluster = TestCluster::create();
    cluster.call_node(1, build_write(Operation::Delete));
    cluster.create_stream(Expiry::Retention, Some(5));
    cluster.isolate_node(3);
    [1, 2].into_iter().for_each(|id| cluster.restart_node(id));
    cluster.activate_newest_version();
    cluster.advance_time(Duration::from_secs(20));
    assert!(!has_fired(&mut cluster, Timer::WriterTimeout));
    cluster.advance_time(Duration::from_secs(10));
    assert!(has_fired(&mut cluster, Timer::WriterTimeout));
}

#[test]
fn hold_timer_until_the_retry_without_further_reports() {
    for timer in [Timer::Ttl, Timer::WriterTimeout, Timer::Retention] {
        let mut cluster = start_timer_with_probes(timer);
        cluster.advance_time(TIMEOUT / 2);
        let names = vec![build_name("stream")];
        let retries =
            tailwater_types::AwaitedRetries { group: GROUP, is_write: true, delay_seconds: 40, names };
        cluster.send_message(2, 1, Message::AwaitedRetries(retries));
        for _ in 0..2 {
            cluster.advance_time(Duration::from_secs(21));
            assert!(!has_fired(&mut cluster, timer), "{timer:?} has fired before the retry");
        }
        cluster.advance_time(Duration::from_secs(7));
        assert!(has_fired(&mut cluster, timer), "{timer:?} has stopped");
    }
}

#[test]
fn hold_timer_until_the_retry_of_unknown_streams_without_further_reports() {
    for timer in [Timer::Ttl, Timer::WriterTimeout, Timer::Retention] {
        let mut cluster = start_timer_with_probes(timer);
        cluster.advance_time(TIMEOUT - Duration::from_secs(3));
        let names = Vec::new();
        let retries =
            tailwater_types::AwaitedRetries { group: GROUP, is_write: true, delay_seconds: 20, names };
        cluster.send_message(2, 1, Message::AwaitedRetries(retries));
        for _ in 0..2 {
            cluster.advance_time(Duration::from_secs(11));
            assert!(!has_fired(&mut cluster, timer), "{timer:?} has fired before the retry");
        }
        cluster.advance_time(Duration::from_secs(9));
        assert!(has_fired(&mut cluster, timer), "{timer:?} has stopped");
    }
}

#[test]
fn hold_retention_for_silent_node_until_the_timeout() {
    for (is_silent, max_delay_seconds) in [(false, 2), (true, 27)] {
        let mut cluster = start_timer_with_probes(Timer::Retention);
        cluster.advance_time(TIMEOUT - Duration::from_secs(1));
        if is_silent {
            cluster.isolate_node(3);
        }
        cluster.advance_time(Duration::from_secs(1));
        for second in 0..max_delay_seconds {
            let is_removed = has_fired(&mut cluster, Timer::Retention);
            assert!(!is_removed || !is_silent || second >= 24, "the stream was removed after {second} s");
            cluster.advance_time(Duration::from_secs(1));
        }
        assert!(has_fired(&mut cluster, Timer::Retention), "is_silent={is_silent}");
    }
}

#[test]
fn hold_retention_only_for_delayed_writes_of_the_stream() {
    for (names, is_write, is_held) in [
        (&["stream"][..], true, true),
        (&[], true, true),
        (&["stream"], false, false),
        (&["other"], true, false),
    ] {
        let mut cluster = start_timer_with_probes(Timer::Retention);
        cluster.advance_time(TIMEOUT - Duration::from_secs(1));
        let mut is_removed = false;
        for _ in 0..20 {
            let names = names.iter().copied().map(build_name).collect();
            cluster.send_message(2, 1, Message::DelayedRequests { group: GROUP, is_write, names });
            cluster.advance_time(Duration::from_secs(2));
            is_removed = has_fired(&mut cluster, Timer::Retention);
        }
        assert_eq!(is_removed, !is_held, "names={names:?}, is_write={is_write}");
        cluster.advance_time(Duration::from_secs(5));
        assert!(has_fired(&mut cluster, Timer::Retention), "names={names:?}, is_write={is_write}");
    }
}

#[test]
fn await_node_that_sends_again_after_a_link_reset() {
    let mut cluster = start_timer_with_probes(Timer::WriterTimeout);
    cluster.advance_time(TIMEOUT - Duration::from_secs(1));
    cluster.delay_packets(|packet| packet.source == 2 && packet.message.is_urgent());
    let now = cluster.now;
    cluster[1].shard.handle_link_reset(tailwater_types::NodeId(2), now);
    cluster.advance_time(Duration::from_secs(10));
    assert!(!has_fired(&mut cluster, Timer::WriterTimeout));
}

#[test]
fn send_no_probe_without_a_short_timer() {
    let mut cluster = start_timer_with_probes(Timer::Retention);
    cluster.drop_packets(|packet| {
        assert!(!matches!(packet.message, Message::DelayProbe(_)), "node {} has probed", packet.source);
        false
    });
    cluster.advance_time(Duration::from_secs(2));
}

#[test]
fn fire_timer_beside_node_that_reports_but_receives_no_probe() {
    let mut cluster = start_timer_beside_congested_node(Timer::WriterTimeout);
    cluster.heal_network();
    cluster.drop_packets(|packet| matches!(packet.message, Message::DelayProbe(_)));
    for second in 0..30 {
        assert!(
            second > 22 || !has_fired(&mut cluster, Timer::WriterTimeout),
            "it has fired after {second} s"
        );
        report_delay(&mut cluster, "other", true);
        cluster.advance_time(Duration::from_secs(1));
    }
    assert!(has_fired(&mut cluster, Timer::WriterTimeout));
}

#[test]
fn ignore_answer_that_may_follow_lost_reports() {
    let mut cluster = start_timer_beside_congested_node(Timer::WriterTimeout);
    cluster.advance_time(Duration::from_secs(6));
    let now = cluster.now;
    cluster[1].shard.handle_link_reset(tailwater_types::NodeId(2), now);
    cluster.heal_network();
    cluster.advance_time(Duration::from_millis(500));
    assert!(!has_fired(&mut cluster, Timer::WriterTimeout));
}

#[test]
fn heed_report_that_reached_only_the_followers_before_a_change_of_leader() {
    let mut cluster = start_timer(Timer::WriterTimeout);
    cluster.advance_time(TIMEOUT - Duration::from_millis(500));
    // This saves the service time.
    cluster.call_node(1, build_write(Operation::CheckTimer));
    for id in [2, 3] {
        let names = vec![build_name("stream")];
        cluster.send_message(2, id, Message::DelayedRequests { group: GROUP, is_write: true, names });
    }
    cluster.restart_node(1);
    cluster.advance_time(Duration::from_millis(3500));
    assert!(!has_fired(&mut cluster, Timer::WriterTimeout));
    cluster.advance_time(Duration::from_secs(3));
    assert!(has_fired(&mut cluster, Timer::WriterTimeout));
}

#[test]
fn postpone_ttl_but_no_writer_timeout_for_delayed_read() {
    for timer in [Timer::Ttl, Timer::WriterTimeout] {
        let mut cluster = start_timer(timer);
        for _ in 0..TIMEOUT_SECONDS + 3 {
            report_delay(&mut cluster, "stream", false);
            cluster.advance_time(Duration::from_secs(1));
        }
        assert_eq!(has_fired(&mut cluster, timer), timer == Timer::WriterTimeout, "{timer:?}");
    }
}

#[test]
fn ignore_time_in_which_a_router_delays_a_request_of_the_stream() {
    for timer in [Timer::Ttl, Timer::WriterTimeout] {
        for (name, is_delayed) in [("stream", true), ("other", false)] {
            let mut cluster = start_timer(timer);
            cluster.call_node(1, build_read("other", false));
            for _ in 0..TIMEOUT_SECONDS + 5 {
                report_delay(&mut cluster, name, true);
                cluster.advance_time(Duration::from_secs(1));
            }
            assert_eq!(
                has_fired(&mut cluster, timer),
                !is_delayed,
                "{timer:?} with delayed requests of {name}"
            );
            cluster.advance_time(Duration::from_secs(10));
            assert!(has_fired(&mut cluster, timer), "{timer:?} did not fire after the delay");
        }
    }
}

#[test]
fn count_no_more_time_than_the_quorum_when_the_clock_of_the_leader_runs_fast() {
    for timer in [Timer::Ttl, Timer::WriterTimeout] {
        let mut cluster = start_timer(timer);
        let mut follower_offset_ms = 100_000;
        for (true_duration, should_fire) in [(TIMEOUT * 9 / 10, false), (TIMEOUT / 2, true)] {
            for _ in 0..true_duration.as_millis() / 200 {
                follower_offset_ms -= 100;
                [2, 3].into_iter().for_each(|id| cluster[id].clock_offset_ms = follower_offset_ms);
                cluster.advance_time(Duration::from_millis(300));
            }
            assert_eq!(has_fired(&mut cluster, timer), should_fire, "{timer:?}");
        }
    }
}

#[test]
fn fire_no_timer_early_at_any_rate_and_start_of_a_fast_clock() {
    let start_times_ms = (0..500).step_by(100).chain([15_000, 19_000, 19_700]);
    for (start_time_ms, lost_ms_per_tick) in
        start_times_ms.flat_map(|time| [1, 7, 12].map(|lost| (time, lost)))
    {
        let mut cluster = start_timer(Timer::WriterTimeout);
        let mut follower_offset_ms = 100_000;
        [2, 3].into_iter().for_each(|id| cluster[id].clock_offset_ms = follower_offset_ms);
        cluster.advance_time(Duration::from_millis(1_000 + start_time_ms % 500));
        cluster.append_bytes(1, 0, 1);
        // The followers have the true time, from which the leader's clock departs at `start_time_ms`.
        let mut true_time_ms = 0;
        while true_time_ms + 20 < TIMEOUT.as_millis() as u64 {
            let lost_ms = if true_time_ms >= start_time_ms { lost_ms_per_tick } else { 0 };
            (follower_offset_ms, true_time_ms) = (follower_offset_ms - lost_ms, true_time_ms + 20 - lost_ms);
            [2, 3].into_iter().for_each(|id| cluster[id].clock_offset_ms = follower_offset_ms);
            cluster.advance_time(Duration::from_millis(20));
        }
        let case = format!("{lost_ms_per_tick} ms for each tick, from {start_time_ms} ms");
        assert!(!has_fired(&mut cluster, Timer::WriterTimeout), "the timer fired early at {case}");
        cluster.advance_time(Duration::from_secs(3));
        assert!(has_fired(&mut cluster, Timer::WriterTimeout), "the timer did not fire at {case}");
    }
}

/// Advances the true time, which nodes 2 and 3 show, by `duration`. The clock of node 1 runs a quarter faster.
fn advance_with_fast_leader(cluster: &mut TestCluster, duration: Duration) {
    for _ in 0..duration.as_millis() / 16 {
        [2, 3].into_iter().for_each(|id| cluster[id].clock_offset_ms -= 4);
        cluster.advance_time(Duration::from_millis(20));
    }
}

fn delay_heartbeats(cluster: &mut TestCluster, links: [(u32, u32); 2], delay_ms: u64) {
    cluster.heartbeat_delays = links.map(|link| (link, Duration::from_millis(delay_ms))).into();
}

const LINKS_TO_LEADER: [(u32, u32); 2] = [(2, 1), (3, 1)];
const LINKS_FROM_LEADER: [(u32, u32); 2] = [(1, 2), (1, 3)];

#[test]
fn fire_no_timer_early_when_delay_of_heartbeats_to_fast_leader_ends() {
    for links in [LINKS_TO_LEADER, LINKS_FROM_LEADER] {
        for (delay_ms, phase_ms) in [200, 600, 3_000].into_iter().flat_map(|delay| [(delay, 0), (delay, 900)])
        {
            let mut cluster = start_timer(Timer::WriterTimeout);
            [2, 3].into_iter().for_each(|id| cluster[id].clock_offset_ms = 100_000);
            delay_heartbeats(&mut cluster, links, delay_ms);
            cluster.advance_time(Duration::from_secs(12));
            // The clock stands still, so that the followers are anchored during the delay.
            cluster.send_message(2, 1, build_unnamed_report());
            cluster.advance_time(Duration::from_millis(5_000 + phase_ms));
            cluster.append_bytes(1, 0, 1);
            advance_with_fast_leader(&mut cluster, TIMEOUT - Duration::from_secs(4));
            delay_heartbeats(&mut cluster, links, 0);
            advance_with_fast_leader(&mut cluster, Duration::from_millis(3_999));
            let case = format!("a delay of {delay_ms} ms on {links:?}, at {phase_ms} ms");
            assert!(!has_fired(&mut cluster, Timer::WriterTimeout), "the timer fired early after {case}");
            advance_with_fast_leader(&mut cluster, Duration::from_millis(1_000 + delay_ms));
            assert!(has_fired(&mut cluster, Timer::WriterTimeout), "the timer did not fire after {case}");
        }
    }
}

#[test]
fn fire_timer_while_heartbeats_stay_delayed() {
    for links in [LINKS_TO_LEADER, LINKS_FROM_LEADER] {
        let mut cluster = start_timer(Timer::WriterTimeout);
        delay_heartbeats(&mut cluster, links, 1_000);
        cluster.advance_time(TIMEOUT * 3 / 4);
        cluster.append_bytes(1, 0, 1);
        cluster.advance_time(TIMEOUT + Duration::from_millis(1_200));
        assert!(has_fired(&mut cluster, Timer::WriterTimeout), "{links:?}");
    }
}

#[test]
fn fire_timer_after_backward_step_of_all_wall_clocks() {
    let mut cluster = start_timer(Timer::WriterTimeout);
    for offset_ms in [1 << 36, 0] {
        NODES.into_iter().for_each(|id| cluster[id].clock_offset_ms = offset_ms);
        cluster.advance_time(TIMEOUT * 9 / 20);
    }
    assert!(!has_fired(&mut cluster, Timer::WriterTimeout));
    cluster.advance_time(TIMEOUT / 5);
    assert!(has_fired(&mut cluster, Timer::WriterTimeout));
}

#[test]
fn expire_at_absolute_time_despite_fast_leader_and_dead_follower() {
    let mut cluster = TestCluster::create();
    NODES.into_iter().for_each(|id| cluster[id].clock_offset_ms = 100_000);
    cluster.call_node(1, build_write(Operation::Delete));
    cluster.advance_time(Duration::from_secs(1));
    cluster.isolate_node(3);
    cluster.create_stream(Expiry::At(cluster.get_wall_time() + 100_000 + TIMEOUT.as_millis() as u64), None);
    advance_with_fast_leader(&mut cluster, TIMEOUT - Duration::from_millis(1));
    assert!(!has_fired(&mut cluster, Timer::ExpiresAt), "the stream expired early");
    advance_with_fast_leader(&mut cluster, Duration::from_millis(200));
    assert!(has_fired(&mut cluster, Timer::ExpiresAt));
}

fn build_unnamed_report() -> tailwater_types::Message {
    Message::DelayedRequests { group: GROUP, is_write: true, names: Vec::new() }
}

/// The rows of a replica without a checkpoint.
struct EmptyRows;

impl RowSource for EmptyRows {
    fn get(&self, _: &[u8]) -> std::io::Result<Option<Bytes>> {
        Ok(None)
    }

    fn scan(&self, _: std::ops::Range<&[u8]>, _: usize) -> std::io::Result<Vec<(Bytes, Bytes)>> {
        Ok(Vec::new())
    }
}

#[test]
fn keep_stream_expired_after_a_listing_omits_it_and_the_leader_fails() {
    for (idle_time, is_listed) in [(TIMEOUT / 2, true), (TIMEOUT * 11 / 10 + Duration::from_secs(1), false)] {
        let mut cluster = start_timer(Timer::Ttl);
        cluster.advance_time(idle_time);
        let query = Query::ListStreams {
            prefix: "".into(),
            after: None,
            includes_deleted: false,
            limit: 10,
            order: Default::default(),
        };
        cluster.send_request(1, 1, Request::Query(Box::new(query)));
        let Some(Job::RunQuery { query, .. }) = cluster[1].jobs.pop() else {
            panic!("expected a stored query")
        };
        let answer = query.execute(&EmptyRows, |_| true).unwrap();
        assert!(matches!(answer, Answer::Streams { streams, .. } if streams.len() == usize::from(is_listed)));
        cluster.isolate_node(1);
        let leader = cluster.wait_for_leader(&[2, 3]);
        let reply = cluster.call_node(leader, build_read("stream", false));
        assert_eq!(matches!(reply, Reply::Read(Ok(_))), is_listed, "{reply:?}");
    }
}

/// Returns whether a listing through `leader` has a stream, or `None` if it has no answer yet.
fn list_stream(cluster: &mut TestCluster, leader: u32) -> Option<bool> {
    let query = Query::ListStreams {
        prefix: "".into(),
        after: None,
        includes_deleted: false,
        limit: 10,
        order: Default::default(),
    };
    let request_id = cluster.send_request(leader, leader, Request::Query(Box::new(query)));
    while let Some(Job::RunQuery { query, ticket, .. }) =
        cluster[leader].jobs.pop_if(|job| matches!(job, Job::RunQuery { .. }))
    {
        cluster[leader].shard.complete_query(ticket, query.execute(&EmptyRows, |_| true).ok());
        cluster.deliver_packets();
    }
    match cluster.find_reply(request_id)? {
        Reply::Answer(answer) => {
            Some(matches!(&**answer, Answer::Streams { streams, .. } if !streams.is_empty()))
        }
        reply => panic!("the listing got {reply:?}"),
    }
}

#[test]
fn keep_stream_past_its_deadline_expired_under_a_leader_with_older_heartbeats() {
    for is_transfer in [false, true] {
        let mut cluster = start_timer(Timer::ExpiresAt);
        cluster.advance_time(TIMEOUT - Duration::from_millis(400));
        assert_eq!(list_stream(&mut cluster, 1), Some(true));
        // Only node 1 learns that a quorum of clocks has passed the deadline.
        cluster.drop_packets(|packet| {
            packet.destination != 1 && matches!(packet.message, Message::Heartbeat(_))
        });
        cluster.advance_time(Duration::from_millis(520));
        assert_eq!(list_stream(&mut cluster, 1), Some(false));
        if is_transfer {
            cluster[1].shard.set_condition(NodeCondition {
                fitness: tailwater_types::Fitness::Unfit,
                ..Default::default()
            });
        } else {
            cluster.restart_node(1);
            cluster
                .drop_packets(|packet| packet.source == 1 || matches!(packet.message, Message::Heartbeat(_)));
        }
        let leader = cluster.wait_for_leader(&[2, 3]);
        assert_eq!(list_stream(&mut cluster, leader), Some(false), "is_transfer={is_transfer}");
        let reply = cluster.call_node(leader, build_read("stream", false));
        assert_eq!(reply, Reply::Read(Err(StreamError::NotFound)), "is_transfer={is_transfer}");
    }
}

#[test]
fn omit_no_stream_whose_deadline_an_uncommitted_patch_removes() {
    let mut cluster = start_timer(Timer::ExpiresAt);
    cluster.advance_time(TIMEOUT - Duration::from_millis(100));
    cluster.drop_packets(|packet| {
        matches!(&packet.message, Message::Raft { message, .. }
            if matches!(&message.body, tailwater_types::RaftBody::Append { entries, .. } if !entries.is_empty()))
    });
    let update =
        MetadataUpdate { expected_version: Default::default(), attributes: None, expiry: Expiry::Retention };
    cluster.send_request(1, 1, build_write(Operation::UpdateMetadata(update)));
    cluster.advance_time(Duration::from_millis(300));
    assert_ne!(list_stream(&mut cluster, 1), Some(false));
    cluster.heal_network();
    cluster.advance_time(Duration::from_secs(1));
    assert_eq!(list_stream(&mut cluster, 1), Some(true));
}

#[test]
fn fire_timer_while_one_voter_is_cut_off_repeatedly() {
    let mut cluster = start_timer(Timer::WriterTimeout);
    for _ in 0..(TIMEOUT + Duration::from_secs(6)).as_millis() / 2600 {
        cluster.isolate_node(3);
        cluster.advance_time(Duration::from_millis(2400));
        cluster.heal_network();
        cluster.advance_time(Duration::from_millis(200));
    }
    assert!(has_fired(&mut cluster, Timer::WriterTimeout));
}

#[test]
fn ignore_every_backlog_on_the_link_of_a_voter() {
    let mut cluster = start_timer(Timer::WriterTimeout);
    for _ in 0..8 {
        cluster.isolate_node(3);
        for _ in 0..40 {
            cluster.advance_time(Duration::from_millis(100));
            let now = cluster.now;
            cluster[1].shard.handle_link_backlog(tailwater_types::NodeId(3), true, now);
        }
        cluster.heal_network();
        cluster.advance_time(Duration::from_millis(200));
    }
    assert!(!has_fired(&mut cluster, Timer::WriterTimeout));
    cluster.advance_time(TIMEOUT);
    assert!(has_fired(&mut cluster, Timer::WriterTimeout));
}

/// The transport lets heartbeats and reports pass the large messages of a congested link.
#[test]
fn fire_timer_while_the_link_of_one_follower_stays_congested() {
    let mut cluster = start_timer(Timer::WriterTimeout);
    cluster.drop_packets(|packet| packet.source == 3 && matches!(packet.message, Message::Raft { .. }));
    for index in 0..(TIMEOUT + Duration::from_secs(1)).as_millis() / 100 {
        cluster.advance_time(Duration::from_millis(100));
        let now = cluster.now;
        cluster[1].shard.handle_link_backlog(tailwater_types::NodeId(3), true, now);
        // The row of a stream that no request has reached is not cached.
        report_delay(&mut cluster, &format!("upload-{index}"), true);
    }
    assert!(has_fired(&mut cluster, Timer::WriterTimeout), "the timer has stopped");
}

/// Expected to fail. See journal/bugs/unnamed-delays-stop-timers.md.
#[test]
#[should_panic(expected = "the timer has stopped")]
fn fire_timer_while_batches_of_unknown_streams_are_refused() {
    let mut cluster = start_timer(Timer::WriterTimeout);
    for _ in 0..TIMEOUT_SECONDS {
        cluster.send_message(2, 1, build_unnamed_report());
        cluster.advance_time(Duration::from_secs(2));
    }
    assert!(has_fired(&mut cluster, Timer::WriterTimeout), "the timer has stopped");
}

/// Expected to fail. See "What remains" in journal/expiry-follows-state.md.
#[test]
#[should_panic(expected = "the timer has stopped")]
fn fire_timer_while_a_name_is_refused_beside_an_overdue_archived_ttl() {
    let (mut cluster, mut archive) = (TestCluster::create(), Box::<ArchiveState>::default());
    (archive.archived_count, archive.due_times) = (1, DueTimes::ZERO);
    cluster.restart_from_header(&tailwater_streams::GroupHeader {
        archive: Some(archive),
        ..Default::default()
    });
    let leader = cluster.wait_for_leader(&NODES);
    let create = Create { expiry: Expiry::Retention, ..build_creation_with_short_ttl(Some(TIMEOUT_SECONDS)) };
    cluster.send_request(leader, leader, build_write(Operation::Create(create)));
    let Some(Job::LookUpArchive(ticket)) = cluster[leader].jobs.pop() else { panic!("expected a lookup") };
    let lookup = ArchiveLookup { version: ticket.min_version, record: None };
    cluster[leader].shard.complete_archive_lookup(ticket, Ok(lookup));
    for _ in 0..2 * TIMEOUT_SECONDS {
        let names = vec![build_name("archived")];
        cluster.send_message(2, leader, Message::DelayedRequests { group: GROUP, is_write: false, names });
        cluster.advance_time(Duration::from_secs(1));
    }
    assert!(has_fired(&mut cluster, Timer::WriterTimeout), "the timer has stopped");
}

/// Expected to fail. See "What remains" in journal/expiry-follows-state.md. The stream's `Expire` waits in a backlog.
#[test]
#[should_panic(expected = "the stream is still readable")]
fn hide_stream_a_minute_after_its_retention_without_an_expiry_pass() {
    let mut cluster = start_timer(Timer::Retention);
    let condition = || NodeCondition { retention_ms: TIMEOUT.as_millis() as u64, ..Default::default() };
    NODES.into_iter().for_each(|id| cluster[id].shard.set_condition(condition()));
    cluster.advance_time(TIMEOUT + Duration::from_secs(61));
    let reply = cluster.call_node(1, build_read("stream", false));
    assert_eq!(reply, Reply::Read(Err(StreamError::NotFound)), "the stream is still readable");
}

/// Advances the time by `duration`, while the oldest unnamed wait of `node` has the age that `compute_wait` returns.
fn run_unnamed_waits(
    cluster: &mut TestCluster,
    node: u32,
    duration: Duration,
    compute_wait: impl Fn(Duration) -> Duration,
) {
    let start_time = cluster.now;
    while let now = cluster.now
        && now < start_time + duration
    {
        cluster[node].shard.set_unnamed_wait_start(Some(now - compute_wait(now - start_time)));
        if (now - start_time).as_millis().is_multiple_of(2_000) {
            cluster[1].shard.handle_unnamed_wait(tailwater_types::NodeId(node), now);
        }
        cluster.advance_time(Duration::from_millis(100));
    }
}

#[test]
fn fire_timer_while_batches_of_unknown_streams_wait() {
    // A wait above 8 s also slows the service clock.
    for (node, wait_seconds, max_delay_seconds) in [(1, 5, 6), (2, 5, 6), (2, 19, 45)] {
        let (mut cluster, wait) =
            (start_timer_with_probes(Timer::WriterTimeout), Duration::from_secs(wait_seconds));
        run_unnamed_waits(&mut cluster, node, TIMEOUT + wait - Duration::from_millis(100), |time| {
            time.min(wait)
        });
        assert!(!has_fired(&mut cluster, Timer::WriterTimeout), "early beside {wait:?} on node {node}");
        run_unnamed_waits(&mut cluster, node, Duration::from_secs(max_delay_seconds) - wait, |_| wait);
        assert!(has_fired(&mut cluster, Timer::WriterTimeout), "late beside {wait:?} on node {node}");
    }
}

#[test]
fn renew_timer_after_an_unnamed_wait_that_began_before_its_deadline() {
    for (timer, node) in [(Timer::Ttl, 1), (Timer::Ttl, 2), (Timer::WriterTimeout, 2)] {
        let mut cluster = start_timer_with_probes(timer);
        cluster.advance_time(TIMEOUT - Duration::from_millis(100));
        run_unnamed_waits(&mut cluster, node, Duration::from_secs(40), |time| {
            time + Duration::from_millis(300)
        });
        assert!(!has_fired(&mut cluster, timer), "{timer:?} has fired during the wait on node {node}");
        cluster.append_bytes(1, 0, 1);
        cluster[node].shard.set_unnamed_wait_start(None);
        cluster.advance_time(TIMEOUT - Duration::from_millis(100));
        assert!(!has_fired(&mut cluster, timer), "{timer:?} has fired after the wait on node {node}");
        cluster.advance_time(Duration::from_secs(4));
        assert!(has_fired(&mut cluster, timer), "{timer:?} has stopped after the wait on node {node}");
    }
}

#[test]
fn fire_timer_while_all_links_pause_once_a_second() {
    for phase_ms in (0..500).step_by(100) {
        let mut cluster = start_timer(Timer::WriterTimeout);
        cluster.advance_time(Duration::from_millis(phase_ms));
        for _ in 0..2 * TIMEOUT_SECONDS {
            cluster.delay_packets(|_| true);
            cluster.advance_time(Duration::from_millis(400));
            cluster.heal_network();
            cluster.advance_time(Duration::from_millis(600));
        }
        assert!(
            has_fired(&mut cluster, Timer::WriterTimeout),
            "the timer has stopped at a phase of {phase_ms} ms"
        );
    }
}

#[test]
fn fire_timer_neither_early_nor_late_while_commits_stall_once_a_second() {
    for phase_ms in (0..500).step_by(100) {
        let mut cluster = start_timer(Timer::WriterTimeout);
        cluster.advance_time(Duration::from_millis(phase_ms));
        for second in 0..TIMEOUT_SECONDS + 8 {
            NODES.into_iter().for_each(|id| cluster[id].is_wal_hung = true);
            cluster.send_request(1, 1, build_write(Operation::CheckTimer));
            cluster.advance_time(Duration::from_millis(700));
            NODES.into_iter().for_each(|id| cluster[id].is_wal_hung = false);
            cluster.advance_time(Duration::from_millis(300));
            // The timer restarts while the confirmed time lags.
            if second == 3 {
                cluster.append_bytes(1, 0, 1);
            } else if second < TIMEOUT_SECONDS + 3 {
                assert!(!has_fired(&mut cluster, Timer::WriterTimeout), "early at a phase of {phase_ms} ms");
            }
        }
        assert!(has_fired(&mut cluster, Timer::WriterTimeout), "late at a phase of {phase_ms} ms");
    }
}

#[test]
fn await_reports_after_a_spike_that_spans_the_deadline() {
    for phase_ms in (0..500).step_by(100) {
        let mut cluster = start_timer(Timer::WriterTimeout);
        cluster.advance_time(Duration::from_millis(phase_ms));
        cluster.append_bytes(1, 0, 1);
        cluster.advance_time(TIMEOUT - Duration::from_millis(100));
        // At any phase, a check finds the quorum silent.
        cluster.delay_packets(|_| true);
        cluster.advance_time(Duration::from_millis(860));
        cluster.heal_network();
        cluster.advance_time(Duration::from_millis(480));
        assert!(!has_fired(&mut cluster, Timer::WriterTimeout), "early at a phase of {phase_ms} ms");
    }
}

#[test]
fn fire_timer_while_heartbeats_of_one_follower_wait_behind_a_backlog() {
    let mut cluster = start_timer_with_probes(Timer::WriterTimeout);
    for _ in 0..TIMEOUT_SECONDS {
        cluster.delay_packets(|packet| packet.source == 3);
        for _ in 0..20 {
            cluster.advance_time(Duration::from_millis(100));
            let now = cluster.now;
            cluster[1].shard.handle_link_backlog(tailwater_types::NodeId(3), true, now);
        }
        cluster.heal_network();
    }
    assert!(has_fired(&mut cluster, Timer::WriterTimeout), "the timer has stopped");
}

#[test]
fn start_first_service_clock_at_the_stop_of_release_0_1() {
    const DAY_MS: u64 = 86_400_000;
    for (stream_count, downtime_ms, expected_lag_ms) in
        [(1, 60_000, 60_000), (0, 60_000, 0), (1, 400 * DAY_MS, 30 * DAY_MS)]
    {
        let mut cluster = TestCluster::create();
        let legacy_stop_time = Some(cluster.get_wall_time() - downtime_ms);
        cluster.restart_from_header(&tailwater_streams::GroupHeader { stream_count, ..Default::default() });
        for id in NODES {
            cluster[id].shard.set_condition(NodeCondition { legacy_stop_time, ..Default::default() });
        }
        let leader = cluster.wait_for_leader(&NODES);
        let time = cluster[leader].shard.read_group_time(GROUP).unwrap();
        let lag_ms = cluster.get_wall_time() - time.service.unwrap();
        assert!(lag_ms.abs_diff(expected_lag_ms) < 3_000, "lag_ms is {lag_ms}; expected {expected_lag_ms}");
    }
}

#[test]
fn start_first_service_clock_at_the_stop_of_a_quorum() {
    const QUORUM_DOWNTIME_MS: u64 = 60_000;
    // Each node in turn has stopped first, and another one last.
    for first_index in 0..NODES.len() {
        let mut cluster = TestCluster::create();
        let header = tailwater_streams::GroupHeader { stream_count: 1, ..Default::default() };
        cluster.restart_from_header(&header);
        let mut downtimes_ms = [600_000, QUORUM_DOWNTIME_MS, 10_000];
        downtimes_ms.rotate_right(first_index);
        for (id, downtime_ms) in NODES.into_iter().zip(downtimes_ms) {
            let legacy_stop_time = Some(cluster.get_wall_time() - downtime_ms);
            cluster[id].shard.set_condition(NodeCondition { legacy_stop_time, ..Default::default() });
        }
        let leader = cluster.wait_for_leader(&NODES);
        let time = cluster[leader].shard.read_group_time(GROUP).unwrap();
        let lag_ms = cluster.get_wall_time() - time.service.unwrap();
        assert!(lag_ms.abs_diff(QUORUM_DOWNTIME_MS) < 3_000, "lag_ms is {lag_ms} with {downtimes_ms:?}");
    }
}

/// Expected to fail. See `journal/bugs/undetectable-stream-use.md`.
#[test]
#[should_panic(expected = "the timer has fired")]
fn await_node_whose_clients_are_cut_off_for_a_minute() {
    let mut cluster = start_timer_with_probes(Timer::WriterTimeout);
    cluster.advance_time(TIMEOUT - Duration::from_secs(1));
    cluster.isolate_node(2);
    cluster.advance_time(Duration::from_secs(60));
    assert!(!has_fired(&mut cluster, Timer::WriterTimeout), "the timer has fired");
}

/// Expected to fail. See `journal/delay-watermarks.md`.
#[test]
#[should_panic(expected = "the timer is over 6 s late")]
fn fire_timer_in_time_after_the_crash_of_another_node() {
    let mut cluster = start_timer_with_probes(Timer::WriterTimeout);
    cluster.advance_time(TIMEOUT - Duration::from_secs(1));
    cluster.isolate_node(3);
    let now = cluster.now;
    cluster[1].shard.handle_link_reset(tailwater_types::NodeId(3), now);
    cluster.advance_time(Duration::from_secs(7));
    assert!(has_fired(&mut cluster, Timer::WriterTimeout), "the timer is over 6 s late");
}
