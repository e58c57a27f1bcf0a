//! More connections than the open-file limit allows.

use std::io::Read;
use std::net::TcpStream;
use std::time::Duration;

use rustix::process::{Resource, Rlimit, prlimit};
use tailwater_testkit::ClusterOptions;

use crate::support::{RecordedStream, get_listen_address, start_cluster};

const FILE_LIMIT: u64 = 300;

#[test]
fn close_connections_that_would_take_the_last_descriptors() {
    let cluster = start_cluster(ClusterOptions { node_count: 1, ..ClusterOptions::default() });
    let mut stream = RecordedStream::create(&cluster, 0, "chat");
    let limit = Rlimit { current: Some(FILE_LIMIT), maximum: Some(FILE_LIMIT) };
    prlimit(Some(cluster.get_node_pid(0)), Resource::Nofile, limit).unwrap();

    let address = get_listen_address(&cluster, 0, "http");
    let mut sockets: Vec<_> = (0..FILE_LIMIT).map(|_| TcpStream::connect(&address).unwrap()).collect();
    let mut last_socket = sockets.pop().unwrap();
    last_socket.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
    assert_eq!(last_socket.read(&mut [0]).unwrap(), 0);
    drop(sockets);

    cluster.wait_until_ready();
    stream.append_bytes(0, b"Hello");
    stream.assert_reads_back(0);
}
