# Client connections without hyper

## Problem

Every delivered append costs one POST and one SSE event, and a node holds tens of thousands of idle tails. On hyper, the
profile of chat traffic had no single hot symbol in the HTTP layer: the cost was spread over a task, two header maps and
several shared buffers for each request. An idle HTTP/1.1 tail held 24 KB against a target of 2 KiB.

## Options

- **Tune hyper, and move idle HTTP/1.1 tails to bare sockets.** Reasoned about, not built. It would fix the memory of one
  version with a second code path, and leave the task per HTTP/2 stream.
- **One epoll loop for all connections.** Reasoned about. It saves tokio's task and registration, about 1 KB per
  connection, but TLS and the router's futures would need their own integration.
- **Own sans-I/O sessions, with one task per connection (chosen).** `httparse` still parses HTTP/1.1 heads. HPACK and the
  frame codec are shared with the load generator, which already had them.

A request still has one boxed future, so that the protocol handlers stay plain `async` functions. Its waker is an `Arc` that
is reused with its table entry. A waker without atomics would need unsafe code, for an estimated 40 ns per request.

## Measurements

All on a shared 32-vCPU AMD EPYC virtual machine with a load average of 150-200 and up to 40% stolen time, so only CPU time
and memory are reported. Both are higher than on a quiet machine.

CPU time of the worker thread per request, in µs, user and kernel. One node on one core, `h2load`, 300-byte appends to one
stream, three alternating runs. `OPTIONS` stops at the HTTP layer, so it shows that layer alone.

| Request | hyper | Own sessions |
|---|---|---|
| HTTP/2 `OPTIONS`, 4 connections of 100 streams | 6.75, 8.21, 8.90 | 1.89, 1.72, 2.06 |
| HTTP/2 append | 18.0, 18.9, 22.0 | 9.0, 10.1, 9.5 |
| HTTP/1.1 `OPTIONS`, 200 connections | 24.7, 21.7, 22.0 | 21.4, 17.3, 22.2 |
| HTTP/1.1 append | 43.3, 50.8, 49.1 | 38.9, 39.9, 40.4 |

Three 2-core nodes at 60,000 delivered appends/s went from 71 to 52 µs per append (one run each). At 80,000/s the symbols of
the HTTP layer are 5.8% of all samples, and the workers' time in the kernel is 39%. HTTP/1.1 gains little: it is one read and
one write per request, which is its floor without io_uring.

Growth of anonymous memory on all three nodes when tails are opened, each on its own existing stream. One figure per run,
with `MIMALLOC_PURGE_DELAY=0`. Freed memory is reused, so runs differ by about 300 B, which is more than the timer's size.
The last three HTTP/1.1 figures are from development builds.

| Tails | hyper | Own sessions |
|---|---|---|
| HTTP/2, 120,000 | 3,360 B | 927 B |
| HTTP/1.1, 18,000 | 24,275 B | 2,327 and 2,050 B with a timer per connection; 1,487 and 1,697 B with one per worker |

A first attempt compared memory before and after `bench --idle-tails`, and got 4.5 and 10 KB. It counted the creation of the
streams and the first use of the WAL and checkpoint buffers.

## Slow clients

Unsent output and incomplete input move to one backlog per worker. Two simpler policies were rejected by reasoning:

- **Refuse the newcomer when the budget is full.** Blocked readers would fill it and have healthy readers dropped. The entry
  that has waited longest without progress is dropped instead.
- **Charge each reader for its frame.** 50,000 readers of one 256 KiB frame would count as 13 GB. A shared buffer is charged once.

## Conformance

`h2spec --strict` passes 145 of 147 cases and skips one. The failure is an invalid preface, which a port that also speaks
HTTP/1.1 answers with 400. The first version closed an HTTP/1.1 connection at the end of its input, and so lost the answer
to a client that half-closes; a cluster test found that.
