# A crash of a reader's node shortened the TTL by up to a third

**Found by** a developer (a model). An independent tester (a model) showed it with a SIGTERM during a leader's pause. It is **fixed** by [TTL holds](../ttl-holds.md). A pause of over 25 s is a documented limit.

**How it showed.** 30 streams with `Stream-TTL: 20` were tailed through one of five nodes. The first got 404 at 15.7 s after a SIGKILL of that node.

**Cause.** Tails and downloads renewed after each third of the TTL, and relied on a final renewal. A read that found one whole TTL left renewed nothing, so more frequent reads alone would leave a gap.

**Fix** (4606e64). They renew after each 5% of the TTL, and a read moves the deadline to 110% once less than 107% remains. The other 2% are for the round trip.
The first 404 now comes at 21.3 s after a SIGKILL, and at 21.4 s after a partition. The deadline and the effect of log entries are unchanged.

**Cost.** In that run, an idle tail caused 19.8 log entries for each TTL instead of 3.1. Continuous reads can cause 33 instead of 10.

**What that left.** A cut-off node ended its SSE responses after 1.4 s. With a TTL of 5 s, the first 404 came 4.0 s after that. By its code, a download also sends its buffered bytes.
A tail [lasts 21 s](silent-tail-in-partition.md) on a node that stays ready but cannot reach the voters.

**Failed attempt.** The router ended a tail whose renewal took over 2% of the TTL, which is all that the deadline leaves. Ten SSE responses were open on the one node of four that was no voter of their streams.
Each row is one run of a debug build on a busy machine.

| Fault | TTL | Tails that ended | Result |
|---|---|---|---|
| The node is cut off | 5 s | 10 | Correct: the first 404 came 5.17 s after its tail's end |
| The node is paused for 7 s | 5 s | 0 | All ten streams expired under open tails |
| A voter is paused for 0.4 s | 5 s | 4 | |
| None | 5 s | 0 | |
| None | 1 s and 2 s | 10 each | All streams then expired |

It was discarded. It ends healthy tails, and so loses the streams of readers that do not reconnect, without any fault.

**Why no fix is complete.** The leader gets the same messages whether the reader's node crashes, pauses or is cut off at a time *t*. After a crash, the read has ended at *t*, so the stream must be
removed by *t* + 110% of the TTL. It is therefore removed then in all three cases, and the read would have to end by *t* + 10%. A paused process can end nothing, and its kernel keeps
the connection open and sends its buffered bytes for as long as the client takes. Any longer wait of the leader breaks the 10% after a crash, and fails for a still longer pause.

**Second fix.** The leader records when each tailing worker's next renewal is due, on the service clock. If that is late by 3 s or a third of the TTL, it proposes
`PostponeTimers`, so that the TTL counts from 25 s after the due time. An `Unsubscribe` or a refresh without readers ends the expectation. The silence of a
subscribed node would have been the wrong signal: an idle subscriber is probed only after 8 s, which exceeds a short TTL, and a link reset drops its subscriptions.

**Its effect.** 30 streams with a TTL of 5 s were tailed through one of three nodes, which then got SIGSTOP (one run each). Release 0.2 removed all after 8.4 to 9.2 s.
With it, 23 lasted 33 to 34 s. The other 7, about the share that the paused node led, still lasted 9 s.

**Third fix.** The expectation was not replicated, so it was lost with the leader. [TTL holds](../ttl-holds.md) replace it, and all 30 streams last 33 to 34 s.

**Tests.** `keep_stream_for_one_ttl_after_the_next_renewal_is_due` in `crates/replication` and `renew_ttl_within_its_margin_in_case_of_a_crash` in `crates/router` fail without the first fix.
The simulator's scenario `tail-ttl` fails without the third. `count_tail_for_25_s_after_its_missed_renewal` covers leader changes and late or concurrent releases.
