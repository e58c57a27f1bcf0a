# A recovery after a drill and a wiped disk cut acknowledged operations

**Found by** the simulator's swarm: seed 9119912 at a4dd9279, one of two failures in 20,000 seeds.

**How it showed.** Node 3 of three stopped cleanly, and a drill on the same bucket claimed that stop. Nodes 1 and 2 kept acknowledging until a power
loss, after which node 2 had an empty disk. `cluster recover` cut the operations of the last 0.1 s, which only node 1 still had. One stream was closed
at 496 of 688 bytes, and a deleted stream returned. The cut entries were exported.

**Cause.** The lost claim alone made node 3 count as outdated. The [keep rule](../kept-entries.md) therefore saw one current log of three, and kept only
the saved commit. The first notes took the cluster for superseded, but that message was a second drill's. The seed's corrupt hot file was irrelevant.

**Fix** (d8a10f53). Only a position in the bucket or on a peer outdates an original directory. After a lost claim without one, the survivor keeps what is
required if the claimant has voted, and what is required if it has not. Copied files that lose a claim remain outdated.

**Cost.** [One history](../kept-entries.md#a-lost-claim) has the same disks and bucket, and needs the cut. A majority of the disks is lost in it. Its test,
`cut_overwritten_append_if_claimant_has_published_no_position`, would have passed before, and is expected to fail.

**The same mistake elsewhere.** A superseded group kept its log beside a wiped voter, but cut it beside a dead one. Both now keep it (b230bce2).

**Tests.** Without the fix, the seed and 8 of 8 seeds of the scenario `lost-claim` fail, and so does
`keep_acknowledged_append_beside_dead_voter_if_claimant_was_isolated`. `keep_acknowledged_append_of_superseded_original_beside_dead_voter` fails without the second change.
