# A rolling restart at the peak freezes conversations for up to a minute

**Status: open.** No fix has been tried.

**Found by** a developer (a model), in [one run of 61ca79ea on 48 machines](../time-profile.md#restarts-and-an-overload-in-the-same-run).

**Trigger.** 400,000 appends/s and 2 million tails, each with its own token. The three zones get SIGTERM in turn, each once the previous one is ready.

**Expected.** A reader of an active stream resumes through another node within seconds.

**Observed.** Deliveries had a p99 of 17 s, and the slowest took 59 s. Readers got 5.0 million 503s, and at worst 0.95 of 2.03 million tails were connected.
No write failed, and no byte was wrong. Latency was normal 22 s after the last node was ready. An [earlier run](../peak-with-faults.md) had 503s for up to 30 s.

**Cause** (by reading; no reader was traced). A stopping node ends all its tails at once (`crates/router/src/tails/fan_out.rs`). Their tokens then queue for
verification regardless of their streams' activity (`crates/gateway/src/service/token_queue.rs`), so the reader of an active stream waits behind idle ones.
Each refusal costs up to 20 s plus jitter, and gives no priority afterwards. That repeated refusals explain the 59 s is a guess.

**Proposed fix.** Pace at the source, which knows each stream's `activity_time`: end active tails first, idle ones at a bounded rate, and any tail at its next append.
That lengthens a shutdown, and does not help after a crash.

**Elsewhere.** The loss of a zone, the ejection of a slow node, and [TLS handshakes](tls-reconnections-collapse.md), which are also served in arrival order.

**Test.** None fits on one machine. `scripts/benchmark/peak.sh` with a rolling restart by zones shows it.
