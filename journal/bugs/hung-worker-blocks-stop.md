# A hung worker kept SIGTERM from ending the process

**Found by** an independent tester (a model), by reading. A test on in-memory nodes showed it; it was not run on real processes.

**How it showed.** While a worker hung, a stopping node never finished the handover of its tails.

**Cause.** The [paced stop](../paced-reconnections.md) checked its deadline only between its calls to all workers, and such a call has no timeout.

**Fix** (4bf68e1a). The deadline covers the calls too.

**Test.** `end_handover_of_tails_at_its_deadline_while_workers_hang` in `crates/node/tests/lifecycle/worker_roles.rs` fails without the fix.
