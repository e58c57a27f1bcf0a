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
the first two attempts, but the source does not know the size of one group's rows. Snapshots of existing replicas are exempt, because they can free space.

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
| Below a quarter of the reserve, and below the size of the rows | As a leader, also refuses closures and deletions, which take space until the next merge |
| None at all, because another program has taken it | Waits with its writes, as on a hung disk, and continues when space is free |

Add nodes or enlarge the disks; service returns without a restart. A node whose rows exceed 90% of the space available to them gives replicas to
nodes of its cell that are below 70%, as far as the zones allow. Repairs and drains may fill a destination completely. A moved replica's space is free within seconds.
Deleting streams is a slow remedy: their names stay on disk for `storage.catch_up_window`, and their tombstones until the next [erasure round](../docs/tiering.md).
