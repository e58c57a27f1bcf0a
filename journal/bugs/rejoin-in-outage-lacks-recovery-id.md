# Nodes that rejoined during an outage of the store had a recovery's epoch without its ID

**Found by** an independent tester (a model), on real processes at 170e06f8.

**How it showed.** Two nodes rejoined a recovered cluster while the store was down. The bucket and the survivor were then restored from a backup, and recovered again with the same epoch.
The two nodes were not refused, and [erased the 20 streams that the survivor had acknowledged](restored-bucket-reuses-epoch.md) (5 of 5 runs).

**Cause.** A node saved the IDs only from the record or from a recovery's request. A replica enters an epoch through Raft, which needs neither.

| Option | Verdict |
|---|---|
| Refuse a directory that has an epoch without its ID | Rejected. It would also refuse the nodes of the valid recovery |
| Adopt every ID of any peer | Rejected. One directory from a drill would pass its IDs to the original's nodes |
| Drop the messages of an epoch until its ID is saved | The second fix. A first version waited for the ID itself, which the epochs of earlier releases lack |
| Ask the peers once an own replica is in the epoch | The first fix |

**Fix** (294662df). While a node cannot read the record, it checks the epochs of its replicas every 200 ms. If it lacks the ID of the highest, it saves its peers' IDs through that epoch.

**Cost.** That check during an outage. A cluster whose last recovery has no ID also repeats the query each second until the store answers.

**Second fix** (d3f18299). The first left a node that stopped between entering the epoch and the answer, which took about a second with a silent peer. A message of a later epoch now only fences a replica,
until the node has that epoch's ID or an answer from the message's sender. That sender is in the epoch, so it has the ID if there is one.

**Its cost.** The first replica of a run that enters an epoch waits up to 200 ms and the leader's next message. Without the bucket, a node does not rejoin while its leader answers no control request.

**What remains,** by reading. A failed save of `recovery-ids` is repeated only by the next run, and a damaged file is ignored. A node that has not heard of cluster version 9 has only the first fix.

**Test.** `refuse_nodes_that_have_joined_discarded_recovery_during_store_outage` in `crates/node/tests/lifecycle/forced_recovery/repeated_epochs.rs` fails without the fix. The tester's script passes.
`enter_no_epoch_without_its_recovery_id` in `drill_directories.rs` loses acknowledged streams without the second. That case has not run on real processes.
