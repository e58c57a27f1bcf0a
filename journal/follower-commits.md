# A follower that commits by itself

**Rejected.** It gains under 3 ms, and its first form broke two guarantees. No part of it is in the code.

## The idea

A client that sends an append to its own zone's follower waits for two round trips between zones: to the leader and back with the entry, then the acknowledgement and the reply.
But among three voters, the leader's sync and that follower's are a quorum. So the leader could send a *grant*, which says that the follower's own sync commits the entry.
The follower would then answer its client and push to its tails one round trip earlier.

## The gain

A program that only moves and syncs the same bytes ran on 48 machines at 400,000 appends/s, with two peers for each node and clients at their zone's replica.

| The follower | p50 (ms) | p99 (ms) |
|---|---|---|
| Waits for the leader's commit | 13.4-14.1 | 56-60 |
| Commits by itself | 11.0-11.4 | 44-47 |

That is 2.4-2.7 ms, and 4.2 ms in one run with 12 µs of added work on each replica. A conversation's appends are 25-100 ms apart, so no reader notices it.
A grant also puts the two syncs in series. Where a sync takes as long as a round trip, it gains nothing.

## What it broke

The model checker ran a prototype of grants and [read indexes](replica-reads.md) in the real `Replica`, with unlimited loss of messages, and mostly with one write.

1. **A read missed an acknowledged append.** The follower acknowledges an entry before the leader knows of its commit. A read at the leader's commit index, on any replica, then ends before it.
2. **`cluster recover` dropped an acknowledged append.** A leader that resigns records that its uncommitted proposals [never counted](kept-entries.md), although a follower has committed one.

Both are fixed if the leader uses its highest granted index in place of its commit index. But each later use of the commit index would have to remember that it is no longer the whole truth.
The grant itself needs four more conditions, each of which has a wrong variant below.

| Model | States, all safe with that fix | Wrong variant, and the steps to its violation |
|---|---|---|
| A read on the leader; on a follower | 209,206; 223,879 | **A read at the commit index: 10; 9** |
| Two forced recoveries with copied disks | 35,122; 77,371 | **The unchanged record of a resignation: 11** |
| A crash and a delay | 3,566,805 | A grant before the leader's sync: 13 |
| A grant that arrives before its entry | 634,739 | A commit before the follower's sync: 9 |
| A rollback of a disk | 3,428,230 | An unverified follower commits: 22 |
| Two processes with one ID | 25,471 | The generation is ignored: 14 |
| Joint consensus; five voters | 1,001,276; 14,765,904 | Any follower's sync commits: 23; 32 |
| A delayed read index | 36,934 | A read shares a sent request: 9. The run is ignored: 10 |
| A read with a rollback; with two processes | 1,357,127; 265,724 | Any request counts toward the quorum: 18; 15 |
| Reads with a loss of state; a power loss; two elections | 5,158,515; 363,737; 7,664,055 | |
| Reads with a checkpoint; a recovery; a transfer; five voters | 761,804; 490,928; 1,584,371; 4,626,208 | |
| Replacing a follower; the leader, with a write; with a read | 4,349,515; 2,206,298; 2,636,329 | |

Joint consensus with both a write and an election did not finish. The early answer to the client was not modeled.

## Decision

Only the leader commits. A follower with readers gets a [commit notice](replica-reads.md#when-a-follower-applies). Grants may pay off where zones are much further apart than a sync takes.
