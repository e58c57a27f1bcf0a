//! Names and producer IDs count toward the size of a segment.

use tailwater_streams::Command;
use tailwater_types::*;

use crate::commands::*;
use crate::replica::{GROUP, Replica};

/// Returns how much `commands` add to the open segment. Earlier releases wrote no `condition`.
fn count_added_bytes(
    condition: Option<IncarnationCondition>,
    commands: impl Iterator<Item = Command>,
) -> u64 {
    let mut replica = Replica::new(0);
    replica.execute_command(build_create("a", Expiry::Retention));
    let initial_bytes = replica.machines.get_header(GROUP).open_byte_count;
    for (index, command) in commands.enumerate() {
        let Command::Stream(command) = command else { panic!("expected a stream command") };
        replica.execute_command(Command::Stream(StreamCommand { condition, ..command }));
        if index % 7 == 0 {
            replica.write_checkpoint();
        }
    }
    replica.machines.get_header(GROUP).open_byte_count - initial_bytes
}

#[test]
fn count_each_name_and_producer_id_once_except_in_entries_of_earlier_releases() {
    let condition = Some(IncarnationCondition::NotRemovedAfter(LogIndex(u64::MAX)));
    let build_appends = |producer_count: u64| {
        (0..100).map(move |index| {
            let id = format!("{:0200}", index % producer_count);
            let append = build_append(b"x", Some((&id, 0, index / producer_count)));
            build_command("a", None, Operation::Append(append))
        })
    };
    let build_creates = || (0..100).map(|index| build_create(&format!("{index:0200}"), Expiry::Retention));
    assert!(count_added_bytes(condition, build_appends(100)) > 100 * 200);
    assert!(count_added_bytes(condition, build_creates()) > 100 * 200);
    assert!(count_added_bytes(condition, build_appends(1)) < 100 * 9 + 2 * 200);
    assert_eq!(count_added_bytes(None, build_appends(100)), 100 * 9);
    assert_eq!(count_added_bytes(None, build_creates()), 100 * 8);
}

#[test]
fn count_copies_of_long_names_as_unsaved() {
    let count_unsaved_bytes = |name_length: usize| {
        let mut replica = Replica::new(0);
        for index in 0..100 {
            replica.execute_command(build_create(&format!("{index:0name_length$}"), Expiry::Retention));
        }
        let unsaved_bytes = replica.machines.get_unsaved_bytes();
        replica.write_checkpoint();
        unsaved_bytes
    };
    assert!(count_unsaved_bytes(1000) - count_unsaved_bytes(10) >= 100 * 990 * 4);
}
