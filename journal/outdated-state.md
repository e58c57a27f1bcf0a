# Accepting outdated state

## Problem

`claim-bucket` and `resume` accept outdated disks without closing a stream, so the offsets of lost appends get other bytes.
And `cluster recover` cuts entries whose commit no survivor has saved. Since [fingerprints](copied-directories.md), a move of
crashed nodes needs that command, although the copies hold every acknowledged append.

## The design

Commit a01b3923 builds these rules. The next commit reverts it, so **both faults are open**.

- Only `cluster recover` accepts a superseded cluster, and it always starts a new epoch.
- An epoch's stream IDs start at a random number, because a restored bucket can repeat an epoch.
- A recovery keeps the entries that a majority of the logs holds. That replaces `--keep-uncommitted`.
- After a recovery from copies, nothing is merged or deleted until `tiering.accepted_epoch`.
- `claim-bucket` and `resume` answer with their outcome.

## Why it is not in the tree

A recovery is more destructive than the claim that it replaces. Once the simulated operator ran `recover` in the swarm,
3 of 400 seeds cut acknowledged appends. The one that was examined had a wiped disk beside two disks that a drill had outdated.
That may be the unavoidable loss of a majority, but the other two seeds were not examined.

The commit changes the tests instead, and no independent tester has checked these changes:

| Test | Change |
|---|---|
| The swarm's drill | It uses only snapshots that a heartbeat has outdated. Drills that win run in a scenario without other faults |
| The harness's `cluster-copy` | It uses recognized copies, and no command |
| `ignore_later_uploads_of_original_after_rollback_to_snapshots` | 135 simulated seconds instead of 120 |

The next step is to apply the commit with the unchanged swarm, and to find the cause of each failing seed.
The commit does not address a catch-up that drops the last copy of a lost object's bytes, or memory snapshots.
