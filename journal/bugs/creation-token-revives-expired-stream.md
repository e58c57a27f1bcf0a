# A late creation revived a stream that had expired

**Found by** an independent tester (a model), on real processes, in the fix 88bca0c.

**How it showed.** A `PUT` with a creation token and a TTL was repeated after the expiry. It created a second incarnation with the same body, in 19 and 20 of 20 streams.

**Cause.** The condition treated an expired row as absent, while the removal history did not yet contain it.

**Fix** (fab31b4). Every token is stale on an expired row, and the refusal removes the row. Letting the lookup skip an expired stream was rejected: a renewal in flight
can still keep that stream, and the token would then survive its deletion.

**Cost.** A creation over an expired row takes a second lookup and a second `PUT`.

**Test.** `refuse_the_token_of_an_expired_stream_that_is_not_yet_removed` in `crates/cli/tests/cluster/incarnations.rs` fails without the fix. The tester's script shows 0 of 20.
