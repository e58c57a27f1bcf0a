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
