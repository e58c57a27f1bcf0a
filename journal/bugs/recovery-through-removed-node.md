# `cluster recover` through a removed node put groups on that node

**Found by** an independent tester (a model), on real processes.

**How it showed.** The plan named the removed node as the survivor of groups without a replica. It acknowledged appends that never reached a member, and 8 of 48 streams lost them with its shutdown.

**Cause.** The node that got the command counted itself, also if it was no member.

**Fix** (f9bdcb9). A removed node refuses the command with 409 `node_removed`. Its map and its knowledge of the bucket's owner can be outdated too.

**Test.** `refuse_recovery_through_removed_node` in `crates/node/tests/lifecycle/sole_voters.rs` fails without the fix. The tester's script passes.
