# Raft core

## Problem

A node runs up to 3,072 groups, and a group sees one append every 8 ms, so nothing amortizes the cost of an entry
within a group. The core must also support restarts with an old or empty disk ([restart-protocol.md](restart-protocol.md)).

## Options

| Option | Cost per entry, three replicas, 3,072 groups | Source |
|---|---|---|
| openraft | 212-390 µs | An earlier microbenchmark on this kind of machine; not repeated |
| raft-rs 0.7 | 9-14 µs | The same earlier microbenchmark |
| raft-rs 0.7 | 3.6-5.8 µs | Measured below |
| Own core | 0.5-1.1 µs | Measured below |

The first plan was to use raft-rs. **The own core was chosen and written before it was measured**, on three arguments:

- Cost per entry.
- No per-group timers: raft-rs needs a tick for every group, while here one failure detector serves all groups.
- The restart protocol needs votes and acknowledgements that do not count, and an election that needs every voter.
  Around raft-rs that means filtering and forging messages. This was reasoned about, not prototyped.

## Measurement

`cargo bench -p tailwater-raft` runs three replicas of every group in one thread, without disk, codec or network.
It commits 1.28 million entries of 300 bytes, 64 per round, on groups drawn with a quadratic skew, and checks that
every replica applied every byte. The same driver was ported to raft-rs (`skip_bcast_commit`, synchronous `Ready`,
a lock-free deque as storage, no ticks); that port is not in the repository. The two ran alternately in one process,
with the system allocator, on a shared 32-core AMD EPYC machine.

| Groups | Load average | Own core, ns per entry | raft-rs 0.7, ns per entry |
|---|---|---|---|
| 48 | 28 | 537, 602, 440 | 2,040, 1,874, 1,651 |
| 48 | 7 | 535, 594, 378 | 2,151, 1,899, 1,557 |
| 3,072 | 28 | 1,099, 899, 652 | 5,730, 4,295, 5,146 |
| 3,072 | 7 | 487, 576, 973 | 4,188, 3,570, 5,791 |

The own core is 3 to 4 times cheaper at 48 groups and 5 to 9 times at 3,072. The runs are noisy. raft-rs did
better here than in the earlier benchmark, whose driver differed, so the gain is smaller than was assumed: about
4 µs per entry, or 1.6 cores across the cluster at 400,000 appends/s.

## What it cost

The first version had one bug that lost committed entries, three that stopped a group forever, and four lesser
ones; [restart-protocol.md](restart-protocol.md) lists them. All but one (the term of a snapshot) were in the restart and
removal rules, which raft-rs does not have either. The core stays, with 39 scenario tests, a randomized test and a
model check of the real code.
