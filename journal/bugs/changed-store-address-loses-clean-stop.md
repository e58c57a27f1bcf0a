# Open: a restart with another address of the bucket loses the clean stop

**Found by** an independent tester (a model), on real processes.

**How it shows.** One of three nodes is dead. Another restarts after SIGTERM with a new `object_store.endpoint` of the same server. Their groups wait for `cluster trust-disk`, which status names. No data is lost.

**Cause.** A claim is exclusive only within one bucket, so a node makes none at another address.

**Why it stays.** A copy of the bucket from after the stop has the same content as the bucket, so no request shows which one the new address names. A claim in each would verify two directories.
Trusting the freshness marker would too, because a copy can claim at the old address. A claim at the old address would be safe, but needs it and its credentials to still work. It would also send credentials to an address that the operator has removed.
The stop object's modification time tells a bucket from most copies, but not from a replica that keeps metadata. After a migration to such a replica, a snapshot with the old settings would then be verified beside the original.
A running voter with the old address could make the claim, but the last node of a rolling change has none. None of these was built.

**Test.** `claim_clean_stop_at_another_address_of_the_bucket` in `crates/node/tests/lifecycle/identity.rs` is expected to fail.
