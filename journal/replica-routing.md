# Routing reads and tails to replicas

## Problem

In release 0.4 only leaders served reads. A rolling restart by zones therefore resubscribed each idle tail 2.1 times, and a reader in another zone than its leader made each byte cross a zone boundary once more.
From cluster version 10 on, any replica serves reads and holds subscriptions. The router must choose one, leave it when it fails, and know which node pushes to which subscription. Commit be3fadfe does that.

## Choice of the replica

| Order | Replica | Reason |
|---|---|---|
| 1 | This node's own | No hop, and no other node's failure ends the subscription |
| 2 | A ready one in this node's zone, unless the leader is there too | No bytes between zones, and a zone's restart ends the tail and its subscription together |
| 3 | The leader | |

A presumed leader gets a plain `Read`, also if it is the node's own replica. So its replies keep the route current, and no reply to a `ReplicaRead` has to be trusted for that.

These options were decided by reasoning, and not measured:

| Option | Verdict |
|---|---|
| Keep large or cold reads at the leader, for its block cache | Rejected. At AWS's list prices, a page of 1 MiB costs $0.00002 between zones, and a GET $0.0000004. A popular block is fetched three times instead of once. The router also learns the tier only from the reply |
| Try the second follower before the leader | Rejected. It is as far away as the leader, and needs a read index from it |
| Send a slow read to both | Rejected. It doubles the work in an overload |
| Move every subscription whose best node has changed | Rejected. That visits idle tails at each change of leadership or readiness |
| Keep the attached node when a new reader's reply comes from another | Rejected. The attached one may just have refused that reader, and a TTL hold is released only at the leader |

## Subscriptions

A subscription follows the latest reply to a subscribing read, and the previous node gets an `Unsubscribe`. Three traps appeared while writing that:

- **A move could release a TTL hold,** if an old reply arrives after a renewal at the leader. So a move's `Unsubscribe` names no request, and releases nothing.
- **A move could hide a change of the expiry.** The old node reports it after the move, and the new one had applied it before. So each attachment takes the expiry from its reply.
- **A push can precede the reply that moves the subscription to its sender.** So an unexpected sender gets an `Unsubscribe` only while no subscribing read of that stream is unfinished.

A slow follower delays its subscribers, and moving leaderships away no longer helps them. So a push from another node that is neither ready nor the leader moves that subscription. Idle streams stay, and cost nothing.

Reading this code also showed [a bug of release 0.4](bugs/slow-cold-join-misses-an-unsubscribe.md).

## What opening tails shares with active clients

| Resource | Finding |
|---|---|
| Write credit | Reads take none |
| The router's memory | Reads get at most three quarters, and cannot get writes shed |
| The queue for that memory | **The fetches of all open tails were one flow among the clients,** so each waited for a turn of every reconnecting client. They now have their own queue, and get every second turn |
| Resubscriptions | Active streams go first. The limit stays at 50,000 a second, which can take much of a core. They now follow only the failure of a replica |

## Checking the tests

The randomized model has followers that lag, refuse, never answer and drop their subscriptions, a changing route map, and an upgrade in the middle of a run. Each of these planted bugs fails a test:

| Planted bug | Found by |
|---|---|
| An `Unsubscribed` does not supersede an earlier attempt | The model with followers |
| A `SubscriptionsLost` does not | Both models |
| A move does not unsubscribe | Four scenarios. The model misses it, because the next push ends that subscription |

## Rules in detail

- A read tries at most one follower. It goes to the leader after `UseLeader`, `NotLeader`, a storage error, `OffsetBeyondTail`, a failure of that node, or 1.5 s without a reply or a `Loading`. A refusal for overload is final.
- After `UseLeader(Replica)`, `NotLeader`, a timeout or a failure, the group's reads go to the leader for 3 s. A node that was silent gets pings, and no reads, until it answers.
- Probes, queries, the pinned reads of forks, a tail's renewals of `Stream-TTL`, and its read at `Stream-Expires-At` go straight to the leader. A new reader of a stream with a short TTL first tries the follower, because the router does not know the expiry.
- A subscription that has fallen back stays at the leader until the stream's next reader opens on that worker, or the subscription is lost.
- After a read at another node's follower, the response's routing hint comes from the route map.
