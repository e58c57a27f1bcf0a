# The lookup of a name returned the incarnation of an expired stream

**Found by** an independent tester (a model).

**How it showed.** For about a second after an expiry, `HEAD ?incarnation=true` still named the stream. A plain `HEAD` gave 404.

**Cause.** A read commits the expiry of its stream before it answers. The query did not, and waited for the background sweep.

**Fix.** The query commits the expiry too, after reviving an archived stream. Only hiding the row would be wrong: the next leader's service clock can be behind, and the creation token would be stale.

**Test.** `describe_name_as_free_from_its_expiry_on_also_after_the_leader_fails` in `crates/replication/tests/scenarios/timers.rs`.
