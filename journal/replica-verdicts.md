# One verdict on each replica

## Problem

"Is this replica outdated?" had five implementations. Votes compared each replica's generation with the bucket's list. `cluster recover`, `cluster trust-disk`, the status and
`cluster resume` used one value for the whole node. An independent tester (a model) showed four losses and wrong answers on real processes. The
[keep rule](kept-entries.md) had been patched twice before, and was right each time. Its inputs were wrong:

| Input | Effect |
|---|---|
| Any lacked position outdated all replicas, even those that had rejoined since | [A recovery cut acknowledged appends](bugs/recovery-cuts-append-beside-rebuilt-voter.md), and `trust-disk` refused a good disk |
| An observer's position had no generations | [A rejoined voter was outdated for good](bugs/rejoined-node-outdated-after-power-loss.md) |
| The verdict on a lost replica was only in memory, while the same run discarded its evidence | [An offset got a second value](bugs/restart-forgets-outdated-copy.md) |
| A fence counted as a loss | [A recovery after a drill cut acknowledged appends](bugs/recovery-after-recovered-drill-cuts-appends.md) |

## The design

[`ReplicaVerdicts::judge_replica`](../crates/trust/src/replicas.rs) takes a group and a generation, and returns a state and its reason. Each source of evidence becomes the same thing:
for each group, the highest generation that a later directory may have continued. A rejoin durably raises the replica's generation, so a verdict ends by itself, and can be saved
without any step after the rejoin. The earlier flags for the whole directory all failed on a crash before such a step.

- **Observed positions carry generations.** A node sends its list when it changes, and otherwise only the list's number. An observer that lacks the list asks for it.
- **The file `outdated` has the verdicts,** also those on lost replicas that still have their log. It is written before the run publishes or sends a position that replaces evidence.
- **Silence is no answer.** A silent observer is asked again each second until the replicas have rejoined, and retracts nothing. An unreadable list in the bucket makes the verdict
  provisional: the replica votes as lost, nothing is saved, and a recovery waits.
- **The sources add up.** Before, any lacked position in the bucket replaced what the observers had shown, even the position of a predecessor.

## Options

They were compared by reasoning, except where a test is named.

| Subject | Option | Verdict |
|---|---|---|
| Observers | Save every position that any query has returned | It misses an observer that is silent in all queries. It remains as the fallback for positions without generations |
| | Order the runs by a counter, or by their ancestry | A rollback also reverts the counter. Two directories that each started empty have no common ancestor, and only their generations order them |
| | Send the list with each position | About 6 bytes for each replica, to each peer, ten times a second |
| | Send it on a change or a request | Chosen |
| Lost replicas | Clear their `vote_floor`, as a known loss does | It needs no file, but a majority of outdated logs then no longer proves an entry irreplaceable, and `claim-bucket` cannot undo it |
| | List them in `outdated` | Chosen |
| A recovered drill | Record each recovery's last kept entry, and keep at least that | It saves only what was acknowledged before the copy. It can also keep an entry that the original replaced after the copy |
| | Record the survivor's term, and distrust logs without it | It needs a new format of the record, and helps no recovery that release 0.3 has recorded |
| | Presume every fenced original to be current | Snapshots from before a real recovery would keep a replaced entry, which release 0.3 cut: `cut_overwritten_append_on_snapshots_from_before_earlier_recovery` |
| | The same, only if that recovery started from copied or outdated directories | Chosen. The record already says so |

## A discarded drill

A drill on the cluster's own bucket publishes positions on its own branch, and they outdate the original's replicas until a claim or a recovery discards that branch.
A saved verdict outlasts its position, so it must end with the branch too.

| Option | Result |
|---|---|
| Drop all saved verdicts if all lacked positions are discarded | The rule below cluster version 9. It [cuts acknowledged entries](bugs/discarded-drill-outdates-beside-old-position.md) beside a replaced disk's position, and drops the verdict about a real successor |
| Drop them if any lacked position is discarded, and derive them again | The model keeps a replaced entry in 8 steps |
| Save each verdict under every branch that supports it | Chosen |

An observer's position has no branch. Its run has reached this cluster, so its verdict is never discarded. A lost claim, an earlier file and the empty file of a full disk have no branch either, and keep the first rule.
A group that no position lists is attributed to the branches that would outdate it alone.

## Wrong guesses

