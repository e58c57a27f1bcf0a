# The simulator's design, and what it catches

## Problem

Fault tests with real processes reach a few interleavings a minute and cannot repeat one. The promises need many thousands
of runs, each replayable, of the code that ships. [docs/simulator.md](../docs/simulator.md) describes the result.

## Choices

The alternatives were reasoned about, not built.

| Choice | Alternative | Why |
|---|---|---|
| The whole `node` crate on one tokio runtime with paused time | Drive only the sans-I/O shard | Several bugs were in the wiring between shard, router, snapshots and checkpoints. |
| The node's own `Environment` traits | madsim or turmoil | No patched dependencies and no second build of the product. The disk model had to be ours anyway. |
| A crash point is "the Nth disk operation fails, then the process dies" | Crash only between tasks | Blocking tasks are atomic here, so no write would ever be torn. |
| Self-naming records and a floor for each name | A general linearizability search | It is linear in the history, and it tolerates any number of unknown outcomes. |
| Tiny random limits (`Tuning`) | Production limits and much data | Snapshots, overload and eviction happen within kilobytes. |
| A final phase with one lasting minority fault | Only random faults, then healing | It found bugs 1, 2, 4, 6 and 10 of [the list](bugs-found-by-simulation.md). Healing hides a stall. |

The first version needed 0.05 CPU-seconds for a swarm seed (300 seeds, 16 simulated seconds each). With the metadata group,
merging, erasure and forks it needs 0.14 (200 seeds, 19 simulated seconds each), measured on a heavily oversubscribed
machine. That misses the aim of 0.1. The profile is flat: `memmove` has 7%, and no other function has over 3%.

## Planted bugs

Each bug was switched on alone, and swarm seeds ran from 0 until one failed. "Seed" is the first that failed.

| Planted bug | Caught by | Seed |
|---|---|---|
| A follower acknowledges before its fsync | Promise 2; now also sync before acknowledgement | 397; now 0 |
| The leader counts itself before its fsync | Promises 1 and 2; now also sync before acknowledgement | 26; now 0 |
| A vote is sent before its fsync | Not caught at first; now sync before vote | 0 |
| A voter votes twice in a term | One vote per term | 10 |
| An unverified replica votes as verified | Promise 6 | 0 |
| The freshness marker is not compared with the WAL | Promise 6 | 4 |
| The leader commits an earlier term's entry by counting | Not caught at first; now the commit rule | 6 |
| A read skips the quorum round | Promise 4 | 30 |
| A read does not wait for its index to be applied | Busy loop | 0 |
| Sealed segments are trimmed before their commit | Recovery: bytes never drain | 0 |
| A hot file is not synced before the row commit | Promise 1: corruption without a fault | 3 |
| The WAL is released before its checkpoint commits | Not caught at first; now crash consistency | 150 |
| A retried PUT reuses its key | Object key reuse | 20 |
| The sweep deletes without raising the fence | Recovery: a referenced object was deleted | 0 |
| Block checksums are not verified | Promise 1 | 38 |
| Router sessions do not deduplicate | Promise 3 | 0 |
| A duplicate returns the tail instead of its original offset | Promise 3 | 1 |
| An ambiguous write is reported as refused | Promise 5 | 136 |
| A deposed leader does not tell its subscribers | Promise 4: a tail is stuck | 14 |
| Expiry trusts the local clock | Promise 1 | 6 |
| Log memory is not limited | Memory budget | 43 |
| The hot budget is ignored | Promise 5, in `short-store-stall` | 0 |

Three escaped the first version within a limit of 100 s each, a few hundred seeds at most. Replication hides such bugs from
clients unless a second fault hits the same milliseconds, so each got a direct check of the rule that it breaks.

A fourth, the commit by counting, escaped 400 seeds of an earlier version even with its direct check. The guess was that a new
leader's first entry travels in the same message as the older ones, so the swarm now draws the size of an append. The
guess was wrong, or no longer matters. With the term condition removed from `advance_commit`, the check failed 100 of the
first 883 seeds with drawn sizes, and 100 of 868 with the production size. Why the first attempt escaped is not known.

Disabling the reservations of [catch-up.md](catch-up.md) fails all six seeds of `hot-group-catch-up` that were run.

## Seeds that have passed

Swarm seeds 0 to 3,399 passed on commit 6717768 plus the last three checks above. So did 100 `membership` seeds and one
seed each of `leader-change`, `store-stall` (ten minutes), `fan-out`, `catch-up` and `100-nodes`.

Swarm seeds 0 to 99,999 ran on commit 49ba7d4, 400 on each of 250 one-core machines, in under three minutes. 99,980 passed;
`bugs-found-by-simulation.md` has the other 20 and their fixes. After those fixes, seeds 0 to 4,399 passed.

Seeds 100,000 to 199,999 then ran on d52e18e, in 378 s on 32 cores. Three failed: bugs 17 to 19.

With the stricter swarm, about 130,000 seeds on three intermediate versions had four failures: bugs 24 (twice), 25 and 26.
Seeds 0 to 99,999 then ran on 9e8fc3e, in 1,087 s on 8 cores. Two failed: bugs 27 and 28. On that commit, 1,500 seeds each of
`membership`, `forks`, `retention` and `restore` passed. With both fixes, on 0dd6bce, seeds 300,000 to 364,999 all passed.

Each large run has found two or three new causes, so a clean run does not show that none is left.

## Large messages, and forks without an offset

Testers found bugs in three inputs that the simulator never drew: records above 70 KB, links with a byte rate, and forks without an offset.
The scenarios `large-records` and `overtaking` add them, and the other scenarios draw nothing new. Their links use the transport's own ordering keys.

They found no bug in the product. 200 seeds of `large-records` passed. Seed 2344 of `overtaking` failed because of the scenario: its rate had shrunk to 27 KB/s with its
records, so a page of 334 KB outlasted each attempt of a read. A transfer now takes at most a second, and seeds 2,000 to 3,599 pass.
With the extension of a joined fork switched off, 12 of the first 15
seeds of `overtaking` fail.

Control calls have no size limit or rate here, and the budgets still count the product's own estimates.
