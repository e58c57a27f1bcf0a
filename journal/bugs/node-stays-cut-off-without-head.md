# A node stays cut off after a store outage, if `HEAD` fails for all nodes (open)

**Found by** an independent tester (a model), on real processes. It is a regression.

**How it showed.** A proxy refused every `HEAD`. Two nodes each lost the store for 12 s, and never led again. When the third lost it, writes got `hot_budget_exhausted`.

**Cause.** In `watch_store_access`, only a successful `HEAD` resets a `failed_probe_count` that has reached its limit.

**Fix.** None was attempted.

**Test.** `lead_again_after_outage_of_store_that_refuses_every_head` in `crates/node` is expected to fail.
