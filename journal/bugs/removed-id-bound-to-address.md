# A removed node could not join again at another address

**Found by** an independent tester (a model).

**How it showed.** The empty node exited, because its ID belonged to a node that `cluster status` did not list.

**Cause.** The check of the address included removed members.

**Fix** (b1bac30). It ignores them. It has no cost.

**Tests.** `admit_removed_id_at_another_address` in `crates/placement` fails without it.
