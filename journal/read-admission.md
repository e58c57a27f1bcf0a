# Admission of reads

## Problem

An independent tester (a model) slowed the object store to a p50 of 1.2 s for 40 s, under chat and 625 history reads a second. Appends fell to a
fraction of their rate and stayed there after the store had recovered, while every node reported itself ready.

A cold read scanned the index first and then tried to reserve memory. If that failed, the shard [repeated the whole job every 40 ms](cold-reads.md#reads-above-the-budget),
the router sent it again after 1.5 s, and the gateway retried it for 10 s. The scans shared their threads with the row loads that appends wait for.
Decoding, which frees the memory, ran at a lower priority than the scans. So each waiting read cost CPU time, and more waiters made fewer reads finish.

## Options

| Option | Verdict |
|---|---|
| Refuse every read that finds no memory | The tester's one-line patch kept the full append rate. But release 0.1 did that, and failed 23-40 of 300 simultaneous reads on a healthy store |
| Poll less often, or cache the plan | Not built. The cost would still grow with the number of waiters |
| The leader answers "cold", and the gateway asks again under another budget | Not built. Every cold read would take two quorum rounds and two index scans |
| More GET slots | Not built. It only moves the latency at which the collapse begins |
| **Plan once, and wait in a queue that wakes its waiters** | Built in 54118433 |

## Design

- A `RequestContext` has the remaining time, the client and the class. A response's first read is refused if it would wait for over 1 s. Its later
  pages wait until their deadline, because refusing one aborts the response and wastes the earlier pages.
- The stored reader has three queues: the local disk, small cold pages and scans. Each client has one read at a budget, so clients take turns. The expected
  wait follows from the mean time for which a permit is held, so most refusals are immediate. A cold queue runs no more reads than there are GET slots.
- The leader reports a cold page and its size. The router then shrinks the read's reservation from up to 1 MiB, and keeps cold reads below 68% of its memory and
  all reads below 75%. The gateway takes its read-ahead depth and page budget from that report, and no longer from the time that a page took.
- Row loads have their own threads, and decoding has the priority of planning.
- The shard's poll, the router's repetition of a refusal and the gateway's retry loop for reads are deleted. Each remaining kind of failure is retried in one
  layer, under the request's deadline: a lost attempt by the router, an outdated plan by the shard, and a failed GET by the fetch. Moving the last two
  to the router would cost a quorum round and a scan for each transient error of the store.

## The same mistake elsewhere

| Queue | Finding |
|---|---|
| Router memory | The gateway polled for it, and reads alone could get writes shed. It now has a queue, and shedding discounts reads |
| Receipt lookups | A full budget cut the router's credit for all writes to that node. It now refuses only the lookup |
| Bulk writes, fork steps and the shared fetches of tails | They still poll, every 4-100 ms, after `Overloaded`. A full cold queue does not give that refusal. Deleting the tails' retry failed two fault tests, because one refusal ended open tails, so it was kept |
| Checkpoints and uploads | They free budgets at a low priority, but small writes wait for those budgets without using a CPU. Unchanged |

## Results

Three nodes with one core, one worker and 2 GiB each, data in memory, and 50,000 history streams of 30 KB. Release builds alternated on a 32-core
machine that other work loaded to 7-38. A p99 is that of the median second.

| Offered appends/s | Version | Last 10 s of the slow store | 30-50 s later | Worst second's p99 | Failed writes | Failed hot reads, of about 550 |
|---|---|---|---|---|---|---|
| 20,000 | 0.2.0 | 8,944/s, p99 11.5 s | 9,136/s, p99 42 s | 48 s | 521,264 | 111 |
| 20,000 | Queues | 19,700/s, p99 10 ms | 19,790/s, p99 7 ms | 16 ms | 0 | 0 |
| 36,000 | 0.2.0 | 14,858 and 24,796/s, p99 16 and 14 s | 12,169 and 13,577/s, p99 56 and 48 s | 63 and 55 s | 1.6 and 1.2 million | 130, 115 |
| 36,000 | Queues | 35,828 and 35,950/s, p99 8 ms | 35,748 and 36,222/s, p99 7 and 8 ms | 17 and 13 ms | 0 | 0 |

The read threads took 3% of a core instead of 46-50%. The slow store delivered 310-360 pages a second, and 710-810 reads a second were refused. The parts of
the change were not measured separately. The twelve-machine run has not been repeated.

The cost is that a burst of reads which a node cannot begin within a second now gets 503, where it used to wait for 10 s or more.

## A flood of hot reads

Reads of 48 KiB that saturated a node raised chat's p99 to half a second. A body below 64 KiB needs no bulk turn, and each connection was too slow to be scheduled. So every cycle of the worker
handled hundreds of reads, and an append needs several cycles.

88560346 charges each catch-up read an estimate of its CPU time before its submission: 40 µs, and 2 ns for each byte of the mean page. The reads of one cycle get 1 ms, or a quarter of the
rest of a long cycle, and clients take turns. A limit on the reads in flight was not built, because it would tie their rate to the round trip, and a dead leader would hold its slots.

The same commit raises the smallest first page from 8 KiB to a thousandth of the router's budget, or 64 KiB at most. Beyond that, reads wait instead of being split.

These are three alternating runs of `scripts/mass-resume.sh`, on a 32-core machine that ran four other clusters. The two changes were measured only together.

| Readers | 2a629094: chat p99, ms | Reads/s | 88560346: chat p99, ms | Reads/s |
|---|---|---|---|---|
| None | 12, 6, 9 | | 10, 6, 7 | |
| 1,000 reads/s of 48 KiB | 19, 9, 9 | 998 | 11, 9, 8 | 998 |
| 400 connections, 48 KiB | 2,621, 39, 1,188 | 3,408, 5,462, 4,356 | 25, 17, 13 | 3,867, 4,029, 4,004 |
| 200 connections, 1 MiB | 36, 80, 26 | 209, 157, 201 | 13, 23, 39 | 247, 170, 199 |

The gate sees only its own worker. Many gateways that read from one leader can still saturate it.

## Wrong guesses

- Taking turns seemed enough for fairness. In the simulator, a client with one read at a time was still refused 4 times in 12: the other client had taken all
  slots at the same moment, and none came free within a second. a8f5d122 keeps an eighth of each queue for clients with no other read. 100 seeds then passed.
- In the router's new queue, reads for groups without a leader held up all others. They now fail at their turn, once the search has outlasted an election.
- The shard took its reserved read bytes as the sign that it should probe the disk. Without them, a hung disk went unnoticed, which two existing tests showed.

## Rules in detail

The [manual](../docs/architecture.md#a-read) leaves out these details.

The leader confirms its leadership with a quorum round, without relying on clocks. It returns bytes from memory, or else
reads fragments or objects through a consistent view of the last checkpoint. Every block is verified first. A worker reads
[small pages](../crates/tiering/src/read/immediate.rs) itself if they are in the page cache, for about 1 ms in each turn, and leaves all others to a thread pool.

A read carries its [deadline, client and class](../crates/types/src/request_context.rs). It can wait for memory
[in the router](../crates/router/src/requests/read_admission.rs), and then on the leader's node in a [queue](../crates/tiering/src/read/queue.rs) for the disk
and one for the object store. The leader reports a cold page to the router, which keeps memory free for other reads and for writes.
Only the router repeats a lost attempt, only the fetch repeats a failed GET, and a full queue's refusal goes to the client.
