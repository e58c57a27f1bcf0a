# Cold reads

## Problem

A page waits for the slowest of its GETs, twice: footers, then blocks. Under a slow tail, one read in an early run exceeded
the load generator's timeout. Readers of one stream also each fetched the same blocks, and decoding shared its threads with
the row loads that appends wait for.

## Hedging

`crates/tiering/examples/compare_policies.rs`, on simulated time: 1,000 reads of a conversation's first MiB with empty
caches. GET latency is log-normal with p50 50 ms and p99 500 ms, and independent between requests, which favors hedging.

| Objects | Hedging | GETs a read | p50 | p99 |
|---|---|---|---|---|
| Unmerged | Off | 7.0 | 236 ms | 1,105 ms |
| Unmerged | On | 7.7 | 225 ms | 533 ms |
| Merged | Off | 2.4 | 137 ms | 771 ms |
| **Merged** | **On** | **2.7** | **133 ms** | **474 ms** |

Merging gains the median, and hedging the tail, for a tenth more GETs. The delay is not a setting. It grows after a slow
fetch and shrinks nine times less after a fast one, so it settles at the 90th percentile, and a store that becomes slower
for everyone stops being hedged. A hedge is skipped if no request slot is free.

## Options that were reasoned about, not measured

| Question | Chosen | Rejected, and why |
|---|---|---|
| What to cache | Compressed blocks, after verification | Decoded blocks hold a third as much; decoding one takes about 0.1 ms. |
| What to share | One hedged GET of an exact range, unverified | Sharing whole reads fails for readers at different offsets of the same blocks. A unit test shows 100 readers using 2 GETs. |
| Where to decode | Own low-priority threads | The foreground pool delays row loads. The background pool makes a reader wait for the encoding of an 8 MiB segment. |
| Limit on scans | Pace large pages, and give them their own memory | With one budget, paced scans would occupy it and small reads would be refused. |

## A leader that cannot reach the store

Transferring leadership after failed uploads alone would rotate every group during a real outage. A node therefore asks
two peers to write and read the catalog object, and declines leadership only after three rounds in which a peer succeeds
and it fails. A LIST would be a cheaper probe, but passes with read-only credentials.

Until then, the cold reads of its groups get 503 through every node. An independent tester (a model) saw that for up to 18 s. With the leader's packets to the store dropped, it lasted
16.9 s in two of two runs, and the next leader returned the right bytes.

## Reads above the budget

Release 0.1 answered a page above the cold-read budget with "the object store is unreachable". Waiting inside the reader would have held
the shard's budget for stored reads, and so blocked local reads during an outage. The read instead returns to its shard, holds no budget,
and tries again every 40 ms. After 1.5 s the router sends it again, before its own timeout would create a duplicate.

300 simultaneous reads of 1 MB, on three nodes with 2 threads and 1 GiB each, GETs of p50 30 ms and p99 200 ms, and a busy shared
machine. The runs alternated, and the new version was a development build.

| Version | Failed reads in three runs | Duration |
|---|---|---|
| Release 0.1 | 28, 40, 23 | 0.8-1.2 s |
| With waiting | 0, 0, 0 | 0.9-1.2 s |

## An outage at the peak

That waiting made [a ten-minute stall](peak-with-routing.md#thirty-minutes-with-faults) fatal. Each second, 2,500 more history reads arrived. The first held the budgets until
their timeout, and the others polled for them in the shard, the router and the gateway. One node refused nothing for 160 s, while the p99 of appends passed 1 s. Clients then retried every few
seconds or faster, and their number grew with the outage, to 200,000 refusals a second on that node. No test had cold reads during a stall.

`ab7a580` makes two changes, which were not measured separately. Once GETs have failed for 2 s without an answer, only 16 run on a node, and other reads fail at once. A limit, unlike
a breaker with a timer, changes nothing under light load and ends with the first answer. And each worker hands out retries at 100 a second through `Retry-After`. A delay that only grows
with the outage would also bound the rate, but would keep a single reader waiting for minutes.

One run of the whole peak on the same machines, with a plain release build and `tiering.hot_retention=10s`, so that the history was cold from the start. Its
`--drain-timeout` was 300 s instead of the failed run's 30 s, because readers now wait longer. It would have failed with 30 s, so it is no pass of that run:

| Interval | p50 | p99 | p99.9 |
|---|---|---|---|
| 40 s before the stall | 14.5 ms | 38 ms | 72 ms |
| The stall, 600 s | 11.8 ms | 31 ms | 56 ms |
| **The 160 s after it** | 50 ms | 10.7 s | 19.9 s |

Refusals stayed at 6,000 a second in all. No write failed, every history read was served in the end, and every byte was verified.

**That did not fix the drain.** For a minute each node sent about 100 MB/s instead of 75, and latency stayed high until the load ended. Uploads of the backlog and returning readers were not told
apart. Both causes were later reproduced on one machine: [queues](read-admission.md) have replaced the polling, and the uploads are [paced](background-pacing.md).

## Rules in detail

The [manual](../docs/tiering.md) leaves out these details.

Each group's leader uploads its new bytes to the [bucket](../docs/deployment.md#the-bucket) every `tiering.flush_interval`, or at 8 MiB.
Replicas drop their copies after `tiering.hot_retention`, and small objects are later merged into ones of up to 32 MiB.
A cold read takes at most two round trips to the bucket for each 1 MiB page, and gets 503 if one has not succeeded after 8 s. Slow
GETs are hedged. Once a client has read 2 MiB of a stream in order, the leader fetches up to 48 MiB ahead of it. Large reads get 64 MiB/s
for each worker thread, and up to 164 MiB/s while that [delays no append](../docs/capacity.md#background-traffic). A node runs at most 128 small cold reads and 128 large ones at a time, or fewer
if their pages exceed about 3% of `node.memory_budget`. Further reads [wait or get 503](../docs/http-api.md#overload), which `tailwater_tiering_shed_reads_total` counts.
While the store answers no GET, 16 reads of each node wait for it, and the others fail at once. Above 100 refusals of cold reads a second for each worker,
`Retry-After` grows, to at most half of the time since the refusals began. It exceeds 12 s only above 1,000 refusals a second, and never 30 s.
