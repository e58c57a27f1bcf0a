# Writer timeouts fired minutes late

**Found by** two independent testers (models), on real processes.

**How it showed.** Beside 6,500 live streams in one group, a writer timeout of 10 s fired 119 s late, without a fault. One deleted fork of an unavailable source delayed
all timers of its group by up to 18 s.

**Cause.** A pass listed the first 256 timers of the last checkpoint, so a group checked 256 in 5 s. It also waited for the group's pin releases, which waited for other groups.

**Fix** (9374c5e). The query overlays the unsaved timer rows, and a pass continues while pages are full. Releases run in passes of their own.

**Cost.** Each live stream's timer is now checked once in each timeout, which is one log entry. A checkpoint copies its unsaved timer and release rows once more.

**Tests.** `close_many_streams_of_one_group_within_the_promised_delay` in `crates/node/tests/lifecycle/pending_tasks.rs` and `check_timers_while_a_release_waits_for_its_source`
in `crates/router/tests/router/pending_tasks.rs` fail with the overlay, the paging and the separation taken out. The testers' three scripts measure 0.3 to 0.9 s, and 0.5 s beside 6,500 streams.
