# Checkpoints and hot files

## Problem

Every few seconds, all 3,072 groups have new bytes and rows that must leave memory and the WAL. The work
shares two cores and one disk with the WAL. An object-store stall must fill the disk, not memory or
the file table, and a restart must not depend on the row count.

## Design choices

The alternatives in this table were reasoned about, not built or measured.

| Choice | Alternative | Why not |
|---|---|---|
| Hot files shared by all groups and by consecutive checkpoints | A file for each group | 3,072 syncs for each checkpoint |
| | A file for each checkpoint | File count and memory grow with the length of a stall, even under light traffic |
| | Stream bytes as row values | Compaction rewrites short-lived bytes several times |
| Fragment locations are rows | An index in memory | 1.8M entries after a ten-minute stall, rebuilt at each start |
| An exact (stream, range) list in each fragment's row | A Bloom filter of streams | A resume would read every fragment of its stream, not only those of its range |
| | A row for each stream run | As many extra rows as there are changed streams |
| Trimming, purging and copying join the checkpoint's commit | A separate maintenance commit | More syncs and level-0 tables, and a trim must be ordered after its object commit |
| Staged snapshots join the open transaction | A commit for each snapshot | 3,072 commits to fill an empty node |
| Stragglers are copied once trimming of their file has stopped | Copy below a live ratio | Groups seal at spread times, so every file passes any ratio on its way to empty |

Fragments are written in 1 MiB calls, with a sync every 8 MiB, so that a WAL sync queues behind a bounded
burst. The effect on WAL latency is not measured.

## Cost of a checkpoint

`cargo run --release -p tailwater-replica-store --example checkpoint_cost -- DIR APPENDS CHECKPOINTS CHECKPOINTS_PER_SEGMENT`

One thread of a shared 32-core AMD EPYC VM that was also compiling; real files and the LSM row store.
All groups change in each checkpoint, evenly. Appends are 300 bytes of synthetic text, ten to a run.
Times are means of one run each. Reads come from the page cache.

| Arguments | Input per checkpoint | Wall | CPU | Compaction CPU | Hot read (p99) | Open |
|---|---|---|---|---|---|---|
| `62000 120 30` | 18 MB | 204 ms | 196 ms | 16 ms | 33 µs (71) | 5 ms |
| `310000 40 10` | 92 MB | 692 ms | 670 ms | 27 ms | 70 µs (133) | 6 ms |
| `31000 600 100000` (stall) | 9 MB | 110 ms | 104 ms | 90 ms | 280 µs (379) | 5 ms |

- The first two lines fit 6.4 ms per MB plus 77 ms (25 µs a group) per checkpoint. The fixed part includes
  trimming, and argues for checkpoints every 5 s rather than every second.
- In the stall, 2.8 GB and 1.8M fragment rows accumulate. Resident memory is 29.3 MB after 150 checkpoints
  and 30.8 MB after 600.
- The stall run never seals, so each read scans 600 fragment rows, about 0.4 µs each.
- A miss: compaction costs almost as much as the checkpoints in the stall. The likely cause is that new fragment
  rows interleave with those of all groups, so that each level-0 compaction rewrites them all.

## Compression level

Arguments `62000 20 10`, with `COMPRESSION_LEVEL` set; three runs each, the four levels side by side.

| zstd level | CPU per checkpoint | Live bytes at the end |
|---|---|---|
| 1 | 177, 200, 200 ms | 46.5 MB |
| -1 | 164, 169, 179 ms | 64.6 MB |
| -5 | 136, 147, 151 ms | 73.8 MB |
| -1000 (effectively none) | 78, 79, 88 ms | 105.4 MB |

Slightly negative levels are a poor trade: level -1 saves 11% of the CPU for 39% more bytes. The real choice is
level 1 or none. Level 1 is the default, because the bytes share a disk with the WAL and count against
the hot budget. `StoreConfig::compression_level` selects the other. Their effect on append latency is not
measured. Under heavy load, checkpoints now [compress only once a backlog builds](cpu-per-append.md).

Without compression the profile is flat: the allocator takes about 20%, and `memmove` 10%.

## Snapshots

`cargo run --release -p tailwater-replica-store --example snapshot_cost -- DIR GROUPS ROWS_PER_GROUP`

Both sides share one thread, without a network. Values are 150 random bytes. The time includes the
row-store compactions that commits force. Peak memory includes generating the source.

| Arguments | Transfer and install | Receiver's open | Peak memory |
|---|---|---|---|
| `3072 100` | 0.80, 0.84, 0.93 s | 8-10 ms | 138 MB |
| `1 5000000` | 18.3, 21.7, 22.6 s | 5-9 ms | 87 MB |

A delta snapshot fits the protocol as another opening request: the cursor is opaque to the receiver.

## Testing

One test fails each disk operation of a random workload in turn, cuts the power, and compares the recovered store
with a model. It caught each of three planted bugs: no hot-file sync, no directory sync, and no record of
a staged generation. A fourth, deleting a pinned file, was caught by the view test.

The first version reported maintenance as due while any deleted file was still pinned, which would have caused
continuous checkpoints during a long snapshot. A one-second retry delay broke the test that expects the file to go
as soon as the transfer ends. The check now inspects the pins.
