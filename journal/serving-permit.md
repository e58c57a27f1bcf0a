# Serving after a restart of all nodes

## Problem

After a move of all nodes, the old machines won a unanimous election. They acknowledged 24 of 24 appends at used offsets before their
first listing of the bucket, and 144 of 144 without the bucket. No disk can tell that case from a power loss.

## Options

These were compared by reasoning. The rules are in `crates/node/src/ownership/service/permit.rs`.

| Option | Verdict |
|---|---|
| Each unanimously elected group checks the bucket | 3,072 checks, and a second restart finds verified markers and needs no such election |
| Every start checks the bucket | A process crash would depend on the store |
| Serve after one listing | A new cluster could acknowledge and stop before its first heartbeat, and two copies could both pass |
| Skip the challenge if the directory has the same inode | Saves 3 s, but a snapshot of the volume has that inode too |
| A permit for each node, from a peer, the previous run, or a listing after the coordinator's own heartbeat | Chosen |

Requests wait as during an election, so a short wait gives no error. A cut-off node drops its permit once the bucket shows an unknown
session. Otherwise one old machine that kept running would pass it to the others.

## Cost

Three nodes with 3,072 groups, in a development build on a busy machine, three power cuts each: all groups were available after
1.0 to 1.4 s before, and 4.7 s now. Most of that is the challenge, which was cut from 5 s to 3 s by listing twice as often.

## What remains

Old machines that were killed, have not rebooted, and get no listing for 2 s still serve. That equals a crash of all processes during an
outage, which must not stop the service. A SIGTERM without the bucket counts as such a crash, if the other voters still answer.

## A dead voter of the metadata group

After a power loss, one dead voter of the metadata group stops all groups, not only its own. That group's replicas are unverified, so it elects no
coordinator without the dead one, and no other source of a permit applies. On six real nodes, 0 of 24 groups were available after 25 s,
although 12 had leaders. `cluster resume` made those 12 available, and trusts no disk.

No automatic rule follows from the existing ones. These were compared by reasoning:

| Option | Why it is unsafe |
|---|---|
| A group that has won a unanimous election serves | The old machines of a moved cluster win one too, which is the problem above |
| A node serves if the bucket's last heartbeat is the one that it has saved | Two copies both pass. Only writing a heartbeat, and then listing, excludes one |
| Any node writes that heartbeat | A heartbeat is the cluster's own only because the metadata group has committed it. The returning group would take this one for a copy's, and declare itself superseded |
| Two unverified voters elect the coordinator | One old disk could then roll back the map and the heartbeat chain |
| Run `cluster resume` automatically | Its probe finds only a copy that still runs. That no copy has run and stopped is the operator's statement |

A fix needs heartbeats that are exclusive without the metadata group, such as numbered create-only objects. That changes the bucket's format and the models.

`serve_other_groups_after_power_loss_beside_dead_voter_of_metadata_group` in `crates/node/tests/lifecycle/ownership.rs` is expected to fail.
