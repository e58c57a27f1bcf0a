# Restart with an old or empty disk

## Problem

Raft is unsafe if a voter forgets a vote or an entry, and a disk cannot show that it was rolled back. A and B hold
a write, C lags, A is cut off, and B returns with an earlier disk: B and C must not form a quorum. Yet a cluster
must restart by itself after a power loss, when no node can prove that its disk is current.

The protocol (rejoin and unanimous election) is described in `crates/raft/src/lib.rs`. It had one review on paper.

## Fault model

At any time, the replicas that have lost synced state and are not yet verified again are a minority of each voter
set. Reboots and crashes are unlimited. Two refinements came from the review:

- "Each voter set" includes an outdated one that a lagging replica still holds. A removed replica is never verified
  again, so if its tombstone is rolled back undetected, it counts against its old voter set for good.
- If every loss is detected, a lost majority stops the group but does not make it unsafe (checked as `majority-loss`).

## Checks

All three drive the real `Replica` through one in-memory cluster (`tools/model-check/src/cluster`), which checks
after every call: one leader per term, leader completeness, identical commits, and no stale read. Recovery means that
a fair schedule without faults reaches the target voters, verifies all of them and commits a new entry.

| Check | Extent |
|---|---|
| Scenarios (`cargo test -p tailwater-raft`) | 39 |
| Random schedules of 3,000 steps, then recovery | 6 topologies of 1 to 5 voters; 400 seeds each by default. `RAFT_SEED_COUNT=250000` passes, with 20 million entries committed during faults |
| Model check (`cargo run --release -p tailwater-model-check restart`) | The bounds below, with recovery from every state whose network is empty |

In the model, any message may be dropped, and a bounded number are delayed to any later step. Timers, clients and
faults act when no other message is in flight. A state loss is a wipe or a rollback, detected or not. Duplication, and
arbitrary overlap of timers with messages, are left to the random schedules.

| Bounds | Initial voters | Campaigns | State losses | Other actions | States |
|---|---|---|---|---|---|
| delayed-votes | 3 founders | 2 | 1 | 1 delay, 1 reboot | 12,815,547 |
| power-loss-backup | 3 founders | 2 | 1 | power loss, 1 proposal, 1 backup | 49,364,310 |
| power-loss-delayed | 3 founders | 2 | 1 | power loss, 1 delay | 5,650,663 |
| unsynced | 3 founders | 2 | 1 | 1 crash, 1 proposal | 20,500,702 |
| successive-losses | 3 with a leader | 1 | 2 | 2 proposals | 2,363,626 |
| reads | 3 with a leader | 1 | 1 | 1 read, 1 delay | 750,938 |
| snapshots | 3 with a leader | 1 | 1 | power loss, 1 proposal, 1 checkpoint | 375,108 |
| majority-loss | 3 founders | 2 | 2 at once, detected | 1 proposal; safety only | 4,924,444 |
| five-voters | 5 with a leader | 1 | 2 | none | 50,204,231 |
| replace-leader | replacing the leader | 1 | 1 | power loss | 8,015,008 |
| replace-follower | replacing a follower | 1 | 1 | power loss | 2,578,374 |
| replace-two-elections | replacing the leader | 2 | 0 | power loss | 10,524,431 |
| replace-unsynced | replacing the leader | 1 | 0 | power loss, 1 crash | 4,401,069 |
| replace-delayed | replacing a follower | 0 | 1 | power loss, 1 delay | 220,711 |

All hold. Together they take five minutes on six cores; `cargo test -p tailwater-model-check` checks smaller bounds of
both models in 28 s on two cores.

The bounds are small: one more kind of action multiplies the states by roughly 10. With five voters the model covers
one election, and only the random schedules go further.

## Holes found

| Hole | Effect | Found by | Fix |
|---|---|---|---|
| A unanimous election verified replicas from the votes alone | Two different commits at one index | Review; a scenario confirmed it | Below |
| An outgoing voter with the longest log could not campaign once a restart had lowered its commit index | Permanent stall after power loss | Review and scenario | Eligibility uses the previous membership, which is always committed |
| An outdated removal notice made a wiped voter a tombstone, which vetoed every unanimous election | Permanent stall | Review and scenario | A candidate whose log extends past the removal revives it; the vote floor keeps that safe |
| A learner had the longest log, and a deposed leader's uncommitted joint membership needed its vote | Permanent stall with all nodes up | Model, 13 steps | A learner campaigns once it has refused a candidate |
| An outdated removal notice erased a voter that a joint membership still needed | Loss of a replica | Review and scenario | Any later membership in the log overrides the notice |
| A snapshot raised the term only to that of its last entry | A deposed leader could append after a prefix that it lacks | Review and scenario | Adopt the source's term |
| A revived tombstone could campaign with a log below its own vote floor | Its own vote ignored entries it had acknowledged | Review only | It does not campaign |
| Every response made the leader probe all pending followers | Messages multiplied while `Verify` was lost | Model: the search did not end | One `Verify` for each response of that follower |

On the first version, 22 of 120,000 random schedules failed to recover, all with membership changes. They pass
after the fixes, and were not diagnosed one by one. **The random schedules found neither the safety hole nor the
learner stall.** The model check fails when the safety hole is put back (bounds `delayed-votes`).

### The unanimous election

C campaigns in term 2. A votes for it, and the request to B is delayed. A and B then elect A in term 3 and commit.
B is rolled back, receives the old request and votes. C has every vote, verified B without a commit, and the two
committed a second history. Only one disk was lost.

Options, of which the first two were rejected by reasoning:

1. Count a vote only if its run was already seen in the pre-vote. This makes the votes fresh, but not against a
   candidate outside the winner's membership, which can still use a vote of B's earlier run.
2. Verify nobody until every voter holds the leader's first entry. Safe, but the group waits for a wiped or lagging
   voter's snapshot after every power loss. Exempting voters known to be lost (tried, and passing) fixes only half of that.
3. **Chosen:** verify nobody, not even the leader, until every unverified voter has answered an append of the new term
   in the run that voted, and every verified voter holds the first entry. A rejection is enough, because an unverified
   voter's later votes do not count until it holds that entry. It costs one round trip.

## The model can fail

Each rule is switched off by rewriting messages or restarts, so the core has no test hooks. The same bounds pass with
the rule. The search starts with an elected leader; the last row starts with a `Verify` in flight twice.

| Without the rule | Steps of the shortest counterexample |
|---|---|
| Acknowledge before the sync | 11 |
| Trust the disk after a reboot | 12 |
| Count unverified votes | 12 |
| Count unverified acknowledgements | 19 |
| Verify without a commit by the others | 21 |
| Hide a detected loss (two losses) | 15 |
| Accept a `Verify` of an earlier run | 15 |
