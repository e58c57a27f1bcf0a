//! Tables whose records or index page are modified, and whose checksums are then made valid again.

#![no_main]

use std::sync::Arc;

use tailwater_archive::*;
use tailwater_fuzz::Input;
use tailwater_types::{Bytes, codec};

const NAMES: [&[u8]; 4] = [b"a", b"a/b", b"a/b/c", b"b/"];

/// The fields of a [`BlockEntry`], as in `docs/formats.md`.
type StoredEntry = (Bytes, u32, u32, u32, u32);

/// Returns a table of one block, and its index page.
fn build_table(input: &mut Input<'_>) -> (Vec<u8>, Vec<u8>) {
    let mut writer = TableWriter::new(TableLayout::default());
    NAMES.iter().for_each(|name| writer.add_record(name, &vec![7; usize::from(input.take_byte() % 4)]));
    let table = writer.finish_table().unwrap();
    let mut filter = &table.pages[0].bytes[..];
    let (version, mut entries): (u8, Vec<StoredEntry>) = codec::decode_next(&mut filter).unwrap();
    let (last_name, offset, byte_count, ..) = entries.remove(0);
    let mut records = zstd::bulk::decompress(&table.bytes[..byte_count as usize], 1 << 10).unwrap();
    input.modify_bytes(&mut records);
    let mut block = zstd::bulk::compress(&records, 1).unwrap();
    input.modify_bytes(&mut block);
    let entry =
        (last_name, offset, block.len() as u32, records.len() as u32, codec::compute_checksum(&block));
    entries.push(entry);
    entries.extend(input.take_value::<Option<StoredEntry>>().flatten());
    let mut page = [&codec::encode(&(version, entries)), filter].concat();
    input.modify_bytes(&mut page);
    (block, page)
}

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let (bytes, page) = build_table(&mut Input(data));
    let Ok(page) = IndexPage::decode(&page) else { return };
    for name in NAMES {
        assert!(page.find_block(name).is_none_or(|entry| entry.last_name >= name));
        assert!(page.list_blocks(name, b"").iter().all(|entry| entry.last_name >= name));
    }
    let Some(Ok(block)) = page.list_blocks(b"", b"").first().map(|entry| Block::decode(entry, &bytes)) else {
        return;
    };
    let (block, mut merger) = (Arc::new(block), Merger::new(2, Bytes::new()));
    (0..2).for_each(|run_index| merger.add_block(run_index, Some(block.clone())).unwrap());
    for record in block.get_records() {
        assert_eq!(block.find_value(&record.name), Some(&record.value));
        assert_eq!(merger.take_step(), MergeStep::Record(record.clone()));
    }
    assert_eq!(merger.take_step(), MergeStep::NeedsBlocks(vec![0, 1]));
});
