# The load generator's client

## Problem

The generator must offer 400,000 appends/s and hold 2M tails from a few dozen cores, and must cost clearly less than a
server whose roofline is 36-57 µs per delivered append. It must also verify every byte.

## HTTP client

- **hyper and h2, with a task per stream and reader.** Reasoned about, not built. hyper's server side had been measured at
  9-13 µs per POST and 9-13 µs per SSE event, and the client side does the same work, so the generator would have needed
  about half as many cores as the server.
- **A small client on mio (chosen).** One event loop per thread, a heap of timers, no task per request, one write per
  connection per turn. Its HPACK encoder uses Huffman coding and the dynamic table, so servers do a real client's decoding work.
  HPACK is our own because loona-hpack builds a new Huffman decoder for every string. The Huffman table is httlib-huffman's.

## When to wake up

Measured with one generator thread against an in-memory hyper server on two loopback ports, on a loaded 32-core virtual
machine. The 200 µs rows are three alternating runs; the 1 ms rows are single runs. That server was saturated at the higher
rates, so its latency there says nothing about the generator.

| Policy | µs per append at 20,000/s | Delivery p50 at 20,000/s | µs per append at a higher rate |
|---|---|---|---|
| Wake for every packet, 200 µs timers | 28.3-29.0 | 0.39-0.49 ms | 7.8-9.2 at 70,000/s |
| Sleep until the tick, 200 µs (chosen) | 20.8-22.9 | 0.54-0.67 ms | 7.2-8.0 at 70,000/s |
| Wake for every packet, 1 ms timers | 20.4 | 1.15 ms | 10.6 at 60,000/s |
| Sleep until the tick, 1 ms | 11.2 | 1.85 ms | 7.0 at 60,000/s |

The first guess, that batching sends would be enough, was wrong: wake-ups for single responses cost as much. Sleeping
overstates latency by up to one tick and never understates it. `epoll_wait` has a timeout in milliseconds, so the loop waits with `ppoll`.

## Content

A stream's bytes are 4 KiB pages from random positions of a 32 MiB corpus, so nothing is stored per stream and verification is
a `memcmp`. With 4-15 words per JSON line the text compressed 4.1x, which flatters the server. With 10-33 words it compresses 3.15-3.72x
(zstd levels 1 and 3, blocks of 64 KB and 1 MB).

Ursula fails verification of text over SSE unless spaces are replaced: a leading space is lost. A tolerant comparison was rejected
because it could hide a real loss; `--no-spaces` changes the content instead. Electric's server can acknowledge concurrent appends to one stream
with a later tail offset, so `--offsets opaque` compares acknowledged offsets only for serial producers.

## Cost of the generator

On a shared AMD EPYC virtual machine, a delivered append takes 7-8 µs at 70,000/s for each thread, and 21-23 µs at
20,000/s. An idle tail takes 600 B. These options save packets:

| Option | Effect |
|---|---|
| `--timer-resolution 1ms` | 11 µs at 20,000/s, and 1.3 ms more latency |
| `--share-connections` | Reads and writes share connections, as behind an edge proxy |
| `--leaders-per-thread 3` | Each thread chooses stream names that three nodes lead |

## Rules in detail

The [manual](../docs/benchmarking.md) leaves out these details.

### Batches

With `--batch-interval`, the generator stands for the [client libraries](../docs/clients.md). A producer then has up to 64 appends in flight,
and a batch below 8 KiB waits up to 20 ms for the first result of the previous one to its node.

### Many resuming readers

`tailwater bench resume` creates streams, and then resumes `--reader-count` readers at once. Each verifies its bytes and
disconnects. Run it beside a workload, with the same `--start-at`, to see its effect on that workload.

| Option | Each reader |
|---|---|
| `--signing-key FILE` | Has an ES256 token of its own. `tailwater bench signing-key FILE` creates the key, and prints the public key to add to `auth.keys_file` |
| `--connection-per-reader` | Opens a connection of its own |
| `--resume-sessions` | Also offers the ticket of an earlier TLS session |
| `--catch-up`, `--gzip` | Sends a catch-up read instead of an SSE read, and accepts gzip for it |

`scripts/mass-resume.sh PROGRAM PROGRAM` runs each of them beside chat, on a cluster of its own.

### Figures of the report

| Figure | Meaning |
|---|---|
| Acknowledgement | From an append's scheduled time to its response, including retries and queueing |
| Delivery | From that time, or the reader's scheduled resume, until the reader has the append |
| From HOST:PORT | The deliveries of the three endpoints with the highest p99. The JSON report has all endpoints, also for each second |
| Resume | From the scheduled resume to the first byte |
| Longest write pause | The longest time that a stream had an append due and no acknowledgement |
| Errors | Failed attempts, including retried ones |
| Violations | Counts by kind, with 20 messages of each: `wrong_read`, `wrong_acknowledgement`, `missing_stream`, `denied_write`, and `late_delivery` or `late_read_back` after `--drain-timeout` |
| Generator lag | How late appends were sent, which counts as latency. If it is large, add `--threads` |
| Timeline | Events by the second of their completion, including the warm-up |

### A cluster's latency on one machine

`tailwater-harness latency slow-cpu --nodes 6 --rate 30000 -- --routing leader` runs nodes with 3 ms round trips and
1 ms more per fsync, and injects one fault. It prints latency, CPU time and packets for each second, and needs about ten
cores.

### The peak

`scripts/benchmark/peak.sh` has one command for each role, and its first lines list their variables. The load is 400,000 routed appends/s beside 20 million streams, 2 million
idle tails and 2,500 history reads/s, with TLS and a token for each reader. The history has 20 GiB, all of it only in the store, whose latency is 20 ms at the median and 100 ms at the p99.
One machine of eight cores carries the store, and 24 of two cores the generators.

| Where | Command |
|---|---|
| Each node's machine | `peak.sh monitor INDEX 400 >INDEX.jsonl` |

`DIVISOR=50` runs a fiftieth of the peak, for which six nodes on one machine are enough. After `tailwater bench merge`, `scripts/benchmark/peak_report.py` attributes the slow deliveries
to nodes and seconds. Beside each it prints the idle and stolen CPU time, the threads' times, the TCP segments, the cycle, the [stages](../docs/monitoring.md#finding-a-slow-stage) of an append and the leadership moves.

### Many nodes on few cores

`scripts/benchmark/packets.py --nodes 36` runs 36 nodes on six cores, and sends 34,000 single appends/s to the leaders. It prints the latency, and the
CPU time, TCP segments and bytes for each append. The segments are split into requests, acknowledgements, deliveries, peer messages and bare TCP ACKs, with the
traffic of the idle cluster for comparison. It needs `ss` and, by default, 18 cores.
