# The retry of a feed's creation undid an acknowledged deletion

**Found by** an independent tester (a model), on real processes at a7aa0a2f, in 2 of 2 runs.

**How it showed.** A proxy held the response to `tailwater feed create`. The feed was deleted, and the proxy then reset the connection. The feed existed again.

**Cause.** The retry got 412, [as designed](late-feed-deletion-removes-successor.md). The clients then listed the feeds and repeated the `PUT`, although its first attempt may have executed.

**Fix** (8e06d826). A 412 after such an attempt ends the call with an unknown outcome, in all three clients.

**Cost.** That also happens if only another feed has changed meanwhile.

**Tests.** `test_recreate_no_feed_that_was_deleted_after_lost_answer` in `clients/python/tests/test_feeds.py`, and its TypeScript twin in `feeds.test.js`. None covers the Rust client.
