//! The differences between replicas that a state checksum detects. `properties.rs` checks that it finds no others.

use std::collections::BTreeMap;

use tailwater_streams::*;
use tailwater_types::*;

use crate::commands::*;
use crate::replica::{GROUP, Replica, TERM};

fn build_tagged_append(producer_id: &str, data: &str, sequence: u64) -> Command {
    let producer = Some(ProducerTuple { id: producer_id.into(), epoch: 0, sequence: 0 });
    let data = Bytes::copy_from_slice(data.as_bytes());
    let append = Append { media_type: None, data, producer, stream_sequence: None, close: None };
    let session = SessionTag { session_id: 1, sequence, low_water: 0, known_index: LogIndex::ZERO };
    build_command("a", Some(session), Operation::Append(append))
}

/// Returns the checksum after `command`, on a stream whose row has no space for another producer.
fn compute_checksum_after(command: Command, writes_checkpoint: bool) -> u64 {
    let mut replica = Replica::new(0);
    replica.execute_command(Command::ActivateVersion(ClusterVersion::FIRST_GATED));
    replica.execute_command(build_create("a", Expiry::Retention));
    for sequence in 0..4 {
        replica.execute_command(build_tagged_append(&format!("inline-{sequence}"), "x", sequence));
    }
    replica.execute_command(command);
    if writes_checkpoint {
        replica.write_checkpoint();
        replica.reopen_group();
    }
    replica.machines.compute_state_checksum(GROUP).unwrap()
}

/// The two commands of each pair leave equal counters in the header.
#[test]
fn detect_difference_in_each_part_of_the_state() {
    let purge_row = |key: &'static str| Command::PurgeRows { keys: vec![key.into()] };
    for (part, commands) in [
        ("header", ["x", "y"].map(|map| Command::SetClusterMap(map.into()))),
        (
            "stream row",
            ["x", "y"].map(|content_type| {
                let (content_type, expiry, data) = (content_type.into(), Expiry::Retention, Bytes::new());
                let create = Create { content_type, expiry, data, close: None, writer_timeout_seconds: None };
                build_command("b", None, Operation::Create(create))
            }),
        ),
        ("session row", [4, 5].map(|sequence| build_tagged_append("p", "x", sequence))),
        ("producer row", ["p", "q"].map(|producer_id| build_tagged_append(producer_id, "x", 4))),
        ("row that is never loaded", ["t1", "t2"].map(purge_row)),
        ("appended bytes", ["x", "y"].map(|data| build_tagged_append("p", data, 4))),
    ] {
        let [checksum, other_checksum] =
            commands.clone().map(|command| compute_checksum_after(command, false));
        assert_ne!(checksum, other_checksum, "{part}");
        assert_eq!(
            commands.map(|command| compute_checksum_after(command, true)),
            [checksum, other_checksum],
            "{part}"
        );
    }
}

#[test]
fn have_no_checksum_before_the_activation() {
    let mut replica = Replica::new(0);
    replica.execute_command(build_create("a", Expiry::Retention));
    assert_eq!(replica.machines.compute_state_checksum(GROUP), None);
}

#[test]
fn keep_a_difference_that_a_delta_snapshot_does_not_replace() {
    let create_replica = |expiry| {
        let mut replica = Replica::new(0);
        replica.execute_command(Command::ActivateVersion(ClusterVersion::FIRST_GATED));
        replica.execute_command(build_create("a", Expiry::Retention));
        replica.execute_command(build_create("kept", expiry));
        replica.write_checkpoint();
        replica
    };
    let mut source = create_replica(Expiry::Retention);
    let base_rows = source.saved.rows.0.clone();
    source.execute_command(build_tagged_append("p", "x", 0));
    source.write_checkpoint();
    for (expiry, is_equal) in [(Expiry::Retention, true), (Expiry::IdleSeconds(5), false)] {
        assert_eq!(
            matches_source_after_delta(create_replica(expiry), &source, &base_rows),
            is_equal,
            "{expiry:?}"
        );
    }
}

