# Timers fired before a refused client's retry

**Found by** an independent tester (a model), on real processes, as three bugs.

| How it showed | Cause |
|---|---|
| In a store outage beside 3,000 other readers, 3 to 16 of 20 streams with a TTL of 15 s expired under their readers | A refusal held its stream for 4 to 7 s, but its `Retry-After` was 12 s, and can be 40 s |
| At the connection limit, 4 of 4 streams were closed or deleted while their producers retried | The refused request was the `HEAD` that precedes a first write, and lookups were not reported |
| At the limit of connections or live reads, streams expired under `POST /v1/read` | It is refused at its head, which names no stream |

**Common cause.** Each queue reported its own refusals, before the response had its delay.

**Fix** (8f57d667, bda6f70b). A problem carries its stream, and the function that counts every answered problem reports it, with the final `Retry-After` plus half. The router repeats the report until then. One long postponement
would not do, because apply corrects a deadline that is over 10 s too far ahead. Lookups count like writes. A refusal at the head reports the names in [a small body](unnamed-delays-stop-timers.md), or else all streams of its token.

The tester's three scripts fire no timer at 8f57d667, in one run each.

**Cost.** A `HEAD` that is refused, or takes over 300 ms, postpones its stream's timers by 5 s, even if it is a reader's. Names count against the worker's 64 KiB until their retry, so a long outage pauses all timers sooner.

**Tests.** `report_refused_read_until_its_retry_after`, `report_refused_append_and_batch_item_until_their_retry_after` and `report_lookups_batches_and_shared_reads_that_are_refused_at_the_connection_limit`
in `crates/gateway`, and `repeat_report_of_refusal_until_the_retry_of_its_client` in `crates/router`.
