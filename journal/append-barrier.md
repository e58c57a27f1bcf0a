# A barrier against abandoned appends

## The problem

An append that its producer has abandoned can be stored at any later time. A program that reads the stream and appends the missing values then
stores one twice. Release 0.2 fenced the failed producer's epoch. A dead process took its random ID with it, so
[nobody could fence it](bugs/dead-producer-cannot-be-fenced.md). A fence also ended the epoch that `retry_append` needs, so the clients
[skipped some fences](bugs/refused-copy-skips-fence.md), probed for late copies and tracked which task had read what. Five known issues remained.

## Options

A reviewer (a model) searched all interleavings of an abandoned producer, its successor or retry, and a healthy producer.

| Design | Result |
|---|---|
| An expected offset on the successor's first append | The old append is stored after it |
| An expected offset on every append | No duplicate, but the healthy producer fails |
| A fencing token for the stream (reasoned only) | It fails healthy producers, or needs a shared name, which `identity` already is |
| A barrier index | No violation in 1,786 states. Built in fdb2456c and ab445e6d |

## Decisions

- The index is in the row's boxed extension, and is encoded only if it is not zero. A stream without a barrier has the same row as before.
- An append with an index above the current one is refused, because it would outlast the next barrier.
- Objects do not record the index. A restore or a forced recovery closes the stream, and a barrier on a closed stream always succeeds.
- Parking replaced an append's condition by its incarnation, which would have removed the index from pipelined appends. It now keeps the index.
- Stored sessions contain `StreamInfo`, so that type could not gain the index. A plain `HEAD` therefore lacks it, and a Rust producer that was bound by one learns it from its first refusal.
- The plan required a barrier after any answer. A producer with a read-only token would then block its process's reads. `token_missing` and
  `token_insufficient` hold for every copy of a request, so they need none. Neither does a closed, deleted or fenced target.

## Measurements

| Source lines | Before | After |
|---|---|---|
| Rust | 3,028 | 2,709 |
| TypeScript, without the AI SDK | 3,708 | 3,683 |
| Python | 2,947 | 2,882 |

The estimate was a saving of 640 lines, and the result is 409. The process-wide table, the choice of a token and the background retries are all still needed.

The `apply` benchmark, changed to give each append a condition, ran alternately with 4,000 streams on a fully loaded machine. An append took 748, 531, 561 and
463 ns with an incarnation, and 546, 473, 468 and 429 ns with a barrier index as well. Any cost is below that noise. The cost of the additional HTTP header was not measured.

`tests/producers` found no violation in 30 seeds for each language. When its proxy removed the index and hid the used epoch, two seeds found 9 to 11
producers with a late value, and both lost values, in each language. The simulator's scenario `barriers` passes 40 seeds; no planted bug has tested its check.

## Two regressions

ab445e6d weakened two promises of release 0.2, and its tests with them.

**A flush after a successor.** A Rust read no longer stored a failed producer's appends. Flushing that producer after its successor stored
them twice. With that step added, `tests/producers` found 9 such producers in 3 seeds in Rust. The other languages cannot resume values, and had none.

| Option | Result |
|---|---|
| A read sends the appends again, as in 0.2 | It needs a second mechanism for when they are refused, as at the hot budget. Release 0.2 repeated refused values there |
| A barrier ends a stopped producer | Any reader in the process would break `retry_append` |
| A resumed append requires the barrier's tail, with `If-Match` | It misses a successor whose append is still in flight |
| A resumption and a successor exclude each other in the process | Built. An independent producer that starts, or appends after a read, also counts as a successor |

Writing its test exposed another fault. A producer that had once got `stream_not_found` from its lookup never registered a barrier afterwards.

**A gap after a refused value.** Python refused later values only with an option. A loop that skips a value and a task that has not seen the
error make identical calls, so one of them must say which it is. The default now refuses, since a wrong guess then raises an error instead of
leaving a gap. That also deleted the last comparison of tasks.

## A read, a resumption and then a successor

A program that read the stream, resumed its failed Rust producer, and continued from the read stored a value twice. Release 0.2 did not, because
its read stored the append. Python and TypeScript cannot resume values. Three programs of 0.2 constrain the fix:

