# Nodes started on an outdated copy of the bucket

**Found by** the project's journal; an independent tester (a model) reproduced it on real processes.

**How it showed.** After a move of the prefix, 0 of 24 streams were readable, while new uploads went to the outdated copy.

**Cause.** A changed store address needed only `cluster.json`, which every copy has.

**Fix** (37d78af). Each node saves the last announced heartbeat, and does not start at a changed address until the bucket has that one or a
later one. Heartbeats follow uploads within half a flush interval.

**Cost.** One small file write for each heartbeat. A bucket that is rolled back at the same address has [its own check](rolled-back-bucket-accepted.md).
A copy that lacks only later uploads is still only reported. The groups then delete nothing, and copying the missing objects repairs it.

**Tests.** `keep_nodes_from_starting_on_outdated_copy_at_new_url` in `crates/node/tests/lifecycle/store_binding.rs` fails on d012c53. The
tester's script cannot pass, because it requires reads of bytes that the copy lacks; it now stops at the refusal.
