# Changing settings without a restart

## The problem

Every setting was read once, from each node's own configuration. The advice for a stalled bucket, to raise `storage.hot_budget`,
therefore took a rolling restart of a cluster that was about to refuse appends.

## Where the values live

| Option | Result |
|---|---|
| In the cluster map | Chosen. The map is committed in the metadata group, saved on every node, given to joining nodes, and repaired after a forced recovery. The settings needed no new command, message or file |
| A command and a row of their own in the metadata group | The same distribution, caching and repair would have been written a second time |
| Reloading each node's file | Nodes can differ unnoticed, and an operator must reach all machines |

A map without settings keeps format 2, byte for byte, so its checksum and the entries of old logs are unchanged. Format 3 belongs to cluster
version 3, at which every node of this release runs. Values are stored by key, and a node keeps but ignores the keys that it does not know. A key of a
later release therefore needs no new format.

## How they take effect

The threads that use a value read an atomic override beside their configured one, at each use. Nothing is notified, so no
service can miss a change. Two timers had to follow: an open segment's deadline is computed again when the interval changes, and so is
that of the next checkpoint. Otherwise a mistaken `tiering.flush_interval=10h` could not have been corrected for ten hours.

Only settings on which no promise depends can be set, because nodes learn of a change at different times. That excludes
`streams.erasure_deadline` and `tiering.takeover_delay`. `streams.retention` has its own agreement. `node.memory_budget` sizes caches and
queues that are allocated at the start. The intervals of merging and deletion are periodic timers of each led group, and are not
included yet.

## Rules in detail

The [manual](../docs/configuration.md) leaves out these details.

An unknown `TAILWATER_*` variable is an error, like an unknown key. A duration is at most 100 years.

| Key | Default | Meaning |
|---|---|---|
| `cluster.seeds` | None | Peer addresses of any members. A joining node asks every address of a name |
| `cluster.repair_timeout` | `5m` | Silence, or restarts without a run of a tenth of this, after which a node's replicas are rebuilt elsewhere |
| `storage.catch_up_window` | `30m` | Longest absence after which only changed rows are copied; `0s` always copies all |
| `tiering.archive_delay` | `1d` | Idle time after which a stream's [rows move to the bucket](../docs/tiering.md#the-row-archive); the erasure deadline does not cap it |
| `tiering.gc_grace` | `5m` | Delay before a replaced object is deleted; `0s` is safe |
| `tiering.takeover_delay` | `1d`, at most a seventh of the erasure deadline | How long a [possible copy](bucket-ownership.md#states-and-claims) deletes nothing |
| `streams.erasure_deadline` | `7d` | Limit for [erasure](../docs/tiering.md#erasure), `30s` to `3650d`; caps `tiering.*` durations at 1/32 of it |
| `object_store.url` | `objects/` in the data directory | `s3://`, `gs://` or `az://` with `bucket/prefix`, or `file:///directory`, without `#` or `?`; required with several seeds |

| Key | Minimum | A change applies to |
|---|---|---|
| `storage.hot_budget` | `1MiB` | The next append |
| `tiering.flush_interval` | `100ms` | Bytes that are not sealed yet |
| `tiering.hot_retention` | `0s` | All uploaded bytes |
| `tiering.compaction_rate` | `1MiB` | The next merge or erasure |
| `cluster.repair_timeout`, `cluster.move_timeout` | `1s` | Current and later absences and moves |
| `cluster.move_concurrency` | `1` | Later moves |
| `http.long_poll_timeout` | `100ms` | Later long-polls |
| `http.sse_rotation_interval` | `0s` | Later SSE responses |

The changes of one command are committed together in the metadata group, so it needs that group's quorum and an `admin` token.
Running nodes normally have them within a second. An override wins over a node's file, environment and command line. It
survives restarts, but a [restored](../docs/recovery.md#cluster-restore) cluster has none. All other keys, including `node.memory_budget`, need a
[rolling restart](../docs/operations.md#rolling-restart).
