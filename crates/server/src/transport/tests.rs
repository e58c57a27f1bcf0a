//! The transport between two nodes on loopback.

mod duplex;

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::Poll;
use std::time::Instant;

use bytes::Bytes;
use futures::future::poll_fn;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tailwater_node::{AddressBook, ControlTransport, Event, Mailboxes, PeerSender, RelayedOrder};
use tailwater_types::{
    Append, BorrowedAppend, ClusterId, ClusterVersion, Entry, GroupId, LogIndex, LogPosition, Message,
    NodeId, Operation, Outbox, Payload, Request, StreamCommand, StreamId, StreamName, StreamOffset,
    TailEvent, Term, VersionRange, WorkerIndex, WorkerSet,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::{LocalSet, spawn_local};

use super::*;
use crate::batch_clock::{BatchClock, BatchConfig};

const CLUSTER: ClusterId = ClusterId(7);
const SENDER: NodeId = NodeId(1);
const RECEIVER: NodeId = NodeId(2);

fn start_readers(node_id: NodeId, mailboxes: &Mailboxes) -> Arc<Readers> {
    let (readers, receivers) = Readers::new(node_id, mailboxes.clone());
    for (worker, receiver) in (0..).zip(receivers) {
        spawn_local(readers.clone().receive_connections(receiver, worker));
    }
    readers
}

/// Starts a node with two workers that echoes control requests. Returns its address and queues.
async fn start_receiver() -> (String, Mailboxes) {
    let mailboxes = Mailboxes::new(2);
    (start_listener(RECEIVER, start_readers(RECEIVER, &mailboxes)).await, mailboxes)
}

/// Returns the address.
async fn start_listener(node_id: NodeId, readers: Arc<Readers>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let route =
        MessageRoute { cluster_id: CLUSTER, node_id, accepted_versions: VersionRange::SUPPORTED, readers };
    spawn_local(async move {
        loop {
            let (stream, _) = listener.accept().await.unwrap();
            let metrics = TransportMetrics::default();
            serve_peer_connection(
                stream,
                &PeerSecurity::default(),
                async { Some(route.clone()) },
                |request| async { Ok(request) },
                &metrics,
            )
            .await;
        }
    });
    address
}

fn create_sender(cluster_id: ClusterId, address: &str) -> (TcpPeerSender, Mailboxes) {
    let (table, mailboxes) = create_link_table(cluster_id, address, 1);
    (TcpPeerSender::new(table), mailboxes)
}

fn create_link_table(
    cluster_id: ClusterId,
    address: &str,
    worker_count: WorkerIndex,
) -> (Arc<LinkTable>, Mailboxes) {
    let config = OutboundConfig { cluster_id, ..build_config(SENDER, worker_count) };
    config.addresses.set_address(RECEIVER, address);
    let mailboxes = config.mailboxes.clone();
    (LinkTable::new(config), mailboxes)
}

fn build_config(node_id: NodeId, worker_count: WorkerIndex) -> OutboundConfig {
    let mailboxes = Mailboxes::new(worker_count.into());
    OutboundConfig {
        cluster_id: CLUSTER,
        node_id,
        workers: 0..worker_count,
        max_queued_bytes: 16 << 20,
        compression: CompressionScope::AllLinks,
        clock: Arc::new(BatchClock::new(
            BatchConfig { max_batch_delay: Duration::from_secs(3600), ..BatchConfig::default() },
            Instant::now(),
        )),
        addresses: AddressBook::default(),
        versions: Arc::default(),
        readers: start_readers(node_id, &mailboxes),
        mailboxes,
        security: PeerSecurity::default(),
        metrics: Arc::default(),
    }
}

/// Waits for `event_count` events of `worker`. A link reset is returned as `None`.
async fn wait_for_events(
    mailboxes: &Mailboxes,
    worker: WorkerIndex,
    event_count: usize,
) -> Vec<Option<Message>> {
    let mut results = Vec::new();
    poll_fn(|context| {
        let mut events = Vec::new();
        mailboxes.take_events(worker, &mut events, context.waker());
        // A busy machine can be slow enough for the report of a backlog.
        events.retain(|event| !matches!(event, Event::LinkBacklog { .. } | Event::Send(..)));
        results.extend(events.into_iter().map(|event| match event {
            Event::Message(SENDER | RECEIVER, message) => Some(message),
            Event::LinkReset(_) | Event::SendFailure(_) => None,
            _ => panic!("unexpected event"),
        }));
        if results.len() >= event_count { Poll::Ready(()) } else { Poll::Pending }
    })
    .await;
    results
}

/// The clock is paused only while it skips ahead, so that no timeout overtakes the sockets.
async fn advance_clock() {
    tokio::time::pause();
    tokio::time::advance(link::IDLE_TIMEOUT / 100).await;
    tokio::time::resume();
}

fn build_message(group: u32) -> Message {
    Message::Unsubscribe { group: GroupId(group), worker: 0, stream_id: StreamId(1), last_request_id: 0 }
}

#[tokio::test]
async fn deliver_messages_in_order_to_owning_worker() {
    let test = async {
        let (address, mailboxes) = start_receiver().await;
        let (mut sender, _) = create_sender(CLUSTER, &address);
        let large_message = Message::Snapshot(vec![7; 9 << 20].into());
        (0..100_000).for_each(|group| sender.send(RECEIVER, build_message(group)));
        sender.send(RECEIVER, large_message.clone());
        sender.flush();
        let list_messages = |worker| (worker..100_000).step_by(2).map(|group| Some(build_message(group)));
        let expected_messages: Vec<_> = list_messages(0).chain([Some(large_message)]).collect();
        // A full mailbox stops the connection, so both workers must read concurrently.
        let (first_events, second_events) =
            tokio::join!(wait_for_events(&mailboxes, 0, 50_001), wait_for_events(&mailboxes, 1, 50_000));
        assert!(first_events == expected_messages);
        assert!(second_events == list_messages(1).collect::<Vec<_>>());
    };
    LocalSet::new().run_until(test).await;
}

#[tokio::test]
async fn report_overflow_to_every_worker_before_later_messages() {
    let test = async {
        let (address, mailboxes) = start_receiver().await;
        let (mut sender, sender_mailboxes) = create_sender(CLUSTER, &address);
        sender.send(RECEIVER, build_message(1));
        sender.flush();
        assert_eq!(wait_for_events(&mailboxes, 1, 1).await, [Some(build_message(1))]);
        (0..4).for_each(|_| sender.send(RECEIVER, Message::Snapshot(vec![0; 8 << 20].into())));
        sender.flush();
        assert_eq!(wait_for_events(&sender_mailboxes, 0, 1).await, [None]);

        sender.send(RECEIVER, build_message(3));
        sender.flush();
        let mut events = Vec::new();
        while events.last() != Some(&Some(build_message(3))) {
            events.extend(wait_for_events(&mailboxes, 1, 1).await);
        }
        assert_eq!(events[0], None);
        assert!(wait_for_events(&mailboxes, 0, 1).await.iter().all(Option::is_none));
    };
    LocalSet::new().run_until(test).await;
}

#[tokio::test]
async fn refuse_messages_from_another_cluster() {
    let test = async {
        let (address, mailboxes) = start_receiver().await;
        let (mut foreign_sender, foreign_mailboxes) = create_sender(ClusterId(8), &address);
        foreign_sender.send(RECEIVER, build_message(0));
        foreign_sender.flush();
        assert_eq!(wait_for_events(&foreign_mailboxes, 0, 1).await, [None]);

        let (mut sender, _) = create_sender(CLUSTER, &address);
        sender.send(RECEIVER, build_message(2));
        sender.flush();
        assert_eq!(wait_for_events(&mailboxes, 0, 1).await, [Some(build_message(2))]);
    };
    LocalSet::new().run_until(test).await;
}

#[tokio::test]
async fn explain_invalid_handshakes_and_keep_serving() {
    let test = async {
        let (address, _) = start_receiver().await;
        for (input, expected_text) in [
            (&b"GET "[..], "does not speak"),
            (b"TWPR\x07\0\0\0", "release 0.2 or earlier"),
            (b"TWPR\x09\0\0\0", "unsupported wire version 9"),
            (b"TWPR\x08\0\0\0\xff\xff\xff\xff\0\0\0\0", "exceeds the limit"),
            (b"TWPR\x08\0\0\0\x01\0\0\0\0\0\0\0x", "wrong checksum"),
        ] {
            let mut stream = TcpStream::connect(&address).await.unwrap();
            stream.write_all(input).await.unwrap();
            let mut response = Vec::new();
            stream.read_to_end(&mut response).await.unwrap();
            assert!(String::from_utf8_lossy(&response).contains(expected_text), "{expected_text}");
        }
        let request = Bytes::from_static(b"request");
        assert_eq!(
            TcpControlTransport(PeerSecurity::default()).call(&address, request.clone()).await.unwrap(),
            request
        );
    };
    LocalSet::new().run_until(test).await;
}

#[tokio::test]
async fn close_idle_connection_without_link_reset() {
    let test = async {
        let (address, mailboxes) = start_receiver().await;
        let (mut sender, sender_mailboxes) = create_sender(CLUSTER, &address);
        sender.send(RECEIVER, build_message(0));
        sender.flush();
        assert_eq!(wait_for_events(&mailboxes, 0, 1).await, [Some(build_message(0))]);
        while sender.is_connected(RECEIVER) {
            advance_clock().await;
        }
        sender.send(RECEIVER, build_message(2));
        sender.flush();
        assert_eq!(wait_for_events(&mailboxes, 0, 1).await, [Some(build_message(2))]);
        assert_eq!(wait_for_events(&sender_mailboxes, 0, 0).await, []);
    };
    LocalSet::new().run_until(test).await;
}

#[tokio::test]
async fn keep_order_of_each_thread_on_shared_connection() {
    const MESSAGE_COUNT: u32 = 20_000;
    let test = async {
        let (address, mailboxes) = start_receiver().await;
        let (table, _) = create_link_table(CLUSTER, &address, 2);
        // The link's task needs this `LocalSet`; the threads only write.
        table.open_link(RECEIVER);
        let threads = [0, 1].map(|worker| {
            let mut groups = (worker..MESSAGE_COUNT).step_by(2);
            let table = table.clone();
            std::thread::spawn(move || {
                let mut sender = TcpPeerSender::new(table);
                for batch_length in 0..200 {
                    groups
                        .by_ref()
                        .take(batch_length)
                        .for_each(|group| sender.send(RECEIVER, build_message(group)));
                    sender.flush();
                }
            })
        });
        for worker in 0..2 {
            let groups = (u32::from(worker)..MESSAGE_COUNT).step_by(2);
            let expected_messages: Vec<_> = groups.map(|group| Some(build_message(group))).collect();
            assert!(wait_for_events(&mailboxes, worker, expected_messages.len()).await == expected_messages);
        }
        threads.into_iter().for_each(|thread| thread.join().unwrap());
    };
    LocalSet::new().run_until(test).await;
}

#[tokio::test]
async fn report_failure_of_shared_connection_to_every_sender() {
    let test = async {
        let (address, _) = start_receiver().await;
        let (table, mailboxes) = create_link_table(ClusterId(8), &address, 2);
        let mut sender = TcpPeerSender::new(table);
        sender.send(RECEIVER, build_message(0));
        sender.flush();
        for worker in 0..2 {
            assert_eq!(wait_for_events(&mailboxes, worker, 1).await, [None]);
        }
    };
    LocalSet::new().run_until(test).await;
}

#[tokio::test]
async fn merge_the_messages_of_all_workers_while_the_node_is_busy() {
    let test = async {
        let (address, mailboxes) = start_receiver().await;
        let (table, _) = create_link_table(CLUSTER, &address, 2);
        let mut senders = [(); 2].map(|()| TcpPeerSender::new(table.clone()));
        let mut send_message = |index: usize, group| {
            senders[index].send(RECEIVER, build_message(group));
            senders[index].flush();
        };
        let get_write_count = || table.config.metrics.write_count.load(std::sync::atomic::Ordering::Relaxed);
        send_message(0, 0);
        wait_for_events(&mailboxes, 0, 1).await;

        let (clock, now) = (&table.config.clock, Instant::now());
        clock.update_level(now + Duration::from_secs(1000), || 12_000_000);
        for (index, group) in [(0, 2), (1, 4), (0, 6)] {
            send_message(index, group);
        }
        assert!(table.write_due_links() && get_write_count() == 1);
        let delay = clock.get_write_delay();
        let is_due = table
            .open_link(RECEIVER)
            .try_begin_write(link_queue::WriteRule::Delay(delay), now + delay.max_interval);
        assert!(is_due, "a lasting load delays the write beyond max_interval");
        clock.update_level(now + Duration::from_secs(2000), || 12_000_000);
        assert!(!table.write_due_links() && get_write_count() == 2);
        assert_eq!(
            wait_for_events(&mailboxes, 0, 3).await,
            [2, 4, 6].map(|group| Some(build_message(group)))
        );

        clock.update_level(now + Duration::from_secs(3000), || 12_000_000);
        clock.set_pressure(1.0);
        tokio::time::sleep(clock.get_turn_timing().unwrap().max_interval).await;
        send_message(0, 8);
        send_message(1, 10);
        assert_eq!(get_write_count(), 2, "a turn of a long cycle has written a small batch");
        assert!(!table.write_due_links() && get_write_count() == 3);
    };
    LocalSet::new().run_until(test).await;
}

#[tokio::test]
async fn deliver_message_that_exceeds_one_frame() {
    let test = async {
        let (address, mailboxes) = start_receiver().await;
        let (mut sender, _) = create_sender(CLUSTER, &address);
        let payload = Bytes::from(b"period of 18 bytes".repeat(frame::MAX_FRAME_BYTES / 16));
        let messages = [build_message(0), Message::Control(payload.clone()), build_message(2)];
        messages.iter().for_each(|message| sender.send(RECEIVER, message.clone()));
        sender.flush();
        assert!(wait_for_events(&mailboxes, 0, 3).await == messages.map(Some));
        let bulk_messages = [Message::Snapshot(payload), Message::Snapshot(Bytes::new())];
        bulk_messages.iter().for_each(|message| sender.send(RECEIVER, message.clone()));
        sender.flush();
        assert!(wait_for_events(&mailboxes, 0, 2).await == bulk_messages.map(Some));
    };
    LocalSet::new().run_until(test).await;
}

#[tokio::test]
async fn deliver_control_response_that_exceeds_one_frame() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let expected_response = Bytes::from(b"period of 18 bytes".repeat(frame::MAX_FRAME_BYTES / 8));
    let (security, metrics) = (PeerSecurity::default(), TransportMetrics::default());
    let serve_request = async {
        let (stream, _) = listener.accept().await.unwrap();
        let handle_control = |_| async { Ok(expected_response.clone()) };
        serve_peer_connection(stream, &security, async { None }, handle_control, &metrics).await;
    };
    let transport = TcpControlTransport(PeerSecurity::default());
    let (response, ()) = tokio::join!(transport.call(&address, Bytes::new()), serve_request);
    assert!(response.unwrap() == expected_response);
}

