# Routing and tails

## Problem

Every node serves every stream, so each worker has a router (`crates/router`) that forwards requests to
group leaders and feeds live readers. It has to hide elections, never call a stored write "not stored",
hold two million idle tails, and wake 50,000 readers of one stream without delaying other streams.

Only the section "Measurements" has measured numbers. The other options were compared by reasoning.

## Finding a leader

| Option | Cost during an election | Result |
|---|---|---|
| Every request retries with its own backoff | Grows with load: 14,000 waiting appends at 20 ms are 700,000 messages/s, with payloads | Rejected |
| The group's oldest request is the probe | Constant, but a parked append or a cold read holds up the group, and a probe to a dead node makes a write ambiguous | Rejected |
| Requests wait; zero-byte reads probe | At most three probes per group and round; one more round trip at the end | Chosen |

The first round probes all candidates (placement, plus voters from hints) at once. Later rounds rotate,
one per 20 ms tick at first and one per 200 ms after six seconds. A hint redirects requests without a
probe only if its term is higher than any seen before, so outdated hints cannot form a loop. Waiting
requests are released in submission order.

A node that has our attempts or subscriptions is pinged after 200 ms without a message and treated as
failed after 700 ms. Other nodes are never pinged. The router's clock advances by at most 100 ms per
input, so after a pause of its own process it does not declare every peer silent.

## Ambiguity

A write becomes ambiguous when an attempt ends without an answer. From then on its failures are
`Unknown`. The less obvious case is a *rejection* of a retried producer append: the first attempt may
have been stored before a newer epoch fenced it or the stream was deleted, or may still arrive after a
gap is filled. Such rejections also become `Unknown`. Sessions do not have this problem, because they
replay the first outcome.

## Pushes are only a fast path

A reader is a position. It reads from its subscription's window if that has the position, and from a
page read, shared by all readers at that position, otherwise. The subscription therefore only has to
learn the tail offset: gaps, eviction, slow readers and resubscription all use one fallback.

That fallback reads 256 KiB in each round trip, and a stream with 500 pipelining writers outran it. One turn's appends
overflowed the window of 256 KiB, and the reader never returned to it. Two changes fix that: a window may grow to 4 MiB while
half of the windows' budget is free, and an SSE reader that has left the window [reads ahead](large-reads.md) again. With
`--workload shared --writers 500 --max-in-flight 8 --rate 170000` on three nodes of two cores, which store 100,000-150,000/s,
in two runs each:

| Build | Delivery p99 minus acknowledgement p99 |
|---|---|
| Neither change | 4.8 and 4.9 s, at mostly 25,000-37,000 deliveries/s |
| Reading ahead alone | 49 and 49 ms |
| The larger window alone | 0 and 0 ms |
| Both | 0 and 0 ms |

Reading ahead stays, for a reader that was stalled for longer than the window lasts; that case was not measured. At first neither
change seemed to work, because the generator's HTTP/2 window of 64 KiB limited its reader to about 75,000 appends/s. It now
uses 4 MiB for this stream, in all rows above. A client with a small window has the same limit.

A cached chunk carries `is_up_to_date`. Reusing it after the tail has moved would tell a new long-poll
that it is up to date before an acknowledged append, so a chunk is rebuilt when its flags are outdated.

A push can arrive before the reply that names its stream ID. The options were to buffer unknown pushes
per group (needs a bound, and a second path for overflow), or to always answer `Unsubscribe` and detect
the race afterwards. The second is chosen: `Unsubscribe`, deletion and `SubscriptionsLost` record the
latest attempt number, and the reply to an attempt at or below it causes another subscribing read. The
race costs one round trip, and one rule covers all three cases.

## Opening a tail

Each tail needs a read issued after it arrived. One read at a time per name would let one reader's cold
page block all others. So the first tail gets its own read, with data (a resume is one round trip), and
tails that arrive meanwhile share metadata-only reads.

## Fan-out and resubscription

Up to 8 readers are woken at once. Larger streams take turns in slices of 48 readers per flush. Appends
that arrive during a pass share one further pass, whose readers get coalesced chunks.

Resubscription is limited to 50,000 per second per worker, with streams that changed in the last 10 s
first. Concurrency is limited per group: with one limit for the router, a group without a quorum would
occupy all of it. A resubscription reads zero bytes, so it does not depend on the object store; an
active stream pays a second round trip for what it missed.

## Measurements

`cargo bench -p tailwater-router`: one thread, a scripted leader, no network, no-op wakers, 3,072 groups,
300-byte appends. The machine was a shared 32-core AMD EPYC at a load average of 10 to 24, so the ranges
(nine runs; three for the last row) are wide.

| Measurement | Range |
|---|---|
| Write: submit, poll, flush, reply, poll | 350-510 ns |
| Push and delivery to one reader, 10,000 active streams | 510-1,040 ns |
| Resident memory per idle tail on its own stream (500,000 tails, 36-byte names) | 486-494 B |
| Tick with 500,000 idle tails on one peer | 180-300 ns |
| Flush while 500,000 lost subscriptions are being queued (mean of 492) | 0.22-0.31 ms |

**A wrong guess.** The first version queued every subscription of a failed node inside the link reset,
assuming about 30 ns each. It measured 143-207 ns each: a stall of 70-100 ms for 500,000, at the moment
when the worker has elections to run. Subscriptions now sit in one list per node and group; a failure
voids whole lists, and flushes queue their members 1,024 at a time. The link reset takes 0.44-1.14 ms.

## Checking the tests

The seeded model test (200 seeds of elections, link resets, pauses and overtaken replies) passed on its
first run, so five faults were put into the router to see whether the tests notice. All were caught:

| Fault | Caught by |
|---|---|
| A reply attaches despite an earlier `SubscriptionsLost` | Model |
| A reply attaches despite an earlier `Unsubscribe` | Scripted test only |
| Outdated chunks are reused | Both |
| Writes never become ambiguous | Both |
| A change during a wake pass gets no further pass | Model |

## Known limits

- A router that cannot reach a leader does not forward through a node that can.
- A worker with idle tails on many nodes pings each of them five times a second.
- The tables of subscriptions and readers grow by doubling and do not shrink.
