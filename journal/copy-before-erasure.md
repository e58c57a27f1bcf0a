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
| Diverges otherwise | Nothing after the last shared entry, unless it is irreplaceable. It is announced and exported |

If the first recovery started from latest directories, a divergent entry was never committed, so the last row cuts no acknowledged append. Two limits remain:

- Release 0.3 saves no logs. After its recovery, the fenced replicas can keep a conflicting entry, as they could in that release until the survivor contacted them.
- After a drill, the originals may replace an entry that the drill kept. If they then lose their leader's disk before another voter has saved any commit of the new
  term, the last row cuts that term's appends. The logs are then the same as after a real recovery.

## Cost and tests

A replica needs space for its old state and the snapshot together, and may use the disk's reserve for that. The first copy waits for one checkpoint of the survivor.
Streams that are created before a group has other voters still have one copy. A recovery writes one more object, and each plan lists and reads those of earlier ones.

The simulator's `lost-survivor` moves all nodes under load, recovers, and wipes a survivor 1 ms to 5 s later. It allows no loss. Its first 100 seeds found
[a second bug](bugs/second-recovery-moves-group-to-first-survivor.md). With that fixed, seeds 0 to 499 pass, and 445 of them need a second recovery.
Every scenario checks that no replica is erased while only the survivor holds the epoch. The swarm may now destroy any disk during a recovery except a survivor's,
whose new streams have no other copy. Before, it destroyed none.
