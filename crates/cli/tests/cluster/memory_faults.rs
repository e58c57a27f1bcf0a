//! Inverted bits in the memory of a real process.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;

use memchr::memmem;
use tailwater_testkit::{ClusterOptions, TestCluster};

use crate::disk_faults::wait_until_readable;
use crate::support::{RecordedStream, assert_streams_read_back, generate_bytes, start_cluster};

const RESTART_MESSAGE: &str = "restarting to replay the WAL";
const SCAN_BYTES: usize = 1 << 20;

/// Inverts a bit in the copies of `pattern` in the private memory of node 0, which must be paused.
fn corrupt_pattern(cluster: &TestCluster, pattern: &[u8]) {
    let directory = format!("/proc/{}", cluster.get_node_pid(0).as_raw_nonzero());
    let [memory, page_map] = [("mem", true), ("pagemap", false)].map(|(name, is_written)| {
        File::options().read(true).write(is_written).open(format!("{directory}/{name}")).unwrap()
    });
    let (mut content, page_bytes) = (vec![0; SCAN_BYTES], rustix::param::page_size());
    for line in fs::read_to_string(format!("{directory}/maps"))
        .unwrap()
        .lines()
        .filter(|line| line.contains(" rw-p "))
    {
        let mut addresses = line.split(['-', ' ']).map(|text| usize::from_str_radix(text, 16).unwrap());
        let (start, end) = addresses.next().zip(addresses.next()).unwrap();
        for address in (start..end).step_by(SCAN_BYTES) {
            let content = &mut content[..SCAN_BYTES.min(end - address)];
            // The allocator reserves gigabytes that it never uses. The highest bit of an entry marks a present page.
            let mut entries = vec![[0; 8]; content.len() / page_bytes];
            page_map.read_exact_at(entries.as_flattened_mut(), (address / page_bytes * 8) as u64).unwrap();
            if entries.iter().any(|&entry| i64::from_ne_bytes(entry) < 0) {
                memory.read_exact_at(content, address as u64).unwrap();
                for offset in memmem::find_iter(content, pattern) {
                    memory.write_all_at(&[pattern[0] ^ 1], (address + offset) as u64).unwrap();
                }
            }
        }
    }
}

/// The only replica has no peer to copy from.
#[test]
fn replay_wal_after_applied_bytes_have_changed_in_memory() {
    let cluster =
        start_cluster(ClusterOptions { node_count: 1, group_count: 1, ..ClusterOptions::default() });
    let mut streams = [RecordedStream::create(&cluster, 0, "chat")];
    // A checkpoint can save an append before its bit is inverted.
    for seed in 0..20 {
        let data = generate_bytes(seed, 3000);
        streams[0].append_bytes(0, &data);
        cluster.pause_node(0);
        corrupt_pattern(&cluster, &data[2000..2032]);
        cluster.resume_node(0);
        wait_until_readable(&cluster, &streams[0]);
        assert_streams_read_back(&streams, &[0]);
        if cluster.read_node_log(0).contains(RESTART_MESSAGE) {
            return;
        }
    }
    panic!("the node has not restarted");
}
