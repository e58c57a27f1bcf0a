# `/readyz` of a new node with a wrong bucket names a false cause

**Found by** an independent tester (a model), who followed the manual on real processes at 61ca79ea.

**Trigger.** A new node has a wrong `object_store.url`. Its seeds run.

**Expected.** `docs/operations.md` says that `/readyz` names the cause.

**Observed.** It answers "the node has no cluster; run `tailwater cluster init` or start its seeds". Only the node's log names the bucket.

**Cause.** The join only logged its refusal, and the message depended only on whether the node had a cluster.

**Fix** (a5ddf0b6). The node keeps that refusal, and every `not_ready` answer has it.

**Test.** `name_other_store_as_obstacle_of_new_node` in `crates/node/tests/lifecycle/store_binding.rs` checks the kept text.
