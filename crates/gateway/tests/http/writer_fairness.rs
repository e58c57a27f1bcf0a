//! A source of writes that floods through many connections, beside another one.

use std::cell::RefCell;
use std::net::IpAddr;
use std::rc::Rc;
use std::time::Duration;

use tailwater_types::Request;
use tokio::io::{AsyncWriteExt, DuplexStream, duplex};

use crate::access::{build_config, generate_keys, sign_token};
use crate::client::TEXT;
use crate::server::{TestServer, run_test, run_test_with_config};

/// More than a router's initial credit.
const FLOOD_COUNT: usize = 1500;

/// The address of a connection, and the `Authorization` line of its request.
type Source<'a> = (IpAddr, &'a str);

async fn start_append(server: &TestServer, name: &str, (address, authorization): Source<'_>) -> DuplexStream {
    let (mut socket, server_socket) = duplex(4096);
    tokio::task::spawn_local(server.gateway.clone().serve_tls_connection(server_socket, Some(address)));
    let headers = format!("host: test\r\n{authorization}{}: {}\r\ncontent-length: 1", TEXT.0, TEXT.1);
    socket
        .write_all(format!("POST /v1/stream/{name} HTTP/1.1\r\n{headers}\r\n\r\nx").as_bytes())
        .await
        .unwrap();
    socket
}

/// Returns whether an append of `other` reaches the leader while that answers nothing, and `flooder` holds all credit.
async fn overtakes_flood(server: &TestServer, flooder: Source<'_>, other: Source<'_>) -> bool {
    tokio::time::pause();
    let names = Rc::new(RefCell::new(Vec::new()));
    let leader_names = names.clone();
    server.set_reply_delay(move |request| {
        let Request::Write(command) = request else { return Duration::ZERO };
        leader_names.borrow_mut().push(command.name.to_string());
        Duration::from_secs(1)
    });
    let mut sockets = Vec::new();
    for index in 0..FLOOD_COUNT {
        sockets.push(start_append(server, &format!("flood-{index}"), flooder).await);
    }
    tokio::time::sleep(Duration::from_millis(50)).await;
    assert!(names.borrow().len() < FLOOD_COUNT, "the flood has not exhausted the credit");
    // The first of the flood's writes were low-rate, and hold the minimum credit of that class until they time out.
    tokio::time::sleep(Duration::from_millis(600)).await;
    assert!(names.borrow().len() < FLOOD_COUNT, "the flood has left the router's queue");
    sockets.push(start_append(server, "other", other).await);
    tokio::time::sleep(Duration::from_millis(50)).await;
    names.borrow().iter().any(|name| name == "other")
}

#[test]
fn classify_writes_without_a_token_by_their_address() {
    for (address, is_other_source) in [([10, 0, 0, 2], true), ([10, 0, 0, 1], false)] {
        run_test(async |server| {
            let (flooder, other) = (([10, 0, 0, 1].into(), ""), (address.into(), ""));
            assert_eq!(overtakes_flood(&server, flooder, other).await, is_other_source);
        });
    }
}

#[test]
fn classify_writes_with_a_token_by_its_subject_at_any_address() {
    for (token_index, address, is_other_source) in [(1, [10, 0, 0, 1], true), (0, [10, 0, 0, 2], false)] {
        let keys = generate_keys();
        let lines = [0, 1].map(|offset| {
            format!("authorization: Bearer {}\r\n", sign_token(&keys, u64::from(u32::MAX) - offset))
        });
        run_test_with_config(build_config(keys).0, async |server| {
            let (flooder, other) =
                (([10, 0, 0, 1].into(), &*lines[0]), (address.into(), &*lines[token_index]));
            assert_eq!(overtakes_flood(&server, flooder, other).await, is_other_source);
        });
    }
}
