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
| It lasts two of the follower's rounds plus 1 s, and at most 10 s from its first refusal. A follower gets none if its round takes 9 s longer than the writes need to fill the reserved memory | It would end before that follower has its snapshot. |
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

## Every repair must finish

Testers found three more repairs that never ended under load. Each safeguard had depended on why a replica lagged, or on a count, and a failed attempt was repeated unchanged.
The simulator had missed them, because its links had no shared limit and its catch-up scenarios had only small appends. A node's inbound link can now be limited, and three scenarios require convergence while that and the load persist.

| Scenario | Before (6 seeds) | After (30 seeds) |
|---|---|---|
| `slow-link-rebuild`: 16 groups, appends of 8 B to 8 kB, a link of two to four times the writes, and no store | All fail | All pass |
| `slow-link-repair`: one such group with a corrupt replica | All fail | All pass |
| `slow-learner`: a move to a node whose messages take 300-450 ms | All fail | All pass |

The first versions of two of them passed without the fixes. One had too little data to fill the link's queue, and in the other the slow node throttled the clients.

### Lag in time

A learner is promoted within 256 entries, or once it holds the commit index of two heartbeats ago. Time alone would be stricter than before for a slow learner of a quiet group.
A round of the election timeout, 3 s, was not used, because a sole voter's commits wait for the new voters at once.

### The rate

Copies get at least four times the writes to the busiest lagging group, and twice the writes to all groups that need a snapshot. The first alone is below the writes of five equally busy groups.
Every possible source measures them as the growth of its log, also a follower. The receiver's pacer had known only the sources' deadlines, and now gets this minimum with each page.

### A corrupt replica

Its snapshot is behind its log, so it must apply the entries in between again. It cannot keep them if the writes of one transfer exceed its log memory.

| Option | Verdict |
|---|---|
| Install the old snapshot anyway | It would drop entries that the replica has acknowledged |
| Stage deltas on top of the staged snapshot | A second kind of base for deltas, and each round can be overtaken too |
| Take no entries from the first memory pressure on | After the loss of one hot file, all its groups would run on two replicas, although their next uploads usually end the corruption |
| **Take no entries after a snapshot was too old** | It wastes one transfer. The replica then is an ordinary lagging follower |

Only the last was built. The pause ends with the fetch, also a failed one. It does not apply while the other voters are down, full or corrupt, or if they commit nothing without it in its first 0.5 s.
If another follower falls behind later, commits wait until that one has caught up, or the fetch has ended.

### Slow links

A receiver halves the number of transfers from a source, at most once for each round trip, when a page takes over 2.5 s or times out. It adds one for each page within 1.25 s. A request's timeout is twice the longest
recent delay, between 5 and 25 s. It also grows while the request waits, because the first 16 requests are sent before any delay is known. Smaller pages would need a change of the protocol.

### Long rounds

A reservation had lasted at most 10 s, so a follower whose rounds took over 4.5 s got none. But it refuses nothing until its memory is full, and a follower needs it for only one round. Now only the refusals are limited to 10 s.
In the direct test, a follower with rounds of 8 s catches up with a group that fills the reserved memory in 1.6 s.

## What remains

A follower still waits for the load to drop if each of its rounds takes 9 s longer than its group needs to fill half of the shard's log memory. By calculation, with 1-2 s for each round's checkpoints, that needs a link
or disk of less than about 1.3 times the group's writes. Closing that gap takes refusals of over 10 s for one slow follower, or a log on disk.
`catch_up_although_each_transfer_exceeds_the_longest_refusal` in `crates/replication/tests/scenarios/catch_up.rs` is expected to fail.
