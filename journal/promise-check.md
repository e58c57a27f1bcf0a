# A second check of the promises

The latest results are under [Release 0.4](#release-04). The sections before [Release 0.3](#release-03) describe the first check.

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

## Release 0.3

Another independent tester (a model) listed the promises of release 0.3, and extended the check in daafa825. **No run of that check lost an acknowledged byte or returned a wrong
answer.** The limit of 30 s for an answer was exceeded in bursts of large appends. All runs used four cores of a shared 32-core machine whose load average was
between 60 and 250, so the durations below are not benchmarks. The client is written on sockets, and never retries by itself.

### What the earlier check lacked

It had only ASCII text streams, none of the new features, and neither TLS, tokens nor zones. It also accepted any 4xx without an error code. Now 40% of the streams are JSON, payloads
have multi-byte characters, and some requests withhold their last byte for up to 2 s. Readers are at times slow, and some appends have 8 MiB.

The comparisons are the sums over the finished runs. The 16 earlier checks of the history ran too, with 978,470 comparisons of `durability` and 1,006,905 of `exact_reads`.

| Promise | Check | Comparisons |
|---|---|---|
| After a barrier, no attempt with an earlier index is stored. The index never falls, and only a barrier causes a 409 | `barriers` | 237,158 |
| `tail_bytes`, `tail_messages`, `before` and `max_bytes` select exactly the documented range | `selected_ranges` | 84,216 |
| Each item of a response with many tails is exact, and reaches its closure. 990 messages were resumed with `partial_bytes` | `exact_reads`, `closure` and others | Included above |
| A partition key's listing is complete, and `order=-updated` follows the writes | `lifetime`, `update_order` | 18,566 of the latter |
| A patch is visible once acknowledged, loses no other's keys, and has no effect if refused | `attributes` | 301,277 |
| At most one patch with a version takes effect, and none after another patch | `conditional_patches` | 311,880 |
| A stream never expires by a replaced setting, or early by the new one | `changed_expiry` | 35,486 |
| A feed has every creation, closure, deletion and expiry | `feed_completeness` | 31,920 |
| Each event has a cause and the right end, and no `gap` appears | `feed_causes` | 76,922 |
| Events occur once, in order for each name, and in their key's partition. None is trimmed early | `feed_order`, `feed_retention` | 55,194 |
| An archived stream answers like any other, and is never created again | All checks, and `incarnations` | 2,507,173 |
| A token without the scope gets 401, and stores nothing | `authorization` | 3,302 |
| A rolling upgrade can be rolled back, and cannot be finalized early. The old binary is refused afterwards | All checks, and `upgrade` | 25 |
| No state checksum differs without a defect | `state_checksums` | 136 logs |

Not checked: `Stream-Seq`, ETags, HTTP/2, the client libraries' promises in [producers](../docs/producers.md), five replicas, lost unsynced writes, clock jumps and
`cluster restore`. A changed expiry that fires late is noticed only after 120 s.

### Runs

Every run sets `tiering.archive_delay=1s`. *Uncached* adds `storage.archive_cache=0B`. *Secure* is `--nodes 6 --zones --secure`. *Upgrade* adds `--previous-program` with the
baseline b857c2cf, and `--short`: it upgrades all nodes, rolls all back, upgrades again and finalizes, with faults between the steps. *Grid* is `--nodes 16 --groups 16 --zones`
with `peer.max_mesh_nodes=0`, where 26 of the 120 pairs of nodes had no direct connection. *Cuts* isolate one or two nodes or a zone for 1 to 24 s, through routing rules of a network
namespace. That wrapper needs root, and is not in the repository.

| Commit | Seed | Setup | Operations | Faults | Result |
|---|---|---|---|---|---|
| c6ba2d10 | 1 | Uncached | 141,781 | 19 | The history passed. **1,444 requests of the burst failed.** The three that were printed had needed 26 s to connect, and then timed out; daafa825 starts that timeout later. One mutation needed tokens |
| c6ba2d10 | 2 | Secure | 91,187 | 17 | The history passed. One mutation changed the wrong event, and was corrected |
| c6ba2d10 | 5 | Secure, upgrade, uncached | 178,014 | 33 | The history passed. The bursts did not run: the client could not complete 3,000 TLS handshakes. `--secure` now skips them |
| c6ba2d10 | 6 | Secure, cuts | 184,941 | 24 | The history passed, but no request got `overloaded` |
| 44089b42 | 7 | Secure, upgrade, unoptimized build | 109,930 | 33 | Passed |
| 4552461b | 11 | Uncached | 127,301 | 19 | The history passed. **122 requests of the burst exceeded 30 s** |
| 4552461b | 12 | Secure, cuts | 112,447 | 24 | The history passed, but no request got `no_leader` |
| 4552461b | 13 | Grid, cuts | 252,047 | 24 | Passed |
| 4552461b | 14 | Secure, upgrade, uncached | 131,878 | 33 | Passed |
| 9f2676ca | 21 | Uncached | 169,231 | 18 | Passed |
| 9f2676ca | 22 | Secure, cuts | 127,651 | 24 | Passed |
| 9f2676ca | 23 | Grid, cuts | 229,370 | 24 | The history passed, but no request got `no_leader` |
| 9f2676ca | 24 | Secure, upgrade, uncached | 170,088 | 33 | Passed |
| 3726fb31 | 31 | Uncached | 181,900 | 19 | Passed |
| 3726fb31 | 32 | Secure, cuts | 168,782 | 24 | Passed |
| 3726fb31 | 33 | Grid, cuts | 265,679 | 24 | The history passed, but no request got `overloaded` |
| 3726fb31 | 34 | Secure, upgrade, uncached | 170,836 | 33 | Passed |

The finished runs had **2,813,063 operations and 425 faults**: 41 kills, 39 pauses, 49 cuts, 13 losses of a zone, 13 losses of two nodes for 22 s, 24 reboots of all nodes,
17 shutdowns, 26 wiped and 25 rolled-back disks, 12 replaced nodes, 13 kills of the store, 12 floods of cold reads, 13 loads in a stall of the store, 24 overloads,
14 changes of settings, and 60 upgrades and 30 rollbacks of a binary.
During about two thirds of the faults of nodes, the store was also slow, failing or stalled. An overload offers 100,000 appends/s to nodes that share one core, and kills or pauses some of them.

**The violations of the time limit.** In seed 11, 122 of 3,000 simultaneous appends of 8 MiB exceeded it. The three that were printed got 204 after 36 to 38 s. The same burst passed in seeds 21 and 31.
The count includes the upload, which the [limit](../docs/http-api.md#limits) excludes, and the stalls of the
Python client. The record cannot separate those from the node's share, so [the bug](bugs/burst-of-large-appends-exceeds-limits.md) stays open.

| Excluded run, at c6ba2d10 | Reason |
|---|---|
| Seed 3 (secure, upgrade; 152,211 operations) and seed 4 (grid; 158,098) | A defect of the test. It restarted a partial message of 8 MiB at every fifth reconnection, so one reader never finished, and the final reads did not run. Only the checks that need those reads failed, and seed 4 provoked neither `overloaded` nor `no_leader` |

Outside the table, the earlier check passed at c6ba2d10 with 209,503 operations, and so did a first short run of the new one. CI's job passed 20 of 20 runs of a development build, in two minutes each.

### Can the new checks fail?

A full run now falsifies its history in 44 ways, of which 27 are new, and fails unless the check notices each. Five defects were also put into a scratch build, one for each short run:

| Defect | Checks that failed |
|---|---|
| Appends ignore the barrier index | `barriers`, 2,546 times |
| Patches ignore the version | `attributes`, `conditional_patches` |
| A patch cannot replace an existing expiry | `changed_expiry`, `feed_causes`, `durability` and two others |
| Later appends keep the old update time | `update_order`, 54 times |
| A tenth of the closures emit no event | `feed_completeness`, 14 times |

### Single experiments

These used `tailwater bench`, which verifies every byte, and three nodes. Each row is one run unless it says otherwise.

| Subject | Commit | Result |
|---|---|---|
| Overload, with all nodes on one core that stored about 34,000 chat appends/s | 4552461b | With 170,000/s offered and a node killed for 6 s: 13,000-44,000 stored in each second, a million 503s, and a longest pause of 8.5 s. All 3.4 million appends read back. No node exceeded 308 MiB |
| A node paused for 6 s at three times that capacity | 4552461b | Routed to leaders, at least 20,000/s meanwhile, and a longest pause of 1.8 s. **Sent to random nodes, almost nothing for 4 s**, probably because each conversation soon waits for the paused node until its 5 s timeout. No violation in either |
| Routed batches of 150,000/s, beside a full CI run | c6ba2d10 | 22,000/s and no violation. The generator gave up 716,989 queued appends after 120 s |
| 1,500 cold reads/s beside 3,000 appends/s. The store had a median of 1 s, stalled or failed | 4552461b | No append failed, and their p99 stayed below 36 ms. Reads of local bytes took at most 193 ms. Cold reads were exact, aborted or got 503. A live item beside four cold ones waited at most 85 ms |
| 20,000 tails with their own ES256 tokens resume at once, over TLS | c6ba2d10 | All within 4.7 s, and exact. When a node with 8,500 of 25,000 tails was killed, the slowest delivery took 3 s |
| 4,000 readers resume on new TLS connections to one node | c6ba2d10 | 10 s, without a refusal. Chat's p99 was 319 ms meanwhile |
| `cluster top`, three times | 4552461b | It ranked the hot stream and the greedy token first, in 1.0-1.1 s, and took 2.1 s beside a paused node. Run continuously, its own functions had 0.4% of a profile's samples. Total CPU use was too noisy to resolve 1% |
| `cluster set` | c6ba2d10 | Changes applied within 1 s, also on nodes that had been down, rebooted, wiped or had joined later. An invalid value changed nothing |
| A partition key's listing while other groups have no quorum | c6ba2d10 | 200, while a listing of all groups got 503 |
| One node's apply closes streams or inverts a bit, in five runs of a scratch build | c6ba2d10 | All its replicas were rebuilt within 14 s, and no other stream was affected. Until then its leaders gave wrong answers. **In two runs the wrong bytes stayed**, in 10 and 4 of 10 streams. With uploads turned off none did, so an upload before the comparison is the likely cause, as [designed](state-checksums.md#what-it-detects) |

No test that is expected to fail shows the 4 s without writes beside a paused, overloaded node.

### After the last fix

The author of b9321307 ran the check once on that commit, with seed 31 and the secure setup. Its 87,378 operations and 19 faults broke no promise, but the run failed its
coverage check, because no request got `overloaded`. Three variants of the drill below kept every append.

### Reaching every refusal

Five of 18 runs lacked `overloaded` or `no_leader`. The scheduled overload has 500 producers with at most 64 appends in flight, and by Zipf's law few of them are busy, so its queues stay near the length at which
shedding begins. Two stopped nodes of 16 need not share a group.

The schedule is unchanged. After it, the check holds one more fault for each code that no request has got, until one gets it: at most four times for 25 s. The four codes are still required.

| Fault for `overloaded`, without the schedule | Secure, 4 nodes | Grid, 16 nodes |
|---|---|---|
| The scheduled overload, held for longer | 3 refusals, in about 10 s | None in four attempts |
| 4,000 evenly busy producers, in batches | 33, in 3 s | 9, in 4 s |

These are single runs. For `no_leader` and `outcome_unknown`, it stops over two thirds of the nodes, which sufficed at once in all four.

### The two fixed losses

Both reproduced on real processes at c6ba2d10.

| Loss | Before | After |
|---|---|---|
| [`cluster recover` after a drill and a wiped disk](bugs/recovery-after-copy-and-wipe-cuts-appends.md) | In seven of seven runs, 1 to 11 of 16 streams were short | Six runs at c725c51f and 62 at 3726fb31 kept every append. The variants copy one or all nodes, run the drill for 0.4 to 8 s, wipe either node, and add uploads or a second power loss |
| [A corrupt row store on the last node](row-salvage.md) | All 1,000 streams and the quarantine were gone | With the change of 4fa549c5, 19 runs corrupted a block, a trailer, the manifest or the WAL, or deleted a table, some with kills during the start. Three more ran at 3726fb31. None returned a wrong byte, and no last node deleted its quarantine |

One inverted bit still often empties every group of the last node, which that design lists as a limit, and the plan announces. After the loss of a majority, some runs lacked the survivor's
last operations, also two of five without any corruption. Wherever the export was read, it had all of them.

Six of these runs are excluded. One stopped a second node while a corrupt block was still undetected, so its groups waited. In five, the tester's own time limit sent SIGTERM to the processes.
No variant moved a node's directory or ran several drills, so these runs do not contradict the loss in `cluster recover` that the simulator's seed 12024039 shows at 3726fb31.

## Release 0.4

An independent tester (a model), who wrote none of the code, repeated the check on a release build of d48d01ac. **All ten runs passed, with 2,073,900 recorded operations and 183 faults.**
No run on that commit was repeated or aborted. Each had two or three cores of a shared 32-core machine, with a load average of 37 to 67 at its end.

*Full* is `tests/promises/run.py` without `--short`. *Extended* has the same workload and checks of the history, but no bursts, erasure or falsified history. Each of its nodes has a network namespace and an ext4 image,
so a power loss discards unsynced writes. It adds clients for renewed timers, idle tails, fork storms, mass deletions, `If-Match`, `Stream-Seq`, fences, reads from `now` and expiring tokens.
That wrapper needs root, and is not in the repository. Every run sets `tiering.archive_delay=1s`, and most faults coincide with a slow, failing or stalled store.

| Seed | Check | Setup and faults | Operations | Faults |
|---|---|---|---|---|
| 201 | Full | Uncached archive. Includes the bursts | 189,095 | 18 |
| 202 | Full | Tokens and TLS, six nodes in three zones | 167,606 | 19 |
| 203 | Full | Tokens and TLS, uncached archive. An upgrade from 0.3, a rollback and a finalization | 414,300 | 41 |
| 204 | Extended | Five replicas, tokens and TLS. Cuts, packet loss, power losses, hung, full, wiped and old disks, renewed keys | 182,485 | 19 |
| 205 | Extended | Tokens and TLS. The same upgrade, then a cut, a power loss and a stall | 157,706 | 25 |
| 206 | Extended | 120 clients of timers, with tokens and TLS. A pause and an isolation of 21 s, one-way cuts, restarts during cuts | 64,183 | 10 |
| 207 | Extended | Uncached archive. Stalls or outages of the store for 35 s, repeated power losses, full disks, an overload with timeouts of 100 ms | 239,552 | 8 |
| 208 | Extended | One stall of ten minutes, with 21 kills or pauses during it. The hot budget of 128 MiB filled, and no node exceeded 270 MiB | 241,563 | 1 |
| 209 | Extended | One wall clock wrong by 30 s to 100 days, corrupt WALs and hot files, a node that runs twice, a SIGTERM beside a dead voter | 179,168 | 12 |
| 210 | Extended | Five replicas and the upgrade, without the clients of renewed timers. Then two wrong clocks, two corrupt disks, a SIGTERM beside two dead voters | 238,242 | 30 |

No node exceeded 394 MiB of its 512 MiB. Without faults, timers were at most 1.2 s late. In seed 206, where faults followed each other within seconds, **a writer timeout was 69 s late**.
Timers may [pause](../docs/tiering.md#retention) in such faults, so no check bounds that delay.

**Can the checks fail?** Each full run detected all its 43 or 44 falsified operations. For the added clients, 28 errors were planted in requests or responses, and all were detected at d48d01ac, beside a control without a violation.
At first one was missed in two runs: fast refusals used up a timer's attempts before it fired. That client now retries for 70 s.

| Preparatory runs | Result |
|---|---|
| 4650fd8e: seeds 101-103 and 105-107, with 1,161,563 operations | Passed |
| 4650fd8e: seed 104, an upgrade with 248,950 operations | **Failed two checks.** One TTL of 3 s fired in a pause before the finalization, which fits [a known bug](bugs/pauses-stop-timers-before-finalization.md). And 57 reads from `now` failed. The eight that were printed got 400 from nodes of release 0.3, as 90492faf has fixed. Since then, the check sends `before=now` only to upgraded nodes |
| 2ff0a6f6: seed 108, the stall of ten minutes | Aborted unchecked after three minutes, when the final build was ready |

**Not checked:**

- The client libraries and connectors, HTTP/2, and the protocol's conformance tests.
- `cluster recover`, `restore`, `trust-disk`, `resume` and `claim-bucket`, backups, drills and lost objects. Most known losses of data need those.
- The brief's scale: its peak, 50,000 readers of one stream, a backlog of 120 MB/s or one beyond the memory, and all latencies.
- Faulty memory, a majority of wrong clocks, network delay, and data of releases 0.1 and 0.2. Corrupt rows were injected only at 4650fd8e.
- `streams.retention`, a feed's overflow, erasure beyond one deleted stream in each full run, and token scopes beyond a wrong prefix.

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
