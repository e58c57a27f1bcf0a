# A recovery on a restored bucket reused an epoch, and returning nodes erased its writes

**Found by** an independent tester (a model), on real processes at 9521f151.

**How it showed.** A backup of disks and bucket was restored and recovered, and later restored again, with node 1 alone. Both recoveries had epoch 1. When nodes 2 and 3 returned on their directories of the first,
all 20 streams that node 1 had acknowledged answered 404, and the discarded ones were back (4 of 4 runs). If only one returned, reads were wrong or groups stayed unavailable.

**Cause.** The restored record had forgotten the epoch, and its holders were unreachable. Only lower epochs are fenced, and both histories have the same terms, so Raft took two logs for one.

| Option | Verdict |
|---|---|
| A random epoch, or one from the clock | Stream IDs leave room for only 999 epochs |
| Terms that start from the clock | Raft would tell the logs apart, but then find conflicts among committed entries. A returning node can also have a higher epoch |
| Fence or erase the directory if the record has another ID | The bucket may be the wrong one, and a start waits only 1 s for it |
| Refuse to start | Chosen. It destroys nothing |

**Fix** (1c7ff8cc). The record has a random ID for each epoch, also for those that a recovery skips. A node saves the IDs in `recovery-ids` before it is forced into an epoch, and whenever it reads the record.
A node with that file compares it with the record and with its running peers before it opens a replica, and stops if an epoch has two IDs. A running node stops if the record has another ID.
A recovery starts above every epoch of which a reachable node has an ID.

**Cost.** Format 4 of the record, from cluster version 9. A node that has seen a recovery starts only once the bucket or a running peer answers, or after `cluster resume`. In an outage of the store, its start takes 1 s longer.

**What stays open.**
- Either recovery ran below cluster version 9, as on a backup from before the upgrade.
- The discarded nodes keep running through the restore, or start while they reach neither the restored bucket nor a recovered node, on their own bucket or after `cluster resume`. Connections do not compare the IDs.

**A failed attempt** at the second case. A replica in an epoch above 0 dropped a node's Raft messages until a control request had shown that node to have the same IDs. The discarded nodes started on their own bucket while
the survivor was paused. It then kept its streams, but only if it had not met those node IDs before. After it had replicated to other disks with them, the streams were lost as before. The result was kept for each node ID, because
the replica does not know which run has sent a message. The 76 other tests of recoveries passed. The attempt also took a lock for each message of a recovered cluster, and delayed each first contact by up to 200 ms.
A comparison in the handshake of each connection would have no such gap. It changes that protocol, and was not built. It would not stop the discarded nodes from answering their own clients.

**Tests.** `refuse_nodes_of_discarded_recovery_until_they_have_empty_disks` and `start_no_node_of_discarded_recovery_without_bucket_and_running_peer` in
`crates/node/tests/lifecycle/forced_recovery/repeated_epochs.rs` fail without the comparison. In the tester's script, nodes 2 and 3 now stop with that error.
`keep_streams_beside_nodes_of_discarded_recovery_at_cluster_version_8` and `keep_streams_beside_nodes_of_discarded_recovery_that_start_during_pause_of_survivor` are expected to fail.
