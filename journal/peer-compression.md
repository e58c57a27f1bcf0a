# Compression between nodes

## Problem

A routed append of 300 B costs 805-818 B between nodes, and the goal is 500 B. The test machines' network costs CPU for each
byte, so fewer bytes were expected to shorten every hop.

## Measurements

12 machines of 6 cores, 400,000 appends/s, single runs of 20-60 s. Each connection has one zstd stream with a window of 64 KiB.

| Setup | Compression | Bytes for each append | p50 (ms) | p99 (ms) |
|---|---|---|---|---|
| Routed, 4 threads, every client thread to every node | None | 818 | 23.8 | Seconds |
| | Level 1 | 364-374 | 26-31 | Seconds |
| | Level -1 | 454 | 27.8 | Seconds |
| Routed, 2 threads, each client thread to 2 nodes | None | 805 | 14.0-15.4 | 112-187 |
| | Level -1 | 451 | 19.1, 18.9 | 177, 247 |
| Unrouted | None | 1,479 | 61-67 | 7,300-8,000 |
| | Level -1 | 886 | Higher | Seconds |

The expectation was wrong. Packets, not bytes, are what that network charges for. Level -1 costs 0.2-0.3 cores on each node,
on the worker threads and so on the path of every append.

With the [write delay](write-delay.md), writes are larger and the cost is lower. Routed, 4 threads, level -1:

| Load | Compression | Bytes for each append | p50 (ms) | p99 (ms) |
|---|---|---|---|---|
| The whole peak for 5 minutes, `3e9727c`, on two sets of machines | None | 836 | 11.3, 12.3 | 28.4, 31.2 |
| | Level -1 | 481 | 13.1 | 34.8 |
| 400,000 appends/s for 140 s with a kill, `19a923d`, on the same machines | None | | 13.9 | 43.8; 38 in the median second |
| | Level -1 | | 15.4 | 62.5; 55 in the median second |

## Decision in release 0.2

`peer.compression` uses level -1 and is off by default, so the default misses the goal of 500 B. It is for clusters that pay for
traffic between zones. Not tried: compressing a batch once for both followers, and a thread of its own.

## Release 0.3: on between zones, with templates

The decision above weighed only latency. At $0.02 a GB, the 860 B of a routed append cost $17,800 a month at the peak, and everything
else $11,000. The goal became 300 B with default settings. The text alone needs 95-105 B for each of two copies, which leaves 45 B for each copy's
120 B of metadata and its acknowledgement.

### Options

One link's writes were recorded under chat traffic and compressed offline. The figures are bytes for each entry, so an append costs twice as much.

| Encoding, zstd level and window | 3 nodes, 23 entries in a write | 9 nodes, 0.7 entries in a write | Memory of both ends |
|---|---|---|---|
| None | 450 | 459 | |
| Level 1, 64 KiB | 200 | 207 | 0.6 MB |
| Level 1, 256 KiB | 172 | 200 | 1.2 MB |
| Level 1, 1 MiB | 150 | 195 | 2.9 MB |
| Level 3, 128 KiB | 175 | 188 | 1.1 MB |
| Handles for names and producer IDs; level 1, 64 KiB | 155 | 204 | 0.6 MB and the table |
| **Differences from the stream's previous entry; level 1, 64-256 KiB** | **125-131** | **165-170** | 0.6-1.2 MB and the table |
| The same with level 3, 128 KiB | 119 | 156 | 1.1 MB and the table, and a quarter more CPU time |
| Only the text | 99-104 | 124-127 | |

A streaming compressor does not make handles pointless. It finds a name only if the window spans all active streams of the link, and that
distance grows with the load. The expectation that handles would be enough was wrong too: a dozen numbers change in each entry, and zstd pays about 3 B
for each constant piece between two of them. Level -1 has no entropy coding, and gave 237 B where level 1 gave 190 B.

### Choice

`bf340b83` adds the crate `compression`. A template is the previous record of a stream or group without its data, and learns which
of its varints change. The receiver knows no message format, any split into records is lossless, and a CRC32C of the original bytes covers templates and zstd together. A
link gets a compressor only above 8 KiB/s, and a large one only if it carries entries.

