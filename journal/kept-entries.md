# Which entries a recovery keeps

## Problem

No disk records the commit of a group's last entries. Release 0.2 kept them if the lost voters were a minority, and otherwise cut them.
Since [fingerprints](copied-directories.md), a copy of a crashed node is lost until it rejoins. A move of a crashed majority, or a false alarm on one,
therefore needed `cluster recover`, which cut acknowledged appends that the copies held. An independent tester (a model) showed that on real processes.

Keeping an entry is wrong if the missing voters have committed another one at its index. Cutting it is wrong if they have acknowledged it.

## Options

| Rule | Result |
|---|---|
| Keep everything (`--keep-uncommitted`, removed) | The model replaces a committed entry in 11 steps |
| Keep only known commits | It cuts a committed entry in 2 steps |
| Keep what a majority took while it was verified (a01b3923, reverted) | It cuts a committed entry in 7 steps, beside a wiped disk. Three of 400 simulator seeds failed |
| Keep what an election among the present logs would keep, whatever is known about them | It replaces a committed entry in 3 steps, beside a copy that the bucket shows to be old. Release 0.2 cut that entry |
| The same, but only if nothing shows those logs to be old. Otherwise the third rule | Chosen (b7861e68) |

The three seeds had one cause. A drill had made all present directories count as outdated, and the cut entry had been acknowledged with the help of a disk that was wiped later.

| Seed | Voters | Last indexes of the present logs | Kept through |
|---|---|---|---|
| 72 | 3 | 11, 5 and an empty disk | 8 |
| 162 | 5 | 27, 27, 21 and two empty disks | 26 |
| 284 | 5 | 30, 30, 27, 23 and an empty disk | 28 |

## The rule

[`find_kept_index_beside_suspects`](../crates/raft/src/kept_entries.rs) keeps an entry in either of two cases, unless a log of a later term lacks it.

- **It may be committed.** Each quorum contains a log that is presumed to be current, and the entry's holders form a majority together with the other voters.
- **It is irreplaceable.** A majority holds it in its term or the next. That remains true whatever those disks have done since.

A replica holds an entry only if its copy may have counted toward a commit. `vote_floor` records that boundary, which avoids a new WAL format. It is set when a
replica's trust is lowered, or when a leader steps down, and is cleared if the replica is known to lack state. So a wiped disk that a deposed leader has filled proves nothing.

## What remains

Voter A holds an entry, B runs on a copy without it, and C is gone. Either A and C have acknowledged the entry and the copy is current, or the copy is old, and B and C have
replaced the entry. If the bucket or a peer has a later position of B, it is the second. If A has stepped down without the commit, the entry was not acknowledged.
Otherwise the disks and the bucket are equal in both, and the recovery keeps the entry, as release 0.2 did.

## A lost claim

Node 3 stops cleanly. Some process claims that stop, and publishes no position. Leader 1 appends an entry and loses power, node 2's disk is gone, and
node 3 starts on its original directory. Two histories end with these disks and this bucket:

| The claimant | The entry | Lost disks | Correct result |
|---|---|---|---|
| A drill | Nodes 1 and 2 have acknowledged it | One | Keep it |
| Node 3 on a new disk, in an outage of the store | Nodes 2 and 3 have replaced it | Two | Cut it |

| Option | Result |
|---|---|
| The loser of a claim is outdated | It [cuts acknowledged entries](bugs/recovery-after-copy-and-wipe-cuts-appends.md) in the first history |
| The loser is current | It cuts an entry that the claimant has acknowledged, beside two current copies: `keep_append_that_claimant_has_acknowledged` |
| A claimant votes only after it has published a position | Not built. Each clean restart would wait for a permit and another PUT. A node that moves during an outage rejoins without a claim, and still leaves no evidence |
| Keep what the rule keeps under either assumption, for all losers at once | d8a10f53. It [cuts an acknowledged entry](bugs/recovery-cuts-append-beside-two-lost-claims.md) if one loser is current and another outdated |
| The same for each combination of losers | Chosen (b9321307). It fails in the second history |

