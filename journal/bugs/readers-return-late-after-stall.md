# After a long stall of the store, readers waited for up to 7.5 minutes

**Found by** the developers (models), in the [ten-minute stall](../store-stall.md).

**How it showed.** 3,058 history reads were still unanswered 330 s after the stall, while a third of the CPU time was idle.

**Cause.** `Retry-After` grew to 300 s, and the clients add up to half as jitter.

**Fix** (b9fddfc). It is at most 200 s, so a reader returns within 5 minutes. A lower limit would exceed the bound on retries in
`bound_the_retries_of_many_readers_and_delay_few_readers_little`.

**Cost.** Above 20,000 waiting readers for each worker, their retries grow with their number. Before, that began at 30,000. The two runs had 243,000 and 246,000 refusals.

## Five minutes were still too late

The [peak with faults](../peak-with-faults.md) failed on 12,404 late history reads. A ten-minute stall leaves 15,600 readers for each worker, and they returned at 100 a second.

Nothing can recall a reader that has been answered, and every request is answered within 30 s. So readers that return within T seconds cost their number divided by T in requests a second.

**Fix** (9112343c). The rate stays at 100 a second until the delay reaches 12 s. It then rises to at most 1,000, at which a worker serves cold reads. `Retry-After` is at most 30 s.

One run each of three one-worker nodes, with the peak's 26 history reads a second for each, 4,000 appends/s and a stall of 600 s:

| Slots a second | Refusals | After the stall | Chat's p99 over the run |
|---|---|---|---|
| 100 | 215,000 | 15,718 readers were still waiting after 90 s | 18 ms |
| 1,000 from the start | 1.8 million | All were served within about 20 s | 24 ms |

The final rule ran only with a stall of 90 s and 173 reads a second for each worker. It refused 340 a second after 40 s and 900 at the end. All readers were served within about 20 s, while chat's p99 rose from 20 to 35 ms.

**Cost.** A refusal takes 120-170 µs on a lightly loaded node, mostly in wake-ups, because it passes the leader's quorum round and the thread of stored reads. At the end of that stall, this is up to a sixth of a core.
Above 30,000 waiting readers for each worker, their retries grow with their number. A cache of refusals in the gateway would be cheaper, but could refuse a readable stream, and was not built.

**Tests.** `let_the_readers_of_the_peak_return_within_seconds` in `crates/gateway` replaces the test of five minutes. `bound_the_retries_of_many_readers_and_delay_few_readers_little` now allows 1,100 refusals a
second for 30,000 readers instead of 200, and 110 for 1,000 readers.
