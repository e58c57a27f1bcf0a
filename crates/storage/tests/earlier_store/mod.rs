//! Writes a row store as release 0.2 does.

use std::fs::{self, File};
use std::path::Path;

use lsm_tree::table::Writer;
use lsm_tree::{CompressionType, InternalValue, ValueType};
use tailwater_storage::RowChange;
use tailwater_types::codec;
use xxhash_rust::xxh3::xxh3_128;

/// Durably creates a store in `directory`, with one table for each of `commits`. Their IDs count from zero.
pub fn write_earlier_store(directory: &Path, commits: [Vec<RowChange>; 2]) {
    fs::create_dir_all(directory.join("tables")).unwrap();
    for (id, changes) in (0..).zip(commits) {
        let writer = Writer::new(directory.join(format!("tables/{id}")), id, 0).unwrap();
        let mut writer = writer
            .use_partitioned_index()
            .use_partitioned_filter()
            .use_data_block_compression(CompressionType::Lz4);
        for (key, value) in changes {
            let value_type = if value.is_some() { ValueType::Value } else { ValueType::Tombstone };
            writer
                .write(InternalValue::from_components(key, value.unwrap_or_default(), 0, value_type))
                .unwrap();
        }
        writer.finish().unwrap();
    }
    let runs = [1_u64, 0].map(|id| (id, vec![id], None::<()>)).to_vec();
    let mut manifest = codec::encode(&(2_u32, runs, 2_u64, false, Vec::<()>::new()));
    manifest.extend(xxh3_128(&manifest).to_le_bytes());
    fs::write(directory.join("manifest"), manifest).unwrap();
    for name in ["manifest", ".", ".."] {
        File::open(directory.join(name)).unwrap().sync_all().unwrap();
    }
}
