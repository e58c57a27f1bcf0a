# Catching up with a busy group

## Problem

A leader keeps its log only in memory. A follower that needs a snapshot also needs every entry that is appended during
the transfer. If one group appends more than about three quarters of the shard's log memory in that time, each snapshot is
outdated when it is installed. The group then runs on two replicas for as long as the load lasts. The swarm had been
weakened to avoid this.

There was a second loop. A snapshot was offered only when the last checkpoint reached the log's base. Under the same load
the base moves past every checkpoint, so the follower could get no offer at all.

## Options

Only the last was built; the others were reasoned about.

| Option | Verdict |
|---|---|
| Keep the log in memory until the follower has it | One slow follower would hold the leader's memory. |
| Spill the log to the leader's disk | Refuses no write. It needs a second log format, a disk budget and a read path. It still fails when the group appends faster than the follower receives. |
| Buffer the entries on the follower | The same, on the other disk. |
| Repeat deltas until one is small enough | This is what happened before. The size converges to the appends of one round, not to zero. |
| Repeat deltas, then briefly limit the group's writes | Converges at any append rate, like the last phase of a live migration. It costs a short period of 503s in one group. |

## Rules

A follower that has installed two snapshots and still needs another gets a *reservation*: the entries after its next
snapshot are the last that the shard frees, and the group's writes are refused while its log exceeds half the log memory.

| Bound | Why |
|---|---|
| Reserved entries are freed once the shard exceeds its log budget | No follower holds memory that others need. |
| One reservation for each shard | A wiped node lags in thousands of groups, and most of them only wait in its queue. |
| It lasts two of the follower's rounds plus 1 s, and at most 10 s. A follower whose round takes over 4.5 s gets none | Refusing writes would not help that follower. |
| It ends when the follower has caught up, is down or has a stalled disk | |
| After refusals, the next one waits four times as long as they lasted | A follower that keeps falling behind limits a group for at most a fifth of the time. |

An offer now waits for one checkpoint at most. The leader also probes at once after that checkpoint, and after an outdated
snapshot, instead of at its next heartbeat. Those changes were not measured by themselves.

## Results

Scenario `hot-group-catch-up`: one group, 50 appenders, 40 KiB of log memory, and a wiped node. Six seeds, simulated time.

| Version | Result |
|---|---|
| Without reservations, with the new offers | All six still fetched snapshots after 120 s; 87 to 92 in the three seeds that were inspected |
| With reservations | All six caught up, with one reservation each and 24 snapshots in total. In seed 0, a round took 0.62 s and writes were refused for 0.63 s |

With 48 groups (`catch-up`), six seeds needed no reservation. 1,000 swarm seeds made 12.

## A sole voter

Seeds 302138 and 403975 of `swarm`, at 2a629094, missed the availability limit when a node failed 2 s and 25 s after `cluster recover`. In both, that node was still the only voter of a group.
In the first, the group's learners were about to be promoted, so the check had failed a majority. It now waits for the voters, and fails if they do not return under load.

In the second, they never did: the learners still fetched one snapshot after another after 120 s. A group with several voters commits no faster than a follower receives, but a sole voter waits for nobody.

| Cause | Change | `sole-voter-catch-up` | Seed 403975 |
|---|---|---|---|
| | None | 7 of 12 seeds fail | Fails |
| Learners are promoted together, but a reservation served one, and ended when it had caught up. It was overtaken again in the cooldown | The learners share the reservation, and keep it until their promotion or its deadline | 24 of 24 pass | Fails |
| The group's own commands filled a log budget of 5.5 kB in a second, although writes were refused, and the reserved entries were freed | A sole voter keeps them until the deadline. Above the budget, all writes of its shard wait | | Passes |

The first guess for the second cause was a burst of other groups' unapplied entries. Tolerating only that changed nothing. Promoting each learner by itself was not built: with two voters, either one's failure stops the group.

## What remains

A follower whose rounds take over 4.5 s, and during which one group overwrites the log memory, still waits for the load to
drop. At the transfer limit of 100 MiB/s that is a delta of over 450 MiB, or a node with a long queue of other groups.
