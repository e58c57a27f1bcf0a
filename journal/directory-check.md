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

## Rules in detail

The [manual](../docs/recovery.md) leaves out these details.

### Restarts

| The node starts | Result |
|---|---|
| After a crash, with its `/dev/shm` | It is verified. If it crashed while it recorded or claimed a clean stop, the next row applies |
| After SIGTERM or SIGINT, on any machine | It is verified if it is the first to claim that stop, and lacks no published position, except those of a directory that it has replaced. The bucket must answer within 5 s if all other voters do. A stop without the bucket counts as a crash if all other voters answer, and a start with another store address as an unclean reboot |
| After an unclean reboot, or on an empty, copied or old directory | It first catches up from the other voters. In each group in which it has, its other directories stop counting |
| On a machine that the directory has left, and that has not rebooted since | As on any other machine |
| Beside a process with its `node.id` | It exits, and does not start until you remove `DUPLICATE` from its directory. If a partition lets both start, the one that its peers do not send to exits within about 10 s of its end |

### `cluster trust-disk`

If one of three voters is dead and another reboots uncleanly, their groups wait for the dead one. If it cannot return,
`tailwater cluster trust-disk NODE` lets the rebooted node vote, and closes no stream. After a power loss, `--all` does that for every
reachable node. The command ignores disks that are known to be empty or corrupt. It refuses copied files, except after
[a move with the bucket](../docs/backups.md#move-a-node). It also refuses a directory that has lost the claim of its clean stop, that a reachable node knows to
be superseded, or that has a replica which has not rejoined since a WAL position that the directory lacks. A replica keeps the first and the
last [verdict](replica-verdicts.md#rules-in-detail) through restarts, until it has caught up. If the bucket is unavailable, the command needs `--skip-bucket-check`.

A node publishes its position about a second after it starts voting, then every 5 s times the number of nodes, and at a
clean stop, except during an outage of the store. An empty disk keeps the earlier position until it has all its replicas. Until it stops, it also sends the position
to its replication peers or, without any, to two other nodes, every 100 ms. They keep it in memory with the generations of its replicas, and keep those of earlier runs until all its replicas have rejoined.

### A majority of unverified voters

Such a group elects a leader once all its voters run, and the bucket has shown that their directories are current. A later position that a reachable peer has heard counts like one in the bucket.

| The bucket | The group |
|---|---|
| Shows a later directory for a majority of the voters, or they are empty | Stays unavailable. Start the nodes on their latest data, or run `cluster recover` |
| Shows only that copies have claimed their clean stops | The same |
| Does not answer | Waits. If all nodes run on their latest data, [`cluster resume`](../docs/recovery.md#cluster-resume) ends the wait |

A majority that has only crashed may be on the old machines of moved nodes, so the table applies to it too. Until it has heard a leader or
the bucket, such a replica does not campaign, and it votes only after 2 s. A quorum counts only one such vote, and only if the candidate has known a leader since its own start. A group that waits rebuilds no lost disk.

If all nodes have restarted, or the metadata group lacks a heartbeat, one group with an outdated majority makes the whole cluster [superseded](bucket-ownership.md#states-and-claims), because
all disks may be snapshots. Start the nodes on their latest data, or run `cluster recover`.

The metadata group elects a leader on any directories. After a start on backups, it can need `cluster recover` on the current disks. That closes no stream unless the cluster is superseded.

### Sole voters

With one replica, and after `cluster recover`, no other voter can refuse an old directory. A starting node therefore
compares its directory with its published position before it leads such a group:

| The bucket | The group |
|---|---|
| Shows a later position, another claimant of the clean stop, or the node's removal | Stays unavailable. Start the node on its latest data, or run `cluster recover` |
| Does not answer | Waits for the bucket, also after a crash, or for `cluster trust-disk NODE --skip-bucket-check`. `cluster resume` ends the wait on all nodes that have only crashed and, with one replica, on the node that it is sent to |

With one replica, the whole cluster is [superseded](bucket-ownership.md#states-and-claims) while the coordinator runs on an outdated directory.

A sole voter that already leads needs no bucket. A starting one also asks its peers for a later position. Starting a
copy that [nothing detects](../docs/backups.md#what-cannot-be-detected) loses appends and reuses their offsets.

### `cluster resume`

After a majority has restarted, the nodes wait for the bucket, because only it can show that they are not an outdated copy.
If the bucket or the coordinator stays unavailable, and no copy of the cluster has run elsewhere, `tailwater cluster resume` ends
that wait. A node that is waiting to claim its clean stop then starts as after an unclean reboot.

The command succeeds once every group is available. If some are still unavailable after 15 s, it fails and prints the
remedy. Beside a dead voter, that is `cluster trust-disk NODE --skip-bucket-check` for each rebooted node.

It refuses if the bucket shows another copy, or if a directory is known to be outdated. If the bucket answers the node that
gets the command but not another one, send the command to that other node. On an outdated snapshot that nothing can detect,
the command gives acknowledged offsets other bytes.

### The evidence and its code

A disk cannot show that it was rolled back. After each WAL sync, a node therefore updates a *freshness marker* in
`/dev/shm`. If the WAL matches it, as after a process crash, the node votes at once. Otherwise its replicas are
*unverified* until the others have committed an entry without them, or all voters have elected a leader. Either starts a
new *generation*, which fences the node's earlier disks and processes. [`raft/lib.rs`](../crates/raft/src/lib.rs) has
the protocol.

Other voters cannot fence a sole voter or a copy of the whole cluster, and cannot answer while they are down. These
checks add evidence from the files, the bucket and the peers. `decide_replica_trust` in
[`trust/lib.rs`](../crates/trust/src/lib.rs) turns the evidence about the data directory into [one verdict on each replica](replica-verdicts.md).

| Question | Evidence | Code |
|---|---|---|
| Is the directory or the bucket a copy? | Their [fingerprints](copied-directories.md#how-a-copy-is-recognized) | [`node/fingerprint.rs`](../crates/node/src/fingerprint.rs) |
| Does another process have this node's ID? | The heartbeats that peers receive | [`node/duplicates.rs`](../crates/node/src/duplicates.rs) |
| Has a peer heard of a later WAL position? | Its memory | [`node/cluster/presence.rs`](../crates/node/src/cluster/presence.rs) |
| Is this the cluster's bucket? | `cluster.json` | [`node/store_binding.rs`](../crates/node/src/store_binding.rs) |
| Is this the first start from a clean stop? | `claims/` | [`node/clean_stop.rs`](../crates/node/src/clean_stop.rs) |
| Has this node served from a later directory? | `positions/` | [`node/run_history.rs`](../crates/node/src/run_history.rs), used by [`node/directory_check.rs`](../crates/node/src/directory_check.rs) and [`node/trust_disk.rs`](../crates/node/src/trust_disk.rs) |
| Has another copy of the cluster run? | `owners/` | [`tiering/ownership/mod.rs`](../crates/tiering/src/ownership/mod.rs), [`node/ownership/service/permit.rs`](../crates/node/src/ownership/service/permit.rs) |
