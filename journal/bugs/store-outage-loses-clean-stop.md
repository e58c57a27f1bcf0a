# A SIGTERM in an outage of the store needed an operator beside a dead voter

**Found by** an independent tester (a model), on real processes.

**How it showed.** One of three nodes was dead. Another got SIGTERM during a brief failure of the store, and restarted in a new container.
None of 24 streams was writable 45 s later, although the store was healthy. The guarantees say that such a restart resumes if the bucket answers.

**Cause.** A node recorded no clean stop if its probe of the store failed, so that the freshness marker could verify the next run without the store.
A new container has no marker, and a rejoin needs the dead voter.

| Option | Verdict |
|---|---|
| Record the stop, and let either the marker or the claim verify it | Unsafe. A snapshot could claim the stop after the original has continued. The model fails in 13 steps |
| Always record it | Each step of a rolling restart in an outage would wait 5 s and then rejoin |
| Record it if this run started without a marker | A wrong guess both ways: every first run after a boot has none, and a pod keeps its marker through a crash, but not through its replacement |
| **Record it if another voter does not answer** | Chosen (04d3656e). Otherwise the next run can rejoin, and needs neither marker nor record |

**Why it is safe.** The probe never verified anything: only the claim does, which tests create-only PUTs again. A store that fails just after
answering the probe has always left the same files. They name no predecessors and no stop object, which only makes the claim stricter.

**Cost.** A process that keeps its marker, and restarts after SIGTERM beside a dead voter, now waits for the end of the outage. It did already if the outage
began after its stop. A voter that dies between the stop and the start still leaves a new container unverified.

**Tests.** `serve_beside_dead_voter_after_stop_during_store_outage` and `verify_only_first_successor_of_stop_during_store_outage` in
`crates/node/tests/lifecycle/interrupted_restarts.rs` fail without the fix.

**Open case.** `serve_beside_voter_that_dies_after_stop_during_store_outage` in `interrupted_restarts.rs` is expected to fail.
