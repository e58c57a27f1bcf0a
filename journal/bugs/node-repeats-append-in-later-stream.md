# A node's own repeated or parked append landed in a re-created stream

**Found by** three independent testers (models), on real processes.

**How it showed.** A link cut of 0.6 s made a router repeat one producer append. The stream was deleted and created again, and the delayed attempt was
stored there, where it displaced an acknowledged append with the same sequence number. An append that waited for its predecessor did the same without a fault.

**Cause.** A producer tuple deduplicates only within one incarnation, and a command named only its stream's name.

**Fix** (88bca0c). A command has a condition, which apply checks.

- A router adds "no stream of this name was removed after the log index that I last saw". A group keeps its last 32 removals, and an evicted one counts for every name.
- If that fails before any attempt is ambiguous, the router repeats the write for the exact incarnation. Otherwise the answer is 504.
- A parked append is bound to the incarnation that it found.

**Cost.** A few bytes in each producer append's log entry, and up to 32 removals in each checkpoint. A router's first append to a group can take two entries.
The peer protocol, the local rows and snapshot messages have version 3.

**Tests.** `keep_repeated_attempt_out_of_next_incarnation` and `keep_parked_append_out_of_next_incarnation` in `crates/node/tests/lifecycle/pipelining.rs` fail with the two
checks disabled. The testers' three scripts pass. The commit was merged without a test run, and broke two unit tests that name protocol versions (fab31b4).
