# Copy before erasure

## Problem

After a [forced recovery](forced-recovery.md), the survivor's first append erased the other replicas. For as long as the copy took, one disk held
everything, although the others had been intact. A tester [lost 24 of 24 streams](bugs/recovery-erases-intact-replicas.md) that way.

## Options

They were reasoned about. Only the chosen one was built.

| Option | Verdict |
|---|---|
| A replica whose log is a prefix of the kept one adopts the epoch | It needs no copy. But the leader must know the kept position after any compaction, which changes the format, and all other replicas still need the second mechanism |
| Erase after the command has seen a second copy | A returning voter meets the epoch without any command |
| Stay fenced, and install a full snapshot over the old state (chosen) | Repairs already stage a snapshot beside a replica and replace it in one checkpoint. No message or format changes |
| Spread the survivors of equal logs over the nodes | Not built. It shortens the copy, but then the failure of any node stops some groups |

## Rules

- A replica of an earlier epoch rejects the leader's appends as an empty one would. Silence would also work, but the leader would keep sending it entries,
  and retain no log for it. The leader then offers a snapshot, also if it runs an earlier release.
- The replica accepts only a full snapshot that has applied an entry of the new epoch. An earlier checkpoint of the survivor could have less than the replica.
  The leader's offer waits for such a checkpoint.
- While the survivor is the only voter, nobody sends `Removed`, unless the cluster has one replica per group. Otherwise the old voters' own campaigns would erase them.
- Two messages still erase: `Removed` from a group with several voters, and a vote request to a node that became a voter on a later disk.

## What a second recovery keeps

The first guess was that fenced replicas count as before. But the first survivor may have kept an uncertain entry and served it, while a fenced replica has
another one at that index. Erasure had hidden that. The options:

| Option | Verdict |
|---|---|
| Count every fenced replica as outdated | Safe, but under load it cuts each append that only the survivor and one other voter had |
| Count them as current only if all end in their current term, and in the same one | Built first (2eac1ebf), in the belief that only a crash during an election would cut entries. That was wrong: [any voter that missed an election did](bugs/second-recovery-cuts-appends-beside-lagging-voter.md). Its exemption for drills [gave an offset a second value](bugs/second-recovery-replaces-served-append.md) |
| End that exemption once the later epoch's leader has contacted the replica | It needs a new saved state, and fixes only the second bug |
| Record each group's last kept position, and keep exactly that | It cuts what the originals of a drill acknowledged later, and what a lagging first survivor lacked. One position also does not show where two logs diverge |
| Record the end of each term in the kept log, and keep nothing after a divergence (chosen) | It was first rejected because the record would need a new format. A separate object needs no cluster version, because earlier releases never list it |

A recovery saves `kept-logs/<epoch>` after it has reserved the epoch, and before it forces a replica. A later one applies the [keep rule](kept-entries.md) to the
fenced replicas as to any others, and then compares its survivor's log with each saved log of the same epoch:

| The survivor's log | What is kept |
|---|---|
| Contains the saved log, or is a prefix of it | What the keep rule says |
| Diverges, and a reachable replica has committed an entry that the saved log lacks | The same. The group has continued without the first recovery, which was a drill or started from old copies |
| Diverges, and ends in a term above all that the first recovery has seen | The same, [for the same reason](bugs/second-recovery-cuts-new-term-after-drill.md). A real recovery would have reached one of that term's voters |
| Diverges otherwise | Nothing after the last shared entry, unless it is irreplaceable. It is announced and exported |

If the first recovery started from latest directories, a divergent entry was never committed, so the last row cuts no acknowledged append. Two limits remain:

- **The first recovery ran on release 0.3,** which saves no logs. The fenced replicas can then keep a conflicting entry, as they could in that release until the survivor contacted them.
  `cut_append_in_second_recovery_that_conflicts_with_first_of_release_0_3` is expected to fail. No rule can tell it from a case that needs the entry. Let F lead a term, with an entry whose commit it has not saved,
  let L lag and have voted for F, and let the first recovery reach L and S. Either S has that entry, which F has acknowledged, or S has another one, which the recovery has served.
  If S is lost before it uploads anything or contacts L, the disks of F and L and the bucket are equal in both. The first needs fewer faults, so the entry is kept, and the plan counts its group as presumed.
- **A drill's copy was taken between a voter's vote and the first entry of that term,** and the leader was not copied. If that leader then acknowledges an append before its term's first commit,
  and no remaining disk has saved a commit of that term, the last row cuts the append. The first recovery has then seen the same terms and logs as a real one. If release 0.3 has run the drill, any earlier copy suffices.

## Cost and tests

A replica needs space for its old state and the snapshot together, and may use the disk's reserve for that. The first copy waits for one checkpoint of the survivor.
Streams that are created before a group has other voters still have one copy. A recovery writes one more object, and each plan lists and reads those of earlier ones.

The simulator's `lost-survivor` moves all nodes under load, recovers, and wipes a survivor 1 ms to 5 s later. It allows no loss. Its first 100 seeds found
[a second bug](bugs/second-recovery-moves-group-to-first-survivor.md). With that fixed, seeds 0 to 499 pass, and 445 of them need a second recovery.
Every scenario checks that no replica is erased while only the survivor holds the epoch. The swarm may now destroy any disk during a recovery except a survivor's,
whose new streams have no other copy. Before, it destroyed none.
