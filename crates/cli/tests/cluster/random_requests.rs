//! Seeded random requests on every route, with extreme values in every header, parameter and body.
//!
//! `RANDOM_REQUEST_SEED` and `RANDOM_REQUEST_COUNT` select a longer search.

use std::collections::BTreeMap;
use std::io::{ErrorKind, Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};
use tailwater_types::ClusterSetting;

use crate::flood::ROUTES;
use crate::support::*;

const CLIENT_COUNT: u64 = 8;
/// The first few streams get most requests. The others are archived between theirs.
const STREAM_COUNT: usize = 256;
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(60);
/// A live read need not end, and a claim of the bucket takes seconds, so the client abandons them.
const ABANDONMENT_DELAY: Duration = Duration::from_millis(50);

/// In each list, `|` separates the values.
const NUMBERS: &str = "0|1|2|15|255|256|1000|65535|65536|1000000|2147483648|3153600000|4294967295|4294967296|\
    9007199254740991|9999999999999999|10000000000000000|9223372036854775807|9223372036854775808|\
    18446744073709551615|18446744073709551616|-1|1e999";
const SMALL_NUMBERS: &str = "0|0|1|1|2|3|7";
const OFFSETS: &str = "-1|now|0|1|2|3|5|9999999999999999|0000000000000000_0000000000000000|\
    0000000000000001_9999999999999999|9999999999999999_9999999999999999|000000000000000é0000000000000000";
const TIMES: &str = "0000-01-01T00:00:00+23:59|1969-12-31T23:59:59.999Z|1970-01-01T00:00:00Z|2016-12-31T23:59:60Z|\
    2262-04-12T00:00:00Z|9999-12-31T23:59:60.999999999999-23:59|+262143-01-01T00:00:00Z";
const QUANTITIES: &str =
    "0|1|10000|1ns|100ms|1s|3650d|1000y|18446744073709551615s 1000ms|1MiB|1PiB|16EiB|1.5";
const CONTENT_TYPES: &str = "text/plain|application/json|application/octet-stream|text/plain; a=é|a/b;|/";
const NAMES: &str =
    "flood/0|flood/1|flood/2|flood/3|flood/fork/0|flood/fork/1|flood/0/~/|flood/1/~/é|idle|feed/0|/|é";
const FLAGS: &str = "true|true|TRUE|false";
const BODIES: &str =
    "|x|é€😀|\r\n\r|[]|[[]]|1|[1,\"é\",{\"a\":null}]|{\"$serde_json::private::RawValue\":1}|\"\\ud800\"";
const OTHER_TEXTS: &str = "| |é|%|%00|%ff|*|\"|,|-|\u{feff}|\u{2028}|\u{10ffff}|__ds|../..";

