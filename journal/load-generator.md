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
