# Repair after disk damage

## Problem

Damaged rows, hot files or the identity file stopped the node until an operator emptied its directory. A damaged
fragment failed every upload of its group, and every checkpoint once its file was due for copying. Both were found by
reading the error paths. The options below were reasoned about; only the chosen ones were built and tested.

## Hot files

| Option | Verdict |
|---|---|
| Empty the node | Copies every group for one bad sector, and destroys intact copies of all other groups. |
| Discard the replica, mark it lost, then fetch a snapshot | Destroys first and repairs second. Two replicas with damage in different places would become a lost majority. |
| Fetch only the damaged fragment | Fragment boundaries differ between replicas, so it needs a new transfer and a new way to splice rows. |
| Keep the replica and swap in a peer's snapshot (chosen) | The log, term and vote are in other files and are intact, so no trust is lost. It reuses the snapshot path. |

A peer's checkpoint is usually behind the damaged replica's applied index. The replica therefore stops compacting its
log, tells its peers the lowest index that it can replay from, and applies its log again after the swap. The same message
keeps leadership from returning to it. The cost is a whole snapshot of one group for one fragment.

Two first attempts failed in tests:

- Peers forgot a damage report only after 3 s. When a second replica was damaged in that time, it found no intact peer
  and returned a corruption error although one existed. A repaired replica now withdraws its report.
- A replica never fetched from a peer that had reported damage. After a transient read error on all three, none could be
  repaired. Snapshots are verified anyway, so such peers are now the last resort.

## Rows

One tree holds all groups, and a damaged table blocks its compaction, so the unit of repair is the node.

Asking the peers for a healthy quorum before emptying the node would deadlock after a power cut to the whole cluster:
the peers need this node's vote to elect anyone. The node instead always moves its files aside, which destroys nothing,
and deletes them when it is restored. It executes itself again, because its threads cannot be stopped one by one.

Row damage is not scrubbed: a scan would pass through the block cache that requests depend on.

## Identity

Fetching it from the seeds cannot prove that the directory belongs to this node. A second copy can, and costs one write.

## Full follower

A follower used to take entries until a write failed. Dropping entries whenever the disk is full deadlocks a full
cluster, because the commit of an upload is an entry too. It drops them only while the other voters have room, and
replaces them with snapshots, which may use most of the reserve if they free fragments.

## Rules in detail

The [manual](../docs/runbooks.md#a-disk-is-corrupt) leaves out these details.

Every file is checksummed. Reads find corruption, and a scrub also checks untiered bytes.

| Fault | The node |
|---|---|
| Corruption in `hot/` | Copies the affected replicas from peers |
| `rows/` is corrupt, unreadable, missing or older than `wal/` | Moves its files to `quarantine/` until it has copied all replicas. After three incomplete attempts it stops: replace the disk |
| Corruption or a bad sector in `wal/` | Keeps the intact prefix, and catches up before it votes |
| A failed fsync, or a write that fails although the disk has space | Stops; restart it |
| An fsync, a row load or a read of `hot/` takes 750 ms and three times as long as on a peer, or a checkpoint hangs for 10 s | Hands over its leaderships |
| The disk is [nearly full](../docs/runbooks.md#a-disk-is-filling-up) | Also stops taking entries and snapshots, unless another voter is down, unverified or stalled. A snapshot then leaves three eighths of the reserve. Its groups count as under-replicated. If a quorum is full, appends get 503 while uploads continue |

A block of `wal/` or `rows/` has a bad sector if its reads fail for 320 ms, and again after a synced write has succeeded. If that
write fails too, the node changes no file, and stops or fails the read.

Without an intact replica, the affected reads fail or the node stops, and corrupt hot files block their group's uploads.
A read gets 500 `storage_corrupt` if every replica has found wrong bytes, and 503 if one has had only I/O errors.
A single replica with a corrupt WAL needs `cluster recover`. A quarantine is deleted early if the space is needed and
every group has a leader.
