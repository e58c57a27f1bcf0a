# TTLs fired before a `Retry-After` once the refusing node had restarted

**Found by** an independent tester (a model), on real processes, in 3 of 3 runs.

**How it showed.** In a store outage, readers got `Retry-After: 12` from a node that then restarted. 14 of 20 streams expired before the retries.

**Cause.** Only the refusing router's memory had the awaited retries, and the new run's answers to probes covered them.

**Fix** (4ba06035). From cluster version 9 on, the group's replicas keep the awaited retries. It has [costs and limits](timers-trust-missing-evidence.md).

**Tests.** `hold_timer_until_the_retry_without_further_reports` in `crates/replication`, and `announce_time_of_retry_once_to_each_replica` in `crates/router`.
