# Catch-up that does not depend on history

## Problem

A leader keeps log entries only in memory: about 30 MiB for each worker while a follower is down, which is seconds of
a busy node's traffic. After any real restart a follower therefore needed a snapshot of every group, and a snapshot was all
of the group's rows. At 5 million streams for each group, a ten-minute absence would copy the node's whole row store.

## Options

Only the last was built; the others were reasoned about.

| Option | Verdict |
|---|---|
| A longer WAL with a sparse index | The WAL mixes all groups and holds uncompressed bytes that are already in the bucket. Ten minutes at the peak are 72 GB for each copy. |
| The row store's sequence numbers | No extra writes, but finding the newer rows scans the group, and compaction drops deletions. |
| Comparing hashes of key ranges | Works after any absence, but reads every row on both sides. |
| Recording keys only while a member lags | Misses the interval before the lag is noticed, and the follower's base is its checkpoint, not its log. |
| Recording the keys that each checkpoint changed | Chosen. |

## Design

- **One queue for the node, and a linked list for each group.** Expiry deletes from the queue's front and updates no
  group. A missing link simply means a full snapshot, so there is no "oldest usable index" to keep right.
- **Keys only.** Values come from the source's checkpoint, so a row that changed in 120 checkpoints is sent once.
- **Rows and fragments have separate generations.** A delta stages fragments like a full snapshot, but changes the rows in
  place. Those rows wait in memory for the installing checkpoint, under a node-wide budget, because it must be atomic.
- **The source keeps no key set.** Each page walks the list again and keeps the lowest 4,096 keys after its cursor. That
  is quadratic, but the receiver's budget bounds it, and 64 transfers need no more memory than their pages.

A delta is right if rows are a function of the log, which the simulator already checked, and if the receiver's checkpoint
lies between the base and the source's index when it is installed. Two cases break the second condition and are refused:
a repair, which may move a replica back, and a base that was removed or replaced during the fetch.

## Measurements

One group, a follower killed during 100,000 chat appends (13 minutes of a group's peak), all of them uploaded before it
returned.

| Streams in the group | Delta | Full snapshot |
|---|---|---|
| 50,000 | 179,365 B | 6,074,182 B |
| 5,000,000 | 183,539 B | 573,412,730 B |

Recording costs 48 B of uncompressed keys for each created stream. Its CPU cost was not measured separately.

## What it still costs

A delta resends every fragment that is in no object, also those that the follower has. Normally that is under a minute of
bytes, but during a store outage it is the whole backlog. It also drops the follower's local copies of uploaded segments.
A [later fix](bugs/follower-never-catches-up-in-outage.md) keeps the sealed segments during an outage.

## What the measurement found instead

One group could not be populated: 3,500 creations a second. The leader prefetches a proposal's rows, but a follower
loaded one row, applied one entry and missed again, so it fell 300,000 entries behind and then throttled the group.
With 3,072 groups, their misses overlap and hide this. A follower now prefetches 256 entries after a miss.
The group then took 36,000 creations a second with the followers in step, on a machine that was somewhat less busy.
