//! The query and the `Accept-Encoding` of a read, separated by a line feed.

#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let input = String::from_utf8_lossy(input);
    let (query, accept_encoding) = input.split_once('\n').unwrap_or((&input, ""));
    if let Some(page_bytes) = tailwater_gateway::decode_read(query, accept_encoding.as_bytes()) {
        assert!(page_bytes > 1, "the first page has {page_bytes} bytes");
    }
});
