# A late append was stored in the fork that reused its stream's name

**Found by** an independent tester (a model), on real processes, without a fault.

**How it showed.** An append with a deleted stream's `Stream-Incarnation` arrived while a fork to that name was being copied. It was stored in the fork, whose own append with that producer tuple
was acknowledged as a duplicate and lost, in 5 of 5 trials.

**Cause.** A hidden row meets every condition, because the operation itself refuses it. Parking used the same check to find the addressed stream, and then replaced the append's condition with that stream's ID.

**Fix** (b2fcf62). Only a visible stream counts as addressed. The append is proposed at once with its own condition, and gets 404 or 410. The tester's script shows 0 of 5.

**Cost.** None. No rule of the state machine changed.

**Test.** `bind_no_append_to_a_hidden_fork` in `crates/streams/tests/state_machine/forks.rs` fails without the fix.
