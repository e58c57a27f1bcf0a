# A silent member delayed the service after a power loss

**Found by** the simulator: seed 2100031440 of `swarm` at d38dbd76. A developer (a model) repeated the first cause on real processes.

**How it showed.** All three nodes had restarted, and none had a serving permit yet. The availability check paused the coordinator, node 2, and two appends succeeded only after 15.3 s. Its limit is 15 s.

| Time | Event on node 3 |
|---|---|
| 15.9 s | It starts a check of the bucket in term 3. Node 2 replaces it at 16.1 s, and is paused at 16.4 s |
| 17.3 s | It becomes the coordinator of term 5 |
| 18.6 s | It writes the challenge of term 3 |
| 21.7 s | It starts the first check of term 5 |
| 24.6 s | It writes the challenge of term 5 |
| 28.6 s | It starts the second check |
| 31.5 s | It writes its heartbeat, and grants permits at 31.7 s |

**Causes.**

1. Before its challenge, and again before its heartbeat, the coordinator asks every member for its directory report. Each time, a silent member costs the `CALL_TIMEOUT` of 2 s.
   Three real nodes on moved directories served 7.2 and 7.3 s after SIGSTOP of a follower, and twice 3.3 s after SIGKILL. The manual promises [about 3 s](../bucket-ownership.md#states-and-claims).
2. `Arbitration::run_checks` notices the end of its term only between checks, so the obsolete challenge delayed term 5 by 4.3 s.

This seed's store also took up to 486 ms for each request, which extends each challenge by design.

**Fix** (44bcb589). The coordinator counts each outstanding report as outdated, and stops waiting once even that gives no group an outdated majority. The decision is the same as after the timeout.
The waits of an obsolete term already end with the next one, in `sleep_within_term`.

**Cost.** None. Silent members that are a majority of a group without a leader still cost 2 s twice, because their reports could change the decision.

**Test.** `serve_soon_after_power_loss_and_node_pause` in `crates/node/tests/lifecycle/ownership.rs` fails without the fix. `serve_soon_after_power_loss_and_node_crash` is its control.
