//! The differences between replicas that a state checksum detects. `properties.rs` checks that it finds no others.

use tailwater_streams::*;
use tailwater_types::*;

use crate::commands::*;
use crate::replica::{GROUP, Replica};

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
    let changed_rows = source.saved.rows.0.iter().filter(|(key, value)| base_rows.get(*key) != Some(value));
    let changes: Vec<_> = changed_rows.map(|(key, value)| (key.clone(), Some(value.clone()))).collect();
    for (expiry, is_equal) in [(Expiry::Retention, true), (Expiry::IdleSeconds(5), false)] {
        let (base, mut header) = (create_replica(expiry).saved, source.saved.header.clone().unwrap());
        header.rebase_content_sum(&base.header.unwrap(), &base.rows, &changes).unwrap();
        assert_eq!(Some(header) == source.saved.header, is_equal, "{expiry:?}");
    }
}
