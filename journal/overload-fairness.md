# Fairness in an overload

## Problem

With [credit alone](flow-control.md), every write of a lasting overload waited for 2 s. In the router's test, the backlog was 20,021
writes, and streams stored 164 to 820 of 820. A light client beside an overload had a p99 of 5-9 s.

Unless stated, three clusters of 3 x 2 cores ran at once on a quiet 32-core machine, which lowers each one's capacity to about 150,000
chat appends/s. A figure is one run of 10 s. Heavy producers keep five appends in flight, and the light client sends 500/s.

## The backlog

`97d193c` sheds whole streams in turn, as [release 0.1](overload.md) did, but only once a write has waited for 1 s. Streams instead of groups
take turns in the queue. Otherwise the group with the most streams would hold the whole backlog.

| Offered | Version | Stored (thousands/s) | Mean wait for credit (ms) | Requests in a node |
|---|---|---|---|---|
| 240,000/s | Credit alone; shedding | 136; 121 | 46; 114 | 17,000; 15,000 |
| 400,000/s | The same | 106; 119 | 678; 146 | 54,000; 18,000 |
| 400,000/s, immediate retries | The same | 105; 112 | 438; 177 | 59,000; 28,000 |

The credit wait cannot pace retries as well, because a wait of 2 s is the backlog. `RefusalPacer`, with its own credits, was replaced by
a plain delay of each refusal until its stream's next turn, within 0.2-2 s. Ten times as many delayed refusals gained nothing (105 against 104).
The first version let a hot group's waits start the shedding of all streams, which its test caught.

## The light client

It had a queue of its own already. But an append crosses about fifteen turns of saturated workers, of 3 ms each. A chat with one
append in flight every 25 ms then falls behind for as long as the overload lasts. Only shorter turns help, and they cost throughput.

| Credit rule | Load | Stored (thousands/s) | Light p50 and p99 (ms) |
|---|---|---|---|
| Longest turn under 10 ms | Chat at 400,000/s; batches | 119; 188 | 293, 4,817; 64, 2,654 |
| Longest turn under 3 ms | The same | 86; 117 | 21, 123; 15, 55 |
| At most 512 | The same | 124; 169 | 129, 3,097; 26, 72 |
| At most 128 | Chat at 400,000/s | 111 | 29, 202 |
| 10 ms, and a minimum credit for each class | Chat at 240,000/s | 142 | 46, 1,319 |
| Also a mean turn under 1.4 ms | Chat at 240,000/s; batches | 133; 184 | 22, 143; 26, 155 |
| **1 ms** (`2d4aaa2`) | The same | 127; 179 | 20, 76; 24, 1,589 |
| 0.7 ms | The same | 119; 165 | 15, 46; 19, 111 |

The longest turn is a poor signal, because checkpoint threads preempt the worker. A fixed limit would depend on the round trip. The mean
applies only while quiet clients send a minority of a shard's writes, so that a uniform load keeps its throughput. At first, a heavy
client alone lost 3-4% because its connections were quiet between bursts. They now stay busy; that was not measured by itself.

With 1 ms, the light client's p99 was 49 ms beside 320,000/s, 50 ms with immediate retries, 264 ms beside spread appends, 26 ms beside
one hot stream, and 10 ms beside appends of 1 MiB.

## Result

Three alternating runs. This build (`cd071af`) had time slices in its checkpoints, which `5513361` removed because they cost throughput.

