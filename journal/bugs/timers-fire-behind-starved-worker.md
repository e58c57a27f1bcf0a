# Writer timeouts fired while their appends waited for a starved worker

**Found by** an independent tester (a model), on real processes, in 3 of 3 runs.

**How it showed.** A worker for clients got almost no CPU time for 20 s. Up to 294 of 300 writer timeouts of 5 s fired.

**Cause.** In its rare turns, the worker answered probes [before it read its sockets](ttl-fires-when-paused-node-resumes.md). A shard also never probed its own node.

**Fix** (4ba06035, 9f26d6c8). Consecutive pauses count as one unnamed wait, and a shard probes its own node too. It has [costs and limits](timers-trust-missing-evidence.md).

**Tests.** `await_stalled_worker_of_own_node` in `crates/replication`, and `count_consecutive_pauses_as_one_wait_of_up_to_25_seconds` in `crates/router`.