1. Fail, read, resume.
2. Fail, read, resume, and append new values with another producer.
3. Fail, read, resume, and append the values that the read lacks with another producer.

The last two make the same calls. If the read lacks a value that the resumption stores, one of those calls must fail to save the third program, and
it fails in the second too. Refusing the resumption also breaks the first, and refusing the successor is 0.2's `stale_read`. So the read must have the
values, and the first option of the table above was rejected wrongly: it is needed in addition. A read now sends the appends with an unknown outcome again.

They keep their old barrier index. Adopting a new one would store them after another process had fenced and continued the stream.
Where they are refused, the read could only fail or lack them, and 0.2 promised both the read and the resumption at the hot budget. That case remains a
documented limit. An append that the caller knows to be refused is not sent, because the caller may pass it to another producer without reading.

## What it costs

A read without any valid write token now fails where it could miss a refused copy. `retry_append` fails with `ProducerReplaced` where 0.2
succeeded beside an independent producer. A Rust producer with an explicit ID takes one more round trip before its first append.

## Rules in detail

The [manual](../docs/producers.md) leaves out these details.

### Barriers

Each incarnation has a *barrier index*, which starts at 0, also in a fork. The lookup and a `PUT` return it in `Stream-Barrier-Index`.
Both of the following headers require `Stream-Incarnation`.

| Request header | On | Effect |
|---|---|---|
| `Stream-Barrier-Index: N` | Append, closure, keep-alive, batch item | If the stream's index is above N, nothing is stored, and the answer is 409 `stale_barrier_index` with the current index. A producer's retry of a stored append still succeeds |
| `Stream-Barrier: N` | Empty `POST` | Raises the index to N, if it is lower. N may exceed the index by one at most. The 204 has the index, the tail in `Stream-Next-Offset`, and any closure |

A barrier is safe to repeat. It needs the `write` permission, is accepted while the hot budget is exhausted, and changes nothing on a closed stream.
It restarts the TTL, but not the writer timeout. It does not affect appends without `Stream-Barrier-Index`, such as those of the official clients.
Exclude those with `Producer-Fence`, an append of a higher epoch, or a closure.

A barrier needs a token that allows `write`. A read tries its own token and then that of the failed producer. If neither is accepted,
the read fails, because its result could be incomplete. The error is `fence_unauthorized`, or `RetryTimeoutError` in Python. Reads work
again when a client of the process has a valid token, or when any process has fenced, closed or deleted the stream. To avoid this, give
the client a `token` function, or call `set_token` in Rust.

### A producer's states

Every attempt of an append carries the producer's ID, epoch and sequence number, the stream's incarnation, and the highest barrier index
that the producer knows. The bytes of a sequence number never change once they have been sent.

