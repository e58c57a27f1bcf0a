//! One corrupt block, on a node that may have the last copy of its data.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use memchr::memmem;
use tailwater_storage::{LsmConfig, LsmRowStore, RowStore};
use tailwater_testkit::{ClusterOptions, TestCluster, wait_until};
use tailwater_types::StreamName;

use crate::disk_faults::{list_files, start_cluster_with_fragments, wait_until_checkpointed};
use crate::forced_recovery::{assert_streams_closed, recover_all_groups, wait_for_plan_id};
use crate::support::*;

const GROUP_COUNT: u32 = 6;
const CORRUPT_GROUP: usize = 2;
/// Only a table's short metadata follows its parity.
const PARITY_BYTES: usize = 4096;
const RETENTION_MESSAGE: &str = "keeping the quarantine until tiering.accepted_epoch";

fn generate_text(seed: u64, byte_count: usize) -> String {
    BASE64_URL_SAFE_NO_PAD.encode(generate_bytes(seed, byte_count))
}

/// Flips a bit in each occurrence of `pattern` below `directory`. Returns their number.
fn corrupt_pattern(directory: &Path, pattern: &[u8]) -> usize {
    let corrupt_file = |path| {
        let mut content = fs::read(&path).unwrap();
        let offsets: Vec<_> = memmem::find_iter(&content, pattern).collect();
        if !offsets.is_empty() {
            offsets.iter().for_each(|&offset| content[offset] ^= 1);
            fs::write(&path, content).unwrap();
        }
        offsets.len()
    };
    list_files(directory).into_iter().map(corrupt_file).sum()
}

fn read_files(directory: &Path) -> BTreeSet<Vec<u8>> {
    list_files(directory).iter().map(|path| fs::read(path).unwrap()).collect()
}

/// A cluster whose node 0 has a block of rows that belongs to [`CORRUPT_GROUP`] alone.
struct Fixture {
    cluster: TestCluster,
    /// One for each group, in order.
    streams: Vec<RecordedStream>,
    /// The stream in the middle of that block. Only its row has its content type.
    marked_name: String,
    content_type: String,
}

impl Fixture {
    fn start_cluster() -> Self {
        let (cluster, mut streams) = start_cluster_with_fragments(3);
        let names = (0..).map(|number| format!("padding/{number:04}/{}", generate_text(number, 300)));
        let names = names.filter(|name| {
            StreamName::parse(name).unwrap().get_group(GROUP_COUNT).0 as usize == CORRUPT_GROUP
        });
        let names: Vec<_> = names.take(21).collect();
        let (marked_name, content_type) =
            (names[10].clone(), format!("x/{}", generate_text(u64::MAX, 24).to_lowercase()));
        for name in &names {
            let header = if *name == marked_name { ("content-type", &content_type[..]) } else { BINARY_TYPE };
            assert!(send_with_retries("PUT", &cluster.get_stream_url(0, name), &[header], &[]).status < 300);
        }
        // Each append is larger than all names, which the fragments also hold.
        append_to_streams(&mut streams, 0, 30_000);
        wait_until_checkpointed(&cluster, &streams);
        Self { cluster, streams, marked_name, content_type }
    }

    /// Node 0 must be stopped. Its tables are merged first, so that the block has no key of another group.
    fn corrupt_block(&self) {
        let directory = self.cluster.get_data_directory(0).join("rows");
        let store = LsmRowStore::open(&directory, LsmConfig::default()).unwrap();
        store.request_erasure().unwrap();
        while store.compact().unwrap() {}
        drop(store);
        assert_eq!(corrupt_pattern(&directory, &self.content_type.as_bytes()[10..26]), 1);
    }

    /// Like [`Self::corrupt_block`], and also inverts a bit of each table's parity, which would restore the block.
    fn destroy_block(&self) {
        self.corrupt_block();
        for path in list_files(&self.cluster.get_data_directory(0).join("rows/tables")) {
            let mut content = fs::read(&path).unwrap();
            let parity_offset = content.len() - PARITY_BYTES;
            content[parity_offset] ^= 2;
            fs::write(&path, content).unwrap();
        }
    }
}

