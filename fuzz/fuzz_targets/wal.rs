//! Recovery from modified WAL files, and the replay of arbitrary batches.

#![no_main]

use std::sync::Arc;

use tailwater_fuzz::Input;
use tailwater_replication::{Recovery, encode_initial_voter_state};
use tailwater_storage::*;
use tailwater_types::{GroupId, NodeId, RunId, Trust};

const SECTOR_BYTES: usize = 512;

fn build_options(run_id: u64) -> WalOptions {
    WalOptions {
        replay_from_sequence: 0,
        minimum_next_sequence: 1,
        run_id: RunId(run_id),
        file_bytes: 16 << 10,
    }
}

/// Writes a number over the headers of some sectors, or flips their bits. See `docs/formats.md`.
fn modify_files(input: &mut Input<'_>, disk: &MemoryDisk, repairs_checksums: bool) {
    let names = disk.list_files("wal").unwrap();
    for _ in 0..input.take_byte() % 4 {
        let path = format!("wal/{}", names[usize::from(input.take_byte()) % names.len()]);
        let mut content = disk.read_file(&path).unwrap().unwrap();
        let sector_index = usize::from(input.take_byte()) % (content.len() / SECTOR_BYTES);
        let sector = &mut content[sector_index * SECTOR_BYTES..][..SECTOR_BYTES];
        match input.take_byte() % 16 {
            field @ 0..10 => {
                sector[8 * usize::from(field)..][..8].copy_from_slice(&input.take_number().to_le_bytes())
            }
            10 => sector.fill(0),
            _ => input.modify_bytes(sector),
        }
        if repairs_checksums {
            let checksum = crc_fast::crc32_iscsi(&sector[4..]);
            sector[..4].copy_from_slice(&checksum.to_le_bytes());
        }
        disk.open_file(&path).unwrap().write_all_at(&content, 0).unwrap();
    }
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let mut input = Input(bytes);
    let (disk, marker) = (Arc::new(MemoryDisk::default()), Arc::new(MemoryMarker::new()));
    let (queue, mut writer, _) =
        Wal::open(disk.clone(), build_options(1), marker.clone(), |_, _| {}).unwrap();
    let mut written_batches = Vec::new();
    for index in 0..=input.take_byte() % 6 {
        let batch = vec![index; 1 + 8 * usize::from(input.take_byte())];
        written_batches.push((queue.submit(&batch), batch));
        writer.write_pending().unwrap();
    }
    let repairs_checksums = input.take_byte() % 2 == 1;
    modify_files(&mut input, &disk, repairs_checksums);

    let mut batches = Vec::new();
    let result =
        Wal::open(disk, build_options(2), marker, |sequence, batch| batches.push((sequence, batch.to_vec())));
    if let (Ok((_, _, recovery)), false) = (result, repairs_checksums) {
        assert!(
            batches.iter().all(|batch| written_batches.contains(batch)),
            "a replayed batch was never written"
        );
        assert!(
            recovery.trust != Trust::Verified || batches == written_batches,
            "a verified WAL lacks batches"
        );
    }

    let mut recovery = Recovery::default();
    let mut raft_state = encode_initial_voter_state(&[NodeId(1)]).to_vec();
    input.modify_bytes(&mut raft_state);
    let _ = recovery.add_group(GroupId(0), &raft_state, None);
    let _ = recovery.replay_batch(1, input.0);
});
