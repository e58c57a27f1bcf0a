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

## Long-poll

With long-poll, each delivery is also a request and a join. Before pacing, 50,000 readers took 5.3 of 6 cores (one run): viral
p99 was 688 ms and chat p99 578 ms, of which 179 ms was the generator's own lag.

**A wrong guess** was that long-polls were not time-sliced, or did not share work. Their responses already used the slices and
the shared chunks, and their joins share one leader read. Most of that result came from the loaded machine: the same code gave a
chat p99 of 46 and 64 ms on cores of its own. What remained was the input side. A connection with many long-polls is *busy*, so
it waited in the same queue as a busy connection with appends, for turns of 64 KiB (700 requests). A standing queue of reads
could also make the router shed writes.

| Option | Result |
|---|---|
| Answer a reader that is behind from the window, without a join | Reasoned about. It could serve a stream after its deletion was acknowledged. |
| Wake fewer readers while input waits | Reasoned about. Clients send in bursts, so the queue would still form, and write overload would starve SSE readers. |
| **A second queue for connections whose last 64 requests were `GET`**, with 1 ms per cycle and turns of 16 KiB | Chosen. A connection that mixes reads and writes stays in the first queue. |
| A smaller long-poll future: one timer at a time, rare paths boxed, the `ETag` built without `format!` | Kept. It was measured only together with the queue; CPU time for each poll fell by up to 9%, which is within the noise. |

p99 in ms, with 20,000 appends/s of chat beside 50,000 long-poll readers. The 4-core rows alternated on a quiet machine. The
2-core rows are single runs on reserved cores of a busy one.

| Nodes | Readers | Chat before | Chat after | Viral before | Viral after |
|---|---|---|---|---|---|
| 3 x 4 cores | Spread | 28.2, 27.0, 28.2 | 20.4, 20.0, 19.7 | 42, 41, 43 | 42, 40, 41 |
| 3 x 4 cores | On one node | 12.7, 12.7, 14.1 | 12.2, 12.5, 13.7 | 154, 167, 171 | 121, 152, 154 |
| 3 x 2 cores | Spread | 64 | 39 | 264 | 255 |
| 3 x 2 cores | On one node | 26 | 22 | 410 | 330 |

A poll costs about 6 µs. The profile is flat: no function has 5%, and Huffman decoding of the path, allocation and copying lead.
A saturated node answers fewer polls, each with several appends, so the viral stream slows down and nothing queues without bound.

Over HTTP/1.1, 15,000 readers on one 2-core node had a p99 of 319 ms with SSE and 373 ms with long-poll, and the chat beside them
16 ms (one run each).
