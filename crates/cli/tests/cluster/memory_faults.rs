//! Inverted bits in the memory of a real process.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;

use memchr::memmem;
use tailwater_testkit::{ClusterOptions, TestCluster, wait_until};

use crate::disk_faults::is_readable;
use crate::support::{RecordedStream, assert_streams_read_back, generate_bytes, send_once, start_cluster};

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

fn append_and_corrupt_bytes(cluster: &TestCluster, stream: &mut RecordedStream, seed: u64) {
    let data = generate_bytes(seed, 3000);
    stream.append_bytes(0, &data);
    cluster.pause_node(0);
    corrupt_pattern(cluster, &data[2000..2032]);
    cluster.resume_node(0);
}

/// The only replica has no peer to copy from.
#[test]
fn replay_wal_after_applied_bytes_have_changed_in_memory() {
    let cluster =
        start_cluster(ClusterOptions { node_count: 1, group_count: 1, ..ClusterOptions::default() });
    let mut streams = [RecordedStream::create(&cluster, 0, "chat")];
    // A checkpoint can save an append before its bit is inverted.
    for seed in 0..20 {
        append_and_corrupt_bytes(&cluster, &mut streams[0], seed);
        wait_until("node 0 returns the stream", || is_readable(&streams[0]));
        assert_streams_read_back(&streams, &[0]);
        if cluster.read_node_log(0).contains(RESTART_MESSAGE) {
            return;
        }
    }
    panic!("the node has not restarted");
}

#[test]
fn exit_after_memory_fault_during_shutdown() {
    let options = ClusterOptions { node_count: 1, group_count: 1, ..ClusterOptions::default() };
    let mut cluster = start_cluster(options.with_setting("http.shutdown_delay", "1h"));
    // As the test's child, the process accepts `terminate_node` even after its exit.
    cluster.kill_node(0);
    cluster.restart_node(0);
    let mut streams = [RecordedStream::create(&cluster, 0, "chat")];
    let url = format!("{}/readyz", cluster.get_node_url(0));
    wait_until("the node is ready", || send_once("GET", &url, &[], &[]).status == 200);
    cluster.send_sigterm(0);
    wait_until("the shutdown begins", || cluster.read_node_log(0).contains("before shutting down"));
    let is_stopping = || {
        let log = cluster.read_node_log(0);
        assert!(!log.contains(RESTART_MESSAGE), "the node has cancelled its shutdown");
        log.contains("stopping as requested")
    };
    // A checkpoint can save an append before its bit is inverted.
    let has_stopped = (0..20).any(|seed| {
        append_and_corrupt_bytes(&cluster, &mut streams[0], seed);
        wait_until("the node stops or returns the stream", || is_stopping() || is_readable(&streams[0]));
        is_stopping()
    });
    assert!(has_stopped, "the node has found no memory fault");
    cluster.terminate_node(0);
    cluster.restart_node(0);
    assert_streams_read_back(&streams, &[0]);
}
