# Keeping the last copy of a lost object

## Problem

If the bucket loses an object, the replicas' segments may be its last copy. A node could trim only a prefix of a group's segments, so it
kept everything after that object, and each snapshot carried all of it. Two fixes had traded one failure for another:

- 842b260 omitted those segments from snapshots above twice the hot budget. Catch-ups then [destroyed the last copy](bugs/snapshot-bound-loses-repairable-bytes.md).
- 35978075 suspended that bound while repairs waited. Replicas then [did not catch up](bugs/unbounded-snapshot-never-catches-up.md), and an unrepairable object still lost its surviving part.

## Options

| Option | Result |
|---|---|
| Remove the bound | No loss, but disk use and snapshots grow without limit |
| Upload the surviving segments as new objects, and mark the rest missing | Not built. It needs a manifest entry for a missing range, which restore and erasure must understand. It also leaves the bound's loss wherever the upload is impossible: after an erasure round has purged its tombstones, on a follower, and while the cluster may not write |
| **Retain the missing object's segments, and trim around them** | Chosen. It needs no log entry, no write access and no knowledge of why the object is missing |

## Decision

Confirmations no longer stop at a missing object. They record it and continue, and missing objects are looked up again with a backoff of their own.
A trim passes over their segments, and saves them as a set of ranges after the group's row. They are freed once the object is back or replaced.

A snapshot has every unconfirmed segment that is not damaged. It used to omit all segments before a damaged one.

Reading the installation showed a second way to lose the last copy: the receiver has it, and the source does not. The receiver now moves those
fragments into the new keyspace. For a full snapshot it requires the same manifest entry, since its old state may be from another history.

The bound, its timer and the flag for pending repairs are deleted.

## Cost

The surviving part stays on the replicas' disks instead of returning to the bucket, so `cluster restore` lacks it. It can hold erased bytes, as before.
A replica that a snapshot replaces before it has noticed the loss drops its segments, as it would after any confirmation.

## Tests

`keep_surviving_part_of_lost_object_through_catch_ups_above_twice_the_hot_budget` replaces all three disks in turn, and reads the surviving bytes.
`trim_segments_behind_unrepairable_object` was an expected failure. Both run on in-memory nodes. Two tests in `crates/replica-store/tests/store/snapshots.rs` cover the sender and the receiver.
