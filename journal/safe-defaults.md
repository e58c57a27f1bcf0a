# Safe defaults for twelve caveats

## Problem

An independent tester (a model) listed twelve caveats in the manual of release 0.4 that cover a wrong result, a loss or a leak under default settings.

| Caveat | Verdict |
|---|---|
| Pass `encoding=base64` "if in doubt" | [Fixed in the server](bugs/event-source-shows-base64.md). The clients never depended on it |
| `submit` "is not an acknowledgement" | [Fixed](bugs/python-close-discards-values.md): the values are stored, or their loss is raised or logged |
| The reason is `failed` "if the source throws" | [Fixed](bugs/failed-model-closes-as-completed.md) |
| Another process "must send a barrier" | Fixed for a program that reads and continues through one handle. No default covers the rest; see below |
| Four cases in which "a producer is still running", and `TaskGroup` | Fixed by the same mechanism: an error instead of a repeated value |
| "Other clients have no claims" | No safe default exists in this project; see below |
| "A client tool can run again after a reload" | Fixed for a tool with an output. [None exists](safe-defaults-typescript.md#client-tools) for one without |
| After `stop`, a resumption restores a deleted answer | [Fixed](safe-defaults-typescript.md#stopped-answers), except on other devices |
| "Prefer tokens" | The first examples use tokens. A byte position stays valid; see below |
| "Forks have their own copies" | No other default is safe; see below. The AI SDK's names [are now under the user's prefix](safe-defaults-typescript.md#names-and-positions) |
| "Soft delete extends the deadline" | A setting of the bucket, which a node's credentials need not be able to read. The deployment guide now says to turn it off, and the README names it. This follows the tester's reading of Google's manual, and was not run |
| Timers wait "25 s at most" | **Open.** It needs a redesign of the timers, which follows later. Waiting without a limit would let one dead node stop every timer |

## The barrier of a restarted producer

A dead process's last append can arrive at two harmful times: after the successor has started, which has no bound, or between the successor's read and its start.
The options were compared by reasoning, and none was measured.

| Option | Verdict |
|---|---|
| Every finite read sends a barrier | It prevents both without an error. But each read of an open stream becomes a log entry, needs the leader and a write token, and costs each running producer a round trip |
| Every new producer sends a barrier | It covers only the first time. On a stream with many short producers, the index would rise once in each round trip, so a more distant producer would never be accepted |
| A producer that follows a read sends it, and fails if the tail has moved | A user's message after a read of the history would fail whenever the model is writing to the same stream |
| The same, but it fails only if the unread bytes repeat its first value | **Chosen.** Creating a stream and writing it costs nothing more, and no option is needed |
| That comparison for any handle of the client | A worker that has served the history an hour ago would compare with another worker's equal first message, such as `{"type":"start"}` |

The barrier's index needs a new lookup. The first design used the index of the producer's binding, which a creation can have reported before the dead producer adopted a higher one.

**What no default covers.** A late append that is stored before the barrier is an ordinary append, and equals that of a second, healthy writer. If the successor's bytes differ from it,
or the client does not know what the program has read, then a program with two writers and one that continues make the same calls and get the same answers. Only a barrier before the read separates them.
Conversely, a second writer that appends the same bytes right after the read causes a needless `stale_read`. The command line's `read` and `append` are two processes, so `append` compares nothing, and sends a barrier only with `--fence`.
Automatic barriers end at index 32, because [frequent ones starved other producers](bugs/automatic-barriers-starve-producers.md).

## Producers that miss their cancellation

After a timeout between two calls, a `TaskGroup`'s cancellation, or a finished task, a Python producer looks like a stalled, running one, which a read must neither fail nor wait for.
[Earlier attempts](bugs/wait-for-hides-cancelled-task.md) to detect more cancellations each left a further case. The harm, however, needs a successor. So the successor waits for the earlier values of the process's
producers, and the comparison above then finds a repetition. This needs no knowledge of tasks. If their event loop is blocked or stopped, it cannot wait, and fails with `stale_read`.
Values that the old producer receives after the successor's first one are those of a second writer.

## Other clients have no claims

Two producers of another client with one ID and epoch send the same headers as one producer and its retry, and the protocol requires that a retry succeeds. A node could compare the bytes,
but that would store a checksum with every receipt, and still lose one of two equal values. Refusing epochs without a claim would refuse every official client. Tailwater's clients choose a random ID, and claim any explicit one.

## Byte positions

A number has no incarnation, so a node cannot know that it was meant for a deleted stream. Refusing numbers would break the manual of every release, and readers whose only state is the length of a file.
No response contains one, and the first examples of the README, the tutorial and the clients now use what a response has returned.

## Forks and erasure

A fork is another stream, possibly of another user, and the [HTTP API](../docs/http-api.md#forks) keeps it readable after its source's deletion. If `DELETE` also removed forks, it would lose acknowledged data by default,
which is worse than keeping a copy. `purge` does that on request, and the manual's procedure for deleting a user uses it.

## Rules in detail

- A finite read, a page or a request for metadata of an open stream records its name in the client, which keeps at least the last 4,096. A finite read or page that reaches the tail also records its end in the handle.
- A live read that starts at the handle's recorded end [advances it](bugs/stale-read-after-live-read.md).
- A producer takes both records with its first value. A closure takes none. If the producer fails or is cancelled before its first append, it puts them back.
- With the handle's record, it waits up to the retry timeout for the values that the process's other producers of that stream had received by then. It omits those of another incarnation, and those that [still await their own barrier with another first value](bugs/automatic-barriers-starve-producers.md#concurrent-continuations). With either record, it then looks up the barrier index, and raises it if it is below 32.
- If the handle's record is of this incarnation and before the barrier's tail, it reads at most as many bytes from there as its first append has. It fails if one is a prefix of the other. JSON is compared as whole messages.

## Tests

`test_continuation.py` and the last three tests of `test_cancellation.py` for Python, and `late_attempts.rs` for Rust and the command line.
