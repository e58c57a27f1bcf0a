# A leader with a congested inbound link kept its groups

**Found by** an independent tester (a model), on real processes.

**How it showed.** With 100 kB/s toward one node, it reported itself slow but still led after 80 s. 7 of 24 streams got no acknowledgement.

**Cause.** A transfer waits until the leader has received the acknowledgements of its whole log, and timed out after 500 ms. The leader accepted writes between attempts.

**Fix** (fb779ae). A leader that is not fit resigns after three such timeouts, if its fitter followers are a quorum. A timeout counts only if the commit index has advanced,
because a resignation would discard a large entry in transit.

**Cost.** The writes in progress are retried at the next leader.

**Test.** `resign_when_acknowledgements_are_too_late_for_a_transfer` fails with the rule disabled. The tester's script passes with shared bandwidth, bandwidth for each
connection, delay and kernel shaping.
