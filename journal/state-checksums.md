# State checksums

## Problem

Followers execute commands, and nothing in production compared the results. A rule of apply that changed without a
[version gate](version-gate.md) would have diverged silently during a rolling upgrade, and shown only after a failover.
The simulator compared checkpoints by scanning all rows, which a node with 5 million streams in a group cannot do.

A false alarm stops a replica, so the checksum must not depend on checkpoints, caches or snapshots. And it must cost
under 1% of an append, which is about 55 ns on each of three replicas.

The mechanism is commit 2804883a. From cluster version 7 on, [checksums of all bytes](data-checksums.md) replace the hash of an append's first KiB, and an upload waits for a comparison. This file describes the state before that.

## The checksum

It is the XXH3 of the encoded header, which holds two wrapping sums.

| State | Term | When it is hashed |
|---|---|---|
| Stream, session and pin rows | The hash of the new value minus that of the old one | At the load, and when a checkpoint or a comparison encodes the dirty row |
| All other rows | The hash of each write or deletion | From the buffer of writes, at the same times. Spilled producers and deletion markers at once |
| Appended bytes | The hash of the first KiB | In apply |

The differences telescope, so it does not matter how often a replica hashes a row in between. The activation drops all
terms before it, and therefore needs no scan.

| Rejected | Why |
|---|---|
| A scan of each checkpoint | Replicas checkpoint at different indexes, and the cost follows the retained streams |
| Hashing the changed rows after each entry | An append would encode its stream's row and a session bucket of up to 16 MiB. Not built |
| Hashing each entry's result | The followers' fast path produces none, and most of a row never shows in a result |
| The sum of values for all rows | Apply writes index rows without reading them. It also purges producer rows and markers that only some replicas have cached, so the old hash would depend on the cache |

## The comparison

The leader names its last log index with a heartbeat. No follower can have applied a later one. Each replica pauses apply
there, and reports its checksum. The leader tells those that differ from a matching majority.

| Question | Chosen | Rejected |
|---|---|---|
| What fixes the index? | A message | A log entry, which costs a WAL sync and a checkpoint of the group, and needs disk space. Indexes at fixed distances never cover the last entries of a group that becomes idle |
| How often? | After 10 s and 100 entries, or after 60 s and one entry | Every 10 s for any change. A comparison takes four messages, as an entry does. At 1.5 appends a second in each group, the scenario `48-node-traffic` counted 4.7 messages for each append, above its limit of 4.5 |
| Does a diverged replica campaign? | Last, and it then refuses requests and transfers the leadership | Never. If it alone has the last committed entry, no other replica can win |
| Does it report checksums? | No, so that stopped replicas never form a majority | Clearing the state on a later match |
| Where is its state saved? | After its Raft state, which a snapshot carries, so that receivers refuse it | In the header, which is replicated |
| What is the same binary? | A CRC32C of the executable, in the heartbeat | The release. Builds of one release differ, and a patch release has no new cluster version |
| What is the quarantine? | A file of JSON lines, written from a view before the fetch | Keeping the old keyspace, which every part of the store's accounting would have to know, and which no tool can read |

A rebuild reuses the [repair of corrupt replicas](disk-repair.md). It needs a snapshot from the index of the divergence or later, because
applying the retained log again would repeat a deterministic fault. A forced recovery prefers another survivor, and clears the state if there is none.

## What failed

**A delta snapshot hid a divergence.** Seed 94 of the new scenario `divergence` ended with different rows and equal
checksums. The faulty follower had lagged before a majority had reported. It fetched the changed rows and the source's
header, and kept its own wrong row. The first design had one sum. Now the values have their own, and a receiver computes it
from its own sum and the rows that the delta replaces. That costs one row read for each stream and session in the delta, whose effect on catch-up is not measured.

**The first test of released data failed in 2 of 20 runs, for another reason.** Concurrent copies of one archive found each
other at the archive's saved addresses, and exited as duplicates. The older tests of released data had the same race (d474fda1).

## Cost

Three nodes of one worker shared three cores of a busy machine, with 384 groups and 30,000 appends a second (`tailwater bench
--routing leader --batch-interval 5ms`). `perf` took 55,000 stack samples in one run of 50 s for each workload, which were attributed with their inlined frames.

| Workload | Appended bytes | Rows at loads and checkpoints | Comparisons | Share of all CPU time | Of user time | For each append, on three nodes |
|---|---|---|---|---|---|---|
| Chat | 0.16% | 0.02% | 0.08% | 0.25% | 0.74% | 230 ns |
| Spread over 400,000 streams | 0.20% | 0.06% | 0.25% | 0.51% | 1.27% | 470 ns |

