# The tests of corrupt files fail at six moments of each hour

**Found by** a developer (a model), in a run of the Rust tests. **Open.** It is a bug of the tests.

**How it showed.** Three tests of `crates/cli/tests/cluster/disk_faults.rs` timed out while waiting "until the appends are checkpointed". All had appended at about 54:35 past the hour.

**Cause.** `start_cluster_with_fragments` assumes that a `flush_interval` of 1 h prevents uploads. But each group has a fixed phase on the wall clock, and that of group 5 is 3,275.4 s into
the hour. Its bytes were therefore sealed at once, and the untiered bytes never reached the expected count.

**Left to try.** Keep the store from accepting segments during the setup, and check the other tests that rely on a long `flush_interval`.
