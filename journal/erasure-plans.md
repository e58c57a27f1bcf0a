# Erasure with little memory

## Problem

At `f9a46ac`, 10 of 100,320 simulator seeds were still erasing 120 s after the last fault. Each had a compaction budget below 8 KiB,
store delays of up to 0.3-0.5 s, and a copy of the cluster, which keeps the clients writing for a minute. The bucket's log showed two causes.

1. A round took only the tombstones that fit in its plan, so consecutive rounds rewrote the same objects. By calculation, a 256 MiB node
   had this limit at about 55,000 deletions in a group.
2. A rewrite held its whole reservation from the GET to the end of the PUT. An object of over a third of the budget left one request in flight.

## Options

The simulator was temporarily restricted to such settings, with one cluster copy in each run. Times are until the cluster has settled.

| Design | Seeds | p50 | p90 | Over 120 s |
|---|---|---|---|---|
| Rounds limited by memory | 150 | 36 s | 113 s | 13 |
| One round, with a plan for each range of objects, and no barrier after every 8 rewrites | 150 | 35 s | 75 s | 2 |
| Also separate halves of the memory for inputs and outputs (`0ecb50d`) | 1,000 | 24 s | 53 s | 10 |
| **Also overlapping merges** (`4cb06ac`, so with other changes) | 700 | 22 s | 50 s | 1 |

Each plan scans the round's tombstones from its first segment on. That is quadratic in the number of plans, but reads local rows
instead of rewriting objects. Its CPU time was not measured.

| Rejected | Why |
|---|---|
| A floor for the rewrite memory | The smallest real node has 2 MB, so it would only override the simulator's limit |
| Removing a round's markers in the next round's rewrites | It needs a second cursor in the header, and does not help a single backlog |

## What remains

A budget below one object's size allows one GET and one PUT at a time, and an object with a deletion marker is rewritten twice.
At 0.3 s for each rewrite, a backlog of over 200 such objects cannot finish in 120 s. The rates above predict that for
0.2 to 1 of 100,000 swarm seeds.
