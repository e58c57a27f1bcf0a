# Fan-out slices

## Problem

A stream with 50,000 readers and 12 appends/s needs 600,000 deliveries/s, and must not delay other streams. The router woke
48 readers for each turn of the worker. Once busy workers were paced to one turn in 1.5 ms, that capped a worker at 32,000
deliveries/s.

## Options

- **A larger constant.** Reasoned about. A delivery costs about 1 µs on a shared HTTP/2 connection and over 10 µs on HTTP/1.1,
  so 2,000 readers would be a 20 ms turn there.
- **Wake readers until a time budget is used, outside the turn.** Reasoned about. Tasks would then fill both 2 ms phases of
  every cycle, and an append crosses about seven cycles.
- **One slice per turn, sized by its measured time (chosen).** 32 to 2,048 readers, toward 1 ms. The gateway measures, because
  the router has no clock finer than a millisecond and must stay deterministic in the simulator.

## Measurements

Three 2-core nodes, 50,000 SSE readers over HTTP/2 beside 20,000 appends/s of chat, on a heavily loaded machine. No run had
an election, and the three nodes together stayed below 670 MiB.

| Slices | Viral delivery p50 / p99 (ms) | Chat delivery p99 (ms) |
|---|---|---|
| 48, before pacing (one run) | 19 / 72 | 72 |
| 48, paced; one generator thread for the readers | 479 / 1,688; 283 / 655; 219 / 811 | 148, 151, 104 |
| By time; one generator thread | 2,736 / 3,097; 2,851 / 3,211; 1,442 / 1,737 | 136, 143, 70 |
| By time; two generator threads, data on tmpfs (one run) | 23 / 95 | 49 |

The third row looked like a regression. The likely cause is the generator: the servers now sent every event separately, one
thread could not read them all, and the surplus waited in socket buffers. That is also what any slow client would see, so client
sockets now have `TCP_NOTSENT_LOWAT` at 128 KiB, which keeps more of the surplus in the server, where it is coalesced. That
setting was not measured by itself.

With long-poll instead of SSE, 50,000 readers took 5.3 of 6 cores (one run, before pacing): viral p99 was 688 ms and chat p99
578 ms, of which 179 ms was the generator's own lag. Each delivery is then a request and a join. That has not been optimized.
