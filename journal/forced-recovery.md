# Forced recovery

## Problem

A group whose quorum is gone for good stays unavailable by design. The way out must not give an offset two meanings, and
must survive the return of the old voters. The options were reasoned about and the chosen ones tested with whole nodes in
memory and as processes. The model check and the simulator came later: see the last section.

## Membership

Forcing all reachable nodes as voters needs agreement between several disks, and those that lost data cannot count
toward a quorum anyway. Forcing one survivor is one WAL batch on one node, so it is atomic. The price is a period with
one voter.

## Fencing

A higher term is not enough. A returning voter has committed entries that the survivor lacks, and a follower never
compares entries below its commit index, so it would keep them and diverge silently.

| Option | Verdict |
|---|---|
| An epoch field in every message and saved state | Changes every format for a rare event. |
| Refuse the old nodes by ID | Their other groups are healthy, and reachable replicas can conflict too. |
| The epoch is the upper 32 bits of the term (chosen) | Every message carries it already, and it is above all earlier terms, reported or not. A recovered group's terms take 4 more bytes. |

A message of a later epoch takes away a replica's vote. The replica keeps its state
[until it has a copy](copy-before-erasure.md) of the new one.

Two old voters that return together are a quorum without the survivor. The bucket is the only other place that all nodes
share, so it holds a record that they read at startup. Reading it periodically would not close the gap for a running
majority, only shorten it. The record also holds the last epoch: a single node that is rolled back twice would otherwise
use the same epoch, and so the same object keys and stream IDs, twice.

## Closing streams

Nobody knows which streams lost bytes, so all open ones are closed. A scan of millions of rows inside one log entry would
stall the shard. Stream IDs already tell their epoch, so the first entry that names an old stream closes it, and a read
proposes such an entry.

## Wrong guess

The plan ID first covered each survivor's last log position. The process test then failed to confirm its own plan: the
ID changed between two requests, as it does when a leader that has just lost its quorum appends an entry. The ID now
covers only the cluster, the survivors and the missing nodes.

## Restore after a recovery

The survivor reuses the segment IDs of the discarded history, whose objects stay in the bucket. A restore preferred the
newer epoch only where two objects overlapped. It then continued with the discarded objects, took the gap for a trim,
and so dropped each stream's first bytes. A review found this, and `restore_without_objects_of_discarded_history`
reproduces it. The options were reasoned about, not measured:

| Option | Result |
|---|---|
| Ignore old objects after the newest epoch's last one | Wrong: that object can be a merge of early segments |
| Mark flushed objects in their key or footer | The mark is lost when a merge spans both epochs |
| Record each group's first uncommitted segment in `recoveries` | Chosen. If the command is interrupted before this step, it must be run again |

## Model check and simulation

The [restart model](restart-protocol.md) got one more action: force the most complete log of any one or two nodes, while the
others keep running. It uses the real replicas, and keeps a committed log for each epoch. Two properties are new: an epoch
inherits no entry that differs from a committed one, and nothing is lost if an intact majority was reachable.

All properties hold. Each row starts with a deposed leader that holds an uncommitted entry, and allows two campaigns, one
membership step and one recovery: `cargo run --release -p tailwater-model-check forced`.

| Also allowed | States |
|---|---|
| A wipe or a detected rollback | 247,353 |
| A second recovery | 84,080 |
| A delayed message | 794,818 |
| A power loss to all nodes | 95,955 |
| A crash before a sync | 427,519 |
| A checkpoint, and so snapshots | 78,817 |

Without erasure on a later epoch, the shortest counterexample has 13 steps. Preparing the model showed two holes.

**An offset got other bytes.** The survivor kept its whole log. If it was a deposed leader, the others had replaced its last
entries, and clients had read the replacements. The model finds this in 11 steps.

| Option | Result |
|---|---|
| Keep the whole log | Wrong bytes. It remained as `--keep-uncommitted` until [a later rule](kept-entries.md) |
| Always drop what is not known to be committed | Loses acknowledged appends in the most common case, one dead node and one reboot |
| Keep the entries, under new stream IDs | Not built. Rows and objects are keyed by ID, and plain byte positions would still conflict |
| Drop them only if the missing and lost voters are a majority | Chosen. Otherwise a reachable voter would hold the replacement, and so have the better log |

A follower learns of a commit with the next append or heartbeat, up to 0.5 s later, and only checkpoints save the commit index.
Five tests lost their last acknowledged entries under the new rule. That cost is why the switch exists. An undetected rollback beside a dead voter still defeats the rule.

**A late PUT could free an epoch.** The record of recoveries was one object, so the PUT of a command that had timed out
could replace a newer version, and two concurrent commands could reserve the same epoch. Each version is now its own object,
written with `If-None-Match`. This was found by reading, and has no test of its own.

The simulator's `forced-recovery` scenario runs the whole command under load and random faults. Seeds 0 to 2,999 pass. With
`--keep-uncommitted`, 3 of 300 seeds find an offset with two values. Two early failures were the simulator's own: it took the
survivor's refusal of an old leader's append for an acknowledgement without a rejoin.

