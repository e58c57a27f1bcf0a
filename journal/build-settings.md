# Compiler settings and the allocator

## Problem

CPU time limits the peak, and [its profile is flat](cpu-per-append.md). A build setting acts on all functions at once.

## Method

Commit `3ff8b64` on an otherwise idle virtual machine with 32 AMD EPYC cores. Three clusters of 3 x 2 cores ran at the same time, three
times, on rotating cores. Each got 120,000 routed chat appends/s in batches of 1 ms, with readers, for 6 s after 4 s of warm-up. CPU is the run time of
all threads of three nodes for each append. The host took 2-17 CPU-seconds in a run, so compare within a group of rows.

| Build | CPU (µs) | Change | p99 (ms) | Build time (s) |
|---|---|---|---|---|
| Thin LTO, 4 codegen units | 37.4, 37.0, 37.9 | | 25, 22, 27 | 116 |
| Fat LTO, 1 codegen unit | 35.8, 35.9, 36.1 | -4.0% | 19, 21, 26 | 337 |
| **Thin LTO, profile-guided** | 33.3, 33.6, 33.3 | -10.8% | 23, 18, 21 | 255, with training |

| Allocator | CPU (µs) | Change | p99 (ms) | Peak resident (MiB) |
|---|---|---|---|---|
| **mimalloc behind the allocation cache** | 37.5, 37.7, 37.8 | | 28, 24, 24 | 408-420 |
| mimalloc, the cache never enabled | 38.7, 38.4, 38.9 | +2.7% | 32, 27, 29 | 384-419 |
| jemalloc 5.4 with `thp:always` and a decay of 300 s | 38.1, 38.0, 38.6 | +1.5% | 28, 24, 28 | 322-372 |

One cluster alone at 150,000 single appends/s went from 33.8 to 28.4 µs with the profile, and its p99 from 37 to 17 ms, in one pair of runs.

## Decision

- `scripts/build-optimized.sh` and the Dockerfile use profile-guided optimization. They train at build time, since a committed profile
  would have 17 MB and go stale. Training uses the benchmark's own generator, so other traffic may gain less. TLS and tokens [were added later](cpu-at-the-peak.md).
- Fat LTO stays off, because it triples the build time. With the profile, one build took 18 minutes on ten shared cores, beside 6 for thin LTO, and was not measured.
- One codegen unit and `-Ctarget-cpu=x86-64-v3` gained nothing clear with the profile, at `e618274`. At 170,000 single appends/s, the default took 28.2 and 26.4 µs, one unit 27.9 and 26.7, and
  `x86-64-v3` 27.8 and 26.5. The third run's output was garbled.
- The allocation cache stays. It had less CPU time and a lower p99 in all three runs, and the ranges do not overlap. jemalloc would remove
  its unsafe code for 1.5%, but the [memory budget](memory-budget.md) depends on mimalloc's purging and would need new measurements.
