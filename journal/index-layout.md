# Index layout and the cost of apply

## Problem

A group keeps 5 million streams for 90 days, and a retry of any earlier sequence number must get its original offset.
Memory must not grow with any of that. `apply` runs on three replicas for every append, and with 3,072 groups its data
is rarely in a CPU cache. The budgets were 200 B of rows per chat stream and well under 1 µs per append. The resulting
layout is in [docs/formats.md](../docs/formats.md#rows).

## Layout

Only the chosen layout was built. The alternatives in this table were reasoned about, not measured.

| Question | Chosen | Rejected |
|---|---|---|
| Stream key | The name: one lookup, and prefix listing is a scan | Name to ID, then ID to row: two dependent loads for an idle stream |
| Extents | 16 inline; a full list becomes an immutable page | A row per extent repeats a key for each. An unbounded list makes each checkpoint of an old stream cost its history |
| Receipts | The last one in the row, recent ones in the append buffers, the rest in segments, found by `(first sequence number, segment)` | A row per append is about 3 trillion rows. A window breaks the promise |
| Producers | 4 inline, then a row each | Always separate: a second lookup for every append. Always inline: unbounded |
| Expiry index | Written at creation, moved only by an `Expire` that finds it early | Moving it on append adds a deletion and an insertion per stream per checkpoint |
| Retention period | In the `Expire` command; the index holds the last append time | A deadline in the row would make rows depend on a node setting, and a changed setting would need a rewrite |
| Sessions | 256 bucket rows of 16, least recently used evicted, an eviction index per bucket | In the header: 4,000 sessions rewritten by each checkpoint. A row per session: eviction needs an order, so a scan or more loads inside apply |

Apply reads only stream, producer and session rows. It writes pages, index rows, tombstones and the manifest without
reading them, so they never enter the cache.

One eviction index for the whole group would let any eviction refuse the in-flight requests of unrelated gateways.
Instead, a session copies its bucket's index when it is added, and later evictions do not affect it.

An append can need two rows, and the key of the second depends on the first. With a full cache, each load could evict
the other row forever. So a pending load also pins the other rows of its operation. The property test runs a replica
with a cache budget of zero.

**Measured size**, for a 40-byte name, a 36-byte producer ID, two extents, stream ID 5,000,001 and segment 100,000:
stream row 41 + 91 B, expiry row 12 + 42 B, **186 B** in total. This excludes the row store's key prefix and
compression. The two copies of the name and the producer ID are 116 B of it. A cached row takes 416 B of memory.

## Apply

Each stream has one contiguous buffer per interval between seals and captures. A capture moves a group's buffers into
an `Arc` and encodes its dirty rows. Sorting and building fragments happen off the shard, without copying stream bytes.

`cargo bench -p tailwater-streams --bench apply`: 3,072 groups, 300-byte idempotent appends to uniformly random streams,
a checkpoint every 800,000 appends. Uniform choice is the worst case for CPU caches; skewed traffic was not measured.
The machine was a 32-core AMD EPYC VM with 32 MiB of L3, shared with compilers at a load average of 12 to 26, so the
figures are noisy. Variants ran alternately, with 40,000 streams. Each adds to the one above, except the last.

| Variant | ns per append, every run | Median | Kept |
|---|---|---|---|
| Buffers that start small and double | 1295, 1074, 1220, 1484, 1252, 863 | 1236 | |
| Capacity from the stream's previous run; room for 32 receipts | 1196, 889, 1120, 1118, 944, 826 | 1031 | Yes |
| Prefetch instructions for the group, the row and its buffers | 1042, 996, 904, 1181, 895, 807 | 950 | Yes |
| Start the row's cache miss before the group's has finished | 902, 865, 1111, 994, 990, 845 | 946 | No: no gain |
| Prefetch the groups and rows of 100 entries, then apply them | 730, 751, 729 | 730 | No: see below |
| The kept version with 8-byte appends | 922, 723, 726 | 726 | |

The capacity estimate won all six pairs, and costs up to 16 KiB of unused capacity per stream that changed since the
last checkpoint. The prefetch instructions won four of six, which is within the noise.

One run of the kept version, in ns per append:

| Streams | Apply | Capture | Finish |
|---|---|---|---|
| 100 | 575 | 0 | 0 |
| 4,000 | 431 | 1 | 2 |
| 40,000 | 1109 | 44 | 16 |
| 400,000 | 1727 | 335 | 169 |

**The target, well under 1 µs, is missed at 40,000 streams: about 0.95 µs.** An append does one hash lookup. It
allocates only when it starts or grows a buffer, which at 400,000 streams (two appends per checkpoint) is frequent.
Cloning the command's `Bytes` for the tail event also allocates, if they were not shared before.

Wrong guesses:

- The first estimate was four dependent cache misses of 100 ns each. The first runs took 1,862 ns with glibc's
  allocator and 1,524 ns with mimalloc, which the server uses (one run each).
- Doubling a buffer was assumed to be negligible. In the first profile, copying, reallocation and page zeroing were
  about half of the time spent in apply.

Still to try:

- **Prefetching across a batch** is the clearest remaining gain. It needs the shard to decode the committed entries of
  several groups before it applies any, and the shard applies group by group.
- One append log for the whole shard would turn the scattered writes into sequential ones. It moves a copy to the
  checkpoint thread, and reads would need an index of each stream's appends. Not built.

## Rules in detail

The [manual](../docs/formats.md) leaves out these details.

### Files

| Path | Content |
|---|---|
| `wal/` | The log of all groups. An empty file with the suffix `.tmp` marks the file of the same name as incomplete |
| `rows/` | A manifest and [sorted tables](../crates/storage/src/rows/lsm/table/mod.rs), with all checkpointed state except stream bytes. The first start converts the `lsm-tree` tables of releases 0.1 and 0.2, one at a time |
| `hot/` | Unframed fragments in the segment format, in files of up to 64 MiB. `hot/initialized` reveals a lost row store |
| `archive/` | Unsynced copies of [archive tables](../docs/formats.md#archive-tables), named by their group and key. A stopped node's can be deleted |
| `identity`, `identity.backup` | The node, the cluster, the map version of its admission and a random ID of the directory; either copy restores the other |
| `cluster-versions/` | An empty file for each cluster version that the node has adopted. A binary refuses the directory unless it supports the highest |
| `cluster-map`, `object-store`, `last-heartbeat`, `owner-session`, `retention`, `runs`, `obsolete-positions`, `clean-stop`, `claim-attempts*`, `founder-runs` | State of earlier runs |
| `fingerprint` | Its own [fingerprint](copied-directories.md#how-a-copy-is-recognized), that of the last clean stop's object, whether the directory still counts as a copy, and the known change times of `sentinel` and `wal/` |
| `sentinel` | A file that the node never changes, so that its change time reveals a restore |
| `rejoining`, `outdated` | Flags: a catch-up after a loss of trust is unfinished; a later directory of this node is known. `outdated` can list the generations from before that catch-up |
| `diverged/` | The saved state of [diverged replicas](../docs/runbooks.md#a-replica-has-diverged), as JSON lines with Base64 values: the `header` and `raft_state`, each row's `key` and `value`, and then the bytes that are in no object, with their `stream`, `offset` and `data` |
| `LOCK`, `DUPLICATE`, `DAMAGED`, `quarantine/` | The process lock, and [recovery](../docs/recovery.md) state |

The freshness marker is a file in `/dev/shm`, named by a hash of the directory's path. It has a locked record for each node of each
cluster, with the last WAL position and an ID that lasts until the next reboot. A second record has the directory's ID, and a start with another one counts as a reboot.
From a start on an untrusted directory until one of its replicas is verified, that record also has the earlier position, so the latest directory can return as unverified.

### Objects

| Path | Content |
|---|---|
| `cluster.json` | The group count, inherited epochs and restored branch; since version 3 also a CRC32C of them, and since version 4 the partition delimiter |
| `cluster-versions/` | Empty objects `<version>-<attempt>`, written before the cluster gets a version above 3. A restore needs the highest version |
| `owners/` | Heartbeats and ownership probes. The low 24 bits of a heartbeat's sequence number are random |
| `runs/` | Empty records that attribute the keys of a process run to a branch. They are written again after a rollback |
| `positions/` | Each node's last published WAL position and its branch, as a key that ends in `-complete` unless a rejoin is pending. Those of other branches stay until the cluster is `owner`. The object lists the generations of its replicas that are not lost, or none after `cluster claim-bucket` of release 0.2. That of a disk without replicas is empty. So is a removed node's, which has run 0 and the map version of the removal |
| `claims/` | For each clean stop, the marker ID of its successor, twice; never delete one |
| `claims/stops/` | One object for each cleanly stopped node, which reveals a copy of the bucket. The node's next run deletes it |
| `recoveries/`, `unconfirmed/` | Records and [saved operations](../crates/node/src/forced_recovery/unconfirmed.rs) of `cluster recover`. Since version 2, a record names the epoch that each epoch continues. Version 3 adds the last epoch that started from copies, and the last that discarded another copy |
| `lost-tables/<group>` | In an envelope of version 1, the keys of the tables whose [loss is accepted](row-archive.md#a-lost-table). The leader deletes it once no table is missing |
| `accepted-loss`, `probe` | A marker of `--accept-loss`; a test upload |

### Recovery of the log

[Recovery](../crates/storage/src/wal/recovery.rs) replays the newest chain of complete frames that reaches the
checkpoint. The log is *verified* if the freshness marker names one of its last two frames. It is *lost* if the marker
names another, the chain is broken, or there is no marker and the next frame is corrupt. Otherwise it is *unverified*. A
corrupt file is never recycled, because a later recovery would take it for a lost frame. Version 1 batches have no
generations, so their replicas open as unverified. In version 2, a generation names no run.

A checkpoint that creates, replaces or removes a replica is named by a WAL record, from version 3 on. If that record does
not match `rows/`, or an entry does not continue its log, `rows/` counts as corrupt.

### Row contents

| Tag | Key fields | Value |
|---|---|---|
| `s` | Stream name | The stream's state, latest extents and first four producers. Since version 5 of the local rows, a JSON fork's has the requested offset and sub-offset. Since version 6, it has the barrier index and the end of the TTL hold, unless both are zero |
| `n` | Stream name | The stream's [attributes](../crates/streams/src/metadata_update.rs), if it has any. Its `s` row has their version and segment, its metadata version and the time of its last update |
| `q` | Stream ID, producer ID, epoch, end sequence number, next segment | The same for a producer's sequence numbers. The end of an epoch writes its last page |
| `t` | Segment, stream ID, start of the trimmed range, 0xFE and the version that replaced attributes, or 0xFF | A tombstone that awaits erasure. Since version 4 of the local rows, a deletion's has a hash of the name, by which [creation tokens are renewed](../crates/streams/src/removal_search.rs) |
| `v` | Feed's serial number, queue index | An event in a feed's [outbox](../crates/streams/src/feeds/outbox.rs). The header has the feeds, and the attributes of the hidden stream `__ds/feeds` have a copy for a restore |
| `g` | Hash bucket | Router sessions, each with at most 4,096 outcomes and 1 MiB of their names and types |

A stream has an extent for every segment in which it changed, even without new bytes. Appends do not move the
time-indexed rows, so one can be due early. `r`, `i` and `w` use the group's
[service clock](../crates/replication/src/leader_clock.rs). Release 0.1 indexed TTLs under `d`. A producer without a
segment is fenced: its epoch is the lowest that can still start.

The header starts with the cluster version that the group's log has activated, which selects the rules of apply. Every
log starts at version 1. The entry `ActivateVersion` raises it, and in logs of release 0.2 the first entry with an
incarnation condition raises it to 2. From version 3 on, a recovery and a restore add the entry `ReserveStreamIds`, which
starts the epoch's stream IDs at a random number. From version 2 on, the header holds the group's
[last removals](../crates/streams/src/removals.rs), and from version 3 on it also has the time of the group's last update, and the two sums of the
[state checksum](../crates/streams/src/checksum.rs). The Raft state of a diverged replica ends with the index at which it differed.

Since version 6 of the local rows, a group's own row can end with the ranges of segments that the node retains for [missing objects](bucket-ownership.md#repair-of-missing-objects).

In a segment, the metadata of a run that set a stream's attributes [starts with them](../crates/types/src/metadata.rs). A merge keeps the last ones.

### Archive tables

Tables have their keys from the same sequence as segments, and a restore skips them. A deletion marker has a sequence number.

A table is a sequence of zstd blocks and an 8-byte trailer: `TWA`, the version (1) and four zero bytes. A block holds
about 32 KiB of records, which are sorted by name. A record is a stream's name and at most 64 KiB of [its rows](../crates/streams/src/archive/record.rs), each
with a length. The table has no index of its own. Its [index pages](../crates/archive/src/index.rs) are replicated rows,
each for about 2,048 names.

The [filters](../crates/archive/src/filter.rs) are the binary fuse filters of `xorf` 0.13. The first has the low half of
each name's 128-bit XXH3, and the second has the high half, so one absent name in 16 million passes both. The first also
has the 64-bit XXH3, with seed 1, of each prefix that ends with a slash and has at most *directory depth* slashes.

### Peer connections

Each side of a TCP connection sends `TWPR`, a 4-byte version and a
[handshake](../crates/server/src/transport/handshake.rs). A [frame](../crates/server/src/transport/frame.rs) is a length
(4), a CRC32C (4) and its payload. Bit 30 of the length continues a message in the next frame. Bit 29 marks a chunk of a second
sequence of frames, which carries the messages above 32 KiB so that others can overtake them. Bit 31 marks a
[compressed block](../crates/compression/src/lib.rs), whose checksum is that of the original messages. Chunks are not compressed. A connection carries one control request, or
[messages](../crates/types/src/message.rs). Nothing is retransmitted above TCP: each possible loss is
reported as a *link reset*, after which Raft and the routers send again. Only relayed pings, pongs and reports of delayed requests,
which are repeated anyway, can be lost without one. At most once a second, the receiver acknowledges a read with a
[signal](../crates/server/src/transport/connection.rs). A sender that gets none for about 10 s reconnects, even if a proxy keeps the connection open.

Each node opens its own connection to send. If both have done so, the one with the lower ID names its connection in a signal. The other
then ends its own without a loss, and continues on the named one, which now carries both directions.

The handshake of a message connection, and each control request, names the range of cluster versions at which its sender
can run. The receiver refuses it unless its own range overlaps. Only a version probe is always answered. Handshakes,
heartbeats, reports and control calls are [extensible](../crates/types/src/extensible.rs), and a node skips messages that
only a later release knows.
