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
