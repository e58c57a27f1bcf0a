# The append of a dead process can be stored after its successor's read

**Status: open.** No fix was built. The only known one adds a round trip to every append.

**Found by** an independent tester (a model), as the remainder of the continuations in [Rust](rust-continuation-stores-value-twice.md) and in
[TypeScript and Python](typescript-python-continuation-stores-value-twice.md).

**How it shows.** A process, or `tailwater append`, ends while an append of a producer with a random ID is delayed. Another process reads the stream, does not find the
value, and appends it with a new producer. The delayed append arrives, and the stream has the value twice. Each producer's append is stored once.

**Cause.** A fence names a producer ID, and the ID died with its process. If the delayed append is the producer's first, no node knows the ID either.

## Why a node cannot decide when the append arrives

Let P send an append A that is delayed. Then Q reads, and appends B with another producer ID. Compare two executions:

1. P died after it sent A, and B repeats A. The stream must not hold both.
2. P is alive and waits for its answer, and B is an independent value with the same bytes. The stream must hold both, since a stream may have several producers.

Until P sends again, the nodes and Q receive the same messages in both, so they act alike. If they store A, they must later refuse B, in the second execution too, where
Q's program has no reason to expect that: any append after any read could fail. So they must refuse A, and rely on a living P to send it again. A can arrive between
Q's read and B, when the read is all that the nodes have seen of Q. So every read must invalidate all attempts that were sent before it, including P's repetition.
A stream that is read more often than once in P's round trip would then accept no append.

The missing fact is that Q continues P's work, and only the program has it. It states that by giving both the same producer ID, or by closing the stream.

## What this argument misses

I first took it for a proof that no fix exists. An independent tester (a model) showed by reasoning that a node can also hold A undecided. P prepares A, and commits it after the
answer. A read waits for the appends that were prepared before it, and aborts one after a timeout. A late preparation of a dead process is never committed.
That takes two round trips and two log entries for each append, and makes reads wait for producers. A lease that a producer takes with its lookup would save the
second round trip, but every read of an open stream would then wait for that producer's next message.

## Designs that were rejected

None was built.

| Design | Why not |
|---|---|
| A successor's first append invalidates earlier attempts | It leaves the time between the read and that append |
| Attempts expire, or a socket is closed with `SO_LINGER` 0 | It shortens the delay, but a successor can start sooner, and a paused node already has the bytes |
| A request that fences all producers of a stream | The program must call it, and can as well pass an `identity` |

**Test.** Both cases of `clients/typescript/test/dead-producers.test.js` are expected to fail.
