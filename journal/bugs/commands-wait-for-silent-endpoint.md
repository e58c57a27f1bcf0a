# Every command waited 3 s or 30 s for a silent first endpoint

**Found by** an independent tester (a model), on real processes.

**Cause.** A new client had no round trip to derive its probe's timeout from. Writes other than appends never left an endpoint early, because their late attempts were dangerous.

**Fix** (33b8374, 612bcf1). A write with a condition fails over like an append. Before an endpoint's first response, its probe takes the round trip of the first other endpoint that answers.

**Cost.** One more probe of each other endpoint, if the first is silent for 50 ms.

**Test.** `probe_other_endpoints_while_the_first_has_never_answered` in `crates/client/tests/routing.rs` fails without the fix. In the tester's script each command takes 0.2 to 0.9 s.
