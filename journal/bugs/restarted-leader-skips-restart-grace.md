# A restarted leader gave the clients of a hung node no time to retry

**Found by** an independent tester (a model), on real processes at ed7b4c5e.

**How it showed.** A node hung for 18 s, and was then killed and restarted. 17 to 28 of 100 streams expired before their clients' retries if one of the five nodes had restarted during the hang (3 of 3 runs).

**Cause.** The [4 s after a restart](timers-fire-after-restart-of-hung-node.md) applied only if the run's ID differed from that of an earlier answer, and this leader had none.

**Fix** (f886f3ca). They also apply to a first answer that arrives over 1 s after the first probe. The tester's script then lost 0 of 100 streams.

**Cost.** Timers wait 4 s longer for a node that is slow to answer when probing begins.

**Limit.** A leader that starts less than 1 s before the hung node's next run, or after it, still grants nothing.

**Test.** `await_retries_of_the_clients_of_a_hung_node_whose_run_has_never_answered` in `crates/replication` fails without the fix.
