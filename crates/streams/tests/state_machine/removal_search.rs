//! The search of the tombstones for a removal since a lookup.

use tailwater_streams::*;
use tailwater_types::*;

use crate::commands::*;
use crate::replica::{ApplyResult, GROUP, Replica};

fn create_and_delete_stream(replica: &mut Replica, name: &str) {
    replica.execute_command(build_create(name, Expiry::Retention));
    let result = replica.execute_command(build_command(name, None, Operation::Delete));
    assert_eq!(result, ApplyResult::Outcome(Outcome::Deleted));
}

/// Returns the position from which the token of a lookup at this time is searched.
fn get_search_start(replica: &Replica) -> TombstonePosition {
    let header = replica.machines.get_header(GROUP);
    (header.open_segment, header.last_stream_id)
}

fn may_have_removal(replica: &mut Replica, name: &str, mut start: TombstonePosition) -> bool {
    let creation_token = start.1;
    loop {
        let query = Query::FindRemoval { name: parse_name(name), creation_token, start };
        let answer = match replica.machines.plan_query(GROUP, &query, replica.time).unwrap() {
            QueryPlan::Ready(answer) => answer,
            QueryPlan::Stored(stored) => stored.execute(&replica.saved.rows, |_| true).unwrap(),
            plan => panic!("no stream is archived or expired: {plan:?}"),
        };
        match answer {
            Answer::Removal(RemovalSearch::Incomplete(position)) => start = position,
            answer => return answer != Answer::Removal(RemovalSearch::Absent),
        }
    }
}

#[test]
fn find_only_later_removals_of_the_name_in_every_checkpoint_phase() {
    let mut replica = Replica::new(1 << 20);
    create_and_delete_stream(&mut replica, "earlier");
    let start = get_search_start(&replica);
    let names: Vec<_> = (0..2 * MAX_QUERY_ENTRY_COUNT + 10).map(|index| format!("s{index}")).collect();
    for segment_names in names.chunks(MAX_QUERY_ENTRY_COUNT + 5) {
        segment_names.iter().for_each(|name| create_and_delete_stream(&mut replica, name));
        replica.seal_segment();
    }
    for phase in ["unsaved", "captured", "written", "finished"] {
        for index in [0, 1023, 1024, 1028, 1029, 2046, 2047, 2057] {
            assert!(may_have_removal(&mut replica, &names[index], start), "{phase}: {index}");
        }
        assert!(!may_have_removal(&mut replica, "earlier", start), "{phase}");
        assert!(!may_have_removal(&mut replica, "unused", start), "{phase}");
        replica.advance_checkpoint();
    }
}

#[test]
fn find_removal_after_a_page_of_its_trims() {
    let mut replica = Replica::new(1 << 20);
    let start = get_search_start(&replica);
    replica.execute_command(build_create("s", Expiry::Retention));
    for _ in 0..2 * MAX_QUERY_ENTRY_COUNT {
        let result =
            replica.execute_command(build_command("s", None, Operation::Append(build_append(b"x", None))));
        let ApplyResult::Outcome(Outcome::Appended(acknowledgement)) = result else { panic!("{result:?}") };
        replica.execute_command(build_command("s", None, Operation::Trim(acknowledgement.end)));
    }
    replica.write_checkpoint();
    assert!(!may_have_removal(&mut replica, "s", start));
    replica.execute_command(build_command("s", None, Operation::Delete));
    replica.write_checkpoint();
    assert!(may_have_removal(&mut replica, "s", start));
}

#[test]
fn report_possible_removal_once_tombstones_may_be_missing() {
    let mut replica = Replica::new(1 << 20);
    let early_start = get_search_start(&replica);
    create_and_delete_stream(&mut replica, "other");
    replica.seal_segment();
    let late_start = get_search_start(&replica);
    let steps = [
        (0, ErasurePhase::Content, false),
        (0, ErasurePhase::Deletion { queue_end: 0 }, false),
        (0, ErasurePhase::Markers, true),
        (1, ErasurePhase::Content, true),
    ];
    for (manifest_version, (first_segment, phase, is_purged)) in (0..).zip(steps) {
        let erasure =
            ErasureProgress { segments: SegmentId(first_segment)..SegmentId(1), phase, ..Default::default() };
        let replacement = Replacement { manifest_version, inputs: Vec::new(), output: None, erasure };
        replica.execute_command(Command::ReplaceObjects(Box::new(replacement)));
        assert_eq!(may_have_removal(&mut replica, "unused", early_start), is_purged, "{phase:?}");
        assert!(!may_have_removal(&mut replica, "unused", late_start), "{phase:?}");
    }
    assert!(may_have_removal(&mut replica, "unused", (SegmentId(2), late_start.1)));
    replica.execute_command(Command::StartEpoch { epoch: 1 });
    assert!(may_have_removal(&mut replica, "unused", late_start));
}

#[test]
fn match_every_name_with_tombstone_of_earlier_version() {
    let mut replica = Replica::new(1 << 20);
    let start = get_search_start(&replica);
    create_and_delete_stream(&mut replica, "other");
    replica.write_checkpoint();
    let (_, value) = replica.saved.rows.0.iter_mut().find(|(key, _)| key[0] == b't').unwrap();
    let tombstone = Tombstone {
        kind: TombstoneKind::Deleted { has_spilled_rows: false },
        ..codec::decode(&value[1..]).unwrap()
    };
    *value = [&value[..1], &codec::encode(&tombstone)[..]].concat().into();
    assert!(may_have_removal(&mut replica, "unused", start));
}
