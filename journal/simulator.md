# The simulator's design, and what it catches

## Problem

Fault tests with real processes reach a few interleavings a minute and cannot repeat one. The promises need many thousands
of runs, each replayable, of the code that ships. [docs/testing.md](../docs/testing.md#the-simulator) describes the result.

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

For release 0.3, at least 10,000 new swarm seeds ran on c6ba2d10 with three failures, 5,000 on 06648d02 with one, and 30,000 on 3726fb31 with four. One of the last
was [a loss](bugs/recovery-cuts-append-beside-two-lost-claims.md), which b9321307 fixes. The three on c6ba2d10 are fixed too, and the [others](../README.md#known-issues) are delays and one outage.
At least 25,000 further seeds ran on b9321307. One failed, 12041432, with stored reads that stayed refused.

For release 0.4, the aim was 100,000 new seeds on the final server code, d48d01ac. The time left on a shared machine allowed 31,039. Each seed ran in one of 71 scenarios:

| Commit | First seed | Seeds | `swarm` | Failures |
|---|---|---|---|---|
| 93367301 | 90000000 | 14,069 | 7,901 | One [deadlock](bugs/revival-deadlocks-with-erasure.md), which d48d01ac fixes, four [stalls of retention](bugs/rejected-expiries-stop-service-clock.md), and four [slow restores](bugs/sequential-restore-outlasts-check.md) |
| d48d01ac | 91000000 | 31,039 | 21,476 | Two such stalls, among 465 seeds of `archive-retention`. No `swarm` seed failed |

In each run, one more seed failed as expected, after `undetectable-copy` had started its copy (90013478 and 91017060). No other seed found a loss, a wrong answer or a panic.
The second run had 792 seeds of `file-copies`, 527 of `forced-recovery`, 457 of `archive-recovery`, 299 of `tail-ttl`, 256 of `archive-feeds` and 162 of `finite-disks`. The slowest scenarios got one seed each.
Those with 192 or 1,000 nodes did not run, nor did `erasure-backlog` and `sequential-restore`, which are expected to fail.

Each large run has found two or three new causes, so a clean run does not show that none is left.

## Large messages, and forks without an offset

Testers found bugs in three inputs that the simulator never drew: records above 70 KB, links with a byte rate, and forks without an offset.
The scenarios `large-records` and `overtaking` add them, and the other scenarios draw nothing new. Their links use the transport's own ordering keys.

They found no bug in the product. 200 seeds of `large-records` passed. Seed 2344 of `overtaking` failed because of the scenario: its rate had shrunk to 27 KB/s with its
records, so a page of 334 KB outlasted each attempt of a read. A transfer now takes at most a second, and seeds 2,000 to 3,599 pass.
With the extension of a joined fork switched off, 12 of the first 15
seeds of `overtaking` fail.

Control calls have no size limit or rate here, and the budgets still count the product's own estimates.

## Rules in detail

The [manual](../docs/testing.md#the-simulator) leaves out these details.

### What fails a run

The default scenario, `swarm`, gives 1 to 7 nodes a random subset of the workloads and faults. Its limits are often
tiny, so that kilobytes reach the paths that gigabytes reach in production. `--help` lists the other scenarios.

Faults overlap freely, except that only a minority of a group loses synced data at a time and only one clock is wrong.
Every append is unique, and a model of each stream checks every response against the [guarantees](../docs/guarantees.md). A run
also fails if:

- an append is acknowledged or a vote granted before its WAL sync, or an unverified replica counts toward a quorum;
- two processes are verified by one clean stop;
- a node that has lost nothing reports an [outdated replica](replica-verdicts.md#simulation), or a vote and a report differ;
- a Raft safety property is violated, or replicas differ at the same log index, or report different state checksums;
- a crash or power loss destroys synced data;
- an object key is reused, or a referenced object is missing;
- accounted memory exceeds its budget, or a WAL batch its limit, which shrinks with the log budget;
- an append takes over 15 s while only a minority is faulty;
- two minutes after the faults, a group is unhealthy, or untiered bytes, orphans, deleted bytes or requests remain.

### Scenarios

The scenario `archive-stall-flood` floods archived streams during a stall of the store, link resets and a leader change. It fails if a request for a hot stream is refused, or takes 2.5 s.

The scenario `archive-bursts` sends 200 requests at once to one archived stream with a large record.

The scenario `forwarding` is the swarm on 6 to 21 nodes that [forward through a grid](forwarding-grid.md#rules-in-detail).

The scenario `overtaking` is the swarm on links with a byte rate, where small messages overtake large ones as in the server's
transport. `large-records` has such links, production limits and records of up to 8 MiB; a seed can need several GB of memory.
Both also repeat forks without an offset while the source grows.

The scenario `barriers` is the swarm with producers that are abandoned. It fails if one of their attempts is stored after a
[barrier](../docs/http-api.md#barriers), or if a barrier fails a running producer.

The scenario `tail-ttl` pauses or cuts off a node whose tails alone keep their streams alive. It fails if a stream never expires. In every
scenario, the model fails a stream that expires sooner than its TTL after a read or a tail.

The scenario `replica-tails` keeps a tail of every stream on every node. It fails if a transfer causes a read, or if a tail lacks an acknowledged append after 100 ms, or after 10 s while
one node is cut off, hears its peers late, or has a hung, slow or full disk. `replica-swarm` is the swarm with more tails and reads, and `replica-upgrade` runs them through the upgrade from version 9.
[Their checks](replica-read-models.md#the-simulator) of messages run in every scenario.

The scenario `metadata` updates, deletes and lists the streams of one [partition key](../docs/conversations.md). It fails if a late update takes effect, a listing is
stale, incomplete or not newest first, replaced attributes stay in the bucket, or a restore changes the listing.

The scenarios `feeds`, `feeds-recovery` and `feeds-upgrade`, and a quarter of the swarm's seeds, create, close, delete and expire streams under a [feed](../docs/feeds.md),
while other feeds come and go. Some seeds have outboxes of a few events, or a retention of a second. A seed fails if an event is repeated or out of order, if no gap follows a
missing one, if a gap has no overflow or recovery as its cause, or if a restore loses the feed.

The scenarios whose names start with `archive`, and a fifth of the swarm's seeds, [archive](../docs/tiering.md#the-row-archive) streams within a second. Most repeat another
scenario, and also fail if a table or its cached copy keeps a deleted stream. The others lose tables, recover from a survivor that lacks a merge, flood the lookups, and
bound the delay of an expiry and the local rows of a restore.

The scenario `settings` changes the [cluster's settings](../docs/configuration.md#changing-settings-without-a-restart) between extreme values under the swarm's faults. It also fails if a
node lacks a committed change.

The scenario `slow-nodes` slows CPUs, disks and links for up to 100 s. It fails if a healthy node is
[ejected](../docs/operations.md#readiness), a node is ejected over four times, more than a quarter of the nodes stay ejected for
3 s, the only slow node serves or leads after 10 s, or a recovered node never returns. `triples-slow-nodes` also fails if two nodes of a [triple](triples.md) stay ejected.

The scenarios `triples-migration` and `triples-upgrade` migrate to triples under the swarm's faults, beside changes of the nodes or a rolling upgrade with rollbacks. They also fail if the
request succeeds before the finalization, or a cell that could be divided remains. `triples-weights` fails if a zone's outage lowers a weight, or a node with slow links keeps its groups.

In the scenario `slow-store`, one client requests several times more history than a slow store delivers. It fails if an append or
a read of new bytes is delayed, a refusal is late, a second client's reads are mostly refused, or refusals continue after the store has recovered.

The scenarios `12-node-traffic` to `1000-node-traffic` [count](cells.md#up-to-1000-nodes-in-the-simulator) each node's
peers and the messages for each append. They fail if routed appends need more than a cell's peers or 4.5 messages each.

After a drill has superseded the cluster, the simulated operator runs `cluster recover`. That may close the streams that its groups created in
earlier epochs, and leaves those groups with fewer voters for a while, but must lose no byte.

The scenarios `slow-link-rebuild`, `slow-link-repair` and `slow-learner` require [a repair to finish](catch-up.md#every-repair-must-finish) while the load and a slow link persist.
Most seeds of `erasure-backlog` [are expected to fail](bugs/erasure-backlog-outlasts-check.md), and so are [those of `expiry-overload`](bugs/rejected-expiries-stop-service-clock.md).

The scenario `sole-voter-catch-up` recovers a group whose appends overwrite its log memory during each snapshot transfer. It fails unless the group has all its voters within 15 s, and
then tolerates a minority's failure. The swarm, too, requires those voters under load before it checks the availability.

The scenarios `archive-missed-passes`, `archive-shorter-retention`, `archive-stale-due-time` and `archive-lost-timers` have minutes between the archiver's passes.
They fail if an archived stream outlives its end by a minute, or a writer timeout is over 6 s late.

The scenario `file-copies` moves all nodes after clean stops, and starts any number of them on outdated copies of their files.

The scenario `undetectable-copy` starts a sole voter on a copy that [nothing can detect](directory-check.md#sole-voters), so its seeds can fail.

The CI seeds must reach the rare paths in `tools/sim/tests/seeds.rs`. A path that fewer than 15 of them reach could be missed by
chance, so it gets a directed scenario such as `failed-cold-reads`. The [journal](simulator.md) shows which
check catches which planted bug.

HTTP, TLS, TCP, the LSM row store and the S3 client are not simulated. Neither are CPU time, heap use and interleavings
inside a blocking task. Simulated forks lack the HTTP deadline, so a slow one can fail the check of 30 s.

### Extending the simulator

Add a file, and a line in its directory's `mod.rs`:

| Directory | A file holds |
|---|---|
| [`workloads`](../tools/sim/src/workloads) | A client that sends requests |
| [`faults`](../tools/sim/src/faults) | A change to the cluster, which it undoes before it returns |
| [`invariants`](../tools/sim/src/invariants) | A check of messages, samples or the settled cluster |
| [`scenarios`](../tools/sim/src/scenarios) | Settings and a script |

Check with `verify!`, count with `count_path`, and draw only from `random.rs`. Simulated crates must not use threads,
system clocks, unseeded randomness, randomly ordered maps, unbiased `select!` or `tokio::sync::watch`.
