//! The body of `POST /v1/batch`, and the JSON messages in its items.

#![no_main]

libfuzzer_sys::fuzz_target!(|body: &[u8]| {
    let stored_bytes: usize =
        tailwater_gateway::decode_batch(body).iter().map(|append| append.data.len()).sum();
    assert!(stored_bytes <= body.len(), "{stored_bytes} stored bytes exceed the body");
});
