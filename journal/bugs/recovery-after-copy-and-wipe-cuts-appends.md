# A recovery after a drill and a wiped disk cuts acknowledged operations

**Status: open.** `tailwater-sim 9119912` fails at a4dd9279. It is one of two failures in the swarm's seeds 9100000 to 9119999.

| Time (s) | Event, with three nodes and three replicas |
|---|---|
| 0.69 | Node 3 stops cleanly. Nodes 1 and 2 keep acknowledging |
| 0.77 | A copy of the cluster starts on the same bucket, and claims node 3's clean stop |
| 1.10 | All nodes lose power |
| 1.3-4.9 | A file in one node's `hot/` is corrupted, and node 2 starts with an empty WAL |
| 33.4 | The cluster is superseded, and the operator runs `cluster recover`. Node 1 survives |

The operations that were acknowledged from 1.005 s on are missing afterwards. One stream is closed at 496 of 688 bytes, and a deleted stream has returned.

The cause is not confirmed. Only node 1 can have had those entries, and it may not have saved their commit. The [keep rule](../kept-entries.md) then cuts and exports them, unless it counts
a majority of the directories as the latest. The swarm requires that this recovery loses nothing, because the copy has served no client. Nobody has checked the export, or whether earlier commits have the same fault.
