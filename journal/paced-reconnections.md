# Pacing reconnections at their source

## Problem

A rolling restart by zones at the peak had a delivery p99 of 17 s, and some conversations [froze for 59 s](bugs/rolling-restart-freezes-conversations.md).
The goal is a p99 of 500 ms, and no delivery over 3 s. The [manual](../docs/operations.md#how-tails-move) has the resulting rules, and
[reader-admission](reader-admission.md) has the side of the nodes that receive the readers.

## Method

`scripts/benchmark/peak.sh` with `DIVISOR=16`, over loopback, without the preload and history reads. Three nodes have one core and two workers each, and the peak's
load for a node: 8,300 appends/s and 42,000 tails, with TLS and a token each. Each zone gets SIGTERM once the previous one is ready. A figure covers the time from
the first SIGTERM until 5 s after the last node is ready, or until the last second with a p99 over 500 ms. Other work shared the machine's caches and disk.

The peak's idle streams never get an append. So a second generator, the *probe*, tails 3,000 streams through any ready node, and appends to each about once in 50 s.

## One frozen reader

d1f6065f had a p99 of 12-16 s there. This reader's stream had an append every 25-100 ms:

| Second | Event |
|---|---|
| 22.0 | Its node stops, and ends the response |
| 22.2-29.5 | Four requests to the next node. Each waits 1.1 s in the token queue, and gets 503 with a `Retry-After` of up to 4.2 s |
| 34.7-45.7 | That node has stopped too. Four more refusals at the third, with up to 5.2 s |
| 53.1 | The ninth request is answered in 8 ms. The delivery has taken 31 s |

Each of the 627 pauses over 3 s followed at least one refusal. A receiving node verified about 2,300 tokens a second beside its load.

## Decisions

| Subject | Chosen | Not chosen |
|---|---|---|
| Who is paced | Every ending needs a permit, and a tail is served until it has one. Active readers may overdraw | Ending each tail at its next append. The audience of one viral stream would then be a storm |
| The unit | A response takes one permit for each of its tails | Selecting tails. The first tick would hit every response of 1,000 tails |
| The limit | 8 s beyond `http.shutdown_delay`. With the 5 s of `preStop` and a slow bucket, that makes 27 of Kubernetes's 30 s | Waiting for the receivers. On slow machines they need two minutes |
| GOAWAY and the listener | As before, after `http.shutdown_delay`. Open responses continue | Closing a connection with its tail's end. Over HTTP/1.1, that races with a proxy's next request |
| Leaving an unready node | The node decides. The generator moves an idle tail only for silence, and the Rust client also after as long again as it has been open | The route map's readiness, which moved all tails at once |
| Spreading out | A tail remembers the number of ready nodes, and rotates early once there are a tenth more | Comparing with the cluster's mean. It needs a message, and would end the tails of pinned clients forever |
| Cheaper tokens | Nothing | Sending the hashes of verified tokens to peers. Only routed readers would gain, or each node would get 21 MB from a zone |
| Telling idle readers to wait, with SSE's `retry` | Nothing | A stream that gets an append in that time would freeze |

The last column was rejected by these arguments, and not built.

## What each step gained

Single runs, each with the steps above it.

| Step | p99 | Slowest | Read errors |
|---|---|---|---|
| d1f6065f | 15.3 s | 30 s | 273,000 refusals |
| Pacing (cafa1c61), without the next step | **13.8 s** | 32 s | 178,000 refusals |
| Receivers verify active readers first (c9d9dd64) | 848 ms | 3.2 s | 180,000 timeouts |
| [Cheaper leadership moves](leadership-moves.md) (77b1b637), and active streams resubscribe first (a2bb81d0) | 171 ms | 1.2 s | 121,000 timeouts |

**Pacing alone failed.** The first zone's stop had no second with a p99 over 90 ms. But tails accumulate: the second zone had 67,000 for each node, and the third 109,000.
No rate that meets the deadline is then below the receivers' capacity. Pacing reduces the backlog, and only the receiver's priority makes it harmless. That priority was not
measured here without pacing.

The remaining slow seconds followed each SIGTERM, when the new leaders also get the resubscriptions of all the stopping node's tails. With a process that takes a fifth of each core:

| Variant | p99, ms | Slowest, ms |
|---|---|---|
| Neither of the following | 1,835; 500 | 11,338; 2,261 |
| 15,000 instead of 50,000 resubscriptions a second for each worker | 162; 297 | 1,368; 1,647 |
| 500 endings a second for each worker in the first 3 s | 287; 180 | 1,499; 1,663 |
| Both, as 20,000 on a stopping node and 1,000 (56d11f79) | 79 | 901 |

The second figures and the last row also have even leaderships in a restart (786c7420). The slower resubscription has a cost, because an idle stream has no delivery until its turn.
That is the probe's slowest delivery below. A worker with over 40,000 subscriptions therefore goes faster, to finish in 2 s.

## A failure at full size

One run of about b132949a on 48 machines **failed**, with 480,000 failed writes. Its hosts were slow, its build was unoptimized, and one worker served all clients. A node opened 500-700
tails a second, so about 25,000 waited at each. The generator repeated each of them every 5 s, which quadrupled the requests and took the time that would have opened them.
The local runs had shown those timeouts, and I had taken them for harmless.

| Change | Why |
|---|---|
| After a clean end or a refusal for overload, all clients and the generator wait 30 s for the next response (7d0eb3b2) | Only a pending request has priority, and a repeat costs a third of an opened tail |
| After a failed connection, the timeout stays short, and the generator now doubles it as the clients do (4d2f5a75) | A client cannot tell a hold from a dead node |
| A cut-off node refuses a new tail within 2 s (0d3d6438) | It ends its tails cleanly too, and clients would have waited for its 20 s timeout. They do wait at such a node of release 0.3 |
| Early rotation waits for a minute and for the backlog's end, and has half its rate (b9c677ff) | It took a third of what those nodes could open |

## Results

Three alternating runs, none with a violation or a failed write:

| | d1f6065f | 7d0eb3b2 |
|---|---|---|
| Delivery p99 | 17.2, 15.4 and 14.0 s | **76, 39 and 48 ms** |
| Slowest delivery | 37, 27 and 27 s | **561, 266 and 424 ms** |
| The probe's slowest delivery | 3.9, 8.6 and 4.4 s | 1.5, 1.7 and 1.4 s |
| Refused reads | 290,000-305,000 | None |
| From the first SIGTERM until the last node is ready | About 30 s | About 50 s |

One run of 7d0eb3b2 on a cell of nine machines had a p99 of 317 ms, and **missed the second goal** with a slowest delivery of 4.0 s. That followed the third zone's SIGTERM, when
acknowledgements took up to 3.3 s.

These are single local runs of 56d11f79, or of 7d0eb3b2 where marked with †:

| Variant | p99 | Slowest |
|---|---|---|
| Six nodes | 86 ms | 528 ms |
| `--routing ready` | 83 ms | 403 ms |
| `--readers long-poll` | 209 ms | 1.2 s |
| The generator of d1f6065f, which moves its idle tails by itself | 72 ms | 356 ms |
| One worker for clients, and a process that wants 45% of each core (b9c677ff) | 485 ms | 1.8 s |
| The same with 84,000 tails for each node † | **2.1 s** | **5.9 s** |
| No restart, but one node is paused for 60% of 35 s, and ejected. It keeps 41,000 tails † | 28 ms | 213 ms |
| The same with d1f6065f. It keeps none | 76 ms | 2.7 s |

The nodes had about 83,000, 42,000 and 4,000 tails after a restart, and 48,000, 49,000 and 31,000 after another 135 s. That was at twice today's rate of rotations.

## Cost, and what remains

- A node with 42,000 tails stops in 14.4 s instead of 6.5 s. With at most 100 tails for each worker, or without a ready peer, the time is unchanged.
- A client that keeps its connection or endpoint returns to the stopping node until `http.shutdown_delay` ends, as behind a TCP load balancer. Only the last 8 s move it.
- Resubscriptions after a move compete with appends, and delay the streams that wake up meanwhile. The former leader could keep pushing as a follower for some seconds, which would remove both.
- One early rotation is not enough for clients without routing if only one zone has restarted, because two thirds of the moved tails choose the other zones again. The ordinary rotation does the rest.
