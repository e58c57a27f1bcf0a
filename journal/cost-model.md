# Capacity and cost

These are the measurements and the calculation behind [capacity planning](../docs/capacity.md).

## Unit costs

| Resource | Plan with | Basis |
|---|---|---|
| CPU | 50 µs for each delivered append, summed over nodes | Release 0.1 used [28 µs over loopback](small-cluster-runs.md#other-targets) |
| Memory | 256 MiB or more for each worker thread, and 16 KiB for each tail | The limits that `node.memory_budget` sets. Outside them, each million streams adds about 0.1 MiB of table indexes (estimated). |
| Rows on disk | 200 B for each retained stream and replica | A chat stream's rows are 186 B before compression. The [run below](#twenty-million-streams), whose streams have no producer, stored 135-155 B. |
| Hot files | 35% of the appended bytes on each replica, for `tiering.flush_interval` + `tiering.hot_retention` | [The bucket](#the-bucket) |
| Other disk use | 4 GiB for each node | WAL, change log, free reserve and row compaction |
| Bucket | 29-34% of the chat bytes, plus 2.6% of that awaiting erasure | [The bucket](#the-bucket) |
| Requests | 63 PUT, 61 GET and 2 LIST for each active group and hour; 2.4 GETs for each cold read | [The bucket](#the-bucket) |
| Traffic between zones | 3.3 times the appended bytes, with three zones | Calculated: two replicas, and two thirds of the appends and deliveries are forwarded |

## Example: a large chat service

A hypothetical chat service has 400,000 appends/s of 300 B, 2,000 new streams/s and 2 million tails. It keeps
streams for 90 days: 0.93 PB in 16 billion streams. This calculation assumes that the peak lasts all month.

| Need | Calculation | Result |
|---|---|---|
| Cores | 400,000/s × 50 µs = 20, which is 63% of what remains after losing one zone of three | 48 |
| Memory budgets | 2 million × 16 KiB, in two zones of three | 48 GiB or more |
| Rows | 16 billion × 200 B × 3, plus a quarter | 12 TB |
| Hot files | 120 MB/s × 35% × 3 × (660 s, plus a store outage of 600 s) | 160 GB |
| Bucket | 0.93 PB × 33% × 1.026 | 315 TB |

That is 24 machines with 2 cores, 8 GiB (`node.memory_budget=4GiB`) and 520 GB of SSD each. The S3 prices are list
prices for `us-east-1`. The others are assumptions, so substitute yours.

| Item | Price | Each month |
|---|---|---|
| Machines | $0.05 a core-hour | $1,750 |
| SSD | $0.08 a GB | $1,000 |
| Bucket | $0.022-0.023 a GB | $6,980 |
| Requests, with erasure | $5 a million PUT or LIST, $0.40 a million GET | $1,230 |
| **Total without traffic** | | **$10,960** |
| Traffic between zones, 1,040 TB | $0.02 a GB, where it is charged | $20,700 |

Peer messages are not compressed, so charged traffic between zones exceeds all other items together. Traffic to clients
is not included. Each of these nodes would hold 2 billion streams, which is 100 times the largest measured count. Its
filters would no longer fit in memory, so creating a stream or appending to an idle one would read from the SSD.

## Measurements

Three nodes with two cores each and `node.memory_budget=1GiB`, over loopback on an 8-core AMD EPYC virtual machine. The load
generator and the S3 stand-in share the other two cores. All files fit in the page cache, and stream names are random UUIDs.
A figure is from one run, unless several are listed.

### Twenty million streams

```sh
tailwater dev --cpus-per-node 2 --set node.memory_budget=1GiB --set tiering.hot_retention=10s
tailwater bench --rate 0 --duration 0s --streams 20000000 --initial-bytes 64 --threads 2 --concurrency 600 \
    --retry-policy backoff --save-record streams.bin
tailwater bench --rate 2000 --duration 60s --retry-policy backoff    # repeated meanwhile
tailwater bench --workload spread --streams 20000000 --from-record streams.bin --save-record streams.bin --rate 10000
```

| Streams | Resident size of a node, two runs | Rows of one node, with the change log |
|---|---|---|
| 2 million | 569-662 MiB | 384 MiB |
| 10 million | 665-705 MiB | 1,697 MiB |
| 20 million | 669-709 MiB | 2,783 MiB; 2,572 MiB after compaction |

Creation saturates the cores at 40,000 streams/s. Appends spread over all streams have a p99 of 22-34 ms at 10,000/s and 61-78 ms at
20,000/s. Plan with no more, because 30,000/s [saturates such nodes](row-store.md#resident-filters).

The following ran beside chat at 10,000 appends/s.

| With 20 million streams | Result | Delivery p99 of the chat |
|---|---|---|
| Nothing else | | 5.1, 8.7, 7.4 ms |
| History reads of 64 KiB, 1,000 a second | First byte p99 12, 12, 15 ms | 7.5, 7.9, 8.7 ms |
| `kill -9` and restart | Ready after 0.5, 0.4, 0.4 s; first write after 0.9, 0.7, 0.6 s | 6.8, 6.3, 5.6 ms |
| A node misses ten minutes, or 1.8 GB of appends | It receives 41 MB of deltas, and has caught up 8 s after its start | 7.8 ms |
| A node rewrites its 3.0 GiB of rows for [erasure](../docs/tiering.md#erasure) | 56 s, and 350 MiB more disk space at most | 6.9 ms |

### Beside a heavy client

`scripts/heavy-clients/run.mjs target/release/tailwater` runs chat at 1,000 appends/s for 10 s on three nodes with two workers and 512 MiB
each. These are the ranges of three runs on a 32-core virtual machine that other work had saturated. No chat request was refused.

| Heavy client | Chat delivery p99 (ms) | Highest resident size (% of the budget) |
|---|---|---|
| None | 9-38 | 17-19 |
| 300 SSE readers of a 7 MB message | 8-47 | 32-40 |
| A 1 MiB message to 300 live readers | 4-14 | 21-23 |
| 10,000 stalled SSE resumes | 12-64 | 47-52 |
| A million POSTs without their bodies | 57-2,998 | 54-63 |
| 44 slow downloads and repeated 1 MiB reads | 14-28 | 45-46 |
| 4,000 TLS handshakes at once | 10-26 | 25-26 |
| 8 forks of 64 MiB | 18-28 | 50-57 |
| One writer of 8 MiB appends | 37-47 | 49-51 |
| 16 such writers | 47-786 | 71-74 |
| Two writers of 8 MB JSON arrays | 19-95 | 53-58 |
| Four writers of 8 MB batches | 20-49 | 59-60 |
| A preceding 25 s overload on 4 million streams | 9-24 | 88-103 |

Beside live traffic, the large writes proceeded at 17-67 MB/s through one node.

### The bucket

One group at 39 KB/s, its share of 400,000 appends/s, for two simulated hours with default settings:

```sh
cargo run --release -p tailwater-tiering --example compare_policies -- TEXT_FILE chat 60 1800
```

| Measure | Result |
|---|---|
| The leader's requests in an hour | 63 PUT, 61 GET, 2 LIST |
| The same for 3,072 groups, at S3 list prices | $773 a month; $900 with followers' HEADs and heartbeats (calculated) |
| With sweeps and erasure, if 1% of the streams are deleted (calculated) | $1,230 a month; at most $1,430 |
| Merged size of chat | 29% for JSON deltas, 34% for Markdown |
| The same, spread evenly over thousands of streams | 33% and 43% |
| Uncached read of a conversation, with GETs of p50 50 ms and p99 500 ms | 2.4 GETs; p50 126 ms, p99 440 ms |

With merged objects of up to 16 MiB, the worst case was $1,630, above the target of $1,500. At 32 MiB, each merge interval gives one object
of 23 MB, so a group has 4,320 objects instead of 6,700. That needs a `node.memory_budget` of 1.5 GiB. One run on 6 MB of Markdown, repeated, cost
$768 at 16 MiB and $773 at 32 MiB. In the 1% case, a round now rewrites a calculated 47% of the bytes instead of 33%. A flush interval of 75 s
would save about as much, but a restore would lose 15 s more.

| Worst case, calculated | Dollars a month |
|---|---|
| Flush, merge and idle sweep (measured) | 773 |
| Followers' HEADs | 106 |
| Heartbeats every 5 s, their listings, each node's reads of them, and WAL positions | 40 |
| Sweep at its full rate, and a reference list in each of its intervals | 44 + 66 |
| Two rewrites of each object for expiry | 52 |
| Every object in each of 5.4 rounds | 366 |
| **Sum** | **1,447** |

`tests/soak/soak.py target/release/tailwater --duration 1500 --rate 2000` turns the data over 60 times, under kills and store faults. On a
busy 32-core virtual machine, a release 0.1 node with a budget of 256 MiB [grew](memory-budget.md#what-still-grew) from 160 to 207 MiB;
its disk stayed at 17 MiB and the bucket at 8-10 MiB.
