# Mass expiry

## Problem

When 3 million streams reached their retention together, release 0.1's chat had a p99 of 7-21 s. A node proposed four batches of 64
expiries at a time, with a fixed pause of 10 ms, however few cores it had. An expiry costs each replica about 30 µs, most of it outside
the worker: the row load, the checkpoint, and the row store's compaction. At 40,000 expiries a second, two cores were saturated.

## Options

Three nodes of two cores, 20,000 chat appends a second, data on tmpfs, on a busy machine. One run of 30 s each, or 90 s for the second row.

| Batches in flight | Streams | Pause | Expiries/s | Chat p99 (ms) |
|---|---|---|---|---|
| None | | | 0 | 8 |
| 4 | 64 | 10 ms | 40,000 | 55 |
| 1 | 64 | 25 ms | 6,500 | 23 |
| 1 | 16 | 5 ms | 5,700 | 30 |
| 1 | 64 | 4 times the latency | 13,400 | 23 |
| 1 | 16 | 4 times the latency | 4,700 | 15 |

The fixed pause is replaced by the rule for [bulk writes](client-budgets.md): a batch keeps its slot for four times its latency, so expiry
slows down when the replicas are busy. A node has one slot for every two workers, and a batch has 32 streams. The worker's scheduler
itself would not help, because it sees only the time to propose.

That rate is below the highest rate of creation. A group that grows by 256 streams during a pass therefore sends batches of 256 without a
pause, until it has made up for that. So does [a pass whose streams would be late](expiry-follows-state.md), which the results below precede.

## Result

`tailwater bench --streams 3000000 --initial-bytes 100` filled the cluster. Each run started a copy of it with `streams.retention=30s`, or
with the default for the last row, and measured `tailwater bench --rate 20000` for 60 s. The rows alternated. The machine's load average was
30 to 85, which raised the p99 without expiry from the 8 ms above.

| | Expiries/s | Chat p99 (ms) | Refused requests |
|---|---|---|---|
| Before | 30,000-32,000 | 3,047, 5,931, 1,311 | 424-3,175 |
| After | 3,400-6,500 | 31, 31, 61 | 0 |
| No expiry | 0 | 20, 18, 48 | 0 |

The first run of the second row lasted 420 s, and removed 2.35 million streams. A fourth run removed all 3 million in about 12 minutes,
with a p99 of 34 ms. No run was on an idle machine, and none lasted until every group had erased the bytes.

## What remains

Due writer timeouts are checked through the router, 256 for each group and second, and were not measured in bulk.
