# Tailwater beside its peers

## Release 0.3

A plain release build of `5ef0b031` alternated with the peers on the [small cluster's](small-cluster-runs.md#method) machine, for 10 s after 6 s of warm-up.
Rates are acknowledged thousands/s, without readers. No run had a violation.

| System | Load | Rate | Tailwater's ratio |
|---|---|---|---|
| Tailwater | `routed-appends-360000` | 281, 241, 299 | |
| | `routed-appends-280000` | 277, 240, 272, at a p99 of 0.12, 9.1 and 1.3 s | |
| | `routed-batches-360000` | 252, 282, 278, with about a million retries each | |
| NATS 2.15.1 | 4,000 messages in flight for each of three streams | 154, 163, 158 | 1.8, 1.5, 1.9, which **misses** the goal of 2 |
| Valkey 9.1.0 | 120 connections, each with 100 `XADD` and one `WAITAOF 1 1 0` in flight | 304, 333, 333 | **0.9, 0.7, 0.9** |
| | 3,000 connections, each with one `XADD` and one `WAITAOF` | At least 75, 68, 68 | None, because the publishers were saturated |
| Ursula 0.11.5 | 55,000/s offered, 48 groups | 38, 38, 38 | 7.3, 6.3, 7.8 |
| One node of Tailwater | 90,000/s offered over HTTP/1.1 | 73, 81, 82 | |
| Electric's server 0.1.5 | The same | 33, 31, 37 | 2.2, 2.7, 2.2 |

With readers, at 5,000 appends/s, Tailwater's p99 was 1.9, 1.8 and 1.7 ms, and that of Ursula with 24 groups was 22, 55 and 22 ms.

NATS is from Debian unstable, Valkey from conda-forge, and the other two are release builds of their crates. NATS and Ursula had the settings [below](#method).
Each pair of Valkey's cores ran one primary and two replicas of the others, with `appendfsync always` and no rewrites or snapshots. Electric's server had its defaults, which
sync a WAL, and two cores. NATS and Valkey got 300 B messages for 10,000 keys from three closed-loop Python processes, which read nothing back. They used at most a fifth of a core each,
except with single `XADD`s. The other systems got `tailwater bench --threads 4`, whose open loop costs an overloaded server more. NATS's fast-ingest batches were not repeated.

## Release 0.2

The profile-guided build of `e618274` alternated with Debian's NATS 2.15.1 in the [small cluster's latest rounds](small-cluster-runs.md#latest-runs), for 6 s after 4 s
of warm-up. NATS was configured as [below](#method), with a new publisher of the same design: 4,000 messages in flight for each stream, and fast-ingest
batches of 100. Tailwater's generator had six threads. Rates are acknowledged thousands/s without readers.

| Saturated | Tailwater | NATS | Ratio |
|---|---|---|---|
| Batches | 332, 321, 375 of 460 offered | 152, 153, 162 | 2.2, 2.1, 2.3, which **misses** the target of 2.5 |
| One append for each request | 359, 323, 376 of 400 offered | 160, 137, 170 | 2.2, 2.4, 2.2 |

The batch runs ended with 249,000, 315,000 and 20,000 appends unacknowledged. In round 1, that overload stored less than the 348,000/s of an offer of 350,000/s.

## Before the third round of CPU changes

The profile-guided build of `3e9727c`, alternating with the peers on the [small cluster's](small-cluster-runs.md#method) machine. The peers are plain
release builds, configured as below. Runs lasted 6 s after 4 s of warm-up, and Tailwater's batches 10 s after 6 s. All requests went to leaders.
NATS had 4,000 messages in flight for each stream in a closed loop, and batches of 100. Rates are acknowledged thousands/s without readers.

| Saturated | Tailwater | Peer | Ratio |
|---|---|---|---|
| Batches | 268, 316, 327 of 350 offered | NATS: 157, 164, 161 | 1.7, 1.9, 2.0, which **misses** the target of 2.5 |
| One append for each request | 304, 284, 275 of 330 offered | NATS: 154, 175, 175 | 2.0, 1.6, 1.6 |
| | | Ursula: 34, 39, 40 of 55 offered | 9.0, 7.2, 6.9 |

In one run of chat at 7,000/s, Ursula had a delivery p50 of 12.5 ms and a p99 of 2.9 s.

## Release 0.1

The rest of this page is for release 0.1. Its goal was twice the fastest peer. Tailwater meets it against Ursula 0.11.5, and **misses it against NATS JetStream 2.15.1**.

| Measure | Tailwater | Peer | Ratio | Result |
|---|---|---|---|---|
| Chat at delivery p99 ≤ 25 ms, in every run | 60,000/s | Ursula: 3,000/s; 5,000/s in two of four runs | 12 or more at the tested rates | Met |
| Saturated, one append for each request | 198,000-214,000/s | Ursula: 30,000-38,000/s | 5.2, 6.9, 6.1 | Met |
| The same | The same | NATS: 112,000-141,000/s | 1.4, 1.9, 1.8 | **Missed** |
| Saturated, batches | 223,000-250,000/s | NATS: 129,000-156,000/s | 1.6, 1.8, 1.7 | **Missed** |
| p99 ≤ 50 ms, one append for each request | 120,000/s | Ursula: 25,000/s in one of three runs | 4.8 | Met |
| The same | The same | NATS: 20,000/s in a tuning run | | Not established |
| p99 ≤ 50 ms, batches | 160,000/s | NATS: 70,000/s in a tuning run, not 90,000/s | About 2 | Not established |

## Method

Each system ran as three nodes pinned to two cores each of an 8-core AMD EPYC virtual machine, over loopback, with three
replicas and fsync on one shared ext4 disk. The open-loop generator and the object store had the other two cores. Systems
alternated, each run from an empty directory, with 5 s of warm-up and 6 s measured. The tables list every run in order;
some rates have only one, and the last two saturated runs of Ursula were consecutive.
Steal time was at most 1.2% of the CPU time, and the busiest generator thread used at most 0.65 cores.

| System | Configuration | Generator |
|---|---|---|
| Tailwater `7146ed4` | Defaults: 3,072 groups, tiering on | `tailwater bench --no-spaces --threads 2 --rate RATE`, over HTTP/2 to random nodes |
| Ursula | `raft.wal.fsync = "always"`, an S3 cold store, 24 groups; 48 for saturation | The same with `--cache-redirects`, so straight to the leader |
| NATS | `sync_interval: always`, three file streams with one leader on each node, 10,000 subjects | A separate publisher of 300 B messages over the NATS protocol, connected to each leader, with 4,000 in flight for each stream |

Appends-only runs add `--readers none`. Batches hold 2 ms of appends: `--batch-interval 2ms` for Tailwater, and fast-ingest
batches for NATS. NATS did no deduplication, tiering or stream creation.

## Chat traffic, from append to delivery

| System | Offered appends/s | Delivery p99 (ms) |
|---|---|---|
| Ursula | 3,000 | 10.0, 13.2, 17.4 |
| Ursula | 5,000 | 19.8, 19.6, 26.9, 28.4 |
| Ursula | 7,000 | 2,343 |
| Tailwater | 60,000 | 17.8, 19.8, 24.2 |
| Tailwater | 80,000 | 20.5, 20.4, 37.4, 19.6 |
| Tailwater | 100,000 | 26.0 |

## Appends only

| System | Offered appends/s | Acknowledged appends/s at saturation |
|---|---|---|
| Ursula | 55,000 | 37,900, 30,400, 35,300 |
| NATS, pipelined | 280,000 | 141,500, 111,700, 116,600 |
| NATS, batches | 280,000 | 156,300, 128,700, 131,200 |
| Tailwater, one append for each request | 280,000 | 197,600, 209,200, 214,300 |
| Tailwater, batches | 280,000 | 249,900, 229,700, 222,900 |

| System | Offered appends/s: acknowledgement p99 (ms) |
|---|---|
| Ursula | 15,000: 26.8. 25,000: 43.8, 117, 125 |
| NATS, pipelined | 20,000: 84.4. 40,000: 175. 70,000: 185 |
| NATS, batches | 40,000: 67.0. 70,000: 80.4. 100,000: 86.0 |
| NATS, batches to one stream | 90,000: 604, 1,059 (saturated at 84,000 and 79,500/s) |
| Tailwater, one append for each request | 80,000: 15.6. 120,000: 20.1, 26.8, 20.2. 160,000: 126 |
| Tailwater, batches | 120,000: 35.1. 160,000: 37.6, 25.2, 30.6. 200,000: 840 |

## Tuning runs

These are the notable results of about 40 single runs of 3-4 s, outside the tables above.

- The disk limits NATS's p99. On tmpfs, where fsync is free, it had a p99 of 4.5 ms at 70,000/s and saturated at 229,000/s
  with batches. A faster disk would probably lower the ratios.
- NATS met 50 ms on disk twice: 44 ms at 70,000/s with batches to one stream, and 42 ms at 20,000/s when sent every 5 ms.
- With 3-12 streams and `GOGC` of 100-800, NATS saturated at 93,000-176,000/s, or 117,000-179,000/s with batches. Noise hid any trend.
- Ursula saturated at 24,000/s with 6 groups, 37,000/s with 24 and 42,000/s with 48.
- Tailwater's batches fell to 177,000/s when 500,000/s were offered.
