# A recovery trusted the store's conditional PUTs

**Found by** an independent tester (a model) on real processes, and a reviewer (a model) by reading.

**How it showed.** Through a proxy that drops `If-None-Match`, two concurrent commands recovered in one epoch, and two nodes acknowledged
different bytes with one token. By reading, a 409 for the unconfirmed operations counted as saved, although S3 also sends it beside a PUT
that can still fail.

**Cause.** Neither answer was checked.

**Fix** (d012c53). After reserving its epoch, the command repeats the PUT and requires a refusal. After a 409, it requires the object to
exist.

**Cost.** One more PUT. The command refuses such a store.

**Tests.** `refuse_recovery_if_conditional_puts_are_dropped_or_overwrite` in `crates/node/tests/lifecycle/forced_recovery/evidence.rs` fails
on the parent commit.
