# Clients with a short timeout collapse a rolling restart at the peak

**Status: open.** The fix below helps in an overload of writes alone. With planned stops and this release's clients, a restart at the peak [no longer collapsed](../restart-at-the-peak.md#results), in one run on quiet hosts. That avoids the overload, and does not bound [the repeated tails](#what-remains) in one. A cluster beside clients that ignore `Retry-After` still collapses. No acknowledged byte was lost or wrong.

**Found by** a [run of the peak](../peak-of-release-0.4.md) on 48 machines of two cores, whose hosts stole a sixth of the CPU time. Six of the 24 generators were those of 61ca79ea, with `--request-timeout 200ms`.
They repeat a write or a waiting read on another node after that time.

**How it shows.** The cluster carries these clients without a fault. Within 10 s of the first zone's SIGTERM it falls behind, for all clients, and had not recovered when the load ended.

| Single runs | Seconds of load after the first SIGTERM | Stored appends/s of 400,000, in the worst 10 s | Timeouts of appends | Writes unacknowledged at the end |
|---|---|---|---|---|
| 61ca79ea | 75 | 234,000 | 48 million | 5.6 million |
| 982d7f83 with debf2f77 | 90 | 65,000 | 95 million | 14 million |

All violations were `late_delivery`. In the second run, two nodes followed the schedule 12 s late, after the collapse had begun.

**Cause.** Shedding kept a queue of 100-400 ms, and held each refusal for at least 200 ms. So these clients saw neither their acknowledgements nor any `Retry-After`. They repeated their whole backlog every 0.4 s,
while the others backed off as told. Most admitted writes were then copies, and an old copy also needs a search for its receipt.

**Fix** (55d6d085). If over an eighth of a queue's writes are duplicates for half a second, it sheds from 20-80 ms on, until it has been short for 1.5 s. Meanwhile every other response holds its refusals for only 10 ms.

| Option | Verdict |
|---|---|
| Refuse the connections that abandon their requests | Not built. These clients cancel no batch, and over HTTP/1.1 each attempt has a new connection |
| Join a copy with its waiting original | Not built. It needs a table of all pending writes, and misses the copies that come through other nodes |
| Always a short queue | [Rejected earlier](../flow-control.md): a burst then causes refusals instead of a short delay |
| Hold no refusal in that state | The prototype. Nothing would limit the clients that ignore `Retry-After` |

**Measured** with `scripts/benchmark.sh short-timeouts-batches-85000` and its variants: three one-core nodes, paused for 2 s, and a quarter of the load with a timeout of 200 ms. Four such clusters shared a quiet
32-core machine, and the builds had no link-time optimization. The offered rates were at or above the capacity, so this is a lasting overload. The figures are thousands of stored appends a second, in three alternating runs.

| Offered | cfbf1cb4 | With the fix |
|---|---|---|
| 85 in batches | 12, 13, 25 | 51, 61, 75 |
| 115 in batches | 2, 2, 20 | 50, 52, 65 |
| 65 as single requests | 59, 56, 65 | 59, 62, 65 |
| 85 in batches, where the other three quarters ignore `Retry-After` | **5, 3, 8** | **16, 8, 14** |

The two parts of the fix were not measured apart. In the last row, producers with 64 appends in flight repeat each refusal at once, about 400,000 times a second. Parsing and refusing those takes the workers' time.
Refusing whole batches before they are parsed was not tried, for lack of time.

**Tests.** `keep_queue_short_while_clients_repeat_waiting_writes` and `shed_nothing_for_duplicates_of_failover_or_without_queue` in `crates/router/tests/router/overload.rs`. Only the benchmark covers the short refusals. `tests/known-bugs/ignored_retry_after_collapses_throughput.py` is expected to fail.

Since f6815e5f, the copy of a recent append needs [no search](../receipt-cache.md), which halves its cost.

## What remains

The restart on 48 machines collapsed again at ed7b4c5e. The six generators had 37 million timeouts of appends and 33 million of reads, and got only 0.6 million refusals. A node had 6,000-10,000 requests a second instead of 1,600,
and its open tails fell from 43,000 to 10,000. A tail that is abandoned within 1.8 s never causes the [early refusal](../reader-admission.md#holding-requests-caused-a-storm), so its client repeats it without end.

**A failed attempt** counted those abandonments for each connection, and then refused its new tails on arrival, with a `Retry-After`. In a unit test, 3,000 such readers then sent under 1,000 requests a second instead of 18,000.
It ran in a [local restart](resubscriptions-take-write-credit.md#measurements) with a quarter of the load from such a generator, and with 6e88ba31 on both sides. The other clients' acknowledgement p99 was
8.2, 20 and 6.6 s with it, and 0.1, 1.0 and 4.7 s without, so it was not committed.

In the last of those runs, the generator saw no refusal at all. Its requests probably wait in its own connection for longer than their timeout, where no answer of the node can come in time.
Closing such a connection, or giving its input a smaller share, is left to try.
