# The append of a dead process can be stored after its successor's read

**Status: fixed in ab445e6d.** A successor calls `fenceAppends`, whose [barrier](../append-barrier.md) needs no producer ID. That it must do so is a [documented limit](../../docs/producers.md#limits).
The rest of this file describes the code and the tests before that commit.

**Found by** an independent tester (a model), as the remainder of the continuations in [Rust](rust-continuation-stores-value-twice.md) and in
[TypeScript and Python](typescript-python-continuation-stores-value-twice.md).

**How it shows.** A process ends while an append of a producer with a random ID is delayed. Another process reads the stream, does not find the
value, and appends it with a new producer. The delayed append arrives, and the stream has the value twice.

**Cause.** A fence names a producer ID, and the ID died with its process.

## Which promise it breaks

One sentence of the TypeScript and Python READMEs at de4f570: after a producer's failure, "a prefix may be stored, so read the stream before you continue with a new
producer". It does not say that the same process must read. It says nothing about a killed process, which sees no failure.

The other promises hold. Deduplication is promised for one producer ID and sequence number, and each producer's append is stored once. The late append lies after everything
that was visible before it was sent, and an append without an answer has an unknown outcome.

## The part that is fixed

Since d778a88, `tailwater append` fences its unanswered append before it exits after an error, SIGHUP, SIGINT or SIGTERM, and warns if that does not succeed within 5 s.
It then ends with the original signal, and an ignored signal stays ignored. Rust programs can await `Stream::fence_dropped_producers`. Python's client tries its fences when it
closes, and TypeScript's first attempt keeps Node.js running.

**Cost.** Such a command exits up to 5 s later.

**Test.** `fence_the_unanswered_append_of_a_command_before_it_exits` in `crates/cli/tests/cluster/late_attempts.rs` fails without the fix.

## Why the rest has no fix

The process is killed, or cannot reach a node until it exits. A fix must keep three properties of de4f570, with unchanged programs:

1. Only the first write through a handle may gain a round trip. So a healthy cluster acknowledges any later append without a further message from its producer.
2. A read does not wait for a producer.
3. A stream may have several producers, whose values may be equal. Without a fault, all their appends are stored.

Let P have completed any first write, and then send an append A. While A travels, Q reads the stream. A arrives, and then Q's append B, with the same bytes and another producer ID.

| Execution | P | B | The stream must hold |
|---|---|---|---|
| Alive | Waits for its answer. There is no fault | An independent value | A and B, by 3 |
| Dead | Died just after it sent A | The repetition of A, which the read did not show | One of them |

Until a further message of P arrives, the nodes and Q receive the same messages in both executions, so they act alike. By 2 they answer the read, which cannot contain A. By 1 they then store A
in the first execution, and so in the second. Only B is left to refuse.

B may wait for a message of P, since it is a first write. But let P die just after it sent A in a third execution, where Q reads *after* A is stored, and B is the next value. An unrelated reader R
reads before A in that execution, and after A in the second. A read does not identify the process that will append: `tailwater read` and `tailwater append` are two processes, and an offset can pass through a database.
The nodes therefore again see the same messages, and must store B in one execution and not in the other. Refusing it in both would fail a correct program, which must continue
after its predecessor's death.

The missing fact is that Q continues P's work, and only the program has it. It states that by giving both the same producer ID, or by closing the stream.

## The designs that this covers

None was built. My first argument assumed that a node decides A when it arrives, and an independent tester (a model) refuted it with the first design below.

| Design | Result |
|---|---|
| Two phases: P commits A after the answer, and a read waits for prepared appends or aborts them | Removes the bug, but breaks 1. It also breaks 2, or frequent reads abort every append |
| A lease: a read waits for each holder's next message, or for its expiry | Removes the bug, but breaks 2 for every read of a stream with a producer |
| A lease for which reads do not wait | It is valid in both executions when A arrives. It only bounds the delay |
| The first write registers P, and a read fences the registered producers or invalidates their attempts | A living P must send A again, which breaks 1. A stream that is read once in each round trip accepts no append |
| The same at a new producer's first append | A can arrive between the read and B. It also breaks 1 for the other producers |
| Attempts expire, a closed connection cancels them, or `SO_LINGER` is 0 | It shortens the delay, but a successor can start sooner, and a paused node or a proxy already has the bytes |
| A request that fences all producers of a stream | The program must call it, and can as well pass an `identity` |

**Test.** Both cases of `clients/typescript/test/dead-producers.test.js` are expected to fail: a killed process, and a command that stays cut off.
