# Reads and tails at any replica

## Problem

Subscriptions were a part of the leader's state, so each change of leadership dropped them. The peak has 2 million idle tails, 650 for each group. In a restart
by zones of three nodes with 131,000 tails, routers sent 277,000 resubscriptions, most of them to the node that had just started and had no rows in memory.
A prototype in which a former leader kept its subscriptions sent 6,800. A stopping node also could not lead until its tails had left, because they had no other
replica to open at.

## Decision

From cluster version 10 on, a follower serves a read once it has applied a *read index* from its leader (d99d2124), and subscriptions belong to the replica
(634d01b5). [`follower_reads.rs`](../crates/raft/src/follower_reads.rs) has the protocol, and [`follower.rs`](../crates/replication/src/follower.rs) the shard's part.
Writes still go to the leader, and [only the leader commits](follower-commits.md).

### When a follower applies

A follower learns of a commit with the next append, or up to 500 ms later with a heartbeat, and it [applies in batches](follower-bursts.md). A tail needs both at once.
But after a restart almost every follower has subscribers, and almost all of them are idle.

| Option | Result |
|---|---|
| Keep the batches | The prototype's first delivery to a waking tail had a p99 of 0.26 s |
| A follower with any subscriber gets a notice of each commit, and applies at once | Not built. Idle tails alone would cost one message for each append and follower, and the batches, which save 3 of 35 µs for each append |
| The same while a subscribed stream was recently active | Not built. It needs a timer and a message that ends the notices, and one active tail in 13 costs as much as all |
| The follower looks up the name of each arriving entry, and asks for the notice of that entry | The middle column below |
| **The same, and for 16 more entries if the previous match was at most two entries ago** | The last column |

The request leaves before the follower's sync, so it reaches the leader before the acknowledgements, and the first delivery to an idle tail waits no longer than any other.
In one run of a debug build with three nodes on a busy machine, 100 idle streams each had a tail on every node, and got one append. The last of the three deliveries came
0.6 ms after the first at p50, and 6.9 ms at most.

The table counts requests, responses and notices of one follower. It is from the deterministic cluster of the scenario tests, with 13,000 appends of 300 B at
130/s to 13 streams at random, beside an idle subscription. Each append commits before the next, so no append carries a commit. CPU time was not measured.

| Active streams with a subscriber there | Entries in a batch | Messages for each append, without the 16 entries | With them |
|---|---|---|---|
| 0 | 21.6 | 0.02 | 0.02 |
| 1 | 9.9 | 0.24 | 0.35 |
| 2 | 5.7 | 0.48 | 0.68 |
| 4 | 3.1 | 0.95 | 0.99 |
| 7 | 1.8 | 1.63 | 1.11 |
| 13 | 1.0 | 3.00 | 1.12 |

### When a follower drops its subscribers

A tail must not stay silent on a replica that has stopped advancing. But a drop causes 650 resubscriptions, so an election, a returning peer or a short stall must cause none.

| Option | Result |
|---|---|
| A timer for each cause: no leader, missing entries, a full disk, a stalled row load, an undecodable entry | Not built. A forgotten cause would hang tails, and none detects a deposed leader |
| **A lease, which the follower renews each second by applying a read index** | One test for all causes. It costs two messages a second for each follower with subscribers, in the packets of the heartbeats |

The lease lasts 3 to 3.8 s from the start of its last renewal, so a follower drops its subscribers 1.9 to 3.8 s after it has stopped. The random part spreads the drops of an overloaded
node. A pause of the follower's own worker counts as 250 ms. No result depends on the lease.

### What the first design missed

- The leader kept only a follower's latest request. With five voters, each request needs a later round, so a steady series would never have been answered. It keeps the first one too.
- Request numbers start again when a later epoch erases a replica. So a response counts only in its own term.
- Catch-up is paced, and took 14 s after a restart. After a stall of 1 s, a follower would have lost its lease to that. A follower with subscribers gets its last 256 KiB without pacing.
  At first that had no limit for all groups together, which with 3,072 groups would have exempted a whole restart. It is now 8 MiB for each shard in 10 s.
- A forced recovery gives streams new IDs without an event. The loss of leadership used to drop their subscriptions.
- A node that alone had no path to the object store used to lead nothing, and so read nothing. As a follower it kept cold reads waiting, [which a lifecycle test found](bugs/follower-waits-for-unreachable-store.md).
- `GET /v1/inspect` listed only the readers at the leader, which a process test found. The leader now asks its followers, and waits up to 500 ms for them.
- A leader does not know its followers' tails, which a [`PATCH` to a short TTL](ttl-holds.md) must outlast. Always holding for 25 s would delay expiries in clusters without any tail.
  So each request says whether the follower has subscribers, and the leader holds only within 25 s of such a report.

## Rules in detail

1. A read uses only a request that was sent after the read arrived, in the same run and epoch. The reads of one flush share it. It is repeated after 200 ms, and in each new term.
2. A verified follower's request and the leader are a quorum of three voters. Otherwise the leader starts a round. A leader that refuses reads answers no request.
3. A follower plans a read at the time in the leader's response. Only the leader proposes, counts service time and holds TTLs.
4. A follower answers `UseLeader(Request)` if the read needs a proposal, an archive lookup or a TTL hold.
5. It answers `UseLeader(Replica)` if it is unverified, corrupt, diverged, frozen or restoring, if its node is unfit, if it lacks committed entries or a quorum of live peers, and after waiting for 1 s.
6. A waiting `ReplicaRead` starts again after each change of role, unless it has relied on a proposal. A `Read` gets `NotLeader`.
7. A replica pushes every event after a subscription, or drops it and sends `SubscriptionsLost`: at the end of its lease, before a snapshot, a removal or a forced recovery, when it has diverged, and when an archive table is lost.
8. Batched replay produces no events, so it stops at each entry that has a subscribed name or is no write. The lookup at an entry's arrival affects only delays.
9. A commit notice names the entry's term and index, and counts only if the follower's log has that entry. A lost notice or request costs up to one heartbeat.
10. Below version 10, a leader that steps down drops its subscriptions, and a follower serves nothing.
