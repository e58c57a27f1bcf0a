# Recognizing a copied data directory

## Problem

An independent tester (a model) stopped a default single node, copied its directory, appended `AAAA`, and restored the copy
after a reboot. The node served after 4 s, and the old offset token read the next append's bytes. Three nodes with a restored
bucket did the same.

All evidence against an old directory was outside it: the freshness marker, WAL positions in the bucket, and the peers' memory.
A cold backup rolls all of those back too. [Our proof](bugs/undetectable-copies.md) that such a copy equals a power loss
assumed that a copy equals its source. That is false for copied files.

## Decision

A node keeps a file that contains its own inode number, birth time, file system ID and volume serial number (e1f546e8).
A mismatch only lowers trust.

| The copy | Its replicas |
|---|---|
| Wins the claim of a clean stop in the original bucket | Are verified: it is a move |
| Records a clean stop, but the bucket is a copy too, has another address, or ignores create-only PUTs | Vote as lost until they rejoin, or an operator runs `cluster recover` or `cluster trust-disk` |
| Any other | Are lost |

The second row cannot use `Trust::Lost`, because that is saved for each replica and cannot be undone. It is a field of the
fingerprint file, which survives restarts and further moves.

`decide_replica_trust` in `crates/trust` now decides from one `Evidence` value. Before, the rules were in three files, and
the directory check merged seven atomic flags that several tasks wrote.

## Options

| Subject | Option | Result |
|---|---|---|
| Directory | The inode and birth time of the directory itself | Rejected: `cp -a backup/. data` changes neither |
| | A file with a new name for each run | Works, but a crash leaves two files or none, which needs rules |
| | **One name, replaced by a rename** | Chosen. The content names the inode, so old content in a newer file is a mismatch too. It is replaced at each start and clean stop, and every 10 s while the WAL grows |
| | Device number, change time | Rejected as part of the fingerprint: a remount and `chgrp -R` change them. [Change times](restores-in-place.md) are weaker evidence now. The file system ID of XFS is its device number |
| | Let a matching freshness marker overrule a mismatch | Rejected: the marker of a machine that a volume has left also matches a backup from that time |
| Bucket | The modification time of `cluster.json` | Rejected: a restore that skips unchanged objects keeps it |
| | The entity tag of a local file | Not enough: `cp -a` preserves the time, and ext4 reuses inode numbers |
| | **An object for each clean stop, which the next run deletes** | Chosen. Any restore must write it again. It costs a PUT and a HEAD for each stop, and a LIST and a DELETE for each start |
| A move during an outage of the store | Give up the claim after 5 s, as an original does | Rejected: three moved nodes would all be lost. A copy gives up only beside voters that have finished their start |

A wrong guess was that every S3 server gives a restored object a new modification time. Ours keeps the time inside the object's file, so a
copy of its directory preserves it. It now returns the file's fingerprint as the version ID. For other servers that is a limit.

## Measurements

- `tests/file-systems.sh` on Linux 7.3 with ext4, XFS, btrfs, tmpfs and overlayfs: all 16 copies were detected (`cp -a`, `tar`,
  overwriting in place, and a btrfs snapshot). None of 20 renames, remounts, changes of group and reads by a backup raised an alarm.
  Serial numbers were tested only against an imitation of sysfs, and never on a cloud volume.
- The model with backups of two and three voters holds in 345,139 and 376,913 states. Without either fingerprint it fails in 12 or 13 steps.
  It has no published positions, so it does not check how `decide_replica_trust` evaluates those.
- The simulator's scenario `file-copies` passes 100 of 100 seeds. With snapshots in place of the copies, 8 of 12 fail.
- Nine expected failures pass once they copy files. The four tests in `crates/cli/tests/cluster/identity/backups.rs` fail on fe32525d.

## What was not achieved

The trust code was meant to shrink. Without comments and tests, it grew from 1,909 to 2,262 lines at 41233222, of which 177 are the two
fingerprint modules. The count covers `crates/trust`, those modules, `replication/directory.rs`, and the node's directory check, run history,
clean stop, `trust-disk`, recovery and presence.

Nothing could be deleted without weakening a promise. Published positions and observers are the only evidence against a snapshot below
the file system, and against the source of a move, whose fingerprint is intact.

Recording a clean stop although the bucket does not answer was rejected at first, because a node cannot know whether its marker will survive.
It is [now done beside a dead voter](bugs/store-outage-loses-clean-stop.md).

## Rules in detail

The [manual](../docs/backups.md) leaves out these details.

### Moves

| What you move | Result |
|---|---|
| The volume itself, or the directory within its file system | That is no copy. The node restarts as usual |
| Directories, while the bucket stays | The first copy that starts from each stop continues by itself, once the bucket answers |
| Directories and the bucket, as for a default single node, or directories while the bucket's address changes | A restored backup looks the same, so the nodes wait. Run `tailwater cluster trust-disk --all`. It closes no stream, so never use it on a backup |
| The directory of a node that has crashed, or that could not reach the bucket when it stopped | The copy catches up from the other replicas. If copies are a majority of a group, run `cluster recover` with all nodes running. It closes the streams, and [keeps every acknowledged append](../docs/recovery.md#what-is-kept) if the copies are of the latest directories |

### How a copy is recognized

The file `fingerprint` in the data directory records properties of itself that a copy does not share. A value that is
unavailable is ignored.

| Property | Used on | Reveals |
|---|---|---|
| Birth time | Every file system that reports one | Copies of files, such as those of `cp` and `tar`, also over an existing directory |
| Inode number | ext4, XFS, btrfs, tmpfs and overlayfs | The same |
| File system ID | ext4 and btrfs | Snapshots of a btrfs subvolume |
| Serial number | virtio and NVMe devices and their partitions, except with btrfs | A volume that was created from a snapshot, if it has another serial number |

The node replaces that file at each start and clean stop, and every 10 s while it writes. A backup from after the last
replacement therefore matches, if it is written over the original files after a crash. The node recognizes it by the change times of
its log and of the file `sentinel`, which no restore can set. That works on ext4, XFS, btrfs, tmpfs and overlayfs.

`chown -R` and `chmod -R` set the same times. They are harmless while the node runs, after a clean stop, and after a crash without a
reboot. Between a power loss and the next start, they look like a restore. Such a node catches up from the other replicas, and a
majority of such nodes waits for `tailwater cluster trust-disk NODE`, which closes no stream. On Kubernetes, keep
`fsGroupChangePolicy: OnRootMismatch`, so that a mount changes no file.

A clean stop also writes an object to the bucket, and records its modification time and version. That object reveals
a copy of the bucket.

If a file system changes these properties by itself, the node takes its directory for a copy, and the table of moves applies.
