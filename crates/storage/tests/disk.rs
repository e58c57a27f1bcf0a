//! The `Disk` contract, and the fault model of `MemoryDisk`.

use std::collections::BTreeSet;
use std::io::ErrorKind;

use tailwater_storage::{Disk, DiskOperation, LocalDisk, MemoryDisk};

#[test]
fn behave_identically_in_memory_and_on_local_disk() {
    let directory = tempfile::tempdir().unwrap();
    let disks: [&dyn Disk; 2] = [&MemoryDisk::new(), &LocalDisk::open(&directory).unwrap()];
    for disk in disks {
        assert_eq!(disk.create_file("hot/a").err().unwrap().kind(), ErrorKind::NotFound);
        disk.create_directory("hot").unwrap();
        let file = disk.create_file("hot/a").unwrap();
        file.write_and_sync(b"xy", 2).unwrap();
        assert_eq!(file.read_exact_at(&mut [0; 2], 3).unwrap_err().kind(), ErrorKind::UnexpectedEof);
        disk.rename_file("hot/a", "hot/c").unwrap();
        disk.replace_file("hot/b", b"z").unwrap();
        assert_eq!(disk.list_files("hot").unwrap(), ["b", "c"]);
        assert_eq!(disk.read_file("hot/c").unwrap().unwrap(), b"\0\0xy");

        disk.remove_file("hot/c").unwrap();
        assert_eq!(disk.read_file("hot/c").unwrap(), None);
        let mut content = [0; 2];
        file.read_exact_at(&mut content, 2).unwrap();
        assert_eq!(&content, b"xy");
        assert!(disk.get_available_bytes().unwrap() > 0);
    }
}

#[test]
fn reject_locked_data_directory() {
    let directory = tempfile::tempdir().unwrap();
    let disk = LocalDisk::open(&directory).unwrap();
    assert_eq!(LocalDisk::open(&directory).unwrap_err().kind(), ErrorKind::ResourceBusy);
    drop(disk);
    LocalDisk::open(&directory).unwrap();
}

#[test]
fn produce_every_subset_of_unsynced_sectors_on_power_loss() {
    let outcomes: BTreeSet<_> = (0..200)
        .map(|seed| {
            let disk = MemoryDisk::new();
            disk.replace_file("a", &[1; 1536]).unwrap();
            let file = disk.open_file("a").unwrap();
            file.write_all_at(&[2; 1024], 512).unwrap();
            disk.lose_power(seed);
            file.sync().unwrap_err();
            let content = disk.read_file("a").unwrap().unwrap();
            [content[0], content[512], content[1024]]
        })
        .collect();
    assert_eq!(outcomes, BTreeSet::from([[1, 1, 1], [1, 1, 2], [1, 2, 1], [1, 2, 2]]));
}

#[test]
fn replace_file_atomically_on_power_loss() {
    let outcomes: BTreeSet<_> = (0..200)
        .map(|seed| {
            let disk = MemoryDisk::new();
            disk.replace_file("a", b"old").unwrap();
            disk.inject_error(DiskOperation::Any, seed % 5);
            disk.replace_file("a", b"new").unwrap_err();
            disk.lose_power(seed);
            disk.read_file("a").unwrap().unwrap()
        })
        .collect();
    assert_eq!(outcomes, BTreeSet::from([b"new".to_vec(), b"old".to_vec()]));
}
