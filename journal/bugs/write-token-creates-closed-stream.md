# A token without `close` could create a closed stream

**Found by** an independent tester (a model), as a lead.

**Cause.** The authorization of a `PUT` ignored `Stream-Closed`, unlike that of an append.

**Fix** (cf01e5e). A closed creation or fork needs both `write` and `close`.

**Cost.** Such programs need a token with `close`.

**Tests.** `require_exactly_the_documented_action_for_each_request` and `keep_forks_listings_and_purges_within_the_token` in `crates/cli/tests/cluster/access.rs` fail without the fix.
