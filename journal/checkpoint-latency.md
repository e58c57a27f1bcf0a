# Checkpoints and the p99 of a small cluster

## Problem

Three nodes of two cores delivered 150,000 routed appends/s at a p50 of 5 ms and a p99 of 25-37 ms, with single seconds of 50-100 ms.

## Finding the cause

A temporary build of `3ff8b64` logged each worker cycle and WAL sync over 7 ms, with its CPU time, and each request to a worker over 1.5 ms.
Each row is one run of 9 s after 5 s of warm-up, on an otherwise idle machine. Counts are for all three nodes.

| Variant | p99 (ms) | Slow cycles during a checkpoint; outside one | Slow syncs | Mean checkpoint (ms) |
|---|---|---|---|---|
| Unchanged | 37 | 260; 90 | 18 | 418 |
| Background threads in `SCHED_IDLE` | 26 | 164; 47 | 5 | 714 |
| Scheduler slices of 0.5 ms for workers, and 0.2 ms for the WAL thread | 37 | 167; 77 | 0 | 361 |
| Data on tmpfs | 22 | 97; 64 | 0 | 315 |

A checkpoint began every 0.9 s. The disk was not the cause: slow syncs were rare, and the run without any had the same p99.

1. **Captures.** A worker captured 64 groups in each of 24 consecutive turns, for up to 6 ms each. Most of that applies the entries that
   followers had deferred. Freeing the buffers afterwards took another 3-7 ms. An earlier search had [timed single calls](worker-pacing.md#the-tail)
   and dismissed them, but a worker that is 65% busy needs twice their sum to work off the backlog.
2. **The checkpoint thread keeps the core.** Linux 6.18 often lets a woken worker wait for the next tick, at 250 Hz.
3. **Slow cycles outside checkpoints** used about 9 ms of CPU time, which is the cost of a new huge page here.

A test program shows the second cause. One thread worked for 300 µs in every 500, beside a thread with niceness 5 on the same core:

| Background thread | The worker's p99 (µs) | Its share of the core beside a saturated worker |
|---|---|---|
| Unchanged | 5,864 | 25% |
| `SCHED_IDLE` | 5,912 | 0% |
| `sched_yield` every 100 µs | 425 | 1% |

## Decision

- A worker captures and frees groups in time slices of a fifth of the time since the previous slice.
- Background tasks yield every 100 µs, until their yields have taken four times their other time. That limit keeps checkpoints going at
  saturation. `SCHED_IDLE` cannot have one, because an unprivileged thread cannot leave that class.
