# The write-ahead log

## Problem

Every append waits for a WAL sync on a quorum. A 2-core node makes thousands of group commits a
second, so CPU time per commit matters as much as latency. Recovery must also tell a torn write
(harmless) from damage (the node must stop voting).

## How to sync

`cargo run --release -p tailwater-storage --example wal_commit -- DIR`, on a Firecracker VM (AMD
EPYC, ext4 without a journal, virtio disk with a write-back cache and no FUA) while other jobs were
compiling. Methods alternate every 50 commits; 1,000 commits each. Ranges cover three runs, in µs.
CPU is the calling thread's only.

| Method | 4 KiB p50 | p99 | CPU | 64 KiB p50 | p99 | CPU |
|---|---|---|---|---|---|---|
| Buffered append + `fdatasync` | 368-423 | 848-1,125 | 132-172 | 427-467 | 728-859 | 168-201 |
| Pre-zeroed, buffered + `fdatasync` | 170-220 | 421-483 | 71-72 | 193-235 | 422-453 | 87-93 |
| Pre-zeroed, `O_DIRECT` + `fdatasync` | 161-206 | 433-465 | 59-63 | 173-220 | 362-402 | 64-69 |
| Pre-zeroed, `O_DIRECT` + `O_DSYNC` | 153-205 | 362-404 | 58-62 | 175-225 | 334-436 | 63-71 |
| The WAL, with encoding and file switches | 154-206 | 361-408 | 63-66 | 200-252 | 451-520 | 85-95 |

- Pre-zeroing alone halves both latency and CPU: no extent or length changes during a commit.
- `O_DIRECT` alone saves a further 9-12 µs of CPU at 4 KiB and 23-26 µs at 64 KiB, and keeps the log
  out of the page cache.
- `O_DSYNC` was expected to win by saving a system call. Its p50 and CPU are the same within noise,
  probably because a disk without FUA needs a separate flush either way. Its p99 at 4 KiB was 60-70 µs
  lower, but so was that of the WAL, which uses `fdatasync`. It is worth retrying on a disk with FUA.

Chosen: pre-zeroed, `O_DIRECT` + `fdatasync`. Where a filesystem refuses `O_DIRECT`, the same code
runs buffered. A small commit costs 1-4 µs of CPU above the bare system calls. A 64 KiB commit costs
21-26 µs more (two copies and 128 checksums, not profiled separately), or 5% of a core at 120 MB/s.
The floor of 60 µs per commit dominates: 5,000 commits/s take 30% of a core. Only committing less
often can reduce that.

## Format

These alternatives were reasoned about, not measured.

| Option | Verdict |
|---|---|
| Pack commits into a shared last block | Rejected: it rewrites synced bytes. Frames are padded to 4 KiB instead. |
| One checksum per frame | Rejected: a flipped bit in the last frame looks like a torn write. A checksum per sector tells them apart, for 4.7% of the space. A device that tears inside a sector is reported as damaged, which is the safe error. |
| Rename files when recycling them | Rejected: it puts a directory sync on the commit path or needs a protocol to avoid it. Frames carry their own order. |
| Zero files when recycling them | Rejected: it doubles the writes. Every sector names its run and frame, so neither stale content, remnants of an earlier torn write nor user payload can complete a frame. |
| Truncate the log after damage | Rejected: a second crash would find a clean log. The first new frame links to the intact prefix, and the evidence stays until that frame is durable. |
| A store ID in the marker | Dropped: a random run ID already identifies the log. |
| 64 MiB files | Rejected: 100 idle nodes would take 12.5 GiB. A file switch only opens a spare file, so 4 MiB files are cheap. |

Two rules are easy to miss. Recovery syncs what it reads, because after a process crash the last
frame may exist only in the page cache. A verified recovery also advances the marker to that frame,
because the node may acknowledge it without writing anything new.

## Do the tests detect mistakes?

The property tests passed on their first run, which proves little, so six rules were removed one at
a time: syncing before reading, the frame ID in each sector, advancing the marker, retaining the
newest file, detecting a damaged tail, and quarantine after damage. The tests caught five. Removing
the quarantine went unnoticed, and has its own scenario now. One longer run (15,000 histories of 20
crashes, 30,000 bit flips, 30,000 truncations) also passed.
