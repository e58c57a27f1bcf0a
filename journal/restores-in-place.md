# Recognizing a backup that is written over its source

## Problem

An independent tester (a model) copied a running node, appended, and killed it within 10 s. It then wrote the backup over the existing files and
the bucket, and rebooted. The [fingerprint](copied-directories.md) had not been replaced since the backup, so it matched, and offsets got other bytes.

## Options

| Option | Result |
|---|---|
| Replace the fingerprint more often | Shortens the window. Only a new file for each commit would close it |
| Replace it when a backup reads it, by inotify or a lease | Not built. It misses a backup from a file system snapshot, and a crash during the backup. A lease makes non-blocking opens fail |
| The change time of one constant file | Not enough: `rsync` skips unchanged files |
| The change time of the WAL files | The node's own writes set it, and it is not synced |
| **A constant file's change time, and WAL change times that differ from the modification time** | Chosen. A tool that copies everything touches the first. One that skips must revert a WAL file or delete one, and then sets a modification time |

WAL files used to get their names by a rename, which also separates the two times. They are now created under their names, beside a flag file. That
costs one more directory sync for each new file, normally in the background.

## False alarms

`chown -R` leaves the same times as a restore. Excusing a change that touches every file would be unsound, because a restore is often followed by `chown -R`.
So the evidence counts only where nothing else shows that the WAL is complete. A matching fingerprint proves that the files are from the last run,
so that run's freshness marker or stop record overrules it. A running node saves the new times itself.

What remains is a change of attributes between a power loss and the next start. The replicas then vote as lost without losing their trust, and a majority
needs `cluster trust-disk`. Before, it continued by itself. That is the price of this fix.

## Measurements

`tests/file-systems.sh` ran on Linux 7.3 with ext4, XFS, btrfs, tmpfs and overlayfs. All 35 restores of a hot backup were detected: `cp -a`, `cp -r`, `tar`,
`tar --overwrite`, `rsync -a`, with `--inplace`, and with `--checksum` too. None of 30 power losses, reboots, renames, remounts, backups and changes of group raised
an alarm. The power loss is a copy of the mounted image, so on tmpfs and overlayfs it is only a crash.

## Limit

A tool that writes only the changed blocks and sets no time leaves what the node's own write leaves before a power loss. The periodic replacement of the
fingerprint stays, and reveals it after 10 s.
