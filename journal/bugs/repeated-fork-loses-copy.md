# Repeated slow forks lost their partial copies

**Found by** an independent tester (a model).

**How it showed.** With 64 forks of 24 MiB on links of 50 Mbit/s, 2-3 completed in 160 s, and 4-11 copies were discarded.

**Cause.** A regression of 2be3ed4. After its 504, a fork queued behind the new ones, and its copy timed out.

**Fix** (1c160db). A fork whose name is reserved does not wait. After a 504, its copy still counts for 5 s, so that no new one takes its turn.

**Cost.** One more query for each large fork.

**Tests.** `continue_repeated_forks_before_new_ones_begin` in `crates/gateway/tests/http/deadlines.rs` fails without it.
