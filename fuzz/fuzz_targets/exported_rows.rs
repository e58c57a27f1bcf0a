//! The rows of a full snapshot's pages. Whatever the decoder accepts, the row store must accept too.

#![no_main]

use tailwater_storage::{MemoryRowStore, RowDecoder, RowStore};

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let (store, mut decoder, mut rows) = (MemoryRowStore::new(), RowDecoder::new(b"r"), data);
    let (mut import, mut row_count) = (store.start_import(), 0);
    while let Ok((key, value)) = decoder.decode_row(&mut rows) {
        import.add_row(key, value).unwrap();
        row_count += 1;
    }
    import.sync_rows().unwrap();
    store.commit_with_imports(Vec::new(), vec![import]).unwrap();
    assert_eq!(store.snapshot().scan(b"r"..b"s", usize::MAX).unwrap().len(), row_count);
});
