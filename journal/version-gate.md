# The version gate

## Problem

Every release needed a full stop, and had no way back. The handshake demanded an equal wire version, which went from 2
to 7 in one release. An independent tester (a model) tried a rolling upgrade: the first node migrated its directory,
found that no peer accepted it, and the old binary then refused that directory. Followers execute commands, so a changed
rule of apply would also have diverged silently. The only such versioning was `removals.is_some()`, which a leader
switched on by adding a condition that always holds to a client's write.

## Decisions

The gate is commit 62085891.

| Question | Chosen | Rejected |
|---|---|---|
| Where is the version committed? | The same `ActivateVersion` entry as in every group, in the metadata group. Nodes pass on the highest version that they have saved, in reports and their answers | A field of the cluster map. A forced recovery can take the map back, and the version must never go back. It would also have changed the map's format |
| What if a node is rolled back between the check and the commit? | One commit point, and three stops: a replica halts at an activation that its binary lacks, a checkpoint first saves the highest version of its headers, and a node that hears of a later version probes and exits | Pinning every member before the commit. A failure halfway leaves nodes that cannot roll back in a cluster that is not finalized, and a wiped or joining node still needs the stops |
| How does a directory record its version? | As the name of an empty file | A field of `identity`, whose own format then could not be gated. A file with content can be corrupt, and a guessed version would spread to the other nodes |
| Which answer stops a start? | A cluster version outside the binary's range. A peer of release 0.2 counts only while the own directory is not migrated | Any refusal. One node that had missed the upgrade could then keep all others from restarting |
| What selects a message's encoding? | The cluster version. The handshake only checks that the ranges overlap | The connection's version. Messages are encoded before their connection exists, and relayed through third nodes |
| How are messages extensible? | Postcard with a known length. Trailing bytes are ignored, and absent fields are read from zeros | Named fields, as in CBOR. By estimate, a group's report grows from 15 to 100 bytes, and the requests of a recovery of many groups approach the limit of a handshake. Not built |
| When does a group activate? | Before its leader's first write, and otherwise within a second | Only periodically: the first writes of a new cluster would have run under the rules of release 0.1 |

Releases 0.1 and 0.2 became the versions 1 and 2, so apply has one kind of branch. The logs of 0.2 have no activation
entry, so a conditional write still raises a group to version 2. The migration of a header derives its version from the
presence of the removal history.

A restore copies objects without rewriting them, so it must know their version. A finalization therefore writes an empty
object before it commits. If the commit then fails for good, nodes can still roll back, but only the newer release restores.

## What is tested

This release has one gated version. The tests' next release differs from it only in its range, so they cover the
protocol: refusals, rollbacks, joins, recovery, restore, and the races with a finalization. They cannot show that a real
change of a format is gated correctly. That needs two real binaries.

The golden log's first 23 entries were also run on the source of release 0.2 (fe32525d). Entries, rows and headers were
equal, apart from the header's new first byte. Beside two running nodes of that release, the new binary exited, every
file but `LOCK` kept its content and modification time, and the old binary then served from that directory again.

The simulator found two mistakes. A repeated finalization wrote the same key in the bucket twice, in 9 of 200 seeds, which
breaks the rule that no key is reused. The key now ends in a random attempt number. And in 6 of 1,200 seeds, the command
reached a node with a wrong `object_store.url`, which wrote the record there, so that an older release could have restored
the cluster. The node now looks for the catalog first.

A later test found a third. The coordinator's cached status became JSON, so that it is extensible, but its receiver
still decoded postcard. No test failed, because a cluster of more than 32 nodes then fell back to polling every node.

## Rules in detail

The [manual](../docs/upgrades.md) leaves out these details.

`tailwater cluster status` prints the cluster version and each node's release. With `--json`, `cluster_version` is the
former, `nodes[].version` is the newest cluster version that a node supports, and `nodes[].release` is its release.
The metrics are `tailwater_cluster_version` and `tailwater_node_version`.

The last command changes nothing while a member runs an older release or does not answer, and names that member. Dead
and drained members count, because they can return. It needs the bucket and the metadata group. If it fails with 503,
run it again: a repetition is harmless.

Before a node opens its data directory, it reads the version that is saved there, and asks some seeds and members for
theirs. In these cases it exits with an error that names the cause, and leaves the directory as it was:

| Cause | What to do |
|---|---|
| The cluster was finalized at a version that the binary lacks | Start the newer binary |
| The binary no longer supports the cluster's version | Start the release in between, and finalize its upgrade |
| A node of release 0.2 or earlier answers, and this directory is not upgraded yet | Stop all nodes first, or start the previous binary |

Nodes that do not answer delay the start by at most a second. An outdated binary can therefore start if it is cut off,
or during the finalization. It then applies nothing of the new version, and exits once it reaches a member.

A [restore](../docs/recovery.md#cluster-restore) needs binaries that support the lost cluster's version. Before the finalization, the previous
release can still restore. A [forced recovery](../docs/recovery.md) keeps the highest version that any running node has saved.
If all surviving disks are from before the finalization, finalize again.

The earlier release cannot open a directory after that start. Before it serves, each node converts its `rows/` directory at
about 100 MB/s. That needs about 35 MB of free space, without which the start waits. An interrupted conversion continues at the next start.

After release 0.1, the first start needs every voter. If a node reboots, moves or gets a new container in between,
`cluster status` can show [`unclaimed`](bucket-ownership.md#states-and-claims). Nothing is then erased until you run
`tailwater cluster claim-bucket`, which by default succeeds 10 minutes after 0.1 has stopped.
