# A refused start on two old backups made the current disks count as lost

**Status:** no append is lost any more. The metadata group still needs `cluster recover`.

**Found by** an independent tester (a model), on real processes, in [3e21e09](outdated-majority-elects-leader.md).

**How it showed.** Two of three nodes started on backups by mistake, and the cluster was superseded. Back on the current disks, no group was available, and `cluster recover`
dropped an acknowledged append that two intact disks held.

**Cause.** The rule against outdated voters ended as soon as the cluster was superseded, on the wrong assumption that a claim needs leaders. The backups then won elections, which
wrote later generations to the third node's real disk.

**Fix** (987591a). The rule ends only once a claim has succeeded. Followers of a superseded cluster refuse writes too, since there are no leaders.

**What remains.** The metadata group must elect a leader on the backups, because only a coordinator can announce `superseded` and accept a claim. So it still supersedes its
replicas on the current disks. In the tester's script, `cluster recover` then changes only that group, and the stream has the append. A fix would have to decide both without a
coordinator. It was designed, but not built, because each variant opens a worse case than this outage:

| Variant | Objection |
|---|---|
| Restrict the metadata group's votes like any other's | A drill's positions stop counting only after a coordinator's announcement, so two reboots beside a drill would leave the original without one |
| The same, only while no node has a permit | It misses backups beside a running third node. `cluster recover` on snapshots of all disks would also find no coordinator to refuse it, and fence a stopped original |
| Elect, but confirm no generation | The current disks would return as unverified, and lose committed entries to the backups' later term |

**Cost.** Elections follow a claim by about a second. A restart in between [was a bug](claim-forgotten-after-restart.md).

**Tests.** `elect_no_leader_in_superseded_cluster_until_claim` fails without the fix. `elect_coordinator_on_current_disks_after_start_on_backups` is expected to fail.
