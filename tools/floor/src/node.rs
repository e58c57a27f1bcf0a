//! A node's only thread, which reads all sockets, syncs, and writes.

use std::fs::File;
use std::io;
use std::net::TcpListener;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::Duration;

use anyhow::Context;

use crate::RunOptions;
use crate::clock::RunClock;
use crate::frame::{HEADER_BYTES, PAYLOAD_BYTES};
use crate::link::Links;
use crate::machine::read_machine_counters;
use crate::phase::{MAX_CELL_SIZE, Phase};
use crate::replica::Replica;
use crate::report::format_node_line;

const WAL_BYTES: u64 = 256 << 20;
const MAX_WAL_WRITE_BYTES: usize = 32 << 20;
const BLOCK_BYTES: usize = 4096;
const MAX_TURN_WAIT_US: u64 = 8_000;

/// A preallocated ring, so that a sync writes no metadata.
struct Wal {
    file: File,
    offset: u64,
    data: Vec<u8>,
}

impl Wal {
    fn create(path: &Path) -> io::Result<Self> {
        let (file, chunk) = (File::create(path)?, vec![1; 1 << 20]);
        (0..WAL_BYTES).step_by(chunk.len()).try_for_each(|offset| file.write_all_at(&chunk, offset))?;
        file.sync_all()?;
        Ok(Self { file, offset: 0, data: vec![2; MAX_WAL_WRITE_BYTES] })
    }

    fn sync_entries(&mut self, entry_count: usize) -> io::Result<()> {
        let length = (entry_count * (HEADER_BYTES + PAYLOAD_BYTES)).next_multiple_of(BLOCK_BYTES);
        let data = &self.data[..length.min(MAX_WAL_WRITE_BYTES)];
        if self.offset + data.len() as u64 > WAL_BYTES {
            self.offset = 0;
        }
        self.file.write_all_at(data, self.offset)?;
        self.offset += data.len() as u64;
        self.file.sync_data()
    }
}

pub fn run_node(run: &RunOptions, phases: &[Phase], wal_path: &Path) -> anyhow::Result<()> {
    let (index, node_count, address) = (run.index, run.nodes.len(), &run.nodes[run.index]);
    let (_, port) = address.rsplit_once(':').with_context(|| format!("{address:?} is not HOST:PORT"))?;
    let listener = TcpListener::bind(format!("0.0.0.0:{port}"))
        .with_context(|| format!("cannot listen on port {port}"))?;
    let mut wal = Wal::create(wal_path).with_context(|| format!("cannot create {wal_path:?}"))?;
    let mut links = Links::connect_to_nodes(run, index, index - index % MAX_CELL_SIZE..index)?;
    links.accept_until(&listener, run.start_at.saturating_sub(1))?;
    let clock = RunClock::wait_for_start(run.start_at)?;
    let (mut replica, mut frames, mut has_output) = (Replica::new(index, node_count), Vec::new(), false);
    for (phase_index, phase) in phases.iter().enumerate() {
        let first_counters = read_machine_counters()?;
        while clock.get_time_us() < phase.end_time_us {
            links.wait_for_input(Duration::from_millis(if has_output { 1 } else { 20 }))?;
            let cycle_end_time_us = clock.get_time_us() + phase.cycle_us;
            links.read_frames(&mut frames)?;
            for frame in frames.drain(..) {
                replica.handle_frame(frame, phase, |peer, frame| links.queue_frame(peer, frame))?;
            }
            let entry_count = std::mem::take(&mut replica.unsynced_count);
            let work_end_time_us = clock.get_time_us() + phase.work_us * entry_count as u64;
            while clock.get_time_us() < work_end_time_us {}
            // All output waits for the sync, so an entry is durable on its leader when a follower gets it.
            if entry_count > 0 {
                wal.sync_entries(entry_count).with_context(|| format!("cannot write {wal_path:?}"))?;
            }
            let get_max_wait_us =
                |peer| if peer < node_count && phase.takes_turns { MAX_TURN_WAIT_US } else { 0 };
            has_output = links.flush_output(clock.get_time_us(), get_max_wait_us);
            std::thread::sleep(Duration::from_micros(cycle_end_time_us.saturating_sub(clock.get_time_us())));
        }
        let counters = read_machine_counters()?;
        let increases = std::array::from_fn(|index| counters[index].saturating_sub(first_counters[index]));
        println!("{}", format_node_line(phase_index, increases));
    }
    Ok(())
}
