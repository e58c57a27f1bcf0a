# Checking reads at replicas

## Problem

A follower that [serves reads and tails](replica-reads.md) adds three Raft messages, and two new ways to break promise 4: a stale page, and a tail that silently lacks an event. The first needs a rare
order of messages and faults. The second is hidden from a client by the next append, at which the router sees a gap and fetches the bytes.

## The model checker

`RestartModel` runs the real `Replica`. It gained reads on followers and transfers. A read fails the check if its index is below an entry that any replica had committed when it began. Each read also asks for all commit
notices of the term, and the existing check of commits covers those. Messages are dropped without limit. A separate abstract model was not tried, because it would check a description instead of the code.

Each wrong variant rewrites messages, so the core has no test hooks. These are the tests in `tools/model-check/tests/replica_reads.rs`, which take 13 s on one core:

| Wrong variant | States with the rule | Steps of the shortest violation without it |
|---|---|---|
| A read shares a request that was sent before it began | 55,392 | 10 |
| A response to an earlier run counts | 55,392 | 11 |
| The request of an unverified follower counts toward the quorum | 21,021 | 8 |
| So does that of a superseded process | 318,982 | 15 |
| The read index lacks the leader's first entry | 84,119 | 17 |
| A notice commits whichever entry the follower has at its index | 171,844 | 9 |
| So does the commit position in a response | 171,844 | 6 |

The first bounds for the two variants of the quorum had no write, and only one switch between the processes. Neither variant failed there, so those bounds proved nothing about the rule, and were replaced.

`cargo run --release -p tailwater-model-check reads/` checks the larger bounds. None had a counterexample, with the Raft code of d99d2124. Unless a row says otherwise, it has three voters, one write, one election and one read.

| Name | It adds | States |
|---|---|---|
| `delayed` | A delayed message | 1,515,790 |
| `two-reads`; `two-reads-delayed` | A second read; and a delayed message | 938,279; 24,567,287 |
| `unsynced` | A crash | 983,775 |
| `rollback`; `rollback-delayed` | A wipe or rollback; and a delayed message | 1,599,086; 44,743,655 |
| `two-processes`; `duplicate` | A superseded process; the start of a second one | 318,982; 9,564,923 |
| `power-loss` | A reboot of all nodes | 192,283 |
| `trust-disk` | A reboot and `cluster trust-disk` | 3,345,061 |
| `two-elections` | A second election | 2,233,339 |
| `snapshots` | A checkpoint | 265,526 |
| `recovery`; `recovery-delayed` | A forced recovery; with two reads and a delayed message instead of the election | 177,455; 27,410 |
| `transfer` | A transfer and a delayed message instead of the election | 553,198 |
| `conflicting-log` | A follower with entries that the leader lacks, and a delayed message | 1,788,462 |
| `five-voters` | Five voters, without the write | 4,815,616 |
| `replace-follower`; `replace-election` | A follower's replacement, with only the write; with only the election | 351,271; 6,023,095 |
| `replace-leader`; `replace-leader-write` | The leader's replacement, with neither; with the write | 158,642; 5,603,537 |

The models lack the shard: its queue of reads, its subscriptions and its lease. They do not check that a read is ever answered. The randomized Raft tests now read on followers too.

## The simulator

| Rule | Check |
|---|---|
| A read sees every earlier acknowledgement | The model of each stream. Also, no read index is below a commit that any message or sample showed before its request |
| A notice names a committed entry, and only a verified follower claims to be one | The invariant `consensus` |
| A replica pushes every event, or reports the end of the subscription | No gap between two pushes to another node. In `replica-tails`, the next append waits until every tail has the last one |
| A tail leaves a follower that lags or is cut off | In `replica-tails`, it has each append within 10 s, while the fault lasts |
| A transfer causes no resubscription | In `replica-tails`, no shard serves a read during 10 to 29 transfers under idle tails |
| Only the leader proposes and holds TTLs | Only a run that has led answers a write as applied. No stream expires under a tail, also after a `PATCH` to a short TTL |
| Nothing new is sent before version 10 | Each new message, in `replica-upgrade` |

The simulator sees no message within a node. So `replica-swarm` and `replica-tails` also draw two nodes for each zone, where a router reads at another node. No command transfers one group, so a fault delivers
the leader's `Campaign` message to a follower, and the group returns by an ordinary transfer.

The first check of pushes required each to start at the end of the previous one, and failed a third of the seeds. It was wrong: an empty push is a probe, and a subscribing read can push bytes again.

Each of these bugs was planted alone, and seeds ran from 0 until one failed.

| Planted bug | Caught by | First failed seed |
|---|---|---|
| A follower reads without a read index | Promises 1 and 4 | 0 in `swarm`, `replica-swarm` and `replica-tails` |
| A read uses the response to the request before its own | Promises 1 and 4 | 51, 1 and 19 in those |
| A follower skips the event of every 64th entry | The gap between pushes; the bound of delivery | 1, 0 and 1 |
| The lease never ends | The bound of 10 s | 3 in `replica-tails` |
| A follower asks for no notices | The bound of 100 ms | 1 |
| A replica drops subscriptions with its state, and does not report that | The bound of 100 ms | 4 |
| A leader drops its subscriptions when it steps down | No resubscription | 0 |
| The leader ignores that followers have subscribers | A tail gets `Deleted` | 18 |
| A shard ignores the cluster version | The version gate | 0 in `replica-upgrade` |

## Seeds

6,850 new seeds of 19 scenarios ran on the commits through f32d330b: 2,000 of `replica-tails`, 1,700 of `swarm`, 1,200 of `replica-swarm`, 800 of `replica-upgrade`, and 20 to 210 of each other. None found a fault of the product.
A seed takes 0.6 to 2.6 s of a busy core in those four.

One failed wrongly, `forced-recovery` 40066. Its survivor, a sole voter that sends no append, answered a write before any sample had shown its epoch. The check of the leader now waits for the next sample of that group.
Asking the simulator's record of recoveries instead failed most seeds, because some scenarios recover without it.
