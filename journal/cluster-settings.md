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
