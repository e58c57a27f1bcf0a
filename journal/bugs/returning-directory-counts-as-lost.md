# A directory that moved away and back counted as lost

**Found by** an independent tester (a model), on real processes.

**How it showed.** A node stopped cleanly, served on another machine or path, stopped cleanly again and returned. If a majority or a sole voter did that, only `cluster recover` was left.

**Cause.** The first machine's freshness marker still had the position of the first stop. A marker that was behind the WAL counted like one that was ahead of it.

**Fix** (ffbe256). Such a marker counts as absent, as after a reboot. The directory is still lost if it has no run with the marker's position, unless it wins a clean stop.

**Cost.** A backup from the time on the other machine is unverified instead of lost, as on any third machine.

**Tests.** `trust_directory_that_returns_to_its_earlier_machine` in `crates/node/tests/lifecycle/identity.rs` fails without the fix.
`distrust_diverged_copy_that_returns_to_machine_of_original` limits it. The tester's scripts pass in all three variants.