/// The name, the usual values, and the response header whose latest value is also usual.
type Field = (&'static str, &'static str, &'static str);

const HEADERS: &[Field] = &[
    ("accept", "text/event-stream", ""),
    ("accept-encoding", "gzip|gzip;q=0|*;q=1e999", ""),
    ("content-encoding", "identity|gzip", ""),
    ("content-type", CONTENT_TYPES, "content-type"),
    ("expect", "100-continue", ""),
    ("if-match", "*|\"1:1:0:18446744073709551615:c\"", "etag"),
    ("if-none-match", "*|W/\"\"", "etag"),
    ("last-event-id", OFFSETS, "stream-next-offset"),
    ("origin", "http://localhost|null", ""),
    ("producer-epoch", SMALL_NUMBERS, "producer-epoch"),
    ("producer-fence", FLAGS, ""),
    ("producer-id", "p|q", ""),
    ("producer-seq", SMALL_NUMBERS, "producer-expected-seq"),
    ("stream-barrier", SMALL_NUMBERS, "stream-barrier-index"),
    ("stream-barrier-index", SMALL_NUMBERS, "stream-barrier-index"),
    ("stream-close-reason", "failed|cancelled", ""),
    ("stream-closed", FLAGS, ""),
    ("stream-creation-token", "0|0-0|9999999999999999-9999999999999999", "stream-creation-token"),
    ("stream-expires-at", TIMES, ""),
    ("stream-fork-offset", OFFSETS, "stream-next-offset"),
    ("stream-fork-sub-offset", SMALL_NUMBERS, ""),
    ("stream-forked-from", "/v1/stream/flood/1|/v1/stream/flood/fork/0|/v1/stream/feed/0", ""),
    ("stream-incarnation", SMALL_NUMBERS, "stream-incarnation"),
    ("stream-keep-alive", FLAGS, ""),
    ("stream-metadata-version", SMALL_NUMBERS, "stream-metadata-version"),
    ("stream-name-segments", SMALL_NUMBERS, ""),
    ("stream-request-id", SMALL_NUMBERS, ""),
    ("stream-seq", NUMBERS, ""),
    ("stream-source-incarnation", SMALL_NUMBERS, "stream-incarnation"),
    ("stream-ttl", NUMBERS, ""),
    ("stream-writer-timeout", NUMBERS, ""),
    ("traceparent", "00-ffffffffffffffffffffffffffffffff-ffffffffffffffff-01", ""),
    ("x-forwarded-proto", "https", ""),
];

const PARAMETERS: &[Field] = &[
    ("after", NAMES, ""),
    ("before", OFFSETS, "stream-next-offset"),
    ("cursor", NUMBERS, "stream-cursor"),
    ("encoding", "base64", ""),
    ("heartbeat", SMALL_NUMBERS, ""),
    ("incarnation", FLAGS, ""),
    ("include_deleted", FLAGS, ""),
    ("limit", NUMBERS, ""),
    ("live", "sse|long-poll", ""),
    ("max_bytes", SMALL_NUMBERS, ""),
    ("metadata", FLAGS, ""),
    ("offset", OFFSETS, "stream-next-offset"),
    ("order", "-updated|name", ""),
    ("paged", FLAGS, ""),
    ("prefix", NAMES, ""),
    ("purge", FLAGS, ""),
    ("since", "0|ffffffffffffffff", "etag"),
    ("tail_bytes", SMALL_NUMBERS, ""),
    ("tail_messages", SMALL_NUMBERS, ""),
    ("token", "e30.e30.", ""),
];

struct RandomClient {
    random: SmallRng,
    /// The index that replaces `#` in the current request.
    stream_index: usize,
    /// The latest value of each response header, for each `stream_index`.
    response_headers: Vec<BTreeMap<String, String>>,
    /// Claims continue without their client, one at a time, and more of them would hold up the other commands.
    has_sent_claim: bool,
}

impl RandomClient {
    fn choose_text(&mut self, list: &str) -> String {
        list.split('|').collect::<Vec<_>>().choose(&mut self.random).unwrap().to_string()
    }

    fn generate_text(&mut self, (_, usual_values, response_header): Field) -> String {
        match (self.random.random_range(0..16), self.response_headers[self.stream_index].get(response_header))
        {
            (0, _) => self.choose_text(OTHER_TEXTS),
            (1, _) => {
                self.choose_text("x|é|/|9|[").repeat(self.choose_text("128|256|1024|9000").parse().unwrap())
            }
            (2..5, _) => self.choose_text(NUMBERS),
            (5..11, Some(value)) => value.clone(),
            _ => self.choose_text(usual_values),
        }
    }

    /// Returns a subset of `fields` with `mean_count` elements on average, and their values.
    fn generate_fields(&mut self, fields: &[Field], mean_count: usize) -> BTreeMap<&'static str, String> {
        let count = self.random.random_range(0..=2 * mean_count);
        let mut generate_field = |_| {
            let field = *fields.choose(&mut self.random).unwrap();
            (field.0, self.generate_text(field))
        };
        (0..count).map(&mut generate_field).collect()
    }

    /// Returns `object` with some of `fields`. A value that is valid JSON is usually not quoted.
    fn generate_object(&mut self, mut object: Value, fields: &[Field], mean_count: usize) -> String {
        for (name, text) in self.generate_fields(fields, mean_count) {
            let value = serde_json::from_str(&text).ok().filter(|_| self.random.random_ratio(3, 4));
            object[name] = value.unwrap_or(text.into());
        }
        object.to_string()
    }

    fn generate_data(&mut self) -> String {
        let depth = *[16, 256, 257, 100_000].choose(&mut self.random).unwrap();
        match self.random.random_range(0..12) {
            0 => "[".repeat(depth) + &"]".repeat(depth),
            1 => format!("[{}1]", "\"€\",".repeat(depth)),
            _ => self.choose_text(BODIES),
        }
    }

    fn generate_body(&mut self, route_name: &str, target: &str) -> String {
        let name = format!("flood/{}", self.stream_index);
        let (object, fields): (_, &[Field]) = match route_name {
            "Batch" => {
                let data = self.generate_data();
                let line = json!({ "stream": name, "length": data.len(), "content-type": "text/plain" });
                let fields = [HEADERS, &[("length", NUMBERS, ""), ("stream", NAMES, "")]].concat();
                return format!("{}\n{data}\n", self.generate_object(line, &fields, 1)).repeat(3);
            }
            "MultiTail" => (
                json!({ "stream": name, "offset": "-1" }),
                &[
                    ("offset", OFFSETS, "stream-next-offset"),
                    ("partial_bytes", NUMBERS, ""),
                    ("stream", NAMES, ""),
                ],
            ),
            "Patch" => (
                json!({}),
                &[("attributes", BODIES, ""), ("expires_at", TIMES, ""), ("ttl_seconds", NUMBERS, "")],
            ),
            "Feed" => (
                json!({ "destination": "feed" }),
                &[
                    ("destination", NAMES, ""),
                    ("events", "[]|[\"closed\"]", ""),
                    ("partitions", NUMBERS, ""),
                    ("prefix", NAMES, ""),
                    ("retention", QUANTITIES, ""),
                ],
            ),
            "Admin" if target.contains("settings") => {
                (json!({}), &ClusterSetting::ALL.map(|setting| (setting.get_key(), QUANTITIES, "")))
            }
            "Admin" => (
                json!({}),
                &[
                    ("branch", "0|ffffffffffffffff", ""),
                    ("from", "0|ffffffffffffffff", ""),
                    ("groups", NUMBERS, ""),
                    ("node", "0|4294967295", ""),
                    ("nodes", "[]|[0,0]|[4294967295]", ""),
                    ("partition_delimiter", OTHER_TEXTS, ""),
                    ("plan_id", NUMBERS, ""),
                    ("replicas", NUMBERS, ""),
                ],
            ),
            _ => return self.generate_data(),
        };
        self.generate_object(object, fields, 1)
    }

    fn generate_request(&mut self, authorization: &str) -> String {
        // A request that changes a stream is more likely than one of the many administrative routes.
        let routes = if self.random.random() { ROUTES } else { &ROUTES[..ROUTES.len() / 2] };
        let &(route_name, target, usual_headers, usual_body) = routes.choose(&mut self.random).unwrap();
        let stream_count = if self.random.random_ratio(1, 3) { STREAM_COUNT } else { 4 };
        self.stream_index = self.random.random_range(0..stream_count);
        let (method, target) = target.split_once(' ').unwrap();
        let method = match self.random.random_ratio(1, 6) {
            true => self.choose_text("GET|HEAD|PUT|POST|POST|PATCH|DELETE"),
            false => method.into(),
        };
        let name = match self.random.random_ratio(1, 6) {
            true => self.generate_text(("", NAMES, "")),
            false => format!("flood/{}", self.stream_index),
        };
        let target =
            target.replace("flood/#", &encode_text(&name)).replace('#', &self.stream_index.to_string());
        let (path, usual_query) = target.split_once('?').unwrap_or((&target, ""));

        let usual_parameters = usual_query.split('&').filter_map(|parameter| parameter.split_once('='));
        let mut parameters: BTreeMap<_, _> =
            usual_parameters.map(|(key, value)| (key, value.into())).collect();
        parameters
            .extend(self.generate_fields(PARAMETERS, 2).iter().map(|(key, text)| (*key, encode_text(text))));
        let query = Vec::from_iter(parameters.iter().map(|(key, value)| format!("{key}={value}"))).join("&");

        let mut headers: BTreeMap<_, _> =
            usual_headers.iter().map(|&(name, value)| (name, value.into())).collect();
        // These are valid only together.
        let group_prefix =
            self.choose_text("producer-|stream-fork|stream-incarnation|content-type|none|none");
        for &field in HEADERS.iter().filter(|field| field.0.starts_with(&group_prefix) && field.1 != FLAGS) {
            headers.insert(field.0, self.generate_text(field));
        }
        headers.extend(self.generate_fields(HEADERS, 1));
        let headers = String::from_iter(headers.iter().map(|(name, value)| format!("{name}: {value}\r\n")));

        let body = match self.random.random_ratio(if usual_body.is_empty() { 1 } else { 3 }, 4) {
            true => self.generate_body(route_name, path),
            false => usual_body.replace('#', &self.stream_index.to_string()),
        };
        format!(
            "{method} {path}?{query} HTTP/1.1\r\nhost: localhost\r\nconnection: close\r\n\
             authorization: {authorization}\r\ncontent-length: {}\r\n{headers}\r\n{body}",
            body.len()
        )
    }

    /// Returns the response's status, unless the request was skipped or abandoned, or its upload was refused.
    fn send_request(&mut self, address: &str, request: &str) -> Option<u16> {
        let is_claim = request.starts_with("POST /v1/cluster/claim-bucket");
        if is_claim && std::mem::replace(&mut self.has_sent_claim, true) {
            return None;
        }
        let (is_slow, mut response) = (is_claim || request.contains("live="), Vec::new());
        let mut socket = TcpStream::connect(address).expect("the node has stopped");
        socket.set_read_timeout(Some(if is_slow { ABANDONMENT_DELAY } else { RESPONSE_TIMEOUT })).unwrap();
        socket.write_all(request.as_bytes()).ok()?;
        let result = socket.take(1 << 20).read_to_end(&mut response);
        let has_timed_out = result.is_err_and(|error| error.kind() == ErrorKind::WouldBlock);
        assert!(is_slow || !has_timed_out, "no response to {request:.2000}");

        let response = String::from_utf8_lossy(&response);
        let head = response.split("\r\n\r\n").find(|head| !head.starts_with("HTTP/1.1 100"))?;
        let headers = head.lines().filter_map(|line| line.split_once(": "));
        self.response_headers[self.stream_index]
            .extend(headers.map(|(name, value)| (name.into(), value.into())));
        let status = head.split(' ').nth(1)?.parse().ok()?;
        assert_ne!(status, 500, "{request:.2000}\n{response:.2000}");
        Some(status)
    }
}

