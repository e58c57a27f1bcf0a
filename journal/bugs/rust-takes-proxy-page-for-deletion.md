# `delete` and `purge` succeeded after a proxy's page

**Found by** an independent tester (a model), on real processes.

**How it showed.** A proxy answered `DELETE` with a page and status 200. Both commands exited with 0, and the streams stayed readable.

**Cause.** The Rust client accepted any 2xx for a deletion, and for the fence of a successor's `flush_appends`. TypeScript and Python require 204.

**Fix** (d839aac). Both require 204.

**Cost.** None.

**Test.** `take_no_proxy_page_for_a_deletion_or_a_fence` in `crates/client/tests/retries.rs` fails without the fix. The tester's script passes.
