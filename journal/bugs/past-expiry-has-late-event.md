# An expiry in the past got its feed event up to an hour late

**Found by** an independent tester (a model), on real processes.

**How it showed.** After a `PUT` or `PATCH` with an expiry of five minutes ago, the feed had no `expired` event for 15 minutes.

**Cause.** The new index row lay behind the expiry job's cursor, which only every 64th pass reset.

**Fix** (f07b3f41). Each checkpoint records the earliest time at which it adds a row to each index, and the job lowers its cursors to that. This replaces the periodic reset, and
the minute by which the cursors lagged. See [the design](../expiry-follows-state.md).

**Cost.** The checkpoint thread reads the keys of a group's writes once more.

**Test.** `remove_stream_with_past_expiry_within_a_minute` in `crates/tiering/tests/tiering/mass_expiry.rs` fails without the fix.
