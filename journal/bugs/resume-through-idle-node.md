# `cluster resume` accepted outdated disks through a node that had been down

**Found by** an independent tester (a model), on real processes.

**How it showed.** Two nodes refused the command, but a third accepted it and passed its permit on. 12 of 48 streams acknowledged other
bytes at a used offset.

**Cause.** The command compared only its own node's directory with the published positions.

**Fix** (37d78af). It asks every reachable member, and refuses if one is outdated.

**Cost.** An outdated or newly emptied node must be stopped before the command can succeed.

**Tests.** `refuse_resume_through_node_that_later_copy_did_not_use` in `crates/node/tests/lifecycle/ownership/copies.rs` fails on d012c53.
The script passes.
