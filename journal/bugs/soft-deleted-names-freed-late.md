# Soft-deleted names were freed minutes late, or never

**Found by** an independent tester (a model) on real processes, and by the simulator (swarm seed 910027034 at de4f570).

**How it showed.** After the deletion of a chain of 3,000 forks, the root's name got 409 for as long as the tester waited. In the simulator, a source kept its pin for good.

**Causes.**

- A pass unpinned 32 ancestors, and saw the next release only after a checkpoint.
- The query for a group's pending tasks needed the read budget. A trace of the seed showed the same group refused in every round, behind another group's query. Cold
  reads that hold the budget would delay writer timeouts in the same way.

**Fix** (9374c5e). The query sees unsaved releases, a cascade runs to its end in every turn of the worker, and these queries are exempt from the read budget.

**Cost.** Up to 256 such queries of a worker are outside that budget.

**Tests.** `free_the_root_of_a_deep_chain_without_the_deleting_client` in `crates/node/tests/lifecycle/pending_tasks.rs` and `list_pending_tasks_while_the_read_budget_is_exhausted`
in `crates/replication/tests/scenarios/memory.rs` fail without the fixes. In the tester's script the name is free after 5 s. The seed has another schedule now, so it proves nothing.

**Not changed.** A fork that gets 503 because a group has no leader keeps its pin until the copy timeout of 30 s. An earlier abort would wait for the same groups, and would
discard the copy that an equal request may continue.
