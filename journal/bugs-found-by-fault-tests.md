# Bugs found by fault tests

This entry covers the black-box harness in `tools/harness`. The model checks' findings are in
[restart-protocol.md](restart-protocol.md) and [tiering-model.md](tiering-model.md).

All runs used a development build on 16 cores of a shared AMD EPYC virtual machine with a load average of 30 to 600.
That is good for finding races, and bad for any figure with a unit of time.

## In the server

No run has shown a lost, duplicated, reordered, stale or wrong byte.

| Symptom | Cause | State |
|---|---|---|
| `HEAD` over HTTP/2 ended in `PROTOCOL_ERROR` instead of 404 | hyper drops the body of a `HEAD` response only in HTTP/1.1, and errors had one | Fixed by the server's own HTTP sessions |
| The same, instead of 503, for about a second after each restart | The listener of a starting node still uses hyper | Fixed |
| An SSE request to a lagging node was answered after 34 s | Opening a tail is up to three requests in sequence (an earlier shared read, its own, the first chunk), each retried for 20 s | Fixed: 25 s for all three |
| 554 MiB resident with `node.memory_budget=512MiB` | Not found yet. The lagging node of `store-stall` went from 196 to 548 MiB within 8 s of starting to catch up 3,072 replicas, and its two sources grew by 160 MiB each | A memory monitor now shrinks the queues, and the same run peaked at 287 MiB: `run store-stall --duration 150s --rate 3000 --streams 8 --set storage.hot_budget=32MiB` |
| A read just after `cluster restore` got 500 `storage_corrupt` | The shard had applied the whole restore, but its last checkpoint had only a part, and a stored read took the missing rows for damage | Fixed: such a read is planned again after the next checkpoint |
| An open SSE response on a lagging node delivered nothing for 412 s | A tail waits for a leader without limit. The harness turns rotation off; by default the response ends after 60 to 72 s | By design |

## Failures on starved CPUs

Starvation is measured for `fan-out` (below). For the others it is an inference.

| Run | Failure | Evidence |
|---|---|---|
| Ten-minute stall, 5,000 appends/s | The load generator still had 213,266 writes to send 3 minutes after the stall | The load average reached 350. A stall of 150 s drained completely |
| `fan-out` on two cores that other processes also used | 277 campaigns | The harness's own 2 s sleep and sample took 4.7 s. With priority on the same cores there was no campaign |
| `upload-failover` on two such cores | 123 of about 8,800 objects remained after 3 minutes | With priority on the same cores the bucket emptied in 70 s |
| `failover` at 30,000 appends/s | Writes were unacknowledged at the end | The cluster served only 2,000 appends/s before the fault |

## Leaders that stayed at 7, 8 and 9

`catch_up_from_log` failed once in CI: after a restart, the nodes never led 8 groups each. The log showed a change of relay
path, which was a wrong lead. Repeating the test gave the same failure in 1 of 144 runs, with 7, 9 and 8 leaders.

The balancer counted the metadata group as an idle stream group. A difference of a few requests a second then moved one
leader away from the coordinator, and 7 plus the metadata group against 9 was within the margin for ever. The metadata group
now weighs nothing, and a load below the idle cost counts as idle. A planner test reproduces the case without timing.

`fan-out` failed again, with 2,271 campaigns, when it ran at `nice 10` on two busy cores. The kernel's scheduler statistics
showed workers that were runnable for 770 to 850 ms of a second and ran for 40 to 60 ms. No worker ran for more than 130 ms in
any second, so the fan-out did not keep them from sending heartbeats. Peers cannot tell such a node from a paused one. On the
same cores at normal priority there was no campaign. `upload-failover` at `nice 5` on two such cores emptied the
bucket in 118 s, so the failure was not reproduced. Both checks were relaxed for a while, and are strict again: see [test changes](test-changes.md).

## A write pause of one second after a kill

`failover` measured 1,018 and 1,029 ms after `kill -9`, where it had been 70 ms, and so did eight of nine runs of `kill-30000`. Leaders had begun to park an early append before
replicating it. A new leader that had not yet applied the previous term took an append in order for an early one, and nothing
released it before the 1 s timeout. It now parks only once it has applied an entry of its own term: 69-107 ms in four runs.
Two versions of the regression test passed without the fix, because the routers found the new leader only after its first
commit. The third delays that commit. The 30-minute run of the whole peak still had this bug.

## In the harness

- **Runs on separate machines tiered nothing.** Their bucket was named `b`, which S3 rejects, so every upload failed and the
  history still passed. The store's counters gave it away ten minutes into the hour, which was started again. An earlier hour, on
  `f4f9497`, followed the same instructions and probably had the same flaw. It also failed on the `HEAD` bug. `record` sees only
  clients' requests, so check `/_stats` beside it.
- **The first checker passed the `HEAD` bug.** It took any missing response for a fault's effect. The 25 missing responses of
  a run without faults gave it away. A breach of HTTP is now a violation, and the report counts every outcome.
- **The proxy overloaded the machine.** A node has one address for all its peers, so the proxy must find out who
  connected. It read `/proc/net/tcp` for each connection, and a reconnect storm kept 500 threads doing that. One
  `sock_diag` request, made only while a fault is active, replaced it.
- **Replacing a node and then rebooting all the others stopped 36 of 48 groups for good.** That is the documented limit
  (one dead voter plus one reboot), so the schedule now lets the replacement finish before any reboot. It is easy to meet
  in practice: `cluster remove` of a dead node does not make a power cut safe until its moves have finished.
- **A draining node never became ready.** `/readyz` fails on purpose there.

## Design of the checker

| Option | Verdict |
|---|---|
| A general linearizability search | Not tried. It is exponential in the ambiguous writes, and an hour has millions of operations |
| Unique payloads, with the final content as the order | Chosen. Each check is a lookup or a binary search: 30,859 operations took 0.3 s |
| Storing response bodies | Not tried. A payload is a function of its ID, so a hash is enough: 43 bytes for each operation |
| Network namespaces for partitions | Not tried. They need privileges, and dropping packets in one direction also stops TCP in the other |

Each check has a unit test with a violating history. One bug was also planted in the real server: without the read index,
`isolate`, `pause` and `one-way` produced a `ReadAfterAcknowledgement` violation in a 30 s run (a tail of 23,435 after 177,289).
