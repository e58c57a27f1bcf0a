//! Resume tickets in headers and in event IDs.

use std::sync::Arc;

use futures::future::join_all;
use serde_json::json;
use tailwater_access::{KeySet, SharedKeys, TokenIssuer, rotate_keys};
use tailwater_gateway::GatewayConfig;
use tailwater_router::FeedLimits;
use tailwater_types::ClusterVersion;

use crate::client::{EVENT_SOURCE, TEXT};
use crate::server::{TestServer, run_test_with_config, wait_until};
use crate::token_queue::{build_target, create_issuer};

const TICKET_HEADER: &str = "stream-resume-ticket";

/// A node's key file, with a secret and the public key of `issuer`.
struct KeyFile {
    issuer: TokenIssuer,
    text: String,
    keys: Arc<SharedKeys>,
}

impl KeyFile {
    /// Adds a secret, which also empties the token cache, as on another node.
    fn rotate_secret(&mut self, kept_secret_count: usize) {
        self.text = rotate_keys(Some(self.text.as_bytes()), kept_secret_count).unwrap();
        self.keys.replace_keys(KeySet::parse(self.text.as_bytes()).unwrap());
    }
}

/// Runs `test` with the stream `s`, which has the text `a`.
fn run_ticket_test(test: impl AsyncFnOnce(TestServer, KeyFile)) {
    let issuer = create_issuer();
    let text =
        rotate_keys(Some(json!({ "keys": [issuer.build_public_key()] }).to_string().as_bytes()), 0).unwrap();
    let (keys, mut config) =
        (SharedKeys::new(KeySet::parse(text.as_bytes()).unwrap()), GatewayConfig::default());
    config.access.keys = Some(keys.clone());
    run_test_with_config(config, async |server| {
        server.create_http1_client().create_stream(&build_target(&issuer, "writer"), &[TEXT], "a").await;
        test(server, KeyFile { issuer, text, keys }).await;
    });
}

/// Returns the numbers of signature checks, accepted tickets and rejected tickets.
fn get_counts(server: &TestServer) -> [u64; 3] {
    let metrics = server.gateway.get_metrics();
    [&metrics.queued_verifications, &metrics.accepted_tickets, &metrics.rejected_tickets]
        .map(|metric| metric.get_value())
}

