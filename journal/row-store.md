# The row store

## Problem

A checkpoint commits up to a few hundred thousand rows, atomically, every few seconds. A node holds
20 million rows or more in bounded memory. Every stream creation is a lookup that misses. Damage must
never look like a missing row, which would let a stream be created twice.

## Design on `lsm-tree` 3.1

These choices come from reading the library's source; the alternatives were not measured.

- **Ingest sorted tables; use no memtable.** The library has no write batch, but an ingestion becomes
  visible in one manifest change. Nothing is replayed on open.
- **A snapshot is a list of tables.** The library's own reads take a lock that it holds across four
  fsyncs whenever the manifest changes. Holding the tables avoids that lock, and lets compaction drop
  every superseded value. The price is a dependency on items that are public but undocumented.
- **Partition filters and indexes at every level, and pin none.** Only their top-level indexes stay
  outside the cache.
- **Verify the manifest.** The library stores its checksum but never compares it, and opens an empty
  tree if `current` is missing. The damage test fails when our checksum comparison is removed.
- **Stall commits at 64 level-0 runs.** The manifest stores the run count in one byte.

## Measurements

`cargo run --release -p tailwater-storage --example row_store_load -- DIR 20000000`: 100 commits of
200,000 new rows and up to 40,000 rewrites skewed toward recent rows, with 41-byte random keys in 3,072
groups, 100-byte values and a 128 MiB cache. Compaction runs to completion after each commit. Every
lookup is verified. The machine (32-core AMD EPYC VM) was busy and all tables fit in its page cache,
so lookups on a small node add disk reads. Each variant ran once, concurrently with the others, so
trust the byte counts more than the times.

| Variant | Written | Tables | Compaction | Commit p50 / max | Miss p50 / p99 | Hit p50 / p99 |
|---|---|---|---|---|---|---|
| Compact at 4 level-0 tables | 13.7 GB | 1,807 MiB | 112 s | 295 / 572 ms | 4.3 / 17 µs | 13 / 28 µs |
| **At 8** | 10.9 GB | 1,785 MiB | 89 s | 296 / 705 ms | 3.4 / 14 µs | 15 / 32 µs |
| At 8, a separate earlier run | 10.9 GB | 1,785 MiB | 94 s | 284 / 432 ms | 3.3 / 15 µs | 14 / 32 µs |
| At 16 | 7.7 GB | 1,788 MiB | 60 s | 326 / 833 ms | 2.6 / 11 µs | 14 / 34 µs |
| At 8, without LZ4 | 17.5 GB | 2,677 MiB | 80 s | 264 / 648 ms | 3.3 / 13 µs | 15 / 35 µs |

All variants opened in 4-7 ms and peaked at 152-155 MiB of resident memory.

LZ4 cuts writes by 38% for about a tenth more time. A threshold of 16 compacts a third less than 8.
It was not chosen because a range scan cannot use filters and reads a block from every level-0 table;
scans were not measured, so this may be the wrong choice.

## What remains expensive

A row costs about 1.2 µs to commit and 4 µs to compact. Hashed keys make every commit overlap the
whole key range, so the compaction after one commit took up to 12 s; it needs its own thread. Tiered
compaction would write less, but the library provides none.
