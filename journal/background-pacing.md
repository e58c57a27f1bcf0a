# Pacing background traffic

## Problem

After a stall of the object store, each node uploaded its backlog as fast as TCP allowed. An independent tester (a model) showed that, on links which were 65% used,
live appends then waited for over 5 s. Only [replica copies](catch-up-pacing.md) yielded to the commit delay.

## Options

Only the last was built, in 72efd161.

| Option | Verdict |
|---|---|
| A configured upload rate | The operator must know each link's spare capacity, and a rate below the ingest never drains |
| A second controller for uploads | Each would take the other's traffic for its baseline |
| One queue of bytes for all traffic | Snapshot pages would wait behind up to 128 uploads, and no class would have a minimum rate |
| Pacing the body of each PUT | It would remove the bursts, but the store's library takes no streamed body, so it needs an HTTP client of our own |
| **One controller, whose rate the active classes share, with a minimum for each** | Built |

The controller is that of catch-up. [The manual](../docs/capacity.md#background-traffic) lists the minimums. The uploads' minimum is 1.5 times the uncompressed
ingest, divided by the free part of the hot budget, so a backlog shrinks whether or not its bytes compress. Three details matter:

- Each PUT attempt waits for the rate, and not the encoding. At the end of a stall, the objects are already encoded and retrying.
- A PUT still leaves at the link's speed. A backlog is therefore cut into objects of a quarter second of the rate, but at least one segment.
- The controller never allows more than twice the used rate. An object is counted over the time that the rate gives it, or most windows would see no use.

Punctual uploads keep their spreading and are not paced. Erasure is counted but never waits.

## Results

Three one-core nodes, 9,000 appends/s, data in memory, and a stall of 120 s. Each node's link carried 44-46 of 68-71 Mbit/s before it, with a queue of 20 ms. The release
builds ran on a 32-core machine that other work loaded to 22-45. Before the stall, a second's p99 was 2-31 ms, and once 67 ms.

| Version | Seconds with a p99 above 500 ms | p99 of a second in the drain | Drained after |
|---|---|---|---|
| Unpaced, one run | 12 | 0.6-5.9 s | 15 s |
| Paced, two runs | 0, 0 | Mostly 28-61 ms; at most 166 and 79 ms | 25 s |

The aim of 50 ms in every second is missed in 5 and 8 seconds of the drain. The likely cause is the burst of each PUT. Every run also had one second of 200-370 ms, 35-46 s after the stall.
That was not examined; a merged object, which is one large PUT, would explain it.

The minimums for replica copies and for a nearly full hot budget have unit tests, but were not measured on a cluster.

## Paced bodies

That guess was right: with the bodies paced, the late spikes are gone. Since 5ff6d750, a second HTTP client sends the signed PUTs of a backlog and of merges, 16 KiB at a time, at their class's
current rate. It exists only for those requests, so the others keep all options of the store's library. The socket option for pacing was no alternative, because the library does not expose its sockets.

The minimum rate was also too high. It limits compressed bytes, but was a multiple of the uncompressed ingest, so a stall of 50 s drained in 12 s even while it delayed appends. The ingest now counts at the
compression ratio of the latest objects.

The load is that of [Results](#results). Each row is one run, on four cores of a machine with a load average of 30-130.

| Version | Seconds above 50 ms after the stall | Worst second's p99 | Worst once the backlog was gone |
|---|---|---|---|
| 0.2.0 | 31 | 13.2 s | 317 ms |
| Paced starts only | 13 | 494 ms | 494 ms |
| Paced bodies, two runs | 5, 7 | 153, 242 ms | 28, 33 ms |
| And the minimum in compressed bytes | 4 | 114 ms | 34 ms |

## A stall at 70% of the capacity

Three one-core nodes served routed, batched chat with readers, and 625 cold reads/s of 30 KB. The data was in memory, and each link was 65% used. A row is one run. The first two ran side by side on an otherwise idle machine, with
a store that was slow for 30 s and later stalled for 60 s. The others had only a stall of 50 s, on the busy machine. A cell has the delivered rate, and the p99 of the median and the worst second.

| Version | Appends/s, and CPU use | Slow store | Stall | The 30-55 s after the stall |
|---|---|---|---|---|
| 0.2.0 | 60,000; 77% | 33,000/s; 3.2 s, 16 s | 16,000/s | 6,000/s; 121 s, 148 s |
| 88560346 | 60,000; 72% | All; 16 ms, 41 ms. Its end: 224 ms | All; 12 ms, 40 ms | 51,000/s; 20 s, 38 s |
| 88560346 | 60,000; 56% | | All; 9 ms, 45 ms | All; 30 ms, 848 ms |
| With the lower minimum and [shorter holds](overload-throughput.md) | 60,000; 61% | | All; 11 ms, 58 ms | All; 29 ms, 557 ms |
| 88560346 | 85,000; 75% | | All; 23 ms, 176 ms | 46,000/s; 12.5 s, 25 s |
| With both changes | 85,000; 73% | | All; 14 ms, 96 ms | 78,000/s; 1.5 s, 6.6 s |

**The aim of 50 ms in every second of the drain is missed.** The two changes were not separated: the run for that was overloaded from its start, by other work. Its only violations were deliveries that missed the generator's drain timeout of 5 s.
The first two rows also had 3,279 and 867 violations, whose kind was not recorded.

The readers that the stall has refused return within half of its length, which multiplies the cold reads by 2.5. With the uploads, that takes the remaining CPU time. Small cold reads had no limit in these runs, and
[now have one](bugs/stall-backlog-sheds-appends.md). The first two seconds after a stall are always slow, and were not examined.

No test that is expected to fail shows these latencies, which need a benchmark on saturated cores.

## Yielding

In eeb45f97, threads of low priority yield after each task. It is [reverted](replica-copies.md#closing-that-gap), because it starves them on a contended core. Three one-core nodes served 60,000 routed, batched appends/s with readers, and 625 cold reads/s of 30 KB. They were 78-92% busy before a stall of 40 s,
which is above the aim's 70%. The data was in memory, and the links had no limit. Two clusters alternated a switch in one build, on an otherwise idle 32-core AMD EPYC virtual machine. A cell has the worst second's p99 in the 28 s after each stall.

| Version | 60,000 appends/s | 80,000 appends/s, saturated before the stall |
|---|---|---|
| Before | 8.7, 0.7, 3.0, 4.5 s | 18, 16 s |
| Yielding | 1.6, 0.5, 1.2, 0.3 s | 15, 2.6 s |
| Yielding only after 250 µs of work | 1.1, 8.2, 12, 3.0 s | 22, 17 s |

**It also misses the aim of 50 ms.** A first, single run with yielding had 36 ms, which was luck. `SCHED_IDLE` had 28 ms in its only run. A time slice of 100 ms for those threads made the drain far worse, at 15 s.

The core is fully used during the drain. The threads of stored and cold reads take about 17% of it, and cold reads still do not follow the spare rate.
Yielding has a cost on a saturated node: in the run with 2.6 s, the backlog grew from 3,400 to 4,700 segments instead of shrinking. Only the hot budget then slows the appends.
Two saturated runs without full yielding had 10 and 20 violations, whose kind was not recorded.

## Recovery from other faults

`tailwater-harness latency FAULT --nodes 3 --groups 192 --rate 60000 --during 15s --after 20s -- --routing leader` ran once for each of its nine faults, at 88560346, with no violation and no failed write. After seven of them, no second
exceeded 50 ms or three times the normal p99. After `wipe`, the fifth second had 73 ms. After `slow-sync-all`, the cluster stored up to its capacity for 14 s, and was normal as soon as that backlog was gone. After a burst of 200,000 more
appends/s for 15 s, the p99 of a chat of 60,000/s was still 30 s half a minute later, and was 10 ms in the median second of 40-60 s.

## Rules in detail

The [manual](../docs/capacity.md#background-traffic) leaves out these details.

Each node measures how much background traffic it can carry before its commits take longer, and divides that rate equally among
the kinds that are active. The rate lies between 1.5 and 100 MiB/s for each worker. While a node sends or receives a replica's rows, it lets commits take
twice as long plus 2 ms, and allows up to 200 MiB/s for each worker. Each kind also has a minimum, which applies even if it
delays appends:

| Traffic | Minimum rate |
|---|---|
| Replica copies | Enough to copy the waiting replicas in 40 minutes if they have the mean size, four times the appends to the busiest lagging group, twice those to all groups that need a snapshot, and 1.5 MiB/s for each worker. A copy that a quorum waits for gets the full rate |
| Uploads of a backlog | 1.5 times the compressed size of the bytes that the node's groups now receive. That doubles when half of `storage.hot_budget` is used, and has no limit when the budget or the disk is full |
| Merges | The compressed size of the bytes that the node's groups now receive, except while a backlog drains |
| Cold reads of 256 KiB or more | 64 MiB/s for each worker. Their share is added to that |
| Smaller cold reads that need a GET | 125 a second for each worker. They have [their own limit](bugs/stall-backlog-sheds-appends.md), which falls only while the workers lack CPU time |
| Erasure | It never yields, because of its deadline |

Uploads that are on time do not count as background traffic. The body of a late upload or a merged object leaves at its kind's rate, but within 8 s. It leaves at
the link's speed if the provider's variables, such as `AWS_PROXY_URL`, set a proxy, require HTTP/2 or accept invalid certificates. `HTTPS_PROXY` has no such effect.

A group commits in order, so its small appends wait for a large one: for 8 MiB, 1 to 2 s at 100 Mbit/s and 2.5 to 4 s at 50 Mbit/s. Those of other groups take up to 0.4 s.
Writes above 64 KiB wait while their group's unfinished writes exceed 3% of a worker's part of `node.memory_budget`, or 4 MiB if that is more.
