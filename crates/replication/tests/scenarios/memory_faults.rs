//! An inverted bit in a log entry or a proposal. See `journal/data-checksums.md`.

use std::cell::RefCell;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::rc::Rc;
use std::time::Duration;

use tailwater_replication::Job;
use tailwater_types::*;

use crate::cluster::*;

const APPEND_BYTES: usize = 300;

/// Changes an `x` in the middle of `bytes`, and so in all of its clones.
fn invert_bit(bytes: &Bytes) {
    let byte = &bytes[bytes.len() / 2];
    assert_eq!(*byte, b'x');
    let memory = File::options().write(true).open("/proc/self/mem").unwrap();
    memory.write_all_at(&[b'x' ^ 1], std::ptr::from_ref(byte).addr() as u64).unwrap();
}

/// Sends an append to node 1, and returns the command that the logs of all nodes share. `lost_nodes` do not receive it.
fn propose_append(cluster: &mut TestCluster, lost_nodes: &'static [u32]) -> Bytes {
    let command = Rc::new(RefCell::new(None));
    let sent_command = command.clone();
    cluster.drop_packets(move |packet| {
        if let Message::Raft { message, .. } = &packet.message
            && let RaftBody::Append { entries, .. } = &message.body
            && let Some(Payload::Command(bytes, _)) = entries.last().map(|entry| &entry.payload)
        {
            sent_command.replace(Some(bytes.clone()));
        }
        lost_nodes.contains(&packet.destination)
    });
    cluster.send_request(1, 1, build_append(0, APPEND_BYTES));
    command.take().expect("node 1 has sent the entry")
}

fn is_checkpoint_refused(node: &mut TestNode) -> bool {
    node.shard.begin_checkpoint();
    node.shard.capture_checkpoint(1).iter().any(|capture| capture.has_corrupt_entry)
}

/// Expects each of `ids` to request a checkpoint that fails, and the right bytes after their restart.
fn assert_repaired_by_restart(cluster: &mut TestCluster, ids: &[u32]) {
    for &id in ids {
        assert!(cluster[id].jobs.iter().any(|job| matches!(job, Job::RequestCheckpoint)), "node {id}");
        assert!(is_checkpoint_refused(&mut cluster[id]), "node {id}");
    }
    ids.iter().for_each(|&id| cluster.restart_node(id));
    let leader = cluster.wait_for_leader(&NODES);
    // A new leader may lack the uncommitted append, so its producer repeats it.
    cluster.call_node(leader, build_append(0, APPEND_BYTES));
    cluster.append_bytes(leader, 1, APPEND_BYTES);
    assert_eq!(cluster.read_stream(leader, false).data, vec![b'x'; 2 * APPEND_BYTES]);
}

#[test]
fn resend_no_entry_that_has_changed() {
    let mut cluster = TestCluster::create();
    invert_bit(&propose_append(&mut cluster, &[2, 3]));
    let commit_index = cluster[1].get_status().commit_index;
    cluster.heal_network();
    cluster.advance_time(Duration::from_secs(2));
    assert_eq!(cluster[1].get_status().commit_index, commit_index);
    assert_repaired_by_restart(&mut cluster, &[1]);
}

#[test]
fn apply_no_entry_that_has_changed() {
    let mut cluster = TestCluster::create();
    cluster.wait_until(|cluster| {
        NODES.iter().all(|&id| cluster[id].get_status().applied_index == cluster[1].get_status().commit_index)
    });
    invert_bit(&propose_append(&mut cluster, &[]));
    let applied_index = cluster[1].get_status().applied_index;
    cluster.advance_time(Duration::from_secs(2));
    assert_eq!([2, 3].map(|id| cluster[id].get_status().applied_index + 1), [applied_index; 2]);
    assert_repaired_by_restart(&mut cluster, &[2, 3]);
}

#[test]
fn apply_no_proposal_that_has_changed() {
    let mut cluster = TestCluster::create();
    let request = build_append(0, APPEND_BYTES);
    let Request::Write(StreamCommand { operation: Operation::Append(append), .. }) = request.clone() else {
        unreachable!("build_append returns an append");
    };
    cluster.delay_packets(|_| true);
    let request_id = cluster.send_request(1, 1, request);
    invert_bit(&append.data);
    cluster.heal_network();
    assert_eq!(cluster.find_reply(request_id), None);
    assert_repaired_by_restart(&mut cluster, &[1]);
}

#[test]
fn save_no_unapplied_entry_that_has_changed() {
    let mut cluster = TestCluster::create();
    invert_bit(&propose_append(&mut cluster, &[2, 3]));
    assert!(is_checkpoint_refused(&mut cluster[1]));
}
