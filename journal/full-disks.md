# Disks that rows fill

## Problem

An independent tester (a model) created streams until three disks were full. Nodes exited with `cannot compact the row store: No space left on device`,
one of them 24 times, and adding nodes made the others exit too. The forecast stayed infinite, because it counted only untiered bytes.

The runs below use three nodes with 500 MiB of tmpfs each, `node.memory_budget=512MiB`, 48 groups and `tailwater bench --streams`, on three busy cores. Each ran once.

## Causes

The first guess was that a merge holds one partly consumed table of each input, and that the reserve was too small for that. That is true, but it was
the smaller cause. In the reproduction, a node's rows grew from 256 to 439 MiB in 8 s, *after* it had stopped taking entries.

1. The replica store retains the snapshot of its last commit. A full node stops committing, so a merge of all runs kept every input beside its output. An idle node did the same.
2. Compaction reserved nothing, and any error stopped the node.
3. A moved replica was deleted with one tombstone for each row, which took space before a full merge freed any.
4. A full follower drops entries and so is unhealthy, and the planner rebalanced only healthy groups. New nodes then got nothing.

## Merges

| Option | Verdict |
|---|---|
| Force a checkpoint after each step | Costs writes on a full disk, and leaves the same trap for the next holder of a snapshot |
| The latest snapshot adopts each step | Chosen. A step changes no row, so no reader can notice |
| Every live snapshot adopts it | Impossible if the merge has an input that is newer than the snapshot |

An older snapshot, as of a replica copy, can still retain inputs. A step therefore starts only if twice its output fits into the free space less the retained
bytes, so such steps take at most half of what is free. Appends stop while the widest merge still fits: the largest table of each run, plus two outputs.
With tables of 32 MiB that would be most of a small disk, so a table is now at most 1/128 of the disk. Disks of 4 GiB or more keep the old size.

## Dropping replicas

| Option | Verdict |
|---|---|
| Unlink covered tables, and rewrite the two boundary tables of each run at once | Needs no format change. But with 3,072 groups a replica is usually smaller than a table, so each move would rewrite a table of every run |
| Leave the rows to the next full merge | Frees nothing when it matters, because a full node commits nothing |
| List the range in the manifest, and rewrite a table when that pays | Chosen: at a quarter of dropped rows, or whenever all dropped rows exceed 1/16 of the free space |

A keyspace is never reused, so a dropped range applies to all runs and needs no sequence number. It leaves the manifest once no older table overlaps it.
`lsm-tree` does not export its block index, so the compaction thread counts a boundary table's dropped rows by reading them.

## No space at all

Another program can take the reserve. Writes of tables, manifests, hot files and the WAL now wait and retry, which the health checks treat like a hung disk.
A failed fsync of a hot file or the WAL still stops the node, because the kernel may have discarded the pages.

Deletions write rows too. Purging all 310,000 streams of a smaller cluster first raised the rows from 42 to 49 MiB, and left 37 MiB, presumably the change log and the
tombstones. So a leader refuses deletions and closures below a quarter of the reserve, unless the free space exceeds its rows. That exception keeps deletions
working on a disk that a local bucket has filled.

## Copies that do not fit

A node that rebuilt on too small a disk fetched each missing replica until the disk was full, discarded it, and started again at the leader's next heartbeat. Sixteen copies shared the free space, so all could fail although each would fit.

A copy that has filled the disk is now repeated alone. If it fails again, it waits until the usable space has grown by a sixteenth, or for a minute plus 30 times its duration. Sending each replica's size first would avoid even
the first two attempts, but the source does not know the size of one group's rows.

Snapshots of existing replicas were exempt at first, because they can free space, and so [had the same livelock](bugs/concurrent-snapshots-never-fit.md).
They now take turns too, but wait only for 2 s plus four times their duration, because the source's next upload can make them small.
Deltas that exhaust their shared memory also take turns: eight deltas of which one fits took 10.3 times one delta's bytes, instead of 19.5.

## Dividing the reserve

A full follower that a quorum needed [took all entries of its leaders](bugs/full-follower-fills-its-disk-for-good.md). It recovers only if it can write
its next checkpoint, and stage a snapshot in which its fragments are uploaded. So every other writer stops above the space for those two.

| Writer | Leaves, of the reserve |
|---|---|
| A snapshot that can wait, and spare WAL files but one | All |
| Committed entries, and a snapshot that a quorum needs or that frees some fragments | The size of the untiered bytes, but from 1/16 to 3/8 |
| Entries that are not committed | 1/16 |
| A snapshot or a copy of fragments that frees its own size | 1/32 |
| Entries that add no data, and checkpoints | Nothing |

An entry counts three times until a checkpoint has saved it: in the WAL, in the saved Raft state and in a hot file. Snapshots also leave space for the
unsaved stream bytes, and for the rows that their installation writes.

