//! The body of `POST /v1/read`.

#![no_main]

use tailwater_types::limits::MAX_MULTI_TAIL_COUNT;

libfuzzer_sys::fuzz_target!(|body: &[u8]| {
    let names = tailwater_gateway::decode_multi_tail(body);
    let name_bytes: usize = names.iter().map(|name| name.as_str().len()).sum();
    assert!(name_bytes <= body.len(), "{name_bytes} bytes of names exceed the body");
    assert!(names.len() <= MAX_MULTI_TAIL_COUNT, "{} items exceed the limit", names.len());
});
