//! The head of a request on any route. Its first two bytes select the method and the path.
//!
//! Each further line is the query, or a byte that selects a header's name, followed by that header's value.

#![no_main]

const METHODS: [&str; 6] = ["PUT", "POST", "GET", "HEAD", "PATCH", "DELETE"];
const PATHS: [&str; 10] = [
    "/v1/stream/a",
    "/v1/stream/",
    "/v1/streams",
    "/v1/trim/a",
    "/v1/metadata/",
    "/v1/inspect/",
    "/v1/feeds/",
    "/v1/read",
    "/v1/routes",
    "",
];
const HEADER_NAMES: [&str; 28] = [
    "content-encoding",
    "content-type",
    "host",
    "if-match",
    "if-none-match",
    "last-event-id",
    "producer-epoch",
    "producer-fence",
    "producer-id",
    "producer-seq",
    "stream-barrier",
    "stream-barrier-index",
    "stream-close-reason",
    "stream-closed",
    "stream-creation-token",
    "stream-expires-at",
    "stream-fork-offset",
    "stream-fork-sub-offset",
    "stream-forked-from",
    "stream-incarnation",
    "stream-keep-alive",
    "stream-metadata-version",
    "stream-name-segments",
    "stream-request-id",
    "stream-seq",
    "stream-source-incarnation",
    "stream-ttl",
    "stream-writer-timeout",
];

fn select_text(texts: &[&'static str], byte: u8) -> &'static str {
    texts[usize::from(byte) % texts.len()]
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let [method_byte, path_byte, lines @ ..] = input else { return };
    let mut lines = lines.split(|&byte| byte == b'\n');
    let target = select_text(&PATHS, *path_byte).to_owned() + &String::from_utf8_lossy(lines.next().unwrap());
    let (path, query) = target.split_once('?').unwrap_or((&target, ""));
    let headers =
        lines.filter_map(<[u8]>::split_first).map(|(byte, value)| (select_text(&HEADER_NAMES, *byte), value));
    if let Err(status) =
        tailwater_gateway::decode_head(select_text(&METHODS, *method_byte), path, query, headers)
    {
        assert!(matches!(status, 400 | 404 | 405 | 415 | 501), "an invalid head has the status {status}");
    }
});
