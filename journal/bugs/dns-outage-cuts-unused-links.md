# In a DNS outage, ready nodes refused a fifth of all appends

**Found by** an independent tester (a model), on 48 real processes.

**Cause.** The resolver remembered only the names to which the process had already connected.

**Fix** (50be295). A node resolves each member's address in the background, one at a time, until that has succeeded once.

**Cost.** One look-up for each member after a start. A node that starts during the outage still knows no name.

**Test.** `resolve_each_member_once_before_it_is_needed` in `crates/node/tests/lifecycle/membership.rs` fails without the fix. In the tester's script, 0 of 3,456 appends fail.