Those nodes needed about 90 µs for each append, mostly in the kernel. Against the 17-20 µs of a saturated cluster, the 230 ns would
be 1.2-1.4%, which misses the aim. That is probably too high: comparisons do not grow with the rate, and the hash takes the cache miss on
the bytes that their copy took before. No saturated cluster was profiled.

`cargo bench -p tailwater-streams --bench apply` could not resolve the difference. In five alternating runs on a separate machine, apply took
712-1,057 ns without checksums and 821-1,191 ns with them, for 40,000 streams. A cached row has 8 more bytes, and so does a heartbeat, at most.

## False alarms

| Test | Result |
|---|---|
| Swarm, seeds 700,000 to 703,999, at 2804883a | 644,609 checksums compared, no mismatch |
| Swarm, seeds 710,000 to 713,999, at d474fda1, where a fifth of the seeds use the row archive | 653,738 compared, no mismatch |
| 100 seeds each of 13 scenarios with the archive, restores, forced recoveries, forks, upgrades and moves | No mismatch |
| The fault harness with all faults, for 100 s each with three and five replicas | No mismatch |
| The archives of three releases, and release 0.2 killed under load | No mismatch after the upgrade |
| `divergence`, seeds 1,000 to 2,999 | All passed. In the 1,196 that inject before the faults, exactly the faulty replica was rebuilt: 348 leaders and 848 followers |

Three planted bugs each failed a test: summing producer rows and markers by value, counting the rows that were dirty at the activation, and
answering as a diverged leader. The scenario `divergence` has no faults that lose data, because the diverged replica already is the faulty minority.

## What it detects

Any difference in the header, or in a row that an entry has written since the activation, whether its cause is a changed
rule, a rule that depends on local state, or wrong memory. A row that the disk returns with an outdated or wrong value
shows once an entry changes it. So does a difference from before the activation.

It does not detect:

- A bug that all replicas share. If a majority shares one, the correct replica is the one that stops.
- Anything before the next comparison. Until then a diverged leader answers, uploads and serves snapshots. A snapshot can
  give its state the majority, and an uploaded segment is not checked against the followers' bytes.
- A divergence that a snapshot replaces before it was found. A delta also adopts the source's sum of writes, while the
  receiver keeps its other index, manifest and producer rows, and its sealed segments.
- A wrong answer from a correct state, the bytes after an append's first KiB, and the receipts and descriptors in segments
  beyond what rows say about them.
- Wrong bytes on the disk or in the bucket, which have CRCs.
- Anything in a group with one replica. With two, or with a voter down, a mismatch raises the alert and stops nobody.

`answer_no_read_from_diverged_state_before_the_comparison` in `crates/replication/tests/scenarios/state_checks.rs` is expected to fail.

## Next leads

- Give the operator a command that names the correct replica. Today an outvoted correct one can only be saved.
- Save a diverged replica's state when a move removes it, and count it as unhealthy in placement.

## Rules in detail

The [manual](../docs/runbooks.md#a-replica-has-diverged) leaves out these details.

Every replica executes its group's log, so a bug in one release can give it another state than the others have. The
replicas of a group therefore compare a checksum of their state: every 10 s, or every minute if the group has logged fewer than
100 entries since. An idle group compares nothing.

A replica whose checksum differs from that of a matching majority has *diverged*. It stops answering requests, uploading
and serving as a copy for others, also after a restart. It keeps its log and its vote, so the group keeps its quorum, and the node
keeps serving its other groups. The alert `TailwaterReplicasDiverged` fires, and `cluster status` names the node and the groups.

| The group's voters | What happens | What to do |
|---|---|---|
| All are up and run the same executable | The node saves the replica's state in `diverged/` in its data directory, and copies that of a peer | Report the bug, and check the node's memory |
| One runs another executable, or is down | The replica stays stopped, because two upgraded replicas can share a bug and outvote the correct one | Follow the [runbook](../docs/runbooks.md#a-replica-has-diverged) |
| No majority matches | All replicas keep answering | Start any stopped voter. If all differ, [drain](../docs/operations.md) the node that you trust least |

Executables count as the same only if their bytes are equal, so builds for two architectures do not. Draining the node
also replaces a diverged replica, but does not save its state.

Only an operator deletes the [files](../docs/formats.md#data-directory) in `diverged/`, and [erasure](../docs/tiering.md#erasure) does not cover them.
A node does not rebuild a replica while it lacks the disk space for that file, or already has three of the group.

The comparison detects a difference, and does not prevent it: until the next comparison, a leader can answer from a wrong state. It covers
what the log has changed since release 0.3. Before cluster version 7, it covers only the first KiB of each append, and does not precede uploads. It does not read the disk or the bucket, which have
checksums of their own.
