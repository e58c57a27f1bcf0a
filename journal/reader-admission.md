# Admitting reconnecting readers

## Problem

After a zone's power loss at the peak, each worker of a surviving node gets about 10,500 tails with tokens that it has not verified. About 2% have a stream with
new bytes. The [delivery p99 was 4.8 s](peak-with-faults.md), while acknowledgements recovered within a second.

## Method

Three nodes of one worker run a 32nd of the peak with the roles of `scripts/benchmark/peak.sh`: 12,500 appends/s and 62,500 idle tails. A busy loop takes half of each node's core. One node
gets SIGKILL. Latencies cover 20 s, of which 15 follow the kill. These are release builds on a machine whose other cores were saturated, so single runs vary by a factor of two.

The slowest reader of one run at d1f6065f, from a generator that logged each attempt:

| ms after the kill | Event |
|---|---|
| 151 | Request |
| 1,281, 2,686, 4,115 | 503 after 1.1 s in the queue, each time, with a delay of 268, 253 and 1,287 ms |
| 5,979 | 200, 12 ms after its last request: the queue had emptied while it slept |

A tail costs about 80 µs for its ES256 signature, 6 µs for its head, and 7 µs for a read at its leader. So a node can find the active readers several times faster than it can admit everybody.

## Finding the active readers

| Option | Result |
|---|---|
| A table of the names that this node has recently appended to | Not built. It costs nothing for an idle tail, but only a reader that is routed to its leader meets its appends |
| Ask all leaders for their active names | Not built. It needs a new message, and each worker gets every active name of the cluster |
| Poll each waiting tail's metadata | Not built. One round takes 70 ms of CPU time |
| **A watch: subscribe before the verification, and verify at the first byte** | Chosen (c9d9dd64). No new message, and it works at any node |

| Version | Delivery p99 in three alternating runs | Slowest delivery | 503s |
|---|---|---|---|
| d1f6065f | 1.8, 2.9 and 5.4 s | 6.0-10.5 s | 34,000-48,000 |
| c9d9dd64 | 0.25, 0.19 and 0.39 s | 0.9-1.4 s | 0 |

Two later pairs gave 0.29 and 0.25 s at debf2f77, against 1.9 and 4.4 s.

The watch and the longer wait in the queue were measured only together. The first version covered only `GET`. The TypeScript client sends multi-tail requests in a browser, so b06bc3e6 added their first 16 items.

What remains is the first second. The generator's appends and active readers wait in their connections behind the heads of idle tails. With those on other connections, the slowest delivery took 0.35 s.

## What an unverified request may cause

| Risk | Rule |
|---|---|
| An early 401 shows that the stream is active | Only a token that may read the stream is answered early. Any other stays in the queue, and is verified again there |
| A watch that ends frees memory, which a full budget [reveals](bugs/unverified-token-learns-stream-length.md) | The charge stays until the request leaves the queue |
| A later cache hit shows the same | A denied early verification caches nothing |
| Thousands of denied early verifications slow the queue measurably | After one, the stream has no priority for up to 10 s. Anybody who knows a name can cause that, and its readers then wait in the ordinary order |
| Forged tokens cause reads of disks and of the bucket | A watch needs mostly valid recent tokens on its connection, or for a new connection on its worker. At most 4,096 reads are unfinished, and they count as one client |
| A watch keeps a stream alive | It renews nothing. One effect remains: a `PATCH` that sets a short TTL takes it for a tail, which can delay that expiry by up to 25 s |
| A viral stream's readers take all early turns | Streams take turns |

Beside a flood of forged tokens from 3,000 readers, and without the busy loops, the delivery p99 was 2.7 s before and 33 ms after, in one run each.

## Holding requests caused a storm

Only a pending request can go first, so c9d9dd64 held tails for 15 s. My guess was that clients with shorter timeouts would repeat them cheaply. On 48 slow machines, a rolling restart **failed**: a node held up to
38,000 tails, which the generator repeated every 5.5 s, and opened only 300-500 a second. A client that times out gets no `Retry-After`, so nothing bounded those requests.

The emulation has 220,000 tails and 9,000 appends/s, and two busy loops on each node's core. The appends alone then take half to two thirds of what is left, so it is at the edge of overload, and repeated runs differ widely. These are single runs
with the generator's fixed timeout of 5 s. The later builds also have other changes.

| Rule for clients that time out | Requests/s at a node 25 s after the kill | Acknowledgements normal after | Slowest delivery |
|---|---|---|---|
| None (b06bc3e6) | 318,576 timeouts in all | 44 s | 22 s |
| Refuse all after 1.8 s. Unwatched readers get the old slots, which start short | 1,700-2,400, but 8,000 until second 13 | 24 and 36 s | 22 and 34 s |
| The same with long slots from the start | 900-1,000 | 16 s | 38 s |
| Refuse only watched readers; waiters requeue for their watch every 0.9 s | 3,000-4,500 | Not within the run | 70 s |
| The same without requeueing | 4,800-5,900 | Not within the run | 57 s |
| **Refuse all after 1.8 s, with long slots, once each waiter has timed out 1.5 times** (debf2f77) | 650 | 24 s | 46 s |

Requeueing made timers and wake-ups the largest part of the profile, and left signatures about 6%. The late trigger spares clients whose timeout grows, because a refused reader has no priority. With the generator's doubling timeout, the last version
normalized acknowledgements after 24 s, and its slowest delivery took 16 s; b06bc3e6 had 24 s and 12 s. With a timeout of 25 s, an earlier version needed 8 s, and its slowest delivery took 6 s.

**That bounds the requests, but is no good result.** With fixed timeouts, active readers sleep for up to a minute, and the node idles meanwhile, because it has measured its rate while it was saturated. Appends do not keep their share either:
the heads, tasks and timers of 37,000 requests come first, and only the heads count against a share. One task for each queue, with plain entries, would cost less than a task with timers for each request.

No test that is expected to fail shows the remaining delays, which need saturated cores.

## What did not help

| Attempt | Result |
|---|---|
| ES256 with precomputed tables for the public key, on the `p256` crate | Its point addition takes 0.6-0.8 µs, so 64 of them and two inversions take about 53 µs, against 69 µs for `ring`. Only the parts were timed. Our own field arithmetic might reach 25 µs, and was not worth the risk in the check of every token |
| Half of a long cycle instead of a fifth, for watches and for the input of readers | p99 0.34-0.98 s against 0.27-0.58 s, in three runs each. The first second is short of CPU time, not of shares |
| The same, with fewer signatures while watches wait | 0.32-0.36 s, within the noise |

So an opened tail is no cheaper than before, and a watched one costs one more read. An HS256 token needs no queue.

## The long timeout after a refused connection

After a node has ended or refused a tail, the Python and TypeScript clients and the generator wait their idle timeout for the next response. A refused connection does not reset that. With a mock, a Python reader waited
30 s for a silent node and then 4 s for the next, both with and without a refusal before. That stays: a stopped node refuses the first retry in every rolling restart, and the next node then holds the request.
