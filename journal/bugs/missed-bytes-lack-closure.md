# After a leadership move, a tail could get a stream's last bytes without their closure

**Found by** an independent tester (a model), by reading. A test of the shard showed it; it was not run on real processes.

**Cause.** Since 77b1b637, a new leader pushes the few bytes that a replaced subscription has missed. That push never had a closure, so a long-poll could show an atomic append-and-close as an open stream. The closure
followed with the next response.

**Fix** (7c5d5687). A closed stream gets no such push, and its readers fetch the bytes with the closure.

**Test.** `push_no_missed_bytes_without_their_closure` in `crates/replication/tests/scenarios/leader_change.rs` fails without the fix.
