# The tests of corrupt files fail at six moments of each hour

**Found by** a developer (a model), in a run of the Rust tests. It is a bug of the tests.

**How it showed.** Three tests of `crates/cli/tests/cluster/disk_faults.rs` timed out while waiting "until the appends are checkpointed". All had appended at about 54:35 past the hour.

**Cause.** `start_cluster_with_fragments` assumes that a `flush_interval` of 1 h prevents uploads. But each group has a fixed phase on the wall clock, and that of group 5 is 3,275.4 s into
the hour. Its bytes were therefore sealed at once, and the untiered bytes never reached the expected count.

**Fix** (4e91c7a). These tests and `read_cold_and_hot_bytes_in_one_response` set the interval and the erasure deadline, which limits it, to their maximum of 3,650 days. The six phase
points then recur every 114 days instead of every hour, which is as far as the settings allow. The lifecycle tests with long intervals have a simulated wall clock.

**Test.** With `faketime`, `repair_identity_file` was started at 54:27 to 54:34 past the hour. One of four runs failed before the change, and none of seven after it.
