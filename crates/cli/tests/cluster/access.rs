//! Tokens, browser origins and safe defaults.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use serde_json::Value;
use tailwater_access::{Action, Scope, Selector, TokenIssuer};
use tailwater_testkit::{ClusterOptions, HttpResponse, TestCluster, wait_until};

use crate::support::*;

const TEXT_TYPE: (&str, &str) = ("content-type", "text/plain");
const CLOSE: (&str, &str) = ("stream-closed", "true");
const APP_ORIGIN: (&str, &str) = ("origin", "https://app.example");
const OTHER_ORIGIN: (&str, &str) = ("origin", "https://other.example");
const ACTIONS: [&str; 7] = ["read", "write", "close", "delete", "admin", "metrics", "routes"];

type Headers<'a> = &'a [(&'a str, &'a str)];

/// A cluster that requires tokens, with the stream `chat/1`.
struct TokenCluster {
    cluster: TestCluster,
    keys: KeyDirectory,
    full_token: String,
}

impl TokenCluster {
    fn start() -> Self {
        Self::start_with_keys(KeyDirectory::generate())
    }

    fn start_with_keys(keys: KeyDirectory) -> Self {
        let options = keys.build_options(&["auth"]).with_setting("http.cors_origins", APP_ORIGIN.1);
        let options = options
            .with_setting("http.sse_rotation_interval", "0s")
            .with_setting("http.long_poll_timeout", "1h");
        let full_token = keys.sign_token(&format!("--all --allow {}", ACTIONS.join(",")));
        let this = Self { cluster: start_cluster(options), keys, full_token };
        assert_eq!(this.send_with_token(&this.full_token, "PUT /v1/stream/chat/1", &[], "first").status, 201);
        this
    }

    /// `request` is a method and a target.
    fn send_with_token(
        &self,
        token: &str,
        request: &str,
        headers: &[(&str, &str)],
        body: &str,
    ) -> HttpResponse {
        let (method, target) = request.split_once(' ').unwrap();
        let authorization = format!("Bearer {token}");
        let mut headers = [headers, &[TEXT_TYPE]].concat();
        headers.extend((!token.is_empty()).then_some(("authorization", &*authorization)));
        send_with_retries(
            method,
            &format!("{}{target}", self.cluster.get_node_url(0)),
            &headers,
            body.as_bytes(),
        )
    }

    fn read_stream(&self) -> String {
        self.send_with_token(&self.full_token, "GET /v1/stream/chat/1", &[], "").get_text()
    }
}

