# A trim with another incarnation's token got 400

**Found by** an independent tester (a model).

**How it showed.** A token beyond the new stream's tail got `offset_beyond_tail` instead of 410. So did a fork.

**Cause.** The position was checked before the incarnation, as the conformance suite requires of a fork at the highest possible token.

**Fix** (e352987). A trim checks the incarnation first. A fork does so for a token with a lower stream ID.

**Tests.** `report_recreation_for_old_token_beyond_the_new_tail` in `crates/gateway/tests/http/reads.rs` fails without it.
