# A candidate for repair could abort its node

**Found by** an independent reviewer (a model), by reading.

**How it showed.** It was never observed.

**Cause.** The repair loop dropped the candidates of groups that it does not lead, released the lock, and then copied the candidates. One
that another thread added in between indexed the map of led groups with an absent key.

**Fix** (d012c53). One critical section filters and copies.

**Tests.** `return_no_candidate_that_another_thread_adds_for_a_group_that_is_not_led` in `crates/tiering/src/missing_objects.rs` fails if the
critical section is split again. It holds the lock long enough for the unlock to hand it to the other thread.
