//! Floods of every route, which must leave a node its memory and other clients their service.
#![cfg(target_os = "linux")]

use std::io::{BufReader, Read, Write};
use std::net::{Shutdown, TcpStream};
use std::path::Path;
use std::time::Duration;

use tailwater_http::frame;
use tailwater_http::hpack::RequestEncoder;
use tailwater_testkit::{TestCluster, wait_until};

use crate::support::*;

const BUDGET_MIB: usize = 256;
/// A connection's limit.
const REQUEST_COUNT: usize = 10_000;
/// With a head of 60 KB each, these are over half of the budget.
const LARGE_REQUEST_COUNT: usize = 2500;
/// Enough for a stream in nearly every group.
const STREAM_COUNT: usize = 32;

type Headers<'a> = &'a [(&'a str, &'a str)];

const TEXT: Headers<'_> = &[("content-type", "text/plain")];
const FENCE: Headers<'_> = &[("producer-id", "p"), ("producer-epoch", "1"), ("producer-fence", "true")];
const BARRIER: Headers<'_> = &[("stream-barrier", "1"), ("stream-incarnation", "1")];
const FORK: Headers<'_> = &[("stream-forked-from", "/v1/stream/flood/0")];

/// The gateway's name of each route, its method and path, its headers and its body. `#` stands for a stream's index.
pub(crate) const ROUTES: &[(&str, &str, Headers<'_>, &str)] = &[
    ("Create", "PUT /v1/stream/flood/#", TEXT, "x"),
    ("Append", "POST /v1/streams/flood/#", TEXT, "x"),
    ("Delete", "DELETE /v1/stream/flood/absent/#", &[], ""),
    ("Head", "HEAD /v1/stream/flood/#", &[], ""),
    ("Read", "GET /v1/stream/flood/#", &[], ""),
    ("Read", "GET /v1/stream/flood/#?tail_bytes=1", &[], ""),
    ("Read", "GET /v1/stream/idle?offset=now&live=long-poll", &[], ""),
    ("Read", "GET /v1/stream/idle?offset=now&live=sse", &[], ""),
    ("Preflight", "OPTIONS /v1/stream/flood/#", &[], ""),
    ("Fork", "PUT /v1/stream/flood/fork/#", FORK, ""),
    ("Trim", "POST /v1/trim/flood/#?offset=0", &[], ""),
    ("Purge", "DELETE /v1/stream/flood/absent/#?purge=true", &[], ""),
    ("Fence", "POST /v1/stream/flood/#", FENCE, ""),
    ("Barrier", "POST /v1/stream/flood/#", BARRIER, ""),
    ("DescribeName", "HEAD /v1/stream/flood/#?incarnation=true", &[], ""),
    ("Inspect", "GET /v1/inspect/flood/#", &[], ""),
    ("List", "GET /v1/streams?prefix=flood/", &[], ""),
    ("List", "GET /v1/streams?prefix=flood/#/~/&order=-updated", &[], ""),
    ("Patch", "PATCH /v1/stream/flood/#", &[], r#"{"attributes":{"a":1}}"#),
    ("ReadMetadata", "GET /v1/metadata/flood/#", &[], ""),
    ("Feed", "GET /v1/feeds", &[], ""),
    ("Feed", "PUT /v1/feeds/a", &[], r#"{"prefix":"absent/","destination":"feed"}"#),
    ("Feed", "DELETE /v1/feeds/b", &[], ""),
    (
        "Batch",
        "POST /v1/batch",
        &[],
        "{\"stream\":\"flood/#\",\"content-type\":\"text/plain\",\"length\":1}\nx",
    ),
    ("MultiTail", "POST /v1/read?live=sse", &[], r#"{"stream":"idle","offset":"now"}"#),
    ("Routes", "GET /v1/routes", &[], ""),
    ("Admin", "GET /healthz", &[], ""),
    ("Admin", "GET /readyz", &[], ""),
    ("Admin", "GET /metrics", &[], ""),
    ("Admin", "GET /v1/cluster/status", &[], ""),
    ("Admin", "GET /v1/cluster/top", &[], ""),
    ("Admin", "GET /v1/cluster/settings", &[], ""),
    ("Admin", "GET /v1/cluster/recover", &[], ""),
    ("Admin", "GET /v1/cluster/recover/unconfirmed", &[], ""),
    ("Admin", "POST /v1/cluster/init", &[], "{}"),
    ("Admin", "POST /v1/cluster/restore", &[], "{}"),
    ("Admin", "POST /v1/cluster/claim-bucket", &[], "{}"),
    ("Admin", "POST /v1/cluster/resume", &[], ""),
    ("Admin", "POST /v1/cluster/trust-disk", &[], "{}"),
    ("Admin", "POST /v1/cluster/finalize-upgrade", &[], ""),
    ("Admin", "POST /v1/cluster/form-triples", &[], ""),
    ("Admin", "POST /v1/cluster/drain", &[], r#"{"nodes":[99]}"#),
    ("Admin", "POST /v1/cluster/undrain", &[], r#"{"nodes":[99]}"#),
    ("Admin", "POST /v1/cluster/remove", &[], r#"{"nodes":[99]}"#),
];

fn read_source(path: &str) -> String {
    std::fs::read_to_string(Path::new(env!("CARGO_MANIFEST_DIR")).join("..").join(path)).unwrap()
}

#[test]
fn include_every_route_in_the_flood() {
    for (path, declaration) in [
        ("gateway/src/service/dispatch.rs", "enum Route {"),
        ("gateway/src/protocol/request.rs", "enum StreamRequest {"),
        ("gateway/src/protocol/extended.rs", "enum ExtendedRequest {"),
    ] {
        let source = read_source(path);
        let variants = source.split_once(declaration).unwrap().1.split_once("\n}").unwrap().0;
        let lines = variants.lines().filter_map(|line| line.strip_prefix("    "));
        for line in lines.filter(|line| line.starts_with(char::is_uppercase)) {
            let name = line.split(['(', ' ', ',']).next().unwrap();
            let is_nested_enum = matches!(name, "Stream" | "Extended");
            assert!(is_nested_enum || ROUTES.iter().any(|route| route.0 == name), "ROUTES lacks {name}");
        }
    }
    for literal in read_source("server/src/admin.rs").split("\"/").skip(1) {
        let path = format!(" /{}", literal.split_once('"').unwrap().0);
        assert!(ROUTES.iter().any(|route| route.1.ends_with(&path)), "ROUTES lacks{path}");
    }
}

/// Returns an HTTP/2 connection's input: `count` requests, and then a ping.
fn encode_flood(count: usize, target: &str, headers: Headers<'_>, body: &str) -> Vec<u8> {
    let (mut input, mut encoder) = (frame::PREFACE.to_vec(), RequestEncoder::default());
    let (method, path) = target.split_once(' ').unwrap();
    frame::write_settings(&mut input, &[]);
    for index in 0..count {
        let [path, body] = [path, body].map(|text| text.replace('#', &(index % STREAM_COUNT).to_string()));
        let stream_id = 2 * index as u32 + 1;
        frame::write_headers(&mut input, stream_id, body.is_empty(), |output| {
            for (name, value) in
                [(":method", method), (":scheme", "http"), (":path", &path)].iter().chain(headers)
            {
                encoder.encode_field(name, value.as_bytes(), output);
            }
        });
        if !body.is_empty() {
            frame::write_data(&mut input, stream_id, body.as_bytes(), true);
        }
    }
    frame::write_frame(&mut input, frame::PING, 0, 0, &[0; 8]);
    input
}

/// Sends `input`, and discards the output until the node has read all of it or has dropped the connection.
fn send_flood(address: &str, input: &[u8]) -> TcpStream {
    let socket = TcpStream::connect(address).unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| (&socket).write_all(input));
        let (mut output, mut header) = (BufReader::new(&socket), [0; frame::HEADER_BYTES]);
        while header[3..5] != [frame::PING, frame::FLAG_ACK] {
            let mut discard_frame = || {
                output.read_exact(&mut header)?;
                let length = u32::from_be_bytes([0, header[0], header[1], header[2]]);
                std::io::copy(&mut output.by_ref().take(length.into()), &mut std::io::sink())
            };
            if discard_frame().is_err() {
                _ = socket.shutdown(Shutdown::Both);
                break;
            }
        }
    });
    socket
}

fn read_process_file(cluster: &TestCluster, name: &str) -> String {
    std::fs::read_to_string(format!("/proc/{}/{name}", cluster.get_node_pid(0).as_raw_nonzero())).unwrap()
}

/// Returns the first node's user and system time, in hundredths of a second.
fn read_cpu_ticks(cluster: &TestCluster) -> u64 {
    let fields = read_process_file(cluster, "stat");
    fields.split(' ').skip(13).take(2).map(|ticks| ticks.parse::<u64>().unwrap()).sum()
}

/// Returns the first number on the line of `text` that starts with `key`.
fn find_number(text: &str, key: &str) -> usize {
    text.lines().find_map(|line| line.strip_prefix(key)?.split_whitespace().next()?.parse().ok()).expect(key)
}

#[test]
fn bound_memory_and_serve_other_clients_in_a_flood_of_every_route() {
    let keys = KeyDirectory::generate();
    let options = (keys.build_options(&["auth"]).with_setting("node.threads", "1"))
        .with_setting("node.memory_budget", &format!("{BUDGET_MIB}MiB"))
        .with_setting("http.long_poll_timeout", "1h");
    let cluster = start_cluster(options);
    let [flood_token, other_token] =
        ["--all --allow read,write,delete,admin,routes", "--all --allow read,write,admin"]
            .map(|arguments| format!("Bearer {}", keys.sign_token(arguments)));
    let send_as_other_client = |method, path: &str, body: &str| {
        let (url, headers) =
            (format!("{}{path}", cluster.get_node_url(0)), [("authorization", &*other_token), TEXT[0]]);
        let response = send_with_retries(method, &url, &headers, body.as_bytes());
        assert!(response.status < 300, "{method} {path}: {}", response.get_text());
        response.get_text()
    };
    for name in (0..STREAM_COUNT).map(|index| format!("flood/{index}")).chain(["idle".into(), "other".into()])
    {
        send_as_other_client("PUT", &format!("/v1/stream/{name}"), "");
    }

    let (address, tag) = (get_listen_address(&cluster, 0, "http"), "0".repeat(1000));
    let (token, large_head) = ([("authorization", &*flood_token)], [("if-none-match", &*tag); 60]);
    let mut inputs = Vec::new();
    for &(_, target, headers, body) in ROUTES {
        inputs.push(encode_flood(REQUEST_COUNT, target, headers, body));
        inputs.push(encode_flood(REQUEST_COUNT, target, &[headers, &token].concat(), body));
        inputs.push(encode_flood(
            LARGE_REQUEST_COUNT,
            target,
            &[headers, &token, &large_head].concat(),
            body,
        ));
    }
    let check_other_client = || {
        send_as_other_client("POST", "/v1/stream/other", "x");
        assert!(send_as_other_client("GET", "/v1/stream/other?offset=0&live=long-poll", "").starts_with('x'));
    };
    cluster.pause_node(1);
    let sockets: Vec<_> = std::thread::scope(|scope| {
        let floods: Vec<_> = inputs.iter().map(|input| scope.spawn(|| send_flood(&address, input))).collect();
        wait_until("the node has read the flood", || {
            check_other_client();
            floods.iter().all(|flood| flood.is_finished())
        });
        floods.into_iter().map(|flood| flood.join().unwrap()).collect()
    });
    // The flood's tails and unread responses still hold their memory.
    check_other_client();
    let request_count =
        find_number(&send_as_other_client("GET", "/metrics", ""), "tailwater_http_requests_total ");
    assert!(request_count > ROUTES.len() * REQUEST_COUNT, "the node has read only {request_count} requests");
    drop(sockets);

    wait_until("the abandoned requests have ended", || {
        let metrics = send_as_other_client("GET", "/metrics", "");
        // The request for the metrics has a permit itself.
        find_number(&metrics, "tailwater_http_request_buffer_bytes ") <= 4096
            && find_number(&metrics, "tailwater_http_backlog_bytes ") == 0
    });
    wait_until("the node is idle", || {
        let previous_ticks = read_cpu_ticks(&cluster);
        std::thread::sleep(Duration::from_secs(1));
        read_cpu_ticks(&cluster) - previous_ticks < 25
    });
    let peak_mib = find_number(&read_process_file(&cluster, "status"), "VmHWM:") >> 10;
    eprintln!("{request_count} requests, and a peak of {peak_mib} MiB");
    assert!(peak_mib <= BUDGET_MIB, "resident memory has reached {peak_mib} of {BUDGET_MIB} MiB");
}
