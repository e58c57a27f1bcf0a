# A TTL fired while its reader's token waited for verification

**Found by** an independent tester (a model), on real processes.

**How it showed.** While 14,000 readers connected with ES384 tokens, the readers of 20 streams with a TTL of 5 s all got 404 after about 10 s. Release 0.3 lost 9 of them.

**Cause.** Only an authorized request paused a stream's timers, because anybody could otherwise keep a stream alive. Idle tails go [last](../reader-admission.md).

**First fix** (1bece3b2, since removed). A tail of a stream with a TTL below 2 minutes was verified early. That covered no write, catch-up read or longer TTL, and such idle tails competed with active ones.

**Fix** (8f57d667). Each waiting token is an [unnamed wait](../delay-watermarks.md#unnamed-waits), so no timer fires on the time since its arrival. That keeps no stream alive. A refused token is reported by name until its
client's retry, unless most tokens of its queue are forged. The original case was not run again on processes.

**Cost.** Timers are late by the longest wait of a token plus 4 s. Before cluster version 9, they pause instead. Thousands of refused tokens, or one of a batch or a shared read, pause them until the last retry, for up to a minute.

**Limit.** While forged tokens fill a queue, a valid one that it refuses holds nothing. The node cannot tell them apart, and would otherwise let anybody keep any stream.
A valid and a forged token on a new connection cause the same steps up to the verification, so no rule holds the timer for only the first. Trusting a connection's earlier valid token would cover some clients.
That was not built, because behind a proxy the forged tokens arrive on the same connections.

**Tests.** `hold_timers_while_a_token_waits_and_report_its_refusal_unless_most_are_forged` in `crates/gateway` and `renew_timer_after_an_unnamed_wait_that_began_before_its_deadline` in `crates/replication`.

**Open case.** It has no test that is expected to fail.
