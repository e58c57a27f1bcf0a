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

## Small objects and idle upload memory

Two later seeds were still erasing after 120 s, on stores with delays of up to 0.5 s. Both rewrote three or four objects a second, after
their clients had filled 13 a second.

- 32024860 had 280 objects of 800 bytes and a budget of 7 KB. Each object was rewritten by itself, then downloaded again for a merge, and
  rewritten again for its markers. Erasure now merges adjacent small objects in the same rewrite (`04e6801`). In the direct test, that
  takes 12 PUTs instead of 36.
- 52002576 had objects of 4 KB and a budget of 847 bytes, while the upload budget was idle. Rewrites now borrow up to three quarters of
  that budget, if no upload waits (`e04b040`).

Seconds until the cluster had settled, with the limit lifted. The 80 seeds were restricted to budgets below 8 KiB, store delays from 0.4 s,
fast clients with deletions, at most two groups, and one cluster copy.

| Design | 32024860 | 52002576 | 80 seeds: p50 | p90 | Longest |
|---|---|---|---|---|---|
| Before | 137 | 152 | 17 | 52 | 103 |
| Merging in the rewrite | 99 | 152 | 17 | 52 | 103 |
| Borrowing | 85 | 98 | 8 | 24 | 41 |
| **Both** | **64** | **98** | **8** | **24** | **41** |
| Merging, and a separate budget for decoded blocks | 99 | 152 | 17 | 52 | 103 |
| Both, and that budget | 63 | 98 | 8 | 24 | 37 |

The first guess was that the decoded blocks, which are reserved with the output, made each rewrite wait for the previous PUT. A separate budget
for them gained nothing, and `a14ff88` removed it. Borrowing half of the upload budget, at each object's full size, gave 52002576 only one
more request in flight, and it still failed. A borrowed object therefore counts for at most a quarter, as it did during its upload.
The effect on real nodes was not measured. It needs a node whose own budget holds fewer than its 16 concurrent rewrites.

## What remains

With both budgets below a few objects, five requests are in flight, and an object with a deletion marker takes four. A backlog that
was uploaded at the full rate for a minute can therefore [still outlast the 120 s](bugs/erasure-backlog-outlasts-check.md).

## Rules in detail

The [manual](../docs/tiering.md#erasure) leaves out these details.

Each group rewrites the objects with removed bytes in rounds, which start at most four fifths of the deadline apart.
Each node rewrites its WAL and row store four times per deadline.

Merges use only the rate that erasure leaves, and wait while the node's disk is below its reserve. If that disk holds the bucket, a rewrite needs twice its
output plus up to 40 MiB of free space, or plus 4 MiB if it drops seven eighths of its input. The removed bytes in that object, and the names of its group's
deleted streams, wait for that space. The other objects are erased meanwhile, which frees their space after `tiering.gc_grace`.
`tailwater_tiering_overdue_erasures_total` grows while erasure is late.

Erasure does not cover a stopped node's disk, `quarantine/`, `diverged/`, the source of a restore, the streams of a [lost table](row-archive.md#a-lost-table), or
[what a recovery discarded](../docs/recovery.md#deleting-what-was-discarded). Files are unlinked, not overwritten. A bucket's
versioning or soft delete extends the deadline, by 7 days with Google Cloud Storage's defaults.
