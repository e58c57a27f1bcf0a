# The search for a leader waits for the bucket

**Found by** an independent tester (a model), on real processes at 61ca79ea.

**Trigger.** Archive tables are uncached (`storage.archive_cache=0B`), and clients read archived streams. The store stalls. The leader's peer connections are reset once, so the routers search for it again.

**Expected.** Appends to hot streams continue as soon as the nodes have reconnected.

**Observed.** Appends to hot streams of those groups wait for 7 to 10.8 s. Just before the reset, in the same stall, they take at most 0.04 s.

**Frequency.** 4 of 4, with 28 of 36 appends. If the readers read hot streams instead, 0 of 3 (at most 0.01 s). With `kill -9` of the leader instead of the reset, it showed in 1 of 5 runs (9.2 s), probably because a hint with a new term usually ends that search.

**Cause.** The probe is a zero-byte read of the newest waiting request's name (`crates/router/src/requests/search.rs`). If that stream is archived, the leader answers only after its lookup (`crates/replication/src/reads.rs`). `Reply::Loading` extends the probe, but does not confirm the leader (`crates/router/src/requests/retry.rs`). A node gets no second probe meanwhile, so all of that router's requests for the group wait.

**Elsewhere (not run).** Every lost attempt and every `NotLeader` reply without a newer term starts such a search.

**Fix** (bdd89f44). The leader [reports the wait](../cold-waits.md) at once. That report, or `Reply::Loading` from an older leader, confirms the leader and ends the probe.

**Cost.** None known.

**Test.** `confirm_the_leader_whose_probe_waits_for_the_store` in `crates/router/tests/router/cold_waits.rs` fails without the fix. In the tester's script, the slowest append took 0.01 s.
