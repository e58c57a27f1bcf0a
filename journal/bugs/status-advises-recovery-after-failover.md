# Above 32 nodes, the status advises `cluster recover` after the coordinator alone has crashed

**Found by** an independent tester (a model), on real processes at 61ca79ea.

**Trigger.** 36 nodes. The coordinator gets SIGKILL while the status is polled through other nodes.

**Expected.** One node is unreachable, and no remedy is needed.

**Observed.** "Groups lack a majority without the unreachable nodes [5, 8, 9, 10, …]. Start or reconnect them. If that is impossible, run `tailwater cluster recover`." One such answer
named 25 nodes, of which 24 were running, and counted 33 of 96 groups as available. Each time, a single poll saw it, so it lasted well under a second.

**Frequency.** 4 of 8 crashes of the coordinator. The control, which kills another node: 0 of 6.

**Cause.** Above 32 nodes, the status is the coordinator's summary of its cached reports (`build_cached_status` in `crates/node/src/cluster_status/mod.rs`). A new coordinator has none yet, and
treats a missing report as an unreachable node. The planner knows that such a node is neither up nor down, but the status does not ask it. `fetch_cached_status` even polls those nodes and gets
their reports, but keeps only the errors.

**Elsewhere.** The advice to run `trust-disk` uses the same list of unreachable nodes.

**Fix** (a5ddf0b6). The coordinator's summary is used only if every node that it takes for silent also fails the direct call. Otherwise all nodes are polled, as without a coordinator.

**Test.** `advise_no_recovery_while_coordinator_of_large_cluster_lacks_reports` in `crates/node/tests/lifecycle/readiness.rs` fails without the fix.
