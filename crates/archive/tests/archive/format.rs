//! Random runs compared with sorted maps, corrupt input, the cost of the filters, and the golden table.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tailwater_archive::*;
use tailwater_types::codec;
use tailwater_types::limits::MAX_NAME_BYTES;

type Records = BTreeMap<Vec<u8>, Vec<u8>>;

struct Table {
    bytes: Bytes,
    pages: Vec<IndexPage>,
}

fn encode_table(records: &Records, layout: TableLayout) -> Option<EncodedTable> {
    let mut writer = TableWriter::new(layout);
    records.iter().for_each(|(name, value)| writer.add_record(name, value));
    writer.finish_table()
}

impl Table {
    fn create(records: &Records, layout: TableLayout) -> Self {
        let Some(table) = encode_table(records, layout) else {
            return Self { bytes: Bytes::new(), pages: vec![] };
        };
        assert!(table.record_count == records.len() as u64 && has_table_trailer(&table.bytes));
        let pages: Vec<_> = table.pages.iter().map(|page| IndexPage::decode(&page.bytes).unwrap()).collect();
        assert!(
            pages.iter().map(IndexPage::get_last_name).eq(table.pages.iter().map(|page| &page.last_name))
        );
        Self { bytes: table.bytes, pages }
    }

    fn read_block(&self, entry: &BlockEntry) -> Result<Block, TableError> {
        let range = entry.get_byte_range();
        Block::decode(entry, &self.bytes[range.start as usize..range.end as usize])
    }

    fn find_block(&self, name: &[u8]) -> Option<&BlockEntry> {
        self.pages.get(self.pages.partition_point(|page| page.get_last_name() < name))?.find_block(name)
    }

    fn find_value(&self, name: &[u8]) -> Option<Vec<u8>> {
        Some(self.read_block(self.find_block(name)?).unwrap().find_value(name)?.to_vec())
    }

    fn list_blocks(&self, prefix: &[u8], start: &[u8]) -> Vec<&BlockEntry> {
        self.pages.iter().flat_map(|page| page.list_blocks(prefix, start)).collect()
    }
}

/// Returns the newest record of each name with `prefix` from `start`.
fn merge_tables(tables: &[Table], prefix: &[u8], start: &[u8]) -> Vec<(Vec<u8>, Vec<u8>)> {
    let mut blocks: Vec<_> =
        tables.iter().map(|table| table.list_blocks(prefix, start).into_iter()).collect();
    let (mut merger, mut records) =
        (Merger::new(tables.len(), start.max(prefix).to_vec().into()), Vec::new());
    loop {
        match merger.take_step() {
            MergeStep::Record(Record { name, value }) if name.starts_with(prefix) => {
                records.push((name.to_vec(), value.to_vec()));
            }
            MergeStep::Record(_) | MergeStep::Finished => return records,
            MergeStep::NeedsBlocks(run_indexes) => {
                for index in run_indexes {
                    let block = blocks[index].next().map(|entry| tables[index].read_block(entry).unwrap());
                    merger.add_block(index, block.map(Arc::new)).unwrap();
                }
            }
        }
    }
}

/// Few distinct bytes give shared prefixes, deep directories and names that are prefixes of others.
fn draw_name(random: &mut SmallRng, max_length: usize) -> Vec<u8> {
    (0..random.random_range(1..=max_length)).map(|_| b"//.0a"[random.random_range(0..5)]).collect()
}

fn draw_records(random: &mut SmallRng, max_name_length: usize) -> Records {
    let record_count = [0, 1, 2, 5, 40, 300][random.random_range(0..6)];
    let draw_value =
        |random: &mut SmallRng| (0..random.random_range(0..40)).map(|_| random.random()).collect();
    (0..record_count).map(|_| (draw_name(random, max_name_length), draw_value(random))).collect()
}

#[test]
fn find_list_and_merge_like_sorted_map() {
    for seed in 0..400 {
        let random = &mut SmallRng::seed_from_u64(seed);
        let max_name_length = [3, 8, 60][random.random_range(0..3)];
        let runs: Vec<_> =
            (0..random.random_range(1..5)).map(|_| draw_records(random, max_name_length)).collect();
        let layout = TableLayout {
            block_bytes: random.random_range(0..600),
            page_name_count: random.random_range(0..200),
        };
        let tables: Vec<_> = runs.iter().map(|records| Table::create(records, layout)).collect();
        for (records, table) in runs.iter().zip(&tables) {
            for name in records.keys().cloned().chain((0..20).map(|_| draw_name(random, max_name_length))) {
                assert_eq!(table.find_value(&name).as_ref(), records.get(&name), "seed {seed}");
            }
        }
        let newest_records: Records = runs.into_iter().flatten().collect();
        let names: Vec<_> = newest_records.keys().cloned().chain([vec![]]).collect();
        for _ in 0..20 {
            let name = &names[random.random_range(0..names.len())];
            let prefix = &name[..random.random_range(0..=name.len())];
            let start = if random.random() { draw_name(random, max_name_length) } else { vec![] };
            let mut expected: Vec<_> = newest_records.clone().into_iter().collect();
            expected.retain(|(name, _)| name.starts_with(prefix) && *name >= start);
            assert_eq!(merge_tables(&tables, prefix, &start), expected, "seed {seed}");
        }
    }
}

#[test]
fn store_largest_records() {
    let random = &mut SmallRng::seed_from_u64(1);
    let mut records = Records::from([(b"a".to_vec(), vec![7; TableLayout::default().block_bytes - 6])]);
    for index in 0..40 {
        records.insert(
            vec![b'b' + index; MAX_NAME_BYTES],
            (0..MAX_VALUE_BYTES).map(|_| random.random()).collect(),
        );
    }
    let table = Table::create(&records, TableLayout::default());
    assert_eq!(table.pages.len(), 2);
    assert!(records.iter().all(|(name, value)| table.find_value(name).as_ref() == Some(value)));
}

