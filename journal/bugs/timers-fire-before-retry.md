# Timers fired before a refused client's retry

**Found by** an independent tester (a model), on real processes at cfbf1cb4, in 5 of 5 runs.

**How it showed.** In a store outage beside 3,000 other readers, 3 to 16 of 20 streams with a TTL of 15 s expired under their readers.

**Cause.** A refusal held its stream for 4 to 7 s, but its `Retry-After` was 12 s, and can be 40 s. Each queue reported its own refusals, before the response had its delay.
That also left out [lookups](timers-fire-behind-refused-lookup.md) and [shared reads](ttl-fires-behind-refused-shared-read.md).

**Fix** (8f57d667, bda6f70b). A problem carries its stream, and the function that counts every answered problem reports it, with the final `Retry-After` plus half. The router repeats the report until then. One long postponement
would not do, because apply corrects a deadline that is over 10 s too far ahead. The tester's script fired no timer at 8f57d667, in one run.

**Cost.** Names count against the worker's 64 KiB until their retry, so a long outage pauses all timers sooner.

**Tests.** `report_refused_read_until_its_retry_after` and `report_refused_append_and_batch_item_until_their_retry_after` in `crates/gateway`, and
`repeat_report_of_refusal_until_the_retry_of_its_client` in `crates/router`.
