//! Two nodes that send to each other.

use super::*;
use crate::transport::connection::{Connection, PairKey};

/// A node with one worker.
struct TestNode {
    table: Arc<LinkTable>,
    sender: TcpPeerSender,
    peer: NodeId,
    address: String,
    next_group: u32,
}

impl TestNode {
    async fn start(node_id: NodeId, peer: NodeId) -> Self {
        let table = LinkTable::new(build_config(node_id, 1));
        let address = start_listener(node_id, table.config.readers.clone()).await;
        Self { sender: TcpPeerSender::new(table.clone()), table, peer, address, next_group: 0 }
    }

    fn send_next_message(&mut self) -> Option<Message> {
        self.next_group += 1;
        self.sender.send(self.peer, build_message(self.next_group));
        self.sender.flush();
        Some(build_message(self.next_group))
    }

    async fn wait_for_events(&self, event_count: usize) -> Vec<Option<Message>> {
        wait_for_events(&self.table.config.mailboxes, 0, event_count).await
    }

    /// Returns the connection that carries the peer's messages, and the one that this node has opened.
    fn get_connections(&self) -> [Option<Arc<Connection>>; 2] {
        let key = PairKey { node: self.peer, worker: None };
        self.table.config.readers.pairs.update_pair(key, |pair| [pair.incoming.clone(), pair.opened.clone()])
    }

    fn get_connection_ids(&self) -> [Option<u64>; 2] {
        self.get_connections().map(|connection| Some(connection?.id))
    }
}

async fn start_pair() -> [TestNode; 2] {
    let nodes = [TestNode::start(SENDER, RECEIVER).await, TestNode::start(RECEIVER, SENDER).await];
    for (node, peer) in nodes.iter().zip(nodes.iter().rev()) {
        node.table.config.addresses.set_address(node.peer, &peer.address);
    }
    nodes
}

/// Asserts that a burst in each direction arrives in order, without a link reset.
async fn exchange_messages(nodes: &mut [TestNode; 2]) {
    let mut bursts = [Vec::new(), Vec::new()];
    for _ in 0..20 {
        nodes.iter_mut().zip(&mut bursts).for_each(|(node, burst)| burst.push(node.send_next_message()));
        tokio::task::yield_now().await;
    }
    for (node, burst) in nodes.iter().rev().zip(bursts) {
        assert_eq!(node.wait_for_events(burst.len()).await, burst);
    }
}

async fn exchange_messages_until_shared(nodes: &mut [TestNode; 2]) {
    let exchange = async {
        loop {
            exchange_messages(nodes).await;
            let id = nodes[0].get_connection_ids()[1];
            if nodes.each_ref().map(TestNode::get_connection_ids) == [[id, id], [id, None]] {
                return exchange_messages(nodes).await;
            }
        }
    };
    tokio::time::timeout(Duration::from_secs(60), exchange).await.expect("the nodes keep two connections");
}

#[tokio::test]
async fn share_one_connection_and_close_it_when_idle_without_link_reset() {
    let test = async {
        let mut nodes = start_pair().await;
        exchange_messages_until_shared(&mut nodes).await;
        while nodes.iter().any(|node| node.sender.is_connected(node.peer)) {
            advance_clock().await;
        }
        while nodes.iter().any(|node| node.get_connection_ids() != [None, None]) {
            tokio::task::yield_now().await;
        }
        exchange_messages(&mut nodes).await;
    };
    LocalSet::new().run_until(test).await;
}

#[tokio::test]
async fn report_failure_of_shared_connection_for_both_directions_and_share_again() {
    let test = async {
        let mut nodes = start_pair().await;
        for failing_index in [0, 1] {
            exchange_messages_until_shared(&mut nodes).await;
            let node = &nodes[failing_index];
            node.table.open_link(node.peer).link.lock().discard_queue(0);
            for node in &nodes {
                // One is the failure of its link, and the other the reset of the peer's.
                assert_eq!(node.wait_for_events(2).await, [None, None]);
            }
            let messages = nodes.each_mut().map(TestNode::send_next_message);
            for (node, message) in nodes.iter().rev().zip(messages) {
                assert_eq!(node.wait_for_events(2).await, [None, message]);
            }
        }
    };
    LocalSet::new().run_until(test).await;
}

/// The old machine of a moved node still connects, but its address belongs to the new one.
#[tokio::test]
async fn send_nothing_to_another_process_with_the_same_node_id() {
    let test = async {
        let [mut node, mut peer] = start_pair().await;
        let mut duplicate = TestNode::start(SENDER, RECEIVER).await;
        duplicate.table.config.addresses.set_address(RECEIVER, &peer.address);
        node.send_next_message();
        peer.wait_for_events(1).await;
        duplicate.send_next_message();
        peer.wait_for_events(2).await;
        // The node and its duplicate now replace each other's connections, for the duration of several acks.
        let end_time = Instant::now() + Duration::from_secs(4);
        while Instant::now() < end_time {
            for sender in [&mut node, &mut duplicate] {
                sender.send_next_message();
                peer.send_next_message();
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        }
        assert!(node.wait_for_events(0).await.iter().any(Option::is_some));
        assert!(duplicate.wait_for_events(0).await.iter().all(Option::is_none));
    };
    LocalSet::new().run_until(test).await;
}

/// The peer can take a failure of its previous connection for the close that it expects. Then messages are missing.
#[tokio::test]
async fn refuse_messages_on_own_connection_before_the_end_of_the_previous_one() {
    let test = async {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (mut sender, mailboxes) = create_sender(CLUSTER, &listener.local_addr().unwrap().to_string());
        sender.send(RECEIVER, build_message(0));
        sender.flush();
        let mut stream =
            PeerSecurity::default().accept_stream(listener.accept().await.unwrap().0).await.unwrap();
        handshake::read_handshake::<handshake::Hello>(&mut stream, 1000).await.unwrap();
        handshake::write_handshake(&mut stream, &handshake::HelloResponse::Ok(Bytes::new())).await.unwrap();
        stream.read_u8().await.unwrap();
        let mut frames = frame::FrameWriter::default();
        frames.push_value(&build_message(1));
        frames.finish_frame();
        stream.write_all(frames.get_unsent_bytes()).await.unwrap();
        assert_eq!(wait_for_events(&mailboxes, 0, 1).await, [None]);
    };
    LocalSet::new().run_until(test).await;
}
