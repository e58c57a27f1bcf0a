//! The redundancy and the identity of the files of `LsmRowStore`.

use std::fs;
use std::io;
use std::path::Path;

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tailwater_storage::{LsmConfig, LsmRowStore, RowStore, is_corruption, repair_row_store};
use tailwater_types::ClusterVersion;
use tempfile::TempDir;

const PAGE_BYTES: usize = 4096;

/// Returns a store with one table, whose ID is zero.
fn create_store(row_count: usize, seed: u64, version: ClusterVersion) -> TempDir {
    let (directory, mut random) = (tempfile::tempdir().unwrap(), StdRng::seed_from_u64(seed));
    let store = LsmRowStore::open(directory.path(), LsmConfig::default()).unwrap();
    store.adopt_cluster_version(version);
    let build_row = |index| (format!("{index:06}").into(), Some(random.random::<[u8; 30]>().to_vec().into()));
    store.commit((0..row_count).map(build_row).collect()).unwrap();
    directory
}

fn read_rows(directory: &Path) -> io::Result<Vec<(Bytes, Bytes)>> {
    LsmRowStore::open(directory, LsmConfig::default())?.snapshot().scan(&b"0"[..]..&b"a"[..], usize::MAX)
}

/// Returns two copies of `content` for each page: one with an inverted bit, and one in which all of it is random.
fn iter_damaged_copies(content: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    let mut random = StdRng::seed_from_u64(1);
    (0..content.len()).step_by(PAGE_BYTES).flat_map(move |start| {
        let page = start..content.len().min(start + PAGE_BYTES);
        let mut copies = [content.to_vec(), content.to_vec()];
        copies[0][random.random_range(page.clone())] ^= 1 << random.random_range(0..8);
        random.fill(&mut copies[1][page]);
        copies
    })
}

/// The larger table has several partitions, and takes more than one write.
#[test]
fn restore_any_page_of_a_table() {
    for row_count in [1, 9000] {
        let directory = create_store(row_count, 0, ClusterVersion::FIRST_GATED);
        let (path, expected_rows) = (directory.path().join("tables/0"), read_rows(directory.path()).unwrap());
        let original = fs::read(&path).unwrap();
        assert_eq!(repair_row_store(directory.path()).unwrap(), 0);
        for content in iter_damaged_copies(&original) {
            fs::write(&path, content).unwrap();
            // No read needs a byte of the parity.
            if repair_row_store(directory.path()).unwrap() > 0 {
                assert!(fs::read(&path).unwrap() == original);
            }
            assert!(read_rows(directory.path()).unwrap() == expected_rows);
        }
    }
}

#[test]
fn keep_a_table_with_two_damaged_pages_unchanged() {
    let directory = create_store(1000, 0, ClusterVersion::FIRST_GATED);
    let path = directory.path().join("tables/0");
    let mut content = fs::read(&path).unwrap();
    [7, PAGE_BYTES + 9].into_iter().for_each(|offset| content[offset] ^= 1);
    fs::write(&path, &content).unwrap();
    assert!(is_corruption(&repair_row_store(directory.path()).unwrap_err()));
    assert!(fs::read(&path).unwrap() == content);
}

#[test]
fn read_a_manifest_with_any_damaged_page() {
    let directory = create_store(1, 0, ClusterVersion::RELEASE_0_4);
    let (path, expected_rows) = (directory.path().join("manifest"), read_rows(directory.path()).unwrap());
    for content in iter_damaged_copies(&fs::read(&path).unwrap()) {
        fs::write(&path, content).unwrap();
        assert_eq!(read_rows(directory.path()).unwrap(), expected_rows);
    }
}

#[test]
fn refuse_a_table_with_the_same_id_from_another_store() {
    let [directory, other_directory] = [0, 1].map(|seed| create_store(10, seed, ClusterVersion::RELEASE_0_4));
    // A later run keeps the format before it knows the cluster version.
    let store = LsmRowStore::open(directory.path(), LsmConfig::default()).unwrap();
    store.commit(vec![("9".into(), Some("value".into()))]).unwrap();
    fs::copy(other_directory.path().join("tables/0"), directory.path().join("tables/0")).unwrap();
    let error = read_rows(directory.path()).unwrap_err();
    assert!(is_corruption(&error) && error.to_string().contains("another node or run"), "{error}");
}

#[test]
fn write_the_manifest_of_release_0_3_until_the_upgrade_is_finalized() {
    for (version, expected_format) in
        [(ClusterVersion::STORED_WRITER_TIMEOUT, 3), (ClusterVersion::RELEASE_0_4, 4)]
    {
        assert_eq!(
            fs::read(create_store(1, 0, version).path().join("manifest")).unwrap()[0],
            expected_format
        );
    }
}
