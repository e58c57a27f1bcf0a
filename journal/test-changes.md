# Changes to fault tests

A fault test that fails calls for a fix of the system. If the test itself is wrong, its replacement must be as strict. A
model that wrote none of the changes below compared each with its predecessor and with the documented promise. The
verdicts come from reading the code and the history, unless a row gives figures. Changes marked * were made before the
test's first commit, so only the result could be checked.

## Strictness was lost, and is restored

| Change | What was lost | Now |
|---|---|---|
| `reject_oversized_requests` stopped half-closing its socket* | It hid a defect: the first HTTP server abandoned a request after a half-close. That was fixed later, but the test stayed | Each request is sent with and without a half-close |
| The harness skips `/readyz` on a drained node | Correct, because a drained node is unready by design. But a run that ended with one never checked that node's recovery | The final check undrains it first, and it must become ready |
| The snapshot catch-up test ends the store outage before its last step | Nothing showed that the caught-up node completes a quorum while the store is down | That step runs during the outage as well |
| The placement test allowed 8 leaders of deviation for each worker, instead of 10% and at least 5 | It hid real imbalance: 8 of 32 leaders with 6 nodes of 16 workers | The founding placement was fixed, and the test allows 1 |

## As strict as before

| Change | Why |
|---|---|
| The `forks` scenario accepts an absent stream after the retention period | The test was wrong: about 9% of seeds draw a retention of 2 to 10 s. The period counts from the first request, which precedes the creation, and other seeds are unaffected. Bytes and pins are still checked |
| The bound without a quorum went from 11 s to 20.1 s* | 11 s matched no setting or promise. The bound is the documented 20 s plus one 100 ms timer step, on simulated time, and is below the promised 30 s |
| Invariants decode relayed messages | Stricter. A relayed message is checked once, as its origin's. Otherwise it would escape every Raft invariant |
| Vote refusals are exempt from the rejoin invariant with one replica | A sole voter rejoins without a message, so the checker cannot see it. A refusal forms no quorum. Grants and append responses are still checked, as is everything with 3 or 5 replicas |
| The simulated `fan-out` turns leader balancing off | The check, that no term changes, is unchanged, and a deliberate transfer is not the fault that it looks for. The harness's `fan-out` keeps balancing on and counts campaigns |
| The harness reboots no machine while a lost voter is being removed | One dead voter plus one reboot stops a group by design, so the run demanded what is not promised. Other faults still hit removals, and the tests of `cluster recover` cover groups without a quorum |
| The load generator has 10 s instead of 3 s for setup | Only setup is longer. The fault still comes 4 s into the same 8 s of load |
| The swarm's lasting outage takes a damaged node first (seed 322) | That seed had two faulty replicas of three, which is outside the fault model. The outage still covers a whole minority, with the same 15 s limit. The price: a dead node beside another's undetected damage is not tested for availability |
| A missing or truncated hot file no longer fails `open` | The product now repairs it. The test requires that the scrub reports the group, and that reads fail |
| A rollback to a current copy of the disk requires no rejoin | Such a copy has lost nothing |
| `serve_and_fail_over_without_metadata_group` stops 2 of 5 nodes instead of 3 of 6 | With the present placement the old test fails its own precondition, because no surviving group has to fail over. The metadata group still loses its quorum, and the assertions are the same |
| The simulator's orphan check covers only the running cluster's prefix | A restore only reads the lost cluster's prefix |

## The fork check accepts 409 after a close

A run of `random` reported that the fork of an existing stream was refused. Four `PUT`s had waited 13-16 s at a node that was
cut off. Meanwhile the fork was created through another node and closed, and the protocol requires 409 for a `PUT` on a
closed stream, so the check was wrong. It now accepts that answer only after a close that was not refused. A second model
reviewed the change and asked for that last condition. A close with an unknown outcome no longer excuses the 409 if a later
request finds the fork open.

## Stricter simulator checks

These changes only add checks or settings. No second model has compared them yet.

| Change | Before |
|---|---|
| The swarm keeps its clients running while nodes rejoin | It paused them if the log budget was below 8 MiB, to avoid the livelock in [catch-up.md](catch-up.md) |
| `catch-up` requires 5 s without a snapshot, under load. `hot-group-catch-up` is new | Only verification was required, which a follower can reach while it is still overtaken |
| Half of the swarm's seeds limit Raft appends to between one entry and about four records | The limit was always 256 KiB. The new draw changes every seed's run |

## Move timeouts and unknown groups

Not yet checked by a second model.

- The `membership` scenario draws `move_timeout` from 2, 5 and 300 s, so that moves are cancelled at any step. The extra
  draw changes what each seed does.
- `cluster status` now splits groups without a leader's report into unavailable and unknown. The elasticity test requires
  that both are zero, which equals its old condition.
- The large-cluster scenarios also check that one coordinator succeeds the lost one, and that status calls no more groups
  unavailable than had a replica on a lost node.

## Changes for uncompressed fragments

Both only add cases. The replica store's power-loss test has two more seeds, which write uncompressed fragments with direct I/O.
The swarm lowers the rate for that mode to 1,000 B/s in the seeds whose `hot_file_bytes` is odd.

## Changes for restore, forced recovery and slow machines

No second model has compared these yet.

| Change | Effect |
|---|---|
| The harness's workload has JSON streams, trims, `Stream-Seq` and writer timeouts | Stricter. A third of the logs are JSON. Two of the three plain logs in each eight streams also have a trimmer or sequenced writers. The timeout's check allows 0.5 s of clock skew |
| `fan-out` accepts campaigns if a worker, or the harness, waited 300 ms for a CPU in a sample of 500 ms | **Weaker on a starved machine**, where it failed without a fault of the server. Elsewhere it is unchanged, and so is the simulated `fan-out` |
| The harness's 3 minutes for an empty bucket start again at each new minimum of the object count | It fails on every leak as before, but no longer bounds the total time |
| Counts of objects omit the [reference lists](restore.md) | They are metadata that stays. A tiering test requires that a group keeps exactly one |
| The simulator compares committed entries and replica states within an epoch, and exempts refusals of votes and appends after a forced recovery from the rejoin invariant | No change in epoch 0. The survivor is a sole voter, which rejoins without a message |
| The simulator allows a repeated conditional PUT | It cannot replace an object |
| The survivor in the tests of `cluster recover` stops 6 s after its last entries, not 1 s | The product changed: it [keeps only known commits](forced-recovery.md). New tests cover the uncommitted entries in both modes |
| The process test of a dead majority passes `--keep-uncommitted` | The same product change. Its assertions are unchanged |

## Overload

Not yet checked by a second model.

- The router's test of the fixed limits of 2,048 to 5,120 writes went with those limits. `tests/router/overload.rs` replaces it,
  and checks the same properties: no shedding in a pause or burst, busy groups and clients first, and an end to shedding.
- The harness passes `--retry-policy backoff`, which keeps its generator's retries as they were.
