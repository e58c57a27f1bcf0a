# Voter identity

## Problem

Release 0.1 identified a voter by its node ID, and trusted any data directory whose freshness marker matched. On real processes:

- A node was moved to another machine and its old directory started again: all 24 acknowledged appends were lost.
- A replacement ran beside the old process: 6 of 24 streams acknowledged different bytes at one offset.
- A container restarted cleanly beside a dead node: 0 of 3,072 groups were available.

## Generations

A voter is a node ID and a generation (`crates/raft/src/generation.rs`). The options were compared by reasoning, except where a number is given.

| Question | Chosen | Rejected |
|---|---|---|
| What is a generation? | The index of the entry that verified the replica. One run is told of it, it is ordered, and it is a short varint | A random number that the replica syncs before it asks: one more sync, 10 bytes in each acknowledgement, and a list of earlier numbers that grows in a crash loop |
| When is a disk of an earlier generation `Lost`? | After a second entry has *confirmed* that some disk saved the later one | At once: a power loss during a unanimous election would make every disk `Lost`. Never: two old directories and one lagging voter win a unanimous election and lose a commit |
| When is that entry appended? | With the next heartbeat | On the first verified acknowledgement. Built first: the power-loss bounds of the model had 7,078,473 states instead of 265,060 |
| When does a leader start a generation? | Once the run answers an append that was sent after its first response | On the first response: a delayed one from a dead run would supersede a good replica |
| Directories of 0.1 | They open unverified. The upgrade is a full restart, so one unanimous election renews them | Renewal of verified replicas by the first leader: a second protocol, and an old directory counts until it has run |
| A rejoin that cannot commit | The superseded replica becomes unverified, and `cluster trust-disk` applies | A reversal entry. The case needs a dead voter and a second process that started while the first was silent |

## Two processes

Generations keep two processes safe, but each would supersede the other forever. A permanent fence on the superseded one
fails in two ways: a process that peers no longer send to never learns of it, and two unverified processes can each win some groups, so both
are fenced. Instead each process asks the same peer which run it has heard without a gap (`crates/node/src/duplicates.rs`). The other saves its refusal.

The first version (0a75129) saved nothing, and let a waiting process take over. A review on real processes started copies of all three disks
beside a cluster: in 8 of 8 runs, a rolling restart then let the copies in, and 3 runs ended with two writable clusters.

An incumbent that receives no heartbeats yields, or the first sender would stay although its peers send to the other process. Preferring the
winner of a claim was rejected: it can be the unreachable one, or an old directory that was never started.

## Evidence against `cluster trust-disk`

The peers' generations are not enough: a voter that was down during a move knows nothing, and a clean move keeps its generation. So each
voting node also publishes its WAL position in the bucket (`crates/node/src/run_history.rs`), for a calculated $5 a month. That also reveals
a backup from within one run. The first version overwrote one key, which the simulator's rule against reused keys rejected.

Evidence in one group refuses the whole directory, because a lagging peer has none in the others. A generation that is not confirmed counts
too. It may stem from this disk's own interrupted rejoin, and then only `cluster recover` helps.

## Clean stops

The stopping node writes its last WAL position to a file, and the next process claims it with a create-only PUT (`crates/node/src/clean_stop.rs`).

| Rejected | Why |
|---|---|
| A WAL record instead of a file | Replay starts at the last checkpoint, so the record needs coordination with checkpoints |
| Removing the marker | A rollback after SIGTERM, which 0.1 detects, would go undetected |
| `Lost` for a process that loses the claim | Cold snapshots that start first in a drill would make the original cluster unrecoverable, and so would a crash between the claim and the first sync |

The cost: a node that stops cleanly and then cannot reach the bucket is unverified, even on the same machine. Giving up the claim after 5 s
stopped the groups beside a dead node for good, so the node keeps trying while any other voter is unreachable.

## Model checks

`cargo run --release -p tailwater-model-check identity` starts from three voters with a leader. A *duplicate* is a second process on an empty
disk, a copy, a backup or a cleanly moved disk, and a *switch* changes which of the two runs. All bounds hold.

| Bounds | Beyond 1 campaign, 1 duplicate and 1 switch | States |
|---|---|---|
| two-processes | 1 campaign, 1 switch, 1 proposal | 15,037,609 |
| delayed | 1 proposal, 1 delay | 4,189,100 |
| reads | 1 switch, 1 proposal, 1 read | 11,389,241 |
| power-loss | 1 campaign, power loss | 1,313,874 |
| clean-stop | 2 proposals, 1 clean stop. It takes 30 minutes on 2 shared cores | 119,922,089 |
| snapshots | 2 proposals, 1 checkpoint | 18,602,526 |
| replace-follower | A membership change | 9,781,785 |
| trust-disk | No duplicate; 1 state loss, power loss, 1 proposal, 2 trusted disks | 1,797,616 |

## The model can fail

| Without the rule | Steps of the shortest counterexample |
|---|---|
| Count a superseded vote | 12 |
| Count a superseded acknowledgement | 17 |
| Ignore confirmed generations | 9 |
| Let a second claim succeed | 12 |
| Trust the marker after a clean stop | 13 |
| `cluster trust-disk` on an outdated disk | 13 |

The fault model counts a node with two disks as one that has lost state. Copies of a majority that start before their originals'
generations change can still win a unanimous election.
