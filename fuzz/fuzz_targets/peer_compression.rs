//! The compression of a peer connection. Messages and arbitrary bytes survive it, and a damaged block yields its original
//! bytes or an error.

#![no_main]

use tailwater_compression::{Compressor, Decompressor, HistorySize, MAX_BLOCK_INPUT_BYTES};
use tailwater_fuzz::Input;
use tailwater_types::{Message, codec};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    // The second block reaches the decoder of instructions, which zstd would otherwise shield.
    for block in [bytes, &zstd::bulk::compress(bytes, 1).unwrap()] {
        if let Ok(messages) = Decompressor::new().unwrap().decompress_block(block, 0) {
            assert_eq!(codec::compute_checksum(&messages), 0);
        }
    }

    let mut input = Input(bytes);
    let mut messages = input.take_value::<Message>().as_ref().map(codec::encode).unwrap_or_default();
    let mut compressor = Compressor::new(HistorySize::SMALL).unwrap();
    let (mut decompressor, mut damaged_decompressor) =
        (Decompressor::new().unwrap(), Decompressor::new().ok());
    for _ in 0..input.take_byte() % 8 {
        messages.truncate(MAX_BLOCK_INPUT_BYTES);
        let mut block = Vec::new();
        let checksum = compressor.compress_block(&messages, &mut block).unwrap();
        assert_eq!(decompressor.decompress_block(&block, checksum).unwrap(), messages);
        if input.take_byte() % 4 == 1 {
            input.modify_bytes(&mut block);
        }
        match damaged_decompressor
            .as_mut()
            .map(|decompressor| decompressor.decompress_block(&block, checksum))
        {
            Some(Ok(decompressed)) => assert_eq!(decompressed, messages),
            _ => damaged_decompressor = None,
        }
        match input.take_byte() % 8 {
            1 => compressor.request_history(HistorySize::create_large(0)),
            2 => messages.extend_from_within(..messages.len().min(1000)),
            _ => input.modify_bytes(&mut messages),
        }
    }
});
