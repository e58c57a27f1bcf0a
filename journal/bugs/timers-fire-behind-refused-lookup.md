# Timers fired while the lookup before a write was refused

**Found by** an independent tester (a model), on real processes at cfbf1cb4, in 2 of 2 runs.

**How it showed.** Three nodes were at their connection limit for 25 s. Four of four streams with a timer of 15 s were closed or deleted while their producers retried. A plain keep-alive protected its stream.

**Cause.** The clients send a `HEAD` before their first write, so that was the refused request. The gateway reported no `HEAD` as a use of its stream.

**Fix** (8f57d667, bda6f70b). Lookups count like writes, [until their retry](timers-fire-before-retry.md). The tester's script fired no timer at 8f57d667, in one run.

**Cost.** A `HEAD` that is refused, or takes over 300 ms, postpones its stream's timers by 5 s, even if it is a reader's.

**Test.** `report_lookups_batches_and_shared_reads_that_are_refused_at_the_connection_limit` in `crates/gateway/tests/http/limits.rs`.