| Offered | Version | Stored (thousands/s) | Light p99 (s) | Its refusals |
|---|---|---|---|---|
| 160,000/s | `cd071af` | 160, 153, 154 | 0.9, 0.5, 0.6 | 0 |
| | 0.1 | 170, 157, 154 | 4.3, 1.4, 4.3 | 0-27 |
| 320,000/s | `cd071af` | 121, 126, 130 | 0.8, 0.5, 0.7 | 0 |
| | 0.1 | 151, 162, 134 | 9.0, 7.5, 6.8 | 101-143 |
| The same, immediate retries | `cd071af` | 106, 111, 117 | 0.9, 0.5, 0.9 | 0 |
| | 0.1 | 126, 133, 116 | 10.5, 10.0, 9.8 | 49-53 |
| `overload-chat-240000`, alone on the machine | `cd071af` | 170, 184, 192 | 0.49, 0.42, 0.43 | 0 |
| | 0.1 | 224, 221, 232 | 2.7, 6.0, 3.0 | 16-32 |

Without those slices, on a machine with other work, 240,000/s stored 162,000, 227,000 and 255,000/s (the last with a backlog from its
warm-up), and the light p99 was 0.39, 1.5 and 0.11 s. At a load average of 55 on 32 cores, it was 5-8 s.

