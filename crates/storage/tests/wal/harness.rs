//! A simulated machine that opens a WAL and records what it replays.

use std::io;
use std::sync::Arc;

use tailwater_storage::{Disk, MemoryDisk, MemoryMarker, Wal, WalOptions, WalQueue, WalRecovery, WalWriter};
use tailwater_types::RunId;

pub const FILE_BYTES: usize = 32 << 10;

pub type Batch = (u64, Vec<u8>);

#[derive(Default)]
pub struct Machine {
    pub disk: Arc<MemoryDisk>,
    pub marker: Arc<MemoryMarker>,
    pub replay_from_sequence: u64,
    pub minimum_next_sequence: u64,
    pub run_count: u64,
}

pub struct Run {
    pub queue: WalQueue,
    pub writer: WalWriter,
    pub recovery: WalRecovery,
    pub replayed: Vec<Batch>,
}

impl Machine {
    pub fn try_start_run(&mut self) -> io::Result<Run> {
        self.run_count += 1;
        let options = WalOptions {
            replay_from_sequence: self.replay_from_sequence,
            minimum_next_sequence: self.minimum_next_sequence,
            run_id: RunId(self.run_count),
            file_bytes: FILE_BYTES,
        };
        let mut replayed = Vec::new();
        let visitor = |sequence, batch: &[u8]| replayed.push((sequence, batch.to_vec()));
        let (queue, writer, recovery) = Wal::open(self.disk.clone(), options, self.marker.clone(), visitor)?;
        assert_eq!(recovery.replayed_batch_count, replayed.len() as u64);
        Ok(Run { queue, writer, recovery, replayed })
    }

    pub fn start_run(&mut self) -> Run {
        self.try_start_run().unwrap()
    }

    pub fn lose_power(&self, seed: u64) {
        self.disk.lose_power(seed);
        self.marker.clear_position();
    }

    pub fn write_checkpoint(&mut self, run: &Run, replay_from_sequence: u64) {
        self.replay_from_sequence = replay_from_sequence;
        self.minimum_next_sequence = run.queue.get_next_sequence();
        run.queue.release_before(replay_from_sequence);
    }

    pub fn list_paths(&self) -> Vec<String> {
        let names = self.disk.list_files("wal").unwrap();
        names.iter().map(|name| format!("wal/{name}")).collect()
    }
}

impl Run {
    pub fn commit_batch(&mut self, content: &[u8]) -> Batch {
        let sequence = self.queue.submit(content);
        assert_eq!(self.writer.write_pending().unwrap(), Some(sequence));
        (sequence, content.to_vec())
    }
}
