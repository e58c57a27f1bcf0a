# Segment format

## Problem

The same bytes are written twice: as hot fragments (one for each changed group in each checkpoint, so
thousands per second, some with a single append) and as objects of several MB. The format must store chat
in at most 40% of its size, serve a small range without decoding much else, find an old receipt without a
scan, and never return a wrong byte. A group has thousands of active streams, so an index entry for each
stream would make footers too large to cache.

## Measurements

`crates/segment/examples/measure_format.rs`, release build, one thread of a 32-core AMD EPYC virtual
machine with a load average of about 30. Sizes are exact. Speeds are medians of five, and differ by up to
1.5x between runs, so only large differences in speed mean anything.

Two inputs: 12 MiB of the load generator's JSON deltas, and 1.3 MB of Markdown (the README files of Rust
crates), which stands in for prose with code. Neither is real model output. Appends average 300 bytes and
each has a receipt. Names and producer IDs are random (128 and 64 bits).

Objects of up to 40 streams with 200 appends each. The speeds are for JSON.

| Block | Level | Stored, JSON | Stored, Markdown | Footer | Encode MB/s | Read of 300 B |
|---|---|---|---|---|---|---|
| 4 KiB | 1 | 35.5% | 46.6% | 0.52% | 179 | 8 µs |
| 16 KiB | 1 | 31.5% | 41.1% | 0.14% | 279 | 19 µs |
| 32 KiB | 1 | 30.3% | 39.1% | 0.07% | 221 | 28 µs |
| **64 KiB** | **1** | **29.5%** | **37.5%** | **0.04%** | **192** | **83 µs** |
| 128 KiB | 1 | 28.5% | 34.7% | 0.02% | 287 | 137 µs |
| 256 KiB | 1 | 28.7% | 34.1% | 0.01% | 274 | 231 µs |
| 64 KiB | -1 | 38.4% | 45.5% | 0.04% | 251 | 68 µs |
| 64 KiB | 3 | 28.3% | 35.5% | 0.04% | 169 | 83 µs |
| 64 KiB | 6 | 28.4% | 33.6% | 0.04% | 57 | 88 µs |

**Choice: 64 KiB, level 1.** On Markdown, 16 KiB blocks and level -1 miss the 40% target, and 32 KiB leaves
one point of margin. Level 3 gains one or two points and was 12% (JSON) to 29% (Markdown) slower, a cost that every
replica would pay. Blocks of 128 KiB gain one to three points but nearly double the cost of a small read. That cost is invisible
beside a GET, so compaction should consider 128 KiB and level 3. The reader needs no change for either.

Other shapes, with the chosen options:

| Shape | Stored, JSON | Stored, Markdown |
|---|---|---|
| Fragment: 13 streams, 30 appends each | 30.6% | 37.5% |
| Sparse object: thousands of streams, one append each | 53.4% | 60.2% |
| Fragment with one append | 104.1% | 112.7% |

**The sparse object misses the target.** Each run repeats its name, producer ID and descriptor, about 70
stored bytes that do not compress. The name is what makes a restore from the bucket possible. Compaction
pays that cost once for each stream instead of once for each flush.

Reusing zstd contexts (one for each thread), on one-append fragments, three alternating runs:

| | Encode MB/s | Read of 300 B |
|---|---|---|
| New context for each block | 13, 15, 14 | 16.6, 12.4, 12.2 µs |
| Reused context | 46, 44, 32 | 2.6, 2.6, 3.4 µs |

## Options that were reasoned about, not measured

| Option | Decision |
|---|---|
| Checksum inside each block | Rejected. A valid block of another object would pass. With block checksums in the footer, and the footer's in the manifest, the replicated log authenticates every byte. The cost: a damaged footer makes the whole object unreadable. |
| One receipt section for the whole object | Rejected. It needs a second index. Receipts follow their stream's bytes instead, and one flag in each index entry lets a lookup skip the blocks that have only bytes. A delta is one or two bytes for chat. |
| A trained dictionary | Rejected. It would help tiny fragments, but objects would no longer be self-describing. |
| Failing a merge when two runs of a stream have a gap | Rejected. One unexpected gap would stop a group's uploads forever. Dropping the earlier run instead would turn a bug into data loss. The format keeps both runs. |
| Footer checksum over the whole footer, including the trailer's checksum field | Rejected. The CRC of a message followed by its own CRC is a constant, so the manifest would have accepted any intact footer. |