Both targets were missed before [time slices](#time-slices): twice the load stores 81% of the saturated rate, or 72% with immediate retries, and the light p99 is far above
25 ms. It was under 20 ms from the third second after the load, or the fifth in the last scenario. The profile of an overload is flat.
Refusals are a fifth of the appends, and most are for parked appends whose predecessor was shed. Producers with one append in flight get
almost none and still lose a tenth, probably because unfinished conversations enlarge the working set.

The run that stored 195,000 of 250,000 batched appends/s was reproduced by loading the machine's other cores: 199,000 and 204,000/s,
with a credit wait of only 7-29 ms and 5.4 of 6 cores in use. Release 0.1 saturated at 208,000/s there. So slower cores explain it, and flow
control does not. Alone, `cd071af` stored 249,000, 247,000 and 226,000/s.

## Time slices

The generator was not the limit: it used half of its four cores. A profile at 400,000/s offered had the same shape as one at 170,000/s,
apart from the kernel (19% against 13%). The queues took 3%, and the rest was slower throughout, probably from cache misses; the
machine has no counters for them. Refusals were 15-22% of the stored appends. Most came from parking, whose 1 s was shorter than a
predecessor's wait for credit.

`f8f643e` switches among the designs below, and `a0e6ce4` reverts it. Each figure is a run of 9 s with the light client, in random order.
The capacity was 127,000-149,000/s, so the offered 400,000/s are almost three times that. The machine became faster during the series.

| Design | Stored with five in flight (thousands/s) | With one | Light p99 (ms), all six runs |
|---|---|---|---|
| As before, 200,000/s offered | 129, 127, 148 | 143, 143, 149 | 82-1,556 |
| As before | 89, 107, 104 | 122, 109, 127 | 112-770 |
| The same without the light client | 130, 140, 128 | 124, 125, 149 | |
| Stop reading busy connections while 256 writes are queued | 98, 99, 96 | 112, 124, 124 | 39-107 |
| A queue of 1-1.5 s, and parking for 2.5 s | 107, 101, 110 | 111, 132, 131 | 89-518 |
| That, with time slices by group | 103, 127, 120 | 116, 126, 139 | 81-721 |
| **That, with time slices by stream** | 112, 113, 131 | 121, 130, 130 | 41-270 |
| Slices by group, half the period and queue, parking for 1 s | 96, 109, 118 | 144, 134, 125 | 141-639 |
| Slices by group, and a mean turn under 0.7 ms | 118, 113, 108 | 124, 127, 126 | 41-84 |

- **Pushing back in the transport** gains no throughput. Each request is still parsed once, and pipelined appends wait in different sockets.
- **Slices by group** were expected to win, by sharing Raft messages. They did not, and with few groups they would use few of a leader's workers.
- **Strict priority for the latest slice** was the first version. A slice that a late tick skipped then waited for two periods, and was
  refused. Due turns now go first.
- **A period of 1.28 s and a queue of 1-1.5 s** refused open-loop writes after 2 s in the router's test, because the longest wait is twice
  the mean. `499cbac` has 0.8 s and 0.5-0.8 s. It begins slices after 2 s of waits, so a burst keeps its order.

The next series had a faster machine, on which 170,000/s did not saturate. It offered 300,000/s. Columns are runs at about the same time.

| Version | Five in flight | The same, immediate retries | One in flight | Light p99 (ms) |
|---|---|---|---|---|
| Before | 148, 163, 198 | 155, 172, 182 | 181, 202, 243 | 44-1,303 |
| `499cbac` | 153, 167, 205 | 161, 175, 204 | 175, 206, 224 | 42-251 |
| With a queue of 1-1.4 s | | 177, 186, 200 | | 49-1,139 |
| With a mean turn under 0.7 ms | 155, 161, 197 | | 170, 183, 187 | 32-90 |
| With input slices of 0.7-1 ms and reads of 16 KiB | 167, 179, 211 | | 188, 213, 203 | 37-389 |

Three more pairs with five in flight stored 149, 176 and 169 before, and 164, 203 and 182 after. Failed attempts fell from 223,000-445,000
to 83,000-149,000 in a run. The last two rows were not adopted, because both also act below saturation, and neither was run on twelve
machines. They are the next to try: one for the light client, and the other for throughput.

The last series had one cluster on a machine with other work. It stored all of 190,000/s, so the percentages are upper bounds, and
**the target is still missed**. The old version here is `19a923d`, which also lacks other savings of CPU time, and has a lower capacity.

| 380,000/s offered, five in flight | Stored (thousands/s) | Of 190,000/s | Light p99 (ms) | Timeouts of 5 s |
|---|---|---|---|---|
| `19a923d` | 107, 127, 116 | | 541, 485, 111 | 0 |
| `499cbac` | 146, 153, 152 | 77-81% | 549, 108, 391 | 53-225 |
| The same, immediate retries | 143, 149, 136 | 72-78% | 836, 128, 979 | 29-604 |

The timeouts are a cost of the longer parking, which adds to the wait for credit. The light p99 was 8-11 ms in the third second after the load.

What remains, by stage:

| Stage | Limit |
|---|---|
| Credit | Short turns for the light client cost up to a fifth. Its p50 is 18-25 ms, so its fastest producers, at 25 ms, still build a backlog |
| Gateway and router | A write that waits is parsed and sent with a cold cache. The deeper the pipelines, the more writes wait |
| Leader | Unrouted pipelined appends arrive out of order, and each parked one costs a reply and a copy |
| Tails and rows | Twice the load has twice the conversations, and more as they fall behind |

## Large appends

There were two causes. One small append, such as the first read from a pipe, made a worker pause large ones for four fifths of the next
second; it now counts for 100 ms. And a leader defers large writes during most checkpoints, which the gateway retried after 50 ms, and now
after 4 ms. They were not measured separately. Deferring only after a recent small write was dropped, because the first small write would wait.

| Seconds for 384 MiB, three runs | Budget | 0.1 | `cd071af` |
|---|---|---|---|
| `tailwater append` | 2 GiB | 3.2, 3.5, 3.8 | 3.6, 3.7, 3.7 |
| POSTs of 8 MiB | | 2.8, 3.1, 2.8 | 2.8, 2.7, 2.6 |
| POSTs of 1 MiB | | 3.5, 3.4, 3.3 | 3.1, 4.9, 3.0 |
| `tailwater append` | 512 MiB | 3.3, 3.7, 3.9 | 4.3, 4.3, 4.1 |
| POSTs of 8 MiB | | 3.2, 3.8, 3.8 | 3.9, 3.4, 3.4 |
| POSTs of 1 MiB | | 3.6, 3.5, 3.6 | 4.1, 6.3, 4.1 |

## Time slices were reverted

They needed a queue beyond the bound of the router's test, and caused client timeouts. See
[the bug's entry](bugs/overload-backlog-bound-raised.md). The longer parking of busy clients' appends remains.
