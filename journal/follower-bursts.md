# Followers' bursts, and the p99 of a small cluster

## Problem

Three nodes of two cores delivered 150,000 routed appends/s at a p50 of 5 ms and a p99 of 25-37 ms, with single seconds of 50-100 ms.

## The wrong guess: checkpoints

A temporary build of `3ff8b64` logged each worker cycle and WAL sync over 7 ms, and each request to a worker over 1.5 ms.
Each row is one run of 9 s after 5 s of warm-up, on an otherwise idle machine. Counts are for all three nodes.

| Variant | p99 (ms) | Slow cycles during a checkpoint; outside one | Slow syncs |
|---|---|---|---|
| Unchanged | 37 | 260; 90 | 18 |
| Background threads in `SCHED_IDLE` | 26 | 164; 47 | 5 |
| Scheduler slices of 0.5 ms for workers, and 0.2 ms for the WAL thread | 37 | 167; 77 | 0 |
| Data on tmpfs | 22 | 97; 64 | 0 |

A checkpoint began every 0.9 s. A worker captured 64 groups in each of 24 consecutive turns, for up to 6 ms each, and freeing the buffers took
another 3-7 ms. A test program also showed that Linux 6.18 lets a woken thread wait behind one with niceness 5: its p99 was 5.9 ms, also with
`SCHED_IDLE`, and 0.4 ms if the other thread yielded every 100 µs. The slow cycles outside checkpoints used 9 ms of CPU time, and were
taken for huge-page faults.

Commit `6b0d7c0` therefore ran captures in time slices, and made background tasks yield. **It gained nothing that stood out from the noise**,
and `5513361` removed it. Each row has three alternating runs of 7 s at 150,000/s:

| Variant | p99 (ms) | CPU for each append (µs) |
|---|---|---|
| Neither | 16.8, 23.8, 20.7 | 28.6, 30.9, 29.4 |
| Time slices | 18.6, 18.9, 19.3 | 29.0, 31.3, 28.7 |
| Yields | 21.2, 18.7, 23.8 | 31.4, 31.0, 32.7 |
| Both | 20.0, 16.3, 19.7 | 31.5, 31.0, 31.6 |
| Both, and a thread that keeps 24 MiB of free memory resident | 18.3, 19.3, 18.7 | 31.2, 31.1, 30.0 |
| Both, and at most one WAL sync in 0.9 ms | 20.9, 19.3, 20.2 | 30.7, 30.4, 29.8 |

In one pair of runs, batches saturated at 261,000/s with both, and at 316,000/s with neither.

## The cause

A follower [defers applying](worker-pacing.md#followers-apply-in-batches) entries until it has 16 KiB of them, or until the leader's next heartbeat.
That size was varied only to measure CPU time, and it halved the p99. Three clusters ran at once, at 120,000 batched appends/s with readers:

| Deferred | p99 (ms) | p99.9 (ms) | CPU (µs) |
|---|---|---|---|
| 16 KiB | 20.5, 23.0, 21.1 | 28, 33, 28 | 35.2, 34.4, 34.7 |
| **4 KiB** | 11.2, 11.1, 11.2 | 15, 15, 15 | 36.6, 34.7, 36.2 |
| Nothing | 10.5, 10.1, 9.9 | 13, 12, 12 | 38.1, 37.3, 36.9 |

A profile in steps of 20 ms showed why: followers decoded their entries in bursts, 500-520 ms apart. Groups began their heartbeats at random times,
but each next one was due 500 ms after the tick that sent the last. Groups that once shared a tick never parted, and each late tick joined more.

## Decision

Each group has one of ten fixed phases, and a follower defers 4 KiB. The smaller size also bounds what a checkpoint applies before its capture.
With the phases, [12 KiB](cpu-per-append.md#a-third-round) later had the same p99.
The phases were not measured by themselves; [the result](small-cluster-runs.md#before-the-third-round) has both changes.

The time series should have come first. The slow cycles were counted, but their period was never looked at.
