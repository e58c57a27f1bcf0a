//! The size of a session's stored outcomes.

use tailwater_streams::Command;
use tailwater_types::*;

use crate::commands::*;
use crate::replica::{ApplyResult, Replica};

/// Returns whether a session still has its first outcome after 4,000 that each hold 300 bytes of text.
fn keeps_first_outcome(condition: Option<IncarnationCondition>) -> bool {
    let mut replica = Replica::new(0);
    let Command::Stream(mut command) = build_create("a", Expiry::Retention) else { unreachable!() };
    let Operation::Create(create) = &mut command.operation else { unreachable!() };
    create.content_type = format!("text/{:0295}", 0).into();
    let mut execute_request = |sequence| {
        let session = Some(SessionTag { session_id: 1, sequence, low_water: 0, known_index: LogIndex::ZERO });
        if sequence == 2000 {
            replica.write_checkpoint();
            replica.reopen_group();
        }
        replica.execute_command(Command::Stream(StreamCommand { session, condition, ..command.clone() }))
    };
    let first_result = execute_request(0);
    (1..4000).for_each(|sequence| _ = execute_request(sequence));
    assert!(matches!(execute_request(1000), ApplyResult::Outcome(Outcome::Exists(_))));
    let result = execute_request(0);
    let is_kept = result == first_result;
    assert!(is_kept || result == ApplyResult::Outcome(Outcome::Rejected(StreamError::SessionExpired)));
    is_kept
}

#[test]
fn bound_the_bytes_of_a_session_except_in_entries_of_earlier_releases() {
    assert!(!keeps_first_outcome(Some(IncarnationCondition::NotRemovedAfter(LogIndex(u64::MAX)))));
    assert!(keeps_first_outcome(None));
}