fn encode_text(text: &str) -> String {
    let encode_byte = |byte: u8| match byte.is_ascii_alphanumeric() || b"/%".contains(&byte) {
        true => char::from(byte).to_string(),
        false => format!("%{byte:02x}"),
    };
    text.bytes().map(encode_byte).collect()
}

#[test]
fn answer_random_requests_without_a_panic() {
    let read_number = |name, default: u64| std::env::var(name).map_or(default, |text| text.parse().unwrap());
    let (seed, request_count) =
        (read_number("RANDOM_REQUEST_SEED", 1), read_number("RANDOM_REQUEST_COUNT", 4000));
    let keys = KeyDirectory::generate();
    let settings =
        [("tiering.flush_interval", "1s"), ("tiering.hot_retention", "0s"), ("tiering.archive_delay", "1s")];
    let options = keys.build_options(&["auth"]);
    let cluster = start_cluster(
        settings.iter().fold(options, |options, (key, value)| options.with_setting(key, value)),
    );
    let authorization =
        format!("Bearer {}", keys.sign_token("--all --allow read,write,close,delete,admin,routes"));
    for index in 0..STREAM_COUNT {
        let headers = [
            ("authorization", &*authorization),
            ("content-type", ["text/plain", "application/json"][index % 2]),
        ];
        let url = cluster.get_stream_url(0, &format!("flood/{index}"));
        assert!(send_with_retries("PUT", &url, &headers, "[1,\"€\"]".as_bytes()).status < 300);
    }

    let run_client = |index: u64| {
        let random = SmallRng::seed_from_u64(seed * CLIENT_COUNT + index);
        let mut client = RandomClient {
            random,
            stream_index: 0,
            response_headers: vec![BTreeMap::new(); STREAM_COUNT],
            has_sent_claim: false,
        };
        let address = get_listen_address(&cluster, index as usize % cluster.get_node_count(), "http");
        let send_next_request = |_| {
            let request = client.generate_request(&authorization);
            client.send_request(&address, &request)
        };
        (0..request_count / CLIENT_COUNT).filter_map(send_next_request).collect::<Vec<_>>()
    };
    let mut status_counts = BTreeMap::<u16, u64>::new();
    std::thread::scope(|scope| {
        let clients = Vec::from_iter((0..CLIENT_COUNT).map(|index| scope.spawn(move || run_client(index))));
        for status in clients.into_iter().flat_map(|client| client.join().unwrap()) {
            *status_counts.entry(status).or_default() += 1;
        }
    });

    eprintln!("responses by status: {status_counts:?}");
    assert!([200, 201, 204, 400].iter().all(|status| status_counts.contains_key(status)));
    for index in 0..cluster.get_node_count() {
        assert!(!cluster.read_node_log(index).contains("panicked"), "node {index} has panicked");
        let url = format!("{}/v1/streams", cluster.get_node_url(index));
        assert_eq!(send_with_retries("GET", &url, &[("authorization", &authorization)], &[]).status, 200);
    }
}
