# A second check of the promises

## Problem

The fault harness was extended by the models that changed the server, and its workload has no overload, pipelining,
purge or listing. A model that wrote neither listed the promises of the design and the manual, and wrote `tests/promises`.

Every attempt to append sends other bytes, also for the same producer tuple. A stored payload thus names the one request
that stored it, and "this 503 stored nothing" needs no search. For overload, all four nodes share one CPU while the
load generator offers 100,000 appends/s and retries at once.

## Promises and results

Four runs on commit `f2d223f` had 757,695 operations and no violation. They ran at the same time on a shared 32-core machine:

| Seed | Options |
|---|---|
| 1 | None. Each start of a node draws `peer.share_connections` |
| 7 | `--set peer.share_connections=true` |
| 8 | `--groups 1 --set node.threads=1 --set node.memory_budget=64MiB` |
| 9 | `--groups 96 --set cluster.repair_timeout=3s --set cluster.move_timeout=2s` |

| Promise | Check | Comparisons |
|---|---|---|
| An acknowledged append reads back at its offset, hot or cold, also after a wiped or rolled-back disk | `durability` | 303,751 |
| Reads, long-polls and SSE events return exactly the stream's bytes, and resume without gap or repeat | `exact_reads` | 231,258 |
| A stream is whole appends, each after everything that was visible before it was sent | `dense_offsets` | 606,876 |
| A producer tuple, or a request without one, is stored at most once | `exactly_once` | 303,438 |
| Any earlier retry gets the original offset, also after a trim or closure | `original_offsets` | 285,607 |
| Pipelined and batched appends keep their sequence, and a gap is reported only if there may be one | `producer_order` | 272,074 |
| Exactly the fenced epochs get 403 | `fencing` | 7,141 |
| 503 and 4xx store nothing: under overload, without a quorum, and at the hot budget | `refusals` | 56,872 |
| A read, tail, `HEAD` or listing sees everything that was visible before it started | `read_after_acknowledgement` | 345,135 |
| Only a request closes a stream, nothing follows, and later reads report it | `closure` | 170,165 |
| A stream exists, and is listed, until its deletion or its ancestor's purge. Old tokens read no new incarnation | `lifetime` | 42,882 |
| A TTL or writer timeout is never early | `deadlines` | 4,895 |
| Exactly the reads before a trim get 410 | `trimming` | 39,084 |
| A fork has its source's bytes, and outlives it | `forks` | 1,569 |
| Error codes are documented, 503 has `Retry-After`, and a listing is ordered | `documented_responses` | 757,695 |
| A running node answers in time. The check allows 40 s, for long-polls and pauses | `answer_time` | 757,695 |
| Deleted bytes leave the bucket and the disks within `streams.erasure_deadline` | `erasure` | 8 streams |
| No node crashes, and after the faults everything finishes without an operator | `recovery` | 4 runs |

| Not checked here | Covered by |
|---|---|
| JSON messages, `Stream-Seq`, HTTP/2, partitions, hung and damaged disks, orphans, the memory budget | The fault harness |
| Lost unsynced writes, clock jumps, retention, five replicas, zones, `cluster recover` and `restore` | The simulator and the cluster tests |
| Tokens, TLS and input limits | The cluster tests |
| Erasure of trimmed and expired bytes, and of names | The tests of `tiering` and `storage` |
| Latency, throughput and the fairness of shedding | The benchmarks |

## After the identity and ownership fixes

Three full runs of a release build had 964,768 operations and no violation, and each detected all 16 falsified operations. No run was
repeated. The server's code is the same in both commits. The last two ran at the same time, on the same shared machine.

| Seed | Commit | Options | Operations | Load average at the end |
|---|---|---|---|---|
| 21 | `35dab6b` | None | 281,608 | 35 |
| 22 | `0839d74` | None | 362,020 | 7 |
| 23 | `0839d74` | As for seed 9 | 321,140 | 7 |

## Can the checks fail?

Each run falsifies one recorded operation for each of the 16 checks of the history, and fails unless the check notices.
The search for erased bytes must find live ones. Five defects were also put into a scratch build, one for each run:

| Defect | Checks that failed |
|---|---|
| The router forgets that an attempt was ambiguous | `refusals`, 27 times |
| A parked append is also refused | `refusals`, 7,690 times |
| Pages that are read ahead start one byte early | `exact_reads`, `forks` and four others |
| Every merge of the row store drops tombstones | `recovery`, `lifetime`, `durability` and three others |
| Every disk counts as verified | `durability`, `read_after_acknowledgement` and ten others |

## Findings

- A starting node answers 503 `not_ready`, which the HTTP API did not list. It does now.
- Reading the changes to shedding, parking, read-ahead, catch-up reservations and row compaction found no defect.
  No test damaged a table during a pending merge; one does now, and passes.
- The first version never saw `no_leader` or `hot_budget_exhausted`, because its faults were too short. A run now fails without them.
- The search for live bytes missed them in two runs, probably because they moved between files meanwhile. It now pauses the processes.

## Rules in detail

The [manual](../docs/testing.md#the-fault-harness) leaves out these details.

### The fault harness

`run` starts a local cluster, injects faults, and checks the clients' history against each [guarantee](../docs/guarantees.md).
It also fails if a node crashes, exceeds its memory budget or stays unready. `--help` lists the scenarios and faults. It
needs `ptrace` and `sock_diag`, and its seed fixes the faults but not their timing.

`--large-streams N` adds streams of tens of MiB, with appends of 8 MiB and SSE readers that stall. Combine it with the fault
`slow-links`, which limits the byte rate. An answer is due within 30 s, and so is a tail's next event or its end once the stream has grown.

A failed run keeps its history for `check FILE` and `show FILE --stream N`. The clients share no code with the server.
After a 503 they send other bytes, so a refused append that was stored is visible. They also read random ranges, from the end and
compressed, and the checker computes which range each request had to return.

A [feed](../docs/feeds.md) with three partitions covers all of a run's streams, unless the cluster's version has no feeds. Its consumers read during the faults. The checker requires
one event for each state that a response has shown, in order, and a cause for each event and each gap.

Local reboots keep unsynced writes, and local nodes share a clock. For real machines, use `record --endpoint URL,...`
without TLS or tokens and with clocks within 0.5 s, and end your own faults before the recording ends.

### The second checker

`tests/promises/run.py target/release/tailwater` is a separately written check that takes about 5 minutes. It adds
overload, pipelining, purges, listings, erasure and late attempts with incarnation conditions, and confirms that it rejects a falsified
history. After the faults, it starts 3,000 writer timeouts at once, and sends 3,000 concurrent requests at each of the
[limits](../docs/http-api.md#limits) of a name, a header, a head, JSON, a batch item's line, a batch and a body. With `--short`, the last two get 12. No node may exceed its memory budget.
