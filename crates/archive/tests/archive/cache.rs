//! The cache's budget, its order of eviction, and disk faults.

use std::sync::Arc;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tailwater_archive::{TableCache, TableId};
use tailwater_storage::{Disk, DiskOperation, MemoryDisk};
use tailwater_types::{GroupId, ObjectKey, Term};

const TABLE_BYTES: u64 = 8192;

fn build_id(index: u8) -> TableId {
    (
        GroupId(u32::from(index % 3)),
        ObjectKey { epoch: 11, term: Term(12), attempt: u64::MAX - u64::from(index) },
    )
}

fn insert_table(cache: &TableCache, index: u8) {
    cache.insert_table(build_id(index), &[index; TABLE_BYTES as usize]);
}

/// Verifies the content, as a block's checksum would.
fn has_table(cache: &TableCache, index: u8) -> bool {
    let verify = |bytes: bytes::Bytes| bytes.iter().all(|&byte| byte == index).then_some(()).ok_or(());
    cache.read_range(build_id(index), 0..TABLE_BYTES, verify).is_some()
}

fn open_cache(disk: &Arc<MemoryDisk>, table_count: u64) -> TableCache {
    let cache = TableCache::open(disk.clone());
    cache.set_budget(table_count * TABLE_BYTES);
    cache
}

#[test]
fn evict_like_least_recently_used_list() {
    let (random, disk) = (&mut SmallRng::seed_from_u64(1), Arc::new(MemoryDisk::new()));
    let (cache, mut capacity, mut expected) = (open_cache(&disk, 4), 4, Vec::new());
    for _ in 0..5000 {
        let index = random.random_range(1..9);
        let position = expected.iter().position(|&other| other == index);
        assert_eq!(cache.has_table(build_id(index)), position.is_some());
        assert_eq!(
            [false, true].map(|may_evict| cache.has_space_for(TABLE_BYTES, may_evict)),
            [expected.len() < capacity, capacity > 0]
        );
        match random.random_range(0..10) {
            0 => {
                capacity = random.random_range(0..6);
                cache.set_budget(capacity as u64 * TABLE_BYTES);
            }
            1 => {
                cache.remove_table(build_id(index));
                expected.retain(|&other| other != index);
            }
            2..6 => {
                insert_table(&cache, index);
                expected.extend(position.is_none().then_some(index));
            }
            _ => {
                assert_eq!(has_table(&cache, index), position.is_some());
                position.inspect(|&position| expected[position..].rotate_left(1));
            }
        }
        expected.drain(..expected.len().saturating_sub(capacity));
        let byte_count = expected.len() as u64 * TABLE_BYTES;
        assert_eq!((cache.get_byte_count(), disk.get_used_bytes()), (byte_count, byte_count));
    }
}

#[test]
fn adopt_files_after_restart_and_drop_torn_ones() {
    let disk = Arc::new(MemoryDisk::new());
    let cache = open_cache(&disk, 3);
    (1..=3).for_each(|index| insert_table(&cache, index));
    let file_names = disk.list_files("archive").unwrap();
    disk.open_file(&format!("archive/{}", file_names[0])).unwrap().set_length(100).unwrap();
    disk.flip_bit(&format!("archive/{}", file_names[1]), 77).unwrap();
    disk.create_file("archive/other").unwrap();

    let cache = open_cache(&disk, 3);
    assert_eq!([3, 1, 2].map(|index| has_table(&cache, index)), [false, false, true]);
    assert_eq!((cache.list_tables(), disk.list_files("archive").unwrap().len()), (vec![build_id(2)], 1));
}

#[test]
fn leave_no_file_after_full_disk_or_failed_removal() {
    let disk = Arc::new(MemoryDisk::new());
    let cache = open_cache(&disk, 3);
    disk.set_capacity(TABLE_BYTES + 100);
    (1..=2).for_each(|index| insert_table(&cache, index));
    assert_eq!((cache.list_tables(), disk.list_files("archive").unwrap().len()), (vec![build_id(1)], 1));

    disk.inject_error(DiskOperation::Any, 0);
    cache.remove_table(build_id(1));
    disk.clear_errors();
    assert_eq!((disk.get_injected_error_count(), cache.list_tables()), (1, vec![build_id(1)]));
    cache.remove_table(build_id(1));
    assert_eq!(disk.get_used_bytes(), 0);
}