Release builds of `21e59960` and of a later commit alternated three times on 32 cores of AMD EPYC, with one core for each node and runs of 8 s. The five clusters
ran at once on one disk, and the host withheld up to a fifth of the CPU time, so **bytes repeat, CPU time roughly, and latency does not**. The middle column has
[one connection for both directions](peer-connections.md#one-connection-for-both-directions), like the last.

| Load | `21e59960`: B, µs | `peer.compression=false` | Default |
|---|---|---|---|
| 3 nodes, 2,000/s | 989-1,009; 478-539 | 1,011-1,027; 492-515 | 332-358; 566-626 |
| 9 nodes, 18,000/s | 863-903; 197-292 | 885-903; 240-282 | 324-341; 280-339 |
| 3 nodes, 60,000/s | 846-860; 39, 45, 82 | 854-859; 37-41 | 667-685; 44-46, with pauses |
| 3 nodes, 30,000/s, unrouted | 1,368-1,370; 67-82 | 1,360-1,377; 67-70 | 578-731; 79-85, with pauses |
| 3 nodes, saturated | 836-859; 33, 40, 102 | 843-848; 28, 40, 41 | 721-822; 39, 42, 46, with pauses |

Without pauses, three nodes need 245-260 B from 25,000 to 60,000 appends/s, and 480 B unrouted, in development builds on another machine. Replaying a link in a
release build takes 1.8 µs to compress an entry and 0.55 µs to decompress it, of which templates are about 0.5 µs. A write of one entry costs about 10 µs, which is why
light loads pay a fifth more CPU time. **So the goal is met with large batches and spare CPU time, and missed otherwise.**

### The pause

Compression must not lower the saturated rate, so a saturated worker stops it.

| Signal | Result |
|---|---|
| The size of a write, or the time between writes | Reasoned from counters: they differ only twofold between a busy and an overloaded node |
| Cycles that leave work undone for 30 ms | Never true: the gateway limits its own share of a cycle |
| Busy for 92% of 200 ms, then a pause of 500 ms (`78dd1601`, the table above) | It alternates near capacity. At 60,000/s the p99 was 228-255 ms, against 29-44 ms in the quiet runs without compression |
| 95% of 20 ms, then 30 ms | The burst after a slow sync triggers it: 379 B instead of 257 B at half of capacity |
| **92% of 1 s, until 70%** | Kept. Near capacity (45,000/s in development builds on a busy machine), alternating with `78dd1601`: 552, 284 and 253 B at a p99 of 109, 28 and 30 ms, against 455, 605 and 329 B at 1,343, 108 and 31 ms. Not yet run in release builds |

Updating a template in place, with its bytes inline, gained nothing in the replay (1.82 against 1.78 µs) and was dropped.

### Next things to try

- The pause makes an overload cost three times the bytes. Compressing only every second link, or dropping zstd and keeping templates, would be a step between.
- Compress a batch once for both followers. Encoding is three quarters of the cost, but the two links would need equal histories.
- For writes of one entry, zstd rebuilds or omits its Huffman table, and headers add 12 B. A static table for each connection would save about 25 B of 165 B, and CPU time.
- Chunks are not compressed, so neither are appends above 32 KiB, large Raft batches and snapshots.
- A client that names new streams so that its own zone leads them avoids the producers' 355 B, which now exceed the nodes' own traffic.

## Release 0.4: off again

The default [leaked between tenants](bugs/default-compression-leaks-between-tenants.md). `peer.compression=between-zones` selects the behavior of release 0.3.

## Rules in detail

The [manual](../docs/security.md#not-covered) leaves out these details.

One link carries the streams of all tenants. With compression, the size of a packet therefore shows
whether its bytes resemble those of the last 128 KiB on that link, even with TLS. Somebody who can both append to any stream and
observe the traffic between your nodes can test guesses at other tenants' data, stream names and producer IDs. Tokens do not travel on those links.
If that network is not trusted, leave `peer.compression` off.

### Traffic between zones

Where it is charged, this traffic can cost more than everything else together. At 400,000 appends/s and $0.02 a GB, each byte
of an append that crosses a zone costs $20.70 a month. These are the bytes for a chat append of 300 B on three nodes in three zones, without
the headers of TCP and TLS:

| Traffic | Bytes | Each month | With `peer.compression=false` |
|---|---|---|---|
| Between nodes, with routed clients | 255 | $5,300 | 860 B, $17,800 |
| Between nodes, with clients that use any node | 480 | $9,900 | 1,370 B, $28,400 |
| From routed producers in your zones, of which two thirds have their leader in another zone | 355 | $7,300 | The same |

Readers behind a proxy in your zones add about as much as the producers. Larger clusters and lighter loads have fewer appends in each
packet, and need up to 360 B with routed clients. The figures hold for text: data that is already compressed or encrypted crosses twice at its full size. Messages above
32 KiB, which include replica copies, are not compressed.

Compression takes about 5 µs of CPU time for each append, and up to 2.5 MiB at each end of a busy link. A worker that is busy for 92% of the time stops compressing
until that has fallen to 70%, and so does a node while most of its cycles are [long](../docs/architecture.md#long-cycles), unless `peer.compression` is `true`. A cluster without spare CPU time therefore pays the higher price. Divide `tailwater_peer_sent_bytes_total` by
`tailwater_appends_total` to get your own figure.