| State | Event | Action | Next state |
|---|---|---|---|
| Starting | The producer is created, or gets its first value | Finds the incarnation and its barrier index. Completes the process's pending barriers for the stream. With an explicit ID, sends a keep-alive that [claims the epoch](request-ids.md) | Running |
| Starting | The first value follows a read of the stream | Waits for the earlier values of the process's other producers, looks up the index again, sends a barrier, and [compares the value with the unread bytes](safe-defaults.md#rules-in-detail) | Running |
| Starting | The epoch is used, the read is stale, or one of those requests fails | Reports `epoch_in_use` or that error. No append has been sent | Stopped |
| Running | A value arrives | Sends it with the next sequence number, or merges it into an unsent append | Running |
| Running | A value has no encoding, or is too large | Refuses it, and still stores the earlier values. See [refused values](../docs/producers.md#refused-values) | Running |
| Running | Success | Acknowledges the values, in sequence order | Running |
| Running | No answer, or a status that can be retried | Sends the same append again, until the retry timeout | Running |
| Running | 409 `producer_seq_gap` while a predecessor is unacknowledged | Sends the append again after that predecessor | Running |
| Running | 409 `stale_barrier_index` | Adopts the new index, and sends the append again | Running |
| Running | The stream is closed, deleted or replaced, or the epoch is fenced | Reports the error. No attempt can be stored any more | Ended |
| Running | Its closure is acknowledged | Returns the final offset | Ended |
| Running | The retry timeout, any other refusal, or a cancellation | Reports the error, and registers a *pending barrier* with its index plus one | Stopped |
| Stopped | 409 `stale_barrier_index` | Adopts nothing, so the pending barrier excludes all its attempts | Stopped |
| Stopped | A value arrives | Refuses it | Stopped |
| Stopped | The process reads the stream, while a Rust producer still exists whose first unacknowledged append has an unknown outcome | The read sends the unacknowledged appends again, with the old index. If one is refused, it sends the barrier | Stopped |
| Stopped | Python repeats a `close` that failed after all values were acknowledged | Sends the closure again, which has no value | Running |
| Stopped | Rust's `retry_append` or `flush_appends` | Sends the unacknowledged appends again, with their sequence numbers | Running |
| Stopped | Another Rust producer of the process gets a value for this stream: its first, or any after a read | Records that this value may continue the stream | Replaced |
| Replaced | `retry_append` or `flush_appends`, if all appends were stored before the barrier | Acknowledges them | Running |
| Replaced | The same, if one was not | Acknowledges its predecessors, stores nothing, and reports `ProducerReplaced` | Replaced |

Only Rust can resume the values of a stopped producer. A resumption and a successor exclude each other, so it is safe to flush a
producer that you have replaced. If the other producer was independent, append the refused values with a new producer.
A read stores the values with an unknown outcome first, so you can continue from it whether or not you resume the producer afterwards.
To exclude those values instead, drop the producer before you read.

A cancellation is the `signal` in TypeScript, the client's `close` or [the cancellation of a producer's call](bugs/python-cancelled-append-stored-twice.md) in Python, and dropping the producer or one of its futures in Rust.
After a cancelled `submit_bytes` or `flush_appends` whose appends have not failed, any further call also resumes a Rust producer.

A stopped producer needs no barrier if it never sent its first unacknowledged append, or if every attempt got `token_missing` or
`token_insufficient`. Any other refusal needs one, because a proxy may have sent a second copy of the request.

All clients of a process share the pending barriers. A read, a request for metadata, a listing, a creation, a fork and a new producer
complete those of their streams first, or fail. The client also sends each barrier in the background. A Rust client does that only once
the producer is dropped, since it may still be resumed.

### Limits of any client

No client can remove these limits, because the nodes receive identical requests in cases that need different results.

- **Another process must ask for the barrier.** The late append of a dead producer looks like that of a running one, and a read does not
  say that its caller will continue the stream. A producer that follows a read [fences by itself](safe-defaults.md), but only `fenceAppends` comes before the read.
- **A barrier does not stop a process that is still alive.** Its producer adopts the new index, also when it is resumed. Use an ID and a higher epoch for that.
- **A read cannot show values that the cluster refuses.** That happens at the hot budget, without a valid token, after a barrier, or when the
  Rust producer has reported that its append was not stored. If `retry_append` then succeeds, do not append those values again from the earlier read.
  A producer that does so makes the same calls as one that appends new values.

This list also had two producers that start at the same time with one ID and epoch. That was wrong: their requests differ once each sends a [random ID](request-ids.md).

### The Rust producer

After a permanent failure, a Rust producer refuses other bytes until `retry_append` succeeds. You can instead read the stream and
[continue with a new producer](../docs/producers.md#continuing-after-a-failure). That read first stores the appends with an unknown
outcome, unless you have dropped the failed producer. After the continuation it stores nothing more, and reports `ProducerReplaced` for any missing append. A dropped producer sends its barrier in the background, so await
`Stream::fence_dropped_producers` before the process exits.

### Testing a client

[`tests/producers`](../tests/producers/run.py) checks the four guarantees for each language. It runs producers through a proxy that
drops, delays, repeats and refuses requests, while some of them fail, are cancelled or are killed. It then has each reader wait for a stream and follow it across outages. A further client needs only a
[small driver](../tests/producers/driver_process.py).

```sh
.ci/run producers
```