The first history is within the fault model, and the second is not. The second was also the remaining case already if the outage began before the
claim. Now it is that case until the claimant's first publication, about a second later. The [model of the verdicts](replica-verdicts.md#model-check) finds that
history and, within its bounds, no other. The plan names the number of groups that keep entries only by this presumption, so that an operator who knows of the move can stop.

`cut_overwritten_append_if_claimant_has_published_no_position` in `crates/node/tests/lifecycle/forced_recovery/lost_claims.rs` shows the second history, and is expected to fail.

## Wrong guesses

- The leader's record was first written only by its quorum check. An isolated leader steps down earlier, through the failure detector, so
  `cut_overwritten_append_beside_undetected_copy_of_voter` still found an offset with two values.
- The model reported a loss after each kind of voter change. Its oracle had counted a removed replica, which has no log, as an intact voter.
- A process test sometimes found an 8 MiB append both in the stream and in the export. That looked like an overlap of the two. In 11 of 24 runs on two busy cores,
  the exported entry was a retry with the same producer sequence and a later index, and the stream held the append once. The manual says so, and the test now allows it.

## Model check

`cargo run --release -p tailwater-model-check kept` runs the real replicas and the real rule. A recovery reaches any set of nodes. It must lose nothing if a quorum
of them is intact or a current copy, and must never keep a replaced entry. Old copies that nothing reveals are checked in `tests/restart.rs`, which also finds the remaining case.
The model sends a leader's entries in one append, so only unit tests cover the conditions on terms.

Both properties hold within these bounds:

| Bounds | States |
|---|---|
| Three current copies and one election | 232,246 |
| Two current copies and two elections | 4,307,334 |
| Two current copies, a wipe or a rollback, and one election | 1,074,270 |
| The same with a deposed leader and two elections | 771,292 |
| Two current copies and a leader that steps down | 873,060 |
| Two current copies and snapshots | 568,477 |
| Two current copies and `cluster trust-disk` | 4,153,376 |
| Two outdated copies | 1,492,254 |
| An outdated copy, and a wipe or a rollback | 4,447,421 |
| Two current copies while a follower is replaced | 10,570,863 |
| A current copy, and a wipe or a rollback, while the leader is replaced | 1,723,126 |
| A current copy and an election while the leader is replaced | 10,632,834 |

## Rules in detail

The [manual](../docs/recovery.md#what-is-kept) leaves out these details.

| The reachable nodes have | The survivor keeps |
|---|---|
| The latest directories of a majority of the voters, or copies of them | Every acknowledged operation |
| Less than that | What one of them knows to be committed, and what a majority of the voters' logs proves to be irreplaceable |

A [copy](copied-directories.md#how-a-copy-is-recognized) counts as the latest directory unless the bucket, a running peer or the machine's
`/dev/shm` shows a later one. An original directory that has only [lost a claim](#a-lost-claim) counts as the latest too, and so does one that [a recovered drill has fenced](replica-verdicts.md#options). Without such evidence, an old copy cannot be told from the latest copy of a voter that had fallen behind.
The same holds for a rollback that [nothing detects](../docs/recovery.md#cluster-trust-disk). The recovery then lacks what was acknowledged since the copy. It can also keep a leader's last unacknowledged entries although a later
leader has replaced them, so that their offsets get other bytes. For a copy, that needs a leader that crashed or was copied before it could step down, and
also a voter whose log is missing, a change of voters, or two further elections.

In a superseded cluster, a group keeps its most complete log unless a majority of its voters is unreachable, empty, damaged or
copied files. An original that a drill has superseded therefore loses nothing. On outdated snapshots, that log can end with entries that the original
replaced before it acknowledged them, so that their offsets get other bytes.
