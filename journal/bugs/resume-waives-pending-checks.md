# `cluster resume` waived directory checks that were about to fail

**Found by** an independent tester (a model), on real processes.

**How it showed.** Two of five nodes started on backups while each request to the store took 2 s. Sent to a serving node, the command exited with 0 at once, and the backups
elected a leader that lacked an acknowledged append. With a fast store the group stayed unavailable, but the command still reported success.

**Cause.** It asked the other nodes only while its own had no permit, and took 2 s without an answer for an outage.

**Fix** (3df7585). It always asks, and refuses while a replica depends on an outdated directory. If the bucket answers its node within 10 s, it waits for all pending checks, and refuses if one stays pending.
Its challenge now also runs with a store that is slower than 2 s.

**Cost.** With a stalled store, the command takes 8 s longer. If only some nodes lack the store, it must be sent to one of those.

**Test.** `refuse_resume_beside_outdated_majority_while_store_is_slow` in `crates/node/tests/lifecycle/ownership/positions.rs` fails without the fix. The tester's script passes with both stores.