/// Returns a replica whose segment 0 has an append of 3,000 bytes that ends with `last_byte`.
fn create_replica_with_long_append(last_byte: u8) -> Replica {
    let (mut replica, data) = (Replica::new(0), [&[b'x'; 2999][..], &[last_byte]].concat());
    replica.execute_command(Command::ActivateVersion(ClusterVersion::RELEASE_0_4));
    replica.execute_command(build_create("a", Expiry::Retention));
    replica.execute_command(build_command("a", None, Operation::Append(build_append(&data, None))));
    replica
}

fn seal_segment(replica: &mut Replica, index: u64) {
    replica.execute_command(Command::Seal { segment_id: SegmentId(index) });
    replica.write_checkpoint();
}

#[test]
fn detect_difference_in_the_last_byte_of_a_long_append() {
    let mut replicas = [b'x', b'y'].map(create_replica_with_long_append);
    for _ in 0..2 {
        let checksums = replicas.each_mut().map(|replica| replica.machines.compute_state_checksum(GROUP));
        assert_ne!(checksums[0], checksums[1]);
        replicas.iter_mut().for_each(|replica| seal_segment(replica, 0));
    }
}

#[test]
fn keep_the_checksum_of_each_segment_that_starts_after_the_activation_until_its_commit() {
    let mut replica = Replica::new(0);
    let append = build_command("a", None, Operation::Append(build_append(b"data", None)));
    replica.execute_command(build_create("a", Expiry::Retention));
    replica.execute_command(Command::ActivateVersion(ClusterVersion::RELEASE_0_4));
    for index in 0..2 {
        (0..2).for_each(|_| _ = replica.execute_command(append.clone()));
        seal_segment(&mut replica, index);
    }
    let list_checksums = |replica: &Replica| {
        [0, 1].map(|index| find_segment_checksum(&replica.saved.rows, SegmentId(index)).unwrap())
    };
    assert_eq!(
        list_checksums(&replica),
        [None, Some(DataChecksum::compute(StreamId(1), StreamOffset(8), b"datadata"))]
    );
    replica.execute_command(Command::CommitObject(ObjectDescriptor {
        key: ObjectKey { epoch: 0, term: TERM, attempt: 0 },
        first_segment: SegmentId(0),
        last_segment: SegmentId(1),
        byte_count: 300,
        footer_byte_count: 40,
        footer_checksum: 5,
    }));
    replica.write_checkpoint();
    assert_eq!(list_checksums(&replica), [None, None]);
}

#[test]
fn keep_a_difference_in_a_segment_that_a_delta_snapshot_omits() {
    let mut source = create_replica_with_long_append(b'x');
    seal_segment(&mut source, 0);
    let base_rows = source.saved.rows.0.clone();
    source.execute_command(build_tagged_append("p", "x", 0));
    seal_segment(&mut source, 1);
    for (last_byte, is_equal) in [(b'x', true), (b'y', false)] {
        let mut receiver = create_replica_with_long_append(last_byte);
        seal_segment(&mut receiver, 0);
        assert_eq!(matches_source_after_delta(receiver, &source, &base_rows), is_equal);
    }
}

/// The delta has the rows of `source` that differ from its earlier `base_rows`.
fn matches_source_after_delta(
    receiver: Replica,
    source: &Replica,
    base_rows: &BTreeMap<Bytes, Bytes>,
) -> bool {
    let changed_rows = source.saved.rows.0.iter().filter(|(key, value)| base_rows.get(*key) != Some(value));
    let changes: Vec<_> = changed_rows.map(|(key, value)| (key.clone(), Some(value.clone()))).collect();
    let (base, mut header) = (receiver.saved, source.saved.header.clone().unwrap());
    header.rebase_content_sum(&base.header.unwrap(), &base.rows, &changes).unwrap();
    Some(header) == source.saved.header
}