#[tokio::test]
async fn report_backlog_while_a_frame_is_incomplete() {
    let test = async {
        let (address, mailboxes) = start_receiver().await;
        let header = handshake::LinkHeader {
            accepted_versions: VersionRange::SUPPORTED,
            cluster_id: CLUSTER,
            source: SENDER,
            source_worker: None,
            connection_id: 1,
            destination: RECEIVER,
            follows_loss: false,
        };
        let hello = handshake::Hello::Messages(header);
        let (mut stream, _) =
            handshake::connect_to_peer(&PeerSecurity::default(), &address, &hello).await.unwrap();
        let mut frames = frame::FrameWriter::default();
        frames.push_value(&Message::Snapshot(vec![0; 1000].into()));
        frames.finish_frame();
        let mut bytes = frames.get_unsent_bytes().chunks(1);
        while !mailboxes.has_events(1) {
            stream
                .write_all(bytes.next().expect("no event has preceded the end of the frame"))
                .await
                .unwrap();
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        let mut events = Vec::new();
        mailboxes.take_events(1, &mut events, std::task::Waker::noop());
        assert!(matches!(events[0], Event::LinkBacklog { node: SENDER, is_large_message: false }));
    };
    LocalSet::new().run_until(test).await;
}

/// Expected to fail. See `journal/bugs/waiting-reads-bounded-only-by-count.md`.
#[tokio::test]
#[should_panic(expected = "bytes of incomplete messages")]
async fn bound_the_total_of_incomplete_messages() {
    const MEMORY_BUDGET_BYTES: usize = 256 << 20;
    let test = async {
        let (address, _mailboxes) = start_receiver().await;
        let mut frames = frame::FrameWriter::default();
        frames.push_value(&build_write("s", 8 << 20));
        frames.finish_frame();
        let (_, input) = frames.get_unsent_bytes().split_last().unwrap();
        let (mut streams, mut accepted_bytes) = (Vec::new(), 0);
        for source in (10..50).map(NodeId) {
            let hello = handshake::Hello::Messages(handshake::LinkHeader {
                accepted_versions: VersionRange::SUPPORTED,
                cluster_id: CLUSTER,
                source,
                source_worker: None,
                connection_id: 1,
                destination: RECEIVER,
                follows_loss: false,
            });
            let (mut stream, _) =
                handshake::connect_to_peer(&PeerSecurity::default(), &address, &hello).await.unwrap();
            if !matches!(
                tokio::time::timeout(Duration::from_secs(30), stream.write_all(input)).await,
                Ok(Ok(()))
            ) {
                break;
            }
            accepted_bytes += input.len();
            streams.push(stream);
        }
        assert!(
            accepted_bytes < MEMORY_BUDGET_BYTES,
            "the node has accepted {accepted_bytes} bytes of incomplete messages"
        );
    };
    LocalSet::new().run_until(test).await;
}

fn build_write(name: &str, byte_count: usize) -> Message {
    let data = vec![7; byte_count].into();
    let append = Append { media_type: None, data, producer: None, stream_sequence: None, close: None };
    let (name, operation) = (StreamName::parse(name).unwrap(), Operation::Append(append));
    let request = Box::new(Request::Write(StreamCommand { name, session: None, condition: None, operation }));
    Message::Request { group: GroupId(0), worker: 0, request_id: 1, context: Default::default(), request }
}

/// Sends `messages` on an open connection, which is read only once all are queued. Returns their indexes in the order of arrival.
async fn send_burst(messages: &[Message]) -> Vec<usize> {
    let test = async {
        let (address, mailboxes) = start_receiver().await;
        let (mut sender, _) = create_sender(CLUSTER, &address);
        sender.send(RECEIVER, build_message(0));
        sender.flush();
        wait_for_events(&mailboxes, 0, 1).await;
        for message in messages {
            sender.send(RECEIVER, message.clone());
            sender.flush();
        }
        let events = wait_for_events(&mailboxes, 0, messages.len()).await;
        let find_index =
            |event: Option<Message>| messages.iter().position(|message| event.as_ref() == Some(message));
        events.into_iter().map(|event| find_index(event).unwrap()).collect()
    };
    LocalSet::new().run_until(test).await
}

#[tokio::test]
async fn let_only_other_streams_overtake_a_large_write() {
    let messages = [build_write("a", 1), build_write("a", 8 << 20), build_write("a", 2), build_write("b", 3)];
    assert_eq!(send_burst(&messages).await, [0, 3, 1, 2]);
}

#[tokio::test]
async fn let_report_of_delays_overtake_many_small_writes() {
    let report = Message::DelayedRequests { group: GroupId(0), is_write: true, names: Vec::new() };
    let content = tailwater_types::ForwardedContent::Report(tailwater_types::codec::encode(&report).into());
    let forwarded_report =
        tailwater_types::ForwardedMessage { source: NodeId(7), destination: NodeId(8), worker: 0, content };
    for report in [report, Message::Forwarded(forwarded_report)] {
        let mut messages: Vec<_> = (0..400).map(|index| build_write("a", 30_000 + index)).collect();
        messages.push(report);
        let mut indexes = send_burst(&messages).await;
        let position = indexes.iter().position(|&index| index == 400).unwrap();
        indexes.remove(position);
        assert!(position < 200 && indexes.is_sorted(), "the report arrived after {position} writes");
    }
}

#[tokio::test]
async fn keep_order_of_each_stream_and_group_among_large_messages() {
    let test = async {
        let (address, mailboxes) = start_receiver().await;
        let (table, _) = create_link_table(CLUSTER, &address, 2);
        let mut senders = [(); 2].map(|()| TcpPeerSender::new(table.clone()));
        let (mut random, mut messages) = (StdRng::seed_from_u64(1), Vec::new());
        for _ in 0..100 {
            let mut expected_messages = [const { Vec::new() }; 6];
            for index in 0..30 {
                let byte_count =
                    index + if random.random_bool(0.2) { random.random_range(0..400_000) } else { 0 };
                let key_index = random.random_range(0..expected_messages.len());
                let message = build_keyed_message(key_index, byte_count);
                expected_messages[key_index].push(message.clone());
                senders[key_index % 2].send(RECEIVER, message);
                if random.random_bool(0.3) {
                    senders[key_index % 2].flush();
                    tokio::task::yield_now().await;
                }
            }
            senders.iter_mut().for_each(PeerSender::flush);
            messages.extend(wait_for_events(&mailboxes, 0, 30).await.into_iter().flatten());
            for message in messages.drain(..) {
                let queue = expected_messages.iter_mut().find(|queue| queue.first() == Some(&message));
                queue.expect("a message has overtaken one with its key").remove(0);
            }
            assert!(expected_messages.iter().all(Vec::is_empty));
        }
    };
    LocalSet::new().run_until(test).await;
}

/// Returns a write, a push or a Raft message for worker 0. Equal values of `key_index` give equal ordering keys.
fn build_keyed_message(key_index: usize, byte_count: usize) -> Message {
    let (group, data) = (GroupId(2 * key_index as u32), Bytes::from(vec![7; byte_count]));
    match key_index / 2 {
        0 => build_write(&key_index.to_string(), byte_count),
        1 => {
            let event = TailEvent::Appended { offset: StreamOffset::ZERO, data, close_reason: None };
            Message::Push { workers: WorkerSet(1), group, stream_id: StreamId(1), event }
        }
        _ => {
            let entries = VecDeque::from([Entry { term: Term(1), payload: Payload::from_command(data) }]);
            let append = BorrowedAppend {
                term: Term(1),
                previous: LogPosition::default(),
                entries: entries.iter(),
                commit_index: LogIndex::ZERO,
                replicated_index: LogIndex::ZERO,
                round: 1,
            };
            Message::Raft { group, message: append.into_message() }
        }
    }
}

#[tokio::test]
async fn let_only_urgent_relayed_message_overtake_a_large_one() {
    let test = async {
        let (address, mailboxes) = start_receiver().await;
        let (mut sender, _) = create_sender(CLUSTER, &address);
        sender.send(RECEIVER, build_message(0));
        sender.flush();
        wait_for_events(&mailboxes, 0, 1).await;
        let messages =
            [8 << 20, 1, 2].map(|length| Message::Relay { worker: 0, payload: vec![7; length].into() });
        for (message, order) in
            messages.iter().zip([RelayedOrder::Numbered, RelayedOrder::Numbered, RelayedOrder::Urgent])
        {
            sender.send_relayed(RECEIVER, message.clone(), order);
            sender.flush();
        }
        assert!(
            wait_for_events(&mailboxes, 0, 3).await == [2, 0, 1].map(|index| Some(messages[index].clone()))
        );
    };
    LocalSet::new().run_until(test).await;
}

/// A proxy whose destination has lost power still acknowledges TCP segments.
#[tokio::test]
async fn reset_link_only_if_its_receiver_is_silent() {
    let test = async {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (mut cut_sender, cut_mailboxes) =
            create_sender(CLUSTER, &listener.local_addr().unwrap().to_string());
        spawn_local(async move {
            loop {
                let socket = listener.accept().await.unwrap().0;
                let mut stream = PeerSecurity::default().accept_stream(socket).await.unwrap();
                handshake::write_handshake(&mut stream, &handshake::HelloResponse::Ok(Bytes::new()))
                    .await
                    .unwrap();
                stream.read_to_end(&mut Vec::new()).await.ok();
            }
        });
        let (mut sender, mailboxes) = create_sender(CLUSTER, &start_receiver().await.0);
        spawn_local(async move {
            loop {
                for sender in [&mut sender, &mut cut_sender] {
                    sender.send(RECEIVER, build_message(0));
                    sender.flush();
                }
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        });
        let events =
            tokio::time::timeout(Duration::from_secs(60), wait_for_events(&cut_mailboxes, 0, 2)).await;
        assert_eq!(events.unwrap(), [None, None]);
        assert_eq!(wait_for_events(&mailboxes, 0, 0).await, []);
    };
    LocalSet::new().run_until(test).await;
}

#[tokio::test]
async fn refuse_link_without_common_version_and_skip_messages_of_later_release() {
    let test = async {
        let (address, mailboxes) = start_receiver().await;
        let (security, newest) =
            (PeerSecurity::default(), ClusterVersion(VersionRange::SUPPORTED.newest.0 + 1));
        let connect = async |oldest| {
            let header = handshake::LinkHeader {
                cluster_id: CLUSTER,
                source: SENDER,
                source_worker: None,
                connection_id: 1,
                destination: RECEIVER,
                follows_loss: false,
                accepted_versions: VersionRange { oldest, newest },
            };
            handshake::connect_to_peer(&security, &address, &handshake::Hello::Messages(header)).await
        };
        let message = connect(newest).await.unwrap_err().to_string();
        assert!(message.contains(&format!("the sender only at cluster version {newest}")), "{message}");

        let (mut stream, _) = connect(VersionRange::SUPPORTED.newest).await.unwrap();
        let mut frames = frame::FrameWriter::default();
        frames.push_value(&(1000_u32, "the content of an unknown variant", build_message(0)));
        frames.finish_frame();
        stream.write_all(frames.get_unsent_bytes()).await.unwrap();
        assert_eq!(wait_for_events(&mailboxes, 0, 1).await, [Some(build_message(0))]);
    };
    LocalSet::new().run_until(test).await;
}

#[test]
fn match_golden_layouts() {
    tailwater_layouts::LayoutTracer::default()
        .trace_type::<handshake::Hello>("handshake")
        .trace_type::<connection::Signal>("signal")
        .assert_golden_file();
}