- The first version read every group that an observed list omits as one that had left the node. A run on an empty disk omits the groups that it has not rejoined yet, so it outdated the
  latest disk in those too, and `elect_leaders_on_latest_disks_after_start_on_empty_disks` failed. The list now says whether it is complete, and observers keep earlier runs until it is, as the bucket does.
- It also asked the observers before the bucket, which delayed the verdict on the loser of a claim. Both requests now run at once, and a replica without a successor stays unchecked until both have ended.
- The model first missed the second bug, because it never removed a saved verdict, and that suppressed the position without generations.

## Model check

`cargo run --release -p tailwater-model-check verdicts` runs real replicas, the real verdict and the real keep rule. One node is wiped, rolled back, copied, moved or drilled, and its
positions reach the bucket and an observer at any time or never. A recovery must lose nothing beside an intact quorum, and keep no replaced entry. A disk that has lost nothing must not be outdated.
The model was written after the fix, with the old rules as switches. It has one group, so only tests of whole nodes cover omitted groups, and it has no fence.

| Rule switched off | A shortest counterexample |
|---|---|
| A recovery compares generations | Publish, wipe, rejoin, commit without the node, restart, recover |
| Observed positions have generations | The same, with the observer instead of the bucket |
| The verdict on a lost replica is saved | Propose alone, elect another leader, send a position, start on a copy, restart the observer and the node, recover |
| A saved verdict names its branch | Publish, drill, wipe, rejoin, commit without the node, restart, discard the drill, recover |
| A discard spares the other branches | Propose alone, elect another leader, send a position, drill, start on a copy, restart the observer, discard the drill, recover |
| An old disk leaves a later position | Propose alone, move, elect another leader, start on the old directory, recover. This is [the limit](kept-entries.md#a-lost-claim) |

With all rules, both properties hold:

| Bounds | States |
|---|---|
| Two proposals, one election and two starts | 24,452,764 |
| Three starts and two rejoins | 41,014,337 |
| Two elections | 24,642,025 |
| A drill, one proposal, one election and two starts | 14,229,156 |

## Simulation

The swarm has a fault that lowers a node's trust, and then injects a power loss, an isolation, a stall of the store or a second disk loss at half of the following changes of trust.
A shard asserts that a replica votes as lost exactly if its report says so. The simulator fails if a node that has lost nothing since its last rejoin reports an outdated replica.

The seeds 44,000,000 to 44,003,499 ran with that fault; the first thousand injected it at 699 changes. One failed, with a WAL batch above the simulator's scaled limit. That was attributed to one large feed entry, and not replayed after the limit had changed.
The new checks were not run against the old rules.

## Cost

Each worker lists its generations twice a second. An observer keeps one list for each run of each peer. After a lost claim, the list in `outdated` needs cluster version 7;
before it, a restart suspects the replicas that have rejoined too.

## What remains

- A position has no generations if its node runs release 0.3, or died within one round trip of a lost list. A rejoined directory then counts as outdated if it never saw that position before.
- An observer that stays silent until the recovery has run shows nothing, like a dead one.
- Below cluster version 8, a drill that recovers undetected snapshots [can make the originals' recovery cut their last entries](bugs/recovery-after-drill-on-snapshot-cuts-appends.md).
- Snapshots of a majority count as originals after a recovery from copies. The log that this recovery [has kept](copy-before-erasure.md#what-a-second-recovery-keeps) refutes their replaced entries:
  `cut_overwritten_append_on_snapshots_from_before_recovery_from_copies` fails only if that log is ignored. They still keep such an entry if release 0.3 ran that recovery, or if its copies precede the replacement too.
  The snapshots are then equal to originals beside a drill, as [in a superseded cluster](bugs/recovery-of-snapshots-keeps-replaced-append.md).

## Rules in detail

The [manual](../docs/recovery.md) leaves out these details.

| Verdict | Reason | Vote | `trust-disk` | `recover` |
|---|---|---|---|---|
| Current | Each lacked position lists a lower generation | Counts | Accepts | Counts the log |
| Unchecked or unknown | The bucket has not answered | As lost, unless resumed | Needs `--skip-bucket-check` | Waits |
| Outdated | A lacked position lists the same or a later generation, or none | As lost | Refuses | Keeps only irreplaceable entries of the log |
| Outdated | Another process has claimed the clean stop | As lost | Refuses | An original may be current, and the plan says so. A copy is outdated |
| Outdated | The move is unconfirmed | As lost | Accepts | May be current |

Any lacked position outdates a sole voter, because no other voter has vouched for its generation. An original that a recovery from copies has fenced may be current, whatever the positions show.