#[test]
fn skip_the_signature_check_of_each_kind_of_read() {
    run_ticket_test(async |server, mut key_file| {
        let (client, target) = (server.create_http2_client().await, build_target(&key_file.issuer, "reader"));
        let ticket = client.send_get(&target).await.get_header(TICKET_HEADER).unwrap().to_owned();
        let requests = [
            ("GET", target.clone(), ""),
            ("HEAD", target.clone(), ""),
            ("GET", format!("{target}&offset=-1&live=long-poll"), ""),
            ("GET", format!("{target}&offset=-1&live=sse"), ""),
            ("POST", format!("/v1/read{}&live=sse", &target[1..]), r#"{"stream":"s","offset":"-1"}"#),
        ];
        for (method, target, body) in &requests {
            key_file.rotate_secret(usize::MAX);
            let reply = client.send(method, target, &[(TICKET_HEADER, &ticket)], body).await;
            assert_eq!(
                (reply.get_status(), reply.get_header(TICKET_HEADER)),
                (200, Some(&*ticket)),
                "{target}"
            );
        }
        assert_eq!(get_counts(&server), [2, requests.len() as u64, 0]);
    });
}

#[test]
fn grant_nothing_for_a_ticket_and_ignore_a_wrong_one() {
    run_ticket_test(async |server, mut key_file| {
        let (client, target) = (server.create_http2_client().await, build_target(&key_file.issuer, "reader"));
        let ticket = client.send_get(&target).await.get_header(TICKET_HEADER).unwrap().to_owned();
        key_file.rotate_secret(1);
        for (target, code) in [
            ("s".into(), "token_missing"),
            (build_target(&create_issuer(), "reader"), "token_invalid"),
            (format!("other{}", &target[1..]), "token_insufficient"),
        ] {
            let reply = client.send("GET", &target, &[(TICKET_HEADER, &ticket)], "").await;
            assert_eq!(reply.get_header(TICKET_HEADER), None);
            reply.assert_problem(401, code).await;
        }
        for wrong_ticket in [&*ticket, "", "not a ticket"] {
            let target = build_target(&key_file.issuer, "other");
            let reply = client.send("GET", &target, &[(TICKET_HEADER, wrong_ticket)], "").await;
            assert_eq!(reply.get_status(), 200);
            assert_ne!(reply.get_header(TICKET_HEADER).unwrap(), ticket);
        }
        assert_eq!(get_counts(&server), [6, 1, 2]);
    });
}

#[test]
fn make_a_long_poll_retry_once_the_secret_of_its_ticket_is_removed() {
    run_ticket_test(async |server, mut key_file| {
        let (client, target) = (server.create_http2_client().await, build_target(&key_file.issuer, "reader"));
        let ticket = client.send_get(&target).await.get_header(TICKET_HEADER).unwrap().to_owned();
        key_file.rotate_secret(1);
        let poll_target = format!("{target}&offset=1&live=long-poll");
        let send_poll = async || client.send("GET", &poll_target, &[(TICKET_HEADER, &ticket)], "").await;
        let (reply, ()) = tokio::join!(send_poll(), async {
            wait_until(|| get_counts(&server)[1] == 1).await;
            key_file.rotate_secret(0);
            client.append_bytes(&build_target(&key_file.issuer, "writer"), &[TEXT], "b").await;
        });
        reply.assert_problem(503, "overloaded").await;
        assert_eq!(send_poll().await.read_body().await, "b");
    });
}

/// Returns the events of a new response, up to its first heartbeat.
async fn read_first_events(server: &TestServer, target: &str, headers: &[(&str, &str)]) -> Vec<String> {
    let (target, mut events) = (format!("{target}&offset=-1&live=sse&heartbeat=1"), Vec::new());
    let mut tail = server.create_memory_client().send("GET", &target, headers, "").await;
    while let Some(event) = tail.read_event().await.filter(|event| event != ":") {
        events.push(event);
    }
    events
}

#[test]
fn resume_event_source_with_the_ticket_in_its_last_event_id() {
    run_ticket_test(async |server, mut key_file| {
        let target = build_target(&key_file.issuer, "reader");
        tokio::time::pause();
        let list_ids = async |target: &str, headers: &[(&str, &str)]| -> Vec<String> {
            let events = read_first_events(&server, target, headers).await;
            events.iter().filter_map(|event| Some(event.split_once("\nid:")?.1.to_owned())).collect()
        };
        let set_version = |cluster_version| {
            server.router.set_feed_limits(FeedLimits { cluster_version, ..FeedLimits::default() })
        };
        set_version(ClusterVersion::RELEASE_0_4_REPAIRS);
        let plain_ids = list_ids(&target, &EVENT_SOURCE).await;
        assert!(plain_ids.len() == 2 && !plain_ids.concat().contains('.'), "{plain_ids:?}");

        set_version(ClusterVersion::REPLICA_READS);
        let authorization = format!("Bearer {}", target.split_once('=').unwrap().1);
        let library_headers = [EVENT_SOURCE[0], EVENT_SOURCE[1], ("authorization", &authorization)];
        assert_eq!(list_ids("s?", &library_headers).await, plain_ids);
        assert_eq!(list_ids(&target, &[]).await, plain_ids);
        let ids = list_ids(&target, &EVENT_SOURCE).await;
        assert!(ids[..2] == plain_ids && ids[2].starts_with(&format!("{}.", ids[1])), "{ids:?}");

        for (id, expected_counts) in [(&ids[2], [2, 1, 0]), (&format!("{}.wrong", ids[1]), [3, 1, 0])] {
            key_file.rotate_secret(usize::MAX);
            // A response at the tail has one control event, and no data event.
            let resumed_ids = list_ids(&target, &[EVENT_SOURCE[0], ("last-event-id", id)]).await;
            assert_eq!((resumed_ids.len(), &resumed_ids[0]), (2, &plain_ids[1]));
            assert_eq!(get_counts(&server), expected_counts);
        }
    });
}

#[test]
fn open_a_tail_with_a_ticket_before_the_waiting_tails_of_its_connection() {
    const WAITING_TAIL_COUNT: u64 = 1500;
    run_ticket_test(async |server, mut key_file| {
        let build_tail_target =
            |key_file: &KeyFile| build_target(&key_file.issuer, "reader") + "&offset=1&live=sse";
        let (proxy, target) = (server.create_http2_client().await, build_tail_target(&key_file));
        let ticket = proxy.send_get(&target).await.get_header(TICKET_HEADER).unwrap().to_owned();
        key_file.rotate_secret(1);
        let waiting_targets: Vec<_> = (0..WAITING_TAIL_COUNT).map(|_| build_tail_target(&key_file)).collect();
        let open_with_ticket = async {
            while server.gateway.get_metrics().requests.get_value() < WAITING_TAIL_COUNT {
                tokio::task::yield_now().await;
            }
            assert_eq!(proxy.send("GET", &target, &[(TICKET_HEADER, &ticket)], "").await.get_status(), 200);
            get_counts(&server)[0]
        };
        let (_, signature_count) = tokio::join!(
            join_all(waiting_targets.iter().map(|target| proxy.send_get(target))),
            open_with_ticket
        );
        assert!(signature_count < WAITING_TAIL_COUNT / 2, "{signature_count} signatures came first");
    });
}
