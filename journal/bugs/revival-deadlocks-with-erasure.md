# A scan for due archived streams deadlocks with erasure

**Found by** the simulator: seed 90001543 of `archive-retention` at 93367301, one of 14,069 seeds. Release 0.3 has the same waits.

A group stopped erasing, merging, archiving and reviving streams. It logged "removed bytes are still stored after streams.erasure_deadline", and had not continued after 1,200 s.
Appends, reads and uploads continued. Only a change of the leader would have ended it.

**Cause.** Three tasks waited for each other:

1. A revival was not accepted, so the scan verified it. That waits until the group's earlier uploads are committed, and the scan kept its input memory for rewrites meanwhile.
2. A rewrite of erasure waited for that memory.
3. The following rewrites had borrowed upload memory, and had uploaded their outputs. They commit in order, and so waited for that rewrite.

**Fix.** d48d01ac. The scan drops its scanner before the verification, as an eviction already did, and then starts another at the next name. The other callers of `fence_earlier_uploads` hold no such memory.

**Cost.** After a batch with a refused revival, the scan fetches one chunk of each run again. That batch is outside the budget during its verification.

**Test.** `erase_objects_while_unknown_revival_is_verified` in `crates/tiering/tests/tiering/erasure_rounds.rs` builds the cycle, and fails without the fix. The seed passes with the fix,
but on a commit with other changes, which can alter its run. The deadlock was not reproduced on real processes.