#[test]
fn keep_intact_groups_and_quarantine_of_last_node_through_recovery() {
    let mut fixture = Fixture::start_cluster();
    fixture.cluster.kill_all_nodes();
    fixture.destroy_block();
    let Fixture { mut cluster, mut streams, marked_name, .. } = fixture;
    let data_directory = cluster.get_data_directory(0);
    let hot_files = read_files(&data_directory.join("hot"));
    let largest_table = read_files(&data_directory.join("rows")).into_iter().max_by_key(Vec::len).unwrap();
    cluster.restart_node(0);
    let plan_id = wait_for_plan_id(&cluster, GROUP_COUNT as usize);
    let arguments = ["cluster", "recover", "--endpoint", cluster.get_node_url(0), "--confirm", &plan_id];
    assert!(!run_tailwater(&arguments, &[]).is_success());
    wait_until("node 0 has restarted", || cluster.read_node_log(0).matches("process: serving").count() == 3);

    recover_all_groups(&cluster, GROUP_COUNT as usize);
    let lost_stream = streams.remove(CORRUPT_GROUP);
    assert_streams_closed(&mut streams, 0);
    for name in [&lost_stream.name, &marked_name] {
        assert_eq!(send_with_retries("GET", &cluster.get_stream_url(0, name), &[], &[]).status, 404);
    }
    wait_until("node 0 keeps its quarantine", || cluster.read_node_log(0).contains(RETENTION_MESSAGE));
    let quarantine = data_directory.join("quarantine");
    assert!(read_files(&quarantine.join("1/hot")).is_superset(&hot_files));
    assert!(read_files(&quarantine.join("1/rows")).contains(&largest_table));

    cluster.kill_node(0);
    cluster.add_node_setting(0, "tiering.accepted_epoch", "1");
    cluster.restart_node(0);
    wait_until("the quarantine is deleted", || !quarantine.exists());
    assert_streams_closed(&mut streams, 0);
}

/// The last byte of a table is in its trailer, without which no group can be kept.
#[test]
fn keep_all_groups_of_last_node_with_inverted_bits_in_tables_and_manifest() {
    let (mut cluster, mut streams) = start_cluster_with_fragments(3);
    cluster.kill_all_nodes();
    for path in list_files(&cluster.get_data_directory(0).join("rows")) {
        let mut content = fs::read(&path).unwrap();
        *content.last_mut().unwrap() ^= 1;
        fs::write(&path, content).unwrap();
    }
    cluster.restart_node(0);
    wait_until("node 0 has restarted", || cluster.read_node_log(0).matches("process: serving").count() == 2);
    recover_all_groups(&cluster, GROUP_COUNT as usize);
    assert_streams_closed(&mut streams, 0);
    assert!(!cluster.get_data_directory(0).join("quarantine").exists());
}

#[test]
fn restore_only_corrupt_group_from_peers() {
    let mut fixture = Fixture::start_cluster();
    // These are only in the WAL, unless a checkpoint happens to follow.
    append_to_streams(&mut fixture.streams, 0, 300);
    fixture.cluster.kill_node(0);
    fixture.destroy_block();
    let Fixture { mut cluster, mut streams, marked_name, content_type } = fixture;
    cluster.restart_node(0);
    let marked_url = cluster.get_stream_url(1, &marked_name);
    let headers = [("content-type", &content_type[..]), ("stream-closed", "true")];
    assert_eq!(send_with_retries("POST", &marked_url, &headers, &[]).status, 204);
    wait_until("the quarantine is deleted", || cluster.read_node_log(0).contains("deleted the quarantine"));
    assert!(cluster.read_node_log(0).contains(&format!("discarded_groups=[{CORRUPT_GROUP}]")));

    // Only node 0 has these appends after the restarts, and its WAL must replay them in every group.
    cluster.kill_node(1);
    append_to_streams(&mut streams, 0, 300);
    cluster.kill_all_nodes();
    cluster.restart_node(0);
    cluster.restart_node(1);
    assert_streams_read_back(&streams, &[0, 1]);
    let response = send_with_retries("HEAD", &marked_url, &[], &[]);
    assert_eq!(response.get_header("content-type"), Some(&content_type[..]));
}

#[test]
fn keep_appends_after_corrupt_wal_frame_through_recovery() {
    let patterns = [0, 1].map(|seed| generate_bytes(seed, 16));
    // The WAL needs no frame that a checkpoint has saved, so the node must stop before one has a fragment.
    let mut cluster = loop {
        let options = ClusterOptions { node_count: 1, group_count: GROUP_COUNT, ..ClusterOptions::default() };
        let mut cluster = start_cluster(options);
        let mut stream = RecordedStream::create(&cluster, 0, "chat");
        patterns.iter().for_each(|pattern| stream.append_bytes(0, &pattern.repeat(3)));
        cluster.kill_node(0);
        if list_files(&cluster.get_data_directory(0).join("hot")).is_empty() {
            break cluster;
        }
    };
    let data_directory = cluster.get_data_directory(0);
    assert!(corrupt_pattern(&data_directory.join("wal"), &patterns[0]) > 0);
    cluster.restart_node(0);

    recover_all_groups(&cluster, GROUP_COUNT as usize);
    wait_until("node 0 keeps its quarantine", || cluster.read_node_log(0).contains(RETENTION_MESSAGE));
    let files = read_files(&data_directory.join("quarantine"));
    assert!(files.iter().any(|content| memmem::find(content, &patterns[1]).is_some()));
}
