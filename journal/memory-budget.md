# A memory budget that holds

## Problem

The shares of `node.memory_budget` were reasoned, and nobody had compared them with the resident size. Three nodes with
1 GiB each were filled to 20 million streams under chat traffic, and then overloaded with 20,000 appends/s spread over
all of them. The machine was saturated by other work, with up to 48% steal time, so only the sizes mean much.

| Phase, before any change | Resident |
|---|---|
| First 1.5 million streams | 717-753 MiB |
| 5 to 20 million | 848-941 MiB, flat |
| Spread appends, overloaded | **1,497-1,634 MiB** |

The wrong guess was that some table grows with the stream count. None does. The caches and unsaved changes explain about
400 MiB of the 940. The rest was attributed, without a heap profile, to each checkpoint's temporary copies and to free
pages, which the allocator keeps for five minutes.

## What the audit found

| Finding | Change |
|---|---|
| Free pages and temporary copies are in no share, and the shares add up to more than 100% | A thread reads the resident size, releases free pages above 70%, and shrinks two shares above 80% |
| Unsaved changes reached 364 MiB against a share of 123. Only new entries were refused, and an append to an idle stream takes several times its entry's memory when it is applied. | Applying pauses at 1.5 times the share |
| That append reserved room for four appends and 32 receipts | No spare room in the first run after a row is loaded |
| Writes queued behind row loads until they timed out | Refused above 8,192 pending loads |
| The floors of 20 MiB come to 4.4 GiB with 32 workers, in a default budget of 2 GiB | At most one worker for each 256 MiB by default, and a warning otherwise |
| Each peer's send queue had its own limit | A limit on their sum |
| Each group kept its largest queues of proposals and parked writes | They shrink when empty |

The first two were measured; the others come from reading the code. The changes were not measured one by one.

## Options for the total

| Option | Verdict |
|---|---|
| Shares that add up to 100% with worst-case overheads | Would about halve every cache and queue, to cover a combination of loads that does not occur. Not built. |
| Count live bytes in the allocator | A shared counter on every allocation, and it misses fragmentation. Not built. |
| Refuse all writes above a resident size | A node whose memory is in caches or tails would never recover. Not built. |
| Release pages first, then shrink shares, never to zero | Chosen. Below 70% it changes nothing. |

## After

| Phase | Resident |
|---|---|
| 2 million streams | 542-564 MiB |
| 12 million | 694-702 MiB; peak 717 |
| 13 million, overloaded by spread appends while creation continued | Peak 805-932 MiB |

This is not a controlled comparison. The second run had 1,200 creations in flight instead of 4,000, its spread appends went
to 300,000 streams, and it was stopped at 13 million streams for lack of time.

## Open: checkpoints wait for compaction

A commit waits once level 0 has 64 runs. Level 0 is merged with the whole base level, and while level 0 has the higher
score the base level is not drained, so each merge takes longer. The compaction thread also has the lowest priority. With
20 million streams and saturated cores, one checkpoint waited 55 s, and spread appends failed at 10,000/s but not at
5,000/s. Merging the newest runs among themselves would avoid the wait, but `lsm-tree` 3.1 does not export the types that
a strategy needs. A higher priority and a smaller base level are untested.

The row store took 958 MiB when compaction had caught up (50 B for each stream), and up to 2,000 MiB during a merge.

## Open: memory after an overload

Forty seconds after the overload ended, two of the three nodes were still at about 800-840 MiB and kept their reduced
shares. Fragmentation is the likely cause. They kept serving, but whether and when they return below 70% was not observed.
