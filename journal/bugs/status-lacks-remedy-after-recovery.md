# After a recovery, a full restart in a store outage had no remedy in the status

**Found by** an independent tester (a model), on real processes at 1f20a8b8, in 4 of 4 runs. It was a regression of 1c7ff8cc.

**How it showed.** Some time after a `cluster recover`, the store failed and all nodes restarted. The status showed them as `recovering`, and did not advise `cluster resume`, which worked.

**Cause.** The nodes waited for the [check of their recovery IDs](restored-bucket-reuses-epoch.md), which reported only to the log.

**Fix** (2c4dedcd). The status and `/readyz` name that wait.

**Test.** `start_recovered_nodes_on_earlier_bucket_after_resume` in `crates/node/tests/lifecycle/forced_recovery/drill_directories.rs`.
