# The Rust client took a proxy's 200 for the settlement of a failed producer

**Found by** an independent tester (a model), by reading, and reproduced with a scripted server.

**How it showed.** A page with status 200 removed the pending settlement, so that a read could precede a late append.

**Cause.** Any 2xx counted.

**Fix** (0c9396b). The answer must be a 204, or have an offset.

**Cost.** None.

**Test.** `take_no_proxy_page_for_a_settlement` in `crates/client/tests/retries.rs` fails without the fix.
