# Tails hung after a forced recovery, and a read aborted the node

**Found by** an independent tester (a model).

**How it showed.** SSE responses on shortened streams stayed open. A new long-poll on such a stream, or a slow download across the recovery, aborted
its node.

**Cause.** A subscription's tail only grew, and its refresh at the old tail was repeated for ever. An assertion required a page at that position.

**Fix** (ed39c90, 9b2e911). A subscription that its leader contradicts fails its readers, and later ones get another. An empty page fails only its
response.

**Tests.** `fail_readers_and_replace_subscription_when_recovery_shortens_stream` in `crates/router/tests/router/tails.rs` fails without it. So does
`end_response_at_page_that_differs_from_the_requested_one` of the gateway.
