# Checking the promises at followers

## Problem

From cluster version 10 on, followers serve reads and tails, and a cache answers retries. [The promise check](promise-check.md) sent each request to one random node, ended each of
its tails within 4 s, and cut no link. So a reconnection could hide a lost subscription, and nothing showed that a follower had served a read. An independent tester (a model) extended it (dae7f31f).

**No run found a lost byte, a wrong answer, a hung tail or a crash.** All ran on 7 shared cores of a machine with a load average of 60-110, two or three at a time.

## Promises and their checks

| Promise | What the clients now do | Check |
|---|---|---|
| A read through any node sees what was acknowledged or read before | Read at all nodes at once, twice during each change and once after it. A third of the streams have no tail, so their followers apply late | `read_after_acknowledgement`, `exact_reads` |
| The same holds for closures, trims, deletions and recreations | The same, for three incarnations of each name. A `PATCH` is among the changes, but only reads follow it | `closure`, `trimming`, `lifetime`, `incarnations` |
| A tail has no gap, and ends if it cannot advance | Keep one SSE response open at each node, also through 5 s of silence. Wait until each has shown an append, the closure, the deletion or the expiry, or has ended | `exact_reads`, and 30 s in `answer_time` |
| A retry returns its original offset | Retry after each append, trim and closure. Each incarnation has the same producer tuples at other offsets | `original_offsets` |
| No TTL fires early | Postpone it only by reads at one node | `deadlines`, which now counts reads |
| Followers serve reads | Sample the nodes' counters, and require one follower read for every ten recorded ones | `follower_reads` |

The faults gain a rolling restart with `cluster wait`. `--cuts` drops one node's packets to or from one peer or all: the data of one direction, everything, or 30%.

## Runs

| Commit | Seed | Options | Operations | Follower reads | Longest delivery | Result |
|---|---|---|---|---|---|---|
| 9a02c4a4 | 1101 | The check before this change | 219,467 | | | Passed |
| 9a02c4a4 | 1102 | `--short --cuts` | 146,450 | | 2.0 s | Only `follower_reads` failed, rightly: that commit lacks the metric |
| 72b37745 | 1 | CI's, on a debug build | 25,815 | 3,398 | 0.3 s | Passed |
| 72b37745 | 1103 | `--cuts --zones --nodes 6` | 358,513 | 89,424 | 9.9 s | **24 of 18,006 checks of bursts failed.** 4 false alarms |
| 72b37745 | 1104 | `--secure`, upgrade from 0.4 | 273,022 | 44,314 | 2.4 s | 15 false alarms |
| 8840cca4 | 1105 | `--cuts --nodes 3`, row archive | 331,997 | 60,271 | 5.7 s | Passed |
| 8840cca4 | 1106 | `--short --cuts --zones --nodes 18` | 86,160 | 26,387 | 4.4 s | Passed |
| 8840cca4 | 1107 | `--cuts --zones --secure`, upgrade from 0.4 | 319,958 | 57,075 | 5.3 s | Passed |
| 8840cca4 | 1108 | `--cuts --zones --nodes 5` | 456,379 | 88,277 | 10.9 s | Passed, with the bursts |

- The three printed failures of the burst were appends of 8 MiB with an answer after 34 s, which is [a known issue](bugs/burst-of-large-appends-exceeds-limits.md).
- The false alarms were a mistake in the new check before its commit. It timed the sixth to eighth event of a long response from the request, although those wait for the writer. Now only the first event is timed so.
- The delivery of 9.9 s was at an isolated node, and lasted as long as the cut. Probably that tail was still opening, because open ones ended within 1.5 s [below](#single-experiments).
  The one of 10.9 s was not examined.

| `tailwater-harness run` | Commit | Seed | Operations | Longest tail delay | Result |
|---|---|---|---|---|---|
| 4 nodes, mostly faults of links, a debug build | 72b37745 | 1201 | 501,411 | 1.6 s | No violation, but **a node stayed unready for over 180 s** |
| 5 nodes, all faults | 8840cca4 | 1202 | 292,504 | 3.1 s | Passed |
| Upgrade from 0.4, all faults | 8840cca4 | 1203 | 430,283 | 2.3 s | Passed |
| 6 nodes, 5 replicas, ten kinds of faults | 8840cca4 | 1204 | 136,967 | 4.4 s | Passed |

That node was ejected as slow four times in 28 s. Other faults ended the first three ejections after 0.8 to 5 s, yet each quadrupled its probation, to 320 s. Release 0.4 has the same rule.
5ef9c831 changes it, and that seed was not run again.

## Planted bugs

Each ran once, with CI's seed and load.

| Bug | Result |
|---|---|
| A follower serves a read without a read index | Found by eight or more checks, among them 76 violations of `read_after_acknowledgement` |
| A replica drops subscriptions without `SubscriptionsLost` | Found with `--cuts`: deliveries timed out, and the run did not finish |
| A follower waits for the leader's response, but not until it has applied the index | **Missed** without `--cuts`. Probably the response follows the entries on its connection, and they are applied before the read is served |

## Single experiments

These used real processes, and are not committed.

| Experiment | Result |
|---|---|
| 144 tails on six nodes in three zones. One node is isolated, cannot send, cannot receive, reaches or hears only its zone, or loses one link | Every tail delivered the next append or ended within 1.5 s. While a node was paused, the others' tails took 0.7 s |
| 108 tails hold TTLs of 1, 2 and 40 s, of which a `PATCH` has set the first, through 53 s, a rolling restart and a drain | No stream expired, and each tail got the next append |
| A `PATCH` sets a fixed expiry in 5 s under 36 tails | They ended after 5.1 to 6.4 s |
| A ticket alone, or with another token, scope or operation, changed claims, a wrong signature, an expired token, a removed or replaced key, or a removed secret. Malformed tickets. The same from an `EventSource`, for tokens and scopes | Each request got the status of its token. A tail of a removed key or secret gets no further byte, and ends at its next append or heartbeat |
| SIGTERM with 5,000-12,000 tails for each node: once, twice, with five SIGINTs, to two or all three nodes, with a killed peer, or with a pause | Every process exited with 0 within 1.4-12.2 s, and every response ended cleanly. A single stop paused eight writers for at most 0.2 s. Their 120,230 appends read back |
| SIGTERM with 50 readers that never read, during an outage or stall of the store, and without a quorum | An exit within 3.1 s |
| `cluster wait` before `init`, right after SIGTERM or SIGKILL, during a drain, without a quorum, at a paused node, and with a wrong token or authority | It never reported a settled cluster too early. At a paused node, `--timeout 2s` took 5.2 s |

Two lesser finds came from those:

- During ordinary transfers of leadership, `cluster wait` often printed "1 groups are not available", for which `cluster status` exits with 1. 189 calls of `status` after a restart of an idle cluster did not show it.
  Since a60fcae5, `status` asks again before it fails.
- `cluster status` [exits with 0 at a node without a cluster](bugs/status-succeeds-without-cluster.md).