#[test]
fn build_filter_of_every_small_size() {
    let mut records = Records::new();
    for index in 0..2400 {
        records.insert(format!("user/{index}/chat").into_bytes(), vec![]);
        if index < 300 || index % 7 == 0 {
            let table = Table::create(&records, TableLayout::default());
            assert!(records.keys().all(|name| table.find_block(name).is_some()), "{index} names");
        }
    }
}

/// A creation probes at most eight runs, and at most one in 100,000 may need the bucket.
#[test]
fn exclude_absent_names_and_directories() {
    let records =
        (0..50_000).map(|index| (format!("user/{}/~/chat/{index}", 2 * index).into_bytes(), vec![0; 90]));
    let table = Table::create(&records.collect(), TableLayout::default());
    let is_false_positive =
        |index: &u32| table.find_block(format!("user/{index}/~/chat/x").as_bytes()).is_some();
    assert!((0..4_000_000).filter(is_false_positive).count() <= 2);
    let has_blocks =
        |index: &u32| !table.list_blocks(format!("user/{}/~/", 2 * index + 1).as_bytes(), b"").is_empty();
    assert!((0..10_000).filter(has_blocks).count() <= 10);
}

#[test]
fn keep_index_below_eight_bytes_per_stream() {
    for name_format in ["{}", "user/{}/~/chat/1", "{}/a/b/c/d/e/f/g/h/i/j/k/l/m/n/o/p/q/r"] {
        let records =
            (0..50_000).map(|index| (name_format.replace("{}", &index.to_string()).into(), vec![0; 150]));
        let table = encode_table(&records.collect(), TableLayout::default()).unwrap();
        let byte_count: usize = table.pages.iter().map(|page| page.last_name.len() + page.bytes.len()).sum();
        assert!(byte_count < 50_000 * 15 / 2, "{name_format}: {byte_count} bytes");
    }
}

fn build_golden_records() -> Records {
    let records =
        (0..40u8).map(|index| (format!("user/{}/~/chat/{index}", index / 3), vec![index; index.into()]));
    records.map(|(name, value)| (name.into_bytes(), value)).collect()
}

const GOLDEN_LAYOUT: TableLayout = TableLayout { block_bytes: 256, page_name_count: 16 };

#[test]
fn detect_each_flipped_bit_in_blocks() {
    let mut table = Table::create(&build_golden_records(), GOLDEN_LAYOUT);
    let original_bytes = table.bytes.clone();
    for bit_index in 0..8 * table.list_blocks(b"", b"").last().unwrap().get_byte_range().end as usize {
        let mut bytes = original_bytes.to_vec();
        bytes[bit_index / 8] ^= 1 << (bit_index % 8);
        table.bytes = bytes.into();
        let errors =
            table.list_blocks(b"", b"").into_iter().filter_map(|entry| table.read_block(entry).err());
        assert!(matches!(errors.collect::<Vec<_>>()[..], [TableError::Checksum { .. }]), "bit {bit_index}");
    }
}

#[test]
fn reject_truncated_page_unknown_version_and_repeated_block() {
    let mut page = encode_table(&build_golden_records(), GOLDEN_LAYOUT).unwrap().pages[0].bytes.to_vec();
    assert!((0..page.len()).all(|length| IndexPage::decode(&page[..length]).is_err()));
    page[0] += 1;
    assert_eq!(IndexPage::decode(&page).unwrap_err(), TableError::UnsupportedVersion(FORMAT_VERSION + 1));

    let table = Table::create(&build_golden_records(), TableLayout::default());
    let block = Arc::new(table.read_block(table.list_blocks(b"", b"")[0]).unwrap());
    let mut merger = Merger::new(1, Bytes::new());
    merger.add_block(0, Some(block.clone())).unwrap();
    while matches!(merger.take_step(), MergeStep::Record(_)) {}
    assert!(matches!(merger.add_block(0, Some(block)), Err(TableError::Malformed(_))));
}

const GOLDEN_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/golden/table-1.bin");

/// Fails if a library changes its hashes or the layout of its filters, which would hide archived streams.
#[test]
fn read_golden_table() {
    let (bytes, pages): (Bytes, Vec<Bytes>) = codec::decode(&std::fs::read(GOLDEN_PATH).unwrap()).unwrap();
    let table = Table { bytes, pages: pages.iter().map(|page| IndexPage::decode(page).unwrap()).collect() };
    let records = build_golden_records();
    assert!(table.pages.len() > 1 && has_table_trailer(&table.bytes));
    assert!(records.iter().all(|(name, value)| table.find_value(name).as_ref() == Some(value)));
    assert!(table.find_block(b"user/1/~/chat/0").is_none() && table.list_blocks(b"user/15/", b"").is_empty());
    for user in 0..13 {
        assert_eq!(
            merge_tables(std::slice::from_ref(&table), format!("user/{user}/~/").as_bytes(), b"").len(),
            3
        );
    }
}

#[test]
#[ignore = "writes the golden table of a new format version"]
fn write_golden_table() {
    let table = encode_table(&build_golden_records(), GOLDEN_LAYOUT).unwrap();
    let pages: Vec<_> = table.pages.into_iter().map(|page| page.bytes).collect();
    let mut file = std::fs::File::create_new(GOLDEN_PATH).unwrap();
    std::io::Write::write_all(&mut file, &codec::encode(&(table.bytes, pages))).unwrap();
}
