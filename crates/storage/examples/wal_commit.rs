//! Compares ways to make a small write durable, and the WAL itself, by latency and CPU time.
//!
//! Usage: `cargo run --release -p tailwater-storage --example wal_commit -- <directory>`

use std::error::Error;
use std::fs::OpenOptions;
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};
use tailwater_storage::{AlignedBuffer, LocalDisk, MemoryMarker, Wal, WalOptions};
use tailwater_types::RunId;

const COMMITS_PER_TURN: usize = 50;
const TURN_COUNT: usize = 20;

#[cfg(target_os = "linux")]
const DIRECT_FLAG: i32 = libc::O_DIRECT;
#[cfg(not(target_os = "linux"))]
const DIRECT_FLAG: i32 = 0;

type Commit = Box<dyn FnMut(&[u8]) -> io::Result<()>>;

fn build_file_commit(path: &Path, flags: i32, zeroed_bytes: usize) -> io::Result<Commit> {
    std::fs::write(path, vec![0; zeroed_bytes])?;
    let file = OpenOptions::new().write(true).custom_flags(flags).open(path)?;
    file.sync_all()?;
    // Zeroing leaves large folios in the page cache, which would inflate every buffered commit.
    #[cfg(target_os = "linux")]
    rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed)?;
    let mut offset = 0;
    Ok(Box::new(move |data| {
        file.write_all_at(data, offset)?;
        offset += data.len() as u64;
        if flags & libc::O_DSYNC == 0 { file.sync_data() } else { Ok(()) }
    }))
}

fn build_wal_commit(directory: &Path) -> io::Result<Commit> {
    let options = WalOptions {
        replay_from_sequence: 0,
        minimum_next_sequence: 0,
        run_id: RunId(1),
        file_bytes: WalOptions::DEFAULT_FILE_BYTES,
    };
    let disk = Arc::new(LocalDisk::open(directory)?);
    let (queue, mut writer, _) = Wal::open(disk, options, Arc::new(MemoryMarker::new()), |_, _| {})?;
    let mut commit = move |data: &[u8]| {
        // With its headers, this batch occupies as many blocks as `data`.
        queue.release_before(queue.submit(&data[..data.len() / 16 * 15]));
        writer.write_pending().map(drop)
    };
    // Fills two files, so that the measurement sees only recycled ones.
    (0..8).try_for_each(|_| commit(&vec![1; 1 << 20]))?;
    Ok(Box::new(commit))
}

fn get_thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("CPU time is not negative")
}

fn compare_methods(directory: &Path, write_bytes: usize) -> io::Result<()> {
    let commit_count = COMMITS_PER_TURN * TURN_COUNT;
    let file_bytes = write_bytes * commit_count;
    let methods = [
        ("buffered append + fdatasync", build_file_commit(&directory.join("append"), 0, 0)?),
        ("buffered + fdatasync", build_file_commit(&directory.join("buffered"), 0, file_bytes)?),
        ("O_DIRECT + fdatasync", build_file_commit(&directory.join("direct"), DIRECT_FLAG, file_bytes)?),
        (
            "O_DIRECT + O_DSYNC",
            build_file_commit(&directory.join("dsync"), DIRECT_FLAG | libc::O_DSYNC, file_bytes)?,
        ),
        ("WAL", build_wal_commit(directory)?),
    ];
    let mut methods = methods.map(|(name, commit)| (name, commit, Vec::new(), Duration::ZERO));
    let mut buffer = AlignedBuffer::default();
    let data = buffer.get_slice(write_bytes);
    rand::fill(data);
    // Short alternating turns expose all methods to the same background load.
    for _ in 0..TURN_COUNT {
        for (_, commit, latencies, cpu_time) in &mut methods {
            let start_cpu_time = get_thread_cpu_time();
            for _ in 0..COMMITS_PER_TURN {
                let start_time = Instant::now();
                commit(data)?;
                latencies.push(start_time.elapsed().as_micros());
            }
            *cpu_time += get_thread_cpu_time() - start_cpu_time;
        }
    }
    for (name, _, mut latencies, cpu_time) in methods {
        latencies.sort_unstable();
        let [p50, p99] = [50, 99].map(|percentile| latencies[commit_count * percentile / 100]);
        let cpu_micros = cpu_time.as_micros() / commit_count as u128;
        println!("{write_bytes:>6} B  {name:<28} p50 {p50:>5} us  p99 {p99:>6} us  CPU {cpu_micros:>4} us");
    }
    Ok(())
}

fn main() -> Result<(), Box<dyn Error>> {
    let parent = std::env::args().nth(1).ok_or("usage: wal_commit <directory>")?;
    for write_bytes in [4 << 10, 64 << 10] {
        compare_methods(tempfile::tempdir_in(&parent)?.path(), write_bytes)?;
    }
    Ok(())
}