#[test]
fn require_exactly_the_documented_action_for_each_request() {
    let cluster = TokenCluster::start();
    let producer = [("producer-id", "p"), ("producer-epoch", "0"), ("producer-seq", "0")];
    let requests: &[(&str, Headers<'_>, &str, &[&str])] = &[
        ("PUT /v1/stream/chat/1", &[], "", &["write"]),
        ("PUT /v1/stream/chat/closed", &[CLOSE], "", &[]),
        ("POST /v1/stream/chat/1", &producer, "a", &["write"]),
        ("HEAD /v1/stream/chat/1", &[], "", &["read", "write"]),
        ("GET /v1/stream/chat/1", &[], "", &["read"]),
        ("GET /v1/stream/chat/1?offset=-1&live=long-poll", &[], "", &["read"]),
        ("POST /v1/stream/chat/1", &[CLOSE], "b", &[]),
        ("POST /v1/stream/chat/1", &[CLOSE], "", &["close"]),
        ("GET /v1/stream/chat/1?offset=-1&live=sse", &[], "", &["read"]),
        ("GET /v1/streams?prefix=chat/", &[], "", &["read"]),
        ("GET /v1/metadata/chat/1", &[], "", &["read"]),
        ("PATCH /v1/stream/chat/1", &[], r#"{"attributes":{"a":1},"ttl_seconds":31536000}"#, &["write"]),
        ("PATCH /v1/stream/chat/1", &[], r#"{"ttl_seconds":null}"#, &[]),
        ("GET /v1/inspect/chat/1", &[], "", &["admin"]),
        ("POST /v1/trim/chat/1?offset=1", &[], "", &["delete"]),
        ("DELETE /v1/stream/chat/1", &[], "", &["delete"]),
        ("GET /metrics", &[], "", &["admin", "metrics"]),
        ("GET /v1/routes", &[], "", &["routes"]),
        ("GET /v1/cluster/status", &[], "", &["admin"]),
        ("PUT /v1/feeds/a", &[], r#"{"prefix":"chat/1/","destination":"chat/1/feed"}"#, &["admin"]),
        ("GET /v1/feeds", &[], "", &["admin"]),
        ("GET /v1/feeds/a", &[], "", &["admin"]),
        ("DELETE /v1/feeds/a", &[], "", &["admin"]),
    ];
    let tokens = ACTIONS.map(|action| (action, cluster.keys.sign_token(&format!("--all --allow {action}"))));
    let other_token =
        cluster.keys.sign_token("--stream chat/10 --prefix chat/1/ --allow read,write,close,delete,admin");
    let foreign_token = KeyDirectory::generate().sign_token("--all --allow read,write,close,delete,admin");
    for &(request, headers, body, allowed_actions) in requests {
        for token in ["", "text", &other_token, &foreign_token] {
            let response = cluster.send_with_token(token, request, headers, body);
            assert_eq!(
                (response.status, response.get_header("www-authenticate")),
                (401, Some("Bearer")),
                "{request}"
            );
        }
        for (action, token) in &tokens {
            let status = cluster.send_with_token(token, request, headers, body).status;
            let expected_statuses = if allowed_actions.contains(action) { 200..205 } else { 401..402 };
            assert!(expected_statuses.contains(&status), "{request} with {action}: {status}");
        }
    }
    for request in ["POST /v1/cluster/init", "POST /v1/cluster/remove", "POST /v1/batch", "GET /v2/unknown"] {
        assert_problem(&cluster.send_with_token("", request, &[], ""), 401, "token_missing");
    }
    assert_eq!(
        ["GET /healthz", "GET /readyz"].map(|request| cluster.send_with_token("", request, &[], "").status),
        [200; 2]
    );
    let log = cluster.cluster.read_node_log(0);
    assert!(tokens.iter().all(|(_, token)| !log.contains(token)));
}

#[test]
fn reveal_node_urls_only_to_a_token_that_allows_routes() {
    let cluster = TokenCluster::start();
    for (actions, expects_url) in [("read", false), ("read,routes", true)] {
        let token = cluster.keys.sign_token(&format!("--stream chat/1 --allow {actions}"));
        let response = cluster.send_with_token(&token, "GET /v1/stream/chat/1", &[], "");
        assert_eq!(response.get_header("stream-preferred-endpoint").is_some(), expects_url);
        assert!(response.get_header("stream-route").is_some());
    }
}

#[test]
fn move_the_tails_of_a_killed_node_without_a_signature_check() {
    let (keys, issuer) =
        (KeyDirectory::generate(), TokenIssuer::parse(&TokenIssuer::generate_key()).unwrap());
    keys.add_public_key(issuer.build_public_key());
    let mut cluster = TokenCluster::start_with_keys(keys);
    cluster.send_with_token(
        &cluster.full_token,
        "POST /v1/stream/chat/1",
        &[("producer-id", "p"), ("producer-epoch", "0"), ("producer-seq", "0")],
        "\n",
    );
    let [first_url, second_url] = [0, 1].map(|index| cluster.cluster.get_node_url(index).to_owned());
    let scope = Scope { selector: Selector::Stream("chat/1".into()), actions: vec![Action::Read] };
    let tails = ["tail", "tail-many"].map(|name| {
        let mut command = Command::new(PROGRAM);
        command
            .args([name, "chat/1", "--endpoint", &format!("{first_url},{second_url}")])
            .stdout(Stdio::piped());
        let mut tail =
            command.env("TAILWATER_TOKEN", issuer.sign_token(name, &scope, u32::MAX.into())).spawn().unwrap();
        let mut lines = BufReader::new(tail.stdout.take().unwrap()).lines();
        assert!(lines.next().unwrap().unwrap().contains("first"));
        (tail, lines)
    });
    let authorization = format!("Bearer {}", cluster.full_token);
    let send_to_second_node = |method: &str, path: &str, headers: Headers<'_>| {
        send_with_retries(
            method,
            &format!("{second_url}{path}"),
            &[headers, &[("authorization", &authorization)]].concat(),
            b"",
        )
    };
    let read_counts = || {
        let text = send_to_second_node("GET", "/metrics", &[]).get_text();
        ["tailwater_token_signatures_total ", "tailwater_resume_tickets_accepted_total "]
            .map(|name| text.lines().find_map(|line| line.strip_prefix(name)?.parse::<u64>().ok()).unwrap())
    };
    // On a busy machine, a command can have left the first node before that has answered.
    let [early_signature_count, _] = read_counts();
    cluster.cluster.kill_node(0);
    assert_eq!(send_to_second_node("POST", "/v1/stream/chat/1", &[CLOSE]).status, 204);
    for (mut tail, _lines) in tails {
        assert!(tail.wait().unwrap().success());
    }
    let [signature_count, ticket_count] = read_counts();
    assert!(
        signature_count == early_signature_count && signature_count + ticket_count >= 2,
        "{signature_count} signatures, {ticket_count} tickets"
    );
}

#[test]
fn shorten_an_expiry_only_with_delete() {
    let cluster = TokenCluster::start();
    let tokens = ["write", "write,delete"]
        .map(|actions| cluster.keys.sign_token(&format!("--stream chat/1 --allow {actions}")));
    for (patch, needs_delete) in [
        (r#"{"ttl_seconds":3600}"#, true),
        (r#"{"ttl_seconds":3600}"#, false),
        (r#"{"ttl_seconds":3599}"#, true),
        // Reads and appends can postpone a TTL beyond any time, and appends also the retention.
        (r#"{"expires_at":"2200-01-01T00:00:00Z"}"#, true),
        (r#"{"ttl_seconds":3600}"#, true),
        (r#"{"ttl_seconds":null}"#, true),
        (r#"{"expires_at":"2150-01-01T00:00:00Z"}"#, true),
        (r#"{"expires_at":"2200-01-01T00:00:00Z"}"#, false),
        (r#"{"expires_at":"2199-01-01T00:00:00Z"}"#, true),
        (r#"{"expires_at":null}"#, true),
    ] {
        let statuses = tokens
            .each_ref()
            .map(|token| cluster.send_with_token(token, "PATCH /v1/stream/chat/1", &[], patch).status);
        assert_eq!(statuses, [if needs_delete { 401 } else { 204 }, 204], "{patch}");
    }
}

#[test]
fn purge_a_partition_key_unless_a_fork_is_outside_the_token() {
    let cluster = TokenCluster::start();
    let send_request = |request: &str, headers: Headers<'_>, body| {
        cluster.send_with_token(&cluster.full_token, request, headers, body)
    };
    assert_eq!(send_request("PUT /v1/stream/user/7/~/a", &[], "text").status, 201);
    assert_eq!(
        send_request("PATCH /v1/stream/user/7/~/a", &[], r#"{"attributes":{"title":"secret"}}"#).status,
        204
    );
    // The outside fork descends from one that is not in the first page of pins.
    let forks = (0..70).map(|index| (format!("user/7/~/fork/{index}"), "user/7/~/a"));
    for (name, source) in forks.chain([("shared".into(), "user/7/~/fork/69")]) {
        let source = format!("/v1/stream/{source}");
        assert_eq!(
            send_request(&format!("PUT /v1/stream/{name}"), &[("stream-forked-from", &source)], "").status,
            201
        );
    }
    let token = cluster.keys.sign_token("--prefix user/7/ --allow delete");
    let list_streams = |query| cluster.send_with_token(&token, &format!("GET /v1/streams?{query}"), &[], "");
    for query in
        ["prefix=user/7/~/", "prefix=user/7/&include_deleted=true", "prefix=user/8/~/&include_deleted=true"]
    {
        assert_problem(&list_streams(query), 401, "token_insufficient");
    }
    let list_key = || list_streams("prefix=user/7/~/&include_deleted=true").get_text();
    let listing = list_key();
    assert!(listing.contains("user/7/~/fork/69") && !listing.contains("secret"), "{listing}");

    let response = cluster.send_with_token(&token, "DELETE /v1/stream/user/7/~/a?purge=true", &[], "");
    assert_problem(&response, 401, "token_insufficient");
    assert!(!response.get_text().contains("shared"));
    assert_eq!(list_key(), listing);
    assert_eq!(send_request("GET /v1/stream/user/7/~/a", &[], "").get_text(), "text");

    assert_eq!(send_request("DELETE /v1/stream/shared", &[], "").status, 204);
    let endpoint = cluster.cluster.get_node_url(1);
    run_tailwater(&["purge", "--prefix", "user/7/~/", "--endpoint", endpoint, "--token", &token], b"")
        .expect_success();
    assert!(list_key().contains(r#""streams":[]"#));
}

#[test]
fn keep_forks_listings_and_purges_within_the_token() {
    let cluster = TokenCluster::start();
    let source = ("stream-forked-from", "/v1/stream/chat/1");
    for (actions, expected_status) in [("read,write", 401), ("read,write,close", 201)] {
        let token = cluster.keys.sign_token(&format!("--all --allow {actions}"));
        let response = cluster.send_with_token(&token, "PUT /v1/stream/closed", &[source, CLOSE], "");
        assert_eq!(response.status, expected_status, "{actions}");
    }
    for (scopes, expected_status) in [
        ("--prefix chat/ --allow write", 401),
        ("--prefix chat/ --allow read", 401),
        ("--stream chat/fork --allow read,write", 401),
        ("--stream chat/1 --allow read,write", 401),
        ("--prefix chat/ --allow read,write", 201),
    ] {
        let response = cluster.send_with_token(
            &cluster.keys.sign_token(scopes),
            "PUT /v1/stream/chat/fork",
            &[source],
            "",
        );
        assert_eq!(response.status, expected_status, "{scopes}");
    }
    let token = cluster.keys.sign_token("--prefix chat/f --stream chat/1 --allow read,delete");
    let listing =
        cluster.send_with_token(&token, "GET /v1/streams?prefix=chat/f&after=a", &[], "").get_text();
    assert!(listing.contains("chat/fork") && !listing.contains("chat/1"), "{listing}");
    for request in ["GET /v1/streams", "GET /v1/streams?prefix=chat/1", "DELETE /v1/stream/chat/1?purge=true"]
    {
        assert_problem(&cluster.send_with_token(&token, request, &[], ""), 401, "token_insufficient");
    }
}

#[test]
fn authorize_each_batch_item() {
    let cluster = TokenCluster::start();
    assert_eq!(cluster.send_with_token(&cluster.full_token, "PUT /v1/stream/chat/2", &[], "").status, 201);
    let token = cluster.keys.sign_token("--stream chat/1 --allow write");
    let items = [r#""stream":"chat/2""#, r#""stream":"chat/1","stream-closed":true"#, r#""stream":"chat/1""#];
    let body =
        items.map(|fields| format!("{{{fields},\"content-type\":\"text/plain\",\"length\":1}}\nx")).concat();
    let results = cluster.send_with_token(&token, "POST /v1/batch", &[], &body).get_text();
    let statuses = results.lines().map(|line| serde_json::from_str::<Value>(line).unwrap()["status"].clone());
    assert_eq!(statuses.collect::<Vec<_>>(), [401, 401, 204], "{results}");
    assert_eq!(cluster.read_stream(), "firstx");
    assert_eq!(cluster.send_with_token(&cluster.full_token, "GET /v1/stream/chat/2", &[], "").get_text(), "");
}

#[test]
fn end_tails_at_token_expiry_and_resume_exactly() {
    let cluster = TokenCluster::start();
    let token = cluster.keys.sign_token("--stream chat/1 --allow read --ttl 5s");
    let request = format!("GET /v1/stream/chat/1?offset=-1&live=sse&token={token}");
    let events = std::thread::scope(|scope| {
        let poll = scope.spawn(|| {
            cluster.send_with_token(&token, "GET /v1/stream/chat/1?offset=now&live=long-poll", &[], "")
        });
        let events = cluster.send_with_token("", &request, &[], "").get_text();
        assert_eq!(poll.join().unwrap().status, 204);
        events
    });
    let last_event = events.trim_end().rsplit("\n\n").next().unwrap();
    assert!(events.contains("data:first\n") && last_event.starts_with("event: control\n"), "{events}");
    wait_until("the token is refused", || {
        cluster.send_with_token(&token, "HEAD /v1/stream/chat/1", &[], "").status == 401
    });
    assert_problem(&cluster.send_with_token("", &request, &[], ""), 401, "token_expired");

    assert_eq!(
        cluster.send_with_token(&cluster.full_token, "POST /v1/stream/chat/1", &[CLOSE], "second").status,
        204
    );
    let last_event_id = ("last-event-id", last_event.rsplit_once("id:").unwrap().1);
    let events = cluster.send_with_token(&cluster.full_token, &request, &[last_event_id], "").get_text();
    assert!(events.starts_with("event: data\ndata:second\n"), "{events}");
}

#[test]
fn rotate_keys_without_a_restart() {
    let cluster = TokenCluster::start();
    let get_status = |token: &str| cluster.send_with_token(token, "GET /v1/stream/chat/1", &[], "").status;
    let mut token = String::new();
    for expected_status in [200, 401] {
        cluster.keys.run_keys_command(&["rotate"]);
        token = cluster.keys.sign_token("--all --allow read,metrics");
        wait_until("the new key is loaded", || get_status(&token) == 200);
        assert_eq!(get_status(&cluster.full_token), expected_status);
    }
    std::fs::write(cluster.keys.get_path("token-keys.json"), "{").unwrap();
    wait_until("the invalid file is reported", || {
        cluster
            .send_with_token(&token, "GET /metrics", &[], "")
            .get_text()
            .contains("tailwater_invalid_credential_files 1")
    });
    assert_eq!([get_status(&token), get_status("")], [200, 401]);
}

#[test]
fn end_idle_tail_after_its_key_is_removed() {
    let cluster = TokenCluster::start();
    let request = "GET /v1/stream/chat/1?offset=-1&live=sse&heartbeat=1";
    std::thread::scope(|scope| {
        let tail = scope.spawn(|| cluster.send_with_token(&cluster.full_token, request, &[], "").get_text());
        wait_until("the tail has its event", || {
            let metrics = cluster.send_with_token(&cluster.full_token, "GET /metrics", &[], "").get_text();
            metrics.contains("\ntailwater_sse_events_total 1\n")
        });
        cluster.keys.run_keys_command(&["rotate", "--keep", "0"]);
        wait_until("the response ends", || tail.is_finished());
        assert!(tail.join().unwrap().contains("data:first\n"));
    });
}

#[test]
fn require_admin_token_before_a_node_has_a_cluster() {
    let TokenCluster { mut cluster, keys: _keys, full_token } = TokenCluster::start();
    cluster.kill_all_nodes();
    cluster.erase_node_data(0);
    cluster.restart_node(0);
    let url = |path| format!("{}{path}", cluster.get_node_url(0));
    assert_problem(&send_once("POST", &url("/v1/cluster/init"), &[], b"{}"), 401, "token_missing");
    assert_problem(&send_once("GET", &url("/v1/stream/chat/1"), &[], b""), 503, "not_ready");
    let response = send_once("HEAD", &url("/v1/stream/chat/1"), &[], b"");
    assert_eq!(response.get_header("stream-error-code"), Some("not_ready"));
    let event_source = [APP_ORIGIN, ("accept", "text/event-stream"), ("cache-control", "no-cache")];
    for (method, headers, status) in
        [("GET", &event_source[..1], 503), ("OPTIONS", &event_source[..1], 204), ("GET", &event_source, 200)]
    {
        let response = send_once(method, &url("/v1/stream/chat/1?offset=-1&live=sse"), headers, b"");
        assert_eq!(response.status, status);
        assert_eq!(response.get_header("access-control-allow-origin"), Some(APP_ORIGIN.1));
    }
    let arguments = ["cluster", "status", "--endpoint", &url(""), "--token", &full_token];
    run_tailwater(&arguments[..4], b"").assert_failure(&["a token is required"]);
    run_tailwater(&arguments, b"").expect_success();
}

#[test]
fn send_cors_headers_only_to_allowed_origins() {
    let cluster = TokenCluster::start();
    let get_list =
        |response: &HttpResponse, name| response.get_header(name).unwrap_or_default().to_lowercase();
    let preflight = cluster.send_with_token("", "OPTIONS /v1/stream/chat/1", &[APP_ORIGIN], "");
    assert_eq!(preflight.status, 204);
    for name in [
        "authorization",
        "content-type",
        "if-none-match",
        "last-event-id",
        "producer-seq",
        "stream-closed",
        "if-match",
        "traceparent",
        "tracestate",
    ] {
        assert!(get_list(&preflight, "access-control-allow-headers").contains(name), "{name}");
    }
    for (token, request) in [
        ("", "OPTIONS /v1/batch"),
        ("", "GET /v1/stream/chat/1"),
        (&cluster.full_token, "GET /v1/stream/chat/1"),
    ] {
        let response = cluster.send_with_token(token, request, &[APP_ORIGIN], "");
        assert_eq!(response.get_header("access-control-allow-origin"), Some(APP_ORIGIN.1), "{request}");
        assert_eq!(response.get_header("access-control-allow-credentials"), None);
        for name in ["etag", "location", "retry-after", "stream-sse-data-encoding", "stream-next-offset"] {
            assert!(get_list(&response, "access-control-expose-headers").contains(name), "{name}");
        }
        assert_eq!(
            cluster
                .send_with_token(token, request, &[OTHER_ORIGIN], "")
                .get_header("access-control-allow-origin"),
            None
        );
    }
}

#[test]
fn keep_foreign_pages_from_a_cluster_without_tokens() {
    let cluster = start_cluster(ClusterOptions::default().with_setting("http.cors_origins", APP_ORIGIN.1));
    let (node_url, url) = (cluster.get_node_url(0), cluster.get_stream_url(0, "page"));
    let html_type = ("content-type", "text/html");
    assert_eq!(send_with_retries("PUT", &url, &[html_type, APP_ORIGIN], b"<script>").status, 201);
    for (headers, expected_code) in [
        (&[OTHER_ORIGIN][..], "origin_not_allowed"),
        (&[("origin", "null")], "origin_not_allowed"),
        (&[("origin", "http://127.0.0.1:1")], "origin_not_allowed"),
        (&[("sec-fetch-site", "cross-site")], "origin_not_allowed"),
        (&[("host", "other.example"), ("origin", "http://other.example")], "host_not_allowed"),
    ] {
        for url in [&url, &format!("{node_url}/v1/cluster/drain"), &format!("{node_url}/v1/batch")] {
            assert_problem(
                &send_once("POST", url, &[headers, &[html_type]].concat(), b"x"),
                403,
                expected_code,
            );
        }
        assert_problem(&send_once("GET", &url, headers, b""), 403, expected_code);
    }
    for header in [OTHER_ORIGIN, ("host", "other.example")] {
        assert_eq!(
            send_once("GET", &format!("{}/tailwater", cluster.get_store_url()), &[header], b"").status,
            403
        );
    }
    let response = send_with_retries("GET", &url, &[("origin", node_url)], b"");
    assert_eq!(response.get_text(), "<script>");
    assert_eq!(response.get_header("content-security-policy"), Some("default-src 'none'; sandbox"));
    assert_eq!(response.get_header("x-content-type-options"), Some("nosniff"));
}

#[test]
fn refuse_to_listen_beyond_loopback_without_authentication() {
    for key in ["http.listen", "peer.listen"] {
        let assignment = format!("{key}=0.0.0.0:0");
        run_tailwater(&["server", "--set", &assignment, "--set", "peer.advertise=localhost:1"], b"")
            .assert_failure(&[key, "--insecure"]);
    }
}

#[test]
fn require_configured_issuer() {
    let keys = KeyDirectory::generate();
    let cluster = start_cluster(keys.build_options(&["auth"]).with_setting("auth.issuer", "login"));
    for (option, expected_status) in [(" --issuer login", 200), (" --issuer other", 401), ("", 401)] {
        let token = keys.sign_token(&format!("--all --allow admin{option}"));
        let url = format!("{}/v1/cluster/status?token={token}", cluster.get_node_url(0));
        assert_eq!(send_once("GET", &url, &[], &[]).status, expected_status, "{option:?}");
    }
}