| Option | Verdict |
|---|---|
| One floor of 3/8 for all entries | Not built. A follower whose disk another program has filled could not take a backlog of a few bytes, so a crash would stop reads |
| No floor for uncommitted entries | Not built. A follower that cannot hear the third voter takes all new entries, although its leader does not need it |
| Count the entries that a follower has taken since its disk filled | Not built. The count needs a rule for forgetting uploaded bytes. The untiered bytes are that count |
| Take the unsaved size from the shard's memory budgets | Failed in the simulator: they omit entries that wait for a commit or a batch |
| Copy the live fragments out of a file that a discarded snapshot has left sparse | Needs space, and skips a file that is half live. On a low disk, a snapshot of several pages now gets files of its own |

The simulator's scenario `finite-disks` has a reserve of 1 MiB, and disks that keep their sizes through an outage of the store, a crash and the recovery. With the
floors alone, 1 of the first 12 seeds failed, then 1 of 100, then 2 of 300. It found these causes, and 300 of 300 seeds pass without them:

- A restarted node took a backlog before its first measurement of the disk.
- Each shard took the node's whole allowance in one message.
- A large frame got a WAL file of up to twice its size, which stayed in use. Spare files stayed for up to a minute, and kept the node full.

## A bucket on the node's disk

| Output | Leaves free |
|---|---|
| A new run of the archive, or a merge by size | The limit for appends. A new run ends early, and a merge takes fewer runs |
| Any table, as of a merge that erases names | Half of the reserve, so that deletions continue while the replaced tables stay |
| A rewritten, repaired or restored object | [Up to 40 MiB](erasure-plans.md#rules-in-detail) |
| An upload | Nothing. Appends stop while all untiered bytes still fit, in addition to the reserve |

A merge reserves its whole output first. One that loses that space is abandoned, and its tables are deleted after `tiering.gc_grace`.

## Placement

Nodes report the size of their rows, and the size at which the rows alone would fill the disk. Untiered bytes do not count, so an outage of the store moves nothing.

| Option | Verdict |
|---|---|
| Shares in proportion to the disks | Would unbalance the CPU load while every disk has space |
| Remember that a node was full | A new coordinator forgets it, and moves the replicas back |
| Extrapolate each node's growth | Groups are hashed, so all nodes grow by the same percentage, and the fullest is the first to stop. The rate adds only noise from merges and moves |
| Receive below 70%, and shed above 90% | Chosen. It has no state, and the gap exceeds the quarter by which a merge changes the size |

## Results

| Run | Before | After |
|---|---|---|
| Fill three disks | One node exited after 34 s | No exit. Free space never fell below 172 MiB in samples 8 s apart |
| Add three nodes | 36 moves stayed pending | All moves finished within 12 s, and each old node had freed 77-95 MiB of 270 |
| Another program takes all free space under load, for 45 s | Not run | No exit; all reads succeeded, and appends resumed |

## What remains

- A backlog or a snapshot that does not fit stops a group that needs this follower, until space is freed or the other voter returns. It also stops the appends
  of the worker's groups that share its bit in the heartbeat.
- A node that another program has left with less than 1/32 of its reserve waits for space.
- The simulator's rows take no disk space.
- Cells get their groups by node count, not by space.
- The planner assumes replicas of equal size.
- On a large store, a full merge can hide the growth from the forecast's five minutes.
- A leader with space accepts deletions although two followers have none. They then wait as above.

## Rules in detail

The [manual](../docs/runbooks.md#a-disk-is-filling-up) leaves out these details.

`tailwater_minutes_until_appends_refused` extrapolates the last five minutes' growth of the rows and the untiered bytes.

A node keeps a *reserve* of 128 MiB plus 12% of `node.memory_budget` for checkpoints. It also keeps the space that a merge of all its rows
would need, which is a few percent of a small disk and a few hundred MiB of a large one.

| Free space beyond that for merges | The node |
|---|---|
| Below twice the reserve | Drops its copies of uploaded bytes early |
| Below the reserve | Hands over its leaderships. A group without a quorum of other nodes answers appends and creations with 503 `hot_budget_exhausted`. Reads, closures, deletions and uploads continue |
| Below a quarter of the reserve, and below the size of the rows | As a leader, also refuses closures and deletions. Evictions to the archive wait if it leads, or its quorum needs it. All these take space until the next merge |
| None at all, because another program has taken it | Waits with its writes, as on a hung disk, and continues when space is free |

Add nodes or enlarge the disks; service returns without a restart. A node whose rows exceed 90% of the space available to them gives replicas to
nodes of its cell that are below 70%, as far as the zones allow. Repairs and drains may fill a destination completely. A moved replica's space is free within seconds.
Deleting streams is a slow remedy: their names stay on disk for `storage.catch_up_window`, and their tombstones until the next [erasure round](../docs/tiering.md).
