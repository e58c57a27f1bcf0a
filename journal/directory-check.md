# Old directories that no voter can refuse

## Problem

[Generations](voter-identity.md) need other voters. A *sole voter* has none, so it elected itself on any copy of its directory, and a
running peer gave it the [permit](serving-permit.md). With one replica on three nodes, 10 of 24 streams became unreadable under a healthy
status. With copies of a forced recovery's survivor, 16 of 1,027 seeds failed.

## Options

They were compared by reasoning. The rule is in `crates/node/src/directory_check.rs` and `crates/replication/src/directory.rs`.

| Option | Verdict |
|---|---|
| Withhold the permit | The replica would still lead, and overwrite the log of a group that has grown since |
| Peers remember each node's position | A new protocol and a new file. With one replica, a node has no replication peers |
| A survivor serves only once it has other voters | The last node of three could not serve, and a copy from that time would still elect itself |
| Mark the replicas `Lost` on disk if they lack the published position | A drill on a stopped cluster publishes too, and the original would need `cluster recover` |
| The same in memory, until a heartbeat shows that the position's branch was discarded | Chosen. `cluster recover` is the override, so no offset is reused |

The rule covers every replica that no other voter has vouched for. So it also keeps the evidence for `cluster trust-disk`, and tells
`cluster recover` about an old backup. With one replica the metadata group is exempt, because `cluster claim-bucket` needs a coordinator.
The cost is one GET and one LIST at such a start, and that a rebooted sole voter waits for the bucket.

## What no protocol can detect

An append is acknowledged once a quorum has it, and waits for neither the bucket nor the metadata group. So if every member of that quorum
is absent or replaced by an earlier copy, nothing reachable differs from a run in which the append was never sent. In each case below,
that other run is one in which the cluster must serve.

| Case | The run that looks the same | Stated by |
|---|---|---|
| `cluster trust-disk` on a copy that is newer than the last publication | The node lost power at the moment of the copy. The third voter lagged | The command's help, and the remedy in status |
| Such a copy of a sole voter, also beside its original | The same reboot. To the original, nothing has happened | The plan of `cluster recover` |
| A copy of all disks that is as new as the last heartbeat, while the original is silent | A power loss at the moment of the copy. The cluster must restart by itself, and erase within its deadline | The manual |
| Killed old machines start without a reboot and without the bucket | All processes crashed during an outage of the store | The manual |

More frequent PUTs only shorten the first three windows. Requiring the bucket after a crash would close the last case, but stop appends for a
fault that needs no operator today. It would not close its kind either: old machines that were only paused, or never stopped, still serve
without the bucket, unless appends wait for a lease in it.

## Detected, but not prevented

Raft's votes do not use the check. On six in-memory nodes, two voters of a group were restored from backups that lacked their published
positions, and the third had been cut off since those backups. The three elected a leader unanimously and acknowledged a used offset again,
under a healthy status. On three nodes the metadata group is rolled back too, so the cluster was superseded and refused writes. The
guarantees exclude a majority of copies.

An outdated replica could vote as `Lost`. But a backup of all disks lacks its positions too, and would then need `cluster recover`, which
closes every stream, where `cluster claim-bucket` suffices today. The rule would first have to tell those cases apart.

`399be88` built that rule, and `4047055` reverts it. It exempted the metadata group, recorded a claim in the heartbeats, and marked a rebuilt directory until its
next publication. Its tests and 12,400 seeds passed. But of 94,270 further swarm seeds, 72030997 never regained a leader and in 72033279 a node never rejoined, which
no range without the rule had shown. Neither was diagnosed. The 60 seeds of `force_recovery_under_faults` also stopped reaching an old directory of a survivor. The rule left the
same loss open in the metadata group, and while the bucket is silent at startup.

A [later fix](bugs/outdated-majority-elects-leader.md) has the diagnosis, and prevents the loss.

## Simulation

With every copy of a survivor allowed, 9 of 1,027 seeds of `forced-recovery` still fail. In three, the old directory returned within 2.3 s of
the move, which is about as long as a first publication takes. In six the recovery never starts: judging by the logs, the last node was given an empty
disk, which is a case for `cluster restore`. The scenario now draws the copies that the rule must detect. That found a hole in 2 of 1,027
seeds: a plan that was made before the check had ended saw nothing to recover. A node now reports no replicas until then, and 1,500 seeds pass.

On real processes, with one replica on three nodes and five combinations of node and mistake, 6 to 10 of 24 streams gave outdated bytes before.
Now those streams are refused, and all 24 are intact on the latest directory.