## Unconfirmed operations

Dropping what is not known to be committed was worse than it looked. A rebooted survivor knows only its last checkpoint's commit
index, and one run on real processes dropped 504 of 576 acknowledged appends that it held, while the plan spoke only of "changes that
the survivor lacks". The options were reasoned about:

| Option | Result |
|---|---|
| Keep a follower's entries, since it and its leader are a majority of three | Wrong. A leader replicates in parallel with its own sync. It can crash, lose the entry, and commit another with the third voter |
| Apply them to new streams under a reserved prefix | Those names hash to other groups, which may be unavailable, so it needs a durable copy first anyway |
| A file on the survivor's disk | That disk is the cluster's last copy, and the operator would have to visit every survivor |
| Objects in the bucket, written before the log is cut | Chosen. The command already needs the bucket |

The node that runs the command pulls pages from the survivors and uploads them, because a control call lasts 2 s at most and an
upload may not. A deposed leader can append between the upload and the cut, so it refuses unless its log ends where the saved part
ends, and the command saves again. The objects hold JSON, not log entries, so that they outlive changes to the command encoding.

Each WAL batch now also records a group's commit position after its entries, in about 7 bytes and without a further sync. A reboot then
leaves only a group's last entries unconfirmed, and not all since the checkpoint. A record for every commit would also cover those, at
the price of syncs on an otherwise idle node, which would delay its next append. It was not built.

A simulator log showed one more hole. Repeated within 250 ms of an interruption, the command found every group able to elect a leader,
but no leader yet to record. It succeeded without fencing the old voters. It now waits for those leaders.

A review ran the command on one disk's snapshot, beside the running cluster and on its bucket. It succeeded, and its record fenced the
real nodes at their next start. The command now challenges the bucket's owner first. A drill while the real cluster is stopped
cannot be told from a real recovery.

## Rules in detail

The [manual](../docs/recovery.md#cluster-recover) leaves out these details.

### The command

`tailwater cluster recover` shows what may be lost, and asks for confirmation; scripts pass `--confirm PLAN_ID`. It
refuses on a removed node, if the bucket ignores `If-None-Match`, or if the cluster runs elsewhere on it or is `contested`. That check
takes 15 s if the metadata group is affected. Before it, every node verifies its untiered bytes and reads all its rows. A replica with corrupt bytes gets
30 s to repair itself from an intact one, and does not survive if a majority of the voters is intact. If it would survive beside an intact replica, the command fails. A node with corrupt rows moves its files to `quarantine/`, and the
command fails without a change; its next plan does not count on that node. Run the command again after an interruption. The plan's unreachable nodes
include those that joined while the survivors were down: if one of them can be started, start it first.

If the bucket has positions of another directory of a survivor or, with one replica, of any node, the command waits up to 30 s until that node has replaced them, and otherwise fails.
Repeat it until it succeeds, and do not restart that node meanwhile, or its groups can need another recovery.

It changes the groups that cannot elect a leader or, in a superseded cluster, all groups:

- The most complete reachable replica becomes the only voter of a new *epoch*, of which a cluster has 999. Old voters
  replace their replicas with its snapshot. Without a survivor, the group starts empty. Until it has other voters, the
  survivor is a [sole voter](directory-check.md#sole-voters), so never start a copy of its directory from that time. Its failure also stops the group, so
  wait until `cluster status` shows no under-replicated group before you rely on any node's failure being tolerated.
- Existing streams are closed as `failed`, so that no offset is reused. A stream may be shorter than acknowledged, be
  missing, or exist although it was deleted. New streams get IDs from a random start, so old offset tokens do not match
  them even if a restored bucket repeats an epoch.
- Reads fail for objects that the lost voters had already merged or deleted. The plan shows those groups, and
  [`cluster restore`](../docs/recovery.md#cluster-restore) then loses less. A survivor that is over 42 hours behind, by default, can also [lack its archive tables](row-archive.md#a-lost-table).
- A survivor that stopped during a restore continues it. The command refuses if that restore's source is deleted.

### The export

`operation` is `create`, `append`, `delete`, `trim`, `fork`, `fence`, `barrier`, `keep_alive` or `timeout`. `data` is Base64, with `0x1e` before each JSON
message. Retries share a `producer` or `request`, and the first attempt may be in the stream. A `conditional` operation
may have failed its precondition. Its `incarnation` or `creation_token`, if present, is the value of that
[header](../docs/http-api.md#incarnations).

### Discarded data

Unconfirmed operations and unreferenced objects of earlier epochs can be the only copy of lost appends, so erasure
spares them and counts as overdue. If the cluster was superseded, or a node ran on a copied or outdated directory, the original
directories may still refer to any object, so nothing at all is merged, erased or deleted. `cluster status` says so.

To end both restrictions, set `tiering.accepted_epoch` on every node to the epoch that
`cluster recover` printed. The setting does not affect a later recovery, also in a restored cluster, whose printed epochs
continue above those of its source. A node ignores a value that no recovery has printed yet, and logs an error. The command starts an epoch above the value of its node.
